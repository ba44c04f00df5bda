//! A depot's search for a mainline that a device has named, by link or by bundle.
//!
//! A device has only the hash of a ledger, and depots that have met do not know each other's earlier ones. So a depot
//! asks every other. A mainline is *lost* once each has said that its own does not cover it.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::Ledger;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use crate::replica::dates::ledger_of_arrival;
use crate::replica::members::calendar::Expired;
use crate::replica::{commit_if_any, current};
use crate::tables::{ARRIVAL_LEDGERS, LEDGERS, SOUGHT_LEDGERS, plain_record};
use crate::{Replica, Result};

plain_record!(Sought);

#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    /// When the search began, or when this depot found the ledger to be lost. It is then among the others.
    since: u64,
    /// The depots that have said that their mainlines do not cover it.
    lacked_by: BTreeSet<PublicKey>,
}

/// What a depot can say of a ledger.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    /// Its own mainline has all of it.
    Covered,
    /// Another depot's may.
    Sought {
        is_here: bool,
    },
    Lost {
        is_here: bool,
    },
}

/// A depot's answer to another that seeks a ledger.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub is_here: bool,
    /// False only if the depot surely lacks some of it.
    pub is_covered: bool,
}

pub struct LedgerSearch<'a> {
    pub depot: &'a Replica,
    pub session: &'a Session,
}

impl LedgerSearch<'_> {
    pub fn here(&self, root: Hash) -> Result<Option<Ledger>> {
        let kept = LEDGERS.get(self.session, &root)?.map(|kept| kept.ledger);
        let mut all = kept.into_iter().chain([current(self.session)?.mainline.ledger, Ledger::default()]);
        Ok(all.find(|ledger| ledger.hash() == root))
    }

    /// The ledger, if mainline has all of it.
    pub fn covered(&self, root: Hash) -> Result<Option<Ledger>> {
        let Some(ledger) = self.here(root)? else { return Ok(None) };
        let own = current(self.session)?.mainline.ledger;
        Ok((own.is_known_to_include(self.session, ledger) || own.covers(self.session, ledger)?)
            .then_some(ledger))
    }

    /// The first of a device's `trail` that mainline has all of, or else the empty ledger.
    pub fn newest_covered(&self, trail: &[Hash]) -> Result<Ledger> {
        Ok(trail.iter().find_map(|&root| self.covered(root).transpose()).transpose()?.unwrap_or_default())
    }

    pub fn finding(&self, root: Hash) -> Result<Finding> {
        Ok(Finding { is_here: self.here(root)?.is_some(), is_covered: self.covered(root)?.is_some() })
    }

    pub fn fate(&self, root: Hash) -> Result<Fate> {
        let Finding { is_here, is_covered: false } = self.finding(root)? else { return Ok(Fate::Covered) };
        let lacked_by = SOUGHT_LEDGERS.get(self.session, &root)?.map(|it| it.lacked_by).unwrap_or_default();
        // An earlier key of this depot's own belongs to the disk that this one has replaced.
        let roster = self.depot.roster(self.session)?;
        let answered = roster.depots().filter(|it| lacked_by.contains(&it.key())).map(|it| it.name());
        let answered = BTreeSet::from_iter(answered.chain([self.depot.name()]));
        let is_lost = self.depot.duties().merges && roster.depots().all(|it| answered.contains(it.name()));
        Ok(if is_lost { Fate::Lost { is_here } } else { Fate::Sought { is_here } })
    }

    /// Whether the ledger is lost. If that is still open, the other depots are asked from now on.
    pub fn is_lost(&self, root: Hash) -> Result<bool> {
        let fate = self.fate(root)?;
        if matches!(fate, Fate::Sought { .. }) && self.depot.duties().merges {
            let (session, mut batch) = (self.depot.session()?, Batch::default());
            if !SOUGHT_LEDGERS.has(&session, &root)? {
                self.seek_afresh(&mut batch, root);
            }
            commit_if_any(&session, batch)?;
        }
        Ok(matches!(fate, Fate::Lost { .. }))
    }

    /// Has `batch` begin a search, in which every other depot is asked.
    pub fn seek_afresh(&self, batch: &mut Batch, root: Hash) {
        SOUGHT_LEDGERS.set(batch, &root, &Sought { since: self.depot.now(), lacked_by: BTreeSet::new() });
    }

    /// When the ledger was first seen to be lost, or zero if no other depot had to be asked. `None` while it is sought.
    pub(super) fn lost_since(&self, root: Hash) -> Result<Option<u64>> {
        if !self.is_lost(root)? {
            return Ok(None);
        }
        let Some(mut sought) = SOUGHT_LEDGERS.get(self.session, &root)? else { return Ok(Some(0)) };
        if sought.lacked_by.insert(self.depot.key()) {
            let mut batch = Batch::default();
            sought.since = self.depot.now();
            SOUGHT_LEDGERS.set(&mut batch, &root, &sought);
            self.session.commit(batch)?;
        }
        Ok(Some(sought.since))
    }

    /// The ledgers to ask that `other` depot for, or any. One that lacked a ledger may have it by now, so it is asked
    /// again for as long as commits wait for theirs.
    pub fn questions_for(&self, other: Option<PublicKey>, do_commits_wait: bool) -> Result<Vec<Hash>> {
        let mut open = Vec::new();
        for item in SOUGHT_LEDGERS.all(self.session) {
            let (root, Sought { lacked_by, .. }) = item?;
            let is_open = match self.fate(root)? {
                Fate::Sought { is_here: false } | Fate::Lost { is_here: false } if do_commits_wait => true,
                Fate::Sought { .. } => other.is_none_or(|it| !lacked_by.contains(&it)),
                Fate::Covered | Fate::Lost { .. } => false,
            };
            open.extend(is_open.then_some(root));
        }
        Ok(open)
    }

    /// The ledger, if this depot had it once or was cloned from one that did. That reads a record of each step since, so
    /// it is the last thing to try before a footing.
    pub fn made_again(&self, root: Hash) -> Result<Option<Ledger>> {
        let mut arrivals = ARRIVAL_LEDGERS.all(self.session).filter_ok(|(_, it)| *it == root);
        arrivals.next().transpose()?.map_or(Ok(None), |(key, _)| ledger_of_arrival(self.session, !key))
    }

    /// Has `batch` keep a ledger that a peer has given as a difference from `base`.
    pub fn keep(&self, batch: &mut Batch, base: Ledger, ledger: Ledger) -> Result<()> {
        // It fails for a tree that is no ledger.
        base.difference(self.session, ledger)?;
        LEDGERS.keep(batch, &ledger.hash(), ledger);
        Ok(())
    }

    /// Has `batch` note the answer of an `other` depot. If that has the ledger, it must have given it.
    pub fn hear(&self, batch: &mut Batch, other: PublicKey, root: Hash, finding: Finding) -> Result<()> {
        if let Some(mut sought) = SOUGHT_LEDGERS.get(self.session, &root)?
            && !finding.is_covered
            && sought.lacked_by.insert(other)
        {
            SOUGHT_LEDGERS.set(batch, &root, &sought);
        }
        Ok(())
    }
}

impl Sought {
    /// A device that still needs one of them names it again.
    pub(super) fn forget(session: &Session, batch: &mut Batch, expired: &Expired) -> Result<()> {
        for item in SOUGHT_LEDGERS.all(session) {
            let (root, sought) = item?;
            if expired.contains(&sought.since) {
                SOUGHT_LEDGERS.remove(batch, &root);
            }
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        }
        Ok(())
    }
}
