//! The keys whose states a van has guessed, so that a save must write even what it seems to leave as it is.
//!
//! What is left once a write is withdrawn depends on who else has written the key, and a van sees only mainline's
//! values. Reads mark these keys and others too: see [`ProvisionalKeys`](super::ProvisionalKeys).

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_records::encoding::encode;
use larch_records::streams::batches;
use larch_store::Session;
use larch_tree::{Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::branch::beyond;
use super::overtaken::OvertakenEdits;
use super::settle::{Sameness, guessed_fields, is_too_wide, may_be_object};
use super::{
    BranchHead, Change, CommitId, Ledger, Mark, Sight, State, Update, Version, is_on_a_depot, plain_record,
};
use crate::Result;

/// A mark that would name more than this restates the whole record.
const MOST_PATH_BYTES: usize = 16 << 10;

/// Those of `tips` and their ancestors that `ledger` lacks, and that withdraw a write which it lists, or that
/// were made on another ledger and have [`OvertakenEdits`].
/// A branch keeps this, so that a save need not read every pending commit.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    ledger: Option<Hash>,
    tips: Vec<CommitId>,
    commits: Vec<CommitId>,
    /// Whether any pending commit was made on another ledger. The records of earlier releases end before this.
    #[serde(deserialize_with = "true_if_absent")]
    has_older: bool,
}
plain_record!(Withdrawals);

fn true_if_absent<'de, D: serde::Deserializer<'de>>(rest: D) -> std::result::Result<bool, D::Error> {
    Ok(bool::deserialize(rest).unwrap_or(true))
}

impl Withdrawals {
    pub(super) fn may_have_older_commits(&self) -> bool {
        self.has_older
    }

    pub fn are_of(&self, head: &BranchHead) -> bool {
        self.ledger == Some(head.mainline.ledger.hash()) && self.tips == head.tips
    }

    /// Brings the record up to `head`.
    pub fn updated(self, sight: &Sight, head: &BranchHead) -> Result<Withdrawals> {
        if self.are_of(head) {
            return Ok(self);
        }
        let ledger = head.mainline.ledger;
        let mut known = if self.ledger == Some(ledger.hash()) { self } else { Withdrawals::default() };
        let mut unreached = known.tips.clone();
        unreached.retain(|tip| !head.tips.contains(tip));
        let mut older = Vec::new();
        for id in beyond(sight, head.mainline, &head.tips, &known.tips)? {
            let held = sight.commit(id)?;
            unreached.retain(|tip| !held.commit.parents.contains(tip));
            known.has_older |= held.ledger != ledger;
            if has_guessed_keys(sight.session, ledger, held.marks)? {
                known.commits.push(id);
            } else if held.ledger != ledger {
                older.push(id);
            }
        }
        known.commits.extend(OvertakenEdits::among(sight, head, &older)?.iter().map(|it| it.commit));
        // An undone merge has taken commits off the branch.
        if !unreached.is_empty() {
            return Withdrawals::default().updated(sight, head);
        }
        known.commits.sort();
        known.commits.dedup();
        Ok(Withdrawals { ledger: Some(ledger.hash()), tips: head.tips.clone(), ..known })
    }
}

/// The keys where a version withdraws a write that mainline has, and its [`OvertakenEdits`]. A depot has none.
pub struct Guesses {
    session: Session,
    ledger: Ledger,
    marks: Vec<Tree>,
    edits: Vec<OvertakenEdits>,
}

impl Guesses {
    /// `known` may be any branch's record, or an empty one.
    pub fn of(sight: &Sight, head: &BranchHead, known: Withdrawals) -> Result<Guesses> {
        let (known, ledger) = (known.updated(sight, head)?, head.mainline.ledger);
        let commits = known.commits.iter().map(|&id| sight.commit(id));
        let older: Vec<_> =
            commits.filter_map_ok(|it| (it.ledger != ledger).then_some(it.id)).try_collect()?;
        let edits = OvertakenEdits::among(sight, head, &older)?;
        Ok(Guesses { edits, ..Guesses::of_withdrawals(sight, head, &known)? })
    }

    pub(super) fn none(session: &Session) -> Guesses {
        Guesses { session: session.clone(), ledger: Ledger::default(), marks: Vec::new(), edits: Vec::new() }
    }

    /// Without the overtaken edits. `known` is the record of `head`.
    pub(super) fn of_withdrawals(sight: &Sight, head: &BranchHead, known: &Withdrawals) -> Result<Guesses> {
        let (session, ledger, mut marks) = (sight.session.clone(), head.mainline.ledger, Vec::new());
        if !known.commits.is_empty() && !is_on_a_depot(&session)? {
            for &id in &known.commits {
                let held = sight.commit(id)?;
                if held.ledger == ledger || has_guessed_keys(&session, ledger, held.marks)? {
                    marks.push(held.marks);
                }
            }
        }
        Ok(Guesses { session, ledger, marks, edits: Vec::new() })
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.edits.is_empty()
    }

    pub fn contains(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        for &marks in &self.marks {
            if let Some(mark) = Mark::of(&self.session, marks, key.as_ref())?
                && lists_any(&self.session, self.ledger, mark.targets())?
            {
                return Ok(true);
            }
        }
        let only = || KeyRange::from(key.as_ref()..=key.as_ref());
        let mut edited = self.edits.iter().flat_map(|it| it.clone().keys(&self.session, only()));
        Ok(edited.next().transpose()?.is_some())
    }

    /// `marks`, with one for each of them that `saves` edit as a record. It names the fields that they leave as they
    /// seemed, though `mainline` has them otherwise. A depot finds any others that were guessed wrongly.
    #[doc(hidden)]
    pub fn mark_restated(mut self, mainline: Version, saves: Change, mut marks: Tree) -> Result<Tree> {
        // A further edit of such a record merges as the first one does.
        self.edits.clear();
        let is_record = |state: &State| state.values().all(|it| it.as_deref().is_some_and(may_be_object));
        let is_by_field = |it: &Update| {
            is_record(&it.old)
                && is_record(&it.new)
                && !it.new.is_conflict()
                && !is_too_wide([&it.old, &it.new])
        };
        let mark = |save: Result<Update>| {
            let save = save?;
            let mut paths =
                guessed_fields(&mainline.state(&self.session, &save.key)?, &save, Sameness::ByValue);
            if encode(&paths).len() > MOST_PATH_BYTES {
                paths = vec![Vec::new()];
            }
            Ok((save.key, Mark::Restate(paths)))
        };
        for keys in batches(self.keys(KeyRange::ALL), |key| key.len() + size_of::<Update>()) {
            let keys = keys?;
            let edited = saves.updates_of(&self.session, &keys)?.flatten_ok().filter_ok(is_by_field);
            marks = Mark::add(&self.session, marks, edited.map(mark).collect::<Result<Vec<_>>>()?)?;
        }
        Ok(marks)
    }

    /// Those in `range`, ascending.
    pub fn keys(&self, range: KeyRange) -> impl Iterator<Item = Result<Bytes>> {
        self.keys_in(&self.session, range)
    }

    /// The same, for an iterator that outlives this. `session` is the one that it was made from.
    pub(crate) fn keys_in<'a>(
        &self,
        session: &'a Session,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<Bytes>> + Send + use<'a> {
        let each = self.marks.iter().map(|&marks| guessed_keys(session, self.ledger, marks, range.clone()));
        let edited = self.edits.iter().map(|it| it.clone().keys(session, range.clone()));
        let each = each.map(Either::Left).chain(edited.map(Either::Right));
        let merged =
            each.collect_vec().into_iter().kmerge_by(|low, high| low.as_ref().ok() < high.as_ref().ok());
        merged.dedup_by(|one, next| matches!((one, next), (Ok(one), Ok(next)) if one == next))
    }
}

fn has_guessed_keys(session: &Session, ledger: Ledger, marks: Tree) -> Result<bool> {
    Ok(guessed_keys(session, ledger, marks, KeyRange::ALL).next().transpose()?.is_some())
}

fn guessed_keys(
    session: &Session,
    ledger: Ledger,
    marks: Tree,
    range: KeyRange,
) -> impl Iterator<Item = Result<Bytes>> {
    let guessed = move |entry: larch_tree::Result<(Bytes, Bytes)>| {
        let (key, mark) = entry?;
        Ok(lists_any(session, ledger, Mark::read(&mark).targets())?.then_some(key))
    };
    marks.range(session, range).map(guessed).flatten_ok()
}

/// Whether withdrawing `targets` leaves a state that a branch on `ledger` cannot work out by values.
pub(super) fn lists_any(session: &Session, ledger: Ledger, targets: &[CommitId]) -> Result<bool> {
    targets.iter().map(|&id| ledger.lists(session, id)).process_results(|mut all| all.contains(&true))
}
