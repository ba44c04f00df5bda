//! Writing a range as a file.

use std::io::Write;

use larch_formats::{LeftOut, Sorter, WriteOptions};
use larch_store::Batch;
use larch_tree::Edit;

use super::baseline::Baseline;
use super::{ExportOptions, Exported, NAMED_KEYS, Selection, layouts};
use crate::history::tables;
use crate::{Replica, Result, Snapshot, names};

impl Replica {
    /// Writes a range of `revision` to `out`, and notes what the file showed, so that importing it later
    /// saves only its own edits. `progress` is told how many more keys have been read.
    ///
    /// ```
    /// use larchdb::KeyRange;
    /// use larchdb::files::{ExportOptions, Format};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// replica.branch("main")?.put("7", r#"{"lot":7,"use":"orchard"}"#)?;
    /// let (options, mut file) = (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    /// replica.export("main", &options, &mut file, |_| ())?;
    /// assert_eq!(file, b"lot,use\r\n7,orchard\r\n");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn export(
        &self,
        revision: &str,
        options: &ExportOptions,
        out: impl Write + Send,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Exported> {
        let (from, range) = (self.snapshot(revision)?, &options.range);
        let has_conflicts = from.conflicts(range.clone()).next().transpose()?.is_some();
        let mut source = Selection::new(&from, range.clone());
        (source.has_conflicts, source.progress) = (has_conflicts, &progress);
        let (mut absent, mut left_out, mut left_out_count) = (Sorter::new(self.dir()), Vec::new(), 0);
        let leave_out = |entry: LeftOut| {
            left_out_count += 1;
            left_out.extend((left_out.len() < NAMED_KEYS).then(|| entry.clone()));
            absent.push(Edit::delete(entry.key))
        };
        let how = WriteOptions { format: options.format, layout: layouts::find(from.nodes(), range)? };
        let keys = larch_formats::write(&how, &source, out, leave_out)?;
        // A replica on a full or read-only disk must still give up its data.
        let failure = self.note_export(&from, revision, options, keys, absent).err();
        let notes = Vec::from_iter(failure.map(|error| {
            format!(
                "the export could not be noted, so importing this file would undo any later work: {error}"
            )
        }));
        Ok(Exported { keys, left_out_count, left_out, has_conflicts, notes, from })
    }

    fn note_export(
        &self,
        from: &Snapshot,
        revision: &str,
        options: &ExportOptions,
        keys: u64,
        absent: Sorter,
    ) -> Result<()> {
        let (session, version, mut batch) = (from.nodes(), from.version(), Batch::default());
        // A local branch's export is new work to any other branch.
        let is_local = !names::is_shared(revision) && tables::BRANCHES.has(session, &revision.into())?;
        let branch = is_local.then(|| revision.into());
        let baseline = Baseline::of_export(version.contents, keys, branch, options.clone());
        baseline.with(session, absent.finish()?)?.store(&self.session()?, &mut batch)?;
        Ok(session.commit(batch).map(drop)?)
    }
}
