//! A copy of a store as it stood at one moment, made while it is in use.

use std::path::Path;

use crate::collect::{Haste, copy_live};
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
        self.back_up_as_of(self.session()?, dir)
    }

    /// [`back_up`](Store::back_up), of what one of its sessions reads.
    pub fn back_up_as_of(&self, session: Session, dir: &Path) -> Result<Store> {
        let log = &self.core.log;
        Store::build(Directory::new(log.directory.disk.clone(), dir), Options::default(), |directory| {
            let (mut walk, mut left_out) = (Walk::marking(&self.core), Batch::default());
            walk.mark(&session.catalog().fold.trees())?;
            let aside = SetAside::read(&session)?;
            for item in session.scan(&[]) {
                let (name, record) = item?;
                if aside.holds(&name, &record) { left_out.remove(name) } else { walk.mark(&record.trees)? }
            }
            for (&id, live) in &walk.into_marks()?.0 {
                if !copy_live(&self.core, directory, id, live, Haste::Full)? {
                    return Err(log.directory.corrupt(
                        &id.name(),
                        "a node fails its checksum, and `larch verify --repair-from` may mend it",
                    ));
                }
            }
            crate::usage::record_baseline(directory)?;
            let mut catalog = session.catalog().clone();
            if !left_out.is_empty() {
                catalog.apply(catalog.admit(&session, left_out)?);
            }
            Ok((log.shared.get(Word::NextSegment), catalog))
        })
    }
}
