//! Steps that carry work between machines, by link or by bundle.

use crate::witness::sight_of;
use larchdb::bundle::Scope;
use larchdb::{Error, Refusal, Replica, Role};

use super::Scene;
use super::membership::unless_shut_out;
use crate::Fault;
use crate::violation::Checked;

/// The two replicas, unless they are one member of the fleet.
fn ends(scene: &Scene) -> Option<[Replica; 2]> {
    let [near, far] = [scene.name, scene.peer].map(|name| scene.fleet.machines[name].replica.clone());
    (near.name() != far.name()).then_some([near, far])
}

/// Both ways, over a link.
pub fn sync(scene: &mut Scene) -> Checked<bool> {
    let Some([near, far]) = ends(scene) else { return Ok(false) };
    let machines = &scene.fleet.machines;
    let known = scene.fleet.witness.mainline(&machines[scene.name])?.0.clone();
    let [caller, server] = [scene.name, scene.peer].map(|name| &machines[name]);
    let is_barred = !scene.fleet.witness.keys.has_ruling
        && (caller.has_revoked.contains(&server.key()) || server.has_revoked.contains(&caller.key()));
    let outcome = caller.sync(server);
    if unless_shut_out(scene, outcome)?.is_none() {
        return Ok(false);
    }
    Fault::LetIn.unless(!is_barred, || "a depot synced with a key that it had revoked".into())?;
    if (near.role(), far.role()) == (Role::Depot, Role::Depot) {
        let ends = scene
            .fleet
            .machines
            .iter_mut()
            .filter(|(name, _)| [scene.name, scene.peer].contains(&name.as_str()));
        let mut heard = Vec::from_iter(ends.map(|(_, depot)| &mut depot.has_heard));
        let both = &*heard[0] | &*heard[1];
        heard.iter_mut().for_each(|heard| heard.clone_from(&both));
    }
    if (near.role(), far.role()) == (Role::Van, Role::Depot) {
        let written = sight_of(&near.snapshot("main")?, far.name(), far.default_branch())?.1;
        scene.machine().entrusted.extend(&written - &known);
    }
    Ok(true)
}

/// The peer is given a bundle of the commits that mainline lacks. Nothing comes back.
pub fn send(scene: &mut Scene) -> Checked<bool> {
    ends(scene).map_or(Ok(false), |[near, far]| carry(scene, &near, &Scope::Commits, &far, true))
}

/// The peer makes a bundle of whatever this machine lacks. Nothing goes the other way.
pub fn get(scene: &mut Scene) -> Checked<bool> {
    let Some([near, far]) = ends(scene) else { return Ok(false) };
    let request = near.write_bundle(&Scope::Commits, std::io::sink())?;
    carry(scene, &far, &Scope::Reply(Box::new(request)), &near, true)
}

/// The peer's whole mainline arrives in a bundle.
pub fn load(scene: &mut Scene) -> Checked<bool> {
    ends(scene).map_or(Ok(false), |[near, far]| carry(scene, &far, &Scope::Whole, &near, true))
}

/// The same, but the van keeps its saves open, as one that is served does between two seals.
pub fn hear(scene: &mut Scene) -> Checked<bool> {
    ends(scene).map_or(Ok(false), |[near, far]| carry(scene, &far, &Scope::Whole, &near, false))
}

fn carry(scene: &mut Scene, from: &Replica, scope: &Scope, to: &Replica, may_seal: bool) -> Checked<bool> {
    let mut bytes = Vec::new();
    if unless_shut_out(scene, from.write_bundle(scope, &mut bytes))?.is_none() {
        return Ok(false);
    }
    let applied = match to.apply_bundle_sealing(&bytes[..], may_seal) {
        // A mainline counts only on the word of a key in good standing, and a bundle cannot ask for a new word.
        Err(Error::Refused(_)) if knows_of_a_lost_depot_key(from)? || knows_of_a_lost_depot_key(to)? => None,
        // The bundle's ruling may replace one that had undone a revocation, of which its own depot had not heard.
        Err(Error::Refused(Refusal::Revoked { name })) if rulings_may_differ_on(scene, &name) => None,
        outcome @ Err(Error::Refused(_)) => unless_shut_out(scene, outcome)?,
        outcome => Some(outcome?),
    };
    Ok(applied.is_some_and(|applied| applied.commits_taken + applied.commits_gained > 0))
}

fn rulings_may_differ_on(scene: &Scene, name: &str) -> bool {
    let (keys, mut machines) = (&scene.fleet.witness.keys, scene.fleet.machines.values());
    keys.has_ruling
        && machines.any(|it| it.is_depot() && it.replica.name() == name && keys.revoked.contains(&it.key()))
}

fn knows_of_a_lost_depot_key(replica: &Replica) -> Checked<bool> {
    Ok(replica.members()?.iter().any(|it| it.revoked && it.role == Role::Depot))
}
