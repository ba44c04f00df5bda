//! A member van that lies or falls silent costs the others some time, and no more.

use super::rogue::Rogue;
use super::support::*;
use crate::sync::Event;
use crate::sync::link::message::News;
use crate::tables::HEAD;
use crate::{CommitId, Hash};

#[test]
fn a_van_cannot_set_the_fleets_policy() {
    let fleet = Fleet::with_keys(1);
    let (rogue, victim) = (fleet.van("van-1"), fleet.van("van-2"));
    let served = serve(&victim, &[]);
    let mut link = Rogue::connect(&rogue, &served.address);
    let [rogue, depot] = [&rogue, &fleet.depot].map(|it| it.identity(&it.session().unwrap()).unwrap());
    let opt_in = |signer: larch_trust::Identity| {
        let topic = larch_trust::Topic { kind: larch_trust::Kind::MergingPolicy, subject: Vec::new() };
        signer.decide(
            topic,
            larch_trust::Audience::Everyone,
            larch_trust::Act::Inherit { value: vec![1], edition: u64::MAX },
        )
    };
    assert!(opt_in(rogue.clone()).is_err());
    let forged = opt_in(larch_trust::Identity { key: rogue.key, ..depot }).unwrap();
    assert!(victim.learn(vec![forged.clone()]).is_err());
    let offers = vec![CommitId { height: 1, hash: Hash::of(b"shows that the news was heard") }];
    link.say(News { facts: vec![forged], offers, ..News::default() });
    link.await_request_or_end();
    assert!(!victim.merges_fields().unwrap());
}

/// Each case spends 20 seconds waiting, so they run together.
#[test]
fn a_van_that_promises_something_and_never_sends_it_is_passed_over() {
    std::thread::scope(|scope| {
        scope.spawn(an_offered_commit_still_reaches_mainline);
        scope.spawn(an_announced_mainline_still_comes_from_a_depot);
    });
}

fn an_offered_commit_still_reaches_mainline() {
    let fleet = Fleet::with_keys(1);
    let (rogue, honest) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&honest).put(key(1), "honest").unwrap();
    let mut rogue = Rogue::connect(&rogue, &fleet.served.address);
    rogue.say(News { offers: Vec::from_iter(home(&honest).commit("").unwrap()), ..News::default() });
    let _unanswered = rogue.next_request();

    let _served = serve(&honest, &[&fleet.served.address]);
    eventually("the commit merged", || text(&main_of(&fleet.depot), &key(1)).is_some());
}

fn an_announced_mainline_still_comes_from_a_depot() {
    let fleet = Fleet::with_keys(1);
    let (rogue, victim) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&rogue).put(key(1), "new").unwrap();
    fleet.sync(&rogue);
    let head = HEAD.get(&rogue.session().unwrap(), &()).unwrap();
    let served = serve(&victim, &[]);
    let mut rogue = Rogue::connect(&rogue, &served.address);
    rogue.say(News { head, ..News::default() });
    let _unanswered = rogue.next_request();

    drop(fleet.served);
    let _depot = serve(&fleet.depot, &[&served.address]);
    eventually("mainline arrived", || text(&main_of(&victim), &key(1)).is_some());
    assert!(
        served.events.try_iter().any(|event| matches!(event, Event::Connected { peer } if peer == "depot-1"))
    );
}
