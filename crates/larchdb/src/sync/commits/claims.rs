//! Fetching each commit from one peer only, unless that one stalls.

use larch_net::Caller;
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
                        claims.insert(
                            id,
                            Source { caller: caller.clone(), is_depot: peer.is_depot(), is_second },
                        );
                        return Some(Claim { node: self, id, caller });
                    }
                }
            };
            if !source.is_depot && started.elapsed() >= Awaited::Van.limit() {
                return None;
            }
            let is_free = |_: &_| (!self.claims.lock().contains_key(&id)).then_some(());
            stalled = tokio::select! { biased;
                () = self.until(None, is_free) => None,
                has_stalled = has_stalled(&source.caller) => has_stalled.then_some(source.caller),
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
        if claims.get(&self.id).is_some_and(|source| source.caller == self.caller) {
            claims.remove(&self.id);
        }
        drop(claims);
        self.node.wake();
    }
}
