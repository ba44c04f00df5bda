//! The file of the next log, made ahead so that no one save pays for all of a rotation.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::Log;
use super::append::{Appender, write_zeros};
use crate::processes::Word;
use crate::segment::SegmentId;
use crate::{Access, DiskFile, Result};

/// A spare is forgotten when the last process leaves, so one that only saves and exits makes none.
const COMMITS_BEFORE_A_SPARE: u64 = 4;

impl Log {
    /// Called after a commit. Prepares what a process that keeps saving will need.
    pub fn look_ahead(&self) -> Result<()> {
        self.make_spare_if_due()?;
        self.lay_mirror_if_due()
    }

    /// It is due once the log is nearly full.
    fn make_spare_if_due(&self) -> Result<()> {
        let is_due = || {
            self.shared.get(Word::Spare) == 0
                && self.shared.position(Word::End).offset > self.options.log_bytes / 4 * 3
        };
        if self.commits.fetch_add(1, Relaxed) < COMMITS_BEFORE_A_SPARE || !is_due() {
            return Ok(());
        }
        let _appender = self.appender()?;
        if is_due() {
            self.reserve.provide_for(0)?;
            let (id, file) = SegmentId::create_log(&self.directory, &self.shared)?;
            let step = self.options.log_step();
            write_zeros(&*file, 0, 3 * step, step)
                .and_then(|()| Ok(file.sync()?))
                .and_then(|()| self.directory.sync_segments())
                .inspect_err(|_| drop(self.directory.remove(&id.name())))?;
            self.shared.set(Word::Spare, id.0.into())?;
        }
        Ok(())
    }
}

impl Appender<'_> {
    /// Leaves the spare, if there is one, to the collector.
    pub fn forget_spare(&self) -> Result<()> {
        Ok(self.log.shared.set(Word::Spare, 0)?)
    }

    /// A file of zeros with a durable name, and a number above the current log's.
    pub(super) fn take_spare(&self) -> Result<Option<(SegmentId, Arc<dyn DiskFile>)>> {
        let id = SegmentId(self.log.shared.get(Word::Spare) as u32);
        self.forget_spare()?;
        (id > self.end().log)
            .then(|| Ok((id, self.log.directory.open(&id.name(), Access::Write)?)))
            .transpose()
    }
}
