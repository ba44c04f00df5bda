//! A copy of a store as it stood at one moment, made while it is in use.

use std::path::Path;

use crate::collect::{Haste, copy_live};
use crate::directory::Directory;
use crate::processes::Word;
use crate::walk::Walk;
use crate::{Options, Result, Store};

impl Store {
    /// Copies every record, and the nodes that they reach, into a new store in `dir`.
    ///
    /// Writes and collections go on meanwhile. The copy shares no file with this store, and does not
    /// open until it is whole and durable. If any node is damaged, no copy is left.
    pub fn back_up(&self, dir: &Path) -> Result<Store> {
        let (session, log) = (self.session()?, &self.core.log);
        Store::build(Directory::new(log.directory.disk.clone(), dir), Options::default(), |directory| {
            let mut walk = Walk::marking(&self.core);
            walk.mark(&[session.catalog().fold.tree])?;
            for item in session.scan(&[]) {
                walk.mark(&item?.1.trees)?;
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
            Ok((log.shared.get(Word::NextSegment), session.catalog().clone()))
        })
    }
}
