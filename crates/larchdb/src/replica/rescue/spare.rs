//! Damaged records that a replica can do without, so that they stop no merge, collection or backup.
//!
//! A read that failed shows nothing about the bytes. So of the records that cannot be made again, it drops none.

use itertools::Itertools;
use larch_store::{Batch, Damage, Record, Session};
use larch_tree::{Link, Tree};
use serde::{Deserialize, Serialize};

use super::commits::pending_on_others;
use crate::history::{Retained, Stored, tables};
use crate::replica::arrivals::Order;
use crate::replica::watch::passed;
use crate::replica::{Lock, commit_if_any, held};
use crate::tables::{IfDamaged, ORDER, REPLACED, REPLACED_ASIDE, RETAINED_ASIDE, UNREAD_RECORDS, if_damaged};
use crate::{Replica, Result};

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
    pub(crate) fn drop_damaged_spares(&self, damaged: &[Damage]) -> Result<()> {
        let session = self.session()?;
        let pending = pending_on_others(&session, "")?;
        // A van keeps merged commits only in case a depot loses them, and could not give a damaged one back.
        let kept_commit =
            |name: &[u8]| tables::COMMITS.key_in(name).filter(|id| !self.is_depot() && !pending.contains(id));
        let is_spare = |name: &[u8]| if_damaged(name).is_spare() || kept_commit(name).is_some();
        let names = self.store().spare_records_with(damaged, is_spare)?;

        let _turns = (self.lock(Lock::Mainline)?, self.lock(Lock::Commits)?);
        let (latest, mut batch) = (self.session()?, Batch::default());
        let pending = pending_on_others(&latest, "")?;
        let mut dropped = Vec::new();
        for (name, nodes) in names {
            let Some(record) = session.get(&name)? else { continue };
            if latest.get(&name)?.as_ref() != Some(&record) {
                continue;
            }
            tracing::warn!(record = %name.escape_ascii(), "going on without a record that no peer could mend");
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
        commit_if_any(&latest, batch)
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
        ORDER.key_in(name).map_or(Ok(()), |()| Order::set_aside(session, batch))
    }

    /// Ends the wait of each record that can be read again, or has changed. One from before `oldest` is dropped.
    pub(in crate::replica) fn review_unread_records(&self, oldest: u64) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        for (name, unread) in UNREAD_RECORDS.all(&session).try_collect::<_, Vec<_>, _>()? {
            let record = session.get(&name)?.filter(|record| record.trees == unread.trees);
            let is_unread = record.is_some() && self.fails_to_read(&unread);
            if is_unread && unread.time < oldest {
                batch.expect(&name, record);
                batch.remove(&name);
            }
            if !is_unread || unread.time < oldest {
                UNREAD_RECORDS.remove(&mut batch, &name);
            }
        }
        commit_if_any(&session, batch)
    }

    fn fails_to_read(&self, unread: &UnreadRecord) -> bool {
        unread.nodes.iter().any(|node| self.store().check_node(node).is_err())
    }
}
