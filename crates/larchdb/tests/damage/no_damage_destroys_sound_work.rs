//! Each node and each frame of a replica is damaged in turn, and each read fails in turn. After the manual's steps
//! the night ends, and every confirmed edit has arrived or has been named as lost.
#![allow(clippy::unwrap_used)]

#[path = "no_damage/failed_reads.rs"]
mod failed_reads;
#[path = "no_damage/lone_depot.rs"]
mod lone_depot;
#[path = "no_damage/lost_saves.rs"]
mod lost_saves;
#[path = "no_damage/saved_again.rs"]
mod saved_again;
use crate::support;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use larch_store::{Access, Disk, MemoryDisk};
use larchdb::bundle::Scope;
use larchdb::sync::{CloneOptions, clone_over};
use larchdb::{Bytes, Edit, Environment, Error, Goal, Replica, Role, Whereabouts};
use support::damage::{frames, is_named};
use support::*;

const DIR: &str = "/replica";
type States = BTreeMap<Bytes, Vec<Option<Bytes>>>;

fn on(disk: &MemoryDisk) -> Environment {
    Environment { disk: Arc::new(disk.clone()), ..Environment::default() }
}

fn open(disk: &MemoryDisk) -> Replica {
    Replica::open_in(on(disk), Path::new(DIR)).unwrap()
}

fn noise(seed: usize, bytes: usize) -> String {
    let hashes = (0..).map(|part: usize| larchdb::Hash::of(&(seed << 16 | part).to_le_bytes()).to_string());
    hashes.take(bytes.div_ceil(64)).collect()
}

/// Replicas that are switched off.
struct Disks {
    depot: MemoryDisk,
    sibling: MemoryDisk,
    van: MemoryDisk,
}

impl Disks {
    /// Two depots and a van, after two nights.
    fn new() -> Disks {
        let disks = Disks { depot: MemoryDisk::new(), sibling: MemoryDisk::new(), van: MemoryDisk::new() };
        let depot = Replica::init_in(on(&disks.depot), Path::new(DIR), "depot-1").unwrap();
        home(&depot).save((0..300).map(|n| Edit::put(key(n), noise(n, 64)))).unwrap();
        home(&depot).put("photo", noise(0, 12_000)).unwrap();
        let served = serve(&depot, &[]);
        let join = |disk, name, role| {
            let invitation = depot.invite(name, role).unwrap();
            let connect = async |key| Ok(larch_net::dial(&served.address, &key).await?);
            let cloning = clone_over(on(disk), Path::new(DIR), &invitation, CloneOptions::default(), connect);
            tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
        };
        let (sibling, van) =
            (join(&disks.sibling, "depot-2", Role::Depot), join(&disks.van, "van-1", Role::Van));
        for night in 0..2 {
            home(&van).put(key(night), "surveyed").unwrap();
            van.sync(&served.address).unwrap();
        }
        sibling.sync(&served.address).unwrap();
        sibling.integrate().unwrap();
        disks.copy()
    }

    /// The van also has commits and saves of several kinds that it has not sent.
    fn after_a_day() -> Disks {
        let disks = Disks::new();
        let (van, edits) = (open(&disks.van), |from: usize| (from..300).step_by(40).map(key));
        let crew = home(&van);
        crew.save(edits(5).map(|key| Edit::put(key, "morning"))).unwrap();
        crew.put("mistake", "oops").unwrap();
        crew.commit("").unwrap();
        crew.undo().unwrap();
        crew.put("photo", noise(0, 12_000) + "retouched").unwrap();
        crew.commit("").unwrap();
        crew.save(edits(9).map(Edit::delete)).unwrap();
        crew.put(key(5), "afternoon").unwrap();
        disks.copy()
    }

    fn copy(&self) -> Disks {
        Disks { depot: self.depot.copy(), sibling: self.sibling.copy(), van: self.van.copy() }
    }

    fn saved(&self) -> States {
        states(&home(&open(&self.van.copy())).snapshot().unwrap())
    }
}

/// No checksum gives this back.
fn scribble(disk: &MemoryDisk, path: &Path, offset: u64) {
    disk.open(path, Access::Write).unwrap().write_at(b"scribble", offset).unwrap();
}

fn open_or_salvage(disk: &MemoryDisk) -> (Replica, bool) {
    if let Ok(replica) = Replica::open_in(on(disk), Path::new(DIR)) {
        return (replica, false);
    }
    let salvaged = Replica::salvage_in(on(disk), Path::new(DIR)).unwrap();
    (open(disk), salvaged.lost_commits)
}

/// Sends the van's day, and gives the keys that it named as lost.
fn night(van: &Replica, address: &str) -> String {
    let named = match van.sync(address) {
        Err(Error::EditsLost(named)) => named,
        synced => synced.map(|_| String::new()).unwrap(),
    };
    van.sync(address).unwrap();
    named
}

fn differences(left: &States, right: &States) -> Vec<String> {
    let keys = left.keys().chain(right.keys()).filter(|key| left.get(*key) != right.get(*key));
    keys.map(|key| String::from_utf8(key.to_vec()).unwrap()).collect()
}

fn assert_whole(replica: &Replica, peer: &str) {
    assert_eq!(replica.repair(peer).unwrap().damaged, []);
    replica.gc().unwrap();
    replica.back_up("/backup").unwrap();
}

#[test]
fn one_wrong_byte_anywhere_in_a_van_costs_nothing() {
    let sound = Disks::after_a_day();
    for (path, offset, _) in frames(&sound.van) {
        println!("byte {offset} of {path:?}");
        let disks = sound.copy();
        disks.van.flip(&path, offset).unwrap();
        let (depot, (van, has_lost)) = (open(&disks.depot), open_or_salvage(&disks.van));
        let served = serve(&depot, &[]);
        assert_eq!((night(&van, &served.address), has_lost), (String::new(), false));
        assert_eq!(differences(&sound.saved(), &states(&main_of(&depot))), [""; 0]);
        assert_whole(&van, &served.address);
    }
}

#[test]
fn whatever_a_ruined_node_costs_a_van_is_named() {
    let (sound, mut losses) = (Disks::after_a_day(), 0);
    for (path, offset, _) in frames(&sound.van).into_iter().filter(|(.., is_node)| *is_node) {
        println!("byte {offset} of {path:?}");
        let disks = sound.copy();
        scribble(&disks.van, &path, offset);
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        let served = serve(&depot, &[]);
        let named = night(&van, &served.address);
        let lost = differences(&sound.saved(), &states(&main_of(&depot)));
        assert!(lost.iter().all(|key| !named.is_empty() && is_named(&named, key)), "{lost:?} {named}");
        losses += usize::from(!lost.is_empty());
        assert_whole(&van, &served.address);
    }
    assert!(losses > 0);
}

#[test]
fn a_ruined_commit_of_the_log_takes_no_later_save_with_it() {
    let sound = Disks::after_a_day();
    let others = Vec::from_iter(frames(&sound.van).into_iter().filter(|(.., is_node)| !is_node));
    let day = differences(&sound.saved(), &states(&main_of(&open(&sound.depot.copy()))));
    // The day's commits and their marks, less the last, which nothing follows.
    for (path, offset, _) in others.into_iter().rev().skip(2).take(14) {
        println!("byte {offset} of {path:?}");
        let disks = sound.copy();
        scribble(&disks.van, &path, offset);
        let (depot, (van, _)) = (open(&disks.depot), open_or_salvage(&disks.van));
        let served = serve(&depot, &[]);
        night(&van, &served.address);
        let (saved, arrived) = (sound.saved(), states(&main_of(&depot)));
        let sides = |all: &States, key: &str| all.get(key.as_bytes()).cloned().unwrap_or(vec![None]);
        for key in &day {
            assert!(sides(&arrived, key).contains(&sides(&saved, key)[0]), "{key}");
        }
        assert_whole(&van, &served.address);
    }
}

#[test]
fn a_depot_with_any_node_ruined_is_mended_by_its_sibling_and_merges_again() {
    let sound = Disks::after_a_day();
    for (path, offset, _) in frames(&sound.depot).into_iter().filter(|(.., is_node)| *is_node) {
        println!("byte {offset} of {path:?}");
        let disks = sound.copy();
        scribble(&disks.depot, &path, offset);
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        assert_whole(&depot, &serve(&open(&disks.sibling), &[]).address);
        assert_eq!(night(&van, &serve(&depot, &[]).address), "");
        assert_eq!(differences(&sound.saved(), &states(&main_of(&depot))), [""; 0]);
    }
}

#[test]
fn a_serving_van_mends_whatever_its_depot_has() {
    let sound = Disks::new();
    home(&open(&sound.van)).put("unsent", "work").unwrap();
    for (path, offset, _) in frames(&sound.van).into_iter().filter(|(.., is_node)| *is_node) {
        let disks = sound.copy();
        scribble(&disks.van, &path, offset);
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        // Only ledgers are read before there is a link.
        if van.verify().unwrap().damaged.iter().any(|damage| damage.link.count <= 4 && damage.path.is_empty())
        {
            println!("byte {offset} of {path:?}");
            let served = serve(&depot, &[]);
            let _van = serve(&van, &[&served.address]);
            eventually("the save is home", || text(&main_of(&depot), "unsent").is_some());
        }
    }
}

fn bundle(van: &Replica, depot: &Replica) -> larchdb::Result<()> {
    let mut bundle = Vec::new();
    van.write_bundle(&Scope::Commits, &mut bundle)?;
    depot.apply_bundle(&bundle[..]).unwrap();
    depot.integrate().map(drop)
}

#[test]
fn reads_that_fail_for_a_while_cost_nothing() {
    let sound = Disks::after_a_day();
    for failures in [1, 6, u64::MAX] {
        for read in 0.. {
            println!("{failures} failures from read {read}");
            let disks = sound.copy();
            let (depot, van, before) = (open(&disks.depot), open(&disks.van), disks.van.reads());
            disks.van.fail_reads_after(read, failures);
            assert!(bundle(&van, &depot).is_ok() || failures > 1);
            let (has_failed, van) = (disks.van.reads() > before + read, open(&disks.van.copy()));
            bundle(&van, &depot).unwrap();
            van.report_lost_edits().unwrap();
            let arrived = states(&main_of(&depot));
            assert_eq!(differences(&sound.saved(), &arrived), [""; 0]);
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
fn an_edit_that_a_bundle_had_to_leave_out_comes_back_once_it_can_be_read() {
    let (sound, mut losses) = (Disks::after_a_day(), 0);
    for (path, offset, _) in frames(&sound.van).into_iter().filter(|(.., is_node)| *is_node) {
        println!("byte {offset} of {path:?}");
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        // The first commit after a kill reads the whole log.
        van.tag("any", "main").unwrap();
        disks.van.spoil(&path, offset).unwrap();
        losses += usize::from(bundle(&van, &depot).is_ok() && van.report_lost_edits().is_err());
        disks.van.heal();
        assert_eq!(night(&van, &serve(&depot, &[]).address), "");
        assert_eq!(differences(&sound.saved(), &states(&main_of(&depot))), [""; 0]);
    }
    assert!(losses > 0);
}

#[test]
fn a_correction_outlives_a_damaged_commit_that_had_been_sent() {
    let sound = Disks::new();
    let van = open(&sound.van);
    let before = frames(&sound.van).len();
    home(&van).put("wrong", "oops").unwrap();
    home(&van).put("slip", "oops").unwrap();
    home(&van).put("right", "fine").unwrap();
    let mut sent = Vec::new();
    van.write_bundle(&Scope::Commits, &mut sent).unwrap();
    let day = Vec::from_iter(frames(&sound.van).into_iter().skip(before).filter(|(.., is_node)| *is_node));
    home(&van).delete("wrong").unwrap();
    for arrives in [true, false] {
        // One ruined node is made good from other copies, so it takes two to lose the commit.
        let pairs = day.iter().tuple_combinations().map(|(one, other)| vec![one, other]);
        for ruined in pairs.chain([day.iter().collect()]) {
            println!("{ruined:?}, {arrives}");
            let disks = sound.copy();
            ruined.iter().for_each(|(path, offset, _)| scribble(&disks.van, path, *offset));
            let (depot, van) = (open(&disks.depot), open(&disks.van));
            bundle(&van, &depot).unwrap();
            home(&van).delete("slip").unwrap();
            if arrives {
                depot.apply_bundle(&sent[..]).unwrap();
                depot.integrate().unwrap();
            }
            let named = night(&van, &serve(&depot, &[]).address);
            let main = main_of(&depot);
            for (key, value) in [("wrong", None), ("slip", None), ("right", Some("fine".into()))] {
                assert!(text(&main, key) == value || !named.is_empty() && is_named(&named, key), "{key}");
            }
        }
    }
}

/// Runs `check` on the van and its depot after each way in which failing reads make a bundle leave edits out.
fn after_passing_errors(sound: &Disks, check: impl Fn(&Replica, &Replica)) {
    let mut losses = 0;
    for (path, offset, _) in frames(&sound.van).into_iter().filter(|(.., is_node)| *is_node) {
        println!("from byte {offset} of {path:?}");
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        van.tag("any", "main").unwrap();
        let is_hit = |(file, at, is_node): &(_, u64, bool)| *is_node && *file == path && *at >= offset;
        frames(&sound.van)
            .iter()
            .filter(|it| is_hit(it))
            .for_each(|it| disks.van.spoil(&path, it.1).unwrap());
        if bundle(&van, &depot).is_ok() && van.report_lost_edits().is_err() {
            disks.van.heal();
            check(&van, &depot);
            losses += 1;
        }
    }
    assert!(losses > 0);
}

#[test]
fn edits_that_come_back_replace_no_later_save() {
    let sound = Disks::new();
    home(&open(&sound.van)).save([Edit::put(key(0), "meadow"), Edit::put("shed", "new")]).unwrap();
    for undoes in [false, true] {
        after_passing_errors(&sound, |van, depot| {
            let crew = home(van);
            crew.save([Edit::put(key(0), "meadow"), Edit::put("shed", "new")]).unwrap();
            if undoes {
                crew.undo().unwrap();
            } else {
                crew.commit("").unwrap();
                crew.save([Edit::put(key(0), "surveyed"), Edit::delete("shed")]).unwrap();
            }
            night(van, &serve(depot, &[]).address);
            let arrived = states(&main_of(depot));
            assert!(arrived[key(0).as_bytes()].contains(&Some("surveyed".into())));
            assert!(arrived.get(&b"shed"[..]).is_none_or(|sides| sides.contains(&None)));
        });
    }
}

#[test]
fn a_correction_comes_back_with_the_edits_that_were_set_aside() {
    let sound = Disks::new();
    let van = open(&sound.van);
    home(&van).save(["right", "slip", "wrong"].map(|key| Edit::put(key, "first"))).unwrap();
    bundle(&van, &open(&sound.depot)).unwrap();
    home(&van).save([Edit::put("slip", "second"), Edit::delete("wrong")]).unwrap();
    for goes_on in [false, true] {
        after_passing_errors(&sound, |van, depot| {
            if goes_on {
                home(van).put("other", "work").unwrap();
            }
            night(van, &serve(depot, &[]).address);
            let arrived = states(&main_of(depot));
            for (key, value) in [("right", Some("first")), ("slip", Some("second")), ("wrong", None)] {
                let sides = arrived.get(key.as_bytes()).cloned().unwrap_or(vec![None]);
                assert!(sides.contains(&value.map(Bytes::from)), "{key}: {sides:?}");
                assert!(goes_on || sides.len() == 1, "{key}: {sides:?}");
            }
        });
    }
}

#[test]
fn an_old_mainline_outlives_a_repair_that_could_not_read_it() {
    let sound = Disks::new();
    let (depot, start) = (open(&sound.depot), frames(&sound.depot).len());
    let roots = ["first", "second"].map(|value| {
        home(&depot).put(key(7), value).unwrap();
        depot.integrate().unwrap();
        main_of(&depot).root().to_string()
    });
    // A peer that has neither of them.
    let peer = open(&sound.sibling);
    let served = serve(&peer, &[]);
    for (path, offset, _) in frames(&sound.depot).into_iter().skip(start).filter(|(.., is_node)| *is_node) {
        println!("byte {offset} of {path:?}");
        let disk = sound.depot.copy();
        let depot = open(&disk);
        depot.tag("any", "main").unwrap();
        disk.spoil(&path, offset).unwrap();
        depot.repair(&served.address).unwrap();
        disk.heal();
        depot.gc().unwrap();
        assert_eq!(text(&depot.snapshot(&roots[0]).unwrap(), &key(7)).unwrap(), "first");
    }
}

#[test]
fn an_init_that_is_cut_short_can_be_run_again() {
    for operation in 0.. {
        let disk = MemoryDisk::new();
        disk.power_off_after(operation);
        let has_finished = Replica::init_in(on(&disk), Path::new(DIR), "depot-1").is_ok();
        disk.crash(operation);
        assert!(Replica::init_in(on(&disk), Path::new(DIR), "depot-1").is_err() || !has_finished);
        home(&open(&disk)).put("k", "v").unwrap();
        if has_finished {
            break;
        }
    }
}

#[test]
fn a_commit_can_be_read_on_a_disk_that_takes_no_writes() {
    let disks = Disks::new();
    let van = open(&disks.van);
    let commit = commit_edit(&home(&van), Edit::put(key(7), "then"));
    home(&van).put(key(7), "now").unwrap();
    let view = open(&disks.van.read_only_view());
    assert_eq!(text(&view.snapshot(&commit.short()).unwrap(), &key(7)).unwrap(), "then");
    van.tag("then", &commit.short()).unwrap();
    assert_eq!(text(&open(&disks.van.copy()).snapshot("then").unwrap(), &key(7)).unwrap(), "then");
}

#[test]
fn a_lone_depot_fetches_again_a_commit_that_was_ruined_before_it_merged() {
    let sound = Disks::after_a_day();
    let (mut day, before) = (Vec::new(), frames(&sound.depot).len());
    open(&sound.van).write_bundle(&Scope::Commits, &mut day).unwrap();
    open(&sound.depot).apply_bundle(&day[..]).unwrap();
    for (path, offset, _) in frames(&sound.depot).into_iter().skip(before).filter(|(.., is_node)| *is_node) {
        println!("byte {offset} of {path:?}");
        let disks = sound.copy();
        scribble(&disks.depot, &path, offset);
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        let served = serve(&depot, &[]);
        let _van = serve(&van, &[&served.address]);
        eventually("the day is in mainline", || {
            let read = |key: &Bytes| main_of(&depot).get(key).ok();
            sound.saved().iter().all(|(key, sides)| read(key) == Some(sides[0].clone()))
        });
    }
}

#[test]
fn saves_that_outlive_a_salvage_replace_nothing() {
    let disks = Disks::new();
    let van = open(&disks.van);
    home(&van).put(key(0), "typo").unwrap();
    let (log, end, _) = frames(&disks.van).pop().unwrap();
    // The first save of a process has no copy in the log's mirror, which salvage would bring back.
    drop(van);
    home(&open(&disks.van)).put(key(0), "surveyed").unwrap();
    let disk = disks.van.copy();
    disk.open(&log, Access::Write).unwrap().set_len(end + 9).unwrap();
    let (depot, (van, has_lost)) = (open(&disks.depot), open_or_salvage(&disk));
    bundle(&van, &depot).unwrap();
    assert!(has_lost && states(&main_of(&depot))[key(0).as_bytes()].contains(&Some("surveyed".into())));
}

#[test]
fn a_revert_holds_although_the_van_has_saved_that_commit_again() {
    let sound = Disks::new();
    let (depot, van, start) = (open(&sound.depot), open(&sound.van), frames(&sound.van).len());
    home(&van).save([7, 150, 290].map(|n| Edit::put(key(n), "wrong"))).unwrap();
    let bad = home(&van).commit("").unwrap().unwrap();
    let day = Vec::from_iter(frames(&sound.van).into_iter().skip(start).filter(|(.., is_node)| *is_node));
    bundle(&van, &depot).unwrap();
    home(&depot).revert(&bad.to_string()).unwrap();
    depot.integrate().unwrap();
    home(&van).put(key(290), "right").unwrap();
    for (one, other) in day.iter().tuple_combinations() {
        println!("{one:?} and {other:?}");
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        van.tag("any", "main").unwrap();
        [one, other, day.last().unwrap()]
            .iter()
            .for_each(|(path, at, _)| disks.van.spoil(path, *at).unwrap());
        bundle(&van, &depot).unwrap();
        disks.van.heal();
        night(&van, &serve(&depot, &[]).address);
        let arrived = states(&main_of(&depot));
        for n in [7, 150] {
            assert_eq!(arrived[key(n).as_bytes()], [Some(noise(n, 64).into())]);
        }
        assert!(arrived[key(290).as_bytes()].contains(&Some("right".into())));
    }
}

#[test]
fn a_bundle_leaves_local_branches_alone() {
    let sound = Disks::new();
    let start = frames(&sound.van).len();
    open(&sound.van).create_branch("draft", "main").unwrap().put(key(7), "drafted").unwrap();
    let disks = sound.copy();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    van.tag("any", "main").unwrap();
    let nodes = frames(&sound.van).into_iter().skip(start).filter(|(.., is_node)| *is_node);
    nodes.for_each(|(path, offset, _)| disks.van.spoil(&path, offset).unwrap());
    bundle(&van, &depot).unwrap();
    disks.van.heal();
    assert_eq!(text(&van.snapshot("draft").unwrap(), &key(7)).unwrap(), "drafted");
}

#[test]
fn edits_that_can_be_read_again_are_in_all_that_speaks_for_the_branch() {
    let sound = Disks::new();
    home(&open(&sound.van)).put("shed", "new").unwrap();
    let has_shed = |snapshot: larchdb::Snapshot| assert_eq!(text(&snapshot, "shed").unwrap(), "new");
    after_passing_errors(&sound, |van, _| {
        has_shed(home(&van.back_up("/backup").unwrap()).snapshot().unwrap())
    });
    after_passing_errors(&sound, |van, depot| {
        let served = serve(depot, &[]);
        let _van = serve(van, &[&served.address]);
        assert!(van.wait(Goal::Current, None).unwrap());
        has_shed(main_of(depot));
    });
    after_passing_errors(&sound, |van, depot| {
        home(van).put("typo", "oops").unwrap();
        bundle(van, depot).unwrap();
        let crew = home(van).undo().unwrap();
        assert_eq!(text(&crew, "typo"), None);
        has_shed(crew);
    });
}

#[test]
fn a_loss_that_nobody_was_told_of_ends_a_wait_unless_the_edits_are_back() {
    let sound = Disks::new();
    let start = frames(&sound.van).len();
    home(&open(&sound.van)).put("shed", "new").unwrap();
    for passes in [false, true] {
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        van.tag("any", "main").unwrap();
        let nodes = frames(&sound.van).into_iter().skip(start).filter(|(.., is_node)| *is_node);
        nodes.for_each(|(path, offset, _)| disks.van.spoil(&path, offset).unwrap());
        bundle(&van, &depot).unwrap();
        assert_eq!(van.transfers().unwrap().unwrap().work, Whereabouts::OnlyHere);
        if passes {
            disks.van.heal();
            assert_eq!(text(&home(&open(&disks.van.copy())).snapshot().unwrap(), "shed").unwrap(), "new");
        } else {
            let served = serve(&depot, &[]);
            let _van = serve(&van, &[&served.address]);
            assert!(matches!(van.wait(Goal::Delivered, None), Err(Error::EditsLost(_))));
        }
    }
}

/// Zeroes 512 bytes of the log at each of many places between two frames, and checks the replica that salvage leaves.
fn after_each_lost_sector(disk: &MemoryDisk, (start, end): (usize, usize), check: impl Fn(&Replica)) {
    let all = frames(disk);
    for offset in (all[start].1 + 64..all[end - 1].1 - 512).step_by(96) {
        println!("byte {offset}");
        let disk = disk.copy();
        disk.open(&all[start].0, Access::Write).unwrap().write_at(&[0; 512], offset).unwrap();
        let (replica, has_lost) = open_or_salvage(&disk);
        has_lost.then(|| check(&replica));
    }
}

#[test]
fn a_lone_depot_keeps_what_it_merged_after_a_lost_sector() {
    let disk = MemoryDisk::new();
    let depot = Replica::init_in(on(&disk), Path::new(DIR), "depot-1").unwrap();
    let merge = |key: String| {
        home(&depot).put(key, "saved").unwrap();
        depot.integrate().unwrap();
        frames(&disk).len()
    };
    let marks = Vec::from_iter((0..8).map(|n| merge(format!("office/{n}"))));
    depot.tag("evening", "main").unwrap();
    after_each_lost_sector(&disk, (marks[0], marks[3]), |depot| {
        let main = depot.integrate().unwrap().main;
        assert!(depot.status().unwrap().waiting.is_empty());
        assert_eq!(states(&main), states(&depot.snapshot("evening").unwrap()));
        assert_eq!((main.len(), main.conflict_count()), (8, 0));
    });
}

/// The lost sector may hold nodes of the last mainline, or of its ledger.
#[test]
fn a_lone_depot_keeps_or_names_what_it_merged_last() {
    let disk = MemoryDisk::new();
    let depot = Replica::init_in(on(&disk), Path::new(DIR), "depot-1").unwrap();
    home(&depot).put("first", "saved").unwrap();
    depot.integrate().unwrap();
    let start = frames(&disk).len();
    for key in ["one", "two"] {
        home(&depot).put(key, "saved").unwrap();
        home(&depot).commit("").unwrap();
    }
    depot.integrate().unwrap();
    let end = frames(&disk).len();
    home(&depot).put("last", "saved").unwrap();
    after_each_lost_sector(&disk, (start, end), |depot| {
        let named = depot.report_lost_edits().map_or_else(|lost| lost.to_string(), |()| String::new());
        let main = depot.integrate().unwrap().main;
        assert!(depot.status().unwrap().waiting.is_empty());
        for key in ["first", "one", "two", "last"] {
            assert!(text(&main, key).is_some() || !named.is_empty() && is_named(&named, key), "{key}");
        }
        depot.gc().unwrap();
    });
}

#[test]
fn a_deleted_branch_stays_unsent_although_its_commit_was_set_aside() {
    let sound = Disks::new();
    let (van, start) = (open(&sound.van), frames(&sound.van).len());
    van.create_branch("trial", "main").unwrap().put("trial", "rejected").unwrap();
    van.delete_branch("trial").unwrap();
    let disks = sound.copy();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    van.tag("any", "main").unwrap();
    let nodes = frames(&sound.van).into_iter().skip(start).filter(|(.., is_node)| *is_node);
    nodes.for_each(|(path, offset, _)| disks.van.spoil(&path, offset).unwrap());
    let served = serve(&depot, &[]);
    van.repair(&served.address).unwrap();
    disks.van.heal();
    night(&van, &served.address);
    assert_eq!(text(&main_of(&depot), "trial"), None);
}

#[test]
fn corrections_after_a_lost_sector_outlive_a_salvage() {
    let disks = Disks::new();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    let start = frames(&disks.van).len();
    home(&van).put("slip", "wrong").unwrap();
    home(&van).commit("").unwrap();
    home(&van).delete("slip").unwrap();
    home(&van).commit("").unwrap();
    let end = frames(&disks.van).len();
    home(&depot).save([key(0), "shed".into()].map(|key| Edit::put(key, "wrong"))).unwrap();
    let mut mainline = Vec::new();
    depot.write_bundle(&Scope::Since(main_of(&van).origin().mainline), &mut mainline).unwrap();
    van.apply_bundle(&mainline[..]).unwrap();
    home(&van).save([Edit::put(key(0), "surveyed"), Edit::delete("shed")]).unwrap();
    after_each_lost_sector(&disks.van, (start, end), |van| {
        let depot = open(&disks.depot.copy());
        night(van, &serve(&depot, &[]).address);
        let arrived = states(&main_of(&depot));
        assert!(arrived[key(0).as_bytes()].contains(&Some("surveyed".into())));
        for deleted in ["shed", "slip"] {
            assert!(arrived.get(deleted.as_bytes()).is_none_or(|sides| sides.contains(&None)), "{deleted}");
        }
    });
}

#[test]
fn edits_of_a_local_branch_come_back_for_its_merge_or_after_its_deletion() {
    let sound = Disks::new();
    let start = frames(&sound.van).len();
    open(&sound.van).create_branch("draft", "main").unwrap().put("shed", "drafted").unwrap();
    for is_deleted in [false, true] {
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        van.tag("any", "main").unwrap();
        let nodes = frames(&sound.van).into_iter().skip(start).filter(|(.., is_node)| *is_node);
        nodes.for_each(|(path, offset, _)| disks.van.spoil(&path, offset).unwrap());
        van.repair(&serve(&depot, &[]).address).unwrap();
        if is_deleted {
            assert!(matches!(home(&van).merge("draft"), Err(Error::EditsLost(_))));
            van.delete_branch("draft").unwrap();
        }
        disks.van.heal();
        assert_eq!(text(&home(&van).merge("draft").unwrap(), "shed").unwrap(), "drafted");
    }
}

/// The other keys of that leaf are only at the depot, so no save can rewrite it.
#[test]
fn a_save_into_a_ruined_leaf_of_mainline_is_refused_until_a_peer_has_mended_it() {
    let (sound, mut refusals) = (Disks::new(), 0);
    let before = sound.saved();
    for (path, offset, _) in frames(&sound.van).into_iter().filter(|(.., is_node)| *is_node) {
        let disks = sound.copy();
        scribble(&disks.van, &path, offset);
        let van = open(&disks.van);
        let Err(error) = home(&van).put(key(150), "later") else { continue };
        refusals += 1;
        assert!(error.kind() == larchdb::ErrorKind::Damaged && !error.is_outcome_unknown(), "{error}");
        assert_whole(&van, &serve(&open(&disks.depot), &[]).address);
        let after = states(&home(&van).put(key(150), "later").unwrap());
        assert_eq!(differences(&before, &after).into_iter().dedup().collect_vec(), [key(150)]);
    }
    assert!(refusals > 0);
}

#[test]
fn a_bundle_gives_up_nothing_for_a_lost_footer_or_a_wrong_byte() {
    let sound = Disks::after_a_day();
    let van = open(&sound.van);
    // With no undo log, the branch has the only copy of its saves.
    van.set_settings(&larchdb::Settings { change_days: 0, ..van.settings().unwrap() }).unwrap();
    let (log, ..) = frames(&sound.van).pop().unwrap();
    let nodes = Vec::from_iter(frames(&sound.van).into_iter().filter(|(.., is_node)| *is_node));
    let unsealed = sound.copy();
    van.gc().unwrap();
    let lost_footer = sound.copy();
    let end = lost_footer.van.file_len(&log).unwrap() - 32;
    lost_footer.van.open(&log, Access::Write).unwrap().write_at(&[0; 32], end).unwrap();
    let wrong_bytes = nodes.iter().rev().take(8).map(|(path, offset, _)| {
        let disks = unsealed.copy();
        disks.van.flip(path, *offset).unwrap();
        disks
    });
    for disks in wrong_bytes.chain([lost_footer]) {
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        bundle(&van, &depot).unwrap();
        van.report_lost_edits().unwrap();
        assert_eq!(differences(&sound.saved(), &states(&main_of(&depot))), [""; 0]);
    }
}

#[test]
fn a_late_original_does_not_undo_the_revert_of_its_stand_in() {
    let sound = Disks::new();
    let (van, start, mut slow) = (open(&sound.van), frames(&sound.van).len(), Vec::new());
    home(&van).put("shed", "wrong").unwrap();
    van.write_bundle(&Scope::Commits, &mut slow).unwrap();
    let disks = sound.copy();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    van.tag("any", "main").unwrap();
    let nodes = frames(&sound.van).into_iter().skip(start).filter(|(.., is_node)| *is_node);
    nodes.for_each(|(path, offset, _)| disks.van.spoil(&path, offset).unwrap());
    bundle(&van, &depot).unwrap();
    disks.van.heal();
    bundle(&van, &depot).unwrap();
    let stand_in = main_of(&depot).history("shed").unwrap().writes.remove(0).entry.id;
    home(&depot).revert(&stand_in.to_string()).unwrap();
    depot.apply_bundle(&slow[..]).unwrap();
    night(&van, &serve(&depot, &[]).address);
    assert_eq!(text(&main_of(&depot), "shed"), None);
}

#[test]
fn corrections_outlive_the_loss_of_the_mainline_that_they_were_made_on() {
    for is_local in [false, true] {
        let disks = Disks::new();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        home(&depot).save([key(0), "shed".into()].map(|key| Edit::put(key, "wrong"))).unwrap();
        let (start, mut mainline) = (frames(&disks.van).len(), Vec::new());
        depot.write_bundle(&Scope::Since(main_of(&van).origin().mainline), &mut mainline).unwrap();
        van.tag("any", "main").unwrap();
        van.apply_bundle(&mainline[..]).unwrap();
        let end = frames(&disks.van).len();
        let branch = if is_local { van.create_branch("draft", "main").unwrap() } else { home(&van) };
        branch.save([Edit::put(key(0), "surveyed"), Edit::delete("shed")]).unwrap();
        // A commit of the store is lost, and with it any one node.
        let all = frames(&disks.van);
        for (log, offset, _) in all[start..end].iter().filter(|(.., is_node)| *is_node) {
            println!("byte {offset}, {is_local}");
            let disks = disks.copy();
            scribble(&disks.van, log, all[start..].iter().find(|it| !it.2).unwrap().1);
            scribble(&disks.van, log, *offset);
            let (depot, (van, _)) = (open(&disks.depot), open_or_salvage(&disks.van));
            let served = serve(&depot, &[]);
            let named = night(&van, &served.address);
            is_local.then(|| home(&van).merge("draft").unwrap());
            night(&van, &served.address);
            let arrived = states(&main_of(&depot));
            for (key, value) in [(key(0), Some("surveyed".into())), ("shed".into(), None)] {
                let is_kept = arrived.get(key.as_bytes()).cloned().unwrap_or(vec![None]).contains(&value);
                assert!(is_kept || !named.is_empty() && is_named(&named, &key), "{key}: {named}");
            }
        }
    }
}

#[test]
fn a_depots_later_commit_merges_once_a_van_has_brought_back_the_lost_one() {
    let disks = Disks::new();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    home(&van).put("shed", "new").unwrap();
    depot.tag("any", "main").unwrap();
    let start = frames(&disks.depot).len();
    bundle(&van, &depot).unwrap();
    let lost = frames(&disks.depot).split_off(start);
    home(&depot).put("office", "merged").unwrap();
    depot.integrate().unwrap();
    // The next commit is merged together with the lost one, so no step makes the lost ledger again.
    home(&van).put("barn", "new").unwrap();
    let disk = disks.depot.copy();
    lost.iter().for_each(|(log, offset, _)| scribble(&disk, log, *offset));
    let (depot, _) = open_or_salvage(&disk);
    bundle(&van, &depot).unwrap();
    assert_eq!(text(&main_of(&depot), "office").unwrap(), "merged");
}

#[test]
fn a_full_disk_keeps_edits_that_can_be_read_again() {
    let disks = Disks::new();
    let (depot, van, start) = (open(&disks.depot), open(&disks.van), frames(&disks.van).len());
    home(&van).save((0..3000).map(|n| Edit::put(format!("day/{n}"), noise(n, 128)))).unwrap();
    let nodes = Vec::from_iter(frames(&disks.van).into_iter().skip(start).filter(|(.., is_node)| *is_node));
    let disk = disks.van.copy();
    let van = open(&disk);
    van.tag("any", "main").unwrap();
    nodes.iter().for_each(|(path, offset, _)| disk.spoil(path, *offset).unwrap());
    bundle(&van, &depot).unwrap();
    van.report_lost_edits().unwrap_err();
    disk.heal();
    disk.set_capacity(Some(disk.used_bytes()));
    van.gc().unwrap();
    assert_eq!(van.transfers().unwrap().unwrap().work, Whereabouts::OnlyHere);
    disk.set_capacity(None);
    night(&van, &serve(&depot, &[]).address);
    assert_eq!(text(&main_of(&depot), "day/2999"), Some(noise(2999, 128)));
}

#[test]
fn a_lone_depot_makes_again_the_nodes_that_a_sector_took() {
    let disk = MemoryDisk::new();
    let depot = Replica::init_in(on(&disk), Path::new(DIR), "depot-1").unwrap();
    home(&depot).save((0..300).map(|n| Edit::put(key(n), noise(n, 64)))).unwrap();
    depot.integrate().unwrap();
    home(&depot).save([7, 150, 290].map(|n| Edit::put(key(n), "merged"))).unwrap();
    home(&depot).commit("").unwrap();
    let start = frames(&disk).len();
    let merged = states(&depot.integrate().unwrap().main);
    depot.tag("evening", "main").unwrap();
    // Only nodes lie here, and the header of the second is lost with them.
    let all = frames(&disk).split_off(start);
    for (first, second) in all.iter().tuple_windows().filter(|(first, second)| first.2 && second.2) {
        println!("byte {}", first.1);
        let disk = disk.copy();
        disk.open(&first.0, Access::Write)
            .unwrap()
            .write_at(&vec![0; (second.1 - first.1) as usize], first.1)
            .unwrap();
        let (depot, _) = open_or_salvage(&disk);
        assert_eq!(states(&depot.integrate().unwrap().main), merged);
        assert_eq!(depot.verify().unwrap().damaged, []);
    }
}

#[test]
fn no_lost_segment_takes_both_copies_of_the_catalog() {
    let sound = Disks::new();
    let van = open(&sound.van);
    // Enough records for two folds into the catalog's tree.
    for number in 0..1100 {
        van.tag(&format!("tag-{number}"), "main").unwrap();
    }
    van.gc().unwrap();
    home(&van).put("shed", "unsent").unwrap();
    let segments =
        sound.van.files().into_iter().filter(|path| path.starts_with("/replica/segments")).sorted();
    // The last is the log, which has the save.
    for path in segments.rev().skip(1) {
        println!("{path:?}");
        let disks = sound.copy();
        disks.van.remove(&path).unwrap();
        let (depot, (van, _)) = (open(&disks.depot), open_or_salvage(&disks.van));
        let served = serve(&depot, &[]);
        assert_whole(&van, &served.address);
        assert_eq!(night(&van, &served.address), "");
        assert_eq!(text(&main_of(&depot), "shed").unwrap(), "unsent");
        assert_eq!(van.tags().unwrap().len(), 1100);
    }
}

#[test]
fn a_backup_that_is_killed_opens_only_if_it_was_finished() {
    let (sound, mut refusals, mut has_opened) = (Disks::new(), 0, false);
    for operation in 0.. {
        let disk = sound.depot.copy();
        let depot = open(&disk);
        disk.power_off_after(operation);
        let (is_finished, left) = (depot.back_up("/backup").is_ok(), disk.copy());
        match Replica::open_in(on(&left), Path::new("/backup")) {
            // Only the last commit can have been under way, which comes after every refusal.
            Ok(_) => {
                assert!(refusals > 0, "at {operation}");
                has_opened = true;
            }
            Err(error) => {
                assert!(!is_finished && !has_opened, "{error}");
                refusals += usize::from(error.to_string().contains("is unfinished"));
            }
        }
        if is_finished {
            break;
        }
    }
}
