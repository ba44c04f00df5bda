//! Asking a peer to keep its mainline while its trees are fetched.

use larch_tree::Hash;

use crate::exchange::step::Step;
use crate::history::MainlineId;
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
        let (head, roots): (Step, _) = ask(&peer.caller, &Request::Roots { is_for_ledger }).await?;
        head.check(&self.view().roster)?;
        if MainlineId::of(&roots) != head.claim.to {
            return Err(Error::Malformed("answer: roots of another mainline".into()));
        }
        Ok((head, roots))
    }
}
