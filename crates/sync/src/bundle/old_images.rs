//! A bundle from a disk image that runs Larch 0.2, with a merge that its original may have undone. Only the bundle
//! shows that, since the merged commits are the very ones that the original would have sent.

use larch_core::replica::old_images::note_undone_merge;
use larch_core::replica::{commit_if_any, current};
use larch_history::{CommitId, HeldCommit, Sight, held};
use larch_records::names::is_shared;
use larch_store::{Batch, Session};
use serde::Deserialize;

use crate::{Result, tables};

/// Tells the commits that the bundle's maker has made from those that another copy of it has.
#[derive(Clone, Deserialize)]
pub struct OwnCommits {
    life: u32,
    /// Its mainline has none this high.
    height: u32,
    /// Those that it has made all the same.
    unmerged: Vec<CommitId>,
}

impl OwnCommits {
    /// For a depot that is about to keep the `carried` commits.
    pub fn doubt_merges(&self, session: &Session, maker: &str, carried: &[HeldCommit]) -> Result<()> {
        let Some(original) = self.made_elsewhere(session, maker)? else { return Ok(()) };
        let mut batch = Batch::default();
        for local in carried.iter().filter(|it| it.author() == maker && !is_shared(&it.commit.summary.branch))
        {
            if !tables::COMMITS.has(session, &local.id)? {
                note_undone_merge(&mut batch, local.id, original);
            }
        }
        commit_if_any(session, batch)
    }

    /// A commit with which the maker's default branch has gone on elsewhere, with nothing under it that mainline lacks.
    fn made_elsewhere(&self, session: &Session, maker: &str) -> Result<Option<CommitId>> {
        let ledger = current(session)?.mainline.ledger;
        let sight = Sight::new(session, &[]).within(ledger);
        for merged in ledger.commits(session, &[]).rev() {
            let (id, made) = merged?;
            if id.height < self.height {
                break;
            }
            // A copy of the original, which has a life of its own, tells of an undone merge by an empty commit.
            if made.author == maker
                && (made.life == self.life || made.edits == 0)
                && is_shared(&made.branch)
                && !self.unmerged.contains(&id)
                && !sight.has_lost_ancestor(&held(session, id)?)?
            {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}
