//! Handing another depot the ledgers that [devices were given](larch_core::replica::coverage::LedgerSearch::given_to_devices).

use std::convert::Infallible;
use std::time::Duration;

use larch_tree::Hash;
use tokio::time::Instant;

use super::ledgers::fetch_ledger;
use crate::Result;
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;

/// The answer comes well before the asker would give up on it. It then asks again.
const FETCH_FOR: Duration = Duration::from_secs(5);

impl Node {
    /// Returns once `peer` has stored them all, if it is a depot.
    pub(in crate::sync) async fn hand_over_ledgers(&self, peer: &Peer) -> Result<()> {
        if !self.shares_searches_with(peer) {
            return Ok(());
        }
        let roots = self.searching(|search| search.given_to_devices()).await?;
        while !roots.is_empty() && ask(&peer.caller, &Request::KeepLedgers { roots: roots.clone() }).await? {}
        Ok(())
    }

    /// Depots that stay linked hear of later ledgers by their recipes. A one-off sync hands them over itself.
    pub(in crate::sync) async fn hand_over_ledgers_once(&self, peer: &Peer) -> Infallible {
        let once = async || {
            if !self.is_brief {
                Box::pin(self.hand_over_ledgers(peer)).await?;
            }
            std::future::pending().await
        };
        self.retrying("handing over devices' ledgers", once).await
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
