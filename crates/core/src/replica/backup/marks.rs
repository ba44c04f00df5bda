//! Proof that a replica has gone on from the moment of a backup.
//!
//! A replica that lacks something of its backup's has either deleted it, or been rolled back to before it was made.
//! So each run gives its backup a mark, which the replica stores after that moment. A rollback takes the mark away too.
//! Old marks stay, since a copy of an earlier backup may still have one.

use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use crate::replica::current;
use crate::replica::rescue::unless_damaged;
use crate::tables::{BACKED_UP_AT, BACKED_UP_HEIGHT, BACKUP_MARK, BRANCHES, MARKS_OF_BACKUPS};
use crate::{Replica, Result};

#[derive(Clone, Copy, PartialEq)]
pub struct Mark(Hash);

impl Mark {
    /// A backup has none if Larch 0.3.0 or earlier made it, or if its replica could not be written to.
    pub fn of(backup: &Session) -> Result<Option<Mark>> {
        Ok(BACKUP_MARK.get(backup, &())?.map(Mark))
    }

    pub fn is_known_in(self, replica: &Session) -> Result<bool> {
        MARKS_OF_BACKUPS.has(replica, &self.0)
    }

    /// Stores a mark for `moment`, and adds it to the `changes` that make a backup of that, with the time when it `began`.
    pub fn leave(replica: &Replica, moment: &Session, began: u64, changes: &mut Batch) -> Result<()> {
        // A copy that nothing has written to has seen no more than when it was made.
        let seen_until = match replica.is_fresh_copy(moment)? {
            true => BACKED_UP_AT.get(moment, &())?.unwrap_or(0),
            false => began,
        };
        BACKED_UP_AT.set(changes, &(), &seen_until);
        let tips = BRANCHES.get(moment, &replica.default_branch().into())?.unwrap_or_default().tips;
        let height = unless_damaged(current(moment)?.mainline.ledger.next_height(moment, &tips))?;
        height.inspect(|height| BACKED_UP_HEIGHT.set(changes, &(), height));
        let mark =
            digest("larch backup", &(moment.sequence(), replica.now(), current(moment)?.mainline.id()));
        match replica.may_tidy() && try_to_commit(replica, |batch| MARKS_OF_BACKUPS.set(batch, &mark, &())) {
            true => BACKUP_MARK.set(changes, &(), &mark),
            false => BACKUP_MARK.remove(changes, &()),
        }
        Ok(())
    }
}

/// Has a depot remember how far its finished `backup` goes. New vans keep copies of its later commits.
pub fn note_height(depot: &Replica, backup: &Session) -> Result<()> {
    let height = BACKED_UP_HEIGHT.get(backup, &())?;
    if let Some(height) = height.filter(|_| depot.is_depot() && depot.may_tidy())
        && BACKED_UP_HEIGHT.get(&depot.session()?, &())? != Some(height)
    {
        try_to_commit(depot, |batch| BACKED_UP_HEIGHT.set(batch, &(), &height));
    }
    Ok(())
}

fn try_to_commit(replica: &Replica, change: impl Fn(&mut Batch)) -> bool {
    let commit = || {
        let mut batch = Batch::default();
        change(&mut batch);
        Ok(replica.session()?.commit(batch)?)
    };
    replica.despite_full_disk(commit).is_ok()
}
