//! How many more bytes make a TLS record whole. Until then a read is useless, and each packet would wake a thread.

use std::time::Duration;

use tokio::time::Instant;

/// A type, a version and a length (RFC 8446, section 5.1).
const HEADER: usize = 5;
/// A link whose records take longer is read packet by packet, so that its speed shows.
const SLOW_RECORD: Duration = Duration::from_secs(1);
/// Fewer reads slow TCP's start, so a link's first records are read packet by packet too.
const FIRST_RECORDS: usize = 128;

pub struct Records {
    header: Vec<u8>,
    left: usize,
    last_ended: Instant,
    is_quick: bool,
    ended: usize,
}

impl Records {
    pub fn new() -> Records {
        Records { header: Vec::new(), left: 0, last_ended: Instant::now(), is_quick: false, ended: 0 }
    }

    /// Follows the stream, and returns whether a record ended in these bytes.
    pub fn read(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_ended = false;
        while !bytes.is_empty() {
            if self.left > 0 {
                let part = self.left.min(bytes.len());
                (self.left, bytes) = (self.left - part, &bytes[part..]);
                has_ended |= self.left == 0;
                continue;
            }
            let (part, rest) = bytes.split_at(bytes.len().min(HEADER - self.header.len()));
            self.header.extend_from_slice(part);
            bytes = rest;
            if let [_, _, _, high, low] = self.header[..] {
                self.left = u16::from_be_bytes([high, low]).into();
                self.header.clear();
            }
        }
        if has_ended {
            self.ended = self.ended.saturating_add(1);
            self.is_quick = std::mem::replace(&mut self.last_ended, Instant::now()).elapsed() < SLOW_RECORD;
        }
        has_ended
    }

    /// The fewest bytes that are worth waking for.
    pub fn awaited(&self) -> usize {
        if self.is_quick && self.ended > FIRST_RECORDS { self.left.max(1) } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_is_awaited_than_the_record_has_left_however_it_is_cut() {
        let record = |length: u16| [&[23, 3, 3], &length.to_be_bytes()[..], &vec![9; length.into()]].concat();
        let (stream, ends) = ([record(1), record(300), record(20)].concat(), [6, 311, 336]);
        for size in 1..40 {
            let (mut records, mut at) = (Records { ended: FIRST_RECORDS, ..Records::new() }, 0);
            for part in stream.chunks(size) {
                assert_eq!(
                    records.read(part),
                    ends.iter().any(|end| (at + 1..=at + part.len()).contains(end))
                );
                at += part.len();
                let left = ends.iter().find(|end| **end > at).map_or(1, |end| end - at);
                assert!(records.awaited() <= left);
            }
        }
    }
}
