//! A new store that shares the segments of another.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use larch_tree::Tree;

use crate::catalog::Catalog;
use crate::collect::{Haste, copy_live};
use crate::directory::{Directory, FORMAT_2, read_range};
use crate::error::unless_unreadable;
use crate::log::read_head;
use crate::processes::Word;
use crate::segment::{Entry, Segment, SegmentId};
use crate::walk::{Ordinals, Walk};
use crate::{Batch, Disk, Options, Record, Result, Store};

impl Store {
    /// Opens a store to copy from. One of format 1 opens read-only, and so stays fit for the older program.
    pub fn open_as_seed(disk: Arc<dyn Disk>, dir: &Path) -> Result<Store> {
        let mut directory = Directory::new(disk, dir);
        directory.is_read_only = read_head(&directory)?.1 < FORMAT_2;
        Store::open_in(directory, Options::default())
    }

    /// Whether opening the store in `dir` for writing would shut Larch 0.1 out.
    pub fn has_format_1(disk: Arc<dyn Disk>, dir: &Path) -> Result<bool> {
        Ok(read_head(&Directory::new(disk, dir))?.1 < FORMAT_2)
    }

    /// Makes a store in `dir` whose only record, named `record`, holds `trees` from the store in `from`.
    ///
    /// Segments of bulk data are hard-linked, or copied across file systems. No record of `from` comes
    /// along, not even as dead bytes. The trees must be committed there, and stay so or be held by a
    /// session until this returns. Every node is checked, and if one is missing or damaged no store is left.
    pub fn adopt(
        disk: Arc<dyn Disk>,
        from: &Path,
        dir: &Path,
        trees: &[Tree],
        record: &[u8],
    ) -> Result<Store> {
        let source = Store::open_as_seed(disk.clone(), from)?;
        let session = source.session()?;
        let mut batch = Batch::default();
        batch.set(record, Record { trees: trees.to_vec(), ..Record::default() });
        batch.check_limits()?;
        let mut catalog = Catalog::default();
        catalog.apply(catalog.admit(&session, batch)?);

        Store::build(Directory::new(disk, dir), Options::default(), |directory| {
            let mut walk = Walk::marking(&source.core);
            walk.mark(trees)?;
            for (&id, live) in &walk.into_marks()?.0 {
                // Logs hold records, and so secrets.
                let is_linked = !id.is_log() && link(&source.core.log.directory, directory, id, live)?;
                if !is_linked && !copy_live(&source.core, directory, id, live, Haste::Full)? {
                    let reason = "the seed lacks a node, or one fails its checksum";
                    return Err(source.core.log.directory.corrupt(&id.name(), reason));
                }
            }
            crate::usage::record_baseline(directory)?;
            Ok((source.core.log.shared.get(Word::NextSegment), catalog))
        })
    }
}

/// Returns false if the two directories cannot share files, or the file does not have all the `live` nodes.
fn link(from: &Directory, to: &Directory, id: SegmentId, live: &Ordinals) -> Result<bool> {
    to.remove(&id.name())?;
    match to.disk.hard_link(&from.path(&id.name()), &to.path(&id.name())) {
        Ok(()) => Ok(unless_unreadable(secure(to, id, live))? == Some(true)),
        Err(error) => match error.kind() {
            // It is in a group, which also holds records.
            ErrorKind::NotFound => Ok(false),
            ErrorKind::CrossesDevices
            | ErrorKind::TooManyLinks
            | ErrorKind::PermissionDenied
            | ErrorKind::Unsupported => Ok(false),
            _ => Err(error.into()),
        },
    }
}

/// Syncs a linked file, which another program may just have written, and says whether its `live` nodes are intact.
fn secure(directory: &Directory, id: SegmentId, live: &Ordinals) -> Result<bool> {
    let segment = Segment::open(directory, id)?;
    segment.file.sync()?;
    let (entries, rows) = (read_range(&*segment.file, 0, segment.trailer.rows_start)?, segment.rows()?);
    let is_intact = |ordinal: usize| {
        let row = rows.get(ordinal)?;
        let stored = entries.get(row.offset as usize..row.span().end as usize)?;
        Some(Entry::is_intact(stored, row.fingerprint, id.place(ordinal)))
    };
    Ok(live.iter().all(|ordinal| is_intact(ordinal) == Some(true)))
}
