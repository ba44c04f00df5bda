//! A copy of a store as it stood at one moment, made while it is in use.

mod copying;
mod links;
mod update;

use std::path::Path;

use larch_tree::Tree;

use crate::catalog::Catalog;
use crate::directory::Directory;
use crate::processes::Word;
use crate::record::SetAside;
use crate::walk::Walk;
use crate::{Batch, Options, Result, Session, Store};

impl Store {
    /// Copies every record, and the nodes that they reach, into a new store in `dir`.
    ///
    /// Writes and collections go on meanwhile. The copy shares no file with this store, and does not
    /// open until it is whole and durable. If any node is damaged, no copy is left.
    pub fn back_up(&self, dir: &Path) -> Result<Store> {
        self.back_up_as_of(self.session()?, dir, Batch::default())
    }

    /// [`back_up`](Store::back_up), of what one of its sessions reads. The copy has `changes` from the start.
    pub fn back_up_as_of(&self, session: Session, dir: &Path, mut changes: Batch) -> Result<Store> {
        let log = &self.core.log;
        Store::build(Directory::new(log.directory.disk.clone(), dir), Options::default(), |directory| {
            let mut walk = Walk::marking(&self.core);
            visit_records(&session, &mut changes, |trees| walk.mark(trees))?;
            copying::copy_lacking(&self.core, directory, &walk.into_marks()?, None)?;
            crate::usage::record_baseline(directory)?;
            Ok((log.shared.get(Word::NextSegment), catalog_with(&session, changes)?))
        })
    }
}

/// Visits the trees of the records that a backup has. It adds the removal of the others to `changes`.
fn visit_records(
    session: &Session,
    changes: &mut Batch,
    mut visit: impl FnMut(&[Tree]) -> Result<()>,
) -> Result<()> {
    visit(&session.catalog().fold.trees())?;
    let aside = SetAside::read(session)?;
    for item in session.scan(&[]) {
        let (name, record) = item?;
        if aside.holds(&name, &record) { changes.remove(name) } else { visit(&record.trees)? }
    }
    Ok(())
}

fn catalog_with(session: &Session, changes: Batch) -> Result<Catalog> {
    let mut catalog = session.catalog().clone();
    if !changes.is_empty() {
        catalog.apply(catalog.admit(session, changes)?);
    }
    Ok(catalog)
}
