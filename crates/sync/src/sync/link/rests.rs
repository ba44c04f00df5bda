//! Leaving alone the peers that have turned this replica away, since each try costs both ends a whole handshake.

use std::collections::BTreeMap;
use std::time::Duration;

use larch_net::Link;
use tokio::time::Instant;

use crate::Error;

const AFTER_REFUSAL: Duration = Duration::from_secs(60);
/// A paused peer keeps the connection, in silence, and closes it when it resumes. That news can be lost.
pub const LONGEST_WAIT_FOR_RESUME: Duration = Duration::from_secs(300);
/// For a paused peer that hangs up at once. It doubles up to [`AFTER_REFUSAL`].
const FIRST_AFTER_PAUSE: Duration = Duration::from_millis(500);

pub struct Rests<Address>(BTreeMap<Address, Rest>);

impl<Address> Default for Rests<Address> {
    fn default() -> Self {
        Rests(BTreeMap::new())
    }
}

struct Rest {
    since: Instant,
    at_least: Duration,
    to_paused_peer: Option<Link>,
}

impl<Address: Ord> Rests<Address> {
    pub fn is_resting(&self, address: &Address, now: Instant) -> bool {
        self.0.get(address).is_some_and(|rest| {
            let is_still_paused = rest.to_paused_peer.as_ref().is_some_and(|link| !link.caller.is_closed());
            now - rest.since < if is_still_paused { LONGEST_WAIT_FOR_RESUME } else { rest.at_least }
        })
    }

    /// Notes how a try ended, with its link if it ended in the greeting. `jitter` is about 1.
    pub fn note(&mut self, address: Address, now: Instant, jitter: f64, ended: &Error, link: Option<Link>) {
        let last = self.0.remove(&address).filter(|last| now - last.since < 2 * AFTER_REFUSAL);
        let (at_least, to_paused_peer) = match ended {
            Error::Refused(_) | Error::Invalid(_) | Error::OtherProtocol { .. } => {
                (AFTER_REFUSAL.mul_f64(jitter), None)
            }
            Error::PeerPaused => {
                (last.map_or(FIRST_AFTER_PAUSE, |it| AFTER_REFUSAL.min(it.at_least * 2)), link)
            }
            _ => return,
        };
        to_paused_peer.iter().for_each(|link| link.caller.hush());
        self.0.insert(address, Rest { since: now, at_least, to_paused_peer });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tries_in_an_hour(ended: &Error, mut link: impl FnMut() -> Option<Link>) -> usize {
        let (mut rests, start) = (Rests::default(), Instant::now());
        let is_tried = |&now: &Instant| {
            let is_due = !rests.is_resting(&0, now);
            if is_due {
                rests.note(0, now, 1.0, ended, link());
            }
            assert!(!rests.is_resting(&1, now));
            is_due
        };
        (0..3600).map(|second| start + Duration::from_secs(second)).filter(is_tried).count()
    }

    fn open_link() -> (Link, tokio::io::DuplexStream) {
        let (near, far) = tokio::io::duplex(1024);
        (Link::over(near, larch_trust::PublicKey([0; 32])), far)
    }

    #[tokio::test]
    async fn only_a_peer_that_turns_us_away_is_left_alone() {
        let mut far_ends = Vec::new();
        let held_open = || Some(open_link()).map(|(link, far)| (link, far_ends.push(far)).0);
        assert_eq!(tries_in_an_hour(&Error::PeerPaused, held_open), 12);
        assert_eq!(tries_in_an_hour(&Error::PeerPaused, || None), 66);
        assert_eq!(tries_in_an_hour(&larch_trust::Refusal::InvitationUnknown.into(), || None), 60);
        assert_eq!(tries_in_an_hour(&Error::OtherProtocol { theirs: 2, ours: 3 }, || None), 60);
        assert_eq!(tries_in_an_hour(&Error::Peer("cut".into()), || None), 3600);
    }

    #[tokio::test]
    async fn a_peer_that_resumes_is_tried_at_once() {
        let (mut rests, now, (link, _far)) = (Rests::default(), Instant::now(), open_link());
        let (caller, later) = (link.caller.clone(), now + Duration::from_secs(100));
        rests.note(0, now, 1.0, &Error::PeerPaused, Some(link));
        assert!(rests.is_resting(&0, later));
        caller.close();
        assert!(!rests.is_resting(&0, later));
    }
}
