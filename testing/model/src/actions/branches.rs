//! Steps that make and merge branches.

use super::{Scene, Slot};
use crate::Fault;
use crate::notebook::{Move, Notebook};
use crate::oracle::Commits;
use crate::violation::Checked;
use crate::witness::open_notebook;

const LOCAL: &str = "t";

/// Starts the local branch afresh, from the default branch.
pub fn fork(scene: &mut Scene) -> Checked<bool> {
    let replica = scene.replica();
    if scene.machine().notebooks.remove(LOCAL).is_some() {
        replica.delete_branch(LOCAL)?;
    }
    replica.create_branch(LOCAL, replica.default_branch())?;
    scene.observe()?;
    scene.machine().notebooks.insert(LOCAL.into(), open_notebook(&replica, LOCAL)?);
    Ok(true)
}

/// Merges another of the machine's own branches.
pub fn merge(scene: &mut Scene) -> Checked<bool> {
    let replica = scene.replica();
    let source =
        Some(scene.word(Slot::Source)).filter(|it| *it != "home").unwrap_or(replica.default_branch());
    if source == scene.branch || (source == LOCAL && !scene.machine().notebooks.contains_key(LOCAL)) {
        return Ok(false);
    }
    merge_in(scene, source, |scene| {
        let machine = &scene.fleet.machines[scene.name];
        Ok(match machine.notebooks.get(source) {
            Some(notebook) => notebook.sight.all().copied().collect(),
            None => scene.fleet.witness.mainline(machine)?.0.clone(),
        })
    })
}

/// Merges another crew's branch, as far as it has reached this machine.
pub fn adopt(scene: &mut Scene) -> Checked<bool> {
    let source = scene.fleet.machines[scene.peer].replica.default_branch().to_owned();
    let inbox = scene.replica().status()?.inbox;
    let crew = scene.fleet.machines[scene.peer].replica.name();
    let theirs: Commits = inbox.iter().filter(|entry| entry.summary.author == crew).map(|it| it.id).collect();
    if source == scene.replica().default_branch() {
        return Ok(false);
    }
    merge_in(scene, &source, |_| Ok(theirs.clone()))
}

fn merge_in(scene: &mut Scene, source: &str, wanted: impl Fn(&Scene) -> Checked<Commits>) -> Checked<bool> {
    let inbox: Commits = scene.replica().status()?.inbox.iter().map(|entry| entry.id).collect();
    let is_a_crews = scene.peer != scene.name;
    let has_nothing = is_a_crews && wanted(scene)?.is_empty();
    let causes =
        [("no branch, tag, commit", has_nothing), ("that this replica lacks", is_a_crews && !has_nothing)];
    if scene.unless_refused(scene.handle()?.merge(source), &causes)?.is_none() {
        return Ok(false);
    }
    if source == LOCAL {
        let merged = scene.machine().notebooks[LOCAL].sight.pending.clone();
        let new = &merged - &scene.notebook().sight.pending;
        let witness = &mut scene.fleet.witness;
        witness.offered_twice.extend(&new & &witness.offered);
        witness.undone.retain(|id| !merged.contains(id));
    }
    let (before, witness) = (scene.notebook().sight.clone(), &scene.fleet.witness);
    let (known, offered) = (witness.commits.len(), witness.offered.clone());
    scene.observe()?;
    let (wanted, after, replica) = (wanted(scene)?, scene.notebook().sight.clone(), scene.replica());
    let witness = &scene.fleet.witness;
    let has_all = wanted.iter().all(|id| after.holds(id) || witness.written_off.contains(id));
    Fault::Lost.unless(has_all, || format!("the merge left out a commit of {source}"))?;

    let is_own_seal = |id: &_| {
        witness.commits[known..].contains(id)
            && replica.show(&id.to_string()).is_ok_and(|it| it.entry.summary.branch == scene.branch)
    };
    let brought: Commits = after.all().filter(|id| !before.holds(id) && !is_own_seal(id)).copied().collect();
    let is_home = scene.branch == replica.default_branch();
    let offered = if is_home { &brought - &offered } else { Commits::new() };
    let has_acted = !brought.is_empty();
    let shared = if is_home { &(&brought & &after.pending) - &inbox } else { Commits::new() };
    scene.notebook().brought.extend(&brought);
    let Notebook { moves, stint, unmerged, .. } = scene.notebook();
    stint.merge(&brought & &after.pending, unmerged);
    if has_acted {
        moves.push(Move::Merge { brought, shared, offered });
    } else if before.merged != after.merged {
        moves.clear();
    }
    Ok(has_acted)
}
