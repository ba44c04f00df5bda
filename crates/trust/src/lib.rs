//! Who belongs to a fleet: keys, certificates, invitations and revocation.
//!
//! A fleet is named after its founder's key. Every depot may admit members, and a [`Certificate`] carries
//! the chain of depots that leads back to the founder. Admissions, revocations and [`Decision`]s are signed [`Fact`]s,
//! which each replica gathers in a [`Roster`]. Nothing here reads a clock, a disk or a random source.

mod adoption;
mod certificate;
mod choices;
mod decision;
mod difference;
mod fact;
mod identity;
mod invitation;
mod keys;
mod listing;
mod recovery;
mod refusal;
mod restriction;
mod revocation;
mod roster;
mod ruling;
mod seniority;
mod text;
mod verdicts;

pub use adoption::Adoption;
pub use certificate::{Certificate, LIFETIME, Role, check_name};
pub use choices::{Choice, Weight, strictest};
pub use decision::{Act, Audience, Decision, Kind, Topic};
pub use difference::{Comparison, Outline};
pub use fact::{Fact, FactId};
pub use identity::Identity;
pub use invitation::Invitation;
pub use keys::{FleetId, PublicKey, SecretKey, Signature};
pub use recovery::{Endorsement, RecoveryKey};
pub use refusal::Refusal;
pub use restriction::{KeySpan, Restriction};
pub use revocation::Revocation;
pub use roster::{Heir, Member, Roster};
pub use ruling::{Rank, Ruling};
pub use seniority::void_answers;
pub use text::without_secrets;
