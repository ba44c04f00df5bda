//! Carrying work in a file, where there is no link or the link is too thin.
//!
//! A bundle holds what one side of a sync would have sent: commits, and the way to the maker's mainline.
//! [`Replica::write_bundle`](crate::Replica::write_bundle) makes one, and
//! [`Replica::apply_bundle`](crate::Replica::apply_bundle) checks it as sync checks a peer. Both stream.

pub(crate) mod applied;
mod apply;
pub(crate) mod attachments;
pub(crate) mod bulk_base;
mod commits;
mod contents;
mod devices;
mod earlier_depots;
mod facts;
mod header;
pub(crate) mod ledgers;
mod legs;
pub(crate) mod offers;
mod old_images;
mod outlook;
pub(crate) mod overlay;
mod runs;
mod safekeeping;
mod seed;
mod stream;
mod trail;
mod write;

pub use apply::Applied;
pub(crate) use bulk_base::BulkBase;
pub use header::Bundle;
pub(crate) use offers::Neighbour;
pub(crate) use seed::Seed;
pub use write::Scope;
