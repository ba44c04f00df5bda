//! A parcel's first piece goes out with the message that names it, but only to a peer that is sure to want it.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use larch_net::Link;
use larch_transfer::parcels::PIECE;
use larchdb::Replica;
use larchdb::sync::Node;
use support::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinSet;

/// A depot and a peer, whose bytes cross only when the test carries them.
struct Pair {
    /// Where the depot's bytes come out, and the peer's.
    ends: [DuplexStream; 2],
    _tasks: JoinSet<()>,
}

const DOWN: usize = 0;
const UP: usize = 1;

impl Pair {
    fn of(depot: &Replica, peer: &Replica) -> Pair {
        let mut tasks = JoinSet::new();
        let ends = [(depot, peer), (peer, depot)].map(|(own, other)| {
            let (node, (near, far)) = (Node::new(own, Arc::new(drop)).unwrap(), duplex(8 << 20));
            let (running, link) = (node.clone(), Link::over(near, other.key()));
            tasks.spawn(async move { match running.run().await {} });
            tasks.spawn(async move { drop(node.converse(link).await) });
            far
        });
        Pair { ends, _tasks: tasks }
    }

    /// Lets one end do all that it can unanswered, and delivers what it has sent.
    async fn carry(&mut self, way: usize) -> usize {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let mut bytes = Vec::new();
        tokio::task::unconstrained(self.ends[way].read_to_end(&mut bytes)).now_or_never();
        self.ends[1 - way].write_all(&bytes).await.unwrap();
        bytes.len()
    }

    async fn settle(&mut self) {
        for way in [DOWN, UP].repeat(60) {
            self.carry(way).await;
        }
    }

    /// The whole pieces in the first turn that has any. A peer that has to ask gets several at once.
    async fn first_pieces(&mut self, way: usize) -> usize {
        for _ in 0..60 {
            self.carry(1 - way).await;
            if let pieces @ 1.. = self.carry(way).await / PIECE {
                return pieces;
            }
        }
        panic!("no piece was sent");
    }
}

/// A depot that only the test serves, and a van.
fn depot_and_van() -> (Replica, Replica, tempfile::TempDir) {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    (fleet.depot, van, fleet.dir)
}

fn commit_noise(replica: &Replica, pieces: usize) {
    let mut random = larch_workload::Random::new(1);
    let noise = std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(pieces * PIECE);
    commit_edit(&home(replica), larchdb::Edit::put("scan", Vec::from_iter(noise)));
}

#[tokio::test(start_paused = true)]
async fn only_a_large_step_that_is_newer_than_the_link_is_pushed() {
    for (pieces, is_new, is_pushed) in [(20, true, true), (8, true, false), (20, false, false)] {
        let (depot, van, _dir) = std::thread::spawn(depot_and_van).join().unwrap();
        if !is_new {
            commit_noise(&depot, pieces);
            depot.integrate().unwrap();
        }
        let mut pair = Pair::of(&depot, &van);
        if is_new {
            pair.settle().await;
            commit_noise(&depot, pieces);
        }
        let first = pair.first_pieces(DOWN).await;
        assert_eq!(first == 1, is_pushed, "{first} of {pieces} pieces came first; new: {is_new}");
        pair.settle().await;
        assert_eq!(main_of(&van).get("scan").unwrap().unwrap().len(), pieces * PIECE);
    }
}

/// One that is older than the link may be partly there, and its first piece would then travel twice.
#[tokio::test(start_paused = true)]
async fn only_a_commit_that_is_newer_than_the_link_is_pushed() {
    for is_new in [true, false] {
        let (depot, van, _dir) = std::thread::spawn(depot_and_van).join().unwrap();
        if !is_new {
            commit_noise(&van, 8);
        }
        let mut pair = Pair::of(&depot, &van);
        if is_new {
            pair.settle().await;
            commit_noise(&van, 8);
        }
        let first = pair.first_pieces(UP).await;
        assert_eq!(first == 1, is_new, "{first} pieces came first; new: {is_new}");
        pair.settle().await;
        assert_eq!(main_of(&depot).get("scan").unwrap().unwrap().len(), 8 * PIECE);
    }
}
