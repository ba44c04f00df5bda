//! What is different about a device's night: it may join in it, and only its contents say that it has the whole day.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use rayon::prelude::*;

use super::{Night, sleep_seconds};
use crate::{
    log::{Event, unix_now},
    model::Model,
    topology::Member,
};

/// Reading the devices takes processor time from those that are still at work.
const QUIET_BEFORE_READING: f64 = 1.0;

impl Night {
    /// Clones a new device over its link, again and again if its depot is down. False if the night ended first.
    pub(super) async fn join_if_new(&self, device: Member, founder: &str) -> Result<bool> {
        let Some(at) = self.scenario().joins_at(device).filter(|_| !self.host.has_joined(device)) else {
            return Ok(true);
        };
        let join = async {
            self.until(at).await;
            let (began, name) = (unix_now(), device.to_string());
            while let Err(error) = self.host.join(device, &name, founder, &self.invitations, None).await {
                self.log.write(Some(device), Event::NotJoined(error.to_string()))?;
                sleep_seconds(1.0).await;
            }
            self.log.write(Some(device), Event::Joined(unix_now() - began))
        };
        tokio::select! {
            biased;
            _ = self.over.wait() => Ok(false),
            joined = join => joined.map(|()| true),
        }
    }

    /// A device hears nothing of steps that miss its area, so it may never name the night's last mainline. Whenever the
    /// host is quiet, this compares with the model each device that has moved and is not yet known to have the day.
    pub(super) async fn await_devices(self: &Arc<Self>) -> Result<()> {
        let mut behind = self.replicas.keys().filter(|it| it.is_device()).map(|&it| (it, None)).collect_vec();
        let mut visits = None;
        while !behind.is_empty() {
            sleep_seconds(0.2).await;
            let (night, mut known) = (self.clone(), visits.take());
            let read = move || {
                let (host, number) = (&night.host, night.number);
                let is_quiet = || unix_now() - *night.last_busy.lock() >= QUIET_BEFORE_READING;
                if !is_quiet() {
                    return (behind, known);
                }
                let visits = known.get_or_insert_with(|| host.visits_to_areas(number)).clone();
                let model = Model::over(host.scenario(), &host.source, number, visits);
                let still_behind = |(device, read_at): (Member, Option<String>)| {
                    let now = Some(night.replicas[&device].mainline.borrow().0.id.clone());
                    if now == read_at || !host.has_joined(device) || !is_quiet() {
                        return Some((device, read_at));
                    }
                    (!host.audit_device(&model, device).problems.is_empty()).then_some((device, now))
                };
                (behind.into_par_iter().filter_map(still_behind).collect(), known)
            };
            (behind, visits) = tokio::task::spawn_blocking(read).await?;
        }
        Ok(())
    }
}
