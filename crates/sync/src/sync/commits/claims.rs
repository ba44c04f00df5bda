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
    /// If a second source is slow too, the whole fleet is busy, and a third would only add to that.
    is_second: bool,
    /// Every other depot offers the commit too, so there are too many waiting to wake them at each change.
    ended: Arc<Notify>,
}

impl Node {
    /// Claims those of `commits` that no other peer is supplying, and takes them out. If there are none it waits until
    /// some source ends or stalls. A van is not waited for for ever: its commits are then fetched twice.
    pub(in crate::sync) async fn claim(&self, peer: &Peer, commits: &mut Vec<CommitId>) -> Claim<'_> {
        let (started, mut stalled) = (Instant::now(), None);
        let mut claim = Claim { node: self, commits: Vec::new(), caller: peer.caller.clone() };
        loop {
            let source = {
                let (mut claims, ended) = (self.claims.lock(), Arc::<Notify>::default());
                claim.commits.extend(commits.extract_if(.., |id| {
                    let first = claims.get(id);
                    let (caller, is_second) = (peer.caller.clone(), first.is_some());
                    match first {
                        Some(it) if it.is_second || stalled.as_ref() != Some(&it.caller) => {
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
                has_stalled = self.has_stalled(&source) => has_stalled.then(|| source.caller.clone()),
            };
        }
    }

    /// Whether the source owes answers and its link stays idle, or it is a depot that has been passed over.
    async fn has_stalled(&self, Source { caller, is_second, .. }: &Source) -> bool {
        let (mut pulse, mut patience) = (Pulse::of(caller), Patience::new(Awaited::Commit, Instant::now()));
        let is_passed_over = |depot: &Arc<Peer>| depot.caller == *caller && !depot.state().counts();
        while !patience.has_run_out() {
            if !is_second && self.linked(Role::Depot).iter().any(is_passed_over) {
                return true;
            }
            if pulse.beat().await {
                return false;
            }
            patience.note(Instant::now(), Sign::Idle);
        }
        caller.longest_wait() >= Awaited::Commit.limit()
    }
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
