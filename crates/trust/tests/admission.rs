//! Only members get in, whichever depot admitted them and whatever a van's clock says.

use crate::common;

use common::*;
use larch_trust::{Certificate, Identity, LIFETIME, Refusal, Role};

#[test]
fn any_depot_admits_without_the_founder() {
    let founder = found("depot-1");
    let third = join(&join(&founder, "depot-2", Role::Depot), "depot-3", Role::Depot);
    assert_eq!(admit(&roster_of(&[&founder]), &join(&third, "van-1", Role::Van)), Ok(()));
}

#[test]
fn strangers_are_refused_with_the_reason() {
    let founder = found("depot-1");
    let roster = roster_of(&[&founder]);
    let van = join(&founder, "van-1", Role::Van);
    assert_eq!(admit(&roster, &join(&found("other"), "van-1", Role::Van)), Err(Refusal::OtherFleet));
    let borrowed = Identity { key: key("thief"), certificate: van.certificate.clone() };
    assert_eq!(admit(&roster, &borrowed), Err(Refusal::WrongKey { name: "van-1".into() }));
    let not_a_depot = Refusal::NotADepot { name: "van-1".into() };
    assert_eq!(van.issue("van-2", Role::Van, key("van-2").public(), NOW), Err(not_a_depot.clone()));
    assert_eq!(van.revoke(&founder.certificate, &roster, [0; 32]), Err(not_a_depot));
}

#[test]
fn no_altered_certificate_passes() {
    let founder = found("depot-1");
    let van = join(&join(&founder, "depot-2", Role::Depot), "van-1", Role::Van);
    let bytes = postcard::to_stdvec(&van.certificate).unwrap();
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        if let Ok(certificate) = postcard::from_bytes::<Certificate>(&altered) {
            // Dropping the chain's tail leaves the issuer's own certificate, which is genuine.
            let genuine = certificate.name() == "depot-2" && certificate.key() == key("depot-2").public();
            assert!(genuine || certificate.check(founder.certificate.fleet()).is_err(), "bit {bit}");
        }
    }
}

#[test]
fn a_signature_serves_one_purpose() {
    let depot = found("depot-1");
    let signature = depot.sign("head", b"abc");
    assert_eq!(depot.certificate.verify("head", b"abc", &signature), Ok(()));
    assert_eq!(depot.certificate.verify("heada", b"bc", &signature), Err(Refusal::BadSignature));
}

#[test]
fn only_a_depot_judges_expiry_and_renewal_comes_years_before() {
    let founder = found("depot-1");
    let (roster, van) = (roster_of(&[&founder]), join(&founder, "van-1", Role::Van).certificate);
    let late = Some(NOW + LIFETIME + 1);
    assert_eq!(roster.admit(&van, van.key(), late), Err(Refusal::Expired { name: "van-1".into() }));
    assert_eq!(roster.admit(&van, van.key(), None), Ok(()));
    assert!(!van.due_for_renewal(NOW) && van.due_for_renewal(NOW + LIFETIME / 4));
}

#[test]
fn depots_that_renew_each_other_keep_short_chains() {
    let founder = found("depot-1");
    let mut b = join(&founder, "b", Role::Depot);
    for _ in 0..100 {
        b = join(&join(&b, "a", Role::Depot), "b", Role::Depot);
    }
    assert_eq!(admit(&roster_of(&[&founder]), &b), Ok(()));
    assert!(postcard::to_stdvec(&b.certificate).unwrap().len() < 400);
}

#[test]
fn the_last_key_that_a_depot_may_take_still_admits_and_renews() {
    let founder = found("depot-1");
    let next = |old: &Identity| {
        let key = key(&old.certificate.depth().to_string());
        let certificate = old.issue("depot-1", Role::Depot, key.public(), NOW).ok()?;
        Some(Identity { key, certificate })
    };
    let last = std::iter::successors(Some(founder.clone()), next).last().unwrap();
    assert_eq!(last.certificate.depth(), 128);
    let renewed = Identity { certificate: last.renew(&last.certificate, NOW + 1).unwrap(), ..last };
    assert_eq!(admit(&roster_of(&[&founder]), &join(&renewed, "van-1", Role::Van)), Ok(()));
}

#[test]
fn names_that_could_mislead_are_refused() {
    for name in ["", "-x", "..", "a/b", "a b", "a\n", "é", &"x".repeat(65)] {
        assert!(matches!(Identity::found(name, key("k"), NOW), Err(Refusal::BadName { .. })), "{name:?}");
    }
}

#[test]
fn a_chain_padded_with_a_loop_of_genuine_grants_is_refused() {
    let founder = found("depot-1");
    let van = join(&founder, "van-1", Role::Van);
    let [founders, vans] = [&founder, &van].map(|it| postcard::to_stdvec(&it.certificate).unwrap());
    // The founder's key, the number of issuers, their grants and the member's.
    let padded = [&vans[..32], &[1], &founders[33..], &vans[33..]].concat();
    let padded: Certificate = postcard::from_bytes(&padded).unwrap();
    assert_eq!(padded.check(founder.certificate.fleet()), Err(Refusal::ChainTooLong));
}
