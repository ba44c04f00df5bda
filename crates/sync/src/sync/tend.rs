//! Looking after the default branch: sealing saves so that they can travel, merging mainline in,
//! and taking back a restored van's own later commits.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::Locked;
use tokio::time::{Instant, timeout};

use crate::Result;
use crate::sync::Node;
use crate::sync::budget::Budget;
use crate::sync::view::View;

const SEAL_BURST: u32 = 4;

/// Saves made while a link is open are sealed after a `lull`, and a crew that keeps saving seals `every` so often.
#[derive(Clone, Copy)]
pub struct Pace {
    pub lull: Duration,
    every: Duration,
}

impl Pace {
    /// Each commit costs every van bytes, and other vans follow only every few seconds: journal/freshness-by-day.md.
    pub const FULL_REPLICA: Pace = Pace { lull: Duration::from_millis(500), every: Duration::from_secs(10) };
    /// A colleague's device shows a commit within a second: journal/pushing-slices.md.
    pub const DEVICE: Pace = Pace { lull: Duration::from_millis(200), every: Duration::from_secs(2) };
}

/// When the branch's saves should be sealed.
#[derive(Clone, Copy, PartialEq)]
pub enum Sealing {
    NotYet,
    AtALull,
    Now,
}

pub struct Tending {
    pace: Pace,
    seals: Budget,
    tended: Option<Arc<View>>,
}

impl Tending {
    pub fn new(pace: Pace) -> Tending {
        Tending { pace, seals: Budget::new(SEAL_BURST, pace.every), tended: None }
    }

    /// Waits for a change, and updates the branch. Gives the view that it went by.
    pub async fn round(&mut self, node: &Node, sealing: impl Fn(&View) -> Sealing) -> Result<Arc<View>> {
        let is_alike = |old: &View, new: &View| {
            (old.mainline, old.branch, &old.own) == (new.mainline, new.branch, &new.own)
        };
        node.until(None, |view| {
            let is_tended = self.tended.as_ref().is_some_and(|old| is_alike(old, view));
            // A save may have come just after the last round had found none.
            (!is_tended || view.has_saves()).then_some(())
        })
        .await;
        let may_seal = self.wait_to_seal(node, sealing).await;
        let before = node.view();
        node.update_branch(may_seal).await?;
        // Anything that came meanwhile is left for the next round.
        Ok(self.tended.insert(before).clone())
    }

    /// Waits until the branch's saves should be sealed, and follows mainline beneath them meanwhile. False if there are
    /// none, or none are left.
    async fn wait_to_seal(&mut self, node: &Node, sealing: impl Fn(&View) -> Sealing) -> bool {
        let (started, Pace { lull, every }) = (Instant::now(), self.pace);
        // Saves from before the link opened have had their lull.
        let (mut is_overdue, mut seen, mut followed) = (self.tended.is_none(), None, None);
        loop {
            let view = node.view();
            let Some(branch) = view.branch.filter(|branch| branch.has_saves) else { return false };
            let when = sealing(&view);
            is_overdue |= when == Sealing::NotYet || started.elapsed() >= every;
            seen.take_if(|(moves, _)| *moves != branch.moves);
            let is_due = seen.get_or_insert((branch.moves, Instant::now())).1.elapsed() >= lull || is_overdue;
            match when {
                Sealing::Now => return true,
                Sealing::AtALull if is_due && self.seals.ready_at() <= Instant::now() => {
                    self.seals.spend();
                    return true;
                }
                Sealing::AtALull | Sealing::NotYet => {}
            }
            if branch.mainline != view.mainline && followed.replace(view.mainline) != Some(view.mainline) {
                // The saves must still be sealed and sent, whatever keeps the branch from following.
                if let Err(error) = node.update_branch(false).await {
                    node.replica.carry_on_after("following mainline beneath saves", &error);
                }
            }
            let has_news = |now: &View| now.mainline != view.mainline || sealing(now) != when;
            timeout(lull, node.until(None, |now| has_news(now).then_some(()))).await.ok();
            // A device polls too seldom to show whether there has been a lull. A failure is the poll's to report.
            node.refresh().await.ok();
        }
    }
}

impl Node {
    /// A server seals saves on a full disk too, so that they can be sent. A one-off sync has its own way to do that.
    pub(super) fn update_branch_under(&self, turn: &Locked, may_seal: bool) -> Result<()> {
        let left_out = self.depots().iter().flat_map(|depot| depot.state().left_out.clone()).collect();
        match self.update_default_branch(turn, may_seal, &left_out) {
            Err(error) if error.is_full_disk() && may_seal && !self.is_brief && self.view().has_saves() => {
                self.replica.seal_on_full_disk(turn)
            }
            // Following beneath the saves can wait for their seal.
            Err(error) if error.is_full_disk() && !may_seal && self.view().has_saves() => Ok(()),
            updated => updated,
        }
    }
}
