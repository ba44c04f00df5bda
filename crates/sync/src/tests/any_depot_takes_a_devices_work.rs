//! A depot stores a device's commit though it lacks the ledger that the commit names, and the device need not come back.

use larch_core::replica::current;
use larch_history::CommitId;

use super::rogue::Rogue;
use super::support::*;
use crate::sync::CloneOptions;
use crate::sync::link::message::{Intent, News};
use crate::tables::{INBOX, LEDGERS, SURE_SIGHTS};
use crate::{Edit, KeyRange, Replica, Role};

struct Split {
    fleet: Fleet,
    second: Replica,
    tablet: Replica,
}

/// Two depots that are not linked, and a device of the first.
fn split() -> Split {
    let fleet = Fleet::with_keys(20);
    commit_edit(&home(&fleet.depot), Edit::put(key(1), "office"));
    fleet.depot.integrate().unwrap();
    let (invitation, dir) =
        (fleet.depot.invite("tablet", Role::Van).unwrap(), fleet.dir.path().join("tablet"));
    let only = KeyRange::from(key(0).as_bytes()..key(10).as_bytes()).into();
    let tablet = Replica::clone_only(&fleet.served.address, dir, &invitation, &only, CloneOptions::default());
    Split { second: fleet.join("depot-2", Role::Depot), tablet: tablet.unwrap(), fleet }
}

/// The device edits on a mainline that only the first depot has had, hands that to the second, and is never seen again.
fn hand_over_and_vanish() -> (Fleet, Replica) {
    let Split { fleet, second, tablet } = split();
    home(&fleet.depot).put(key(2), "only at the first depot").unwrap();
    fleet.sync(&tablet);
    let ids = ["crew", "crew again"].map(|value| commit_edit(&home(&tablet), Edit::put(key(1), value)));
    assert!(tablet.sync(&serve(&second, &[]).address).unwrap().commits_stuck > 0);
    assert_eq!(INBOX.keys(&second.session().unwrap()).unwrap(), ids);
    (fleet, second)
}

fn has_merged_it(depot: &Replica) -> bool {
    let main = main_of(depot);
    text(&main, &key(1)).is_some_and(|it| it == "crew again") && main.conflict_count() == 0
}

#[test]
fn it_merges_when_the_depots_meet() {
    let (fleet, second) = hand_over_and_vanish();
    let _served = serve(&second, &[&fleet.served.address]);
    eventually("both have merged it", || has_merged_it(&second) && has_merged_it(&fleet.depot));
}

#[test]
fn it_merges_on_what_it_had_surely_seen_once_the_other_depot_is_revoked() {
    let (fleet, second) = hand_over_and_vanish();
    second.revoke(fleet.depot.name()).unwrap();
    let _served = serve(&second, &[]);
    eventually("it has merged", || has_merged_it(&second));
    second.integrate().unwrap();
    assert_eq!(SURE_SIGHTS.keys(&second.session().unwrap()).unwrap(), []);
}

#[test]
fn it_gets_no_footing_however_long_a_split_lasts() {
    let (fleet, second) = hand_over_and_vanish();
    // A depot that hears of the commits from another knows nothing of what they had seen.
    let (session, mut batch) = (second.session().unwrap(), larch_store::Batch::default());
    for id in INBOX.keys(&session).unwrap() {
        let held = larch_core::replica::held(&session, id).unwrap();
        larch_core::replica::commits::Commits::store(
            &mut batch,
            &larch_history::HeldCommit { arrived: 0, ..held },
        );
        SURE_SIGHTS.forged().remove(&mut batch, &id);
    }
    session.commit(batch).unwrap();
    second.integrate().unwrap();
    assert_eq!(second.status().unwrap().waiting.len(), 2);
    let _served = serve(&second, &[&fleet.served.address]);
    eventually("it has merged", || has_merged_it(&second));
}

#[test]
fn a_ledger_is_rebuilt_without_the_depot_that_gave_it() {
    let Split { fleet, second, tablet } = split();
    let [first_van, second_van] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let before = current(&fleet.depot.session().unwrap()).unwrap().mainline;
    // The second depot merges the same commits in the other order, so it never has the mainline between them.
    let ids: [CommitId; 2] = [(&first_van, 1), (&second_van, 2)]
        .map(|(van, at)| commit_edit(&home(van), Edit::put(key(at), "van")));
    let mut bundles = [Vec::new(), Vec::new()];
    for (van, bundle) in [&second_van, &first_van].into_iter().zip(&mut bundles) {
        van.write_bundle(&crate::bundle::Scope::Commits, bundle).unwrap();
    }
    bundles.iter().for_each(|bundle| _ = second.apply_bundle(&bundle[..]).unwrap());
    fleet.sync(&first_van);
    fleet.sync(&tablet);
    let between = current(&fleet.depot.session().unwrap()).unwrap().mainline.ledger;
    assert!(!LEDGERS.has(&second.session().unwrap(), &between.hash()).unwrap());
    commit_edit(&home(&tablet), Edit::put(key(1), "crew again"));

    // The first depot says what it is about to merge, and is then lost.
    let served = serve(&second, &[]);
    let first = Rogue::connect(&fleet.depot, &served.address);
    let (ledgers, commits_after) = ([before.ledger.hash(), between.hash()], between.len());
    let intent = Intent {
        from: before.id(),
        commits: vec![ids[0]],
        commits_after,
        ledgers,
        stride: larch_core::replica::succession::Stride::Step,
    };
    first.say(News { intents: vec![intent], ..News::default() });
    eventually("it is rebuilt", || LEDGERS.has(&second.session().unwrap(), &between.hash()).unwrap());
    drop(first);

    assert_eq!(tablet.sync(&served.address).unwrap().commits_stuck, 0);
    assert!(has_merged_it(&second));
}

/// The device corrects a value of a mainline that no commit names, and that only the first depot has had.
fn correct_on_a_passing_mainline(fleet: &Fleet, tablet: &Replica) {
    let van = fleet.van("van-1");
    home(&van).put(key(1), "typo").unwrap();
    fleet.sync(&van);
    home(&fleet.depot).put(key(15), "office").unwrap();
    fleet.sync(tablet);
    home(&van).put(key(16), "later").unwrap();
    fleet.sync(&van);
    commit_edit(&home(tablet), Edit::put(key(1), "crew again"));
}

fn deliver_with_only(depot: &Replica, tablet: &Replica) {
    let roster = depot.roster(&depot.session().unwrap()).unwrap();
    for other in roster.depots().filter(|it| it.name() != depot.name()) {
        depot.revoke(other.name()).unwrap();
    }
    assert_eq!(tablet.sync(&serve(depot, &[]).address).unwrap().commits_stuck, 0);
    assert!(has_merged_it(depot));
    assert!(larch_history::Footing::all(&depot.session().unwrap()).unwrap().is_empty());
}

#[test]
fn a_depot_that_retires_hands_over_the_ledgers_that_it_gave() {
    for by_bundle in [false, true] {
        let Split { fleet, second, tablet } = split();
        let third = fleet.join("depot-3", Role::Depot);
        for (depot, at) in [(&second, 17), (&third, 18)] {
            home(depot).put(key(at), "apart").unwrap();
            depot.integrate().unwrap();
        }
        correct_on_a_passing_mainline(&fleet, &tablet);
        drop(fleet.served);
        let retire = |old: &Replica, new: &Replica| {
            match by_bundle {
                true => assert!((0..3).any(|_| photos::round(old, new).unconfirmed.is_empty())),
                false => _ = old.sync(&serve(new, &[]).address).unwrap(),
            }
            new.revoke(old.name()).unwrap();
        };
        retire(&fleet.depot, &second);
        retire(&second, &third);
        deliver_with_only(&third, &tablet);
    }
}

#[test]
fn a_clone_makes_again_a_ledger_that_its_lost_source_gave() {
    let Split { fleet, tablet, .. } = split();
    correct_on_a_passing_mainline(&fleet, &tablet);
    let (session, mut batch) = (fleet.depot.session().unwrap(), larch_store::Batch::default());
    // So it is if a van served the device, or the depot needed the room.
    crate::tables::SLICE_PINS.forged().remove(&mut batch, &tablet.key().to_string());
    session.commit(batch).unwrap();
    let clone = fleet.join("depot-3", Role::Depot);
    // A store this small comes as steps, each with its ledger. A larger one brings only those that commits name.
    let (session, mut batch) = (tablet.session().unwrap(), larch_store::Batch::default());
    let waiting = larch_core::replica::held(&session, INBOX.keys(&session).unwrap()[0]).unwrap();
    LEDGERS.drop_whole(&mut batch, &waiting.commit.ledger);
    clone.session().unwrap().commit(batch).unwrap();
    clone.set_settings(&crate::Settings { version_days: 0, ..clone.settings().unwrap() }).unwrap();
    clone.gc().unwrap();
    assert!(!LEDGERS.has(&clone.session().unwrap(), &waiting.commit.ledger).unwrap());
    deliver_with_only(&clone, &tablet);
}

#[test]
fn a_depot_that_lacked_a_ledger_is_asked_again() {
    let (fleet, second) = hand_over_and_vanish();
    let (session, mut batch) = (second.session().unwrap(), larch_store::Batch::default());
    let search = larch_core::replica::coverage::LedgerSearch { depot: &second, session: &session };
    let root = search.questions_for(None, false).unwrap()[0];
    let lacks_it = larch_core::replica::coverage::Finding { is_here: false, is_covered: false };
    search.hear(&mut batch, fleet.depot.key(), root, lacks_it).unwrap();
    SURE_SIGHTS.keys(&session).unwrap().iter().for_each(|id| SURE_SIGHTS.forged().remove(&mut batch, id));
    session.commit(batch).unwrap();
    // A one-off sync is handed nothing that it does not ask for, once the first depot has dropped the device's slice.
    let (session, mut batch) = (fleet.depot.session().unwrap(), larch_store::Batch::default());
    let pins = crate::tables::SLICE_PINS;
    pins.keys(&session).unwrap().iter().for_each(|key| pins.forged().remove(&mut batch, key));
    session.commit(batch).unwrap();
    second.sync(&fleet.served.address).unwrap();
    assert!(has_merged_it(&second));
}

#[test]
fn a_depot_that_retires_hands_over_the_ledger_under_a_devices_local_branch() {
    let Split { fleet, second, tablet } = split();
    home(&second).put(key(17), "apart").unwrap();
    second.integrate().unwrap();
    home(&fleet.depot).put(key(1), "typo").unwrap();
    let van = fleet.van("van-2");
    home(&van).put(key(16), "first").unwrap();
    home(&van).commit("").unwrap();
    let late = fleet.van("van-3");
    home(&late).put(key(18), "late").unwrap();
    fleet.sync(&van);
    fleet.sync(&tablet);
    tablet.create_branch("draft", "main").unwrap().put(key(1), "crew again").unwrap();
    fleet.sync(&late);
    for day in 0..3 {
        home(&fleet.depot).put(key(2), day.to_string()).unwrap();
        fleet.sync(&tablet);
    }
    fleet.depot.sync(&serve(&second, &[]).address).unwrap();
    home(&tablet).merge("draft").unwrap();
    deliver_with_only(&second, &tablet);
}

#[test]
fn a_passing_copy_cannot_say_that_its_original_lacks_a_ledger() {
    let Split { fleet, second, tablet } = split();
    let copy = fleet.depot.back_up(fleet.dir.path().join("copy")).unwrap();
    home(&fleet.depot).put(key(1), "typo").unwrap();
    fleet.sync(&tablet);
    commit_edit(&home(&tablet), Edit::put(key(1), "crew again"));
    let (ledger, served) =
        (current(&fleet.depot.session().unwrap()).unwrap().mainline.ledger, serve(&second, &[]));
    assert!(tablet.sync(&served.address).unwrap().commits_stuck > 0);
    assert_eq!(copy.sync_from_copy(&served.address, std::sync::Arc::new(drop)).unwrap().commits_stuck, 0);
    let search =
        larch_core::replica::coverage::LedgerSearch { depot: &second, session: &second.session().unwrap() };
    assert!(!search.is_lost(ledger.hash()).unwrap());
    fleet.depot.sync(&served.address).unwrap();
    eventually("it has merged", || has_merged_it(&second));
}

#[test]
fn a_depot_that_retires_hands_over_a_ledger_that_a_van_gave() {
    retire_after_a_van_has_served(|old, new| _ = old.sync(&serve(new, &[]).address).unwrap());
}

#[test]
#[should_panic(expected = "has_merged_it")]
fn a_depot_that_retires_by_bundle_hands_over_a_ledger_that_a_van_gave() {
    retire_after_a_van_has_served(|old, new| {
        assert!((0..3).any(|_| photos::round(old, new).unconfirmed.is_empty()))
    });
}

fn retire_after_a_van_has_served(retire: fn(&Replica, &Replica)) {
    let Split { fleet, second, tablet } = split();
    // All are of one height, and too many for the ledger to be pieced together from them.
    let vans = Vec::from_iter((0..17).map(|number| fleet.van(&format!("van-{number}"))));
    for (number, van) in vans.iter().enumerate() {
        commit_edit(&home(van), Edit::put(key(if number == 8 { 1 } else { 20 + number }), "typo"));
    }
    home(&second).put(key(17), "apart").unwrap();
    second.integrate().unwrap();
    vans[..9].iter().for_each(|van| _ = fleet.sync(van));
    tablet.sync(&serve(&vans[8], &[]).address).unwrap();
    commit_edit(&home(&tablet), Edit::put(key(1), "crew again"));
    vans[9..].iter().for_each(|van| _ = fleet.sync(van));
    drop(fleet.served);
    retire(&fleet.depot, &second);
    deliver_with_only(&second, &tablet);
}

/// As when a follower is restarting while its leader merges, and the leader is then lost.
#[test]
fn ledgers_that_only_a_lost_depot_had_are_pieced_together_from_the_devices_commits() {
    let Split { fleet, second, tablet } = split();
    let only = KeyRange::from(key(0).as_bytes()..key(10).as_bytes()).into();
    let [other, late] = ["other", "late"].map(|name| {
        let (invitation, dir) = (fleet.depot.invite(name, Role::Van).unwrap(), fleet.dir.path().join(name));
        Replica::clone_only(&fleet.served.address, dir, &invitation, &only, CloneOptions::default()).unwrap()
    });
    commit_edit(&home(&late), Edit::put(key(2), "never at the first depot"));
    for (turn, device) in [&tablet, &other].into_iter().cycle().take(6).enumerate() {
        fleet.sync(device);
        commit_edit(&home(device), Edit::put(key(1), format!("correction {turn}")));
        fleet.sync(device);
    }
    fleet.sync(&tablet);
    commit_edit(&home(&tablet), Edit::put(key(1), "crew again"));

    let served = serve(&second, &[]);
    [&late, &tablet, &other].into_iter().for_each(|device| _ = device.sync(&served.address).unwrap());
    drop(served);
    deliver_with_only(&second, &tablet);
}
