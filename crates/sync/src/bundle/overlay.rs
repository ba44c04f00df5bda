//! A way to mainline for a van that shares no mainline with the van that sends it.
//!
//! Large vans keep few mainlines, so two that synced minutes apart may have no base for a delta. An *overlay* needs
//! none. It has the whole value of each key that has changed since a mainline from before the recipient's, which lays
//! it over its own. That misses a key that has changed and changed back, so the result is checked like any other.

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::current;
use larch_history::{Mainline, MainlineId};
use larch_store::{Batch, Session};
use larch_tree::{Difference, Edit, Hash, KeyRange, Tree};

use super::header::Leg;
use crate::exchange::sections::{self, Reader, Section};
use crate::tables::{MISFIT_AT, RETAINED};
use crate::{Replica, Result};

crate::tables::own_tables!();

/// Where an overlay starts. A van that would take one names this among its mainlines. To earlier releases it is just
/// a mainline that they lack.
pub const ANY_START: MainlineId = MainlineId(Hash(*b"larch overlay, for any mainline."));

/// [`ANY_START`], unless this is a depot, or an overlay has failed to fit its present mainline.
pub fn invitation(replica: &Replica, session: &Session) -> Result<Option<MainlineId>> {
    let has_failed = MISFIT_AT.get(session, &())? == Some(current(session)?.mainline.id());
    Ok((!replica.duties().merges && !has_failed).then_some(ANY_START))
}

pub fn note_misfit(session: &Session, base: MainlineId) -> Result<()> {
    let mut batch = Batch::default();
    MISFIT_AT.set(&mut batch, &(), &base);
    Ok(session.commit(batch)?)
}

/// An overlay for a van whose mainline has so many `commits`. A depot makes none, since it can rebuild that mainline.
pub fn choose(maker: &Replica, session: &Session, commits: u64) -> Result<Option<Leg>> {
    let Some(step) = maker.vouched_head(session)?.filter(|_| !maker.duties().merges) else { return Ok(None) };
    let own = current(session)?.mainline.ledger;
    let mut earlier: Vec<Mainline> = RETAINED.all(session).map_ok(|(_, it)| it.mainline).try_collect()?;
    // One of the very same length, which the van does not have, shows that the two have forked.
    if commits >= own.len() || earlier.iter().any(|it| it.ledger.len() == commits) {
        return Ok(None);
    }
    earlier.retain(|it| (1..commits).contains(&it.ledger.len()));
    for since in earlier.into_iter().sorted_by_key(|it| it.ledger.len()).rev() {
        if own.covers(session, since.ledger)? {
            return Ok(Some(Leg { from: ANY_START, step, overlay_since: Some(since.id()) }));
        }
    }
    Ok(None)
}

/// Each tree has two sections: the keys that it has lost, and those that have new values.
pub fn blocks(
    session: &Session,
    edits: u64,
    old: Mainline,
    new: Mainline,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    let parts = std::iter::zip(old.trees(), new.trees()).cartesian_product([true, false]);
    let parts = parts.map(move |((old, new), is_of_losses)| {
        let changes = old.diff(session, new, KeyRange::ALL);
        let changes = changes.filter_ok(move |it| it.new.is_none() == is_of_losses);
        let whole =
            |it: Difference| Difference { key: it.key, old: None, new: Some(it.new.unwrap_or_default()) };
        Section { base: Tree::EMPTY, changes: Box::new(changes.map_ok(whole)) }
    });
    sections::blocks(session, edits, parts)
}

/// What an overlay makes of `base`, unchecked.
pub fn apply(mut reader: Reader, session: &Session, base: Mainline) -> Result<Mainline> {
    let mut trees = base.trees();
    for tree in &mut trees {
        for is_of_losses in [true, false] {
            let edit = |it: Difference| Ok(Edit { key: it.key, value: it.new.filter(|_| !is_of_losses) });
            let changes = reader.changes(session, Tree::EMPTY);
            *tree = changes.process_results(|changes| tree.apply(session, changes.map(edit)))??;
        }
    }
    Ok(Mainline::from_trees(trees))
}
