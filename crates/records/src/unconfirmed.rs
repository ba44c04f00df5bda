//! What would be lost with a disk, and how to say so.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// What a replica holds that the depot which it has just asked does not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unconfirmed {
    /// From a depot, its commits, whether merged, waiting, held or barred. From a van, other crews' that it carries.
    pub commits: u64,
    /// From a depot that ends a round of bundles: the commits that it has gained since it began the round.
    pub newer_commits: u64,
    /// From a depot that ends a round of bundles: changes to members and policies, and acceptances of held work.
    pub decisions: u64,
    /// From a depot that ends a round of bundles: the mainlines that its devices were last given, and may have edited.
    pub device_mainlines: u64,
    /// From a depot: purges and policies of a key that is out, which its operator has yet to repeat or dismiss.
    pub doubted_words: u64,
    /// From a depot: whether it is still served, and so may take more work after the answer.
    pub is_served: bool,
    /// Whether a program kept saving until the wait or the sync ended.
    pub has_newer_saves: bool,
    /// Whether the depot that was asked has damage that it could not mend, and so cannot say what it holds.
    pub is_depot_damaged: bool,
    /// From a depot, the attachments that it keeps. From a van, those that it attached or carries.
    pub attachments: AttachmentCount,
    /// From a depot: its purges.
    pub purges: u64,
    /// Work on local branches and tags, which is never sent.
    pub local_work: Vec<LocalWork>,
    /// Why attachments were not taken, if that is known.
    pub obstacle: Option<String>,
}

/// A local branch or tag with edits that have not been merged into the default branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalWork {
    /// The branch or tag.
    pub name: String,
    /// Those edits, less any that an earlier entry counts.
    pub edits: u64,
}

/// Some attachments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentCount {
    /// How many.
    pub count: u64,
    /// Their size in all.
    pub bytes: u64,
}

impl AttachmentCount {
    #[doc(hidden)]
    pub fn add(&mut self, bytes: u64) {
        (self.count, self.bytes) = (self.count + 1, self.bytes + bytes);
    }

    #[doc(hidden)]
    pub fn take(&mut self, bytes: u64) {
        (self.count, self.bytes) = (self.count.saturating_sub(1), self.bytes.saturating_sub(bytes));
    }

    /// Every file takes at least a block, so a limit on bytes also bounds the number of tiny ones.
    #[doc(hidden)]
    pub fn room_in_cache(self) -> u64 {
        self.bytes.max(self.count.saturating_mul(4096))
    }
}

impl Unconfirmed {
    /// Leaves out local branches and tags, and newer work, for a replica that will not be wiped.
    pub fn except_local(self) -> Unconfirmed {
        Unconfirmed {
            local_work: Vec::new(),
            newer_commits: 0,
            decisions: 0,
            device_mainlines: 0,
            doubted_words: 0,
            is_served: false,
            has_newer_saves: false,
            is_depot_damaged: false,
            ..self
        }
    }

    /// Whether there is nothing.
    pub fn is_empty(&self) -> bool {
        self.parts().is_empty()
    }

    /// Fails with [`Error::Unconfirmed`] unless there is nothing.
    pub fn require_none(self) -> Result<()> {
        if self.is_empty() { Ok(()) } else { Err(Error::Unconfirmed(self.into())) }
    }

    /// Each kind that there is any of, in words.
    pub fn parts(&self) -> Vec<String> {
        let Unconfirmed {
            commits,
            newer_commits,
            decisions,
            device_mainlines,
            doubted_words,
            is_served,
            has_newer_saves,
            is_depot_damaged,
            attachments,
            purges,
            local_work,
            obstacle: _,
        } = self;
        let some = |count, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
        let counts =
            [(commits + newer_commits, "commit"), (attachments.count, "attachment"), (*purges, "purge")];
        let local = local_work.iter().map(|it| format!("{} on {}", some(it.edits, "edit"), it.name));
        let local =
            local.chain(has_newer_saves.then(|| "the latest work of a program that keeps saving".into()));
        let decided = (*decisions > 0)
            .then(|| format!("{} on members, policy or held work", some(*decisions, "decision")));
        let given = (*device_mainlines > 0).then(|| {
            format!("{} that devices were given (make another round)", some(*device_mainlines, "mainline"))
        });
        let counted = counts.into_iter().filter(|it| it.0 > 0).map(|(count, noun)| some(count, noun));
        let doubted = (*doubted_words > 0)
            .then(|| "the purges or policies that `larch status` asks you to repeat or dismiss".into());
        let served = is_served.then(|| "any work that comes later, since this depot is still served".into());
        let damaged = is_depot_damaged.then(|| "whatever the damage on its disk has taken".into());
        counted.chain(decided).chain(given).chain(doubted).chain(local).chain(served).chain(damaged).collect()
    }
}

impl fmt::Display for Unconfirmed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "keep this disk, since the depot that was asked lacks {}",
            self.parts().iter().format(", ")
        )?;
        if let Some(obstacle) = self.obstacle.as_ref().filter(|_| self.attachments.count > 0) {
            write!(out, "; {obstacle}")?;
        }
        if self.is_served {
            write!(out, ". To retire this depot, stop serving it and try again")?;
        }
        if self.is_depot_damaged {
            write!(out, ". Mend that depot until `larch verify` passes there, and try again")?;
        }
        if !self.local_work.is_empty() {
            write!(out, ". A local branch or tag is never sent, so merge it or delete it")?;
        }
        Ok(())
    }
}
