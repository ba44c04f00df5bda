//! A van takes a step while it is being merged, and `main` moves only when a depot has published it.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::succession::Stride;
use larch_core::replica::{current, next_step};
use larch_records::limits::Limits;
use larch_transfer::parcels::PART;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::no_wait_lasts_for_ever::{link_to, running, simulate};
use super::support::*;
use crate::exchange::stream::{Stream, Voucher};
use crate::sync::Node;
use crate::tables::{HEAD, INBOX, STREAMED};
use crate::{Edit, Error, Replica, Role};

const CREWS: usize = 6;
const EDITS: usize = 11_500;
/// A step is then about 2.4 MB, in two blocks.
const RANDOM_BYTES: usize = 32;
const PARTS: u64 = 2;

struct Evening {
    depots: [Replica; 2],
    vans: [Replica; 2],
    /// One more than a step takes. All have edited key 0.
    crews: Vec<Replica>,
    _dir: tempfile::TempDir,
}

fn evening() -> Evening {
    Limits { fewest_streamed_edits: 0, ..Limits::REAL }.simulate();
    let fleet = Fleet::with_keys(92_000);
    let vans = ["near", "far"].map(|name| fleet.van(name));
    let crews = Vec::from_iter((0..=CREWS).map(|crew| fleet.van(&format!("crew-{crew}"))));
    let second = fleet.join("depot-2", Role::Depot);
    for (crew, van) in crews.iter().enumerate() {
        let value = |n| noise(n * 8 + crew, RANDOM_BYTES);
        home(van).save((1..EDITS).map(|n| Edit::put(key(n * 8 + crew), value(n)))).unwrap();
        commit_edit(&home(van), Edit::put(key(0), van.name().to_owned()));
    }
    Evening { depots: [fleet.depot, second], vans, crews, _dir: fleet.dir }
}

pub fn link(from: &Node, to: &Node) -> JoinHandle<Error> {
    let (node, link) = (from.clone(), link_to(from.replica(), to));
    tokio::spawn(async move { node.converse(link).await })
}

pub async fn until(what: &str, holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(30), waiting).await.expect(what);
}

/// A depot that has merged the crews' days. It publishes nothing until it is run.
fn merged(depot: &Replica, crews: &[Replica]) -> Node {
    let idle = |replica| Node::new(replica, Arc::new(drop)).unwrap();
    simulate(async {
        let node = idle(depot);
        crews.iter().for_each(|crew| drop(link(&idle(crew), &node)));
        until("the days came", || INBOX.keys(&depot.session().unwrap()).unwrap().len() == crews.len()).await;
    });
    let node = idle(depot);
    let merge = |session: &_, old, commits: &_| node.merge_and_encode(session, old, commits);
    depot
        .advance_mainline_with(Stride::Step, |session, old| next_step(session, old, u64::MAX), merge)
        .unwrap();
    eventually("the parts were cut", || node.streams.beyond(0).len() as u64 == PARTS);
    node
}

fn has_applied_parts(van: &Replica) -> bool {
    STREAMED.get(&van.session().unwrap(), &()).unwrap().is_some_and(|it| it.position > (PARTS - 1) * PART)
}

pub fn is_level(van: &Replica, depot: &Replica) -> bool {
    let [ours, theirs] = [van, depot].map(|it| current(&it.session().unwrap()).unwrap().mainline.id());
    ours == theirs
}

fn received(van: &Node) -> u64 {
    van.peer_statuses().iter().map(|peer| peer.traffic.received).sum()
}

/// The van takes the leader's stream, and then both lose power.
fn cut_off_in_mid_stream(van: &Replica, leader: Node) {
    let before = main_of(van).root();
    simulate(async {
        link(&running(van), &leader);
        until("the parts were applied", || has_applied_parts(van)).await;
    });
    assert_eq!(main_of(van).root(), before);
    van.gc().unwrap();
}

/// Gives the bytes that the van received, and how many kinds of its work failed.
fn finish_with(van: &Replica, depot: Node) -> (u64, usize) {
    simulate(async {
        let (node, replica) = (running(van), depot.replica().clone());
        depot.publish_all().unwrap();
        link(&node, &running(&replica));
        until("the van had the step", || is_level(van, &replica)).await;
        assert!(
            van.verify().unwrap().damaged.is_empty() && !STREAMED.has(&van.session().unwrap(), &()).unwrap()
        );
        (received(&node), node.health().unwrap().failures.len())
    })
}

#[test]
fn a_stream_is_relayed_and_applied_before_its_step_is_published_and_is_not_sent_again() {
    let Evening { depots: [depot, _], vans, crews, _dir } = evening();
    let (leader, before) = (merged(&depot, &crews[..CREWS]), main_of(&vans[0]).root());
    simulate(async {
        let [near, far] = vans.each_ref().map(running);
        link(&near, &leader);
        link(&far, &near);
        until("the parts were applied", || vans.iter().all(has_applied_parts)).await;
        assert!(vans.iter().all(|van| main_of(van).root() == before));

        tokio::spawn(async move { leader.run().await });
        until("the vans had the step", || vans.iter().all(|van| is_level(van, &depot))).await;
        let step = HEAD.get(&depot.session().unwrap(), &()).unwrap().unwrap().claim.parcel.unwrap();
        for van in [near, far] {
            assert!(received(&van) < step.bytes + PART / 10, "{} of {}", received(&van), step.bytes);
            until("the parts were dropped", || van.shelf.list().unwrap().len() == 1).await;
        }
    });
}

#[test]
fn a_van_goes_on_with_a_depot_that_merged_the_same_commits() {
    let Evening { depots: [first, second], vans: [van, _], crews, _dir } = evening();
    cut_off_in_mid_stream(&van, merged(&first, &crews[..CREWS]));
    let (received, failures) = finish_with(&van, merged(&second, &crews[..CREWS]));
    assert!(received < PART && failures == 0, "{received} bytes, {failures} failures");
}

#[test]
fn a_stream_that_no_depot_finishes_leaves_nothing_in_the_next_mainline() {
    let Evening { depots: [first, second], vans: [van, _], crews, _dir } = evening();
    cut_off_in_mid_stream(&van, merged(&first, &crews[..CREWS]));
    assert_eq!(finish_with(&van, merged(&second, &crews[1..])).1, 0);
    assert_eq!(text(&main_of(&van), &key(8)).unwrap(), "value 8");
}

#[test]
fn the_step_goes_on_from_the_streams_trees_and_never_installs_a_wrong_one() {
    let Evening { depots: [depot, _], vans: [van, _], crews, _dir } = evening();
    let leader = merged(&depot, &crews[..CREWS]);
    cut_off_in_mid_stream(&van, leader.clone());
    let (session, mut batch) = (van.session().unwrap(), Default::default());
    let mut streamed = STREAMED.get(&session, &()).unwrap().unwrap();
    let contents = &mut streamed.so_far.version.contents;
    *contents = contents.apply(&session, [Ok(Edit::delete(key(1)))]).unwrap();
    STREAMED.forged().set(&mut batch, &(), &streamed);
    session.commit(batch).unwrap();

    assert_eq!(finish_with(&van, leader).1, 1);
    assert_eq!(text(&main_of(&van), &key(1)).unwrap(), "value 1");
}

#[test]
fn only_a_depots_voucher_counts_and_only_at_its_own_place() {
    let fleet = Fleet::with_keys(1);
    let (van, id) = (fleet.van("van"), main_of(&fleet.depot).root());
    let (session, depot) =
        (van.session().unwrap(), fleet.depot.identity(&fleet.depot.session().unwrap()).unwrap());
    let stream = Stream { from: current(&session).unwrap().mainline.id(), ledger: id, commits: 2, edits: 3 };
    let voucher = Voucher::sign(stream, 1, larch_transfer::Parcel { id, bytes: PART }, &depot);
    let roster = van.roster(&session).unwrap();
    assert!(voucher.check(&roster).is_ok());
    let mut moved = voucher;
    moved.number = 0;
    let by_a_van = Voucher::sign(voucher.stream, 1, voucher.part, &van.identity(&session).unwrap());
    assert!(moved.check(&roster).is_err() && by_a_van.check(&roster).is_err());
}
