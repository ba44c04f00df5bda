//! A new store that shares the segments of another.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use larch_tree::Tree;

use crate::catalog::Catalog;
use crate::collect::{Haste, copy_live};
use crate::directory::{Directory, FORMAT};
use crate::log::read_head;
use crate::processes::Word;
use crate::segment::{Segment, SegmentId};
use crate::walk::Walk;
use crate::{Batch, Disk, Options, Record, Result, Store};

impl Store {
    /// Opens a store to copy from. One of an older format opens read-only, and so stays fit for the older program.
    pub fn open_as_seed(disk: Arc<dyn Disk>, dir: &Path) -> Result<Store> {
        let mut directory = Directory::new(disk, dir);
        directory.is_read_only = read_head(&directory)?.1 < FORMAT;
        Store::open_in(directory, Options::default())
    }

    /// Makes a store in `dir` whose only record, named `record`, holds `trees` from the store in `from`.
    ///
    /// Segments of bulk data are hard-linked, or copied across file systems. No record of `from` comes
    /// along, not even as dead bytes. The trees must be committed there, and stay so or be held by a
    /// session until this returns.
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
                if id.is_log() || !link(&source.core.log.directory, directory, id)? {
                    copy_live(&source.core, directory, id, live, Haste::Full)?;
                }
            }
            crate::usage::record_baseline(directory)?;
            Ok((source.core.log.shared.get(Word::NextSegment), catalog))
        })
    }
}

/// Returns false if the two directories cannot share files.
fn link(from: &Directory, to: &Directory, id: SegmentId) -> Result<bool> {
    to.remove(&id.name())?;
    match to.disk.hard_link(&from.path(&id.name()), &to.path(&id.name())) {
        Ok(()) => Segment::open(to, id).map(|_| true),
        Err(error) => match error.kind() {
            ErrorKind::CrossesDevices
            | ErrorKind::TooManyLinks
            | ErrorKind::PermissionDenied
            | ErrorKind::Unsupported => Ok(false),
            _ => Err(error.into()),
        },
    }
}
