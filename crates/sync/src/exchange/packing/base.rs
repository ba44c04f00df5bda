//! What a commit's change is patched against: the nearest version that both ends hold.

pub use larch_core::replica::steps::uploads::Base;
use larch_core::replica::{before_losses, retained};
use larch_history::{Change, HeldCommit, Mainline, MainlineId, Retained, Update, Version};
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_tree::Tree;

use super::replaced::replaced;
use crate::exchange::Exchange;
use crate::exchange::after_losses::{is_same, patch_bytes};
use crate::{Result, tables};

/// Whether the change, whole, is no longer than a question about bases and its answer.
pub fn is_tiny(session: &Session, held: &HeldCommit) -> bool {
    let mut room = Some(8 * size_of::<MainlineId>());
    let mut fits = |update: Result<Update>| {
        // A heavy one is not encoded to find that out, which would double the memory that it takes.
        let light = update.ok().filter(|update| update.weight() < 8 << 10);
        room = room.zip(light).and_then(|(room, update)| room.checked_sub(encode(&update).len()));
        room.is_some()
    };
    !held.commit.bulk && held.change.updates(session).all(&mut fits)
}

/// Whether the commit is a crew's day of ordinary records. A patch to a large value may be a tiny part of it.
pub fn is_worth_decoding_for_others(session: &Session, held: &HeldCommit) -> bool {
    const EDITS: std::ops::RangeInclusive<u64> = 256..=100_000;
    const MEAN_WEIGHT: usize = 4 << 10;
    let edits = held.commit.summary.edits;
    let less = |room: usize, update: Result<Update>| room.checked_sub(update.ok()?.weight());
    !held.commit.bulk
        && EDITS.contains(&edits)
        && held.change.updates(session).try_fold(edits as usize * MEAN_WEIGHT, less).is_some()
}

/// The mainline whose values the commit brings back, as a revert or a restore does. It is one from before a large loss,
/// or the commit's own if the loss may be in its parents.
pub fn restored_from(session: &Session, held: &HeldCommit) -> Result<Option<MainlineId>> {
    let mut sources = before_losses(session)?;
    if !held.commit.parents.is_empty() {
        sources.extend(retained(session, held.commit.mainline)?);
    }
    Ok(best_source(session, held, sources, |it| it.version.contents)?.map(|it| it.id()))
}

/// The source whose `contents` have most of the commit's new values, if picking them from there pays.
pub(super) fn best_source<T>(
    session: &Session,
    held: &HeldCommit,
    sources: Vec<T>,
    contents: impl Fn(&T) -> Tree,
) -> Result<Option<T>> {
    const SAMPLES: u64 = 64;
    /// Picking old and new values apart names each key twice, which pays once this share of them comes back.
    const LEAST_SHARE: usize = 8;
    let Change { before, after } = held.change;
    if sources.is_empty() {
        return Ok(None);
    }
    let stride = after.contents.len().div_ceil(SAMPLES).max(1) as usize;
    let ranks = Vec::from_iter((0..after.contents.len()).step_by(stride));
    let (keys, new): (Vec<_>, Vec<_>) = after.contents.select_entries(session, &ranks)?.into_iter().unzip();
    let old = before.contents.get_many_unloaded(session, &keys)?;
    let changed = Vec::from_iter((0..keys.len()).filter(|&at| !is_same(&old[at], &new[at])));
    let mut best = (changed.len() / LEAST_SHARE, None);
    for source in sources {
        let kept = contents(&source).get_many_unloaded(session, &keys)?;
        let restored = changed.iter().filter(|&&at| is_same(&kept[at], &new[at])).count();
        // The values that do not come back may be much further from the source's than from those that they replace.
        if restored > best.0 && patch_bytes(&kept, &new)? < patch_bytes(&old, &new)? {
            best = (restored, Some(source));
        }
    }
    Ok(best.1)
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
        if let Some(new) = restored_from(session, held)?.filter(|id| theirs.contains(id)) {
            let made_on = retained(session, held.commit.mainline)?.filter(|it| theirs.contains(&it.id()));
            return Ok(Base::Restoring { old: made_on.map(|it| it.id()), new });
        }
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
        if held.change.before.is_empty() || is_tiny(session, held) {
            return Ok(Base::Nothing);
        }
        // A bulk commit's trees are always served.
        if held.commit.bulk {
            return Ok(Base::Replaced(held.change.before.roots()));
        }
        // With a full or a damaged disk, the commit can still leave whole.
        let lent = replaced(session, held).and_then(|version| self.lend(session, version).map(|()| version));
        Ok(lent.map_or(Base::Nothing, |version| Base::Replaced(version.roots())))
    }

    /// Lets peers compare trees with `version` for a while.
    fn lend(&self, session: &Session, version: Version) -> Result<()> {
        let (mainline, mut batch) = (Mainline { version, ..Mainline::default() }, Batch::default());
        larch_core::replica::steps::lend(
            &mut batch,
            &mainline.id(),
            &Retained { arrived: self.replica.now(), mainline, ..Retained::default() },
        );
        Ok(session.commit(batch)?)
    }
}
