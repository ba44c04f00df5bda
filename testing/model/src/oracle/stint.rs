//! What a crew did to a branch between two commits, and the writes that this puts in doubt where a disk was copied.
//!
//! The harness follows the saves itself. Nothing here reads what a commit says of its stint.

use std::collections::BTreeMap;
use std::rc::Rc;

use larchdb::{Bytes, CommitId};

use super::entry::{Bounds, Entry, Positions, WHOLE};
use super::{Commits, Intent, Sight};
use crate::{Sides, Value};

/// What a branch has done since its last commit. A copy of the disk takes a clone, and their commits are *twins*.
#[derive(Clone, Default)]
pub struct Stint {
    /// Only its identity counts.
    first_save: Option<Rc<()>>,
    /// The keys in which a save took some field back to what the stint began with.
    returned: Bounds<Bytes>,
    merges: BTreeMap<CommitId, Merge>,
    is_blurred: bool,
    /// Whether its saves were found on a copy that can tell what it is, and so are joins.
    pub is_copied: bool,
}

/// What has become of the merge of a local commit into the default branch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Merge {
    /// The crew undid it.
    Undone,
    /// The crew made it again after that.
    Redone,
    /// A copy of the disk found it there, and the original could still have undone it.
    Copied,
    /// The crew undid it, but the commit is another member's. That casts no doubt on it.
    Declined,
}

impl Stint {
    /// Notes a save that took a key from `before` to `after`. The stint began with it `sealed`.
    pub fn save(&mut self, key: &[u8], sealed: &Sides, before: &Sides, after: &Sides) {
        if before == after {
            return;
        }
        self.first_save.get_or_insert_default();
        for field in 0..=WHOLE {
            let [first, old, new] = [sealed, before, after].map(|it| it.field(field));
            // A field can be missing in several ways, and no rule says which of them are the same.
            let is_there = |state: &Sides| state.0.iter().all(|it| it.is_record() && !it.lacks_its_field());
            let has_room = |state: &Sides| state.0.iter().all(|it: &Value| it.has_room_for(field));
            let is_clear =
                field == WHOLE || is_there(&new) || [sealed, before, after].into_iter().all(has_room);
            // Whether an object is there counts as a field of its own.
            if field != WHOLE && has_room(sealed) && !has_room(before) && has_room(after) {
                self.returned.may.insert(Bytes::copy_from_slice(key));
                let is_settled = [sealed, before, after].iter().all(|it| !it.is_conflict());
                self.returned.must.extend(is_settled.then(|| Bytes::copy_from_slice(key)));
            }
            if old != new
                && (new == first
                    || field != WHOLE
                        && !is_there(&new)
                        && !is_there(&first)
                        && after.0.iter().any(Value::is_record))
            {
                self.returned.may.insert(Bytes::copy_from_slice(key));
                self.returned.must.extend((is_clear && new == first).then(|| Bytes::copy_from_slice(key)));
            }
        }
    }

    /// Notes what has become of the merge of these commits.
    pub fn tell(&mut self, commits: impl IntoIterator<Item = CommitId>, word: Merge) {
        self.merges.extend(commits.into_iter().map(|id| (id, word)));
    }

    /// Notes a merge of these commits. The disk's earlier commits have `told` that some merges were undone.
    pub fn merge(&mut self, commits: impl IntoIterator<Item = CommitId>, told: &Commits) {
        for id in commits {
            match told.contains(&id) {
                true => self.merges.insert(id, Merge::Redone),
                false => self.merges.remove(&id),
            };
        }
    }

    /// The commits whose merge it has undone.
    pub fn undone(&self) -> impl Iterator<Item = CommitId> {
        self.merges
            .iter()
            .filter(|(_, word)| matches!(word, Merge::Undone | Merge::Declined))
            .map(|(id, _)| *id)
    }

    /// Notes that a command failed with the disk, so that any of what is noted here may not have happened.
    pub fn blur(&mut self) {
        self.first_save.get_or_insert_default();
        self.is_blurred = true;
    }

    /// Whether it has anything that a commit must tell.
    pub fn is_open(&self) -> bool {
        self.first_save.is_some() || !self.merges.is_empty()
    }

    fn is_twin_of(&self, other: &Stint) -> bool {
        self.first_save.as_ref().zip(other.first_save.as_ref()).is_some_and(|(own, its)| Rc::ptr_eq(own, its))
    }
}

/// The entries of one key that are doubted, and those of them whose merge is undone.
#[derive(Default)]
pub struct Doubts {
    pub writes: Bounds<usize>,
    pub unmerged: Bounds<usize>,
}

/// The stint that each commit ended, with the commits that it had seen.
#[derive(Clone, Default)]
pub struct Stints {
    ended: BTreeMap<CommitId, (Stint, Commits)>,
    /// For each commit, its twins and the commits that tell of its merge.
    critics: BTreeMap<CommitId, Commits>,
}

/// Whether a question is about all that may be so, or only what must be.
#[derive(Clone, Copy, PartialEq)]
enum Bound {
    May,
    Must,
}

impl Bound {
    fn of<T>(self, bounds: &Bounds<T>) -> &std::collections::BTreeSet<T> {
        if self == Bound::May { &bounds.may } else { &bounds.must }
    }
}

impl Stints {
    pub fn end(&mut self, commit: CommitId, stint: Stint, sight: &Sight) {
        for (&twin, _) in self.ended.iter().filter(|(_, (other, _))| other.is_twin_of(&stint)) {
            self.critics.entry(twin).or_default().insert(commit);
            self.critics.entry(commit).or_default().insert(twin);
        }
        stint.merges.keys().for_each(|&merged| _ = self.critics.entry(merged).or_default().insert(commit));
        self.ended.insert(commit, (stint, sight.all().copied().collect()));
    }

    /// The doubts of a version. A commit that is only pending need not have raised or lifted any yet.
    pub fn doubts(&self, entries: &[Entry], merged: &Commits, pending: &Commits) -> Doubts {
        let mut doubts = Doubts::default();
        for (at, entry) in entries.iter().enumerate() {
            let Some(id) = entry.commit.filter(|id| self.critics.contains_key(id)) else { continue };
            let readings = [merged.clone(), merged | pending];
            let judge = |bounds: &mut Bounds<usize>, test: &dyn Fn(&Commits, Bound) -> bool| {
                let holds = |held: &Commits, bound| held.contains(&id) && test(held, bound);
                bounds.may.extend(readings.iter().any(|held| holds(held, Bound::May)).then_some(at));
                bounds.must.extend(readings.iter().all(|held| holds(held, Bound::Must)).then_some(at));
            };
            judge(&mut doubts.unmerged, &|held, bound| self.is_last_word(id, Merge::Undone, held, bound));
            judge(&mut doubts.writes, &|held, bound| self.is_doubted(entries, at, held, bound));
        }
        doubts
    }

    fn is_doubted(&self, entries: &[Entry], at: usize, held: &Commits, bound: Bound) -> bool {
        entries[at].commit.filter(|id| self.critics.contains_key(id)).is_some_and(|id| {
            [Merge::Undone, Merge::Copied].into_iter().any(|word| self.is_last_word(id, word, held, bound))
                || self.is_doubted_by_a_twin(entries, at, held, bound)
        })
    }

    fn critics_of<'a>(
        &'a self,
        id: CommitId,
        held: &'a Commits,
    ) -> impl Iterator<Item = (CommitId, &'a Stint, &'a Commits)> + Clone {
        self.critics[&id]
            .intersection(held)
            .map(|critic| (*critic, &self.ended[critic].0, &self.ended[critic].1))
    }

    /// Whether some commit says this of the merge of `id`, and none that had seen it has made the merge again.
    fn is_last_word(&self, id: CommitId, word: Merge, held: &Commits, bound: Bound) -> bool {
        let saying = |word, counts_blurred: bool| {
            self.critics_of(id, held).filter(move |(_, stint, _)| {
                stint
                    .merges
                    .get(&id)
                    .is_some_and(|said| if stint.is_blurred { counts_blurred } else { *said == word })
            })
        };
        saying(word, bound == Bound::May).any(|(critic, ..)| {
            let mut again =
                [Merge::Redone, Merge::Copied].into_iter().flat_map(|it| saying(it, bound == Bound::Must));
            !again.any(|(.., saw)| saw.contains(&critic))
        })
    }

    fn is_doubted_by_a_twin(&self, entries: &[Entry], at: usize, held: &Commits, bound: Bound) -> bool {
        let Some((id, (own, _))) = entries[at].commit.and_then(|id| self.ended.get_key_value(&id)) else {
            return false;
        };
        self.critics_of(*id, held).filter(|(_, stint, _)| stint.is_twin_of(own)).any(|(twin, stint, _)| {
            if stint.is_blurred {
                return bound == Bound::May;
            }
            let deed = &entries[at].deed;
            let writes: Positions =
                (0..entries.len()).filter(|&it| entries[it].commit == Some(twin)).collect();
            let is_put_back =
                |it: &Entry| !it.deed.written.0.is_empty() && !bound.of(&it.takes_back).is_empty();
            let has_taken_back = bound.of(&stint.returned).contains(&deed.key)
                || writes.iter().map(|&it| &entries[it]).any(is_put_back);
            let agrees = writes.iter().map(|&it| &entries[it].deed).any(|its| {
                // A row or a pick that adds a side saves the whole conflict.
                let opens_a_conflict =
                    its.intent == Intent::Join && !stint.is_copied && !its.written.0.is_subset(&its.shown.0);
                its.written == deed.written
                    && !opens_a_conflict
                    && (bound == Bound::Must || !matches!(its.intent, Intent::Unknown(_)))
            });
            // A revert that ends the twin's stint goes back to what its target had replaced.
            let mut reverted =
                writes.iter().map(|&it| &entries[it]).filter(|it| it.deed.written.0.is_empty());
            let may_agree = reverted
                .any(|it| it.takes_back.may.iter().any(|&target| entries[target].deed.shown == deed.written));
            let agrees = agrees || (bound == Bound::Must && may_agree);
            let is_held = |it: &Entry| it.commit.is_some_and(|id| held.contains(&id));
            let is_cancelled =
                |id| entries.iter().any(|it| it.deed.intent == Intent::Cancel(id) && is_held(it));
            let is_withdrawn_unawares = entries.iter().enumerate().any(|(maker, it)| {
                it.commit.is_some_and(|id| held.contains(&id) && !is_cancelled(id))
                    && !it.knew.contains(&at)
                    && !bound.of(&it.takes_back).is_disjoint(&writes)
                    // A put-back that is doubted in its turn withdraws nothing.
                    && (bound == Bound::May || it.deed.written.0.is_empty() || !self.is_doubted(entries, maker, held, Bound::May))
            });
            (has_taken_back && !agrees) || is_withdrawn_unawares
        })
    }
}
