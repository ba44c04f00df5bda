//! Long values that a commit copied from another key, which travel as that key's name.
//!
//! Nothing lists keys by value, so a source is looked for only in the commit itself and in the sender's latest commits.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{HeldCommit, State, Update};
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_tree::{Difference, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::{EDITS, plain};
use crate::exchange::sections::{Reader, Section};
use crate::{Bytes, Error, Result, tables};

/// A shorter value is not worth the search.
const SHORTEST: usize = 16 << 10;
/// The search of earlier commits ends once it has read this many bytes.
const MOST_SEARCHED: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
enum Source {
    InBase(Bytes),
    InCommit(Bytes),
}

/// Takes the copies out of the edits among `sections`, and lists them in a section at the end.
/// `earlier` has the commits to search, oldest first.
pub fn set_apart<'a>(
    session: &'a Session,
    sections: &mut Vec<Section<'a>>,
    base: Tree,
    held: &HeldCommit,
    earlier: impl FnOnce() -> Result<Vec<Tree>>,
) -> Result<()> {
    let (mut holders, mut copies) = (BTreeMap::<Hash, Vec<Bytes>>::new(), BTreeMap::new());
    for update in held.change.updates(session) {
        if let Ok(Difference { key, new: Some(value), .. }) = plain(update?)
            && value.len() >= SHORTEST
        {
            holders.entry(Hash::of(&value)).or_default().push(key);
        }
    }
    if holders.is_empty() {
        return Ok(());
    }
    let (earlier, mut searched) = (earlier()?, 0);
    for entry in earlier.into_iter().rev().flat_map(|tree| tree.range(session, KeyRange::ALL)) {
        // Damage to an old commit must not keep a new one from leaving.
        let Ok((source, value)) = entry else { break };
        searched += source.len() + value.len();
        if searched > MOST_SEARCHED || holders.is_empty() {
            break;
        }
        let hash = (value.len() >= SHORTEST).then(|| Hash::of(&value)).filter(|it| holders.contains_key(it));
        if let Some(hash) = hash.filter(|_| base.get(session, &source).is_ok_and(|it| it == Some(value))) {
            let keys = holders.remove(&hash).into_iter().flatten();
            copies.extend(keys.map(|key| (key, Source::InBase(source.clone()))));
        }
    }
    for keys in holders.into_values() {
        copies.extend(keys[1..].iter().map(|key| (key.clone(), Source::InCommit(keys[0].clone()))));
    }

    let copied = BTreeSet::from_iter(copies.keys().cloned());
    let edits = &mut sections[usize::from(EDITS)].changes;
    *edits = Box::new(
        std::mem::replace(edits, Box::new(std::iter::empty())).filter_ok(move |it| !copied.contains(&it.key)),
    );
    let entry = |(key, source)| Ok(Difference { key, old: None, new: Some(encode(&source)) });
    sections.push(Section { base: Tree::EMPTY, changes: Box::new(copies.into_iter().map(entry)) });
    Ok(())
}

/// The updates that the next section lists. `start` has their old values, and `written` the commit's other new ones.
pub fn read<'a>(
    reader: &'a mut Reader,
    session: &'a Session,
    [base, start, written]: [Tree; 3],
) -> impl Iterator<Item = Result<Update>> {
    reader.changes(session, Tree::EMPTY).map(move |entry| {
        let Difference { key, new, .. } = entry?;
        let value = match decode(&new.unwrap_or_default())? {
            Source::InBase(source) => base.get(session, &source)?,
            Source::InCommit(source) => written.get(session, &source)?,
        };
        let value =
            value.ok_or_else(|| Error::Malformed("change: it copies a key that has no value".into()))?;
        Ok(Update { old: State::Settled(start.get(session, &key)?), new: State::Settled(Some(value)), key })
    })
}

/// The new values of the commits that a van holds, oldest first.
pub fn written_by_held_commits(session: &Session) -> Result<Vec<Tree>> {
    let sparse = tables::UNPACKED.all(session).filter_ok(|(_, held)| !held.commit.bulk);
    sparse.map_ok(|(_, held)| held.change.after.contents).collect()
}
