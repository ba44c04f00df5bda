//! The part of a one-off sync that follows the edits. The two roles decide which way attachments go, and not who called.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, stream};
use larch_attachments::Id;
use larch_core::replica::attachments::Place;

use super::Porter;
use super::giving::AT_ONCE;
use super::message::{Call, PAGE};
use crate::sync::link::message::AttachmentStock;
use crate::sync::link::peer::Peer;
use crate::{Result, Unconfirmed};

impl Porter<'_> {
    /// Gives what this replica then holds and the peer has not confirmed, but for commits.
    pub async fn sync_with(self, peer: &Arc<Peer>) -> Result<Unconfirmed> {
        let (is_depot, are_depots) = (self.0.replica.duties().keeps_history, self.are_depots(peer));
        let purges = self.level_purges_if_any(peer).await?;
        let owes = self.0.view().attachments.owed > 0;
        if owes {
            self.write(|it| it.0.despite_full_disk(|| it.place_again())).await?;
        }
        if owes && !is_depot {
            self.give(peer, true).await?;
        }
        let mut left = self.read(|it| it.0.unconfirmed()).await?;
        if are_depots {
            (left.purges, left.obstacle) = (purges, None);
            if owes {
                self.keep_what_it_lacks(peer).await?;
                self.hand_over(peer, &mut left).await?;
            }
        }
        if is_depot && peer.profile.attachments == AttachmentStock::Owes {
            Call::Give.to::<()>(peer).await?;
        }
        if are_depots
            && peer.profile.attachments != AttachmentStock::Empty
            && !self.0.is_passing_copy.load(Relaxed)
        {
            self.take_owed(peer).await?;
        }
        Ok(left)
    }

    /// Answers [`Call::Give`].
    pub(super) async fn give_to_caller(self, depot: &Arc<Peer>) -> Result<()> {
        depot.certificate.require_depot()?;
        if self.are_depots(depot) { self.check(depot).await } else { self.give(depot, true).await }.map(drop)
    }

    /// Whoever kept what this depot has only read may have lost it since.
    async fn keep_what_it_lacks(self, peer: &Peer) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.read(move |it| it.page(&[Place::Cached], after, PAGE)).await?;
            let mut ids = Vec::from_iter(page.iter().map(|it| it.0));
            let Some(&last) = ids.last() else { return Ok(()) };
            after = Some(last);
            let confirmed = self.confirmed_by(peer, ids.clone()).await?;
            ids.retain(|id| !confirmed.contains(id));
            self.write(move |it| it.keep_cached(ids)).await?;
        }
    }

    /// Those of `ids` that the depot keeps, or has purged.
    async fn confirmed_by(self, depot: &Peer, ids: Vec<Id>) -> Result<BTreeSet<Id>> {
        let word = self.ask_standing(depot, ids, 0, false).await?;
        Ok(word.into_iter().flatten().filter(|it| !it.1.is_lacked()).map(|it| it.0).collect())
    }

    /// Gives another depot all that this one keeps. This may be its last sync, and the third depot that shares an
    /// attachment may be leaving too.
    async fn hand_over(self, peer: &Arc<Peer>, left: &mut Unconfirmed) -> Result<()> {
        let (mut after, mut is_taking) = (None, true);
        loop {
            let page = self.read(move |it| it.page(&Place::HELD, after, PAGE)).await?;
            let Some(&(last, _)) = page.last() else { break };
            after = Some(last);
            if self.are_still_shared(peer, &page).await? {
                continue;
            }
            let ids = Vec::from_iter(page.iter().map(|it| it.0));
            if is_taking {
                let lacked = self.hear_standing(peer, ids.clone()).await?.unwrap_or_default();
                // A peer that refuses a whole page is not offered the thousands that may follow.
                is_taking = lacked.len() < PAGE;
                let mut uploads =
                    stream::iter(lacked).map(|id| self.deliver(peer, id, || true)).buffer_unordered(AT_ONCE);
                while let Some(outcome) = uploads.next().await {
                    match outcome {
                        Ok(_) => is_taking = true,
                        Err(error) if peer.caller.is_closed() => return Err(error),
                        Err(error) => _ = left.obstacle.get_or_insert(error.to_string()),
                    }
                }
            }
            let confirmed = self.confirmed_by(peer, ids).await?;
            page.iter()
                .filter(|it| !confirmed.contains(&it.0))
                .for_each(|it| left.attachments.add(it.1.bytes));
        }
        let obstacle = left.obstacle.clone();
        self.write(move |it| it.note_try(0, obstacle)).await
    }
}
