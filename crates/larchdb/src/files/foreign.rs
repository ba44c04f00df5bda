//! Finds the old values in a file that may be another replica's export.

use bytes::Bytes;
use itertools::{Itertools, izip};

use super::outcome::{Judge, Outcome};
use super::past::Past;
use super::recognise::{MOST_RETYPED, Origins};
use super::rows::Row;
use super::{IfStale, ImportOptions};
use crate::history::BranchHead;
use crate::{Branch, Result};

/// A file in which one row in so many is just as stored is a copy of the data, and not a list of edits.
const ROWS_PER_UNCHANGED: usize = 10;

pub struct Foreign<'a> {
    branch: &'a Branch,
    head: BranchHead,
    replaces: bool,
    /// An export of this replica is like the file, and so says which keys it lacks on purpose.
    has_likely_origin: bool,
    /// Read once the file has shown itself to be a copy.
    past: Option<Past>,
}

impl<'a> Foreign<'a> {
    /// `None` if the file cannot be another replica's export, or if that does not matter.
    pub fn suspect(
        branch: &'a Branch,
        head: &BranchHead,
        origins: &Origins,
        options: &ImportOptions,
    ) -> Result<Option<Foreign<'a>>> {
        let likeliest = origins.ranked.first();
        let is_own = options.name.is_some() && likeliest.is_some_and(|it| it.baseline.name == options.name);
        let replica = &branch.replica;
        let is_alone = replica.is_depot() && replica.roster(&replica.session()?)?.members().nth(1).is_none();
        if is_own || options.if_stale == IfStale::Overwrite || is_alone {
            return Ok(None);
        }
        Ok(Some(Foreign {
            branch,
            head: head.clone(),
            replaces: options.replace.is_some(),
            has_likely_origin: likeliest.is_some_and(|origin| origin.is_like_the_file),
            past: None,
        }))
    }

    /// Judges each row that would change its key again, against the earlier value that leaves it the fewest edits.
    pub fn review(&mut self, judge: &Judge, batch: &[Row], outcomes: &mut [Outcome]) -> Result<()> {
        let (session, is_changed) = (judge.session, outcomes.iter().map(|it| it.is_changed).collect_vec());
        if self.past.is_none() && (self.replaces || is_copy(judge, batch, outcomes)?) {
            self.past = Some(Past::of(session, &self.head, &self.branch.snapshot()?)?);
        }
        let Some(past) = self.past.as_mut().filter(|_| is_changed.contains(&true)) else { return Ok(()) };
        let writers = past.unseen_writers(session, batch, &is_changed)?;
        for (row, outcome, writers) in izip!(batch, outcomes, writers) {
            let is_deliberate = row.edit.value.is_none() && (row.is_in_file || self.has_likely_origin);
            if !outcome.is_changed || is_deliberate {
                continue;
            }
            let (key, current) = (&row.edit.key, judge.version.contents.get(session, &row.edit.key)?);
            let edits = |value: &Option<Bytes>| match (value, &current, judge.overlay) {
                _ if *value == current => 0,
                (Some(value), Some(current), Some(overlay)) => {
                    overlay.compare(key, value, current).edited.max(1)
                }
                _ => 1,
            };
            for earlier in past.values(session, key, &writers) {
                let earlier = earlier?;
                if earlier == current || earlier.is_some() != row.is_in_file {
                    continue;
                }
                // A row that cannot be laid over an earlier value did not come from it.
                if let Ok(other) = judge.outcome(row, current.clone(), Some(earlier))
                    && edits(&other.value) < edits(&outcome.value)
                {
                    *outcome = Outcome { goes_back: true, is_stale: true, ..other };
                }
            }
            outcome.is_unchecked =
                past.has_gaps && judge.origins.is_empty() && outcome.is_changed && outcome.was_present;
        }
        Ok(())
    }
}

/// Whether the rows repeat the stored data, in whole records or in most fields of many.
fn is_copy(judge: &Judge, batch: &[Row], outcomes: &[Outcome]) -> Result<bool> {
    let unchanged = outcomes.iter().filter(|it| it.was_present && !it.is_changed).count();
    if unchanged * ROWS_PER_UNCHANGED >= batch.len() {
        return Ok(true);
    }
    let Some(overlay) = judge.overlay.filter(|_| batch.len() as u64 > MOST_RETYPED) else { return Ok(false) };
    let (mut same, mut edited) = (0, 0);
    for (Row { edit, .. }, _) in batch.iter().zip(outcomes).filter(|(_, it)| it.was_present).take(100) {
        if let Some((row, stored)) =
            edit.value.as_ref().zip(judge.version.contents.get(judge.session, &edit.key)?)
        {
            let fields = overlay.compare(&edit.key, row, &stored);
            (same, edited) = (same + fields.same, edited + fields.edited);
        }
    }
    Ok(same > edited)
}
