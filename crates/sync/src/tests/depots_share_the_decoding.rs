//! In a rush a depot takes large commits from another decoded, unless their link turns out to be thin.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::{is_level, until};
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use crate::sync::{Link, Node};
use crate::{Edit, Role};

const COMMITS: usize = 24;
const EDITS: usize = 300;
const VALUE: usize = 200;

/// A link on which `to` sends so many bytes a second.
fn link_at(rate: u32, from: &Node, to: &Node) {
    let ((near, outer), (inner, far)) = (tokio::io::duplex(1 << 12), tokio::io::duplex(1 << 12));
    let ((mut asked, mut answer), (mut answered, mut ask)) =
        (tokio::io::split(outer), tokio::io::split(inner));
    tokio::spawn(async move { tokio::io::copy(&mut asked, &mut ask).await });
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 12];
        while let Ok(length @ 1..) = answered.read(&mut buffer).await
            && answer.write_all(&buffer[..length]).await.is_ok()
        {
            sleep(Duration::from_millis(length as u64 * 1000 / u64::from(rate))).await;
        }
    });
    for (node, stream, other) in [(from.clone(), near, to), (to.clone(), far, from)] {
        let link = Link::over(stream, other.replica().key());
        tokio::spawn(async move { node.converse(link).await });
    }
}

/// The bytes that a second depot receives for a night of small patches to random values, and that it then has on its shelf.
fn night(rate: u32) -> (usize, usize) {
    let fleet = Fleet::with_keys(1).without_review();
    let value = |number, end: u8| [noise(number, VALUE), vec![end]].concat();
    home(&fleet.depot).save((0..COMMITS * EDITS).map(|n| Edit::put(key(n), value(n, 0)))).unwrap();
    let second = fleet.join("depot-2", Role::Depot);
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    for commit in 0..COMMITS {
        let keys = (commit..COMMITS * EDITS).step_by(COMMITS);
        home(&depot).save(keys.map(|n| Edit::put(key(n), value(n, 1)))).unwrap();
        home(&depot).commit("").unwrap();
    }
    depot.integrate().unwrap();
    simulate(async {
        let node = running(&second);
        let shelved = || node.shelf.list().unwrap().iter().map(|(_, bytes)| *bytes as usize).sum::<usize>();
        let before = shelved();
        link_at(rate, &node, &running(&depot));
        until("the depots were level", || is_level(&second, &depot)).await;
        assert!(node.health().unwrap().failures.is_empty() && second.verify().unwrap().damaged.is_empty());
        (node.peer_statuses()[0].traffic.received as usize, shelved().saturating_sub(before))
    })
}

#[test]
fn over_a_fast_link_they_come_with_their_old_values_and_leave_no_file() {
    let ((received, shelved), old_values) = (night(u32::MAX), COMMITS * EDITS * VALUE);
    assert!(received > old_values / 2 && shelved < old_values / 10, "{received} and {shelved}");
}

#[test]
fn a_thin_link_goes_back_to_patches() {
    let ((received, shelved), old_values) = (night(50_000), COMMITS * EDITS * VALUE);
    assert!(received < old_values / 4 && shelved < old_values / 10, "{received} and {shelved}");
}
