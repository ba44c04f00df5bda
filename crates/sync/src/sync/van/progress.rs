//! What counts as progress with a depot. A new link repeats much of the last one, and none of that counts.

use std::collections::BTreeSet;

use larch_history::{CommitId, MainlineId};
use larch_net::Incoming;
use larch_records::encoding::digest;
use larch_transfer::parcels::{PIECE, is_past_the_start};
use larch_transfer::{PIECES, TREES};
use larch_tree::Hash;

use crate::sync::link::peer::Peer;
use crate::sync::van::Van;
use crate::sync::waiting::owed::Owed;

/// Forgetting makes some repetitions look like progress, once.
const MOST_REMEMBERED: usize = 1 << 17;

/// How far a member has got with one peer.
#[derive(Clone, Copy)]
pub struct Milestones {
    mainline: MainlineId,
    oldest_unmerged: Option<CommitId>,
    /// From any peer.
    downloaded: u64,
    /// On this link.
    fetched: u64,
    uploaded: u64,
    sent: u64,
    /// Pieces of attachments, either way.
    attached: u64,
}

impl Milestones {
    pub fn has_advanced(self, before: Milestones, owed: Owed) -> bool {
        let has_moved = self.mainline != before.mainline;
        let has_advanced = match owed {
            Owed::SignOfLife | Owed::Fitness(_) | Owed::FirstNews | Owed::WayToDepot => return false,
            Owed::Route | Owed::Download => {
                has_moved || self.downloaded > before.downloaded || self.fetched > before.fetched
            }
            Owed::Taking => false,
            Owed::Answer | Owed::Slice => {
                has_moved || self.fetched > before.fetched || self.attached > before.attached
            }
            Owed::Attachment => self.attached > before.attached,
            Owed::CatchingUp => has_moved,
            Owed::Merge => self.oldest_unmerged != before.oldest_unmerged,
        };
        has_advanced || self.uploaded > before.uploaded
    }

    /// Whether the link itself has carried new edits, either way.
    pub fn has_carried(self, before: Milestones) -> bool {
        self.fetched > before.fetched || self.uploaded > before.uploaded
    }

    /// About how many bytes of any work it has carried.
    pub fn carried_since(self, before: Milestones) -> u64 {
        let sent = if self.uploaded > before.uploaded { self.sent - before.sent } else { 0 };
        (self.fetched - before.fetched + sent).max((self.attached - before.attached) * PIECE as u64)
    }
}

/// What each peer has asked for or taken of the work in hand, on any link.
#[derive(Default)]
pub struct Uploaded(BTreeSet<Hash>);

impl Uploaded {
    pub fn has_taken(&self, peer: &str, commit: &CommitId) -> bool {
        self.0.contains(&digest("larch taken", &(peer, commit)))
    }

    /// False if that was known.
    fn note(&mut self, mark: Hash) -> bool {
        if self.0.len() >= MOST_REMEMBERED {
            self.0.clear();
        }
        self.0.insert(mark)
    }
}

impl Van {
    pub(in crate::sync) fn milestones(&self, peer: &Peer) -> Milestones {
        let (view, (downloaded, _)) = (self.view(), self.swarm.progress());
        Milestones {
            mainline: view.mainline,
            oldest_unmerged: view.due_to_merge(self.replica.name()),
            downloaded,
            fetched: [PIECES, TREES].map(|channel| peer.caller.answered_bytes(channel)).iter().sum(),
            uploaded: peer.state().taker.advances,
            sent: peer.caller.traffic().sent,
            attached: peer.attachments.pieces_carried(),
        }
    }

    /// Bytes that were sent prove nothing. But a depot asks for further pieces or subtrees only as earlier ones arrive,
    /// and begins each link by asking for the first byte that it lacks.
    pub(in crate::sync) fn note_call(&self, depot: &Peer, call: &Incoming) {
        if call.reply.is_none() || ![PIECES, TREES].contains(&call.channel) {
            return;
        }
        let (sent, mut uploaded) = (depot.caller.traffic().sent, self.state.uploaded.lock());
        let is_new = uploaded.note(digest("larch asked", &(depot.name(), &call.body)));
        let taker = &mut depot.state().taker;
        let is_further = match taker.sent_at_first_call {
            Some(before) => is_new && sent >= before + PIECE as u64,
            // An upload's first link skips the pieces that were pushed, so its second begins differently in any case.
            None => {
                let begins_anew = uploaded.note(digest("larch began", &(depot.name(), &call.body)));
                // An earlier link may have asked ahead for this piece.
                let has_whole_pieces = call.channel == PIECES && is_past_the_start(&call.body);
                begins_anew
                    && (is_new || has_whole_pieces)
                    && !(0..2).any(|link| uploaded.note(digest("larch link", &(depot.name(), link))))
            }
        };
        taker.sent_at_first_call.get_or_insert(sent);
        taker.advances += u64::from(is_further);
    }

    pub(super) fn note_taken(&self, peer: &Peer, commit: &CommitId) {
        let is_new = self.state.uploaded.lock().note(digest("larch taken", &(peer.name(), commit)));
        peer.state().taker.advances += u64::from(is_new);
    }
}
