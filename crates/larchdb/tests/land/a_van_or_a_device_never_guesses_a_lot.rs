//! Only a depot knows what each crew had seen. Any other replica resolves what it is sure of, and leaves the rest.
#![allow(clippy::unwrap_used)]

use larchdb::{Access, Choice, Coverage, Edit, Error, KeyRange, Replica};

use super::wrong_land_is_always_a_conflict::{keep, map, open, parcel, resolve, sell, supersede};
use crate::devices::a_device_holds_only_its_ranges::device;
use crate::support::*;

fn fleet_with(lot: &str) -> Fleet {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).put(lot, parcel(lot, &(0..8))).unwrap();
    fleet
}

fn limited_to(fleet: &Fleet, name: &str, keys: &Coverage) -> Replica {
    let access = Access { only: Some(keys.clone()), is_read_only: false };
    let invitation = fleet.depot.invite_limited(name, &access).unwrap();
    Replica::clone_from(&fleet.served.address, fleet.dir.path().join(name), &invitation, Default::default())
        .unwrap()
}

fn sync(fleet: &Fleet, replicas: &[&Replica]) {
    replicas.iter().for_each(|it| _ = fleet.sync(it));
}

#[test]
fn a_drawn_lot_does_not_pass_for_the_piece_that_wanted_its_number() {
    let fleet = fleet_with("7");
    let van = fleet.van("van-1");
    home(&van).put("20", parcel("20", &(30..34))).unwrap();
    supersede(&home(&fleet.depot), &["7"], &[("20", 0..4), ("21", 4..8)]);
    fleet.sync(&van);
    keep(&home(&fleet.depot), "20", "[30,0]");
    fleet.sync(&van);
    keep(&home(&van), "20*", "origins");
    assert_eq!(open(&home(&van)), ["20"]);
}

#[test]
fn work_on_a_reverted_change_is_left_to_a_depot() {
    for (key, side) in [("70", 0), ("7", 1)] {
        let fleet = fleet_with("7");
        let main = home(&fleet.depot);
        main.commit("").unwrap();
        supersede(&main, &["7"], &[("70", 0..8)]);
        let renumbering = main.commit("").unwrap().unwrap();
        if key == "7" { main.put("7", parcel("7", &(30..34))) } else { main.delete("70") }.unwrap();
        main.revert(&renumbering.short()).unwrap();
        let refusal = resolve(&home(&fleet.van("van-1")), key, side).unwrap_err().to_string();
        assert!(refusal.contains("resolve it on a depot"), "{refusal}");
    }
}

#[test]
fn reverting_one_of_two_rival_splits_does_not_show_the_parent() {
    let fleet = fleet_with("7");
    let van = fleet.van("van-1");
    supersede(&home(&fleet.depot), &["7"], &[("20", 0..4), ("21", 4..8)]);
    supersede(&home(&van), &["7"], &[("30", 0..1), ("31", 1..8)]);
    let split = home(&van).commit("").unwrap().unwrap();
    fleet.sync(&van);
    home(&van).revert(&split.short()).unwrap();
    assert_eq!(map(&home(&van)), "20=0..4 21=4..8");
}

#[test]
fn a_device_resolves_a_lot_whose_relatives_it_does_not_hold() {
    let north = Coverage::from(KeyRange::prefix(b"n"));
    for (first, is_limited) in [("s1", false), ("s1", true), ("n0", false), ("n0", true)] {
        let fleet = fleet_with(first);
        supersede(&home(&fleet.depot), &[first], &[("n1", 0..6), ("s2", 6..8)]);
        let tablet =
            if is_limited { limited_to(&fleet, "tablet", &north) } else { device(&fleet, "tablet", &north) };
        let [van, seller] = ["van-1", "van-2"].map(|name| fleet.van(name));
        supersede(&home(&tablet), &["n1"], &[("n2", 0..3), ("n3", 3..6)]);
        supersede(&home(&van), &["n1"], &[("n4", 0..1), ("n5", 1..6)]);
        sell(&home(&seller), "n1", "Wen");
        sync(&fleet, &[&van, &seller, &tablet]);
        keep(&home(&tablet), "n1", "");
        keep(&home(&tablet), "n1*", "\"n4\"");
        fleet.sync(&tablet);
        assert_eq!(map(&home(&fleet.depot)), "n4=0..1 n5=1..6 s2=6..8");
        assert_eq!(main_of(&fleet.depot).land().unwrap(), Default::default());
    }
}

#[test]
fn but_it_takes_back_no_change_that_reaches_further() {
    let fleet = fleet_with("s1");
    let (main, tablet) = (home(&fleet.depot), device(&fleet, "tablet", &KeyRange::prefix(b"n").into()));
    main.put("n0", parcel("n0", &(8..16))).unwrap();
    fleet.sync(&tablet);
    supersede(&main, &["s1"], &[("n1", 0..8)]);
    supersede(&home(&tablet), &["n0"], &[("n1", 8..16)]);
    fleet.sync(&tablet);
    assert!(matches!(home(&tablet).resolve(KeyRange::ALL, &Choice::Provisional), Err(Error::NotHeld(_))));
}

#[test]
fn a_van_shows_its_edit_of_a_reverted_piece_as_a_conflict() {
    let fleet = fleet_with("7");
    let van = fleet.van("van-1");
    supersede(&home(&van), &["7"], &[("7", 0..3), ("20", 3..8)]);
    let split = home(&van).commit("").unwrap().unwrap();
    sell(&home(&van), "7", "Wen");
    fleet.sync(&van);
    home(&van).revert(&split.short()).unwrap();
    assert_eq!(open(&home(&van)), ["7"]);
}

#[test]
fn a_sale_of_a_deleted_lot_does_not_pass_for_the_piece_that_took_its_number() {
    let fleet = fleet_with("7");
    let main = home(&fleet.depot);
    main.put("8", parcel("8", &(8..16))).unwrap();
    let van = fleet.van("van-1");
    sell(&home(&van), "7", "Wen");
    main.delete("7").unwrap();
    supersede(&main, &["8"], &[("8", 8..10), ("7", 10..16)]);
    fleet.sync(&van);
    let refusal = home(&van).resolve(KeyRange::ALL, &Choice::Author("van-1".into())).unwrap_err().to_string();
    assert!(refusal.contains("resolve it on a depot"), "{refusal}");
}

#[test]
fn a_piece_whose_deletion_a_van_has_kept_stays_deleted() {
    let fleet = fleet_with("7");
    supersede(&home(&fleet.depot), &["7"], &[("14", 0..2), ("15", 2..8)]);
    let [van, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&van).delete("15").unwrap();
    supersede(&home(&other), &["15"], &[("20", 2..5), ("15", 5..8)]);
    sync(&fleet, &[&van, &other, &van]);
    keep(&home(&van), "15", "");
    keep(&home(&van), "15*", "\"changes\":[]");
    fleet.sync(&van);
    assert_eq!(map(&home(&fleet.depot)), "14=0..2");
}

/// Lots 7 and 70 have no outlines. Returns the van whose `work` had not heard of the renumbering, and another.
fn beside_a_renumbering(work: Option<&str>, later: Option<&str>) -> (Fleet, [Replica; 2]) {
    let fleet = Fleet::with_keys(0);
    let main = home(&fleet.depot);
    main.put("7", "orchard").unwrap();
    let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&vans[0]).save([Edit { key: "7".into(), value: work.map(|it| it.to_owned().into()) }]).unwrap();
    main.supersede(["7"], [("70", "orchard")]).unwrap();
    later.inspect(|value| _ = main.put("7", value).unwrap());
    sync(&fleet, &[&vans[0], &vans[1]]);
    (fleet, vans)
}

#[test]
fn a_van_tells_its_own_deletion_or_edit_from_a_renumbering_and_leaves_those_of_others() {
    for (work, later, side) in [(None, Some("pond"), 0), (Some("meadow"), None, 1)] {
        let (_fleet, [van, other]) = beside_a_renumbering(work, later);
        resolve(&home(&van), "7", side).unwrap();
        assert_eq!(open(&home(&van)), ["7*"]);
        let refusal = resolve(&home(&other), "7", side).unwrap_err().to_string();
        assert!(refusal.contains("resolve it on a depot"), "{refusal}");
    }
}

#[test]
fn a_ruling_tells_vans_whose_absence_it_has_left_as_a_side() {
    let fleet = fleet_with("7");
    let (main, [van, other]) = (home(&fleet.depot), ["van-1", "van-2"].map(|name| fleet.van(name)));
    supersede(&home(&van), &["7"], &[("20", 0..8)]);
    home(&van).delete("20").unwrap();
    home(&other).put("20", parcel("20", &(30..34))).unwrap();
    supersede(&home(&other), &["7"], &[("30", 0..8)]);
    sync(&fleet, &[&van, &other]);
    keep(&main, "7*", "\"30\"");
    fleet.sync(&other);
    keep(&home(&other), "20", "");
    assert_eq!(open(&home(&other)), ["20*"]);
}

#[test]
fn reverting_the_join_of_a_reverted_piece_does_not_show_that_piece() {
    let fleet = fleet_with("7");
    let main = home(&fleet.depot);
    main.put("8", parcel("8", &(8..16))).unwrap();
    main.commit("").unwrap();
    supersede(&main, &["7"], &[("7", 0..4), ("20", 4..8)]);
    let split = main.commit("").unwrap().unwrap();
    let van = fleet.van("van-1");
    supersede(&home(&van), &["20", "8"], &[("8", 4..16)]);
    let join = home(&van).commit("").unwrap().unwrap();
    main.revert(&split.short()).unwrap();
    fleet.sync(&van);
    home(&van).revert(&join.short()).unwrap();
    assert_eq!(map(&home(&van)), "7=0..8 8=8..16");
}

#[test]
fn a_limited_crew_splits_a_lot_whose_parent_it_may_not_know() {
    for is_reverted in [false, true] {
        let fleet = fleet_with("secret");
        let main = home(&fleet.depot);
        main.commit("").unwrap();
        supersede(&main, &["secret"], &[("n1", 0..8)]);
        let renumbering = main.commit("").unwrap().unwrap();
        let tablet = limited_to(&fleet, "tablet", &KeyRange::prefix(b"n").into());
        supersede(&home(&tablet), &["n1"], &[("n2", 0..3), ("n3", 3..8)]);
        is_reverted.then(|| main.revert(&renumbering.short()).unwrap());
        fleet.sync(&tablet);
        assert!(!format!("{:?}", states(&main_of(&tablet))).contains("secret"));
        match is_reverted {
            true => keep(&main, "n1*", "\"n2\""),
            false => assert!(main.revert(&renumbering.short()).is_err()),
        }
        assert_eq!(map(&main), "n2=0..3 n3=3..8");
        assert_eq!(main.snapshot().unwrap().land().unwrap(), Default::default());
    }
}

#[test]
fn the_deletion_of_one_of_two_equal_pieces_does_not_pass_for_their_parents() {
    let fleet = fleet_with("7");
    let (main, [van, other]) = (home(&fleet.depot), ["van-1", "van-2"].map(|name| fleet.van(name)));
    supersede(&home(&van), &["7"], &[("20", 0..4), ("7", 4..8)]);
    home(&van).delete("7").unwrap();
    supersede(&main, &["7"], &[("30", 0..4), ("7", 4..8)]);
    sync(&fleet, &[&van, &other]);
    let refusal = resolve(&home(&other), "7", 0).unwrap_err().to_string();
    assert!(refusal.contains("resolve it on a depot"), "{refusal}");
}

#[test]
fn reverting_the_deletion_of_a_reverted_piece_does_not_show_that_piece() {
    let fleet = fleet_with("7");
    let main = home(&fleet.depot);
    main.commit("").unwrap();
    supersede(&main, &["7"], &[("70", 0..8)]);
    let renumbering = main.commit("").unwrap().unwrap();
    let van = fleet.van("van-1");
    home(&van).delete("70").unwrap();
    let deletion = home(&van).commit("").unwrap().unwrap();
    main.revert(&renumbering.short()).unwrap();
    fleet.sync(&van);
    home(&van).revert(&deletion.short()).unwrap();
    assert_eq!(map(&home(&van)), "7=0..8");
}

#[test]
fn reverting_a_split_or_the_deletion_that_it_met_does_not_show_the_parent() {
    for (reverter, due) in [(0, ""), (1, "20=0..4 21=4..8")] {
        let fleet = fleet_with("7");
        let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
        supersede(&home(&vans[0]), &["7"], &[("20", 0..4), ("21", 4..8)]);
        home(&vans[1]).delete("7").unwrap();
        let commits = vans.each_ref().map(|van| home(van).commit("").unwrap().unwrap());
        sync(&fleet, &[&vans[0], &vans[1], &vans[0]]);
        let van = &vans[reverter];
        home(van).revert(&commits[reverter].short()).unwrap();
        assert_eq!(map(&home(van)), due);
        fleet.sync(van);
        assert_eq!(map(&home(van)), due);
    }
}

#[test]
fn the_deletion_of_a_piece_that_two_crews_made_alike_does_not_pass_for_its_parents() {
    for syncs_between in [false, true] {
        let fleet = fleet_with("7");
        let [van, twin, other] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
        [&van, &twin].iter().for_each(|it| supersede(&home(it), &["7"], &[("20", 0..4), ("7", 4..8)]));
        home(&van).commit("").unwrap();
        syncs_between.then(|| fleet.sync(&van));
        home(&van).delete("7").unwrap();
        sync(&fleet, &[&van, &twin, &other]);
        let refusal = resolve(&home(&other), "7", 0).unwrap_err().to_string();
        assert!(refusal.contains("resolve it on a depot"), "{refusal}");
        keep(&home(&fleet.depot), "7", "");
        assert_eq!(map(&home(&fleet.depot)), "20=0..4");
    }
}

#[test]
fn a_limited_crew_reverts_its_split_of_a_lot_whose_parent_it_may_not_know() {
    let fleet = fleet_with("secret");
    supersede(&home(&fleet.depot), &["secret"], &[("n1", 0..8)]);
    let tablet = limited_to(&fleet, "tablet", &KeyRange::prefix(b"n").into());
    supersede(&home(&tablet), &["n1"], &[("n2", 0..3), ("n3", 3..8)]);
    let split = home(&tablet).commit("").unwrap().unwrap();
    fleet.sync(&tablet);
    home(&tablet).revert(&split.short()).unwrap();
    fleet.sync(&tablet);
    assert_eq!(map(&home(&fleet.depot)), "n1=0..8");
}
