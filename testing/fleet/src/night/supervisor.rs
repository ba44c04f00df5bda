//! Keeping one replica's server running, and striking it when the scenario says so.

use std::{os::unix::process::ExitStatusExt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tokio::time::timeout;

use super::{HEAD_START, KERNEL_HEAD_START, Night, links::Dials, sleep_seconds};
use crate::{
    kernel,
    log::{Event, unix_now},
    plan::LOOPBACK,
    prepare::replacement_name,
    scenario::Fault,
    server::{Server, Usage},
    slow_disk::SlowDisk,
    topology::Member,
};

/// For how much of each second a slowed server runs: usually, and at the mildest and the worst.
const SLOW_SHARE: (f64, [f64; 2]) = (0.05, [0.5, 0.01]);
/// The same for the seconds that a slow disk adds to each call.
const SLOW_CALL: (f64, [f64; 2]) = (0.03, [0.001, 4.0]);

/// Why the runner stopped watching a server.
enum Outcome {
    NightOver,
    FaultDue,
    Died,
}

impl Night {
    pub(super) async fn supervise(
        self: Arc<Self>,
        member: Member,
        Dials { peers, founder }: Dials,
        at: Option<f64>,
    ) -> Result<()> {
        let scenario = self.scenario();
        match at {
            Some(at) => {
                let ahead = match member {
                    Member::Van(_) if scenario.kernel_links => KERNEL_HEAD_START,
                    Member::Van(_) | Member::Device(_) => HEAD_START,
                    Member::Depot(_) => HEAD_START + self.depots_meet(),
                };
                sleep_seconds(at - ahead - unix_now()).await
            }
            None => self.servers_listen(|other| other.is_depot() && other < member).await?,
        }
        if let Some(arrival) = scenario.arrival_of(member) {
            self.sit_out(arrival - self.elapsed().await).await;
        }
        if !self.join_if_new(member, founder.as_deref().unwrap_or_default()).await? {
            return Ok(());
        }
        // A phase that is run again after the fault's time does not strike a second time.
        let struck = at.is_some_and(|at| unix_now() > at + scenario.fault_at);
        let mut fault = if struck { Fault::None } else { scenario.fault_of(self.number, member) };
        let each_call = Duration::from_secs_f64(scenario.slowness(self.number, SLOW_CALL.0, SLOW_CALL.1));
        let slow_disk = (fault == Fault::SlowDisk).then(|| self.host.slow_disk(each_call)).transpose()?;
        loop {
            let mut server = tokio::select! {
                biased;
                _ = self.over.wait() => return Ok(()),
                server = self.start(member, &peers, slow_disk.as_ref()) => server?,
            };
            let mut outcome = self.watch(member, &mut server, fault).await?;
            if let (Outcome::FaultDue, Fault::PauseLeader | Fault::PauseVans) = (&outcome, fault) {
                self.log.write(Some(member), Event::Struck("paused".into()))?;
                server.signal(Signal::STOP)?;
                self.sit_out(scenario.fault_for).await;
                server.signal(Signal::CONT)?;
                fault = Fault::None;
                outcome = self.watch(member, &mut server, fault).await?;
            }
            if let (Outcome::FaultDue, Fault::SlowLeader | Fault::SlowDepot) = (&outcome, fault) {
                let share = scenario.slowness(self.number, SLOW_SHARE.0, SLOW_SHARE.1);
                self.log.write(Some(member), Event::Struck(format!("slowed to {share:.3} of its speed")))?;
                fault = Fault::None;
                outcome = self.watch_slowed(member, &mut server, share).await?;
            }
            if let (Outcome::FaultDue, Some(disk)) = (&outcome, &slow_disk) {
                self.log.write(Some(member), Event::Struck(format!("its disk slowed by {each_call:.1?}")))?;
                fault = Fault::None;
                disk.begin()?;
                let lasts = Duration::from_secs_f64(scenario.fault_for);
                let early = timeout(lasts, self.watch(member, &mut server, fault)).await;
                disk.end()?;
                outcome = if let Ok(early) = early {
                    early?
                } else {
                    self.watch(member, &mut server, fault).await?
                };
            }
            server
                .usage()
                .map(|usage| self.log.write(Some(member), Event::Used(server.id(), usage)))
                .transpose()?;
            self.replicas[&member].forget_server();
            match outcome {
                Outcome::NightOver => return self.bury(member, server, Signal::TERM).await,
                Outcome::Died => {
                    self.log.write(Some(member), Event::Struck("found dead".into()))?;
                    self.bury(member, server, Signal::KILL).await?;
                    self.sit_out(1.0).await;
                }
                Outcome::FaultDue => {
                    self.log.write(Some(member), Event::Struck("killed".into()))?;
                    self.bury(member, server, Signal::KILL).await?;
                    if std::mem::replace(&mut fault, Fault::None) == Fault::ReplaceDepot {
                        let _folder = self.replicas[&member].folder.lock().await;
                        self.host.destroy(member).await?;
                    }
                    self.sit_out(scenario.fault_for).await;
                }
            }
        }
    }

    async fn start(&self, member: Member, peers: &[String], slow_disk: Option<&SlowDisk>) -> Result<Server> {
        let host = &self.host;
        if !host.has_joined(member) {
            let replaceable = member.is_depot() && member != Member::FOUNDER;
            ensure!(replaceable, "{member} has no copy yet: run `prepare` first");
            let founder = match host.plan.address(Member::FOUNDER) {
                Some(address) => address.to_owned(),
                None => self.replicas[&Member::FOUNDER].listening.borrow().clone(),
            };
            host.join(member, &replacement_name(member, self.number), &founder, &self.invitations, None)
                .await?;
        }
        let network = self.replicas[&member].network.get().cloned();
        let listen = match member {
            _ if network.is_some() => kernel::server_of(member),
            Member::Van(_) | Member::Device(_) => LOOPBACK,
            Member::Depot(_) => host.plan.bind_address(member),
        };
        host.serve(member, listen, peers, network, slow_disk)
    }

    async fn watch_slowed(&self, member: Member, server: &mut Server, share: f64) -> Result<Outcome> {
        let ends = unix_now() + self.scenario().fault_for;
        while unix_now() < ends {
            server.signal(Signal::STOP)?;
            self.sit_out(1.0 - share).await;
            server.signal(Signal::CONT)?;
            let running = Duration::from_secs_f64(share);
            if let Ok(outcome) = timeout(running, self.watch(member, server, Fault::None)).await {
                return outcome;
            }
        }
        self.watch(member, server, Fault::None).await
    }

    async fn watch(&self, member: Member, server: &mut Server, fault: Fault) -> Result<Outcome> {
        let replica = &self.replicas[&member];
        let mut samples = tokio::time::interval(Duration::from_secs(if member.is_device() { 10 } else { 1 }));
        let mut logged = Usage::default();
        loop {
            tokio::select! {
                _ = self.over.wait() => return Ok(Outcome::NightOver),
                () = self.until(self.scenario().fault_at), if fault != Fault::None => return Ok(Outcome::FaultDue),
                _ = samples.tick() => {
                    if let Some(usage) = server.usage().filter(|usage| *usage != logged) {
                        self.log.write(Some(member), Event::Used(server.id(), usage))?;
                        logged = usage;
                    }
                }
                next = server.next() => {
                    let Some((announcement, printed)) = next? else {
                        let started = !replica.listening.borrow().is_empty() || self.opens.initialized();
                        ensure!(started, "{member} did not start: see {}", self.host.stderr_path(member).display());
                        return Ok(Outcome::Died);
                    };
                    self.log.write(Some(member), Event::Said(printed))?;
                    self.replicas[&member].hear(announcement);
                }
            }
        }
    }

    /// A server may be stopped or killed from outside. Any other end is a crash.
    async fn bury(&self, member: Member, server: Server, signal: Signal) -> Result<()> {
        let problem = match server.end(signal).await {
            Ok(status) if status.success() || status.signal() == Some(Signal::KILL.as_raw()) => return Ok(()),
            Ok(status) => format!("`larch serve` crashed ({status})"),
            Err(error) => error.to_string(),
        };
        self.log.write(Some(member), Event::Problem(problem))
    }

    async fn sit_out(&self, seconds: f64) {
        tokio::select! {
            _ = self.over.wait() => {}
            () = sleep_seconds(seconds) => {}
        }
    }
}
