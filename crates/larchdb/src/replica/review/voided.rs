//! Deletions that never showed in mainline, since they merged along with their rejection or their `undo`. A report on the
//! night counts neither.

use std::collections::BTreeMap;

use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use super::FieldCounts;
use crate::Result;
use crate::history::{CommitId, HeldCommit, Mainline, Mark, Purpose, Sight, Summary, Update, plain_record};
use crate::replica::rescue::unless_damaged;
use crate::tables::VOIDED;

plain_record!(FieldCounts);

/// A crew's later commits are read only once it has deleted so many keys in a step.
const FEWEST_UNDONE: u64 = 16;
/// A few depots may reject the same keys. The many commits of an `undo` key by key each have their own.
const MOST_COMPARED: usize = 8;

/// A commit's edits, less those that came to nothing as it merged.
pub fn standing_counts(session: &Session, id: CommitId, summary: &Summary) -> Result<FieldCounts> {
    Ok(summary.counts().minus(VOIDED.get(session, &id)?.unwrap_or_default()))
}

/// The deletions of one step of mainline.
#[derive(Default)]
pub struct StepDeletions {
    by_author: BTreeMap<String, u64>,
    all: FieldCounts,
    /// The commits that may take some back, each with whether it is a rejection.
    repairs: Vec<(CommitId, bool)>,
}

impl StepDeletions {
    /// The step's commits must come lowest first.
    pub fn add(&mut self, id: CommitId, summary: Summary, purpose: &Purpose) {
        let (counts, deleted) = (summary.counts(), self.by_author.get(&summary.author).copied().unwrap_or(0));
        if self.all.deleted > 0 && *purpose != Purpose::Ordinary
            || counts.added > 0 && deleted >= FEWEST_UNDONE
        {
            self.repairs.push((id, purpose.rejected().is_some()));
        }
        if counts.deleted > 0 {
            self.by_author.insert(summary.author, deleted.saturating_add(counts.deleted));
        }
        self.all = self.all.plus(counts);
    }

    /// Notes those that came to nothing, and gives how many stand.
    pub fn finish(self, session: &Session, batch: &mut Batch, [old, new]: [Mainline; 2]) -> Result<u64> {
        let (sight, mut voided) = (Sight::new(session, &[]), Voided::default());
        let mut standing = self.all.deleted;
        for (id, is_rejection) in self.repairs {
            let mut count = || sight.find(id)?.map(|repair| voided.add(&sight, old, &repair)).transpose();
            // A van need not have the rejection, but it has the keys.
            if unless_damaged(count())?.flatten().is_none() && is_rejection {
                let [before, after] = [old, new].map(|it| it.version.contents.len());
                standing = standing.min(before.saturating_add(self.all.added).saturating_sub(after));
            }
        }
        voided.counts.iter().for_each(|(id, counts)| VOIDED.set(batch, id, counts));
        Ok(standing.min(self.all.minus(voided.counts.into_values().sum()).deleted))
    }
}

#[derive(Default)]
struct Voided {
    counts: BTreeMap<CommitId, FieldCounts>,
    /// For each commit, the marks that have named it so far.
    named_by: BTreeMap<CommitId, Vec<Tree>>,
}

impl Voided {
    /// Counts the deletions that `repair` takes back and that the `old` mainline lacked, and its own edits to their keys.
    fn add(&mut self, sight: &Sight, old: Mainline, repair: &HeldCommit) -> Result<()> {
        let (session, mut slips) = (sight.session, BTreeMap::new());
        for id in Mark::all_targets(session, repair.marks)? {
            if !old.ledger.has_merged(session, id)? {
                slips.extend(
                    sight.find(id)?.filter(|it| it.commit.summary.counts().deleted > 0).map(|it| (id, it)),
                );
            }
        }
        for entry in repair.marks.range(session, KeyRange::ALL).take_while(|_| !slips.is_empty()) {
            let (key, mark) = entry?;
            let edit = |held: &HeldCommit| -> Result<_> {
                let (old, new) =
                    (held.change.before.state(session, &key)?, held.change.after.state(session, &key)?);
                Ok(FieldCounts::of(&Update { key: key.clone(), old, new }))
            };
            for slip in Mark::read(&mark).targets().iter().filter_map(|id| slips.get(id)) {
                let (deletion, mut is_counted) = (edit(slip)?, false);
                for &marks in self.named_by.get(&slip.id).into_iter().flatten().take(MOST_COMPARED) {
                    is_counted |=
                        Mark::of(session, marks, &key)?.is_some_and(|it| it.targets().contains(&slip.id));
                }
                if deletion.deleted > 0 {
                    self.count(repair.id, edit(repair)?);
                    self.count(slip.id, if is_counted { FieldCounts::default() } else { deletion });
                }
            }
        }
        slips.into_keys().for_each(|id| self.named_by.entry(id).or_default().push(repair.marks));
        Ok(())
    }

    fn count(&mut self, id: CommitId, more: FieldCounts) {
        let counts = self.counts.entry(id).or_default();
        *counts = counts.plus(more);
    }
}
