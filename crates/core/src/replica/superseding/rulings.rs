//! What a save must also write, if it settles a conflict over a split or join.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_history::superseded::{Lineage, Ruling, Use, Uses, lineage_key, parent_of};
use larch_history::{State, Version};
use larch_tree::{Difference, KeyRange};

use crate::replica::HeadEdit;
use crate::{Error, Result};

/// How a save has settled conflicts.
#[derive(PartialEq)]
pub enum Settled {
    /// By one rule for many keys. What follows from a lineage overrules it.
    ByRule,
    /// With values of the caller's, which must stand.
    ByValue,
}

pub struct Ruled {
    pub version: Version,
    /// As [`Ruling::dropped`].
    pub dropped: BTreeSet<String>,
}

/// `after`, with all that follows from the conflicts that it has resolved.
pub fn with_rulings(edit: &HeadEdit, after: Version, how: Settled) -> Result<Ruled> {
    let (session, before) = (&edit.session, edit.head.working);
    if before.conflicts == after.conflicts {
        return Ok(Ruled { version: after, dropped: BTreeSet::new() });
    }
    let (bounds, uses) = (edit.bounds(), Uses::new(session, &edit.fresh, &edit.head)?);
    let state = |key: &[u8]| bounds.require_key(key).and_then(|()| before.state(session, key));
    let (mut ruling, mut records) = (Ruling::new(state, &uses, edit.replica.name()), Vec::new());
    for difference in before.conflicts.diff(session, after.conflicts, KeyRange::ALL) {
        let Difference { key, new: None, .. } = difference? else { continue };
        match (parent_of(&key), str::from_utf8(&key)) {
            (Some(lot), _) if ruling.state(&key)?.is_conflict() => {
                let chosen = after.contents.get(session, &key)?;
                ruling.resolve(lot, &Lineage::read(chosen.as_ref()))?;
                if chosen.as_ref().is_some_and(Lineage::is_foreign) {
                    ruling.writes.remove(&key);
                }
            }
            (None, Ok(key)) if bounds.require_key(&lineage_key(key)).is_ok() => records.push(key.to_owned()),
            _ => {}
        }
    }
    if how == Settled::ByValue {
        keep_given_values(edit, after, &mut ruling)?;
    }
    records.retain(|key| !ruling.writes.contains_key(key.as_bytes()));
    for key in uses.with_lineage(records)? {
        if !ruling.writes.contains_key(key.as_bytes()) {
            ruling.keep_side(&key, &after.contents.get(session, key.as_bytes())?)?;
        }
    }
    if how == Settled::ByValue {
        keep_given_values(edit, after, &mut ruling)?;
    }
    // A child of Larch 0.4 may have a key that is too long for a lineage.
    let writes = ruling.writes.into_iter().filter(|(key, _)| key.len() <= crate::MAX_KEY);
    Ok(Ruled { version: after.apply(session, writes.map(Ok))?, dropped: ruling.dropped })
}

/// `version`, with a note in the lineage of each key that the side was written for that use.
pub fn with_late_sides(
    edit: &HeadEdit,
    version: Version,
    late: Vec<(Bytes, Option<Bytes>, Use)>,
) -> Result<Version> {
    let mut states = BTreeMap::<Bytes, State>::new();
    for (lot, side, used) in late {
        let key = lineage_key(&String::from_utf8_lossy(&lot));
        if edit.bounds().require_key(&key).is_err() || !version.state(&edit.session, &lot)?.is_conflict() {
            continue;
        }
        let stored = states.remove(&key).map_or_else(|| version.state(&edit.session, &key), Ok)?;
        let noted = Lineage::read_whole(stored.value())?.with_late_side(&side, used).value();
        let joined = stored.is_conflict().then(|| stored.joined(&noted, edit.replica.name()));
        states.insert(key, joined.unwrap_or(State::Settled(noted)));
    }
    version.apply(&edit.session, states.into_iter().map(Ok))
}

/// The caller's own value for a key settles any doubt that the ruling has there, but may not contradict it.
fn keep_given_values(
    edit: &HeadEdit,
    after: Version,
    ruling: &mut Ruling<impl Fn(&[u8]) -> Result<State>>,
) -> Result<()> {
    for (key, ruled) in std::mem::take(&mut ruling.writes) {
        let given = after.state(&edit.session, &key)?;
        let [own, due] = [&given, &ruled].map(|it| Lineage::read(it.value()));
        let is_given = given != edit.head.working.state(&edit.session, &key)?;
        match parent_of(&key) {
            None if is_given && ruled.is_conflict() => continue,
            Some(_) if ruled.is_conflict() || own.ids().eq(due.ids()) => {}
            _ if !is_given || given == ruled => {}
            _ => {
                return Err(Error::Invalid(format!(
                    "this save resolves a split or join, and gives \"{}\" another value than that does; make two saves of it",
                    key.escape_ascii()
                )));
            }
        }
        ruling.writes.insert(key, ruled);
    }
    Ok(())
}
