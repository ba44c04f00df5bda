//! A value as literal bytes and copies from another value.
//!
//! A patch is a series of (literal length, copy length, copy offset), ended by a copy length of 0.
//! A copy length of 1 means "to the end of the old value". The offset is from where the last copy ended.

use larch_tree::MAX_VALUE;

use super::container::{Reader, Stream, Streams};
use super::{copies, unzigzag, zigzag};
use crate::block::Budget;
use crate::error::require;
use crate::{Error, Result};

const END: usize = 0;
const TO_THE_END: usize = 1;

impl Streams {
    pub fn put_patch(&mut self, old: &[u8], new: &[u8]) {
        let (mut old_at, mut new_at) = (0, 0);
        for copy in copies::find(old, new) {
            self.put_number(Stream::LiteralLengths, (copy.to - new_at) as u64);
            self.put(Stream::Literals, &new[new_at..copy.to]);
            let length = if copy.from + copy.length == old.len() { TO_THE_END } else { copy.length };
            self.put_number(Stream::Copies, length as u64);
            self.put_number(Stream::Copies, zigzag(copy.from as i64 - old_at as i64));
            (old_at, new_at) = (copy.from + copy.length, copy.to + copy.length);
        }
        self.put_number(Stream::LiteralLengths, (new.len() - new_at) as u64);
        self.put(if new_at == 0 { Stream::Wholes } else { Stream::Literals }, &new[new_at..]);
        self.put_number(Stream::Copies, END as u64);
    }
}

impl Reader<'_> {
    pub fn patched(&mut self, old: &[u8], budget: &mut Budget) -> Result<Vec<u8>> {
        let (mut new, mut old_at) = (Vec::new(), 0usize);
        let mut append = |new: &mut Vec<u8>, bytes: &[u8]| {
            require(new.len() + bytes.len() <= MAX_VALUE, "a value is too long")?;
            budget.spend(bytes.len()).map(|()| new.extend_from_slice(bytes))
        };
        loop {
            let (literal, length) = (self.size(Stream::LiteralLengths)?, self.size(Stream::Copies)?);
            let stream = if length == END && new.is_empty() { Stream::Wholes } else { Stream::Literals };
            append(&mut new, self.take(stream, literal)?)?;
            if length == END {
                new.shrink_to_fit();
                return Ok(new);
            }
            let from = old_at.wrapping_add_signed(unzigzag(self.size(Stream::Copies)? as u64) as isize);
            old_at = if length == TO_THE_END { old.len() } else { from.saturating_add(length) };
            let copied =
                old.get(from..old_at).ok_or(Error::Malformed("a patch reaches outside its value"))?;
            append(&mut new, copied)?;
        }
    }
}
