//! Fetching each commit from one peer only, unless that one stalls.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use larch_history::CommitId;
use larch_net::Caller;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Role;
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::Pulse;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// The peer that a commit is being fetched from.
#[derive(Clone)]
pub struct Source {
    caller: Caller,
    is_depot: bool,
    /// If a second source is merely slow too, the whole fleet is busy, and a third would only add to that.
    is_second: bool,
    /// Every other depot offers the commit too, so there are too many waiting to wake them at each change.
    ended: Arc<Notify>,
}

impl Node {
    /// Claims those of `commits` that no other peer is supplying, and takes them out. If there are none it waits until
    /// some source ends or stalls. A van is not waited for for ever: its commits are then fetched twice.
    pub(in crate::sync) async fn claim(&self, peer: &Peer, commits: &mut Vec<CommitId>) -> Claim<'_> {
        let (started, mut stalled) = (Instant::now(), None::<Stall>);
        let mut claim = Claim { node: self, commits: Vec::new(), caller: peer.caller.clone() };
        loop {
            let source = {
                let (mut claims, ended) = (self.claims.lock(), Arc::<Notify>::default());
                claim.commits.extend(commits.extract_if(.., |id| {
                    let first = claims.get(id);
                    let stall =
                        stalled.as_ref().filter(|stall| first.is_some_and(|it| it.caller == stall.of));
                    let (caller, is_second) =
                        (peer.caller.clone(), stall.is_some_and(|it| !it.is_passed_over));
                    match first {
                        Some(it) if stall.is_none() || is_second && it.is_second => {
                            return !it.is_depot && started.elapsed() >= Awaited::Van.limit();
                        }
                        Some(_) => tracing::debug!(?id, "a commit's source has stalled, so another is asked"),
                        None => {}
                    }
                    let ended = first.map_or(&ended, |it| &it.ended).clone();
                    claims.insert(*id, Source { caller, is_depot: peer.is_depot(), is_second, ended });
                    true
                }));
                match commits.first().filter(|_| claim.commits.is_empty()) {
                    Some(id) => claims[id].clone(),
                    None => return claim,
                }
            };
            let ended = source.ended.notified();
            if !self.claims.lock().get(&commits[0]).is_some_and(|now| Arc::ptr_eq(&now.ended, &source.ended))
            {
                stalled = None;
                continue;
            }
            stalled = tokio::select! { biased;
                () = ended => None,
                stall = self.stall_of(&source.caller, &peer.caller) => stall,
            };
        }
    }

    /// Looks for a while for a reason to ask `other` in place of `source`. A depot that is passed over keeps no claim
    /// against a sound peer, and takes none from it.
    async fn stall_of(&self, source: &Caller, other: &Caller) -> Option<Stall> {
        let (mut pulse, mut patience) = (Pulse::of(source), Patience::new(Awaited::Commit, Instant::now()));
        let passed_over = || {
            let depots = self.linked(Role::Depot);
            [source, other].map(|caller| depots.iter().any(|it| it.caller == *caller && !it.state().counts()))
        };
        loop {
            match passed_over() {
                [true, false] => return Some(Stall { of: source.clone(), is_passed_over: true }),
                [false, true] if patience.has_run_out() => return None,
                _ if patience.has_run_out() => {
                    let is_idle = source.longest_wait() >= Awaited::Commit.limit();
                    return is_idle.then(|| Stall { of: source.clone(), is_passed_over: false });
                }
                _ if pulse.beat().await => return None,
                _ => patience.note(Instant::now(), Sign::Idle),
            }
        }
    }
}

/// A source that owes answers while its link stays idle, or that is a depot which has been passed over.
struct Stall {
    of: Caller,
    is_passed_over: bool,
}

pub struct Claim<'a> {
    node: &'a Node,
    pub commits: Vec<CommitId>,
    caller: Caller,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut claims = self.node.claims.lock();
        for &id in &self.commits {
            if let Entry::Occupied(source) = claims.entry(id)
                && source.get().caller == self.caller
            {
                source.remove().ended.notify_waiters();
            }
        }
        drop(claims);
        self.node.wake();
    }
}
