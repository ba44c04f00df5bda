//! Work on local branches and tags, which no sync sends and so no other replica has.

use std::collections::BTreeSet;

use larch_history::{BranchHead, Change, Ledger, held};
use larch_records::LocalWork;
use larch_store::Session;

use super::current;
use super::mainline::WRITE_OFF_TAG;
use super::migration::replaced_saves;
use super::rescue::unless_damaged;
use crate::{Result, tables};

pub(super) const SALVAGE_TAG: &str = "before-salvage-";

pub fn local_work(session: &Session, default_branch: &str) -> Result<Vec<LocalWork>> {
    let ledger = current(session)?.mainline.ledger;
    let (mut counted, mut found) = (BTreeSet::new(), Vec::new());
    for item in tables::BRANCHES.all(session).chain(tables::TAGS.all(session)) {
        let (name, head) = item?;
        if name == default_branch {
            continue;
        }
        let mut edits = Change { before: head.sealed, after: head.working }.count(session)?;
        for id in head.pending(session, &[])? {
            if counted.insert(id) && !tables::INBOX.has(session, &id)? && !ledger.lists(session, id)? {
                edits = edits.saturating_add(held(session, id)?.commit.summary.edits);
            }
        }
        if tables::TAGS.has(session, &name)? {
            edits = edits.saturating_add(edits_kept_by_larch(session, &name, &head, ledger)?);
        }
        found.extend((edits > 0).then_some(LocalWork { name, edits }));
    }
    Ok(found)
}

/// Larch makes a tag only to keep the last copy of some values, so each of those counts until it is deleted.
fn edits_kept_by_larch(session: &Session, name: &str, tag: &BranchHead, mainline: Ledger) -> Result<u64> {
    if name.starts_with(replaced_saves::TAG_PREFIX) {
        return Ok(tag.working.contents.len());
    }
    if !name.starts_with(WRITE_OFF_TAG) && !name.starts_with(SALVAGE_TAG) {
        return Ok(0);
    }
    let mut lost = tag.mainline.ledger.gained_since(session, mainline);
    let edits = lost.try_fold(0u64, |sum, it| Ok(sum.saturating_add(it?.1.edits)));
    // A device's ledger lists only its own commits.
    Ok(unless_damaged(edits)?.unwrap_or(0).max(1))
}
