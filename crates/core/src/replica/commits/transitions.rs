//! Every change to a commit's state. Each adds to a batch, so that it is stored along with its cause.

use std::collections::BTreeMap;

use larch_history::{CommitId, Footing, HeldCommit, Purpose};
use larch_records::names;
use larch_store::{Batch, Session};
use larch_trust::PublicKey;

use super::Commits;
use crate::Result;
use crate::replica::review::Hold;
use crate::tables::{
    ACCEPTED, BARRED, BULK, COMMITS, FOOTINGS, HOLDS, INBOX, LEDGERS, REJECTIONS, UNPACKED, plain_record,
};

crate::tables::own_tables!();

/// The name of a barred commit's author.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Author(pub(super) String);

plain_record!(Author);

impl Commits<'_> {
    /// Larch 0.3 stores a footing and holds it back, but does not list it under the commit that it is for.
    pub fn list_waiting_footings(session: &Session, batch: &mut Batch) -> Result<()> {
        for id in [INBOX.keys(session)?, BARRED.keys(session)?].concat() {
            COMMITS.get(session, &id)?.inspect(|held| Commits::list_if_a_footing(batch, held));
        }
        Ok(())
    }

    fn list_if_a_footing(batch: &mut Batch, held: &HeldCommit) {
        if let Some(footed) = Footing::given_by(&held.commit) {
            FOOTINGS.set(batch, &(footed, held.id), &());
        }
    }

    /// Keeps a commit and its change. One that was absent is then local.
    pub fn store(batch: &mut Batch, held: &HeldCommit) {
        UNPACKED.set(batch, &held.id, held);
        crate::replica::custody::note_stored(batch, held.id);
        if !held.lacks_its_ledger() {
            LEDGERS.keep(batch, &held.commit.ledger, held.ledger);
        }
        Commits::list_if_a_footing(batch, held);
        if held.commit.bulk {
            BULK.set(batch, &held.id, &());
        }
        // No member has a longer name, and a record's name has a limit.
        if let Some(work) =
            Purpose::of(&held.commit).rejected().filter(|it| names::check_received(&it.author).is_ok())
        {
            let name = [work.author.as_bytes(), &[0], &held.id.to_bytes()].concat();
            REJECTIONS.set(batch, &name.into(), &held.id);
        }
    }

    /// The rejections that have been stored here.
    pub fn rejections(session: &Session) -> Result<Vec<CommitId>> {
        REJECTIONS.all(session).map(|it| Ok(it?.1)).collect()
    }

    /// Those of `author`'s work.
    pub fn rejections_of(session: &Session, author: &str) -> Result<Vec<CommitId>> {
        REJECTIONS.starting_with(session, &[author.as_bytes(), &[0]].concat()).map(|it| Ok(it?.1)).collect()
    }

    /// Holds just those commits of the inbox for review.
    pub(super) fn hold(self, batch: &mut Batch, holds: &BTreeMap<CommitId, Hold>) -> Result<()> {
        let stored = HOLDS.all(self.session).collect::<Result<BTreeMap<_, _>>>()?;
        for id in stored.keys().filter(|id| !holds.contains_key(id)) {
            HOLDS.remove(batch, id);
        }
        for (id, hold) in holds.iter().filter(|(id, hold)| stored.get(id) != Some(hold)) {
            HOLDS.set(batch, id, hold);
        }
        Ok(())
    }

    /// Gives a commit that is here other trees with the same contents.
    pub fn mend(batch: &mut Batch, held: &HeldCommit) {
        UNPACKED.set(batch, &held.id, held);
    }

    /// Puts a commit that is here in the inbox.
    pub fn share(batch: &mut Batch, id: CommitId) {
        INBOX.set(batch, &id, &());
    }

    /// Takes a commit out of the inbox. It stays here.
    pub fn unshare(batch: &mut Batch, id: CommitId) {
        INBOX.remove(batch, &id);
    }

    /// Gives up a commit's own record, and so its change unless a pack has that. Any bar stays, so that the commit is still named.
    pub fn discard(batch: &mut Batch, id: CommitId) {
        Commits::unshare(batch, id);
        UNPACKED.remove(batch, &id);
        BULK.remove(batch, &id);
        crate::replica::custody::note_dropped(batch, id);
    }

    /// Bars a commit that is not in the inbox. It need not be here.
    pub(super) fn bar(batch: &mut Batch, id: CommitId, author: &str) {
        BARRED.set(batch, &id, &Author(author.into()));
    }

    pub(super) fn lift_bar(batch: &mut Batch, id: CommitId) {
        BARRED.remove(batch, &id);
    }

    /// [`share`](Commits::share), for a commit that nothing keeps. The batch fails if a collection drops it first.
    pub(super) fn share_again(self, batch: &mut Batch, id: CommitId) -> Result<()> {
        UNPACKED.expect_unchanged(batch, self.session, &id)?;
        Commits::share(batch, id);
        Ok(())
    }

    /// Lets a barred commit into the inbox. One that is not here keeps its bar, so that it is sought until it comes.
    pub(super) fn let_through(self, batch: &mut Batch, id: CommitId) -> Result<()> {
        if self.has_bar(id)? && COMMITS.has(self.session, &id)? {
            Commits::lift_bar(batch, id);
            if !self.ledger.has_merged(self.session, id)? {
                self.share_again(batch, id)?;
            }
        }
        Ok(())
    }

    /// Notes that `depot` has merged the commit, or that its operator has accepted it.
    pub(super) fn accept(self, batch: &mut Batch, id: CommitId, depot: PublicKey) -> Result<()> {
        ACCEPTED.set(batch, &id, &depot);
        self.let_through(batch, id)
    }

    pub fn forget_acceptance(batch: &mut Batch, id: CommitId) {
        ACCEPTED.remove(batch, &id);
    }

    /// What a depot accepted under its `old` key stays accepted under its `new` one.
    pub fn pass_acceptances_on(self, batch: &mut Batch, old: PublicKey, new: PublicKey) -> Result<()> {
        for item in ACCEPTED.all(self.session) {
            let (id, depot) = item?;
            if depot == old {
                ACCEPTED.set(batch, &id, &new);
            }
        }
        Ok(())
    }

    /// Takes the commits that have merged out of the inbox. Returns the rest.
    pub fn unshare_merged(self, batch: &mut Batch) -> Result<Vec<CommitId>> {
        let mut unmerged = Vec::new();
        for id in INBOX.keys(self.session)? {
            match self.ledger.has_merged(self.session, id)? {
                true => Commits::unshare(batch, id),
                false => unmerged.push(id),
            }
        }
        Ok(unmerged)
    }

    pub fn lift_bars_of_merged(self, batch: &mut Batch) -> Result<()> {
        for id in BARRED.keys(self.session)? {
            if self.ledger.has_merged(self.session, id)? {
                Commits::lift_bar(batch, id);
            }
        }
        Ok(())
    }
}
