//! What a depot asks of its peers, so as to know when mainline was what.

use std::time::Duration;

use crate::Result;
use crate::history::Ledger;
use crate::replica::arrivals::Order;
use crate::replica::current;
use crate::replica::inherited_dates::Inheritance;
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::step::Step;
use crate::tables::LAPSE_UNPLACED;

/// The peer's other news waits meanwhile, so that it still has that mainline.
const LEDGER_COMES_WITHIN: Duration = Duration::from_secs(20);

impl Depot {
    /// For a clone that has all of history. It keeps its own dates if the `source` has none for its mainline.
    pub(super) async fn inherit_dates(&self, source: &Peer) -> Result<()> {
        let mut dates = self.work(|depot| Inheritance::begin(depot.replica.session()?)).await?;
        while let Some(first) = dates.next_arrival() {
            if !dates.add_arrivals(ask(&source.caller, &Request::Arrivals { first }).await?) {
                return Ok(());
            }
        }
        let mut has_more = true;
        while has_more {
            let page = ask(&source.caller, &Request::Places { after: dates.last_placed() }).await?;
            (has_more, dates) =
                self.work(move |_| dates.add_places(page).map(|added| (added, dates))).await?;
        }
        let is_stored = self.work(move |depot| dates.store(&depot.replica)).await?;
        if is_stored { Ok(()) } else { Box::pin(self.inherit_dates(source)).await }
    }

    /// For a `head` that this depot signed. If this is a disk image that lost it, its ledger tells which time was lost.
    pub(in crate::sync) async fn hear_own_head(&self, peer: &Peer, head: Step) -> Result<()> {
        let noticing = self.work(move |depot| {
            depot.replica.notice_lost_step(&head)?;
            depot.can_place_lapse(&head)
        });
        if noticing.await? {
            let placed = tokio::time::timeout(LEDGER_COMES_WITHIN, Box::pin(self.place_lapse(peer))).await;
            if !matches!(placed, Ok(Ok(()))) {
                tracing::debug!(?placed, "the next peer with a lost mainline will be asked for its ledger");
            }
        }
        Ok(())
    }

    fn can_place_lapse(&self, head: &Step) -> Result<bool> {
        let session = self.replica.session()?;
        Ok(head.signer() == self.replica.key()
            && LAPSE_UNPLACED.has(&session, &())?
            && !Order::read(&session)?.may_have_had(&session, head.claim.to, head.claim.commits)?)
    }

    async fn place_lapse(&self, peer: &Peer) -> Result<()> {
        let (head, [root, ..]) = self.borrow_head(peer, true).await?;
        let mut sessions = vec![self.replica.session()?];
        let ours = current(&sessions[0])?.mainline.ledger;
        let lost = Ledger(self.fetch_tree(peer, root, ours.0, &mut sessions).await?);
        self.work(move |depot| {
            let _keeping_its_nodes = sessions;
            if depot.can_place_lapse(&head)? { depot.replica.place_lapse(lost) } else { Ok(()) }
        })
        .await
    }
}
