//! What only a van keeps of a peer.

use std::collections::BTreeSet;

use larch_history::{CommitId, MainlineId};
use tokio::time::Instant;

use crate::exchange::step::Step;
use crate::exchange::stream::Voucher;
use crate::sync::van::failover::Wait;
use crate::sync::waiting::owed::Owed;

/// The peer as a source of mainline.
#[derive(Default)]
pub struct Source {
    /// Steps beyond its head that it is downloading, and will pass on as they arrive.
    pub(super) coming: Vec<Step>,
    /// The parts that it has or is getting of steps that are not published yet.
    pub(super) vouchers: Vec<Voucher>,
    /// A mainline that could not be got from it, and when that was last tried.
    pub(super) out_of_reach: Option<(MainlineId, Instant)>,
    /// What it has owed for long enough to tell the crew of.
    pub(super) overdue: Option<Owed>,
    pub(super) wait: Option<Wait>,
}

/// The peer as a taker of commits.
#[derive(Default)]
pub struct Taker {
    /// Commits that it was offered, and has not said that it holds.
    pub(super) untaken: BTreeSet<CommitId>,
    /// How often it has asked for or taken something new.
    pub(super) advances: u64,
    /// The link's bytes when it first asked for a piece or a subtree.
    pub(super) sent_at_first_call: Option<u64>,
    /// Commits whose upload may have begun: those from before the link opened, and those pushed on it.
    pub(super) maybe_begun: BTreeSet<CommitId>,
}

impl Source {
    pub fn try_again(&mut self) {
        self.out_of_reach = None;
    }

    pub(super) fn is_out_of_reach(&self, mainline: MainlineId) -> bool {
        self.out_of_reach.is_some_and(|(id, _)| id == mainline)
    }
}
