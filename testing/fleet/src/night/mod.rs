//! The night on one host: start the servers behind closed links, open the links, and keep a log.

mod chores;
mod devices;
mod links;
mod packets;
mod progress;
mod replica;
mod supervisor;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::{
    sync::SetOnce,
    task::JoinSet,
    time::{Instant, sleep},
};

use self::replica::Replica;
use crate::{
    host::Host,
    log::{Event, Log, unix_now},
    prepare::Invitations,
    processors::Ticks,
    scenario::Scenario,
    topology::Member,
};

/// Servers start this long before an agreed time. Much longer, and their first dials would time out
/// on the closed links, which would add a random part of their backoff to the night.
const HEAD_START: f64 = 3.0;
/// A kernel link that is closed drops a dial, which is repeated a second later: just after it opens.
const KERNEL_HEAD_START: f64 = 0.8;
/// Depots are linked all day, so they get this long to find one another.
const DEPOTS_MEET: f64 = 1.5;
/// And this long for each device, since only the founder has heard of those that joined last.
const DEPOTS_HEAR_OF_A_DEVICE: f64 = 0.0005;

/// More than idle links carry between two entries of the log.
const HEARTBEAT_BYTES: u64 = 1_000;

type Tasks = JoinSet<Result<()>>;

struct Night {
    host: Arc<Host>,
    number: usize,
    invitations: Invitations,
    log: Log,
    replicas: BTreeMap<Member, Replica>,
    /// The Unix time at which the vans' links open.
    opens: SetOnce<f64>,
    /// The Unix time at which a replica here last moved more than heartbeats.
    last_busy: Mutex<f64>,
    over: SetOnce<()>,
}

impl Host {
    /// Runs `night`, which counts from 0. The links open at the Unix time `at`, or else as soon as every
    /// server is up. To carry on after a crash, run it again with the same time.
    ///
    /// With `linger`, the night ends once this host is done and has not been needed for that many seconds.
    pub async fn night(self: &Arc<Host>, number: usize, at: Option<f64>, linger: Option<f64>) -> Result<()> {
        let limit = self.scenario().night_limit;
        ensure!(at.is_none_or(|at| unix_now() < at + limit), "that night is over: give a later --at");
        let night = Arc::new(Night {
            host: self.clone(),
            number,
            invitations: self.read_invitations()?,
            log: Log::append(&self.log_path(number))?,
            replicas: self.present(number).into_iter().map(|member| (member, Replica::default())).collect(),
            opens: SetOnce::new(),
            last_busy: Mutex::new(0.0),
            over: SetOnce::new(),
        });
        let (mut helpers, mut servers) = (Tasks::new(), Tasks::new());
        let mut peers = night.lay_links(&mut helpers).await?;
        helpers.spawn(night.clone().keep_log());
        let commits = night.commits_when_whole();
        for &member in night.replicas.keys() {
            let peers = peers.remove(&member).unwrap_or_default();
            servers.spawn(night.clone().supervise(member, peers, at));
            helpers.spawn(night.clone().await_whole_day(member, commits));
            helpers.spawn(night.clone().keep_saving(member));
            helpers.spawn(night.clone().keep_collecting(member));
        }
        tokio::select! {
            ended = night.open_and_wait(at, linger) => ended?,
            error = first_error(&mut helpers) => return Err(error),
            error = first_error(&mut servers) => return Err(error),
        }
        helpers.shutdown().await;
        night.replicas.keys().try_for_each(|&member| night.log_traffic(member))?;
        night.over.set(())?;
        servers.join_all().await.into_iter().collect::<Result<()>>()?;
        night.log.sync()
    }
}

impl Night {
    fn scenario(&self) -> &Scenario {
        self.host.scenario()
    }

    fn depots_meet(&self) -> f64 {
        DEPOTS_MEET + DEPOTS_HEAR_OF_A_DEVICE * self.scenario().devices.count as f64
    }

    async fn open_and_wait(self: &Arc<Self>, at: Option<f64>, linger: Option<f64>) -> Result<()> {
        if at.is_none() {
            let is_on = |member| self.scenario().arrival_of(member).is_none();
            let is_new = |member| self.scenario().joins_at(member).is_some() && self.number == 0;
            self.servers_listen(|member| is_on(member) && !is_new(member)).await?;
        }
        let opens = at.unwrap_or_else(|| {
            unix_now() + if self.scenario().depots > 1 { self.depots_meet() } else { 0.2 }
        });
        self.log.write(None, Event::Opened(opens))?;
        self.opens.set(opens)?;
        tokio::select! {
            settled = self.settle(linger.unwrap_or(0.0)), if linger.is_some() => settled,
            () = self.until(self.scenario().night_limit) => Ok(()),
        }
    }

    async fn servers_listen(&self, which: impl Fn(Member) -> bool) -> Result<()> {
        for (_, replica) in self.replicas.iter().filter(|(member, _)| which(**member)) {
            replica.listening.subscribe().wait_for(|address| !address.is_empty()).await?;
        }
        Ok(())
    }

    /// Seconds since the links opened.
    async fn elapsed(&self) -> f64 {
        let opens = self.opens.wait().await;
        unix_now() - opens
    }

    /// Waits until that many seconds after the links open.
    async fn until(&self, seconds: f64) {
        sleep_seconds(seconds - self.elapsed().await).await;
    }

    fn log_traffic(&self, member: Member) -> Result<()> {
        let replica = &self.replicas[&member];
        let [up, down] = [&replica.up, &replica.down].map(|bytes| bytes.swap(0, Ordering::Relaxed));
        if up + down > HEARTBEAT_BYTES {
            *self.last_busy.lock() = unix_now();
        }
        if up + down == 0 { Ok(()) } else { self.log.write(Some(member), Event::Traffic { up, down }) }
    }

    async fn keep_log(self: Arc<Self>) -> Result<()> {
        loop {
            sleep_seconds(0.5).await;
            self.replicas.keys().try_for_each(|&member| self.log_traffic(member))?;
            self.log.write(None, Event::Processors(Ticks::now()?))?;
            let night = self.clone();
            tokio::task::spawn_blocking(move || night.log.sync()).await??;
        }
    }

    /// A link runs dry if its timer is later than its queue is long.
    async fn watch_for_lag(self: Arc<Self>) -> Result<()> {
        const STEP: Duration = Duration::from_millis(10);
        self.until(0.0).await;
        loop {
            let due = Instant::now() + STEP;
            sleep(STEP).await;
            let dry = due.elapsed().saturating_sub(Duration::from_millis(self.scenario().queue));
            if !dry.is_zero() {
                self.log.write(None, Event::Lagged(dry.as_secs_f64()))?;
            }
        }
    }
}

async fn sleep_seconds(seconds: f64) {
    sleep(Duration::try_from_secs_f64(seconds).unwrap_or_default()).await;
}

async fn first_error(tasks: &mut Tasks) -> anyhow::Error {
    loop {
        match tasks.join_next().await {
            Some(Ok(Ok(()))) => {}
            Some(Ok(Err(error))) => return error,
            Some(Err(panic)) => return panic.into(),
            None => std::future::pending().await,
        }
    }
}
