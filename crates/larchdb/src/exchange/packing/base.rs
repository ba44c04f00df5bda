//! What a commit's change is patched against: the nearest version that both ends hold.

use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::encoding::{digest, encode};
use crate::exchange::Exchange;
use crate::history::{Commit, CommitId, HeldCommit, Mainline, MainlineId, Retained, Update, Version, tables};
use crate::replica::retained;
use crate::tables::LENT;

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
}

impl Base {
    /// `None` if it is a mainline that is not here.
    pub fn mainline(self, session: &Session, commit: &Commit) -> Result<Option<Mainline>> {
        match self {
            Base::MadeOn => retained(session, commit.mainline),
            Base::Other(id) => retained(session, id),
            Base::Replaced(_) | Base::Nothing => Ok(Some(Mainline::default())),
        }
    }

    /// The name under which the commit's parcel for this base is recorded.
    pub fn record_of(self, id: CommitId) -> CommitId {
        if self == Base::MadeOn { id } else { CommitId { hash: digest("larch packing", &(id, self)), ..id } }
    }
}

/// Whether the change, whole, is no longer than a question about bases and its answer.
pub fn is_tiny(session: &Session, held: &HeldCommit) -> bool {
    let mut room = Some(8 * size_of::<MainlineId>());
    let mut fits = |update: Result<Update>| {
        room = room.zip(update.ok()).and_then(|(room, update)| room.checked_sub(encode(&update).len()));
        room.is_some()
    };
    !held.commit.bulk && held.change.updates(session).all(&mut fits)
}

impl Exchange {
    /// The best base for a peer that holds the mainlines `theirs`.
    pub fn choose_base(&self, session: &Session, held: &HeldCommit, theirs: &[MainlineId]) -> Result<Base> {
        let mut shared = Vec::new();
        for id in theirs {
            let found = tables::RETAINED.get(session, id)?.map(|it| it.mainline);
            shared.extend(found.filter(|it| !it.version.is_empty()));
        }
        let nearest = shared.into_iter().min_by_key(|it| it.ledger.len().abs_diff(held.ledger.len()));
        // Everybody holds the empty mainline, but it saves no bytes.
        let is_empty = held.commit.mainline == Mainline::default().id();
        if theirs.contains(&held.commit.mainline)
            && !(is_empty && nearest.is_some())
            && (retained(session, held.commit.mainline)?.is_some()
                || self.packed(session, held.id, Base::MadeOn)?.is_some())
        {
            return Ok(Base::MadeOn);
        }
        if let Some(nearest) = nearest {
            return Ok(Base::Other(nearest.id()));
        }
        let before = held.change.before;
        let is_worthwhile = !before.is_empty() && !is_tiny(session, held);
        // A bulk commit's trees are always served. With a full disk, any other can still leave whole.
        let is_served = || held.commit.bulk || self.lend(session, before).is_ok();
        Ok(if is_worthwhile && is_served() { Base::Replaced(before.roots()) } else { Base::Nothing })
    }

    /// Lets peers compare trees with `version` for a while.
    fn lend(&self, session: &Session, version: Version) -> Result<()> {
        let (mainline, mut batch) = (Mainline { version, ..Mainline::default() }, Batch::default());
        LENT.set(
            &mut batch,
            &mainline.id(),
            &Retained { arrived: self.replica.now(), mainline, ..Retained::default() },
        );
        Ok(session.commit(batch)?)
    }
}
