//! A second copy of a device's ledger. No peer has that tree, and no key can be read without it.

use larch_store::{Batch, Damage, Session};
use larch_tree::{KeyRange, Nodes, Tree};

use crate::history::{KeptLedger, Ledger};
use crate::replica::rescue::unless_damaged;
use crate::tables::LEDGER_TWIN;
use crate::{Replica, Result};

/// Makes the twin equal `ledger`, with nodes of its own.
pub fn update(session: &Session, batch: &mut Batch, ledger: Ledger) -> Result<()> {
    let copy_onto = |twin: Tree| -> Result<Tree> {
        Ok(twin.apply(session, twin.diff(session, ledger.0, KeyRange::ALL).map(|it| it.map(Into::into)))?)
    };
    let last = LEDGER_TWIN.get(session, &())?.map_or(Tree::EMPTY, |twin| twin.ledger.0);
    let twin = unless_damaged(copy_onto(last))?.map_or_else(|| copy_onto(Tree::EMPTY), Ok)?;
    LEDGER_TWIN.set(batch, &(), &KeptLedger { ledger: Ledger(twin) });
    Ok(())
}

/// Mends those of the `damaged` nodes that the twin has, and says how many they were.
pub fn mend(device: &Replica, damaged: &[Damage]) -> Result<usize> {
    let (session, mut found) = (device.session()?, Vec::new());
    let twin = unless_damaged(LEDGER_TWIN.get(&session, &()))?.flatten();
    let mut links = Vec::from_iter(twin.and_then(|twin| twin.ledger.0.root()));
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
