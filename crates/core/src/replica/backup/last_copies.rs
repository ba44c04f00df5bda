//! Finding what a backup has that its replica has lost, and not deleted. An update would destroy that.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::CommitId;
use larch_records::encoding::encode;
use larch_store::Session;

use super::marks::Mark;
use crate::replica::attachments::{Holding, Place};
use crate::replica::current;
use crate::replica::custody::LostHistory;
use crate::replica::rescue::unless_damaged;
use crate::{Error, Replica, Result, tables};

/// A backup's records have been changed so many times more than its original's.
const CHANGES_TO_A_BACKUP: u64 = 2;

/// What is known of the replica's way from the backup's moment to now.
#[derive(Clone, Copy, PartialEq)]
enum Descent {
    /// It went on from there, and gave up nothing to damage. What it lacks, it has let go on purpose.
    Unbroken,
    /// It has given up some work to damage since.
    Damaged,
    /// The backup has no mark.
    Unknown,
    /// It does not know the backup's mark, as after a rollback.
    Parted,
}

struct Comparison<'a> {
    replica: &'a Replica,
    backup: &'a Replica,
    now: &'a Session,
    then: Session,
    descent: Descent,
}

/// Names the first thing that only the backup has.
type Found = Result<Option<String>>;

impl Replica {
    pub(super) fn require_no_last_copy_in(&self, now: &Session, backup: &Replica) -> Result<()> {
        let then = backup.session()?;
        let descent = Descent::between(&then, now)?;
        let comparison = Comparison { replica: self, backup, now, then, descent };
        let (what, is_damage) = match comparison.set_aside()? {
            Some(what) => (what, true),
            None => match comparison.missing()? {
                Some(what) => (what, matches!(descent, Descent::Damaged | Descent::Unbroken)),
                None => return Ok(()),
            },
        };
        let fate = match is_damage {
            true => "has lost to damage; mend that with `larch verify --repair-from`",
            false => "lacks, as it would if its disk had been rolled back; restore that backup",
        };
        Err(Error::LastCopy { dir: backup.dir().into(), what: format!("{what}, which this replica {fate}") })
    }
}

impl Descent {
    fn between(then: &Session, now: &Session) -> Result<Descent> {
        let is_known = Mark::of(then)?.map(|mark| mark.is_known_in(now)).transpose()?;
        // Only the second shows a loss from before the first was kept.
        let losses = [tables::LOSSES.keys(now)?, tables::EDITS_ASIDE.keys(now)?].concat();
        let earlier = tables::LOSSES.keys(then)?;
        Ok(match is_known {
            Some(false) => Descent::Parted,
            None if then.sequence() > now.sequence() + CHANGES_TO_A_BACKUP => Descent::Parted,
            _ if losses.iter().any(|loss| !earlier.contains(loss)) => Descent::Damaged,
            Some(true) => Descent::Unbroken,
            None => Descent::Unknown,
        })
    }
}

impl Comparison<'_> {
    /// Among what the replica knows that it cannot read.
    fn set_aside(&self) -> Found {
        let (replica, now, then) = (self.replica, self.now, &self.then);
        let LostHistory { commits: mut lost, ledgers: lost_ledgers } = replica.inventory()?.lost_history()?;
        let ledger = current(now)?.mainline.ledger;
        lost.extend(tables::INBOX_ASIDE.keys(now)?);
        for id in tables::COMMITS_ASIDE.keys(now)?.into_iter().filter(|_| replica.duties().keeps_history) {
            lost.extend(ledger.has_merged(now, id)?.then_some(id));
        }
        for id in lost {
            if tables::COMMITS.has(then, &id)? && !tables::COMMITS.has(now, &id)? {
                return Ok(Some(format!("commit {}", id.short())));
            }
        }
        for root in lost_ledgers {
            if tables::LEDGERS.has(then, &root)? || tables::PACKED_LEDGERS.has(then, &root)? {
                return Ok(Some("a ledger of old commits".into()));
            }
        }
        Ok(None)
    }

    fn missing(&self) -> Found {
        for look in [Self::commit, Self::saves, Self::attachment, Self::decision] {
            let found = match self.descent {
                // Rot in the backup must not stop the update that mends it.
                Descent::Unbroken => unless_damaged(look(self))?.flatten(),
                _ => look(self)?,
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    fn commit(&self) -> Found {
        let (replica, now, then) = (self.replica, self.now, &self.then);
        let (ledger, needed) = (current(now)?.mainline.ledger, self.unmerged_work()?);
        let merged_then = current(then)?.mainline.ledger;
        for id in tables::COMMITS.only_in(then, now)? {
            let id = id?;
            let is_lost = if ledger.lists(now, id)? {
                // A van lets go of what has merged.
                replica.duties().keeps_history && ledger.has_merged(now, id)?
            } else if self.descent == Descent::Unbroken {
                // Only its own commits are a replica's to delete.
                tables::INBOX.has(then, &id)? && crate::replica::held(then, id)?.author() != replica.name()
            } else {
                needed.contains(&id) || merged_then.has_merged(then, id)?
            };
            if is_lost {
                return Ok(Some(format!("commit {}", id.short())));
            }
        }
        Ok(None)
    }

    /// The backup's commits that are not in its mainline, and were not deleted.
    fn unmerged_work(&self) -> Result<BTreeSet<CommitId>> {
        let then = &self.then;
        let mut work = BTreeSet::from_iter([tables::INBOX.keys(then)?, tables::BARRED.keys(then)?].concat());
        for item in tables::BRANCHES.all(then).chain(tables::TAGS.all(then)) {
            work.extend(item?.1.pending(then, &[])?);
        }
        Ok(work)
    }

    /// A backup of a full disk may have saves that are in no commit. Each key must have been written here too.
    fn saves(&self) -> Found {
        let (now, then) = (self.now, &self.then);
        for item in tables::BRANCHES.all(then).filter(|_| self.descent != Descent::Unbroken) {
            let (name, head) = item?;
            let here = tables::BRANCHES.get(now, &name)?;
            for save in head.sealed.diff(then, head.working, larch_tree::KeyRange::ALL) {
                let save = save?;
                let state = here.as_ref().map(|it| it.working.state(now, &save.key)).transpose()?;
                if state.is_none_or(|state| state == save.old) {
                    return Ok(Some(format!("saves on {name}")));
                }
            }
        }
        Ok(None)
    }

    /// A van lets go of what it has delivered, and a depot only of what is purged.
    fn attachment(&self) -> Found {
        if !self.replica.duties().keeps_history && self.descent != Descent::Parted {
            return Ok(None);
        }
        for item in [Place::Owed, Place::Kept].into_iter().flat_map(|place| place.table().all(&self.then)) {
            let (id, _) = item?;
            if Holding::find(self.now, id)?.is_none()
                && !tables::PURGES.has(self.now, &id)?
                && self.backup.attachments().folder().has(id)?
            {
                return Ok(Some(format!("attachment {id}")));
            }
        }
        Ok(None)
    }

    /// Tags, purges and facts about members. Only going back in time loses these.
    fn decision(&self) -> Found {
        let (now, then) = (self.now, &self.then);
        if self.descent != Descent::Parted {
            return Ok(None);
        }
        for name in tables::TAGS.keys(then)? {
            if !tables::TAGS.has(now, &name)? {
                return Ok(Some(format!("the tag {name}")));
            }
        }
        for id in tables::PURGES.keys(then)? {
            if !tables::PURGES.has(now, &id)? {
                return Ok(Some(format!("the purge of attachment {id}")));
            }
        }
        let facts = |session| -> Result<BTreeSet<_>> {
            tables::FACTS.all(session).map_ok(|(_, fact)| encode(&fact)).try_collect()
        };
        Ok((!facts(then)?.is_subset(&facts(now)?)).then(|| "an admission or a revocation".into()))
    }
}
