//! Work on local branches and tags, which no sync sends and so no other replica has.

use std::collections::BTreeSet;

use larch_history::{Change, held};
use larch_records::LocalWork;
use larch_store::Session;

use super::current;
use crate::{Result, tables};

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
        found.extend((edits > 0).then_some(LocalWork { name, edits }));
    }
    Ok(found)
}
