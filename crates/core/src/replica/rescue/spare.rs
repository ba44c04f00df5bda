//! Damaged records that a replica can do without, so that they stop no merge, collection or backup.
//!
//! A read that failed shows nothing about the bytes. So of the records that cannot be made again, it drops none.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::{CommitId, Retained};
use larch_store::{Batch, Damage, Record, Session};
use larch_tree::{Link, Tree};
use serde::{Deserialize, Serialize};

use super::commits::pending_on_others;
use super::packs::Loss;
use super::unless_damaged;
use crate::replica::dates::arrivals::Order;
use crate::replica::members::calendar::{Expired, NONE_EXPIRED};
use crate::replica::watch::passed;
use crate::replica::{Lock, commit_if_any, held};
use crate::tables::{
    IfDamaged, ORDER, PASSED, REPLACED, REPLACED_ASIDE, RETAINED_ASIDE, Stored, UNREAD_RECORDS, if_damaged,
};
use crate::{Replica, Result, tables};

/// Says that reads of a record's nodes failed. The record stays in its table, which keeps it up to date.
#[derive(Clone, Serialize, Deserialize)]
pub struct UnreadRecord {
    time: u64,
    nodes: Vec<Link>,
    count: usize,
    #[serde(skip)]
    trees: Vec<Tree>,
}

impl Stored for UnreadRecord {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.trees.resize(self.count, Tree::EMPTY);
        self.trees.iter_mut().collect()
    }
}

impl Replica {
    /// It is for `damaged` nodes that no peer has. Those that any other record needs stay, with all that reaches them.
    #[doc(hidden)]
    pub fn drop_damaged_spares(&self, damaged: &[Damage]) -> Result<()> {
        let deleted = unless_damaged(self.holdings().deleted())?.unwrap_or_default();
        self.drop_spares_among(damaged, &deleted, |_| true)?;
        self.take_back_recipes()
    }

    /// The same for what has been deleted: commits that no branch or tag has, which are set aside, and versions that
    /// only a watch could ask for, which the next collection would drop. So no peer is asked first. Returns whether
    /// there was any.
    pub(in crate::replica) fn drop_damaged_remains(&self, damaged: &[Damage]) -> Result<bool> {
        let deleted = self.holdings().deleted()?;
        let is_passed = |name: &[u8]| PASSED.key_in(name).is_some();
        let is_gone = |name: &[u8]| {
            is_passed(name) || tables::COMMITS.key_in(name).is_some_and(|id| deleted.contains(&id))
        };
        if !damaged.iter().any(|it| is_gone(&it.record))
            || !self.drop_spares_among(damaged, &deleted, is_gone)?
        {
            return Ok(false);
        }
        // A damaged node that is still in the cache has passed for sound, and its version has been kept again.
        let mut batch = Batch::default();
        self.store().spare_records_with(damaged, is_passed)?.keys().for_each(|name| batch.remove(name));
        commit_if_any(&self.session()?, batch).map(|()| true)
    }

    fn drop_spares_among(
        &self,
        damaged: &[Damage],
        deleted: &BTreeSet<CommitId>,
        may_go: impl Fn(&[u8]) -> bool,
    ) -> Result<bool> {
        let session = self.session()?;
        let pending = pending_on_others(&session, "")?;
        // A van keeps merged commits only in case a depot loses them, and could not give a damaged one back.
        let is_spare_commit =
            |id: &CommitId| deleted.contains(id) || !self.duties().keeps_history && !pending.contains(id);
        let kept_commit = |name: &[u8]| tables::COMMITS.key_in(name).filter(is_spare_commit);
        let is_spare =
            |name: &[u8]| may_go(name) && (if_damaged(name).is_spare() || kept_commit(name).is_some());
        let names = self.store().spare_records_with(damaged, is_spare)?;

        let _turns = (self.lock(Lock::Mainline)?, self.lock(Lock::Commits)?);
        let (latest, mut batch) = (self.session()?, Batch::default());
        let pending = pending_on_others(&latest, "")?;
        let (mut dropped, has_any) = (Vec::new(), !names.is_empty());
        for (name, nodes) in names {
            let Some(record) = session.get(&name)? else { continue };
            if latest.get(&name)?.as_ref() != Some(&record) {
                continue;
            }
            match kept_commit(&name) {
                Some(id) => {
                    tracing::warn!(commit = %id.short(), "a damaged commit is set aside until it can be read")
                }
                None => tracing::warn!(record = %name.escape_ascii(), "going on without a damaged record"),
            }
            batch.expect(&name, Some(record.clone()));
            let is_wrong = |node| self.store().check_node(node).is_err_and(|error| error.is_damage());
            match (kept_commit(&name), if_damaged(&name)) {
                (Some(id), _) if pending.contains(&id) => {}
                (Some(id), _) => self.set_commit_aside(&latest, &mut batch, held(&latest, id)?)?,
                (_, IfDamaged::Wait) if !nodes.iter().any(is_wrong) => {
                    let Record { trees, .. } = record;
                    let unread = UnreadRecord { time: self.now(), nodes, count: trees.len(), trees };
                    UNREAD_RECORDS.set(&mut batch, &name, &unread);
                }
                _ => {
                    batch.remove(&name);
                    self.set_spare_aside(&latest, &mut batch, &name)?;
                    dropped.push(name);
                }
            }
        }
        passed::keep_sound(&mut batch, &latest, &dropped)?;
        commit_if_any(&latest, batch).map(|()| has_any)
    }

    /// For the tables that are [`IfDamaged::SetAside`].
    fn set_spare_aside(&self, session: &Session, batch: &mut Batch, name: &[u8]) -> Result<()> {
        if let Some(id) = tables::RETAINED.key_in(name)
            && let Some(retained) = tables::RETAINED.get(session, &id)?
        {
            RETAINED_ASIDE.set(batch, &id, &Retained { arrived: self.now(), ..retained });
        }
        if let Some(id) = REPLACED.key_in(name)
            && let Some(replaced) = REPLACED.get(session, &id)?
        {
            REPLACED_ASIDE.set(batch, &id, &replaced);
        }
        if let Some(root) = tables::PACKED_LEDGERS.whole.key_in(name)
            && let Some(kept) = tables::PACKED_LEDGERS.get(session, &root)?
        {
            Loss::Ledger.set_aside(batch, kept.ledger.0);
        }
        if let Some(root) = tables::ABRIDGED.key_in(name)
            && let Some(record) = session.get(name)?
        {
            Loss::set_recipe_aside(batch, root, record);
        }
        ORDER.key_in(name).map_or(Ok(()), |()| Order::set_aside(session, batch))
    }

    /// Ends the wait of each record that can be read again, or has changed.
    pub(in crate::replica) fn review_unread_records(&self) -> Result<()> {
        self.end_waits_of_unread_records(&NONE_EXPIRED)
    }

    /// The same, and drops the records whose waits have `expired`.
    pub(super) fn end_waits_of_unread_records(&self, expired: &Expired) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        for (name, unread) in UNREAD_RECORDS.all(&session).try_collect::<_, Vec<_>, _>()? {
            let record = session.get(&name)?.filter(|record| record.trees == unread.trees);
            let is_unread = record.is_some() && self.fails_to_read(&unread);
            if is_unread && expired.contains(&unread.time) {
                batch.expect(&name, record);
                batch.remove(&name);
            }
            if !is_unread || expired.contains(&unread.time) {
                UNREAD_RECORDS.remove(&mut batch, &name);
            }
        }
        commit_if_any(&session, batch)
    }

    fn fails_to_read(&self, unread: &UnreadRecord) -> bool {
        unread.nodes.iter().any(|node| self.store().check_node(node).is_err())
    }
}
