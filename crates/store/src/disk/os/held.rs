//! An open directory.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, Mode, OFlags};

use super::above_standard_streams;
use crate::disk::HeldDirectory;

pub struct OsDirectory(File);

impl OsDirectory {
    pub fn open(path: &Path) -> io::Result<OsDirectory> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        above_standard_streams(rustix::fs::open(path, flags, Mode::empty())?.into()).map(OsDirectory)
    }
}

impl HeldDirectory for OsDirectory {
    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    fn put_in_place(&self, from: &str, to: &str) -> io::Result<()> {
        let file = File::from(rustix::fs::openat(&self.0, from, OFlags::CLOEXEC, Mode::empty())?);
        rustix::fs::renameat(&self.0, from, &self.0, to)?;
        file.sync_data()
    }
}
