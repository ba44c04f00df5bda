//! A model of what crews did and saw, which judges real replicas by it.
//!
//! A [`History`] is a few steps, such as `v1 put k B; v2 put k C; v1 sync d1`. [`play`] takes them through
//! Larch's public API, on disks and links in memory, and the [`oracle`] judges every mainline that results.
//! `README.md` explains the steps and the checks.

mod actions;
mod dates;
mod devices;
mod fleet;
mod history;
mod invent;
mod keys;
mod machine;
mod notebook;
mod office;
pub mod oracle;
mod review;
mod search;
mod value;
mod violation;
mod witness;

pub use actions::{import_row, undo_all_merges};
pub use devices::{invent_devices, play_devices, shrink_devices};
pub use history::History;
pub use invent::{Theme, invent};
pub use office::{Errand, errands, play_errands, shrink_errands};
pub use review::{
    invent_review, play_lookalikes, play_review, play_saves_under_a_slip, shrink_review, trace_review,
};
pub use search::{Played, play, shrink};
pub use value::{Sides, Value};
pub use violation::{Fault, Violation};
