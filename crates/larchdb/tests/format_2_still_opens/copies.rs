//! Vans that were upgraded in the midst of dealing with a copy, as `history.sh` in their folder shows.

use super::*;

const FLEET: &str = "copies-under-0.2";
/// A day after the fleet was made, so that no certificate has run out.
const NOW: u64 = 1_799_490_000;

fn thaw_with_depot(van: &str) -> ([Replica; 2], tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let replicas = [van, "depot"].map(|name| {
        copy_dir(&fixture(FLEET, name), &dir.path().join(name));
        let environment = Environment { clock: Arc::new(|| NOW), ..Environment::default() };
        Replica::open_in(environment, &dir.path().join(name)).unwrap()
    });
    replicas[1].confirm_members().unwrap();
    (replicas, dir)
}

fn deliver(van: &Replica, depot: &Replica) {
    let mut bundle = Vec::new();
    van.write_bundle(&larchdb::bundle::Scope::Commits, &mut bundle).unwrap();
    depot.apply_bundle(&bundle[..]).unwrap();
}

fn sides(depot: &Replica, key: &str) -> Vec<larchdb::Bytes> {
    states(&main_of(depot))[key.as_bytes()].iter().flatten().cloned().sorted().collect()
}

#[test]
fn what_a_copy_had_put_in_doubt_arrives_and_replaces_nothing() {
    for name in ["copied", "stale"] {
        let ([van, depot], _dir) = thaw_with_depot(name);
        van.gc().unwrap();
        deliver(&van, &depot);
        assert_eq!(sides(&depot, name), ["new", "old"]);
    }
}

#[test]
fn a_merge_that_was_undone_before_the_upgrade_is_doubted_until_it_is_made_again() {
    for is_image_first in [true, false] {
        let ([van, depot], _dir) = thaw_with_depot("undid");
        if !is_image_first {
            deliver(&van, &depot);
        }
        apply(&depot, FLEET, "undid-image.bundle");
        deliver(&van, &depot);
        assert_eq!(sides(&depot, "undid"), ["new", "old"]);

        home(&van).merge("trial").unwrap();
        deliver(&van, &depot);
        assert_eq!(sides(&depot, "undid"), ["new"]);
    }
}

#[test]
fn an_undone_merge_is_doubted_though_its_van_is_never_upgraded() {
    let ([_, depot], _dir) = thaw_with_depot("undid");
    ["undid-later.bundle", "undid-image.bundle"].into_iter().for_each(|bundle| apply(&depot, FLEET, bundle));
    assert_eq!(sides(&depot, "undid"), ["new", "old"]);
}

/// A van that had never undone its merge would have sent the same commits.
#[test]
fn if_the_image_is_heard_first_its_merge_stands_until_it_is_reverted() {
    let ([_, depot], _dir) = thaw_with_depot("undid");
    ["undid-image.bundle", "undid-later.bundle"].into_iter().for_each(|bundle| apply(&depot, FLEET, bundle));
    assert_eq!(sides(&depot, "undid"), ["new"]);

    let merged = main_of(&depot).log().unwrap().map(Result::unwrap).find(|it| it.summary.branch == "trial");
    home(&depot).revert(&merged.unwrap().id.to_string()).unwrap();
    depot.integrate().unwrap();
    assert_eq!(sides(&depot, "undid"), ["old"]);
}

fn depot_after(fleet: &str, bundles: &[&str]) -> (Replica, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&fixture(fleet, "depot"), &dir.path().join("depot"));
    let environment = Environment { clock: Arc::new(|| NOW + 86_400), ..Environment::default() };
    let depot = Replica::open_in(environment, &dir.path().join("depot")).unwrap();
    depot.confirm_members().unwrap();
    bundles.iter().for_each(|bundle| apply(&depot, fleet, &format!("{bundle}.bundle")));
    (depot, dir)
}

#[test]
fn a_save_that_was_taken_back_is_a_conflict_though_its_van_is_never_upgraded() {
    for order in [["original", "image"], ["image", "original"]] {
        let (depot, _dir) = depot_after("image-under-0.2", &order);
        assert_eq!(sides(&depot, "undone"), ["new", "old"]);
    }
}

#[test]
fn saves_that_such_an_image_only_repeats_stand_until_the_original_takes_them_back() {
    let all = ["original", "image", "put-back"];
    for order in all[..2].iter().copied().permutations(2).chain(all.into_iter().permutations(3)) {
        let (depot, _dir) = depot_after("twins-under-0.2", &order);
        assert_eq!(sides(&depot, "kept"), ["new"], "{order:?}");
        assert_eq!(main_of(&depot).get("gone").unwrap(), None);
        assert_eq!(sides(&depot, "record"), [r#"{"a":1,"b":0}"#, r#"{"a":1,"b":1}"#]);
        assert_eq!(sides(&depot, "undone"), ["new", "old"][..order.len() - 1], "{order:?}");
    }
}

#[test]
fn reading_a_backup_leaves_it_as_its_release_made_it() {
    let dir = tempfile::tempdir().unwrap();
    let (made, backup) = (fixture("backup-of-format-2", "backup"), dir.path().join("backup"));
    copy_dir(&made, &backup);
    for command in ["verify", "status", "scan", "count", "log", "conflicts", "export", "held"] {
        let mut larch = std::process::Command::new(env!("CARGO_BIN_EXE_larch"));
        let done = larch.arg("-C").arg(&backup).arg(command).output().unwrap();
        assert!(done.status.success(), "{command}: {}", String::from_utf8_lossy(&done.stderr));
        for segment in std::fs::read_dir(backup.join("segments")).unwrap().map(Result::unwrap) {
            let original = std::fs::read(made.join("segments").join(segment.file_name()));
            assert!(original.ok() == std::fs::read(segment.path()).ok(), "{command}");
        }
    }
}

#[test]
fn a_program_upgrades_a_backup_only_by_writing_to_it() {
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    copy_dir(&fixture("backup-of-format-2", "backup"), &backup);
    let stored = || {
        let store =
            larch_store::Store::open_read_only(Arc::new(larch_store::OsDisk), &backup, Default::default());
        let session = store.unwrap().session().unwrap();
        (session.sequence(), session.get(b"migrated").unwrap())
    };
    let (made, replica) = (stored(), Replica::open(&backup).unwrap());
    let read = crate::support::frozen::describe(&replica);
    assert!(replica.verify().unwrap().damaged.is_empty(), "{read}");
    drop((replica.status().unwrap(), replica.membership().unwrap()));
    assert_eq!(stored(), made);

    let branch = replica.branch("main").unwrap();
    std::thread::scope(|threads| {
        ["one", "two"].iter().for_each(|key| _ = threads.spawn(|| branch.put(*key, "new").unwrap()))
    });
    assert_ne!(stored().1, made.1);
    replica.integrate().unwrap();
    assert!(replica.verify().unwrap().damaged.is_empty());
}
