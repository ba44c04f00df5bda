//! A name keeps its limits, a limited member learns nothing of other ranges, and a change of limits strands no work.
#![allow(clippy::unwrap_used)]

use larchdb::sync::CloneOptions;
use larchdb::{Access, Edit, Error, ErrorKind, Invitation, KeyRange, LINEAGE_SUFFIX, Refusal, Replica, Role};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::support::photos::{attach, read, round};
use crate::support::*;

fn only(prefixes: &[&str]) -> Access {
    let ranges = prefixes.iter().map(|it| KeyRange::prefix(it.as_bytes()));
    Access { only: Some(ranges.collect()), is_read_only: false }
}

const READER: Access = Access { only: None, is_read_only: true };

fn clone(fleet: &Fleet, dir: &str, invitation: &Invitation) -> larchdb::Result<Replica> {
    Replica::clone_from(
        &fleet.served.address,
        fleet.dir.path().join(dir),
        invitation,
        CloneOptions::default(),
    )
}

fn acme(fleet: &Fleet, access: &Access) -> Replica {
    clone(fleet, "acme", &fleet.depot.invite_limited("acme", access).unwrap()).unwrap()
}

fn change_limits(fleet: &Fleet, member: &Replica, access: &Access) -> larchdb::Result<Replica> {
    fleet.depot.revoke(member.name()).unwrap();
    member.rekey_from(&fleet.served.address, &fleet.depot.invite_limited(member.name(), access).unwrap())
}

#[test]
fn a_name_keeps_its_limits_until_they_are_lifted() {
    let fleet = Fleet::with_keys(1);
    let (depot, slip) = (&fleet.depot, fleet.depot.invite("acme", Role::Van).unwrap());
    depot.invite_limited("acme", &only(&["a"])).unwrap();
    assert!(clone(&fleet, "slip", &slip).is_err());
    for dir in ["after an unused invitation", "after a revocation"] {
        assert!(depot.invite("acme", Role::Depot).is_err());
        let member = clone(&fleet, dir, &depot.invite("acme", Role::Van).unwrap()).unwrap();
        assert!(member.scope().add(&KeyRange::prefix(b"b").into()).is_err());
        assert_eq!(Some(member.scope().held().unwrap()), only(&["a"]).only);
        depot.revoke("acme").unwrap();
    }
    clone(&fleet, "lifted", &depot.invite_limited("acme", &Access::default()).unwrap()).unwrap();
    depot.revoke("acme").unwrap();
    assert_eq!(depot.limits_of("acme").unwrap(), Some(Access::default()));
}

#[test]
fn a_depot_that_has_not_heard_gives_no_more_than_the_old_key_had() {
    for knew_it_wider in [false, true] {
        let fleet = Fleet::with_keys(1);
        let wider = knew_it_wider.then(|| acme(&fleet, &only(&["a", "b"])));
        let apart = fleet.join("apart", Role::Depot);
        let member = match wider {
            Some(member) => change_limits(&fleet, &member, &only(&["a"])).unwrap(),
            None => acme(&fleet, &only(&["a"])),
        };
        let (served, invitation) =
            (serve(&apart, &[]), apart.invite_keeping_old_key("acme", Role::Van).unwrap());
        if !knew_it_wider {
            let dir = fleet.dir.path().join("clone");
            let cloned = Replica::clone_from(&served.address, dir, &invitation, CloneOptions::default());
            assert!(matches!(cloned, Err(Error::Refused(Refusal::LimitsUnknown { .. }))));
        }
        member.rekey_from(&served.address, &invitation).unwrap();
        assert_eq!(apart.limits_of("acme").unwrap(), Some(only(&["a"])));
    }
}

#[test]
fn lineage_and_messages_tell_nothing_of_other_ranges() {
    let fleet = Fleet::with_keys(1);
    let office = home(&fleet.depot);
    office.save([Edit::put("a1", "own"), Edit::put("a2", "own"), Edit::put("b-secret", "secret")]).unwrap();
    office.commit("A secret").unwrap();
    fleet.depot.integrate().unwrap();
    let member = acme(&fleet, &only(&["a"]));
    let is_discreet = || {
        fleet.sync(&member);
        let keys = ["a1".into(), format!("a1{LINEAGE_SUFFIX}")];
        let histories = keys.map(|key| member.history_from(&fleet.served.address, key).unwrap());
        let seen = format!("{:?} {histories:?}", states(&main_of(&member)));
        assert!(seen.contains("withheld") && !seen.contains("secret"), "{seen}");
    };
    office.supersede(["a1", "b-secret"], [("a1", "larger"), ("b-secret-2", "secret")]).unwrap();
    home(&member).supersede(["a1"], [("a1x", "half"), ("a1y", "half")]).unwrap();
    home(&member).supersede(["a2"], [("a2x", "half"), ("a2y", "half")]).unwrap();
    home(&member).commit("Two splits").unwrap();
    is_discreet();
    let own = member.history_from(&fleet.served.address, "a2").unwrap();
    assert_eq!(own.writes[0].entry.summary.message, "Two splits");

    let [crossing, inside] = ["a1", "a2"].map(|key| format!("{key}{LINEAGE_SUFFIX}"));
    assert_eq!(text(&main_of(&member), &inside), text(&main_of(&fleet.depot), &inside));
    let conflict = main_of(&member).state(&crossing).unwrap();
    assert!(conflict.is_conflict());
    // Larch 0.3 refuses to resolve it only if it is related to a key outside the ranges.
    assert!(format!("{conflict:?}").contains(r#"related\":[\"\"]"#), "{conflict:?}");
}

#[test]
fn a_lineage_that_is_withheld_is_never_overwritten() {
    let fleet = Fleet::with_keys(1);
    let (office, member) = (home(&fleet.depot), acme(&fleet, &only(&["a"])));
    office.put("a1", "own").unwrap();
    office.supersede(["a1"], [("a1", "half"), ("b1", "half")]).unwrap();
    fleet.sync(&member);
    assert!(matches!(home(&member).supersede(["a1"], [("a2", "half")]), Err(Error::NotHeld(_))));
    assert_eq!(main_of(&member).land().unwrap(), Default::default());
}

#[test]
fn a_change_of_ranges_strands_no_work() {
    let fleet = Fleet::with_keys(1);
    let member = acme(&fleet, &only(&["a", "b"]));
    let merged = |key| text(&main_of(&fleet.depot), key).is_some();
    commit_edit(&home(&member), Edit::put("b1", "unsent"));
    assert!(change_limits(&fleet, &member, &only(&["a"])).is_err());
    let member = change_limits(&fleet, &member, &only(&["a", "b", "c"])).unwrap();
    fleet.sync(&member);
    assert!(merged("b1"));

    member.create_branch("draft", "main").unwrap();
    home(&member).put("a1", "unsent").unwrap();
    let member = change_limits(&fleet, &member, &only(&["a"])).unwrap();
    assert_eq!(member.branch("draft").unwrap().put("b2", "late").unwrap_err().kind(), ErrorKind::Refused);
    fleet.sync(&member);
    assert!(merged("a1"));
    assert_eq!(Some(member.scope().held().unwrap()), only(&["a"]).only);
}

#[test]
fn a_save_from_before_a_spell_as_a_reader_merges_afterwards() {
    let fleet = Fleet::with_keys(1);
    let member = fleet.van("acme");
    home(&member).put("a1", "unsent").unwrap();
    let member = change_limits(&fleet, &member, &READER).unwrap();
    assert_eq!(text(&main_of(&fleet.depot), "a1"), None);
    fleet.sync(&change_limits(&fleet, &member, &Access::default()).unwrap());
    assert_eq!(text(&main_of(&fleet.depot), "a1").unwrap(), "unsent");
}

#[test]
fn a_reader_cannot_revert() {
    let fleet = Fleet::with_keys(1);
    let reader = acme(&fleet, &READER);
    let id = commit_edit(&home(&fleet.depot), Edit::put("a1", "corrected"));
    fleet.sync(&reader);
    assert_eq!(home(&reader).revert(&id.to_string()).unwrap_err().kind(), ErrorKind::Refused);
    fleet.sync(&reader);
}

#[test]
fn a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator() {
    let cases =
        itertools::iproduct!([Access::default(), only(&["a"])], [false, true], [false, true], [false, true]);
    for (access, is_honest, has_review, is_awaited) in cases {
        let fleet = if has_review { Fleet::with_keys(1) } else { Fleet::with_keys(1).without_review() };
        let (member, carrier) = (acme(&fleet, &access), fleet.van("carrier"));
        let id = commit_edit(&home(&member), Edit::put("a1", "doubted"));
        member.sync(&serve(&carrier, &[]).address).unwrap();
        if is_awaited {
            home(&carrier).merge(&id.to_string()).unwrap();
            home(&carrier).put("own", "built on it").unwrap();
        }
        fleet.depot.revoke("acme").unwrap();
        fleet.sync(&carrier);
        assert!(home(&fleet.depot).merge(&id.to_string()).unwrap_err().to_string().contains("larch accept"));
        fleet.depot.write_off(&[id]).unwrap();

        let member = change_limits(&fleet, &member, &access).unwrap();
        home(&member).put("a2", "later").unwrap();
        member.sync(&fleet.served.address).unwrap();
        assert_eq!(text(&main_of(&fleet.depot), "a1"), None);
        assert_eq!(fleet.depot.review().held().unwrap()[0].hold.commit, id);
        if is_honest {
            fleet.depot.accept(&[id]).unwrap();
        } else {
            crate::review::a_decision_takes_back_just_what_was_meant::reject_saves(&fleet.depot, "0");
        }
        fleet.sync(&member);
        let expected = [is_honest.then(|| "doubted".into()), Some("later".into())];
        for replica in [&fleet.depot, &member] {
            assert_eq!(["a1", "a2"].map(|key| text(&main_of(replica), key)), expected);
        }
    }
}

fn mentions(path: &std::path::Path, word: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| mentions(&entry.unwrap().path(), word)),
        Err(_) => std::fs::read(path).unwrap_or_default().windows(word.len()).any(|it| it == word),
    }
}

/// Everything outside the member's range has "secret" in its key and its value.
#[test]
fn no_run_of_recipes_takes_a_member_beyond_its_range() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |it| it.parse().unwrap()) {
        let (mut fleet, mut random) = (Fleet::with_keys(1), ChaCha8Rng::seed_from_u64(seed));
        let photo = attach(&fleet.depot, "b-secret-photo", 1);
        let mut member = acme(&fleet, &only(&["a"]));
        for step in 0..8 {
            let (office, own, other) = (home(&fleet.depot), format!("a{step}"), format!("b-secret-{step}"));
            office.save([Edit::put(own.clone(), "own"), Edit::put(other.clone(), "secret")]).unwrap();
            let parents = &[&own, &other][..random.random_range(1..=2)];
            office.supersede(parents, [(format!("{own}x"), "own"), (format!("{other}x"), "secret")]).unwrap();
            office.commit("A secret").unwrap();
            let dir = format!("step-{step}");
            let keeping = |fleet: &Fleet| fleet.depot.invite_keeping_old_key("acme", Role::Van).unwrap();
            match random.random_range(0..5) {
                0 => member = member.rekey_from(&fleet.served.address, &keeping(&fleet)).unwrap(),
                1 => member = clone(&fleet, &dir, &keeping(&fleet)).unwrap(),
                2 => {
                    fleet.depot.revoke("acme").unwrap();
                    member = clone(&fleet, &dir, &fleet.depot.invite("acme", Role::Van).unwrap()).unwrap();
                }
                3 => {
                    let backup = fleet.depot.back_up(fleet.dir.path().join(dir)).unwrap().dir().to_owned();
                    fleet.depot = Replica::open(backup).unwrap().rekey().unwrap();
                    fleet.depot.confirm_members().unwrap();
                    fleet.served = serve(&fleet.depot, &[]);
                }
                _ => drop(round(&member, &fleet.depot)),
            }
            fleet.sync(&member);
            assert!(home(&member).put(&other, "overwritten").is_err());
            assert!(member.scope().add(&KeyRange::prefix(b"b").into()).is_err());
            assert!(read(&member, &photo, Some(&fleet.served.address)).is_err());
            let history = member.history_from(&fleet.served.address, own + LINEAGE_SUFFIX).unwrap();
            let seen = format!("{:?} {history:?}", states(&main_of(&member)));
            assert!(seen.contains("withheld") && !seen.contains("secret"), "seed {seed}: {seen}");
            assert!(!mentions(member.dir(), b"b-secret"), "seed {seed}");
        }
    }
}

#[test]
fn a_photo_follows_its_accepted_commit_after_the_limits_have_narrowed() {
    let fleet = Fleet::with_keys(1);
    let member = fleet.van("acme");
    let photo = attach(&member, "photo", 1);
    let commit = commit_edit(&home(&member), Edit::put("note", "unsent"));
    let member = change_limits(&fleet, &member, &READER).unwrap();
    _ = member.sync(&fleet.served.address);
    assert!(read(&fleet.depot, &photo, None).is_err());
    fleet.depot.accept(&[commit]).unwrap();
    fleet.depot.integrate().unwrap();
    fleet.sync(&member);
    read(&fleet.depot, &photo, None).unwrap();
}

#[test]
fn so_does_one_whose_reference_was_moved_out_of_a_range_that_is_lost() {
    let fleet = Fleet::with_keys(1);
    let member = acme(&fleet, &only(&["a", "b"]));
    let photo = attach(&member, "b-photo", 1);
    home(&member).save([Edit::put("a-photo", photo.to_string()), Edit::delete("b-photo")]).unwrap();
    fleet.sync(&change_limits(&fleet, &member, &only(&["a"])).unwrap());
    read(&fleet.depot, &photo, None).unwrap();
}

#[test]
fn saves_that_cancelled_out_in_a_lost_range_strand_no_device() {
    for is_committed in [false, true] {
        let fleet = Fleet::with_keys(1);
        let mut member = acme(&fleet, &only(&["a", "b"]));
        home(&member).save([Edit::put("a1", "draft"), Edit::put("b1", "draft")]).unwrap();
        home(&member).save([Edit::put("a1", "final"), Edit::delete("b1")]).unwrap();
        if is_committed {
            home(&member).commit("Signed with the draft of b1").unwrap();
            let refusal = change_limits(&fleet, &member, &only(&["a"])).map(drop).unwrap_err();
            assert!(refusal.to_string().contains("first take a key with the old limits"), "{refusal}");
            member = change_limits(&fleet, &member, &only(&["a", "b"])).unwrap();
            fleet.sync(&member);
        }
        fleet.sync(&change_limits(&fleet, &member, &only(&["a"])).unwrap());
        let id = main_of(&fleet.depot).history("a1").unwrap().writes[0].entry.id;
        let commit = fleet.depot.show(&id.to_string()).unwrap();
        let count = |key: &str| commit.saves_to(key).unwrap().len();
        assert_eq!([count("a1"), count("b1")], [2, if is_committed { 2 } else { 0 }]);
        assert_eq!(commit.has_every_save().unwrap(), is_committed);
    }
}

#[test]
fn a_restored_depot_remembers_that_limits_were_narrowed() {
    let fleet = Fleet::with_keys(1);
    let member = acme(&fleet, &only(&["a", "b"]));
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    change_limits(&fleet, &member, &only(&["a"])).unwrap();
    assert_eq!(Replica::open(backup).unwrap().limits_of("acme").unwrap(), Some(only(&["a"])));
}

#[test]
fn a_copied_reference_reads_no_photo_from_a_range_that_is_lost() {
    let fleet = Fleet::with_keys(1);
    let [cached, unread] = [("b-cached", 1), ("b-unread", 2)].map(|(key, n)| attach(&fleet.depot, key, n));
    let member = acme(&fleet, &only(&["a", "b"]));
    let photos = [cached, unread, attach(&member, "b-own", 3)];
    read(&member, &photos[0], Some(&fleet.served.address)).unwrap();
    for (n, photo) in photos.iter().enumerate() {
        home(&member).put(format!("a-{n}"), photo.to_string()).unwrap();
    }
    fleet.sync(&member);
    let member = change_limits(&fleet, &member, &only(&["a"])).unwrap();
    fleet.sync(&member);
    assert_eq!(photos.map(|it| read(&member, &it, Some(&fleet.served.address)).is_ok()), [false; 3]);
}

#[test]
fn a_member_may_be_limited_to_as_many_ranges_as_a_device_can_hold() {
    let fleet = Fleet::with_keys(0);
    let cell = |number: usize| format!("parcel/120202310{number:05}/");
    home(&fleet.depot).save((0..2000).map(|it| Edit::put(cell(it) + "lot", "old"))).unwrap();
    let prefixes = Vec::from_iter((0..2000).step_by(2).map(cell));
    let access = only(&Vec::from_iter(prefixes.iter().map(String::as_str)));
    let member = acme(&fleet, &access);
    assert_eq!((main_of(&member).len(), fleet.depot.limits_of("acme").unwrap()), (1000, Some(access)));
    assert!(home(&member).put(cell(1999) + "lot", "outside").is_err());
    home(&member).put(cell(1998) + "lot", "new").unwrap();
    fleet.sync(&member);
    assert_eq!(text(&main_of(&fleet.depot), &(cell(1998) + "lot")).unwrap(), "new");
}

#[test]
fn a_limited_member_reads_no_text_about_its_names_earlier_ranges() {
    let fleet = Fleet::with_keys(1);
    let (review, old) = (fleet.depot.review(), acme(&fleet, &only(&["a"])));
    review.set_policy(larchdb::PolicyChange { hold: vec!["acme".into()], ..Default::default() }).unwrap();
    home(&old).put("a1", "Smith").unwrap();
    let commit = home(&old).commit("secret sale").unwrap().unwrap();
    fleet.sync(&old);
    fleet.depot.revoke("acme").unwrap();
    let new = clone(&fleet, "new", &fleet.depot.invite_limited("acme", &only(&["b"])).unwrap()).unwrap();
    // Once for the revocation, and once for the hold.
    fleet.depot.accept(&[commit]).unwrap();
    fleet.depot.accept(&[commit]).unwrap();
    let which = larchdb::Reverting { commit: Some(commit.to_string()), ..Default::default() };
    home(&fleet.depot).revert_some(&which).unwrap();
    fleet.sync(&new);

    let log = Vec::from_iter(main_of(&new).log().unwrap().map(|it| it.unwrap().summary));
    let told = new.review().taken_back().unwrap();
    assert_eq!((log.len(), told.len()), (1, 1));
    assert_eq!([&log[0].message, &told[0].message], ["", ""]);
}

#[test]
fn a_limited_member_reads_no_branch_name_of_a_commit_beyond_its_ranges() {
    let fleet = Fleet::with_keys(1);
    let (member, van) = (acme(&fleet, &only(&["a"])), fleet.van("van"));
    let job = van.create_branch("secret-sale", van.default_branch()).unwrap();
    job.save([Edit::put("a1", "fenced"), Edit::put("b1", "Smith")]).unwrap();
    home(&van).merge("secret-sale").unwrap();
    fleet.sync(&van);
    let writes = member.history_from(&fleet.served.address, "a1").unwrap().writes;
    assert_eq!(Vec::from_iter(writes.iter().map(|it| &it.entry.summary.branch)), [""]);
}
