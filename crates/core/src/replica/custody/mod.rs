//! Which commits a replica keeps for the fleet's sake.
//!
//! A commit may be the last copy of a day's work, and every depot that has it may be restored from before it came. So
//! it is dropped only when an operator says so, or when a job needs its [room](super::room). No count and no date decides that.

mod dropping;
mod holdings;
mod inventory;
mod mirrors;
mod missing;
mod sizes;
mod sought;
mod stakes;
mod taking;

pub use self::holdings::{Holdings, Tally, note_dropped, note_stored};
pub use self::inventory::{Inventory, LostHistory};
pub use self::mirrors::{InCommon, Mirrored, on_two_depots};
pub use self::missing::{DepotNames, GivenUp, MissingCopies, await_copy, stop_awaiting_copy};
pub use self::sought::{Hops, Sought};
pub use self::taking::is_too_large;

crate::tables::own_tables!();
