//! Hearing which of a van's work is held, and where operators have started totals afresh.

use larch_core::replica::review::{FreshStarts, HeardHolds};

use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;
use crate::{Result, Role};

impl Node {
    pub(in crate::sync) async fn hear_review(
        &self,
        peer: &Peer,
        fresh_starts: FreshStarts,
        holds: Option<HeardHolds>,
    ) -> Result<()> {
        let (view, is_between_depots) = (self.view(), matches!(self.tie_to(peer), Tie::DepotToDepot(_)));
        if is_between_depots && !fresh_starts.are_among(&view.fresh_starts) {
            // A full disk must not end the link.
            let stored = self.write(move |node| fresh_starts.store(&node.replica)).await;
            _ = stored.inspect_err(|error| self.replica.carry_on_after("storing word of acceptances", error));
        }
        if let Some(HeardHolds(holds)) = &holds {
            peer.state().says_held = holds.iter().map(|hold| hold.commit).collect();
        }
        let holds = match self.tie_to(peer) {
            // A depot that holds nothing says nothing.
            Tie::VanToDepot(_) if peer.state().news_heard == 0 && !view.heard_holds.0.is_empty() => {
                Some(holds.unwrap_or_default())
            }
            Tie::VanToDepot(_) => holds,
            Tie::VanToVan(_) => holds.filter(|_| self.linked(Role::Depot).is_empty()),
            Tie::DepotToVan(_) | Tie::DepotToDepot(_) => None,
        };
        if let Some(holds) = holds {
            // A full disk must not end the link.
            let stored =
                self.write(move |node| node.replica.despite_full_disk(|| holds.clone().store(&node.replica)));
            _ = stored.await.inspect_err(|error| self.replica.carry_on_after("storing word of holds", error));
        }
        Ok(())
    }
}
