//! An operator's revert of a crew's put-backs and reverts.

use itertools::Itertools;
use larchdb::{CommitId, CommitView, KeyRange};

use super::entry::{Entry, Positions, among};
use super::{Deed, Intent};
use crate::violation::Checked;
use crate::{Fault, Sides};

/// The deeds of the commit, if it is the part of a revert that cancels. Only the commit can say which keys those are,
/// since a save that returns to an earlier value may have been sealed as a put-back or as a write.
pub fn cancellations(commit: &CommitView) -> larchdb::Result<Vec<Deed>> {
    if !commit.entry.summary.message.starts_with("Cancel the withdrawals") {
        return Ok(Vec::new());
    }
    let deeds = commit.marks(KeyRange::ALL)?.map_ok(|(key, mark)| {
        let intents = mark.targets().iter().map(|&target| Intent::Cancel(target));
        let deed =
            |intent| Deed { key: key.clone(), intent, shown: Sides::default(), written: Sides::default() };
        intents.map(deed).collect_vec()
    });
    deeds.flatten_ok().collect()
}

/// The entries that are cancelled in a version which `holds` those commits. None may be an ordinary write.
pub fn cancelled(entries: &[Entry], holds: impl Fn(&CommitId) -> bool) -> Checked<Positions> {
    let present = among(entries, holds).into_iter().map(|at| &entries[at]);
    let cancels = present.filter(|it| matches!(it.deed.intent, Intent::Cancel(_)));
    let cancelled = Positions::from_iter(cancels.flat_map(|it| it.takes_back.must.clone()));
    let are_withdrawals = cancelled.iter().all(|&at| !entries[at].takes_back.may.is_empty());
    Fault::Lost.unless(are_withdrawals, || "an ordinary write was cancelled".into()).map(|()| cancelled)
}
