//! Links that carry packets, so that the kernel's own TCP and UDP meet the rate, the delay and the loss.
//!
//! Each replica has a network namespace, and a [`Radio`] for each rate that it may use. The kernel queues
//! and drops packets there. The runner carries them from radio to radio, and adds the delay and the random
//! loss, because not every kernel has `netem`. All of it needs root, and ends with the runner's process.

mod namespace;
mod radio;

use std::net::{Ipv4Addr, SocketAddr};

pub use namespace::Namespace;
pub use radio::Radio;

use crate::topology::Member;

/// The member's address among the namespaces. No other network sees it.
pub fn address_of(member: Member) -> Ipv4Addr {
    let (first, index) = match member {
        Member::Depot(index) => (Ipv4Addr::new(10, 0, 0, 1), index),
        Member::Van(index) => (Ipv4Addr::new(10, 1, 0, 1), index),
        Member::Device(index) => (Ipv4Addr::new(10, 16, 0, 1), index),
    };
    Ipv4Addr::from_bits(first.to_bits() + index as u32)
}

/// Where the member's server listens. It has its namespace to itself, so any port is free.
pub fn server_of(member: Member) -> SocketAddr {
    (address_of(member), 7400).into()
}

/// The source and the destination of an IPv4 packet.
pub fn ends(packet: &[u8]) -> Option<[Ipv4Addr; 2]> {
    let &[source, destination] = packet.get(12..20)?.as_chunks::<4>().0 else { return None };
    (packet[0] >> 4 == 4).then_some([source.into(), destination.into()])
}
