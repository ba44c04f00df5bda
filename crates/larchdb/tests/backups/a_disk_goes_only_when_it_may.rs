//! Larch says that a disk may go only once nothing on it is a last copy, however that came to be there.
#![allow(clippy::unwrap_used)]

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_store::MemoryDisk;
use larchdb::bundle::{Bundle, Scope};
use larchdb::{Edit, Error, Goal, Replica, Role};

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::support::damage::ruin_every_copy;
use crate::support::members::bundle;
use crate::support::photos::{PHOTO, attach, has, read, round, status};
use crate::support::*;

const PATIENCE: Duration = Duration::from_secs(120);

fn wait(van: &Replica) -> larchdb::Result<()> {
    van.wait(Goal::Delivered, Some(PATIENCE)).map(|is_reached| assert!(is_reached))
}

/// An address that leads to `target` once. It holds back what goes up while `on_read` is told each read's length.
fn watched(target: &str, mut on_read: impl FnMut(usize) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, mut far) = (listener.local_addr().unwrap(), TcpStream::connect(target).unwrap());
    std::thread::spawn(move || {
        let (mut near, _) = listener.accept().unwrap();
        let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
        std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
        let mut buffer = [0; 16 << 10];
        while let Ok(length @ 1..) = near.read(&mut buffer) {
            on_read(length);
            far.write_all(&buffer[..length]).ok();
        }
        far.shutdown(Shutdown::Write).ok();
    });
    address.to_string()
}

fn back_up(fleet: &Fleet) -> Replica {
    fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap()
}

/// Closes the replica, spoils the `value` on its disk, and opens it again.
fn with_ruined(replica: Replica, value: &[u8]) -> Replica {
    let dir = replica.dir().to_owned();
    replica.gc().unwrap();
    drop(replica);
    assert!(ruin_every_copy(&dir, &value[1000..1100]) > 0);
    Replica::open(dir).unwrap()
}

#[test]
fn a_wait_covers_a_carried_commit_whether_or_not_it_is_barred() {
    for is_barred in [false, true] {
        let fleet = Fleet::with_keys(1);
        let (lost, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
        let day = commit_edit(&home(&lost), Edit::put("survey", noise(1, 300_000)));
        round(&lost, &carrier);
        if is_barred {
            fleet.depot.revoke("van-1").unwrap();
        }
        carrier.set_link_rate("512kbit".parse().unwrap()).unwrap();
        let _serving = serve(&carrier, &[&fleet.served.address]);
        wait(&carrier).unwrap();
        assert!(larch_core::tables::COMMITS.has(&fleet.depot.session().unwrap(), &day).unwrap());
    }
}

#[test]
fn a_wait_names_the_tag_of_a_write_off() {
    let fleet = Fleet::with_keys(1);
    let (lost, van, restored) = (fleet.van("van-1"), fleet.van("van-2"), back_up(&fleet));
    let day = commit_edit(&home(&lost), Edit::put("survey", "the only copy"));
    _ = [&lost, &van].map(|it| fleet.sync(it));
    let served = serve(&restored, &[]);
    home(&van).put("later", "work").unwrap();
    van.sync(&served.address).unwrap();
    restored.write_off(&[day]).unwrap();
    let tag = van.sync(&served.address).unwrap().write_off_tags.remove(0);
    let _serving = serve(&van, &[&served.address]);
    assert!(matches!(wait(&van), Err(Error::Unconfirmed(left)) if left.local_work[0].name == tag));
    van.delete_tag(&tag).unwrap();
    wait(&van).unwrap();
}

#[test]
fn a_damaged_depot_mends_from_the_asker_or_says_that_it_cannot() {
    for has_the_value in [true, false] {
        let (fleet, value) = (Fleet::with_keys(1), noise(1, 6000));
        let van = fleet.van("van-1");
        home(if has_the_value { &van } else { &fleet.depot }).put("survey", value.clone()).unwrap();
        if has_the_value {
            fleet.sync(&van);
        }
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        depot.integrate().unwrap();
        let depot = with_ruined(depot, &value);
        assert!(!depot.verify().unwrap().damaged.is_empty());
        let served = serve(&depot, &[]);
        let _serving = serve(&van, &[&served.address]);
        match wait(&van) {
            Ok(()) => assert_eq!(main_of(&depot).get("survey").unwrap().unwrap(), value),
            Err(Error::Unconfirmed(left)) => assert!(left.is_depot_damaged && !has_the_value),
            Err(error) => panic!("{error}"),
        }
    }
}

#[test]
fn a_last_sync_hands_over_what_was_done_while_it_ran() {
    let deeds: [fn(&Replica); 4] = [
        |depot| _ = home(depot).put("late", "a correction").unwrap(),
        |depot| _ = attach(depot, "late", 2),
        |depot| depot.revoke("van").unwrap(),
        |depot| _ = depot.create_branch("late", "main").unwrap().put("key", "a draft").unwrap(),
    ];
    for (number, deed) in deeds.into_iter().enumerate() {
        let fleet = Fleet::with_keys(1);
        fleet.van("van");
        let leaver = fleet.join("old", Role::Depot);
        attach(&leaver, "photo", 1);
        let (office, mut left) = (leaver.clone(), Some(PHOTO / 2));
        let address = watched(&fleet.served.address, move |length| {
            let was_due = left.is_some();
            left = left.and_then(|it| it.checked_sub(length));
            if was_due && left.is_none() {
                deed(&office);
            }
        });
        let left = leaver.sync(&address).unwrap().unconfirmed;
        assert_eq!(left.is_empty(), number != 3, "{left}");
        fleet.depot.integrate().unwrap();
        match number {
            0 => assert_eq!(text(&main_of(&fleet.depot), "late").unwrap(), "a correction"),
            1 => assert!(has(&fleet.depot, &main_of(&fleet.depot).attachment("late").unwrap().unwrap())),
            2 => assert_eq!(members::out(&fleet.depot), ["van"]),
            _ => assert_eq!(left.local_work[0].name, "late"),
        }
    }
}

#[test]
fn a_sync_counts_the_crews_lost_work_whenever_it_saves() {
    for moment in 1..10 {
        let fleet = Fleet::with_keys(1);
        let (away, van, restored) = (fleet.van("van-1"), fleet.van("van-2"), back_up(&fleet));
        home(&away).put("first", "work").unwrap();
        _ = [&away, &van].map(|it| fleet.sync(it));
        home(&van).put("second", "work").unwrap();
        fleet.sync(&van);
        let (served, crew, mut reads) = (serve(&restored, &[]), van.clone(), 0);
        let address = watched(&served.address, move |_| {
            reads += 1;
            if reads == moment {
                home(&crew).put("third", "work").unwrap();
            }
        });
        assert!(van.sync(&address).unwrap().commits_stuck > 0, "at read {moment}");
    }
}

#[test]
fn a_reply_does_not_speak_for_a_bundle_that_was_never_applied() {
    let fleet = Fleet::with_keys(1);
    let leaver = fleet.join("old", Role::Depot);
    commit_edit(&home(&leaver), Edit::put("survey", "the only copy"));
    let first = bundle(&leaver, Scope::Commits);
    fleet.depot.apply_bundle(&first[..first.len() - 1]).unwrap_err();
    let reply = bundle(&fleet.depot, Scope::Reply(Bundle::read(&first[..]).unwrap().into()));
    assert_eq!(leaver.apply_bundle(&reply[..]).unwrap().commits_stuck, 1);
    let again = round(&leaver, &fleet.depot);
    assert!(again.commits_stuck == 0 && again.unconfirmed.is_empty());
}

#[test]
fn a_file_that_was_only_fetched_goes_back_to_a_restored_depot() {
    for is_by_link in [true, false] {
        let fleet = Fleet::with_keys(1);
        let (van, restored) = (fleet.van("van"), back_up(&fleet));
        let deed = attach(&fleet.depot, "deed", 1);
        fleet.sync(&van);
        read(&van, &deed, Some(&fleet.served.address)).unwrap();
        match is_by_link {
            true => _ = van.sync(&serve(&restored, &[]).address).unwrap(),
            false => (0..2).for_each(|_| _ = round(&van, &restored)),
        }
        assert!(has(&restored, &deed) && status(&van).cached.count == 1);
    }
}

#[test]
fn what_only_one_depot_has_outlasts_the_caches_limit_and_gives_way_to_a_job() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let (van, restored) = (fleet.van_on("van", &disk), back_up(&fleet));
    van.attachments().set_cache_limit(0).unwrap();
    let photos = [1, 2, 3].map(|seed| attach(&van, &format!("photo/{seed}"), seed));
    let plans = [4, 5].map(|seed| attach(&fleet.depot, &format!("plan/{seed}"), seed));
    fleet.sync(&van);
    _ = plans.map(|it| read(&van, &it, Some(&fleet.served.address)).unwrap());
    assert_eq!(plans.map(|it| has(&van, &it)), [false, true]);
    van.sync(&serve(&restored, &[]).address).unwrap();
    assert!(photos.iter().all(|it| has(&restored, it)));

    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    van.attachments().set_cache_limit(0).unwrap();
    assert!(photos.iter().all(|it| !has(&van, it)));
}

#[test]
fn a_restored_depot_gets_its_files_back_by_the_rounds_that_it_begins() {
    let fleet = Fleet::with_keys(1);
    let (other, restored) = (fleet.join("depot-2", Role::Depot), back_up(&fleet));
    let photo = attach(&fleet.depot, "photo", 1);
    fleet.sync(&other);
    round(&restored, &other);
    assert!(has(&restored, &photo));
}

#[test]
fn a_lost_vans_last_bundle_gives_its_files_once_its_commit_is_accepted() {
    let fleet = Fleet::with_keys(1);
    let lost = fleet.van("van");
    let photo = attach(&lost, "photo", 1);
    let last = bundle(&lost, Scope::Commits);
    fleet.depot.revoke("van").unwrap();
    fleet.depot.apply_bundle(&last[..]).unwrap_err();
    assert!(!has(&fleet.depot, &photo));
    fleet.depot.accept(&[fleet.depot.membership().unwrap().barred[0].id]).unwrap();
    fleet.depot.integrate().unwrap();
    fleet.depot.apply_bundle(&last[..]).unwrap_err();
    assert!(has(&fleet.depot, &photo));
}

#[test]
fn a_copy_that_damage_has_taken_is_counted_and_fetched_again() {
    for is_device in [false, true] {
        let (fleet, value) = (Fleet::with_keys(10), noise(1, 6000));
        let member = if is_device { device(&fleet, "member", &keys(0..10)) } else { fleet.van("member") };
        let restored = back_up(&fleet);
        for value in [value.clone(), b"second".into(), b"third".into()] {
            home(&member).put(key(1), value).unwrap();
            fleet.sync(&member);
        }
        let member = with_ruined(member, &value);
        member.drop_damaged_spares(&member.verify().unwrap().damaged).unwrap();
        assert!(member.status().unwrap().missing_copies.awaited > 0);
        fleet.sync(&member);
        assert_eq!(member.status().unwrap().missing_copies.awaited, 0);
        let served = serve(&restored, &[]);
        (0..2).for_each(|_| _ = member.sync(&served.address).unwrap());
        assert_eq!(text(&main_of(&restored), &key(1)).unwrap(), "third", "{is_device}");
    }
}

#[test]
fn a_new_van_keeps_the_depots_commits_that_its_last_backup_lacks() {
    let fleet = Fleet::with_keys(3);
    let restored = back_up(&fleet);
    commit_edit(&home(&fleet.depot), Edit::put("district", "loaded"));
    let van = fleet.van("van");
    let served = serve(&restored, &[]);
    home(&van).put("crew", "work").unwrap();
    assert_eq!(van.sync(&served.address).unwrap().commits_stuck, 0);
    assert_eq!(text(&main_of(&restored), "district").unwrap(), "loaded");
}

#[test]
fn a_van_that_fills_in_keeps_the_depots_commits_since_its_clone() {
    let fleet = Fleet::with_keys(30);
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let van = Replica::clone_first(&fleet.served.address, dir, &invitation, &keys(0..10), Default::default())
        .unwrap();
    let office = commit_edit(&home(&fleet.depot), Edit::put(key(1), "the office's work"));
    fleet.sync(&van);
    let _serving = serve(&van, &[&fleet.served.address]);
    eventually("the van became full", || !van.scope().is_partial().unwrap());
    assert!(van.wait(Goal::Current, Some(PATIENCE)).unwrap());
    assert!(larch_core::tables::COMMITS.has(&van.session().unwrap(), &office).unwrap());
}

#[test]
fn a_van_with_little_room_takes_a_copy_that_fits() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let van = fleet.van_on("van", &disk);
    disk.set_capacity(Some(disk.used_bytes() + (50 << 20)));
    commit_edit(&home(&fleet.depot), Edit::put("office", "work"));
    fleet.sync(&van);
    assert_eq!(van.status().unwrap().missing_copies, Default::default());
}

#[test]
fn a_depot_with_history_to_come_gets_a_devices_commits_before_its_wait_ends() {
    let fleet = Fleet::with_keys(10);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let survey = commit_edit(&home(&tablet), Edit::put(key(1), "surveyed"));
    fleet.sync(&tablet);
    let mut batch = larch_store::Batch::default();
    larch_core::replica::commits::Commits::discard(&mut batch, survey);
    fleet.depot.session().unwrap().commit(batch).unwrap();
    fleet.depot.list_arrears_afresh().unwrap();
    let _serving = serve(&tablet, &[&fleet.served.address]);
    wait(&tablet).unwrap();
    fleet.depot.show(&survey.to_string()).unwrap();
}

#[test]
fn a_file_of_a_deleted_branch_is_sent_when_that_is_merged_a_month_later() {
    let (fleet, days) = (Fleet::with_keys(1), Arc::new(AtomicU64::new(0)));
    let (passed, now) = (days.clone(), larchdb::Environment::default().clock);
    let clock = Arc::new(move || now() + passed.load(Relaxed) * 24 * 3600);
    let van = fleet.van_in("van", larchdb::Environment { clock, ..Default::default() });
    van.attachments().set_cache_limit(0).unwrap();
    let trial = van.create_branch("trial", "main").unwrap();
    let (photo, _) = trial.attach("fence", &b"a fence"[..]).unwrap();
    let commit = trial.commit("").unwrap().unwrap();
    van.delete_branch("trial").unwrap();
    days.store(35, Relaxed);
    van.attachments().tidy().unwrap();
    van.attachments().set_cache_limit(0).unwrap();
    home(&van).merge(&commit.to_string()).unwrap();
    round(&van, &fleet.depot);
    assert!(has(&fleet.depot, &photo));
}

#[test]
fn checking_a_sound_backup_against_a_depot_leaves_it_a_backup() {
    let fleet = Fleet::with_keys(1);
    let (other, backup) = (fleet.join("depot-2", Role::Depot), back_up(&fleet));
    assert!(backup.repair(&serve(&other, &[]).address).unwrap().damaged.is_empty());
    fleet.depot.update_backup(backup.dir()).unwrap();
}

#[test]
fn a_passing_copy_gives_its_depots_work_and_counts_as_no_copy_of_the_peers() {
    let fleet = Fleet::with_keys(1);
    let old = fleet.join("old", Role::Depot);
    let (theirs, ours) = (attach(&old, "old side", 1), attach(&fleet.depot, "new side", 2));
    let commit = commit_edit(&home(&fleet.depot), Edit::put("new", "work"));
    let copy = old.back_up(fleet.dir.path().join("copy")).unwrap();
    for _ in 0..2 {
        assert!(copy.sync_from_copy(&fleet.served.address, Arc::new(drop)).unwrap().unconfirmed.is_empty());
    }
    assert!(has(&fleet.depot, &theirs) && !has(&copy, &ours) && status(&fleet.depot).on_one_depot.count == 1);
    let session = fleet.depot.session().unwrap();
    let on_two =
        larch_core::replica::on_two_depots(&session, &fleet.depot.roster(&session).unwrap()).unwrap();
    assert!(!on_two.has_merged(&session, commit).unwrap());
    assert_eq!(fleet.depot.kept_for(old.key()).unwrap(), None);
    home(&copy).put("draft", "a save that the depot may yet undo").unwrap();
    assert!(matches!(copy.sync_from_copy(&fleet.served.address, Arc::new(drop)), Err(Error::Invalid(_))));
}

#[test]
fn a_commit_that_the_depot_has_written_off_still_keeps_its_last_holder() {
    for role in [Role::Van, Role::Depot] {
        let fleet = Fleet::with_keys(1);
        let (lost, later, holder) = (fleet.van("van-1"), fleet.van("van-2"), fleet.join("holder", role));
        fleet.sync(&holder);
        let restored = back_up(&fleet);
        let day = commit_edit(&home(&lost), Edit::put("survey", noise(1, 300_000)));
        round(&lost, &holder);
        _ = [&lost, &later].map(|it| fleet.sync(it));
        if role == Role::Depot {
            fleet.sync(&holder);
        }
        home(&later).put("built on it", "work").unwrap();
        let served = serve(&restored, &[]);
        later.sync(&served.address).unwrap();
        restored.write_off(&[day]).unwrap();
        if role == Role::Van {
            holder.set_link_rate("512kbit".parse().unwrap()).unwrap();
            let _serving = serve(&holder, &[&served.address]);
            wait(&holder).unwrap();
        } else {
            let mut rounds = (0..3).map(|_| round(&holder, &restored));
            assert!(rounds.any(|it| it.commits_stuck == 0 && it.unconfirmed.except_local().is_empty()));
        }
        assert!(larch_core::tables::COMMITS.has(&restored.session().unwrap(), &day).unwrap(), "{role}");
    }
}

#[test]
fn a_fetched_file_is_not_sent_to_a_depot_that_is_only_cut_off_from_its_keepers() {
    let fleet = Fleet::with_keys(1);
    let [second, third] = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
    let (van, deed) = (fleet.van("van"), attach(&fleet.depot, "deed", 1));
    _ = [&second, &van].map(|it| fleet.sync(it));
    read(&van, &deed, Some(&fleet.served.address)).unwrap();
    van.sync(&serve(&third, &[]).address).unwrap();
    (0..2).for_each(|_| _ = round(&van, &third));
    assert!(!has(&third, &deed) && status(&van).cached.count == 1);
}
