//! Describing a van's links once a second, for `status` and `wait` in any process.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::{LinkReport, OwnWork, Reporter};
use larch_history::CommitId;
use tokio::time::timeout;

use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::role::Acting;
use crate::sync::van::Van;
use crate::tables::PACKED;
use crate::{Remaining, Result, Role, Whereabouts};

const REPORT_EVERY: Duration = Duration::from_secs(1);

/// The crew's commits that are on their way. Peers pull them, so progress is told from what the links have sent.
#[derive(Default)]
struct Upload {
    /// The size of each, once it has been encoded.
    commits: BTreeMap<CommitId, Option<u64>>,
    /// How much of them has gone.
    sent: u64,
    /// What each link had sent at the last look.
    links: Vec<(Arc<Peer>, u64)>,
}

impl Node {
    pub(super) async fn keep_reporting(&self, unreached: impl Fn() -> Vec<String>) -> Infallible {
        match self.acting() {
            Acting::Van(van) => van.keep_describing_links(unreached).await,
            Acting::Depot(_) => std::future::pending().await,
        }
    }
}

impl Van {
    async fn keep_describing_links(&self, unreached: impl Fn() -> Vec<String>) -> Infallible {
        let (mut reporter, mut upload, mut last) = (None::<Arc<Reporter>>, Upload::default(), None);
        let links_heard = || self.peers().iter().filter(|peer| peer.state().news_heard > 0).count();
        loop {
            let linked = links_heard();
            if reporter.is_none() {
                reporter = self.work(|van| Reporter::of(&van.replica).map(Arc::new)).await;
            }
            if let Some(reporter) = reporter.clone() {
                let report = self.describe_links(&mut upload, unreached()).await.unwrap_or_default();
                if last.as_ref() != Some(&report) {
                    last = self.work(move |_| reporter.write(&report).ok().map(|()| report)).await;
                }
            }
            _ = timeout(REPORT_EVERY, self.until(None, |_| (links_heard() != linked).then_some(()))).await;
        }
    }

    async fn describe_links(&self, upload: &mut Upload, unreached: Vec<String>) -> Result<LinkReport> {
        let (peers, view) = (self.peers(), self.view());
        let (takers, far_enough) = match self.linked(Role::Depot) {
            depots if depots.is_empty() => (peers.clone(), Whereabouts::WithVan),
            depots => (depots, Whereabouts::AtDepot),
        };
        let commits = match view.own.len() {
            0 => BTreeMap::new(),
            _ => self.work(move |node| node.own_commits_short_of(far_enough)).await?,
        };
        let fastest = takers.iter().map(|peer| peer.caller.flow().sent_rate).max().unwrap_or(0);
        let sending =
            Remaining { edits: 0, bytes: upload.bytes_left(commits, takers), bytes_a_second: fastest };

        let (done, wanted) = self.swarm.progress();
        let arriving = self.follower().unapplied();
        let in_hand = arriving.back().map_or(view.commits, |step| step.claim.commits);
        let heard =
            peers.iter().filter(|peer| peer.state().news_heard > 0).map(|peer| peer.state().commits());
        let is_known = done < wanted || heard.max().is_some_and(|longest| longest <= in_hand);
        let receiving = Remaining {
            edits: arriving.iter().fold(0, |sum, step| sum.saturating_add(step.claim.edits)),
            bytes: is_known.then(|| wanted.saturating_sub(done)),
            bytes_a_second: peers.iter().map(|peer| peer.caller.flow().received_rate).sum(),
        };
        let peers = peers.iter().map(|peer| peer.name().to_owned()).sorted().dedup().collect();
        let commits_after = arriving.back().map(|step| step.claim.commits);
        Ok(LinkReport {
            peers,
            sending,
            receiving,
            commits_after,
            delays: [unreached, self.delays()].concat(),
        })
    }

    fn own_commits_short_of(&self, goal: Whereabouts) -> Result<BTreeMap<CommitId, Option<u64>>> {
        let session = self.replica.session()?;
        let commits = OwnWork::read(&self.replica, &session)?.commits.into_iter();
        let sized = |(id, _)| Ok((id, PACKED.get(&session, &id)?.map(|packed| packed.parcel.bytes)));
        commits.filter(|(_, (place, _))| *place < goal).map(sized).collect()
    }
}

impl Upload {
    fn bytes_left(
        &mut self,
        commits: BTreeMap<CommitId, Option<u64>>,
        takers: Vec<Arc<Peer>>,
    ) -> Option<u64> {
        let links = Vec::from_iter(takers.into_iter().map(|peer| (peer.clone(), peer.caller.traffic().sent)));
        let before = |peer| self.links.iter().find(|(old, _)| Arc::ptr_eq(old, peer)).map_or(0, |it| it.1);
        let newly_sent = links.iter().map(|(peer, sent)| sent - before(peer)).max().unwrap_or(0);
        let arrived = self.commits.iter().filter(|(id, _)| !commits.contains_key(id));
        let arrived: u64 = arrived.filter_map(|(_, bytes)| *bytes).sum();
        let known: u64 = commits.values().flatten().sum();
        let sent = (self.sent + newly_sent).saturating_sub(arrived).min(known);
        let is_known = commits.values().all(Option::is_some);
        *self = Upload { commits, sent, links };
        is_known.then_some(known - sent)
    }
}
