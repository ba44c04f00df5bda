//! Commands whose result is more than a save: undo, revert, cherry-pick, and rows that may join a conflict.

use larch_model::oracle::{Deed, Intent, repeat};
use larch_model::{Sides, Value, import_row};
use larchdb::{Branch, Bytes, CommitId, Edit, Result, Snapshot};

use crate::audit::contents_of;
use crate::model::{BranchModel, Contents, Doubt, sides};
use crate::violation::Checked;
use crate::world::World;

impl World {
    pub fn undo(&mut self, index: usize, branch: &Branch) -> Result<String> {
        let is_sealed = !branch.snapshot()?.origin().has_saves;
        self.with_branch(index, branch.name(), |model| model.may_shrink = true);
        self.unpredicted(index, branch.name(), None, || {
            branch.undo()?;
            if is_sealed { branch.commit("").map(drop) } else { Ok(()) }
        })
    }

    pub fn revert(&mut self, index: usize, branch: &Branch, commit: CommitId) -> Result<String> {
        let writes = Vec::from_iter(self.history.oracle.writes_of(commit).cloned());
        let withdraw = |before: &Contents, _: &Contents| {
            let deed = |Deed { key, .. }| {
                let shown = sides(before, &key).clone();
                Deed { key, intent: Intent::Revert(commit), shown, written: Sides::default() }
            };
            Ok(writes.into_iter().map(deed).collect())
        };
        self.errand(index, branch, Some(commit), Vec::new(), || branch.revert(&commit.to_string()), withdraw)
    }

    pub fn pick(&mut self, index: usize, branch: &Branch, commit: CommitId) -> Result<String> {
        let changes = Vec::from_iter(self.history.oracle.writes_of(commit).cloned());
        let pick = || branch.cherry_pick(&commit.to_string());
        if changes.iter().any(|it| matches!(it.intent, Intent::Unknown(_))) {
            // A pick that joins seals earlier saves first, and one audit cannot follow both that and its save.
            branch.commit("")?;
            self.audit(index);
            return self.unpredicted(index, branch.name(), None, || pick().and_then(|_| branch.commit("")));
        }
        let by_field = self.plan.merges_fields;
        let meant = changes.iter().flat_map(|change| {
            let is_written = |it: &&Value| !change.written.is_conflict() || !change.shown.0.contains(it);
            change.written.0.iter().filter(is_written).map(|value| (change.key.clone(), value.clone()))
        });
        self.errand(index, branch, None, meant.collect(), pick, |before, after| {
            repeat_all(&changes, before, after, by_field)
        })
    }

    pub fn import(&mut self, index: usize, branch: &Branch, Edit { key, value }: Edit) -> Result<String> {
        let value = Value::read(value.as_ref());
        let deeds = |before: &Contents, after: &Contents| {
            let (shown, written) = (sides(before, &key).clone(), value.clone().into());
            repeat_all(
                &[Deed { key: key.clone(), intent: Intent::Put, shown, written }],
                before,
                after,
                false,
            )
        };
        self.errand(
            index,
            branch,
            None,
            vec![(key.clone(), value.clone())],
            || import_row(branch, &key, &value),
            deeds,
        )
    }

    /// Gives the command a commit of its own, so that its deeds are apart from any saves.
    fn errand(
        &mut self,
        index: usize,
        branch: &Branch,
        reverted: Option<CommitId>,
        meant: Vec<(Bytes, Value)>,
        run: impl FnOnce() -> Result<Snapshot>,
        deeds: impl FnOnce(&Contents, &Contents) -> Checked<Vec<Deed>>,
    ) -> Result<String> {
        branch.commit("")?;
        let run = || run().and_then(|saved| branch.commit("").map(|_| saved));
        let is_read = self.audit(index);
        let model = self.machines[index].known.branches.get(branch.name());
        let before = model.filter(|it| is_read && it.doubts.is_empty()).map(|it| it.working.clone());
        // A disk that may fail could leave the command half known.
        let Some(before) = before.filter(|_| !self.machines[index].is_ailing) else {
            return self.unpredicted(index, branch.name(), reverted, run);
        };
        let meant = Vec::from_iter(meant);
        let mut restated = self.expect_restating(index, branch, meant.clone())?;
        // The depot may drop such a side, so a row or a pick that repeats it must be a write of its own.
        restated.extend(self.sides_worked_out_here(index, branch.name(), meant));
        let deeds = contents_of(&run()?).and_then(|after| deeds(&before, &after));
        let deeds = self.judge(index, deeds).unwrap_or_default();
        let detail = format!("{:?}", Vec::from_iter(deeds.iter().map(|deed| (&deed.key, &deed.intent))));
        self.with_branch(index, branch.name(), |model| model.errand = deeds);
        self.check_restated(index, branch.name(), &restated);
        Ok(detail)
    }

    /// Runs a command whose result is taken as the crew's intent.
    pub fn unpredicted<T>(
        &mut self,
        index: usize,
        name: &str,
        reverted: Option<CommitId>,
        save: impl FnOnce() -> Result<T>,
    ) -> Result<String> {
        let saved = save();
        if saved.as_ref().map_or_else(|error| self.machines[index].excuses(error), |_| true) {
            self.with_branch(index, name, |model| model.doubts.push(Doubt::Unpredicted(reverted)));
            if saved.is_err() {
                self.with_branch(index, name, |model| model.stint.blur());
            }
        }
        // If the power went just after the save, the doubt lasts until the machine is up again.
        if saved.is_ok() && self.audit(index) {
            self.with_branch(index, name, |model| drop(model.doubts.pop()));
        }
        saved.map(|_| String::new())
    }

    pub fn with_branch(&mut self, index: usize, name: &str, change: impl FnOnce(&mut BranchModel)) {
        self.machines[index].known.branches.get_mut(name).map(change);
    }
}

fn repeat_all(changes: &[Deed], before: &Contents, after: &Contents, by_field: bool) -> Checked<Vec<Deed>> {
    let deed =
        |change: &Deed| repeat(change, sides(before, &change.key), sides(after, &change.key), by_field);
    Ok(changes.iter().filter_map(|change| deed(change).transpose()).collect::<Result<_, _>>()?)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use larchdb::Edit;

    use crate::crew::Task;
    use crate::lessons::{fleet, rehearse, then};
    use crate::world::World;

    /// The revert first moves the branch to a later mainline, which makes an empty commit of its own.
    #[test]
    fn a_revert_may_follow_saves_that_cancelled_out() {
        let revert = |it: &mut World| {
            let main = it.machines[0].replica.as_ref().unwrap().branch("main").unwrap();
            let commit = *it.machines[0].known.branches["main"].sealed.commits.last().unwrap();
            it.save(0, "main", vec![Edit::put("other", "a")]).unwrap();
            it.undo(0, &main).unwrap();
            let before = it.history.commits.len();
            it.revert(0, &main, commit).unwrap();
            it.audit(0);
            assert_eq!(
                (it.history.commits.len(), main.snapshot().unwrap().get("key").unwrap()),
                (before + 2, None)
            );
        };
        rehearse(
            || fleet(1, 1, 4),
            0..1,
            "a commit is made",
            async |world, _| {
                then(world, 10.0, |it| it.commit(0, "key", "a")).await;
                then(world, 0.0, |it| (it.slow_down(0, Duration::from_secs(60)), it.commit(1, "field", "a")))
                    .await;
                for _ in 0..6000 {
                    let known = world.borrow().machines[0].known.clone();
                    if known.mainline != Some(known.branches["main"].sealed.origin.mainline) {
                        break;
                    }
                    then(world, 0.01, |_| ()).await;
                }
                then(world, 10.0, revert).await;
            },
        );
    }

    /// The undo withdraws `new` in a commit, and saves the earlier value of `twice`.
    #[test]
    fn an_undo_of_a_sealed_save_is_whole_or_absent_after_a_power_cut() {
        let shown = |world: &World| {
            let replica = world.machines[1].replica.as_ref().unwrap();
            let snapshot = replica.snapshot(replica.default_branch()).unwrap();
            ["twice", "new"].map(|key| snapshot.get(key).unwrap())
        };
        let (kept, undone) = ([Some("b".into()), Some("c".into())], [Some("a".into()), None]);
        rehearse(
            || fleet(1, 1, 0),
            0..24,
            "leaves saves on its commits",
            async |world, operations| {
                then(world, 5.0, |_| ()).await;
                then(world, 9.0, |it| {
                    for edits in [&[("twice", "a")][..], &[("twice", "b"), ("new", "c")]] {
                        let edits = edits.iter().map(|&(key, value)| Edit::put(key, value)).collect();
                        it.save(1, "crew/van-1", edits).unwrap();
                    }
                    it.work(1, Task::Commit);
                    it.machines[1].is_ailing = true;
                    it.machines[1].disk.power_off_after(operations / 2);
                    it.work(1, Task::Undo);
                    if it.machines[1].is_on {
                        it.cut_power(1);
                    }
                })
                .await;
                assert!([&kept, &undone].contains(&&shown(&world.borrow())));
            },
        );
    }
}
