//! Who owns a file, and who else may use it.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{Access, access};

const PRIVATE: u32 = 0o600;

/// Only the owner may read and write.
pub fn private() -> Permissions {
    Permissions::from_mode(PRIVATE)
}

/// What any program asks for a new file. The user's `umask` narrows it.
pub fn ordinary() -> Permissions {
    Permissions::from_mode(0o666)
}

/// Makes a [`private`] file to write to, which must not exist yet.
pub fn create_private(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(PRIVATE).open(path)
}

/// The number of the user who owns a file or folder.
pub fn owner(path: &Path) -> io::Result<u32> {
    path.metadata().map(|about| about.uid())
}

/// False for a file that is not there, such as one on a simulated disk.
pub fn is_readable_by_others(file: &Path) -> bool {
    file.metadata().is_ok_and(|about| about.permissions().mode() & 0o044 != 0)
}

/// Whether other users can reach the files in a folder.
pub fn is_open_to_others(dir: &Path) -> bool {
    dir.metadata().is_ok_and(|about| about.permissions().mode() & 0o011 != 0)
}

/// Whether the user who started this process may write there.
pub fn is_writable(path: &Path) -> bool {
    access(path, Access::WRITE_OK).is_ok()
}
