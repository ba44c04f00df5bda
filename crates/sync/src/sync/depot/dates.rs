//! What a depot asks of its peers, so as to know when mainline was what.

use std::collections::BTreeSet;
use std::time::Duration;

use larch_core::replica::current;
use larch_core::replica::dates::inherited_dates::{Arrivals, Inheritance};
use larch_core::replica::heirs::HeirLapse;
use larch_core::replica::lapses::LostBy;
use larch_history::Ledger;

use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::step::Step;
use crate::{Error, Result};

/// The peer's other news waits meanwhile, so that it still has that mainline.
const LEDGER_COMES_WITHIN: Duration = Duration::from_secs(20);

impl Depot {
    /// For a clone. It keeps its own dates if the `source` has none for its mainline.
    pub(super) async fn inherit_dates(&self, source: &Peer) -> Result<()> {
        let key = source.certificate.key();
        let mut dates = self.work(move |depot| Inheritance::resume(depot.replica.session()?, key)).await?;
        let mut arrivals = Arrivals::NeedMore;
        while let Arrivals::NeedMore = arrivals {
            let page = ask(&source.caller, &Request::Arrivals { first: dates.first_of_next_page() }).await?;
            (arrivals, dates) = self.work(move |_| dates.add_arrivals(page).map(|it| (it, dates))).await?;
        }
        if let Arrivals::Unavailable = arrivals {
            if self.view().commits > 0 {
                tracing::warn!(
                    "{} has no dates to pass on, so this depot can read only later ones",
                    source.name()
                );
            }
            return Ok(());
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

    pub(in crate::sync) async fn hear_heir_lapses(
        &self,
        peer: &Peer,
        heard: BTreeSet<HeirLapse>,
    ) -> Result<()> {
        if !peer.is_depot() || heard.is_subset(&self.view().heir_lapses) {
            return Ok(());
        }
        self.write(move |depot| depot.replica.despite_full_disk(|| depot.replica.hear_heir_lapses(&heard)))
            .await
    }

    /// If this depot's dates lack the peer's `head` because a disk image lost it, its ledger tells which time was lost.
    pub(in crate::sync) async fn look_for_lost_dates(
        &self,
        peer: &Peer,
        head: Step,
        age: Option<u64>,
    ) -> Result<()> {
        let is_own = head.signer() == self.replica.key();
        if !is_own && age.is_none() {
            return Ok(());
        }
        let taken = age.map(|age| self.replica.now().saturating_sub(age));
        let noticing = self.work(move |depot| {
            if is_own {
                depot.replica.notice_lost_step(&head)?;
            }
            depot.replica.unplaced_loss(&head, taken)
        });
        let Some(lost_by) = noticing.await? else { return Ok(()) };
        let placing = Box::pin(self.place_lapse(peer, head, lost_by));
        let placed = tokio::time::timeout(LEDGER_COMES_WITHIN, placing).await;
        if !matches!(placed, Ok(Ok(()))) {
            tracing::debug!(?placed, "a peer did not give the ledger of a lost mainline");
            if let Some(taken) = taken {
                // A full disk must not end the link.
                let placed = self.write(move |depot| depot.replica.place_lapse_around(taken, lost_by)).await;
                _ = placed.inspect_err(|error| self.replica.carry_on_after("storing lost dates", error));
            }
        }
        Ok(())
    }

    async fn place_lapse(&self, peer: &Peer, head: Step, lost_by: LostBy) -> Result<()> {
        let (lent, [root, ..]) = self.borrow_head(peer, true).await?;
        if lent.claim.to != head.claim.to {
            return Err(Error::Peer(format!("{} has left that mainline", peer.name())));
        }
        let mut sessions = vec![self.replica.session()?];
        let ours = current(&sessions[0])?.mainline.ledger;
        let lost = Ledger(self.fetch_tree(peer, root, ours.0, &mut sessions).await?);
        self.write(move |depot| {
            let _keeping_its_nodes = sessions;
            depot.replica.place_lapse(lost, lost_by)
        })
        .await
    }
}
