//! What every layer of Larch shares: ids, errors, the one encoding, and typed tables over the store's records.
//!
//! This crate is a part of `larchdb`, which has the interface for programs.
#![allow(missing_docs, reason = "most of what is public here is only for the crates above")]

pub mod encoding;
pub mod error;
mod hold;
mod ids;
pub mod limits;
pub mod names;
pub mod streams;
pub mod tables;
pub mod tagged;
mod unconfirmed;
pub mod work;

pub use error::{Error, ErrorKind, Result};
pub use hold::{Hold, HoldReason};
pub use ids::{CommitId, MainlineId};
pub use unconfirmed::{AttachmentCount, LocalWork, Unconfirmed};
