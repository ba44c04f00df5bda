//! Steps that replace and revoke keys, and rule with the recovery key. None of them may cost a write.

use itertools::Itertools;
use larchdb::{ErrorKind, Result};

use super::Scene;
use crate::machine::recovery_key;
use crate::violation::Checked;

/// Takes a new key, by a depot's invitation.
pub fn rekey(scene: &mut Scene) -> Checked<bool> {
    let depot = &scene.fleet.machines[scene.peer];
    let (machine, issuer) = (&scene.fleet.machines[scene.name], depot.key());
    if machine.replica.name() == depot.replica.name() {
        return Ok(false);
    }
    // A revocation covers a key that took the name at a depot which had not heard of it.
    let (keys, out) = (&scene.fleet.witness.keys, depot.members(|it| it.revoked)?);
    let all = keys.revoked_as.get(machine.replica.name()).map_or(&[][..], Vec::as_slice);
    // That a key is out there shows that the depot has heard only if nothing else could have put it out.
    let is_sole_cause = |key: &_| {
        !keys.spent.contains(key)
            && !keys.covered.contains(key)
            && all.iter().filter(|(it, _)| it == key).count() == 1
    };
    let is_heard =
        |it @ (key, _): &(_, _)| depot.has_heard.contains(it) || out.contains(key) && is_sole_cause(key);
    let is_heir = !all.iter().all(is_heard);
    replace_key(scene, is_heir, |scene| {
        let machines = &scene.fleet.machines;
        (issuer, machines[scene.name].rekey_at(&machines[scene.peer]))
    })
}

/// A depot takes a new key on its own authority.
pub fn rotate(scene: &mut Scene) -> Checked<bool> {
    replace_key(scene, false, |scene| (scene.machine().key(), scene.replica().rekey().map(drop)))
}

fn replace_key(
    scene: &mut Scene,
    is_heir: bool,
    command: impl FnOnce(&mut Scene) -> (larch_trust::PublicKey, Result<()>),
) -> Checked<bool> {
    let (old, known) = (scene.machine().key(), scene.machine().members(|_| true)?);
    let (issuer, outcome) = command(scene);
    // A command that is refused half way may have changed the key all the same.
    let clock = scene.fleet.clock.clone();
    scene.machine().reopen(&clock)?;
    let (new, keys) = (scene.machine().key(), &mut scene.fleet.witness.keys);
    if new != old {
        keys.admit(new, issuer);
        keys.spent.insert(old);
        keys.revoked.extend(is_heir.then_some(new));
        keys.covered.extend(is_heir.then_some(new));
        keys.spend_heirs(old, &known.into_iter().chain([new]).collect());
        let machine = scene.machine();
        let unsent = machine.notebooks.values().flat_map(|notebook| &notebook.sight.pending);
        let author =
            |id: &larchdb::CommitId| machine.replica.show(&id.to_string()).map(|it| it.entry.summary.author);
        let own = unsent
            .filter(|id| author(id).is_ok_and(|it| it == machine.replica.name()))
            .copied()
            .collect_vec();
        machine.carried_over.extend(own);
    }
    unless_shut_out(scene, outcome)?;
    Ok(new != old)
}

/// Revokes the key that the peer uses now, by mistake or in a quarrel. The operator undoes that in the end.
pub fn revoke(scene: &mut Scene) -> Checked<bool> {
    let (key, known) = (scene.fleet.machines[scene.peer].key(), scene.machine().members(|_| true)?);
    let causes = [
        ("cannot revoke itself", scene.replica().name() == scene.fleet.machines[scene.peer].replica.name()),
        ("no member is called", !known.contains(&key)),
    ];
    if scene.unless_refused(scene.replica().revoke(&key.to_string()), &causes)?.is_none() {
        return Ok(false);
    }
    let (machines, keys) = (&scene.fleet.machines, &mut scene.fleet.witness.keys);
    let name = machines[scene.peer].replica.name();
    let heirs = machines.values().filter(|it| it.replica.name() == name && !known.contains(&it.key()));
    keys.revoked.extend(heirs.map(|it| it.key()).chain([key]));
    let earlier = keys.revoked_as.entry(name.into()).or_default();
    let revocation = (key, earlier.len());
    earlier.push(revocation);
    keys.spend_heirs(key, &known);
    let machine = scene.machine();
    machine.has_revoked.insert(key);
    machine.has_heard.insert(revocation);
    Ok(true)
}

/// Rules for this depot, and for every key that it knows, that was revoked anywhere, and that was never replaced.
pub fn recover(scene: &mut Scene) -> Checked<bool> {
    let (known, replica) = (scene.machine().members(|_| true)?, scene.replica());
    let out = &known & &scene.fleet.witness.keys.revoked;
    let wronged = out.difference(&scene.fleet.witness.keys.spent).map(ToString::to_string).collect_vec();
    let ruled = replica.recover(&recovery_key(&replica), &wronged.iter().map(String::as_str).collect_vec());
    let has_ruled = unless_shut_out(scene, ruled)?.is_some();
    scene.fleet.witness.keys.has_ruling |= has_ruled;
    // A ruling lets in nobody that its depot has not heard of, on the word of a key that is out.
    for key in scene.machine().members(|it| has_ruled && it.revoked)? {
        scene.fleet.witness.keys.spend_heirs(key, &known);
    }
    Ok(has_ruled)
}

/// `None` if the command was refused, and the key of one of the two machines gave cause.
pub fn unless_shut_out<T>(scene: &mut Scene, outcome: Result<T>) -> Checked<Option<T>> {
    let (machines, keys) = (&scene.fleet.machines, &scene.fleet.witness.keys);
    let has_cause = [scene.name, scene.peer].iter().any(|name| keys.is_in_doubt(&machines[*name].key()));
    match outcome {
        Err(error) if has_cause && matches!(error.kind(), ErrorKind::Refused | ErrorKind::Invalid) => {
            Ok(None)
        }
        outcome => Ok(Some(outcome?)),
    }
}
