//! The keys of an earlier mainline, worked out from a later one and the commits that a depot holds.

use std::ops::Bound;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_records::streams::batches;
use larch_store::Session;
use larch_tree::KeyRange;

use super::index::keys_written;
use super::past::Past;
use super::{Footing, Ledger, Mainline, Sight, Version};
use crate::Result;

/// About what a key's writers take in memory, with the commits that are read to settle it.
const WEIGHT_PER_KEY: usize = 1024;

/// The version of `later`, with each key in `range` as it was on the mainline of `ledger`. The work follows the keys in
/// that range which have been written since.
pub fn earlier_version(
    session: &Session,
    later: Mainline,
    ledger: Ledger,
    range: KeyRange,
) -> Result<Version> {
    let forks = Sight::new(session, &[]).within(ledger).forks()?;
    let mut version = later.version;
    for keys in
        batches(keys_that_may_differ(session, ledger, later.ledger, range)?, |key| key.len() + WEIGHT_PER_KEY)
    {
        let keys = keys?.into_iter().sorted().dedup().collect_vec();
        // A sight remembers every commit that it reads, so each batch has its own.
        let sight = Sight::new(session, &[]).within(ledger).with_forks(forks.clone());
        version = version.apply(session, Past::merged(&sight, ledger)?.states(&sight, keys)?)?;
    }
    Ok(version)
}

fn keys_that_may_differ(
    session: &Session,
    mut earlier: Ledger,
    later: Ledger,
    range: KeyRange,
) -> Result<impl Iterator<Item = Result<Bytes>>> {
    if let (Bound::Included(key), true) = (&range.start, range.start == range.end) {
        return Ok(Either::Left(std::iter::once(Ok(key.clone()))));
    }
    let sight = Sight::new(session, &[]).within(later);
    // A commit can put another's writes in doubt without writing their keys.
    let mut doubted = sight.forks()?.suspected_since(&sight, earlier)?.as_ref().clone();
    // A footing changes what another had seen, and with that whom it doubts.
    let footed = Footing::given_between(session, earlier, later)?.into_iter().collect();
    doubted.extend(sight.forks()?.suspects_of(&sight, &footed)?);
    doubted.extend(footed);
    // One that was written off and then turned up changes what others had seen.
    for lost in sight.tiers()?.written_off(session, earlier)? {
        if later.has_merged(session, lost)? {
            earlier = Ledger::default();
        }
    }
    keys_written(&sight, (earlier, later), Vec::from_iter(doubted), range).map(Either::Right)
}
