//! Merges report every disagreement, and are the same from either side.
#![allow(clippy::unwrap_used)]

use crate::support;

use larch_store::MemoryDisk;
use larchdb::{Choice, Edit, Error, KeyRange, Replica, State};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use support::*;

fn lone_depot() -> Replica {
    in_memory(&MemoryDisk::new())
}

fn sides(replica: &Replica, branch: &str, key: &str) -> Vec<Option<String>> {
    let all = states(&replica.snapshot(branch).unwrap());
    let sides = all.get(key.as_bytes()).cloned().unwrap_or(vec![None]);
    sides.into_iter().map(|side| side.map(|value| String::from_utf8(value.to_vec()).unwrap())).collect()
}

#[test]
fn a_merge_is_symmetric_and_reports_each_key_that_both_sides_changed_differently() {
    for seed in 0..100 {
        let (replica, mut rng) = (lone_depot(), ChaCha8Rng::seed_from_u64(seed));
        let mut edits = |count| -> Vec<_> {
            let mut edit = |_| Edit {
                key: key(rng.random_range(0..30)).into(),
                value: [None, Some("a".into()), Some("b".into())].choose(&mut rng).unwrap().clone(),
            };
            (0..count).map(&mut edit).collect()
        };
        let base = home(&replica).save(edits(40)).unwrap();
        let [ours, theirs] = ["ours", "theirs"]
            .map(|name| replica.create_branch(name, "main").unwrap().save(edits(15)).unwrap());
        replica.tag("ours-alone", "ours").unwrap();
        let merged = replica.branch("ours").unwrap().merge("theirs").unwrap();
        let mirrored = replica.branch("theirs").unwrap().merge("ours-alone").unwrap();
        assert_eq!(merged.diff(&mirrored, KeyRange::ALL).count(), 0, "seed {seed}");

        for key in (0..30).map(key) {
            let [base, ours, theirs] = [&base, &ours, &theirs].map(|side| text(side, &key));
            let mut expected: Vec<_> = [ours, theirs].into_iter().filter(|side| *side != base).collect();
            expected.sort();
            expected.dedup();
            assert_eq!(
                sides(&replica, "ours", &key),
                if expected.is_empty() { vec![base] } else { expected },
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_second_merge_keeps_the_conflicts_that_the_first_left_open() {
    let replica = lone_depot();
    for name in ["a", "b", "c"] {
        replica
            .create_branch(name, "main")
            .unwrap()
            .save([Edit::put("added by all", name), Edit::put(name, "own")])
            .unwrap();
    }
    let merging = replica.branch("a").unwrap();
    merging.merge("b").unwrap();
    merging.merge("c").unwrap();
    assert_eq!(sides(&replica, "a", "added by all"), ["a", "b", "c"].map(|side| Some(side.to_owned())));

    let (count, resolved) = merging.resolve(KeyRange::ALL, &Choice::Side(1)).unwrap();
    assert_eq!((count, resolved.state("added by all").unwrap()), (1, State::Settled(Some("b".into()))));
}

#[test]
fn two_different_resolutions_are_a_new_conflict() {
    let replica = lone_depot();
    let [left, right] = ["left", "right"].map(|name| replica.create_branch(name, "main").unwrap());
    left.put("k", "left").unwrap();
    right.put("k", "right").unwrap();
    left.merge("right").unwrap();
    right.merge("left").unwrap();
    left.resolve(KeyRange::ALL, &Choice::Side(0)).unwrap();
    right.resolving().put("k", "neither").unwrap();
    left.merge("right").unwrap();
    assert_eq!(sides(&replica, "left", "k"), [Some("left".into()), Some("neither".into())]);
}

#[test]
fn undo_revert_and_cherry_pick_leave_later_work_alone() {
    let replica = lone_depot();
    let main = home(&replica);
    main.save([Edit::put("a", "1"), Edit::put("b", "1")]).unwrap();
    let first = main.commit("first").unwrap().unwrap();
    main.save([Edit::put("a", "2"), Edit::put("b", "2")]).unwrap();
    let second = main.commit("second").unwrap().unwrap().short();
    main.put("b", "3").unwrap();

    let before = main.revert(&second).unwrap();
    assert_eq!(sides(&replica, "main", "a"), [Some("1".into())]);
    assert_eq!(sides(&replica, "main", "b"), [Some("3".into())]);
    main.cherry_pick(&second).unwrap();
    assert_eq!(sides(&replica, "main", "a"), [Some("2".into())]);
    assert_eq!(sides(&replica, "main", "b"), [Some("2".into()), Some("3".into())]);
    replica.gc().unwrap();
    assert_eq!(main.undo().unwrap().diff(&before, KeyRange::ALL).count(), 0);

    let picked = replica.create_branch("old", &first.short()).unwrap().cherry_pick(&second).unwrap();
    assert_eq!(picked.root(), replica.snapshot(&second).unwrap().root());
    let history = replica.snapshot("main").unwrap().history("a").unwrap();
    assert_eq!(
        Vec::from_iter(history.writes.iter().map(|write| &write.entry.summary.message[..])),
        [&format!("Revert {second}"), "second", "first"]
    );
}

#[test]
fn a_fleet_that_opts_in_merges_json_by_field() {
    let fleet = Fleet::with_keys(0);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put("p", r#"{"owner":"A","land":{"area":1.50,"use":"farm"},"note":"x"}"#).unwrap();
    home(&fleet.depot).put("q", r#"{"owner":"A"}"#).unwrap();
    let (one, two) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&one).put("p", r#"{"owner":"B","land":{"area":1.50,"use":"farm"},"note":"x"}"#).unwrap();
    fleet.sync(&one);
    home(&one).put("p", r#"{"owner":"B","land":{"area":2.00,"use":"farm"},"note":"x"}"#).unwrap();
    home(&two).put("p", r#"{"owner":"A","land":{"area":1.50,"use":"wood"},"seen":true}"#).unwrap();
    home(&one).put("q", r#"{"owner":"B"}"#).unwrap();
    home(&two).put("q", r#"{"owner":"C"}"#).unwrap();
    fleet.sync(&two);
    fleet.sync(&one);

    assert_eq!(
        sides(&one, "main", "p"),
        [Some(r#"{"owner":"B","land":{"area":2.00,"use":"wood"},"seen":true}"#.into())]
    );
    assert_eq!(sides(&one, "main", "q").len(), 2);
    let history = one.history_from(&fleet.served.address, "p").unwrap();
    assert_eq!((history.writes.len(), history.commits_not_here), (4, 0));
}

#[test]
fn concurrent_compare_and_swap_saves_lose_no_update() {
    let replica = lone_depot();
    home(&replica).put("count", "0").unwrap();
    let add_one = |main: &larchdb::Branch| loop {
        let seen = main.snapshot().unwrap();
        let next = text(&seen, "count").unwrap().parse::<u32>().unwrap() + 1;
        match main.expecting(seen.root()).put("count", next.to_string()) {
            Err(Error::HeadMoved { .. }) => {}
            saved => return assert_eq!(text(&saved.unwrap(), "count").unwrap(), next.to_string()),
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| (0..50).for_each(|_| add_one(&home(&replica))));
        }
    });
    assert_eq!(text(&main_of(&replica), "count").unwrap(), "400");
}

#[test]
fn an_expected_root_does_not_let_a_save_overwrite_a_conflict_that_it_hides() {
    let fleet = Fleet::with_keys(1);
    let (van, rival) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&rival).put("k", "a").unwrap();
    let seen = home(&van).put("k", "b").unwrap().root();
    for replica in [&van, &rival, &van] {
        fleet.sync(replica);
    }
    let expecting = home(&van).expecting(seen);
    assert_eq!(expecting.snapshot().unwrap().root(), seen);

    assert_eq!(expecting.put("k", "c").unwrap_err().kind(), larchdb::ErrorKind::Conflict);
    assert!(expecting.replace([]).is_err());
    assert_eq!(expecting.put("other", "c").unwrap().conflict_count(), 1);
}
