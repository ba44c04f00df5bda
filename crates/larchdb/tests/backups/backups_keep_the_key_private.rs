//! A backup holds the replica's secret key, so it is not left where other users can read it.
#![allow(clippy::unwrap_used)]

use std::fs::{Permissions, set_permissions};
use std::io::Result;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use larch_store::{Access, ByteLocks, Disk, DiskFile, FileId, OsDisk};
use larchdb::{Environment, Replica};

/// As exFAT is usually mounted: whatever mode a file is made with, everybody can read it.
struct NoModes;

macro_rules! as_usual {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> Result<$result> {
            OsDisk.$name($($argument),*)
        }
    )*};
}

impl Disk for NoModes {
    fn open(&self, path: &Path, access: Access) -> Result<Box<dyn DiskFile>> {
        let file = OsDisk.open(path, access)?;
        set_permissions(path, Permissions::from_mode(0o755)).map(|()| file)
    }

    as_usual! {
        locks(path: &Path, access: Access) -> Box<dyn ByteLocks>;
        create_dir_all(dir: &Path) -> ();
        list(dir: &Path) -> Vec<String>;
        file_len(path: &Path) -> u64;
        identity(path: &Path) -> FileId;
        rename(from: &Path, to: &Path) -> ();
        hard_link(from: &Path, to: &Path) -> ();
        remove(path: &Path) -> ();
        sync_dir(dir: &Path) -> ();
        free_bytes(dir: &Path) -> u64;
    }
}

#[test]
fn a_file_system_without_modes_is_refused_before_anything_is_copied() {
    let dir = tempfile::tempdir().unwrap();
    let environment = Environment { disk: Arc::new(NoModes), ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap();
    let copy = dir.path().join("copy");
    std::fs::create_dir(&copy).and_then(|()| set_permissions(&copy, Permissions::from_mode(0o755))).unwrap();
    assert!(depot.back_up(&copy).unwrap_err().to_string().contains("secret key"));
    assert_eq!(copy.read_dir().unwrap().count(), 0);

    let warnings = depot.back_up_anywhere(&copy).unwrap().membership().unwrap().warnings;
    assert!(warnings.concat().contains("Other users can read"));
    assert!(depot.update_backup(&copy).unwrap_err().to_string().contains("secret key"));
}
