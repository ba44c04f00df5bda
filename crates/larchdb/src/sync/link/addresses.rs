//! How a van learns where the other depots are.
//!
//! A depot tells other depots its own address, and tells its vans the addresses of the depots that it is linked to.
//! An address is only a hint: whoever answers there must still prove that it is a depot.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use larch_trust::PublicKey;

use crate::Result;
use crate::replica::{KnownDepots, is_address};
use crate::sync::Node;
use crate::sync::link::peer::{Peer, Told};
use crate::sync::view::View;

/// Addresses by the names of their depots.
pub type Addresses = BTreeMap<String, String>;

impl Node {
    pub(in crate::sync) fn untold_addresses(&self, peer: &Peer, view: &View, told: &mut Told) -> Addresses {
        if !self.replica.is_depot() {
            return Addresses::new();
        }
        let listening = self.listening.get().map(SocketAddr::to_string);
        let own = listening.map(|address| view.links.public_address.clone().unwrap_or(address));
        let mut all = if peer.is_depot() { Addresses::new() } else { self.depot_addresses.lock().clone() };
        all.extend(own.map(|address| (self.replica.name().into(), address)));
        all.retain(|name, address| {
            told.addresses.insert(name.clone(), address.clone()).as_ref() != Some(address)
        });
        all
    }

    pub(in crate::sync) async fn hear_addresses(&self, peer: &Peer, addresses: Addresses) {
        if addresses.is_empty() {
            return;
        }
        let roster = self.view().roster.clone();
        let heard = addresses.into_iter().filter_map(|(name, address)| {
            let is_believed = peer.is_depot() && roster.depots().any(|depot| depot.name() == name);
            Some((name, as_seen_from_here(address, peer.caller.peer_ip()).filter(|_| is_believed)?))
        });
        let heard = Addresses::from_iter(heard);
        if self.replica.is_depot() {
            self.depot_addresses.lock().extend(heard.into_iter().filter(|(name, _)| name == peer.name()));
            self.peers().iter().for_each(|peer| peer.changed.notify_waiters());
        } else if heard.iter().any(|(name, address)| self.view().depots.told.get(name) != Some(address)) {
            self.note_depots(|known| known.told.extend(heard)).await;
        }
    }

    /// Notes whose an address is that the operator gave, so that it is known for a depot's while that is down.
    pub(in crate::sync) async fn note_reached(&self, address: String, key: &PublicKey) {
        let depot = self.depot_with(key);
        if !self.replica.is_depot() && self.view().depots.at(&address) != depot.as_deref() {
            self.note_depots(move |known| {
                known.given.retain(|_, given| *given != address);
                known.given.extend(depot.map(|name| (name, address)));
            })
            .await;
        }
    }

    pub(in crate::sync) fn depot_with(&self, key: &PublicKey) -> Option<String> {
        self.view().roster.depots().find(|depot| depot.key() == *key).map(|depot| depot.name().into())
    }

    /// A failure here, as on a full disk, must not end the link.
    async fn note_depots(&self, update: impl FnOnce(&mut KnownDepots) + Send + 'static) {
        let noted: Result<()> = self.write(|node| node.replica.update_known_depots(update)).await;
        if let Err(error) = noted {
            tracing::debug!(%error, "cannot note where the depots are");
        }
    }

    /// Where to fail over from `own`, if that is the only depot's address among all that the operator gave.
    /// Each van has an order of its own, so that a lost depot's vans spread over the others.
    pub(in crate::sync) fn learned_alternatives(&self, own: &str, all_given: &[String]) -> Vec<String> {
        let view = self.view();
        let has_others = all_given.iter().any(|other| other != own && view.depots.at(other).is_some());
        let Some(own_name) = view.depots.at(own).filter(|_| !has_others) else { return Vec::new() };
        let is_member = |name: &str| view.roster.depots().any(|depot| depot.name() == name);
        let mut others =
            Vec::from_iter(view.depots.told.iter().filter(|(it, _)| *it != own_name && is_member(it)));
        others.sort_by_cached_key(|(name, _)| crate::encoding::digest("order", &(self.replica.name(), name)));
        others.into_iter().map(|(_, address)| address.clone()).collect()
    }
}

/// A depot that listens on every interface is where its link comes from. Loopback means nothing on another host.
fn as_seen_from_here(address: String, teller: Option<IpAddr>) -> Option<String> {
    match address.parse::<SocketAddr>() {
        Ok(any) if any.ip().is_unspecified() => Some(SocketAddr::new(teller?, any.port()).to_string()),
        Ok(local) if local.ip().is_loopback() && !teller?.is_loopback() => None,
        _ => is_address(&address).then_some(address),
    }
}

#[cfg(test)]
mod tests {
    use super::as_seen_from_here;

    #[test]
    fn an_address_is_completed_or_dropped_by_where_it_came_from() {
        let seen = |address: &str, teller: &str| as_seen_from_here(address.into(), teller.parse().ok());
        assert_eq!(seen("0.0.0.0:7400", "192.0.2.7").unwrap(), "192.0.2.7:7400");
        assert_eq!(seen("[::]:7400", "2001:db8::7").unwrap(), "[2001:db8::7]:7400");
        assert_eq!(seen("depot.example:7400", "192.0.2.7").unwrap(), "depot.example:7400");
        assert_eq!(seen("127.0.0.1:7400", "127.0.0.1").unwrap(), "127.0.0.1:7400");
        for useless in ["127.0.0.1:7400", "a:1,b:2", "depot", "depot:0", "\u{1b}[2J:1"] {
            assert_eq!(seen(useless, "192.0.2.7"), None, "{useless}");
        }
    }
}
