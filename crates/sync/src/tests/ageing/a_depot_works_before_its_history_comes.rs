//! A depot in arrears gives the answers of one that has all of history, or refuses. It never gives another.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_core::files::{self, ExportOptions, Format, ReadOptions};
use larch_core::replica::{current, on_two_depots};
use larch_history::index::{self, Urgency};
use larch_store::{Batch, MemoryDisk};

use super::old_commits_are_packed::{
    PACKS, aged, assert_the_index_has_every_writer, clone_onto, history, pack_all, repair, ruin_tree, serving,
};
use super::{Ager, DISPUTED, FLAG, MISTAKE, Shape};
use crate::bundle::Scope;
use crate::sync::{Node, Synced, clone_only_over};
use crate::tables::{ARREARS, TIERS};
use crate::tests::support::members::bundle;
use crate::tests::support::photos::round;
use crate::tests::support::{commit_edit, home, in_memory, main_of, text};
use crate::{Coverage, Edit, Environment, Error, KeyRange, Limits, PolicyChange, Replica, Result, Role};

/// The source, what aged it, and a new depot on `disk`.
fn fleet(disk: &MemoryDisk) -> (Replica, Ager, Replica) {
    let (source, ager) = aged(&MemoryDisk::new());
    Limits { commits_left_for_later: 50, ..PACKS }.simulate();
    pack_all(&source);
    let new = clone_onto(disk, &source, &source.invite("depot-2", Role::Depot).unwrap()).unwrap();
    assert!(new.history_to_come().unwrap().unwrap().commits > 200);
    (source, ager, new)
}

fn join(source: &Replica, name: &str, role: Role) -> Replica {
    clone_onto(&MemoryDisk::new(), source, &source.invite(name, role).unwrap()).unwrap()
}

fn sync(replica: &Replica, with: &Replica) -> Result<Synced> {
    serving(with, async |dial| Node::brief(replica, Arc::new(drop))?.exchange(dial(replica.key())).await)
}

fn open(disk: &MemoryDisk, dir: &str) -> Result<Replica> {
    let (disk, clock) = (Arc::new(disk.clone()), Arc::new(|| 1 << 30));
    Replica::open_in(Environment { disk, clock, ..Environment::default() }, dir.as_ref())
}

fn mirrored(depot: &Replica) -> u64 {
    let session = depot.session().unwrap();
    on_two_depots(&session, &depot.roster(&session).unwrap()).unwrap().len()
}

fn problems_after_a_minute(depot: &Replica) -> Vec<&'static str> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(async {
        let node = Node::new(depot, Arc::new(drop)).unwrap();
        tokio::time::timeout(std::time::Duration::from_secs(60), node.run()).await.unwrap_err();
        node.health().unwrap().problems()
    })
}

fn assert_is_whole(depot: &Replica, like: &Replica) {
    assert_eq!(depot.status().unwrap().history_to_come, None);
    assert_eq!(history(depot).unwrap(), history(like).unwrap());
    while index::tend(&depot.session().unwrap(), Urgency::Now).unwrap() {}
    assert_the_index_has_every_writer(depot);
    depot.gc().unwrap();
    assert_eq!(depot.verify().unwrap().damaged, []);
}

#[test]
fn it_refuses_what_needs_history_counts_as_no_copy_and_takes_the_rest_through_power_cuts() {
    let disk = MemoryDisk::new();
    let (source, ager, new) = fleet(&disk);
    let mistake = ager.mistakes[1].to_string();
    let outcomes = [
        home(&new).revert(&mistake).map(drop),
        home(&new).cherry_pick(&mistake).map(drop),
        new.show(&mistake).map(drop),
        main_of(&new).history(format!("{MISTAKE}/1")).map(drop),
    ];
    assert!(outcomes.iter().all(|it| matches!(it, Err(Error::HistoryToCome(_)))), "{outcomes:?}");
    assert!(outcomes.iter().all(|it| it.as_ref().is_err_and(|it| it.kind() == crate::ErrorKind::Peer)));
    let refusal = new.back_up("/backup").map(drop).unwrap_err().to_string();
    assert!(refusal.contains("has yet to take"), "{refusal}");
    assert_eq!([mirrored(&source), mirrored(&new)], [0, 0]);

    let restored = open(&disk.copy(), "/backup").unwrap();
    assert_eq!(main_of(&restored).root(), main_of(&source).root());
    assert_eq!(restored.history_to_come().unwrap(), new.history_to_come().unwrap());

    drop(new);
    let mut left = Vec::new();
    while left.last() != Some(&0) {
        let attempt = left.len() as u64;
        assert!(attempt < 100, "{left:?}");
        disk.crash(attempt);
        let new = open(&disk, "/second").unwrap();
        left.push(new.history_to_come().unwrap().map_or(0, |it| it.commits));
        disk.power_off_after(10 + 8 * attempt);
        sync(&new, &source).ok();
    }
    assert!(left.is_sorted_by(|then, now| then >= now) && left.iter().unique().count() > 2, "{left:?}");
    disk.crash(0);
    let new = open(&disk, "/second").unwrap();
    sync(&new, &source).unwrap();
    assert_is_whole(&new, &source);
    assert_eq!(mirrored(&source), source.status().unwrap().mainline_commits);
    assert_eq!(text(&home(&new).revert(&mistake).unwrap(), &format!("{MISTAKE}/1")), None);
    assert_eq!(new.update_backup("/backup").unwrap().history_to_come().unwrap(), None);
}

#[test]
fn alone_it_merges_all_but_the_work_that_needs_history() {
    let (source, _, new) = fleet(&MemoryDisk::new());
    let [careful, mistaken, rival] = ["crew-1", "crew-2", "crew-3"].map(|name| join(&new, name, Role::Van));
    for (key, value) in [(FLAG, "busy"), (FLAG, "idle"), ("later", "work")] {
        home(&mistaken).put(key, value).unwrap();
        home(&mistaken).commit("").unwrap();
    }
    assert_eq!(sync(&mistaken, &new).unwrap().commits_stuck, 2, "the put-back, and the commit after it");
    let disputed = format!("{DISPUTED}/1");
    for van in [&careful, &rival] {
        home(van).put(&disputed, van.name()).unwrap();
        assert_eq!(sync(van, &new).unwrap().commits_waiting, 0);
    }
    assert!(main_of(&rival).state(&disputed).unwrap().is_conflict());
    let waiting = new.status().unwrap().waiting;
    assert!(waiting[0].older.is_some() && waiting.iter().all(|it| it.missing().next().is_none()));
    let refusal = new.write_off(&waiting[0].needs).unwrap_err().to_string();
    assert!(refusal.contains("has yet to come"), "{refusal}");
    assert_eq!(problems_after_a_minute(&new), ["waiting"]);

    assert!(sync(&source, &new).unwrap().unconfirmed.commits > 0, "the source must not be retired yet");
    assert!(matches!(new.write_bundle(&Scope::Commits, Vec::new()), Err(Error::HistoryToCome(_))));
    sync(&new, &source).unwrap();
    assert_eq!(sync(&source, &new).unwrap().unconfirmed.commits, 0);
    assert_eq!(text(&new.integrate().unwrap().main, "later").unwrap(), "work");
    assert_eq!(main_of(&new).origin().mainline, source.integrate().unwrap().main.origin().mainline);
    assert_is_whole(&new, &source);
}

fn prefix(keys: &str) -> Coverage {
    KeyRange::prefix(keys.as_bytes()).into()
}

fn device_of(depot: &Replica, name: &str, only: &str) -> Result<Replica> {
    let (disk, clock) = (Arc::new(MemoryDisk::new()), Arc::new(|| 1 << 30));
    let (environment, invitation) =
        (Environment { disk, clock, ..Environment::default() }, depot.invite(name, Role::Van)?);
    serving(depot, async |dial| {
        let connect = async |secret: larch_trust::SecretKey| Ok(dial(secret.public()));
        clone_only_over(
            environment,
            "/device".as_ref(),
            &invitation,
            &prefix(only),
            Default::default(),
            connect,
        )
        .await
    })
}

/// The office makes so many small commits, and a new depot then leaves most of them for later.
fn cloned_after(commits: usize, source: &Replica) -> Replica {
    for number in 0..commits {
        commit_edit(&home(source), Edit::put(format!("note/{number}"), "seen"));
        if number % 20 == 19 {
            source.integrate().unwrap();
        }
    }
    Limits { commits_left_for_later: 50, ..PACKS }.simulate();
    pack_all(source);
    let new = join(source, "depot-2", Role::Depot);
    assert!(new.history_to_come().unwrap().unwrap().commits > commits as u64 / 2);
    new
}

#[test]
fn it_serves_a_new_device_and_one_that_adds_a_range() {
    let (source, spill) = (in_memory(&MemoryDisk::new()), tempfile::tempdir().unwrap());
    commit_edit(&home(&source), Edit::put("7", r#"{"lot":7,"use":"orchard"}"#));
    let (options, mut file) =
        (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    source.export("main", &options, &mut file, |_| ()).unwrap();
    let edited = String::from_utf8(file).unwrap().replace("orchard", "meadow");
    let import = |replica: &Replica| {
        let by_lot = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
        home(replica).import_file(files::read(edited.as_bytes(), &by_lot, spill.path())?, false, || Ok(()))
    };
    import(&source).unwrap();
    home(&source).commit("").unwrap();
    commit_edit(&home(&source), Edit::put("7", r#"{"lot":7,"use":"orchard"}"#));
    let early = device_of(&source, "device-1", "note/").unwrap();
    let new = cloned_after(200, &source);

    early.scope().add(&prefix("7")).unwrap();
    sync(&early, &new).unwrap();
    assert_eq!(text(&main_of(&early), "note/199").unwrap(), "seen");
    for device in [early, device_of(&new, "device-2", "7").unwrap()] {
        // It has been told of the import, so the file cannot undo the correction.
        import(&device).ok();
        assert!(text(&home(&device).snapshot().unwrap(), "7").unwrap().contains("orchard"));
    }
}

#[test]
fn history_counts_as_here_when_a_bundle_brings_it() {
    let source = in_memory(&MemoryDisk::new());
    let van = join(&source, "van-1", Role::Van);
    let new = cloned_after(200, &source);
    new.apply_bundle(&bundle(&source, Scope::Commits)[..]).unwrap();
    assert_eq!(new.history_to_come().unwrap(), None);
    new.back_up("/backup").unwrap();
    round(&van, &new);
}

#[test]
fn a_list_of_arrears_that_have_all_come_stops_no_bundle() {
    let depot = in_memory(&MemoryDisk::new());
    commit_edit(&home(&depot), Edit::put("lot", "orchard"));
    depot.integrate().unwrap();
    depot.list_arrears_afresh().unwrap();
    bundle(&depot, Scope::Commits);
    assert_eq!(depot.history_to_come().unwrap(), None);
}

#[test]
fn a_van_takes_the_copies_that_it_can_give_and_does_not_keep_asking_for_the_rest() {
    let source = in_memory(&MemoryDisk::new());
    let van = join(&source, "van-1", Role::Van);
    let new = cloned_after(600, &source);
    let newest = commit_edit(&home(&new), Edit::put("lot", "orchard"));
    let sent = [(); 3].map(|()| sync(&van, &new).unwrap().traffic.sent);
    assert!(sent[2] < 6000, "{sent:?}");
    assert!(crate::tables::COMMITS.has(&van.session().unwrap(), &newest).unwrap());
    sync(&new, &source).unwrap();
    sync(&van, &new).unwrap();
    assert!(!van.holdings().awaits_copies().unwrap());
}

#[test]
fn review_does_not_wait_for_a_crews_old_commits_because_of_an_unrelated_revert() {
    let source = in_memory(&MemoryDisk::new());
    source.review().set_policy(PolicyChange { edits: Some(25), ..PolicyChange::default() }).unwrap();
    commit_edit(&home(&source), Edit::put("elsewhere", "orchard"));
    source.integrate().unwrap();
    home(&source).revert(&commit_edit(&home(&source), Edit::delete("elsewhere")).short()).unwrap();
    source.integrate().unwrap();
    let lost = join(&source, "van-1", Role::Van);
    home(&lost).save((0..40).map(|it| Edit::put(format!("lot/{it}"), "new"))).unwrap();
    sync(&lost, &source).unwrap();
    // Its replacement has no copy of that commit to give.
    source.revoke("van-1").unwrap();
    let new = cloned_after(600, &source);
    let van = join(&new, "van-1", Role::Van);
    home(&van).put("note/599", "corrected").unwrap();
    sync(&van, &new).unwrap();
    assert_eq!(text(&main_of(&new), "note/599").unwrap(), "corrected");
}

#[test]
fn a_van_goes_on_without_its_commit_that_is_written_off_for_want_of_history() {
    for merges_fields in [false, true] {
        let (source, _, new) = fleet(&MemoryDisk::new());
        new.set_merges_fields(merges_fields).unwrap();
        let van = join(&new, "crew-1", Role::Van);
        let shown = |key: &str| text(&home(&van).snapshot().unwrap(), key);
        commit_edit(&home(&van), Edit::put(FLAG, "busy"));
        let edits = [Edit::put(FLAG, "idle"), Edit::put("survey", "done")];
        home(&van).save(edits).unwrap();
        let stuck = home(&van).commit("").unwrap().unwrap();
        assert_eq!(sync(&van, &new).unwrap().commits_stuck, 1);
        assert_eq!(shown("survey").unwrap(), "done");

        new.write_off(&[stuck]).unwrap();
        commit_edit(&home(&new), Edit::put("news", "from the office"));
        let tags = sync(&van, &new).unwrap().write_off_tags;
        assert_eq!((shown("news").as_deref(), shown("survey")), (Some("from the office"), None));
        assert_eq!(text(&van.snapshot(&tags[0]).unwrap(), "survey").unwrap(), "done");

        let old_record = format!("{MISTAKE}/1");
        assert!(shown(&old_record).is_some());
        home(&van).put(&old_record, "corrected").unwrap();
        sync(&van, &new).unwrap();
        assert_eq!(text(&main_of(&new), &old_record).unwrap(), "corrected");

        for _ in 0..2 {
            sync(&new, &source).unwrap();
        }
        assert_eq!(sync(&van, &new).unwrap().commits_stuck, 0);
        assert_eq!(["survey", &old_record].map(|key| shown(key).unwrap()), ["done", "corrected"]);
        assert_eq!(main_of(&new).origin().mainline, source.integrate().unwrap().main.origin().mainline);
    }
}

#[test]
fn writing_off_a_commit_that_waits_for_history_frees_the_work_after_it() {
    let (source, _, new) = fleet(&MemoryDisk::new());
    let van = join(&new, "crew-1", Role::Van);
    for (key, value) in [(FLAG, "busy"), (FLAG, "idle"), ("later", "work")] {
        commit_edit(&home(&van), Edit::put(key, value));
    }
    assert_eq!(sync(&van, &new).unwrap().commits_stuck, 2);
    let first = new.status().unwrap().waiting[0].id;
    assert_eq!(text(&new.write_off(&[first]).unwrap().main, "later").unwrap(), "work");
    home(&van).put("latest", "work").unwrap();
    assert_eq!(sync(&van, &new).unwrap().commits_stuck, 1);
    assert_eq!(text(&main_of(&van), "latest").unwrap(), "work");

    // If the history comes after all, nothing is lost.
    for _ in 0..2 {
        sync(&new, &source).unwrap();
    }
    assert_eq!(sync(&van, &new).unwrap().commits_stuck, 0);
    assert_eq!(text(&main_of(&van), FLAG).unwrap(), "idle");
    assert_eq!(main_of(&new).origin().mainline, source.integrate().unwrap().main.origin().mainline);
}

#[test]
fn a_clone_of_it_is_in_arrears_too() {
    let (source, _, new) = fleet(&MemoryDisk::new());
    let third = join(&new, "depot-3", Role::Depot);
    sync(&third, &new).unwrap();
    assert_eq!(third.history_to_come().unwrap(), new.history_to_come().unwrap());
    assert_eq!([mirrored(&new), mirrored(&third)], [0, 0]);
    sync(&third, &source).unwrap();
    assert_is_whole(&third, &source);
}

#[test]
fn a_clone_that_is_cut_at_any_point_goes_on_from_there() {
    let (source, _) = aged(&MemoryDisk::new());
    Limits { commits_left_for_later: 50, ..PACKS }.simulate();
    pack_all(&source);
    let (disk, invitation) = (MemoryDisk::new(), source.invite("depot-2", Role::Depot).unwrap());
    let mut tiers_kept = Vec::new();
    for attempt in 0.. {
        disk.power_off_after(4 * attempt);
        let Err(error) = clone_onto(&disk, &source, &invitation) else { break };
        assert!(attempt < 300, "{error}");
        disk.crash(attempt);
        let store = larch_store::Store::open(Arc::new(disk.copy()), "/second".as_ref());
        tiers_kept.push(store.map_or(0, |it| TIERS.keys(&it.session().unwrap()).unwrap().len()));
    }
    assert!(tiers_kept.is_sorted() && tiers_kept.last() > Some(&0), "{tiers_kept:?}");
    disk.crash(0);
    let new = open(&disk, "/second").unwrap();
    assert!(new.history_to_come().unwrap().is_some());
    sync(&new, &source).unwrap();
    assert_is_whole(&new, &source);
}

#[test]
fn a_damaged_list_of_arrears_is_made_again() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    let peer = join(&depot, "depot-2", Role::Depot);
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    let ledger = current(&session).unwrap().mainline.ledger;
    let odd: Vec<_> = ledger.commits(&session, &[]).step_by(2).map_ok(|(id, _)| id).try_collect().unwrap();
    larch_history::Arrears::list_all(&session, &mut batch, ledger).unwrap();
    session.commit(batch).unwrap();
    assert_eq!(depot.still_in_arrears(odd).unwrap(), []);
    drop(session);
    depot.gc().unwrap();
    let list = ARREARS.get(&depot.session().unwrap(), &()).unwrap().unwrap().lacking.0;
    let damaged = ruin_tree(&disk.copy(), &in_memory(&disk), list, true);
    assert_eq!(repair(&damaged, &peer).damaged, []);
    sync(&damaged, &peer).unwrap();
    assert_is_whole(&damaged, &peer);
}

#[test]
fn a_clone_and_its_clone_read_the_dates_of_their_source() {
    Limits { commits_left_for_later: 50, ..PACKS }.simulate();
    let (clock, mut dates) = (Arc::new(AtomicU64::new((1 << 30) - 5000)), Vec::new());
    let (disk, time) = (Arc::new(MemoryDisk::new()), clock.clone());
    let environment =
        Environment { disk, clock: Arc::new(move || time.load(Relaxed)), ..Environment::default() };
    let source = Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
    let date = |time: u64| format!("main@{}", jiff::Timestamp::from_second(time as i64).unwrap());
    let too_early = date(clock.load(Relaxed) - 1);
    let ager = Ager::new(&source, Shape::new(10, 10, 5), 1);
    for commits in (10..150).step_by(10) {
        ager.age(&source, commits, || dates.push(date(clock.fetch_add(10, Relaxed))));
    }
    pack_all(&source);
    let second = join(&source, "depot-2", Role::Depot);
    assert!(matches!(second.snapshot(&dates[3]), Err(Error::HistoryToCome(_))));
    let third = join(&second, "depot-3", Role::Depot);
    for depot in [second, third] {
        sync(&depot, &source).unwrap();
        for date in &dates {
            assert_eq!(
                depot.snapshot(date).unwrap().origin(),
                source.snapshot(date).unwrap().origin(),
                "{date}"
            );
        }
        assert!(matches!(depot.snapshot(&too_early), Err(Error::UnknownDate(_))));
    }
}
