//! Bundles do what sync does.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::bundle::{Applied, Bundle, Scope};
use larchdb::sync::CloneOptions;
use larchdb::{Edit, Replica, Role};
use support::{Fleet, home, key, main_of, states, text};

fn bundle(from: &Replica, scope: Scope) -> Vec<u8> {
    let mut file = Vec::new();
    from.write_bundle(&scope, &mut file).unwrap();
    file
}

fn reply(from: &Replica, to: &[u8]) -> Vec<u8> {
    bundle(from, Scope::Reply(Box::new(Bundle::read(to).unwrap())))
}

/// A file from `near` to `far`, and the answer back.
fn round_trip(near: &Replica, far: &Replica) -> Applied {
    let out = bundle(near, Scope::Commits);
    far.apply_bundle(&out[..]).unwrap();
    near.apply_bundle(&reply(far, &out)[..]).unwrap()
}

#[test]
fn crews_that_never_have_a_link_converge_with_their_conflicts() {
    let fleet = Fleet::with_keys(5_000);
    let vans = [fleet.van("van-1"), fleet.van("van-2")];
    drop(fleet.served);
    for night in 0..3 {
        for van in &vans {
            home(van).put(key(night), van.name()).unwrap();
            home(van).commit("").unwrap();
            home(van).put(format!("{}/{night}", van.name()), vec![night as u8; 3_000_000]).unwrap();
            home(van).delete(key(100 + night)).unwrap();
        }
        for van in [&vans[0], &vans[1], &vans[0]] {
            round_trip(van, &fleet.depot);
        }
        for van in &vans {
            assert_eq!(main_of(van).root(), main_of(&fleet.depot).root());
            assert_eq!(states(&home(van).snapshot().unwrap()), states(&main_of(&fleet.depot)));
            assert!(van.status().unwrap().inbox.is_empty());
        }
        assert_eq!(main_of(&fleet.depot).conflict_count(), night as u64 + 1);
    }
}

#[test]
fn a_reply_holds_only_what_is_new_and_applying_it_again_does_nothing() {
    let fleet = Fleet::with_keys(50_000);
    let van = fleet.van("van-1");
    home(&fleet.depot).put(key(7), "surveyed").unwrap();
    let answer = reply(&fleet.depot, &bundle(&van, Scope::Commits));
    assert!(answer.len() < 2_000, "{} bytes", answer.len());
    assert_eq!([0, 1].map(|_| van.apply_bundle(&answer[..]).unwrap().commits_gained), [1, 0]);
    assert_eq!(text(&home(&van).snapshot().unwrap(), &key(7)).unwrap(), "surveyed");
}

#[test]
fn a_van_carries_another_crews_bundle_to_a_depot_and_mainline_back() {
    let fleet = Fleet::with_keys(100);
    let (remote, carrier) = (fleet.van("remote"), fleet.van("carrier"));
    home(&remote).put("far", "away").unwrap();
    let out = bundle(&remote, Scope::Commits);
    assert_eq!(carrier.apply_bundle(&out[..]).unwrap().commits_taken, 1);
    fleet.sync(&carrier);
    remote.apply_bundle(&reply(&carrier, &out)[..]).unwrap();
    assert_eq!(text(&main_of(&remote), "far").unwrap(), "away");
    assert!(fleet.sync(&remote).is_same_mainline);
}

#[test]
fn depots_that_are_cut_off_meet_again_by_file_bulk_imports_included() {
    let fleet = Fleet::with_keys(100);
    let other = fleet.join("depot-2", Role::Depot);
    home(&other).save((1_000..111_000).map(|n| Edit::put(key(n), "imported"))).unwrap();
    home(&fleet.depot).put(key(1_000), "surveyed").unwrap();
    round_trip(&other, &fleet.depot);
    let applied = round_trip(&fleet.depot, &other);
    assert_eq!(applied.mainline, main_of(&other).origin().mainline);
    assert_eq!((main_of(&other).conflict_count(), states(&main_of(&fleet.depot)).len()), (1, 110_100));
}

#[test]
fn a_whole_bundle_seeds_a_clone_that_then_fetches_only_what_is_newer() {
    let fleet = Fleet::with_keys(30_000);
    let path = fleet.dir.path().join("seed.bundle");
    std::fs::write(&path, bundle(&fleet.depot, Scope::Whole)).unwrap();
    let seeded = main_of(&fleet.depot).origin().mainline;
    home(&fleet.depot).put("newer", "than the seed").unwrap();
    let invitation = fleet.depot.invite("van-1", Role::Van).unwrap();
    let options = CloneOptions { seed: Some(path), ..CloneOptions::default() };
    let van = Replica::clone_from(&fleet.served.address, fleet.dir.path().join("van"), &invitation, options)
        .unwrap();
    assert_eq!(states(&main_of(&van)), states(&main_of(&fleet.depot)));
    assert!(van.snapshot(&seeded.to_string()).is_ok());
    let sent = fleet.served.events.iter().find_map(|event| match event {
        larchdb::sync::Event::Disconnected { sent, .. } => Some(sent),
        _ => None,
    });
    assert!(sent.unwrap() < 8_000, "{sent:?}");
}

#[test]
fn stored_steps_serve_a_van_whose_mainline_the_depot_has_collected() {
    let fleet = Fleet::with_keys(1_000);
    let van = fleet.van("van-1");
    drop(fleet.served);
    let old = main_of(&van).origin().mainline;
    fleet
        .depot
        .set_settings(&larchdb::Settings { version_days: 0, ..fleet.depot.settings().unwrap() })
        .unwrap();
    for night in 0..4 {
        home(&fleet.depot).put(key(night), "changed").unwrap();
        bundle(&fleet.depot, Scope::Commits);
    }
    fleet.depot.gc().unwrap();
    assert!(fleet.depot.snapshot(&old.to_string()).is_err());
    assert_eq!(van.apply_bundle(&bundle(&fleet.depot, Scope::Since(old))[..]).unwrap().commits_gained, 4);
    assert_eq!(states(&main_of(&van)), states(&main_of(&fleet.depot)));
}
