//! Hearing of the fleet's policy on review, and of the work that it holds.

use crate::replica::review::{Edition, FreshStarts, HeardHolds};
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;
use crate::{Result, Role};

impl Node {
    pub(in crate::sync) async fn hear_review(
        &self,
        peer: &Peer,
        edition: Option<Edition>,
        fresh_starts: FreshStarts,
        holds: Option<HeardHolds>,
    ) -> Result<()> {
        let (view, sender) = (self.view(), peer.certificate.role());
        // Between depots, a known policy is news too if it had come only from a van.
        let is_between_depots = matches!(self.tie_to(peer), Tie::DepotToDepot(_));
        if let Some(edition) =
            edition.filter(|it| is_between_depots || view.review_policy.as_ref() != Some(it))
        {
            self.write(move |node| node.replica.despite_full_disk(|| edition.hear(&node.replica, sender)))
                .await?;
        }
        if is_between_depots && !fresh_starts.are_among(&view.fresh_starts) {
            // A full disk must not end the link.
            let stored = self.write(move |node| fresh_starts.store(&node.replica)).await;
            _ = stored.inspect_err(|error| tracing::debug!(%error, "word of acceptances cannot be stored"));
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
            _ = stored.await.inspect_err(|error| tracing::debug!(%error, "word of holds cannot be stored"));
        }
        Ok(())
    }
}
