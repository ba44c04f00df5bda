//! Steps that take work back.

use super::Scene;
use super::scene::unless_refused;
use super::writing::follow;
use crate::notebook::{Move, Seal};
use crate::oracle::{Deed, Intent};
use crate::violation::Checked;
use crate::witness::sight_of;
use crate::{Fault, Sides};

pub fn undo(scene: &mut Scene) -> Checked<bool> {
    let Some(last) = scene.notebook().moves.last().cloned() else { return Ok(false) };
    let outcome = scene.handle()?.undo();
    let is_due = matches!(last, Move::Save { seal: Seal::NotYet, .. }) && !scene.machine().has_collected;
    let Some(undone) = (if is_due { Some(outcome?) } else { unless_refused(outcome)? }) else {
        return Ok(false);
    };
    scene.notebook().forget_last_move();
    match last {
        Move::Save { key, before, seal: Seal::NotYet, .. } => scene.notebook().save(key, before),
        Move::Save { key, before, after, seal: Seal::Done(commit), .. } => {
            let notebook = scene.notebook();
            let made_elsewhere = &notebook.sight.pending - &notebook.made;
            let pending = notebook.sight.pending.clone();
            let oracle = &scene.fleet.witness.oracle;
            let goes_too_far =
                commit.is_some_and(|id| oracle.is_continued(id, key.as_bytes(), &made_elsewhere));
            Fault::Lost.unless(!goes_too_far, || format!("undo went past what a copy wrote to {key}"))?;
            let is_first_in = |id: &_| oracle.writes_of(*id).any(|it| it.key == key && it.shown == before);
            let change = Deed { key: key.into(), intent: Intent::Put, shown: after, written: before.clone() };
            let commit = commit
                .filter(is_first_in)
                .map(|id| (id, oracle.is_undone_afresh(id, key.as_bytes(), &pending)));
            let (intent, written) = match commit {
                Some((id, Some(false))) => (Intent::Undo(id), before),
                Some((_, None)) => (Intent::Unknown(None), Sides::from(&undone.state(key)?)),
                // A withdrawal is final, so what a put-back took is written afresh.
                Some((_, Some(true))) | None => return follow(scene, &undone, &[change]).map(|_| true),
            };
            let shown = scene.notebook().shows(key).clone();
            scene.seal_errand(vec![Deed { key: key.into(), intent, shown, written }])?;
        }
        Move::Merge { brought, offered } => {
            let sight = sight_of(&undone, "", "")?.0;
            let is_gone = sight.pending.is_disjoint(&brought);
            Fault::WrongView
                .unless(is_gone, || "the branch still holds the commits of an undone merge".into())?;
            let notebook = scene.notebook();
            notebook.sight.pending.retain(|id| !brought.contains(id));
            notebook.sight.merged.retain(|id| !brought.contains(id));
            scene.fleet.witness.offered.retain(|id| !offered.contains(id));
        }
    }
    Ok(true)
}

pub fn revert(scene: &mut Scene) -> Checked<bool> {
    let Some((commit, writes)) = scene.commit() else { return Ok(false) };
    let outcome = scene.handle()?.revert(&commit.to_string());
    let sight = scene.notebook().sight.clone();
    // The revert first seals the saves, and one of those may put the commit back.
    let notebook = scene.notebook();
    let mut keys = writes.iter().map(|write| super::scene::known_key(&write.key));
    let is_sealed = keys.all(|key| *notebook.shows(key) == notebook.sealed[key]);
    let is_due =
        is_sealed && scene.machine().is_depot() && scene.fleet.witness.oracle.can_be_reverted(commit, &sight);
    let Some(_) = (if is_due { Some(outcome?) } else { unless_refused(outcome)? }) else { return Ok(false) };
    let is_second = scene.fleet.witness.oracle.is_reverted(commit, &sight.all().copied().collect());
    Fault::WrongView.unless(!is_second, || "a commit was reverted a second time".into())?;
    let notebook = scene.notebook();
    let withdrawal = |write: Deed| {
        let shown = notebook.shows(super::scene::known_key(&write.key)).clone();
        Deed { key: write.key, intent: Intent::Revert(commit), shown, written: Sides::default() }
    };
    let deeds = writes.into_iter().map(withdrawal).collect();
    notebook.moves.clear();
    scene.seal_errand(deeds).map(|()| true)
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
    let is_refused = unless_refused(scene.handle()?.revert(&commit.to_string()))?.is_none();
    Fault::Lost.unless(is_refused, || "a commit that is not on the branch was reverted".into()).map(|()| true)
}
