//! What else goes on in the night: crews keep saving, and replicas collect garbage.

use std::sync::Arc;

use anyhow::Result;
use larch_workload::Random;

use super::{Night, sleep_seconds};
use crate::{log::Event, notes, topology::Member};

impl Night {
    pub(super) async fn keep_saving(self: Arc<Self>, van: Member) -> Result<()> {
        let Some(every) = self.scenario().save_every.filter(|_| van.is_van()) else { return Ok(()) };
        let offset = van.fork(Random::new(0)).fraction();
        loop {
            // Numbered by the clock, so that a phase that is run again repeats no key.
            let number = (self.elapsed().await / every - offset).max(-1.0).floor() + 1.0;
            let due = (number + offset) * every;
            if due > self.scenario().save_for {
                break;
            }
            self.until(due).await;
            self.save(van, notes::save_key(&self.host.source, van, self.number, number as u64)).await?;
        }
        self.save(van, notes::last_save_prefix(self.number) + &van.to_string()).await?;
        // Otherwise the last saves would wait up to a minute for `serve` to seal them.
        let sealed = self.host.larch(van).run(["commit"]).await;
        sealed.map(drop).or_else(|error| self.log.write(Some(van), Event::Problem(error.to_string())))
    }

    async fn save(&self, van: Member, key: String) -> Result<()> {
        let event = match self.host.larch(van).run(["put", &key, &notes::value(&key)]).await {
            Ok(_) => Event::Saved(key),
            Err(error) => Event::Problem(error.to_string()),
        };
        self.log.write(Some(van), event)
    }

    pub(super) async fn keep_collecting(self: Arc<Self>, member: Member) -> Result<()> {
        let Some(pause) = self.scenario().gc_every else { return Ok(()) };
        self.until(pause * member.fork(Random::new(1)).fraction()).await;
        loop {
            let folder = self.replicas[&member].folder.lock().await;
            match self.host.larch(member).run(["gc"]).await {
                Ok(_) => self.log.write(Some(member), Event::Collected)?,
                Err(_) if !self.host.has_joined(member) => {}
                Err(error) => self.log.write(Some(member), Event::Problem(error.to_string()))?,
            }
            drop(folder);
            sleep_seconds(pause).await;
        }
    }
}
