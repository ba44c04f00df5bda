//! Fetching the commits that a peer has and this replica lacks.

use std::collections::BTreeSet;
use std::convert::Infallible;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use larch_core::replica::commits::{Admission, Gate};
use larch_history::{Commit, CommitId, MainlineId};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tracing_mutex::parkinglot::Mutex;

use crate::sync::Node;
use crate::sync::commits::runs::Fetched;
use crate::sync::commits::wanted::{ALONE_AT_ONCE, Pull};
use crate::sync::link::peer::{Peer, PeerState};
use crate::sync::node::{FIRST_RETRY, LAST_RETRY};
use crate::sync::role::Tie;
use crate::tables::COMMITS;
use crate::{Error, Result};

const LOOK_FOR_ACCEPTED_EVERY: std::time::Duration = std::time::Duration::from_secs(3);
const LOOK_FOR_ARRIVAL_EVERY: std::time::Duration = std::time::Duration::from_secs(10);

/// Pulls that have failed. They have places of their own, so that they keep none from other commits.
struct Retries {
    commits: Mutex<BTreeSet<CommitId>>,
    places: Semaphore,
}

impl Node {
    pub(in crate::sync) async fn keep_pulling(&self, peer: &Peer) -> Infallible {
        let retries = Retries { commits: Mutex::default(), places: Semaphore::new(ALONE_AT_ONCE) };
        let mut pulls = FuturesUnordered::new();
        loop {
            let next = peer.until(|| {
                let state = &mut *peer.state();
                state.wanted.take_next(&mut state.pulling)
            });
            tokio::select! { biased;
                Some(()) = pulls.next() => {}
                pull = next => pulls.push(match pull {
                    Pull::Run(commits) => self.pull_in_runs(peer, commits).boxed(),
                    Pull::Alone(id) => self.pull(peer, id, &retries).boxed(),
                }),
            }
        }
    }

    /// Whatever a run does not bring is then pulled alone, which reports why and tries again.
    async fn pull_in_runs(&self, peer: &Peer, mut left: Vec<CommitId>) {
        let end = |here: &[CommitId], alone: &[CommitId]| {
            self.update_peer(peer, |state| {
                state.wanted.add_alone(alone);
                here.iter().for_each(|&id| state.note_pulled(id, peer.is_depot()));
                here.iter().chain(alone).for_each(|&id| state.wanted.end_pull(id, &mut state.pulling));
            })
        };
        while !left.is_empty() {
            // Every other depot offers them too, and each waits for the first.
            let view = self.view();
            let here = Vec::from_iter(left.extract_if(.., |id| view.inbox.contains_key(id)));
            drop(view);
            if !here.is_empty() {
                end(&here, &[]);
                continue;
            }
            drop(self.until_inbox_has_room(peer).await);
            let claim = self.claim(peer, &mut left).await;
            let fetched = tokio::select! { biased;
                fetched = self.fetch_run(peer, &claim.commits) => fetched,
                here = self.until_here(&claim.commits) => here.map(|()| Fetched::default()),
            };
            let Fetched { alone, later } = fetched.unwrap_or_else(|error| {
                tracing::debug!(%error, peer = peer.name(), "a run has failed, so its commits are fetched alone");
                Fetched { alone: claim.commits.clone(), later: Vec::new() }
            });
            let here = claim.commits.iter().copied().filter(|id| !alone.contains(id) && !later.contains(id));
            end(&Vec::from_iter(here), &alone);
            left.extend(later);
            left.sort();
        }
    }

    async fn pull(&self, peer: &Peer, id: CommitId, retries: &Retries) {
        let (mut pause, mut is_here, mut place) = (FIRST_RETRY, true, None);
        while let Err(error) = self.claim_and_fetch(peer, id).await {
            match error {
                Error::MissingChange(_) => peer.state().unpulled.remove(&id),
                _ => peer.state().unpulled.insert(id),
            };
            // The peer may have undone the merge that it offered.
            if matches!(error, Error::MissingChange(_)) && !peer.state().has_planned(id) {
                tracing::debug!(?id, peer = peer.name(), "a commit is no longer on offer");
                self.sight_withdrawal(peer, id);
                is_here = false;
                break;
            }
            self.report_failure("fetching a commit", &error);
            if error.is_own_fault() {
                self.update_peer(peer, |state| state.conduct.note_own_failure_to_store());
            }
            let is_final = matches!(error, Error::Refused(_) | Error::MissingChange(_));
            let error = match error {
                Error::MissingChange(_) => Error::Peer(format!(
                    "{} no longer has commit {}, which it had merged",
                    peer.name(),
                    id.short()
                )),
                error => error,
            };
            // A van that carried a revoked van's commit, or one that does not fit, has done nothing wrong itself.
            // But whoever runs a sync here must hear that this disk lacks room.
            let is_too_large = peer.state().too_large.remove(&id) && !self.is_brief;
            if !is_too_large && !peer.state().withheld.contains_key(&id) {
                self.update_peer(peer, |state| state.failure = Some(error.into()));
            }
            if is_final || self.is_brief {
                is_here = false;
                break;
            }
            // Nothing waits for a commit that has failed once, since it may go on failing for hours.
            self.update_peer(peer, |state| state.pulling.remove(&id));
            if place.take().is_none() && !retries.commits.lock().insert(id) {
                return;
            }
            sleep(pause).await;
            place = retries.places.acquire().await.ok();
            pause = LAST_RETRY.min(pause * 2);
        }
        if place.is_some() {
            retries.commits.lock().remove(&id);
        }
        self.update_peer(peer, |state| {
            if is_here {
                state.note_pulled(id, peer.is_depot());
            }
            state.wanted.end_pull(id, &mut state.pulling);
        });
    }

    async fn claim_and_fetch(&self, peer: &Peer, id: CommitId) -> Result<()> {
        if self.view().inbox.contains_key(&id) {
            return Ok(());
        }
        let _claim = self.claim(peer, &mut vec![id]).await;
        let fetch = self.fetch_claimed(peer, id);
        if !matches!(self.tie_to(peer), Tie::DepotToDepot(_)) || self.view().inbox.contains_key(&id) {
            return fetch.await;
        }
        peer.lanes
            .admit(peer.caller.round_trip(), (&self.coders, || self.is_intended(id)), Box::pin(fetch))
            .await
    }

    async fn fetch_claimed(&self, peer: &Peer, id: CommitId) -> Result<()> {
        // Every other depot offers the commit too, and each has waited for the first.
        if self.view().inbox.contains_key(&id) {
            return Ok(());
        }
        let (is_sought, mainline) = (self.is_sought(id), self.view().mainline);
        if !self.at_gate(move |gate| gate.hear_of(id, is_sought)).await? {
            return self.refresh().await;
        }
        tracing::debug!(?id, peer = peer.name(), "a commit is fetched");
        let commits = [id];
        tokio::select! { biased;
            fetched = self.fetch_in_any_form(peer, id, None) => fetched,
            here = self.until_here(&commits) => here,
            // A depot keeps every commit, and has too many fetches to wake each at every change.
            needless = self.until_needless(id, mainline), if !self.replica.duties().merges => needless,
        }
    }

    /// Ready some time after a bundle or another peer has brought the commits.
    async fn until_here(&self, commits: &[CommitId]) -> Result<()> {
        loop {
            sleep(LOOK_FOR_ARRIVAL_EVERY).await;
            let all = commits.to_vec();
            let looking = self.look_up(move |node| {
                let session = node.replica.session()?;
                all.iter().try_fold(true, |so_far, id| Ok::<_, Error>(so_far && COMMITS.has(&session, id)?))
            });
            if looking.await? {
                // This very fetch may have stored them, and be about to end.
                sleep(LOOK_FOR_ARRIVAL_EVERY).await;
                if self.needed_among(commits).await?.is_empty() {
                    tracing::debug!(?commits, "commits have come another way, so their fetch is given up");
                    return Ok(());
                }
            }
        }
    }

    /// Those to ask for. Any that is here already is put where it belongs.
    pub(super) async fn needed_among(&self, commits: &[CommitId]) -> Result<Vec<CommitId>> {
        let all = Vec::from_iter(commits.iter().map(|&id| (id, self.is_sought(id))));
        self.at_gate(move |gate| {
            let needed =
                all.into_iter().map(|(id, is_sought)| Ok(gate.hear_of(id, is_sought)?.then_some(id)));
            needed.filter_map(Result::transpose).collect()
        })
        .await
    }

    /// Ready once a mainline after `judged` has brought the commit's edits, so that there is nothing left to carry.
    async fn until_needless(&self, id: CommitId, mut judged: MainlineId) -> Result<()> {
        loop {
            judged = self.until(None, |view| (view.mainline != judged).then_some(view.mainline)).await;
            let is_sought = self.is_sought(id);
            if self.at_gate(move |gate| gate.is_needless(id, is_sought)).await? {
                tracing::debug!(?id, "a commit has merged, so its fetch is given up");
                return Ok(());
            }
        }
    }

    /// Whether to go on and fetch the commit's change.
    pub(in crate::sync) async fn admit_from(&self, peer: &Peer, commit: &Commit) -> Result<bool> {
        let (id, author, commit) = (commit.id(), commit.certificate.clone(), commit.clone());
        let is_sought = self.is_sought(id);
        match self.at_gate(move |gate| gate.admit(id, &commit, is_sought)).await? {
            Admission::Take(_) => Ok(true),
            Admission::Skip => Ok(false),
            Admission::Refuse(bar) => {
                self.update_peer(peer, |state| state.withheld.insert(id, author));
                Err(bar.into())
            }
        }
    }

    async fn at_gate<T: Send + 'static>(
        &self,
        ask: impl FnOnce(Gate) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.look_up(move |node| ask(Gate::open(&node.replica, &node.replica.session()?)?)).await
    }

    /// A peer offers a commit only once, so a barred one that was turned away is asked for again when it has been
    /// accepted or adopted, or its author is back in.
    pub(in crate::sync) async fn pull_once_accepted(&self, peer: &Peer) -> Result<()> {
        let withheld = peer.until(|| Some(peer.state().withheld.clone()).filter(|it| !it.is_empty())).await;
        sleep(LOOK_FOR_ACCEPTED_EVERY).await;
        for (id, author) in withheld {
            if !self.at_gate(move |gate| gate.bars(id, &author)).await? {
                self.update_peer(peer, |state| state.withheld.remove(&id).map(|_| state.wanted.add([&id])));
            }
        }
        Ok(())
    }
}

impl PeerState {
    fn note_pulled(&mut self, id: CommitId, is_from_a_depot: bool) {
        self.unpulled.remove(&id);
        self.taken.extend((!is_from_a_depot).then_some(id));
    }
}
