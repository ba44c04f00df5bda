//! Doing what other processes ask of a van's or a depot's links: pause, keep to a rate, and answer those who wait.

use std::sync::Arc;

use super::Node;
use super::message::{Notice, Request, Settled, ask, tell};
use super::peer::Peer;
use super::view::View;
use crate::{Error, MainlineId, Refusal, Result};

impl Node {
    pub(super) fn apply_link_settings(&self, peer: &Peer) {
        let view = self.view();
        peer.caller.limit_rate(view.links.rate.bytes_a_second());
        if view.links.is_paused {
            tell(&peer.caller, &Notice::Paused);
            peer.caller.close_because(&Error::Paused.to_string());
        }
    }

    pub(super) async fn until_resumed(&self) {
        self.until(None, |view| (!view.links.is_paused).then_some(())).await
    }

    /// Saves are otherwise sealed only about once a minute.
    pub(super) async fn seal_for_waiters(&self) -> Result<()> {
        let mut done = self.view().tickets.seals;
        loop {
            let asked =
                |view: &View| Some(view.tickets.seals).filter(|&seals| seals != done && self.may_seal());
            done = self.until(None, asked).await;
            self.write(|node| node.update_branch(true)).await?;
        }
    }

    /// Asks how long mainline is now. That hurries a depot's merging, so a van first takes all that it knows of.
    pub(super) async fn confirm_for_waiters(&self) -> Result<()> {
        let (ticket, peer) = self
            .until(None, |view| {
                let has_work = view.has_saves() || view.inbox_of(self.replica.name()).next().is_some();
                if view.tickets.asked == view.tickets.answered || has_work {
                    return None;
                }
                let upstream = self.upstream().into_iter().filter(|peer| !peer.caller.is_closed());
                let peer = upstream.max_by_key(|peer| (peer.is_depot(), peer.state().commits()))?;
                has_all_of(&peer, view).then_some((view.tickets.asked, peer))
            })
            .await;
        let answer = async {
            let Settled { news_sent } = ask::<Result<_, Refusal>>(&peer.caller, &Request::Settle).await??;
            peer.until(|| (peer.state().news_heard >= news_sent).then_some(())).await;
            let (mainline, commits) = {
                let state = peer.state();
                (state.mainline(), state.commits())
            };
            let has_passed = |view: &View| view.commits > commits && has_passed_through(view, mainline);
            self.until(Some(&peer), |view| (has_passed(view) || has_all_of(&peer, view)).then_some(())).await;
            Ok::<_, Error>(commits)
        };
        let is_open_depot = |it: &Arc<Peer>| it.is_depot() && !it.caller.is_closed();
        // A neighbour may never answer, so it gives way to a depot.
        let depot_in_reach = self.until(None, |_| self.upstream().iter().any(is_open_depot).then_some(()));
        let commits = tokio::select! { biased;
            () = peer.caller.closed() => return Ok(()),
            commits = answer => commits?,
            () = depot_in_reach, if !peer.is_depot() => return Ok(()),
        };
        self.write(move |node| {
            node.replica.update_tickets(|it| (it.answered, it.commits) = (ticket, commits))
        })
        .await
        .map(drop)
    }
}

/// Whether this van has the peer's mainline, and the peer knows of no longer one.
fn has_all_of(peer: &Peer, view: &View) -> bool {
    let state = peer.state();
    let has_mainline = has_passed_through(view, state.mainline());
    let has_more_coming =
        state.is_behind || state.coming.iter().any(|step| step.claim.commits > view.commits);
    state.news_heard > 0 && has_mainline && !has_more_coming
}

/// A longer mainline is not enough: after a split it may lack the other's commits.
fn has_passed_through(view: &View, mainline: MainlineId) -> bool {
    view.mainline == mainline || view.reached.contains(&mainline) && !view.has_fork
}

pub fn peer_is_paused() -> Error {
    Error::Peer("the peer's links are paused until it is told to resume".into())
}
