//! Revoking a depot keeps its honest work, and leaves a thief nothing.

mod common;

use common::*;
use itertools::Itertools;
use larch_trust::{Fact, Refusal, Role, Roster};

#[test]
fn a_retired_founder_leaves_its_members_and_its_revocations_in_place() {
    let founder = found("depot-1");
    let heir = join(&founder, "depot-2", Role::Depot);
    let (van, stolen) = (join(&founder, "van-1", Role::Van), join(&founder, "van-2", Role::Van));
    let mut roster = roster_of(&[&founder, &heir, &van, &stolen]);
    revoke(&mut roster, &founder, &stolen);
    revoke(&mut roster, &heir, &founder);

    assert_eq!(admit(&roster, &founder), Err(Refusal::Revoked { name: "depot-1".into() }));
    assert_eq!(admit(&roster, &stolen), Err(Refusal::Revoked { name: "van-2".into() }));
    assert_eq!(admit(&roster, &van), Ok(()));
    assert_eq!(admit(&roster, &join(&heir, "van-3", Role::Van)), Ok(()));
    assert_eq!(roster.depots().collect_vec(), [&heir.certificate]);
}

#[test]
fn a_stolen_depot_mints_promotes_and_revokes_nobody() {
    let founder = found("depot-1");
    let stolen = join(&founder, "depot-2", Role::Depot);
    let van = join(&stolen, "van-1", Role::Van);
    let mut roster = roster_of(&[&founder, &stolen, &van]);
    revoke(&mut roster, &founder, &stolen);

    let puppet = join(&stolen, "depot-9", Role::Depot);
    for minted in [&puppet, &join(&puppet, "van-9", Role::Van), &join(&stolen, "van-1", Role::Depot)] {
        assert!(matches!(admit(&roster, minted), Err(Refusal::IssuerRevoked { .. })));
        roster.learn(Fact::Admitted(minted.certificate.clone())).unwrap();
    }
    for (thief, victim) in [&stolen, &puppet].into_iter().cartesian_product([&founder, &van, &stolen]) {
        revoke(&mut roster, thief, victim);
    }
    assert_eq!((admit(&roster, &founder), admit(&roster, &van)), (Ok(()), Ok(())));
    assert_eq!(roster.depots().collect_vec(), [&founder.certificate]);
}

#[test]
fn a_senior_thief_that_strikes_back_stays_out() {
    let stolen = found("depot-1");
    let honest = join(&stolen, "depot-2", Role::Depot);
    let mut roster = roster_of(&[&stolen, &honest]);
    revoke(&mut roster, &honest, &stolen);
    revoke(&mut roster, &stolen, &honest);
    assert!(roster.is_revoked(&stolen.key.public()));
}

#[test]
fn every_order_of_facts_gives_one_roster() {
    let founder = found("depot-1");
    let (second, third) = (join(&founder, "depot-2", Role::Depot), join(&founder, "depot-3", Role::Depot));
    let van = join(&second, "van-1", Role::Van);
    let mut expected = roster_of(&[&van]);
    revoke(&mut expected, &founder, &second);
    revoke(&mut expected, &second, &third);
    revoke(&mut expected, &third, &van);
    revoke(&mut expected, &third, &founder);
    for order in expected.facts().permutations(5) {
        let mut roster = Roster::new(expected.fleet());
        for fact in order {
            assert_eq!((roster.learn(fact.clone()), roster.learn(fact.clone())), (Ok(true), Ok(false)));
        }
        assert_eq!(roster, expected);
    }
}
