//! Doing what other processes ask of a van's or a depot's links: pause, keep to a rate, and seal for those who wait.

use larch_net::Link;
use tokio::time::sleep;

use crate::Error;
use crate::sync::Node;
use crate::sync::link::message::{Notice, tell};
use crate::sync::link::peer::Peer;
use crate::sync::link::rests::LONGEST_WAIT_FOR_RESUME;

impl Node {
    pub(in crate::sync) fn apply_link_settings(&self, peer: &Peer) {
        let view = self.view();
        peer.caller.limit_rate(view.links.rate.bytes_a_second());
        if view.links.is_paused {
            tell(&peer.caller, &Notice::Paused);
            peer.caller.close_because(&Error::Paused.to_string());
        }
    }

    pub(in crate::sync) async fn until_resumed(&self) {
        self.until(None, |view| (!view.links.is_paused).then_some(())).await
    }

    /// Keeps a caller that has been told of the pause on the line, so that it need not dial again to learn of its end.
    pub(in crate::sync) async fn hold_until_resumed(&self, link: Link) {
        link.caller.hush();
        tokio::select! { biased;
            () = self.until_resumed() => {}
            () = link.caller.closed() => {}
            () = sleep(2 * LONGEST_WAIT_FOR_RESUME) => {}
        }
    }
}
