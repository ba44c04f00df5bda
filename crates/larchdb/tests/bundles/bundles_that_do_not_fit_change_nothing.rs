//! A bundle that must be refused is refused with the reason, and leaves the replica as it was.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::CloneOptions;
use larchdb::{Error, Refusal, Replica, Role};
use support::{Fleet, home, key, main_of, text};

fn bundle(from: &Replica, scope: Scope) -> Vec<u8> {
    let mut file = Vec::new();
    from.write_bundle(&scope, &mut file).unwrap();
    file
}

fn refusal(replica: &Replica, file: &[u8]) -> Error {
    let standing = || {
        let status = replica.status().unwrap();
        (
            status.mainline.origin().mainline,
            status.branch.root(),
            status.unsealed_edits,
            status.inbox.len(),
            replica.members().unwrap(),
        )
    };
    let before = standing();
    let error = replica.apply_bundle(file).unwrap_err();
    assert_eq!(standing(), before);
    error
}

#[test]
fn one_for_the_wrong_base() {
    let fleet = Fleet::with_keys(100);
    let van = fleet.van("van-1");
    home(&van).put("unsealed", "work").unwrap();
    home(&fleet.depot).put(key(1), "missed").unwrap();
    let missed = fleet.depot.integrate().unwrap().main.origin().mainline;
    home(&fleet.depot).put(key(2), "later").unwrap();
    let reason = refusal(&van, &bundle(&fleet.depot, Scope::Since(missed))).to_string();
    assert!(reason.contains(&missed.to_string()) && reason.contains("--reply-to"), "{reason}");
}

#[test]
fn one_of_another_fleet() {
    let (ours, theirs) = (Fleet::with_keys(10), Fleet::with_keys(10));
    let file = bundle(&theirs.depot, Scope::Whole);
    assert!(matches!(refusal(&ours.van("van-1"), &file), Error::Refused(Refusal::OtherFleet)));
    let answer =
        ours.depot.write_bundle(&Scope::Reply(Box::new(Bundle::read(&file[..]).unwrap())), Vec::new());
    assert!(matches!(answer, Err(Error::Refused(Refusal::OtherFleet))));

    let (path, dir) = (ours.dir.path().join("seed"), ours.dir.path().join("van-2"));
    std::fs::write(&path, file).unwrap();
    let options = CloneOptions { seed: Some(path), ..CloneOptions::default() };
    let cloned = Replica::clone_from(
        &ours.served.address,
        &dir,
        &ours.depot.invite("van-2", Role::Van).unwrap(),
        options,
    );
    assert!(matches!(cloned, Err(Error::Refused(Refusal::OtherFleet))) && !dir.exists());
}

#[test]
fn one_from_a_revoked_van_even_through_another() {
    let fleet = Fleet::with_keys(10);
    let (stolen, carrier) = (fleet.van("stolen"), fleet.van("carrier"));
    home(&stolen).put("forged", "deed").unwrap();
    let file = bundle(&stolen, Scope::Commits);
    fleet.depot.revoke("stolen").unwrap();
    assert!(matches!(refusal(&fleet.depot, &file), Error::Refused(Refusal::Revoked { .. })));

    carrier.apply_bundle(&file[..]).unwrap();
    home(&carrier).put("honest", "work").unwrap();
    let applied = fleet.depot.apply_bundle(&bundle(&carrier, Scope::Commits)[..]).unwrap();
    assert_eq!((applied.commits_taken, applied.commits_refused), (1, 1));
    assert_eq!(text(&main_of(&fleet.depot), "forged"), None);
}

#[test]
fn one_with_any_byte_altered_or_missing_or_added() {
    let fleet = Fleet::with_keys(10);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    let base = main_of(&van).origin().mainline;
    home(&other).put(key(1), "merged").unwrap();
    fleet.sync(&other);
    home(&other).put(key(2), "not merged").unwrap();
    let file = bundle(&other, Scope::Since(base));
    for at in 0..file.len() {
        let mut altered = file.clone();
        altered[at] ^= 1 << (at % 8);
        refusal(&van, &altered);
        refusal(&van, &file[..at]);
    }
    refusal(&van, &[&file[..], b"\n"].concat());
    let applied = van.apply_bundle(&file[..]).unwrap();
    assert_eq!((applied.commits_taken, applied.commits_gained), (1, 1));
}

#[test]
fn one_that_is_cut_after_its_first_commits() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    let mut noise = blake3::Hasher::new().finalize_xof();
    for number in 0..3 {
        let mut scan = vec![0; 900_000];
        noise.fill(&mut scan);
        home(&van).put(key(number), scan).unwrap();
        home(&van).commit("").unwrap();
    }
    let file = bundle(&van, Scope::Commits);
    assert!(refusal(&fleet.depot, &file[..file.len() - 1_000]).to_string().contains("ends too soon"));
}
