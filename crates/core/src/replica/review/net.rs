//! What a run of one crew's commits does to a key, taken together. Nothing here reads a disk or a clock.
//!
//! A mark is trusted only as far as it takes back writes of the same run, since those then never reach mainline. Any
//! other withdrawal changes mainline, and counts like the deletion or overwrite that it is.

use std::collections::{BTreeMap, BTreeSet};

use larch_history::CommitId;
use larch_tree::Hash;

use super::HoldReason;
use super::limits::{Effect, Load};

/// One commit's write to the key.
#[derive(Clone)]
pub struct Link {
    pub commit: CommitId,
    pub date: u64,
    pub effect: Effect,
    /// Digests of the key's states before and after it.
    pub states: [Hash; 2],
    pub targets: Vec<CommitId>,
    pub is_put_back: bool,
    /// Whether rejections have left nothing of it.
    pub is_void: bool,
    /// What its rejected saves had done.
    pub rejected: Option<Effect>,
    /// Why an earlier rejection keeps it out, whatever the totals are.
    pub doubt: Option<HoldReason>,
}

/// What one commit adds to the run before it.
#[derive(Clone, Default)]
pub struct Entry {
    /// The keys that begin to count with it, and those that stop counting, by date.
    pub gained: ByDate,
    pub lost: ByDate,
    /// The same for the writes that are in doubt.
    pub doubts: i64,
    /// Its writes that an operator could reject.
    pub open: Load,
    pub doubt: Option<HoldReason>,
    pub rejected: Load,
}

pub type Entries = BTreeMap<CommitId, Entry>;

#[derive(Clone, Default)]
pub struct ByDate(pub BTreeMap<u64, Load>);

impl ByDate {
    pub fn on(&self, date: u64) -> Load {
        self.0.get(&date).copied().unwrap_or_default()
    }

    pub fn add(&mut self, date: u64, load: Load) {
        self.0.insert(date, self.on(date).plus(load));
    }

    /// Brings the totals of a run up to date with its next commit.
    pub fn follow(&mut self, entry: &Entry) {
        entry.gained.0.iter().for_each(|(&date, &load)| self.add(date, load));
        entry.lost.0.iter().for_each(|(&date, &load)| _ = self.0.insert(date, self.on(date).minus(load)));
    }
}

impl Entry {
    fn note_open(&mut self, link: &Link) {
        self.open = self.open.plus(link.effect.into());
        // That reason says the most.
        if self.doubt != Some(HoldReason::FollowsRejected) {
            self.doubt = link.doubt.or(self.doubt);
        }
        self.doubts += i64::from(link.doubt.is_some());
    }
}

/// Adds to `entries` what each write of the ascending `chain` does to the totals.
pub fn count(chain: &[Link], entries: &mut Entries) {
    let (mut standing, mut counted) = (Standing::default(), Vec::new());
    let mut start = chain.first().map(|link| link.states[0]);
    let mut had_value = chain.first().is_some_and(|link| link.effect != Effect::Adds);
    for (at, link) in chain.iter().enumerate() {
        let entry = entries.entry(link.commit).or_default();
        let find = |id: &CommitId| chain[..at].binary_search_by_key(id, |it| it.commit).ok();
        let inside = Vec::from_iter(link.targets.iter().filter_map(find));
        let reaches_outside = inside.len() < link.targets.len();
        let is_on_other_work = at > 0 && chain[at - 1].states[1] != link.states[0];
        // A withdrawal that changed nothing on its branch does not record the key's state.
        let has_states = link.targets.is_empty() || link.states[0] != link.states[1];
        if reaches_outside || is_on_other_work && has_states {
            (start, had_value) = (None, had_value || link.effect != Effect::Adds);
        }
        entry.rejected = link.rejected.map_or(entry.rejected, |it| entry.rejected.plus(it.into()));
        if link.is_void {
            continue;
        }
        let mut withdraws = false;
        for target in inside.into_iter().filter(|&it| chain[it].targets.is_empty()) {
            if standing.remove(target, &chain[target]) {
                entry.doubts -= i64::from(chain[target].doubt.is_some());
                withdraws = true;
            }
        }
        if link.targets.is_empty() || reaches_outside {
            standing.insert(at, link);
            entry.note_open(link);
        } else if withdraws && link.is_put_back && link.effect == Effect::Deletes {
            // It costs mainline nothing, but it may be the part of a wipe that hit the crew's own new keys.
            entry.note_open(link);
        }
        counted.drain(..).for_each(|(date, effect)| entry.lost.add(date, Load::from(effect)));
        counted = standing.effects(chain, start, had_value);
        counted.iter().for_each(|&(date, effect)| entry.gained.add(date, effect.into()));
    }
}

/// The writes of a chain that would reach mainline.
#[derive(Default)]
struct Standing {
    positions: BTreeSet<usize>,
    by_date: ByDate,
}

impl Standing {
    fn insert(&mut self, at: usize, link: &Link) {
        self.positions.insert(at);
        self.by_date.add(link.date, link.effect.into());
    }

    fn remove(&mut self, at: usize, link: &Link) -> bool {
        let stood = self.positions.remove(&at);
        if stood {
            self.by_date.0.insert(link.date, self.by_date.on(link.date).minus(link.effect.into()));
        }
        stood
    }

    /// The key counts once for each date that wrote it, so that a later date's edits cannot thin out a slip.
    fn effects(&self, chain: &[Link], start: Option<Hash>, had_value: bool) -> Vec<(u64, Effect)> {
        let Some(last) = self.positions.last().map(|&at| &chain[at]) else { return Vec::new() };
        let is_harmless = !had_value || start == Some(last.states[1]);
        // Reverting a write beneath a deletion changes nothing, and so must not make an overwrite of it.
        let changes = |link: &&Link| link.states[0] != link.states[1];
        let last = self.positions.iter().map(|&at| &chain[at]).rfind(changes).unwrap_or(last);
        let effect = |date: u64, load: Load| match last.effect {
            _ if is_harmless || load.replaced() == 0 => Effect::Adds,
            Effect::Deletes if date == last.date || load.overwritten == 0 => Effect::Deletes,
            _ => Effect::Overwrites,
        };
        let dates = self.by_date.0.iter().filter(|(_, load)| **load != Load::default());
        dates.map(|(&date, &load)| (date, effect(date, load))).collect()
    }
}
