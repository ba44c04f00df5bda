//! Moves of format 1, which recorded a merge just like a save.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::{Change, CommitId, State, Update, held};
use larch_records::streams::batches;

use crate::replica::{HeadEdit, current};
use crate::{Error, Result, tables};

/// Fails if the move may have been a merge: the head from before it is not known, and saving the old values
/// would erase the merged work. A move is a save if it brought no value that a merge could have brought.
pub(super) fn require_save(
    edit: &HeadEdit,
    branch: &str,
    change: Change,
    holder: Option<CommitId>,
) -> Result<()> {
    let (session, mainline) = (&edit.session, edit.head.mainline);
    let refusal = || {
        Error::Invalid(format!(
            "the last change on {branch} is from Larch 0.1 and may be a merge, which undo cannot take back \
             safely; revert the commits that it brought"
        ))
    };
    let pending: Vec<_> = edit.pending()?.into_iter().map(|id| held(session, id)).try_collect()?;
    // An earlier branch of this name may have made a commit, which then came here from one that still has it.
    let shared = if edit.is_home() { BTreeSet::new() } else { held_elsewhere(edit, branch)? };
    let (own, merged): (Vec<_>, Vec<_>) = pending.iter().partition(|held| {
        held.commit.summary.branch == branch
            && held.author() == edit.replica.name()
            && !shared.contains(&held.id)
    });
    if merged.iter().any(|held| Some(held.id) == holder) {
        return Err(refusal());
    }
    for batch in batches(change.updates(session), Update::weight) {
        let batch = batch?;
        let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
        let brought = |update: &Update, state: &State| {
            state
                .sides(None)
                .iter()
                .any(|side| update.new.holds(&side.value) && !update.old.holds(&side.value))
        };
        let mut is_suspect = false;
        for held in &merged {
            for (ours, theirs) in batch.iter().zip(held.change.updates_of(session, &keys)?) {
                is_suspect |= theirs?.is_some_and(|it| held.commit.merges_fields || brought(ours, &it.new));
            }
        }
        // On the default branch a merge of mainline has a holder, and undo stops there.
        if !edit.is_home() {
            for (ours, theirs) in batch.iter().zip(mainline.version.states(session, &keys)?) {
                is_suspect |= brought(ours, &theirs?);
            }
            // Fields may have merged into a value that neither side wrote.
            for held in own.iter().filter(|held| held.commit.merges_fields && held.ledger != mainline.ledger)
            {
                is_suspect |= held.change.touches(session, &keys)?.contains(&true);
            }
        }
        if is_suspect {
            return Err(refusal());
        }
    }
    Ok(())
}

/// The commits beyond the branch's mainline that another branch, a tag or the newest mainline has.
fn held_elsewhere(edit: &HeadEdit, branch: &str) -> Result<BTreeSet<CommitId>> {
    let (session, newest) = (&edit.session, current(&edit.session)?.mainline.ledger);
    let mut found = BTreeSet::from_iter(edit.head.mainline.ledger.difference(session, newest)?.gained);
    let others = tables::BRANCHES.all(session).filter_ok(|(name, _)| name != branch);
    for item in others.chain(tables::TAGS.all(session)) {
        found.extend(item?.1.pending(session, &[])?);
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use larch_history::Change;

    use super::super::{Form, MOVES, Move};
    use crate::replica::{HeadEdit, current};
    use crate::{Branch, Replica, tables};

    /// Merges as 0.1 did, and gives all the branch's moves the form that they had then.
    fn merge_as_format_1(replica: &Replica, branch: &Branch, source: &str) {
        replica.sealed(source).unwrap();
        let mut edit = HeadEdit::begin(replica, branch.name()).unwrap();
        let tips = tables::BRANCHES.get(&edit.session, &source.into()).unwrap().unwrap().tips;
        let before = edit.head.working;
        edit.join(current(&edit.session).unwrap().mainline, &tips).unwrap();
        let change = Change { before, after: edit.head.working };
        edit.note_move(change.before, change.after);
        edit.finish().unwrap();
        branch.put("merged", "later").unwrap();

        let mut edit = HeadEdit::begin(replica, branch.name()).unwrap();
        for item in MOVES.all(&edit.session) {
            let (place, found) = item.unwrap();
            MOVES.set(&mut edit.batch, &place, &Move { form: Form::OldWhole, ..found });
        }
        edit.finish().unwrap();
    }

    #[test]
    fn an_old_save_is_undone_and_an_old_merge_is_not() {
        for (source, target) in [("t", "main"), ("main", "t"), ("u", "t")] {
            let dir = tempfile::tempdir().unwrap();
            let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
            for name in ["t", "u"] {
                depot.create_branch(name, "main").unwrap();
            }
            depot.branch(source).unwrap().put("merged", "theirs").unwrap();
            depot.integrate().unwrap();
            let branch = depot.branch(target).unwrap();
            merge_as_format_1(&depot, &branch, source);
            depot.gc().unwrap();

            assert_eq!(branch.undo().unwrap().get("merged").unwrap().unwrap(), "theirs");
            assert!(branch.undo().unwrap_err().to_string().contains("may be a merge"));
        }
    }

    #[test]
    fn nor_is_one_that_brought_the_work_of_an_earlier_branch_of_the_same_name() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        depot.create_branch("t", "main").unwrap().put("merged", "theirs").unwrap();
        depot.create_branch("u", "t").unwrap();
        depot.delete_branch("t").unwrap();
        let remade = depot.create_branch("t", "main").unwrap();
        merge_as_format_1(&depot, &remade, "u");

        remade.undo().unwrap();
        assert!(remade.undo().unwrap_err().to_string().contains("may be a merge"));
    }
}
