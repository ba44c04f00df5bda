//! How a message tells that its commit stands in for others, whose edits were saved again after damage. A van has
//! only the ledger's messages for most commits.

use itertools::Itertools;
use larch_store::Session;

use super::{CommitId, Ledger, Summary};
use crate::Result;

const STAND_IN: &str = "Edits that were saved again after damage to";
const SAVED_TWICE: &str = ", whose edits were saved twice after damage";
/// As many as fit in a message. The oldest are the likeliest to have been sent.
const MOST_NAMED: usize = 160;

pub fn stand_in_message(originals: &[CommitId]) -> String {
    format!("{STAND_IN} {}", originals.iter().take(MOST_NAMED).map(CommitId::short).join(" "))
}

/// For the commit that withdraws one of two copies.
pub fn saved_twice_message(copy: CommitId) -> String {
    format!("Withdraw {}{SAVED_TWICE}", copy.short())
}

pub fn withdraws_a_copy(summary: &Summary) -> bool {
    summary.message.ends_with(SAVED_TWICE)
}

/// The short ids of a stand-in's originals. Any other commit has none.
pub fn named(summary: &Summary) -> impl Iterator<Item = &str> {
    summary.message.strip_prefix(STAND_IN).into_iter().flat_map(str::split_whitespace)
}

pub fn names(summary: &Summary, id: CommitId) -> bool {
    named(summary).contains(id.short().as_str())
}

pub fn is_revert(summary: &Summary) -> bool {
    summary.message.starts_with("Revert ")
}

/// The stand-ins and the reverts in `ledger` that may concern an original of that `height`, or a higher one.
pub fn concerning(session: &Session, ledger: Ledger, height: u32) -> Result<Vec<(CommitId, Summary)>> {
    // A stand-in is lower than those of its originals that were built on others.
    let lowest = height.saturating_sub(MOST_NAMED as u32);
    let commits = ledger.commits(session, &[]).rev();
    let high = commits.take_while(|item| !matches!(item, Ok((id, _)) if id.height < lowest));
    high.filter_ok(|(_, it)| is_revert(it) || named(it).next().is_some()).collect()
}
