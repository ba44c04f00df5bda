//! `main@TIME` is mainline as it was then, long after it has been dropped. The crew model tries every kind of history.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use larchdb::{Edit, Environment, ErrorKind, Replica, Role, Settings, parse_time};

use crate::cli_support::Scratch;
use crate::http_support;
use crate::support::members::roll_back;
use crate::support::*;

pub(super) fn at(date: &str) -> Environment {
    let time = parse_time(date).unwrap();
    Environment { clock: Arc::new(move || time), ..Environment::default() }
}

pub(super) fn write_on(dir: &Path, date: &str) {
    let depot = Replica::open_in(at(date), dir).unwrap();
    home(&depot)
        .save([Edit::put("last", date.to_owned()), Edit::put(format!("day/{date}"), "seen")])
        .unwrap();
    home(&depot).commit(date).unwrap();
    depot.integrate().unwrap();
}

fn drop_old_mainlines(replica: &Replica) {
    replica.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    replica.gc().unwrap();
}

fn depot_written_on(dir: &Path, dates: &[&str]) -> Replica {
    drop(Replica::init_in(at(dates[0]), dir, "depot-1").unwrap());
    dates.iter().for_each(|date| write_on(dir, date));
    let depot = Replica::open(dir).unwrap();
    drop_old_mainlines(&depot);
    depot
}

const MARCH: [&str; 4] = ["2025-03-01", "2025-03-03", "2025-03-05", "2025-03-07"];

pub(super) fn last_at(replica: &Replica, date: &str) -> Result<String, ErrorKind> {
    replica
        .snapshot(&format!("main@{date}"))
        .map(|it| text(&it, "last").unwrap())
        .map_err(|error| error.kind())
}

#[test]
fn to_the_second_and_in_any_zone() {
    let dir = tempfile::tempdir().unwrap();
    let depot = depot_written_on(&dir.path().join("depot"), &MARCH);
    for (date, expected) in [
        ("2025-02-28", Err(ErrorKind::NotFound)),
        ("2025-03-02T23:59:59Z", Ok(MARCH[0])),
        ("2025-03-03", Ok(MARCH[1])),
        ("2025-03-05T00:30+01:00", Ok(MARCH[1])),
        ("2125-01-01", Ok(MARCH[3])),
        ("2025-03-05T00:30", Err(ErrorKind::Invalid)),
        ("", Err(ErrorKind::Invalid)),
    ] {
        assert_eq!(last_at(&depot, date), expected.map(String::from), "{date}");
    }
    depot.tag("audit", "main@2025-03-04").unwrap();
    drop_old_mainlines(&depot);
    let audit = depot.snapshot("audit").unwrap();
    assert_eq!((audit.len(), audit.history("last").unwrap().writes.len()), (3, 2));
    assert!(depot.verify().unwrap().damaged.is_empty());
}

#[test]
fn a_wrong_clock_misdates_only_its_own_steps() {
    let dir = tempfile::tempdir().unwrap();
    let dates = [MARCH[0], "2026-06-01", MARCH[1], "2025-01-01", MARCH[2], MARCH[3]];
    let depot = depot_written_on(&dir.path().join("depot"), &dates);
    for date in MARCH {
        assert_eq!(last_at(&depot, &format!("{date}T12:00Z")).unwrap(), date);
    }
}

#[test]
fn a_log_between_any_two_dates_in_pages() {
    let dir = tempfile::tempdir().unwrap();
    let main = main_of(&depot_written_on(&dir.path().join("depot"), &MARCH));
    let times = (0..9).map(|day| parse_time("2025-02-28").unwrap() + day * 86_400);
    for (since, until) in times.clone().cartesian_product(times) {
        let page = |after| main.log_within(since..until, after).unwrap().next().map(Result::unwrap);
        let listed =
            std::iter::successors(page(None), |last| page(Some(last.id))).map(|it| it.summary.message);
        let expected = MARCH.into_iter().rev().filter(|it| (since..until).contains(&parse_time(it).unwrap()));
        assert_eq!(listed.collect_vec(), expected.collect_vec());
    }
}

#[test]
fn a_van_refuses_what_it_cannot_know() {
    let dir = tempfile::tempdir().unwrap();
    let depot = depot_written_on(&dir.path().join("depot"), &MARCH);
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    for clone in [fleet.van("van-1"), fleet.join("depot-2", Role::Depot)] {
        let known = (clone.role() == Role::Depot).then(|| MARCH[2].into());
        assert_eq!(last_at(&clone, MARCH[2]), known.ok_or(ErrorKind::NotFound));
        let (main, [since, until]) =
            (main_of(&clone), [MARCH[1], MARCH[3]].map(|it| parse_time(it).unwrap()));
        assert_eq!(main.log_within(since..until, None).unwrap().count(), 2, "those go by their own dates");
    }
    let van = Replica::open(fleet.dir.path().join("van-1")).unwrap();
    let cloned = van.status().unwrap().mainline_arrived;
    let later =
        Replica::open_in(Environment { clock: Arc::new(move || cloned + 60), ..at(MARCH[0]) }, van.dir());
    home(&van).put("last", "today").unwrap();
    fleet.sync(&later.unwrap());
    let then = jiff::Timestamp::from_second(cloned as i64).unwrap().to_string();
    assert_eq!(last_at(&van, &then).unwrap(), MARCH[3]);
    drop_old_mainlines(&van);
    assert_eq!(last_at(&van, &then), Err(ErrorKind::NotFound));
}

#[test]
fn on_the_command_line() {
    let (larch, dir) = (Scratch::with_depot(), tempfile::tempdir().unwrap());
    let depot = depot_written_on(&dir.path().join("old"), &MARCH);
    let run = |command: &str| larch.ok(&format!("-C {} {command}", depot.dir().display()));
    assert_eq!(run("get last main@2025-03-04T18:00:00Z"), MARCH[1]);
    assert_eq!(run("scan main@2025-03-04 --prefix day/ --keys").trim(), "day/2025-03-01\nday/2025-03-03");
    assert_eq!(run("count main@2025-03-06").trim(), "4");
    assert_eq!(run("diff main@2025-03-02 main@2025-03-06 --prefix day/ --json").lines().count(), 2);
    assert_eq!(run("log --since 2025-03-02 --until 2025-03-07 --json").lines().count(), 2);
    let file = dir.path().join("then.jsonl");
    run(&format!("export -o {} main@2025-03-02", file.display()));
    let exported = std::fs::read_to_string(file).unwrap();
    assert!(exported.lines().count() == 2 && !exported.contains(MARCH[3]), "{exported}");
}

#[test]
fn over_http() {
    let dir = tempfile::tempdir().unwrap();
    let served = http_support::Served::of(depot_written_on(&dir.path().join("depot"), &MARCH), dir);
    let ok = |path: &str| served.client.ok(&format!("GET /v1/{path}"));
    assert_eq!(ok("value?key=last&at=main@2025-03-04T18:00:00Z").text(), MARCH[1]);
    assert_eq!(ok("diff?old=main@2025-03-02&new=main@2025-03-06&prefix=day/").column("key").len(), 2);
    assert_eq!(ok("log?since=2025-03-02&until=2025-03-07").column("commit").len(), 2);
    served.client.call("GET /v1/value?key=day/2025-03-05&at=main@2025-03-04").is(404);
    served.client.call("GET /v1/log?since=yesterday").is(400);
}

#[test]
fn a_part_names_its_mainline_and_calls_no_other_key_absent() {
    let dir = tempfile::tempdir().unwrap();
    let depot = depot_written_on(&dir.path().join("depot"), &MARCH);
    let part = depot.snapshot_of("main@2025-03-04", larchdb::KeyRange::prefix(b"day/")).unwrap();
    assert_eq!((part.len(), part.origin()), (2, depot.snapshot("main@2025-03-04").unwrap().origin()));
    assert_eq!(part.get("last").unwrap_err().kind(), ErrorKind::NotHeld);
}

fn logged(replica: &Replica, since: &str, until: &str) -> Vec<String> {
    let (main, times) = (main_of(replica), parse_time(since).unwrap()..parse_time(until).unwrap());
    let page = |after| main.log_within(times.clone(), after).unwrap().next().map(Result::unwrap);
    std::iter::successors(page(None), |last| page(Some(last.id))).map(|it| it.summary.message).collect()
}

#[test]
fn a_clock_that_was_ahead_hides_no_later_step() {
    let dir = tempfile::tempdir().unwrap();
    let dates = [MARCH[0], "2025-03-10", "2025-03-12", MARCH[1], MARCH[2], MARCH[3]];
    let depot = depot_written_on(&dir.path().join("depot"), &dates);
    assert_eq!(last_at(&depot, "2025-03-11"), Err(ErrorKind::NotFound), "the clock passed it twice");
    for date in ["2025-03-08", "2025-03-13", "2125-01-01"] {
        assert_eq!(last_at(&depot, date).unwrap(), MARCH[3], "{date}");
    }
}

#[test]
fn a_log_goes_by_each_steps_own_date() {
    let dir = tempfile::tempdir().unwrap();
    let dates = [MARCH[0], MARCH[1], "2025-02-01", MARCH[2], "2025-04-01", MARCH[3]];
    let depot = depot_written_on(&dir.path().join("depot"), &dates);
    for (since, until) in dates.into_iter().cartesian_product(dates) {
        let expected = dates.into_iter().rev().filter(|it| (since..until).contains(it));
        assert_eq!(logged(&depot, since, until), expected.collect_vec());
    }
}

#[test]
fn a_restored_depot_refuses_just_the_dates_that_it_lost() {
    let dir = tempfile::tempdir().unwrap();
    let (place, backup) = (dir.path().join("depot"), dir.path().join("backup"));
    drop(depot_written_on(&place, &MARCH[..1]));
    Replica::open_in(at(MARCH[1]), &place).unwrap().back_up(&backup).unwrap();
    write_on(&backup, MARCH[3]);
    let restored = Replica::open(&backup).unwrap();
    assert_eq!(last_at(&restored, "2025-03-02").unwrap(), MARCH[0]);
    assert_eq!(last_at(&restored, MARCH[1]), Err(ErrorKind::NotFound), "the backup's own second");
    assert_eq!(last_at(&restored, MARCH[2]), Err(ErrorKind::NotFound));
    assert!(main_of(&restored).log_within(0..parse_time(MARCH[2]).unwrap(), None).is_err());
    assert_eq!(last_at(&restored, MARCH[3]).unwrap(), MARCH[3]);
}

#[test]
fn a_clone_that_follows_steps_takes_none_of_them_for_news() {
    let dir = tempfile::tempdir().unwrap();
    let place = dir.path().join("depot");
    drop(Replica::init_in(at(MARCH[0]), &place, "depot-1").unwrap());
    for date in MARCH {
        write_on(&place, date);
        // That publishes the step.
        Replica::open_in(at(date), &place)
            .unwrap()
            .write_bundle(&larchdb::bundle::Scope::Whole, std::io::sink())
            .unwrap();
    }
    let depot = Replica::open_in(at(MARCH[3]), &place).unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    let van = fleet.van_in("van-1", at("2025-03-20"));
    assert_eq!(logged(&van, MARCH[1], MARCH[3]), [MARCH[2], MARCH[1]]);
    assert_eq!(logged(&van, "2025-03-19", "2025-03-21"), [""; 0]);
    assert_eq!(van.snapshot("main@evening").unwrap().root(), main_of(&van).root());
}

#[test]
fn a_time_with_a_fraction_shows_no_later_write() {
    let depot = Replica::init_in(
        Environment { disk: Arc::new(larch_store::MemoryDisk::new()), ..Environment::default() },
        "/depot".as_ref(),
        "depot-1",
    )
    .unwrap();
    let write = |number: usize| {
        home(&depot).put("last", number.to_string()).unwrap();
        depot.integrate().unwrap();
        format!("{:.6}", jiff::Timestamp::now())
    };
    let read = (0..20).map(write).collect_vec().into_iter().map(|time| last_at(&depot, &time)).collect_vec();
    // A step that straddles two seconds has no fraction, so such a time may be refused.
    assert!(read.iter().any(Result::is_ok));
    assert!(
        read.iter().enumerate().all(|(number, it)| it.as_ref().map_or(true, |it| *it == number.to_string())),
        "{read:?}"
    );
}

#[test]
fn a_van_that_has_become_full_reads_no_later_value_at_an_old_date() {
    let fleet = Fleet::with_keys(3);
    home(&fleet.depot).put("last", "early").unwrap();
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let first = larchdb::KeyRange::prefix(b"last").into();
    let van =
        Replica::clone_first(&fleet.served.address, &dir, &invitation, &first, Default::default()).unwrap();
    let cloned = van.status().unwrap().mainline_arrived;
    drop(van);
    home(&fleet.depot).put("last", "late").unwrap();
    fleet.depot.integrate().unwrap();
    let van =
        Replica::open_in(Environment { clock: Arc::new(move || cloned + 60), ..at(MARCH[0]) }, &dir).unwrap();
    let _served = serve(&van, &[&fleet.served.address]);
    eventually("it is a full van", || !van.scope().is_partial().unwrap());
    let between = jiff::Timestamp::from_second(cloned as i64 + 30).unwrap().to_string();
    assert_eq!(last_at(&van, &between), Err(ErrorKind::NotFound));
}

#[test]
fn a_device_with_a_slow_clock_dates_its_commit_after_those_that_it_saw() {
    let fleet = Fleet::with_keys(3);
    let tablet = crate::devices::a_device_holds_only_its_ranges::device(
        &fleet,
        "tablet",
        &larchdb::KeyRange::prefix(b"parcel/").into(),
    );
    let newest = || main_of(&fleet.depot).log().unwrap().next().unwrap().unwrap().summary;
    let (dir, seen) = (tablet.dir().to_owned(), newest().sealed());
    drop(tablet);
    let tablet =
        Replica::open_in(Environment { clock: Arc::new(move || seen - 120), ..at(MARCH[0]) }, &dir).unwrap();
    home(&tablet).put(key(1), "vineyard").unwrap();
    fleet.sync(&tablet);
    assert!(newest().author == "tablet" && newest().sealed() >= seen);
}

#[test]
fn a_cloned_depot_reads_the_dates_of_its_source_and_so_does_its_own_clone() {
    let dir = tempfile::tempdir().unwrap();
    let mut depot = depot_written_on(&dir.path().join("depot"), &MARCH);
    for name in ["depot-2", "depot-3"] {
        let (served, invitation) = (serve(&depot, &[]), depot.invite(name, Role::Depot).unwrap());
        depot = Replica::clone_from(&served.address, dir.path().join(name), &invitation, Default::default())
            .unwrap();
        for (days, date) in (1..).zip(MARCH) {
            assert_eq!(last_at(&depot, &format!("{date}T12:00Z")).unwrap(), date);
            let part = depot.snapshot_of(&format!("main@{date}"), larchdb::KeyRange::prefix(b"day/"));
            assert_eq!(states(&part.unwrap()).keys().filter(|key| key.starts_with(b"day/")).count(), days);
        }
        assert_eq!(last_at(&depot, "2025-02-28"), Err(ErrorKind::NotFound));
        home(&depot).put("last", name).unwrap();
        depot.integrate().unwrap();
        drop_old_mainlines(&depot);
        assert_eq!(last_at(&depot, "2125-01-01").unwrap(), name);
        assert!(depot.verify().unwrap().damaged.is_empty());
    }
}

#[test]
fn a_plain_copy_refuses_the_dates_that_it_lost_and_so_does_its_clone() {
    let dir = tempfile::tempdir().unwrap();
    let (place, copy) = (dir.path().join("depot"), dir.path().join("copy"));
    drop(depot_written_on(&place, &MARCH[..2]));
    copy_dir(&place, &copy);
    let knows_just_its_dates = |depot: &Replica| {
        assert_eq!(last_at(depot, "2025-03-02").unwrap(), MARCH[0]);
        assert_eq!(last_at(depot, MARCH[2]), Err(ErrorKind::NotFound));
    };
    let depot = Replica::open(copy).unwrap();
    knows_just_its_dates(&depot);
    depot.confirm_members().unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    knows_just_its_dates(&fleet.join("depot-2", Role::Depot));
}

#[test]
fn a_disk_image_finds_the_time_that_it_lost_among_its_steps() {
    let dir = tempfile::tempdir().unwrap();
    let [place, image, van] = ["depot", "image", "van"].map(|name| dir.path().join(name));
    drop(depot_written_on(&place, &MARCH[..2]));
    let depot = Replica::open_in(at(MARCH[1]), &place).unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    drop((fleet.van_in("van", at(MARCH[1])), fleet.served, fleet.depot));
    copy_dir(&place, &image);
    let sync_on = |date: &str| {
        let [depot, van] = [&place, &van].map(|dir| Replica::open_in(at(date), dir).unwrap());
        home(&van).put("last", date).unwrap();
        van.sync(&serve(&depot, &[]).address).unwrap();
        depot
    };
    drop(sync_on(MARCH[2]));
    roll_back(&place, &image);
    [MARCH[3], "2025-03-09"].iter().for_each(|date| write_on(&place, date));
    let depot = sync_on("2025-03-11");
    assert_eq!(last_at(&depot, "2025-03-06"), Err(ErrorKind::NotFound));
    assert_eq!(last_at(&depot, "2025-03-02").unwrap(), MARCH[0]);
    assert_eq!(last_at(&depot, "2025-03-08").unwrap(), MARCH[3]);
}

#[test]
fn a_clone_of_a_disk_image_hears_of_the_lost_time_by_bundle() {
    let dir = tempfile::tempdir().unwrap();
    let [place, image, van] = ["depot", "image", "van"].map(|name| dir.path().join(name));
    drop(depot_written_on(&place, &MARCH[..2]));
    let depot = Replica::open_in(at(MARCH[1]), &place).unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    drop((fleet.van_in("van", at(MARCH[1])), fleet.served, fleet.depot));
    copy_dir(&place, &image);
    let sync_on = |date: &str| {
        let [depot, van] = [&place, &van].map(|dir| Replica::open_in(at(date), dir).unwrap());
        home(&van).put("last", date).unwrap();
        van.sync(&serve(&depot, &[]).address).unwrap();
        depot
    };
    drop(sync_on(MARCH[2]));
    roll_back(&place, &image);
    let clone = {
        let depot = Replica::open_in(at("2025-03-09"), &place).unwrap();
        let (served, invitation) = (serve(&depot, &[]), depot.invite("clone", Role::Depot).unwrap());
        let connect = async |key| Ok(larch_net::dial(&served.address, &key).await?);
        let dir = place.with_file_name("clone");
        let cloning =
            larchdb::sync::clone_over(at("2025-03-09"), &dir, &invitation, Default::default(), connect);
        tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
    };
    photos::round(&sync_on("2025-03-11"), &clone);
    assert_eq!(last_at(&clone, "2025-03-06"), Err(ErrorKind::NotFound));
    assert_eq!(last_at(&clone, "2025-03-02").unwrap(), MARCH[0]);
}

#[test]
fn a_backup_and_its_own_backup_know_no_later_date() {
    let dir = tempfile::tempdir().unwrap();
    let [place, near, far] = ["depot", "near", "far"].map(|name| dir.path().join(name));
    drop(depot_written_on(&place, &MARCH[..1]));
    let knows_just_its_dates = |dir, commits| {
        let copy = Replica::open(dir).unwrap();
        assert_eq!(last_at(&copy, "2025-03-02").unwrap(), MARCH[0]);
        assert_eq!(last_at(&copy, "2025-03-04"), Err(ErrorKind::NotFound));
        assert_eq!(main_of(&copy).log_within(1..u64::MAX, None).unwrap().count(), commits);
    };
    Replica::open_in(at(MARCH[1]), &place).unwrap().back_up(&near).unwrap();
    knows_just_its_dates(&near, 1);
    Replica::open_in(at(MARCH[2]), &near).unwrap().back_up(&far).unwrap();
    write_on(&far, MARCH[3]);
    knows_just_its_dates(&far, 2);
}

#[test]
fn a_range_of_a_dropped_mainline_gives_its_conflicts_by_date() {
    let dir = tempfile::tempdir().unwrap();
    let place = dir.path().join("depot");
    let depot = Replica::init_in(at(MARCH[0]), &place, "depot-1").unwrap();
    depot.create_branch("survey", "main").unwrap().put("p/1", "one").unwrap();
    home(&depot).put("p/1", "other").unwrap();
    home(&depot).merge("survey").unwrap();
    drop(depot);
    MARCH.iter().for_each(|date| write_on(&place, date));
    let depot = Replica::open(&place).unwrap();
    drop_old_mainlines(&depot);
    let range = larchdb::KeyRange::prefix(b"p/");
    let part = depot.snapshot_of("main@2025-03-02", range.clone()).unwrap();
    assert!(part.coverage().is_some());
    let filter = larchdb::ConflictFilter { range, since: Some(1), ..Default::default() };
    assert_eq!(part.find_conflicts(&filter).map(|it| it.is_ok()).collect_vec(), [true]);
}

#[test]
fn a_plain_copy_refuses_the_second_of_its_last_step() {
    let dir = tempfile::tempdir().unwrap();
    let (place, copy) = (dir.path().join("depot"), dir.path().join("copy"));
    drop(depot_written_on(&place, &MARCH[..2]));
    assert!(std::process::Command::new("cp").arg("-r").args([&place, &copy]).status().unwrap().success());
    write_on(&copy, MARCH[3]);
    let copy = Replica::open(&copy).unwrap();
    assert_eq!(last_at(&copy, MARCH[0]).unwrap(), MARCH[0]);
    assert_eq!(last_at(&copy, MARCH[1]), Err(ErrorKind::NotFound), "the original may have merged more in it");
    assert_eq!(last_at(&copy, MARCH[3]).unwrap(), MARCH[3]);
}
