//! Each parcel's value lists its plots of land. Whatever crews split and join, and however the conflicts are resolved,
//! each plot ends in exactly one parcel.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::files::{self, ExportOptions, Extent, Format, IfStale, ImportOptions, ReadOptions};
use larchdb::{Branch, Choice, Edit, ErrorKind, KeyRange, LINEAGE_SUFFIX, Land, Replica};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::files::a_working_copy_saves_just_its_edits::{Work, copy, lot};
use crate::support::*;

fn lineage(key: &str) -> String {
    format!("{key}{LINEAGE_SUFFIX}")
}

fn parcels(branch: &Branch) -> Vec<(String, String)> {
    let text = |bytes: larchdb::Bytes| String::from_utf8(bytes.into()).unwrap();
    let all: Vec<_> = branch.snapshot().unwrap().range(KeyRange::ALL).try_collect().unwrap();
    all.into_iter()
        .map(|(key, value)| (text(key), text(value)))
        .filter(|it| !it.0.ends_with(LINEAGE_SUFFIX))
        .collect()
}

/// With nothing in conflict.
fn map(branch: &Branch) -> String {
    assert_eq!(branch.snapshot().unwrap().conflict_count(), 0);
    parcels(branch).iter().map(|(key, plots)| format!("{key}={plots}")).join(" ")
}

/// Makes changes such as `A B > AB=1234; AB > X=1 Y=234`. One with no old key is an ordinary write.
fn change(branch: &Branch, steps: &str) {
    for (old, new) in steps.split(';').map(|step| step.split_once('>').unwrap()) {
        let new = new.split_whitespace().map(|entry| entry.split_once('=').unwrap());
        match old.trim() {
            "" => branch.save(new.map(|(key, value)| Edit::put(key.to_owned(), value.to_owned()))),
            old => branch.supersede(old.split(' '), new),
        }
        .unwrap();
    }
}

/// A depot that has merged each crew's changes to four parcels.
fn after(crews: &[&str]) -> (tempfile::TempDir, Replica, Branch) {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let main = home(&depot);
    change(&main, "> A=12 B=34 C=56 D=78");
    apart(&depot, crews.len(), |crew, branch| change(branch, crews[crew]));
    (dir, depot, main)
}

/// Does work on several branches that do not see each other, and merges them.
fn apart(depot: &Replica, count: usize, mut work: impl FnMut(usize, &Branch)) {
    let first = depot.branches().unwrap().len();
    let branches =
        (0..count).map(|n| depot.create_branch(&format!("b{}", first + n), "main").unwrap()).collect_vec();
    for (number, branch) in branches.iter().enumerate() {
        work(number, branch);
        home(depot).merge(branch.name()).unwrap();
    }
}

fn side_with(branch: &Branch, parent: &str, child: &str) -> (usize, larchdb::Bytes) {
    let sides = states(&branch.snapshot().unwrap()).remove(lineage(parent).as_bytes()).unwrap();
    let names_it = |side: &larchdb::Bytes| {
        str::from_utf8(side).unwrap().split("overruled").next().unwrap().contains(&format!("\"{child}\":"))
    };
    sides.into_iter().map(Option::unwrap_or_default).find_position(names_it).unwrap()
}

fn choose(branch: &Branch, parent: &str, child: &str) -> larchdb::Result<larchdb::Snapshot> {
    branch.resolving().put(lineage(parent), side_with(branch, parent, child).1)
}

#[test]
fn every_way_of_resolving_takes_the_other_changes_back() {
    let joins = ["A B > AB=1234", "B C > BC=3456", "C D > CD=5678"];
    for (crews, child, expected) in [
        (&["B > W=3 E=4", "B > N=4 S=3"][..], "N", "A=12 C=56 D=78 N=4 S=3"),
        (&["B > B=3 X=4 Y=", "B > B=4 X=3"], "Y", "A=12 B=3 C=56 D=78 X=4 Y="),
        (&["B > B=3 X=4; B > B= Y=3", "B > N=4 S=3"], "N", "A=12 C=56 D=78 N=4 S=3"),
        (&["B > B=3 X=4; B > B= Y=3", "B > N=4 S=3"], "Y", "A=12 B= C=56 D=78 X=4 Y=3"),
        (&["A B > X=1234", "A B > A=1234"], "X", "C=56 D=78 X=1234"),
        (&["A B > A=1234", "B > N=4 S=3"], "N", "A=12 C=56 D=78 N=4 S=3"),
        (&joins[..2], "AB", "AB=1234 C=56 D=78"),
        (&joins[..2], "BC", "A=12 BC=3456 D=78"),
        (&joins, "AB", "AB=1234 CD=5678"),
    ] {
        for way in 0..4 {
            let (dir, depot, main) = after(crews);
            let ((side, value), key) = (side_with(&main, "B", child), lineage("B"));
            match way {
                0 => drop(choose(&main, "B", child).unwrap()),
                1 => drop(main.resolve((&key[..]..=&key[..]).into(), &Choice::Side(side)).unwrap()),
                2 => drop(main.resolving().import([Ok(Edit::put(key, value))]).unwrap()),
                _ => {
                    let row =
                        serde_json::json!({"key": key, "value": str::from_utf8(&value).unwrap()}).to_string();
                    let file = files::read(row.as_bytes(), &ReadOptions::default(), dir.path()).unwrap();
                    let options =
                        files::ImportOptions { if_stale: files::IfStale::Overwrite, ..Default::default() };
                    main.resolving().import_with(file, &options, || Ok(())).unwrap();
                }
            }
            depot.integrate().unwrap();
            assert_eq!(map(&main), expected, "{crews:?} {way}");
            assert_eq!(main_of(&depot).land().unwrap(), Land::default());
        }
    }
}

#[test]
fn a_child_that_has_been_worked_on_is_spared_and_can_still_win() {
    for (side, expected) in [(0, "A=12 C=56 D=78 N=4 S=3"), (1, "A=12 C=56 D=78 E1=4 E2= W=3x")] {
        let (_dir, _depot, main) = after(&["B > W=3 E=4; > W=3x E=4x; E > E1=4 E2=", "B > N=4 S=3"]);
        choose(&main, "B", "N").unwrap();
        assert_eq!(open(&main).map(|(key, _)| key).collect_vec(), ["E1", "E2", "W"]);
        while open(&main).next().is_some() {
            let last = open(&main).last().unwrap().0;
            let sides = &states(&main.snapshot().unwrap())[&last];
            let names_an_origin =
                |it: &Option<larchdb::Bytes>| it.as_ref().unwrap().windows(7).any(|it| it == b"origins");
            let side = if last.ends_with(b"lineage") {
                sides.iter().position(names_an_origin).unwrap()
            } else {
                side
            };
            main.resolve((&last..=&last).into(), &Choice::Side(side)).unwrap();
        }
        assert_eq!((&map(&main)[..], main.snapshot().unwrap().land().unwrap()), (expected, Land::default()));
    }
}

#[test]
fn leftovers_and_holes_are_reported() {
    let (_dir, _depot, main) = after(&["B > W=3 E=4", "B > N=4 S=3"]);
    let leftovers =
        |version: larchdb::Result<larchdb::Snapshot>| version.unwrap().leftovers().unwrap().iter().join(" ");
    assert_eq!(leftovers(choose(&main, "B", "N")), "");
    assert_eq!(leftovers(main.put("W", "3")), "W");
    assert_eq!(leftovers(main.put("W", "other land")), "");
    assert_eq!(leftovers(main.put("B", "34")), "B");
    assert_eq!(main.delete("N").unwrap().land().unwrap().holes.iter().join(" "), "N");
}

#[test]
fn opposite_resolutions_conflict_and_either_can_still_win() {
    for (child, expected) in [("AB", "AB=1234 C=56 D=78"), ("BC", "A=12 BC=3456 D=78")] {
        let (_dir, depot, main) = after(&["A B > AB=1234", "B C > BC=3456"]);
        apart(&depot, 2, |office, branch| drop(choose(branch, "B", ["AB", "BC"][office]).unwrap()));
        choose(&main, "B", child).unwrap();
        assert_eq!(map(&main), expected);
    }
}

#[test]
fn a_chosen_split_is_reverted_only_after_its_resolution() {
    let (_dir, depot, main) = after(&[]);
    let mut splits = Vec::new();
    apart(&depot, 2, |crew, branch| {
        change(branch, ["B > W=3 E=4", "B > N=4 S=3"][crew]);
        splits.push(branch.commit("").unwrap().unwrap().short());
    });
    choose(&main, "B", "W").unwrap();
    let resolution = main.commit("").unwrap().unwrap().short();
    depot.integrate().unwrap();
    assert!(main.revert(&splits[0]).unwrap_err().to_string().contains("revert the resolution first"));
    let chosen = larchdb::Reverting { commit: Some(splits[0].clone()), ..Default::default() };
    assert!(main.revert_some(&chosen).unwrap_err().to_string().contains("revert the resolution first"));
    for commit in [&resolution, &splits[0]] {
        main.revert(commit).unwrap();
    }
    assert_eq!(map(&main), "A=12 C=56 D=78 N=4 S=3");
}

#[test]
fn a_split_is_reverted_only_after_those_of_its_children() {
    for steps in [
        ["B > W=3 E=4", "E > X=4"],
        ["B > B=3 E=4", "B > X=3"],
        ["B > W=3 E=4", "E C > X=456"],
        ["B > W=3 E=4", "E W > B=34"],
        ["B > W=3 E=4; E > X=4", "X > Y=4"],
    ] {
        let (_dir, depot, main) = after(&[]);
        main.commit("").unwrap();
        let [first, second] = steps.map(|step| {
            change(&main, step);
            main.commit("").unwrap().unwrap().short()
        });
        depot.integrate().unwrap();
        let refusal = main.revert(&first).unwrap_err().to_string();
        assert!(refusal.contains("revert the later change first"), "{steps:?}: {refusal}");
        for commit in [second, first] {
            main.revert(&commit).unwrap();
        }
        assert_eq!(map(&main), "A=12 B=34 C=56 D=78", "{steps:?}");
    }
}

#[test]
fn a_revert_conflicts_with_what_it_had_not_heard_of() {
    type Unheard = fn(&Branch);
    let cases: [(&str, Unheard, &str, &[&str]); 4] = [
        ("B > N=4 S=3", |main| drop(choose(main, "B", "W").unwrap()), "B", &["E=4 W=3", "N=4 S=3"]),
        ("", |main| change(main, "E > X=4"), "E", &["B=34", "W=3 X=4"]),
        ("", |main| change(main, "E C > X=456"), "E", &["B=34", "D=78 W=3 X=456"]),
        ("", |main| change(main, "W E > B=43"), "E", &["B=34", "B=43"]),
    ];
    for (rival, unheard, disputed, expected) in cases {
        let mut outcomes = Vec::new();
        for side in 0..2 {
            let (_dir, depot, main) = after(&[]);
            let other = depot.create_branch("other", "main").unwrap();
            change(&main, "B > W=3 E=4");
            let split = main.commit("").unwrap().unwrap().short();
            if !rival.is_empty() {
                change(&other, rival);
                main.merge("other").unwrap();
            }
            depot.integrate().unwrap();
            let unaware = depot.create_branch("unaware", "main").unwrap();
            unheard(&main);
            unaware.revert(&split).unwrap();
            main.merge("unaware").unwrap();
            depot.integrate().unwrap();
            let key = lineage(disputed);
            assert!(main_of(&depot).state(&key).unwrap().is_conflict());
            if main.resolve((&key[..]..=&key[..]).into(), &Choice::Side(side)).is_ok() {
                outcomes.push(map(&main).replace("A=12 ", "").replace("C=56 D=78", "").trim().to_owned());
                assert_eq!(main.snapshot().unwrap().land().unwrap(), Land::default());
            }
        }
        assert_eq!(outcomes.into_iter().sorted().collect_vec(), expected);
    }
}

#[test]
fn a_split_that_is_in_mainline_is_reverted_and_not_undone() {
    let (_dir, depot, main) = after(&[]);
    depot.integrate().unwrap();
    change(&main, "B > W=3 E=4");
    main.undo().unwrap();
    change(&main, "B > N=3 S=4");
    let split = main.commit("").unwrap().unwrap().short();
    depot.integrate().unwrap();
    assert!(main.undo().unwrap_err().to_string().contains(&format!("revert {split}")));
    main.revert(&split).unwrap();
    assert_eq!(map(&main), "A=12 B=34 C=56 D=78");
    assert_eq!(main.delete("B").unwrap().land().unwrap().holes.iter().join(" "), "B");
}

/// In every order of arrival, wherever the office sits, and whichever side it then keeps.
#[test]
fn an_overruled_join_brings_a_deleted_parent_back_only_as_a_side() {
    let both = || [false, true];
    for (order, is_on_a_van, is_kept) in itertools::iproduct!((0..3).permutations(3), both(), both()) {
        let fleet = Fleet::with_keys(0);
        change(&home(&fleet.depot), "> A=12 B=34 C=56");
        let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
        home(&vans[0]).delete("B").unwrap();
        change(&home(&vans[1]), "A B C > X=123456");
        change(&home(&vans[2]), "A > E=1 W=2");
        order.iter().for_each(|&van| _ = fleet.sync(&vans[van]));
        let last = &vans[order[2]];
        let office = home(if is_on_a_van { last } else { &fleet.depot });
        let merge = || {
            fleet.sync(last);
            fleet.depot.integrate().unwrap();
        };
        assert!(choose(&office, "A", "E").unwrap().state("B").unwrap().is_conflict() || is_on_a_van);
        merge();
        assert_eq!(open(&office).map(|(key, _)| key).collect_vec(), ["B"], "{order:?} {is_on_a_van}");
        office.resolve(KeyRange::ALL, &Choice::Side(is_kept.into())).unwrap();
        merge();
        assert_eq!(map(&home(&fleet.depot)), if is_kept { "B=34 C=56 E=1 W=2" } else { "C=56 E=1 W=2" });
    }
}

#[test]
fn a_chosen_value_stays_though_its_key_looks_like_a_lineage() {
    let (_dir, depot, main) = after(&[]);
    apart(&depot, 2, |crew, branch| drop(branch.put(lineage("B"), ["mine", "theirs"][crew]).unwrap()));
    let (_, saved) = main.resolve(KeyRange::ALL, &Choice::Side(0)).unwrap();
    assert_eq!(text(&saved, &lineage("B")).as_deref(), Some("mine"));
}

#[test]
fn so_is_a_resolution_that_is_in_a_commit() {
    let (_dir, _depot, main) = after(&["B > W=3 E=4", "B > N=3 S=4"]);
    choose(&main, "B", "W").unwrap();
    let ruling = main.commit("").unwrap().unwrap().short();
    assert!(main.undo().unwrap_err().to_string().contains(&format!("revert {ruling}")));
}

#[test]
fn undo_goes_back_through_committed_splits() {
    let days = [
        ["> B=43", "B > W=3 E=4", "E C > X=456"],
        ["> A=21", "B > B=3 E=4", "B > B= X=3"],
        ["B > W=3 E=4", "> E=4x", "E W > B=34"],
    ];
    for (steps, commits_each) in days.into_iter().cartesian_product([false, true]) {
        let (_dir, depot, main) = after(&[]);
        depot.integrate().unwrap();
        let earlier = steps.map(|step| {
            let before = map(&main);
            change(&main, step);
            commits_each.then(|| main.commit("").unwrap());
            before
        });
        main.commit("").unwrap();
        for before in earlier.iter().rev() {
            main.undo().unwrap_or_else(|error| panic!("{steps:?} {commits_each} {before}: {error}"));
            assert_eq!(map(&main), *before, "{steps:?} {commits_each}");
        }
        depot.integrate().unwrap();
        assert_eq!((&map(&main), main_of(&depot).land().unwrap()), (&earlier[0], Land::default()));
    }
}

#[test]
fn an_undone_split_conflicts_with_a_split_of_its_piece() {
    let (_dir, depot, main) = after(&[]);
    depot.integrate().unwrap();
    let crew = depot.create_branch("crew", "main").unwrap();
    change(&crew, "B > W=3 E=4");
    main.merge("crew").unwrap();
    change(&main, "E > X=4");
    crew.undo().unwrap();
    assert!(main.merge("crew").unwrap().state(lineage("E")).unwrap().is_conflict());
    main.resolving().delete(lineage("E")).unwrap();
    assert_eq!(map(&main), "A=12 B=34 C=56 D=78");
}

#[test]
fn equal_changes_agree_and_bad_ones_are_refused() {
    let (_dir, _depot, main) = after(&["B > W=3 E=4", "B > W=3 E=4"]);
    for (old, new, kind) in [
        ("B", "X", ErrorKind::NotFound),
        ("A", "C", ErrorKind::Invalid),
        ("A", &lineage("A"), ErrorKind::Invalid),
    ] {
        assert_eq!(main.supersede([old], [(new, "")]).unwrap_err().kind(), kind);
    }
    assert_eq!(map(&main), "A=12 C=56 D=78 E=4 W=3");

    let (_dir, _depot, main) = after(&["A B > X=1234", "A B > Y=1234"]);
    let both =
        [("A", "X"), ("B", "Y")].map(|(key, child)| Edit::put(lineage(key), side_with(&main, key, child).1));
    assert_eq!(main.resolving().save(both).unwrap_err().kind(), ErrorKind::Invalid);
    main.resolving().delete(lineage("A")).unwrap();
    assert_eq!(map(&main), "A=12 B=34 C=56 D=78");
}

fn open(branch: &Branch) -> impl Iterator<Item = (larchdb::Bytes, usize)> {
    states(&branch.snapshot().unwrap())
        .into_iter()
        .map(|(key, sides)| (key, sides.len()))
        .filter(|it| it.1 > 1)
}

/// Says what it did, unless no lineage is in conflict.
fn resolve_any(branch: &Branch, random: &mut ChaCha8Rng) -> Option<String> {
    let (key, sides) =
        open(branch).filter(|(key, _)| key.ends_with(LINEAGE_SUFFIX.as_bytes())).choose(random)?;
    let (range, choice) = match random.random_ratio(1, 4) {
        true => (KeyRange::ALL, Choice::Provisional),
        false => ((&key..=&key).into(), Choice::Side(random.random_range(0..sides))),
    };
    let refusal = branch.resolve(range, &choice).err().map(|error| error.to_string());
    assert!(refusal.as_ref().is_none_or(|it| it.contains("choose another side")), "{refusal:?}");
    Some(refusal.unwrap_or_else(|| format!("{key:?} {choice:?} gave {:?}", parcels(branch))))
}

/// Reverts one of the `commits` if that is allowed, on a branch that has not heard of later work.
fn revert_any(
    unaware: &Branch,
    commits: &[(String, String)],
    story: &mut Vec<String>,
    random: &mut ChaCha8Rng,
) {
    if let Some((_, step)) = commits.choose_multiple(random, 4).find(|(it, _)| unaware.revert(it).is_ok()) {
        story.push(format!("reverted {step} to {:?}", parcels(unaware)));
    }
}

/// Makes a random split or join, whose new keys have `label` in them.
fn change_any(branch: &Branch, label: &str, random: &mut ChaCha8Rng) -> String {
    let count = random.random_range(1..3);
    let old = parcels(branch).into_iter().choose_multiple(random, count);
    let mut plots = old.iter().flat_map(|(_, plots)| plots.chars()).collect_vec();
    plots.shuffle(random);
    let (keeps_key, size) = (random.random_ratio(1, 3), plots.len().div_ceil(random.random_range(1..3)));
    let name = |part| {
        if part == 0 && keeps_key { old[0].0.clone() } else { format!("{}-{label}{part}", old[0].0) }
    };
    let mut new =
        plots.chunks(size).enumerate().map(|(part, it)| format!("{}={}", name(part), String::from_iter(it)));
    let step = format!("{} > {}", old.iter().map(|(key, _)| key).join(" "), new.join(" "));
    change(branch, &step);
    step
}

#[test]
fn undone_splits_and_joins_lose_no_land_though_others_have_built_on_them() {
    for seed in 0..std::env::var("END_SEED").map_or(40, |number| number.parse().unwrap()) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let depot = in_memory(&larch_store::MemoryDisk::new());
        let (main, mut story, mut maps) = (home(&depot), Vec::new(), Vec::new());
        change(&main, "> A=abc B=def C=ghi");
        depot.integrate().unwrap();
        let crew = depot.create_branch("crew", "main").unwrap();
        for step in 0..random.random_range(1..4) {
            maps.push(map(&crew));
            story.push(change_any(&crew, &format!("c{step}"), random));
            if random.random() {
                crew.commit("").unwrap();
            }
        }
        crew.commit("").unwrap();
        if seed % 4 > 0 {
            main.merge("crew").unwrap();
        }
        story.extend((0..seed % 3).map(|step| change_any(&main, &format!("m{step}"), random)));
        for earlier in maps.iter().rev().take(random.random_range(1..4)) {
            crew.undo().unwrap();
            story.push("undo".into());
            assert_eq!(map(&crew), *earlier, "seed {seed}: {story:#?}");
        }
        main.merge("crew").unwrap();
        depot.integrate().unwrap();
        assert!(seed % 3 > 0 || map(&main) == map(&crew), "seed {seed}: {story:#?}");
        story.extend((0..100).map_while(|_| resolve_any(&main, random)));
        let plots = parcels(&main).into_iter().map(|(_, plots)| plots).join("");
        assert_eq!(String::from_iter(plots.chars().sorted()), "abcdefghi", "seed {seed}: {story:#?}");
        assert_eq!(main.snapshot().unwrap().land().unwrap(), Land::default(), "seed {seed}: {story:#?}");
    }
}

#[test]
fn random_splits_and_joins_end_with_each_plot_in_one_parcel() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    for seed in setting("FIRST_SEED", 0)..setting("END_SEED", 40) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let depot = in_memory(&larch_store::MemoryDisk::new());
        depot.set_merges_fields(seed % 2 == 0).unwrap();
        let (main, mut story) = (home(&depot), Vec::new());
        change(&main, "> A=abc B=def C=ghi D=jkl E=mno");
        depot.integrate().unwrap();
        let (has_reverts, mut commits, mut unaware) = (seed % 5 > 2, Vec::new(), None);
        for day in 0..2 {
            apart(&depot, random.random_range(2..5), |crew, branch| {
                for step in 0..random.random_range(1..3) {
                    let step = change_any(branch, &format!("{day}{}{step}", crew % 2), &mut random);
                    story.push(format!("{crew}: {step}"));
                    if has_reverts {
                        commits.push((branch.commit("").unwrap().unwrap().short(), step));
                    }
                }
            });
            depot.integrate().unwrap();
            if let Some(unaware) = unaware.replace(depot.create_branch(&format!("day{day}"), "main").unwrap())
            {
                revert_any(&unaware, &commits, &mut story, &mut random);
                main.merge(unaware.name()).unwrap();
                depot.integrate().unwrap();
            }
            if seed % 3 == 0 {
                apart(&depot, 2, |_, office| story.extend(resolve_any(office, &mut random)));
                story.push(format!("merged as {:?}", parcels(&main)));
            }
            story.extend((0..100).map_while(|_| resolve_any(&main, &mut random)));
            assert_eq!(open(&main).map(|(key, _)| key).collect_vec(), [""; 0], "seed {seed}: {story:#?}");
            depot.integrate().unwrap();
            let plots = parcels(&main).into_iter().map(|(_, plots)| plots).join("");
            assert_eq!(
                String::from_iter(plots.chars().sorted()),
                "abcdefghijklmno",
                "seed {seed}: {story:#?}"
            );
            assert_eq!(main_of(&depot).land().unwrap(), Land::default(), "seed {seed}: {story:#?}");
        }
    }
}

#[test]
fn two_crews_splits_meet_in_a_working_copy() {
    for syncs_first in [false, true] {
        let fleet = Fleet::with_keys(0);
        home(&fleet.depot).save(["7", "8"].map(|key| Edit::put(key, lot(key, "Ines", "wood")))).unwrap();
        let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
        let [first, second] = vans.each_ref().map(|van| Work::of(van, &Extent::default()));
        for (van, work, children) in [(&vans[0], &first, ["7E", "7W"]), (&vans[1], &second, ["7N", "7S"])] {
            work.sql(&children.map(|child| copy("7", child)).concat());
            work.sql("UPDATE work SET larch_parents = '7' WHERE lot LIKE '7_'")
                .is_refused("neither deletes nor changes");
            syncs_first.then(|| fleet.sync(van));
            work.sql("DELETE FROM work WHERE lot = '7'").checkin();
            fleet.sync(van);
        }
        assert_eq!(second.checkin().conflicts, 1);
        assert_eq!(
            second.texts("SELECT larch_note FROM larch_conflicts ORDER BY 1"),
            ["7 became 7E, 7W", "7 became 7N, 7S"]
        );
        second.sql("UPDATE larch_conflicts SET larch_keep = larch_note LIKE '%7W'").checkin();
        assert_eq!(second.texts("SELECT lot FROM work ORDER BY 1"), ["7E", "7W", "8"]);
        fleet.sync(&vans[1]);
        assert_eq!(
            states(&main_of(&fleet.depot)).keys().collect_vec(),
            [
                &lineage("7")[..],
                "7E",
                &lineage("7E"),
                &lineage("7N"),
                &lineage("7S"),
                "7W",
                &lineage("7W"),
                "8"
            ]
        );
        assert_eq!(main_of(&fleet.depot).conflict_count(), 0);
    }
}

#[test]
fn tables_leave_lineage_out_and_no_replace_deletes_it() {
    let (dir, depot, main) = after(&[]);
    main.replace([Ok(Edit::put("7", lot("7", "Ines", "wood")))]).unwrap();
    let root = main.supersede(["7"], [("8", lot("8", "Ines", "wood"))]).unwrap().root();
    for format in [Format::Csv, Format::GeoJson, Format::GeoPackage, Format::JsonLines] {
        let (mut file, is_list) = (Vec::new(), format == Format::JsonLines);
        let range = if is_list { KeyRange::prefix(b"8") } else { KeyRange::ALL };
        let exported =
            depot.export("main", &ExportOptions { format, range, name: None }, &mut file, |_| ()).unwrap();
        assert_eq!((exported.keys, exported.left_out_count), (1 + u64::from(is_list), 0));
        let options = ReadOptions { key: (!is_list).then(|| "lot".into()), ..ReadOptions::default() };
        let how = ImportOptions {
            replace: Some(KeyRange::ALL),
            if_stale: IfStale::Overwrite,
            ..ImportOptions::default()
        };
        let done =
            main.import_with(files::read(&file[..], &options, dir.path()).unwrap(), &how, || Ok(())).unwrap();
        assert_eq!(done.saved.root(), root);
    }
}

#[test]
fn a_file_of_children_takes_the_options_that_its_refusal_advises() {
    let scratch = crate::cli_support::Scratch::with_depot();
    scratch.ok("put 7 orchard");
    scratch.write("halves.csv", "lot,area\n7E,2\n7W,3\nTotal,5\n");
    scratch.fails(4, "supersede 7 --with halves.csv --key lot", "--totals");
    scratch.ok("supersede 7 --with halves.csv --key lot --totals skip");
    let keys = scratch.json("scan").into_iter().map(|row| row["key"].as_str().unwrap().to_owned());
    assert_eq!(keys.collect_vec(), [&lineage("7"), "7E", &lineage("7E"), "7W", &lineage("7W")]);
}

#[test]
fn deleting_a_settled_lineage_ends_its_holes_and_a_late_rival_still_conflicts() {
    let fleet = Fleet::with_keys(0);
    let main = home(&fleet.depot);
    main.put("7", "ab").unwrap();
    let late = fleet.depot.create_branch("late", "main").unwrap();
    main.supersede(["7"], [("7A", "a"), ("7B", "b")]).unwrap();
    fleet.depot.integrate().unwrap();
    assert_eq!(main.delete("7B").unwrap().land().unwrap().holes, ["7B".into()].into());
    let after = main.delete(lineage("7")).unwrap();
    assert_eq!(
        (after.land().unwrap(), after.len(), text(&after, "7A").unwrap()),
        (Land::default(), 3, "a".into())
    );
    late.supersede(["7"], [("7C", "ab")]).unwrap();
    assert!(main.merge("late").unwrap().state(lineage("7")).unwrap().is_conflict());
}
