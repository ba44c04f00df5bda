//! What a key may hold, and must, given what each crew asked for and what its branch showed at the time.
//!
//! The oracle never reads a commit's change and never works out a merge. It keeps two bounds for each write:
//! the earlier writes that it *may* have replaced, and those that it *must* have. A result is right if it
//! keeps whatever nobody may have replaced, and shows nothing that somebody must have.

mod cancelling;
mod cutting;
mod entry;
mod repeat;
mod stint;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};

pub use cancelling::cancellations;
use cutting::Cut;
use entry::Entry;
use larchdb::{Bytes, CommitId};
pub use repeat::repeat;
use stint::Stints;
pub use stint::{Merge, Stint};

use crate::value::{FIELDS, IN_SITE};
use crate::{Fault, Sides, Value, Violation};

/// The number of a table's cell `site`. It follows those of the fields, and of the whole value.
const SITE: usize = FIELDS + 1;

/// A set of commits.
pub type Commits = BTreeSet<CommitId>;

/// The commits that a branch holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sight {
    /// Those of the mainline that it rests on.
    pub merged: Commits,
    /// The rest.
    pub pending: Commits,
}

impl Sight {
    /// Whether the branch holds the commit.
    pub fn holds(&self, commit: &CommitId) -> bool {
        self.merged.contains(commit) || self.pending.contains(commit)
    }

    /// Every commit.
    pub fn all(&self) -> impl Iterator<Item = &CommitId> {
        self.merged.iter().chain(&self.pending)
    }
}

/// What a crew asked for.
#[derive(Clone, Debug, PartialEq)]
pub enum Intent {
    /// The key is to hold this value, in place of all that the branch showed.
    Put,
    /// The value is to be one more side.
    Join,
    /// The crew's writes from this commit on are to be taken back.
    Undo(CommitId),
    /// This commit's write is to be taken back.
    Revert(CommitId),
    /// This commit's put-back or revert is to count for nothing. Only an operator can ask that.
    Cancel(CommitId),
    /// Nobody can tell what the command did, as when a disk failed under it. It may have put or joined the
    /// value, and may have taken back the crew's pending writes, or this commit's.
    Unknown(Option<CommitId>),
}

/// What a crew did to one key between two seals.
#[derive(Clone, Debug, PartialEq)]
pub struct Deed {
    /// The key.
    pub key: Bytes,
    /// What the crew asked for.
    pub intent: Intent,
    /// What the branch showed before.
    pub shown: Sides,
    /// What the crew wrote, or went back to. A revert writes nothing.
    pub written: Sides,
}

impl Deed {
    /// The fields that it changed, each with its new value. The whole value counts as one more.
    pub(crate) fn cells(&self) -> impl Iterator<Item = (usize, Sides)> {
        let written = (0..=FIELDS).map(|field| (field, self.written.field(field)));
        written.filter(|(field, value)| *value != self.shown.field(*field))
    }

    /// The same, and all of `site` as another if any of it changed. A table has that in one cell.
    fn cells_with_site(&self) -> impl Iterator<Item = (usize, Sides)> {
        let is_changed = self.cells().any(|(field, _)| IN_SITE.contains(&field));
        let site = Sides(IN_SITE.flat_map(|field| self.written.field(field).0).collect());
        self.cells().chain(is_changed.then_some((SITE, site)))
    }
}

/// Whether the fleet merged by field, as far as a commit's author knew.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Grain {
    /// It did not.
    #[default]
    Whole,
    /// It did.
    Fields,
    /// Nobody can tell, as word of a change may have come just before the commit was made.
    Either,
}

/// Where and how a commit was made.
#[derive(Clone, Copy)]
pub struct Occasion<'a> {
    /// The commit.
    pub commit: CommitId,
    /// The replica that made it.
    pub author: &'a str,
    /// What its branch held.
    pub sight: &'a Sight,
    /// How it merges.
    pub grain: Grain,
}

/// Every deed anywhere in the fleet, on lost disks too.
#[derive(Clone, Default)]
pub struct Oracle {
    /// For each key, in the order in which they were done. The first is the key's absence at the start.
    entries: BTreeMap<Bytes, Vec<Entry>>,
    stints: Stints,
    cuts: BTreeMap<Bytes, Vec<Cut>>,
    /// For each author, the edits that its files have brought.
    imports: BTreeMap<String, Vec<Import>>,
}

#[derive(Clone)]
struct Import {
    edit: Deed,
    /// Whether it changed only cells of a table's row, and so says nothing of the record's other fields.
    is_of_cells: bool,
    /// Whether its receipt may stand for any value.
    is_vague: bool,
}

impl Oracle {
    /// Notes a deed that has been sealed. `on_mainline` is what the branch's mainline held, if that is known.
    pub fn record(&mut self, occasion: Occasion, deed: Deed, on_mainline: Option<&Sides>) {
        let entries = self.entries.entry(deed.key.clone()).or_insert_with(|| vec![Entry::absence()]);
        let imports =
            self.imports.get(occasion.author).into_iter().flatten().filter(|it| it.edit.key == deed.key);
        let cells = imports.flat_map(|Import { edit, is_of_cells, is_vague }| {
            edit.cells_with_site()
                .filter(|(field, _)| *field != if *is_of_cells { FIELDS } else { SITE })
                .map(|(field, value)| (field, Some(value).filter(|_| !*is_vague)))
        });
        let cells = Vec::from_iter(cells);
        for entry in entries.iter_mut().filter(|_| !cells.is_empty()) {
            // Once a cell has been imported with two values, any value there counts as imported.
            entry.may_be_imported |= entry.author == occasion.author
                && entry.deed.cells_with_site().any(|(field, own)| {
                    let mut values = cells.iter().filter(|it| it.0 == field).map(|it| &it.1);
                    values.next().is_some_and(|first| {
                        first.as_ref().is_none_or(|it| *it == own) || values.any(|it| it != first)
                    })
                });
        }
        let cuts = self.cuts.get(&deed.key).map_or(&[][..], Vec::as_slice);
        let earlier = cutting::after(cuts, entries, |id| occasion.sight.holds(id));
        let entry = Entry::new(&earlier, occasion, deed, on_mainline);
        entries.push(entry);
    }

    /// Notes that a `rejection` leaves the key as an earlier save in `target` had it.
    pub fn record_cut(&mut self, rejection: CommitId, target: CommitId, key: Bytes, kept: Sides) {
        self.cuts.entry(key).or_default().push(Cut { rejection, target, kept });
    }

    /// Notes the stint that a commit ends. Its branch held `sight`.
    pub fn record_stint(&mut self, commit: CommitId, stint: Stint, sight: &Sight) {
        if stint.is_open() {
            self.stints.end(commit, stint, sight);
        }
    }

    /// Notes an edit in a file that `author` has imported. A write of the same cell cannot be told from it.
    /// Nor can any write there, once an import has found that its edit may have been made before.
    pub(crate) fn note_import(&mut self, author: &str, edit: Deed, is_table: bool, shown: &Sides) {
        let (key, imports) = (edit.key.clone(), self.imports.entry(author.into()).or_default());
        let is_of_cells = is_table && edit.shown.0.iter().chain(&edit.written.0).all(Value::is_record);
        imports.push(Import { edit, is_of_cells, is_vague: false });
        for Import { edit, is_vague, .. } in imports.iter_mut().filter(|it| it.edit.key == key) {
            let is_added = edit.shown == Value::Absent.into();
            let has_it = |state: &Sides| {
                (is_added && state.0.iter().any(|it| *it != Value::Absent))
                    || edit.cells().any(|(field, value)| value.0.is_subset(&state.field(field).0))
            };
            let written = self.entries.get(&key).into_iter().flatten().skip(1).map(|it| &it.deed.written);
            *is_vague |= written.chain([shown]).any(has_it);
        }
    }

    /// Says whether the commit's write to the key surely holds an import that stands. No put-back reaches over one.
    pub fn set_imported(&mut self, commit: CommitId, key: &[u8], is_imported: bool) {
        let entries = self.entries.get_mut(key).into_iter().flatten();
        entries.filter(|it| it.commit == Some(commit)).for_each(|it| it.is_imported = is_imported);
    }

    /// Says that the write of `undo` only went back to an earlier save of `commit`, or may have.
    pub(crate) fn set_uncovering(&mut self, undo: CommitId, key: &[u8], commit: CommitId, is_sure: bool) {
        let entries = self.entries.get_mut(key).into_iter().flatten();
        entries.filter(|it| it.commit == Some(undo)).for_each(|it| it.uncovers = Some((commit, is_sure)));
    }

    /// Whether an undo that the branch holds may have gone back to an earlier save of the key in `commit`.
    pub(crate) fn is_uncovered(&self, commit: CommitId, key: &[u8], sight: &Sight) -> bool {
        let mut held = self
            .entries
            .get(key)
            .into_iter()
            .flatten()
            .filter(|it| it.commit.is_some_and(|id| sight.holds(&id)));
        held.any(|it| it.uncovers.is_some_and(|(id, _)| id == commit))
    }

    /// Whether the commit may take back a write to the key.
    pub(crate) fn may_take_back(&self, commit: CommitId, key: &[u8]) -> bool {
        !self.withdrawn_by(&[commit].into(), key).is_empty()
    }

    /// Every key that anybody has written.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.entries.keys()
    }

    /// The deeds of a commit that wrote a value.
    pub fn writes_of(&self, commit: CommitId) -> impl Iterator<Item = &Deed> {
        let entries = self.entries.values().flatten().filter(move |entry| entry.commit == Some(commit));
        entries.map(|entry| &entry.deed).filter(|deed| !deed.written.0.is_empty())
    }

    fn is_touched(&self, key: &[u8], commits: &Commits) -> bool {
        self.entries
            .get(key)
            .into_iter()
            .flatten()
            .any(|it| it.commit.is_some_and(|id| commits.contains(&id)))
    }

    /// Those of `commits` that did something to the key.
    pub fn writers<'a>(&self, key: &[u8], commits: impl Iterator<Item = &'a CommitId>) -> Commits {
        commits.copied().filter(|&id| self.is_touched(key, &[id].into())).collect()
    }

    /// Whether one of the `lost` commits did something to the key, or lay between two that did.
    pub(crate) fn rests_on(&self, key: &[u8], lost: &Commits) -> bool {
        let mut entries = self.entries.get(key).into_iter().flatten();
        self.is_touched(key, lost) || entries.any(|it| it.knew_by_way_of(|id| lost.contains(id)))
    }

    /// Whether a mainline of these commits may doubt a write to the key.
    pub(crate) fn has_doubts(&self, key: &[u8], commits: &Commits) -> bool {
        !self.doubted(key, commits).is_empty()
    }

    /// The places of those writes among the key's.
    pub(crate) fn doubted(&self, key: &[u8], commits: &Commits) -> BTreeSet<usize> {
        let doubts =
            self.entries.get(key).map(|entries| self.stints.doubts(entries, commits, &Commits::new()));
        doubts.map(|it| it.writes.may).unwrap_or_default()
    }

    /// Whether one of `commits` reverts `target`.
    pub fn is_reverted(&self, target: CommitId, commits: &Commits) -> bool {
        let mut reverts =
            self.entries.values().flatten().filter(|it| it.deed.intent == Intent::Revert(target));
        let counts = |id| commits.contains(&id) && !self.is_cancelled(id, commits);
        reverts.any(|it| it.commit.is_some_and(counts) && !it.takes_back.must.is_empty())
    }

    /// Whether one of `commits` cancels what `target` took back.
    pub fn is_cancelled(&self, target: CommitId, commits: &Commits) -> bool {
        let mut cancels =
            self.entries.values().flatten().filter(|it| it.deed.intent == Intent::Cancel(target));
        cancels.any(|it| it.commit.is_some_and(|id| commits.contains(&id)))
    }

    /// Whether the commit surely takes back a write to the key.
    pub fn takes_back(&self, commit: CommitId, key: &[u8]) -> bool {
        let mut entries = self.entries.get(key).into_iter().flatten();
        entries.any(|it| it.commit == Some(commit) && !it.takes_back.must.is_empty())
    }

    /// The commits whose writes to the key one of `commits` may take back.
    pub fn withdrawn_by(&self, commits: &Commits, key: &[u8]) -> Commits {
        let entries = self.entries.get(key).map_or(&[][..], Vec::as_slice);
        let gone = entry::taken_back(entries, &entry::among(entries, |id| commits.contains(id))).may;
        gone.into_iter().filter_map(|at| entries[at].commit).collect()
    }

    /// Whether undoing the commit's write must be a write afresh: it is a put-back, or one that its crew has made
    /// since took back what lay under it. `None` if a save among those can be meant either way.
    pub fn is_undone_afresh(&self, commit: CommitId, key: &[u8], pending: &Commits) -> Option<bool> {
        let entries = self.entries.get(key)?;
        let first = entries.iter().position(|entry| entry.commit == Some(commit))?;
        let since = entries.iter().filter(|it| {
            it.commit.is_some_and(|id| pending.contains(&id))
                && it.author == entries[first].author
                && (it.commit == Some(commit) || it.knew.contains(&first))
        });
        let reaches_under = |taken: fn(&Entry) -> &BTreeSet<usize>| {
            since.clone().flat_map(taken).any(|&at| at != first && !entries[at].knew.contains(&first))
        };
        let surely = reaches_under(|it| &it.takes_back.must);
        (surely == reaches_under(|it| &it.takes_back.may)).then_some(surely)
    }

    /// Whether the author of `commit` has built on its write to the key, in one of `later`.
    pub fn is_continued(&self, commit: CommitId, key: &[u8], later: &Commits) -> bool {
        let entries = self.entries.get(key).map_or(&[][..], Vec::as_slice);
        let Some(first) = entries.iter().position(|entry| entry.commit == Some(commit)) else { return false };
        entries.iter().any(|entry| {
            entry.commit.is_some_and(|id| later.contains(&id))
                && entry.author == entries[first].author
                && entry.knew.contains(&first)
        })
    }

    /// Whether the commit has only ordinary writes, of which one at least still stands on this branch.
    pub fn can_be_reverted(&self, commit: CommitId, sight: &Sight) -> bool {
        let mut stands = false;
        for entries in self.entries.values() {
            let known = entry::among(entries, |id| sight.holds(id));
            let gone = entry::taken_back(entries, &known).may;
            for (at, entry) in entries.iter().enumerate().filter(|(_, it)| it.commit == Some(commit)) {
                if !entry.takes_back.may.is_empty() || matches!(entry.deed.intent, Intent::Unknown(_)) {
                    return false;
                }
                // A depot's revert of a put-back takes no write back, and is noted with the saves that it sealed.
                stands |= !gone.contains(&at) && !entry.deed.written.0.is_empty();
            }
        }
        stands
    }

    /// Judges what a mainline of these commits holds for a key.
    pub fn judge_mainline(&self, commits: &Commits, key: &[u8], found: &Sides) -> Result<(), Violation> {
        self.with_entries(key, commits, &Commits::new(), |entries| {
            verdict::of_mainline(entries, commits, found)
        })
    }

    /// Judges what a branch shows. Only a depot knows who wrote mainline's values, so the view of a key with
    /// pending writes may be provisional. Even then it hides none of those. Unless it is marked, it hides nobody's
    /// write, and a single value must be right.
    pub fn judge_branch(
        &self,
        sight: &Sight,
        key: &[u8],
        found: &Sides,
        is_provisional: bool,
        on_mainline: Option<&Sides>,
    ) -> Result<(), Violation> {
        let verdict = self.with_entries(key, &sight.merged, &sight.pending, |entries| match on_mainline {
            _ if self.is_touched(key, &sight.pending) => {
                verdict::of_branch(entries, sight, found, is_provisional, on_mainline)
            }
            Some(held) => {
                Fault::WrongView.unless(found == held, || format!("{found}, and mainline has {held}"))
            }
            None => Ok(()),
        });
        verdict.map_err(|wrong| Fault::WrongView.with(wrong.detail))
    }

    /// Judges whether a branch hides a write of the `delivered` commits, which its own replica made and still holds.
    pub fn judge_delivered(
        &self,
        sight: &Sight,
        delivered: &Commits,
        key: &[u8],
        found: &Sides,
        is_provisional: bool,
    ) -> Result<(), Violation> {
        if !self.is_touched(key, &sight.pending) || !self.is_touched(key, delivered) {
            return Ok(());
        }
        let judge =
            |entries: &[Entry]| verdict::of_delivered(entries, sight, delivered, found, is_provisional);
        let verdict = self.with_entries(key, &sight.merged, &sight.pending, judge);
        verdict
            .map_err(|wrong| Fault::WrongView.with(format_args!("{}, its crew's merged write", wrong.detail)))
    }

    /// Judges deeds for which no commit was made. They must have had nothing to do.
    pub fn judge_unsealed(&self, deeds: &[Deed], sight: &Sight) -> Result<(), Violation> {
        deeds.iter().try_for_each(|deed| {
            let is_idle = match deed.intent {
                Intent::Revert(commit) | Intent::Undo(commit) => !self.can_be_reverted(commit, sight),
                _ => false,
            };
            Fault::Lost
                .unless(is_idle, || format!("what was done to {} is in no commit", deed.key.escape_ascii()))
        })
    }

    fn with_entries(
        &self,
        key: &[u8],
        merged: &Commits,
        pending: &Commits,
        judge: impl FnOnce(&[Entry]) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        let verdict = match self.entries.get(key) {
            Some(entries) => {
                let holds = |id: &CommitId| merged.contains(id) || pending.contains(id);
                let entries = &cutting::after(self.cuts.get(key).map_or(&[], Vec::as_slice), entries, holds);
                let doubts = self.stints.doubts(entries, merged, pending);
                let lost = entry::written_off_under(entries, &entry::among(entries, holds));
                let cancelled = cancelling::cancelled(entries, holds);
                cancelled.and_then(|cancelled| judge(&entry::under(entries, &doubts, &cancelled, lost)))
            }
            None => judge(&[Entry::absence()]),
        };
        verdict.map_err(|wrong| wrong.fault.with(format_args!("{}={}", key.escape_ascii(), wrong.detail)))
    }
}
