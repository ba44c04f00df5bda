//! Who belongs to a fleet: keys, certificates, invitations and revocation.
//!
//! A fleet is named after its founder's key. Every depot may admit members, and a [`Certificate`] carries
//! the chain of depots that leads back to the founder. Admissions and revocations are signed [`Fact`]s,
//! which each replica gathers in a [`Roster`]. Nothing here reads a clock, a disk or a random source.

mod certificate;
mod identity;
mod invitation;
mod keys;
mod refusal;
mod restriction;
mod revocation;
mod roster;

pub use certificate::{Certificate, LIFETIME, Role, check_name};
pub use identity::Identity;
pub use invitation::Invitation;
pub use keys::{FleetId, PublicKey, SecretKey, Signature};
pub use refusal::Refusal;
pub use restriction::{KeySpan, Restriction};
pub use revocation::Revocation;
pub use roster::{Fact, Member, Roster};
