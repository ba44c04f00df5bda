//! Undoing a save whose commit a depot could not store.
//!
//! A put-back would rest on that commit, and so would all of the crew's later work. So the commit is made again without
//! the save. The new one disowns it, as after an undone merge: if it reaches a depot after all, it replaces nothing,
//! and that depot withdraws it.

use std::time::{Duration, Instant};

use itertools::Itertools;
use larch_history::saves::CarriesSaves;
use larch_history::{BranchHead, Change, CommitId, HeldCommit, Mark, Measured, Stint, Update, Word, held};
use larch_records::streams::batches;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Tree};

use crate::replica::commits::Commits;
use crate::replica::rescue::Replaced;
use crate::replica::underway::Underway;
use crate::replica::{HeadEdit, commit_if_any};
use crate::tables::{BRANCHES, BUNDLED_TIP, REFUSED_TIP, RESENT_TIP, TAGS};
use crate::{Replica, Result};

/// A depot with no room for fewer bytes than this holds up every crew, so leaving such a commit out would not help.
const LEAST_BYTES: usize = 256 << 10;
const ANSWER_TAKES: Duration = Duration::from_secs(30);

crate::tables::plain_record!(Tip);

/// The newest commit of a van's default branch, at some moment.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Tip(CommitId);

impl Tip {
    /// Notes that a depot has failed to store this van's work.
    pub fn note_refused(van: &Replica) {
        Tip::note(van, REFUSED_TIP, true);
    }

    /// Notes that a bundle has taken this van's work, so that it may reach a depot at any time.
    pub fn note_bundled(van: &Replica) {
        Tip::note(van, BUNDLED_TIP, false);
    }

    /// Nothing is lost without the note, so it fails no sending.
    fn note(van: &Replica, table: super::OwnedTable<(), Tip>, is_an_answer: bool) {
        let note = || {
            let (session, mut batch) = (van.session()?, Batch::default());
            if let Some(head) = BRANCHES.get(&session, &van.default_branch().into())?
                && let [tip] = head.tips[..]
                && table.get(&session, &())? != Some(Tip(tip))
                && is_large(&session, held(&session, tip)?.change)?
            {
                table.set(&mut batch, &(), &Tip(tip));
            }
            if is_an_answer && RESENT_TIP.has(&session, &())? {
                RESENT_TIP.remove(&mut batch, &());
            }
            commit_if_any(&session, batch)
        };
        if !van.duties().merges {
            _ = note().inspect_err(|error| van.carry_on_after("noting what became of a commit", error));
        }
    }
}

fn is_large(session: &Session, change: Change) -> Result<bool> {
    let mut bytes = 0;
    change.updates(session).process_results(|mut updates| {
        updates.any(|update| {
            bytes += update.weight();
            bytes >= LEAST_BYTES
        })
    })
}

/// This time a depot may take the commit, and its answer may be lost.
pub(super) fn note_if_resent(
    session: &Session,
    batch: &mut Batch,
    is_sent: impl Fn(&CommitId) -> bool,
) -> Result<()> {
    let Some(tip) = REFUSED_TIP.get(session, &())?.filter(|Tip(id)| is_sent(id)) else { return Ok(()) };
    if RESENT_TIP.get(session, &())? != Some(tip) {
        REFUSED_TIP.expect_unchanged(batch, session, &())?;
        RESENT_TIP.set(batch, &(), &tip);
    }
    Ok(())
}

/// A served van sends a refused commit again and again, and it can be left out only between those tries.
pub(super) fn await_answer(van: &Replica, branch: &String) -> Result<()> {
    let started = Instant::now();
    while started.elapsed() < ANSWER_TAKES {
        let session = van.session()?;
        let Some(Tip(id)) = RESENT_TIP.get(&session, &())? else { break };
        if BRANCHES.get(&session, branch)?.is_none_or(|head| head.tips != [id] || head.has_saves())
            || !van.attachments().is_served()?
        {
            break;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// Replaces commit `id` by one without `save`, and returns that. `None` if the save must be put back as usual.
pub(super) fn leave_out(edit: &mut HeadEdit, id: CommitId, save: Change) -> Result<Option<CommitId>> {
    let session = edit.session.clone();
    if !edit.is_home()
        || edit.head.tips != [id]
        || edit.head.has_saves()
        || !is_stranded(&session, id)?
        || is_on_another_head(edit, id)?
    {
        return Ok(None);
    }
    let (old, identity) = (held(&session, id)?, edit.replica.identity(&session)?);
    let is_own =
        old.commit.certificate.key() == identity.certificate.key() && old.commit.summary.branch == edit.name;
    let Some(stint) = old.commit.rules.get::<Stint>()?.filter(|_| is_own) else { return Ok(None) };
    let Some(Measured { change, counts, bulk }) = rest_of(&session, &old, save)? else { return Ok(None) };
    // It keeps the stint, since an image of the disk may hold the same saves.
    let (mut commit, mut stint) = (old.commit.clone(), stint.with_every_key());
    stint.words.insert(id, Word::Unmerged);
    if stint.words.len() > larch_history::MOST_WORDS {
        return Ok(None);
    }
    let shown = save.updates(&session).map_ok(|update| (update.key, update.old));
    let shown = edit.head.working.apply(&session, shown)?;
    let kept = old.saves.count(&session)? - 1;
    let saves = old.saves.truncated(&session, kept, change)?.fitted_to(&session, change, shown, |_| true)?;
    let carried = CarriesSaves { digest: saves.digest(&session)?, ..commit.saves_rule() };
    (commit.change, commit.bulk, commit.rules) =
        (Change::digest(&change.roots()), bulk, commit.rules.with(&stint).with(&carried));
    (commit.summary.edits, commit.summary.tally) = (counts.edits.max(old.marks.len()), Some(counts.tally));
    let new = HeldCommit { id: commit.id(), signature: commit.sign(&identity), commit, change, saves, ..old };

    let BranchHead { mainline, moves, .. } = edit.head;
    let head = BranchHead::at(mainline).joined(&session, std::slice::from_ref(&new), mainline, &[new.id])?;
    edit.head = BranchHead { moves, ..head };
    Commits::unshare(&mut edit.batch, id);
    // Sending takes no lock. Whichever of the two commits first wins.
    RESENT_TIP.expect_unchanged(&mut edit.batch, &session, &())?;
    // The save that did not fit may be an earlier one.
    match is_large(&session, change)? {
        true => REFUSED_TIP.set(&mut edit.batch, &(), &Tip(new.id)),
        false => REFUSED_TIP.remove(&mut edit.batch, &()),
    }
    edit.keep_own(new).map(Some)
}

/// For a depot that has merged both a commit that was left out, and the one that has the rest of its saves.
pub fn withdraw_left_out(session: &Session, batch: &mut Batch, id: CommitId) -> Result<()> {
    let old = held(session, id)?;
    let if_a_write = |update: Result<Update>| {
        let key = update?.key;
        let is_a_write = Mark::of(session, old.marks, &key)?.is_none_or(|it| it.targets().is_empty());
        Ok::<_, crate::Error>(is_a_write.then(|| Edit::put(key, "")))
    };
    let writes = old.change.updates(session).map(if_a_write).flatten_ok();
    let keys = writes.process_results(|writes| Tree::EMPTY.apply(session, writes.map(Ok)))??;
    Replaced { keys }.store(batch, id);
    Ok(())
}

/// Whether a depot has refused the commit, and it has left in no other way that the van knows of.
fn is_stranded(session: &Session, id: CommitId) -> Result<bool> {
    Ok(REFUSED_TIP.get(session, &())? == Some(Tip(id))
        && RESENT_TIP.get(session, &())? != Some(Tip(id))
        && BUNDLED_TIP.get(session, &())? != Some(Tip(id))
        && !Underway::read(session)?.holders.contains_key(&id))
}

/// A merge of that branch or tag would send the commit after all.
fn is_on_another_head(edit: &HeadEdit, id: CommitId) -> Result<bool> {
    let others = BRANCHES.all(&edit.session).filter_ok(|(name, _)| *name != edit.name);
    let pending = others.chain(TAGS.all(&edit.session)).map(|head| head?.1.pending(&edit.session, &[]));
    pending.process_results(|mut all| all.any(|pending| pending.contains(&id)))
}

/// The commit's change without its last save. `None` unless that save's writes are ordinary ones of the commit.
fn rest_of(session: &Session, held: &HeldCommit, save: Change) -> Result<Option<Measured>> {
    let mut rest = held.change;
    for batch in batches(save.updates(session), Update::weight) {
        let batch = batch?;
        let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
        let marks = held.marks.get_many_unloaded(session, &keys)?;
        for (saved, sealed, mark) in itertools::izip!(&batch, held.change.updates_of(session, &keys)?, marks)
        {
            if mark.is_some() || sealed?.is_none_or(|it| it.new != saved.new) {
                return Ok(None);
            }
        }
        rest.after = rest.after.apply(session, batch.into_iter().map(|it| Ok((it.key, it.old))))?;
    }
    if held.commit.bulk {
        return Change::between(session, rest.before, rest.after).map(Some);
    }
    let change = batches(rest.updates(session), Update::weight)
        .try_fold(Change::default(), |change, batch| change.with(session, &batch?))?;
    Ok(Some(Measured { change, counts: change.counts(session)?, bulk: false }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_van::TestVan;

    /// Whether undo leaves a refused commit out, after `meanwhile`.
    fn is_left_out(meanwhile: fn(&Replica)) -> Result<bool> {
        let test = TestVan::new();
        let van = &test.replica;
        test.home.put("k", vec![b'x'; LEAST_BYTES])?;
        let id = test.home.commit("")?.expect("there was a save");
        Tip::note_refused(van);
        meanwhile(van);
        let after = test.home.undo()?;
        Ok(!after.head.pending(&van.session()?, &[])?.contains(&id))
    }

    #[test]
    fn a_commit_that_may_yet_reach_mainline_is_put_back() -> Result<()> {
        assert!(is_left_out(|_| ())?);
        assert!(!is_left_out(|van| drop(van.create_branch("trial", van.default_branch())))?);
        assert!(!is_left_out(|van| drop(van.session_for_sending(|_| true)))?);
        Ok(())
    }
}
