//! Finding every node that anyone can still reach.

use std::collections::BTreeSet;

use super::{Memory, Room};
use crate::catalog::Catalog;
use crate::log::{History, Position};
use crate::processes::{Pinned, Word};
use crate::record::SetAside;
use crate::segment::{Segment, SegmentId};
use crate::store::Core;
use crate::walk::{Marks, Walk};
use crate::{Error, Result, Store};

/// The records and the pins of one moment.
pub(super) struct Roots {
    end: Position,
    pinned: Pinned,
    /// A session from before a mend may name places that no node on the disk does, so nothing can go yet.
    awaits_mend: bool,
    /// Sealed logs that sessions may still be reading.
    pinned_logs: Vec<SegmentId>,
}

impl Roots {
    /// Adds the log that it seals to `segments`.
    pub fn take(core: &Core, room: &mut Room, segments: &mut BTreeSet<SegmentId>) -> Result<Roots> {
        // No commit can happen while the pins are read, so nothing moves from a pin to a record unseen.
        let appender = core.log.appender()?;
        segments.insert(appender.end().log);
        match room.run(|| appender.catch_up().and_then(|()| appender.seal())) {
            // All that the log ever held then stays, but older garbage can still go.
            Err(Error::Full) => appender.catch_up()?,
            outcome => outcome?,
        }
        room.run(|| appender.forget_spare())?;
        let (end, pinned) = (appender.end(), core.log.pinned()?);
        drop(appender);
        // Listed again, since a log that was sealed after the first listing may hold roots too.
        let logs = core.log.directory.files_of_segments()?.ungrouped.into_iter().filter(|id| id.is_log());
        let is_read = |id: &SegmentId| (pinned.oldest.log..end.log).contains(id) && pinned.contains(*id);
        let awaits_mend = pinned.oldest < core.log.shared.position(Word::Mended);
        Ok(Roots { end, awaits_mend, pinned_logs: logs.filter(is_read).collect(), pinned })
    }

    pub fn keeps_whole(&self, id: SegmentId) -> bool {
        self.awaits_mend || self.pinned.is_everything || id == self.end.log || self.pinned.contains(id)
    }

    /// Also gives the segments in which a node that is set aside cannot be read. Its children are likely to be there.
    pub fn mark(
        &self,
        store: &Store,
        memory: &mut Memory,
        gauge: &dyn Fn(u64),
    ) -> Result<(Marks, BTreeSet<SegmentId>)> {
        let (directory, nodes) = (&store.core.log.directory, &store.session()?);
        // A session may begin in the current log at any time, so all of it counts, whatever the pins say.
        let current = History::read(directory, self.end.at(0), self.end)?;
        let left_aside = memory.mark_lasting(nodes, &current.first, gauge)?;
        let mut walk = Walk::marking(&store.core).after(memory.marks.clone());
        (walk.gauge, walk.aside) = (gauge, SetAside::read(nodes)?);
        walk.mark(&current.first.fold.trees())?;
        for found in memory.other_records(nodes, &current.first).chain(left_aside.into_iter().map(Ok)) {
            let (name, record) = found?;
            walk.mark_record(&name, &record)?;
        }
        mark_updates(&mut walk, &current)?;

        for &log in &self.pinned_logs {
            let end = Position { log, offset: Segment::open(directory, log)?.trailer.frames_end };
            // With no frames left it was swept before, so its pin is a collision.
            if end.offset > 0 {
                let history = History::read(directory, self.pinned.oldest, end)?;
                mark_differences(&mut walk, nodes, &current.first, &history.first)?;
                mark_updates(&mut walk, &history)?;
            }
        }
        let unread = walk.mark_set_aside()?;
        Ok((walk.into_marks()?, unread))
    }
}

fn mark_differences(
    walk: &mut Walk,
    nodes: &crate::Session,
    marked: &Catalog,
    catalog: &Catalog,
) -> Result<()> {
    walk.mark(&catalog.fold.trees())?;
    for name in marked.differences(nodes, catalog) {
        let name = name?;
        walk.mark_record(&name, &catalog.get(nodes, &name)?.unwrap_or_default())?;
    }
    Ok(())
}

fn mark_updates(walk: &mut Walk, history: &History) -> Result<()> {
    for update in &history.updates {
        walk.mark(&update.fold.unwrap_or_default().trees())?;
        for (name, change) in &update.changes {
            change.record.iter().try_for_each(|record| walk.mark_record(name, record))?;
        }
    }
    Ok(())
}
