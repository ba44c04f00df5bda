//! Telling, second by second, whether a link is doing any good.

use std::time::Duration;

use larch_net::{Caller, Silence, Traffic};
use tokio::time::sleep;

pub const BEAT: Duration = Duration::from_secs(1);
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
    pub fn is_silent(&self) -> bool {
        self.silence.has_lasted(SILENT_BEATS)
    }
}

pub fn total(traffic: Traffic) -> u64 {
    traffic.sent + traffic.received
}
