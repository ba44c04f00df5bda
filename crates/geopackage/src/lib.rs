//! GeoPackages of GeoJSON features: [working copies](WorkingCopy), [exports](export) and [imports](Features).
//!
//! This crate knows files and records. It knows nothing of replicas, and decides nothing about merging.

mod columns;
mod dropped;
mod error;
pub mod guard;
mod layer;
mod legend;
mod read;
mod rtree;
mod schema;
mod system;
mod working_copy;
mod write;

pub use error::{Error, Result};
pub use larch_geometry::Bounds;
pub use read::{Features, MAGIC};
pub use working_copy::{
    Choice, Conflict, Doubt, Edit, Edits, Extent, Intended, Origin, Refreshed, ShownAs, Side, Staleness,
    Stash, Stashed, Token, WorkingCopy,
};
pub use write::export;
