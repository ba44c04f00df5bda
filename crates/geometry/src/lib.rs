//! Geometries: [where a record lies](Place), and [GeoJSON as a GeoPackage holds it](Blob).

mod blob;
mod bounds;
mod ground;
mod outline;
mod place;

pub use blob::{Blob, TYPES, to_json, type_of};
pub use bounds::Bounds;
pub use ground::Ground;
pub use place::Place;
