//! Some edits, checked and ready to apply.

use super::{change::Change, save::Child};
use crate::{
    Edit, Error, Result,
    node::{Entry, precedes},
};

const MAX_BYTES: usize = 8 << 20;

/// Keys and small values are copied in, since an edit may be a slice that keeps far more than itself alive.
#[derive(Default)]
pub(super) struct Batch {
    /// Each key, and after it its value if that is small.
    text: Vec<u8>,
    /// The length of each key, and what becomes of it.
    edits: Vec<(u16, Action)>,
    /// The edits whose values will live outside the leaf.
    pub large: Vec<Edit>,
    /// The memory that it holds.
    pub bytes: usize,
}

#[derive(Clone, Copy)]
enum Action {
    Remove,
    PutSmall { length: u16 },
    PutLarge,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.edits.len()
    }

    /// Its changes to the leaves, given where the [`large`](Self::large) values were written.
    pub fn changes<'a>(&'a self, large_values: &'a [Child]) -> Vec<Change<'a>> {
        let (mut text, mut large_values) = (&self.text[..], large_values.iter());
        let mut take = |length: u16| text.split_off(..length.into()).expect("the text holds every edit");
        let changes = self.edits.iter().map(|&(key_length, action)| {
            let key = take(key_length);
            match action {
                Action::Remove => Change::remove(key),
                Action::PutSmall { length } => Change::put(Entry { key, payload: take(length), place: None }),
                Action::PutLarge => {
                    Change::put(large_values.next().expect("every large value was written").entry(key))
                }
            }
        });
        changes.collect()
    }

    fn push(&mut self, edit: &Edit) {
        self.text.extend_from_slice(&edit.key);
        let action = match &edit.value {
            None => Action::Remove,
            Some(value) if Entry::fits(&edit.key, value.len()) => {
                self.text.extend_from_slice(value);
                Action::PutSmall { length: value.len() as u16 }
            }
            Some(_) => {
                self.large.push(edit.clone());
                Action::PutLarge
            }
        };
        self.edits.push((edit.key.len() as u16, action));
        self.bytes +=
            size_of::<(u16, Action)>() + edit.key.len() + edit.value.as_ref().map_or(0, |it| it.len());
    }
}

/// Cuts a stream of edits into batches.
pub(super) struct Input<I> {
    edits: I,
    last: Option<Edit>,
    /// The size of the last batch's text, which the next is likely to match.
    text_bytes: usize,
    pub has_ended: bool,
}

impl<I: Iterator<Item = Result<Edit>>> Input<I> {
    pub fn new(edits: I) -> Self {
        Input { edits, last: None, text_bytes: 0, has_ended: false }
    }

    /// The next `limit` edits, or fewer if they are long.
    pub fn read(&mut self, limit: usize) -> Result<Batch> {
        let mut batch = Batch { text: Vec::with_capacity(self.text_bytes / 8 * 9), ..Batch::default() };
        while batch.len() < limit && batch.bytes < MAX_BYTES {
            let Some(edit) = self.edits.next().transpose()? else {
                self.has_ended = true;
                break;
            };
            edit.check()?;
            if self.last.as_ref().is_some_and(|last| !precedes(&last.key, &edit.key)) {
                return Err(Error::Unsorted);
            }
            batch.push(&edit);
            self.last = Some(edit);
        }
        self.text_bytes = batch.text.len();
        Ok(batch)
    }
}
