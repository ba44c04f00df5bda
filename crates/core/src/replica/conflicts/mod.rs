//! Working through open conflicts: reading, filtering, counting and resolving them.

mod dating;
#[cfg(test)]
mod false_names;
mod filter;
mod index;
mod one_field;
mod resolving;
mod stored;

pub(super) use dating::Dating;
pub use filter::ConflictFilter;
pub use index::{ConflictIndex, ConflictSummary};
pub use resolving::Choice;
pub use stored::StoredConflict;
