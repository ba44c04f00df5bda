//! A depot keeps the ledger of every step, since a commit may name any. Once their commits are packed, it keeps most of
//! them as recipes for cutting down a later one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use larch_history::{Arrears, KeptLedger, Ledger};
use larch_records::limits::limits;
use larch_store::{Batch, Session};

use super::rescue::unless_damaged;
use super::{Lock, Replica, current};
use crate::Result;
use crate::tables::{
    ABRIDGED, ABRIDGED_UP_TO, LEDGERS, PACKED_LEDGERS, PACKING, WHOLE_LEDGERS, WHOLE_PACKED_LEDGERS,
};

crate::tables::own_tables!();

/// A round takes the ledgers of so many commits, and leaves at least one of them whole.
fn commits_in_a_round() -> u64 {
    limits().unpacked_commits.max(limits().commits_packed_at_once as u64)
}

/// The length up to which the next round goes, if it is due.
fn next_end(session: &Session) -> Result<Option<u64>> {
    let packed = PACKING.get(session, &())?.unwrap_or_default().commits_done();
    let end = ABRIDGED_UP_TO.get(session, &())?.unwrap_or(0).saturating_add(commits_in_a_round());
    // History that is still to come brings ledgers with it.
    let here = match Arrears::listed(session, None, 1)?.pop() {
        Some(lowest) => {
            current(session)?.mainline.ledger.0.count(session, (..&lowest.to_bytes()[..]).into())?
        }
        None => u64::MAX,
    };
    Ok((end <= packed.min(here)).then_some(end))
}

/// Does one bounded and durable round, and says whether any was due. It writes no nodes, and the room comes back at the
/// next collection.
pub(super) fn abridge_some(depot: &Replica) -> Result<bool> {
    if next_end(&depot.session()?)?.is_none() {
        return Ok(false);
    }
    let Some(_turn) = Lock::Packs.try_take(depot.store())? else { return Ok(false) };
    let (session, mut batch) = (depot.session()?, Batch::default());
    let Some(end) = next_end(&session)? else { return Ok(false) };
    let mut longest_first = BTreeMap::new();
    for (table, is_named) in [(WHOLE_LEDGERS, false), (WHOLE_PACKED_LEDGERS, true)] {
        for item in table.all(&session) {
            let (root, KeptLedger { ledger }) = item?;
            if (1..=end).contains(&ledger.len()) && ledger.hash() == root {
                longest_first.insert((Reverse(ledger.len()), root), (ledger, is_named));
            }
        }
    }
    // Any that is left whole gets another try only if it has something new to be cut from.
    let tried_before = end.saturating_sub(2 * commits_in_a_round());
    let mut fuller = None::<Ledger>;
    for ((_, root), (ledger, is_named)) in longest_first {
        let mut abridge = || match fuller.filter(|it| it.len() > tried_before) {
            Some(fuller) => Ok(session.abridge(&mut batch, ledger.0, fuller.0)?),
            None => Ok(false),
        };
        // One that cannot be read stays as it is, for a repair to find.
        if ABRIDGED.has(&session, &root)? || unless_damaged(abridge())? == Some(true) {
            LEDGERS.drop_whole(&mut batch, &root);
            PACKED_LEDGERS.drop_whole(&mut batch, &root);
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        } else if is_named {
            // Every depot has a ledger that a commit names, so any could give it back after damage.
            fuller = Some(ledger);
        }
    }
    ABRIDGED_UP_TO.set(&mut batch, &(), &end);
    session.commit(batch)?;
    Ok(true)
}
