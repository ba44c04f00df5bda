//! The addresses behind one `--peer` or one neighbour, and why they cannot be reached.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use larch_core::replica::SilentAddresses;
use larch_net::{Dialler, Link};
use larch_trust::SecretKey;
use tracing_mutex::parkinglot::Mutex;

use crate::sync::link::dialling::Alternatives;
use crate::sync::link::peer::Peer;
use crate::sync::{Event, Node};
use crate::{Error, Result};

/// Why the last try of each name and turn failed, since its route last had a link.
type Reasons = Mutex<BTreeMap<Address, String>>;

/// What all of a server's routes share.
#[derive(Clone)]
pub(super) struct Routes {
    node: Node,
    key: SecretKey,
    reasons: Arc<Mutex<Vec<Weak<Reasons>>>>,
}

/// One `--peer`, or one neighbour.
struct Route {
    shared: Routes,
    given: Vec<String>,
    /// The names in all of the server's `--peer` options.
    all_given: Vec<String>,
    diallers: Mutex<BTreeMap<String, Arc<Dialler>>>,
    reasons: Arc<Reasons>,
}

/// A name and a turn. Each address of a name is an alternative of its own, since they may lead to different peers.
type Address = (String, usize);

impl Routes {
    pub fn new(node: Node, key: SecretKey) -> Routes {
        Routes { node, key, reasons: Arc::default() }
    }

    /// A sentence for each address that has failed, of the routes that have no link.
    pub fn delays(&self) -> Vec<String> {
        let routes = Vec::from_iter(self.reasons.lock().iter().filter_map(Weak::upgrade));
        routes.iter().flat_map(|reasons| reasons.lock().clone().into_values()).unique().collect()
    }

    /// Stays linked to one of the `given` names or, if they are depots', of the depots that it learns of.
    pub async fn keep_linked(self, given: Vec<String>, all_given: Vec<String>) -> Infallible {
        let (reasons, diallers) = (self.add_route(), Mutex::default());
        let route = Route { shared: self, given, all_given, diallers, reasons };
        route.shared.node.keep_linked_among(&route).await
    }

    fn add_route(&self) -> Arc<Reasons> {
        let (mut all, reasons) = (self.reasons.lock(), Arc::default());
        all.retain(|route| route.strong_count() > 0);
        all.push(Arc::downgrade(&reasons));
        reasons
    }
}

impl Alternatives for Route {
    type Address = Address;

    /// Every name has its first turn before any has a second.
    fn list(&self) -> Vec<Address> {
        let names = self.shared.node.in_order_of_preference(&self.given, &self.all_given);
        let mut diallers = self.diallers.lock();
        diallers.retain(|name, _| names.contains(name));
        let turns = |name: String| {
            let dialler = diallers.entry(name.clone()).or_insert_with(|| Dialler::new(&name).into());
            (0..dialler.turns()).map(move |turn| (name.clone(), turn))
        };
        names.into_iter().flat_map(turns).sorted_by_key(|(_, turn)| *turn).collect()
    }

    async fn dial(&self, (name, turn): Address) -> Result<Link> {
        let dialler = self.diallers.lock().get(&name).cloned().ok_or(larch_net::Error::NoOtherAddress)?;
        Ok(dialler.dial(turn, &self.shared.key).await?)
    }

    fn prefers_a_depot_to(&self, (name, _): &Address) -> bool {
        let known = &self.shared.node.view().depots;
        self.given.first() != Some(name) && self.given.iter().any(|it| known.at(it).is_some())
    }

    async fn accept(&self, (name, _): &Address, peer: &Peer) -> Result<()> {
        if self.given.contains(name) {
            self.shared.node.note_reached(name.clone(), peer.certificate.key()).await;
        } else if !peer.is_depot() {
            return Err(Error::Invalid("this is no longer a depot's address".into()));
        }
        Ok(())
    }

    fn note(&self, address: &Address, failure: Option<&Error>) {
        use larch_net::Error::{Lookup, NoOtherAddress, NotLarch, Unreachable};
        let reason = match failure {
            None => return self.reasons.lock().clear(),
            Some(Error::Net(NoOtherAddress)) => return drop(self.reasons.lock().remove(address)),
            Some(error @ Error::Net(Lookup { .. } | NotLarch { .. } | Unreachable { .. })) => {
                error.to_string()
            }
            Some(error) => format!("no link to {}: {error}", address.0),
        };
        let before = self.reasons.lock().insert(address.clone(), reason.clone());
        if before.as_ref() != Some(&reason) {
            self.shared.node.report(Event::Unreached { address: address.0.clone(), reason });
        }
    }

    fn silent(&self) -> BTreeSet<Address> {
        let stored = SilentAddresses::read(&self.shared.node.replica).unwrap_or_default();
        self.list().into_iter().filter(|(name, turn)| *turn == 0 && stored.contains(name)).collect()
    }

    async fn remember_silent(&self, silent: BTreeSet<Address>) {
        let firsts = self.list().into_iter().filter(|(_, turn)| *turn == 0);
        let dialled = Vec::from_iter(firsts.map(|it| (silent.contains(&it), it.0)));
        // A full disk must not end the link.
        let noted = self.shared.node.work(move |node| SilentAddresses::note(&node.replica, dialled)).await;
        _ = noted.inspect_err(|error| {
            self.shared.node.replica.carry_on_after("noting which depots answered", error)
        });
    }
}
