//! Which base each commit that is being sent is patched against.

use larch_history::{Commit, CommitId, Mainline, MainlineId};
use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::replica::retained;
use crate::tables::{UPLOADS, plain_record};

plain_record!(Upload);

/// The base that a peer was last given for a commit, where that was a matter of choice.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    pub id: CommitId,
    pub base: Base,
    pub begun: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Base {
    /// The mainline that the commit was made on.
    MadeOn,
    Other(MainlineId),
    /// The values that the change replaced, which have these roots. The receiver takes them from its own
    /// mainline, and gets the few that differ there by comparing trees.
    Replaced([Hash; 3]),
    /// Values travel whole.
    Nothing,
    /// The commit brings back values that mainline `new` had before a large loss. Its old values are picked from `old`,
    /// or else patched against the new.
    Restoring {
        old: Option<MainlineId>,
        new: MainlineId,
    },
    /// Values travel whole, in the fast codec. The receiver reads nothing of its own, and runs no model.
    Decoded,
}

impl Base {
    /// `None` if it is a mainline that is not here.
    pub fn mainline(self, session: &Session, commit: &Commit) -> Result<Option<Mainline>> {
        match self {
            Base::MadeOn => retained(session, commit.mainline),
            Base::Other(id) => retained(session, id),
            Base::Restoring { old: Some(old), .. } if retained(session, old)?.is_none() => Ok(None),
            Base::Restoring { new, .. } => retained(session, new),
            Base::Replaced(_) | Base::Nothing | Base::Decoded => Ok(Some(Mainline::default())),
        }
    }

    /// The name under which the commit's parcel for this base is recorded.
    pub fn record_of(self, id: CommitId) -> CommitId {
        if self == Base::MadeOn { id } else { CommitId { hash: digest("larch packing", &(id, self)), ..id } }
    }
}

impl Upload {
    /// The base that `peer` was last given for that commit.
    pub fn earlier_base(session: &Session, id: CommitId, peer: &str) -> Result<Option<Base>> {
        Ok(UPLOADS.get(session, &name(id, peer))?.map(|upload| upload.base))
    }

    pub fn store(&self, batch: &mut Batch, peer: &str) {
        UPLOADS.set(batch, &name(self.id, peer), self);
    }
}

fn name(id: CommitId, peer: &str) -> Hash {
    digest("larch upload", &(id, peer))
}
