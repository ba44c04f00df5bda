//! When a van seals its crew's saves, and moves the crew's branch onto mainline.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::Result;
use crate::sync::link::peer::Peer;
use crate::sync::tend::{Pace, Sealing, Tending};
use crate::sync::van::Van;
use crate::sync::view::View;

/// Moving onto a new mainline rewrites every edit that it lacks. Resting this long for each keeps that to
/// about a fortieth of a core, however many steps go by.
const REST_PER_EDIT: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_secs(60);

impl Van {
    pub(super) async fn tend_branch(&self) -> Result<()> {
        let sealing = |_: &View| if self.may_seal() { Sealing::AtALull } else { Sealing::NotYet };
        let mut tending = Tending::new(Pace::FULL_REPLICA);
        loop {
            let tended = tending.round(self, sealing).await?;
            self.rest(&tended).await;
        }
    }

    /// Lets mainline run ahead of a van's branch, for as long as nothing else has changed since `tended`.
    /// Once mainline has the van's commits, following it costs nothing.
    async fn rest(&self, tended: &View) {
        let edits = tended.edits_in(&tended.own);
        let rest = REST_PER_EDIT.saturating_mul(edits.try_into().unwrap_or(u32::MAX)).min(LONGEST_REST);
        if rest >= Pace::FULL_REPLICA.lull {
            let has_news = |view: &View| view.has_saves() || view.own != tended.own;
            timeout(rest, self.until(None, |view| has_news(view).then_some(()))).await.ok();
        }
    }

    /// Saves are otherwise sealed only every few seconds.
    pub(in crate::sync) async fn seal_for_waiters(&self) -> Result<()> {
        let mut done = self.view().tickets.taken();
        loop {
            let asked =
                |view: &View| Some(view.tickets.taken()).filter(|&taken| taken != done && self.may_seal());
            done = self.until(None, asked).await;
            if self.view().has_saves() {
                self.update_branch(true).await?;
            }
        }
    }

    /// A van first hears from a depot whether it is a disk image, unless there is none to ask.
    pub(super) fn may_seal(&self) -> bool {
        let peers = self.peers();
        let is_stranded = self.state.carriers.lock().is_stranded(Instant::now());
        let has_spoken = |peer: &Arc<Peer>| {
            peer.state().news_heard > 0 && (peer.is_depot() || peer.is_brief || self.is_brief || is_stranded)
        };
        peers.iter().any(has_spoken)
    }
}
