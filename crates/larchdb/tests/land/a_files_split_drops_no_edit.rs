//! A file shows only how its rows ended. When its split or join loses, no lot, sale or deletion goes along unasked.
#![allow(clippy::unwrap_used)]

use larchdb::files::Extent;
use larchdb::{Choice, KeyRange};

use super::wrong_land_is_always_a_conflict::{keep, map, open, road, sell, supersede};
use crate::files::a_working_copy_saves_just_its_edits::Work;
use crate::support::*;

#[test]
fn a_piece_that_was_sold_in_the_file_is_a_conflict_once_its_split_loses() {
    for is_sold in [true, false] {
        let (_dir, depot, main, other) = road();
        let work = Work::of(&depot, &Extent::default());
        work.divide(&["7"], &[("20", 0..4), ("21", 4..8)]);
        is_sold.then(|| work.set("21", "owner", "Wen"));
        work.checkin();
        supersede(&other, &["7"], &[("30", 0..1), ("31", 1..8)]);
        main.merge("other").unwrap();
        keep(&main, "7*", "\"30\"");
        depot.integrate().unwrap();
        assert_eq!(open(&main), Vec::from_iter(is_sold.then_some("21")));
    }
}

#[test]
fn a_lot_that_was_deleted_for_its_number_comes_back_only_as_a_side() {
    let (_dir, depot, main, other) = road();
    Work::of(&depot, &Extent::default()).erase("9").set("7", "lot", "9").checkin();
    supersede(&other, &["7"], &[("30", 0..1), ("31", 1..8)]);
    main.merge("other").unwrap();
    keep(&main, "7*", "\"30\"");
    depot.integrate().unwrap();
    assert_eq!(open(&main), ["9"]);
    keep(&main, "9", "");
    assert_eq!(map(&main), "30=0..1 31=1..8 8=8..16");
}

#[test]
fn a_piece_does_not_rest_on_a_change_that_disputes_its_number() {
    let (_dir, depot, main, other) = road();
    let work = Work::of(&depot, &Extent::default());
    supersede(&main, &["7", "8"], &[("20", 0..8), ("7", 8..16)]);
    supersede(&other, &["9"], &[("20", 16..24)]);
    main.merge("other").unwrap();
    work.set("7", "lot", "20").checkin();
    let sides = states(&main.snapshot().unwrap()).remove(&b"7\x01lineage"[..]).unwrap();
    assert!(
        sides.len() == 2 && sides.iter().flatten().all(|it| !String::from_utf8_lossy(it).contains("follows"))
    );
}

#[test]
fn a_split_of_a_deleted_lot_shows_that_deletion() {
    let (_dir, depot, main, _) = road();
    let work = Work::of(&depot, &Extent::default());
    main.delete("7").unwrap();
    work.divide(&["7"], &[("20", 0..4), ("21", 4..8)]).checkin();
    depot.integrate().unwrap();
    let conflict = main.snapshot().unwrap().conflicts(KeyRange::ALL).next().unwrap().unwrap();
    let words = conflict.sides[1].in_words(&conflict.key).unwrap();
    assert_eq!(words, "7 was split into 20 and 21, although somebody has deleted 7");
    let (_, _, notes) = main.resolve_and_tell(&KeyRange::ALL.into(), &Choice::Side(1)).unwrap();
    assert_eq!(notes, ["this also drops the deletion of 7"]);
}

#[test]
fn a_split_that_met_a_sale_still_conflicts_with_a_later_deletion() {
    let (_dir, depot, main, _) = road();
    let work = Work::of(&depot, &Extent::default());
    sell(&main, "7", "Wen");
    main.commit("").unwrap();
    let other = depot.create_branch("deleting", "main").unwrap();
    other.delete("7").unwrap();
    work.divide(&["7"], &[("20", 0..4), ("21", 4..8)]).checkin();
    main.merge("deleting").unwrap();
    depot.integrate().unwrap();
    assert_eq!(open(&main), ["7"]);
}

#[test]
fn a_deletion_of_a_disputed_piece_does_not_pass_for_the_rival_change() {
    let (_dir, depot, main, other) = road();
    supersede(&other, &["7"], &[("70", 0..8)]);
    let work = Work::of(&depot, &Extent::default());
    work.divide(&["7"], &[("20", 0..4), ("7", 4..8)]).checkin();
    main.merge("other").unwrap();
    let refusal = work.erase("7").try_checkin(Default::default()).err().unwrap().to_string();
    assert!(refusal.contains("resolve that first"), "{refusal}");
}
