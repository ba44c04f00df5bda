//! Counting an object's members without holding them.

use std::fmt;

use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

/// How many members the object that starts `text` has, through so many `levels` of objects. Arrays are not entered.
pub fn count_members(text: &[u8], levels: usize) -> usize {
    if levels == 0 || !text.trim_ascii_start().starts_with(b"{") {
        return 0;
    }
    serde_json::Deserializer::from_slice(text).deserialize_map(Counter { levels }).unwrap_or(0)
}

struct Counter {
    levels: usize,
}

impl<'de> Visitor<'de> for Counter {
    type Value = usize;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<usize, A::Error> {
        let mut count = 0;
        while let Some((IgnoredAny, value)) = map.next_entry::<IgnoredAny, &RawValue>()? {
            count += 1 + count_members(value.get().as_bytes(), self.levels - 1);
        }
        Ok(count)
    }
}
