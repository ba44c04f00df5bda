//! Asking a peer to keep its mainline while its trees are fetched.

use larch_tree::Hash;

use super::Node;
use super::message::{Request, ask};
use super::peer::Peer;
use crate::exchange::step::Step;
use crate::history::MainlineId;
use crate::{Error, Result};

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
}
