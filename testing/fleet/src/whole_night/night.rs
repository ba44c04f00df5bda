//! Running one night, and noting what each server did.

use std::{collections::BTreeMap, convert::Infallible, fs, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use rustix::process::Signal;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, interval_at, sleep},
};

use super::{
    Benchmark, folders::Copies, layout::Replica, machine::VanMachine, network::Network, options::VanLimits,
};
use crate::server::{Announcement, Mainline, Server, Share, Usage};

/// Real servers have run all day, so these get time to start and depots get time to meet.
const WARM_UP: Duration = Duration::from_secs(4);

pub struct Night {
    pub evening: Mainline,
    pub traces: BTreeMap<Replica, Trace>,
    pub worst_lag: Duration,
}

#[derive(Default)]
pub struct Trace {
    /// Each mainline that the server announced, with the seconds since the links opened.
    pub moves: Vec<(f64, Mainline)>,
    /// A depot's or a van's, when it first had the whole day.
    pub usage_when_current: Option<Usage>,
    /// When the night ended, or when a carrier was stopped.
    pub usage: Usage,
    /// Up and down, until the night ended.
    pub link_bytes: [u64; 2],
    /// What a van's links had brought after each second.
    pub downloaded: Vec<u64>,
}

/// What the watchers of all servers share.
struct Progress {
    opened: Instant,
    /// How many commits a mainline with the whole day has.
    whole: u64,
    /// The depots and vans that lack such a mainline.
    behind: watch::Sender<Vec<Replica>>,
}

impl Benchmark {
    pub(super) async fn night(&self, copies: &Copies) -> Result<Night> {
        let mut packets = JoinSet::new();
        let network = Network::lay(&self.fleet, &mut packets)?;
        let mut machines = Vec::new();
        let (mut servers, mut evenings) = (Vec::new(), Vec::new());
        for replica in self.fleet.replicas() {
            let mut server = self.start(copies, &network, replica)?;
            if matches!(replica, Replica::Van(_)) && self.van_limits == VanLimits::Machine {
                let machine = VanMachine::new(self.van_dir())?;
                machine.confine(server.id())?;
                machines.push(machine);
            }
            evenings.push(server.ready().await.with_context(|| self.ended(replica))?.1);
            servers.push((replica, server, Trace::default()));
        }
        ensure!(evenings.iter().map(|it| &it.id).all_equal(), "the replicas begin on different mainlines");
        let evening = evenings.swap_remove(0);
        sleep(WARM_UP).await;

        let measured = self.fleet.replicas().filter(|replica| !matches!(replica, Replica::Carrier(_)));
        let (whole, behind) =
            (evening.commits + self.fleet.day_commits(), watch::Sender::new(measured.collect()));
        let progress = Progress { opened: network.open(), whole, behind };
        let watchers =
            servers.iter_mut().map(|(replica, server, trace)| self.watch(*replica, server, trace, &progress));
        let mut downloaded = BTreeMap::new();
        let has_ended = tokio::select! {
            failed = self.count_downloads(&network, &mut downloaded) => match failed? {},
            watched = try_join_all(watchers) => watched.map(|_| true)?,
            Some(carried) = packets.join_next() => bail!("a link failed: {:?}", carried?),
            () = sleep(Duration::from_secs(self.night_limit)) => false,
        };
        let mut traces = BTreeMap::new();
        for (replica, server, mut trace) in servers {
            trace.link_bytes = network.bytes_of(replica)?;
            trace.downloaded = downloaded.remove(&replica).unwrap_or_default();
            // The check then reads what a crash would leave, and not what a clean stop might still write.
            server.end(Signal::KILL).await?;
            traces.insert(replica, trace);
        }
        let reached = traces.iter().format_with(", ", |(replica, trace), show| {
            let (at, mainline) = trace.moves.last().map_or((0.0, &evening), |(at, mainline)| (*at, mainline));
            show(&format_args!(
                "{replica} had {} at {at:.0} s",
                mainline.commits.saturating_sub(evening.commits)
            ))
        });
        ensure!(
            has_ended,
            "the night did not end in time: of {} commits, {reached}",
            self.fleet.day_commits()
        );
        Ok(Night { evening, traces, worst_lag: network.worst_lag() })
    }

    async fn count_downloads(
        &self,
        network: &Network,
        counts: &mut BTreeMap<Replica, Vec<u64>>,
    ) -> Result<Infallible> {
        let mut seconds = interval_at(Instant::now() + Duration::from_secs(1), Duration::from_secs(1));
        loop {
            seconds.tick().await;
            for van in (0..self.fleet.vans).map(Replica::Van) {
                counts.entry(van).or_default().push(network.bytes_of(van)?[1]);
            }
        }
    }

    fn start(&self, copies: &Copies, network: &Network, replica: Replica) -> Result<Server> {
        let dialled = self.fleet.links().into_iter().filter(|link| link.dialler == replica);
        let peers = Vec::from_iter(dialled.map(|link| link.listener.address().to_string()));
        let share = Share {
            cores: self.cores_of(replica)?,
            niceness: 0,
            network: network.homes.get(&replica).cloned(),
        };
        let log = self.log_path(replica);
        fs::write(&log, "")?;
        Server::start(&self.tonight(copies, replica), replica.address().into(), &peers, share, &log)
    }

    async fn watch(
        &self,
        replica: Replica,
        server: &mut Server,
        trace: &mut Trace,
        progress: &Progress,
    ) -> Result<()> {
        let is_carrier = matches!(replica, Replica::Carrier(_));
        let is_awaited = |other: &Replica| !is_carrier || matches!(other, Replica::Depot(_));
        let mut behind = progress.behind.subscribe();
        loop {
            let event = tokio::select! {
                event = server.next() => event?.with_context(|| self.ended(replica))?.0,
                _ = behind.wait_for(|behind| !behind.iter().any(is_awaited)) => break,
            };
            if let Announcement::Mainline(mainline) = event {
                if mainline.commits >= progress.whole {
                    trace.usage_when_current = trace.usage_when_current.or_else(|| server.usage());
                    progress.behind.send_modify(|behind| behind.retain(|&other| other != replica));
                }
                trace.moves.push((progress.opened.elapsed().as_secs_f64(), mainline));
            }
        }
        trace.usage = server.usage().with_context(|| self.ended(replica))?;
        if is_carrier {
            server.signal(Signal::KILL)?;
        }
        Ok(())
    }

    fn ended(&self, replica: Replica) -> String {
        format!("{replica} ended: see {}", self.log_path(replica).display())
    }
}
