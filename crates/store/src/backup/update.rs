//! Bringing an earlier backup up to date.
//!
//! A backup has each node at the place where its original has it, so only the places that it lacks are copied. Its
//! records change last, in the one step that starts a new log. Until then it is the earlier backup, whole.

use super::copying::{bytes_of, copy_lacking};
use crate::collect::{Haste, Survey};
use crate::processes::Word;
use crate::segment::REWRITE;
use crate::store::Core;
use crate::walk::{Marks, Ordinals, Walk};
use crate::{Batch, Error, Result, Session, Store};

/// An update rewrites one byte to free room for so many that it has copied, unless over half of the backup is dead.
const COPIED_PER_REWRITTEN: u64 = 8;

impl Store {
    /// Makes `backup` what [`back_up_as_of`](Store::back_up_as_of) would make now. It copies and rehashes only the nodes
    /// that are new. If it fails or is cut short, `backup` is the earlier backup or else the new one. Returns the bytes of those nodes.
    pub fn update_backup(&self, session: Session, backup: &Store, mut changes: Batch) -> Result<u64> {
        let (source, target) = (&*self.core, &*backup.core);
        let _rewriting = target.rewrite_lock.lock()?;
        let wanted = marks_of(Walk::marking(source), &session, &mut changes)?;
        let had = marks_of(Walk::marking(target), &backup.session()?, &mut Batch::default())?;
        // The backup's own log must have a number that none of the original's segments has.
        let next = source.log.shared.get(Word::NextSegment);
        target.log.shared.update(Word::NextSegment, |own| own.max(next))?;
        backup.amend_backup(Batch::default())?;

        let mut update = || {
            let copied = copy_new(source, target, &wanted, &had)?;
            marks_of(Walk::inspecting(target, &|_| true).after(had.clone()), &session, &mut changes)?;
            // A mend may have given the original's node other children than the backup's has.
            let live = marks_of(Walk::marking(target), &session, &mut changes)?;
            Ok::<_, Error>((copied, live))
        };
        let ((new, copied), live) = update().inspect_err(|_| _ = tidy(backup, &had, 0))?;
        backup.restart_with(&session, changes)?;
        // The update is done, and the next one tries again.
        _ = tidy(backup, &live, copied / COPIED_PER_REWRITTEN).inspect_err(
            |error| tracing::warn!(%error, "the backup keeps some files that it no longer needs"),
        );
        Ok(new)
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
    super::mark_records(&mut walk, session, changes)?;
    walk.into_marks()
}

/// Returns the bytes of the new nodes, and those that it wrote.
fn copy_new(source: &Core, target: &Core, wanted: &Marks, had: &Marks) -> Result<(u64, u64)> {
    let mut new = Marks::default();
    for (&id, wanted) in &wanted.0 {
        let (shared, lacking): (Vec<_>, Vec<_>) = wanted.iter().partition(|it| had.contains(id.place(*it)));
        for place in shared.into_iter().map(|ordinal| id.place(ordinal)) {
            if source.locate(place)?.1.fingerprint != target.locate(place)?.1.fingerprint {
                return Err(Error::OtherBackup(target.log.directory.root.clone()));
            }
        }
        new.0.extend((!lacking.is_empty()).then(|| (id, Ordinals::from_iter(lacking))));
    }
    let copied = copy_lacking(source, &target.log.directory, &new, Some((target, had)));
    target.segments.announce_rewrite();
    let sizes = new.0.iter().map(|(id, ordinals)| bytes_of(*id, &[(source, ordinals)]));
    copied.and_then(|copied| Ok((sizes.sum::<Result<_>>()?, copied)))
}

/// Removes the segments that have nothing `live`, and rewrites the emptiest of the rest within a `budget` of bytes.
fn tidy(backup: &Store, live: &Marks, mut budget: u64) -> Result<()> {
    let (core, directory) = (&*backup.core, &backup.core.log.directory);
    directory.remove(REWRITE)?;
    // Somebody is still reading the earlier backup.
    if backup.open_sessions()?.is_some() {
        return Ok(());
    }
    let log = core.log.rows().0;
    let Survey { dead, mut plans, .. } =
        Survey::of(directory, &directory.files_of_segments()?, live, &mut Default::default(), |id| {
            id != log
        })?;
    dead.iter().try_for_each(|name| directory.remove(name))?;
    let (all_kept, mut all_dead) = plans.iter().fold((0, 0), |sum, it| (sum.0 + it.kept, sum.1 + it.freed));
    plans.sort_by_key(|plan| plan.kept * 1024 / (plan.kept + plan.freed));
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
