//! Syncing a device, which holds only some ranges, with a full replica: its *server*.
//!
//! The device [delivers](deliver) its commits, and [asks](round) for its slice of the server's mainline. From then on a
//! depot [pushes](serving) each change to the device's ranges. Neither end announces a mainline or offers a commit, so
//! nothing that a device has can be taken for the whole.

mod attend;
mod deliver;
mod follow;
mod full_disk;
mod mend;
pub(crate) mod message;
mod receipts;
mod receive;
mod resume;
mod round;
mod serving;
mod widen;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tracing_mutex::parkinglot::Mutex;

pub(crate) use self::resume::Begun;
use self::serving::Serving;
use crate::sync::Node;
use crate::sync::link::announce::Telling;
use crate::sync::link::peer::Peer;
use crate::sync::repair::own_disk::Borrowings;
use crate::sync::role::{Acting, NodeWith};
use crate::{Error, Replica, Result};

crate::tables::own_tables!();

/// With these an idle link carries 135 bytes a minute. The server's are closer, so that a device soon leaves a dead one.
const SERVER_BEATS_EVERY: Duration = Duration::from_secs(15);
const DEVICE_BEATS_EVERY: Duration = Duration::from_secs(60);

pub type Device = NodeWith<DeviceState>;

#[derive(Default)]
pub struct DeviceState {
    /// Held for each round, since a device may have several links.
    turn: tokio::sync::Mutex<()>,
    borrowings: Mutex<Borrowings>,
}

/// What a node needs at either end of a device's link.
pub struct Slicing {
    /// A van that is widening stops being one while it is served.
    is_device: AtomicBool,
    device: Arc<DeviceState>,
    pub serving: Arc<Serving>,
}

impl Slicing {
    pub fn of(replica: &Replica) -> Result<Slicing> {
        Ok(Slicing {
            is_device: replica.scope().is_partial()?.into(),
            device: Arc::default(),
            serving: Arc::default(),
        })
    }

    pub fn is_device(&self) -> bool {
        self.is_device.load(SeqCst)
    }

    fn note_full(&self) {
        self.is_device.store(false, SeqCst);
    }

    /// The devices that are linked. They are not among the node's peers, so no step or search waits for them.
    pub fn linked_devices(&self) -> Vec<Arc<Peer>> {
        self.serving.linked()
    }
}

impl Node {
    /// For how long its devices have been put off, while crews' days merge.
    pub(in crate::sync) fn rush_so_far(&self) -> Duration {
        self.slicing.serving.outlook(self).rush_so_far()
    }

    pub(in crate::sync) fn as_device(&self) -> Option<Device> {
        self.slicing.is_device().then(|| self.with(self.slicing.device.clone()))
    }

    /// The same, by what this end said in its greeting.
    pub(in crate::sync) fn as_device_to(&self, peer: &Peer) -> Option<Device> {
        peer.told.lock().is_device.then(|| self.with(self.slicing.device.clone()))
    }
}

/// A device hangs up on any peer that would take it for a full van.
pub(in crate::sync) fn require_server(peer: &Peer) -> Result<()> {
    if !peer.is_device() {
        return Ok(());
    }
    Err(Error::Peer(format!("{} is a device too; sync with a depot or a full van", peer.name())))
}

/// What either end of a device's link says unasked, besides facts about members.
pub(in crate::sync) fn tell(node: &Node, telling: &mut Telling) {
    if telling.peer.is_device() {
        let (view, name) = (telling.view, telling.peer.name());
        let own = view.holds.values().chain(&view.heard_holds.0).filter(|hold| hold.author == name);
        telling.holds(larch_core::replica::review::HeardHolds::for_van(name, own));
        let sought = telling.peer.state().sought_from_it.clone();
        telling.sought(&sought);
    }
    if let Acting::Depot(depot) = node.acting() {
        depot.tell_addresses(telling, node.depot_addresses.lock().clone());
    }
}
