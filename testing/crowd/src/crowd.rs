//! The devices of this process, on a few threads. Each thread has a runtime of its own, and does its devices' work in place.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use larch_fleet::link::{Congestion, Lane, Relay, Shape, Wire, listen};
use larch_workload::Random;
use larchdb::Invitation;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, sleep_until};

use crate::Options;
use crate::areas::{Areas, colleague_of};
use crate::depots::Depot;
use crate::device::Device;
use crate::waits::Waits;

const JOINING_AT_ONCE: usize = 16;
const GIVE_UP_AFTER: Duration = Duration::from_secs(600);

pub struct Crowd<'a> {
    options: &'a Options,
    areas: Areas,
    threads: Vec<Handle>,
    /// Those of the whole crowd that are here. The others' saves are only noted in `areas`.
    numbers: Range<usize>,
    devices: Vec<Arc<Device>>,
    servers: Vec<JoinHandle<Result<Infallible>>>,
    /// Both ways, on shaped links.
    bytes: Arc<AtomicU64>,
}

impl<'a> Crowd<'a> {
    pub fn new(options: &'a Options, areas: Areas, numbers: Range<usize>) -> Result<Crowd<'a>> {
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, thread) =
                (runtime.handle().clone(), std::thread::Builder::new().stack_size(32 << 20));
            thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
            Ok(handle)
        };
        let threads = (0..options.threads).map(start).collect::<Result<_>>()?;
        Ok(Crowd {
            options,
            areas,
            threads,
            numbers,
            devices: Vec::new(),
            servers: Vec::new(),
            bytes: Arc::default(),
        })
    }

    fn device(&self, number: usize) -> Option<&Arc<Device>> {
        self.devices.get(number.checked_sub(self.numbers.start)?)
    }

    fn thread_of(&self, device: usize) -> &Handle {
        &self.threads[device % self.threads.len()]
    }

    pub async fn join(&mut self, depots: &[String], invitations: Vec<Invitation>) -> Result<()> {
        let join = async |(device, invitation)| {
            let in_order = depots.iter().cycle().skip(device % depots.len()).take(depots.len());
            let (only, depots) = (self.areas.coverage(device), self.links_to(in_order.cloned().collect())?);
            let joining = spawn_blocking(move || {
                let runtime = Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(Box::pin(Device::join(invitation, only, depots)))
            });
            joining.await?.map(Arc::new)
        };
        let joined = stream::iter(self.numbers.clone().zip(invitations))
            .map(join)
            .buffered(JOINING_AT_ONCE)
            .try_collect()
            .await?;
        self.devices = joined;
        Ok(())
    }

    /// The addresses that one device dials. A shaped link leads only to the first depot.
    fn links_to(&self, depots: Vec<String>) -> Result<Vec<String>> {
        let Some(round_trip) = self.options.round_trip.map(Duration::from_millis) else { return Ok(depots) };
        let queue = Duration::from_millis(60);
        let shape = Shape { rate: 2.0, round_trip, loss: 0.0, congestion: Congestion::Steady, queue };
        let [forth, back] =
            [(); 2].map(|()| Lane { wire: Arc::new(Wire::new(shape.rate)), bytes: self.bytes.clone() });
        let (target, outages) = (watch::channel(depots[0].clone()).1, watch::channel(0).1);
        let listener = listen(([127, 0, 0, 1], 0).into(), &shape)?;
        let address = listener.local_addr()?;
        tokio::spawn(Relay { shape, forth, back, target, outages }.serve(listener, Random::new(0)));
        Ok(vec![address.to_string()])
    }

    /// The waits for saves that were made with no link count from here.
    pub async fn link(&mut self) -> Result<()> {
        let now = Instant::now();
        for (number, device) in self.numbers.clone().zip(&self.devices) {
            device.sightings.lock().awaited.iter_mut().for_each(|(_, since)| *since = now);
            self.servers.push(self.thread_of(number).spawn(device.clone().serve()));
        }
        self.until("every device is linked", |crowd| {
            Ok(crowd.devices.iter().all(|it| it.has_linked.load(Relaxed)))
        })
        .await
    }

    pub async fn unlink(&mut self) {
        self.servers.iter().for_each(JoinHandle::abort);
        for server in self.servers.drain(..) {
            _ = server.await;
        }
        self.devices.iter().for_each(|it| it.has_linked.store(false, Relaxed));
    }

    /// A wait counts from when the save was due, so a device that falls behind hides nothing.
    pub async fn work(&mut self, rate: u64, started: Instant) -> Result<()> {
        let mut saves = Vec::new();
        for turn in 0..rate * self.options.seconds {
            let due = started + Duration::from_secs_f64(turn as f64 / rate as f64);
            sleep_until(due.into()).await;
            let device = self.areas.next_to_save();
            saves.extend(self.save(device, due));
        }
        try_join_all(saves).await?.into_iter().collect()
    }

    pub async fn save_once_each(&mut self) -> Result<()> {
        let saves =
            Vec::from_iter((0..self.options.devices).filter_map(|device| self.save(device, Instant::now())));
        try_join_all(saves).await?.into_iter().collect()
    }

    fn save(&mut self, number: usize, due: Instant) -> Option<JoinHandle<Result<()>>> {
        let rows = self.areas.next_save(number, self.options.edits);
        self.device(colleague_of(number))?.sightings.lock().awaited.push((rows.clone(), due));
        let (device, commits) = (self.device(number)?.clone(), self.options.commit);
        Some(self.thread_of(number).spawn(async move {
            device.save(rows)?;
            if commits { device.commit() } else { Ok(()) }
        }))
    }

    pub async fn until_all_is_seen(&mut self) -> Result<Waits> {
        let is_seen =
            |crowd: &Crowd| Ok(crowd.devices.iter().all(|it| it.sightings.lock().awaited.is_empty()));
        self.until("every save is seen", is_seen).await?;
        Ok(self.devices.iter().flat_map(|it| std::mem::take(&mut it.sightings.lock().waits)).collect())
    }

    /// Where areas overlap, saves may still be on their way to devices other than the colleague.
    pub async fn check(&mut self, depots: &[Depot]) -> Result<()> {
        for (number, device) in self.numbers.clone().zip(self.devices.clone()) {
            let is_right = |crowd: &Crowd| crowd.areas.is_right_on_device(number, &device.snapshot()?);
            self.until(&format!("device {number} holds what was saved"), is_right).await?;
        }
        for depot in depots {
            let replica = depot.open()?;
            let is_right = |crowd: &Crowd| crowd.areas.is_right_on_depot(&replica.snapshot("main")?);
            self.until(&format!("{} holds what was saved", replica.name()), is_right).await?;
        }
        Ok(())
    }

    async fn until(&mut self, what: &str, holds: impl Fn(&Crowd) -> Result<bool>) -> Result<()> {
        let started = Instant::now();
        while !holds(self)? {
            if let Some(ended) =
                self.servers.iter_mut().find(|it| it.is_finished()).and_then(|it| it.now_or_never())
            {
                ended??;
            } else if started.elapsed() > GIVE_UP_AFTER {
                bail!("gave up waiting until {what}");
            }
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    pub fn syncs(&self) -> u64 {
        self.devices.iter().map(|it| it.disk.syncs()).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}
