//! What release 0.1 stored, every later release opens whole, syncs and applies, to the same roots and ids.
//! Never change the fixtures: a new format adds its own beside them.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::fs::{self, File};

use itertools::Itertools;
use larchdb::bundle::Scope;
use larchdb::sync::Event;
use larchdb::{Edit, ErrorKind, Replica, Role, State};
use support::frozen::*;
use support::*;

/// The stored van has a save that is not yet a commit. Sealed now, it has another id than 0.1 gave it, and so has
/// a mainline that holds it. A log's order depends on when its commits arrived. All else must be the same.
fn assert_frozen_but_for_the_last_save(name: &str, van: &Replica, found: &str) {
    const SEALED_BY_0_1: &str = "4-2473e189f5058e8607e80695bae5c832dab96740926a4f79889bc4dadc4b7b17";
    const MAINLINE_WITH_IT: &str = "559433e3473c10918417a9180f3eafbca54f7a8bf7473b6d72be040563fb290c";
    let crew = home(van).snapshot().unwrap();
    let sealed = crew.log().unwrap().map(Result::unwrap).filter(|it| it.summary.tally.is_some());
    let sealed = sealed.exactly_one().ok().unwrap();
    let mut found = found.replace(&sealed.id.to_string(), SEALED_BY_0_1);
    if sealed.in_mainline {
        found = found.replace(&crew.origin().mainline.to_string(), MAINLINE_WITH_IT);
    }
    let frozen = fs::read_to_string(fixture(name)).unwrap();
    assert_eq!(found.lines().sorted().collect_vec(), frozen.lines().sorted().collect_vec());
}

#[test]
fn both_replicas_open_whole_and_survive_collection() {
    let Thawed { depot, van, dir: _dir } = thaw();
    for _ in 0..2 {
        assert_frozen("opened.txt", &(describe(&depot) + &describe(&van)));
        depot.gc().unwrap();
        van.gc().unwrap();
    }
    assert_eq!(main_of(&van).get("plan").unwrap().unwrap(), large_value());
    assert_eq!(text(&main_of(&van), &key(3)).unwrap(), r#"{"area":30,"use":"pond","naïve \"\u0001\\":1}"#);
    let writers = main_of(&depot).history(key(1)).unwrap().writes;
    assert_eq!(
        writers.iter().map(|it| &it.entry.summary.author).sorted().collect_vec(),
        ["depot-1", "van-1", "van-2"]
    );
}

#[test]
fn undo_goes_back_through_whole_and_trimmed_moves() {
    let Thawed { van, dir: _dir, .. } = thaw();
    let survey = van.branch("survey").unwrap();
    let notes = [(); 3].map(|()| text(&survey.undo().unwrap(), "note"));
    assert_eq!(notes, [Some("second".into()), Some("first".into()), None]);
    assert_eq!(survey.snapshot().unwrap().root(), van.snapshot("night-1").unwrap().root());
}

#[test]
fn the_van_syncs_through_stored_steps() {
    let Thawed { depot, van, dir: _dir } = thaw();
    let no_trees_are_copied = |event| assert!(!matches!(event, Event::Copying { .. }));
    let synced = van.sync_observed(&serve(&depot, &[]).address, std::sync::Arc::new(no_trees_are_copied));
    assert!(synced.unwrap().is_same_mainline);
    assert_frozen_but_for_the_last_save("synced.txt", &van, &describe_version("main", &main_of(&van)));
    assert_eq!(states(&home(&van).snapshot().unwrap()), states(&main_of(&depot)));
}

#[test]
fn the_bundles_apply() {
    let Thawed { depot, van, dir: _dir } = thaw();
    let apply = |replica: &Replica, name| replica.apply_bundle(File::open(fixture(name)).unwrap()).unwrap();
    assert_eq!(apply(&van, "since.bundle").mainline, main_of(&depot).origin().mainline);
    assert_eq!(apply(&depot, "commits.bundle").commits_taken, 1);
    let crew = describe_version("crew/van-1", &home(&van).snapshot().unwrap());
    assert_frozen_but_for_the_last_save(
        "applied.txt",
        &van,
        &(describe_version("main", &main_of(&depot)) + &crew),
    );
}

#[test]
fn the_unused_invitation_and_the_whole_bundle_make_a_new_van() {
    let Thawed { depot, dir, .. } = thaw();
    let invitation = fs::read_to_string(fixture("van-4.invite")).unwrap().parse().unwrap();
    let seed = Some(fixture("whole.bundle"));
    let van = join(&serve(&depot, &[]).address, &dir.path().join("van-4"), &invitation, seed);
    assert_eq!(states(&main_of(&van)), states(&main_of(&depot)));
}

#[test]
fn a_newer_disk_format_is_refused_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let mut head = fs::read(fixture("van-1/head")).unwrap();
    // The magic bytes, the format, and a few bytes that only that format could read.
    head.truncate(15);
    head[8] = 4;
    head.extend(xxhash_rust::xxh3::xxh3_64(&head).to_le_bytes());
    fs::write(dir.path().join("head"), head).unwrap();

    let error = Replica::open(dir.path()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Invalid);
    assert_eq!(error.to_string(), "the store has format 4, which is newer than this program: upgrade Larch");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_newer_bundle_is_refused() {
    let mut bundle = fs::read(fixture("commits.bundle")).unwrap();
    bundle["larch bundle\n".len()] = 5;
    let error = thaw().depot.apply_bundle(&bundle[..]).unwrap_err();
    assert_eq!(error.to_string(), "the bundle has format 5; upgrade Larch to read it");
}

fn large_value() -> Vec<u8> {
    (0..30_000).flat_map(|line| format!("line {}\n", line % 97).into_bytes()).collect()
}

#[test]
#[ignore = "run once, for a new format"]
fn write_the_fixtures() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init_in(environment("depot-1"), &dir.path().join("depot-1"), "depot-1").unwrap();
    depot.set_merges_fields(true).unwrap();
    let parcels = (0..400).map(|n| Edit::put(key(n), format!(r#"{{"area":{n},"use":"field"}}"#)));
    let oddities = [Edit::put("", ""), Edit::put(vec![0xff, 0], vec![0]), Edit::put("plan", large_value())];
    home(&depot).save(parcels.chain(oddities)).unwrap();
    home(&depot).commit("The first survey").unwrap();
    let served = serve(&depot, &[]);
    let invite = |name: &str| {
        let inviter = Replica::open_in(environment(&format!("to {name}")), depot.dir()).unwrap();
        inviter.invite(name, Role::Van).unwrap()
    };
    let [van, rival, _stolen] = ["van-1", "van-2", "van-3"]
        .map(|name| join(&served.address, &dir.path().join(name), &invite(name), None));
    depot.revoke("van-3").unwrap();
    let sync = |replica: &Replica| replica.sync(&served.address).unwrap();
    let [sync_van, sync_rival] = [&van, &rival].map(|replica| move || sync(replica));

    let photo = |replica: &Replica| Edit::put("photo", replica.name().repeat(1000));
    let pond = r#"{"area":3,"use":"pond","naïve \"\u0001\\":1}"#;
    home(&van)
        .save([Edit::put(key(1), "orchard"), Edit::delete(key(2)), Edit::put(key(3), pond), photo(&van)])
        .unwrap();
    let larger = Edit::put(key(3), r#"{"area":30,"use":"field"}"#);
    home(&rival)
        .save([Edit::put(key(1), "meadow"), Edit::put(key(2), "wood"), larger, photo(&rival)])
        .unwrap();
    sync_van();
    sync_rival();
    sync_van();
    assert!(matches!(main_of(&van).state("photo").unwrap(), State::Conflict(_)));
    for replica in [&depot, &van] {
        replica.tag("night-1", "main").unwrap();
        let survey = replica.create_branch("survey", "night-1").unwrap();
        survey.put("note", "first").unwrap();
        survey.commit("A note").unwrap();
        survey.put("note", "second").unwrap();
        replica.set_settings(&larchdb::Settings { version_days: 30, change_days: 60 }).unwrap();
        replica.gc().unwrap();
        survey.put("note", "third").unwrap();
    }

    // The van is left two steps behind, with a commit and a save that mainline lacks.
    for n in [4, 5] {
        home(&rival).put(key(n), format!(r#"{{"area":{n},"use":"road"}}"#)).unwrap();
        sync_rival();
    }
    home(&van)
        .save([Edit::put(key(2), "resolved"), Edit::put(key(4), r#"{"area":40,"use":"field"}"#)])
        .unwrap();
    home(&van).commit("Second day").unwrap();
    home(&van).put(key(5), "not yet a commit").unwrap();
    home(&rival).save([Edit::put("photo", "resolved"), Edit::delete(key(6))]).unwrap();
    drop(served);

    fs::create_dir(fixture("")).unwrap();
    let since = Scope::Since(main_of(&van).origin().mainline);
    for (name, maker, scope) in
        [("whole", &depot, Scope::Whole), ("since", &depot, since), ("commits", &rival, Scope::Commits)]
    {
        maker.write_bundle(&scope, File::create(fixture(&format!("{name}.bundle"))).unwrap()).unwrap();
    }
    fs::write(fixture("van-4.invite"), format!("{}\n", invite("van-4"))).unwrap();
    for replica in [&depot, &van] {
        let stored = fixture(replica.name());
        copy_dir(replica.dir(), &stored);
        // None of these holds any data.
        fs::remove_dir_all(stored.join("parcels/drafts")).unwrap();
        fs::remove_dir_all(stored.join("run")).unwrap();
        fs::remove_file(stored.join("reserve")).unwrap();
    }
}

#[test]
fn neither_a_read_nor_a_refused_update_shuts_the_earlier_release_out() {
    let Thawed { depot, dir, .. } = thaw();
    let backup = dir.path().join("backup");
    copy_dir(&fixture("depot-1"), &backup);
    assert_eq!(depot.update_backup(&backup).map(drop).unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(main_of(&Replica::open_to_read(&backup).unwrap()).root(), main_of(&depot).root());
    assert_eq!(fs::read(backup.join("head")).unwrap(), fs::read(fixture("depot-1/head")).unwrap());
}

#[test]
fn nor_does_a_command_that_lists_or_copies() {
    let larch = crate::cli_support::Scratch::with_depot();
    copy_dir(&fixture("depot-1"), &larch.path("old"));
    for command in
        ["members", "branch", "tag", "policy", "settings", "index", "scope", "recovery", "backup copy"]
    {
        larch.ok(&format!("-C old {command}"));
        assert_eq!(
            fs::read(larch.path("old/head")).unwrap(),
            fs::read(fixture("depot-1/head")).unwrap(),
            "{command}"
        );
    }
    assert_eq!(larch.ok("-C copy root"), larch.ok("-C old root"));
}
