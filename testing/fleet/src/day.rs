//! The crews' day: each van and device saves its edits, with no link open.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};

use crate::{
    host::{Host, for_each},
    log::{self, Event, Log},
    model::{Model, Span},
    notes, rows,
    topology::Member,
};

impl Host {
    /// Makes the day before `night`, which counts from 0. Vans that have made it already are left alone.
    pub async fn day(self: &Arc<Host>, night: usize) -> Result<()> {
        let log = Log::append(&self.log_path(night))?;
        let host = self.clone();
        let mut days = tokio::task::spawn_blocking(move || host.rows_of_day(night)).await??;
        for entry in log::read(&self.log_path(night))? {
            if let (Some(van), Event::Worked) = (entry.member, entry.event) {
                days.remove(&van);
            }
        }
        let flags = self.larch(Member::FOUNDER).writing_flags().await?;
        let work = async |(van, rows): (Member, Vec<u8>)| {
            ensure!(self.has_joined(van), "{van} has no copy yet: run `prepare` first");
            let larch = self.larch(van);
            if !rows.is_empty() {
                larch.save_day(rows, &flags).await?;
                // One commit for each day lets a mainline's count of commits say whether it is whole.
                if night < self.scenario().first_night(van) {
                    larch.run(["commit"]).await?;
                }
            }
            log.write(Some(van), Event::Worked)
        };
        for_each(days, work).await?;
        log.sync()
    }

    fn rows_of_day(&self, night: usize) -> Result<BTreeMap<Member, Vec<u8>>> {
        let mut days = BTreeMap::new();
        let mut keys = std::collections::HashSet::new();
        for crew in self.scenario().crews() {
            let member = self.scenario().member_of(crew);
            if self.holds(member) && (night > 0 || self.scenario().joins_at(member).is_none()) {
                keys.extend(self.scenario().day_keys(&self.source, crew, night));
                let rows = days.entry(member).or_default();
                if self.scenario().save_every.is_some() {
                    let key = notes::day_prefix(night) + &member.to_string();
                    rows::write_row(rows, key.as_bytes(), Some(notes::value(&key).as_bytes()))?;
                }
            }
        }
        if !keys.is_empty() {
            for history in
                Model::new(self.scenario(), &self.source, night, Some(&keys)).histories(&Span::default())
            {
                for (van, value) in history.today() {
                    days.get_mut(&van).map(|rows| rows::write_row(rows, history.key, value)).transpose()?;
                }
            }
        }
        Ok(days)
    }
}
