//! Finding the vans of a yard by mDNS. It only supplies addresses: whoever answers there must show a certificate.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use itertools::Itertools;
use larch_os::interfaces::index_of;
use larch_tree::Hash;
use mdns_sd::{IfKind, IfPredicate, Receiver, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

use super::route::Routes;
use crate::{Error, Result};

const SERVICE: &str = "_larch._tcp.local.";
/// Anybody on the network can announce neighbours, and each costs a socket.
const MOST_DIALLED: usize = 64;
const MOST_ADDRESSES: usize = 4;
/// Queries back off to one an hour. A van that comes back into range with the same address announces nothing.
const ASK_AFRESH_AFTER: Duration = Duration::from_secs(60);

/// Announces this replica on one interface, and hears of others there, until it is dropped.
pub(super) struct Discovery {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    own_name: String,
}

impl Discovery {
    /// The interface must exist, but may get its address later, as when a van drives into the yard.
    pub(super) fn start(interface: &str, listening: SocketAddr, nonce: Hash) -> Result<Discovery> {
        let index = index_of(interface).map_err(|_| {
            Error::Invalid(format!("this machine has no network interface called {interface:?}"))
        })?;
        if !listening.ip().is_unspecified() {
            let port = listening.port();
            return Err(Error::Invalid(format!(
                "to be discovered, listen on 0.0.0.0:{port}, not {listening}"
            )));
        }
        require_usable_address(interface, index)?;
        Discovery::announce(interface, listening.port(), &format!("larch-{}", &nonce.to_string()[..16]))
            .map_err(|error| Error::Invalid(format!("cannot discover neighbours on {interface}: {error}")))
    }

    fn announce(interface: &str, port: u16, name: &str) -> mdns_sd::Result<Discovery> {
        let service = ServiceInfo::new(SERVICE, name, &format!("{name}.local."), (), port, None)?;
        let daemon = ServiceDaemon::new()?;
        daemon.disable_interface(IfKind::All)?;
        daemon.enable_interface(named(interface))?;
        daemon.disable_interface(IfKind::IPv6)?;
        let (events, own_name) = (daemon.browse(SERVICE)?, service.get_fullname().into());
        let discovery = Discovery { daemon, events, own_name };
        discovery.daemon.register(service.enable_addr_auto())?;
        Ok(discovery)
    }

    /// `None` once the daemon has stopped.
    async fn next_event(&mut self) -> Option<ServiceEvent> {
        loop {
            if let Ok(event) = timeout(ASK_AFRESH_AFTER, self.events.recv_async()).await {
                return event.ok();
            }
            self.events = self.daemon.browse(SERVICE).ok()?;
        }
    }
}

/// An interface may have several names, and its addresses labels. Its number is looked up each time, since a radio that
/// is plugged in again has a new one.
fn named(interface: &str) -> IfKind {
    let interface = interface.to_owned();
    IfKind::Predicate(IfPredicate::new(move |it| {
        index_of(&interface).is_ok_and(|index| it.index == Some(index))
    }))
}

/// The mDNS library passes over point-to-point links, and finds an address's interface by its label.
fn require_usable_address(interface: &str, index: u32) -> Result<()> {
    let all = Vec::from_iter(if_addrs::get_if_addrs()?.into_iter().filter(|it| it.ip().is_ipv4()));
    let with_index = |index| all.iter().find(|it| it.index == index);
    match (with_index(Some(index)), with_index(None)) {
        (Some(own), _) if own.is_p2p() => {
            return Err(Error::Invalid(format!(
                "{interface} is a point-to-point link, which has no neighbours to discover"
            )));
        }
        (None, Some(stray)) => tracing::warn!(
            "if {} is the address of {interface}, nobody will be discovered until its label {:?} is changed to \"{interface}:1\"",
            stray.ip(),
            stray.name
        ),
        _ => {}
    }
    Ok(())
}

impl Drop for Discovery {
    fn drop(&mut self) {
        // Neighbours that miss the farewell forget this replica when its records expire.
        _ = self.daemon.shutdown();
    }
}

impl Routes {
    /// Stays linked to the neighbours that are announced. Of each pair, the one whose name sorts first dials.
    pub(super) async fn keep_discovering(self, mut discovery: Discovery) -> Infallible {
        let mut tasks = JoinSet::new();
        let mut dialled = BTreeMap::<String, (Vec<String>, AbortHandle)>::new();
        while let Some(event) = discovery.next_event().await {
            let (name, addresses) = match event {
                ServiceEvent::ServiceResolved(found) => {
                    (found.get_fullname().to_owned(), addresses_of(&found))
                }
                ServiceEvent::ServiceRemoved(_, name) => (name, Vec::new()),
                _ => continue,
            };
            if name <= discovery.own_name || dialled.get(&name).is_some_and(|(known, _)| *known == addresses)
            {
                continue;
            }
            if let Some((_, task)) = dialled.remove(&name) {
                task.abort();
            }
            if !addresses.is_empty() && dialled.len() < MOST_DIALLED {
                tracing::debug!(?addresses, "a neighbour is discovered");
                let task = tasks.spawn(self.clone().keep_linked(addresses.clone(), Vec::new()));
                dialled.insert(name, (addresses, task));
            }
            while tasks.try_join_next().is_some() {}
        }
        tracing::warn!("discovery has stopped, so no more neighbours will be found");
        std::future::pending().await
    }
}

fn addresses_of(neighbour: &ResolvedService) -> Vec<String> {
    let hosts = neighbour.get_addresses_v4().into_iter().filter(|host| !host.is_loopback()).sorted();
    hosts.take(MOST_ADDRESSES).map(|host| format!("{host}:{}", neighbour.get_port())).collect()
}
