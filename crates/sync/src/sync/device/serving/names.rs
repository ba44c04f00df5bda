//! The slices that a device may name on its link. It can name one while the next is on its way to it.

use std::collections::VecDeque;

use tracing_mutex::parkinglot::Mutex;

use crate::exchange::slices::{Held, SliceName};

const MOST_KEPT: usize = 4;

/// Newest first.
#[derive(Default)]
pub struct SliceNames(Mutex<VecDeque<(SliceName, Held)>>);

impl SliceNames {
    pub fn note(&self, held: Held) {
        let (name, mut all) = (held.name(), self.0.lock());
        all.retain(|(other, _)| *other != name);
        all.push_front((name, held));
        all.truncate(MOST_KEPT);
    }

    pub fn find(&self, name: SliceName) -> Option<Held> {
        self.0.lock().iter().find(|(other, _)| *other == name).map(|(_, held)| held.clone())
    }
}
