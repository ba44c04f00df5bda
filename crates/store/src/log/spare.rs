//! The file of the next log, filled with zeros ahead of time so that no save waits for that.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::Log;
use super::append::{Appender, write_zeros};
use crate::processes::Word;
use crate::segment::SegmentId;
use crate::{Access, DiskFile, Options, Result};

/// A spare is forgotten when the last process leaves, so one that only saves and exits makes none.
const COMMITS_BEFORE_A_SPARE: u64 = 4;
/// Set in the shared word while the spare is being filled.
const UNFINISHED: u64 = 1 << 32;

impl Log {
    /// Called after a commit. Begins the spare once the log is half full.
    pub fn look_ahead(&self) -> Result<()> {
        let is_due = || {
            self.shared.get(Word::Spare) == 0
                && self.shared.position(Word::End).offset > self.options.log_bytes / 2
        };
        if self.commits.fetch_add(1, Relaxed) < COMMITS_BEFORE_A_SPARE || !is_due() {
            return Ok(());
        }
        let appender = self.appender()?;
        if !is_due() {
            return Ok(());
        }
        self.commits.store(0, Relaxed);
        self.reserve.provide_for(0)?;
        let (id, file) = SegmentId::create_log(&self.directory, &self.shared)?;
        let unfinished = UNFINISHED | u64::from(id.0);
        self.shared.set(Word::Spare, unfinished);
        drop(appender);
        // While this process's slot is held, no recovery can reset the word and use the number again.
        let (directory, shared, slot, options) =
            (self.directory.clone(), self.shared.clone(), self.pins.clone(), self.options);
        self.directory.disk.run_soon(Box::new(move || {
            let word = shared.word(Word::Spare);
            let is_ready = fill(&*file, &options, || word.load(SeqCst) == unfinished).is_ok()
                && directory.sync_segments().is_ok()
                && word.compare_exchange(unfinished, id.0.into(), SeqCst, SeqCst).is_ok();
            if !is_ready {
                // The collector removes what is left.
                let _ = file.set_len(0);
            }
            drop(slot);
        }));
        Ok(())
    }
}

/// Syncing each piece keeps the disk's queue short for the saves that share it.
fn fill(file: &dyn DiskFile, options: &Options, is_wanted: impl Fn() -> bool) -> Result<()> {
    let piece = 2 * options.log_step();
    for from in (0..=options.log_bytes).step_by(piece as usize).take_while(|_| is_wanted()) {
        write_zeros(file, from, from + piece, piece)?;
        file.sync()?;
    }
    Ok(())
}

impl Appender<'_> {
    /// Leaves the spare, if there is one, to the collector.
    pub fn forget_spare(&self) {
        self.log.shared.set(Word::Spare, 0);
    }

    /// A file of zeros with a durable name, and a number above the current log's.
    pub(super) fn take_spare(&self) -> Result<Option<(SegmentId, Arc<dyn DiskFile>)>> {
        let id = SegmentId(self.log.shared.word(Word::Spare).swap(0, SeqCst).try_into().unwrap_or(0));
        (id > self.end().log)
            .then(|| Ok((id, self.log.directory.open(&id.name(), Access::Write)?)))
            .transpose()
    }
}
