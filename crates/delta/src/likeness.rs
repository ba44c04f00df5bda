//! Finds the deleted value that an inserted one is most like, as when a record is renamed and its id with it.

use foldhash::HashMap;
use itertools::Itertools;
use larch_tree::Difference;

use crate::model::LONGEST_MODELLED;
use crate::sites::{Action, Step};

/// One run of eight bytes in this many is a trait of its value.
const RARITY: u32 = 8;
const MOST_TRAITS: usize = 24;
/// The traits of earlier windows are forgotten beyond this many.
const MOST_REMEMBERED: usize = 1 << 21;
/// Stands for the owner of a trait that several values have.
const COMMON: u64 = u64::MAX;

/// A sample of the runs of bytes in a deleted or inserted value.
#[derive(Default)]
pub struct Traits(Vec<u32>);

impl Traits {
    pub fn of(change: &Difference) -> Traits {
        let ((Some(value), None) | (None, Some(value))) = (&change.old, &change.new) else {
            return Traits::default();
        };
        let runs = if value.len() <= LONGEST_MODELLED { &value[..] } else { &[] }.array_windows();
        let hashes =
            runs.map(|&run| (u64::from_le_bytes(run).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32);
        let mut traits = hashes.filter(|&hash| hash < u32::MAX / RARITY).collect_vec();
        traits.sort_unstable();
        traits.dedup();
        Traits(traits[..traits.len().min(MOST_TRAITS)].to_vec())
    }
}

#[derive(Default)]
pub struct Likeness {
    /// The rank of the deleted value that has each trait.
    owners: HashMap<u32, u64>,
    /// The last insert.
    last: Option<Step>,
}

impl Likeness {
    /// Call it before each window.
    pub fn make_room(&mut self) {
        if self.owners.len() > MOST_REMEMBERED {
            self.owners.clear();
        }
    }

    pub fn remember(&mut self, step: Step, traits: &Traits) {
        for &hash in traits.0.iter().filter(|_| step.action == Action::Delete) {
            self.owners.entry(hash).and_modify(|owner| *owner = COMMON).or_insert(step.rank);
        }
    }

    /// Gives an insert a pattern, if one deleted value has many of its traits.
    pub fn assign(&mut self, step: &mut Step, traits: &Traits) {
        if step.action != Action::Insert || self.owners.is_empty() {
            return;
        }
        let owners = traits.0.iter().filter_map(|hash| self.owners.get(hash).copied());
        let (common, owners): (Vec<u64>, Vec<u64>) = owners.partition(|&owner| owner == COMMON);
        let (votes, best) = owners.into_iter().sorted().dedup_with_count().max().unwrap_or_default();
        let rare = traits.0.len() - common.len();
        let next = self.last.filter(|last| last.rank == step.rank).and_then(|last| Some(last.pattern? + 1));
        let is_clear = votes >= 3 && 3 * votes >= rare || votes > 0 && next == Some(best);
        // A value with few traits of its own is taken to go on with a run of inserts.
        step.pattern = if is_clear { Some(best) } else { next.filter(|_| rare <= 3 + votes) };
        self.last = Some(*step);
    }
}
