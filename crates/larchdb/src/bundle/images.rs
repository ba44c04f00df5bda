//! A bundle from a disk image, which could not ask anybody whether it is one.
//!
//! Its old saves and merges are plain writes, though its original may have taken them back. A depot that has heard
//! from the original can tell. It keeps its own values as sides of those keys, before it takes the commits.

use larch_store::Session;
use serde::{Deserialize, Serialize};

use crate::history::{CommitId, HeldCommit, Sight, tables};
use crate::names::is_shared;
use crate::replica::copies::{CopyCheck, life};
use crate::replica::{Lock, current, held};
use crate::{Replica, Result};

/// Tells the commits that a bundle's maker has made from those that another copy of it has.
#[derive(Clone, Serialize, Deserialize)]
pub struct OwnCommits {
    /// Its mainline has none this high.
    check: CopyCheck,
    /// Those that it has made all the same.
    unmerged: Vec<CommitId>,
}

impl OwnCommits {
    /// `None` unless the bundle carries a merge of a local branch. Saves need none, as their commit tells enough.
    pub fn of(maker: &Replica, session: &Session, carried: &[HeldCommit]) -> Result<Option<OwnCommits>> {
        if !carried.iter().any(|it| is_local_work(it, maker.name())) {
            return Ok(None);
        }
        let height = current(session)?.mainline.ledger.next_height(session, &[])?;
        let mut unmerged = Vec::new();
        for id in tables::INBOX.keys(session)?.into_iter().filter(|id| id.height >= height) {
            unmerged.extend((held(session, id)?.author() == maker.name()).then_some(id));
        }
        Ok(Some(OwnCommits { check: CopyCheck { life: life(session)?, height }, unmerged }))
    }

    /// Whether the maker's default branch has gone on elsewhere, with nothing under it that mainline lacks.
    fn is_overtaken(&self, session: &Session, maker: &str) -> Result<bool> {
        let ledger = current(session)?.mainline.ledger;
        let sight = Sight::new(session, &[]).within(ledger);
        for merged in ledger.commits(session, &[]).rev() {
            let (id, made) = merged?;
            if id.height < self.check.height {
                break;
            }
            if (made.author.as_str(), made.life) == (maker, self.check.life)
                && is_shared(&made.branch)
                && !self.unmerged.contains(&id)
                && !sight.has_lost_ancestor(&held(session, id)?)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Replica {
    /// On a depot: sees to it that none of the `carried` commits that a disk image may have sent replaces anything.
    pub(super) fn doubt_an_image(
        &self,
        maker: &str,
        own: Option<&OwnCommits>,
        carried: &[HeldCommit],
    ) -> Result<()> {
        let session = self.session()?;
        let is_image = own.map_or(Ok(false), |own| own.is_overtaken(&session, maker))?;
        for commit in carried {
            if let Some(doubt) =
                self.doubt_of(&session, commit, carried, is_image && is_local_work(commit, maker))?
            {
                self.keep_sides(&self.lock(Lock::Branch(self.default_branch()))?, commit, &doubt)?;
            }
        }
        Ok(())
    }
}

fn is_local_work(held: &HeldCommit, author: &str) -> bool {
    held.author() == author && !is_shared(&held.commit.summary.branch)
}
