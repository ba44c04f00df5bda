//! Versions, commits, branches and the rules that merge them. Nothing here locks or commits.

mod branch;
mod change;
mod commit;
mod commit_bytes;
pub mod conflict_entry;
mod fields;
mod index;
mod integrate;
mod latest_writes;
mod ledger;
mod mainline;
mod merge_pass;
mod records;
mod rules;
mod sight;
mod state;
mod summary;
mod three_way;
mod version;
mod writes;

pub use branch::BranchHead;
pub use change::Change;
pub use commit::{Commit, CommitId, HeldCommit, MAX_MESSAGE, MOST_PARENTS};
pub use index::{Run, Writers};
pub use integrate::{Inbox, integrate};
pub use ledger::{KeptLedger, Ledger};
pub use mainline::{Mainline, MainlineId, Retained};
pub(crate) use records::plain_record;
pub use records::{Stored, Table, held, tables};
#[cfg(test)]
pub use rules::Rule;
pub use rules::Rules;
pub use sight::Sight;
pub use state::{Side, State};
pub use summary::{Counts, Summary, Tally};
pub use three_way::merge_three_way;
pub use version::{Update, Version};
