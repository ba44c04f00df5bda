//! Telling when a replica has the whole day, and when a fleet on one host has nothing left to do.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;

use super::{Night, sleep_seconds};
use crate::{host::for_each, log::Event, notes, scenario::Fault, topology::Member};

impl Night {
    pub(super) async fn await_whole_day(self: Arc<Self>, member: Member) -> Result<()> {
        let (replica, commits) = (&self.replicas[&member], self.commits_when_whole());
        let mut mainline = replica.mainline.subscribe();
        mainline.wait_for(|(mainline, _)| !mainline.id.is_empty() && mainline.commits >= commits).await?;
        while !self.has_all_markers(member, notes::day_prefix(self.number)).await {
            mainline.changed().await?;
        }
        // The markers may have come from a newer mainline than the one that woke us, so take the newest.
        let (_, since) = *mainline.borrow();
        self.log_traffic(member)?;
        self.log.write(Some(member), Event::Whole(since))?;
        Ok(replica.whole.set(())?)
    }

    /// One commit for each day that a van who is here has worked.
    fn commits_when_whole(&self) -> u64 {
        let vans = (0..self.scenario().vans)
            .filter(|&van| self.scenario().first_night(Member::Van(van)) <= self.number);
        let days = vans
            .cartesian_product(0..=self.number)
            .filter(|&(van, day)| self.host.source.has_edits(van, day));
        self.invitations.base_commits + days.count() as u64
    }

    async fn has_all_markers(&self, member: Member, prefix: String) -> bool {
        if self.scenario().save_every.is_none() {
            return true;
        }
        let vans = self.scenario().present(self.number).filter(|member| member.is_van()).count();
        let markers = self.host.larch(member).run(["export", "main", "--prefix", &prefix]).await;
        markers.is_ok_and(|markers| markers.lines().count() == vans)
    }

    /// Returns once every replica is up and holds the same mainline, with all the work, and every crew's
    /// branch has it too.
    pub(super) async fn settle(&self) -> Result<()> {
        let scenario = self.scenario();
        let faulty = scenario.fault(self.number) != Fault::None;
        self.until(if faulty { scenario.fault_at + scenario.fault_for } else { 0.0 }).await;
        for replica in self.replicas.values() {
            replica.whole.wait().await;
        }
        while !self.is_settled().await? {
            sleep_seconds(0.2).await;
        }
        Ok(())
    }

    async fn is_settled(&self) -> Result<bool> {
        let saves_are_in = self.has_all_markers(Member::FOUNDER, notes::last_save_prefix(self.number)).await;
        let (agreed, _) = self.replicas[&Member::FOUNDER].mainline.borrow().clone();
        let agrees = |replica: &super::Replica| {
            !replica.listening.borrow().is_empty() && replica.mainline.borrow().0.id == agreed.id
        };
        if !saves_are_in || !self.replicas.values().all(agrees) {
            return Ok(false);
        }
        let branch_root = async |member| self.host.larch(member).run(["root"]).await;
        Ok(for_each(self.replicas.keys().copied(), branch_root)
            .await?
            .iter()
            .all(|root| *root == agreed.root))
    }
}
