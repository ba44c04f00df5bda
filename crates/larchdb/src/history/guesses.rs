//! The keys whose states a van can only guess.
//!
//! What is left once a write is withdrawn depends on who else has written the key, and a van sees only mainline's
//! values. So a pending withdrawal of a merged write makes the key's state a guess, until a depot has merged it.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_store::Session;
use larch_tree::{Difference, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::branch::beyond;
use super::overtaken::{Missed, OvertakenEdits};
use super::settle::{Sameness, guessed_fields, is_too_wide, may_be_object};
use super::superseded::{Lineage, parent_of};
use super::{
    BranchHead, Change, CommitId, HeldCommit, Ledger, Mark, Sight, State, Update, Version, is_on_a_depot,
    plain_record,
};
use crate::Result;
use crate::encoding::encode;
use crate::streams::batches;

/// A mark that would name more than this restates the whole record.
const MOST_PATH_BYTES: usize = 16 << 10;

/// Those of `tips` and their ancestors that `ledger` lacks, and that withdraw a write which it lists, or that
/// were made on another ledger and settle a conflict or have [`OvertakenEdits`].
/// A branch keeps this, so that a save need not read every pending commit.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    ledger: Option<Hash>,
    tips: Vec<CommitId>,
    commits: Vec<CommitId>,
}
plain_record!(Withdrawals);

impl Withdrawals {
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
            if has_guessed_keys(sight.session, ledger, held.marks)? || may_be_overtaken(&held, ledger) {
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
        Ok(Withdrawals { ledger: Some(ledger.hash()), tips: head.tips.clone(), commits: known.commits })
    }
}

/// The keys of one version whose states are provisional, because the version withdraws a write that mainline has and
/// only a depot can tell what that leaves. So are its own conflicts, if mainline has had a revert since their writes,
/// its edits that have missed a revert or a resolution of their key, and the conflicts that it settles, if mainline has changed them since.
/// A depot has none. See [`Snapshot::guesses`](crate::Snapshot::guesses).
pub struct Guesses {
    session: Session,
    ledger: Ledger,
    marks: Vec<Tree>,
    /// Mainline's conflicts and the version's, if the version's own may have a side that a revert has brought back.
    conflicts: Option<[Tree; 2]>,
    /// The changes that settle conflicts, and that were made on an earlier mainline.
    resolutions: Vec<Change>,
    /// The keys at which one of those may hide a side that somebody else has kept since.
    overtaken: BTreeSet<Bytes>,
    edits: Vec<OvertakenEdits>,
}

impl Guesses {
    /// `known` may be any branch's record, or an empty one.
    pub(crate) fn of(sight: &Sight, head: &BranchHead, known: Withdrawals) -> Result<Guesses> {
        let mut commits = known.updated(sight, head)?.commits;
        if !commits.is_empty() && is_on_a_depot(sight.session)? {
            commits.clear();
        }
        let (session, ledger) = (sight.session.clone(), head.mainline.ledger);
        let (mut marks, mut resolutions, mut older) = (Vec::new(), Vec::new(), Vec::new());
        for id in commits {
            let held = sight.commit(id)?;
            let resolves = may_be_overtaken(&held, ledger);
            let is_older = held.ledger != ledger;
            if !is_older || has_guessed_keys(&session, ledger, held.marks)? {
                marks.push(held.marks);
            }
            resolutions.extend(resolves.then_some(held.change));
            older.extend(is_older.then_some(id));
        }
        let mut edits = OvertakenEdits::among(sight, head, &older)?;
        edits.iter_mut().for_each(|it| it.unless_as_written = Some(head.sealed));
        Ok(Guesses {
            session,
            ledger,
            marks,
            conflicts: None,
            resolutions,
            overtaken: BTreeSet::new(),
            edits,
        })
    }

    /// With the keys where a pending commit dropped a side, and `mainline` has since changed the conflict but still has
    /// that value. Values cannot tell whether it is the same write, or another crew's choice.
    pub(crate) fn with_overtaken_resolutions(mut self, mainline: Version) -> Result<Guesses> {
        self.edits.iter_mut().for_each(|it| it.unless_as_written = None);
        let session = &self.session;
        for Change { before, after } in &self.resolutions {
            for difference in before.conflicts.diff(session, after.conflicts, KeyRange::ALL) {
                let Difference { key, old: Some(entry), .. } = difference? else { continue };
                if mainline.conflicts.get(session, &key)?.as_ref() == Some(&entry) {
                    continue;
                }
                let (chosen, now) = (after.state(session, &key)?, mainline.state(session, &key)?);
                let shown = before.state(session, &key)?;
                let is_of_lineage = parent_of(&key).is_some();
                if is_of_lineage || shown.values().any(|it| now.holds(it) && !chosen.holds(it)) {
                    // Which of the rival splits stands decides which of their pieces are there.
                    for side in shown.values().filter(|_| is_of_lineage) {
                        let Lineage { changes, .. } = Lineage::read(side.as_ref());
                        let parcels = changes.iter().flat_map(|change| change.keys());
                        self.overtaken.extend(parcels.map(|parcel| Bytes::from(parcel.clone())));
                    }
                    self.overtaken.insert(key);
                }
            }
        }
        Ok(self)
    }

    /// With the keys where the head may show an old value beside a pending write, which has in fact replaced it by way
    /// of a write that mainline has since withdrawn, or where it has merged another crew's older work.
    pub(crate) fn with_doubtful_conflicts(self, sight: &Sight, head: &BranchHead) -> Result<Guesses> {
        let (session, conflicts) = (sight.session, [head.mainline.version.conflicts, head.working.conflicts]);
        if head.tips.is_empty()
            || is_on_a_depot(session)?
            || own_conflicts(session, conflicts, KeyRange::ALL).next().transpose()?.is_none()
        {
            return Ok(self);
        }
        let pending = head.pending_in(sight)?;
        let source = |&id: &CommitId| {
            let held = sight.commit(id)?;
            Ok::<_, crate::Error>((held.ledger != self.ledger).then(|| held.author().to_owned()))
        };
        let own = super::tables::IDENTITY.get(session, &())?.map(|it| it.certificate.name().to_owned());
        let authors = pending.iter().map(source).flatten_ok();
        let is_doubtful = authors.process_results(|mut all| all.any(|author| Some(author) != own))?
            || Missed::by(sight, self.ledger, pending.iter().copied())?.may_have_a_revert;
        Ok(Guesses { conflicts: is_doubtful.then_some(conflicts), ..self })
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
            && self.conflicts.is_none()
            && self.overtaken.is_empty()
            && self.edits.is_empty()
    }

    /// Whether `key` is one of them. It may read as absent.
    pub fn contains(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        if self.overtaken.contains(key.as_ref()) {
            return Ok(true);
        }
        for &marks in &self.marks {
            if let Some(mark) = Mark::of(&self.session, marks, key.as_ref())?
                && lists_any(&self.session, self.ledger, mark.targets())?
            {
                return Ok(true);
            }
        }
        let only = || KeyRange::from(key.as_ref()..=key.as_ref());
        if self
            .edits
            .iter()
            .flat_map(|it| it.clone().keys(&self.session, only()))
            .next()
            .transpose()?
            .is_some()
        {
            return Ok(true);
        }
        let Some(conflicts) = self.conflicts else { return Ok(false) };
        Ok(own_conflicts(&self.session, conflicts, only()).next().transpose()?.is_some())
    }

    /// Gives each of `updates` with whether its key is one of them.
    pub fn marking(
        self,
        updates: impl Iterator<Item = Result<Update>>,
    ) -> impl Iterator<Item = Result<(Update, bool)>> {
        updates.map(move |update| update.and_then(|update| self.contains(&update.key).map(|is| (update, is))))
    }

    /// `marks`, with one for each of them that `saves` edit as a record. It names the fields that they leave as they
    /// seemed, though `mainline` has them otherwise. A depot finds any others that were guessed wrongly.
    pub(crate) fn mark_restated(mut self, mainline: Version, saves: Change, mut marks: Tree) -> Result<Tree> {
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
        let disputed = self.conflicts.map(|conflicts| own_conflicts(session, conflicts, range.clone()));
        let each = each.map(Either::Left).chain(disputed.map(Either::Right));
        let overtaken = self.overtaken.iter().filter(|key| range.contains(key)).cloned().collect_vec();
        let each = each.map(Either::Left).chain([Either::Right(overtaken.into_iter().map(Ok))]);
        let edited = self.edits.iter().map(|it| it.clone().keys(session, range.clone()));
        let each = each.map(Either::Left).chain(edited.map(Either::Right));
        let merged =
            each.collect_vec().into_iter().kmerge_by(|low, high| low.as_ref().ok() < high.as_ref().ok());
        merged.dedup_by(|one, next| matches!((one, next), (Ok(one), Ok(next)) if one == next))
    }
}

/// The keys whose conflicts mainline does not have just so.
fn own_conflicts(
    session: &Session,
    [merged, shown]: [Tree; 2],
    range: KeyRange,
) -> impl Iterator<Item = Result<Bytes>> {
    merged.diff(session, shown, range).filter_map_ok(|it| it.new.map(|_| it.key)).map(|key| Ok(key?))
}

fn may_be_overtaken(held: &HeldCommit, ledger: Ledger) -> bool {
    let Change { before, after } = held.change;
    held.ledger != ledger && !before.conflicts.is_empty() && before.conflicts != after.conflicts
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
