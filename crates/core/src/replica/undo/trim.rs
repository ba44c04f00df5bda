//! Keeping the log of moves small.

use larch_history::Change;
use larch_store::{Batch, Session};

use super::{Move, Place, merges, prefix};
use crate::replica::current;
use crate::replica::members::calendar::{ALL_EXPIRED, Expired};
use crate::replica::rescue::unless_damaged;
use crate::tables::{HELD_BY, MOVES};
use crate::{Replica, Result};

/// How many moves a collection swaps in one commit.
const MOVES_PER_TURN: usize = 128;

/// The default branch's newest move that mainline has. Undo cannot reach it, nor any below it.
fn newest_in_mainline(session: &Session, branch: &str) -> Result<Option<Place>> {
    let ledger = current(session)?.mainline.ledger;
    for (key, commit) in
        HELD_BY.starting_with(session, &prefix(branch)).collect::<Result<Vec<_>>>()?.into_iter().rev()
    {
        if ledger.lists(session, commit)? {
            return Ok(Some(key));
        }
    }
    Ok(None)
}

/// Drops moves that are out of reach, or all unless it `keeps_any`, and makes the rest keep only the keys that
/// they changed. A bulk save or a merge needs whole versions, so it goes once it has `expired`.
pub fn trim(replica: &Replica, keeps_any: bool, expired: Expired) -> Result<()> {
    merges::drop_spent(replica, if keeps_any { &expired } else { &ALL_EXPIRED })?;
    let session = replica.session()?;
    let (mut trimmed, barrier) = (Vec::new(), newest_in_mainline(&session, replica.default_branch())?);
    for item in MOVES.all(&session) {
        let (key, found) = item?;
        if !keeps_any || barrier.as_ref().is_some_and(|last| last.0 == key.0 && last.1 >= key.1) {
            trimmed.push((key, found, None));
        } else if found.form.is_bulk() {
            trimmed.extend(expired.contains(&found.time).then_some((key, found, None)));
        } else if found.form.is_whole() {
            let cut = Change::between(&session, found.change.before, found.change.after);
            let Some(cut) = unless_damaged(cut)? else { continue };
            let kept =
                Move { form: found.form.clone().measured(cut.bulk), change: cut.change, ..found.clone() };
            let kept = (!cut.bulk || !expired.contains(&found.time)).then_some(kept);
            trimmed.push((key, found, kept));
        }
    }
    // Saves go on meanwhile, so only the moves that still stand are swapped. That takes no branch's lock, which an
    // open transaction may hold for hours.
    session.prepare(
        trimmed
            .iter()
            .flat_map(|(.., kept)| kept)
            .flat_map(|kept| [kept.change.before, kept.change.after])
            .flat_map(|version| version.trees()),
    )?;
    for moves in trimmed.chunks(MOVES_PER_TURN) {
        let (latest, mut batch) = (replica.session()?, Batch::default());
        for (key, read, replacement) in moves {
            MOVES.expect_unchanged(&mut batch, &latest, key)?;
            match replacement {
                _ if MOVES.get(&latest, key)?.as_ref() != Some(read) => {}
                Some(replacement) => MOVES.set(&mut batch, key, replacement),
                None => MOVES.remove(&mut batch, key),
            }
        }
        match latest.commit(batch) {
            // An undo came first. The next collection trims the rest.
            Err(larch_store::Error::Changed { .. }) => {}
            committed => committed?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Edit;
    use crate::replica::members::calendar::NONE_EXPIRED;

    #[test]
    fn a_bulk_save_is_measured_once_and_can_still_be_undone() {
        let dir = tempfile::tempdir().unwrap();
        let replica = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let branch = replica.create_branch("survey", "main").unwrap();
        let before = branch.put("first", "save").unwrap().root();
        branch.import((0..100_001).map(|n| Ok(Edit::put(format!("{n:06}"), "bulk")))).unwrap();
        let moves = || MOVES.all(&replica.session().unwrap()).map(|it| it.unwrap().1).collect::<Vec<_>>();

        trim(&replica, true, NONE_EXPIRED).unwrap();
        assert!(moves()[1].form.is_bulk());
        let sequence = replica.store().sequence().unwrap();
        trim(&replica, true, NONE_EXPIRED).unwrap();
        assert_eq!(replica.store().sequence().unwrap(), sequence);
        assert_eq!(branch.undo().unwrap().root(), before);

        branch.import((0..100_001).map(|n| Ok(Edit::put(format!("{n:06}"), "again")))).unwrap();
        trim(&replica, true, NONE_EXPIRED).unwrap();
        trim(&replica, true, ALL_EXPIRED).unwrap();
        assert_eq!(moves().len(), 1);
    }
}
