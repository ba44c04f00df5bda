//! How Larch's replicas exchange work: over links, and in bundles.
//!
//! This crate is a part of `larchdb`, which shows all that is public here.

pub mod bundle;
#[doc(hidden)]
pub mod descriptors;
mod exchange;
#[doc(hidden)]
pub mod ports;
mod replica;
pub mod sync;
mod tables;

pub use larch_core::api::*;
pub use larch_core::files;
pub use replica::{Attachments, Replica};

// Tests that need private parts, to forge what a peer sends. They share the fleet of `larchdb`'s tests.
#[cfg(test)]
extern crate self as larchdb;
#[cfg(test)]
mod tests;
