//! Settling conflicts by keeping one side of each.

use itertools::Itertools;
use larch_tree::KeyRange;

use super::{ConflictFilter, StoredConflict};
use crate::history::State;
use crate::replica::superseding::{Settled, range_to_resolve, with_rulings};
use crate::{Branch, Result, Snapshot};

/// Which side of a conflict to keep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Choice {
    /// The value that reads return now.
    Provisional,
    /// The side that this replica wrote. A conflict with no such side, or several, stays open.
    Author(String),
    /// The side at this position in [`Conflict::sides`](crate::Conflict::sides), counting from 0.
    Side(usize),
    /// The side with the latest [time](StoredConflict::times). A conflict stays open if two share that time, or if any
    /// side's is not known.
    Newest,
}

impl Choice {
    fn position_in(&self, conflict: &StoredConflict) -> Result<Option<usize>> {
        let sides = conflict.authors().count();
        Ok(match self {
            Choice::Provisional => sides.checked_sub(1),
            Choice::Author(name) => conflict.authors().positions(|it| it.contains(name)).exactly_one().ok(),
            Choice::Side(position) => Some(*position).filter(|position| *position < sides),
            Choice::Newest => newest(&conflict.times()?),
        })
    }
}

/// Which of those times is later than all the others, if all are known.
pub fn newest(times: &[Option<u64>]) -> Option<usize> {
    let latest = times.iter().max().filter(|_| !times.contains(&None))?;
    times.iter().positions(|time| time == latest).exactly_one().ok()
}

impl Branch {
    /// Resolves the conflicts in `range` that have the chosen side, and says how many that was.
    /// To resolve a key to some other value, put it through [`resolving`](Branch::resolving).
    pub fn resolve(&self, range: KeyRange, choice: &Choice) -> Result<(u64, Snapshot)> {
        self.resolve_matching(&range.into(), choice)
    }

    /// [`resolve`](Branch::resolve), for the conflicts that pass `filter`. The chosen side is kept whole, whichever
    /// field the filter names.
    pub fn resolve_matching(&self, filter: &ConflictFilter, choice: &Choice) -> Result<(u64, Snapshot)> {
        let mut resolved = 0;
        let snapshot = self.update(|edit| {
            let before = Snapshot::new(edit.session.clone(), edit.head.clone());
            let range = range_to_resolve(&before, filter.range.clone())?;
            let mut restated = edit.restated()?;
            let settle = |conflict: Result<StoredConflict>| {
                let conflict = conflict?;
                let Some(position) = choice.position_in(&conflict)? else { return Ok(None) };
                let value = conflict.value_of(position)?;
                resolved += 1;
                restated.note(&conflict.key, &value).map(|()| Some((conflict.key, State::Settled(value))))
            };
            let found = before.find_conflicts(&ConflictFilter { range, ..filter.clone() });
            let version = edit.head.working.apply(&edit.session, found.map(settle).flatten_ok())?;
            let version = with_rulings(edit, version, Settled::ByRule)?;
            edit.check_sides(edit.head.working, version, true)?;
            edit.save_with_joins(version, restated)
        })?;
        Ok((resolved, snapshot))
    }
}
