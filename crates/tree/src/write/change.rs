//! Changes to the entries of one level.

use crate::node::{Entry, Run};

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

    /// The entry that it adds, if any.
    pub fn run(&self) -> Option<Run<'_>> {
        (!self.is_removal).then_some(Run::New(&self.entry))
    }
}
