//! A serving depot reports its members' calls, and fetches the other depots' reports.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::current;

use crate::Result;
use crate::exchange::calls::{self, Call, CallBatch, Contact, KnownReports, MOST_UNDELIVERED, known_reports};
use crate::exchange::sightings::{LarchVersion, Offered, Sighting};
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::tables::BUNDLE_TIMES;

const SHARE_EVERY: Duration = Duration::from_secs(2);
/// So that one slow depot does not make the others seem out of touch.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);

/// What each end of a link knew when it last asked. So a request also tells of news, and an idle link carries none.
#[derive(Default)]
pub struct CallsAsked {
    pub by_peer: Option<KnownReports>,
    by_us: Option<KnownReports>,
}

impl CallsAsked {
    fn is_due(&self, known: &KnownReports) -> bool {
        let is_news = |(depot, number): (&String, &u64)| known.get(depot) < Some(number);
        self.by_us.as_ref() != Some(known) || self.by_peer.iter().flatten().any(is_news)
    }
}

impl Node {
    pub(in crate::sync) async fn keep_sharing_calls(&self) -> Infallible {
        if !self.replica.duties().merges {
            return std::future::pending().await;
        }
        self.retrying("sharing calls", || async {
            tokio::time::sleep(SHARE_EVERY).await;
            let depots = self.linked_depots();
            if !depots.is_empty() {
                self.work(Node::report_calls).await?;
            }
            for depot in depots {
                self.fetch_calls(&depot).await?;
            }
            Ok(())
        })
        .await
    }

    pub(super) fn linked_depots(&self) -> Vec<Arc<Peer>> {
        self.peers().into_iter().filter(|peer| peer.is_depot() && !peer.is_brief).collect()
    }

    async fn fetch_calls(&self, depot: &Peer) -> Result<()> {
        loop {
            let known = self.work(|node| known_reports(&node.replica.session()?)).await?;
            if !depot.state().calls.is_due(&known) {
                return Ok(());
            }
            let request = Request::Calls { known: known.clone() };
            let answer = tokio::time::timeout(ANSWER_WITHIN, ask::<CallBatch>(&depot.caller, &request)).await;
            // The link reports its own failure, and the overview that the depot is out of touch.
            let Ok(Ok(batch)) = answer else { return Ok(()) };
            let has_more = batch.has_more;
            self.work(|node| batch.store(&node.replica)).await?;
            depot.state().calls.by_us = Some(known);
            if !has_more {
                return Ok(());
            }
        }
    }

    fn report_calls(&self) -> Result<()> {
        let (peers, session) =
            ([self.peers(), self.slicing.linked_devices()].concat(), self.replica.session()?);
        self.refresh_sightings()?;
        peers.iter().for_each(|peer| self.sight(peer));
        let (linked, mainline) =
            (BTreeSet::from_iter(peers.iter().map(|it| it.name())), current(&session)?.mainline);
        let newest_offers = |(name, seen): (&String, &Sighting)| {
            let offered = Offered(seen.offered.0.iter().rev().take(MOST_UNDELIVERED).copied().collect());
            (
                name.clone(),
                Sighting { offered, hours: BTreeMap::new(), version: seen.version.clone(), ..*seen },
            )
        };
        let sightings = Vec::from_iter(self.sightings.lock().by_name.iter().map(newest_offers));
        let (own, mut calls) = ((mainline.id(), mainline.ledger.len()), BTreeMap::new());
        for (name, seen) in sightings {
            let contact = if linked.contains(&name[..]) { Contact::Linked } else { Contact::HungUp };
            let [undelivered, _] = seen.undelivered(&session, mainline.ledger, &name, None)?;
            let position =
                Some((seen.mainline, seen.commits)).filter(|it| contact == Contact::HungUp || *it != own);
            let Sighting { time, is_device, version, .. } = seen;
            calls.insert(
                name,
                Call { contact, time, position, undelivered, version: version.map(|it| it.0), is_device },
            );
        }
        for bundle in BUNDLE_TIMES.all(&session) {
            let (name, time) = bundle.map(|(name, time)| (name, time.0))?;
            let linked = calls.get(&name);
            if linked.is_none_or(|call| call.time < time) {
                let undelivered = linked.map(|call| call.undelivered.clone()).unwrap_or_default();
                calls.insert(
                    name,
                    Call {
                        contact: Contact::Bundle,
                        time,
                        position: None,
                        undelivered,
                        version: None,
                        is_device: false,
                    },
                );
            }
        }
        calls::report(&self.replica, calls, own)
    }
}

impl Call {
    /// `None` if its mainline is unknown, as for a bundle.
    pub(super) fn as_sighting(&self) -> Option<Sighting> {
        self.position.map(|(mainline, commits)| Sighting {
            time: self.time,
            mainline,
            commits,
            hours: BTreeMap::new(),
            offered: Offered(self.undelivered.iter().copied().collect()),
            version: self.version.clone().map(LarchVersion),
            is_device: self.is_device,
        })
    }
}

#[test]
fn a_depot_asks_only_when_either_end_has_news() {
    let known = |number| KnownReports::from([("depot-1".into(), number)]);
    let asked = |by_us, by_peer| CallsAsked { by_us: Some(known(by_us)), by_peer: Some(known(by_peer)) };
    assert!(CallsAsked::default().is_due(&KnownReports::new()));
    let cases = [asked(5, 5), asked(5, 4), asked(4, 5), asked(5, 6)];
    assert_eq!(cases.map(|it| it.is_due(&known(5))), [false, false, true, true]);
}
