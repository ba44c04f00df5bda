//! Settling conflicts by keeping one side of each.

use std::ops::Bound;

use itertools::Itertools;
use larch_history::State;
use larch_history::superseded::{Uses, lineage_key};
use larch_tree::KeyRange;

use super::one_field::with_field_from;
use super::{ConflictFilter, StoredConflict};
use crate::replica::Policy;
use crate::replica::superseding::{Ruled, Settled, with_rulings};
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
    /// The side that was [saved last](StoredConflict::newest). A conflict stays open if that cannot be told.
    Newest,
}

impl Choice {
    /// Why some conflicts that pass `filter` may stay open after this choice, in words that follow "because".
    pub fn why_some_stay_open(&self, filter: &ConflictFilter) -> String {
        let no_side = match self {
            Choice::Provisional => None,
            Choice::Author(_) | Choice::Side(_) => Some("they have no such side"),
            Choice::Newest => Some("their newest side cannot be told"),
        };
        no_side
            .into_iter()
            .chain(
                filter
                    .field
                    .as_ref()
                    .map(|_| "more than that field is in dispute, or their sides are different lots"),
            )
            .join(", or ")
    }

    fn position_in(&self, conflict: &StoredConflict) -> Result<Option<usize>> {
        let sides = conflict.authors().count();
        Ok(match self {
            Choice::Provisional => sides.checked_sub(1),
            Choice::Author(name) => conflict.authors().positions(|it| it.contains(name)).exactly_one().ok(),
            Choice::Side(position) => Some(*position).filter(|position| *position < sides),
            Choice::Newest => conflict.newest()?,
        })
    }
}

impl ConflictFilter {
    /// The filter that resolving goes by. A key of lineage is hard to type, so its lot's key stands for it, unless that
    /// is in conflict itself.
    pub fn as_resolved_on(&self, version: &Snapshot) -> ConflictFilter {
        if let Bound::Included(key) = &self.range.start
            && self.range.start == self.range.end
            && let Ok(lineage) = str::from_utf8(key).map(lineage_key)
            && version.stored_conflicts(self.range.clone()).next().is_none()
        {
            return ConflictFilter { range: KeyRange::from(&lineage..=&lineage), ..self.clone() };
        }
        self.clone()
    }
}

impl Branch {
    /// Resolves the conflicts in `range` that have the chosen side, and says how many that was.
    /// To resolve a key to some other value, put it through [`resolving`](Branch::resolving).
    pub fn resolve(&self, range: KeyRange, choice: &Choice) -> Result<(u64, Snapshot)> {
        self.resolve_matching(&range.into(), choice)
    }

    /// [`resolve`](Branch::resolve), for the conflicts that pass `filter`. If that names a field, the choice is only of
    /// that field. Edits to other fields are kept, and a conflict stays open if those are at odds too.
    pub fn resolve_matching(&self, filter: &ConflictFilter, choice: &Choice) -> Result<(u64, Snapshot)> {
        self.resolve_and_tell(filter, choice).map(|(resolved, snapshot, _)| (resolved, snapshot))
    }

    /// [`resolve_matching`](Branch::resolve_matching), with a sentence for each piece of work that went with a losing
    /// split or join, though its side did not show that.
    pub fn resolve_and_tell(
        &self,
        filter: &ConflictFilter,
        choice: &Choice,
    ) -> Result<(u64, Snapshot, Vec<String>)> {
        let (mut resolved, mut notes) = (0, Vec::new());
        let snapshot = self.update_with_room(|edit| {
            resolved = 0;
            let before = Snapshot::new(edit.session.clone(), edit.head.clone());
            let mut restated = edit.restated()?;
            let have_merged = filter.field.is_some() && Policy::read(&edit.session)?.may_have_merged_fields();
            let uses = Uses::new(&edit.session, &edit.fresh, &edit.head)?;
            let settle = |conflict: Result<StoredConflict>| {
                let conflict = conflict?;
                let Some(position) = choice.position_in(&conflict)? else { return Ok(None) };
                let value = match filter.field.as_ref().filter(|_| conflict.parent().is_none()) {
                    None => conflict.value_of(position)?,
                    Some(_) if !uses.are_one_lot(&conflict.key)? => return Ok(None),
                    Some(field) => match with_field_from(&conflict, field, position, have_merged)? {
                        None => return Ok(None),
                        record => record,
                    },
                };
                resolved += 1;
                restated.note(&conflict.key, &value).map(|()| Some((conflict.key, State::Settled(value))))
            };
            let found = before.find_conflicts(&filter.as_resolved_on(&before));
            let version = edit.head.working.apply(&edit.session, found.map(settle).flatten_ok())?;
            let Ruled { version, dropped } = with_rulings(edit, version, Settled::ByRule)?;
            notes = dropped.into_iter().map(|work| format!("this also drops {work}")).collect();
            edit.check_sides(edit.head.working, version, true)?;
            edit.save_with_joins(version, restated)
        })?;
        Ok((resolved, snapshot, notes))
    }
}
