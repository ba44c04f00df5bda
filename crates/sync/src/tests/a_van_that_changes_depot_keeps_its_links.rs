//! A van whose new depot made other steps than its old one gets back to the steps that its neighbours take.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::{current, retained};
use larch_transfer::Parcel;
use tokio::time::{Instant, sleep};

use super::a_stream_is_only_a_head_start::{is_level, link, until};
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use crate::exchange::Exchange;
use crate::sync::Node;
use crate::tables::{HEAD, INBOX};
use crate::{Edit, Replica, Role};

/// The van, its neighbour, and two depots that have yet to merge the crews' days.
struct Evening {
    van: Replica,
    neighbour: Replica,
    old: Replica,
    new: Replica,
    crews: Vec<Replica>,
    _dir: tempfile::TempDir,
}

/// Each edit takes about 100 bytes of a step.
fn evening(days: &[usize]) -> Evening {
    let fleet = Fleet::with_keys(100).without_review();
    let [van, neighbour] = ["van", "neighbour"].map(|name| fleet.van(name));
    let crews = Vec::from_iter((0..days.len()).map(|crew| fleet.van(&format!("crew-{crew}"))));
    let new = fleet.join("depot-2", Role::Depot);
    for (crew, edits) in days.iter().enumerate() {
        let numbers = (0..*edits).map(|n| 100 + n * days.len() + crew);
        home(&crews[crew]).save(numbers.map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
        home(&crews[crew]).commit("").unwrap();
    }
    Evening { van, neighbour, old: fleet.depot, new, crews, _dir: fleet.dir }
}

/// Has `depot` make one step of the crews' days, and gives its delta.
fn step_of(depot: &Replica, crews: &[Replica]) -> Parcel {
    let idle = |replica| Node::new(replica, Arc::new(drop)).unwrap();
    simulate(async {
        let node = idle(depot);
        crews.iter().for_each(|crew| drop(link(&idle(crew), &node)));
        until("the days came", || INBOX.keys(&depot.session().unwrap()).unwrap().len() == crews.len()).await;
    });
    depot.integrate().unwrap();
    Exchange::open(depot).unwrap().publish_all().unwrap();
    HEAD.get(&depot.session().unwrap(), &()).unwrap().unwrap().claim.parcel.unwrap()
}

fn catch_up(van: &Replica, depot: &Replica) {
    simulate(async {
        link(&running(van), &running(depot));
        until("the van caught up", || is_level(van, depot)).await;
    });
}

/// The van takes the first day from its old depot. Says whether it then took each of the new depot's two steps.
fn shared_steps_taken(days: [usize; 3]) -> [bool; 2] {
    let Evening { van, neighbour, old, new, crews, _dir } = evening(&days);
    step_of(&old, &crews[..1]);
    catch_up(&van, &old);
    let steps = [&crews[..2], &crews[2..]].map(|crews| step_of(&new, crews));
    simulate(async {
        let (node, beside) = (running(&van), Node::new(&neighbour, Arc::new(drop)).unwrap());
        link(&node, &beside);
        sleep(Duration::from_secs(1)).await;
        link(&node, &running(&new));
        until("the van caught up", || is_level(&van, &new)).await;
        steps.map(|step| node.shelf.has(step))
    })
}

#[test]
fn after_a_short_fork_it_takes_the_shared_steps_from_before_it() {
    assert_eq!(shared_steps_taken([100, 1000, 3000]), [true, true]);
}

#[test]
fn after_a_long_fork_its_direct_step_ends_at_the_first_shared_mainline() {
    assert_eq!(shared_steps_taken([2000, 100, 3000]), [false, true]);
}

#[test]
fn it_does_not_wait_for_a_step_that_only_its_lost_depot_had() {
    let Evening { van, old, new, crews, _dir, .. } = evening(&[3000, 100]);
    let lost = [&crews[..1], &crews[1..]].map(|crews| step_of(&old, crews))[0];
    let needed = step_of(&new, &crews).bytes / 100_000;
    van.set_link_rate("800kbit".parse().unwrap()).unwrap();
    simulate(async {
        let node = running(&van);
        let to_old = link(&node, &running(&old));
        until("the download began", || node.peer_statuses().iter().any(|it| it.traffic.received > 50_000))
            .await;
        assert!(!node.shelf.has(lost));
        to_old.abort();
        let moved = Instant::now();
        link(&node, &running(&new));
        until("the van caught up", || is_level(&van, &new)).await;
        assert!(moved.elapsed().as_secs() <= needed + 3, "{:?}", moved.elapsed());
    });
}

#[test]
fn it_reports_no_mainline_whose_commits_the_new_depot_has_come_to_have() {
    let Evening { van, old, new, crews, _dir, .. } = evening(&[10, 100, 9000]);
    step_of(&old, &crews[..1]);
    catch_up(&van, &old);
    step_of(&new, &crews[1..2]);
    catch_up_on_the_side(&van, &new);
    step_of(&new, &crews[2..]);
    step_of(&new, &crews[..1]);
    let commits = || current(&new.session().unwrap()).unwrap().mainline.ledger.len();
    let whole = commits();
    // The last day then takes 90 s.
    van.set_link_rate("80kbit".parse().unwrap()).unwrap();
    simulate(async {
        link(&running(&van), &running(&new));
        sleep(Duration::from_secs(200)).await;
    });
    assert!(is_level(&van, &new));
    assert_eq!(commits(), whole);
}

/// The depot is not run, so it does not take what it lacks of the van's mainline.
fn catch_up_on_the_side(van: &Replica, depot: &Replica) {
    simulate(async {
        let theirs = current(&depot.session().unwrap()).unwrap().mainline.id();
        link(&running(van), &Node::new(depot, Arc::new(drop)).unwrap());
        until("the van took the other chain", || {
            retained(&van.session().unwrap(), theirs).unwrap().is_some()
        })
        .await;
    });
}
