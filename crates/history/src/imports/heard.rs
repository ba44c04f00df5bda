//! Other members' imports and check-ins in a device's ranges. A full replica finds those in its ledger.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::imports::Notice;
use crate::tables::{HEARD_IMPORTS, LOST_IMPORTS, UNHEARD_IMPORTS, plain_record};
use crate::{CommitId, Ledger, Result, Slice};

plain_record!(HeardImports);

/// Those of one commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeardImports {
    /// How many slices the device had taken before the one that told of them.
    slices_before: u64,
    notices: Vec<Notice>,
}

impl HeardImports {
    /// For the slice that follows the device's `last` ledger. If its mainline lacks some of the last, `trail_ends` is the
    /// newest ledger that it has all of.
    pub fn store(
        session: &Session,
        batch: &mut Batch,
        (last, trail_ends): (Ledger, Option<Hash>),
        imports: Vec<(CommitId, Vec<Notice>)>,
    ) -> Result<()> {
        if let Some(kept) = trail_ends.map(|root| Slice::count_up_to(session, last, root)).transpose()? {
            for item in HEARD_IMPORTS.all(session).filter_ok(|(_, heard)| heard.slices_before >= kept) {
                LOST_IMPORTS.set(batch, &item?.0, &());
            }
        }
        let slices_before = Slice::count_in(session, last)?;
        for (id, notices) in imports {
            if notices.iter().any(Notice::is_of_older_files) {
                UNHEARD_IMPORTS.set(
                    batch,
                    &(),
                    &id.height.max(UNHEARD_IMPORTS.get(session, &())?.unwrap_or(0)),
                );
                continue;
            }
            let is_back = trail_ends.is_some() || LOST_IMPORTS.has(session, &id)?;
            if is_back {
                LOST_IMPORTS.remove(batch, &id);
            }
            if is_back || notices.iter().any(Notice::is_of_any_file) || !HEARD_IMPORTS.has(session, &id)? {
                HEARD_IMPORTS.set(batch, &id, &HeardImports { slices_before, notices });
            }
        }
        Ok(())
    }

    /// Those that came after the device's `ledger`, even if its mainline has lost them since.
    pub fn since(session: &Session, ledger: Ledger) -> Result<Vec<Notice>> {
        let (slices, mut found) = (Slice::count_in(session, ledger)?, Vec::new());
        for item in HEARD_IMPORTS.all(session) {
            let (_, heard) = item?;
            found.extend(heard.notices.into_iter().filter(|_| heard.slices_before >= slices));
        }
        Ok(found)
    }

    /// Of the commits with such a notice that the device's mainline is known to have, the last that it heard of.
    pub fn last_merged(session: &Session, is_wanted: impl Fn(&Notice) -> bool) -> Result<Option<CommitId>> {
        let mut last = None;
        for item in HEARD_IMPORTS.all(session) {
            let (id, heard) = item?;
            if heard.notices.iter().any(&is_wanted) && !HeardImports::may_be_lost(session, id)? {
                last = last.max(Some((heard.slices_before, id)));
            }
        }
        Ok(last.map(|(_, id)| id))
    }

    /// Whether the device heard of that commit in a mainline that it has since left, as after a depot's restore.
    pub fn may_be_lost(session: &Session, id: CommitId) -> Result<bool> {
        LOST_IMPORTS.has(session, &id)
    }

    /// Whether the device was never told of some commit that has at least this height.
    pub fn may_lack_any_from(session: &Session, height: u32) -> Result<bool> {
        Ok(UNHEARD_IMPORTS.get(session, &())?.is_some_and(|highest| highest >= height))
    }
}
