//! Before rule 14, only the van had the values that its later saves replaced.
//!
//! Uncommitted saves go from the log for undo into the list that the next commit carries. A commit that is sealed
//! cannot take them, so what the van kept beside one goes under tags, which stay until the crew deletes them.

use itertools::Itertools;
use larch_history::saves::{Extent, Saves, Stretch};
use larch_history::{BranchHead, Change, Version, is_on_a_depot};
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::replica::open_saves::OpenSaves;
use crate::replica::rescue::unless_damaged;
use crate::replica::undo;
use crate::tables::{
    BRANCHES, KEPT_SAVES, OPEN_SAVES, OWN_DAY, REPLACED_SAVES, RETURNED_SAVES, SAVE_TIMES, Stored, TAGS,
};

pub const TAG_PREFIX: &str = "replaced-by-";
/// The list takes at most this multiple of what the saves changed, with its garbage.
const ROOM_PER_BYTE: u64 = 3;
/// For the rest of the upgrade, without which the replica would not open.
const SPARE_ROOM: u64 = 4 << 20;

/// The trees of such a record. Its other data is not needed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layers {
    /// Each key's last replaced value, the two before that, and its first.
    #[serde(skip)]
    values: [Tree; 4],
    #[serde(skip)]
    wiped: Tree,
    /// The committed keys that were deleted, and then saved again.
    #[serde(skip)]
    deleted: Tree,
}

impl Stored for Layers {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.values.iter_mut().chain([&mut self.wiped, &mut self.deleted]).collect()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeptSaves {
    #[serde(skip)]
    layers: Layers,
    #[serde(skip)]
    change: Change,
}

impl Stored for KeptSaves {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.layers.trees().into_iter().chain(self.change.trees_mut()).collect()
    }
}

impl Layers {
    fn tag(self, batch: &mut Batch, name: &str) {
        let trees = self.values.into_iter().chain([self.deleted]);
        for (contents, ending) in trees.zip(["", "-2", "-3", "-first", "-deleted"]) {
            if !contents.is_empty() {
                let version = Version { contents, ..Version::default() };
                let head = BranchHead { sealed: version, working: version, ..BranchHead::default() };
                crate::replica::refs::add_tag(batch, &format!("{TAG_PREFIX}{name}{ending}"), &head);
            }
        }
    }
}

/// Whether any such tag is left.
pub fn has_tags(session: &Session) -> Result<bool> {
    Ok(TAGS.starting_with(session, TAG_PREFIX.as_bytes()).next().transpose()?.is_some())
}

pub fn carry_or_tag(session: &Session, batch: &mut Batch) -> Result<()> {
    for item in KEPT_SAVES.all(session) {
        let (id, kept) = item?;
        kept.layers.tag(batch, &id.short());
        KEPT_SAVES.remove(batch, &id);
    }
    for item in REPLACED_SAVES.all(session) {
        let (branch, layers) = item?;
        layers.tag(batch, &format!("saves-on-{}", branch.replace('/', "-")));
        REPLACED_SAVES.remove(batch, &branch);
    }
    RETURNED_SAVES.keys(session)?.iter().for_each(|id| RETURNED_SAVES.remove(batch, id));
    OWN_DAY.keys(session)?.iter().for_each(|key| OWN_DAY.remove(batch, key));
    if is_on_a_depot(session)? {
        return Ok(());
    }
    for item in BRANCHES.all(session) {
        let (branch, head) = item?;
        if (head.has_saves() || SAVE_TIMES.has(session, &branch)?)
            && !OPEN_SAVES.has(session, &branch)?
            && let Some(open) = unless_damaged(list_saves(session, &branch, &head))?.flatten()
        {
            open.store(batch, &branch);
        }
    }
    Ok(())
}

/// `None` if there is no room. The commit then says that it does not list its saves.
fn list_saves(session: &Session, branch: &str, head: &BranchHead) -> Result<Option<OpenSaves>> {
    let mut saves = undo::unsealed_saves(session, branch, head.moves)?;
    saves.retain(|(_, save)| save.before != save.after);
    let Some(&(first_time, _)) = saves.first() else { return Ok(None) };
    let weights = saves.iter().flat_map(|(_, save)| save.updates(session)).map_ok(|it| it.weight() as u64);
    if weights.sum::<Result<u64>>()? * ROOM_PER_BYTE + SPARE_ROOM > session.free_bytes()? {
        return Ok(None);
    }
    let start = saves.iter().try_rfold(head.working, |version, (_, save)| match version == save.after {
        true => Ok(save.before),
        false => version.apply(session, save.updates(session).map_ok(|it| (it.key, it.old))),
    })?;
    let lone = |time, change, extent| Stretch { saves: Saves::default(), change, time, extent };
    let forgotten = (start != head.sealed)
        .then(|| lone(first_time, Change { before: head.sealed, after: start }, Extent::Partial));
    let logged = saves.iter().map(|&(time, save)| lone(time, save, Extent::All));
    let (stretches, whole) = (
        forgotten.into_iter().chain(logged).collect_vec(),
        Change { before: head.sealed, after: head.working },
    );
    Ok(Some(OpenSaves::joining(session, &stretches, whole)?.with_undoable(saves.len() as u32)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Edit;
    use crate::tables::MOVES;
    use crate::test_van::TestVan;

    /// What the next commit lists for one key, if the upgrade finds the moves from `oldest` on.
    fn listed_after_upgrade(oldest: u64, is_trimmed: bool) -> Result<(Vec<Option<Vec<u8>>>, bool)> {
        let test = TestVan::new();
        let van = &test.replica;
        let (name, branch) = (van.default_branch().to_owned(), &test.home);
        for value in ["first", "second", "third"] {
            branch.save([Edit::put("lot", value), Edit::put(value, value)])?;
        }
        branch.save(["lot", "first", "second"].map(Edit::delete))?;
        branch.put("lot", "undone")?;
        if is_trimmed {
            van.gc()?;
        }
        let (session, mut batch) = (van.session()?, Batch::default());
        OPEN_SAVES.forged().remove(&mut batch, &name);
        (0..oldest).for_each(|number| MOVES.forged().remove(&mut batch, &(name.clone(), number)));
        session.commit(batch)?;
        let (session, mut batch) = (van.session()?, Batch::default());
        carry_or_tag(&session, &mut batch)?;
        session.commit(batch)?;
        branch.undo()?;
        let commit = van.show(&branch.commit("")?.unwrap().to_string())?;
        let values =
            commit.saves_to("lot")?.iter().map(|(_, it)| it.new.value().map(|it| it.to_vec())).collect();
        Ok((values, commit.has_every_save()?))
    }

    #[test]
    fn saves_that_were_uncommitted_at_the_upgrade_are_carried() -> Result<()> {
        let all = [Some("first"), Some("second"), Some("third"), None].map(|it| it.map(Vec::from));
        for is_trimmed in [false, true] {
            assert_eq!(listed_after_upgrade(0, is_trimmed)?, (all.to_vec(), true));
            assert_eq!(listed_after_upgrade(2, is_trimmed)?, (all[1..].to_vec(), false));
        }
        Ok(())
    }
}
