//! Refusing commits that would take most of this disk's free room. A depot keeps for good whatever it merges.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind::StorageFull};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::history::{Commit, CommitId};
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

/// A commit's bytes are stored as its delta, its change, part of mainline and part of a step.
const COPIES: u64 = 4;
/// An author's commits count together for this long, or many small ones would do what one large one may not.
const COUNTED_FOR: Duration = Duration::from_secs(24 * 3600);
/// An author must leave so many times as much room free as its day has taken, apart from its largest commit. Two
/// would keep half of the room for others only until the day is reverted, which stores it once more.
const LEFT_PER_TAKEN: u64 = 3;
/// An author that has had its share may still take one part in so many of the free room, for its ordinary work.
const SPARE_SHARE: u64 = 16;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What each author's commits take.
#[derive(Default)]
pub struct Intake(Mutex<BTreeMap<String, Counted>>);

struct Counted {
    since: Instant,
    bytes: u64,
    /// How many of the bytes were within the author's share.
    within_share: u64,
    /// Those of the largest commit that was let in.
    largest: u64,
    /// What has come of each commit that travels as trees, over all tries.
    trees: BTreeMap<CommitId, u64>,
}

impl Counted {
    fn new(since: Instant) -> Counted {
        Counted { since, bytes: 0, within_share: 0, largest: 0, trees: BTreeMap::new() }
    }

    /// Counts `bytes` more of a commit that has `whole` with them, and says whether they may be taken.
    fn add(&mut self, bytes: u64, whole: u64, free: u64) -> bool {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.room_needed(whole) <= free {
            (self.within_share, self.largest) = (self.bytes, self.largest.max(whole));
        }
        self.bytes - self.within_share <= free / SPARE_SHARE
    }

    fn room_needed(&self, commit: u64) -> u64 {
        let others = self.bytes.saturating_sub(self.largest.max(commit));
        others.saturating_mul(LEFT_PER_TAKEN).saturating_add(commit)
    }

    fn give_back(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_sub(bytes);
        self.within_share = self.within_share.min(self.bytes);
    }
}

impl Intake {
    fn update<T>(&self, author: &str, change: impl FnOnce(&mut Counted) -> T) -> T {
        let (mut all, now) = (self.0.lock(), Instant::now());
        let counted = all.entry(author.into()).or_insert_with(|| Counted::new(now));
        if now - counted.since > COUNTED_FOR {
            *counted = Counted::new(now);
        }
        change(counted)
    }
}

/// Room that is counted against an author. It is given back unless the commit is [kept](Share::keep).
pub struct Share<'a> {
    intake: &'a Intake,
    author: String,
    bytes: u64,
}

impl Share<'_> {
    pub fn keep(mut self) {
        self.bytes = 0;
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.intake.update(&self.author, |counted| counted.give_back(self.bytes));
    }
}

impl Node {
    /// Counts a delta of so many bytes, or refuses it. What a depot sends is in mainline, or soon will be.
    pub(in crate::sync) async fn share_of_room(
        &self,
        peer: &Peer,
        commit: &Commit,
        bytes: u64,
    ) -> Result<Share<'_>> {
        let bytes = if peer.is_depot() { 0 } else { bytes.saturating_mul(COPIES) };
        let mut share = Share { intake: &self.intake, author: commit.summary.author.clone(), bytes: 0 };
        if bytes > 0 {
            let free = self.work(|node| node.replica.free_bytes()).await?;
            share.bytes = bytes;
            self.count_intake(peer, commit, [bytes, bytes], free)?;
        }
        Ok(share)
    }

    /// Nobody knows the size of trees beforehand, so they are counted as they come. What has come stays, to resume from.
    pub(in crate::sync) async fn within_room<T>(
        &self,
        peer: &Peer,
        commit: &Commit,
        fetching: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if peer.is_depot() {
            return fetching.await;
        }
        // Mainline shares a bulk commit's trees.
        let copies = if commit.bulk { COPIES / 2 } else { COPIES };
        let newly_received = || {
            let received = peer.caller.traffic().received;
            received.saturating_sub(std::mem::replace(&mut peer.state().counted_as_trees, received))
        };
        let (id, author) = (commit.id(), &commit.summary.author);
        let count = || async {
            let free = self.work(|node| node.replica.free_bytes()).await?;
            let bytes = newly_received().saturating_mul(copies);
            let whole = self.intake.update(author, |counted| {
                *counted.trees.entry(id).and_modify(|sum| *sum = sum.saturating_add(bytes)).or_insert(bytes)
            });
            self.count_intake(peer, commit, [bytes, whole], free)
        };
        newly_received();
        count().await?;
        let watching = async {
            loop {
                sleep(LOOK_EVERY).await;
                count().await?;
            }
        };
        let fetched =
            tokio::select! { biased; fetched = fetching => fetched?, refused = watching => return refused };
        count().await.map(|()| fetched)
    }

    fn count_intake(&self, peer: &Peer, commit: &Commit, [bytes, whole]: [u64; 2], free: u64) -> Result<()> {
        let author = &commit.summary.author;
        let (fits, needed) =
            self.intake.update(author, |it| (it.add(bytes, whole, free), it.room_needed(whole)));
        if fits {
            return Ok(());
        }
        if author != peer.name() {
            peer.state().too_large.insert(commit.id());
        }
        let (name, id, needed, free) =
            (self.replica.name(), commit.id().short(), needed.div_ceil(1 << 20), free >> 20);
        let reason = format!(
            "{name} has no room for commit {id}: with it, {author}'s work of the last day needs {needed} MiB there, \
             and {free} MiB are free; the commit stays with its sender until there is room"
        );
        Err(Error::Io(io::Error::new(StorageFull, reason)))
    }
}
