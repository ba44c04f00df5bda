//! What swarms say to each other.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{PIECE, Parcel};

/// The most runs of pieces in one [`Notice::Have`].
pub const MAX_RUNS: usize = 1024;
const MAX_BYTES: usize = PIECE + 1024;

/// The one call. Its answer is the piece's bytes, less any that the asker says it has.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub parcel: Parcel,
    pub piece: u32,
}

impl Request {
    /// The count of bytes to skip follows the request, unless it is 0.
    pub fn skipping(&self, skip: usize) -> Bytes {
        if skip == 0 { encode(self) } else { encode(&(self, skip)) }
    }

    pub fn with_skip(body: &[u8]) -> Option<(Request, usize)> {
        decode(body).or_else(|| Some((decode(body)?, 0)))
    }
}

#[derive(Serialize, Deserialize)]
pub enum Notice {
    /// Tell me which pieces of this parcel you have, now and as they arrive, calling it `label`.
    Watch { parcel: Parcel, label: u64 },
    /// I have these pieces too, of the parcel that you called `label`.
    Have { label: u64, runs: Vec<Range<u32>> },
    /// The salt that decides which pieces I take from my depot first, or none if I have no depot.
    Share(Option<u64>),
    /// I am about to name this parcel, and its first pieces follow unasked.
    Pushing(Parcel),
    /// One of those, or none if it could not be read.
    Pushed { parcel: Parcel, piece: u32, bytes: Option<Bytes> },
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("these messages are plain data").into()
}

pub fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Option<T> {
    (body.len() <= MAX_BYTES).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_their_bytes() {
        let parcel = Parcel { id: larch_tree::Hash([7; 32]), bytes: 300 };
        let named = [&[7; 32][..], &[0xac, 2]].concat();
        assert_eq!(encode(&Request { parcel, piece: 5 }), [&named[..], &[5]].concat());
        assert_eq!(Request { parcel, piece: 5 }.skipping(7), [&named[..], &[5, 7]].concat());
        assert_eq!(encode(&Notice::Watch { parcel, label: 6 }), [&[0], &named[..], &[6]].concat());
        assert_eq!(encode(&Notice::Have { label: 6, runs: vec![2..4, 8..9] }), [1, 6, 2, 2, 4, 8, 9][..]);
        assert_eq!(encode(&Notice::Share(Some(9))), [2, 1, 9][..]);
        assert_eq!(encode(&Notice::Pushing(parcel)), [&[3], &named[..]].concat());
        let pushed = Notice::Pushed { parcel, piece: 1, bytes: Some("!".into()) };
        assert_eq!(encode(&pushed), [&[4], &named[..], &[1, 1, 1, b'!']].concat());
    }
}
