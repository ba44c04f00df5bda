//! An update destroys nothing that its replica has lost, mends rot, and succeeds only if the backup is whole.
#![allow(clippy::unwrap_used)]

use std::path::{Path, PathBuf};

use larchdb::{Edit, Error, Reference, Replica};

use crate::support::damage::{damage_nodes, ruin_every_copy};
use crate::support::members::roll_back;
use crate::support::*;

/// A lone depot, and the place of its backup.
fn depot() -> (tempfile::TempDir, Replica, PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let (depot, nightly) =
        (Replica::init(dir.path().join("depot"), "depot-1").unwrap(), dir.path().join("nightly"));
    (dir, depot, nightly)
}

fn attach(replica: &Replica, seed: usize) -> Reference {
    home(replica).attach(key(seed), &noise(seed, 100_000)[..]).unwrap().0
}

fn file_of(dir: &Path, reference: &Reference) -> PathBuf {
    let id = reference.id.to_string();
    dir.join("attachments").join(&id[..2]).join(id)
}

#[track_caller]
fn assert_whole(dir: &Path, attachments: u64) {
    let verified = Replica::open(dir).unwrap().verify().unwrap();
    assert!(verified.damaged.is_empty() && verified.attachments.damaged.is_empty());
    assert_eq!(verified.attachments.sound.count, attachments);
}

#[test]
fn a_rollback_costs_the_backup_nothing() {
    type Work = dyn Fn(&Replica);
    let lost_work: [(&str, &Work); 3] = [
        ("commit", &|depot| drop(home(depot).put("survey", "done").unwrap())),
        ("commit", &|depot| drop(depot.create_branch("draft", "main").unwrap().put("a", "b").unwrap())),
        ("the tag spring", &|depot| drop(depot.tag("spring", "main").unwrap())),
    ];
    for (named, work) in lost_work {
        let (dir, depot, nightly) = depot();
        let (place, snapshot) = (depot.dir().to_owned(), dir.path().join("snapshot"));
        copy_dir(&place, &snapshot);
        depot.gc().unwrap();
        work(&depot);
        depot.update_backup(&nightly).unwrap();
        drop(depot);
        roll_back(&place, &snapshot);

        let depot = Replica::open(&place).unwrap();
        (0..30).for_each(|number| drop(home(&depot).put(key(number), "since").unwrap()));
        let refusal = depot.update_backup(&nightly).unwrap_err();
        assert!(matches!(&refusal, Error::LastCopy { what, .. } if what.starts_with(named)), "{refusal}");
    }
}

#[test]
fn work_that_was_given_up_to_damage_stays_in_the_backup() {
    let fleet = Fleet::with_keys(10);
    let (van, nightly, value) = (fleet.van("van-1"), fleet.dir.path().join("nightly"), noise(1, 600));
    van.create_branch("draft", "main").unwrap().put("survey", value.clone()).unwrap();
    van.update_backup(&nightly).unwrap();
    van.gc().unwrap();
    let place = van.dir().to_owned();
    drop(van);
    assert!(ruin_every_copy(&place, &value[100..140]) > 0);

    let van = Replica::open(&place).unwrap();
    van.repair(&fleet.served.address).unwrap();
    assert!(matches!(van.report_lost_edits(), Err(Error::EditsLost(_))));
    let refusal = van.update_backup(&nightly).unwrap_err().to_string();
    assert!(refusal.contains("has lost to damage"), "{refusal}");
    assert_eq!(
        Replica::open(&nightly).unwrap().snapshot("draft").unwrap().get("survey").unwrap().unwrap(),
        value
    );
}

#[test]
fn what_was_deleted_on_purpose_stops_no_update() {
    let (_dir, depot, nightly) = depot();
    let mut settings = depot.settings().unwrap();
    settings.change_days = 0;
    depot.set_settings(&settings).unwrap();
    let commit = commit_edit(&depot.create_branch("draft", "main").unwrap(), Edit::put("idea", "poor"));
    depot.tag("spring", "draft").unwrap();
    depot.update_backup(&nightly).unwrap();
    depot.delete_tag("spring").unwrap();
    depot.delete_branch("draft").unwrap();
    depot.gc().unwrap();
    assert!(depot.update_backup(&nightly).unwrap().show(&commit.to_string()).is_err());
}

#[test]
fn rot_in_the_backup_is_mended() {
    let (_dir, depot, nightly) = depot();
    home(&depot).save((0..5000).map(|number| Edit::put(key(number), noise(number, 100)))).unwrap();
    let photo = attach(&depot, 1);
    depot.update_backup(&nightly).unwrap();
    damage_nodes(&nightly);
    let mut bytes = std::fs::read(file_of(&nightly, &photo)).unwrap();
    bytes[50_000] ^= 1;
    std::fs::write(file_of(&nightly, &photo), bytes).unwrap();
    depot.update_backup(&nightly).unwrap();
    assert_whole(&nightly, 1);
}

#[test]
fn a_backup_that_lacks_an_attachment_says_so_and_keeps_those_that_it_has() {
    let (dir, depot, nightly) = depot();
    attach(&depot, 1);
    depot.update_backup(&nightly).unwrap();
    attach(&depot, 2);
    let (mounted, away) = (depot.dir().join("attachments"), dir.path().join("volume"));
    std::fs::rename(&mounted, &away).unwrap();
    assert!(matches!(depot.update_backup(&nightly), Err(Error::BackupLacks { count: 1, .. })));
    assert!(matches!(depot.back_up(dir.path().join("fresh")), Err(Error::BackupLacks { count: 2, .. })));
    assert_eq!(main_of(&Replica::open(dir.path().join("fresh")).unwrap()).len(), 2);

    assert!(!mounted.exists());
    std::fs::rename(&away, &mounted).unwrap();
    depot.update_backup(&nightly).unwrap();
    assert_whole(&nightly, 2);
}

#[test]
fn an_update_that_cannot_copy_a_late_attachment_leaves_the_earlier_backup() {
    let (_dir, depot, nightly) = depot();
    let draft = depot.create_branch("draft", "main").unwrap();
    depot.update_backup(&nightly).unwrap();
    depot.create_branch("a", "main").unwrap().put("sealed", "first").unwrap();
    draft.put("sealed", "last").unwrap();
    std::thread::scope(|scope| {
        let mut updating = None;
        let held = draft.transaction(|_| {
            updating = Some(scope.spawn(|| depot.update_backup(&nightly).map(drop)));
            eventually("the update seeks its moment", || !depot.snapshot("a").unwrap().origin().has_saves);
            scope.spawn(|| attach(&depot, 1)).join().unwrap();
            Ok::<_, Error>(std::fs::write(nightly.join("attachments"), "in the way")?)
        });
        held.unwrap();
        assert!(updating.unwrap().join().unwrap().is_err());
    });
    std::fs::remove_file(nightly.join("attachments")).unwrap();
    assert_whole(&nightly, 0);
}

#[test]
fn runs_that_overlap_take_turns() {
    let (_dir, depot, nightly) = depot();
    (0..30).for_each(|seed| _ = attach(&depot, seed));
    std::thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(|| drop(depot.update_backup(&nightly).unwrap()))));
    });
    assert_whole(&nightly, 30);
}

#[test]
fn a_copy_made_with_hard_links_stays_as_it_was() {
    let (dir, depot, nightly) = depot();
    let monday = dir.path().join("monday");
    home(&depot).put("lot", "monday").unwrap();
    depot.update_backup(&nightly).unwrap();
    assert!(
        std::process::Command::new("cp").arg("-al").args([&nightly, &monday]).status().unwrap().success()
    );
    home(&depot).put("lot", "tuesday").unwrap();
    depot.update_backup(&nightly).unwrap();
    for (copy, day) in [(&monday, "monday"), (&nightly, "tuesday")] {
        assert_eq!(text(&main_of(&Replica::open(copy).unwrap()), "lot").unwrap(), day);
        assert_whole(copy, 0);
    }
}

#[test]
fn a_file_servers_own_folders_stop_no_update() {
    let (_dir, depot, nightly) = depot();
    attach(&depot, 1);
    depot.update_backup(&nightly).unwrap();
    for folder in ["", "segments", "run", "attachments", "attachments/partial"] {
        std::fs::create_dir(nightly.join(folder).join("@eaDir")).unwrap();
    }
    depot.update_backup(&nightly).unwrap();
    assert_whole(&nightly, 1);
}

#[test]
fn reading_an_attachment_that_a_backup_lacks_leaves_it_a_backup() {
    let fleet = Fleet::with_keys(1);
    let photo = attach(&fleet.depot, 1);
    let (van, nightly) = (fleet.van("van-1"), fleet.dir.path().join("nightly"));
    let read = van.update_backup(&nightly).unwrap().attachments().open(&photo, None).map(drop);
    assert!(matches!(read, Err(Error::Unavailable { .. })));
    van.update_backup(&nightly).unwrap();
}

#[test]
fn a_killed_first_backup_stops_no_later_one() {
    for update in [Replica::update_backup, Replica::update_backup_anywhere] {
        let (_dir, depot, nightly) = depot();
        std::fs::create_dir(&nightly).and_then(|()| std::fs::write(nightly.join("mode-probe"), "")).unwrap();
        update(&depot, nightly.clone()).unwrap();
        assert_whole(&nightly, 0);
    }
}

#[test]
fn a_copy_of_a_backup_is_updated_like_its_original() {
    let (dir, depot, nightly) = depot();
    let weekly = dir.path().join("weekly");
    depot.tag("spring", "main").unwrap();
    depot.update_backup(&nightly).unwrap();
    copy_dir(&nightly, &weekly);
    depot.delete_tag("spring").unwrap();
    depot.update_backup(&nightly).and_then(|_| depot.update_backup(&weekly)).unwrap();
}
