//! Changes to the entries of one level.

use crate::{
    Place,
    node::{Entry, Run},
};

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

/// Changes that own their bytes, in order.
#[derive(Default)]
pub(super) struct Changes {
    /// Each key, and after it its payload.
    text: Vec<u8>,
    outlines: Vec<Outline>,
}

struct Outline {
    lengths: [u16; 2],
    place: Option<Place>,
    is_removal: bool,
}

impl Changes {
    pub fn extend(&mut self, changes: &[Change]) {
        for &Change { entry: Entry { key, payload, place }, is_removal } in changes {
            self.text.extend_from_slice(key);
            self.text.extend_from_slice(payload);
            self.outlines.push(Outline {
                lengths: [key, payload].map(|it| it.len() as u16),
                place,
                is_removal,
            });
        }
    }

    pub fn append(&mut self, later: Changes) {
        self.text.extend(later.text);
        self.outlines.extend(later.outlines);
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let mut text = &self.text[..];
        self.outlines.iter().map(move |&Outline { lengths, place, is_removal }| {
            let [key, payload] =
                lengths.map(|length| text.split_off(..length.into()).expect("the text holds every change"));
            Change { entry: Entry { key, payload, place }, is_removal }
        })
    }

    pub fn len(&self) -> usize {
        self.outlines.len()
    }

    /// The memory that they hold.
    pub fn bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.outlines[..])
    }
}
