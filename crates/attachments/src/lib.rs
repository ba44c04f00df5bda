//! Attachments: files that stay out of the tree, which holds only a [`Reference`] to each.
//!
//! An attachment's file is laid out as a [parcel](larch_transfer::parcels), so each piece can be checked by itself. Its
//! signed [`Label`] follows. A [`Folder`] keeps the files, and knows nothing of who should have them.

mod error;
mod folder;
mod incoming;
mod pieces;
mod reader;
mod reference;
mod signed;
#[cfg(test)]
mod tests;

pub use error::{Error, Result};
pub use folder::{Folder, Staged, Unfinished};
pub use incoming::Incoming;
pub use pieces::Pieces;
pub use reader::Reader;
pub use reference::{Id, Reference};
pub use signed::{Label, Purge};

/// The largest attachment: 16 GiB.
pub const MAX_ATTACHMENT: u64 = 16 << 30;
