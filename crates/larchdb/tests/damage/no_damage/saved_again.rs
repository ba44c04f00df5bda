//! What a rescue or a salvage saves again never undoes what somebody has done to it since.

use std::path::PathBuf;

use itertools::Itertools;
use larchdb::CommitId;

use super::*;

const KEYS: [usize; 3] = [7, 150, 290];

fn nodes_since(disk: &MemoryDisk, start: usize) -> Vec<(PathBuf, u64)> {
    let nodes = frames(disk).into_iter().skip(start).filter(|(.., is_node)| *is_node);
    nodes.map(|(path, offset, _)| (path, offset)).collect()
}

fn sides(replica: &Replica, key: &str) -> Vec<Option<Bytes>> {
    states(&main_of(replica)).remove(key.as_bytes()).unwrap_or(vec![None])
}

fn settled(value: impl Into<Bytes>) -> Vec<Option<Bytes>> {
    vec![Some(value.into())]
}

fn has_a_stand_in(depot: &Replica) -> bool {
    main_of(depot).log().unwrap().any(|entry| entry.unwrap().summary.message.contains("saved again"))
}

/// A van's commit of wrong values has reached the depot by bundle. It comes with the nodes that the van made for it.
fn after_a_wrong_commit() -> (Disks, CommitId, Vec<(PathBuf, u64)>) {
    let disks = Disks::new();
    let (depot, van, start) = (open(&disks.depot), open(&disks.van), frames(&disks.van).len());
    home(&van).save(KEYS.map(|n| Edit::put(key(n), "wrong"))).unwrap();
    let wrong = home(&van).commit("").unwrap().unwrap();
    let nodes = nodes_since(&disks.van, start);
    bundle(&van, &depot).unwrap();
    (disks, wrong, nodes)
}

/// The van's next bundle, made while those nodes cannot be read.
fn bundle_without(disk: &MemoryDisk, van: &Replica, nodes: &[(PathBuf, u64)]) -> Vec<u8> {
    // The first commit after a kill reads the whole log.
    van.tag("any", "main").and_then(|_| van.delete_tag("any")).unwrap();
    nodes.iter().for_each(|(path, offset)| disk.spoil(path, *offset).unwrap());
    let mut bundle = Vec::new();
    van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    disk.heal();
    bundle
}

/// Each node of an unsent commit is lost in turn, and then each pair, since the undo log makes up for any one.
#[test]
fn a_commit_that_is_saved_again_keeps_its_saves_or_says_that_it_does_not() {
    let sound = Disks::new();
    let van = open(&sound.van);
    let (start, branch) = (frames(&sound.van).len(), home(&van));
    branch.put(key(7), "draft").unwrap();
    branch.save(KEYS.map(|n| Edit::put(key(n), "surveyed"))).unwrap();
    branch.commit("").unwrap();
    let (nodes, mut outcomes) = (nodes_since(&sound.van, start), Vec::new());
    drop((van, branch));
    let losses = nodes.into_iter().combinations_with_replacement(2);
    for (mut lost, is_deleted) in itertools::iproduct!(losses, [false, true]) {
        lost.dedup();
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        home(&van).save(is_deleted.then(|| Edit::delete(key(7)))).unwrap();
        let bundle = bundle_without(&disks.van, &van, &lost);
        depot.apply_bundle(&bundle[..]).unwrap();
        depot.integrate().unwrap();
        let log = Vec::from_iter(main_of(&depot).log().unwrap().map(Result::unwrap));
        let Some(entry) = log.iter().find(|it| it.summary.message.contains("saved again")) else { continue };
        assert!(lost.len() > 1, "one lost node cost the commit");
        let stand_in = depot.show(&entry.id.to_string()).unwrap();
        let saved =
            Vec::from_iter(stand_in.saves_to(key(7)).unwrap().iter().map(|it| it.1.new.value().cloned()));
        let mut all = vec![Some("draft".into()), Some("surveyed".into())];
        all.extend(is_deleted.then_some(None));
        // The list, the change or both are damaged, and what is left of them is still carried.
        assert!(!saved.is_empty() && (all.ends_with(&saved) || saved[0] == all[0]), "{saved:?}");
        assert!(saved == all || !stand_in.has_every_save().unwrap(), "{saved:?}");
        outcomes.push((is_deleted, saved.len()));
    }
    assert!(outcomes.contains(&(true, 2)), "{outcomes:?}");
}

#[test]
fn corrections_hold_although_the_van_has_saved_that_commit_again() {
    let (sound, _, nodes) = after_a_wrong_commit();
    let office = home(&open(&sound.depot));
    office.save([Edit::put(key(7), "corrected"), Edit::delete(key(150))]).unwrap();
    let correction = office.commit("").unwrap().unwrap();
    home(&open(&sound.van)).put("later", "work").unwrap();
    let mut stand_ins = 0;
    for (first, lasts) in itertools::iproduct!(0..nodes.len(), [false, true]) {
        println!("from node {first}, {lasts}");
        let disks = sound.copy();
        nodes[first..].iter().filter(|_| lasts).for_each(|(path, at)| scribble(&disks.van, path, *at));
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        depot.apply_bundle(&bundle_without(&disks.van, &van, &nodes[first..])[..]).unwrap();
        night(&van, &serve(&depot, &[]).address);
        let expected = [settled("corrected"), vec![None], settled("wrong")];
        assert_eq!(KEYS.map(|n| sides(&depot, &key(n))), expected);
        assert_eq!(sides(&depot, "later"), settled("work"));
        // One of the two commits still holds the crew's values.
        home(&depot).revert(&correction.to_string()).unwrap();
        assert_eq!(KEYS.map(|n| sides(&depot, &key(n))), [0; 3].map(|_| settled("wrong")));
        stand_ins += usize::from(has_a_stand_in(&depot));
    }
    assert!(stand_ins > 0);
}

/// Over a link, the van's branch may follow mainline between any two steps.
#[test]
fn they_hold_too_if_the_van_stops_at_the_mainline_before_them() {
    let ((sound, _, nodes), mut conflicts) = (after_a_wrong_commit(), 0);
    home(&open(&sound.van)).put("later", "work").unwrap();
    for first in 0..nodes.len() {
        println!("from node {first}");
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        let first_step = support::members::bundle(&depot, Scope::Whole);
        home(&depot).save([Edit::put(key(7), "corrected"), Edit::delete(key(150))]).unwrap();
        home(&depot).commit("").unwrap();
        depot.apply_bundle(&bundle_without(&disks.van, &van, &nodes[first..])[..]).unwrap();
        conflicts += main_of(&depot).conflict_count();
        van.apply_bundle(&first_step[..]).unwrap();
        night(&van, &serve(&depot, &[]).address);
        assert_eq!(
            KEYS.map(|n| sides(&depot, &key(n))),
            [settled("corrected"), vec![None], settled("wrong")]
        );
    }
    assert!(conflicts > 0);
}

#[test]
fn a_revert_holds_whatever_the_van_does_after_its_rescue() {
    let (sound, wrong, nodes) = after_a_wrong_commit();
    commit_edit(&home(&open(&sound.van)), Edit::put("later", "work"));
    let steps = ["nothing", "restore", "undo", "rescue", "revert late"];
    let mut stand_ins = 0;
    for (first, step) in itertools::iproduct!([0, nodes.len() / 2, nodes.len() - 3], steps) {
        println!("from node {first}, {step}");
        let disks = sound.copy();
        let (depot, mut van, start) = (open(&disks.depot), open(&disks.van), frames(&disks.van).len());
        let revert = || drop(home(&depot).revert(&wrong.to_string()).unwrap());
        let assert_reverted = || KEYS.map(|n| assert_eq!(sides(&depot, &key(n)), settled(noise(n, 64))));
        (step != "revert late").then(revert);
        let sent = bundle_without(&disks.van, &van, &nodes[first..]);
        match step {
            "restore" => van = van.back_up("/backup").unwrap(),
            "undo" => {
                commit_edit(&home(&van), Edit::put(key(7), "typo"));
                home(&van).undo().unwrap();
            }
            "rescue" => drop(bundle_without(&disks.van, &van, &nodes_since(&disks.van, start))),
            _ => {}
        }
        depot.apply_bundle(&sent[..]).unwrap();
        bundle(&van, &depot).unwrap();
        (step == "revert late").then(revert);
        // The van has heard nothing yet.
        assert_reverted();
        night(&van, &serve(&depot, &[]).address);
        assert_reverted();
        assert_eq!(sides(&depot, "later"), settled("work"));
        stand_ins += usize::from(has_a_stand_in(&depot));
    }
    assert!(stand_ins >= steps.len());
}

#[test]
fn a_revert_of_the_second_of_two_lost_commits_leaves_the_first() {
    let (sound, _, mut nodes) = after_a_wrong_commit();
    let (depot, van, start) = (open(&sound.depot), open(&sound.van), frames(&sound.van).len());
    let worse = commit_edit(&home(&van), Edit::put(key(7), "worse"));
    nodes.extend(nodes_since(&sound.van, start));
    bundle(&van, &depot).unwrap();
    home(&depot).revert(&worse.to_string()).unwrap();
    let disks = sound.copy();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    bundle_without(&disks.van, &van, &nodes);
    night(&van, &serve(&depot, &[]).address);
    assert!(has_a_stand_in(&depot));
    assert_eq!(KEYS.map(|n| sides(&depot, &key(n))), [0; 3].map(|_| settled("wrong")));
}

#[test]
fn a_revert_of_the_stand_in_holds_without_its_van() {
    let (sound, _, nodes) = after_a_wrong_commit();
    let disks = sound.copy();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    bundle_without(&disks.van, &van, &nodes);
    bundle(&van, &depot).unwrap();
    let writes = main_of(&depot).history(key(7)).unwrap().writes;
    let stand_in = writes.iter().find(|write| write.entry.summary.message.contains("saved again")).unwrap();
    home(&depot).revert(&stand_in.entry.id.to_string()).unwrap();
    assert_eq!(KEYS.map(|n| sides(&depot, &key(n))), KEYS.map(|n| settled(noise(n, 64))));
}

#[test]
fn a_value_that_was_saved_after_a_revert_outlives_the_rescue_of_that_revert() {
    let (sound, wrong, _) = after_a_wrong_commit();
    let (depot, van, start) = (open(&sound.depot), open(&sound.van), frames(&sound.van).len());
    home(&van).revert(&wrong.to_string()).unwrap();
    bundle(&van, &depot).unwrap();
    let of_the_revert = nodes_since(&sound.van, start).len();
    commit_edit(&home(&van), Edit::put(key(7), "wrong"));
    let nodes = nodes_since(&sound.van, start);
    for (first, end) in (0..of_the_revert).flat_map(|first| [(first, of_the_revert), (first, nodes.len())]) {
        println!("nodes {first} to {end}");
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        bundle_without(&disks.van, &van, &nodes[first..end]);
        night(&van, &serve(&depot, &[]).address);
        assert!(sides(&depot, &key(7)).contains(&Some("wrong".into())));
        assert_eq!(sides(&depot, &key(150)), settled(noise(150, 64)));
    }
}

#[test]
fn one_sync_leaves_the_van_showing_the_values_that_it_saved_again() {
    let sound = Disks::new();
    let (van, start) = (open(&sound.van), frames(&sound.van).len());
    commit_edit(&home(&van), Edit::put(key(7), "first"));
    let nodes = nodes_since(&sound.van, start);
    commit_edit(&home(&van), Edit::put(key(290), "second"));
    let mut sent = Vec::new();
    van.write_bundle(&Scope::Commits, &mut sent).unwrap();
    let disks = sound.copy();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    bundle_without(&disks.van, &van, &nodes);
    depot.apply_bundle(&sent[..]).unwrap();
    van.sync(&serve(&depot, &[]).address).unwrap();
    let crew = home(&van).snapshot().unwrap();
    assert_eq!((text(&crew, &key(7)).unwrap(), crew.origin().commits), ("first".into(), Vec::new()));
}

#[test]
fn a_bundle_leaves_the_van_showing_the_values_that_it_saved_again() {
    for (by_field, is_second_sent) in itertools::iproduct!([false, true], [false, true]) {
        let sound = with_records(by_field);
        let (depot, van, start) = (open(&sound.depot), open(&sound.van), frames(&sound.van).len());
        home(&van).save(KEYS.map(|n| Edit::put(key(n), record("field", "Ines")))).unwrap();
        commit_edit(&home(&van), Edit::put("new", "first"));
        let mut nodes = nodes_since(&sound.van, start);
        bundle(&van, &depot).unwrap();
        home(&van).save([Edit::put(key(7), record("field", "Omar")), Edit::delete(key(150))]).unwrap();
        home(&van).save([Edit::put(key(290), record("yard", "Ines")), Edit::put("other", "work")]).unwrap();
        if is_second_sent {
            let start = frames(&sound.van).len();
            home(&van).commit("").unwrap();
            nodes.extend(nodes_since(&sound.van, start));
            bundle(&van, &depot).unwrap();
        }
        let mut stand_ins = 0;
        for first in 0..nodes.len() {
            println!("{by_field}, {is_second_sent}, from node {first}");
            let disks = sound.copy();
            let (depot, van, saved) = (open(&disks.depot), open(&disks.van), sound.saved());
            depot.apply_bundle(&bundle_without(&disks.van, &van, &nodes[first..])[..]).unwrap();
            bundle(&van, &depot).unwrap();
            let mut back = Vec::new();
            depot.write_bundle(&Scope::Since(main_of(&van).origin().mainline), &mut back).unwrap();
            van.apply_bundle(&back[..]).unwrap();
            assert_eq!(differences(&saved, &states(&home(&van).snapshot().unwrap())), [""; 0]);
            home(&van).put("new", "second").unwrap();
            night(&van, &serve(&depot, &[]).address);
            assert_eq!(differences(&saved, &states(&main_of(&depot))), ["new"; 2]);
            assert_eq!(sides(&depot, "new"), settled("second"));
            stand_ins += usize::from(has_a_stand_in(&depot));
        }
        assert!(stand_ins > 0);
    }
}

#[test]
fn a_reverted_field_that_a_stand_in_repeats_is_disputed() {
    let sound = with_records(true);
    let (depot, van, start) = (open(&sound.depot), open(&sound.van), frames(&sound.van).len());
    home(&van).save(KEYS.map(|n| Edit::put(key(n), record("wrong", "Ines")))).unwrap();
    let wrong = home(&van).commit("").unwrap().unwrap();
    let nodes = nodes_since(&sound.van, start);
    bundle(&van, &depot).unwrap();
    home(&van)
        .save([(7, "wrong"), (150, "yard")].map(|(n, it)| Edit::put(key(n), record(it, "Omar"))))
        .unwrap();
    let mut stand_ins = 0;
    for (first, is_late) in itertools::iproduct!(0..nodes.len(), [false, true]) {
        println!("from node {first}, {is_late}");
        let disks = sound.copy();
        let (depot, van) = (open(&disks.depot), open(&disks.van));
        let revert = || drop(home(&depot).revert(&wrong.to_string()).unwrap());
        (!is_late).then(revert);
        depot.apply_bundle(&bundle_without(&disks.van, &van, &nodes[first..])[..]).unwrap();
        bundle(&van, &depot).unwrap();
        is_late.then(revert);
        let meant = Some(Bytes::from(record("orchard", "Omar")));
        assert!(sides(&depot, &key(7)).contains(&meant));
        night(&van, &serve(&depot, &[]).address);
        assert!(sides(&depot, &key(7)).contains(&meant));
        assert_eq!(sides(&depot, &key(150)), settled(record("yard", "Omar")));
        assert_eq!(sides(&depot, &key(290)), settled(record("orchard", "Ines")));
        stand_ins += usize::from(has_a_stand_in(&depot));
    }
    assert!(stand_ins > 0);
}

fn record(land_use: &str, owner: &str) -> String {
    format!(r#"{{"use":"{land_use}","owner":"{owner}"}}"#)
}

fn with_records(by_field: bool) -> Disks {
    let disks = Disks::new();
    let depot = open(&disks.depot);
    depot.set_merges_fields(by_field).unwrap();
    home(&depot).save(KEYS.map(|n| Edit::put(key(n), record("orchard", "Ines")))).unwrap();
    open(&disks.van).sync(&serve(&depot, &[]).address).unwrap();
    disks.copy()
}

/// The van takes a mainline, and does some `work` on it. Then each part of the log that holds that mainline is lost in turn.
fn after_losing_a_mainline(work: impl Fn(&Replica), check: impl Fn(&Replica, &Replica)) {
    let disks = Disks::new();
    let (depot, van) = (open(&disks.depot), open(&disks.van));
    home(&depot).save([key(0), "shed".into()].map(|key| Edit::put(key, "red"))).unwrap();
    let mut mainline = Vec::new();
    depot.write_bundle(&Scope::Since(main_of(&van).origin().mainline), &mut mainline).unwrap();
    van.tag("any", "main").unwrap();
    let start = frames(&disks.van).len();
    van.apply_bundle(&mainline[..]).unwrap();
    let lost = frames(&disks.van).split_off(start);
    work(&van);
    let commit = lost.iter().find(|(.., is_node)| !is_node).unwrap();
    for (log, offset, _) in lost.iter().filter(|(.., is_node)| *is_node) {
        println!("byte {offset}");
        let disks = disks.copy();
        [commit.1, *offset].iter().for_each(|at| scribble(&disks.van, log, *at));
        check(&open_or_salvage(&disks.van).0, &open(&disks.depot));
    }
}

#[test]
fn what_the_crew_corrects_after_a_salvage_stays_corrected() {
    for (commits, reverts) in itertools::iproduct!([false, true], [false, true]) {
        println!("{commits}, {reverts}");
        let work = |van: &Replica| {
            home(van).save(["gone", "kept", "note"].map(|key| Edit::put(key, "first"))).unwrap();
            commits.then(|| home(van).commit("").unwrap());
        };
        after_losing_a_mainline(work, |van, depot| {
            _ = van.report_lost_edits();
            let crew = home(van).resolving();
            // Saves in a node that only the lost mainline leads to are named, and the crew has not seen them.
            if ["gone", "note"].iter().any(|key| text(&crew.snapshot().unwrap(), key).is_none()) {
                return;
            }
            if reverts {
                crew.commit("").unwrap();
                let salvaged = crew.snapshot().unwrap().history("note").unwrap().writes.remove(0).entry.id;
                crew.revert(&salvaged.to_string()).unwrap();
            } else {
                crew.save([Edit::delete("gone"), Edit::put("note", "second")]).unwrap();
            }
            night(van, &serve(depot, &[]).address);
            assert_eq!(sides(depot, "gone"), [None]);
            assert_eq!(sides(depot, "note"), if reverts { vec![None] } else { settled("second") });
            assert_eq!(sides(depot, "kept").contains(&Some("first".into())), !reverts);
        });
    }
}

#[test]
fn a_branch_that_is_deleted_after_a_salvage_stays_deleted() {
    let work = |van: &Replica| drop(van.create_branch("draft", "main").unwrap().put("idea", "new").unwrap());
    after_losing_a_mainline(work, |van, depot| {
        van.delete_branch("draft").unwrap();
        // The van's own branch had no work, so it has nothing to say against this.
        home(depot).put("shed", "blue").unwrap();
        depot.integrate().unwrap();
        assert_eq!(night(van, &serve(depot, &[]).address), "");
        assert!(!van.branches().unwrap().contains(&"draft".into()));
        assert_eq!(sides(depot, "shed"), settled("blue"));
    });
}

#[test]
fn the_first_sync_after_a_salvage_delivers_all_that_the_lost_mainline_had_hidden() {
    let work =
        |van: &Replica| drop(home(van).save([Edit::put(key(0), "surveyed"), Edit::delete("shed")]).unwrap());
    after_losing_a_mainline(work, |van, depot| {
        // The van will never be sent the lost mainline.
        home(depot).put("barn", "new").unwrap();
        depot.integrate().unwrap();
        van.sync(&serve(depot, &[]).address).unwrap();
        assert!(sides(depot, &key(0)).contains(&Some("surveyed".into())));
        assert!(sides(depot, "shed").contains(&None));
    });
}
