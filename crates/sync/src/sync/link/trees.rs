//! Fetching whole trees from a peer.

use larch_history::Version;
use larch_net::Caller;
use larch_store::Session;
use larch_transfer::fetch_tree;
use larch_tree::{Hash, Tree};
use tokio::task::JoinHandle;

use crate::Result;
use crate::sync::link::peer::Peer;
use crate::sync::{Event, Node};

/// A fetch ends with its caller, unless its link was cut. It then has to store what had arrived.
struct Fetching<T>(JoinHandle<T>, Caller);

impl<T> Drop for Fetching<T> {
    fn drop(&mut self) {
        if !self.1.is_closed() {
            self.0.abort();
        }
    }
}

impl Node {
    /// Fetches a tree, and adds the session that keeps it to `sessions`.
    pub(in crate::sync) async fn fetch_tree(
        &self,
        peer: &Peer,
        wanted: Hash,
        have: Tree,
        sessions: &mut Vec<Session>,
    ) -> Result<Tree> {
        let (node, caller) = (self.clone(), peer.caller.clone());
        let kept = (sessions.clone(), self.tree_fetches.clone().read_owned().await);
        let task = tokio::spawn(async move {
            let (_kept, progress) = (kept, |done, total| node.report(Event::Copying { done, total }));
            fetch_tree(node.replica.store(), &caller, wanted, have, node.replica.now(), &progress).await
        });
        let (session, tree) = match (&mut Fetching(task, peer.caller.clone()).0).await {
            Ok(fetched) => fetched?,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        };
        sessions.push(session);
        Ok(tree)
    }

    pub(in crate::sync) async fn fetch_version(
        &self,
        peer: &Peer,
        roots: [Hash; 3],
        have: Version,
        sessions: &mut Vec<Session>,
    ) -> Result<Version> {
        let mut version = have;
        // The contents may take hours, and the peer keeps the other trees for less than that.
        for (tree, wanted) in version.trees_mut().into_iter().zip(roots).rev() {
            *tree = self.fetch_tree(peer, wanted, *tree, sessions).await?;
        }
        Ok(version)
    }

    /// Waits until the fetches that a cut has ended have stored their places.
    pub(in crate::sync) async fn put_trees_away(&self) {
        drop(self.tree_fetches.write().await);
    }
}
