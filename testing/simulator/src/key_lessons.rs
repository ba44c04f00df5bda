//! Scripts in which keys are revoked or replaced. Each is held to all the same checks as a seed.

use crate::audit::holds;
use crate::lessons::{fleet, rehearse, then};
use crate::scenario::Plan;

/// The operator does not know to rule, unless a depot reports the dispute.
#[test]
fn depots_that_disagree_about_a_third_member_tell_the_operator_and_lose_nothing() {
    for victim in [3, 4] {
        rehearse(
            || Plan { most_extra_links: 2, ..fleet(4, 2, 4) },
            0..8,
            "operator: rules",
            async |world, _| {
                then(world, 10.0, |_| ()).await;
                then(world, 0.0, |it| it.strike(0, &[victim]).and(it.revoke_at(1, 0))).await;
                then(world, 5.0, |it| it.owes_ruling = false).await;
                then(world, 30.0, |it| (1..6).for_each(|index| it.commit(index, "key", index))).await;
            },
        );
    }
}

#[test]
fn a_van_with_a_new_key_and_a_full_disk_still_delivers() {
    rehearse(
        || fleet(1, 1, 0),
        0..4,
        "rekey: succeeds",
        async |world, _| {
            then(world, 20.0, |it| it.rekey_from(1, 0)).await;
            then(world, 20.0, |it| {
                it.commit(1, "key", "value");
                let van = &mut it.machines[1];
                van.is_ailing = true;
                van.disk.set_capacity(Some(van.disk.used_bytes()));
                it.sync(1, 0);
            })
            .await;
            let world = world.borrow();
            let depot = world.machines[0].replica.as_ref().unwrap();
            let mut commits = world.history.commits.iter();
            assert!(commits.any(|(id, it)| it.author == "van-1" && holds(depot, *id)));
        },
    );
}

/// The depot's new key shuts out the other depot, which it has forgotten admitting, so each refuses the other unheard.
#[test]
fn a_restored_depot_that_was_refused_still_says_so_with_a_new_key() {
    rehearse(
        || Plan { most_extra_links: 2, ..fleet(3, 0, 4) },
        0..4,
        "operator: rules",
        async |world, _| {
            let (thief, restored, other) = (0, 1, 2);
            let is_shut_out = || {
                world.borrow().machines[restored]
                    .replica
                    .as_ref()
                    .unwrap()
                    .membership()
                    .unwrap()
                    .shut_out
                    .is_some()
            };
            then(world, 10.0, |_| ()).await;
            then(world, 0.0, |it| it.back_up(restored)).await;
            then(world, 30.0, |it| it.rekey_from(other, restored)).await;
            then(world, 10.0, |it| (it.strike(thief, &[restored]), it.sync(thief, other))).await;
            then(world, 0.0, |it| (it.machines[thief].has_left = true, it.owes_ruling = false)).await;
            then(world, 30.0, |it| (it.restore_as(restored, true), it.boot(restored))).await;
            then(world, 10.0, |it| it.sync(restored, other)).await;
            assert!(is_shut_out());
            then(world, 1.0, |it| (it.rekey_alone(restored), it.boot(restored))).await;
            assert!(is_shut_out());
            then(world, 0.0, |it| it.commit(restored, "key", "value")).await;
        },
    );
}

/// All hold the same mainline throughout, so only the depot's own report shows that the operator must rule.
#[test]
fn the_last_depot_is_refused_by_its_vans_until_a_ruling_and_then_says_that_it_is_in() {
    rehearse(
        || Plan { most_extra_links: 2, ..fleet(2, 3, 4) },
        0..8,
        "operator: rules",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            then(world, 5.0, |it| it.strike(0, &[1]).and(it.revoke_at(1, 0))).await;
            then(world, 5.0, |it| it.owes_ruling = false).await;
        },
    );
}
