//! The links of a timed night. Each van has a depot and two neighbours, as in the fleet runner's ring.

use std::ops::Range;
use std::time::Duration;

use larch_workload::Random;

use crate::wire::{End, Shape, Wire};

pub const DEPOTS: usize = 3;
/// 2 Mbit/s, less the packets' headers.
pub const LINK_RATE: u32 = 239_000;
const DEPOT_RATE: u32 = 12_000_000;
/// Eight depots take in the day of 800 vans in about 25 s.
const CROWD_RATE: u32 = 1_800_000;
/// The round trip in milliseconds and the loss, for each third of the vans.
pub const PATHS: [(u64, f64); 3] = [(50, 0.0), (200, 0.005), (600, 0.01)];

/// The machines are the depots, the vans of the ring, and then the crowds.
#[derive(Clone, Copy)]
pub struct Ring {
    pub vans: usize,
}

impl Ring {
    pub fn vans(self) -> Range<usize> {
        DEPOTS..DEPOTS + self.vans
    }

    /// For each depot, one van that uploads the commits of all its vans beyond the ring, and then leaves.
    pub fn crowds(self) -> Range<usize> {
        self.vans().end..self.vans().end + DEPOTS
    }

    pub fn home(self, machine: usize) -> usize {
        match machine.checked_sub(self.crowds().start) {
            Some(crowd) => crowd,
            None => machine.checked_sub(DEPOTS).map_or(machine, |van| van * DEPOTS / self.vans),
        }
    }

    /// The van after this one, which it dials, and the van before.
    pub fn neighbours(self, machine: usize) -> Vec<usize> {
        let steps = [1, self.vans - 1].into_iter().filter(|_| self.vans().contains(&machine));
        steps.map(|step| DEPOTS + (machine - DEPOTS + step) % self.vans).collect()
    }

    fn path(self, [one, other]: [usize; 2]) -> (Shape, f64) {
        let later = one.max(other);
        let ((round_trip, loss), bytes_per_second) = match later {
            ..DEPOTS => ((40, 0.0), DEPOT_RATE),
            _ if self.crowds().contains(&later) => ((PATHS[self.home(later)].0, 0.0), CROWD_RATE),
            _ => (PATHS[self.home(later)], LINK_RATE),
        };
        (Shape { delay: Duration::from_millis(round_trip / 2), bytes_per_second }, loss)
    }

    /// How long TCP and TLS take to open the link.
    pub fn handshakes(self, ends: [usize; 2]) -> Duration {
        self.path(ends).0.delay * 4
    }

    pub fn wire(self, ends: [usize; 2], random: Random) -> (Wire, [End; 2]) {
        let (shape, loss) = self.path(ends);
        let down = if self.crowds().contains(&ends[0]) { LINK_RATE } else { shape.bytes_per_second };
        let (wire, ends) = Wire::new(shape);
        wire.imitate_tcp([shape.bytes_per_second, down], loss, random);
        (wire, ends)
    }
}
