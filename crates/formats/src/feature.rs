//! The parts of a GeoJSON feature, for formats that live in other crates.

pub use crate::crs::{definition_in, system};
pub use crate::error::excerpt;
pub use crate::fit::value::canonical;
pub use crate::geometry::check as check_geometry;
pub use crate::json::{Fields, Record, quoted, text_of};
pub use crate::key::KeyPattern;
pub use crate::marks::{KEY, LABEL, PARENTS, PROVISIONAL, needs_underscore};
pub use crate::spelling::geometry::{
    has_broken_outline, has_lost_a_dimension, is_same as is_same_geometry, unwrapped, with_stored_digits,
};
pub use crate::spelling::items;
