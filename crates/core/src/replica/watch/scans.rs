//! What a scan's stamp leaves out: which keys were provisional. It is kept for as long as a watch can resume from that stamp.
//!
//! A scan notes only its cursor. Collection may drop what a cursor needs, and the watch then expires. But a new scan of
//! a branch that has not moved would give the same stamp, so for such a stamp the keys themselves are kept.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::ProvisionalKeys;
use larch_history::provisional::union;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::proof::stamp_of;
use crate::replica::commit_if_any;
use crate::tables::{SCAN_CURSORS, SCANNED_MARKS, Stored, plain_record};
use crate::{Error, Replica, Result, Snapshot, tables};

/// A collection does not copy out the keys of a bulk change.
const MOST_KEPT_KEYS: usize = 1 << 16;

/// The cursors of the scans with one stamp that showed marks, with spaces between them.
#[derive(Clone, Serialize, Deserialize)]
pub struct ScanCursor(String);
plain_record!(ScanCursor);

/// The keys that scans with one stamp showed as marked, before the last collection.
#[derive(Clone, Serialize, Deserialize)]
pub struct ScannedMarks {
    #[serde(skip)]
    keys: Tree,
}

impl Stored for ScannedMarks {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.keys]
    }
}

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
        let noted = self.despite_full_disk(note);
        _ = noted.inspect_err(|error| self.carry_on_after("noting a scan's provisional keys", error));
    }

    /// Comes before a collection drops any mainline or commit.
    pub(in crate::replica) fn collect_scans(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let mut gone =
            BTreeSet::from_iter([SCAN_CURSORS.keys(&session)?, SCANNED_MARKS.keys(&session)?].concat());
        if gone.is_empty() {
            return Ok(());
        }
        self.kept(&self.snapshot(self.default_branch())?, |version| {
            gone.remove(&stamp_of(&version.roots()));
            gone.is_empty()
        })?;
        for stamp in gone {
            SCAN_CURSORS.remove(&mut batch, &stamp);
            SCANNED_MARKS.remove(&mut batch, &stamp);
        }
        commit_if_any(&session, batch)?;
        for item in tables::BRANCHES.all(&session) {
            let kept = self.keep_marked_keys(&Snapshot::new(self.session()?, item?.1));
            _ = kept.inspect_err(|error| self.carry_on_after("noting a scan's provisional keys", error));
        }
        Ok(())
    }

    fn keep_marked_keys(&self, version: &Snapshot) -> Result<()> {
        let (session, stamp, mut batch) = (&version.session, version.stamp(), Batch::default());
        if !SCAN_CURSORS.has(session, &stamp)? {
            return Ok(());
        }
        let shown = marks_shown(version)?;
        let keys = union(shown.iter().map(|marks| marks.keys_in(session, KeyRange::ALL)).collect());
        let edits: Vec<_> = keys.take(MOST_KEPT_KEYS + 1).map_ok(|key| Edit::put(key, "")).try_collect()?;
        if edits.len() > MOST_KEPT_KEYS {
            return Err(Error::Expired);
        }
        let keys = Tree::EMPTY.apply(session, edits.into_iter().map(Ok))?;
        SCANNED_MARKS.set(&mut batch, &stamp, &ScannedMarks { keys });
        SCAN_CURSORS.expect_unchanged(&mut batch, session, &stamp)?;
        SCAN_CURSORS.remove(&mut batch, &stamp);
        Ok(session.commit(batch)?)
    }
}

/// The marks that each scan with the stamp of `version` showed, if it showed any.
pub(super) fn marks_shown(version: &Snapshot) -> Result<Vec<ProvisionalKeys>> {
    let (session, stamp) = (&version.session, version.stamp());
    let listed = SCANNED_MARKS.get(session, &stamp)?.map(|it| Ok(ProvisionalKeys::listed(session, it.keys)));
    marked_cursors(session, stamp)?.iter().map(|cursor| version.marked_in(cursor)).chain(listed).collect()
}

fn marked_cursors(session: &Session, stamp: Hash) -> Result<Vec<String>> {
    let noted = SCAN_CURSORS.get(session, &stamp)?;
    Ok(noted.iter().flat_map(|cursors| cursors.0.split(' ')).map(String::from).collect())
}

#[cfg(test)]
mod tests {
    use crate::tables::SCANNED_MARKS;
    use crate::test_van::{TestVan, key};
    use crate::{KeyRange, Result, Settings};

    #[test]
    fn a_watch_from_a_scans_stamp_says_that_a_guess_is_confirmed() -> Result<()> {
        let test = TestVan::new();
        let van = &test.replica;
        van.set_settings(&Settings { version_days: 0, change_days: 0 })?;
        test.home.put(key(0), "slip")?;
        let slip = test.home.commit("")?.expect("there was a save");
        test.sync();
        test.home.revert(&slip.to_string())?;
        let scanned = van.snapshot(van.default_branch())?;
        assert!(scanned.is_provisional(key(0))?);
        van.note_scan(&scanned);
        test.sync();
        let confirmed = van.snapshot(van.default_branch())?;
        assert_eq!(confirmed.stamp(), scanned.stamp());
        van.note_scan(&confirmed);
        let first_move = |since: String| van.watch_since(van.default_branch(), &since)?.poll();
        for _ in 0..3 {
            let changed = first_move(scanned.stamp().to_string())?.expect("the mark has gone");
            let marks: Result<Vec<_>> = changed.updates(KeyRange::ALL)?.map(|it| Ok(it?.1)).collect();
            assert_eq!(marks?, [false]);
            assert!(first_move(confirmed.watch_cursor())?.is_none());
            van.gc()?;
        }
        test.home.put(key(0), "later")?;
        test.sync();
        van.gc()?;
        van.gc()?;
        assert_eq!(SCANNED_MARKS.keys(&van.session()?)?, [], "no watch can resume from that stamp");
        Ok(())
    }
}
