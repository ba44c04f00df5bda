//! One look at a disk, and what each kind of use may take of it.

use larch_records::limits::limits;

/// With this much to spare, a job starts without a closer look. It is ample for the largest value.
pub const AMPLE: u64 = 256 << 20;
/// With less room than this, a night's work or a collection may not fit.
pub const WORKING_ROOM: u64 = 128 << 20;
/// What the store may take beside a job's own bytes: a new log, and more for its reserve.
pub const OVERHEAD: u64 = 16 << 20;
const LEAST_GARBAGE: u64 = 1 << 20;

/// A replica's disk, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    pub free: u64,
    /// What the store takes.
    pub stored: u64,
    /// By how much that has grown since the last collection.
    pub written: u64,
}

impl Space {
    /// The same disk, once `bytes` more are taken.
    pub fn less(self, bytes: u64) -> Space {
        Space { free: self.free.saturating_sub(bytes), ..self }
    }

    /// The free room below which a collection gives up what nobody relies on.
    pub(super) fn usual_room(self) -> u64 {
        self.stored / 4
    }

    pub fn has_usual_room(self) -> bool {
        self.free >= self.usual_room()
    }

    fn least_room(self) -> u64 {
        self.stored / 16
    }

    /// Such a disk keeps nothing for undo, and takes no copy.
    pub fn is_nearly_full(self) -> bool {
        self.free < self.least_room()
    }

    /// Whether so little is free that every unfinished download gives way.
    pub fn is_full(self, downloaded: u64) -> bool {
        self.free < ((self.stored + downloaded) / 64).min(WORKING_ROOM)
    }

    /// A collection copies what is new and still needed, so it must come while that fits with room to spare.
    pub(super) fn is_collection_due(self) -> bool {
        let least = self.free.clamp(LEAST_GARBAGE / 4, LEAST_GARBAGE);
        self.free < AMPLE && self.written >= (self.free / 3).max(least)
    }

    pub fn may_have_garbage(self) -> bool {
        self.written >= LEAST_GARBAGE
    }

    /// Whether the disk lacks its usual room, and would have it without what was written since the last collection.
    pub fn may_be_tight_from_garbage(self) -> bool {
        let (free, stored) =
            (self.free.saturating_add(self.written), self.stored.saturating_sub(self.written));
        self.may_have_garbage()
            && !self.has_usual_room()
            && Space { free, stored, written: 0 }.has_usual_room()
    }

    /// The most that one kind of thing may take if the replica can do without it: deltas, old versions or garbage.
    pub fn spare(self) -> u64 {
        self.free / 2
    }

    /// What the old slices that are pinned for devices may take.
    pub fn room_for_pins(self) -> u64 {
        self.free / 8
    }

    /// Attachments leave the store its usual room, and a replica that `merges` room for a night's work besides.
    pub(super) fn room_for_attachments(self, merges: bool) -> u64 {
        self.less(self.usual_room() + if merges { WORKING_ROOM } else { OVERHEAD }).free
    }

    /// Giving up fewer bytes of copies than this is not worth a collection.
    pub(super) fn negligible(self) -> u64 {
        limits().negligible_copies.max(self.stored / 64)
    }

    /// Copies have a right to half of the room that all else leaves, where they now take `held`.
    pub(super) fn quota_for_copies(self, held: u64) -> u64 {
        (held.saturating_add(self.free) / 2).max(self.negligible())
    }

    /// What copies must give up, so that a quarter of their quota is left for new ones.
    pub(super) fn excess_of_copies(self, held: u64) -> u64 {
        held.saturating_sub((self.less(OVERHEAD).quota_for_copies(held) / 4 * 3).max(self.negligible()))
    }

    /// What new copies may take. They stay within the quota, and all but small ones leave the disk its usual room.
    pub fn room_for_copies(self, held: u64) -> u64 {
        let [usual, least] = [self.usual_room(), self.least_room()].map(|room| self.less(room).free);
        let unused = self.less(OVERHEAD).quota_for_copies(held).saturating_sub(held);
        usual.max(least.min(self.negligible())).min(unused).min(self.spare())
    }
}
