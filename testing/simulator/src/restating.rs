//! Commands that give a provisional key the very value that it shows. Some commit must hold that write.

use larch_model::oracle::Grain;
use larch_model::{Sides, Value};
use larchdb::{Branch, Bytes, CommitId, KeyRange, Mark, Replica, Result, Role, Update};

use crate::Check;
use crate::audit::holds;
use crate::model::{Seen, sides};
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
        let meant = Vec::from_iter(meant);
        let restated = self.restatable(index, branch, meant.clone())?;
        let allowed = [self.sides_worked_out_here(index, branch.name(), meant), restated.clone()].concat();
        self.with_branch(index, branch.name(), |model| model.restated.extend(allowed));
        Ok(restated)
    }

    pub fn sides_worked_out_here(&self, index: usize, name: &str, mut meant: Writes) -> Writes {
        meant.retain(|it| self.is_a_side_worked_out_here(index, name, it));
        meant
    }

    /// In a conflict that mainline does not have yet, mainline's values are guesses too. By field, so is any record.
    fn is_a_side_worked_out_here(&self, index: usize, name: &str, (key, value): &(Bytes, Value)) -> bool {
        self.machines[index].known.branches.get(name).is_some_and(|model| {
            let shown = sides(&model.sealed.contents, key);
            // A pending write makes it another conflict than mainline's, even if the values come out the same.
            let writes_it = |&id: &CommitId| self.history.oracle.writes_of(id).any(|it| it.key == key);
            let merged = self.history.sides_on(model.sealed.origin.mainline, key);
            let is_by_field = self.history.grain != Grain::Whole && matches!(value, Value::Record(_));
            (is_by_field || merged.0.contains(value))
                && shown.0.len() > 1
                && shown.0.contains(value)
                && (shown != merged || model.sealed.sight.pending.iter().any(writes_it))
        })
    }

    /// A van refuses to restate a value if it knows of no other that the key has had.
    pub fn cannot_restate(&self, index: usize, name: &str, error: &larchdb::Error) -> bool {
        let machine = &self.machines[index];
        let (Some(replica), Some(model)) = (&machine.replica, machine.known.branches.get(name)) else {
            return false;
        };
        model.restated.iter().any(|(key, value)| {
            error.to_string().contains(&format!("\"{}\" is provisional", key.escape_ascii()))
                && self
                    .values_known(replica, &model.sealed, key)
                    .is_ok_and(|known| known == value.clone().into())
        })
    }

    /// The key's values on the branch and its mainline, and on both sides of the changes that the replica has:
    /// those of pending commits, and of the commits that they take back.
    fn values_known(&self, replica: &Replica, branch: &Seen, key: &Bytes) -> Result<Sides> {
        let mut known = sides(&branch.contents, key).clone();
        known.0.extend(self.history.sides_on(branch.origin.mainline, key).0.iter().cloned());
        let mut commits = branch.sight.pending.clone();
        for id in &branch.sight.pending {
            for marked in replica.show(&id.to_string())?.marks(KeyRange::ALL)? {
                if let (marked, Mark::Withdraw(targets) | Mark::PutBack(targets)) = marked?
                    && marked == key
                {
                    commits.extend(targets.into_iter().filter(|id| holds(replica, *id)));
                }
            }
        }
        for id in commits {
            for update in replica.show(&id.to_string())?.updates_as_made(KeyRange::ALL)? {
                let Update { key: changed, old, new } = update?;
                if changed == key && old != new {
                    known.0.extend([old, new].iter().flat_map(|state| Sides::from(state).0));
                }
            }
        }
        Ok(known)
    }

    /// Whether the branch takes back no merged write to the key, and a depot would merge its commits to just that value.
    /// Such a key is marked once mainline has overtaken its writes, but a save of that value has nothing to add.
    fn is_no_guess(&self, branch: &Seen, key: &Bytes, value: &Value) -> bool {
        let pending = &branch.sight.pending;
        self.history.oracle.withdrawn_by(pending, key).is_subset(pending)
            && self.merges_to(branch, key, value)
    }

    /// Whether the oracle takes just that value for the merge of the branch's commits.
    fn merges_to(&self, branch: &Seen, key: &Bytes, value: &Value) -> bool {
        let commits = branch.sight.all().copied().collect();
        self.history.oracle.judge_mainline(&commits, key, &value.clone().into()).is_ok()
    }

    /// Whether a pending edit of fields disputes mainline's record, and its side of that conflict may be `value`.
    fn may_become_a_side(&self, branch: &Seen, key: &Bytes, value: &Value) -> bool {
        let (history, commits) = (&self.history, branch.sight.all().copied().collect());
        let is_right = |sides: &Sides| history.oracle.judge_mainline(&commits, key, sides).is_ok();
        let merged = history.sides_on(branch.origin.mainline, key);
        history.grain != Grain::Whole
            && history.oracle.withdrawn_by(&branch.sight.pending, key).is_empty()
            && !is_right(merged)
            && is_right(&Sides(&merged.0 | &[value.clone()].into()))
    }

    /// After the command has succeeded, each guessed value is among the saves, or a pending commit brings it to mainline.
    pub fn check_restated(&mut self, index: usize, name: &str, restated: &Writes) {
        if restated.is_empty() || !self.audit(index) {
            return;
        }
        for (key, value) in restated {
            let (model, oracle) = (&self.machines[index].known.branches[name], &self.history.oracle);
            let writes_it = |&id: &CommitId| {
                !oracle.takes_back(id, key)
                    && oracle.writes_of(id).any(|it| it.key == key && it.written.0.contains(value))
            };
            let is_held = sides(&model.working, key) != sides(&model.sealed.contents, key)
                || self.is_no_guess(&model.sealed, key, value)
                || model.sealed.sight.pending.iter().any(writes_it);
            // A depot looks up what a withdrawal leaves, so it needs no commit. Mainline then owes the value.
            let is_looked_up =
                || self.machines[index].role == Role::Depot && self.merges_to(&model.sealed, key, value);
            if !is_held && (is_looked_up() || self.may_become_a_side(&model.sealed, key, value)) {
                let writers = oracle.writers(key, model.sealed.sight.all());
                self.history.owed_sides.push((key.clone(), writers, value.clone()));
                continue;
            }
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

/// A van reverts a write that the office has replaced, and then saves the office's value.
#[test]
fn a_van_refuses_to_restate_only_once_it_has_dropped_the_reverted_change() {
    use larchdb::{Edit, Error, Settings};

    use crate::lessons::{fleet, rehearse, then};

    let restate = |it: &mut World, has_dropped: bool| {
        let van = it.machines[1].replica.clone().unwrap();
        let own = *it.history.commits.iter().find(|(_, commit)| commit.author == "van-1").unwrap().0;
        it.revert(1, &van.branch("crew/van-1").unwrap(), own).unwrap();
        it.audit(1);
        if has_dropped {
            van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
            van.gc().unwrap();
            van.give_up_all_copies().unwrap();
        }
        let (key, value) = (Bytes::from("key"), Value::read(Some(&"office".into())));
        it.with_branch(1, "crew/van-1", |model| model.restated.push((key, value)));
        let refusal = Error::Invalid("\"key\" is provisional".into());
        assert_eq!(it.cannot_restate(1, "crew/van-1", &refusal), has_dropped);
        assert_eq!(it.save(1, "crew/van-1", vec![Edit::put("key", "office")]).is_err(), has_dropped);
        it.with_branch(1, "crew/van-1", |model| model.doubts.clear());
    };
    rehearse(
        || fleet(1, 1, 0),
        0..2,
        "a provisional value is restated",
        async |world, variation| {
            then(world, 10.0, |_| ()).await;
            then(world, 10.0, |it| (it.commit(1, "key", "crew"), it.sync(1, 0))).await;
            then(world, 10.0, |it| it.commit(0, "key", "office")).await;
            then(world, 10.0, |it| it.sync(1, 0)).await;
            then(world, 1.0, |it| restate(it, variation == 1)).await;
        },
    );
}

/// A depot's branch takes back a merged write, and then mainline overtakes it. The key is marked, but it is no guess.
#[test]
fn a_depot_that_saves_the_value_which_its_withdrawal_left_keeps_that_value() {
    use larchdb::Edit;

    use crate::crew::Task;
    use crate::lessons::{fleet, rehearse, then};

    let depot = |it: &World| it.machines[0].replica.clone().unwrap();
    let take_back = |it: &mut World, puts_back: bool| {
        it.commit(0, "key", "new");
        let trial = depot(it).create_branch("trial", "main").unwrap();
        it.audit(0);
        if puts_back {
            it.save(0, "trial", vec![Edit::put("key", "old")]).unwrap();
            trial.commit("").unwrap();
        } else {
            it.revert(0, &trial, *it.history.commits.keys().max().unwrap()).unwrap();
        }
        it.audit(0);
    };
    let merge = |it: &mut World, source: &str, into: &str| {
        depot(it).branch(into).unwrap().merge(source).unwrap();
        it.work(0, Task::Commit);
    };
    let save_it_again = |it: &mut World| {
        assert!(depot(it).snapshot("trial").unwrap().is_provisional("key").unwrap());
        it.save(0, "trial", vec![Edit::put("key", "old")]).unwrap();
    };
    let is_on_mainline = |it: &mut World| {
        let merged = depot(it).snapshot("main").unwrap().without_unmerged_work().unwrap();
        assert_eq!(merged.get("key").unwrap(), Some("old".into()));
    };
    rehearse(
        || fleet(1, 0, 0),
        0..2,
        "a mainline is made",
        async |world, variation| {
            then(world, 10.0, |it| it.commit(0, "key", "old")).await;
            then(world, 10.0, |it| take_back(it, variation == 0)).await;
            then(world, 10.0, |it| it.commit(0, "other", "value")).await;
            then(world, 1.0, |it| merge(it, "main", "trial")).await;
            then(world, 1.0, save_it_again).await;
            then(world, 10.0, |it| merge(it, "trial", "main")).await;
            then(world, 0.0, is_on_mainline).await;
        },
    );
}
