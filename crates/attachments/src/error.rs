//! What can go wrong with an attachment's file.

use std::io;

use crate::{Id, MAX_ATTACHMENT};

/// The result of work on an attachment's file.
pub type Result<T> = std::result::Result<T, Error>;

/// A failure of such work.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum Error {
    #[error("an attachment may hold at most {MAX_ATTACHMENT} bytes (16 GiB)")]
    TooLarge,
    #[error(
        "attachment {0} is damaged on this disk; reading it again, or `larch verify --repair-from ADDRESS`, mends it \
        from a peer that has it. If none has, attach the file again"
    )]
    Damaged(Id),
    #[error("a piece that was sent of attachment {0} does not match its hash")]
    WrongPiece(Id),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<larch_transfer::Error> for Error {
    fn from(error: larch_transfer::Error) -> Error {
        match error {
            larch_transfer::Error::Shelf(error) => Error::Io(error),
            larch_transfer::Error::TooLarge { .. } => Error::TooLarge,
            other => Error::Io(io::Error::other(other)),
        }
    }
}

pub(crate) fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
