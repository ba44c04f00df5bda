//! Nothing is stored on the bare mount point of the attachments' volume, and no purge is taken for done while it is away.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::{Path, PathBuf};

use larchdb::bundle::Scope;
use larchdb::{Error, Goal, Replica, Role};

use crate::cli_support::Scratch;
use crate::support::members::bundle;
use crate::support::photos::*;
use crate::support::*;

struct Unmounted {
    mount_point: PathBuf,
    volume: PathBuf,
}

fn unmount(replica: &Replica) -> Unmounted {
    let (mount_point, volume) = (replica.dir().join("attachments"), replica.dir().with_extension("volume"));
    let bare = replica.dir().with_extension("bare");
    fs::create_dir(&bare).unwrap();
    exchange(&mount_point, &bare);
    fs::rename(bare, &volume).unwrap();
    Unmounted { mount_point, volume }
}

/// At once, as a mount does. A server must never see the name missing.
fn exchange(one: &Path, other: &Path) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
}

impl Unmounted {
    /// Fails if anything was written to the mount point.
    fn mount(self) {
        exchange(&self.mount_point, &self.volume);
        fs::remove_dir(self.volume).unwrap();
    }
}

fn is_away<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::VolumeAway { .. }))
}

#[test]
fn an_attachment_that_arrives_stays_with_its_sender_and_edits_go_on() {
    let fleet = Fleet::with_keys(1);
    let (van, depot) = (fleet.van("van"), &fleet.depot);
    let old = attach(depot, "old", 1);
    let away = unmount(depot);
    let new = attach(&van, "new", 2);
    let synced = fleet.sync(&van);
    assert_eq!(main_of(depot).attachment("new").unwrap(), Some(new));
    assert!(synced.unconfirmed.attachments.count == 1 && synced.unconfirmed.to_string().contains("is away"));
    assert!(is_away(depot.apply_bundle(&bundle(&van, Scope::Commits)[..])));
    assert!(is_away(home(depot).attach("other", &b"a gate"[..])) && is_away(read(depot, &old, None)));
    assert!(is_away(depot.attachments().purge(&old)) && status(depot).is_volume_away);
    assert_eq!(depot.verify().unwrap().attachments.sound.count, 0);

    away.mount();
    assert!(fleet.sync(&van).unconfirmed.is_empty() && has(depot, &new));
    assert!(!file_of(depot, &old).exists() && !status(depot).is_volume_away);
}

#[test]
fn a_purge_that_is_only_heard_of_fails_the_exchange_and_ends_once_the_volume_is_back() {
    let finishers: [fn(&Fleet, &Replica); 4] = [
        |fleet, van| _ = fleet.sync(van),
        |fleet, van| _ = round(van, &fleet.depot),
        |_, van| _ = van.gc().unwrap(),
        |_, van| _ = van.verify().unwrap(),
    ];
    for (number, finish) in finishers.into_iter().enumerate() {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van");
        let photo = attach(&van, "photo", 1);
        fleet.sync(&van);
        let away = unmount(&van);
        fleet.depot.attachments().purge(&photo).unwrap();
        if number % 2 == 0 {
            assert!(is_away(van.sync(&fleet.served.address)));
        } else {
            assert!(is_away(van.apply_bundle(&bundle(&fleet.depot, Scope::Whole)[..])));
        }
        assert!(van.attachments().is_purged(&photo).unwrap() && status(&van).is_volume_away);
        van.gc().unwrap();

        away.mount();
        assert!(file_of(&van, &photo).exists());
        finish(&fleet, &van);
        assert!(!file_of(&van, &photo).exists(), "{number}");
    }
}

#[test]
fn a_server_is_unhealthy_while_its_volume_is_away_and_then_finishes_a_purge() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let photo = attach(&fleet.depot, "photo", 1);
    let (larch, dir, peer) = (Scratch::new(), second.dir().display(), &fleet.served.address);
    let mut server = larch.start(&format!("-C {dir} serve --peer {peer} --http 127.0.0.1:0 --json"));
    let url = server.until(|line| line["event"] == "http")["url"].as_str().unwrap().to_owned();
    let health = || {
        let request = ureq::get(format!("{url}/health")).config().http_status_as_error(false).build();
        request.call().unwrap().body_mut().read_to_string().unwrap()
    };
    eventually("the second depot had it", || has(&second, &photo));
    let away = unmount(&second);
    fleet.depot.attachments().purge(&photo).unwrap();
    eventually("it heard of the purge", || second.attachments().is_purged(&photo).unwrap());
    assert!(health().contains("volume_away"));

    away.mount();
    eventually("the file went", || !file_of(&second, &photo).exists());
    assert!(!health().contains("volume_away"));
}

#[test]
fn a_link_that_leads_nowhere_is_away_until_the_operator_gives_the_volume_up() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let (link, volume) = (van.dir().join("attachments"), fleet.dir.path().join("card"));
    fs::create_dir(&volume).and_then(|()| std::os::unix::fs::symlink(&volume, &link)).unwrap();
    attach(&van, "photo", 1);
    fs::remove_dir_all(&volume).unwrap();
    assert!(is_away(home(&van).attach("gate", &b"a gate"[..])));
    fs::create_dir(&volume).unwrap();
    let Err(Error::VolumeAway { marker }) = home(&van).attach("gate", &b"a gate"[..]) else { panic!() };
    fs::create_dir(marker).unwrap();
    attach(&van, "gate", 2);
}

#[test]
fn an_earlier_releases_volume_is_known_by_its_files_and_a_littered_mount_point_is_not() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let photos = [1, 2, 3].map(|seed| attach(&depot, &format!("photo {seed}"), seed));
    let marker = depot.dir().join("attachments/larch-volume");
    fs::remove_dir(&marker).unwrap();
    let (litter, bytes) = (file_of(&depot, &photos[0]), fs::read(file_of(&depot, &photos[0])).unwrap());
    let away = unmount(&depot);
    fs::create_dir(litter.parent().unwrap()).and_then(|()| fs::write(&litter, bytes)).unwrap();
    depot.gc().unwrap();
    assert!(is_away(home(&depot).attach("gate", &b"a gate"[..])));

    fs::remove_dir_all(litter.parent().unwrap()).unwrap();
    away.mount();
    assert!(!status(&depot).is_volume_away);
    depot.gc().unwrap();
    assert!(marker.exists());
}

#[test]
fn a_backup_has_a_volume_although_it_has_no_file() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let photo = attach(&van, "photo", 1);
    fleet.sync(&van);
    let restored = van.back_up(fleet.dir.path().join("backup")).unwrap();
    fleet.depot.attachments().purge(&photo).unwrap();
    fleet.sync(&restored);
    assert!(restored.attachments().is_purged(&photo).unwrap() && !status(&restored).is_volume_away);
}

#[test]
fn a_purged_file_that_is_put_back_from_a_moved_folder_is_removed() {
    let finishers: [fn(&Replica); 2] = [|depot| _ = depot.gc().unwrap(), |depot| _ = depot.verify().unwrap()];
    for finish in finishers {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
        let old = attach(&depot, "old", 1);
        let (file, bytes) = (file_of(&depot, &old), fs::read(file_of(&depot, &old)).unwrap());
        fs::rename(depot.dir().join("attachments"), dir.path().join("moved")).unwrap();
        let new = attach(&depot, "new", 2);
        depot.attachments().purge(&old).unwrap();

        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, bytes).unwrap();
        finish(&depot);
        assert!(!file.exists() && has(&depot, &new));
    }
}

#[test]
fn a_van_forgets_no_file_while_its_volume_is_away() {
    let fleet = Fleet::with_keys(1);
    let (van, restored) = (fleet.van("van"), fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap());
    let photo = attach(&van, "photo", 1);
    fleet.sync(&van);
    let (served, away) = (serve(&restored, &[]), unmount(&van));
    assert!(is_away(van.sync(&served.address)));
    away.mount();
    van.sync(&served.address).unwrap();
    assert!(has(&restored, &photo) && status(&van).damaged == 0);
}

#[test]
fn a_wait_names_the_volume_and_calls_no_file_damaged() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    attach(&van, "photo", 1);
    let _away = unmount(&van);
    let _serving = serve(&van, &[&fleet.served.address]);
    assert!(is_away(van.wait(Goal::Delivered, None)));
}

#[test]
fn a_linked_depot_fills_a_new_volume() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let _serving = serve(&second, &[&fleet.served.address]);
    let photo = attach(&fleet.depot, "photo", 1);
    eventually("both kept it", || [&fleet.depot, &second].iter().all(|it| status(it).kept.count == 1));
    unmount(&second);
    fs::create_dir(second.dir().join("attachments/larch-volume")).unwrap();
    // The server does this when it sees a volume come back.
    second.attachments().tidy().unwrap();
    eventually("the file came back", || has(&second, &photo));
}
