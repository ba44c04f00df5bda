//! What an export adds to its rows. An import reads it, and never stores it.

use larch_tree::Edit;

use crate::stamp::{STAMP, Stamp};

/// The column or property in which an export says that a value is provisional.
pub const PROVISIONAL: &str = "larch_conflict";
/// The property in which a GeoJSON export gives keys that no other property holds.
pub const KEY: &str = "larch_key";
/// The column in which a working copy names each row's base.
pub const LABEL: &str = "larch_row";
/// The column in which a crew names the features that a row was split or joined from.
pub const PARENTS: &str = "larch_parents";
/// A shapefile keeps so many letters of a name.
pub(crate) const SHAPEFILE_NAME: usize = 10;
/// As many as a table can have.
const MAX_FIELDS: usize = 1 << 16;

/// The mark that a column holds, however a program has spelt its name.
pub(crate) fn mark_named(name: &str) -> Option<&'static str> {
    let is_named =
        |mark: &&str| is_alike(name, mark) || is_alike(name, &mark[..mark.len().min(SHAPEFILE_NAME)]);
    [STAMP, PROVISIONAL, KEY, LABEL, PARENTS].into_iter().find(is_named)
}

/// Whether a layer, or a program that reads it, has another use for the name. `_fid` gets one too, so that the column
/// `_fid` always shows `fid`.
pub fn needs_underscore(field: &str) -> bool {
    let name = field.trim_start_matches('_').to_ascii_lowercase();
    name.starts_with("larch_") || matches!(&name[..], "" | "fid" | "geom" | "geometry" | "rowid")
}

/// Whether two names of columns differ at most in their case, and in what stands between their words.
pub(crate) fn is_alike(name: &str, other: &str) -> bool {
    let plain = |byte: u8| if b" .-".contains(&byte) { b'_' } else { byte.to_ascii_lowercase() };
    name.len() == other.len() && name.bytes().map(plain).eq(other.bytes().map(plain))
}

/// An edit as a file has it.
#[derive(Clone, Debug)]
pub struct Row {
    /// Its key and value.
    pub edit: Edit,
    /// What it has besides.
    pub marks: Marks,
}

impl Row {
    /// Whether it has the very key and value that its stamp is of.
    pub(crate) fn is_as_exported(&self) -> bool {
        let Row { edit: Edit { key, value }, marks } = self;
        marks.stamp.zip(value.as_ref()).is_some_and(|(stamp, value)| stamp.is_for(key) && stamp.is_of(value))
    }
}

/// The marks of one row.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Marks {
    /// Its stamp, which may have been copied from another row.
    pub stamp: Option<Stamp>,
    /// Its line, or its number among the features. It is zero for a row that is of no file.
    pub(crate) row: u64,
    /// A bit for each field that had a guard, in order of name.
    guarded: Vec<u8>,
}

impl Marks {
    pub(crate) fn with(stamp: Option<Stamp>) -> Marks {
        Marks { stamp, ..Marks::default() }
    }

    pub(crate) fn note_guard(&mut self, field: usize) {
        if field < MAX_FIELDS {
            self.guarded.resize(self.guarded.len().max(field / 8 + 1), 0);
            self.guarded[field / 8] |= 1 << (field % 8);
        }
    }

    pub(crate) fn is_guarded(&self, field: usize) -> bool {
        self.guarded.get(field / 8).is_some_and(|bits| bits >> (field % 8) & 1 == 1)
    }

    /// Empty if there are none. A sorted record has its row apart from these.
    pub(crate) fn encode(&self) -> Vec<u8> {
        if self.stamp.is_none() && self.guarded.is_empty() {
            return Vec::new();
        }
        let stamp = self.stamp.map(|stamp| stamp.to_string()).unwrap_or_default();
        [&[stamp.len() as u8], stamp.as_bytes(), &self.guarded].concat()
    }

    pub(crate) fn decode(row: u64, bytes: &[u8]) -> Marks {
        let Some((&length, rest)) = bytes.split_first() else { return Marks { row, ..Marks::default() } };
        let (stamp, guarded) = rest.split_at(length.into());
        Marks { stamp: Stamp::parse(stamp), row, guarded: guarded.into() }
    }
}
