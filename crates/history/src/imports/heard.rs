//! Other members' imports and check-ins in a device's ranges. A full replica finds those in its ledger.

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::imports::Notice;
use crate::tables::{HEARD_IMPORTS, plain_record};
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
    /// For the slice that follows the device's `last` ledger.
    pub fn store(
        session: &Session,
        batch: &mut Batch,
        last: Ledger,
        imports: Vec<(CommitId, Vec<Notice>)>,
    ) -> Result<()> {
        let slices_before = Slice::count_in(session, last)?;
        for (id, notices) in imports {
            if notices.iter().any(Notice::is_of_any_file) || !HEARD_IMPORTS.has(session, &id)? {
                HEARD_IMPORTS.set(batch, &id, &HeardImports { slices_before, notices });
            }
        }
        Ok(())
    }

    /// Those that came after the device's `ledger`.
    pub fn since(session: &Session, ledger: Ledger) -> Result<Vec<Notice>> {
        let (slices, mut found) = (Slice::count_in(session, ledger)?, Vec::new());
        for item in HEARD_IMPORTS.all(session) {
            let (_, heard) = item?;
            found.extend(heard.notices.into_iter().filter(|_| heard.slices_before >= slices));
        }
        Ok(found)
    }
}
