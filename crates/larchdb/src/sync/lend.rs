//! Keeping a mainline for a peer that is about to fetch its trees, whatever the settings would drop.

use larch_store::Batch;
use larch_tree::Hash;

use super::Node;
use super::message::{Request, ask};
use super::peer::Peer;
use super::step::{HEAD, Step};
use crate::history::{MainlineId, Retained, Table, tables};
use crate::replica::commit_if_any;
use crate::{Error, Replica, Result};

/// Here `arrived` is when the mainline was last asked for.
pub const LENT: Table<MainlineId, Retained> = Table::new("lent/");
/// In seconds. It need only last until the largest tree's transfer starts, which has a pin of its own.
const LENT_FOR: u64 = 600;

impl Node {
    /// The peer's head, which may be newer than the one that it announced, and the roots of that mainline.
    pub(super) async fn borrow_head(&self, peer: &Peer, is_for_ledger: bool) -> Result<(Step, [Hash; 4])> {
        let (head, roots): (Step, _) = ask(&peer.caller, &Request::Roots { is_for_ledger }).await?;
        head.check(&self.view().roster)?;
        if MainlineId::of(&roots) != head.claim.to {
            return Err(Error::Malformed("answer: roots of another mainline".into()));
        }
        Ok((head, roots))
    }

    pub(super) fn lend_head(&self, is_for_ledger: bool) -> Result<(Step, [Hash; 4])> {
        let (session, mut batch, now) = (self.replica.session()?, Batch::default(), self.replica.now());
        let missing = || Error::NotRetained("a mainline that a depot vouches for".into());
        let head = HEAD.get(&session, &())?.ok_or_else(missing)?;
        let kept = tables::RETAINED.get(&session, &head.claim.to)?.ok_or_else(missing)?;
        let roots = kept.mainline.roots();
        // A depot keeps every ledger anyway, and others compare ledgers at step after step of a busy night.
        let is_needed = !(is_for_ledger && self.replica.is_depot());
        if is_needed
            && LENT
                .get(&session, &head.claim.to)?
                .is_none_or(|lent| lent.arrived.abs_diff(now) > LENT_FOR / 2)
        {
            LENT.set(&mut batch, &head.claim.to, &Retained { arrived: now, ..kept });
            // A full disk must not stop a replica from handing its data on.
            if let Err(error) = session.commit(batch) {
                tracing::warn!(%error, "serving a mainline without a pin");
            }
        }
        Ok((head, roots))
    }
}

pub fn end_loans(replica: &Replica) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    for item in LENT.all(&session) {
        let (id, lent) = item?;
        if lent.arrived.abs_diff(replica.now()) > LENT_FOR {
            LENT.remove(&mut batch, &id);
        }
    }
    commit_if_any(&session, batch)
}
