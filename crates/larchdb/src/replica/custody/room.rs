//! Giving up copies when the disk needs their room.

use std::collections::{BTreeMap, BTreeSet};

use larch_store::{Batch, Session, Usage};
use larch_tree::Tree;

use super::dropping::Reason;
use crate::history::{CommitId, tables};
use crate::limits::limits;
use crate::replica::{Replica, commit_if_any, current};
use crate::tables::{TOO_LARGE, UNKEPT};
use crate::{Error, Result};

/// A disk is short of room when less is free than one part in so many of the store.
const FREE_SHARE: u64 = 4;
/// Copies that take less than one part in so many of the store would free too little to help.
const NEGLIGIBLE_SHARE: u64 = 64;
/// With less free than one part in so many of the store, a van takes no copy at all.
const NEARLY_FULL_SHARE: u64 = 16;
const SAMPLES: u64 = 16;

/// The free bytes below which copies give way.
fn least_free(usage: &Usage) -> u64 {
    usage.disk_bytes / FREE_SHARE
}

/// The bytes of copies that even a disk which is short of room keeps.
fn negligible(usage: &Usage) -> u64 {
    limits().negligible_copies.max(usage.disk_bytes / NEGLIGIBLE_SHARE)
}

/// Whether a copy was stopped at its share of the room. A disk that is really full says nothing of the copy's size.
pub fn is_too_large(error: &Error) -> bool {
    matches!(error, Error::Store(larch_store::Error::TooLarge { .. }))
}

impl Replica {
    /// Notes copies that did not fit, each with the room for copies that there was.
    pub(crate) fn note_too_large(&self, copies: &[(CommitId, u64)]) -> Result<()> {
        let mut batch = Batch::default();
        for (id, room) in copies {
            tracing::warn!(?id, room, "a second copy does not fit, and waits for more room");
            TOO_LARGE.set(&mut batch, id, room);
        }
        commit_if_any(&self.session()?, batch)
    }

    /// The bytes that new copies may take: what leaves the disk its usual room, or else what it would keep anyway.
    pub(crate) fn room_for_copies(&self) -> Result<u64> {
        let usage = self.store().usage()?;
        let [usual, least] = [least_free(&usage), usage.disk_bytes / NEARLY_FULL_SHARE]
            .map(|free| usage.free_bytes.saturating_sub(free));
        Ok(usual.max(least.min(negligible(&usage))))
    }

    pub(crate) fn has_room_for_copies(&self) -> Result<bool> {
        let usage = self.store().usage()?;
        Ok(usage.free_bytes >= least_free(&usage))
    }

    /// The copies that a van lacks and has room for. One that is short of room would keep a small one, so it takes that too.
    pub(crate) fn copies_with_room(&self, session: &Session) -> Result<Vec<CommitId>> {
        let mut lacking = UNKEPT.keys(session)?;
        if lacking.is_empty() {
            return Ok(lacking);
        }
        let (usage, room) = (self.store().usage()?, self.room_for_copies()?);
        // One that did not fit is tried again once the room has grown by a quarter.
        let tried: BTreeMap<_, _> = TOO_LARGE.all(session).collect::<Result<_>>()?;
        lacking.retain(|id| tried.get(id).is_none_or(|had| room > had.saturating_add(had / 4)));
        if usage.free_bytes >= least_free(&usage) {
            return Ok(lacking);
        } else if usage.free_bytes < usage.disk_bytes / NEARLY_FULL_SHARE {
            return Ok(Vec::new());
        }
        let (mainline, mut small) = (current(session)?.mainline, Vec::new());
        for id in lacking {
            let edits = mainline.ledger.summary(session, id)?.map_or(0, |it| it.edits);
            small.extend((edits <= mainline.version.contents.len() / NEGLIGIBLE_SHARE).then_some(id));
        }
        Ok(small)
    }

    /// Drops as few copies as will leave the disk its usual room, and `wanted_free` bytes if they can. Call it when
    /// garbage has just been collected, and collect again if it says that it dropped any.
    pub(crate) fn give_up_copies(&self, wanted_free: u64) -> Result<bool> {
        let usage = self.store().usage()?;
        let [usual, wanted] =
            [least_free(&usage), wanted_free].map(|free| free.saturating_sub(usage.free_bytes));
        let is_brief = self.is_only_briefly_short(usual > 0)?;
        if usual.max(wanted) == 0 {
            return Ok(false);
        }
        let mut droppable = self.drop_commits(&BTreeSet::new())?;
        // What two depots have is not worth an hour in which the crew cannot save.
        droppable.retain(|(_, reason)| !is_brief || *reason == Reason::ThirdCopy);
        let (session, mut copies) = (self.session()?, Vec::new());
        for (id, reason) in droppable {
            let Some(mut held) = tables::COMMITS.get(&session, &id)? else { continue };
            let bytes = held.change.trees_mut().map(|tree| bytes_in(&session, *tree)).sum::<Result<_>>()?;
            copies.push(Copy { id, reason, bytes });
        }
        drop(session);
        let is_in_reach = wanted <= copies.iter().map(|it| it.bytes).sum();
        let shortfall = if is_in_reach { usual.max(wanted) } else { usual };
        let chosen = choose(copies, shortfall, negligible(&usage));
        if !chosen.is_empty() {
            self.drop_commits(&chosen)?;
        }
        Ok(!chosen.is_empty())
    }
}

struct Copy {
    id: CommitId,
    reason: Reason,
    bytes: u64,
}

/// What nobody relies on goes first. Then large commits go, since one of them spares many days' work, and then the
/// oldest, which are the likeliest to be in a backup.
fn choose(mut copies: Vec<Copy>, shortfall: u64, negligible: u64) -> BTreeSet<CommitId> {
    let is_relied_on = |it: &Copy| matches!(it.reason, Reason::SecondCopy | Reason::Barred);
    copies.sort_by_key(|it| (is_relied_on(it), it.bytes <= negligible, it.reason == Reason::Barred, it.id));
    let (all, mut freed) = (copies.iter().map(|it| it.bytes).sum::<u64>(), 0);
    let is_needed = |it: &Copy| {
        let helps = freed < shortfall && all - freed > negligible;
        freed += it.bytes;
        helps
    };
    copies.into_iter().take_while(is_needed).map(|it| it.id).collect()
}

/// About what the tree's keys and values take. A sample is read, and no large value is loaded.
fn bytes_in(session: &Session, tree: Tree) -> Result<u64> {
    let ranks = Vec::from_iter((0..tree.len()).step_by(tree.len().div_ceil(SAMPLES).max(1) as usize));
    let sampled: usize =
        tree.select_entries(session, &ranks)?.iter().map(|(key, value)| key.len() + value.len()).sum();
    Ok((sampled as u64).saturating_mul(tree.len()) / ranks.len().max(1) as u64)
}

#[test]
fn no_more_is_given_up_than_the_disk_needs_and_a_crews_days_go_last() {
    use Reason::{Barred, SecondCopy, ThirdCopy};
    let held = [(Barred, 8), (SecondCopy, 8), (SecondCopy, 8), (SecondCopy, 500), (ThirdCopy, 5)];
    let given_up = |shortfall| {
        let id = |height| CommitId { height, hash: larch_tree::Hash([0; 32]) };
        let copies = (0..).zip(held).map(|(height, (reason, bytes))| Copy { id: id(height), reason, bytes });
        Vec::from_iter(choose(copies.collect(), shortfall, 10).iter().map(|id| id.height))
    };
    assert_eq!(given_up(5), [4]);
    assert_eq!(given_up(505), [3, 4]);
    assert_eq!(given_up(506), [1, 3, 4]);
    assert_eq!(given_up(u64::MAX), [1, 2, 3, 4]);
}
