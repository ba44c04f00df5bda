//! What can go wrong on a link.

use std::io;

/// The result of this crate's functions.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure to connect, or to get an answer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // Each variant's message documents it.
pub enum Error {
    #[error("the peer refused: {0}")]
    Refused(String),
    #[error("the link closed: {0}")]
    Closed(String),
    #[error("cannot reach {address}: {cause}; check the address, and that `larch serve` runs there")]
    Unreachable { address: String, cause: io::Error },
    #[error("cannot look up {name}: {reason}")]
    Lookup { name: String, reason: String },
    #[error(
        "what answers at {address} is not a Larch replica of this version: its handshake failed ({cause}); check the \
         address, and that no Wi-Fi sign-in page or proxy is in the way"
    )]
    NotLarch { address: String, cause: io::Error },
    #[error("no other address is worth trying")]
    NoOtherAddress,
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("the TLS handshake failed: {0}; check that the peer is a Larch replica of this version")]
    Handshake(io::Error),
    #[error("no link carries a message of {bytes} bytes on channel {channel}")]
    Unsendable { channel: u8, bytes: usize },
}

/// The refusal of a request that was dropped.
pub(crate) const NO_ANSWER: &str = "no answer";

impl Error {
    /// Whether a call failed only because the conversation was ending.
    pub fn is_cut_off(&self) -> bool {
        matches!(self, Error::Closed(_)) || matches!(self, Error::Refused(reason) if reason == NO_ANSWER)
    }
}
