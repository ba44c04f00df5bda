//! Telling, second by second, whether a link is doing any good.

use std::convert::Infallible;
use std::time::Duration;

use larch_net::{Caller, Silence, Traffic};
use tokio::time::sleep;

use crate::sync::Node;
use crate::sync::link::peer::Peer;

pub const BEAT: Duration = Duration::from_secs(1);
/// After a sign that work is about, a link to a depot is pinged for this long. Heartbeats alone take 15 to 25 s to show a loss.
pub const WATCH_CLOSELY_FOR: Duration = Duration::from_secs(30);
/// The first is not pinged, and the rest allow for a lost packet at a long round trip.
const SILENT_BEATS: u32 = 4;

/// It counts beats that it was awake for, so a process that was paused does not blame its peer.
pub struct Pulse {
    caller: Caller,
    silence: Silence,
}

impl Pulse {
    pub fn of(caller: &Caller) -> Pulse {
        Pulse { caller: caller.clone(), silence: Silence::of(caller) }
    }

    /// Waits for one beat, and says whether the link was busy in it, for what that link can do.
    pub async fn beat(&mut self) -> bool {
        if self.silence.seconds() > 0 {
            self.caller.ping();
        }
        let before = self.caller.traffic();
        sleep(BEAT).await;
        let after = self.caller.traffic();
        self.silence.look_at(&self.caller);
        let carried = Traffic { sent: after.sent - before.sent, received: after.received - before.received };
        self.caller.flow().is_busy_with(carried)
    }

    /// Whether the peer has stopped answering. Its link stays open for much longer.
    fn is_silent(&self) -> bool {
        self.silence.has_lasted(SILENT_BEATS)
    }
}

impl Node {
    /// Pings `depot` while there is cause to, and passes it over for as long as it does not answer.
    pub(in crate::sync) async fn mind_silence(
        &self,
        depot: &Peer,
        mut has_cause: impl FnMut() -> bool,
    ) -> Infallible {
        loop {
            let mut pulse = None;
            while has_cause() || depot.state().conduct.is_silent {
                let pulse = pulse.get_or_insert_with(|| Pulse::of(&depot.caller));
                pulse.beat().await;
                if pulse.is_silent() != depot.state().conduct.is_silent {
                    if pulse.is_silent() {
                        tracing::info!(peer = depot.name(), "a silent depot or leader is passed over");
                    }
                    self.update_peer(depot, |state| state.conduct.is_silent = pulse.is_silent());
                }
            }
            sleep(BEAT).await;
        }
    }
}

pub fn total(traffic: Traffic) -> u64 {
    traffic.sent + traffic.received
}
