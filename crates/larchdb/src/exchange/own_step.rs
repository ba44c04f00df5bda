//! A van need not download a mainline that is only its own branch.

use itertools::Itertools;

use super::Exchange;
use super::step::Step;
use crate::Result;
use crate::history::{Mainline, tables};
use crate::replica::held;

impl Exchange {
    /// Moves to `head` if it is the default branch's mainline with exactly that branch's commits.
    pub fn derive_step(&self, head: &Step) -> Result<bool> {
        let session = self.replica.session()?;
        let branch = tables::BRANCHES.get(&session, &self.replica.default_branch().into())?;
        let Some(branch) = branch else {
            return Ok(false);
        };
        let pending: Vec<_> =
            branch.pending(&session, &[])?.into_iter().map(|id| held(&session, id)).try_collect()?;
        if branch.mainline.ledger.len() + pending.len() as u64 != head.claim.commits {
            return Ok(false);
        }
        let new =
            Mainline { version: branch.sealed, ledger: branch.mainline.ledger.with(&session, &pending)? };
        if new.id() != head.claim.to {
            return Ok(false);
        }
        // Encoding gives the depot's own bytes, so the step can still be relayed.
        let parcel = head.claim.parcel.filter(|_| branch.mainline.id() == head.claim.from);
        let encoded = parcel.map(|_| self.encode_step(&session, branch.mainline, new, head.claim.edits));
        let has_parcel = encoded.transpose()?.is_some_and(|parcel| Some(parcel) == head.claim.parcel);
        self.arrive(branch.mainline, new, head, has_parcel).map(|()| true)
    }
}
