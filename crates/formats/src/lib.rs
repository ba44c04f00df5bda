//! Files in and out of Larch: JSON Lines, CSV and GeoJSON, and the [`Sorter`] that puts edits in the
//! order that a tree takes them. Everything streams, in bounded memory and on all cores.
//!
//! ```
//! use larch_formats::{ReadOptions, read};
//!
//! let file = "lot;owner\r\n7;Ines\r\n12;Omar\r\n";
//! let options = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
//! let import = read(file.as_bytes(), &options, &std::env::temp_dir())?;
//! let edits = import.edits.collect::<Result<Vec<_>, _>>()?;
//! assert_eq!(edits[0].key, "12");
//! assert_eq!(edits[0].value.as_deref(), Some(&br#"{"lot":"12","owner":"Omar"}"#[..]));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod capacity;
mod crs;
mod error;
pub mod feature;
pub mod fit;
mod format;
mod geometry;
pub mod json;
mod key;
mod layout;
mod marks;
mod pipeline;
mod read;
mod sort;
mod spelling;
mod stamp;
mod write;

pub use capacity::Capacity;
pub use error::{BadIds, Error, Lines, Result};
pub use format::Format;
pub use key::LINEAGE_SUFFIX;
pub use layout::Layout;
pub use marks::{Marks, Row};
pub use read::{Import, Keep, MAX_STRAYS, ReadOptions, Totals, read};
pub use sort::{Sorted, Sorter};
pub use stamp::{EntryDigest, ExportId, GUESSED, STAMP, SidesDigest, Stamp, short_hash};
pub use write::{Entry, LeftOut, Source, WriteOptions, base64_of, fold_parts, write, write_json_bytes};
