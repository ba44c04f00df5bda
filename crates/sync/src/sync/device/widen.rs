//! Filling in a van that was cloned with `--first`, a part after each round, so that its work and its news come first.

use larch_core::replica::coverage::Completion;
use larch_history::Ledger;
use larch_store::Session;
use larch_tree::{Coverage, Hash, Tree};

use super::Device;
use super::message::Call;
use crate::Result;
use crate::sync::link::peer::Peer;

impl Device {
    /// Takes such a van's next step. Each changes the replica, which brings on the one after.
    pub(super) async fn widen(&self, server: &Peer) -> Result<()> {
        let _turn = self.state.turn.lock().await;
        let standing = self.standing().await?;
        if !standing.holds_what_it_needs() {
            Ok(())
        } else if standing.needed != Coverage::all() {
            let part: Coverage = Call::NextPart { held: standing.needed.clone() }.to(server).await?;
            self.write(move |van| van.replica.scope().add(&part)).await
        } else if server.is_depot() {
            self.become_full(server).await
        } else {
            Ok(())
        }
    }

    async fn become_full(&self, depot: &Peer) -> Result<()> {
        let reading = self.work(|van| -> Result<_> {
            let (van, session) = (Completion(&van.replica), van.replica.session()?);
            van.ledger_needed(&session)?.map(|root| Ok((root, van.commits_on_slices(&session)?))).transpose()
        });
        let Some((root, commits)) = reading.await? else { return Ok(()) };
        let mut sessions = Vec::new();
        let Some(ledger) = self.fetch_ledger(depot, root, Tree::EMPTY, &mut sessions).await? else {
            return Ok(());
        };
        let mut nearest = ledger;
        for (id, root) in commits.into_iter().rev() {
            let theirs = self.fetch_ledger(depot, root, nearest.0, &mut sessions).await?;
            nearest = theirs.unwrap_or(nearest);
            let kept = sessions.clone();
            self.write(move |van| Completion(&van.replica).give_ledger(id, theirs).inspect(|()| drop(kept)))
                .await?;
        }
        self.write_branch(move |node, turn| {
            if Completion(&node.replica).finish(turn, ledger)? {
                node.slicing.note_full();
            }
            drop(sessions);
            Ok(())
        })
        .await?;
        self.wake();
        Ok(())
    }

    /// `None` if the depot cannot find it.
    async fn fetch_ledger(
        &self,
        depot: &Peer,
        root: Hash,
        near: Tree,
        sessions: &mut Vec<Session>,
    ) -> Result<Option<Ledger>> {
        if near.hash() != root && !(Call::HasLedger { root }).to::<bool>(depot).await? {
            return Ok(None);
        }
        Ok(Some(Ledger(self.fetch_tree(depot, root, near, sessions).await?)))
    }
}
