//! What can go wrong, and what a caller can do about it.

use std::path::PathBuf;

use bytes::Bytes;
use larch_tree::Hash;
use larch_trust::Refusal;

use crate::CommitId;

/// The result of any Larch operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed operation. Unless the disk itself failed, nothing was changed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum Error {
    #[error("the clone in {} is unfinished; run the same clone again to resume it", .0.display())]
    UnfinishedClone(PathBuf),
    #[error("{} belongs to another user; run this as that user: sudo -u '#{owner}' ...", .dir.display())]
    OtherOwner { dir: PathBuf, owner: u32 },
    #[error("the branch has changed since {expected}, and its root is {found}; read it again and retry")]
    HeadMoved { expected: Hash, found: Hash },
    #[error("the data is not as the condition expects; read it again and retry")]
    Unmet,
    #[error("the key \"{}\" is in conflict, and only a write that says `resolve` may settle it", .key.escape_ascii())]
    InConflict { key: Bytes },
    #[error(
        "the key \"{}\" is in conflict, and a root does not cover its sides; expect the stamp that was read with them",
        .key.escape_ascii()
    )]
    RootHidesSides { key: Bytes },
    #[error("the key \"{}\" is in conflict, so its value is only provisional", .key.escape_ascii())]
    Provisional { key: Bytes },
    #[error(
        "that cursor has expired, or is not one of this replica's; read the data afresh, and watch from that read's cursor"
    )]
    Expired,
    #[error("this replica holds only some ranges of keys, and not {0}")]
    NotHeld(String),
    #[error("attachment {id} is not here, and no peer in reach has it: {reason}")]
    Unavailable { id: larch_attachments::Id, reason: String },
    #[error(
        "the volume of attachments is away, so no file is stored or read, and purged files stay on it; all else is \
        done. Mount it, and try again. If it is gone for good, run `mkdir -p {}`",
        marker.display()
    )]
    VolumeAway { marker: PathBuf },
    #[error("attachment {id} was purged by {by}, so its bytes are gone for good")]
    Purged { id: larch_attachments::Id, by: String },
    #[error("no {kind} is called {name:?}")]
    NotFound { kind: &'static str, name: String },
    #[error("a {kind} called {name:?} already exists")]
    Exists { kind: &'static str, name: String },
    #[error("{0} is no longer retained on this replica; a depot keeps more history")]
    NotRetained(String),
    #[error("this replica cannot tell what mainline held then: {0}. Ask another depot, or a backup")]
    UnknownDate(String),
    #[error("the change of commit {0} has not reached this replica; sync with one that has it")]
    MissingChange(CommitId),
    #[error(
        "this depot is still taking its older history, and that needs commit {}; ask another depot, or try again when `larch status` here shows no history to come",
        .0.short()
    )]
    HistoryToCome(CommitId),
    #[error("{0} rests on mainline work that this replica lacks; sync with a depot, then try again")]
    MainlineBehind(String),
    #[error(
        "mainline has written off commit {}, whose saves this branch would then hide; sync with a depot, and try again once that has merged it",
        .0.short()
    )]
    WrittenOff(CommitId),
    #[error("this replica's links are paused until it is told to resume")]
    Paused,
    #[error(
        "{0}. It is safe at a depot, and this crew's work from there on waits until an operator accepts or rejects it"
    )]
    Held(Box<crate::Hold>),
    #[error("{0}")]
    Unconfirmed(Box<crate::Unconfirmed>),
    #[error(
        "the bundle has been applied, but {maker} runs an earlier release, and has left out {what}. Keep its disk, and \
        sync an upgraded copy of it, as the guide to upgrading says"
    )]
    BundleLacks { maker: String, what: String },
    #[error("{0}")]
    Invalid(String),
    #[error(
        "damage on this disk has cost some saves that were not yet sent, {0}; enter those again, as all other work is safe"
    )]
    EditsLost(String),
    #[error(
        "the backup in {} lacks {count} of the attachments, such as {first}, and has all else. They are damaged or \
        missing here: mount their volume, or mend them with `larch verify --repair-from`, and then update the backup",
        .dir.display()
    )]
    BackupLacks { dir: PathBuf, count: usize, first: String },
    #[error(
        "the backup in {} lacks {count} of the old commits, which damage has taken from this depot. Keep earlier \
        backups, mend the depot with `larch verify --repair-from`, and then update this one",
        .dir.display()
    )]
    BackupLacksHistory { dir: PathBuf, count: u64 },
    #[error("the backup in {} has {what}, or keep it and back up into a new directory", .dir.display())]
    LastCopy { dir: PathBuf, what: String },
    #[error("malformed {0}")]
    Malformed(String),
    #[error("{0}")]
    Peer(String),
    #[error("the peer's links are paused until it is told to resume")]
    PeerPaused,
    /// The peer is of another generation of Larch, and replicas link only with their own.
    #[error("the peer speaks protocol {theirs} and this replica {ours}; upgrade the older one")]
    OtherProtocol {
        /// The peer's protocol.
        theirs: u32,
        /// This replica's.
        ours: u32,
    },
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Tree(larch_tree::Error),
    #[error(transparent)]
    Store(#[from] larch_store::Error),
    #[error(transparent)]
    Net(#[from] larch_net::Error),
    #[error(transparent)]
    Delta(larch_delta::Error),
    #[error(transparent)]
    Transfer(larch_transfer::Error),
    #[error(transparent)]
    Attachment(larch_attachments::Error),
    #[error(transparent)]
    Io(std::io::Error),
    /// One failure that several callers were waiting on.
    #[error(transparent)]
    Shared(std::sync::Arc<Error>),
}

/// The broad cause of an [`Error`], for exit codes and status codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The input or the request is wrong.
    Invalid,
    /// The replica, branch, tag or commit is not here.
    NotFound,
    /// The head was not the expected one.
    HeadMoved,
    /// The write would drop the sides of a conflict unasked, or unseen.
    Conflict,
    /// A watch cannot resume, since its cursor's version is no longer kept.
    Expired,
    /// The keys are outside the ranges that this replica holds. They may well exist, and nothing is damaged.
    NotHeld,
    /// This replica or its peer is not allowed to do that.
    Refused,
    /// A peer could not be reached, or could not supply something.
    Peer,
    /// Stored data fails its checks.
    Damaged,
    /// The disk is full or failing.
    Disk,
}

impl Error {
    /// Whether this replica's own nodes are damaged or unreadable. What a peer sent may be malformed, but is never that.
    #[doc(hidden)]
    pub fn is_on_this_disk(&self) -> bool {
        match self {
            Error::Shared(error) => error.is_on_this_disk(),
            Error::Store(error) => error.is_unreadable(),
            error => matches!(error, Error::Tree(larch_tree::Error::Damaged { .. })),
        }
    }

    #[doc(hidden)]
    pub fn is_full_disk(&self) -> bool {
        match self {
            Error::Shared(error) => error.is_full_disk(),
            Error::Transfer(larch_transfer::Error::Shelf(error)) | Error::Io(error) => is_full(error),
            error => matches!(error, Error::Store(larch_store::Error::Full)),
        }
    }

    /// Whether an operation of the disk failed, which the same work may get past next time.
    #[doc(hidden)]
    pub fn is_failing_disk(&self) -> bool {
        self.kind() == ErrorKind::Disk && !self.is_full_disk()
    }

    #[doc(hidden)]
    pub fn is_own_fault(&self) -> bool {
        // Edits do not depend on that volume, so nobody who waits for them is failed.
        let is_store = !matches!(self, Error::VolumeAway { .. });
        self.is_on_this_disk() || self.kind() == ErrorKind::Disk && is_store
    }

    /// The commit whose absence this is, if it is one that a depot has yet to take.
    #[doc(hidden)]
    pub fn history_to_come(&self) -> Option<CommitId> {
        match self {
            Error::Shared(error) => error.history_to_come(),
            Error::HistoryToCome(id) => Some(*id),
            _ => None,
        }
    }

    /// Whether the disk failed in the middle of a save, which may have taken effect all the same.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Error::Shared(error) => error.is_outcome_unknown(),
            error => matches!(error, Error::Store(larch_store::Error::OutcomeUnknown(_))),
        }
    }

    /// The broad cause.
    pub fn kind(&self) -> ErrorKind {
        use larch_store::Error::{
            Changed, Exists, InUse, NewerFormat, NotAStore, NotEmpty, OtherBackup, TooLarge, UpgradeBlocked,
        };
        match self {
            Error::Transfer(larch_transfer::Error::Shelf(_)) => ErrorKind::Disk,
            Error::Shared(error) => error.kind(),
            Error::HeadMoved { .. } | Error::Unmet => ErrorKind::HeadMoved,
            Error::InConflict { .. } | Error::RootHidesSides { .. } | Error::Provisional { .. } => {
                ErrorKind::Conflict
            }
            Error::NotHeld(_) => ErrorKind::NotHeld,
            Error::Expired => ErrorKind::Expired,
            Error::VolumeAway { .. } => ErrorKind::Disk,
            Error::Purged { .. } => ErrorKind::NotFound,
            Error::Unavailable { .. } | Error::Attachment(larch_attachments::Error::WrongPiece(_)) => {
                ErrorKind::Peer
            }
            Error::Attachment(larch_attachments::Error::TooLarge) => ErrorKind::Invalid,
            Error::Attachment(_) => ErrorKind::Damaged,
            Error::UnfinishedClone(_)
            | Error::NotFound { .. }
            | Error::NotRetained(_)
            | Error::UnknownDate(_)
            | Error::MissingChange(_)
            | Error::MainlineBehind(_)
            | Error::WrittenOff(_) => ErrorKind::NotFound,
            Error::Exists { .. } | Error::LastCopy { .. } | Error::Invalid(_) => ErrorKind::Invalid,
            Error::Refused(
                Refusal::NotARecoveryKey
                | Refusal::NotAPublicKey
                | Refusal::BadName { .. }
                | Refusal::NameTaken { .. }
                | Refusal::InvitationDamaged,
            ) => ErrorKind::Invalid,
            Error::Refused(_)
            | Error::Held(_)
            | Error::Unconfirmed(_)
            | Error::BundleLacks { .. }
            | Error::Paused
            | Error::OtherOwner { .. } => ErrorKind::Refused,
            Error::Peer(_)
            | Error::OtherProtocol { .. }
            | Error::PeerPaused
            | Error::Net(_)
            | Error::HistoryToCome(_)
            | Error::Transfer(_) => ErrorKind::Peer,
            Error::EditsLost(_)
            | Error::BackupLacks { .. }
            | Error::BackupLacksHistory { .. }
            | Error::Malformed(_)
            | Error::Delta(_)
            | Error::Tree(larch_tree::Error::Damaged { .. }) => ErrorKind::Damaged,
            Error::Tree(_) => ErrorKind::Invalid,
            Error::Store(error) if error.is_failing_disk() => ErrorKind::Disk,
            Error::Store(error) if error.is_damage() => ErrorKind::Damaged,
            Error::Store(NotAStore(_)) => ErrorKind::NotFound,
            Error::Store(
                Exists(_)
                | InUse(_)
                | UpgradeBlocked(_)
                | NotEmpty(_)
                | OtherBackup(_)
                | NewerFormat(_)
                | TooLarge { .. },
            ) => ErrorKind::Invalid,
            Error::Store(Changed { .. }) => ErrorKind::HeadMoved,
            Error::Store(_) | Error::Io(_) => ErrorKind::Disk,
        }
    }
}

impl AsRef<dyn std::error::Error> for Error {
    fn as_ref(&self) -> &(dyn std::error::Error + 'static) {
        self
    }
}

/// Whether a file system has refused a write for want of room.
pub fn is_full(error: &std::io::Error) -> bool {
    matches!(error.kind(), std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded)
}

type Boxed = Box<dyn std::error::Error + Send + Sync>;

/// Errors pass through the lower layers' streams boxed, and are unboxed here so that they keep their kind.
fn unbox(inner: Boxed) -> Error {
    fn attempt<E: std::error::Error + Into<Error> + 'static>(inner: Boxed) -> Result<Error, Boxed> {
        inner.downcast::<E>().map(|error| (*error).into())
    }
    attempt::<Error>(inner)
        .or_else(attempt::<larch_store::Error>)
        .or_else(attempt::<larch_formats::Error>)
        .or_else(attempt::<larch_transfer::Error>)
        .unwrap_or_else(|inner| Error::Tree(larch_tree::Error::Other(inner)))
}

impl From<std::io::Error> for Error {
    /// A full disk reads the same whichever write found it so.
    fn from(error: std::io::Error) -> Error {
        match error.into() {
            larch_store::Error::Io(error) => Error::Io(error),
            full => Error::Store(full),
        }
    }
}

impl From<larch_tree::Error> for Error {
    fn from(error: larch_tree::Error) -> Error {
        match error {
            larch_tree::Error::Other(inner) => unbox(inner),
            error => Error::Tree(error),
        }
    }
}

impl From<larch_formats::Error> for Error {
    fn from(error: larch_formats::Error) -> Error {
        match error {
            larch_formats::Error::Io(error) => error.into(),
            larch_formats::Error::Spill(_) => std::io::Error::other(error).into(),
            larch_formats::Error::Tree(error) => error.into(),
            error => Error::Invalid(error.to_string()),
        }
    }
}

impl From<larch_attachments::Error> for Error {
    fn from(error: larch_attachments::Error) -> Error {
        match error {
            larch_attachments::Error::Io(error) => error.into(),
            error => Error::Attachment(error),
        }
    }
}

impl From<larch_geopackage::Error> for Error {
    fn from(error: larch_geopackage::Error) -> Error {
        error.0.into()
    }
}

impl From<larch_delta::Error> for Error {
    fn from(error: larch_delta::Error) -> Error {
        match error {
            larch_delta::Error::Other(inner) => unbox(inner),
            larch_delta::Error::Tree(error) => error.into(),
            error => Error::Delta(error),
        }
    }
}

impl From<larch_transfer::Error> for Error {
    fn from(error: larch_transfer::Error) -> Error {
        match error {
            larch_transfer::Error::Other(inner) => unbox(inner),
            larch_transfer::Error::Net(error) => error.into(),
            larch_transfer::Error::Tree(error) => error.into(),
            larch_transfer::Error::Store(error) => error.into(),
            larch_transfer::Error::Delta(error) => error.into(),
            error => Error::Transfer(error),
        }
    }
}

impl From<Error> for larch_tree::Error {
    fn from(error: Error) -> larch_tree::Error {
        larch_tree::Error::Other(Box::new(error))
    }
}
