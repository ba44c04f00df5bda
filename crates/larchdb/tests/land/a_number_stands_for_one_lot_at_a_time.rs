//! Surveyors use numbers again. No revert, undo or choice may take one lot for another that has had its number.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::files::Extent;
use larchdb::{Branch, Bytes, Choice, ConflictFilter, Edit, KeyRange, LINEAGE_SUFFIX, Land, Replica};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::wrong_land_is_always_a_conflict::{
    Pieces, is_whole, keep, map, open, parcel, resolve, road, sell, settle_blindly, supersede,
};
use crate::files::a_working_copy_saves_just_its_edits::Work;
use crate::support::*;

const FIRST: &str = "7=0..8 8=8..16 9=16..24";
const HALVES: &Pieces = &[("20", 0..4), ("21", 4..8)];
const SHIFT: &Pieces = &[("8", 0..8), ("80", 8..16)];

fn commit(branch: &Branch) -> String {
    branch.commit("").unwrap().unwrap().short()
}

fn merge(depot: &Replica, branch: &Branch) {
    home(depot).merge(branch.name()).unwrap();
    depot.integrate().unwrap();
}

fn record(branch: &Branch, key: &str) -> String {
    text(&branch.snapshot().unwrap(), key).unwrap()
}

/// Plays `story` with whole values, and then by field.
fn both_ways(story: impl Fn(&Replica, &Branch, &Branch)) {
    for by_field in [false, true] {
        let (_dir, depot, main, other) = road();
        depot.set_merges_fields(by_field).unwrap();
        story(&depot, &main, &other);
    }
}

#[test]
fn a_parent_comes_back_though_a_reverted_split_had_its_number() {
    for is_undone in [false, true] {
        both_ways(|depot, main, other| {
            supersede(main, &["9"], &[("20", 16..20), ("21", 20..24)]);
            main.revert(&commit(main)).unwrap();
            supersede(main, &["7"], HALVES);
            depot.integrate().unwrap();
            other.merge("main").unwrap();
            supersede(other, &["20"], &[("22", 0..2), ("23", 2..4)]);
            let slip = commit(other);
            if is_undone { other.undo() } else { other.revert(&slip) }.unwrap();
            merge(depot, other);
            assert_eq!(map(main), "20=0..4 21=4..8 8=8..16 9=16..24");
        });
    }
}

#[test]
fn a_revert_is_refused_if_a_later_change_has_used_the_freed_number() {
    both_ways(|_, main, _| {
        supersede(main, &["7"], HALVES);
        let split = commit(main);
        supersede(main, &["9"], &[("9", 16..20), ("7", 20..24)]);
        let later = commit(main);
        assert!(main.revert(&split).unwrap_err().to_string().contains("revert the later change first"));
        for commit in [later, split] {
            main.revert(&commit).unwrap();
        }
        assert_eq!((&map(main)[..], main.snapshot().unwrap().land().unwrap()), (FIRST, Land::default()));
    });
}

#[test]
fn a_new_lot_under_the_freed_number_conflicts_with_the_parent_that_comes_back() {
    both_ways(|_, main, _| {
        supersede(main, &["7"], &[("70", 0..8)]);
        let renumbering = commit(main);
        commit_edit(main, Edit::put("7", parcel("7", &(30..34))));
        main.revert(&renumbering).unwrap();
        assert_eq!(open(main), ["7"]);
        keep(main, "7", "[30,0]");
        keep(main, "7*", "\"changes\":[{");
        assert_eq!(map(main), "70=0..8 8=8..16 9=16..24 7=30..34");
    });
}

#[test]
fn a_deleted_child_conflicts_with_the_revert_of_its_change() {
    let swap: &Pieces = &[("8", 0..8), ("7", 8..16)];
    for (old, new, child) in [(&["7", "8"][..], swap, "7"), (&["7"], HALVES, "20")] {
        for has_heard in [false, true] {
            both_ways(|depot, main, other| {
                supersede(main, old, new);
                let change = commit(main);
                other.merge("main").unwrap();
                other.delete(child).unwrap();
                has_heard.then(|| merge(depot, other));
                main.revert(&change).unwrap();
                merge(depot, other);
                assert_eq!(open(main), [child]);
            });
        }
    }
}

#[test]
fn a_revert_gives_back_the_conflict_that_was_there() {
    both_ways(|depot, main, other| {
        sell(main, "7", "Wen");
        commit(main);
        supersede(main, &["7", "8"], &[("30", 0..16)]);
        let join = commit(main);
        supersede(other, &["7"], HALVES);
        merge(depot, other);
        main.revert(&join).unwrap();
        assert_eq!(open(main), ["7"]);
        assert!(record(main, "7").contains("Wen"));
    });
}

#[test]
fn a_deletion_does_not_pass_to_the_lot_that_takes_its_number() {
    both_ways(|depot, main, other| {
        main.delete("8").unwrap();
        supersede(other, &["7", "8"], SHIFT);
        merge(depot, other);
        keep(main, "8", "");
        keep(main, "8*", "\"80\"");
        keep(main, "8", "[0,0]");
        assert_eq!(map(main), "8=0..8 80=8..16 9=16..24");
    });
}

#[test]
fn two_deletions_under_one_number_conflict_if_they_are_of_different_lots() {
    both_ways(|depot, main, other| {
        supersede(main, &["7", "8"], SHIFT);
        depot.integrate().unwrap();
        commit_edit(main, Edit::delete("8"));
        other.delete("8").unwrap();
        merge(depot, other);
        assert_eq!(open(main), ["8"]);
    });
}

#[test]
fn keeping_a_deletion_beside_a_sale_puts_the_renumbering_in_question() {
    both_ways(|depot, main, other| {
        let third = depot.create_branch("third", "main").unwrap();
        main.delete("7").unwrap();
        supersede(other, &["7"], &[("70", 0..8)]);
        sell(&third, "7", "Wen");
        [other, &third].into_iter().for_each(|crew| merge(depot, crew));
        keep(main, "7", "");
        keep(main, "7*", "");
        assert_eq!(map(main), "8=8..16 9=16..24");
    });
}

#[test]
fn resolving_names_the_later_changes_that_go() {
    both_ways(|depot, main, other| {
        supersede(main, &["7"], HALVES);
        supersede(main, &["21"], &[("22", 4..6), ("23", 6..8)]);
        supersede(other, &["7"], &[("30", 0..1), ("31", 1..8)]);
        merge(depot, other);
        let sides = states(&main.snapshot().unwrap()).remove(&b"7\x01lineage"[..]).unwrap();
        let side =
            sides.iter().position(|it| String::from_utf8_lossy(it.as_ref().unwrap()).contains("\"31\":"));
        let notes = main.resolve_and_tell(&KeyRange::ALL.into(), &Choice::Side(side.unwrap())).unwrap().2;
        assert_eq!(notes, ["this also drops the change by which 21 was split into 22 and 23"]);
    });
}

#[test]
fn no_field_passes_from_one_lot_to_another() {
    let redraw = |main: &Branch| {
        commit_edit(main, Edit::delete("8"));
        main.put("8", parcel("8", &(30..34))).unwrap();
    };
    let moves: [&dyn Fn(&Branch); 2] = [&|main| supersede(main, &["7", "8"], SHIFT), &redraw];
    for take_the_number in moves {
        both_ways(|depot, main, other| {
            take_the_number(main);
            sell(other, "8", "Wen");
            merge(depot, other);
            let sides = states(&main.snapshot().unwrap()).remove(&b"8"[..]).unwrap();
            let sold = Some(parcel("8", &(8..16)).replace("Ines", "Wen").into());
            let side = sides.iter().position(|it| *it == sold).unwrap();
            let owners = ConflictFilter { field: Some("owner".into()), ..ConflictFilter::default() };
            assert_eq!(main.resolve_matching(&owners, &Choice::Side(side)).unwrap().0, 0);
        });
    }
}

#[test]
fn nor_does_one_pass_to_a_lot_that_a_van_has_redrawn_within_a_commit() {
    let fleet = Fleet::with_keys(0);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put("8", parcel("8", &(8..16))).unwrap();
    let [surveyor, seller] = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&surveyor).delete("8").unwrap();
    home(&surveyor).put("8", parcel("8", &(30..34))).unwrap();
    sell(&home(&seller), "8", "Wen");
    [surveyor, seller].iter().for_each(|van| _ = fleet.sync(van));
    let whole = [parcel("8", &(30..34)), parcel("8", &(8..16)).replace("Ines", "Wen")];
    assert_eq!(states(&main_of(&fleet.depot))[&b"8"[..]], whole.map(|it| Some(it.into())));
}

#[test]
fn reverting_a_sale_leaves_the_lot_that_has_its_number_now() {
    both_ways(|_, main, _| {
        sell(main, "8", "Wen");
        let sale = commit(main);
        sell(main, "7", "Wen");
        let sold = |key, metres| (key, parcel(key, &metres).replace("Ines", "Wen"));
        main.supersede(["7", "8"], [sold("8", 0..8), sold("80", 8..16)]).unwrap();
        main.revert(&sale).unwrap();
        assert_eq!(record(main, "8"), sold("8", 0..8).1);
    });
}

#[test]
fn a_reverted_sale_stays_away_when_a_rival_loses() {
    both_ways(|depot, main, other| {
        sell(main, "8", "Typo");
        supersede(main, &["8"], &[("80", 8..16)]);
        main.revert(&commit(main)).unwrap();
        supersede(other, &["7", "8"], &[("8", 0..8), ("7", 8..16)]);
        merge(depot, other);
        keep(main, "8*", "reverted");
        assert_eq!((&map(main)[..], record(main, "8")), (FIRST, parcel("8", &(8..16))));
    });
}

#[test]
fn a_sale_of_the_whole_lot_does_not_stay_beside_its_piece() {
    let (_dir, depot, main, other) = road();
    commit_edit(&main, Edit::put("farm", "Ana: 10 ha"));
    other.merge("main").unwrap();
    main.supersede(["farm"], [("farm", "Ana: 4 ha"), ("plot", "Ana: 6 ha")]).unwrap();
    other.put("farm", "Ben: 10 ha").unwrap();
    merge(&depot, &other);
    keep(&main, "farm", "Ben");
    keep(&main, "farm*", "plot");
    assert_eq!(open(&main), ["farm"]);
}

#[test]
fn an_undo_brings_back_no_lot_that_once_had_the_number() {
    both_ways(|depot, main, other| {
        supersede(main, &["7", "8"], &[("8", 0..8), ("7", 8..16)]);
        commit_edit(main, Edit::delete("7"));
        depot.integrate().unwrap();
        other.merge("main").unwrap();
        supersede(other, &["9"], &[("7", 16..24)]);
        commit(other);
        other.undo().unwrap();
        assert_eq!(map(other), "8=0..8 9=16..24");
    });
}

#[test]
fn a_good_lot_is_no_leftover_after_a_revert() {
    both_ways(|_, main, _| {
        supersede(main, &["7"], HALVES);
        commit(main);
        supersede(main, &["20", "21"], &[("7", 0..8)]);
        assert_eq!(main.revert(&commit(main)).unwrap().land().unwrap(), Land::default());
        assert_eq!(main.put("7", parcel("7", &(30..34))).unwrap().land().unwrap(), Land::default());
    });
}

#[test]
fn two_lots_that_want_one_number_both_survive() {
    for seed in 0..8 {
        both_ways(|depot, main, other| {
            supersede(main, &["7"], &[("20", 0..8)]);
            supersede(other, &["8"], &[("20", 8..16)]);
            merge(depot, other);
            let choices = settle_blindly(depot, &mut ChaCha8Rng::seed_from_u64(seed));
            assert!(is_whole(main), "{choices}");
        });
    }
}

#[test]
fn reverting_one_side_brings_back_no_side_that_was_replaced() {
    both_ways(|depot, main, other| {
        let [settler, late] = ["settler", "late"].map(|name| depot.create_branch(name, "main").unwrap());
        let outlines = [0..9, 0..3, 0..4, 0..5, 0..6].map(|metres| parcel("7", &metres));
        commit_edit(main, Edit::put("7", outlines[0].clone()));
        let reverted = commit_edit(other, Edit::put("7", outlines[1].clone()));
        merge(depot, other);
        settler.merge("main").unwrap();
        settler.resolving().put("7", &outlines[2]).unwrap();
        commit(&settler);
        settler.put("7", &outlines[3]).unwrap();
        main.revert(&reverted.short()).unwrap();
        merge(depot, &settler);
        let sides = || states(&main.snapshot().unwrap()).remove(&b"7"[..]).unwrap();
        assert_eq!(sides(), [Some(outlines[3].clone().into())]);
        late.put("7", &outlines[4]).unwrap();
        merge(depot, &late);
        assert_eq!(sides(), [3, 4].map(|at| Some(outlines[at].clone().into())));
    });
}

#[test]
fn a_reverted_split_is_picked_with_no_conflict_unless_its_lot_has_moved_on() {
    both_ways(|depot, main, _| {
        supersede(main, &["7"], HALVES);
        let split = commit(main);
        main.revert(&split).unwrap();
        main.delete("7").unwrap();
        assert!(main.cherry_pick(&split).unwrap_err().to_string().contains("may be other land"));
        main.undo().unwrap();
        main.cherry_pick(&split).unwrap();
        depot.integrate().unwrap();
        assert_eq!(map(main), "20=0..4 21=4..8 8=8..16 9=16..24");
        assert_eq!(main.snapshot().unwrap().land().unwrap(), Land::default());
    });
}

#[test]
fn an_undone_split_conflicts_with_nobody() {
    both_ways(|depot, main, other| {
        supersede(other, &["7"], HALVES);
        commit(other);
        other.undo().unwrap();
        supersede(main, &["7"], &[("20", 0..1), ("21", 1..8)]);
        merge(depot, other);
        assert_eq!(map(main), "20=0..1 21=1..8 8=8..16 9=16..24");
    });
}

#[test]
fn a_second_resolve_that_fits_no_side_lists_the_sides_of_the_lineage() {
    let scratch = crate::cli_support::Scratch::with_depot();
    scratch.write("halves.csv", "lot,area\n7E,2\n7W,3\n");
    for line in ["put 7 orchard", "branch other main", "-b other put 7 meadow"] {
        scratch.ok(line);
    }
    for line in ["supersede 7 --with halves.csv --key lot", "merge other", "resolve 7 --side 2"] {
        scratch.ok(line);
    }
    scratch.fails(4, "resolve 7 --author nobody", "7 was split into 7E and 7W");
}

#[test]
fn keeping_a_files_late_edit_puts_the_change_in_question() {
    for deletes in [false, true] {
        both_ways(|depot, main, _| {
            sell(main, "7", "Typo");
            let (typo, work) = (commit(main), Work::of(depot, &Extent::default()));
            main.revert(&typo).unwrap();
            supersede(main, &["7"], if deletes { HALVES } else { &[("7", 0..4), ("21", 4..8)] });
            if deletes { work.erase("7") } else { work.set("7", "owner", "Wen") }.checkin();
            depot.integrate().unwrap();
            assert_eq!(open(main), ["7"]);
            keep(main, "7", if deletes { "" } else { "Wen" });
            keep(main, "7*", "");
            assert_eq!(map(main), if deletes { "8=8..16 9=16..24" } else { FIRST });
        });
    }
}

#[test]
fn a_parent_comes_back_without_the_sale_that_was_reverted_with_its_split() {
    both_ways(|_, main, _| {
        sell(main, "7", "Typo");
        supersede(main, &["7"], &[("7", 0..4), ("21", 4..8)]);
        let slip = commit(main);
        sell(main, "7", "Wen");
        main.revert(&slip).unwrap();
        keep(main, "7", "Wen");
        keep(main, "7*", "reverted");
        keep(main, "7", "[8,0]");
        assert_eq!((&map(main)[..], record(main, "7")), (FIRST, parcel("7", &(0..8))));
    });
}

#[test]
fn the_first_of_two_reverted_splits_can_stand_again() {
    both_ways(|_, main, _| {
        supersede(main, &["7"], HALVES);
        supersede(main, &["21"], &[("21", 4..6), ("22", 6..8)]);
        let slip = commit(main);
        sell(main, "20", "Wen");
        main.revert(&slip).unwrap();
        keep(main, "20", "Wen");
        keep(main, "20*", "origins");
        assert_eq!(map(main), "20=0..4 21=4..8 8=8..16 9=16..24");
    });
}

#[test]
fn a_van_takes_no_deletion_for_a_split() {
    for (key, is_refused) in [("20", false), ("7", true)] {
        let fleet = Fleet::with_keys(0);
        let main = home(&fleet.depot);
        main.put("7", parcel("7", &(0..8))).unwrap();
        supersede(&main, &["7"], HALVES);
        main.put("7", parcel("7", &(30..34))).unwrap();
        let [seller, deleter] = ["van-1", "van-2"].map(|name| fleet.van(name));
        sell(&home(&seller), key, "Wen");
        home(&deleter).delete(key).unwrap();
        [&seller, &deleter].into_iter().for_each(|van| _ = fleet.sync(van));
        let resolved = home(&deleter).resolve(KeyRange::ALL, &Choice::Side(is_refused.into()));
        assert_eq!((resolved.is_err(), open(&home(&deleter)).len()), (is_refused, is_refused.into()));
    }
}

#[test]
fn a_sale_on_a_reverted_outline_conflicts_with_the_old_one() {
    both_ways(|depot, main, other| {
        let reshaping = commit_edit(main, Edit::put("7", parcel("7", &(1..8))));
        depot.integrate().unwrap();
        other.merge("main").unwrap();
        sell(other, "7", "Wen");
        main.revert(&reshaping.short()).unwrap();
        merge(depot, other);
        assert_eq!(open(main), ["7"]);
    });
}

#[test]
fn a_van_leaves_work_on_a_vanished_split_to_a_depot() {
    let fleet = Fleet::with_keys(0);
    let main = home(&fleet.depot);
    commit_edit(&main, Edit::put("7", parcel("7", &(0..8))));
    supersede(&main, &["7"], HALVES);
    let (split, van) = (commit(&main), fleet.van("van-1"));
    sell(&home(&van), "20", "Wen");
    let note = main.revert(&split).unwrap().log().unwrap().next().unwrap().unwrap().id;
    main.revert(&note.short()).unwrap();
    fleet.sync(&van);
    let refusal = home(&van).resolve(KeyRange::ALL, &Choice::Provisional).unwrap_err();
    assert!(refusal.to_string().contains("resolve it on a depot"), "{refusal}");
}

#[test]
fn a_split_whose_revert_was_cancelled_can_stand_or_fall() {
    for (side, expected) in [("reverted", "7=0..8"), ("\"changes\":[{", "20=0..4 21=4..8")] {
        let fleet = Fleet::with_keys(0);
        let main = home(&fleet.depot);
        main.put("7", parcel("7", &(0..8))).unwrap();
        let van = fleet.van("van-1");
        supersede(&home(&van), &["7"], HALVES);
        let log = home(&van).revert(&commit(&home(&van))).unwrap();
        let revert = log.log().unwrap().nth(1).unwrap().unwrap().id;
        fleet.sync(&van);
        main.revert(&revert.short()).unwrap();
        keep(&main, "7*", side);
        assert_eq!(map(&main), expected);
    }
}

#[test]
fn a_split_that_has_lost_is_not_reverted() {
    both_ways(|depot, main, other| {
        supersede(other, &["7"], HALVES);
        commit(other);
        supersede(other, &["21"], &[("22", 4..6), ("23", 6..8)]);
        let loser = commit(other);
        supersede(main, &["7"], &[("30", 0..1), ("31", 1..8)]);
        merge(depot, other);
        keep(main, "7*", "\"31\":");
        assert!(main.revert(&loser).unwrap_err().to_string().contains("no longer as it left it"));
    });
}

#[test]
fn nor_does_it_keep_the_rest_of_its_commit_from_being_reverted() {
    both_ways(|depot, main, other| {
        supersede(other, &["7"], HALVES);
        sell(other, "9", "Thief");
        let day = commit(other);
        supersede(main, &["7"], &[("30", 0..1), ("31", 1..8)]);
        merge(depot, other);
        keep(main, "7*", "\"31\":");
        main.revert(&day).unwrap();
        depot.integrate().unwrap();
        assert_eq!(
            (&map(main)[..], record(main, "9")),
            ("30=0..1 31=1..8 8=8..16 9=16..24", parcel("9", &(16..24)))
        );
    });
}

#[test]
fn an_equal_split_does_not_hide_the_deletion_of_a_piece() {
    for is_alone in [false, true] {
        both_ways(|depot, main, other| {
            [main, other].into_iter().for_each(|branch| supersede(branch, &["7"], HALVES));
            if is_alone { other.resolving().delete("20") } else { other.delete("20") }.unwrap();
            merge(depot, other);
            assert_eq!(open(main), ["20"]);
        });
    }
}

#[test]
fn reverting_one_of_two_equal_changes_leaves_the_other_on_record() {
    both_ways(|depot, main, other| {
        supersede(main, &["7"], &[("70", 0..8)]);
        commit(main);
        supersede(main, &["70"], &[("7", 0..4), ("70", 4..8)]);
        main.revert(&commit(main)).unwrap();
        supersede(other, &["7"], &[("70", 0..8)]);
        let twin = commit(other);
        merge(depot, other);
        main.revert(&twin).unwrap();
        depot.integrate().unwrap();
        assert_eq!(map(main), "70=0..8 8=8..16 9=16..24");
        assert_eq!(main.snapshot().unwrap().land().unwrap(), Default::default());
    });
}

#[test]
fn a_deletion_that_a_new_lot_hides_conflicts_with_a_split() {
    for (west, is_deletion_kept) in ["7", "20"].into_iter().cartesian_product([false, true]) {
        both_ways(|depot, main, other| {
            supersede(main, &["7"], &[(west, 0..4), ("21", 4..8)]);
            other.delete("7").unwrap();
            commit(other);
            other.put("7", parcel("7", &(30..34))).unwrap();
            merge(depot, other);
            keep(main, "7", if west == "7" { "[4,0]" } else { "" });
            answer_whether_split(main, "7", !is_deletion_kept);
            let pieces = if is_deletion_kept { String::new() } else { format!("{west}=0..4 21=4..8 ") };
            assert_eq!(map(main), format!("{pieces}8=8..16 9=16..24"));
        });
    }
}

#[test]
fn a_deletion_that_a_new_lot_hides_conflicts_with_the_revert_of_a_split() {
    for (west, is_deletion_kept) in ["7", "20"].into_iter().cartesian_product([false, true]) {
        both_ways(|depot, main, _| {
            supersede(main, &["7"], &[(west, 0..4), ("21", 4..8)]);
            let split = commit(main);
            main.delete(west).unwrap();
            commit(main);
            main.put(west, parcel(west, &(30..34))).unwrap();
            main.revert(&split).unwrap();
            depot.integrate().unwrap();
            keep(main, west, if west == "7" { "[8,0]" } else { "" });
            answer_whether_split(main, west, is_deletion_kept);
            let left = if is_deletion_kept { "21=4..8" } else { "7=0..8" };
            assert_eq!(map(main), format!("{left} 8=8..16 9=16..24"));
        });
    }
}

/// Settles the lot's lineage, which has the split as one of two sides. Then keeps any deletion that is left in question.
fn answer_whether_split(main: &Branch, lot: &str, is_split: bool) {
    let lineage = format!("{lot}*");
    assert_eq!(open(main), [&*lineage]);
    let sides = &states(&main.snapshot().unwrap())[format!("{lot}{LINEAGE_SUFFIX}").as_bytes()];
    let has_the_split = |side: &Option<Bytes>| {
        let text = String::from_utf8_lossy(side.as_deref().unwrap_or_default());
        text.contains(r#""changes":[{"#) || text.contains("origins")
    };
    resolve(main, &lineage, sides.iter().position(|side| has_the_split(side) == is_split).unwrap()).unwrap();
    if !open(main).is_empty() {
        keep(main, lot, "");
    }
}

#[test]
fn a_late_deletion_does_not_pass_for_the_choice_of_a_renumbering() {
    both_ways(|depot, main, other| {
        sell(main, "7", "Wen");
        depot.integrate().unwrap();
        let deleting = depot.create_branch("deleting", "main").unwrap();
        deleting.delete("7").unwrap();
        supersede(other, &["7"], &[("70", 0..8)]);
        merge(depot, other);
        keep(main, "7", "");
        depot.integrate().unwrap();
        merge(depot, &deleting);
        assert_eq!(open(main), ["7"]);
    });
}

#[test]
fn a_split_and_the_deletion_of_its_piece_are_one_commit_and_are_reverted_together() {
    for has_an_equal in [false, true] {
        both_ways(|depot, main, other| {
            has_an_equal.then(|| supersede(main, &["7"], HALVES));
            sell(other, "9", "Thief");
            supersede(other, &["7"], HALVES);
            other.delete("20").unwrap();
            let day = commit(other);
            merge(depot, other);
            main.revert(&day).unwrap();
            let left = if has_an_equal { "20=0..4 21=4..8 8=8..16 9=16..24" } else { FIRST };
            assert_eq!((&map(main)[..], record(main, "9")), (left, parcel("9", &(16..24))));
        });
    }
}
