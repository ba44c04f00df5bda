//! Parcels are strips of one road. Whatever crews split, join and edit, each metre lies in one parcel, or a conflict is open.
#![allow(clippy::unwrap_used)]

use std::ops::Range;

use itertools::Itertools;
use larchdb::files::{self, Extent};
use larchdb::{Branch, Bytes, Choice, Edit, KeyRange, LINEAGE_SUFFIX, PolicyChange, Replica};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::devices::a_device_holds_only_its_ranges::device;
use crate::files::a_working_copy_saves_just_its_edits::{Work, copy, depot_with};
use crate::review::a_decision_takes_back_just_what_was_meant::reject_saves;
use crate::support::*;

pub type Pieces<'a> = [(&'a str, Range<u64>)];

pub fn parcel(lot: &str, metres: &Range<u64>) -> String {
    let geometry = json!({"coordinates": [[metres.start, 0], [metres.end, 0]], "type": "LineString"});
    json!({"geometry": geometry, "properties": {"lot": lot, "owner": "Ines", "use": "wood"}, "type": "Feature"}).to_string()
}

fn metres_of(value: &[u8]) -> Range<u64> {
    let feature: Value = serde_json::from_slice(value).unwrap();
    let end = |at: usize| feature["geometry"]["coordinates"][at][0].as_f64().unwrap() as u64;
    end(0)..end(1)
}

fn outline(metres: &Range<u64>) -> String {
    let numbers = [metres.start, 0, metres.end, 0].map(|number| hex::encode((number as f64).to_le_bytes()));
    format!("x'47500001e6100000010200000002000000{}'", numbers.concat())
}

/// Each key that is not of lineage, with its sides.
fn parcels(branch: &Branch) -> Vec<(String, Vec<Option<Bytes>>)> {
    let all = states(&branch.snapshot().unwrap()).into_iter();
    let all = all.map(|(key, sides)| (String::from_utf8(key.into()).unwrap(), sides));
    all.filter(|(key, _)| !key.ends_with(LINEAGE_SUFFIX)).collect()
}

pub fn strips(branch: &Branch) -> Vec<(String, Range<u64>)> {
    let shown = parcels(branch)
        .into_iter()
        .map(|(key, sides)| (key, metres_of(sides.last().unwrap().as_ref().unwrap())));
    shown.sorted_by_key(|(_, metres)| metres.start).collect()
}

pub fn map(branch: &Branch) -> String {
    assert_eq!(open(branch), [""; 0]);
    strips(branch).iter().map(|(key, metres)| format!("{key}={metres:?}")).join(" ")
}

/// The keys in conflict. A star stands for the ending of lineage.
pub fn open(branch: &Branch) -> Vec<String> {
    let all = states(&branch.snapshot().unwrap()).into_iter().filter(|(_, sides)| sides.len() > 1);
    all.map(|(key, _)| String::from_utf8_lossy(&key).replace(LINEAGE_SUFFIX, "*")).collect()
}

pub fn resolve(branch: &Branch, key: &str, side: usize) -> larchdb::Result<()> {
    let key = key.replace('*', LINEAGE_SUFFIX);
    branch.resolve((&key[..]..=&key[..]).into(), &Choice::Side(side)).map(drop)
}

/// Keeps the side that has `text`, or with an empty one the deletion.
pub fn keep(branch: &Branch, key: &str, text: &str) {
    let sides = &states(&branch.snapshot().unwrap())[key.replace('*', LINEAGE_SUFFIX).as_bytes()];
    let has_it = |side: &Option<Bytes>| {
        side.as_ref().map_or(text.is_empty(), |it| String::from_utf8_lossy(it).contains(text))
    };
    resolve(branch, key, sides.iter().position(has_it).unwrap()).unwrap();
}

pub fn supersede(branch: &Branch, old: &[&str], new: &Pieces) {
    branch.supersede(old, new.iter().map(|(key, metres)| (key, parcel(key, metres)))).unwrap();
}

pub fn sell(branch: &Branch, key: &str, owner: &str) {
    let mut feature: Value = text(&branch.snapshot().unwrap(), key).unwrap().parse().unwrap();
    feature["properties"]["owner"] = owner.into();
    branch.put(key, feature.to_string()).unwrap();
}

impl Work {
    pub fn divide(&self, old: &[&str], new: &Pieces) -> &Work {
        for (key, metres) in new {
            (!old.contains(key)).then(|| self.draw(key));
            let (outline, parents) = (outline(metres), old.join(","));
            self.sql(&format!(
                "UPDATE work SET geom = {outline}, larch_parents = '{parents}' WHERE lot = '{key}'"
            ));
        }
        old.iter()
            .filter(|old| new.iter().all(|(key, _)| key != *old))
            .fold(self, |work, key| work.erase(key))
    }
}

/// With a branch that has not seen what `main` does next.
pub fn road() -> (tempfile::TempDir, Replica, Branch, Branch) {
    let lots = [("7", 0..8), ("8", 8..16), ("9", 16..24)];
    let (dir, depot) = depot_with(lots.map(|(key, metres)| (key.into(), parcel(key, &metres))));
    depot.integrate().unwrap();
    let (main, other) = (home(&depot), depot.create_branch("other", "main").unwrap());
    (dir, depot, main, other)
}

#[test]
fn keeping_an_edit_of_a_parent_puts_its_join_in_question() {
    for (joined, stands) in ["8", "10"].into_iter().cartesian_product([false, true]) {
        let (_dir, depot, main, other) = road();
        depot.set_merges_fields(false).unwrap();
        supersede(&other, &["8", "9"], &[(joined, 8..24)]);
        sell(&main, "8", "Wen");
        main.merge("other").unwrap();
        keep(&main, "8", "Wen");
        depot.integrate().unwrap();
        assert_eq!(open(&main), ["8*"]);
        if stands {
            keep(&main, "8*", "into");
            keep(&main, "8", if joined == "8" { "Ines" } else { "" });
            assert_eq!(map(&main), format!("7=0..8 {joined}=8..24"));
        } else {
            keep(&main, "8*", "");
            assert_eq!(map(&main), "7=0..8 8=8..16 9=16..24");
            assert!(text(&main.snapshot().unwrap(), "8").unwrap().contains("Wen"));
        }
    }
}

#[test]
fn an_edited_child_of_a_losing_join_is_a_conflict() {
    for joined in ["7", "10"] {
        let (_dir, depot, main, other) = road();
        supersede(&other, &["7", "8"], &[(joined, 0..16)]);
        sell(&other, joined, "Wen");
        supersede(&main, &["8", "9"], &[("11", 8..24)]);
        main.merge("other").unwrap();
        keep(&main, "8*", "\"11\"");
        depot.integrate().unwrap();
        assert_eq!(open(&main), [joined]);
        keep(&main, joined, if joined == "7" { "Ines" } else { "" });
        assert_eq!(map(&main), "7=0..8 11=8..24");
    }
}

#[test]
fn a_write_that_keeps_a_parent_puts_its_split_in_question() {
    let (_dir, _depot, main, other) = road();
    for crew in [&main, &other] {
        supersede(crew, &["7"], &[("7W", 0..4), ("7E", 4..8)]);
    }
    other.commit("").unwrap();
    supersede(&other, &["7E"], &[("7X", 4..6), ("7Y", 6..8)]);
    main.merge("other").unwrap();
    assert_eq!(open(&main), ["7E", "7E*"]);
    main.resolving().put("7E", parcel("7E", &(4..8))).unwrap();
    assert_eq!(open(&main), ["7E*"]);
}

#[test]
fn an_equal_split_conflicts_with_one_that_was_taken_further_in_its_commit() {
    for (is_checked_in, is_cut) in [false, true].into_iter().cartesian_product([false, true]) {
        let (_dir, depot, main, other) = road();
        for crew in [&main, &other] {
            supersede(crew, &["7"], &[("7W", 0..4), ("7E", 4..8)]);
        }
        let pieces = [("7X", 4..6), ("7Y", 6..8)];
        match is_checked_in {
            true => _ = Work::of(&depot, &Extent::default()).divide(&["7E"], &pieces).checkin(),
            false => supersede(&main, &["7E"], &pieces),
        }
        main.merge("other").unwrap();
        assert_eq!(open(&main), ["7E*"]);
        keep(&main, "7E*", if is_cut { "7X" } else { "\"changes\":[]" });
        depot.integrate().unwrap();
        let east = if is_cut { "7X=4..6 7Y=6..8" } else { "7E=4..8" };
        assert_eq!(map(&main), format!("7W=0..4 {east} 8=8..16 9=16..24"));
    }
}

#[test]
fn a_checked_in_split_conflicts_with_all_that_its_file_did_not_show() {
    let (_dir, depot, main, _) = road();
    supersede(&main, &["7"], &[("7", 0..7), ("7A", 7..8)]);
    let work = Work::of(&depot, &Extent::default());
    sell(&main, "7", "Wen");
    supersede(&main, &["7"], &[("7", 0..6), ("7B", 6..7)]);
    supersede(&main, &["7"], &[("7", 0..5), ("7C", 5..6)]);
    work.divide(&["7"], &[("7W", 0..3), ("7E", 3..7)]).checkin();
    keep(&main, "7*", "7W");
    assert_eq!(map(&main), "7W=0..3 7E=3..7 7A=7..8 8=8..16 9=16..24");
}

#[test]
fn a_checked_in_split_of_a_disputed_or_withdrawn_parcel_conflicts() {
    let (_dir, depot, main, other) = road();
    supersede(&main, &["8"], &[("8A", 8..10), ("8B", 10..16)]);
    let (split, work) = (main.commit("").unwrap().unwrap(), Work::of(&depot, &Extent::default()));
    supersede(&other, &["7"], &[("7A", 0..1), ("7B", 1..8)]);
    work.set("7", "use", "farm").checkin();
    main.merge("other").unwrap();
    main.revert(&split.short()).unwrap();
    work.divide(&["7"], &[("7W", 0..3), ("7E", 3..8)])
        .divide(&["8B"], &[("8X", 10..11), ("8Y", 11..16)])
        .checkin();
    assert_eq!(open(&main), ["7", "7*", "8B*"]);
}

#[test]
fn parents_are_recorded_once_or_refused() {
    let (_dir, depot, main, _) = road();
    let work = Work::of(&depot, &Extent::default());
    let lineage = |key| text(&main.snapshot().unwrap(), &format!("{key}{LINEAGE_SUFFIX}")).unwrap();
    work.divide(&["8", "9"], &[("8", 8..24)]).set("8", "larch_parents", "8;9").is_refused("as a parent");
    work.set("8", "larch_parents", "[8,9]").divide(&["7"], &[("7", 0..4), ("7B", 4..8)]).checkin();
    let recorded = ["7", "8", "9"].map(lineage);
    work.sql("UPDATE work SET owner = 'Wen', larch_parents = iif(lot = '8', '8,9', '7')").checkin();
    assert_eq!(["7", "8", "9"].map(lineage), recorded);
}

#[test]
fn pieces_that_name_no_parent_are_still_a_split() {
    let (_dir, depot, main, _) = road();
    let work = Work::of(&depot, &Extent::default());
    work.sql(&(copy("7", "7E") + &copy("9", "10")));
    for (lot, metres) in [("7", 0..3), ("7E", 3..8), ("9", 16..23), ("10", 30..38)] {
        work.sql(&format!("UPDATE work SET geom = {} WHERE lot = '{lot}'", outline(&metres)));
    }
    work.checkin();
    let is_split = |key| main.snapshot().unwrap().contains(format!("{key}{LINEAGE_SUFFIX}")).unwrap();
    assert_eq!(["7", "9"].map(is_split), [true, false]);
}

#[test]
fn an_edited_child_of_a_reverted_change_is_a_conflict() {
    let changes: [(&[&str], &Pieces); 3] = [
        (&["7"], &[("7", 0..4), ("7B", 4..8)]),
        (&["7", "8"], &[("7", 0..16)]),
        (&["7"], &[("7A", 0..4), ("7B", 4..8)]),
    ];
    for ((old, new), has_heard) in changes.into_iter().cartesian_product([true, false]) {
        let ((_dir, depot, main, _), child) = (road(), new[0].0);
        supersede(&main, old, new);
        let change = main.commit("").unwrap().unwrap();
        depot.integrate().unwrap();
        let crew = depot.create_branch("crew", "main").unwrap();
        sell(if has_heard { &main } else { &crew }, child, "Wen");
        main.revert(&change.short()).unwrap();
        main.merge("crew").unwrap();
        depot.integrate().unwrap();
        assert_eq!(open(&main), [child]);
        keep(&main, child, if child == "7" { "Ines" } else { "" });
        depot.integrate().unwrap();
        assert_eq!(map(&main), "7=0..8 8=8..16 9=16..24");
    }
}

/// Plays `story` whole and by field, and settles its conflicts in many ways. Each must leave every metre in one parcel.
/// It returns the maps that whole values end with.
fn endings(story: impl Fn(&Replica, &Branch, &Branch)) -> Vec<String> {
    let ending = |seed: u64| {
        let ((_dir, depot, main, other), mut random) = (road(), ChaCha8Rng::seed_from_u64(seed));
        depot.set_merges_fields(seed % 2 == 1).unwrap();
        story(&depot, &main, &other);
        main.merge("other").unwrap();
        depot.integrate().unwrap();
        assert!(!open(&main).is_empty(), "seed {seed}: nothing is in conflict: {}", map(&main));
        let choices = settle_blindly(&depot, &mut random);
        assert!(is_whole(&main), "seed {seed}:{choices} gives {}", map(&main));
        (seed % 2 != 1).then(|| map(&main))
    };
    (0..24).filter_map(ending).sorted().dedup().collect()
}

pub fn settle_blindly(depot: &Replica, random: &mut ChaCha8Rng) -> String {
    let (main, mut choices) = (home(depot), String::new());
    for _ in 0..400 {
        let Some(key) = open(&main).into_iter().choose(random) else { return choices };
        let sides = states(&main.snapshot().unwrap())[key.replace('*', LINEAGE_SUFFIX).as_bytes()].len();
        let side = random.random_range(0..sides);
        if resolve(&main, &key, side).is_ok() {
            depot.integrate().unwrap();
            choices += &format!("\n{key} side {side}: {:?} {:?}", strips(&main), open(&main));
        }
    }
    panic!("the conflicts never end:{choices}");
}

pub fn is_whole(branch: &Branch) -> bool {
    strips(branch).into_iter().flat_map(|(_, metres)| metres).eq(0..24)
}

#[test]
fn an_edit_that_a_revert_had_not_heard_of_is_a_conflict_too() {
    for piece in ["7", "7B"] {
        let maps = endings(|_, main, crew| {
            supersede(main, &["7"], &[("7", 0..4), ("7B", 4..8)]);
            let split = main.commit("").unwrap().unwrap();
            crew.merge("main").unwrap();
            sell(crew, piece, "Wen");
            main.revert(&split.short()).unwrap();
        });
        assert_eq!(maps, ["7=0..4 7B=4..8 8=8..16 9=16..24", "7=0..8 8=8..16 9=16..24"]);
    }
}

#[test]
fn a_renumbering_conflicts_with_a_split_that_it_had_not_heard_of() {
    let maps = endings(|depot, _, other| {
        supersede(other, &["7"], &[("7W", 0..4), ("7E", 4..8)]);
        Work::of(depot, &Extent::default()).set("7", "lot", "70").checkin();
    });
    assert_eq!(maps, ["70=0..8 8=8..16 9=16..24", "7W=0..4 7E=4..8 8=8..16 9=16..24"]);
}

#[test]
fn a_deletion_conflicts_with_a_renumbering_that_it_had_not_heard_of() {
    let mut maps = Vec::new();
    for seed in 0..24 {
        let ((_dir, depot, main, other), mut random) = (road(), ChaCha8Rng::seed_from_u64(seed));
        depot.set_merges_fields(seed % 2 == 1).unwrap();
        other.delete("7").unwrap();
        (seed % 3 == 0).then(|| sell(&main, "7", "Wen"));
        Work::of(&depot, &Extent::default()).set("7", "lot", "70").checkin();
        main.merge("other").unwrap();
        depot.integrate().unwrap();
        assert_eq!(open(&main), ["7"]);
        settle_blindly(&depot, &mut random);
        maps.push(map(&main).replace("8=8..16 9=16..24", ""));
    }
    assert_eq!(maps.iter().sorted().dedup().collect_vec(), ["", "70=0..8 ", "7=0..8 "]);
}

#[test]
fn a_sale_conflicts_with_another_lot_taking_its_key() {
    endings(|depot, _, other| {
        sell(other, "8", "Wen");
        Work::of(depot, &Extent::default()).set("8", "lot", "80").set("7", "lot", "8").checkin();
    });
    // Plain saves record no lineage, so only by field does every side keep the land.
    endings(|depot, main, other| {
        depot.set_merges_fields(true).unwrap();
        sell(other, "8", "Wen");
        main.save([
            Edit::delete("7"),
            Edit::put("8", parcel("8", &(0..8))),
            Edit::put("80", parcel("80", &(8..16))),
        ])
        .unwrap();
    });
}

#[test]
fn so_it_does_if_the_buyer_owns_that_lot() {
    endings(|depot, main, other| {
        sell(main, "7", "Wen");
        sell(other, "8", "Wen");
        Work::of(depot, &Extent::default()).set("8", "lot", "80").set("7", "lot", "8").checkin();
    });
}

#[test]
fn a_revert_that_has_heard_of_a_sale_gives_the_buyer_no_other_land() {
    endings(|_, main, _| {
        supersede(main, &["7"], &[("7", 0..4), ("7B", 4..8)]);
        let split = main.commit("").unwrap().unwrap();
        sell(main, "7", "Wen");
        main.revert(&split.short()).unwrap();
    });
}

#[test]
fn a_new_outline_does_not_hold_the_fields_that_it_left_alone() {
    let (_dir, depot, main, _) = road();
    depot.set_merges_fields(true).unwrap();
    sell(&main, "7", "Typo");
    let typo = main.commit("").unwrap().unwrap();
    commit_edit(&main, Edit::put("7", parcel("7", &(1..8)).replace("Ines", "Typo")));
    assert_eq!(text(&main.revert(&typo.short()).unwrap(), "7"), Some(parcel("7", &(1..8))));
}

#[test]
fn a_lot_can_go_back_and_forth_while_check_ins_are_cut_short() {
    let (_dir, depot, main, _) = road();
    let work = Work::of(&depot, &Extent::default());
    for _ in 0..3 {
        work.set("7", "lot", "70").checkin_cut_short();
        work.set("70", "lot", "7").checkin();
        assert_eq!(map(&main), "7=0..8 8=8..16 9=16..24");
    }
}

fn street(length: u64) -> impl Iterator<Item = (String, String)> {
    (100..100 + length).map(|at| (at.to_string(), parcel(&at.to_string(), &(at..at + 1))))
}

#[test]
fn a_street_whose_numbers_all_shift_has_one_small_change_for_each_lot() {
    for first in ["", "DELETE FROM work WHERE lot = '399';"] {
        let (_dir, depot) = depot_with(street(300));
        let work = Work::of(&depot, &Extent::default());
        let saved = work.sql(&format!("{first} UPDATE work SET lot = lot + 1")).checkin().saved;
        assert!((100..400).all(|at| text(&saved, &format!("{at}{LINEAGE_SUFFIX}")).unwrap().len() < 800));
        assert_eq!(saved.land().unwrap(), Default::default());
    }
}

/// It merges by field, and holds over 20 deletions or edits.
fn fleet_with_a_street() -> Fleet {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).save(street(40).map(|(key, lot)| Edit::put(key, lot))).unwrap();
    fleet.depot.integrate().unwrap();
    fleet.depot.set_merges_fields(true).unwrap();
    let limits = PolicyChange { deletes: Some(20), edits: Some(20), ..PolicyChange::default() };
    fleet.depot.review().set_policy(limits).unwrap();
    fleet
}

#[test]
fn rejecting_a_checked_in_renumbering_leaves_each_lot_once() {
    for shift in [1, 1000] {
        let fleet = fleet_with_a_street();
        let (van, before) = (fleet.van("van-1"), map(&home(&fleet.depot)));
        let work = Work::of(&van, &Extent::default());
        work.set("105", "owner", "Wen").checkin();
        work.sql(&format!("UPDATE work SET lot = lot + {shift}, use = 'farm'")).checkin();
        fleet.sync(&van);
        assert_eq!(reject_saves(&fleet.depot, "0").still_held, 0);
        fleet.sync(&van);
        assert_eq!(map(&home(&van)), before);
        assert!(text(&main_of(&van), "105").unwrap().contains("Wen"));
        assert_eq!(main_of(&van).land().unwrap(), Default::default());
    }
}

#[test]
fn a_new_outline_that_a_rejection_spares_still_conflicts_with_a_sale() {
    let fleet = fleet_with_a_street();
    let [surveyor, seller] = ["van-1", "van-2"].map(|name| fleet.van(name));
    sell(&home(&seller), "100", "Wen");
    home(&surveyor).put("100", parcel("100", &(90..91))).unwrap();
    let blank = |(key, lot): (String, String)| {
        Edit::put(key, lot.replace("wood", "").replace("[100,0],[101", "[90,0],[91"))
    };
    home(&surveyor).save(street(40).map(blank)).unwrap();
    fleet.sync(&surveyor);
    reject_saves(&fleet.depot, "1");
    fleet.sync(&seller);
    assert_eq!(open(&home(&seller)), ["100"]);
}

#[test]
fn a_devices_renumbering_conflicts_with_a_split_a_sale_and_a_deletion() {
    let fleet = fleet_with_a_street();
    let (van, device) = (fleet.van("van-1"), device(&fleet, "tablet", &KeyRange::prefix(b"10").into()));
    let work = Work::of(&device, &Extent::default());
    work.set("100", "lot", "10a").set("101", "lot", "10b").set("102", "lot", "10c").checkin();
    supersede(&home(&van), &["100"], &[("10w", 100..101)]);
    sell(&home(&van), "101", "Wen");
    home(&van).delete("102").unwrap();
    for member in [&van, &device, &van] {
        fleet.sync(member);
    }
    assert_eq!([&van, &device].map(|it| open(&home(it))), [["100*", "101", "102"]; 2]);
}

/// Each sale is to a new owner, so the land that its seller saw is the only land that this owner may end up with.
#[test]
fn no_sale_passes_to_other_land_without_a_conflict() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    let faults = (setting("FIRST_SEED", 0)..setting("END_SEED", 80))
        .chain([1131, 1225, 2051, 3143])
        .filter_map(|seed: u64| {
            let ((_dir, depot, main, other), mut random) = (road(), ChaCha8Rng::seed_from_u64(seed));
            depot.set_merges_fields(seed % 2 == 1).unwrap();
            let (mut story, mut sales, mut last) = (format!("seed {seed}:"), Vec::new(), None);
            for step in 0..random.random_range(1..5) {
                if sales.is_empty() && random.random() {
                    depot.integrate().unwrap();
                    other.merge("main").unwrap();
                    story += " fetch;";
                }
                if let Some((key, metres)) = strips(&other).choose(&mut random).filter(|_| random.random()) {
                    sell(&other, key, &format!("buyer-{step}"));
                    sales.retain(|(_, sold)| sold != metres);
                    sales.push((format!("buyer-{step}"), metres.clone()));
                    story += &format!(" sell {key};");
                }
                if let Some(commit) = last.take().filter(|_: &String| random.random()) {
                    story += if main.revert(&commit).is_ok() { " revert;" } else { "" };
                    continue;
                }
                story += &move_land(&depot, &format!("n{step}"), &mut random);
                last = main.commit("").unwrap().map(|id| id.short());
            }
            main.merge("other").unwrap();
            depot.integrate().unwrap();
            let is_astray = |(buyer, sold): &(String, Range<u64>)| {
                let is_theirs = |side: &Bytes| String::from_utf8_lossy(side).contains(buyer);
                let mut theirs =
                    parcels(&main).into_iter().filter(|(_, sides)| sides.iter().flatten().any(is_theirs));
                theirs
                    .next()
                    .is_none_or(|(_, sides)| matches!(&sides[..], [Some(only)] if metres_of(only) != *sold))
            };
            if sales.iter().any(is_astray) {
                return Some(format!("astray: {story}"));
            }
            story += &settle_blindly(&depot, &mut random);
            (!is_whole(&main)).then(|| format!("wrong land: {story}"))
        });
    assert_eq!(faults.inspect(|fault| eprintln!("{fault}")).count(), 0);
}

/// Splits, renumbers, joins or reshapes some of `main`'s parcels, and says how.
fn move_land(depot: &Replica, new: &str, random: &mut ChaCha8Rng) -> String {
    let (main, work) =
        (home(depot), Work::of(depot, &Extent { key: Some("lot".into()), ..Extent::default() }));
    let all = strips(&main);
    let at = random.random_range(0..all.len());
    let ((key, own), way) = (&all[at], random.random_range(0..7));
    let middle = own.start.midpoint(own.end);
    match (way, all.get(at + 1)) {
        (0 | 1, _) if middle > own.start => {
            supersede(&main, &[key], &[(key, own.start..middle), (new, middle..own.end)])
        }
        (2, Some((next, its))) => supersede(&main, &[key, next], &[(key, own.start..its.end)]),
        (3, Some((next, its))) if middle > own.start => {
            supersede(&main, &[key, next], &[(key, own.start..middle), (next, middle..its.end)]);
        }
        (4, Some((next, _))) => _ = work.set(key, "lot", new).set(next, "lot", key).checkin(),
        (5, Some((next, _))) => {
            _ = work.set(key, "lot", new).set(next, "lot", key).set(new, "lot", next).checkin()
        }
        _ => _ = work.set(key, "lot", new).checkin(),
    }
    std::fs::remove_file(&work.path).unwrap();
    format!(" {};", map(&main))
}

#[test]
fn a_renumbering_that_names_its_parent_does() {
    let (_dir, depot, main, other) = road();
    supersede(&other, &["7"], &[("7W", 0..4), ("7E", 4..8)]);
    Work::of(&depot, &Extent::default()).set("7", "larch_parents", "7").set("7", "lot", "70").checkin();
    main.merge("other").unwrap();
    assert_eq!(open(&main), ["7*"]);
}

#[test]
fn an_edit_under_a_reverted_split_can_be_reverted_too() {
    let (_dir, depot, main, _) = road();
    sell(&main, "7", "Typo");
    let edit = main.commit("").unwrap().unwrap();
    supersede(&main, &["7"], &[("7", 0..4), ("7B", 4..8)]);
    for commit in [main.commit("").unwrap().unwrap(), edit] {
        depot.integrate().unwrap();
        main.revert(&commit.short()).unwrap();
    }
    assert_eq!(text(&main.snapshot().unwrap(), "7"), Some(parcel("7", &(0..8))));
}

#[test]
fn a_lot_that_was_drawn_and_split_in_a_reverted_commit_is_gone() {
    for kept in ["10", "10A"] {
        let (_dir, _depot, main, _) = road();
        main.put("10", parcel("10", &(24..32))).unwrap();
        supersede(&main, &["10"], &[(kept, 24..28), ("10B", 28..32)]);
        main.revert(&main.commit("").unwrap().unwrap().short()).unwrap();
        assert_eq!(map(&main), "7=0..8 8=8..16 9=16..24");
    }
}

#[test]
fn an_outline_like_the_parents_puts_its_join_in_question() {
    for (kept, stands) in [(1..8, false), (2..9, false), (0..15, true)] {
        let (_dir, _depot, main, other) = road();
        supersede(&other, &["7", "8"], &[("7", 0..16)]);
        other.put("7", parcel("7", &(0..15))).unwrap();
        main.put("7", parcel("7", &(1..8))).unwrap();
        main.merge("other").unwrap();
        main.resolving().put("7", parcel("7", &kept)).unwrap();
        assert_eq!(open(&main).is_empty(), stands, "{kept:?}");
    }
}

#[test]
fn pieces_that_are_joined_again_have_their_parents() {
    let (_dir, depot, main, _) = road();
    supersede(&main, &["7"], &[("7", 0..4), ("7B", 4..8)]);
    depot.integrate().unwrap();
    supersede(&depot.create_branch("rival", "main").unwrap(), &["7"], &[("7X", 0..2), ("7Y", 2..4)]);
    Work::of(&depot, &Extent::default()).divide(&["7", "7B"], &[("7B", 0..8)]).checkin();
    main.merge("rival").unwrap();
    assert_eq!(open(&main), ["7*"]);
}

#[test]
fn a_piece_of_an_undone_split_is_not_cut_further() {
    let (_dir, depot, main, _) = road();
    let work = Work::of(&depot, &Extent::default());
    work.divide(&["7"], &[("7", 0..4), ("7B", 4..8)]).checkin();
    work.branch.undo().unwrap();
    work.divide(&["7"], &[("7", 0..2), ("7C", 2..4)]).is_refused("after an earlier split or join");
    assert_eq!(map(&main), "7=0..8 8=8..16 9=16..24");
}

#[test]
fn a_piece_whose_corner_was_moved_out_is_still_a_child() {
    let (_dir, depot, _, _) = road();
    let work = Work::of(&depot, &Extent::default());
    for (lot, metres) in [("7W", 0..3), ("7E", 3..9)] {
        work.sql(&copy("7", lot))
            .sql(&format!("UPDATE work SET geom = {} WHERE lot = '{lot}'", outline(&metres)));
    }
    assert!(work.erase("7").checkin().saved.contains(format!("7{LINEAGE_SUFFIX}")).unwrap());
}

#[test]
fn a_moved_middle_piece_is_a_child_and_a_parallel_road_is_none() {
    let (_dir, depot) = depot_with([("7".into(), parcel("7", &(0..9)).replace("[9,0]", "[9,9]"))]);
    let work = Work::of(&depot, &Extent::default());
    let lines = [
        ("7A", [0., 0., 3., 3.1]),
        ("7B", [3., 3.1, 6., 6.1]),
        ("7C", [6., 6.1, 9., 9.]),
        ("8", [1., 1.5, 8., 8.5]),
    ];
    for (lot, ends) in lines {
        let ends = ends.map(|number: f64| hex::encode(number.to_le_bytes())).concat();
        let line = format!("x'47500001e6100000010200000002000000{ends}'");
        work.sql(&copy("7", lot)).sql(&format!("UPDATE work SET geom = {line} WHERE lot = '{lot}'"));
    }
    let lineage = text(&work.erase("7").checkin().saved, &format!("7{LINEAGE_SUFFIX}")).unwrap();
    assert_eq!(lines.map(|(lot, _)| lineage.contains(&format!("\"{lot}\":"))), [true, true, true, false]);
}

#[test]
fn renumbering_a_lot_that_other_work_has_removed_is_a_conflict() {
    for is_split in [false, true] {
        let (_dir, depot, main, _) = road();
        let work = Work::of(&depot, &Extent::default());
        match is_split {
            true => supersede(&main, &["7"], &[("7W", 0..4), ("7E", 4..8)]),
            false => _ = main.delete("7").unwrap(),
        }
        work.set("7", "lot", "70").set("8", "lot", "80").checkin();
        depot.integrate().unwrap();
        assert_eq!(open(&main), ["7*"]);
        keep(&main, "7*", "\"70\"");
        assert_eq!(map(&main), "70=0..8 80=8..16 9=16..24");
    }
}

#[test]
fn a_checked_in_split_of_a_piece_that_a_rival_has_joined_conflicts() {
    let (_dir, depot, main, other) = road();
    supersede(&main, &["7"], &[("7W", 0..4), ("7E", 4..8)]);
    supersede(&other, &["7"], &[("7V", 0..4), ("7E", 4..8)]);
    supersede(&other, &["7E", "8"], &[("10", 4..16)]);
    main.merge("other").unwrap();
    Work::of(&depot, &Extent::default()).divide(&["7E"], &[("7X", 4..6), ("7Y", 6..8)]).checkin();
    assert_eq!(open(&main), ["7*", "7E*"]);
    keep(&main, "7*", "7W");
    keep(&main, "7E*", "7X");
    assert_eq!(map(&main), "7W=0..4 7X=4..6 7Y=6..8 8=8..16 9=16..24");
}

#[test]
fn a_small_plot_counts_for_more_than_a_far_corner() {
    let whole = |x: u32| format!("POLYGON ((0 0, {x} 0, 100 100, 0 100, 0 0))");
    let rest = |x: u32| format!("POLYGON ((0 0, {x} 0, 100 90, 90 90, 90 100, 0 100, 0 0))");
    for (x, is_moved_first) in [97, 103].into_iter().cartesian_product([false, true]) {
        let (_dir, _depot, main, _) = road();
        commit_edit(&main, Edit::put("farm", whole(100)));
        let plot = "POLYGON ((90 90, 100 90, 100 100, 90 100, 90 90))".into();
        main.supersede(["farm"], [("farm", rest(100)), ("plot", plot)]).unwrap();
        let split = main.commit("").unwrap().unwrap();
        is_moved_first.then(|| main.put("farm", rest(x)).unwrap());
        main.revert(&split.short()).unwrap();
        match is_moved_first {
            true => assert_eq!(open(&main), ["farm"]),
            false => assert_eq!(main.put("farm", whole(x)).unwrap().land().unwrap(), Default::default()),
        }
    }
}

#[test]
fn no_field_names_the_features_on_a_doubtful_guess() {
    let with = |lot: &str, usage: &str| parcel(lot, &(0..1)).replace("wood", usage);
    let (_dir, depot) = depot_with(["1", "2", "3"].map(|n| (format!("house/{n}"), with("x", "2"))));
    let work = Work::of(&depot, &Extent { range: ("house/2"..="house/2").into(), ..Extent::default() });
    assert_eq!(text(&work.set("x", "use", "12").checkin().saved, "house/2"), Some(with("x", "12")));

    let (_dir, depot) = depot_with(["1", "2"].map(|n| (format!("roads/Ash/{n}"), with(n, "Ash"))));
    let work = Work::of(&depot, &Extent::default());
    work.draw("9").set("9", "use", "Elm").is_refused("has no key");
    assert!(work.set("9", "larch_key", "roads/Elm/9").checkin().saved.contains("roads/Elm/9").unwrap());

    let (_dir, depot) = depot_with(["1", "2"].map(|n| (format!("roads/Ash/{n}"), with(n, "lane"))));
    let work = Work::of(&depot, &Extent::default());
    assert!(
        work.draw("9").set("9", "larch_key", "roads/Elm/9").checkin().saved.contains("roads/Elm/9").unwrap()
    );

    let (_dir, depot) = depot_with(["1", "2"].map(|n| (format!("parcel/{n}"), with(n, n))));
    Work::of(&depot, &Extent::default()).set("1", "lot", "9").is_refused("would stay under its old key");
}

#[test]
fn a_lone_feature_proves_no_pattern() {
    let (_dir, depot) = depot_with([("parcel/2/building/1".into(), parcel("1", &(0..1)))]);
    let work = Work::of(&depot, &Extent::default());
    work.set("1", "lot", "3").is_refused("would stay under its old key");
    assert_eq!((work.force().changed, &map(&work.branch)[..]), (1, "parcel/2/building/1=0..1"));
}

#[test]
fn a_typed_key_yields_to_a_given_pattern_and_is_refused_beside_a_guessed_one() {
    for given in [None, Some("roads/Ash-{lot}".to_owned())] {
        let (_dir, depot) =
            depot_with(["1", "2", "3", "4"].map(|n| (format!("roads/Ash-{n}"), parcel(n, &(0..1)))));
        let work = Work::of(&depot, &Extent { key: given.clone(), ..Extent::default() });
        for (number, typed) in [("8", "proposed/Ash-8"), ("9", "roads/Elm-9")] {
            work.draw(number).set(number, "larch_key", typed);
            if given.is_some() {
                let done = work.checkin();
                assert!(
                    done.saved.contains(format!("roads/Ash-{number}")).unwrap()
                        && done.notes[0].contains(typed)
                );
            } else {
                work.is_refused("but its fields make");
                assert!(work.force().saved.contains(typed).unwrap());
            }
        }
    }
}

#[test]
fn patterned_keys_follow_their_field() {
    let lots = [("7", 0..8), ("8", 8..16), ("9", 16..24)];
    let with_id =
        |lot, metres| parcel(lot, &metres).replace("\"properties", &format!("\"id\":{lot},\"properties"));
    let (_dir, depot) = depot_with(lots.map(|(lot, metres)| (format!("parcel/{lot}"), with_id(lot, metres))));
    let work = Work::of(&depot, &Extent::default());
    let saved =
        work.divide(&["8", "9"], &[("8", 8..24)]).set("8", "lot", "10").set("7", "lot", "6").checkin().saved;
    assert_eq!(map(&work.branch), "parcel/6=0..8 parcel/10=8..24");
    assert!(saved.contains(format!("parcel/9{LINEAGE_SUFFIX}")).unwrap());
    assert!(text(&saved, "parcel/6").unwrap().contains("\"id\":7"));

    work.branch.save([Edit::put("road/1", parcel("1", &(0..1)))]).unwrap();
    std::fs::remove_file(&work.path).unwrap();
    Work::of(&depot, &Extent::default()).set("6", "lot", "5").is_refused("would stay under its old key");
}

/// One crew's day, by `supersede` or in a working copy that has not been refreshed since the morning.
fn work_a_day(view: &Branch, file: Option<&Work>, crew: usize, random: &mut ChaCha8Rng) -> String {
    let mut story = format!("\ncrew {crew}, file {}:", file.is_some());
    for step in 0..random.random_range(1..if file.is_some() { 2 } else { 5 }) {
        let all = strips(view);
        let (first, owner) = (random.random_range(0..all.len()), format!("o{crew}{step}"));
        if random.random_ratio(1, 3) {
            sell(view, &all[first].0, &owner);
            file.inspect(|file| _ = file.set(&all[first].0, "owner", &owner));
            story += &format!(" sell {};", all[first].0);
            continue;
        }
        let old = &all[first..all.len().min(first + random.random_range(1..3))];
        let (start, end) = (old[0].1.start, old.last().unwrap().1.end);
        let cut = if random.random() { random.random_range(start..end) + 1 } else { end };
        let name = |piece| format!("{}{piece}{}{step}", old[0].0, crew % 2);
        let names = [if random.random_ratio(1, 3) { old[0].0.clone() } else { name('a') }, name('b')];
        let new = [(&names[0][..], start..cut), (&names[1], cut..end)];
        let (old, new) =
            (old.iter().map(|(key, _)| &key[..]).collect_vec(), &new[..if cut < end { 2 } else { 1 }]);
        supersede(view, &old, new);
        file.inspect(|file| _ = file.divide(&old, new));
        story += &format!(" {old:?} > {new:?};");
    }
    story
}

#[test]
fn random_splits_and_edits_leave_no_land_wrong_without_a_conflict() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    for seed in (setting("FIRST_SEED", 0)..setting("END_SEED", 40)).chain([5001, 5382, 20669, 30833, 40167]) {
        let ((dir, depot, main, _), mut random) = (road(), ChaCha8Rng::seed_from_u64(seed));
        depot.set_merges_fields(seed % 2 == 0).unwrap();
        let file = Work { branch: main.clone(), path: dir.path().join("work.gpkg") };
        files::checkout(&main, &file.path, &Extent::default(), |_| ()).unwrap();
        let views = (0..random.random_range(2..4))
            .map(|crew| depot.create_branch(&format!("c{crew}"), "main").unwrap());
        let mut story = format!("seed {seed}");
        for (crew, view) in views.collect_vec().iter().enumerate() {
            let file = (crew == 1 && seed % 3 == 0).then_some(&file);
            story += &work_a_day(view, file, crew, &mut random);
            file.map_or_else(|| drop(main.merge(view.name()).unwrap()), |file| drop(file.checkin()));
        }
        // The office settles the crews' conflicts blindly. Those that its rulings open must have a right answer.
        let mut unasked = open(&main);
        while let Some(key) = open(&main).choose(&mut random) {
            let sides = &states(&main.snapshot().unwrap())[key.replace('*', LINEAGE_SUFFIX).as_bytes()];
            let mut side = random.random_range(0..sides.len());
            if !key.ends_with('*') && !unasked.contains(key) {
                if open(&main).iter().any(|key| key.ends_with('*')) {
                    continue;
                }
                break;
            }
            while resolve(&main, key, side).is_err() {
                side = (side + 1) % sides.len();
            }
            unasked.retain(|other| other != key && !key.ends_with('*'));
            depot.integrate().unwrap();
            story += &format!("\n{key} side {side}: {:?} {:?}", strips(&main), open(&main));
        }
        let mut choices = parcels(&main).into_iter().map(|(_, sides)| sides).multi_cartesian_product();
        let is_whole = |choice: Vec<Option<Bytes>>| {
            choice.iter().flatten().flat_map(|it| metres_of(it)).sorted().eq(0..24)
        };
        assert!(choices.any(is_whole), "{story}");
    }
}

#[test]
fn reverting_one_of_two_equal_sales_does_not_dispute_a_split() {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).put("7", parcel("7", &(0..8))).unwrap();
    let [van, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    [&van, &other].iter().for_each(|it| sell(&home(it), "7", "Wen"));
    let sale = home(&van).commit("").unwrap().unwrap();
    [&van, &other, &van].iter().for_each(|it| _ = fleet.sync(it));
    supersede(&home(&other), &["7"], &[("20", 0..3), ("21", 3..8)]);
    home(&van).revert(&sale.short()).unwrap();
    [&van, &other].iter().for_each(|it| _ = fleet.sync(it));
    assert_eq!(map(&home(&fleet.depot)), "20=0..3 21=3..8");
}

#[test]
fn reverting_a_sale_does_not_dispute_the_next_lot_under_its_number() {
    let (_dir, depot, main, _) = road();
    sell(&main, "7", "Wen");
    let sale = main.commit("").unwrap().unwrap();
    depot.integrate().unwrap();
    let other = depot.create_branch("renumbering", "main").unwrap();
    supersede(&other, &["7"], &[("70", 0..8)]);
    other.commit("").unwrap();
    supersede(&other, &["9"], &[("7", 16..24)]);
    main.revert(&sale.short()).unwrap();
    main.merge("renumbering").unwrap();
    depot.integrate().unwrap();
    assert_eq!(map(&main), "70=0..8 8=8..16 7=16..24");
}
