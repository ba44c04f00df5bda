//! What the tasks of a night know of one replica on this host.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicI64, AtomicU64, Ordering},
};

use tokio::sync::{Mutex, SetOnce, watch};

use crate::{
    kernel::Namespace,
    log::unix_now,
    server::{Announcement, Mainline},
    topology::Member,
};

#[derive(Default)]
pub(super) struct Replica {
    /// Where its server listens. Empty while there is none.
    pub listening: watch::Sender<String>,
    /// Its newest mainline, and the Unix time at which it was announced.
    pub mainline: watch::Sender<(Mainline, f64)>,
    /// Set once it has held the whole day.
    pub whole: SetOnce<()>,
    /// Bytes that are not in the log yet.
    pub up: Arc<AtomicU64>,
    pub down: Arc<AtomicU64>,
    /// With kernel links, where its server runs.
    pub network: OnceLock<Arc<Namespace>>,
    /// Held by a collection, which would write in a folder that is being destroyed.
    pub folder: Mutex<()>,
    linked_vans: AtomicI64,
}

impl Replica {
    pub fn hear(&self, announcement: Announcement) {
        let count_link = |peer: String, change| {
            if Member::try_from(peer).is_ok_and(|peer| !peer.is_depot()) {
                self.linked_vans.fetch_add(change, Ordering::Relaxed);
            }
        };
        match announcement {
            Announcement::Listening { address } => drop(self.listening.send_replace(address.to_string())),
            Announcement::Mainline(mainline) => drop(self.mainline.send_replace((mainline, unix_now()))),
            Announcement::Connected { peer } => count_link(peer, 1),
            Announcement::Disconnected { peer } => count_link(peer, -1),
            Announcement::Other => {}
        }
    }

    pub fn forget_server(&self) {
        self.listening.send_replace(String::new());
        self.linked_vans.store(0, Ordering::Relaxed);
    }

    pub fn is_linked_to_a_van(&self) -> bool {
        self.linked_vans.load(Ordering::Relaxed) > 0
    }

    pub fn is_serving(&self, mainline: &Mainline) -> bool {
        !self.listening.borrow().is_empty() && self.mainline.borrow().0.id == mainline.id
    }
}
