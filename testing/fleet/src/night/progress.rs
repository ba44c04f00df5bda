//! Telling when a replica has the whole day, and when a host has nothing left to do.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;

use super::{Night, Replica, sleep_seconds};
use crate::{
    host::for_each,
    log::{Event, unix_now},
    notes,
    scenario::Fault,
    server::Mainline,
    topology::Member,
};

impl Night {
    pub(super) async fn await_whole_day(self: Arc<Self>, member: Member, commits: u64) -> Result<()> {
        let replica = &self.replicas[&member];
        let mut mainline = replica.mainline.subscribe();
        let whole = loop {
            let (held, since) = mainline.borrow_and_update().clone();
            let may_be_whole = !held.id.is_empty() && held.commits >= commits;
            if may_be_whole && self.has_all_markers(member, &held, notes::day_prefix(self.number)).await {
                break Event::Whole { since, mainline: held.id };
            }
            // Any of a device's mainlines may be its last. The report takes the latest, and checks its contents.
            if member.is_device() && !held.id.is_empty() {
                self.log_traffic(member)?;
                self.log.write(Some(member), Event::Whole { since, mainline: held.id })?;
            }
            mainline.changed().await?;
        };
        self.log_traffic(member)?;
        self.log.write(Some(member), whole)?;
        Ok(replica.whole.set(())?)
    }

    /// One commit for each day that a crew who is here has worked.
    pub(super) fn commits_when_whole(&self) -> u64 {
        let scenario = self.scenario();
        let crews =
            scenario.crews().filter(|&crew| scenario.first_night(scenario.member_of(crew)) <= self.number);
        let days = crews
            .cartesian_product(0..=self.number)
            .filter(|&(crew, day)| scenario.has_edits(&self.host.source, crew, day));
        self.invitations.base_commits + days.count() as u64
    }

    async fn has_all_markers(&self, member: Member, mainline: &Mainline, prefix: String) -> bool {
        if self.scenario().save_every.is_none() {
            return true;
        }
        let vans = self.scenario().present(self.number).filter(|member| member.is_van()).count();
        let markers = self.host.larch(member).run(["export", &mainline.id, "--prefix", &prefix]).await;
        markers.is_ok_and(|markers| markers.lines().count() == vans)
    }

    /// Returns once this host's replicas agree, and for `linger` seconds have moved no data and, if they
    /// are depots, have had no van linked. So vans' hosts leave first, and depots' hosts after them.
    pub(super) async fn settle(self: &Arc<Self>, linger: f64) -> Result<()> {
        let scenario = self.scenario();
        let faulty = scenario.fault(self.number) != Fault::None;
        self.until(if faulty { scenario.fault_at + scenario.fault_for } else { 0.0 }).await;
        for (_, replica) in self.full_replicas() {
            replica.whole.wait().await;
        }
        self.await_devices().await?;
        let is_whole_fleet = self.host.plan.hosts.len() == 1;
        loop {
            let mut depots = self.replicas.iter().filter(|(member, _)| member.is_depot());
            if !is_whole_fleet && depots.any(|(_, depot)| depot.is_linked_to_a_van()) {
                *self.last_busy.lock() = unix_now();
            }
            let idle = unix_now() - *self.last_busy.lock();
            if idle >= linger && self.replicas_agree().await? && self.branches_have_followed().await? {
                return Ok(());
            }
            sleep_seconds(0.2).await;
        }
    }

    fn full_replicas(&self) -> impl Iterator<Item = (&Member, &Replica)> {
        self.replicas.iter().filter(|(member, _)| !member.is_device())
    }

    /// Whether all full replicas are up and hold one mainline, with the night's last saves.
    async fn replicas_agree(&self) -> Result<bool> {
        let Some((&first, replica)) = self.full_replicas().next() else { return Ok(true) };
        let (agreed, _) = replica.mainline.borrow().clone();
        let all_serve_it = self.full_replicas().all(|(_, replica)| replica.is_serving(&agreed));
        Ok(all_serve_it && self.has_all_markers(first, &agreed, notes::last_save_prefix(self.number)).await)
    }

    async fn branches_have_followed(&self) -> Result<bool> {
        let has_followed = async |member| {
            let root = self.host.larch(member).run(["root"]).await?;
            Ok(root == self.replicas[&member].mainline.borrow().0.root)
        };
        Ok(for_each(self.replicas.keys().copied(), has_followed).await?.into_iter().all(|it| it))
    }
}
