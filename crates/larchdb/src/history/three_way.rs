//! The three-way merge: a pure function of three versions, symmetric in the last two.

use larch_tree::Nodes;

use super::{Change, State, Update, Version};
use crate::Result;
use crate::streams::batches;

/// Merges `theirs`, a change from the base, into `ours`. Only the keys of that change are read.
pub fn merge_three_way(nodes: &dyn Nodes, ours: Version, theirs: Change) -> Result<Version> {
    let mut merged = ours;
    for batch in batches(theirs.updates(nodes), Update::weight) {
        let batch = batch?;
        let keys: Vec<_> = batch.iter().map(|update| update.key.clone()).collect();
        let states = batch.into_iter().zip(ours.states(nodes, &keys)?);
        merged = merged.apply(
            nodes,
            states.map(|(theirs, ours)| Ok((theirs.key, merge_key(&theirs.old, ours?, theirs.new)))),
        )?;
    }
    Ok(merged)
}

fn merge_key(base: &State, ours: State, theirs: State) -> State {
    if ours.reads_like(base) {
        return theirs;
    }
    if theirs.reads_like(base) {
        return ours;
    }
    // A side of the base's conflict goes if the other version saw it and dropped it. A resolution is
    // a new write even when it picks one of those sides, so it always stays.
    let kept = |own: &State, other: &State| {
        let mut sides = own.sides(None);
        if own.is_conflict() {
            sides.retain(|side| !base.holds(&side.value) || other.holds(&side.value));
        }
        sides
    };
    let sides = [kept(&ours, &theirs), kept(&theirs, &ours)].concat();
    State::from_sides(if sides.is_empty() { [ours.sides(None), theirs.sides(None)].concat() } else { sides })
}
