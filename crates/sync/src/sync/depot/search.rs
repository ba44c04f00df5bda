//! A depot's part in [finding lost commits](crate::sync::commits::missing).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::coverage::{awaits_only_footings, make_up_for_footings};
use larch_core::replica::{Underway, current, inbox};
use larch_history::CommitId;
use larch_records::limits::limits;
use tokio::time::sleep;

use crate::sync::commits::missing::Search;
use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::{Result, tables};

/// Commits arrive out of order, so one is missing only if it is awaited at two looks in a row.
const LOOK_EVERY: Duration = Duration::from_secs(5);

impl Depot {
    pub(in crate::sync) async fn list_missing(&self) -> Result<()> {
        let mut before = BTreeSet::new();
        loop {
            self.until(None, |view| {
                let may_wait = !view.inbox.is_empty() || !view.accepted.is_empty();
                (!before.is_empty() || may_wait || *self.search.lock() != Search::default()).then_some(())
            })
            .await;
            sleep(self.pause_between_readings(LOOK_EVERY)).await;
            let missing = self.missing().await?;
            before.extend(&self.search.lock().sought);
            self.seek(&before & &missing);
            before = missing;
            self.forget_senders_that_lack().await;
        }
    }

    /// The commits that the inbox waits for and lacks, and those that were accepted and have not come.
    pub(in crate::sync) async fn missing(&self) -> Result<BTreeSet<CommitId>> {
        let (needed, view) = (self.needed().await?, self.view());
        Ok(needed.iter().chain(&view.accepted).copied().filter(|id| !view.inbox.contains_key(id)).collect())
    }

    pub(in crate::sync) fn seek(&self, missing: BTreeSet<CommitId>) {
        self.set_search(Search {
            sought: missing.into_iter().take(limits().sought).collect(),
            ..Search::default()
        });
    }

    /// The commits that others in the inbox wait for. It ends any wait for a footing that is lost.
    pub(in crate::sync) async fn needed(&self) -> Result<Arc<BTreeSet<CommitId>>> {
        let reading = self.work(|node| {
            let session = node.replica.session()?;
            let waiting = inbox(&session)?.waiting;
            for (held, needs) in &waiting {
                if held.lacks_its_ledger() || awaits_only_footings(&session, held, needs)? {
                    make_up_for_footings(&node.replica)?;
                    break;
                }
            }
            Ok(waiting.into_iter().flat_map(|(_, needs)| needs).collect())
        });
        self.state.needed.fresh(reading).await
    }

    /// Whether any commit has failed to merge, or waits for one that the depots are known to lack.
    pub(in crate::sync) fn has_stuck_work(&self) -> Result<bool> {
        if !self.view().unmergeable.is_empty() {
            return Ok(true);
        }
        let session = self.replica.session()?;
        let sought = self.search.lock().sought.clone();
        let ledger = current(&session)?.mainline.ledger;
        let awaited = &self.view().awaited_history;
        let is_here = |id| {
            Ok(ledger.lists(&session, id)? && !awaited.contains(&id) || tables::INBOX.has(&session, &id)?)
        };
        sought.into_iter().map(is_here).process_results(|mut found| found.contains(&false))
    }

    /// A peer that was sending a commit may since have been restored without it. That shows once it has offered all it has.
    pub(in crate::sync) async fn forget_senders_that_lack(&self) {
        let view = self.view();
        let lacks = |peer: &Peer, commit| {
            let was_asked =
                if peer.is_depot() { self.unplanned(peer, &view).is_none() } else { self.is_sought(commit) };
            let state = peer.state();
            was_asked && state.news_heard > 0 && !state.is_offering(commit)
        };
        let mut lacking = view.senders.clone();
        lacking.retain(|commit, sender| {
            let links = self.peers().into_iter().filter(|peer| peer.name() == sender);
            links.map(|peer| lacks(&peer, *commit)).all_equal_value() == Ok(true)
        });
        if !lacking.is_empty()
            && let Err(error) =
                self.work(move |node| Underway::forget_senders(&node.replica.session()?, &lacking)).await
        {
            self.replica.carry_on_after("noting what is on its way", &error);
        }
    }

    /// Who is sending the commits that others wait for.
    pub(in crate::sync) async fn underway(&self) -> Underway {
        let (mut heard, peers) = (Underway::default(), self.peers());
        if peers.iter().any(|peer| !peer.state().has_nothing_to_pull()) {
            for &commit in &*self.needed().await.unwrap_or_default() {
                let sender = peers.iter().find(|peer| {
                    let state = peer.state();
                    state.wanted.contains(&commit) || state.pulling.contains(&commit)
                });
                heard.senders.extend(sender.map(|peer| (commit, peer.name().into())));
            }
        }
        heard
    }
}
