//! Steps that take work back.

use itertools::Itertools;
use larchdb::{CommitId, KeyRange, Snapshot};

use super::Scene;
use super::refusals::Cause;
use super::scene::known_key;
use super::writing::follow;
use crate::notebook::{Changed, KEYS, Move, Notebook, Seal, Uncovered};
use crate::oracle::{Deed, Intent, Merge, cancellations, repeat};
use crate::violation::Checked;
use crate::witness::sight_of;
use crate::{Fault, Sides};

pub fn undo(scene: &mut Scene) -> Checked<bool> {
    let Some(last) = scene.notebook().moves.last().cloned() else { return Ok(false) };
    let outcome = scene.handle()?.undo();
    let Some(undone) = scene.unless_refused(outcome, &causes_to_refuse(scene, &last)?)? else {
        return Ok(false);
    };
    scene.notebook().forget_last_move();
    if let Move::Save { changes, seal, .. } = &last {
        for Changed { key, .. } in changes {
            scene.notebook().imported.retain(|edit| edit.key != key);
            if let Seal::Done(Some(commit)) = seal {
                scene.fleet.witness.oracle.set_imported(*commit, key.as_bytes(), false);
            }
        }
    }
    match last {
        Move::Save { changes, seal: Seal::NotYet, .. } => {
            changes.into_iter().for_each(|change| scene.notebook().save(change.key, change.before))
        }
        Move::Save { changes, restated, seal: Seal::Done(commit), .. } => {
            undo_sealed(scene, &undone, changes, commit, restated)?
        }
        Move::Merge { brought, shared, offered } => {
            let sight = sight_of(&undone, "", "")?.0;
            let is_gone = sight.pending.is_disjoint(&brought);
            Fault::WrongView
                .unless(is_gone, || "the branch still holds the commits of an undone merge".into())?;
            let replica = scene.replica();
            let is_own = |id: &CommitId| {
                replica.show(&id.to_string()).is_ok_and(|it| it.entry.summary.author == replica.name())
            };
            let (own, others): (Vec<_>, Vec<_>) = shared.into_iter().partition(is_own);
            let notebook = scene.notebook();
            notebook.sight.pending.retain(|id| !brought.contains(id));
            notebook.sight.merged.retain(|id| !brought.contains(id));
            notebook.brought.retain(|id| !brought.contains(id));
            notebook.stint.tell(own, Merge::Undone);
            notebook.stint.tell(others, Merge::Declined);
            let witness = &mut scene.fleet.witness;
            witness.undone.extend(&offered - &witness.offered_twice);
            witness.offered.retain(|id| !witness.undone.contains(id));
        }
    }
    Ok(true)
}

fn causes_to_refuse(scene: &Scene, last: &Move) -> Checked<Vec<Cause>> {
    let (machine, witness) = (&scene.fleet.machines[scene.name], &scene.fleet.witness);
    let (notebook, merged) = (&machine.notebooks[&scene.branch], &witness.mainline(machine)?.0);
    let is_listed = |id: &CommitId| merged.contains(id) || witness.written_off.contains(id);
    let (is_merged, other) = match last {
        Move::Save { seal: Seal::NotYet, .. } => return Ok(vec![("nothing is left", machine.has_collected)]),
        Move::Save { seal: Seal::Done(commit), changes, .. } => {
            let has_moved = changes.iter().any(|it| *notebook.shows(it.key) != it.after);
            // Saves that came to nothing are in an empty commit, which the notebook does not name.
            let is_merged = commit.as_ref().map_or_else(|| notebook.made.iter().any(is_listed), is_listed);
            (is_merged, ("other work has changed", has_moved))
        }
        Move::Merge { brought, .. } => (brought.iter().any(is_listed), ("cannot be undone, since", true)),
    };
    let local =
        machine.notebooks.iter().filter(|(name, _)| **name != scene.branch).flat_map(|(_, it)| &it.made);
    let has_a_copys_merge = scene.branch == machine.replica.default_branch()
        && local.filter(|id| notebook.sight.holds(id)).any(|id| !notebook.brought.contains(id));
    let has_forgotten = machine.has_collected
        || has_a_copys_merge
        || notebook.sight.all().any(|id| witness.is_a_copys(machine, id));
    Ok(vec![("is in mainline already", is_merged), ("nothing is left", has_forgotten), other])
}

/// Notes the undoing of a save that `commit` holds. It may take a commit for each kind of key.
fn undo_sealed(
    scene: &mut Scene,
    undone: &Snapshot,
    changes: Vec<Changed>,
    commit: Option<CommitId>,
    restated: Option<(CommitId, Vec<&'static str>)>,
) -> Checked {
    let notebook = scene.notebook().clone();
    let (pending, oracle) = (&notebook.sight.pending, &scene.fleet.witness.oracle);
    let (mut deeds, mut afresh, mut uncovered) = (Vec::new(), Vec::new(), Vec::new());
    for Changed { key, before, after } in changes {
        let goes_too_far =
            commit.is_some_and(|id| oracle.is_continued(id, key.as_bytes(), &(pending - &notebook.made)));
        Fault::Lost.unless(!goes_too_far, || format!("undo went past what a copy wrote to {key}"))?;
        let is_first_in = |id: &_| oracle.writes_of(*id).any(|it| it.key == key && it.shown == before);
        let (intent, written) = match commit
            .filter(is_first_in)
            .map(|id| (id, oracle.is_undone_afresh(id, key.as_bytes(), pending)))
        {
            Some((id, Some(false))) => (Intent::Undo(id), before),
            Some((_, None)) => (Intent::Unknown(None), Sides::from(&undone.state(key)?)),
            // A withdrawal is final, so what a put-back took is written afresh.
            first @ (Some((_, Some(true))) | None) => {
                uncovered.extend(commit.map(|commit| {
                    let is_sure = first.is_none()
                        && restated.is_none()
                        && !oracle.may_take_back(commit, key.as_bytes());
                    (key, Uncovered { commit, value: before.clone(), is_sure })
                }));
                afresh.push(Deed { key: key.into(), intent: Intent::Put, shown: after, written: before });
                continue;
            }
        };
        deeds.push(Deed { key: key.into(), intent, shown: notebook.shows(key).clone(), written });
    }
    // A depot's commits do not list their saves.
    uncovered.retain(|_| !scene.machine().is_depot());
    scene.notebook().uncovered.extend(uncovered);
    if deeds.is_empty() && restated.is_none() {
        return follow(scene, undone, &afresh).map(drop);
    }
    for change in &afresh {
        let (key, by_field) = (known_key(&change.key), notebook.merges_fields);
        deeds.extend(repeat(change, notebook.shows(key), &Sides::from(&undone.state(key)?), by_field)?);
        scene.notebook().moves.clear();
    }
    for (joins, keys) in restated.into_iter() {
        deeds.extend(keys.into_iter().map(|key| withdrawal(&notebook, key, joins)));
    }

    let (branch, replica) = (scene.handle()?, scene.replica());
    branch.commit("")?;
    for id in &sight_of(&branch.snapshot()?, "", "")?.0.pending - pending {
        let view = replica.show(&id.to_string())?;
        let changed = view.updates_as_made(KeyRange::ALL)?.map_ok(|it| it.key);
        let keys: Vec<_> = changed.chain(view.marks(KeyRange::ALL)?.map_ok(|(key, _)| key)).try_collect()?;
        let held = deeds.extract_if(.., |deed| keys.contains(&deed.key)).collect();
        scene.notebook().committed.push((id, held));
    }
    scene.fleet.witness.oracle.judge_unsealed(&deeds, &notebook.sight)?;
    scene.observe()
}

fn withdrawal(notebook: &Notebook, key: &'static str, commit: CommitId) -> Deed {
    let shown = notebook.shows(key).clone();
    Deed { key: key.into(), intent: Intent::Revert(commit), shown, written: Sides::default() }
}

pub fn revert(scene: &mut Scene) -> Checked<bool> {
    let Some((commit, writes)) = scene.commit() else { return Ok(false) };
    let sight = scene.notebook().sight.clone();
    let has_saves = scene.notebook().saved_keys().next().is_some();
    let unsealed = scene.notebook().uncovered.clone();
    let uncovered = KEYS.into_iter().filter(|key| {
        unsealed.get(key).is_some_and(|it| it.commit == commit)
            || scene.fleet.witness.oracle.is_uncovered(commit, key.as_bytes(), &sight)
    });
    let uncovered = uncovered.collect_vec();
    let may_be_idle = has_saves || !scene.fleet.witness.oracle.can_be_reverted(commit, &sight);
    let causes = [
        scene.lacks_the_change_of(commit),
        ("has been taken back already", may_be_idle),
        ("only takes other work back", may_be_idle),
    ];
    if scene.unless_refused(scene.handle()?.revert(&commit.to_string()), &causes)?.is_none() {
        // The revert would first have sealed the saves, and one of those may put the commit back.
        if scene.machine().is_depot() {
            scene.seal_errand(Vec::new())?;
            let sight = scene.notebook().sight.clone();
            let is_due = scene.fleet.witness.oracle.can_be_reverted(commit, &sight);
            Fault::Failed.unless(!is_due, || "a depot refused to revert a commit that stands".into())?;
        }
        return Ok(false);
    }
    let (cancelling, known) = (cancelling(scene, commit)?, sight.all().copied().collect());
    let is_second = match cancelling {
        Some(_) => scene.fleet.witness.oracle.is_cancelled(commit, &known),
        None => scene.fleet.witness.oracle.is_reverted(commit, &known) && uncovered.is_empty(),
    };
    scene.notebook().cancelling = cancelling;
    Fault::WrongView.unless(!is_second, || "a commit was reverted a second time".into())?;
    let notebook = scene.notebook();
    let keys = writes.iter().map(|write| known_key(&write.key)).chain(uncovered).unique();
    let deeds = keys.map(|key| withdrawal(notebook, key, commit)).collect();
    notebook.moves.clear();
    scene.seal_errand(deeds).map(|()| true)
}

/// The commit by which a revert has just cancelled what `target` took back. A depot must do that for a crew's merged
/// commit, and nobody may for any other.
fn cancelling(scene: &mut Scene, target: CommitId) -> Checked<Option<(CommitId, Vec<Deed>)>> {
    let (replica, is_depot, branch) = (scene.replica(), scene.machine().is_depot(), scene.handle()?);
    let (sight, own) = sight_of(&branch.snapshot()?, replica.name(), branch.name())?;
    let (witness, mut found) = (&scene.fleet.witness, None);
    for id in own.into_iter().filter(|id| !witness.commits.contains(id)) {
        found = found
            .or(Some((id, cancellations(&replica.show(&id.to_string())?)?)).filter(|it| !it.1.is_empty()));
    }
    let author = replica.show(&target.to_string())?.entry.summary.author;
    let may_cancel = is_depot && !author.starts_with('d') && sight.merged.contains(&target);
    let deeds = found.iter().flat_map(|(_, deeds)| deeds).collect_vec();
    let is_allowed = deeds.iter().all(|it| may_cancel && it.intent == Intent::Cancel(target));
    Fault::CameBack.unless(is_allowed, || "a revert cancelled a withdrawal that is final".into())?;
    let mut due = witness.oracle.keys().filter(|key| may_cancel && witness.oracle.takes_back(target, key));
    let is_whole = due.all(|key| deeds.iter().any(|it| it.key == key));
    Fault::Lost.unless(is_whole, || "a depot's revert left a crew's withdrawal".into()).map(|()| found)
}

/// Reverts a commit that the machine has and the branch lacks, as by forgetting `-b`.
pub fn stray(scene: &mut Scene) -> Checked<bool> {
    let (sight, number) = (scene.notebook().sight.clone(), scene.number());
    let (witness, machine) = (&scene.fleet.witness, &scene.fleet.machines[scene.name]);
    let merged = &witness.mainline(machine)?.0;
    let strangers = witness.commits.iter().rev().filter(|id| !sight.holds(id) && !merged.contains(id));
    let Some(commit) = strangers.filter(|id| machine.holds(id)).nth(number).copied() else {
        return Ok(false);
    };
    let outcome = scene.handle()?.revert(&commit.to_string());
    let is_refused = scene.unless_refused(outcome, &[("is not on", true)])?.is_none();
    Fault::Lost.unless(is_refused, || "a commit that is not on the branch was reverted".into()).map(|()| true)
}
