//! Handing another depot the ledgers that devices may have: those of this depot's [own mainlines](Mark), and any others
//! that it knows [were given](larch_core::replica::coverage::LedgerSearch::given_to_devices).

use std::convert::Infallible;
use std::time::Duration;

use larch_core::replica::coverage::Mark;
use larch_tree::Hash;
use tokio::time::{Instant, sleep};

use super::ledgers::fetch_ledger;
use crate::Result;
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;

/// The answer comes well before the asker would give up on it. It then asks again.
const FETCH_FOR: Duration = Duration::from_secs(5);
const NAMED_AT_ONCE: u64 = 1024;
/// Linked depots have nearly all of each other's ledgers already. This keeps the list short for their next link.
const NAME_AGAIN_AFTER: Duration = Duration::from_secs(600);

impl Node {
    /// Returns once `peer` has stored them all, if it is a depot.
    pub(in crate::sync) async fn hand_over_ledgers(&self, peer: &Peer) -> Result<()> {
        if !self.shares_searches_with(peer) {
            return Ok(());
        }
        self.hand_over_past(peer).await?;
        let roots = self.searching(|search| search.given_to_devices()).await?;
        while !roots.is_empty() && ask(&peer.caller, &Request::KeepLedgers { roots: roots.clone() }).await? {}
        Ok(())
    }

    async fn hand_over_past(&self, peer: &Peer) -> Result<()> {
        let name =
            |mainlines| async { ask::<Option<Mark>>(&peer.caller, &Request::KeepPast { mainlines }).await };
        let taken = name(Vec::new()).await?;
        let (mut done, newest) =
            self.searching(move |search| Ok((search.known_up_to(taken)?, search.newest_arrival()?))).await?;
        while done < newest {
            let last = newest.min(done + NAMED_AT_ONCE);
            let mainlines = self.searching(move |search| search.own_past(done + 1..=last)).await?;
            done = match mainlines.is_empty() {
                true => last,
                false => match name(mainlines).await?.filter(|it| it.arrival > done) {
                    Some(taken) => taken.arrival,
                    // It is still being cloned.
                    None => break,
                },
            };
        }
        Ok(())
    }

    /// A one-off sync hands them over itself.
    pub(in crate::sync) async fn keep_handing_over_ledgers(&self, peer: &Peer) -> Infallible {
        let handing_over = async || {
            if self.is_brief || !self.shares_searches_with(peer) {
                return std::future::pending().await;
            }
            Box::pin(self.hand_over_ledgers(peer)).await?;
            loop {
                let named = self.view().mainline;
                sleep(NAME_AGAIN_AFTER).await;
                self.until(None, |view| (view.mainline != named).then_some(())).await;
                Box::pin(self.hand_over_past(peer)).await?;
            }
        };
        self.retrying("handing over devices' ledgers", handing_over).await
    }

    /// Fetches the ledgers that it lacks of the first of those `mainlines`, and says how far it has now got.
    pub(in crate::sync) async fn keep_past(
        &self,
        giver: &Peer,
        mainlines: Vec<Mark>,
    ) -> Result<Option<Mark>> {
        let (key, deadline) = (giver.certificate.key(), Instant::now() + FETCH_FOR);
        if !self.shares_searches_with(giver) || self.view().branch.is_none() {
            return Ok(None);
        }
        let Some(mut taken) = mainlines.last().copied() else {
            return self.searching(move |search| search.taken_from(key)).await;
        };
        let lacking = self.searching(move |search| {
            let (mut lacking, mut before) = (Vec::new(), search.taken_from(key)?.map(|it| it.ledger));
            for mark in mainlines {
                let near = before.replace(mark.ledger);
                lacking.extend((!search.has_or_had(mark)?).then_some((mark, near)));
            }
            Ok(lacking)
        });
        for (mark, near) in lacking.await? {
            fetch_ledger(self, giver, mark.ledger, near).await?;
            if Instant::now() > deadline {
                taken = mark;
                break;
            }
        }
        self.searching(move |search| search.note_taken_from(key, taken)).await.map(|()| Some(taken))
    }

    /// Says whether some are left to fetch.
    pub(in crate::sync) async fn keep_ledgers(&self, giver: &Peer, roots: Vec<Hash>) -> Result<bool> {
        // A clone has no mainline to compare them with yet. It is asked again at its first link as a depot.
        if !self.shares_searches_with(giver) || self.view().branch.is_none() {
            return Ok(false);
        }
        let (key, deadline) = (giver.certificate.key(), Instant::now() + FETCH_FOR);
        let lacking = self.searching(move |search| {
            search.note_given(key, &roots)?;
            let mut lacking = Vec::new();
            for (at, &root) in roots.iter().enumerate() {
                let before = at.checked_sub(1).map(|it| roots[it]);
                lacking.extend(search.here(root)?.is_none().then_some((root, before)));
            }
            Ok(lacking)
        });
        for (root, before) in lacking.await? {
            fetch_ledger(self, giver, root, before).await?;
            if Instant::now() > deadline {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
