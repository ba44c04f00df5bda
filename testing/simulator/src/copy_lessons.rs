//! Scripts in which a disk is copied while it has saves. Each is held to all the same checks as a seed.

use larch_model::Sides;
use larchdb::Edit;

use crate::lessons::{fleet, rehearse, then};
use crate::world::{Shared, World};

const DEPOT: usize = 0;
const VAN: usize = 1;
const HOME: &str = "crew/van-1";

/// Plays `script`, which sets the van's disk aside. The van syncs and is restored from that, and `key` must end as
/// `ends` has it for an image and for copied files, by link and by bundle.
fn ends(ends: [&str; 2], script: impl AsyncFn(&Shared) + Sync) {
    rehearse(
        || fleet(1, 1, 0),
        0..8,
        "restored from a copy",
        async |world, variation| {
            then(world, 10.0, |_| ()).await;
            script(world).await;
            then(world, 10.0, |it| it.sync(VAN, DEPOT)).await;
            then(world, 30.0, |it| it.restore_as(VAN, variation % 2 == 0)).await;
            match variation / 2 % 2 {
                0 => then(world, 10.0, |it| (it.commit(VAN, "later", "c"), it.sync(VAN, DEPOT))).await,
                _ => then(world, 10.0, |it| it.exchange_bundles(VAN, DEPOT)).await,
            }
            let mainline =
                world.borrow().machines[DEPOT].replica.as_ref().unwrap().status().unwrap().mainline;
            assert_eq!(
                Sides::from(&mainline.state("key").unwrap()).to_string(),
                ends[variation as usize % 2]
            );
        },
    );
}

impl World {
    fn save_at_home(&mut self, edit: Edit) {
        self.save(VAN, HOME, vec![edit]).unwrap();
    }

    fn save_on_trial(&mut self, value: &'static str) {
        self.machines[VAN].replica.as_ref().unwrap().create_branch("trial", HOME).unwrap();
        self.audit(VAN);
        self.save(VAN, "trial", vec![Edit::put("key", value)]).unwrap();
    }

    fn merge_trial(&mut self) {
        self.machines[VAN].replica.as_ref().unwrap().branch(HOME).unwrap().merge("trial").unwrap();
        self.audit(VAN);
    }

    fn undo_at_home(&mut self) {
        let home = self.machines[VAN].replica.as_ref().unwrap().branch(HOME).unwrap();
        self.undo(VAN, &home).unwrap();
    }
}

/// The copy's commit adds no value to the conflict that it was made on, and the copy takes back the original's
/// commit of the same save in the same turn. It is a side all the same.
#[test]
fn a_copied_resolution_is_a_side_beside_a_later_write() {
    rehearse(
        || fleet(1, 1, 0),
        0..8,
        "restored from a copy",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            then(world, 5.0, |it| (it.commit(0, "key", "a"), it.commit(1, "key", "b"))).await;
            then(world, 10.0, |it| it.sync(1, 0)).await;
            then(world, 0.0, |it| it.save(1, "crew/van-1", vec![Edit::put("key", "a")]).unwrap()).await;
            then(world, 10.0, |it| (it.back_up(1), it.sync(1, 0))).await;
            then(world, 30.0, |it| it.restore(1)).await;
            then(world, 10.0, |it| it.commit(0, "key", "c")).await;
            then(world, 10.0, |it| it.sync(1, 0)).await;
        },
    );
}

#[test]
fn a_copied_save_is_a_side_beside_its_originals_correction() {
    ends(["a|b", "a|b"], async |world| {
        then(world, 5.0, |it| (it.save_at_home(Edit::put("key", "a")), it.back_up(VAN))).await;
        then(world, 0.0, |it| it.commit(VAN, "key", "b")).await;
    });
}

#[test]
fn a_copied_save_that_its_original_took_back_replaces_nothing() {
    for is_sealed_first in [false, true] {
        ends(["-|a", "-|a"], async |world| {
            then(world, 5.0, |it| (it.save_at_home(Edit::put("key", "a")), it.back_up(VAN))).await;
            then(world, 0.0, |it| is_sealed_first.then(|| it.commit(VAN, "other", "a"))).await;
            then(world, 0.0, |it| it.save_at_home(Edit::delete("key"))).await;
        });
    }
}

#[test]
fn a_copied_save_that_its_original_sent_is_no_conflict() {
    ends(["a", "a"], async |world| {
        then(world, 5.0, |it| (it.save_at_home(Edit::put("key", "a")), it.back_up(VAN))).await;
    });
}

#[test]
fn a_copied_put_back_that_its_original_thought_better_of_withdraws_nothing() {
    ends(["-|a", "-|a"], async |world| {
        then(world, 5.0, |it| it.commit(VAN, "key", "a")).await;
        then(world, 5.0, |it| (it.save_at_home(Edit::delete("key")), it.back_up(VAN))).await;
        then(world, 0.0, |it| it.save_at_home(Edit::put("key", "a"))).await;
    });
}

#[test]
fn a_copied_merge_that_its_original_undid_replaces_nothing() {
    ends(["-|a", "-|a"], async |world| {
        then(world, 5.0, |it| (it.save_on_trial("a"), it.merge_trial(), it.back_up(VAN))).await;
        then(world, 0.0, World::undo_at_home).await;
    });
}

/// Copied files cannot know that it was.
#[test]
fn an_images_merge_that_was_undone_and_made_again_is_in_no_doubt() {
    ends(["a", "-|a"], async |world| {
        then(world, 5.0, |it| (it.save_on_trial("a"), it.merge_trial(), it.back_up(VAN))).await;
        then(world, 10.0, |it| (it.undo_at_home(), it.sync(VAN, DEPOT))).await;
        then(world, 0.0, World::merge_trial).await;
    });
}

/// `World::save` makes two steps of it, so the single one is tried on an image of the copy's disk.
#[test]
fn a_copy_keeps_a_new_save_apart_from_those_that_it_found_wherever_the_power_fails() {
    let save_in_one_step = |it: &mut World| {
        let disk = std::sync::Arc::new(it.machines[VAN].disk.copy());
        let environment = larchdb::Environment { disk, ..it.new_process(VAN) };
        let copy = larchdb::Replica::open_in(environment, crate::machine::DIR.as_ref()).unwrap();
        let shown = copy.branch(HOME).unwrap().put("later", "c").unwrap();
        assert_eq!(
            ["key", "later"].map(|key| Sides::from(&shown.state(key).unwrap()).to_string()),
            ["-|a", "c"]
        );
    };
    rehearse(
        || fleet(1, 1, 0),
        0..32,
        "power is lost while saving",
        async |world, operations| {
            then(world, 10.0, |_| ()).await;
            then(world, 0.0, |it| (it.save_at_home(Edit::put("key", "a")), it.back_up(VAN))).await;
            then(world, 10.0, |it| {
                it.restore_as(VAN, false);
                it.boot(VAN);
                it.machines[VAN].is_ailing = true;
                it.machines[VAN].disk.power_off_after(operations);
                it.work(VAN, crate::crew::Task::Commit);
                it.cut_power(VAN);
                it.boot(VAN);
                save_in_one_step(it);
            })
            .await;
        },
    );
}
