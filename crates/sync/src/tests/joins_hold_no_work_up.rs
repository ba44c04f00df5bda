//! What a wave of joins costs the other depots. Time is simulated.

use std::time::Duration;

use larch_trust::{Fact, SecretKey};
use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::{link, until};
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use crate::sync::Node;
use crate::{Replica, Role};

const JOINS: u8 = 100;

fn three_depots() -> ([Replica; 3], tempfile::TempDir) {
    let fleet = Fleet::with_keys(1);
    let [second, third] = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
    ([fleet.depot, second, third], fleet.dir)
}

fn admit(depot: &Replica, number: u8) {
    let invitation = depot.invite(&format!("tablet-{number}"), Role::Van).unwrap();
    depot.redeem(&invitation.secret, SecretKey::from_seed([number; 32]).public(), None).unwrap();
}

async fn wave_at(depot: &Replica) {
    for number in 0..JOINS {
        admit(depot, number);
        sleep(Duration::from_millis(100)).await;
    }
}

fn knows_all(depot: &Replica) -> bool {
    depot.members().unwrap().len() == usize::from(JOINS) + 3
}

fn bytes_between(one: &Node, other: &Replica) -> u64 {
    let peer = one.peer_statuses().into_iter().find(|it| it.name == other.name()).unwrap();
    peer.traffic.sent + peer.traffic.received
}

#[test]
fn joins_share_commits_and_cross_only_the_links_of_their_own_depot() {
    let (depots, _dir) = three_depots();
    simulate(async {
        let [first, second, third] = depots.each_ref().map(running);
        let _links = [link(&second, &first), link(&third, &first), link(&third, &second)];
        sleep(Duration::from_secs(10)).await;
        let commits = || depots[1].store().sequence().unwrap();
        let before = (commits(), bytes_between(&second, &depots[2]));
        wave_at(&depots[0]).await;
        sleep(Duration::from_secs(10)).await;
        assert!(depots.iter().all(knows_all));
        let (commits, bytes) = (commits() - before.0, bytes_between(&second, &depots[2]) - before.1);
        assert!(commits < u64::from(JOINS) / 2, "{commits}");
        assert!(bytes < u64::from(JOINS) * 10, "{bytes}");
    });
}

#[test]
fn a_depot_passes_joins_on_to_one_that_has_no_link_to_theirs() {
    let (depots, _dir) = three_depots();
    simulate(async {
        let [first, second, third] = depots.each_ref().map(running);
        let _links = [link(&second, &first), link(&third, &second)];
        sleep(Duration::from_secs(10)).await;
        wave_at(&depots[0]).await;
        until("the third has heard", || knows_all(&depots[2])).await;
    });
}

#[test]
fn a_revocation_comes_at_once_and_after_the_joins_before_it() {
    let (depots, _dir) = three_depots();
    simulate(async {
        let [first, second, third] = depots.each_ref().map(running);
        let _links = [link(&second, &first), link(&third, &second)];
        sleep(Duration::from_secs(10)).await;
        wave_at(&depots[0]).await;
        depots[0].revoke("tablet-99").unwrap();
        sleep(Duration::from_millis(150)).await;
        for depot in &depots {
            let roster = depot.roster(&depot.session().unwrap()).unwrap();
            assert!(knows_all(depot) && matches!(roster.facts().last(), Some(Fact::Revoked(_))));
        }
    });
}

#[test]
fn joins_that_never_pause_are_passed_on_too() {
    let (depots, _dir) = three_depots();
    simulate(async {
        let [first, second, third] = depots.each_ref().map(running);
        let _links = [link(&second, &first), link(&third, &second)];
        sleep(Duration::from_secs(10)).await;
        for number in 0..20 {
            admit(&depots[0], number);
            sleep(Duration::from_secs(1)).await;
            let known = depots[2].members().unwrap().len() - 3;
            assert!(known + 1 >= usize::from(number), "{known} of {number}");
        }
        assert!(depots[2].members().unwrap().iter().any(|member| member.name == "tablet-0"));
    });
}
