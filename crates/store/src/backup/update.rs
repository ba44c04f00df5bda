//! Bringing an earlier backup up to date.
//!
//! A backup has each node at the place where its original has it, so only the places that it lacks are copied. Its
//! records change last, in the one step that starts a new log. Until then it is the earlier backup, whole.

use itertools::Itertools;
use larch_tree::{Link, Place};

use super::copying::copy_lacking;
use crate::collect::{Haste, Survey};
use crate::error::unless_unreadable;
use crate::processes::Word;
use crate::segment::{Entry, REWRITE, SegmentId};
use crate::store::Core;
use crate::walk::{Marks, Ordinals, Walk};
use crate::{Batch, Error, Result, Session, Store};

/// An update rewrites one byte to free room for so many that it has copied, unless over half of the backup is dead.
const COPIED_PER_REWRITTEN: u64 = 8;

impl Store {
    /// Makes `backup` what [`back_up_as_of`](Store::back_up_as_of) would make now. It copies and rehashes only the nodes
    /// that are new. If it fails or is cut short, `backup` is the earlier backup or else the new one.
    ///
    /// It also reads each of the backup's segments whose number `is_due`, and copies again what has rotted there.
    pub fn update_backup(
        &self,
        session: Session,
        backup: &Store,
        mut changes: Batch,
        is_due: &dyn Fn(u64) -> bool,
    ) -> Result<()> {
        let (source, target) = (&*self.core, &*backup.core);
        let _rewriting = target.rewrite_lock.lock()?;
        let wanted = marks_of(Walk::marking(source), &session, &mut changes)?;
        let (mut had, _) = reachable_in(backup)?;
        // The backup's own log must have a number that none of the original's segments has.
        let next = source.log.shared.get(Word::NextSegment);
        target.log.shared.update(Word::NextSegment, |own| own.max(next))?;
        backup.amend_backup(Batch::default())?;

        let mut update = || {
            let copied = copy_new(source, target, &wanted, &mut had, is_due)?;
            let is_new = |link: &Link| !had.contains(link.place);
            let live = marks_of(Walk::inspecting(target, &is_new), &session, &mut changes)?;
            Ok::<_, Error>((copied, live))
        };
        let (copied, live) = update().inspect_err(|_| {
            // Below a damaged node may lie sound ones, which only this backup still has.
            if let Ok((earlier, true)) = reachable_in(backup) {
                _ = tidy(backup, &earlier, 0);
            }
        })?;
        if self.has_newest_format()? && !backup.has_newest_format()? {
            backup.raise_format()?;
        }
        backup.restart_with(&session, changes)?;
        // The update is done, and the next one tries again.
        _ = tidy(backup, &live, copied / COPIED_PER_REWRITTEN).inspect_err(
            |error| tracing::warn!(%error, "the backup keeps some files that it no longer needs"),
        );
        Ok(())
    }

    /// Changes a backup's records. A commit might fold them into nodes, at places which the original will come to use.
    pub fn amend_backup(&self, changes: Batch) -> Result<()> {
        self.restart_with(&self.session()?, changes)
    }

    fn restart_with(&self, session: &Session, changes: Batch) -> Result<()> {
        let catalog = super::catalog_with(session, changes)?;
        self.core.log.appender()?.restart_with(&catalog)
    }
}

fn marks_of(mut walk: Walk, session: &Session, changes: &mut Batch) -> Result<Marks> {
    super::visit_records(session, changes, |trees| walk.mark(trees))?;
    walk.into_marks()
}

/// The places that a backup's records reach, but for inner nodes that cannot be read. Says whether there were none such.
fn reachable_in(backup: &Store) -> Result<(Marks, bool)> {
    let (session, unused) = (backup.session()?, &mut Batch::default());
    if let Some(marks) = unless_unreadable(marks_of(Walk::marking(&backup.core), &session, unused))? {
        return Ok((marks, true));
    }
    let (mut walk, mut damaged) = (Walk::inspecting(&backup.core, &|_| false), Vec::new());
    super::visit_records(&session, unused, |trees| {
        trees.iter().try_for_each(|tree| walk.find_damage(*tree).map(|found| damaged.extend(found)))
    })?;
    let mut marks = walk.into_marks()?;
    damaged.iter().for_each(|node| marks.remove(node.link.place));
    Ok((marks, false))
}

fn is_intact(core: &Core, place: Place) -> Result<bool> {
    let check = || {
        let (file, row) = core.locate(place)?;
        Ok(Entry::is_intact(&row.read(&*file)?, row.fingerprint, place))
    };
    Ok(unless_unreadable(check())? == Some(true))
}

/// Whether the backup lists each of the `wanted` nodes of a segment as its original does.
fn lists_all(source: &Core, target: &Core, id: SegmentId, wanted: &Ordinals, had: &Marks) -> Result<bool> {
    let mut has_all = true;
    for place in wanted.iter().map(|ordinal| id.place(ordinal)) {
        let found = had.contains(place).then(|| unless_unreadable(target.locate(place))).transpose()?;
        match found.flatten() {
            Some((_, row)) if row.fingerprint == source.locate(place)?.1.fingerprint => {}
            Some(_) if is_intact(target, place)? => {
                return Err(Error::OtherBackup(target.log.directory.root.clone()));
            }
            _ => has_all = false,
        }
    }
    Ok(has_all)
}

/// Copies what is new or has rotted, and takes the latter out of `had`. Returns the bytes that it wrote.
fn copy_new(
    source: &Core,
    target: &Core,
    wanted: &Marks,
    had: &mut Marks,
    is_due: &dyn Fn(u64) -> bool,
) -> Result<u64> {
    let (none, mut new) = (Ordinals::default(), Marks::default());
    for (&id, wanted) in &wanted.0 {
        if lists_all(source, target, id, wanted, had)? && !is_due(id.0.into()) {
            continue;
        }
        for place in had.0.get(&id).unwrap_or(&none).iter().map(|ordinal| id.place(ordinal)).collect_vec() {
            if !is_intact(target, place)? {
                had.remove(place);
            }
        }
        let lacking = Ordinals::from_iter(wanted.iter().filter(|ordinal| !had.contains(id.place(*ordinal))));
        new.0.extend((lacking.count() > 0).then_some((id, lacking)));
    }
    let written = copy_lacking(source, &target.log.directory, &new, Some((target, had)));
    target.segments.announce_rewrite();
    written
}

/// Removes the segments that have nothing `live`, and rewrites the emptiest of the rest within a `budget` of bytes.
fn tidy(backup: &Store, live: &Marks, mut budget: u64) -> Result<()> {
    let (core, directory) = (&*backup.core, &backup.core.log.directory);
    directory.remove(REWRITE)?;
    // Somebody is still reading the earlier backup.
    if backup.open_sessions()?.is_some() {
        return Ok(());
    }
    let (log, files) = (core.log.rows().0, directory.files_of_segments()?);
    let Survey { dead, mut plans, .. } =
        Survey::of(directory, &files, live, &mut Default::default(), |id| id != log)?;
    dead.iter().try_for_each(|name| directory.remove(name))?;
    let (all_kept, mut all_dead) = plans.iter().fold((0, 0), |sum, it| (sum.0 + it.kept, sum.1 + it.freed));
    plans.sort_by_key(|plan| plan.kept * 1024 / (plan.kept + plan.freed).max(1));
    for plan in plans {
        if plan.freed < plan.kept / 4 || plan.kept > budget && all_dead <= all_kept {
            break;
        }
        plan.carry_out(core, Haste::Full)?;
        (budget, all_dead) = (budget.saturating_sub(plan.kept), all_dead - plan.freed);
    }
    core.segments.announce_rewrite();
    directory.sync_segments()?;
    crate::usage::record_baseline(directory)
}
