//! A new van that starts as a device, takes ever more keys, and then becomes a full replica.
//!
//! The slice of all keys is mainline's own version. So only its ledgers must be replaced, with the fleet's.

use std::collections::BTreeSet;
use std::ops::Bound;

use larch_history::{BranchHead, CommitId, Ledger, Mainline, Slice};
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Hash, KeyRange, Nodes, Tree};

use crate::replica::commits::Commits;
use crate::replica::dates::arrivals::Order;
use crate::replica::{HeadEdit, Lock, Locked, commit_if_any, current, migration};
use crate::{Error, Replica, Result, tables};

/// Each part doubles the keys held, within these bounds. The crew's commits wait while one comes.
const FEWEST_KEYS_IN_A_PART: u64 = 10_000;
const MOST_KEYS_IN_A_PART: u64 = 1_000_000;

/// The keys of mainline's `contents` that a van which has those `held` should take next.
pub fn next_part(nodes: &dyn Nodes, contents: Tree, held: &Coverage) -> Result<Coverage> {
    let Some(gap) = Coverage::all().without(held).ranges().next() else { return Ok(Coverage::default()) };
    let below =
        contents.len() - contents.count(nodes, KeyRange { start: gap.start, end: Bound::Unbounded })?;
    let end = below + below.clamp(FEWEST_KEYS_IN_A_PART, MOST_KEYS_IN_A_PART);
    if end >= contents.len() {
        return Ok(Coverage::all());
    }
    Ok(KeyRange::from(..contents.select_entries(nodes, &[end])?.remove(0).0).into())
}

/// The last steps of a van that holds every key.
pub struct Completion<'a>(pub &'a Replica);

impl Completion<'_> {
    /// The root of mainline's ledger, if the van could become full now. It cannot while it has a commit that mainline
    /// lacks, or a local branch or a tag, since each of those rests on a slice.
    pub fn ledger_needed(&self, session: &Session) -> Result<Option<Hash>> {
        let mainline = current(session)?.mainline;
        let home = tables::BRANCHES.get(session, &self.0.default_branch().into())?;
        let is_ready = home.is_some_and(|home| home.mainline == mainline && home.tips.is_empty())
            && tables::BRANCHES.keys(session)?.len() == 1
            && tables::TAGS.keys(session)?.is_empty()
            && crate::tables::STINT_STARTS.keys(session)?.is_empty()
            && tables::INBOX.keys(session)?.is_empty();
        let slice = Slice::under(session, mainline.ledger)?;
        Ok(slice.filter(|slice| is_ready && slice.coverage == Coverage::all()).map(|slice| slice.of.ledger))
    }

    /// The commits that no branch needs, and that still have a device's ledger, each with the root of the fleet's.
    pub fn commits_on_slices(&self, session: &Session) -> Result<BTreeSet<(CommitId, Hash)>> {
        let mut found = BTreeSet::new();
        for item in tables::COMMITS.all(session) {
            let (id, held) = item?;
            let is_on_a_slice = held.ledger.hash() != held.commit.ledger && !held.lacks_its_ledger();
            found.extend(is_on_a_slice.then_some((id, held.commit.ledger)));
        }
        Ok(found)
    }

    /// Gives such a commit the fleet's `ledger`. If no depot has that, it is kept with none, as a depot keeps it.
    pub fn give_ledger(&self, id: CommitId, ledger: Option<Ledger>) -> Result<()> {
        let _commits = self.0.lock(Lock::Commits)?;
        let (session, mut batch) = (self.0.session()?, Batch::default());
        // A branch may have taken it on meanwhile.
        if self.ledger_needed(&session)?.is_some()
            && let Some(held) = tables::COMMITS.get(&session, &id)?
        {
            Commits::store(
                &mut batch,
                &larch_history::HeldCommit { ledger: ledger.unwrap_or_default(), ..held },
            );
        }
        commit_if_any(&session, batch)
    }

    /// Makes it a full van, in one batch, given mainline's `ledger`. False if the crew or a sync has come between.
    pub fn finish(&self, branch: &Locked, ledger: Ledger) -> Result<bool> {
        let (van, _turn) = (self.0, self.0.lock(Lock::Mainline)?);
        let mut edit = HeadEdit::adopting_under(branch, van, van.default_branch())?;
        let (session, batch) = (&edit.session, &mut edit.batch);
        if self.ledger_needed(session)? != Some(ledger.hash()) || !self.commits_on_slices(session)?.is_empty()
        {
            return Ok(false);
        }
        let mainline = Mainline { ledger, ..edit.head.mainline };
        if Slice::fleets_name_for(session, edit.head.mainline)?.0 != mainline.id() {
            return Err(Error::Peer(
                "the keys that this van was given are not the mainline that they were said to be".into(),
            ));
        }
        crate::replica::mainline::release_all(session, batch)?;
        crate::replica::dates::arrivals::forget_arrivals(session, batch)?;
        for item in tables::LEDGERS.whole.all(session) {
            let (root, kept) = item?;
            if kept.ledger.hash() != root || Slice::under(session, kept.ledger)?.is_some() {
                tables::LEDGERS.drop_whole(batch, &root);
            }
        }
        // From here on it is like a van that has just been cloned.
        let retained = van.retain(session, batch, mainline, mainline)?;
        crate::replica::mainline::start_at(batch, &retained);
        Order::default().record(session, batch, Ledger::default(), &[retained])?;
        van.holdings().await_first_copies(session, batch, ledger)?;
        // A restored depot needs those as well, before it can merge the commits again.
        for footing in super::footings::footings_of_kept(session, ledger)? {
            crate::replica::custody::await_copy(batch, footing);
        }
        tables::forget_device(session, batch)?;
        crate::replica::likeness::forget(batch);
        migration::mark_as_device(session, batch, false)?;
        edit.go_back(BranchHead { mainline, ..edit.head.clone() })?;
        edit.finish().map(|_| true)
    }
}
