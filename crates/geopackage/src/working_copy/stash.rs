//! Where a check-in keeps its records, since they may not all fit in memory.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use larch_os::files::AtOffset;

use crate::Result;

const MOST_IN_MEMORY: usize = 8 << 20;

/// The first records stay in memory. The rest go to a file with no name, beside the working copy.
pub struct Stash {
    beside: PathBuf,
    in_memory: Cell<usize>,
    file: OnceCell<Arc<File>>,
    end: Cell<u64>,
}

/// A record in a [`Stash`].
#[derive(Clone)]
pub struct Stashed(Place);

#[derive(Clone)]
enum Place {
    Memory(Bytes),
    File { file: Arc<File>, start: u64, length: usize },
}

impl Stash {
    pub(super) fn beside(path: &Path) -> Stash {
        Stash { beside: path.into(), in_memory: 0.into(), file: OnceCell::new(), end: 0.into() }
    }

    /// Keeps `value`, if there is one. If it equals the `likely` one, it takes no more room.
    pub fn keep(&self, value: Option<Bytes>, likely: Option<&Stashed>) -> Result<Option<Stashed>> {
        match (value, likely) {
            (Some(value), Some(likely)) if likely.load()? == value => Ok(Some(likely.clone())),
            (value, _) => value.map(|value| self.add(&value)).transpose(),
        }
    }

    pub(super) fn add(&self, value: &[u8]) -> Result<Stashed> {
        if self.in_memory.get() + value.len() > MOST_IN_MEMORY {
            return Ok(Stashed(self.write(value).map_err(larch_formats::Error::Io)?));
        }
        self.in_memory.set(self.in_memory.get() + value.len());
        Ok(Stashed(Place::Memory(Bytes::copy_from_slice(value))))
    }

    fn write(&self, value: &[u8]) -> io::Result<Place> {
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let whole = std::path::absolute(&self.beside)?;
                let file = tempfile::tempfile_in(whole.parent().unwrap_or(&whole))?;
                self.file.get_or_init(|| file.into())
            }
        };
        let start = self.end.replace(self.end.get() + value.len() as u64);
        file.write_all_at(value, start)?;
        Ok(Place::File { file: file.clone(), start, length: value.len() })
    }
}

impl Stashed {
    /// Reads a record that may be absent.
    pub fn read(value: &Option<Stashed>) -> Result<Option<Bytes>> {
        value.as_ref().map(Stashed::load).transpose()
    }

    pub(super) fn load(&self) -> Result<Bytes> {
        match &self.0 {
            Place::Memory(value) => Ok(value.clone()),
            Place::File { file, start, length } => {
                let mut value = vec![0; *length];
                file.read_exact_at(&mut value, *start).map_err(larch_formats::Error::Io)?;
                Ok(value.into())
            }
        }
    }
}
