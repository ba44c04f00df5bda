//! Files and folders that the user names. Their failures are not the replica's, and have an exit code of their own.

use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::anyhow;
use larch_os::permissions::is_writable;

/// The library cannot tell whose failure it passes on, so the file notes its own.
static FAILURE: OnceLock<String> = OnceLock::new();

pub fn failure() -> Option<anyhow::Error> {
    FAILURE.get().map(|message| anyhow!("{message}"))
}

pub struct Named<T>(T, PathBuf);

impl<T> Named<T> {
    pub fn new(file: T, path: &Path) -> Named<T> {
        Named(file, path.into())
    }

    fn noting<U>(&mut self, verb: &str, work: impl FnOnce(&mut T) -> io::Result<U>) -> io::Result<U> {
        work(&mut self.0).inspect_err(|error| {
            // A reader that has closed the pipe has all that it wants.
            if !matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::BrokenPipe) {
                _ = FAILURE.set(format!("cannot {verb} {}: {error}", self.1.display()));
            }
        })
    }
}

impl<T: Read> Read for Named<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.noting("read", |file| file.read(buffer))
    }
}

impl<T: Write> Write for Named<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.noting("write", |file| file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.noting("write", Write::flush)
    }
}

/// Blames `dir` for an error in making a replica there, if it is no folder that can be written to.
pub fn blame_folder(dir: &Path, error: larchdb::Error) -> anyhow::Error {
    match &error {
        larchdb::Error::Io(cause) | larchdb::Error::Store(larch_store::Error::Io(cause))
            if cause.raw_os_error().is_some() && (!dir.is_dir() || !is_writable(dir)) =>
        {
            anyhow!("cannot write to {}: {cause}", dir.display())
        }
        _ => error.into(),
    }
}
