//! What is left of Larch 0.3.0's saving again: the *originals*, whose edits it repeated in other commits.
//!
//! An original stays out of mainline, where it would only double those edits, unless other work waits for it.

use std::collections::BTreeSet;

use larch_history::{CommitId, Ledger};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::replica::commits::Commits;
use crate::replica::{commit_if_any, current};
use crate::tables::{COMMITS, INBOX, STAND_INS, plain_record};
use crate::{Replica, Result};

/// The commit that holds an original's edits again. There is none if none had to be repeated.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StandIn(Option<CommitId>);

plain_record!(StandIn);

/// The originals that are neither in the device's `ledger` nor on their way there.
pub(super) fn originals(session: &Session, ledger: Ledger) -> Result<BTreeSet<CommitId>> {
    let mut found = BTreeSet::new();
    for id in STAND_INS.keys(session)? {
        if !ledger.has_merged(session, id)? && !INBOX.has(session, &id)? && COMMITS.has(session, &id)? {
            found.insert(id);
        }
    }
    Ok(found)
}

/// From now on the originals that a depot has `sought` are sent like any other commit.
pub fn share_originals(device: &Replica, sought: &BTreeSet<CommitId>) -> Result<()> {
    let (session, mut batch) = (device.session()?, Batch::default());
    for &id in originals(&session, current(&session)?.mainline.ledger)?.intersection(sought) {
        Commits::share(&mut batch, id);
    }
    commit_if_any(&session, batch)
}
