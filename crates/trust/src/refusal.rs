//! Why a replica, a signature or an invitation was turned down.

use serde::{Deserialize, Serialize};

/// The reason for a refusal. It travels to the refused peer, so add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)] // Each variant's message documents it.
pub enum Refusal {
    #[error("the replica belongs to another fleet")]
    OtherFleet,
    #[error(
        "{name} has been revoked; to join again and keep its work, get a new invitation from a depot \
         (`larch invite {name}`) and run `larch rekey ADDRESS --invite FILE` on {name}"
    )]
    Revoked { name: String },
    #[error(
        "the certificate of {name} has expired, by the depot's clock; if that is right, run \
         `larch invite {name} --rekey` at the depot, and `larch rekey ADDRESS --invite FILE` on {name}"
    )]
    Expired { name: String },
    #[error("a signature does not match what was signed")]
    BadSignature,
    #[error("{name} is a van, and only a depot may do this")]
    NotADepot { name: String },
    #[error(
        "{name:?} is not a valid replica name: use 1 to 64 letters, digits, '-', '_' and '.', \
         starting with a letter or digit"
    )]
    BadName { name: String },
    #[error("the invitation has been used already; ask a depot for a new one")]
    InvitationUsed,
    #[error(
        "this depot does not know the invitation; use it at the depot that made it, or ask for a new one if \
         that has taken a new key since"
    )]
    InvitationUnknown,
    #[error("{name} does not own the branch {branch}")]
    NotOwner { name: String, branch: String },
    #[error("this is not a whole invitation; copy the line that `larch invite` printed")]
    InvitationDamaged,
    #[error("the peer showed the certificate of {name} without holding its key")]
    WrongKey { name: String },
    #[error(
        "{name} was admitted by the revoked depot {issuer}, and the revocation does not keep it; get a new \
         invitation from a depot (`larch invite {name}`) and run `larch rekey ADDRESS --invite FILE` on {name}"
    )]
    IssuerRevoked { name: String, issuer: String },
    #[error(
        "too many depots' keys stand between the founder and this certificate; get an invitation from a depot \
         that has replaced its key less often"
    )]
    ChainTooLong,
    #[error(
        "the name {name} belongs to another replica; choose another, revoke that one first if it is lost, \
         or invite it with --rekey if it needs a new key"
    )]
    NameTaken { name: String },
    #[error(
        "the invitation has lapsed: it is over 30 days old, its name has joined or been revoked since, \
         or its depot has been restored from a backup; ask a depot for a new one"
    )]
    InvitationLapsed,
    #[error(
        "the certificate of {name} has a restriction that this version of Larch cannot enforce; upgrade it"
    )]
    Unenforced { name: String },
    #[error(
        "this is not a whole recovery key; give the file that `larch init` or `larch recovery create` wrote"
    )]
    NotARecoveryKey,
    #[error("this is not a public key; give the 64 hexadecimal digits that `larch recovery` prints")]
    NotAPublicKey,
    #[error("this replica does not trust that recovery key; `larch recovery` shows the one that it does")]
    OtherRecoveryKey,
    /// Only for bundles, so it never travels.
    #[error(
        "the bundle was signed with a key that {name} has since replaced; make it again, on a replica that has \
         heard of the new key. Only if {name} has lost that key, as in a restore, get it a new invitation \
         (`larch invite {name}`) and run `larch rekey ADDRESS --invite FILE` on it"
    )]
    KeyReplaced { name: String },
    #[error("{name} was invited for only some ranges of keys, and this lies outside them")]
    OutsideRanges { name: String },
    #[error("{name} was invited only to read")]
    ReadOnly { name: String },
    #[error(
        "the depot cannot tell which limits {name} had; invite it with --only, --read-only or --unlimited"
    )]
    LimitsUnknown { name: String },
    #[error(
        "the fleet's recovery key is still beside the depot, where a thief would find it; move the file that \
         `larch status` names there to a place that is no server, and try again with the same invitation"
    )]
    RecoveryKeyUnmoved,
}
