//! The wire format: a 2-byte length, a postcard [`Header`], and part of one message.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tokio_util::codec::LengthDelimitedCodec;

use crate::CHANNELS;

/// The plaintext of a full TLS record. No frame is larger.
pub const RECORD: usize = 16 << 10;
/// The most that a length and a header take.
pub const MAX_OVERHEAD: usize = 2 + 8;

/// What a message is. A call's number is unique among the unanswered calls of its channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Sent once, first, to time the round trip.
    Ping,
    Pong,
    Heartbeat,
    Notice,
    Call(u8),
    /// The caller has lost interest. The call is still answered, which frees its number.
    Cancel(u8),
    Answer(u8),
    Refusal(u8),
}

/// Messages in one lane keep their order, and frames of different lanes interleave. Answers have a lane of
/// their own, so that two peers that send each other bulk can still ask for more.
pub type Lane = (u8, bool);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub kind: Kind,
    pub channel: u8,
    pub ends_message: bool,
}

impl Header {
    pub fn lane(&self) -> Lane {
        (self.channel, matches!(self.kind, Kind::Answer(_) | Kind::Refusal(_)))
    }

    /// Appends a whole frame. `part` must leave [`MAX_OVERHEAD`] bytes of a record free.
    pub fn write(&self, part: &[u8], out: &mut Vec<u8>) {
        let mut space = [0; MAX_OVERHEAD];
        let header = postcard::to_slice(self, &mut space).expect("a header is at most four bytes");
        out.extend_from_slice(&((header.len() + part.len()) as u16).to_be_bytes());
        out.extend_from_slice(header);
        out.extend_from_slice(part);
    }

    /// Takes the header off the front of a frame.
    pub fn take(frame: &mut Bytes) -> Option<Header> {
        let (header, part) = postcard::take_from_bytes::<Header>(frame).ok()?;
        frame.advance(frame.len() - part.len());
        (header.channel < CHANNELS).then_some(header)
    }
}

pub fn codec() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder().length_field_type::<u16>().max_frame_length(RECORD).new_codec()
}

#[cfg(test)]
mod tests {
    use super::{Header, Kind::*};

    #[test]
    fn frames_keep_their_bytes() {
        let mut out = Vec::new();
        for kind in [Ping, Pong, Heartbeat, Notice, Call(200), Cancel(201), Answer(202), Refusal(203)] {
            Header { kind, channel: 3, ends_message: true }.write(b"!", &mut out);
        }
        let plain = [0, 1, 2, 3].map(|kind| [0, 4, kind, 3, 1, b'!']).concat();
        let numbered = [4, 5, 6, 7].map(|kind| [0, 5, kind, 196 + kind, 3, 1, b'!']).concat();
        assert_eq!(out, [plain, numbered].concat());
    }
}
