//! A resumed watch and a proof never pass over a conflict, though the root does.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;
use crate::support;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use cli_support::{Running, Scratch};
use http_support::Served;
use itertools::Itertools;
use larchdb::{Choice, Error, ErrorKind, KeyRange, Proof, Replica, Settings, Snapshot, Update};
use rand::{Rng, SeedableRng};
use support::{Fleet, home, key, serve};

fn updates(old: &Snapshot, new: &Snapshot) -> Vec<Update> {
    old.diff(new, KeyRange::ALL).map(Result::unwrap).collect()
}

fn resumed(replica: &Replica, cursor: &str) -> larchdb::Result<Vec<Update>> {
    let changed = replica.watch_since(replica.default_branch(), cursor)?.poll()?;
    Ok(changed.map_or(Vec::new(), |it| updates(&it.old, &it.new)))
}

#[test]
fn every_cursor_of_a_busy_van_resumes_exactly_or_expires() {
    let (fleet, mut random) = (Fleet::with_keys(3), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let (van, rival) = (fleet.van("van-1"), fleet.van("van-2"));
    let mut seen = Vec::new();
    for _ in 0..40 {
        let writer = if random.random() { &van } else { &rival };
        match random.random_range(0..6) {
            0 => drop(home(writer).commit("").unwrap()),
            1 | 2 => drop(fleet.sync(writer)),
            _ => {
                let [key, value] = [(); 2].map(|()| random.random_range(0..3).to_string());
                home(writer).resolving().put(key, value).unwrap();
            }
        }
        seen.push(home(&van).snapshot().unwrap());
    }
    fleet.sync(&van);
    let now = home(&van).snapshot().unwrap();
    for old in &seen {
        assert_eq!(resumed(&van, &old.watch_cursor()).unwrap(), updates(old, &now));
    }
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    van.gc().unwrap();
    let mut expired = 0;
    for old in &seen {
        match resumed(&van, &old.watch_cursor()) {
            Err(Error::Expired) => expired += 1,
            found => assert_eq!(found.unwrap(), updates(old, &now)),
        }
    }
    assert!(expired > 0);
}

#[test]
fn a_depots_cursors_outlast_its_mainlines() {
    let fleet = Fleet::with_keys(3);
    let (vans, mut seen) = ([fleet.van("van-1"), fleet.van("van-2")], Vec::new());
    for round in 0..4 {
        for van in &vans {
            home(van).resolving().put(key(round % 2), format!("{} {round}", van.name())).unwrap();
        }
        for van in &vans {
            fleet.sync(van);
            seen.push(fleet.depot.integrate().unwrap().main);
        }
    }
    let now = home(&fleet.depot).snapshot().unwrap();
    let seen =
        Vec::from_iter(seen.into_iter().map(|old| (old.watch_cursor(), old.stamp(), updates(&old, &now))));
    fleet.depot.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    fleet.depot.gc().unwrap();
    assert!(
        matches!(resumed(&fleet.depot, &seen[0].1.to_string()), Err(Error::Expired)),
        "a stamp is no cursor"
    );
    for (cursor, _, changes) in seen {
        assert_eq!(resumed(&fleet.depot, &cursor).unwrap(), changes);
    }
}

#[test]
fn a_cursor_at_the_days_last_save_outlasts_the_night_and_a_collection() {
    let fleet = Fleet::with_keys(3);
    let (van, rival) = (fleet.van("van-1"), fleet.van("van-2"));
    let cursor = home(&van).put("a", "1").unwrap().watch_cursor();
    home(&rival).put("b", "2").unwrap();
    fleet.sync(&rival);
    fleet.sync(&van);
    van.gc().unwrap();
    assert_eq!(resumed(&van, &cursor).unwrap().iter().map(|it| &it.key).collect::<Vec<_>>(), ["b"]);
}

#[test]
fn http_resumes_from_a_cursor_and_never_from_a_root_or_an_origin() {
    let Served { replica, client, .. } = &Served::new();
    let main = replica.branch("main").unwrap();
    replica.create_branch("rival", "main").unwrap().put("k", "a").unwrap();
    main.put("k", "b").unwrap();
    let start = client.stream("GET /v1/watch").next().unwrap().unwrap();
    let watch = |member: &str| format!("GET /v1/watch?since={}", start[member].as_str().unwrap());
    assert_eq!(start["root"], main.merge("rival").unwrap().root().to_string());
    let mut lines = client.stream(&watch("cursor")).map(Result::unwrap);
    assert_eq!(lines.next().unwrap()["conflict"], true);
    let in_conflict = lines.next().unwrap();
    client.call(&watch("root")).is(400);
    assert_eq!(client.call(&watch("origin")).is(410).json()["error"], "expired");

    main.resolve(KeyRange::ALL, &Choice::Provisional).unwrap();
    let line = format!("GET /v1/watch?since={}", in_conflict["stamp"].as_str().unwrap());
    assert_eq!(client.stream(&line).next().unwrap().unwrap()["resolved"], true);
}

#[test]
fn a_command_that_stopped_in_the_middle_of_a_move_gets_all_of_it_again() {
    let larch = Scratch::with_depot();
    let stamp = larch.json("put a 1")[0]["stamp"].as_str().unwrap().to_owned();
    larch.ok("put b 2");
    larch.ok("put c 3");
    let since = |cursor: &str| larch.start(&format!("watch --json --since {cursor}"));
    let mut watch = since(&stamp);
    let [b, c] = [(); 2].map(|()| watch.until(|_| true));
    larch.ok("put d 4");
    for (line, next) in [(b, "b"), (c, "d")] {
        assert_eq!(since(line["cursor"].as_str().unwrap()).until(|_| true)["key"], next);
    }
    larch.fails(12, &format!("watch --since {}", "0".repeat(64)), "expired");
}

#[test]
fn a_move_outside_the_range_brings_no_new_cursor_to_the_middle_of_the_next() {
    let larch = Scratch::with_depot();
    let main = Replica::open(larch.path("depot")).unwrap().branch("main").unwrap();
    let (notes, stderr) = std::io::pipe().unwrap();
    let mut command = larch.command("watch --json --prefix s/");
    command.stderr(stderr);
    let mut watch = Running::of(command);
    let mut told = BufReader::new(notes).lines().filter(|line| line.as_ref().unwrap().contains("cursor"));
    let mut cursors_of_a_move = |value: &'static str| {
        main.save(["s/1", "s/2"].map(|key| larchdb::Edit::put(key, value))).unwrap();
        [(); 2].map(|()| watch.until(|_| true)["cursor"].clone())
    };
    told.next().unwrap().unwrap();
    let [_, first] = cursors_of_a_move("a");
    main.put("other", "1").unwrap();
    told.next().unwrap().unwrap();
    let [midway, second] = cursors_of_a_move("b");
    assert!(midway == first && second != first);
}

#[test]
fn half_a_move_never_names_a_branch_as_its_cursor() {
    let larch = Scratch::with_depot();
    for line in ["branch old", "put a 1", "put b 2"] {
        larch.ok(line);
    }
    let half = larch.start("watch --json --since old").until(|_| true);
    larch.ok("-b old merge main");
    larch.ok("put c 3");
    let mut resumed = larch.start(&format!("watch --json --since {}", half["cursor"].as_str().unwrap()));
    assert_eq!(resumed.until(|_| true)["key"], "a");
}

#[test]
fn nor_a_tag_which_can_be_made_again() {
    let larch = Scratch::with_depot();
    for line in ["tag nightly", "put a 1", "put b 2"] {
        larch.ok(line);
    }
    let half = larch.start("watch --json --since nightly").until(|_| true);
    for line in ["tag -d nightly", "tag nightly", "put c 3"] {
        larch.ok(line);
    }
    let mut resumed = larch.start(&format!("watch --json --since {}", half["cursor"].as_str().unwrap()));
    assert_eq!(resumed.until(|_| true)["key"], "a");
}

#[test]
fn an_idle_watch_of_another_crew_writes_nothing() {
    let fleet = Fleet::with_keys(20_000);
    let (van, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&van).save((0..200).map(|n| larchdb::Edit::put(key(n * 100), "new"))).unwrap();
    van.sync(&serve(&carrier, &[]).address).unwrap();
    let mut watch = carrier.watch("crew/van-1").unwrap();
    watch.poll().unwrap();
    let before = carrier.status().unwrap().usage.disk_bytes;
    assert!((0..200).all(|_| watch.poll().unwrap().is_none()));
    assert!(carrier.status().unwrap().usage.disk_bytes < before + (1 << 20));
}

#[test]
fn a_watch_ends_with_its_reader() {
    let larch = Scratch::with_depot();
    let mut watch = larch.command("watch").stdout(Stdio::piped()).spawn().unwrap();
    drop(watch.stdout.take());
    assert!(watch.wait().unwrap().success());
}

#[test]
fn a_proof_cannot_hide_a_conflict_from_a_stamp() {
    let served = Served::new();
    let main = served.replica.branch("main").unwrap();
    served.collide("k", ["one", "two"]);
    let open = main.put("other", "1").unwrap();
    let (_, settled) = main.resolve(KeyRange::ALL, &Choice::Provisional).unwrap();
    let proof = |version: &Snapshot, key| Proof::from_bytes(&version.prove(key).unwrap().to_bytes()).unwrap();
    assert_eq!(open.root(), settled.root());
    for trusted in [open.stamp(), open.root()] {
        assert_eq!(proof(&open, "k").check(trusted, b"k").unwrap_err().kind(), ErrorKind::Conflict);
        assert_eq!(proof(&open, "other").check(trusted, b"other").unwrap().unwrap(), "1");
    }
    assert!(proof(&settled, "k").verdict(open.stamp(), b"k").is_err());
    assert!(!proof(&settled, "k").verdict(open.root(), b"k").unwrap().covers_conflicts);

    let bytes = open.prove("k").unwrap().to_bytes();
    for place in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[place] ^= 1;
        for forged in [&altered[..], &bytes[..place], &bytes[place..]] {
            let verdict = Proof::from_bytes(forged).and_then(|it| it.verdict(open.stamp(), b"k"));
            assert!(verdict.ok().is_none_or(|it| it.in_conflict && it.value.unwrap() == "two"));
        }
    }
}

#[test]
fn a_proof_of_the_contents_alone_still_checks_against_its_root() {
    let nodes = larch_tree::MemoryNodes::default();
    let tree = larch_tree::Tree::EMPTY.apply(&nodes, [Ok(larchdb::Edit::put("k", "v"))]).unwrap();
    let proof = Proof::from_bytes(&tree.prove(&nodes, b"k").unwrap().to_bytes()).unwrap();
    assert_eq!(proof.check(tree.hash(), b"k").unwrap().unwrap(), "v");
}

#[test]
fn check_proof_marks_a_provisional_value() {
    let larch = Scratch::with_depot();
    for line in ["branch b", "-b b put k A", "put k B", "merge b"] {
        larch.ok(line);
    }
    larch.write("proof", larch.ok("prove k"));
    for member in ["stamp", "root"] {
        let line =
            format!("check-proof k proof --{member} {}", larch.json("root")[0][member].as_str().unwrap());
        assert_eq!(larch.ok(&line), "In conflict: k has the provisional value B");
        assert_eq!(larch.json(&line)[0]["conflict"], true);
    }
}

#[test]
fn a_cursor_lasts_until_a_collection_through_undo_and_any_number_of_saves() {
    let replica = support::in_memory(&larch_store::MemoryDisk::new());
    let main = home(&replica);
    let mut seen = Vec::new();
    for number in 0..2300 {
        let saved = main.put(key(number % 50), number.to_string()).unwrap();
        if number % 97 == 0 || number % 500 >= 498 {
            seen.push(saved);
            seen.push(main.put("typo", number.to_string()).unwrap());
            main.undo().unwrap();
        }
    }
    let now = main.snapshot().unwrap();
    for old in &seen {
        assert_eq!(resumed(&replica, &old.watch_cursor()).unwrap(), updates(old, &now));
    }
    replica.gc().unwrap();
    assert!(matches!(resumed(&replica, &seen[3].watch_cursor()), Err(Error::Expired)));
}

#[test]
fn damage_that_only_a_deleted_tag_reached_is_reported_once_and_fails_no_backup() {
    for is_verified_first in [false, true] {
        let scratch = Scratch::new();
        let dir = scratch.path("lone");
        let replica = Replica::init(&dir, "lone").unwrap();
        replica.create_branch("side", "main").unwrap().put("scan", support::noise(1, 3 << 20)).unwrap();
        let doomed = replica.tag("nightly", "side").unwrap().stamp().to_string();
        replica.delete_branch("side").unwrap();
        replica.gc().unwrap();
        let sound = ["a", "b"].map(|key| home(&replica).put(key, "1").unwrap());
        support::damage::damage_nodes(&dir);
        let back_up = |name| replica.back_up_anywhere(scratch.path(name));
        assert!(back_up("refused").is_err() && !replica.verify().unwrap().damaged.is_empty());
        replica.delete_tag("nightly").unwrap();
        if is_verified_first {
            let verified = replica.verify().unwrap();
            assert!(!verified.damaged.is_empty() && verified.only_in_deleted_work);
            assert_eq!(replica.verify().unwrap().damaged, []);
        }
        for replica in [&back_up("copy").unwrap(), &replica] {
            assert_eq!(replica.verify().unwrap().damaged, []);
            assert_eq!(resumed(replica, &doomed).unwrap_err().kind(), ErrorKind::Expired);
            assert_all_resume(replica, &sound, "a deleted tag");
        }
    }
}

#[test]
fn a_deleted_branchs_commit_is_back_once_a_fault_has_passed() {
    for check in ["verify", "backup copy"] {
        let larch = Scratch::with_depot();
        larch.write("scan", support::noise(1, 3 << 20));
        for line in ["branch side", "-b side put scan --file scan"] {
            larch.ok(line);
        }
        let commit = larch.ok("-b side commit");
        for line in ["branch -d side", "gc"] {
            larch.ok(line);
        }
        let segments = larch.path("depot/segments").read_dir().unwrap().map(|it| it.unwrap().path());
        let largest = segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let sound = std::fs::read(&largest).unwrap();
        support::damage::damage_nodes(&larch.path("depot"));
        assert!(larch.exits(8, "verify").1.contains(&commit[..10]));
        std::fs::write(largest, sound).unwrap();
        larch.ok(check);
        larch.ok(&format!("merge {commit}"));
    }
}

#[test]
fn checking_a_copy_changes_nothing_in_it() {
    let scratch = Scratch::new();
    let dir = scratch.path("lone");
    let replica = Replica::init(&dir, "lone").unwrap();
    let side = replica.create_branch("side", "main").unwrap();
    side.put("scan", support::noise(1, 3 << 20)).unwrap();
    side.commit("").unwrap();
    replica.delete_branch("side").unwrap();
    replica.gc().unwrap();
    let segments = |dir: &std::path::Path| {
        let paths = dir.join("segments").read_dir().unwrap().map(|it| it.unwrap().path()).sorted();
        paths.map(|path| (std::fs::read(&path).unwrap(), path)).collect_vec()
    };
    let check_a_copy = |name, is_damaged: bool| {
        let copy = scratch.path(name);
        assert!(std::process::Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
        let before = segments(&copy);
        assert_eq!(Replica::open(&copy).unwrap().verify().unwrap().damaged.is_empty(), !is_damaged);
        assert!(segments(&copy) == before, "{name}");
    };
    let (sound, largest) = segments(&dir).into_iter().max_by_key(|(bytes, _)| bytes.len()).unwrap();
    support::damage::damage_nodes(&dir);
    check_a_copy("damaged", true);
    assert!(replica.verify().unwrap().only_in_deleted_work);
    std::fs::write(largest, sound).unwrap();
    check_a_copy("with a commit aside", false);
}

#[test]
fn reading_a_crews_branch_changes_no_backup() {
    let fleet = Fleet::with_keys(3);
    let (van, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&van).put("a", "1").unwrap();
    van.sync(&serve(&carrier, &[]).address).unwrap();
    let dir = fleet.dir.path().join("backup");
    let backup = carrier.back_up_anywhere(&dir).unwrap();
    let store = larch_store::Store::open(larchdb::Environment::default().disk, &dir).unwrap();
    let before = store.sequence().unwrap();
    assert_eq!(support::text(&backup.snapshot("crew/van-1").unwrap(), "a").unwrap(), "1");
    assert_eq!(store.sequence().unwrap(), before);
}

#[test]
fn a_cursor_in_the_middle_of_a_commit_outlasts_a_revert() {
    let replica = support::in_memory(&larch_store::MemoryDisk::new());
    let main = home(&replica);
    main.put("z", "1").unwrap();
    let mistake = main.commit("").unwrap().unwrap();
    let seen = main.put("a", "1").unwrap();
    main.put("b", "1").unwrap();
    main.revert(&mistake.to_string()).unwrap();
    assert_eq!(resumed(&replica, &seen.watch_cursor()).unwrap(), updates(&seen, &main.snapshot().unwrap()));
}

#[test]
fn a_cursor_at_a_commit_that_joined_a_conflict_outlasts_a_collection() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let (crew, trial) = (home(&van), van.create_branch("trial", "main").unwrap());
    trial.put(key(0), "tried").unwrap();
    let tried = trial.commit("").unwrap().unwrap();
    crew.put(key(0), "ours").unwrap();
    fleet.sync(&van);
    crew.cherry_pick(&tried.to_string()).unwrap();
    let seen = ["first", "second", "third"].map(|name| {
        crew.commit("").unwrap();
        let seen = crew.snapshot().unwrap();
        crew.put(name, "1").unwrap();
        seen
    });
    fleet.sync(&van);
    van.gc().unwrap();
    for old in &seen {
        assert_eq!(resumed(&van, &old.watch_cursor()).unwrap(), updates(old, &crew.snapshot().unwrap()));
    }
}

#[test]
fn another_crews_branch_is_read_and_watched_through_a_gap_in_its_commits() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    let save =
        |key: &'static str, value: Vec<u8>| support::commit_edit(&home(&van), larchdb::Edit::put(key, value));
    save("first", b"1".into());
    fleet.sync(&van);
    let mut watch = fleet.depot.watch("crew/van-1").unwrap();
    save("large", support::noise(1, 3 << 20));
    let last = save("small", b"1".into());
    support::eventually("the later commit has come alone", || {
        van.sync(&support::cut_after(&fleet.served.address, [300 << 10, u64::MAX])).unwrap_err();
        fleet.depot.status().unwrap().waiting.iter().any(|it| it.id == last)
    });
    assert!(watch.poll().unwrap().is_none());
    assert_eq!(fleet.depot.snapshot("crew/van-1").unwrap().root(), support::main_of(&fleet.depot).root());
    fleet.sync(&van);
    let changed = watch.poll().unwrap().unwrap();
    assert_eq!(updates(&changed.old, &changed.new).len(), 2);
}

#[test]
fn another_crews_stamps_resume_and_work_on_a_newer_mainline_waits_for_it() {
    let fleet = Fleet::with_keys(3);
    let (van, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    let served = serve(&carrier, &[]);
    let seen = ["a", "b", "c"].map(|key| {
        home(&van).put(key, "1").unwrap();
        van.sync(&served.address).unwrap();
        carrier.snapshot("crew/van-1").unwrap()
    });
    drop(served);
    let resume_all = || {
        let now = carrier.snapshot("crew/van-1").unwrap();
        for old in &seen {
            let mut watch = carrier.watch_since("crew/van-1", &old.stamp().to_string()).unwrap();
            assert_eq!(
                watch.poll().unwrap().map_or(Vec::new(), |it| updates(&it.old, &it.new)),
                updates(old, &now)
            );
        }
    };
    resume_all();
    // This is too large for a bundle to offer unasked.
    home(&fleet.depot).put("news", support::noise(1, 1 << 20)).unwrap();
    fleet.sync(&van);
    home(&van).put("d", "1").unwrap();
    carrier.apply_bundle(&support::members::bundle(&van, larchdb::bundle::Scope::Commits)[..]).unwrap();
    assert_eq!(support::text(&carrier.snapshot("crew/van-1").unwrap(), "d"), None);
    resume_all();
    fleet.sync(&carrier);
    resume_all();
    assert_eq!(support::text(&carrier.snapshot("crew/van-1").unwrap(), "d").unwrap(), "1");
}

#[test]
fn another_crews_work_on_a_mainline_that_is_not_here_fails_no_read() {
    let fleet = Fleet::with_keys(3);
    let behind = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    home(&fleet.depot).put("news", "1").unwrap();
    // A clone brings the value, but not a commit that the last backup has.
    fleet.depot.back_up_anywhere(fleet.dir.path().join("later")).unwrap();
    let van = fleet.van("van-1");
    let id = support::commit_edit(&home(&van), larchdb::Edit::put("d", "1"));
    van.sync(&serve(&behind, &[]).address).ok();
    assert!(behind.status().unwrap().waiting.iter().any(|it| it.id == id));
    assert_eq!(behind.snapshot("crew/van-1").unwrap().root(), support::main_of(&behind).root());
    assert!(matches!(home(&behind).merge("crew/van-1"), Err(Error::MainlineBehind(_))));
}

/// Both the cursor and the bare stamp of each version resume exactly.
fn assert_all_resume(replica: &Replica, seen: &[Snapshot], story: impl std::fmt::Debug) {
    let now = home(replica).snapshot().unwrap();
    for (step, old) in seen.iter().enumerate() {
        for since in [old.watch_cursor(), old.stamp().to_string()] {
            let found = resumed(replica, &since).map_err(|error| error.to_string());
            assert_eq!(found, Ok(updates(old, &now)), "step {step} of {story:?}");
        }
    }
}

#[test]
fn whatever_moves_a_branch_every_version_resumes_until_a_collection() {
    for seed in 0..6 {
        let (fleet, mut random) = (Fleet::with_keys(3), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let (van, mut seen, mut story) = (fleet.van("van-1"), Vec::new(), Vec::new());
        let (crew, mut commits) = (home(&van).resolving(), Vec::new());
        for step in 0..50 {
            let [key, value] = [(); 2].map(|()| random.random_range(0..4).to_string());
            let (action, side) = (random.random_range(0..12), van.branch("side"));
            let commit =
                commits.get(random.random_range(0..=commits.len())).map_or(String::new(), String::clone);
            story.push(action);
            // Some are refused, as an undo with nothing to take back is.
            let _refusal = match action {
                0 => crew.commit("").map(|id| commits.extend(id.map(|id| id.to_string()))),
                1 => van.sync(&fleet.served.address).map(drop),
                2 => home(&fleet.depot)
                    .resolving()
                    .put(key, format!("depot {step}"))
                    .and_then(|_| fleet.depot.integrate())
                    .map(drop),
                3 => crew.undo().map(drop),
                4 => crew.revert(&commit).map(drop),
                5 => crew.cherry_pick(&commit).map(drop),
                6 => crew.merge("side").map(drop),
                7 => side
                    .or_else(|_| van.create_branch("side", "main"))
                    .and_then(|it| it.resolving().put(key, value))
                    .map(|it| seen.push(it)),
                8 => van.delete_branch("side").map(drop),
                _ => crew.put(key, value).map(drop),
            };
            seen.push(crew.snapshot().unwrap());
        }
        fleet.sync(&van);
        assert_all_resume(&van, &seen, (seed, story));
    }
}

#[test]
fn a_stamp_outlasts_the_tag_that_was_read() {
    let replica = support::in_memory(&larch_store::MemoryDisk::new());
    replica.create_branch("side", "main").unwrap().put("a", "1").unwrap();
    let seen = replica.tag("nightly", "side").unwrap();
    replica.delete_branch("side").unwrap();
    replica.gc().unwrap();
    replica.delete_tag("nightly").unwrap();
    assert_all_resume(&replica, &[seen], "a tag");
}

#[test]
fn a_cursor_in_the_middle_of_a_commit_outlasts_a_restore() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    let seen = ["a", "b", "c"].map(|key| home(&van).put(key, "1").unwrap());
    let [raw, backup] = ["raw", "backup"].map(|name| fleet.dir.path().join(name));
    support::copy_dir(van.dir(), &raw);
    van.back_up_anywhere(&backup).unwrap();
    home(&van).put("d", "1").unwrap();
    fleet.sync(&van);
    for dir in [raw, backup] {
        let restored = Replica::open(&dir).unwrap();
        home(&restored).put("e", "1").unwrap();
        fleet.sync(&restored);
        assert_all_resume(&restored, &seen, dir);
    }
}

#[test]
fn a_cursor_at_a_sound_version_outlasts_a_rescue_or_a_repair() {
    for is_undone in [false, true] {
        let (fleet, disk) = (Fleet::with_keys(2000), larch_store::MemoryDisk::new());
        let van = fleet.van_on("van-1", &disk);
        let seen = [1, 2].map(|number| home(&van).put(key(number), "sound").unwrap().stamp().to_string());
        let doomed = support::noise(1, 100_000);
        home(&van).put("scan", doomed.clone()).unwrap();
        if is_undone {
            home(&van).undo().unwrap();
        }
        // This closes the log, and is no collection of the replica's history.
        let store = larch_store::Store::open(std::sync::Arc::new(disk.clone()), van.dir()).unwrap();
        store.collect().unwrap();
        drop((van, store));
        for path in disk.files() {
            let bytes = larch_store::Disk::read(&disk, &path, u64::MAX).unwrap();
            let at = bytes.windows(32).positions(|it| it == &doomed[50_000..50_032]);
            at.flat_map(|at| [at, at + 1]).for_each(|at| disk.flip(&path, at as u64).unwrap());
        }
        let open = |disk| {
            let environment = larchdb::Environment { disk: std::sync::Arc::new(disk), ..Default::default() };
            Replica::open_in(environment, "/van".as_ref()).unwrap()
        };
        // The repair must meet the damage too, so the check has a disk of its own.
        assert!(!open(disk.copy()).verify().unwrap().damaged.is_empty());
        let van = open(disk);
        assert_eq!(van.repair(&fleet.served.address).unwrap().damaged, []);
        home(&van).put("later", "1").unwrap();
        assert_eq!(seen.map(|stamp| resumed(&van, &stamp).unwrap().len()), [2, 1]);
    }
}

#[test]
fn a_fresh_cursor_resumes_though_only_its_branch_still_has_its_mainline() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    let trial = van.create_branch("trial", "main").unwrap();
    trial.put(key(1), "meadow").unwrap();
    for day in 0..3 {
        home(&fleet.depot).put(key(2), format!("day {day}")).unwrap();
        fleet.sync(&van);
        (day == 0).then(|| trial.merge("main").unwrap());
    }
    van.gc().unwrap();
    let cursor = trial.snapshot().unwrap().watch_cursor();
    assert!(cursor.ends_with(".guess"), "{cursor}");
    assert!(van.watch_since("trial", &cursor).unwrap().poll().unwrap().is_none());
}
