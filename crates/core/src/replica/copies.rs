//! Noticing that this replica is a copy, whose original may have gone on without it.
//!
//! A copy in a new place knows at once. Its original may have taken back any of its unsealed saves and unsent merges,
//! and may never be heard from again. So it seals the saves as joins and names the merged commits as doubted: they
//! replace nothing, and at worst they show as conflicts.
//!
//! A disk image has its original's place, and learns only from a commit that it did not make. Its work needs no care
//! here, since depots compare the two by [rule 4](larch_history::Stint).

use std::sync::atomic::Ordering::{Acquire, Release};

use larch_history::{BranchHead, CommitId, Word};
use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::rescue::unless_damaged;
use super::stints::{OpenStint, UntoldWords};
use super::{HeadEdit, Replica, current, held, undo};
use crate::tables::{DOUBTED, LIFE, REPLACED, plain_record};
use crate::{Error, Result, tables};

crate::tables::own_tables!();

plain_record!(Life);

/// A life starts with `init` or `clone`, and again whenever the replica finds that it is a copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Life {
    /// Its commits carry this. So one that it did not make exposes a disk image, which has the same place.
    id: u32,
    /// `None` in a backup.
    place: Option<Place>,
}

/// The inode and birth time of the directory, and of one inside it in case only the contents are replaced.
pub(super) type Place = [(u64, Option<(i64, u32)>); 2];

pub fn life(session: &Session) -> Result<u32> {
    Ok(LIFE.get(session, &())?.map_or(0, |life| life.id))
}

/// What makes a replica that has gone back in time like a restored backup.
pub(super) fn becoming_a_copy() -> Batch {
    let mut batch = Batch::default();
    // No directory is in that place. Having none would make it a backup, whose original may have gone on.
    LIFE.set(&mut batch, &(), &Life { id: 0, place: Some(Place::default()) });
    batch
}

/// Has `branch` seal what it was doing, before it is next written.
pub(super) fn doubt_branch(batch: &mut Batch, branch: &String) {
    DOUBTED.set(batch, branch, &());
}

/// What makes a copy of the records in `session` a backup.
pub(super) fn becoming_a_backup(session: &Session) -> Result<Batch> {
    let mut batch = Batch::default();
    LIFE.set(&mut batch, &(), &Life { id: life(session)?, place: None });
    Ok(batch)
}

/// Whether this is a backup that nothing has written to.
pub(super) fn is_backup(session: &Session) -> Result<bool> {
    Ok(LIFE.get(session, &())?.is_some_and(|life| life.place.is_none()))
}

/// Whether this is a backup or any other copy that nothing has written to. A replica that was only salvaged is none.
pub(super) fn is_fresh_restore(session: &Session) -> Result<bool> {
    let own = [Some(place(session)?), Some(Place::default())];
    Ok(LIFE.get(session, &())?.is_some_and(|life| !own.contains(&life.place)))
}

fn place(session: &Session) -> Result<Place> {
    Ok(session.directory_ids()?.map(|it| (it.inode, it.born)))
}

/// Whether nothing has written to the `backup`, and it was made in the life that its `original` has now.
pub(super) fn is_backup_of_life(backup: &Session, original: &Session) -> Result<bool> {
    let now = life(original)?;
    Ok(LIFE.get(backup, &())?.is_some_and(|then| then.place.is_none() && then.id == now))
}

impl Replica {
    /// Starts the first life. It differs from that of any earlier replica with this name.
    pub(super) fn begin_life(&self, batch: &mut Batch) -> Result<()> {
        let id = life_id(digest("larch life", &self.key()).0);
        LIFE.set(batch, &(), &Life { id, place: Some(self.place()?) });
        Ok(())
    }

    /// Larch 0.1 did not record where a replica is. From now on a copy of it can tell, even if nothing is ever saved.
    pub(super) fn note_place_after_upgrade(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if self.store().is_read_only() || unless_damaged(LIFE.has(&session, &()))? != Some(false) {
            return Ok(());
        }
        match unless_damaged(self.despite_full_disk(|| self.upgrade_members())) {
            Err(error) if error.is_full_disk() => return Ok(()),
            upgraded => upgraded?,
        };
        LIFE.expect_unchanged(&mut batch, &session, &())?;
        LIFE.set(&mut batch, &(), &Life { id: 0, place: Some(self.place()?) });
        match session.commit(batch) {
            // A full disk must still open, and the next opening tries again.
            Err(larch_store::Error::Changed { .. } | larch_store::Error::Full) => Ok(()),
            noted => Ok(noted?),
        }
    }

    pub(super) fn place(&self) -> Result<Place> {
        self.store().check_in_place()?;
        place(&self.session()?)
    }

    /// Whether this is a copy that nothing has written to yet.
    pub(super) fn is_fresh_copy(&self, session: &Session) -> Result<bool> {
        let place = Some(self.place()?);
        Ok(LIFE.get(session, &())?.is_some_and(|life| life.place != place))
    }

    /// Refuses a read that would have to write to a backup, since no update would then take that.
    #[doc(hidden)]
    pub fn require_no_backup(&self, refusal: impl FnOnce() -> Error) -> Result<()> {
        if self.is_backup()? { Err(refusal()) } else { Ok(()) }
    }

    /// Whether this is a backup that nothing has written to.
    #[doc(hidden)]
    pub fn is_backup(&self) -> Result<bool> {
        is_backup(&self.session()?)
    }

    /// [`notice_copy`](Replica::notice_copy), once for each opening, if a quick look gives cause. Only writers call
    /// it, so reading a copy changes nothing in it.
    #[doc(hidden)]
    pub fn notice_copy_once(&self) -> Result<()> {
        if self.0.has_looked_for_copy.load(Acquire) {
            return Ok(());
        }
        if LIFE.get(&self.session()?, &())?.and_then(|life| life.place) != Some(self.place()?) {
            self.notice_copy()?;
        }
        self.0.has_looked_for_copy.store(true, Release);
        Ok(())
    }

    /// Starts a new life if this replica is in another place than before, or has received a commit of this
    /// life that it did not make.
    #[doc(hidden)]
    pub fn notice_copy(&self) -> Result<()> {
        self.upgrade_if_due()?;
        loop {
            match self.despite_full_disk(|| self.try_to_notice_copy()) {
                // Another thread or process has noticed it first.
                Err(Error::Store(larch_store::Error::Changed { .. })) => {}
                looked => return looked,
            }
        }
    }

    fn try_to_notice_copy(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        // An unfinished clone has no work of its own.
        let Some(home) = tables::BRANCHES.get(&session, &self.default_branch().into())? else {
            return Ok(());
        };
        let (place, stored) = (Some(self.place()?), LIFE.get(&session, &())?);
        let mut life = stored.clone().unwrap_or(Life { id: 0, place });
        // A replica in a new place must know that it is a copy, even if its ledger is damaged.
        let has_moved = life.place != place;
        let made_at = if has_moved {
            None
        } else {
            self.commits_elsewhere(&session, &home, life.id)?.into_iter().map(|(_, time)| time).max()
        };
        if has_moved || made_at.is_some() {
            tracing::warn!(
                "this replica is a copy; any saves that it had not committed may become conflicts"
            );
            // Its attachments may be on a volume that did not go back with it.
            self.attachments().tidy_if_able();
            self.doubt_unsealed_work(&session, &mut batch, has_moved)?;
            life = Life { id: life_id((self.environment().random)()), place };
            match made_at {
                Some(made_at) => self.notice_lost_commit(&session, &mut batch, made_at)?,
                None => self.distrust_restored_state(&session, &mut batch)?,
            }
        } else if stored.is_some() || self.duties().judges_members {
            // A depot of Larch 0.1 has no life until its members have been upgraded.
            return Ok(());
        }
        LIFE.expect_unchanged(&mut batch, &session, &())?;
        LIFE.set(&mut batch, &(), &life);
        session.commit(batch)?;
        if has_moved { self.heed_word_of_damage() } else { Ok(()) }
    }

    /// Has each branch seal what it was doing, before it is next written. Unless the replica `has_moved`, that is only
    /// for an earlier release's saves, which their original may have taken back with no trace.
    fn doubt_unsealed_work(&self, session: &Session, batch: &mut Batch, has_moved: bool) -> Result<()> {
        for item in tables::BRANCHES.all(session) {
            let (branch, head) = item?;
            let stint = OpenStint { session, author: self.name(), branch: &branch, head: &head };
            let unsent = if has_moved { undo::unsent_commits(session, &branch)? } else { Vec::new() };
            if !unsent.is_empty() || has_moved && stint.read()?.is_some() || stint.is_inherited()? {
                doubt_branch(batch, &branch);
            }
            unsent.into_iter().for_each(|id| UntoldWords::note(batch, id, Word::Doubted));
            // The original may have sent what the branch merged.
            undo::bar_merges(batch, session, &branch)?;
        }
        Ok(())
    }

    /// The commits of this life that are bound for mainline or new in it, and yet never were on the default branch. Each
    /// comes with its time.
    pub(super) fn commits_elsewhere(
        &self,
        session: &Session,
        home: &BranchHead,
        life: u32,
    ) -> Result<Vec<(CommitId, u64)>> {
        let mut found = Vec::new();
        let (pending, ledger) = (home.pending(session, &[])?, current(session)?.mainline.ledger);
        let merged = home.mainline.ledger.difference(session, ledger)?.gained;
        for id in merged.into_iter().chain(tables::INBOX.keys(session)?) {
            // A rescue may have taken it off the branch.
            if pending.contains(&id)
                || home.mainline.ledger.lists(session, id)?
                || REPLACED.has(session, &id)?
            {
                continue;
            }
            let summary = match ledger.summary(session, id)? {
                Some(summary) => summary,
                None => held(session, id)?.commit.summary,
            };
            if summary.author == self.name()
                && summary.life == life
                && !(life == 0 && self.is_by_namesake(session, id)?)
            {
                found.push((id, summary.time));
            }
        }
        Ok(found)
    }
}

impl HeadEdit<'_> {
    /// Whether the branch's saves must be [sealed as joins](HeadEdit::seal_doubted) before anything else is done.
    pub(super) fn is_doubted(&self) -> Result<bool> {
        DOUBTED.has(&self.session, &self.name)
    }

    pub(super) fn seal_doubted(&mut self) -> Result<()> {
        DOUBTED.remove(&mut self.batch, &self.name);
        if self.head.has_saves() {
            self.seal_as_joins("Saves that were found on a copy of the replica")?;
        } else if self.has_untold_words()? {
            self.commit("A merge that was found on a copy of the replica", Vec::new())?;
        } else {
            return self.seal_all().map(drop);
        }
        undo::forget(self)
    }
}

fn life_id(random: [u8; 32]) -> u32 {
    u32::from_le_bytes(random.first_chunk().copied().unwrap_or_default())
}
