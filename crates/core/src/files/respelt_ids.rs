//! Stops a record from being added again under an id that a spreadsheet respelt.

use std::collections::HashSet;
use std::ops::Bound;

use bytes::Bytes;
use larch_formats::fit;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use super::rows::EXAMPLES;
use crate::{Error, Result};

/// Bounds the memory. Past it a file is refused where it might have passed, and never the other way.
const MOST_REMEMBERED: usize = 1 << 20;

/// The stored key that a spreadsheet would have turned into the new `key`.
pub fn source_of(
    session: &Session,
    contents: Tree,
    key: &[u8],
    overlay: &fit::Overlay,
) -> Result<Option<Bytes>> {
    fit::respelt_from(key, overlay.has_key_parts(), |start| {
        let rest = KeyRange { start: Bound::Included(Bytes::copy_from_slice(start)), end: Bound::Unbounded };
        Ok(contents.range(session, rest).next().transpose()?.map(|(key, _)| key))
    })
}

/// The key under which a record is stored, if that only looks like its id.
pub fn stored_key(session: &Session, contents: Tree, key: Bytes) -> Result<Bytes> {
    for other in fit::lookalike_keys(&key) {
        if contents.get_unloaded(session, &other)?.is_some()
            && contents.get_unloaded(session, &key)?.is_none()
        {
            return Ok(other);
        }
    }
    Ok(key)
}

/// A new id `7` beside a stored `007` is a record of its own only if the file has both.
#[derive(Default)]
pub struct RespeltIds {
    in_file: HashSet<Vec<u8>>,
    /// New keys, each with its source.
    suspects: Vec<(Bytes, Bytes)>,
}

impl RespeltIds {
    pub fn note_in_file(&mut self, key: &[u8]) {
        if self.in_file.len() < MOST_REMEMBERED {
            self.in_file.insert(key.into());
        }
    }

    pub fn suspect(&mut self, key: &[u8], source: Bytes) -> Result<()> {
        self.suspects.push((Bytes::copy_from_slice(key), source));
        if self.suspects.len() > MOST_REMEMBERED { self.check() } else { Ok(()) }
    }

    pub fn check(&mut self) -> Result<()> {
        self.suspects.retain(|(_, source)| !self.in_file.contains(&source[..]));
        if self.suspects.is_empty() {
            return Ok(());
        }
        let mut problem =
            String::from("a spreadsheet seems to have respelt some ids, which would add their records again");
        for (key, source) in self.suspects.iter().take(EXAMPLES) {
            let [key, source] = [key, source].map(|key| String::from_utf8_lossy(key));
            problem +=
                &format!("\n  the record {key:?} is new, but {source:?} is stored and is not in the file");
        }
        if self.suspects.len() > EXAMPLES {
            problem += &format!("\n  ({} ids in all)", self.suspects.len());
        }
        Err(Error::Invalid(
            problem + "\nCorrect the ids. If they are new records, import just those rows with --exact",
        ))
    }
}
