//! What a scan's stamp leaves out: which keys were provisional. It is kept until the next collection.

use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::history::plain_record;
use crate::tables::SCAN_CURSORS;
use crate::{Replica, Result, Snapshot};

/// The cursors of the scans with one stamp that showed marks, with spaces between them.
#[derive(Clone, Serialize, Deserialize)]
pub struct ScanCursor(String);
plain_record!(ScanCursor);

impl Replica {
    /// For a scan that names its version only by a stamp. A full or read-only disk must not fail the read.
    #[doc(hidden)]
    pub fn note_scan(&self, version: &Snapshot) {
        let note = || -> Result<()> {
            let (stamp, mut batch) = (version.stamp(), Batch::default());
            // A backup that is only read must stay as it is.
            if version.has_guesses()? && !self.is_fresh_copy(&version.session)? {
                let (session, cursor) = (self.session()?, version.watch_cursor());
                let mut noted = marked_cursors(&session, stamp)?;
                if !noted.contains(&cursor) {
                    noted.push(cursor);
                    SCAN_CURSORS.set(&mut batch, &stamp, &ScanCursor(noted.join(" ")));
                    session.commit(batch)?;
                }
            }
            Ok(())
        };
        _ = note().inspect_err(|error| tracing::debug!(%error, "cannot note a scan's provisional keys"));
    }
}

pub fn marked_cursors(session: &Session, stamp: Hash) -> Result<Vec<String>> {
    let noted = SCAN_CURSORS.get(session, &stamp)?;
    Ok(noted.iter().flat_map(|cursors| cursors.0.split(' ')).map(String::from).collect())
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
        let confirmed = van.snapshot(van.default_branch())?;
        assert_eq!(confirmed.stamp(), scanned.stamp());
        van.note_scan(&confirmed);
        let first_move = |since: String| van.watch_since(van.default_branch(), &since)?.poll();
        let changed = first_move(scanned.stamp().to_string())?.expect("the mark has gone");
        let marks: Result<Vec<_>> = changed.updates(KeyRange::ALL)?.map(|it| Ok(it?.1)).collect();
        assert_eq!(marks?, [false]);
        assert!(first_move(confirmed.watch_cursor())?.is_none());
        Ok(())
    }
}
