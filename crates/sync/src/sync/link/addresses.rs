//! How a member learns where the other depots are.
//!
//! A depot tells other depots its own address, and tells its vans the addresses of the depots that it is linked to.
//! An address is only a hint: whoever answers there must still prove that it is a depot.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use itertools::Itertools;
use larch_core::replica::{KnownDepots, is_address};
use larch_trust::PublicKey;

use crate::sync::Node;
use crate::sync::depot::Depot;
use crate::sync::link::announce::Telling;
use crate::sync::link::peer::Peer;
use crate::{Replica, Result};

/// Of each family, a depot that listens on every interface names so many of its own addresses.
const MOST_OWN: usize = 2;

/// Depots' addresses by their [labels](KnownDepots::label).
pub type Addresses = BTreeMap<String, String>;

/// Where a server takes connections.
pub struct Listening {
    at: SocketAddr,
    /// The machine's addresses when it began.
    hosts: Vec<IpAddr>,
}

impl Listening {
    pub fn at(at: SocketAddr) -> Listening {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
        let usable = interfaces.filter(|it| it.is_oper_up() && !it.is_link_local());
        Listening { at, hosts: usable.map(|it| it.ip()).collect() }
    }

    /// The peer completes a wildcard with the address that it sees, which works behind NAT too. But that gives only the
    /// link's own family, on which this server may not listen, and which a van may not have.
    fn addresses_for(&self, peer: Option<IpAddr>) -> Vec<String> {
        let Some(peer) = peer.filter(|_| self.at.ip().is_unspecified()) else {
            return vec![self.at.to_string()];
        };
        let is_completed = completes(self.at, peer);
        let of_family = |is_ipv6: bool| {
            let is_needed = !is_completed || peer.is_ipv6() != is_ipv6;
            let hosts = self.hosts.iter().filter(move |host| is_needed && host.is_ipv6() == is_ipv6);
            hosts
                .filter(|&&host| completes(self.at, host) && host.is_loopback() == peer.is_loopback())
                .take(MOST_OWN)
        };
        let named =
            [false, true].into_iter().flat_map(of_family).map(|&host| SocketAddr::new(host, self.at.port()));
        is_completed.then_some(self.at).into_iter().chain(named).map(|it| it.to_string()).collect()
    }
}

/// Whether others could reach at `host` a server that listens on `wildcard`. One on `[::]` takes both families.
fn completes(wildcard: SocketAddr, host: IpAddr) -> bool {
    match host {
        IpAddr::V4(_) => true,
        IpAddr::V6(host) => wildcard.is_ipv6() && !host.is_unicast_link_local(),
    }
}

impl Depot {
    /// Tells the peer where this depot is, and `others`.
    pub(in crate::sync) fn tell_addresses(
        &self,
        Telling { peer, view, told, news }: &mut Telling,
        others: Addresses,
    ) {
        let own = match (self.listening.get(), &view.links.public_address) {
            (None, _) => Vec::new(),
            (Some(_), Some(public)) => vec![public.clone()],
            (Some(listening), None) => listening.addresses_for(peer.caller.peer_ip()),
        };
        let mut all = others;
        all.extend((0..).map(|number| KnownDepots::label(self.replica.name(), number)).zip(own));
        all.retain(|name, address| {
            told.addresses.insert(name.clone(), address.clone()).as_ref() != Some(address)
        });
        news.addresses = all;
    }
}

impl Node {
    pub(in crate::sync) async fn hear_addresses(&self, peer: &Peer, addresses: Addresses) {
        if addresses.is_empty() {
            return;
        }
        let roster = self.view().roster.clone();
        let heard = addresses.into_iter().filter_map(|(name, address)| {
            let is_believed =
                peer.is_depot() && roster.depots().any(|depot| depot.name() == KnownDepots::depot_of(&name));
            Some((name, as_seen_from_here(address, peer.caller.peer_ip()).filter(|_| is_believed)?))
        });
        let heard = Addresses::from_iter(heard);
        if self.replica.is_depot() {
            self.depot_addresses
                .lock()
                .extend(heard.into_iter().filter(|(label, _)| KnownDepots::depot_of(label) == peer.name()));
            self.peers().iter().for_each(|peer| peer.changed.notify_waiters());
        } else if heard.iter().any(|it| !self.view().depots.told(&roster).contains(&it)) {
            let hear =
                |known: &mut KnownDepots| heard.into_iter().for_each(|(label, at)| known.hear(label, at));
            self.note_depots(|replica| replica.update_known_depots(hear)).await;
        }
    }

    pub(in crate::sync) async fn note_reached(&self, address: String, key: PublicKey) {
        if !self.replica.is_depot() {
            self.note_depots(move |replica| replica.note_depot_at(&address, key)).await;
        }
    }

    /// A failure here, as on a full disk, must not end the link.
    async fn note_depots(&self, note: impl FnOnce(&Replica) -> Result<()> + Send + 'static) {
        if let Err(error) = self.write(|node| note(&node.replica)).await {
            self.replica.carry_on_after("noting where the depots are", &error);
        }
    }

    /// The addresses of one `--peer`, in the order to try them, followed by those of the depots that no `--peer` leads to.
    /// The first stays first. After it each member has its own order of depots, so that a lost depot's crowd spreads out.
    pub(in crate::sync) fn in_order_of_preference(
        &self,
        given: &[String],
        all_given: &[String],
    ) -> Vec<String> {
        let view = self.view();
        if self.replica.is_depot() || given.iter().all(|address| view.depots.at(address).is_none()) {
            return given.to_vec();
        }
        let place = |name: &str| larch_records::encoding::digest("order", &(self.replica.name(), name));
        let (first, rest) = given.split_at(1);
        let home = view.depots.at(&first[0]);
        let rest = rest.iter().sorted_by_cached_key(|address| {
            let name = view.depots.at(address);
            (name != home || name.is_none()).then(|| place(name.unwrap_or(address)))
        });
        let told = view.depots.told(&view.roster);
        let learned = (told.map(|(label, address)| (KnownDepots::depot_of(label), label, address))).filter(
            |(name, _, address)| {
                all_given.iter().all(|given| given != *address && !view.depots.leads_to(given, name))
            },
        );
        let learned = learned.sorted_by_cached_key(|(name, label, _)| (name != label, place(name)));
        first.iter().chain(rest).chain(learned.map(|(.., address)| address)).unique().cloned().collect()
    }
}

/// A depot that listens on every interface is where its link comes from. Loopback means nothing on another host.
fn as_seen_from_here(address: String, teller: Option<IpAddr>) -> Option<String> {
    match address.parse::<SocketAddr>() {
        Ok(any) if any.ip().is_unspecified() => teller
            .filter(|&host| completes(any, host))
            .map(|host| SocketAddr::new(host, any.port()).to_string()),
        Ok(local) if local.ip().is_loopback() && !teller?.is_loopback() => None,
        _ => is_address(&address).then_some(address),
    }
}

#[cfg(test)]
mod tests {
    use super::{Listening, as_seen_from_here};

    #[test]
    fn a_depot_is_learned_in_each_family_that_it_listens_on_and_no_other() {
        let learned = |at: &str, link: &str| {
            let hosts = ["127.0.0.1", "::1", "192.0.2.7", "2001:db8::7"].map(|it| it.parse().unwrap()).into();
            let told = Listening { at: at.parse().unwrap(), hosts }.addresses_for(link.parse().ok());
            Vec::from_iter(told.into_iter().map(|it| as_seen_from_here(it, link.parse().ok()).unwrap()))
        };
        assert_eq!(learned("0.0.0.0:1", "198.51.100.9"), ["198.51.100.9:1"]);
        assert_eq!(learned("0.0.0.0:1", "2001:db8::9"), ["192.0.2.7:1"]);
        assert_eq!(learned("0.0.0.0:1", "::1"), ["127.0.0.1:1"]);
        assert_eq!(learned("[::]:1", "198.51.100.9"), ["198.51.100.9:1", "[2001:db8::7]:1"]);
        assert_eq!(learned("[::]:1", "2001:db8::9"), ["[2001:db8::9]:1", "192.0.2.7:1"]);
        assert_eq!(learned("[::]:1", "fe80::9"), ["192.0.2.7:1", "[2001:db8::7]:1"]);
        assert_eq!(learned("192.0.2.8:1", "2001:db8::9"), ["192.0.2.8:1"]);
        assert_eq!(as_seen_from_here("0.0.0.0:1".into(), "2001:db8::9".parse().ok()), None);
    }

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
