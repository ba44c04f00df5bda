//! Short visits to a peer that are not a sync.

use std::time::Duration;

use larch_core::replica::rescue::unless_damaged;
use larch_net::Link;
use tokio::time::timeout;

use crate::sync::Node;
use crate::sync::link::conversation::closed;
use crate::sync::link::greeting::Facts;
use crate::sync::link::message::CONTROL;
use crate::sync::link::peer::Peer;
use crate::sync::waiting::answers::unless_unanswered;
use crate::sync::waiting::vitals::reassure_peers;
use crate::{Error, Result, Verified};

const REASON_FOLLOWS_WITHIN: Duration = Duration::from_secs(5);
const FLUSH: Duration = Duration::from_millis(20);

impl Node {
    /// Mends this replica's damaged nodes from the peer on `link`, gets round those in unsent work, and reports
    /// what is still damaged.
    pub async fn repair(&self, link: Link) -> Result<Verified> {
        let mending = async |peer: &Peer| {
            let left = self.repair_from(peer, self.find_damage().await?).await?;
            let damaged = left.clone();
            self.work(move |node| unless_damaged(node.replica.set_damaged_packs_aside(&damaged))).await?;
            self.ask_for_lost_history(peer).await.map(|()| left)
        };
        self.rescue(self.visit_to_mend(link, mending).await?).await?;
        self.work(|node| node.replica.verify()).await
    }

    /// The usual talk reads ledgers and commits, and any of those may be what is damaged. So this has none.
    pub(in crate::sync) async fn visit_to_mend<T>(
        &self,
        mut link: Link,
        mending: impl AsyncFnOnce(&Peer) -> Result<T>,
    ) -> Result<T> {
        let caller = link.caller.clone();
        let visit = async move {
            let own = self.facts_for_a_reader().await?;
            let peer = self.greet_with(&mut link, own).await?;
            if peer.is_device() {
                return Err(Error::Invalid(format!(
                    "{} is a device; repair from a depot or a full van",
                    peer.name()
                )));
            }
            let ignoring = async { while link.incoming.recv().await.is_some() {} };
            tokio::select! { biased;
                done = unless_unanswered(&peer.caller, self.with_level_purges((&peer, own), Box::pin(mending(&peer)))) => done,
                () = ignoring => Err(closed(&peer.caller)),
            }
        };
        let done = visit.await;
        timeout(FLUSH, caller.finished()).await.ok();
        done
    }

    /// A copy of a depot may be a trial of a backup. Its decisions become the fleet's only if it syncs or serves.
    async fn facts_for_a_reader(&self) -> Result<Facts> {
        let is_trial = self.work(|node| unless_damaged(node.replica.may_be_a_trial())).await?;
        Ok(if is_trial == Some(false) { Facts::Told } else { Facts::Withheld })
    }

    /// A link that only reads passes purges on too, and goes on if this disk cannot take them.
    async fn with_level_purges<T>(
        &self,
        (peer, own): (&Peer, Facts),
        errand: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let levelling = async {
            if own == Facts::Told
                && let Err(error) = Box::pin(self.porter().level_purges_if_any(peer)).await
                && !peer.caller.is_closed()
            {
                self.report_failure("passing purges on", &error);
            }
            Ok(())
        };
        tokio::try_join!(biased; errand, levelling).map(|(done, ())| done)
    }

    /// [`visit`](Node::visit), for an errand that only asks the peer for something.
    pub(in crate::sync) async fn visit_to_read<T>(
        &self,
        link: Link,
        errand: impl AsyncFnOnce(&std::sync::Arc<Peer>) -> Result<T>,
    ) -> Result<T> {
        let own = self.facts_for_a_reader().await?;
        self.visit_with(link, own, async |peer| {
            self.with_level_purges((peer, own), Box::pin(errand(peer))).await
        })
        .await
    }

    /// Runs `errand` while talking with the peer, then hangs up.
    pub(in crate::sync) fn visit<T>(
        &self,
        link: Link,
        errand: impl AsyncFnOnce(&std::sync::Arc<Peer>) -> Result<T>,
    ) -> impl Future<Output = Result<T>> {
        self.visit_with(link, Facts::Told, errand)
    }

    async fn visit_with<T>(
        &self,
        mut link: Link,
        own: Facts,
        errand: impl AsyncFnOnce(&std::sync::Arc<Peer>) -> Result<T>,
    ) -> Result<T> {
        let caller = link.caller.clone();
        let visit = async move {
            let peer = self.greet_with(&mut link, own).await?;
            let mut talking = std::pin::pin!(self.talk(&peer, link));
            let done = tokio::select! { biased;
                error = &mut talking => return Err(error),
                never = self.retrying("reading the replica", || self.poll_replica()) => match never {},
                never = self.keep_storing_underway() => match never {},
                never = reassure_peers(self) => match never {},
                done = errand(&peer) => done,
            };
            // A peer that shuts this replica out may drop the answers that it owes before it says why.
            if matches!(&done, Err(Error::Net(error)) if error.is_cut_off())
                && let Ok(refusal @ Error::Refused(_)) = timeout(REASON_FOLLOWS_WITHIN, talking).await
            {
                return Err(refusal);
            }
            done
        };
        let done = visit.await;
        self.put_trees_away().await;
        if done.is_ok() {
            caller.sent(CONTROL).await;
        }
        // Long enough to hand the last messages to the system. The peer's goodbye would cost a round trip.
        timeout(FLUSH, caller.finished()).await.ok();
        self.store_underway().await;
        done
    }
}
