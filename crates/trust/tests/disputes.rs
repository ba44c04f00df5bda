//! Depots revoke each other. Each signs from its own roster, and a third replica hears the facts in every order.

#![allow(clippy::unwrap_used)]

use crate::common;

use std::collections::BTreeSet;

use common::*;
use itertools::Itertools;
use larch_trust::{Fact, Identity, RecoveryKey, Refusal, Role, Roster};

/// `d1` founded it, and admitted `d2`, `d3` and `v1`. `d2` admitted `v2`.
struct Fleet {
    members: Vec<Identity>,
    /// What everybody knew before the trouble.
    known: Roster,
    recovery: RecoveryKey,
}

impl Fleet {
    fn new() -> Fleet {
        let d1 = found("d1");
        let (d2, d3) = (join(&d1, "d2", Role::Depot), join(&d1, "d3", Role::Depot));
        let (v1, v2) = (join(&d1, "v1", Role::Van), join(&d2, "v2", Role::Van));
        let members = vec![d1, d2, d3, v1, v2];
        let mut known = roster_of(&members.iter().collect_vec());
        let recovery = RecoveryKey::new(known.fleet(), [9; 32]);
        known.trust(recovery.public());
        Fleet { members, known, recovery }
    }

    fn get(&self, name: &str) -> &Identity {
        self.members.iter().find(|it| it.certificate.name() == name).unwrap()
    }

    /// Signed by a depot that has heard nothing of the trouble.
    fn revocation(&self, by: &str, who: &str) -> Fact {
        self.get(by).revoke(&self.get(who).certificate, &self.known, [0; 32]).unwrap()
    }

    fn out(&self, roster: &Roster) -> BTreeSet<&str> {
        self.members.iter().filter(|it| admit(roster, it).is_err()).map(|it| it.certificate.name()).collect()
    }

    /// A roster that hears `facts`, checking that none but a ruling lets anybody back in.
    fn hear<'a>(&self, facts: impl IntoIterator<Item = &'a Fact>) -> Roster {
        let mut roster = self.known.clone();
        for fact in facts {
            let before = self.out(&roster);
            assert_eq!((roster.learn(fact.clone()), roster.learn(fact.clone())), (Ok(true), Ok(false)));
            assert!(matches!(fact, Fact::Ruled(_)) || self.out(&roster).is_superset(&before));
        }
        roster
    }

    fn in_every_order(&self, facts: &[Fact]) -> BTreeSet<String> {
        facts
            .iter()
            .permutations(facts.len())
            .map(|order| self.out(&self.hear(order)).iter().join(" "))
            .collect()
    }

    fn ruling(&self, at: &str, roster: &Roster, reinstated: &[&str]) -> Fact {
        let reinstated = reinstated.iter().map(|name| self.get(name).key.public()).collect();
        roster.rule(&self.recovery, &self.get(at).certificate, &reinstated, NOW).unwrap()
    }
}

fn always(out: &str) -> BTreeSet<String> {
    [out.into()].into()
}

#[test]
fn two_depots_that_revoke_each_other_are_both_out_whichever_is_senior() {
    let fleet = Fleet::new();
    for (one, other) in ["d1", "d2", "d3"].into_iter().tuple_combinations() {
        let facts = [fleet.revocation(one, other), fleet.revocation(other, one)];
        assert_eq!(fleet.in_every_order(&facts), always(&format!("{one} {other}")));
        // The answer may also come from a depot that has heard of its own revocation.
        let answer =
            fleet.get(other).revoke(&fleet.get(one).certificate, &fleet.hear(&facts[..1]), [0; 32]).unwrap();
        assert_eq!(fleet.in_every_order(&[facts[0].clone(), answer]), always(&format!("{one} {other}")));
    }
}

#[test]
fn no_revocations_let_anybody_back_in_and_their_order_changes_nothing() {
    let fleet = Fleet::new();
    let pairs = ["d1", "d2", "d3"].into_iter().cartesian_product(["d1", "d2", "d3", "v2"]);
    let mut facts =
        pairs.filter(|(by, who)| by != who).map(|(by, who)| fleet.revocation(by, who)).collect_vec();
    // One that keeps nothing, as a thief would write it.
    facts.push(
        fleet
            .get("d3")
            .revoke(&fleet.get("d2").certificate, &Roster::new(fleet.known.fleet()), [0; 32])
            .unwrap(),
    );
    for some in facts.into_iter().combinations(3) {
        assert_eq!(fleet.in_every_order(&some).len(), 1);
    }
}

#[test]
fn a_revocation_outlives_its_depot_though_neither_revoker_nor_ruling_had_heard_of_it() {
    let fleet = Fleet::new();
    let of_depot = fleet.revocation("d2", "d1");
    let ruling = fleet.ruling("d2", &fleet.hear([&of_depot]), &[]);
    for stolen in ["v1", "d3"] {
        let facts = [fleet.revocation("d1", stolen), of_depot.clone(), ruling.clone()];
        let out = fleet.out(&fleet.hear(&facts[..2])).iter().join(" ");
        assert!(out.contains(stolen));
        assert_eq!([2, 3].map(|count| fleet.in_every_order(&facts[..count])), [always(&out), always(&out)]);
        assert_eq!(fleet.hear(&facts).disputed().map(|it| it.who().name()).join(" "), stolen);
    }
}

#[test]
fn reinstating_a_member_that_fell_with_its_depot_leaves_that_depot_out() {
    let mut fleet = Fleet::new();
    let unheard = ["named", "other"].map(|name| join(fleet.get("d1"), name, Role::Van));
    let mut facts = Vec::from_iter(unheard.iter().map(|it| Fact::Admitted(it.certificate.clone())));
    fleet.members.extend(unheard);
    facts.push(fleet.revocation("d2", "d1"));
    facts.push(fleet.ruling("d2", &fleet.hear(&facts), &["named"]));
    assert_eq!(fleet.in_every_order(&facts), always("d1 other"));
}

#[test]
fn a_struck_depots_revocations_count_through_every_step_of_its_recovery() {
    let fleet = Fleet::new();
    let mut facts = vec![fleet.revocation("d1", "d3"), fleet.revocation("d3", "v1")];
    facts.push(fleet.get("d2").revoke(&fleet.get("d1").certificate, &fleet.hear(&facts), [0; 32]).unwrap());
    for reinstated in [&[][..], &["d3"]] {
        facts.push(fleet.ruling("d2", &fleet.hear(&facts), reinstated));
    }
    assert_eq!(fleet.in_every_order(&facts), always("d1 v1"));
}

#[test]
fn a_member_stays_in_though_a_key_that_is_out_has_renewed_it() {
    let mut fleet = Fleet::new();
    let new_key = Identity {
        certificate: fleet.get("d1").issue("d1", Role::Depot, key("d1 again").public(), NOW).unwrap(),
        key: key("d1 again"),
    };
    let renewed = new_key.renew(&fleet.get("v1").certificate, NOW + 1).unwrap();
    let mut facts = [&new_key.certificate, &renewed].map(|it| Fact::Admitted(it.clone())).to_vec();
    facts.push(fleet.revocation("d2", "d1"));
    facts.push(fleet.ruling("d2", &fleet.hear(&facts), &[]));
    fleet.members.iter_mut().find(|it| it.certificate.name() == "v1").unwrap().certificate = renewed;
    for count in [3, 4] {
        for order in facts[..count].iter().permutations(count) {
            let roster = fleet.hear(order);
            assert!(admit(&roster, fleet.get("v1")).is_ok() && admit(&roster, &new_key).is_err());
        }
    }
}

#[test]
fn a_depots_newer_key_falls_with_its_old_one_though_a_ruling_had_kept_it() {
    let mut fleet = Fleet::new();
    let certificate = fleet.get("d3").issue("newer", Role::Depot, key("newer").public(), NOW).unwrap();
    fleet.members.push(Identity { key: key("newer"), certificate: certificate.clone() });
    let mut facts = vec![Fact::Admitted(certificate)];
    facts.extend([fleet.ruling("newer", &fleet.hear(&facts), &[]), fleet.revocation("d2", "d3")]);
    assert_eq!(fleet.in_every_order(&facts), always("d3 newer"));
    // A ruling can arrive without the admissions that it keeps.
    for known in [&facts[..], &facts[1..]] {
        let all = [&facts[..], &[fleet.ruling("d2", &fleet.hear(known), &[])]].concat();
        assert_eq!(fleet.in_every_order(&all), always("d3 newer"));
    }
}

#[test]
fn a_new_recovery_key_carries_on_nothing_that_a_thief_ruled_with_the_old_one() {
    let mut fleet = Fleet::new();
    let honest = [fleet.revocation("d2", "v1"), fleet.revocation("d2", "d1")];
    let mut roster = fleet.hear(&honest);
    roster.learn(fleet.ruling("d1", &roster, &["v1"])).unwrap();
    assert_eq!(fleet.out(&roster), [].into());

    fleet.recovery = RecoveryKey::new(roster.fleet(), [7; 32]);
    roster.trust(fleet.recovery.public());
    roster.learn(fleet.ruling("d2", &roster, &[])).unwrap();
    assert_eq!(fleet.out(&roster), ["d1", "v1"].into());
}

#[test]
fn a_revocation_covers_the_namesakes_that_its_signer_did_not_know_and_nobody_vouches_for() {
    let fleet = Fleet::new();
    let newer = fleet.get("d1").issue("v1", Role::Van, key("v1 again").public(), NOW).unwrap();
    let (admission, unaware) = (Fact::Admitted(newer.clone()), fleet.revocation("d2", "v1"));
    let informed =
        fleet.get("d2").revoke(&fleet.get("v1").certificate, &fleet.hear([&admission]), [0; 32]).unwrap();
    let voucher = fleet.get("d1").vouch(&newer, &fleet.hear([&unaware])).unwrap();
    let heirs = |facts: &[&Fact]| {
        let earlier = fleet.hear(facts[..facts.len() - 1].iter().copied());
        fleet.hear(facts.iter().copied()).heirs(&earlier).into_iter().map(|it| it.certificate).collect_vec()
    };
    assert_eq!(
        [heirs(&[&admission, &unaware]), heirs(&[&unaware, &admission])],
        [[newer.clone()], [newer.clone()]]
    );
    assert_eq!(heirs(&[&unaware, &voucher, &admission]), []);
    assert_eq!(heirs(&[&admission, &informed]), []);
    assert_eq!(heirs(&[&admission, &fleet.get("v1").retire(&fleet.known)]), []);

    // A depot that is out cannot speak for a key that another admitted.
    let (out, word) =
        (fleet.revocation("d2", "d3"), fleet.get("d3").vouch(&newer, &fleet.hear([&unaware])).unwrap());
    assert_eq!(heirs(&[&unaware, &out, &word, &admission]), [newer]);
}

#[test]
fn a_revocation_that_may_be_a_thiefs_is_reported_until_either_remedy_settles_it() {
    let fleet = Fleet::new();
    let disputed = |roster: &Roster| roster.disputed().map(|it| it.who().name()).join(" ");
    for third in ["v1", "d3"] {
        let facts = [fleet.revocation("d1", third), fleet.revocation("d2", "d1")];
        let rosters = [fleet.hear(&facts), fleet.hear(facts.iter().rev())];
        assert_eq!(rosters.each_ref().map(disputed), [third; 2]);
        for at in &rosters {
            let again = fleet.get("d2").revoke(&fleet.get(third).certificate, at, [0; 32]).unwrap();
            for (remedy, out) in [(again, vec!["d1", third]), (fleet.ruling("d2", at, &[third]), vec!["d1"])]
            {
                for mut roster in rosters.clone() {
                    roster.learn(remedy.clone()).unwrap();
                    assert_eq!(fleet.out(&roster), out.iter().copied().collect());
                    assert_eq!(disputed(&roster), "");
                }
            }
        }
    }
    let of_van = fleet.revocation("d1", "v1");
    let informed =
        fleet.get("d2").revoke(&fleet.get("d1").certificate, &fleet.hear([&of_van]), [0; 32]).unwrap();
    assert_eq!(disputed(&fleet.hear([&informed, &of_van])), "");
}

#[test]
fn a_ruling_that_comes_before_the_revocations_it_upholds_lets_no_van_back_in() {
    let fleet = Fleet::new();
    let at_d2 = fleet.hear(&[fleet.revocation("d2", "v1"), fleet.revocation("d2", "d1")]);
    let roster = fleet.hear(&[fleet.revocation("d1", "v1"), fleet.ruling("d2", &at_d2, &[])]);
    assert_eq!(fleet.out(&roster), ["d1", "v1"].into());
}

#[test]
fn a_ruling_that_undoes_a_thiefs_revocation_leaves_a_replaced_key_out() {
    let fleet = Fleet::new();
    for member in ["v1", "d3"] {
        let retirement = fleet.get(member).retire(&fleet.known);
        let facts = [fleet.revocation("d1", member), retirement, fleet.revocation("d2", "d1")];
        for order in facts.iter().permutations(3) {
            let mut roster = fleet.hear(order);
            roster.learn(fleet.ruling("d2", &roster, &[])).unwrap();
            assert_eq!(fleet.out(&roster), ["d1", member].into());
        }
    }
}

/// A thief may sign a retirement too, and list in it members of his own that the operator has never seen.
#[test]
fn a_ruling_keeps_a_retired_keys_member_only_if_it_knows_it_or_later_names_it() {
    let mut fleet = Fleet::new();
    let unseen = ["honest", "puppet"].map(|name| join(fleet.get("d3"), name, Role::Van));
    let admissions = unseen.each_ref().map(|it| Fact::Admitted(it.certificate.clone()));
    fleet.members.extend(unseen);
    let mut roster = fleet.hear([&fleet.get("d3").retire(&fleet.hear(&admissions))]);
    assert_eq!(fleet.out(&roster), ["d3"].into());
    roster.learn(fleet.ruling("d1", &roster, &[])).unwrap();
    admissions.into_iter().for_each(|admission| _ = roster.learn(admission).unwrap());
    assert_eq!(fleet.out(&roster), ["d3", "honest", "puppet"].into());
    roster.learn(fleet.ruling("d1", &roster, &["honest"])).unwrap();
    assert_eq!(fleet.out(&roster), ["d3", "puppet"].into());
}

#[test]
fn a_thief_that_strikes_first_through_a_puppet_is_out_too() {
    let mut fleet = Fleet::new();
    fleet.members.push(join(fleet.get("d3"), "puppet", Role::Depot));
    let facts = [fleet.revocation("puppet", "d1"), fleet.revocation("d1", "d3")];
    assert_eq!(fleet.in_every_order(&facts), always("d1 d3 puppet"));
}

#[test]
fn a_puppet_is_not_brought_back_by_a_depot_that_renews_it_unawares() {
    let fleet = Fleet::new();
    let puppet = join(fleet.get("d3"), "puppet", Role::Depot);
    let renewed = fleet.get("d2").renew(&puppet.certificate, NOW + 1).unwrap();
    let facts = [fleet.revocation("d1", "d3"), Fact::Admitted(puppet.certificate.clone())];
    let facts = [&facts[..], &[Fact::Admitted(renewed.clone())]].concat();
    for order in facts.iter().permutations(3) {
        let mut roster = fleet.hear(order);
        assert!(roster.is_revoked(&puppet.key.public()) && roster.standing(&renewed).is_err());
        roster.learn(fleet.ruling("d1", &roster, &[])).unwrap();
        assert!(roster.standing(&renewed).is_err());
    }
}

#[test]
fn a_ruling_gives_one_verdict_in_every_order_and_cannot_be_answered() {
    let mut fleet = Fleet::new();
    fleet.members.push(join(fleet.get("d1"), "puppet", Role::Depot));
    let honest = fleet.revocation("d1", "v1");
    let word = fleet.get("d2").revoke(&fleet.get("d1").certificate, &fleet.hear([&honest]), [0; 32]).unwrap();
    let keeps_nothing = Roster::new(fleet.known.fleet());
    let answer = fleet.get("d1").revoke(&fleet.get("d2").certificate, &keeps_nothing, [0; 32]).unwrap();
    let at_d2 = fleet.hear([&honest, &word, &answer]);
    assert_eq!(fleet.out(&at_d2), ["d1", "d2", "puppet", "v1", "v2"].into());

    let ruling = fleet.ruling("d2", &at_d2, &[]);
    let facts = [honest, word, answer, ruling, fleet.revocation("puppet", "d2")];
    assert_eq!(fleet.in_every_order(&facts), always("d1 puppet v1"));
}

#[test]
fn a_third_depot_lets_back_in_only_those_that_it_names() {
    let fleet = Fleet::new();
    let facts = [fleet.revocation("d1", "d2"), fleet.revocation("d2", "d1")];
    for order in facts.iter().permutations(2) {
        let at_d3 = fleet.hear(order);
        for (reinstated, out) in [(&[][..], "d1 d2"), (&["d2"], "d1")] {
            let all = [&facts[..], &[fleet.ruling("d3", &at_d3, reinstated)]].concat();
            assert_eq!(fleet.in_every_order(&all), always(out));
        }
    }
}

#[test]
fn a_later_ruling_wins_and_a_member_that_was_let_back_in_can_be_revoked_again() {
    let fleet = Fleet::new();
    let mut facts = vec![fleet.revocation("d1", "v1")];
    facts.push(fleet.ruling("d1", &fleet.hear(&facts), &[]));
    facts.push(fleet.ruling("d1", &fleet.hear(&facts), &["v1"]));
    assert_eq!(fleet.in_every_order(&facts), always(""));
    facts.push(fleet.get("d1").revoke(&fleet.get("v1").certificate, &fleet.hear(&facts), [0; 32]).unwrap());
    assert_eq!(fleet.in_every_order(&facts), always("v1"));
}

#[test]
fn only_the_trusted_key_rules() {
    let fleet = Fleet::new();
    let word = fleet.revocation("d2", "d1");
    let (own_key, mut at_thief) = (RecoveryKey::new(fleet.known.fleet(), [6; 32]), fleet.hear([&word]));
    let rule = |roster: &Roster| roster.rule(&own_key, &fleet.get("d1").certificate, &BTreeSet::new(), NOW);
    assert_eq!(rule(&at_thief), Err(Refusal::OtherRecoveryKey));
    at_thief.trust(own_key.public());

    let mut roster = fleet.hear([&word]);
    assert_eq!(roster.learn(rule(&at_thief).unwrap()), Ok(false));
    assert_eq!(fleet.out(&roster), ["d1"].into());
}

#[test]
fn an_old_fleet_agrees_on_a_recovery_key_only_with_every_depot() {
    let fleet = Fleet::new();
    let (key, nobody) = (fleet.recovery.public(), BTreeSet::new());
    let votes = ["d1", "d2", "d3"].map(|name| fleet.get(name).endorse(key).unwrap());
    assert_eq!(fleet.hear(&votes).agreed_recovery_key(&nobody), Some(key));
    assert_eq!(fleet.hear(&votes[..2]).agreed_recovery_key(&nobody), None);

    let coup = [votes[0].clone(), fleet.revocation("d1", "d2"), fleet.revocation("d1", "d3")];
    for order in coup.iter().permutations(3) {
        assert_eq!(fleet.hear(order).agreed_recovery_key(&nobody), None);
    }
    let retired_long_ago = fleet.hear([&fleet.revocation("d2", "d1"), &votes[1], &votes[2]]);
    assert_eq!(retired_long_ago.agreed_recovery_key(&retired_long_ago.revoked_depots()), Some(key));
}

#[test]
fn a_new_key_adopts_only_its_own_members_listed_commits() {
    let fleet = Fleet::new();
    let (old, new_key) = (fleet.get("v1"), key("v1 again"));
    let certificate = fleet.get("d1").issue("v1", Role::Van, new_key.public(), NOW).unwrap();
    let new = Identity { key: new_key, certificate };
    let facts = [
        old.retire(&fleet.known),
        new.adopt(&[[1; 32]]).remove(0),
        fleet.get("v2").adopt(&[[2; 32]]).remove(0),
    ];
    for order in facts.iter().permutations(3) {
        let mut roster = fleet.hear(order);
        assert_eq!(
            [1, 2].map(|n| roster.check_author(&old.certificate, &[n; 32], None).is_ok()),
            [true, false]
        );
        revoke(&mut roster, fleet.get("d1"), &new);
        assert!(roster.check_author(&old.certificate, &[1; 32], None).is_err());
    }
}

#[test]
fn a_depot_can_rule_after_an_earlier_ruling_that_had_not_heard_of_it() {
    let fleet = Fleet::new();
    let unheard = join(fleet.get("d2"), "d4", Role::Depot).certificate;
    let revocation = fleet.revocation("d1", "d2");
    let mut roster = fleet.hear([&revocation, &fleet.ruling("d1", &fleet.hear([&revocation]), &[])]);
    assert!(roster.standing(&unheard).is_err());

    roster.learn(roster.rule(&fleet.recovery, &unheard, &BTreeSet::new(), NOW).unwrap()).unwrap();
    assert_eq!(roster.standing(&unheard), Ok(()));
    assert_eq!(fleet.out(&roster), ["d2"].into());
}

#[test]
fn a_member_stays_in_though_an_heir_has_renewed_it() {
    let fleet = Fleet::new();
    let certificate = fleet.get("d1").issue("d3", Role::Depot, key("d3 again").public(), NOW).unwrap();
    let heir = Identity { key: key("d3 again"), certificate };
    let renewed = heir.renew(&fleet.get("v1").certificate, NOW + 1).unwrap();
    let puppet = join(&heir, "puppet", Role::Van).certificate;
    let before = fleet.hear([&fleet.revocation("d2", "d3")]);
    let mut after = before.clone();
    assert!(after.vet(&renewed).is_ok() && after.vet(&puppet).is_err());

    after.learn(Fact::Admitted(puppet.clone())).unwrap();
    let [found] = &after.heirs(&before)[..] else { panic!("there is one heir") };
    assert!(found.is_late);
    after.learn(fleet.get("d2").revoke_heir(&found.certificate, found.cause, &before).unwrap()).unwrap();
    assert!(after.vet(&renewed).is_ok() && after.standing(&puppet).is_err());
}

#[test]
fn a_replacement_needs_no_voucher_for_a_key_that_it_gives_itself() {
    let fleet = Fleet::new();
    let mut roster = fleet.hear([&fleet.revocation("d2", "d3")]);
    let certificate = fleet.get("d2").issue("d3", Role::Depot, key("second").public(), NOW).unwrap();
    let second = Identity { key: key("second"), certificate };
    let third = second.issue("d3", Role::Depot, key("third").public(), NOW).unwrap();
    assert!(roster.vet(&third).is_err());
    roster.learn(fleet.get("d2").vouch(&second.certificate, &roster).unwrap()).unwrap();
    assert_eq!(roster.vet(&third), Ok(()));
}

/// `d2` rules, and so shuts out `d4`, which `d3` had admitted unheard. Then `d2` is stolen, and `d4` revokes it.
fn theft_after_a_ruling(fleet: &mut Fleet) -> [Fact; 3] {
    let retirement = fleet.get("d3").retire(&fleet.known);
    let stale = fleet.ruling("d2", &fleet.hear([&retirement]), &[]);
    let unheard = join(fleet.get("d3"), "d4", Role::Depot);
    fleet.known.learn(Fact::Admitted(unheard.certificate.clone())).unwrap();
    fleet.members.push(unheard);
    [fleet.get("d3").retire(&fleet.known), stale, fleet.revocation("d4", "d2")]
}

#[test]
fn a_ruling_from_before_a_depots_theft_does_not_save_it_by_the_clock() {
    let mut fleet = Fleet::new();
    let [retirement, stale, revocation] = theft_after_a_ruling(&mut fleet);
    let (heard, d4) = (fleet.hear([&retirement, &revocation]), &fleet.get("d4").certificate);
    for now in [NOW - 1, NOW, NOW + 1] {
        let later = heard.rule(&fleet.recovery, d4, &BTreeSet::new(), now).unwrap();
        let outcomes = fleet.in_every_order(&[retirement.clone(), stale.clone(), revocation.clone(), later]);
        assert!(outcomes.iter().exactly_one().unwrap().contains("d2"), "{outcomes:?}");
    }
}

#[test]
fn the_next_ruling_upholds_a_revocation_that_a_shield_had_only_held_off() {
    let mut fleet = Fleet::new();
    let facts = theft_after_a_ruling(&mut fleet);
    let heard = fleet.hear(&facts);
    assert_eq!(fleet.out(&heard), ["d3", "d4"].into());
    for (at, reinstated, out) in [("d4", &[][..], "d2 d3"), ("d1", &["d4"], "d2 d3"), ("d1", &[], "d2 d3 d4")]
    {
        let ruling = fleet.ruling(at, &heard, reinstated);
        assert_eq!(fleet.in_every_order(&[&facts[..], &[ruling]].concat()), always(out));
    }
}

#[test]
fn nor_does_it_keep_the_keys_that_the_thief_granted_behind_the_shield() {
    let mut fleet = Fleet::new();
    let facts = theft_after_a_ruling(&mut fleet);
    let (heard, d4) = (fleet.hear([&facts[0], &facts[2]]), &fleet.get("d4").certificate);
    let outranked = heard.rule(&fleet.recovery, d4, &BTreeSet::new(), NOW - 1).unwrap();
    let thiefs = [("d2", Role::Depot), ("puppet", Role::Van)].map(|(name, role)| {
        fleet.get("d2").issue(name, role, key(&format!("{name}'s")).public(), NOW).unwrap()
    });
    for rival in [None, Some(&outranked)] {
        let mut roster = fleet.hear(facts.iter().chain(rival));
        thiefs.iter().for_each(|it| _ = roster.learn(Fact::Admitted(it.clone())).unwrap());
        roster.learn(fleet.ruling("d1", &roster, &["d4"])).unwrap();
        assert!(thiefs.iter().all(|it| roster.standing(it).is_err()));
        assert_eq!(fleet.out(&roster), ["d2", "d3"].into());
    }
}

#[test]
fn a_ruling_that_had_heard_of_another_overrules_it_though_not_of_its_revocations() {
    let fleet = Fleet::new();
    let (mistake, of_thief) = (fleet.revocation("d1", "d2"), fleet.revocation("d2", "d1"));
    let first = fleet.ruling("d1", &fleet.hear([&mistake]), &[]);
    let second = fleet.ruling("d2", &fleet.hear([&first, &of_thief]), &[]);
    assert_eq!(fleet.in_every_order(&[mistake, of_thief, first, second]), always("d1"));
}
