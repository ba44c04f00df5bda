//! Finding a ledger that a device names. It has only the hash, so it cannot be asked for the tree as a van can.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use larch_core::replica::coverage::{Fate, Finding, LedgerSearch, make_up_for_footings};
use larch_core::replica::{Replica, commit_if_any, current};
use larch_history::Ledger;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use tokio::time::{sleep, timeout};

use super::Host;
use super::inquiries::ASK_AGAIN_AFTER;
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::waiting::patience::Awaited;
use crate::{Error, Result, Role};

/// Depots keep every ledger, and are asked first. Vans keep much the same few as each other.
const MOST_VANS_ASKED: usize = 12;
/// A depot that has just started is not linked to the others yet.
const DEPOTS_LINK_WITHIN: Duration = Duration::from_secs(4);
const LOOK_AT_A_DEPOT_EVERY: Duration = Duration::from_millis(250);

impl Host {
    /// Asks the linked depots about a ledger, unless its fate is known. Gives that fate as it then is.
    pub(super) async fn inquire(&self, root: Hash) -> Result<Fate> {
        if let Fate::Sought { .. } =
            self.searching(move |it| it.is_lost(root).and_then(|_| it.fate(root))).await?
        {
            let depots = self.linked(Role::Depot);
            let asked = depots.iter().filter(|it| self.shares_searches_with(it));
            let asking = async {
                let answers = asked.map(|depot| unless_passed_over(depot, self.ask_for_ledger(depot, root)));
                if join_all(answers).await.contains(&Some(Some(Heard::News))) {
                    self.place_strays(make_up_for_footings).await;
                }
                Ok(())
            };
            self.state
                .serving
                .ledger_fates
                .once(root, depots.iter().map(|it| it.since).max(), asking)
                .await?;
        }
        self.searching(move |search| search.fate(root)).await
    }

    /// The ledger with that `root`, from here or from a peer, and a session that keeps it.
    pub(super) async fn find_ledger(&self, root: Hash) -> Result<Option<(Session, Ledger)>> {
        let here = || {
            self.look_up(move |host| -> Result<_> {
                let session = host.replica.session()?;
                Ok(host.cutter().ledger_here(&session, root)?.map(|ledger| (session, ledger)))
            })
        };
        if let Some(found) = here().await? {
            return Ok(Some(found));
        }
        self.rebuild_ledger(root).await?;
        if let Some(found) = here().await? {
            return Ok(Some(found));
        }
        if self.replica.duties().merges && self.view().roster.depots().nth(1).is_some() {
            let is_linked = self.until(None, |_| self.linked(Role::Depot).pop());
            tokio::time::timeout_at(self.device().since + DEPOTS_LINK_WITHIN, is_linked).await.ok();
        }
        let has_given =
            async |peer: &Peer| match unless_passed_over(peer, fetch_ledger(self, peer, root, None)).await {
                Some(Err(error)) if !error.is_own_fault() => {
                    tracing::debug!(%error, "a peer lacks a device's ledger");
                    Ok(false)
                }
                fetched => fetched.transpose().map(|it| it.is_some()),
            };
        let (depots, vans) = (self.linked(Role::Depot), self.linked(Role::Van));
        let newest_link = depots.iter().chain(vans.iter().take(MOST_VANS_ASKED)).map(|it| it.since).max();
        let asking = async {
            let mut all_at_once = FuturesUnordered::from_iter(depots.iter().map(|it| has_given(it)));
            while let Some(given) = all_at_once.next().await {
                if given? {
                    return Ok(());
                }
            }
            for van in vans.iter().take(MOST_VANS_ASKED) {
                if has_given(van).await? {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        let asking = self.state.serving.ledger_fetches.once(root, newest_link, asking);
        // A peer that is slow may yet have it, so the device must not give it up for lost.
        let is_slow =
            |_| Error::Peer("the peers that may have this device's mainline are slow to answer".into());
        timeout(Awaited::Van.limit(), asking).await.map_err(is_slow)??;
        here().await
    }
}

impl Node {
    pub(in crate::sync) async fn searching<T: Send + 'static>(
        &self,
        job: impl FnOnce(LedgerSearch) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.look_up(|node| job(LedgerSearch { depot: &node.replica, session: &node.replica.session()? }))
            .await
    }

    pub(super) fn shares_searches_with(&self, peer: &Peer) -> bool {
        self.replica.duties().merges && peer.is_depot()
    }

    /// Asks another depot for the ledgers that devices have named in vain.
    pub(in crate::sync) async fn seek_ledgers(&self, peer: &Peer) {
        if !self.shares_searches_with(peer) || !self.view().may_seek_ledgers {
            return;
        }
        let (key, has_strays) = (peer.certificate.key(), self.view().strays > 0);
        let questions = self.searching(move |search| search.questions_for(Some(key), has_strays));
        let mut has_news = false;
        for root in questions.await.unwrap_or_default() {
            let Some(heard) = Box::pin(self.ask_for_ledger(peer, root)).await else { break };
            has_news |= heard == Heard::News;
        }
        if has_news {
            self.place_strays(make_up_for_footings).await;
        }
    }

    /// A depot also tries every stray every few seconds, and then meets any error again.
    pub(super) async fn place_strays(&self, place: impl FnOnce(&Replica) -> Result<()> + Send + 'static) {
        if self.view().strays > 0 && self.replica.duties().merges {
            let placed = self.work(|node| place(&node.replica)).await;
            _ = placed.inspect_err(|error| tracing::debug!(%error, "commits cannot be given their ledgers"));
        }
    }

    pub(in crate::sync) async fn keep_seeking_ledgers(&self, peer: &Peer) -> Infallible {
        while self.shares_searches_with(peer) {
            self.until(None, |view| view.may_seek_ledgers.then_some(())).await;
            sleep(ASK_AGAIN_AFTER).await;
            self.seek_ledgers(peer).await;
        }
        std::future::pending().await
    }

    /// `None` if no answer came. The question then stays open.
    async fn ask_for_ledger(&self, depot: &Peer, root: Hash) -> Option<Heard> {
        let key = depot.certificate.key();
        let asking = async {
            let finding: Finding = ask(&depot.caller, &Request::Ledger { root }).await?;
            let before = self.searching(move |search| search.fate(root)).await?;
            if finding.is_here
                && matches!(before, Fate::Sought { is_here: false } | Fate::Lost { is_here: false })
            {
                fetch_ledger(self, depot, root, None).await?;
            }
            self.searching(move |search| {
                let mut batch = Batch::default();
                search.hear(&mut batch, key, root, finding)?;
                commit_if_any(search.session, batch)?;
                let after = LedgerSearch { session: &search.depot.session()?, ..search }.fate(root)?;
                Ok(if after == before { Heard::Nothing } else { Heard::News })
            })
            .await
        };
        let heard = timeout(Awaited::Van.limit(), asking).await.ok()?;
        heard.inspect_err(|error| tracing::debug!(%error, "cannot ask a depot for a device's ledger")).ok()
    }
}

/// Whether a depot's answer has changed a ledger's fate.
#[derive(PartialEq)]
enum Heard {
    News,
    Nothing,
}

/// `None` as soon as `peer` is a depot that is too slow to wait for.
async fn unless_passed_over<T>(peer: &Peer, asking: impl Future<Output = T>) -> Option<T> {
    let is_passed_over =
        || peer.is_depot() && Some(peer.state()).is_some_and(|it| it.news_heard > 0 && !it.counts());
    let watching = async {
        while !is_passed_over() {
            sleep(LOOK_AT_A_DEPOT_EVERY).await;
        }
    };
    tokio::select! { biased; () = watching => None, answer = asking => Some(answer) }
}

/// Fetches how it differs from the ledger with the root `near`, or else from mainline's.
pub(super) async fn fetch_ledger(node: &Node, peer: &Peer, root: Hash, near: Option<Hash>) -> Result<()> {
    let mut sessions = vec![node.replica.session()?];
    let search = LedgerSearch { depot: &node.replica, session: &sessions[0] };
    let near = near.map(|root| search.here(root)).transpose()?.flatten();
    if search.here(root)?.is_some() {
        return Ok(());
    }
    let own = near.unwrap_or(current(&sessions[0])?.mainline.ledger);
    let ledger = Ledger(node.fetch_tree(peer, root, own.0, &mut sessions).await?);
    node.work(move |node| {
        let (session, mut batch) = (&sessions[sessions.len() - 1], Batch::default());
        LedgerSearch { depot: &node.replica, session }.keep(&mut batch, own, ledger)?;
        Ok(session.commit(batch)?)
    })
    .await
}
