//! Versions that a branch has left. A cursor or a stamp may name any of them, so each stays until a collection.
//!
//! Those on either side of a save are in the log of moves, and come here when the log lets go of them. Any other
//! comes here as the head leaves it. Another crew's branch has no stored head, so its versions come as they are read.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{BranchHead, Slice, Version};
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Hash, Tree};
use serde::{Deserialize, Serialize};

use crate::replica::rescue::{unless_damaged, unreadable};
use crate::replica::{HeadEdit, commit_if_any, current, undo};
use crate::tables::{CREW_CURSORS, MOVES, PASSED, Stored, plain_record};
use crate::{Replica, Result, Snapshot, tables};

/// The log is copied whenever it has gained this many moves, which is half of what it holds. So few records are
/// quick to drop, even on a full disk.
const COPY_EVERY: u64 = 500;
/// The name under which a device lists the versions that it had before it added a range. No branch can have it.
const IN_FEWER_RANGES: &str = "in fewer ranges";

#[derive(Clone, Serialize, Deserialize)]
pub struct Passed {
    count: usize,
    #[serde(skip)]
    versions: Vec<Version>,
}

impl Stored for Passed {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.versions.resize(self.count, Version::default());
        self.versions.iter_mut().flat_map(Version::trees_mut).collect()
    }
}

/// Says how to rebuild a version of another crew's branch, which its stamp does not.
#[derive(Clone, Serialize, Deserialize)]
pub struct CrewCursor(String);
plain_record!(CrewCursor);

/// What one edit of a head leaves behind.
#[derive(Default)]
pub struct Leaving {
    /// Versions that the log lets go of.
    pub unlogged: Vec<Version>,
    /// Versions that the edit puts in the log.
    pub logged: Vec<Version>,
    /// Whether the head is being mended, so that some of them may not be readable.
    pub may_be_damaged: bool,
}

impl HeadEdit<'_> {
    pub(in crate::replica) fn copy_log(&mut self) -> Result<()> {
        self.leaving.unlogged.extend(undo::whole_versions(&self.session, &self.name)?);
        Ok(())
    }

    /// For an edit that began at `start`. `end` is the version that the branch has now, if it still exists.
    pub(in crate::replica) fn keep_passed(&mut self, start: &BranchHead, end: Option<Version>) -> Result<()> {
        if self.head.moves / COPY_EVERY > start.moves / COPY_EVERY {
            self.copy_log()?;
        }
        let Leaving { mut unlogged, logged, may_be_damaged } = std::mem::take(&mut self.leaving);
        if end != Some(start.working)
            && !logged.contains(&start.working)
            && !is_retained(&self.session, start)?
        {
            unlogged.push(start.working);
        }
        let mut lists = vec![(self.name.as_str(), unlogged)];
        if self.has_added_a_range(start)? {
            let passed = PASSED.all(&self.session).filter_ok(|((name, _), _)| *name == self.name);
            let mut all: Vec<_> = passed.map_ok(|(_, it)| it.versions).flatten_ok().try_collect()?;
            all.extend(undo::whole_versions(&self.session, &self.name)?);
            lists.push((IN_FEWER_RANGES, [all, vec![start.sealed, start.working]].concat()));
        }
        for (name, versions) in lists {
            let versions = if may_be_damaged { readable(&self.session, versions)? } else { versions };
            keep(&mut self.batch, &self.session, name, versions);
        }
        Ok(())
    }

    fn has_added_a_range(&self, start: &BranchHead) -> Result<bool> {
        if start.mainline == self.head.mainline {
            return Ok(false);
        }
        let coverage = |head: &BranchHead| -> Result<_> {
            let slice = unless_damaged(Slice::under(&self.session, head.mainline.ledger))?;
            Ok(slice.flatten().map(|it| it.coverage))
        };
        let Some(old) = coverage(start)? else { return Ok(false) };
        Ok(!old.covers(&coverage(&self.head)?.unwrap_or_else(Coverage::all)))
    }
}

fn is_retained(session: &Session, head: &BranchHead) -> Result<bool> {
    Ok(head.working == head.mainline.version && tables::RETAINED.has(session, &head.mainline.id())?)
}

/// `name` is the branch or tag that had the versions.
pub fn keep(batch: &mut Batch, session: &Session, name: &str, mut versions: Vec<Version>) {
    versions.dedup();
    if !versions.is_empty() {
        PASSED.set(batch, &(name.into(), session.sequence()), &Passed { count: versions.len(), versions });
    }
}

/// For `records` that are dropped as damaged. Most of the versions that they hold may be sound.
pub fn keep_sound(batch: &mut Batch, session: &Session, records: &[Bytes]) -> Result<()> {
    let mut versions = Vec::new();
    for name in records {
        if let Some(key) = PASSED.key_in(name) {
            versions.extend(PASSED.get(session, &key)?.into_iter().flat_map(|it| it.versions));
        } else if let Some(place) = MOVES.key_in(name) {
            versions.extend(MOVES.get(session, &place)?.iter().flat_map(undo::Move::whole_versions));
        }
    }
    keep(batch, session, "", readable(session, versions)?);
    Ok(())
}

fn readable(session: &Session, mut versions: Vec<Version>) -> Result<Vec<Version>> {
    let mut sound = current(session)?.mainline.version;
    versions.dedup();
    versions.retain(|&version| {
        let is_sound = unreadable(session, sound, version).is_ok_and(|gaps| gaps.is_empty());
        sound = if is_sound { version } else { sound };
        is_sound
    });
    Ok(versions)
}

pub fn find(session: &Session, is_it: impl FnMut(&Version) -> bool) -> Result<Option<Version>> {
    let all = PASSED.all(session).map_ok(|(_, passed)| passed.versions).flatten_ok();
    all.process_results(|mut versions| versions.find(is_it))
}

/// Whether a device had `version` before it added a range.
pub fn was_in_fewer_ranges(session: &Session, version: Version) -> Result<bool> {
    let lists = PASSED.starting_with(session, IN_FEWER_RANGES.as_bytes());
    lists.process_results(|mut all| all.any(|(_, it)| it.versions.contains(&version)))
}

/// For a version of another crew's branch that is about to be shown. A full or read-only disk must not fail the read.
pub fn note_crew(replica: &Replica, version: &Snapshot) {
    let note = || {
        let (stamp, mut batch) = (version.stamp(), Batch::default());
        // With no commits it is mainline, which is retained. A backup that is only read must stay as it is.
        if !version.head.tips.is_empty()
            && cursor_of_crew(&version.session, stamp)?.is_none()
            && !replica.is_fresh_copy(&version.session)?
        {
            CREW_CURSORS.set(&mut batch, &stamp, &CrewCursor(version.watch_cursor()));
        }
        commit_if_any(&replica.session()?, batch)
    };
    _ = note().inspect_err(|error| replica.carry_on_after("noting a version for watches", error));
}

pub fn cursor_of_crew(session: &Session, stamp: Hash) -> Result<Option<String>> {
    Ok(CREW_CURSORS.get(session, &stamp)?.map(|cursor| cursor.0))
}

pub fn forget(replica: &Replica) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    PASSED.keys(&session)?.iter().for_each(|key| PASSED.remove(&mut batch, key));
    CREW_CURSORS.keys(&session)?.iter().for_each(|stamp| CREW_CURSORS.remove(&mut batch, stamp));
    commit_if_any(&session, batch)
}
