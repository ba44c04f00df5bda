//! Fetching each commit from one peer only, unless that one stalls.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use larch_net::Caller;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::history::CommitId;
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::Pulse;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// The peer that a commit is being fetched from.
#[derive(Clone)]
pub struct Source {
    caller: Caller,
    is_depot: bool,
    /// If a second source is slow too, the whole fleet is busy, and a third would only add to that.
    is_second: bool,
    /// Every other depot offers the commit too, so there are too many waiting to wake them at each change.
    ended: Arc<Notify>,
}

impl Node {
    /// Waits while another peer is supplying the commit, but not for ever if that is a van.
    pub(in crate::sync) async fn claim(&self, peer: &Peer, id: CommitId) -> Option<Claim<'_>> {
        let (started, mut stalled) = (Instant::now(), None);
        loop {
            let source = {
                let mut claims = self.claims.lock();
                match claims.get(&id) {
                    Some(source) if source.is_second || stalled.as_ref() != Some(&source.caller) => {
                        source.clone()
                    }
                    first => {
                        let (caller, is_second) = (peer.caller.clone(), first.is_some());
                        if is_second {
                            tracing::debug!(?id, "a commit's source has stalled, so another is asked");
                        }
                        let ended = first.map(|it| it.ended.clone()).unwrap_or_default();
                        let is_depot = peer.is_depot();
                        claims.insert(id, Source { caller: caller.clone(), is_depot, is_second, ended });
                        return Some(Claim { node: self, id, caller });
                    }
                }
            };
            if !source.is_depot && started.elapsed() >= Awaited::Van.limit() {
                return None;
            }
            let ended = source.ended.notified();
            if !self.claims.lock().get(&id).is_some_and(|now| Arc::ptr_eq(&now.ended, &source.ended)) {
                stalled = None;
                continue;
            }
            stalled = tokio::select! { biased;
                () = ended => None,
                has_stalled = has_stalled(&source.caller) => has_stalled.then(|| source.caller.clone()),
            };
        }
    }
}

/// Whether the peer owes answers, and its link stays idle.
async fn has_stalled(caller: &Caller) -> bool {
    let (mut pulse, mut patience) = (Pulse::of(caller), Patience::new(Awaited::Commit, Instant::now()));
    while !patience.has_run_out() {
        if pulse.beat().await {
            return false;
        }
        patience.note(Instant::now(), Sign::Idle);
    }
    caller.longest_wait() >= Awaited::Commit.limit()
}

pub struct Claim<'a> {
    node: &'a Node,
    id: CommitId,
    caller: Caller,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut claims = self.node.claims.lock();
        if let Entry::Occupied(source) = claims.entry(self.id)
            && source.get().caller == self.caller
        {
            source.remove().ended.notify_waiters();
        }
        drop(claims);
        self.node.wake();
    }
}
