//! Pending edits of fields that a van may have merged into the wrong record.
//!
//! A revert or a put-back can take away a creation that such an edit will keep. The ledger shows reverts. A van cannot
//! read another crew's put-back, so that names its keys in the ledger, in a [`Notice`].

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Difference, KeyRange, Tree};

use super::imports::{HeardImports, Named, Notice};
use super::settle::may_be_object;
use super::{BranchHead, Change, CommitId, Ledger, Mark, Purpose, Sight, Slice, Version, is_on_a_depot};
use crate::Result;

/// Work that has missed more commits than this is taken to have missed such a one, for every key.
const MOST_SEARCHED: u64 = 1 << 16;

/// For the keys that a commit's `marks` put back.
pub(super) fn notice_of(session: &Session, marks: Tree) -> Result<Option<Notice>> {
    let put_back = marks.range(session, KeyRange::ALL);
    let put_back =
        put_back.filter_map_ok(|(key, mark)| matches!(Mark::read(&mark), Mark::PutBack(_)).then_some(key));
    Ok(put_back.process_results(|keys| Notice::of_old_values(keys.fuse()))?)
}

/// What a mainline has gained since the oldest of some pending commits.
struct Missed {
    may_have_a_revert: bool,
    /// Each with its commit, if that is known.
    notices: Vec<(Option<CommitId>, Notice)>,
}

impl Missed {
    fn by(sight: &Sight, ledger: Ledger, pending: impl Iterator<Item = CommitId>) -> Result<Missed> {
        let ledgers = pending.map(|id| sight.commit(id).map(|held| held.ledger));
        let oldest = ledgers.process_results(|all| all.min_by_key(Ledger::len))?.unwrap_or(ledger);
        let is_near = ledger.len().saturating_sub(oldest.len()) <= MOST_SEARCHED;
        match is_near.then(|| Missed::between(sight.session, oldest, ledger)) {
            Some(found) if !found.as_ref().is_err_and(|error| error.is_on_this_disk()) => found,
            _ => Ok(Missed { may_have_a_revert: true, notices: vec![(None, Notice::of_any_old_value())] }),
        }
    }

    fn between(session: &Session, old: Ledger, new: Ledger) -> Result<Missed> {
        let mut missed = Missed { may_have_a_revert: false, notices: Vec::new() };
        // A device's ledger lists only its own commits.
        if old != new && Slice::under(session, new)?.is_some() {
            missed.may_have_a_revert = true;
            missed.notices.extend(HeardImports::since(session, old)?.into_iter().map(|it| (None, it)));
        }
        for entry in new.purposes_since(session, old) {
            let (id, summary, purpose) = entry?;
            missed.may_have_a_revert |= purpose != Purpose::Ordinary;
            missed.notices.extend(Notice::all_in(&summary).map(|it| (Some(id), it)));
        }
        missed.notices.retain(|(_, it)| it.is_of_old_values());
        Ok(missed)
    }
}

/// Those edits of one commit.
#[derive(Clone)]
pub(super) struct OvertakenEdits {
    pub commit: CommitId,
    change: Change,
    named: Arc<Named>,
    /// The branch's version. A save need not restate a key that it shows just as the commit wrote it.
    shown: Version,
    /// Mainline's version and the branch's, if the commit merges by field and may have missed a revert.
    across_a_revert: Option<[Version; 2]>,
}

impl OvertakenEdits {
    /// For each of the `pending` commits that has any.
    pub fn among(sight: &Sight, head: &BranchHead, pending: &[CommitId]) -> Result<Vec<OvertakenEdits>> {
        let mut found = Vec::new();
        if pending.is_empty() || is_on_a_depot(sight.session)? {
            return Ok(found);
        }
        let missed = Missed::by(sight, head.mainline.ledger, pending.iter().copied())?;
        let named_by_any = Arc::new(Named::by(missed.notices.iter().map(|(_, it)| it)));
        for &commit in pending {
            let held = sight.commit(commit)?;
            let across_a_revert = (held.commit.merges_fields && missed.may_have_a_revert)
                .then_some([head.mainline.version, head.sealed]);
            let mut edits = OvertakenEdits {
                commit,
                change: held.change,
                named: named_by_any.clone(),
                across_a_revert,
                shown: head.sealed,
            };
            // Few commits have a named key, and only those are compared with each notice.
            if edits.exist(sight.session)? {
                let unseen = missed.notices.iter().map(|(maker, notice)| {
                    maker
                        .map_or(Ok(false), |maker| sight.saw(commit, maker))
                        .map(|saw| (!saw).then_some(notice))
                });
                edits.named = unseen.flatten_ok().process_results(|all| Named::by(all))?.into();
                found.extend(edits.exist(sight.session)?.then_some(edits));
            }
        }
        Ok(found)
    }

    fn exist(&self, session: &Session) -> Result<bool> {
        Ok((self.across_a_revert.is_some() || !self.named.is_empty())
            && self.clone().keys(session, KeyRange::ALL).next().transpose()?.is_some())
    }

    /// Their keys in `range`, ascending.
    pub fn keys(self, session: &Session, range: KeyRange) -> impl Iterator<Item = Result<Bytes>> {
        let Change { before, after } = self.change;
        let if_overtaken = move |edit: larch_tree::Result<Difference>| {
            let edit = edit?;
            let is_named =
                self.named.covers(&edit.key) && self.shown.contents.get(session, &edit.key)? != edit.new;
            Ok((is_named || self.is_on_another_record(session, &edit)?).then_some(edit.key))
        };
        before.contents.diff(session, after.contents, range).map(if_overtaken).flatten_ok()
    }

    fn is_on_another_record(
        &self,
        session: &Session,
        Difference { key, old, new, .. }: &Difference,
    ) -> Result<bool> {
        let Some([mainline, shown]) = self.across_a_revert else { return Ok(false) };
        Ok([old, new].iter().all(|it| it.as_deref().is_some_and(may_be_object))
            && mainline.contents.get(session, key)? != *old
            && shown.contents.get(session, key)? != *new
            && shown.conflicts.get_unloaded(session, key)?.is_none())
    }
}
