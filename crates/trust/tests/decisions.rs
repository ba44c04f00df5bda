//! Depots choose a limit while they are cut off, restored, revoked and given new keys. A lower limit is stricter.
#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};

use larch_trust::{Act, Audience, Fact, FactId, Identity, Kind, RecoveryKey, Role, Roster, Topic, strictest};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::common::*;

const LIMIT: Topic = Topic { kind: Kind::ReviewPolicy, subject: Vec::new() };
const NO_LIMIT: u8 = u8::MAX;

fn value_of(roster: &Roster, topic: &Topic) -> u8 {
    strictest(roster.choices(topic).iter().map(|it| (it.value[0], it.weight)), NO_LIMIT, u8::min)
}

fn sign(roster: &mut Roster, depot: &Identity, topic: Topic, act: Act) -> FactId {
    let fact = depot.decide(topic, Audience::Everyone, act).unwrap();
    roster.learn(fact.clone()).unwrap();
    fact.id()
}

fn choose(roster: &mut Roster, depot: &Identity, limit: u8, nonce: u8) -> FactId {
    sign(roster, depot, LIMIT, roster.replacing(&LIMIT, vec![limit], [nonce; 32]))
}

fn tell<'a>(roster: &mut Roster, facts: impl IntoIterator<Item = &'a Fact>) {
    for fact in facts {
        if !roster.has(fact) {
            roster.recall(fact.clone());
        }
    }
}

/// A depot's disk, with the test's own record of the choices that it has been told of.
#[derive(Clone)]
struct Disk {
    identity: Identity,
    roster: Roster,
    heard: BTreeSet<FactId>,
}

#[test]
fn a_limit_holds_until_an_operator_who_knew_of_it_chooses_another() {
    for seed in 0..60 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let founder = found("d0");
        let depots = [founder.clone(), join(&founder, "d1", Role::Depot), join(&founder, "d2", Role::Depot)];
        let roster = roster_of(&depots.each_ref());
        let mut disks =
            depots.map(|identity| Disk { identity, roster: roster.clone(), heard: BTreeSet::new() });
        let (mut backups, mut all) = (disks.clone(), roster.clone());
        // Each choice has its limit, its signer and what its operator had heard. Each ousting has the last two.
        let (mut choices, mut oustings) = (BTreeMap::new(), Vec::new());
        for step in 0..30 {
            let (at, other) = (random.random_range(0..3), disks[random.random_range(0..3)].clone());
            let Disk { identity, roster, heard } = &mut disks[at];
            match random.random_range(0..20) {
                0..8 => {
                    let limit = random.random_range(0..9);
                    let id = choose(roster, identity, limit, step);
                    choices.insert(id, (limit, identity.certificate.key(), heard.clone()));
                    heard.insert(id);
                }
                8 if at == 0 && other.identity.certificate.name() == "d2" => {
                    revoke(roster, identity, &other.identity);
                    oustings.push((other.identity.certificate.key(), heard.clone()));
                }
                9 if at == 1 => {
                    let key = key(&format!("d1-{step}"));
                    let certificate = identity.issue("d1", Role::Depot, key.public(), NOW).unwrap();
                    roster.learn(Fact::Admitted(certificate.clone())).unwrap();
                    roster.learn(identity.retire(roster)).unwrap();
                    oustings.push((identity.certificate.key(), heard.clone()));
                    *identity = Identity { key, certificate };
                    backups[at] = disks[at].clone();
                }
                10 => backups[at] = disks[at].clone(),
                11 | 12 => disks[at] = backups[at].clone(),
                _ => {
                    tell(roster, other.roster.facts());
                    heard.extend(other.heard);
                }
            }
            tell(&mut all, disks[at].roster.facts());
        }
        let is_sound =
            |id: &FactId| oustings.iter().all(|(key, heard)| *key != choices[id].1 || heard.contains(id));
        let is_ended = |id| choices.iter().any(|(later, (.., heard))| is_sound(later) && heard.contains(id));
        let expected =
            choices.iter().filter(|(id, _)| !is_ended(*id)).map(|(_, it)| it.0).min().unwrap_or(NO_LIMIT);
        let mut facts = Vec::from_iter(all.facts());
        for _ in 0..4 {
            let mut van = Roster::new(all.fleet());
            tell(&mut van, facts.iter().copied());
            assert_eq!(value_of(&van, &LIMIT), expected, "seed {seed}");
            facts.shuffle(&mut random);
        }
    }
}

#[test]
fn a_dismissal_and_a_ruling_keep_what_a_depot_chose_before_it_was_stolen() {
    for thiefs_limit in [1, 9] {
        let founder = found("d0");
        let stolen = join(&founder, "d1", Role::Depot);
        let recovery = RecoveryKey::new(founder.certificate.fleet(), [2; 32]);
        let mut roster = roster_of(&[&founder, &stolen]);
        roster.trust(recovery.public());
        choose(&mut roster, &stolen, 5, 0);
        revoke(&mut roster, &founder, &stolen);
        choose(&mut roster, &stolen, thiefs_limit, 1);
        for _ in 0..2 {
            roster
                .learn(roster.rule(&recovery, &founder.certificate, &BTreeSet::new(), NOW).unwrap())
                .unwrap();
            assert_eq!(value_of(&roster, &LIMIT), thiefs_limit.min(5));
        }
        let dismissal = roster.dismissing(&LIMIT).unwrap();
        sign(&mut roster, &stolen, LIMIT, dismissal.clone());
        assert_eq!(value_of(&roster, &LIMIT), thiefs_limit.min(5));
        sign(&mut roster, &founder, LIMIT, dismissal);
        assert_eq!((value_of(&roster, &LIMIT), roster.dismissing(&LIMIT)), (5, None));
    }
}

#[test]
fn a_depot_that_is_upgraded_late_brings_back_nothing_that_was_replaced() {
    let first = found("d0");
    let late = join(&first, "d1", Role::Depot);
    let (mut roster, member) = (roster_of(&[&first, &late]), Topic { subject: b"acme".into(), ..LIMIT });
    let inherited = |value, edition| Act::Inherit { value: vec![value], edition };
    sign(&mut roster, &first, LIMIT, inherited(3, 20));
    choose(&mut roster, &first, 7, 0);
    for (topic, act) in
        [(LIMIT, inherited(3, 20)), (LIMIT, inherited(1, 10)), (member.clone(), inherited(0, 10))]
    {
        sign(&mut roster, &late, topic, act);
    }
    assert_eq!((value_of(&roster, &LIMIT), value_of(&roster, &member)), (7, NO_LIMIT));
    // What was chosen only on the old side is concurrent.
    sign(&mut roster, &late, LIMIT, inherited(5, 30));
    assert_eq!(value_of(&roster, &LIMIT), 5);
    sign(&mut roster, &late, LIMIT, inherited(9, 40));
    assert_eq!(value_of(&roster, &LIMIT), 7);
}
