//! A fixed run of saves, folds, rotations and collections, with the state after each step.

use larch_store::{Batch, Result, Store};

use crate::support::*;

pub const STEPS: u64 = 16;

fn edits(step: u64) -> Contents {
    match step {
        2 | 9 => entries(0..700, step),
        5 | 12 => entries(100..200, step),
        10 => notes(400, step),
        _ => entries([step as u32 * 37], step),
    }
}

/// Does step number `step`, from 1, as one commit. Some steps collect first.
pub fn run_step(store: &Store, step: u64) -> Result<()> {
    if step.is_multiple_of(7) {
        store.collect()?;
    }
    let session = store.session()?;
    let mut batch = Batch::default();
    batch.set("head", holding(write(&session, tree_of(&session, "head")?, &edits(step))?));
    (0..20).for_each(|n| batch.set(format!("step/{step:02}/{n}"), data(step)));
    session.commit(batch)
}

/// Runs the steps after `done` until one fails, and returns the last that was acknowledged.
pub fn run_from(store: &Store, done: u64) -> u64 {
    (done + 1..=STEPS).take_while(|step| run_step(store, *step).is_ok()).last().unwrap_or(done)
}

/// Checks that the store holds exactly some number of whole steps, and returns it.
#[track_caller]
pub fn steps_held(store: &Store) -> u64 {
    let session = store.session().unwrap();
    let steps = session.sequence();
    assert_eq!(session.scan(b"step/").map(Result::unwrap).count() as u64, 20 * steps);
    assert!(load(store, "head").unwrap() == (1..=steps).flat_map(edits).collect(), "wrong contents");
    assert_sound(store);
    steps
}

/// Checks that every acknowledged step is there, and at most the one that was in flight besides.
#[track_caller]
pub fn assert_holds(store: &Store, acknowledged: u64) -> u64 {
    let held = steps_held(store);
    assert!(
        (acknowledged..=acknowledged + 1).contains(&held),
        "{held} steps held, {acknowledged} acknowledged"
    );
    held
}

/// Calls `check` with the number of each operation on the disk in an undisturbed run.
pub fn for_each_operation(check: impl Fn(u64)) {
    let (disk, store) = new_store();
    let before = disk.operations();
    assert_eq!(run_from(&store, 0), STEPS);
    (0..disk.operations() - before).for_each(check);
}
