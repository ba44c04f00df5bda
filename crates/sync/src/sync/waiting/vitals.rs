//! How a replica tells hard work from a hung disk. Its peers cannot: both look like a long wait.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use larch_store::{Access, DiskFile};
use tokio::time::{Instant, sleep, timeout};
use tracing_mutex::parkinglot::Mutex;

use crate::sync::Node;
use crate::sync::link::pulse::BEAT;
use crate::sync::waiting::answers::{LOOK_EVERY, cargo_from};
use crate::sync::waiting::fitness::{Checkup, Probes};
use crate::sync::waiting::patience::{Awaited, Patience, Sign};
use crate::{Error, Replica};

/// Fewer open calls than this are no crowd, but a few large jobs.
const CROWD: usize = 16;
/// While there is work, a slow probe is soon repeated, to tell a slow disk from one slow write.
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Vitals {
    /// Cloned by each job for as long as it runs.
    jobs: Arc<()>,
    is_disk_down: AtomicBool,
    /// It has no name, so nothing is left behind.
    probe_file: OnceLock<Box<dyn DiskFile>>,
    pub(in crate::sync) probes: Mutex<Probes>,
    /// When each of the devices' open calls came, in that order.
    calls: Mutex<BTreeMap<u64, Instant>>,
    pub(in crate::sync) checkup: Mutex<Checkup>,
}

/// A device is waiting for this replica until this is dropped.
pub struct OpenCall<'a>(&'a Vitals, u64);

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().remove(&self.1);
    }
}

impl Vitals {
    pub fn begin_call(&self) -> OpenCall<'_> {
        let mut calls = self.calls.lock();
        let number = calls.last_key_value().map_or(0, |(last, _)| last + 1);
        calls.insert(number, Instant::now());
        OpenCall(self, number)
    }

    /// For how long the middle one of the devices' calls has been open.
    pub fn queue(&self) -> Duration {
        let calls = self.calls.lock();
        let middle = calls.values().nth(calls.len() / 2).filter(|_| calls.len() >= CROWD);
        middle.map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn begin_job(&self) -> Arc<()> {
        self.jobs.clone()
    }

    pub fn is_disk_down(&self) -> bool {
        self.is_disk_down.load(Relaxed)
    }

    fn has_jobs(&self) -> bool {
        Arc::strong_count(&self.jobs) > 1
    }

    /// Waits for all that a commit would: the log's lock, a write and a sync.
    fn probe(&self, replica: &Replica) -> io::Result<()> {
        // A damaged log is no fault of the disk, and is reported elsewhere.
        _ = replica.store().check_log();
        let file = match self.probe_file.get() {
            Some(file) => file,
            None => {
                let (disk, path) = (&replica.environment().disk, replica.dir().join("probe"));
                let file = match disk.open(&path, Access::Create) {
                    Err(error) if larch_os::errors::spares_the_disk(&error) => {
                        return Ok(());
                    }
                    opened => opened?,
                };
                disk.remove(&path)?;
                self.probe_file.get_or_init(|| file)
            }
        };
        file.write_at(&[0], 0)?;
        file.sync()?;
        file.read_exact_at(&mut [0], 0)
    }
}

/// When a disk is tested.
#[derive(Clone, Copy, PartialEq)]
pub enum Probing {
    Always,
    /// This spares a small device's flash and battery.
    WhenWorkIsSlowOrFails,
}

/// Notices when the disk hangs or keeps failing, and when it works promptly again.
pub async fn watch_disk(node: &Node, probing: Probing) -> Infallible {
    let (mut before, mut changed) = (None, (0, Instant::now()));
    loop {
        if changed.0 != node.view().sequence {
            changed = (node.view().sequence, Instant::now());
        }
        let is_at_work = probing == Probing::Always && changed.1.elapsed() < Awaited::Disk.limit();
        let was_slow = is_at_work && node.vitals.probes.lock().was_last_slow();
        sleep(if was_slow { PROBE_AGAIN_AFTER } else { LOOK_EVERY }).await;
        let (held, wanted) = node.swarm.progress();
        let in_hand = (node.vitals.has_jobs() || held < wanted).then_some(held);
        let is_slow = std::mem::replace(&mut before, in_hand) == in_hand && in_hand.is_some();
        let is_suspect = is_slow || node.vitals.is_disk_down() || node.troubles.lock().is_failing();
        if probing == Probing::Always || is_suspect {
            node.vitals.probes.lock().begin(Instant::now());
            probe_until_it_works(node).await;
            node.vitals.probes.lock().end(Instant::now());
        }
    }
}

async fn probe_until_it_works(node: &Node) {
    let fails = |node: &Node| node.vitals.probe(&node.replica).is_err_and(|it| !Error::Io(it).is_full_disk());
    let mut probing = std::pin::pin!(async {
        while node.work(fails).await {
            sleep(BEAT).await;
        }
    });
    let mut patience = Patience::new(Awaited::Disk, Instant::now());
    while timeout(BEAT, &mut probing).await.is_err() {
        patience.note(Instant::now(), Sign::Idle);
        if patience.has_run_out() && !node.vitals.is_disk_down.swap(true, Relaxed) {
            let seconds = Awaited::Disk.limit().as_secs();
            let reason =
                format!("the disk has not worked for {seconds} s, so peers are told to go elsewhere");
            node.report_failure("checking its disk", &Error::Peer(reason));
            node.tell_fitness();
        }
    }
    if !patience.has_run_out() && node.vitals.is_disk_down.swap(false, Relaxed) {
        tracing::info!("the disk works again");
        node.tell_fitness();
    }
}

/// While this replica reads, writes or fetches, tells the peers that it keeps waiting that it is busy.
pub async fn reassure_peers(node: &Node) -> Infallible {
    let (mut effort, mut waiting) = ((0, 0), BTreeSet::new());
    loop {
        sleep(LOOK_EVERY).await;
        let mut peers = node.peers();
        let now = (node.replica.store().nodes_moved(), peers.iter().map(|it| cargo_from(&it.caller)).sum());
        let before = std::mem::replace(&mut effort, now);
        let is_busy = now.0 > before.0
            || (now.1 > before.1 || node.coders.is_any_at_work()) && !node.vitals.is_disk_down();
        peers.retain(|peer| peer.is_waiting_for_us());
        let have_waited =
            std::mem::replace(&mut waiting, peers.iter().map(|it| it.certificate.key()).collect());
        for peer in peers.iter().filter(|peer| is_busy && have_waited.contains(&peer.certificate.key())) {
            node.update_peer(peer, |state| state.conduct.note_own_work(Instant::now()));
        }
    }
}
