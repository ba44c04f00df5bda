//! Steps that carry work between machines, by link or by bundle.

use crate::witness::sight_of;
use larchdb::bundle::Scope;
use larchdb::{Replica, Role};

use super::Scene;
use super::scene::unless_refused;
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
    machines[scene.name].sync(&machines[scene.peer])?;
    if (near.role(), far.role()) == (Role::Van, Role::Depot) {
        let written = sight_of(&near.snapshot("main")?, far.name(), far.default_branch())?.1;
        scene.machine().entrusted.extend(&written - &known);
    }
    Ok(true)
}

/// The peer is given a bundle of the commits that mainline lacks. Nothing comes back.
pub fn send(scene: &mut Scene) -> Checked<bool> {
    ends(scene).map_or(Ok(false), |[near, far]| carry(&near, &Scope::Commits, &far))
}

/// The peer makes a bundle of whatever this machine lacks. Nothing goes the other way.
pub fn get(scene: &mut Scene) -> Checked<bool> {
    let Some([near, far]) = ends(scene) else { return Ok(false) };
    let request = near.write_bundle(&Scope::Commits, std::io::sink())?;
    carry(&far, &Scope::Reply(Box::new(request)), &near)
}

/// The peer's whole mainline arrives in a bundle.
pub fn load(scene: &mut Scene) -> Checked<bool> {
    ends(scene).map_or(Ok(false), |[near, far]| carry(&far, &Scope::Whole, &near))
}

fn carry(from: &Replica, scope: &Scope, to: &Replica) -> Checked<bool> {
    let mut bytes = Vec::new();
    from.write_bundle(scope, &mut bytes)?;
    let applied = unless_refused(to.apply_bundle(&bytes[..]))?;
    Ok(applied.is_some_and(|applied| applied.commits_taken + applied.commits_gained > 0))
}
