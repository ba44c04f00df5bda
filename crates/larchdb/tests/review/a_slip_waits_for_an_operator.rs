//! Review before mainline, on running fleets and from each interface. The crew model plays its rules at length.
#![allow(clippy::unwrap_used)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use larchdb::bundle::{Bundle, Scope};
use larchdb::{
    CommitId, Edit, Environment, Error, Goal, HoldReason, KeyRange, PolicyChange, Replica, ReviewPolicy, Role,
};
use serde_json::json;

use crate::cli_support::Scratch;
use crate::support::members::bundle;
use crate::support::*;

const KEYS: usize = 4000;

pub fn delete(van: &Replica, numbers: Range<usize>) {
    home(van).save(numbers.map(|n| Edit::delete(key(n)))).unwrap();
}

pub fn edit(van: &Replica, numbers: Range<usize>, value: &'static str) {
    home(van).save(numbers.map(|n| Edit::put(key(n), value))).unwrap();
}

/// One commit that deletes the keys below `wiped` and edits the next 500, and then another with ten more edits.
fn slip(van: &Replica, wiped: usize) -> CommitId {
    delete(van, 0..wiped);
    edit(van, wiped..wiped + 500, "good");
    let id = home(van).commit("Tuesday").unwrap().unwrap();
    edit(van, wiped + 500..wiped + 510, "later");
    id
}

pub fn round(near: &Replica, far: &Replica) {
    let out = bundle(near, Scope::Commits);
    far.apply_bundle(&out[..]).unwrap();
    near.apply_bundle(&bundle(far, Scope::Reply(Box::new(Bundle::read(&out[..]).unwrap())))[..]).unwrap();
}

/// The fewest keys of any mainline that the depot has made since its first.
pub fn fewest_keys(depot: &Replica) -> u64 {
    let main = main_of(depot);
    let made = main.log().unwrap().filter_map(|entry| entry.unwrap().taken);
    made.map(|it| depot.snapshot(&it.mainline.to_string()).unwrap().len()).min().unwrap()
}

fn has_only_the_good_edits(replica: &Replica, wiped: usize) -> bool {
    let found = [0, wiped, wiped + 509].map(|n| text(&main_of(replica), &key(n)).unwrap_or_default());
    found == ["value 0", "good", "later"]
}

#[test]
fn a_wipe_of_bulk_size_is_held_and_its_good_edits_merge_under_the_crews_name() {
    let (fleet, wiped) = (Fleet::with_keys(110_000), 100_000);
    let [van, other] = ["van", "other"].map(|name| fleet.van(name));
    let id = slip(&van, wiped);
    assert!(van.show(&id.short()).unwrap().is_bulk());
    let synced = fleet.sync(&van);
    assert_eq!((synced.commits_stuck, synced.held[0].reason), (2, HoldReason::Deletes(100_000)));

    edit(&other, 5..6, "meanwhile");
    assert_eq!(fleet.sync(&other).commits_waiting, 0);
    assert_eq!(main_of(&other).len(), 110_000);

    let [work] = &fleet.depot.review().held().unwrap()[..] else { panic!("one commit is held") };
    assert_eq!((work.hold.commit, work.keys.deleted, work.keys.changed, work.waiting), (id, 100_000, 500, 1));
    let rejected = fleet.depot.review().reject(id, KeyRange::ALL, "the district is still there").unwrap();
    assert_eq!((rejected.keys, rejected.still_held, rejected.merged_since), (100_000, 0, None));
    assert!(fleet.sync(&van).held.is_empty() && has_only_the_good_edits(&van, wiped));
    assert_eq!(home(&van).snapshot().unwrap().root(), main_of(&fleet.depot).root());
    assert_eq!(
        (text(&main_of(&van), &key(5)).unwrap(), main_of(&van).conflict_count()),
        ("meanwhile".into(), 0)
    );
    assert_eq!(main_of(&fleet.depot).history(key(wiped)).unwrap().writes[0].entry.summary.author, "van");
    assert_eq!(fewest_keys(&fleet.depot), 110_000);
    assert!(van.status().unwrap().taken_back[0].message.ends_with("the district is still there"));
}

#[test]
fn a_wipe_reaches_no_other_vans_branch_by_carrier_or_bundle() {
    for by_bundle in [false, true] {
        let fleet = Fleet::with_keys(KEYS);
        let [van, carrier, other] = ["van", "carrier", "other"].map(|name| fleet.van(name));
        let meet = |near: &Replica, far: &Replica| match far.role() {
            _ if by_bundle => round(near, far),
            Role::Depot => drop(fleet.sync(near)),
            Role::Van => drop(near.sync(&serve(far, &[]).address).unwrap()),
        };
        let id = slip(&van, 2000);
        meet(&van, &carrier);
        assert!(home(&carrier).merge("crew/van").unwrap_err().to_string().contains("hold for review"));
        assert_eq!(carrier.create_branch("look", "main").unwrap().merge("crew/van").unwrap().len(), 2000);
        assert!(home(&carrier).merge("look").is_err());

        edit(&carrier, 3999..4000, "carrier's own");
        meet(&carrier, &fleet.depot);
        meet(&other, &fleet.depot);
        assert!(home(&fleet.depot).merge("crew/van").is_err());
        for replica in [&carrier, &other, &fleet.depot] {
            let shown = home(replica).snapshot().unwrap();
            assert_eq!((shown.len(), text(&shown, &key(3999)).unwrap()), (4000, "carrier's own".into()));
        }
        assert!(other.show(&id.short()).is_err() && carrier.status().unwrap().held.is_empty());
        meet(&van, if by_bundle { &fleet.depot } else { &carrier });
        assert_eq!(van.status().unwrap().held[0].commit, id);

        fleet.depot.gc().unwrap();
        assert_eq!(fleet.depot.accept(&[id]).unwrap().main.len(), 2000);
        meet(&van, &fleet.depot);
        assert!(van.status().unwrap().held.is_empty());
        delete(&van, 3000..3100);
        meet(&van, &fleet.depot);
        assert_eq!(main_of(&van).len(), 1900, "the day's totals start afresh");
    }
}

#[test]
fn linked_depots_follow_a_decision_made_at_either() {
    for (accepts, at_second) in [(true, true), (true, false), (false, true), (false, false)] {
        let fleet = Fleet::with_keys(KEYS);
        let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
        let id = slip(&van, 2000);
        let served = serve(&second, &[&fleet.served.address]);
        let _van = serve(&van, &[&served.address]);
        assert!(van.wait(Goal::Delivered, None).unwrap());
        assert!(matches!(van.wait(Goal::Current, None), Err(Error::Held(hold)) if hold.commit == id));
        eventually("both depots have it all", || fleet.depot.status().unwrap().inbox.len() == 2);

        let depot = if at_second { &second } else { &fleet.depot };
        match accepts {
            true => drop(depot.accept(&[id]).unwrap()),
            false => drop(depot.review().reject(id, KeyRange::ALL, "").unwrap()),
        }
        eventually("the depots agree", || main_of(&second).root() == main_of(&fleet.depot).root());
        assert!(van.wait(Goal::Current, None).unwrap());
        assert_eq!(has_only_the_good_edits(&van, 2000), !accepts);
        assert_eq!([&second, &fleet.depot].map(fewest_keys), [if accepts { 2000 } else { 4000 }; 2]);
    }
}

#[test]
fn a_split_in_a_rejected_wipe_stays_whole() {
    let fleet = Fleet::with_keys(KEYS);
    let van = fleet.van("van");
    home(&van).supersede([key(3999).as_str()], [("east", "half"), ("west", "half")]).unwrap();
    let id = slip(&van, 2000);
    fleet.sync(&van);
    let rejected = fleet.depot.review().reject(id, KeyRange::ALL, "").unwrap();
    assert_eq!((rejected.keys, rejected.still_held), (2000, 0));
    let main = main_of(&fleet.depot);
    assert_eq!((text(&main, &key(3999)), text(&main, "east")), (None, Some("half".into())));
}

#[test]
fn the_policy_reaches_every_replica_and_a_restored_depot() {
    let fleet = Fleet::with_keys(10);
    let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
    assert_eq!(
        [&van, &second].map(|it| it.review().policy().unwrap()),
        [(); 2].map(|()| ReviewPolicy::default())
    );
    let restored = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    assert!(van.review().set_policy(ReviewPolicy::OFF).is_err());

    let chosen = second.review().set_policy(PolicyChange { deletes: Some(2), ..Default::default() }).unwrap();
    fleet.sync(&second);
    fleet.sync(&van);
    delete(&van, 0..3);
    round(&van, &restored);
    assert_eq!((restored.review().policy().unwrap(), main_of(&restored).len()), (chosen, 10));
    restored.review().set_policy(ReviewPolicy::OFF).unwrap();
    assert_eq!(main_of(&restored).len(), 7);
}

/// A depot with `a1` to `b3`, and a van.
pub fn yard() -> (Scratch, crate::cli_support::Running, String) {
    let scratch = Scratch::with_depot();
    for key in ["a1", "a2", "a3", "b1", "b2", "b3"] {
        scratch.ok(&format!(r#"put {key} {{"owner":"Ines","use":"farm"}}"#));
    }
    let (server, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    (scratch, server, format!("-C van sync {address}"))
}

#[test]
fn commands_show_held_work_and_reject_it_range_by_range() {
    let (scratch, _server, sync) = yard();
    assert!(scratch.ok("policy").contains("deletes over 1,000 keys, and over 25%"));
    scratch.fails(4, "policy --hold-percent 100", "under 100");
    scratch.fails(6, "-C van policy --off", "only a depot");
    scratch.ok("policy --hold-edits 1");
    for key in ["a1", "a2", "b1", "b2"] {
        scratch.ok(&format!(r#"-C van put {key} {{"owner":"","use":"wood"}}"#));
    }
    scratch.fails(11, &sync, "held for review, because it brings the keys deleted or changed that day to 4");
    assert!(
        scratch.ok("-C van status").contains("held for review")
            && scratch.ok("status").contains("larch held")
    );
    assert!(scratch.ok("held").contains("Field owner: 4 deleted"));
    let held = &scratch.json("held")[0];
    assert_eq!(held["fields"][1], json!({"field": "use", "added": 0, "deleted": 0, "changed": 4}));

    let id = &held["commit"].as_str().unwrap()[..12];
    scratch.fails(4, &format!("reject {id} --saves 0-3 --prefix c"), "has no write among those");
    scratch.fails(4, &format!("reject {id} --prefix="), "is empty");
    scratch.fails(4, &format!("reject {id} --prefix a"), "--saves 0-3");
    assert_eq!(scratch.json(&format!("reject {id} --saves 0-3 --prefix a -m blanked"))[0]["still_held"], 1);
    scratch.ok("put c1 depot's");
    scratch.ok("integrate");
    assert!(scratch.ok("get b1").contains("Ines"));
    scratch.fails(11, &sync, "held for review");
    assert_eq!(scratch.ok("-C van get c1"), "depot's");
    scratch.ok(&format!("accept {id}"));
    scratch.fails(0, &sync, "depot-1 rejected 2 of this crew's edits");
    assert!(scratch.ok("-C van get a1").contains("Ines") && scratch.ok("-C van get b1").contains("wood"));
    assert!(scratch.ok("-C van status").contains("blanked"));
    assert!(scratch.ok(&format!("reject {id} --saves 0-3 --prefix a")).contains("rejected already"));
    scratch.fails(4, &format!("reject {id}"), "has merged already");
}

#[test]
fn the_start_of_a_wipe_is_reverted_as_reject_says() {
    let (scratch, _server, sync) = yard();
    scratch.ok("policy --hold-deletes 2");
    // One date for all the saves, whenever this runs.
    let on_the_day = |line: &str| {
        let replica = Replica::open_in(
            larchdb::Environment { clock: std::sync::Arc::new(|| 1_798_804_800), ..Default::default() },
            &scratch.path("van"),
        );
        let (van, keys) = (replica.unwrap(), line.split(' ').map(|key| Edit::delete(key.to_owned())));
        home(&van).save(keys).unwrap();
        home(&van).commit("").unwrap();
    };
    on_the_day("a1");
    on_the_day("b1");
    scratch.ok(&sync);
    on_the_day("a2");
    on_the_day("a3");
    scratch.fails(11, &sync, "deletions to 3");
    let held = scratch.json("held");
    let (said, advice) = scratch.exits(0, &format!("reject {}", held[0]["commit"].as_str().unwrap()));
    assert!(said.contains("2 edits in 2 commits"), "{said}");
    assert!(advice.contains("larch revert --author van --since 2027-01-01"), "{advice}");

    let revert = "revert --author van --since 2027-01-01";
    assert_eq!(scratch.json(&format!("{revert} --dry-run"))[0]["withdrawn"], 2);
    assert_eq!(scratch.ok("count"), "4");
    scratch.fails(4, "revert --author van --until 2027-01-01", "no such commit");
    scratch.fails(2, "revert --author van --since tuesday", "is not a date");
    scratch.ok(&format!("{revert} --prefix a"));
    scratch.fails(4, &format!("{revert} --prefix a"), "taken back already");
    scratch.fails(0, &sync, "depot-1 reverted 1 of this crew's edits");
    assert_eq!(scratch.ok("-C van scan --keys"), "a1\na2\na3\nb2\nb3");
}

#[test]
fn a_device_is_judged_by_its_own_keys_and_hears_from_a_depot_or_its_van() {
    for by_van in [false, true] {
        let (scratch, _server, sync) = yard();
        let depot = sync.rsplit(' ').next().unwrap();
        scratch.write("invitation", scratch.ok("invite tablet"));
        scratch.ok(&format!("clone {depot} tablet --invite invitation --only a"));
        scratch.ok("policy --hold-deletes 1 --hold-percent 50");
        scratch.ok("-C tablet delete a1");
        scratch.ok("-C tablet delete a2");
        scratch.fails(11, &format!("-C tablet sync {depot}"), "held for review");
        let linked = scratch.start(&format!("-C tablet serve --peer {depot} --json"));
        scratch.fails(11, "-C tablet wait --current --timeout 90", "held for review");
        linked.terminate();

        scratch.ok(&format!("reject {} -m slip", scratch.json("held")[0]["commit"].as_str().unwrap()));
        scratch.ok(&sync);
        let (_van, van) = scratch.serve("van");
        let server = if by_van { &van } else { depot };
        scratch.fails(0, &format!("-C tablet sync {server}"), "depot-1 rejected 2 of this crew's edits");
        assert_eq!(scratch.ok("-C tablet count --prefix a"), "3");
        assert!(
            scratch.ok("-C tablet status").contains("slip") && !scratch.ok("-C van status").contains("slip")
        );
    }
}

#[test]
fn http_reviews_a_named_members_work() {
    let (scratch, _server, sync) = yard();
    let depot = Replica::open(scratch.path("depot")).unwrap();
    let served = crate::http_support::Served::of(depot, tempfile::tempdir().unwrap());
    let client = &served.client;
    client.ok("POST /v1/policy?start=off&hold_members=van,acme");
    let policy =
        json!({"hold_deletes": null, "hold_percent": 0, "hold_edits": null, "hold_members": ["acme", "van"]});
    assert_eq!(client.ok("GET /v1/policy").json(), policy);
    for (key, decision) in [("c1", "reject?saves=0&message=no&"), ("c2", "accept?")] {
        scratch.ok(&format!("-C van put {key} new"));
        scratch.fails(11, &sync, "all of that member's work");
        assert_eq!(client.ok("GET /v1/status").json()["held"][0]["reason"], "member");
        assert!(client.ok("GET /metrics").text().contains("larch_held_commits 1"));
        client.ok(&format!("POST /v1/{decision}commit={}", client.ok("GET /v1/held").column("commit")[0]));
    }
    assert_eq!(client.ok("GET /v1/scan?prefix=c").column("key"), ["c2"]);
    client.call("POST /v1/revert").is(400);
    assert_eq!(client.ok("POST /v1/revert?author=van").json()["withdrawn"], 1);
    assert_eq!(scratch.ok("count"), "6");
}

/// Its clock stands still, on the day that the function is told.
pub fn van_with_a_calendar(fleet: &Fleet) -> (Replica, impl Fn(usize) + use<>) {
    let (today, start) = (Arc::new(AtomicU64::new(0)), (Environment::default().clock)());
    let days = today.clone();
    let clock = Arc::new(move || start + 86_400 * days.load(SeqCst));
    let van = fleet.van_in("van", Environment { clock, ..Environment::default() });
    (van, move |day| today.store(day as u64, SeqCst))
}

#[test]
fn ordinary_days_out_of_touch_are_not_held_and_a_slip_after_them_is() {
    let fleet = Fleet::with_keys(700);
    fleet.depot.review().set_policy(PolicyChange { edits: Some(100), ..PolicyChange::default() }).unwrap();
    let (van, begin_day) = van_with_a_calendar(&fleet);
    for day in 0..10 {
        begin_day(day);
        // These take different ways to the branch.
        let edits = (50 * day..50 * (day + 1)).map(|n| Edit::put(key(n), "surveyed"));
        if day % 3 == 0 { home(&van).import(edits.map(Ok)) } else { home(&van).save(edits) }.unwrap();
    }
    begin_day(10);
    edit(&van, 500..601, "blank");
    let reasons = Vec::from_iter(fleet.sync(&van).held.iter().map(|it| it.reason));
    assert_eq!(reasons, [HoldReason::Edits(101)]);
    let merged = [0, 499, 500].map(|n| text(&main_of(&fleet.depot), &key(n)).unwrap());
    assert_eq!(merged, ["surveyed", "surveyed", "value 500"]);
}

#[test]
fn each_date_gets_a_commit_and_its_saves_can_still_be_undone() {
    let fleet = Fleet::with_keys(100);
    fleet.depot.review().set_policy(PolicyChange { edits: Some(100), ..PolicyChange::default() }).unwrap();
    let (van, begin_day) = van_with_a_calendar(&fleet);
    let commits = [0..20, 20..25, 25..26, 26..27].into_iter().enumerate().map(|(day, keys)| {
        begin_day(day);
        edit(&van, keys, "surveyed");
        van.status().unwrap().inbox.len()
    });
    assert_eq!(Vec::from_iter(commits), [0, 1, 2, 3]);
    (0..2).for_each(|_| _ = home(&van).undo().unwrap());
    assert!(fleet.sync(&van).held.is_empty());
    let merged = [24, 25, 26].map(|n| text(&main_of(&fleet.depot), &key(n)).unwrap());
    assert_eq!(merged, ["surveyed", "value 25", "value 26"]);
}

#[test]
fn an_accepted_wipe_of_small_commits_starts_the_totals_afresh_at_every_depot() {
    let fleet = Fleet::with_keys(100);
    fleet.depot.review().set_policy(PolicyChange { deletes: Some(10), ..PolicyChange::default() }).unwrap();
    let [second, third] = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
    let (van, _) = van_with_a_calendar(&fleet);
    for first in [0, 6] {
        delete(&van, first..first + 6);
        home(&van).commit("").unwrap();
    }
    let held = fleet.sync(&van).held[0].commit;
    fleet.depot.accept(&[held]).unwrap();
    fleet.sync(&second);
    assert_eq!(second.integrate().unwrap().main.len(), 88);
    round(&third, &second);
    assert_eq!(third.integrate().unwrap().main.len(), 88);
    fleet.sync(&van);
    for (keys, reasons) in [(50..60, vec![]), (60..61, vec![HoldReason::Deletes(11)])] {
        delete(&van, keys);
        round(&van, &third);
        assert_eq!(Vec::from_iter(third.review().held().unwrap().iter().map(|it| it.hold.reason)), reasons);
    }
}

#[test]
fn reverting_a_repair_lets_no_wipe_in() {
    let fleet = Fleet::with_keys(2000);
    let van = fleet.van("van");
    home(&van).save((0..2000).map(|it| Edit::delete(key(it)))).unwrap();
    fleet.sync(&van);
    home(&van).undo().unwrap();
    let repair = home(&van).snapshot().unwrap().log().unwrap().next().unwrap().unwrap().id;
    assert_eq!(fleet.sync(&van).commits_stuck, 0);
    let refusal = home(&fleet.depot).revert(&repair.to_string()).unwrap_err();
    assert!(refusal.to_string().contains("would delete 2000 keys again"), "{refusal}");
    assert_eq!(main_of(&fleet.depot).len(), 2000);
}
