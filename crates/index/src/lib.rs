//! Indexes of places and of fields. An index only narrows the keys to read, and a [`Query`] then tests each value.
//!
//! Whatever is indexed is a [`Rect`]: a geometry's box, or the hash of a field as a point. A [`Run`] is a packed R-tree of
//! those, each of which names a span of keys. This crate knows trees and values, and nothing of replicas.

mod page;
mod query;
mod rect;
mod run;
mod spans;
mod zones;

pub use query::{Query, Subject};
pub use rect::Rect;
pub use run::{Run, RunWriter};
pub use spans::Span;
pub use zones::survey;
