//! Thin, slow and lossy links, in user space.
//!
//! A replica dials a local relay in place of its peer. The relay ends the real TCP connection, so it
//! cannot drop packets. It plays the part of TCP over such a path, and hands each byte on at the time
//! when it would have arrived.

mod congestion;
mod flow;
mod relay;
mod wire;

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

pub use congestion::Congestion;
pub use flow::carry;
pub use relay::{Relay, listen};
pub use wire::{Wire, payload_per_second};

/// The payload of a full TCP segment, with timestamps, in a packet of 1,500 bytes.
const SEGMENT: usize = 1448;
/// The Ethernet, IP and TCP headers that each segment also takes on the wire.
const HEADERS: usize = 66;

/// What a path does to traffic, in each direction.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Mbit/s, headers included.
    pub rate: f64,
    /// With empty queues.
    pub round_trip: Duration,
    /// The share of packets that are lost, from 0 to 1.
    pub loss: f64,
    /// How the sender responds to loss.
    pub congestion: Congestion,
    /// How long a packet may queue for the wire.
    pub queue: Duration,
}

impl Shape {
    /// The payload that the path carries in `time`.
    fn payload_in(&self, time: Duration) -> usize {
        (payload_per_second(self.rate) * time.as_secs_f64()) as usize
    }
}

/// One direction of a link.
#[derive(Clone)]
pub struct Lane {
    /// Lanes that share a wire share its rate.
    pub wire: Arc<Wire>,
    /// TCP payload put on the wire so far, resends included.
    pub bytes: Arc<AtomicU64>,
}
