//! The ledgers that this process has lately made by merging, each from the one before.
//!
//! Each device's commit names the ledger of its last slice, so one tick's commits name hundreds. To compare two of them
//! reads every leaf that differs. Of two on the line, the later is known to have all that the earlier has.
//! That follows from their hashes alone, so it stays true whatever becomes of mainline.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use larch_store::Session;
use larch_tree::Hash;
use parking_lot::RwLock;

use super::{HeldCommit, Ledger};
use crate::Result;

/// Four hours of ticks.
const LONGEST: usize = 1 << 16;

#[derive(Default)]
pub struct LedgerLine(RwLock<Line>);

#[derive(Default)]
struct Line {
    in_order: VecDeque<Hash>,
    places: BTreeMap<Hash, u64>,
}

impl LedgerLine {
    pub fn of(session: &Session) -> Arc<LedgerLine> {
        session.memo()
    }

    /// Notes that a merge made `new` of `old`. The line ends there, since any merge after `old` was not kept,
    /// unless it leads to `new` already.
    pub fn extend(&self, old: Ledger, new: Ledger) {
        if self.leads(old, new) {
            return;
        }
        let Line { in_order, places } = &mut *self.0.write();
        while let Some(last) = in_order.pop_back_if(|last| *last != old.hash()) {
            places.remove(&last);
        }
        for root in [old.hash(), new.hash()] {
            if !places.contains_key(&root) {
                places.insert(root, in_order.back().map_or(0, |last| places[last] + 1));
                in_order.push_back(root);
            }
        }
        if in_order.len() > LONGEST {
            in_order.pop_front().map(|first| places.remove(&first));
        }
    }

    /// Whether `later` is known to [include](Ledger::includes) `earlier`.
    pub fn leads(&self, earlier: Ledger, later: Ledger) -> bool {
        let places = &self.0.read().places;
        let both = places.get(&earlier.hash()).zip(places.get(&later.hash()));
        earlier == later || both.is_some_and(|(earlier, later)| earlier <= later)
    }

    /// Some of `ledgers`, in their order, which between them lack whatever any of them lacks.
    pub fn earliest(&self, ledgers: impl Iterator<Item = Ledger>) -> Vec<Ledger> {
        let (mut ledgers, places) = (ledgers.unique_by(Ledger::hash).collect_vec(), &self.0.read().places);
        let first = ledgers.iter().filter_map(|it| places.get(&it.hash())).min();
        ledgers.retain(|it| places.get(&it.hash()).is_none_or(|place| Some(place) == first));
        ledgers
    }
}

impl Ledger {
    /// Whether this process has lately reached it from `earlier` by merging, so that it [includes](Ledger::includes) that one.
    pub fn is_known_to_include(self, session: &Session, earlier: Ledger) -> bool {
        LedgerLine::of(session).leads(earlier, self)
    }

    /// [`with`](Ledger::with), for a ledger that a merge of more commits is about to pass through.
    pub fn with_on_line(self, session: &Session, commits: &[HeldCommit]) -> Result<Ledger> {
        self.with(session, commits).inspect(|new| LedgerLine::of(session).extend(self, *new))
    }
}
