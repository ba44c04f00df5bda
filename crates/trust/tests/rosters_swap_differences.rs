//! Two rosters find what each lacks, for far fewer bytes than either holds.

#![allow(clippy::unwrap_used)]

use crate::common;

use common::*;
use larch_trust::{Comparison, Fact, Role, Roster};

/// The facts that each would send, the bytes of the outlines, and the rounds.
fn compare(left: &Roster, right: &Roster) -> ((Vec<Fact>, Vec<Fact>), usize, usize) {
    let (mut ours, mut theirs) = (Comparison::new(left, true), Comparison::new(right, true));
    let (mut bytes, mut rounds) = (0, 0);
    while !ours.outline().is_empty() {
        let outlines = (ours.outline(), theirs.outline());
        (bytes, rounds) = (bytes + postcard::to_stdvec(&outlines).unwrap().len(), rounds + 1);
        ours.hear(&outlines.1);
        theirs.hear(&outlines.0);
    }
    ((ours.untold(left), theirs.untold(right)), bytes, rounds)
}

/// Brings both up to date, and returns the bytes that it took, both ways, with the rounds.
fn reconcile(left: &mut Roster, right: &mut Roster) -> (usize, usize) {
    let (facts, mut bytes, rounds) = compare(left, right);
    bytes += postcard::to_stdvec(&facts).unwrap().len();
    facts.0.into_iter().for_each(|fact| _ = right.learn(fact).unwrap());
    facts.1.into_iter().for_each(|fact| _ = left.learn(fact).unwrap());
    assert_eq!(Comparison::new(left, true).outline(), Comparison::new(right, true).outline());
    (bytes, rounds)
}

#[test]
fn one_more_revocation_costs_little_however_many_there_are() {
    let depot = found("depot-1");
    let empty = roster_of(&[&depot]);
    let revocation =
        |n| depot.revoke(&join(&depot, &format!("van-{n}"), Role::Van).certificate, &empty, [0; 32]).unwrap();
    let facts: Vec<Fact> = (0..2040).map(revocation).collect();
    let holding = |range: std::ops::Range<usize>| {
        let mut roster = empty.clone();
        facts[range].iter().for_each(|fact| roster.recall(fact.clone()));
        roster
    };
    let whole = postcard::to_stdvec(&facts[..2000]).unwrap().len();
    let (bytes, rounds) = reconcile(&mut holding(0..2001), &mut holding(0..2000));
    println!("{bytes} bytes in {rounds} rounds, of {whole}");
    assert!(bytes < 6_000 && rounds <= 4 && whole > 500_000);

    assert_eq!(reconcile(&mut holding(0..2000), &mut holding(0..2000)).1, 1);
    for (left, right) in [(0..0, 0..40), (0..3, 2..5), (0..2020, 20..2040)] {
        reconcile(&mut holding(left), &mut holding(right));
    }
}

#[test]
fn a_roster_with_one_more_fact_sends_only_that_one() {
    let depot = found("depot-1");
    let mut roster = roster_of(&[&depot]);
    for n in 0..40 {
        let (earlier, van) = (roster.clone(), join(&depot, &format!("van-{n}"), Role::Van));
        let fact = depot.revoke(&van.certificate, &roster, [0; 32]).unwrap();
        roster.recall(fact.clone());
        let ((sent, _), ..) = compare(&roster, &earlier);
        assert_eq!(Vec::from_iter(sent.iter().map(Fact::id)), [fact.id()]);
    }
}

#[test]
fn the_outline_depends_on_the_facts_and_not_on_their_order_or_on_copies() {
    let depot = found("depot-1");
    let admit = |n| Fact::Admitted(join(&depot, &format!("van-{n}"), Role::Van).certificate);
    let facts: Vec<Fact> = (0..700).map(admit).collect();
    let outline = |roster: &Roster| Comparison::new(roster, true).outline();
    let (mut forwards, mut copies) = (roster_of(&[&depot]), Vec::new());
    for fact in &facts {
        copies.push((forwards.clone(), outline(&forwards)));
        forwards.recall(fact.clone());
    }
    for count in [0, 30, 31, 32, 33, 500, 699] {
        let (mut backwards, (copy, then)) = (roster_of(&[&depot]), &copies[count]);
        facts[..count].iter().rev().for_each(|fact| backwards.recall(fact.clone()));
        assert_eq!((&outline(&backwards), &outline(copy)), (then, then));
        assert_eq!(copy.called(&format!("van-{count}")).count(), 0);
        reconcile(&mut backwards, &mut forwards);
        assert_eq!(backwards.called(&format!("van-{count}")).count(), 1);
    }
}
