//! The one place where a node's role is decided.
//!
//! [`Van`] and [`Depot`] are the node together with the state that only that role has. Code that both roles run
//! takes a [`Node`], and hands over to one of them where they differ.

use std::ops::Deref;
use std::sync::Arc;

use larch_trust::Role;

use crate::sync::Node;
use crate::sync::depot::{Depot, DepotState};
use crate::sync::link::peer::Peer;
use crate::sync::van::{Van, VanState};
use crate::{Replica, Result};

pub enum RoleState {
    Van(Arc<VanState>),
    Depot(Arc<DepotState>),
}

pub enum Acting {
    Van(Van),
    Depot(Depot),
}

/// The roles at the two ends of a link, this end first.
pub enum Tie {
    VanToDepot(Van),
    VanToVan(Van),
    DepotToVan(Depot),
    DepotToDepot(Depot),
}

/// A node, with some state that is private to the folder which defines `S`.
pub struct NodeWith<S> {
    node: Node,
    pub(super) state: Arc<S>,
}

impl RoleState {
    pub fn of(replica: &Replica) -> Result<RoleState> {
        Ok(match replica.role() {
            Role::Van => RoleState::Van(Arc::new(VanState::read(replica)?)),
            Role::Depot => RoleState::Depot(Arc::new(DepotState::new())),
        })
    }
}

impl Node {
    pub(super) fn with<S>(&self, state: Arc<S>) -> NodeWith<S> {
        NodeWith { node: self.clone(), state }
    }

    pub(crate) fn acting(&self) -> Acting {
        match &self.role {
            RoleState::Van(state) => Acting::Van(self.with(state.clone())),
            RoleState::Depot(state) => Acting::Depot(self.with(state.clone())),
        }
    }

    pub(super) fn tie_to(&self, peer: &Peer) -> Tie {
        match (self.acting(), peer.certificate.role()) {
            (Acting::Van(van), Role::Depot) => Tie::VanToDepot(van),
            (Acting::Van(van), Role::Van) => Tie::VanToVan(van),
            (Acting::Depot(depot), Role::Van) => Tie::DepotToVan(depot),
            (Acting::Depot(depot), Role::Depot) => Tie::DepotToDepot(depot),
        }
    }
}

impl<S: Send + Sync + 'static> NodeWith<S> {
    /// [`Node::work`], for a job that needs the state too.
    pub(super) async fn work<T: Send + 'static>(&self, job: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let state = self.state.clone();
        self.node.work(move |node| job(&node.with(state))).await
    }

    /// The same for [`Node::look_up`].
    pub(super) async fn look_up<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let state = self.state.clone();
        self.node.look_up(move |node| job(&node.with(state))).await
    }

    /// The same for [`Node::write`].
    pub(super) async fn write<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let state = self.state.clone();
        self.node.write(move |node| job(&node.with(state))).await
    }
}

impl<S> Deref for NodeWith<S> {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}
