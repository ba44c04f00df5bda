//! A *leap*: a depot takes another's mainline ready merged, with that one's indexes, and leaves the commits for later.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::Exchange;
use super::step::Step;
use crate::Result;
use crate::history::index::{Splice, Tier, Tiers};
use crate::history::{Arrears, CommitId, ForkEntries, Ledger, LedgerName, Mainline, Stored};
use crate::replica::migration::keep_out_0_3;
use crate::replica::{BYTES_PER_EDIT, Lock, current};
use crate::tables::{HEAD, MIRRORED_WORD, NEXT, PUT_OFF, REJECTIONS};
use crate::tagged::tagged;

tagged! {
    /// What a depot has learned from all of its commits, and needs in order to merge more.
    pub struct Indexes {
        /// They are complete for this ledger.
        1 => ledger: LedgerName,
        /// Each with its end, and the roots of its other trees.
        2 => tiers: Vec<(Tier, LedgerName, Vec<Hash>)>,
        3 => forks: ForkEntries,
        4 => rejections: Vec<CommitId>,
    }
}

impl Indexes {
    pub fn read(session: &Session) -> Result<Indexes> {
        let name = |ledger: Ledger| ledger.name(session);
        let outline = |mut tier: Tier| -> Result<_> {
            let trees = tier.trees().into_iter().map(|tree| *tree).collect_vec();
            Ok((tier, name(Ledger(trees[0]))?, trees[1..].iter().map(|tree| tree.hash()).collect()))
        };
        let ledger = current(session)?.mainline.ledger;
        Ok(Indexes {
            ledger: name(ledger)?,
            tiers: Tiers::read(session)?.all().map(outline).try_collect()?,
            forks: ForkEntries::read(session, ledger)?,
            rejections: REJECTIONS.all(session).map_ok(|(_, id)| id).try_collect()?,
        })
    }
}

/// Another depot's indexes, for a `ledger` that its own includes.
pub struct Copied {
    pub ledger: Ledger,
    pub tiers: Splice,
    pub forks: ForkEntries,
    /// They keep all these trees.
    pub sessions: Vec<Session>,
}

impl Copied {
    fn store(self, session: &Session, mut batch: Batch, old: Ledger) -> Result<()> {
        self.tiers.store(session, &mut batch)?;
        self.forks.store(session, &mut batch, self.ledger)?;
        Arrears::add(session, &mut batch, old, self.ledger)?;
        keep_out_0_3(session, &mut batch)?;
        Ok(session.commit(batch)?)
    }
}

impl Exchange {
    /// For a clone, which has its mainline already. False if that has moved since the indexes were copied.
    pub fn adopt_indexes(&self, copied: Copied) -> Result<bool> {
        let _turns = (self.replica.lock(Lock::Mainline)?, self.replica.lock(Lock::Packs)?);
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        if current(&session)?.mainline.ledger != copied.ledger {
            return Ok(false);
        }
        // It may have counted itself as a second depot already.
        MIRRORED_WORD.remove(&mut batch, &());
        copied.store(&session, batch, Ledger::default()).map(|()| true)
    }

    /// Whether the `new` ledger is beyond the `old`, and its mainline surely fits beside that one's. Merging step by
    /// step needs less room, since collections can come between the steps.
    pub fn may_leap(&self, session: &Session, old: Ledger, new: Ledger) -> Result<bool> {
        if new == old || !new.includes(session, old)? {
            return Ok(false);
        }
        let (room, rewritten) =
            (self.replica.room(), old.edits_until(session, new)?.saturating_mul(BYTES_PER_EDIT));
        Ok(!room.is_tight_with(rewritten.min(room.space()?.stored))?)
    }

    /// Moves to the `new` mainline, for which `head` vouches. False if this depot has merged a commit that it lacks.
    pub fn leap(&self, new: Mainline, head: &Step, copied: Copied) -> Result<bool> {
        let locks = [Lock::Publish, Lock::Mainline, Lock::Packs];
        let _turns: Vec<_> = locks.into_iter().map(|it| self.replica.lock(it)).try_collect()?;
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let old = current(&session)?.mainline;
        if old.ledger == new.ledger || !new.ledger.includes(&session, old.ledger)? {
            return Ok(false);
        }
        tracing::debug!(
            from = old.ledger.len(),
            to = new.ledger.len(),
            "a depot leaps to another's mainline"
        );
        let kept = self.replica.retain(&session, &mut batch, old, new)?;
        self.replica.install(&session, &mut batch, &kept)?;
        NEXT.set(&mut batch, &old.id(), &new.id());
        HEAD.set(&mut batch, &(), head);
        // Most have merged now, and any other is put off again.
        PUT_OFF.keys(&session)?.iter().for_each(|id| PUT_OFF.remove(&mut batch, id));
        copied.store(&session, batch, old.ledger).map(|()| true)
    }
}
