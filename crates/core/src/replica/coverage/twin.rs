//! A second copy of a device's ledger. No peer has that tree, and no key can be read without it.
//!
//! The copy has a record for each entry. A tree would share a segment with the ledger, and be lost with it.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{CommitId, Ledger, Slice};
use larch_store::{Batch, Damage, Session};
use larch_tree::{Edit, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use crate::replica::current;
use crate::replica::rescue::unless_damaged;
use crate::tables::{LEDGER_ENTRIES, LEDGER_TWIN, SCOPE, plain_record};
use crate::{Replica, Result};

plain_record!(TwinEntry);

#[derive(Clone, Serialize, Deserialize)]
pub struct TwinEntry(Bytes);

/// Makes the twin equal the `new` ledger, which follows the `old` one.
pub fn update(session: &Session, batch: &mut Batch, mut old: Ledger, new: Ledger) -> Result<()> {
    if LEDGER_ENTRIES.get(session, &Slice::ENTRY)?.map(|it| it.0)
        != old.0.get(session, &Slice::ENTRY.to_bytes())?
    {
        for id in LEDGER_ENTRIES.keys(session)? {
            if !new.lists(session, id)? {
                LEDGER_ENTRIES.remove(batch, &id);
            }
        }
        old = Ledger::default();
    }
    for difference in old.0.diff(session, new.0, KeyRange::ALL).collect::<Result<Vec<_>, _>>()? {
        let id = CommitId::from_bytes(&difference.key)?;
        match difference.new {
            Some(entry) => LEDGER_ENTRIES.set(batch, &id, &TwinEntry(entry)),
            None => LEDGER_ENTRIES.remove(batch, &id),
        }
    }
    if LEDGER_TWIN.has(session, &())? {
        LEDGER_TWIN.remove(batch, &());
    }
    Ok(())
}

/// Gives a device of Larch 0.3 this form of twin.
pub fn make_of_records(session: &Session, batch: &mut Batch) -> Result<()> {
    match SCOPE.has(session, &())? {
        true => update(session, batch, Ledger::default(), current(session)?.mainline.ledger),
        false => Ok(()),
    }
}

fn read(session: &Session) -> Result<Tree> {
    if let Some(kept) = LEDGER_TWIN.get(session, &())? {
        return Ok(kept.ledger.0);
    }
    let entries = LEDGER_ENTRIES.all(session).map_ok(|(id, entry)| Ok(Edit::put(id.to_bytes(), entry.0)));
    Ok(entries.process_results(|edits| Tree::EMPTY.apply(session, edits))??)
}

/// Mends those of the `damaged` nodes that the twin has, and says how many they were.
pub fn mend(device: &Replica, damaged: &[Damage]) -> Result<usize> {
    let (session, mut found) = (device.session()?, Vec::new());
    let mut links = Vec::from_iter(unless_damaged(read(&session))?.and_then(|twin| twin.root()));
    while let Some(link) = links.pop() {
        if let Ok(node) = session.read(&link) {
            links.extend(node.children());
            let same = damaged.iter().filter(|damage| damage.link.hash == link.hash);
            found.extend(same.map(|damage| (damage, node.canonical().clone())));
        }
    }
    let count = found.len();
    if count > 0 {
        device.store().mend_many(found)?;
    }
    Ok(count)
}
