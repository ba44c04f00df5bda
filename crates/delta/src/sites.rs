//! Where edits fall in the base, and what both ends can read there.

use bytes::Bytes;
use larch_tree::{Difference, Nodes, Tree};

use crate::Result;
use crate::block::{BLOCK_WEIGHT, Budget};
use crate::error::require;

/// Ranks are looked up this many at a time, which bounds the leaves in memory.
const RANKS_AT_ONCE: usize = 2048;
/// A longer neighbour is not read: it is a poor guess at a new value, and dear.
const LONGEST_NEIGHBOUR: usize = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Action {
    #[default]
    Update,
    Delete,
    Insert,
    /// An insert whose value is that of another entry of the base.
    Move,
}

impl Action {
    pub fn from_code(code: usize) -> Action {
        [Action::Update, Action::Delete, Action::Insert, Action::Move][code & 3]
    }

    pub fn adds_key(self) -> bool {
        matches!(self, Action::Insert | Action::Move)
    }
}

/// An edit without its bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// How many keys of the base are below the edited key.
    pub rank: u64,
    pub action: Action,
    /// For a move, the rank that the value comes from.
    pub source: u64,
}

impl Step {
    /// The lowest rank that the next step can have.
    pub fn next_rank(self) -> u64 {
        self.rank.saturating_add(u64::from(!self.action.adds_key()))
    }
}

/// What the base holds at a step.
#[derive(Default)]
pub struct Site {
    pub action: Action,
    /// The edited entry, the source of a move, or a neighbour of an insert.
    pub key: Bytes,
    pub value: Bytes,
    /// The keys of the base on either side of a new key.
    pub below: Option<Bytes>,
    pub above: Option<Bytes>,
}

impl Site {
    /// The edit that happens here, given what had to be sent: a key if new, and a value if needed.
    pub fn change(&self, key: Bytes, new: Bytes) -> Difference {
        let known = Some(self.value.clone());
        match self.action {
            Action::Update => Difference { key, old: known, new: Some(new) },
            Action::Delete => Difference { key, old: known, new: None },
            Action::Insert => Difference { key, old: None, new: Some(new) },
            Action::Move => Difference { key, old: None, new: known },
        }
    }

    pub fn suits(&self, change: &Difference) -> bool {
        match self.action.adds_key() {
            true => self.above.as_ref() != Some(&change.key),
            false => self.key == change.key && Some(&self.value) == change.old.as_ref(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Entry,
    Below,
    Above,
}

/// Reads the site of each step. The entries that the edits will hold are charged to `budget`.
pub fn read(nodes: &dyn Nodes, base: Tree, steps: &[Step], budget: &mut Budget) -> Result<Vec<Site>> {
    let mut needs = Vec::with_capacity(steps.len());
    for (index, step) in steps.iter().enumerate() {
        match step.action {
            Action::Update | Action::Delete => needs.push((step.rank, index, Need::Entry)),
            Action::Move => needs.push((step.source, index, Need::Entry)),
            Action::Insert => {}
        }
        if step.action.adds_key() {
            needs.extend(step.rank.checked_sub(1).map(|below| (below, index, Need::Below)));
            needs.extend((step.rank != base.len()).then_some((step.rank, index, Need::Above)));
        }
    }
    needs.sort();
    require(needs.last().is_none_or(|need| need.0 < base.len()), "a rank is beyond the base")?;

    let mut sites: Vec<Site> =
        steps.iter().map(|step| Site { action: step.action, ..Site::default() }).collect();
    let groups: Vec<_> = needs.chunk_by(|a, b| a.0 == b.0).collect();
    let mut room_for_neighbours = BLOCK_WEIGHT;
    for groups in groups.chunks(RANKS_AT_ONCE) {
        let ranks: Vec<u64> = groups.iter().map(|group| group[0].0).collect();
        for (group, (key, stored)) in groups.iter().zip(base.select_entries(nodes, &ranks)?) {
            let length = stored.len();
            let mut loaded = None;
            for &(_, index, need) in *group {
                let site = &mut sites[index];
                match need {
                    Need::Entry => budget.spend(length)?,
                    Need::Below => site.below = Some(key.clone()),
                    Need::Above => site.above = Some(key.clone()),
                }
                let is_example = site.action == Action::Insert
                    && site.value.is_empty()
                    && length <= LONGEST_NEIGHBOUR.min(room_for_neighbours);
                if is_example && loaded.is_none() {
                    room_for_neighbours -= length;
                }
                if need == Need::Entry || is_example {
                    site.key = key.clone();
                    site.value = match &loaded {
                        Some(value) => Bytes::clone(value),
                        None => loaded.insert(stored.clone().load(nodes)?).clone(),
                    };
                }
            }
        }
    }
    Ok(sites)
}
