//! Noticing that this replica is a copy, whose original may have gone on without it.
//!
//! The original may have changed the keys of the saves that the copy holds, or put them back. Nothing tells which,
//! so the copy seals those saves as joins: they replace nothing, and at worst they show as conflicts.

use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Release};

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::rescue::unless_damaged;
use super::stale_commits::note_sibling;
use super::undo::merges::Unsent;
use super::{HeadEdit, Locked, Replica, commit_if_any, current, held, undo};
use crate::encoding::digest;
use crate::history::{BranchHead, CommitId, Summary, plain_record, tables};
use crate::tables::{DOUBTED, LIFE, NEXT_KEY, REPLACED};
use crate::{Error, Result};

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

/// Asks a peer whether it knows a commit of this life that is at least this high. The asker has made none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyCheck {
    pub life: u32,
    pub height: u32,
}

impl CopyCheck {
    /// For the default branch. The original may have undone its merges, so their commits do not count.
    pub fn of(session: &Session, branch: &str, head: &BranchHead) -> Result<CopyCheck> {
        let head = Unsent::of(session, branch, head)?.head_before;
        Ok(CopyCheck { life: life(session)?, height: head.mainline.ledger.next_height(session, &head.tips)? })
    }

    /// With a damaged ledger it asks what no commit can answer. Nothing can be sealed until that is mended.
    pub fn despite_damage(session: &Session, branch: &str, head: &BranchHead) -> Result<CopyCheck> {
        let unanswerable = CopyCheck { life: life(session)?, height: u32::MAX };
        Ok(unless_damaged(CopyCheck::of(session, branch, head))?.unwrap_or(unanswerable))
    }

    /// A commit that shows `author` to be a copy. It may be any since the asker's, however long ago that was.
    pub fn answer(self, session: &Session, author: &str) -> Result<Option<CommitId>> {
        let inbox = tables::INBOX.keys(session)?.into_iter().rev().take_while(|id| id.height >= self.height);
        let inbox = inbox.map(|id| Ok((id, held(session, id)?.commit.summary)));
        let merged = current(session)?.mainline.ledger.commits(session, &[]).rev();
        for item in inbox.chain(merged) {
            let (id, summary) = item?;
            if id.height < self.height {
                break;
            }
            if summary.author == author && summary.life == self.life {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

pub fn life(session: &Session) -> Result<u32> {
    Ok(LIFE.get(session, &())?.map_or(0, |life| life.id))
}

/// Whether `backup` made this replica, and it has not been used since.
pub(super) fn is_unused_backup(session: &Session) -> Result<bool> {
    Ok(LIFE.get(session, &())?.is_some_and(|life| life.place.is_none()))
}

/// Whether the saves of two commits of one height began together, so that one of them is a disk image's.
pub fn have_same_start(one: &Summary, other: &Summary) -> bool {
    (&one.author, one.life, &one.branch, one.first_saved())
        == (&other.author, other.life, &other.branch, other.first_saved())
}

/// Dates the first save back, if a local branch has been made again within a second. Its commit would otherwise
/// [pass for a disk image's](have_same_start).
pub(super) fn set_start_apart(session: &Session, height: u32, made: &mut Summary) -> Result<()> {
    let others: Vec<_> =
        tables::COMMITS.starting_with(session, &height.to_be_bytes()).collect::<Result<_>>()?;
    while made.span < made.time && others.iter().any(|(_, it)| have_same_start(&it.commit.summary, made)) {
        made.span += 1;
    }
    Ok(())
}

/// What makes a replica that has gone back in time like a restored backup.
pub(super) fn becoming_a_copy() -> Batch {
    let mut batch = Batch::default();
    // No directory is in that place. Having none would make it a backup, whose original may have gone on.
    LIFE.set(&mut batch, &(), &Life { id: 0, place: Some(Place::default()) });
    batch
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
        LIFE.expect_unchanged(&mut batch, &session, &())?;
        LIFE.set(&mut batch, &(), &Life { id: 0, place: Some(self.place()?) });
        match session.commit(batch) {
            // A full disk must still open, and the first write tries again.
            Err(larch_store::Error::Changed { .. } | larch_store::Error::Full) => Ok(()),
            noted => Ok(noted?),
        }
    }

    pub(super) fn place(&self) -> Result<Place> {
        self.store().check_in_place()?;
        let id = |path: &Path| {
            let found = self.environment().disk.identity(path).map_err(larch_store::Error::from)?;
            Ok::<_, Error>((found.inode, found.born))
        };
        Ok([id(self.dir())?, id(&self.dir().join("segments"))?])
    }

    /// Whether this is a copy that nothing has written to yet.
    pub(super) fn is_fresh_copy(&self, session: &Session) -> Result<bool> {
        let place = Some(self.place()?);
        Ok(LIFE.get(session, &())?.is_some_and(|life| life.place != place))
    }

    /// [`notice_copy`](Replica::notice_copy), once for each opening, if a quick look gives cause. Only writers call
    /// it, so reading a copy changes nothing in it.
    pub(crate) fn notice_copy_once(&self) -> Result<()> {
        if self.0.has_looked_for_copy.load(Acquire) {
            return Ok(());
        }
        let session = self.session()?;
        let branch = self.default_branch();
        let home = tables::BRANCHES.get(&session, &branch.into())?.filter(BranchHead::has_saves);
        let twin = || {
            home.map(|home| CopyCheck::of(&session, branch, &home)?.answer(&session, self.name())).transpose()
        };
        if LIFE.get(&session, &())?.and_then(|life| life.place) != Some(self.place()?)
            || twin()?.flatten().is_some()
        {
            self.notice_copy()?;
        }
        self.0.has_looked_for_copy.store(true, Release);
        Ok(())
    }

    /// Starts a new life if this replica is in another place than before, or has received a commit of this
    /// life that it did not make.
    pub(crate) fn notice_copy(&self) -> Result<()> {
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
        let strangers = (life.place == place).then(|| self.commits_made_elsewhere(&session, &home, life.id));
        let strangers = strangers.transpose()?.unwrap_or_default();
        if life.place != place || !strangers.is_empty() {
            tracing::warn!(
                "this replica is a copy; any saves that it had not committed may become conflicts"
            );
            // The default branch has sealed since the two parted, if it has passed all that the other made on it.
            let height = CopyCheck::despite_damage(&session, self.default_branch(), &home)?.height;
            let is_passed =
                |(id, made): &(CommitId, Summary)| id.height < height && made.branch == self.default_branch();
            let spares_home = life.place == place && strangers.iter().all(is_passed);
            if !spares_home {
                self.doubt_merges(&session, &mut batch, &home)?;
            }
            doubt_saves(&session, &mut batch, spares_home.then_some(self.default_branch()))?;
            strangers.iter().try_for_each(|stranger| note_sibling(&session, &mut batch, &home, stranger))?;
            life = Life { id: life_id((self.environment().random)()), place };
            self.distrust_restored_state(&session, &mut batch)?;
        } else if stored.is_some() {
            return Ok(());
        }
        LIFE.expect_unchanged(&mut batch, &session, &())?;
        LIFE.set(&mut batch, &(), &life);
        Ok(session.commit(batch)?)
    }

    /// For a disk with no room for the `proof` that a peer has named: doubts the crew's work on its word alone.
    /// The life goes on, so that the proof counts when it does come.
    pub(crate) fn doubt_without(&self, proof: CommitId, _turn: &Locked) -> Result<()> {
        let (session, mut batch, name) =
            (self.session()?, Batch::default(), self.default_branch().to_owned());
        let Some(home) = tables::BRANCHES.get(&session, &name)? else { return Ok(()) };
        if tables::COMMITS.has(&session, &proof)? || REPLACED.has(&session, &proof)? {
            return Ok(());
        }
        self.doubt_merges(&session, &mut batch, &home)?;
        doubt_saves(&session, &mut batch, None)?;
        commit_if_any(&session, batch)
    }

    /// Commits of this life that are bound for mainline or new in it, and yet never were on the default branch.
    fn commits_made_elsewhere(
        &self,
        session: &Session,
        home: &BranchHead,
        life: u32,
    ) -> Result<Vec<(CommitId, Summary)>> {
        let (pending, ledger) = (home.pending(session, &[])?, current(session)?.mainline.ledger);
        let merged = home.mainline.ledger.difference(session, ledger)?.gained;
        let mut found = Vec::new();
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
                found.push((id, summary));
            }
        }
        Ok(found)
    }

    /// Every replica of Larch 0.1 has life 0, so only the key tells its commits from those of one that it replaced.
    /// A key that it or a copy may have held does not tell, and nor does a commit that is not here.
    fn is_by_namesake(&self, session: &Session, id: CommitId) -> Result<bool> {
        let Some(held) = tables::COMMITS.get(session, &id)? else { return Ok(false) };
        let (signer, roster) = (held.commit.certificate.key(), self.roster(session)?);
        let may_be_own = signer == self.key()
            || roster.is_retired(signer)
            || roster.is_revoked(&self.key())
            || NEXT_KEY.has(session, &())?;
        Ok(!may_be_own)
    }

    /// Makes this fresh copy a backup, which is a copy wherever it is put.
    pub(super) fn finish_backup(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        LIFE.set(&mut batch, &(), &Life { id: life(&session)?, place: None });
        crate::tables::UNFINISHED_BACKUP.remove(&mut batch, &());
        Ok(session.commit(batch)?)
    }
}

impl HeadEdit<'_> {
    /// Whether the branch's saves must be [sealed as joins](HeadEdit::seal_doubted) before anything else is done.
    pub(super) fn is_doubted(&self) -> Result<bool> {
        Ok(DOUBTED.has(&self.session, &self.name)?
            || !self.stale_commits()?.is_empty()
            || !self.doubted_merges()?.is_empty())
    }

    pub(super) fn seal_doubted(&mut self) -> Result<()> {
        self.join_doubted_merges()?;
        if DOUBTED.has(&self.session, &self.name)? {
            self.seal_as_joins("Saves that were found on a copy of the replica")?;
            DOUBTED.remove(&mut self.batch, &self.name);
        }
        for id in self.stale_commits()? {
            self.seal("")?;
            self.rejoin(id)?;
        }
        undo::forget(self)
    }
}

/// Has the saves of every branch but the `spared` one sealed as joins, before it is next written.
fn doubt_saves(session: &Session, batch: &mut Batch, spared: Option<&str>) -> Result<()> {
    for item in tables::BRANCHES.all(session) {
        let (name, head) = item?;
        // The original may have sent what they merged.
        undo::bar_merges(batch, session, &name)?;
        if head.has_saves() && spared != Some(&name) {
            DOUBTED.set(batch, &name, &());
        }
    }
    Ok(())
}

fn life_id(random: [u8; 32]) -> u32 {
    u32::from_le_bytes(random.first_chunk().copied().unwrap_or_default())
}
