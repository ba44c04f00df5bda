//! Asking a peer to keep its mainline while its trees are fetched.

use larch_history::MainlineId;
use larch_tree::Hash;

use crate::exchange::step::Step;
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

impl Node {
    /// The peer's head, which may be newer than the one that it announced, and the roots of that mainline.
    pub(in crate::sync) async fn borrow_head(
        &self,
        peer: &Peer,
        is_for_ledger: bool,
    ) -> Result<(Step, [Hash; 4])> {
        let (head, roots) = ask_for_roots(peer, is_for_ledger).await?;
        head.check(&self.view().roster)?;
        Ok((head, roots))
    }

    /// A van's mainline and the root of its ledger. A step may start there even if its signer's word no longer counts.
    pub(in crate::sync) async fn borrow_start(&self, van: &Peer) -> Result<(MainlineId, Hash)> {
        let (head, [ledger, ..]) = ask_for_roots(van, true).await?;
        head.check_origin(&self.view().roster)?;
        Ok((head.claim.to, ledger))
    }
}

async fn ask_for_roots(peer: &Peer, is_for_ledger: bool) -> Result<(Step, [Hash; 4])> {
    let (head, roots): (Step, _) = ask(&peer.caller, &Request::Roots { is_for_ledger }).await?;
    if MainlineId::of(&roots) != head.claim.to {
        return Err(Error::Malformed("answer: roots of another mainline".into()));
    }
    Ok((head, roots))
}
