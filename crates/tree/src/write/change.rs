//! Changes to the entries of one level.

use crate::node::{Entry, precedes};

/// A new entry for one level, or the removal of one.
#[derive(Clone, Copy)]
pub(super) struct Change<'a> {
    pub entry: Entry<'a>,
    is_removal: bool,
}

impl<'a> Change<'a> {
    pub fn put(entry: Entry<'a>) -> Change<'a> {
        Change { entry, is_removal: false }
    }

    pub fn remove(key: &'a [u8]) -> Change<'a> {
        Change { entry: Entry { key, payload: &[], place: None }, is_removal: true }
    }
}

/// Appends to `merged` the entries that `changes` make of the `old` ones.
pub(super) fn merge<'a>(
    old: impl Iterator<Item = Entry<'a>>,
    changes: &[Change<'a>],
    merged: &mut Vec<Entry<'a>>,
) {
    let mut old = old.peekable();
    for change in changes {
        merged.extend(std::iter::from_fn(|| old.next_if(|entry| precedes(entry.key, change.entry.key))));
        old.next_if(|entry| entry.key == change.entry.key);
        if !change.is_removal {
            merged.push(change.entry);
        }
    }
    merged.extend(old);
}
