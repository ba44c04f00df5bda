//! Commands that give a provisional key the very value that it shows. Some commit must hold that write.

use larch_model::Value;
use larchdb::{Branch, Bytes, CommitId, Result};

use crate::Check;
use crate::model::sides;
use crate::world::World;

type Writes = Vec<(Bytes, Value)>;

impl World {
    /// Those of the values that a command is `meant` to leave which the sealed branch shows as a guess.
    pub fn restatable(
        &self,
        index: usize,
        branch: &Branch,
        meant: impl IntoIterator<Item = (Bytes, Value)>,
    ) -> Result<Writes> {
        let Some(model) = self.machines[index].known.branches.get(branch.name()) else {
            return Ok(Vec::new());
        };
        let (guesses, mut found) = (branch.snapshot()?.guesses()?, Vec::new());
        for (key, value) in meant {
            if sides(&model.sealed.contents, &key).0.contains(&value) && guesses.contains(&key)? {
                found.push((key, value));
            }
        }
        Ok(found)
    }

    /// Lets the next command commit those values as joins, and no others.
    pub fn expect_restating(
        &mut self,
        index: usize,
        branch: &Branch,
        meant: impl IntoIterator<Item = (Bytes, Value)>,
    ) -> Result<Writes> {
        let restated = self.restatable(index, branch, meant)?;
        self.with_branch(index, branch.name(), |model| model.restated.extend(restated.clone()));
        Ok(restated)
    }

    /// A van may refuse to restate a key, if it has dropped a change to that key and so may know no other value.
    pub fn cannot_restate(&self, index: usize, name: &str, error: &larchdb::Error) -> bool {
        let machine = &self.machines[index];
        let (Some(replica), Some(model)) = (&machine.replica, machine.known.branches.get(name)) else {
            return false;
        };
        model.restated.iter().any(|(key, _)| {
            let is_dropped = |&id: &CommitId| {
                self.history.oracle.writes_of(id).any(|it| it.key == key) && !crate::audit::holds(replica, id)
            };
            error.to_string().contains(&format!("\"{}\" is provisional", key.escape_ascii()))
                && model.sealed.commits.iter().any(is_dropped)
        })
    }

    /// After the command has succeeded, each value is among the saves, or is written by a pending commit.
    pub fn check_restated(&mut self, index: usize, name: &str, restated: &Writes) {
        if restated.is_empty() || !self.audit(index) {
            return;
        }
        let (model, oracle) = (&self.machines[index].known.branches[name], &self.history.oracle);
        for (key, value) in restated {
            let writes_it = |&id: &CommitId| {
                !oracle.takes_back(id, key)
                    && oracle.writes_of(id).any(|it| it.key == key && it.written.0.contains(value))
            };
            let is_held = sides(&model.working, key) != sides(&model.sealed.contents, key)
                || model.sealed.sight.pending.iter().any(writes_it);
            let detail =
                || format!("no commit has its save of {value} to the provisional {}", key.escape_ascii());
            self.judge(index, Check::SavesSurvive.require(is_held, detail));
        }
    }
}

/// Two crews make one change, and one reverts it. Its van guesses the old value, wrongly, and the crew writes that.
#[test]
fn a_wrong_guess_that_is_saved_imported_or_picked_becomes_a_side() {
    use larchdb::Edit;

    use crate::lessons::{fleet, rehearse, then};

    let write_the_guess = |it: &mut World, variation: u64| {
        let branch = it.machines[1].replica.as_ref().unwrap().branch("crew/van-1").unwrap();
        let commit_of = |value: &'static str| {
            let written = Value::read(Some(&value.into())).into();
            let is_it = |id: &CommitId| it.history.oracle.writes_of(*id).any(|deed| deed.written == written);
            *it.history.commits.iter().find(|(id, commit)| commit.author == "van-1" && is_it(id)).unwrap().0
        };
        let (old, new, edit) = (commit_of("old"), commit_of("new"), Edit::put("key", "old"));
        it.revert(1, &branch, new).unwrap();
        it.audit(1);
        let operations = variation.checked_sub(3);
        if let Some(operations) = operations {
            it.machines[1].is_ailing = true;
            it.machines[1].disk.power_off_after(operations);
        }
        let done = match variation {
            0 => it.import(1, &branch, edit),
            1 => it.pick(1, &branch, old),
            _ => it.save(1, branch.name(), vec![edit, Edit::put("other", "value")]),
        };
        assert!(done.is_ok() || operations.is_some());
        it.end_turn(1, "saving");
    };
    for variations in [0..1, 1..2, 2..3, 3..15] {
        rehearse(
            || fleet(1, 1, 0),
            variations,
            "a provisional value is restated",
            async |world, variation| {
                then(world, 10.0, |_| ()).await;
                then(world, 10.0, |it| (it.commit(1, "key", "old"), it.sync(1, 0))).await;
                then(world, 5.0, |it| (it.commit(0, "key", "new"), it.commit(1, "key", "new"))).await;
                then(world, 10.0, |it| it.sync(1, 0)).await;
                then(world, 1.0, |it| write_the_guess(it, variation)).await;
            },
        );
    }
}
