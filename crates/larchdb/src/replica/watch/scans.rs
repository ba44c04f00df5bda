//! What a scan's stamp leaves out: which keys were provisional. It is kept until the next collection.

use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::history::plain_record;
use crate::tables::SCAN_CURSORS;
use crate::{Replica, Result, Snapshot};

#[derive(Clone, Serialize, Deserialize)]
pub struct ScanCursor(String);
plain_record!(ScanCursor);

impl Replica {
    /// For a scan that names its version only by a stamp. A full or read-only disk must not fail the read.
    #[doc(hidden)]
    pub fn note_scan(&self, version: &Snapshot) {
        let note = || -> Result<()> {
            let (stamp, mut batch) = (version.stamp(), Batch::default());
            let noted = cursor_of_scan(&version.session, stamp)?;
            if noted.is_some() || version.has_guesses()? {
                let cursor = version.watch_cursor();
                // A backup that is only read must stay as it is.
                if noted.as_ref() != Some(&cursor) && !self.is_fresh_copy(&version.session)? {
                    SCAN_CURSORS.set(&mut batch, &stamp, &ScanCursor(cursor));
                    self.session()?.commit(batch)?;
                }
            }
            Ok(())
        };
        _ = note().inspect_err(|error| tracing::debug!(%error, "cannot note a scan's provisional keys"));
    }
}

pub fn cursor_of_scan(session: &Session, stamp: Hash) -> Result<Option<String>> {
    Ok(SCAN_CURSORS.get(session, &stamp)?.map(|cursor| cursor.0))
}

#[cfg(test)]
mod tests {
    use crate::tests::support::{Fleet, commit_edit, home, key};
    use crate::{Edit, KeyRange, Result};

    #[test]
    fn a_watch_from_a_scans_stamp_says_that_a_guess_is_confirmed() -> Result<()> {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van");
        let slip = commit_edit(&home(&van), Edit::put(key(0), "slip"));
        fleet.sync(&van);
        home(&van).revert(&slip.to_string())?;
        let scanned = van.snapshot(van.default_branch())?;
        assert!(scanned.is_provisional(key(0))?);
        van.note_scan(&scanned);
        fleet.sync(&van);
        let first_move = || van.watch_since(van.default_branch(), &scanned.stamp().to_string())?.poll();
        let changed = first_move()?.expect("the mark has gone");
        let marks: Result<Vec<_>> = changed.updates(KeyRange::ALL)?.map(|it| Ok(it?.1)).collect();
        assert_eq!(marks?, [false]);
        van.note_scan(&changed.new);
        assert!(first_move()?.is_none());
        Ok(())
    }
}
