//! Each van's bytes, over one direct delta of what it had to send and learn.

use super::{Account, audit::Audit};
use crate::{link::payload_per_second, model::DirectRates, scenario::Scenario, topology::Member};

/// What opening one link and keeping it alive may cost, with TLS and the fleet's roster.
const HANDSHAKE_BYTES: f64 = 8_000.0;

/// `None` if the van had nothing to send or learn. `saved` is the raw bytes of all saves made in the night.
pub(super) fn over_direct(
    scenario: &Scenario,
    night: usize,
    (van, account): (usize, &Account),
    (audit, rates): (&Audit, DirectRates),
    saved: u64,
) -> Option<f64> {
    let (member, raw) = (Member::Van(van), audit.raw_bytes[van]);
    let rate = if scenario.first_night(member) == night { rates.ever } else { rates.tonight };
    let neighbours = scenario.radios(member).concat().into_iter().filter(|peer| peer.is_van()).count();
    // What a van passes on to its neighbours is counted where it arrives, and cannot be told from its own upload.
    let (bytes, raw) = match neighbours {
        0 => (account.traffic.down + account.traffic.up, raw.learned + raw.sent),
        _ => (account.traffic.down, raw.learned),
    };
    let payload_share = if scenario.kernel_links { payload_per_second(8.0) / 1e6 } else { 1.0 };
    let beyond_handshakes = bytes as f64 * payload_share - HANDSHAKE_BYTES * (1 + neighbours) as f64;
    let direct = raw as f64 * rate + saved as f64;
    (direct > 0.0).then(|| beyond_handshakes.max(0.0) / direct)
}
