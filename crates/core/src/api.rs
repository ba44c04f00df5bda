//! What programs see of this crate and those below it. `larchdb` shows all of this, and nothing else of them.

pub use bytes::Bytes;
pub use larch_attachments::{Id as AttachmentId, MAX_ATTACHMENT, Reader as AttachmentReader, Reference};
pub use larch_formats::LINEAGE_SUFFIX;
pub use larch_geopackage::Bounds;
pub use larch_history::saves::SaveInfo;
pub use larch_history::{
    CommitId, MAX_MESSAGE, MainlineId, Mark, ProvisionalKeys as Guesses, SaveSpan, SavedWrite, Side, Sides,
    State, Summary, Tally, Update,
};
pub use larch_index::{Query, Subject};
#[doc(hidden)]
pub use larch_records::limits::{Limits, SmallStreams};
pub use larch_records::{Error, ErrorKind, Result};
pub use larch_store::{Collected, OnProgress, Progress, Salvaged, Stage, Usage};
pub use larch_tree::{Coverage, Edit, Hash, KeyRange, MAX_KEY, MAX_VALUE};
pub use larch_trust::{FleetId, Invitation, PublicKey, RecoveryKey, Refusal, Role, without_secrets};

pub use crate::dates::{date_in_utc, minute_in_utc, parse_time};
pub use crate::environment::Environment;
pub use crate::proof::{Proof, Proven};
pub use crate::replica::indexes::{Found, Index, Indexes, Match, Unindexed};
pub use crate::replica::{
    Access, Ahead, Arrival, AttachmentCount, AttachmentStatus, Barred, Branch, Changed, Choice, CommitView,
    Comparison, Conflict, ConflictFilter, ConflictSummary, Cursor, Division, FieldCounts, FolderId, Goal,
    HeldWork, HistoryToCome, Hold, HoldReason, Holder, Integrated, Interface, KeyHistory, KeyWrite, Land,
    Lent, LinkRate, LinkSettings, LocalWork, LogEntry, Member, Membership, MissingCopies, Origin, Overnight,
    PolicyChange, Recovered, Rejected, Rejecting, Remaining, Reverted, Reverting, Review, ReviewPolicy,
    Scope, Settings, Snapshot, Status, StoredConflict, TakenBack, Transaction, Transfers, Unconfirmed,
    Verified, VerifiedAttachments, Wait, Waiting, Watch, Whereabouts, Writes,
};
