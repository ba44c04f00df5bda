//! Where the commits of recent steps have written. A write that leaves a key's value as it was is still news to a device,
//! whose next edit of that key would otherwise conflict with it.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Coverage, Hash, KeyRange};
use parking_lot::Mutex;

use crate::Result;
use crate::history::{CommitId, Ledger};
use crate::tables::COMMITS;

const MOST_STEPS_KEPT: usize = 64;

/// Commits, each with the keys from its first to its last.
type Spans = Arc<[(CommitId, Coverage)]>;

/// By the ledgers at the two ends of a step. Thousands of devices ask about the same one.
#[derive(Default)]
pub struct Written(Mutex<BTreeMap<[Hash; 2], Spans>>);

impl Written {
    /// Whether a commit of the `step` between two ledgers writes any of the `keys`. A van knows only of those that it holds.
    pub fn is_any_in(&self, session: &Session, step: [Ledger; 2], keys: &Coverage) -> Result<bool> {
        let (spans, others) = (self.spans(session, step)?, Coverage::all().without(keys));
        for (id, _) in spans.iter().filter(|(_, span)| !others.covers(span)) {
            if COMMITS.get(session, id)?.map_or(Ok(false), |held| held.writes_beyond(session, &others))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn spans(&self, session: &Session, [old, new]: [Ledger; 2]) -> Result<Spans> {
        let (ends, mut spans) = ([old.hash(), new.hash()], Vec::new());
        if let Some(known) = self.0.lock().get(&ends) {
            return Ok(known.clone());
        }
        for id in old.difference(session, new)?.gained {
            let trees = COMMITS.get(session, &id)?.into_iter().flat_map(|held| held.keyed_trees());
            let edges =
                trees.filter(|tree| !tree.is_empty()).flat_map(|tree| [(tree, 0), (tree, tree.len() - 1)]);
            let keys = edges.map(|(tree, rank)| tree.select_entries(session, &[rank])).flatten_ok();
            let span = keys.process_results(|all| all.map(|(key, _)| key).minmax().into_option())?;
            spans.extend(span.map(|(first, last)| (id, KeyRange::from(first..=last).into())));
        }
        let mut known = self.0.lock();
        if known.len() >= MOST_STEPS_KEPT {
            known.clear();
        }
        Ok(known.entry(ends).or_insert(spans.into()).clone())
    }
}
