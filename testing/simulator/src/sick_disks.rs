//! Disks that hang or fail for a long time, under a node that still reads and answers pings.

use std::sync::Arc;
use std::time::Duration;

use larch_store::MemoryDisk;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::trace;
use crate::world::World;

const A_STALL: Duration = Duration::from_secs(150);

/// What becomes of a job that writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    /// Its writes can be read, and it returns after minutes.
    Stalls,
    /// Its writes can be read, and it returns only once the disk is well.
    SyncsHang,
    /// It writes nothing, and fails only once the disk is well.
    WritesHang,
    /// It fails at once, although there is room.
    WritesFail,
}

impl Sickness {
    pub const ALL: [Sickness; 4] =
        [Sickness::Stalls, Sickness::SyncsHang, Sickness::WritesHang, Sickness::WritesFail];
}

/// The disk is well again once this is dropped.
pub struct SickDisk {
    disk: MemoryDisk,
    sickness: Sickness,
    /// Closed once the disk is well. A `watch` would wake its waiters in a random order.
    lasts: Arc<Semaphore>,
}

impl SickDisk {
    /// For a job that is about to run: what it must wait for afterwards.
    pub fn hold(&self) -> impl Future<Output = ()> + Send + use<> {
        let (disk, sickness, lasts) = (self.disk.clone(), self.sickness, self.lasts.clone());
        let before = disk.operations();
        async move {
            match sickness {
                _ if disk.operations() == before => {}
                Sickness::WritesFail => {}
                Sickness::Stalls => _ = timeout(A_STALL, lasts.acquire()).await,
                Sickness::SyncsHang | Sickness::WritesHang => _ = lasts.acquire().await,
            }
        }
    }
}

impl Drop for SickDisk {
    fn drop(&mut self) {
        self.disk.set_failing(false);
        self.lasts.close();
    }
}

impl World {
    pub fn sicken(&mut self, index: usize, sickness: Sickness, duration: Duration) {
        let machine = &mut self.machines[index];
        trace::speak_as(&machine.name);
        trace::note(&format!("fault: a disk is sick: {sickness:?}"), format_args!("{duration:?}"));
        let sick =
            Arc::new(SickDisk { disk: machine.disk.clone(), sickness, lasts: Semaphore::new(0).into() });
        let this = Arc::downgrade(&sick);
        machine.sick_disk = Some(sick);
        let fails = matches!(sickness, Sickness::WritesHang | Sickness::WritesFail);
        machine.is_ailing |= fails;
        machine.disk.set_failing(fails);
        self.after(duration, move |world| {
            _ = world.machines[index].sick_disk.take_if(|_| this.strong_count() > 0)
        });
    }
}
