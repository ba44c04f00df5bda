//! A sync waits for what was on offer when it began, and fails only for what is its own.

use larch_records::encoding::{decode, encode};
use larch_trust::Refusal;
use tokio::task::JoinHandle;

use super::rogue::Rogue;
use super::support::*;
use crate::sync::Event;
use crate::sync::link::message::{News, Notice, Package, Request, Settled, ask};
use crate::tables::HEAD;
use crate::{CommitId, Hash, Result, Role};

fn offer(van: &Rogue, number: u32) {
    let offers = vec![CommitId { height: number, hash: Hash::of(b"undone") }];
    van.say(News { offers, large_offers: vec![0], ..News::default() });
}

fn take_back(request: larch_net::Incoming) {
    request.reply.unwrap().send(Ok(encode(&None::<Package>)));
}

fn settle(van: &Rogue) -> JoinHandle<Result<Result<Settled, Refusal>>> {
    let caller = van.link.caller.clone();
    van.runtime.spawn(async move { ask(&caller, &Request::Settle).await })
}

#[test]
fn it_waits_for_neither_later_offers_nor_lapsed_ones() {
    let fleet = Fleet::with_keys(1);
    let mut van = Rogue::connect(&fleet.van("van-1"), &fleet.served.address);
    offer(&van, 1);
    let settled = settle(&van);
    let mut numbers = 2..;
    let mut asked = van.next_request();
    let started = std::time::Instant::now();
    while !settled.is_finished() {
        assert!(started.elapsed().as_secs() < 90, "the sync never ended");
        offer(&van, numbers.next().unwrap());
        take_back(std::mem::replace(&mut asked, van.next_request()));
    }
    assert!(van.runtime.block_on(settled).unwrap().unwrap().is_ok());
}

#[test]
fn a_third_vans_failure_does_not_fail_it() {
    let fleet = Fleet::with_keys(1);
    let [served, caller, third] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    home(&third).put(key(1), "new").unwrap();
    fleet.sync(&third);
    let served = serve(&served, &[]);
    let mut caller = Rogue::connect(&caller, &served.address);
    offer(&caller, 1);
    let (asked, settled) = (caller.next_request(), settle(&caller));

    let head = HEAD.get(&third.session().unwrap(), &()).unwrap();
    let mut third = Rogue::connect(&third, &served.address);
    third.say(News { head, ..News::default() });
    third.next_request().reply.unwrap().send(Ok(vec![0xff; 3].into()));
    served.events.iter().find(|event| matches!(event, Event::Failed { .. })).unwrap();
    take_back(asked);
    assert!(caller.runtime.block_on(settled).unwrap().unwrap().is_ok());
}

#[test]
fn a_merge_that_is_undone_and_made_again_is_offered_again() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let id = commit_edit(&van.create_branch("trial", "main").unwrap(), crate::Edit::put(key(0), "new"));
    let served = serve(&van, &[]);
    let Rogue { mut link, runtime } = Rogue::connect(&fleet.join("depot-2", Role::Depot), &served.address);
    let mut until_offered = || {
        let hearing = async {
            while !matches!(decode(&link.incoming.recv().await.unwrap().body), Ok(Notice::News(it)) if it.offers == [id])
            {
            }
        };
        runtime
            .block_on(async { tokio::time::timeout(std::time::Duration::from_secs(90), hearing).await })
            .unwrap();
        link.caller.clone()
    };
    home(&van).merge("trial").unwrap();
    let caller = until_offered();
    home(&van).undo().unwrap();
    let request = Request::Commit { id, whole: false, again: false, as_trees: false, was_cut: false };
    assert!(runtime.block_on(ask::<Option<Package>>(&caller, &request)).unwrap().is_none());
    home(&van).merge("trial").unwrap();
    until_offered();
}
