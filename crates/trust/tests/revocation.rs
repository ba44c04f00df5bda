//! Revoking a depot keeps its honest work, and lets a thief bring nobody in.

use crate::common;

use common::*;
use itertools::Itertools;
use larch_trust::{Fact, Refusal, Role};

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
fn a_stolen_depot_mints_and_promotes_nobody_and_its_revocations_are_reported() {
    let founder = found("depot-1");
    let stolen = join(&founder, "depot-2", Role::Depot);
    let van = join(&stolen, "van-1", Role::Van);
    let other = join(&founder, "depot-3", Role::Depot);
    let mut roster = roster_of(&[&founder, &stolen, &van, &other]);
    let thiefs = roster.clone();
    revoke(&mut roster, &founder, &stolen);

    let puppet = join(&stolen, "depot-9", Role::Depot);
    for minted in [&puppet, &join(&puppet, "van-9", Role::Van), &join(&stolen, "van-1", Role::Depot)] {
        assert!(matches!(admit(&roster, minted), Err(Refusal::IssuerRevoked { .. })));
        roster.learn(Fact::Admitted(minted.certificate.clone())).unwrap();
    }
    assert_eq!([&founder, &other, &van].map(|it| admit(&roster, it)), [Ok(()), Ok(()), Ok(())]);
    assert_eq!(roster.depots().count(), 2);

    for (thief, victim) in [(&stolen, &other), (&puppet, &van)] {
        roster.learn(thief.revoke(&victim.certificate, &thiefs, [0; 32]).unwrap()).unwrap();
        assert!(admit(&roster, victim).is_err());
    }
    assert_eq!(roster.disputed().map(|it| it.who().name()).collect_vec(), ["depot-3", "van-1"]);
}
