//! The sizes and counts at which a replica keeps less, or sends less at once.
//!
//! Only a large or an old fleet reaches them, so the simulator scales them down until a small one does.

use std::cell::Cell;
use std::time::Duration;

/// See the module. None is a setting: a replica always has [`Limits::REAL`].
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A van with fewer bytes than this keeps versions by age alone, and spare commits by number alone.
    pub small_van: u64,
    /// A depot with fewer keeps versions by age alone.
    pub small_depot: u64,
    /// A van needs only its last few mainlines, to rejoin another depot's chain after a failover.
    pub van_mainlines: usize,
    /// The most commits of deleted branches that a van keeps past their age.
    pub spare_commits: usize,
    /// Copies that take fewer bytes than this would free too little to help a disk that is short of room.
    pub negligible_copies: u64,
    /// A van with no more copies than this looks at all of them in every collection.
    pub few_copies: u64,
    /// A whole bundle seeds new vans, which keep nothing from before their time. So it refers to only this many edits.
    pub edits_in_a_seed: u64,
    /// The most bytes of mainline that a van's bundle offers unasked.
    pub unasked_bytes: usize,
    /// How many copies a van asks for before it notes how far it has got.
    pub copies_in_a_round: usize,
    /// The most commits of its mainline that a van offers to a depot that lacks some.
    pub offered_again: usize,
    /// A depot that has so many small commits to merge leaves further ones with their senders, however quick it is.
    pub commits_to_merge: usize,
    /// The most missing commits that are sought at once.
    pub sought: usize,
    /// A change is bulk when it has more edits than this, and edits over a quarter of the keys.
    pub fewest_bulk_edits: u64,
    /// A smaller step is published about as soon as its first blocks are made, so it is not streamed.
    pub fewest_streamed_edits: u64,
    /// Lets a step of a few large values stand in for a night's.
    pub small_streams: Option<SmallStreams>,
    /// A depot makes a tier of its index when so many commits are in none. A longer list in a tier is cut into pages.
    pub commits_in_a_tier: usize,
    /// About how many writes one round of work on that index handles.
    pub indexed_in_a_round: usize,
    /// A depot packs none of so many newest commits, which merging and absent vans read often.
    pub unpacked_commits: u64,
    /// It packs older ones once there are so many. A clone takes a longer history in batches of that size.
    pub commits_packed_at_once: usize,
    /// The clone of a depot with so many commits ends before most of them have come.
    pub commits_left_for_later: u64,
    /// The steps to so many of a depot's newest mainlines have files of their own. It binds older ones once they are as many.
    pub unbound_steps: usize,
    /// A depot keeps old steps of so many bytes, however small its data is.
    pub short_route: u64,
    /// A depot notes each member's running totals after so many commits.
    pub commits_between_totals: u64,
    /// A van remembers when it took each commit, for as long as they are fewer than this.
    pub placed_commits: u64,
    /// A depot that rebuilds an earlier mainline holds so many commits in memory at once.
    pub undone_at_once: usize,
    /// A van waits for a direct step that saves no bytes on its link, if that saves its disk so many.
    pub least_writes_saved: u64,
    /// About so many keys lie below each parent of leaves. A step with fewer edits than there are parents rewrites nearly
    /// one for each edit, which is over half of what a van writes.
    pub keys_per_parent: u64,
}

/// Every step is streamed, whoever wrote it. It is encoded on the thread that merged it, so that a seed replays.
#[derive(Clone, Copy, Debug)]
pub struct SmallStreams {
    /// How many edits a block has.
    pub edits_in_a_block: usize,
    /// How long a step with parts stays unpublished, as if the rest were still being merged.
    pub unfinished_for: Duration,
}

impl Limits {
    /// What holds outside the simulator.
    pub const REAL: Limits = Limits {
        small_van: 64 << 20,
        small_depot: 1 << 30,
        van_mainlines: 64,
        spare_commits: 20_000,
        negligible_copies: 4 << 20,
        few_copies: 256,
        edits_in_a_seed: 1000,
        unasked_bytes: 32 << 10,
        copies_in_a_round: 1024,
        offered_again: 20_000,
        commits_to_merge: 10_000,
        sought: 4096,
        fewest_bulk_edits: 100_000,
        fewest_streamed_edits: 1_000_000,
        small_streams: None,
        commits_in_a_tier: 1024,
        indexed_in_a_round: 1 << 19,
        unpacked_commits: 1 << 14,
        commits_packed_at_once: 2048,
        commits_left_for_later: 4096,
        unbound_steps: 512,
        short_route: 64 << 20,
        commits_between_totals: 4096,
        placed_commits: 1 << 14,
        undone_at_once: 1 << 14,
        least_writes_saved: 1 << 30,
        keys_per_parent: 1400,
    };

    /// Makes these the limits of every replica that works on this thread.
    pub fn simulate(self) {
        IN_FORCE.set(self);
    }
}

thread_local!(static IN_FORCE: Cell<Limits> = const { Cell::new(Limits::REAL) });

pub fn limits() -> Limits {
    IN_FORCE.get()
}
