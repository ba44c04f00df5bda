//! The barred commits as an operator sees them, and accepting one.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::CommitId;
use larch_store::Batch;
use larch_trust::PublicKey;

use super::{Author, CommitState, Commits, Gate};
use crate::replica::review::{SignedHold, Vouched, approve};
use crate::replica::{Lock, commit_if_any};
use crate::tables::{ACCEPTED, BARRED};
use crate::{Error, Replica, Result};

/// A commit of a revoked or expired key, which waits for an operator to accept it or write it off.
#[derive(Clone, Debug)]
pub struct Barred {
    /// The commit.
    pub id: CommitId,
    /// The member that signed it.
    pub author: String,
    /// Whether this replica holds it. One that is short of room keeps only the id.
    pub is_here: bool,
    /// Whether it has been accepted, and now has only to arrive.
    pub is_accepted: bool,
}

impl Barred {
    pub(in crate::replica) fn warning(&self, is_depot: bool) -> String {
        let Barred { id, author, is_here, is_accepted } = self;
        let why = format!("A commit by {author} is barred, since its key is revoked or has expired");
        match (is_depot, is_accepted, is_here) {
            (true, true, _) => format!(
                "A commit by {author} has been accepted, but has not arrived. It merges when a replica that holds it \
                 syncs. If none does, run `larch integrate --write-off {id}`"
            ),
            (true, false, _) => format!(
                "{why}, and any work built on it waits. `larch integrate --write-off {id}` goes on without it, and \
                 `larch accept {id}` with it"
            ),
            (false, _, true) => {
                format!("{why}. This van keeps it until a depot accepts it or writes it off: {id}")
            }
            (false, _, false) => format!("{why}. This van has given it up for want of room: {id}"),
        }
    }
}

impl Gate<'_> {
    /// The barred commits that wait for a decision, or have been accepted and have yet to arrive.
    pub fn barred(&self) -> Result<Vec<Barred>> {
        let mut barred = Vec::new();
        for item in BARRED.all(self.commits.session) {
            let (id, Author(author)) = item?;
            let is_accepted = self.is_accepted(id)?;
            if let (CommitState::Barred { is_here }, _) | (CommitState::WrittenOff { is_here }, true) =
                (self.commits.state(id)?, is_accepted)
            {
                barred.push(Barred { id, author, is_here, is_accepted });
            }
        }
        Ok(barred)
    }

    /// For a merge into the default branch, all of whose later work would wait for a barred commit. Sound work that
    /// was built on one has no other way to mainline, so only the `tips` count.
    pub fn require_unbarred<'a>(&self, tips: impl Iterator<Item = &'a CommitId>) -> Result<()> {
        for &id in tips {
            // One that only a local branch has must be merged, or no depot could ever accept it.
            if self.commits.has_bar(id)? && self.holds_barred(id)? {
                return Err(Error::Invalid(format!(
                    "that would merge a commit whose key is revoked or has expired; run `larch accept {id}` at a depot"
                )));
            }
        }
        Ok(())
    }

    /// Lets `commits` through on the word of this depot's operator. Another depot may have let one through since the
    /// operator looked, and that is no error.
    pub(in crate::replica) fn accept(depot: &Replica, commits: &[CommitId]) -> Result<()> {
        let (session, _) = Gate::review(depot)?;
        let gate = Gate::open(depot, &session)?;
        for &id in commits {
            if !gate.commits.state(id)?.is_admitted()
                && !gate.commits.has_bar(id)?
                && !ACCEPTED.has(&session, &id)?
            {
                return Err(Error::Invalid(format!(
                    "commit {} is not one that this depot holds or has barred",
                    id.short()
                )));
            }
        }
        let is_kept_out = |&id: &CommitId| Ok((!gate.commits.state(id)?.is_admitted()).then_some(id));
        let barred = commits.iter().map(is_kept_out).flatten_ok().collect::<Result<Vec<_>>>()?;
        SignedHold::sign_unbarred(depot, &barred)?;
        // A barred rejection must be back in the inbox before the work that it names is free to merge.
        Gate::accept_on_word_of(depot, gate.own_key, &barred)?;
        let held = approve(depot, &session, commits)?;
        // An operator who lifts a bar has not reviewed the work.
        SignedHold::sign_acceptance(
            depot,
            &commits.iter().copied().filter(|id| !barred.contains(id)).collect_vec(),
            &held,
        )
    }

    /// Lets `commits` through at `depot`, since the depot whose key is `source` has them in its mainline.
    pub fn accept_on_word_of(depot: &Replica, source: PublicKey, commits: &[CommitId]) -> Result<()> {
        if commits.is_empty() || !depot.duties().merges {
            return Ok(());
        }
        let _turn = depot.lock(Lock::Members)?;
        let (session, mut batch) = (depot.session()?, Batch::default());
        let gate = Gate::open(depot, &session)?;
        let has_merged = |id| gate.commits.ledger.has_merged(&session, id);
        for id in ACCEPTED.keys(&session)? {
            if has_merged(id)? {
                Commits::forget_acceptance(&mut batch, id);
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
        }
        let mut unmerged = BTreeSet::new();
        for &id in commits {
            if !has_merged(id)? && unmerged.insert(id) && !gate.is_accepted(id)? {
                gate.commits.accept(&mut batch, id, source)?;
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
        }
        // An operator who lifts a bar has not reviewed the work.
        if source != gate.own_key {
            Vouched::note(&session, &mut batch, (gate.commits.ledger, source), unmerged)?;
        }
        commit_if_any(&session, batch)
    }
}
