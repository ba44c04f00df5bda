//! Keeping a mainline for a peer that is about to fetch its trees, whatever the settings would drop.

use std::collections::BTreeMap;

use larch_core::replica::held;
use larch_core::replica::steps::LENT_FOR;
use larch_history::{CommitId, HeldCommit, Retained};
use larch_store::{Batch, Session};
use larch_tree::{Hash, Tree};
use tracing_mutex::parkinglot::Mutex;

use super::Exchange;
use super::step::Step;
use crate::tables::{HEAD, LENT, Stored};
use crate::{Error, Result, tables};

const MOST_LENT_ROOTS: usize = 1 << 16;

impl Exchange {
    pub fn lend_head(&self, is_for_ledger: bool) -> Result<(Step, [Hash; 4])> {
        let (session, mut batch, now) = (self.replica.session()?, Batch::default(), self.replica.now());
        let missing = || Error::NotRetained("a mainline that a depot vouches for".into());
        let head = HEAD.get(&session, &())?.ok_or_else(missing)?;
        let kept = tables::RETAINED.get(&session, &head.claim.to)?.ok_or_else(missing)?;
        let roots = kept.mainline.roots();
        // A ledger is fetched in moments, and is not worth keeping a whole version for.
        if !is_for_ledger
            && LENT
                .get(&session, &head.claim.to)?
                .is_none_or(|lent| lent.arrived.abs_diff(now) > LENT_FOR / 2)
        {
            larch_core::replica::steps::lend(&mut batch, &head.claim.to, &Retained { arrived: now, ..kept });
            // A full disk must not stop a replica from handing its data on.
            if let Err(error) = session.commit(batch) {
                tracing::warn!(%error, "serving a mainline without a pin");
            }
        }
        Ok((head, roots))
    }
}

/// The commits that peers have been told to fetch as trees, by the roots of those. Lending one writes nothing.
#[derive(Default)]
pub struct LentCommits(Mutex<BTreeMap<Hash, CommitId>>);

impl LentCommits {
    pub fn lend(&self, held: &HeldCommit) {
        let mut lent = self.0.lock();
        // A peer that finds a tree gone asks for its commit again, and resumes.
        if lent.len() > MOST_LENT_ROOTS {
            lent.clear();
        }
        lent.extend(held.clone().trees().into_iter().map(|tree| (tree.hash(), held.id)));
    }

    pub fn find_tree(&self, session: &Session, root: Hash) -> Option<Tree> {
        let id = *self.0.lock().get(&root)?;
        held(session, id).ok()?.trees().into_iter().map(|tree| *tree).find(|tree| tree.hash() == root)
    }
}

/// The trees that peers may fetch whole: ledgers, retained mainlines, tiers, and the changes of bulk commits.
pub fn find_tree(session: &Session, root: Hash) -> Option<Tree> {
    let search = || -> Result<Option<Tree>> {
        if let Some(kept) =
            tables::LEDGERS.get(session, &root)?.or(tables::PACKED_LEDGERS.get(session, &root)?)
        {
            return Ok(Some(kept.ledger.0));
        }
        let mut trees = Vec::new();
        for item in LENT.all(session).chain(tables::RETAINED.all(session)) {
            trees.extend(item?.1.mainline.trees());
        }
        for item in crate::tables::TIERS.all(session) {
            trees.extend(item?.1.trees().into_iter().map(|tree| *tree));
        }
        for id in tables::BULK.keys(session)? {
            trees.extend(held(session, id)?.trees().into_iter().map(|tree| *tree));
        }
        // A van's collection may have dropped a ledger's own record just as a commit came that names it.
        if trees.iter().all(|tree| tree.hash() != root) {
            for id in tables::INBOX.keys(session)? {
                trees.push(held(session, id)?.ledger.0);
            }
        }
        Ok(trees.into_iter().find(|tree| tree.hash() == root))
    };
    search().inspect_err(|error| tracing::warn!(%error, "could not look for a tree")).ok().flatten()
}
