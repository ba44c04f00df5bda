//! Finds new values that the base holds under another key: moved ranges, shifted rows, shared blobs.
//!
//! Only the old values of the change itself are searched, so this reads nothing.

use foldhash::HashMap;
use larch_tree::{Difference, Hash};

use crate::keys::{common_prefix, common_suffix};
use crate::sites::{Action, Step};

/// The old values of earlier windows are forgotten beyond this many.
const MOST_REMEMBERED: usize = 1 << 19;

// A source's rank costs a few bytes, and short values match by chance. So a run of copies starts
// only where it spares this many bytes: for a deleted value, an overwritten one, or a common one.
const SPARED_BY_A_MOVE: usize = 6;
const SPARED_BY_A_COPY: usize = 24;
const SPARED_BY_A_COMMON_VALUE: usize = 128;

type Fingerprint = [u8; 16];

/// The fingerprints of a change's old and new values.
pub struct Fingerprints([Option<Fingerprint>; 2]);

impl Fingerprints {
    pub fn of(change: &Difference) -> Fingerprints {
        let fingerprint = |value: &[u8]| Hash::of(value).0.first_chunk().copied();
        Fingerprints([&change.old, &change.new].map(|value| fingerprint(value.as_ref()?)))
    }
}

struct Source {
    rank: u64,
    fingerprint: Fingerprint,
    /// How many bytes it must spare to start a run.
    least_spared: usize,
}

/// The old values seen so far.
#[derive(Default)]
pub struct Sources {
    in_order: Vec<Source>,
    /// The first index in `in_order` of each value.
    by_value: HashMap<Fingerprint, usize>,
    /// The index after the last value's source.
    next: Option<usize>,
}

impl Sources {
    /// Call it before each window, with the number of its old values.
    pub fn make_room(&mut self, values: usize) {
        if self.in_order.len() > MOST_REMEMBERED {
            *self = Sources::default();
        }
        self.in_order.reserve(values);
        self.by_value.reserve(values);
    }

    pub fn remember(&mut self, step: Step, fingerprints: &Fingerprints) {
        let Some(fingerprint) = fingerprints.0[0] else { return };
        let first = *self.by_value.entry(fingerprint).or_insert(self.in_order.len());
        if let Some(earlier) = self.in_order.get_mut(first) {
            earlier.least_spared = SPARED_BY_A_COMMON_VALUE;
        }
        let least_spared = if step.action == Action::Delete { SPARED_BY_A_MOVE } else { SPARED_BY_A_COPY };
        self.in_order.push(Source { rank: step.rank, fingerprint, least_spared });
    }

    /// Gives `step` a source, if its new value has one that is worth naming.
    pub fn assign(&mut self, step: &mut Step, change: &Difference, fingerprints: &Fingerprints) {
        let Some(wanted) = fingerprints.0[1] else { return };
        let is_wanted =
            |index: &usize| self.in_order.get(*index).is_some_and(|next| next.fingerprint == wanted);
        let is_worthwhile = |index: &usize| novelty(change) >= self.in_order[*index].least_spared;
        let found =
            self.next.filter(is_wanted).or_else(|| self.by_value.get(&wanted).copied().filter(is_worthwhile));
        self.next = found.map(|index| index + 1);
        if let Some(index) = found {
            step.action = if step.action == Action::Insert { Action::Move } else { Action::Overwrite };
            step.source = self.in_order[index].rank;
        }
    }
}

/// The length of the new value, less what its ends share with the old one.
fn novelty(change: &Difference) -> usize {
    let [old, new] = [&change.old, &change.new].map(|value| value.as_deref().unwrap_or(&[]));
    let head = common_prefix(old, new);
    new.len() - head - common_suffix(&old[head..], &new[head..])
}
