//! What is decided by the passing of time.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::peer::Peer;
use super::{Job, PeerId, Plan, Turn};
use crate::Error;
use crate::parcels::relaying::Memory;

/// A power loss costs the pieces of about this long, which on a van's link is less than a block.
const FLUSH_AFTER: Duration = Duration::from_millis(700);
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(20);
/// The offers of a peer that has delivered nothing for this long no longer count.
const FRUITLESS_AFTER: Duration = Duration::from_secs(60);
/// TCP can take this long to repair losses both ways, so until then a silent peer's pieces are not asked twice.
const REPAIR_ROUND_TRIPS: u32 = 6;
/// How many times longer a piece may take while its peer delivers others, since that is only a long queue.
const PASSED_OVER: u32 = 4;
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(6));

impl Plan {
    /// Returns whether anything is still wanted.
    pub fn review(&mut self) -> bool {
        self.tidy();
        self.send_news();
        self.release_overdue();
        self.look_for_sources();
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.ask_more(id);
        }
        self.flush();
        self.remember();
        self.end_unavailable();
        self.reviewing = !self.wants.is_empty();
        self.reviewing
    }

    /// Lets others be asked for what a stalled or slow peer owes. Whichever answer comes first cancels the rest.
    fn release_overdue(&mut self) {
        let overdue: Vec<(PeerId, Turn, u32)> = (self.peers.iter())
            .flat_map(|(&id, peer)| peer.asks.iter().map(move |(&(turn, piece), ask)| (id, turn, piece, ask)))
            .filter(|&(id, turn, piece, ask)| {
                !ask.overdue && self.is_overdue(id, turn, piece, ask.at.elapsed())
            })
            .map(|(id, turn, piece, _)| (id, turn, piece))
            .collect();
        for (id, turn, piece) in overdue {
            let Some(peer) = self.peers.get_mut(&id) else { continue };
            peer.asks.entry((turn, piece)).and_modify(|ask| ask.overdue = true);
            peer.bench();
            self.reopen(turn, piece);
        }
    }

    fn is_overdue(&self, id: PeerId, turn: Turn, piece: u32, age: Duration) -> bool {
        let (Some(want), Some(owing)) = (self.wants.get(&turn), self.peers.get(&id)) else { return false };
        let patience = (owing.caller.round_trip() * REPAIR_ROUND_TRIPS).clamp(PATIENCE.0, PATIENCE.1);
        let is_silent = owing.has_been_silent_for(patience);
        if age < patience * if is_silent { 1 } else { PASSED_OVER } {
            return false;
        }
        let quicker = |other: &Peer| {
            let idle = other.asks.is_empty() && (other.is_depot || self.relaying.is_likely());
            age > other.latency() * if idle { 3 } else { 8 }
        };
        let mut others = self.peers.iter().filter(|(other, peer)| **other != id && !peer.is_benched());
        // Whether a peer that was never asked has the piece shows only once the parcel counts as stranded.
        others.any(|(&other, peer)| {
            let unasked = peer.name.is_some()
                && !want.watched.contains_key(&other)
                && !want.offers.contains_key(&other);
            (want.is_offered_by(other, piece) || unasked && age > UNAVAILABLE_AFTER / 2) && quicker(peer)
        })
    }

    fn flush(&mut self) {
        for want in self.wants.values_mut() {
            if want.unflushed_since.take_if(|since| since.elapsed() >= FLUSH_AFTER).is_some() {
                let is_first = !std::mem::replace(&mut want.has_flushed, true);
                self.jobs.push(Job::Flush { parcel: want.parcel, is_first });
            }
        }
    }

    fn remember(&mut self) {
        let verdict = self.relaying.verdict();
        if std::mem::replace(&mut self.remembered, verdict) != verdict {
            self.jobs.push(Job::Remember(verdict.map(|verdict| Memory(verdict, self.vans_met.clone()))));
        }
    }

    fn end_unavailable(&mut self) {
        self.peers.values_mut().for_each(Peer::note_parts);
        let delivers =
            |peer: &Peer| peer.fruitless_since.is_none_or(|since| since.elapsed() < FRUITLESS_AFTER);
        let (mut unavailable, mut busy_holders) = (Vec::new(), BTreeSet::new());
        for (&turn, want) in &mut self.wants {
            let mut offers = want.offers.iter().filter(|(id, _)| self.peers.get(id).is_some_and(delivers));
            if want.settling
                || offers.any(|(_, offer)| !offer.is_subset(&want.held))
                || want.unflushed_since.is_some()
            {
                want.last_offered = Instant::now();
                busy_holders.extend(want.holders.iter().cloned());
            } else if !want.holders.is_disjoint(&busy_holders) {
                // A relay that is still passing on an earlier parcel may not have begun this one.
                want.last_offered = Instant::now();
            } else if want.last_offered.elapsed() >= UNAVAILABLE_AFTER {
                unavailable.push((turn, want.parcel.id));
            }
        }
        for (turn, id) in unavailable {
            self.end(turn, || Err(Error::Unavailable(id)));
        }
    }
}
