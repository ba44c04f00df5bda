//! Dropping damaged records that a replica can do without, so that they stop no merge, collection or backup.

use larch_store::{Batch, Damage, Session};

use super::commits::pending_on_others;
use crate::history::{Retained, tables};
use crate::replica::{Lock, commit_if_any, held};
use crate::tables::{REPLACED, REPLACED_ASIDE, RETAINED_ASIDE};
use crate::{Replica, Result};

impl Replica {
    /// It is for `damaged` nodes that no peer has. Those that any other record needs stay, with all that reaches them.
    pub(crate) fn drop_damaged_spares(&self, damaged: &[Damage]) -> Result<()> {
        let session = self.session()?;
        let pending = pending_on_others(&session, "")?;
        // A van keeps merged commits only in case a depot loses them, and could not give a damaged one back.
        let kept_commit =
            |name: &[u8]| tables::COMMITS.key_in(name).filter(|id| !self.is_depot() && !pending.contains(id));
        let is_spare =
            |name: &[u8]| crate::tables::is_dropped_if_damaged(name) || kept_commit(name).is_some();
        let names = self.store().spare_records_with(damaged, is_spare)?;

        let _turns = (self.lock(Lock::Mainline)?, self.lock(Lock::Commits)?);
        let (latest, mut batch) = (self.session()?, Batch::default());
        let pending = pending_on_others(&latest, "")?;
        for name in names {
            let record = session.get(&name)?;
            if record.is_none() || latest.get(&name)? != record {
                continue;
            }
            tracing::warn!(record = %name.escape_ascii(), "dropping a damaged record that no peer could mend");
            batch.expect(&name, record);
            match kept_commit(&name) {
                Some(id) if pending.contains(&id) => {}
                Some(id) => self.set_commit_aside(&mut batch, held(&latest, id)?),
                None => {
                    self.set_spare_aside(&latest, &mut batch, &name)?;
                    batch.remove(name);
                }
            }
        }
        commit_if_any(&latest, batch)
    }

    /// A read error may pass, so the spares that hold data or a correction are kept.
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
        Ok(())
    }
}
