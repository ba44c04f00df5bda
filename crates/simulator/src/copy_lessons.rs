//! Scripts in which a disk is copied while it has saves. Each is held to all the same checks as a seed.

use larchdb::Edit;

use crate::lessons::{fleet, rehearse, then};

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
fn an_image_that_commits_first_turns_its_stale_writes_into_sides() {
    rehearse(
        || fleet(1, 1, 0),
        0..12,
        "an image corrects its commit",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            let edits = vec![Edit::put("key", "a"), Edit::put("other", "a")];
            then(world, 5.0, |it| (it.save(1, "crew/van-1", edits).unwrap(), it.back_up(1))).await;
            then(world, 10.0, |it| (it.commit(1, "key", "b"), it.sync(1, 0))).await;
            then(world, 30.0, |it| it.restore(1)).await;
            then(world, 10.0, |it| (it.commit(1, "later", "c"), it.sync(1, 0))).await;
        },
    );
}

#[test]
fn an_image_that_commits_a_put_back_joins_the_value_from_under_it() {
    rehearse(
        || fleet(1, 1, 0),
        0..6,
        "from under an image's commit",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            then(world, 5.0, |it| it.commit(1, "key", "a")).await;
            let edits = vec![Edit::delete("key")];
            then(world, 5.0, |it| (it.save(1, "crew/van-1", edits).unwrap(), it.back_up(1))).await;
            then(world, 10.0, |it| (it.commit(1, "key", "a"), it.sync(1, 0))).await;
            then(world, 30.0, |it| it.restore(1)).await;
            then(world, 10.0, |it| (it.commit(1, "later", "c"), it.sync(1, 0))).await;
        },
    );
}

#[test]
fn a_depot_doubts_the_old_saves_that_an_image_sends_in_a_bundle() {
    rehearse(
        || fleet(1, 1, 0),
        0..12,
        "a depot keeps its values",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            let edits = vec![Edit::put("key", "a"), Edit::put("other", "a")];
            then(world, 5.0, |it| (it.save(1, "crew/van-1", edits).unwrap(), it.back_up(1))).await;
            then(world, 0.0, |it| it.save(1, "crew/van-1", vec![Edit::delete("other")]).unwrap()).await;
            then(world, 10.0, |it| (it.commit(1, "key", "b"), it.sync(1, 0))).await;
            then(world, 30.0, |it| it.restore(1)).await;
            then(world, 10.0, |it| it.exchange_bundles(1, 0)).await;
        },
    );
}

/// In half of the variations the copy syncs at once. In the others the operator first sees the merge in its inbox.
#[test]
fn a_copy_delivers_a_join_in_place_of_a_merge_that_it_had_not_sent() {
    rehearse(
        || fleet(1, 1, 0),
        0..12,
        "a copy joins the values of a merge",
        async |world, variation| {
            then(world, 10.0, |_| ()).await;
            then(world, 0.0, |it| {
                let van = it.machines[1].replica.clone().unwrap();
                van.create_branch("trial", "crew/van-1").unwrap();
                it.audit(1);
                it.save(1, "trial", vec![Edit::put("key", "a")]).unwrap();
                van.branch("crew/van-1").unwrap().merge("trial").unwrap();
                it.back_up(1);
                it.restore(1);
                it.boot(1);
                (variation % 2 == 0).then(|| it.sync(1, 0));
            })
            .await;
        },
    );
}

#[test]
fn a_copy_joins_a_merged_value_that_the_depot_had_written_too() {
    rehearse(
        || fleet(1, 1, 0),
        0..12,
        "a merge had repeated",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            then(world, 5.0, |it| {
                let van = it.machines[1].replica.clone().unwrap();
                van.create_branch("trial", "crew/van-1").unwrap();
                it.audit(1);
                it.save(1, "trial", vec![Edit::put("key", "a")]).unwrap();
                it.commit(0, "key", "a");
            })
            .await;
            then(world, 10.0, |it| it.sync(1, 0)).await;
            then(world, 10.0, |it| {
                let van = it.machines[1].replica.clone().unwrap();
                van.branch("crew/van-1").unwrap().merge("trial").unwrap();
                it.back_up(1);
                it.restore(1);
                it.boot(1);
                it.commit(0, "key", "b");
                it.sync(1, 0);
            })
            .await;
        },
    );
}
