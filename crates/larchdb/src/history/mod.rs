//! Versions, commits, branches and the rules that merge them. Nothing here locks or commits.

mod branch;
mod change;
mod commit;
mod commit_bytes;
pub mod conflict_entry;
mod contest;
mod format_1;
mod former_states;
mod guesses;
mod index;
mod integrate;
mod ledger;
mod lineage;
mod mainline;
mod marks;
mod merge_pass;
pub mod past;
mod reader;
mod records;
mod replay;
mod rewind;
mod rules;
mod settle;
mod sight;
mod slim_joins;
mod state;
mod summary;
mod taking_back;
mod version;
mod view;
mod window;
mod writes;

pub use branch::BranchHead;
pub use change::{Change, Measured};
pub use commit::{Commit, CommitId, HeldCommit, MAX_MESSAGE, MOST_PARENTS};
pub use former_states::FormerStates;
pub use guesses::{Guesses, Withdrawals};
pub use index::{Run, Writers};
pub use integrate::{Inbox, Indexed, integrate, integrate_with};
pub use ledger::{KeptLedger, Ledger};
pub use mainline::{Mainline, MainlineId, Retained};
pub use marks::Mark;
pub use records::{held, is_on_a_depot};
pub use rewind::rewind;
#[cfg(test)]
pub use rules::Rule;
pub use rules::Rules;
pub use sight::Sight;
pub use slim_joins::SlimJoins;
pub use state::{Side, Sides, State};
pub use summary::{Counts, Summary, Tally};
pub use taking_back::{Draft, revert_message};
pub use version::{Edits, Update, Version};

pub(crate) use crate::tables::{self, Stored, plain_record};
