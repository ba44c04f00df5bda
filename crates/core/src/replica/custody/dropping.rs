//! Dropping the commits that nothing needs.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::CommitId;
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::holdings::{Candidate, Holdings, Look, Reason};
use super::missing::{note_given_up, stop_awaiting};
use super::on_two_depots;
use super::sizes::bytes_of;
use super::sought::lacked_by_depots;
use crate::replica::commits::Commits;
use crate::replica::room::{Holding, Use};
use crate::replica::{Lock, commit_if_any, current, days, undo};
use crate::tables::{BARRED, OVERNIGHT, STINT_STARTS, TALLY};
use crate::{Result, tables};

/// Of the commits of deleted branches, a van keeps one edit for so many keys however old they are.
/// With its old value, that is a thirtieth of the data.
const KEYS_PER_SPARE_EDIT: u64 = 64;

/// What a look at the commits has found, and the changes that follow.
#[derive(Default)]
struct Verdict {
    batch: Batch,
    kept: Vec<Candidate>,
    /// Those that no branch, tag or inbox needs, with why they stay.
    spare: Vec<(CommitId, Use)>,
    drops_copies: bool,
}

impl Holdings<'_> {
    /// Drops the commits that the settings no longer keep.
    pub fn tidy(self) -> Result<()> {
        self.give_up(&[], Batch::default())
    }

    /// Every commit that nothing here needs, for the budget to choose from.
    pub fn measure(self) -> Result<Vec<Holding<CommitId>>> {
        let session = self.0.session()?;
        let spare = self.judge(&session, Look::All, &BTreeSet::new(), Batch::default())?.spare.into_iter();
        spare.map(|(id, kind)| Ok(Holding { id, kind, bytes: bytes_of(&session, id)? })).collect()
    }

    /// [`tidy`](Holdings::tidy), along with `batch`. It also drops the `chosen`, unless they have come to be needed.
    pub fn give_up(self, chosen: &[Holding<CommitId>], batch: Batch) -> Result<()> {
        let keeps_any = self.0.settings()?.change_days > 0;
        let _commits = self.0.lock(Lock::Commits)?;
        let session = self.0.session()?;
        let number = current(&session)?.number;
        let is_review_due = TALLY.get(&session, &())?.is_none_or(|tally| tally.is_review_due(number));
        let look = if is_review_due || !keeps_any || !chosen.is_empty() { Look::All } else { Look::Unfiled };
        let verdict = self.judge(&session, look, &chosen.iter().map(|it| it.id).collect(), batch)?;
        commit_if_any(&session, verdict.batch)?;
        self.file(&session, &verdict.kept, (look == Look::All).then_some(number), verdict.drops_copies)
    }

    fn judge(
        self,
        session: &Session,
        look: Look,
        for_room: &BTreeSet<CommitId>,
        batch: Batch,
    ) -> Result<Verdict> {
        let Holdings(replica) = self;
        let change_days = replica.settings()?.change_days;
        let (keeps_any, expired) =
            (change_days > 0, replica.calendar(session)?.older_than(days(change_days)));
        let space = replica.room().space()?;
        let is_small = space.stored < limits().small_van;
        let keys = current(session)?.mainline.version.contents.len();
        let most_edits = if is_small { u64::MAX } else { keys / KEYS_PER_SPARE_EDIT };
        let roster = replica.roster(session)?;
        let mirrored = on_two_depots(session, &roster)?;
        let mut verdict = Verdict { batch, ..Verdict::default() };
        let (mut needed, lacked) = (needed_commits(session, &mut verdict.batch)?, lacked_by_depots(session)?);
        let (mut ledgers, mut given_up) = (BTreeSet::new(), Vec::new());
        // The edits and the commits of deleted branches that are kept so far.
        let (mut edits, mut commits) = (0u64, 0);
        // Highest first, so that a commit of a deleted branch keeps its ancestors for as long as it stays.
        for it in self.candidates(session, look)?.into_iter().rev() {
            let mut is_within_budget = || {
                let fits = edits <= most_edits && commits < limits().spare_commits;
                (edits, commits) = (edits.saturating_add(it.edits), commits + 1);
                fits
            };
            let (kind, is_wanted) = match it.reason {
                reason if reason.is_copy() && lacked.contains(&it.id) => (Use::LastCopy, true),
                // Whatever the settings are, it goes only for a job that needs its room.
                Reason::SecondCopy => (Use::SecondCopy, true),
                Reason::ThirdCopy | Reason::WrittenOff => (Use::ThirdCopy, keeps_any),
                Reason::Deleted => {
                    (Use::LastCopy, keeps_any && (is_within_budget() || !expired.contains(&it.arrived)))
                }
                Reason::History | Reason::Barred | Reason::Unshared => (Use::LastCopy, true),
            };
            let is_needed = needed.contains(&it.id) || kind == Use::LastCopy && is_wanted;
            if !is_needed && (!is_wanted || for_room.contains(&it.id)) {
                // An operator may be accepting it at this moment.
                if it.reason == Reason::WrittenOff {
                    BARRED.expect_unchanged(&mut verdict.batch, session, &it.id)?;
                }
                Commits::discard(&mut verdict.batch, it.id);
                given_up.extend(it.reason.is_copy().then_some(it.id));
                verdict.drops_copies |= it.reason.is_copy();
                continue;
            }
            ledgers.insert(it.ledger);
            if matches!(it.reason, Reason::Deleted | Reason::Unshared) {
                needed.extend(&it.parents);
            }
            verdict.spare.extend((!is_needed).then_some((it.id, kind)));
            verdict.kept.push(it);
        }
        // A copy that would give way at once is not worth waiting for, and the list must not grow for ever.
        if !keeps_any || !space.has_usual_room() {
            given_up.extend(stop_awaiting(session, &mut verdict.batch, mirrored)?);
        }
        note_given_up(session, &mut verdict.batch, mirrored, &given_up)?;
        // A depot keeps every ledger, since a van that has been away may name any of them.
        if look == Look::All && !replica.duties().keeps_history {
            drop_ledgers(session, &mut verdict.batch, ledgers)?;
        }
        Ok(verdict)
    }

    /// This replica's unshared commits that no branch or tag has any more.
    pub fn deleted(self) -> Result<BTreeSet<CommitId>> {
        let session = self.0.session()?;
        let needed = needed_commits(&session, &mut Batch::default())?;
        let all = self.candidates(&session, Look::All)?.into_iter();
        Ok(all
            .filter(|it| it.reason == Reason::Deleted && !needed.contains(&it.id))
            .map(|it| it.id)
            .collect())
    }
}

/// The commits that a branch, a tag, undo or the inbox names. Those that have merged leave the inbox and the bar.
fn needed_commits(session: &Session, batch: &mut Batch) -> Result<BTreeSet<CommitId>> {
    let mut needed = BTreeSet::from_iter(undo::commits_of_earlier_heads(session)?);
    for item in
        tables::BRANCHES.all(session).chain(tables::TAGS.all(session)).chain(STINT_STARTS.all(session))
    {
        needed.extend(item?.1.pending(session, &[])?);
    }
    let commits = Commits::read(session)?;
    needed.extend(commits.unshare_merged(batch)?);
    commits.lift_bars_of_merged(batch)?;
    Ok(needed)
}

/// Drops the ledgers that no mainline has, but for those that commits have `named`.
fn drop_ledgers(session: &Session, batch: &mut Batch, mut named: BTreeSet<Hash>) -> Result<()> {
    let of_mainlines: Vec<_> =
        tables::RETAINED.all(session).map_ok(|(_, it)| it.mainline.ledger.hash()).try_collect()?;
    named.extend(of_mainlines);
    // A bundle names it, in case the depots forked in the night.
    named.extend(OVERNIGHT.get(session, &())?.map(|night| night.ledger));
    for unused in tables::LEDGERS.whole.keys(session)?.iter().filter(|hash| !named.contains(hash)) {
        tables::LEDGERS.drop_whole(batch, unused);
    }
    Ok(())
}

impl crate::Replica {
    /// Gives up every copy that a job short of room could make it give up. Fault tests need that.
    #[doc(hidden)]
    pub fn give_up_all_copies(&self) -> Result<()> {
        self.holdings().give_up(&self.holdings().measure()?, Batch::default())
    }
}
