//! Keeping vans off a restored depot that cannot tell whom it has revoked since its backup.
//!
//! Any van may be the stolen one, and any other may be the only one that has heard. So the depot takes each caller's
//! facts and nothing else, until all its vans have called, another depot has, or an operator confirms the members.

use std::collections::BTreeSet;

use larch_store::{Batch, Session};
use larch_trust::{Certificate, PublicKey, Role};
use serde::{Deserialize, Serialize};

use crate::history::plain_record;
use crate::replica::{Lock, commit_if_any};
use crate::tables::{HOLD, RESTORED};
use crate::{Error, Replica, Result};

plain_record!(Hold);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Hold {
    /// The vans that have told the depot all that they know of the members.
    heard: BTreeSet<PublicKey>,
    /// Those that it has admitted meanwhile. They know no more than it does, and would let a thief through.
    invited: BTreeSet<PublicKey>,
}

/// Vans try again after this kind of error, and go on to their next depot.
pub fn held_off_by(depot: &str) -> Error {
    Error::Peer(format!(
        "{depot} was restored from a backup and may have missed revocations, so it serves no van until every van \
         or another depot has called, or `larch members --confirm` is run there; try again then"
    ))
}

impl Replica {
    /// On a restored depot: says that [`members`](Replica::members) lists every stolen replica as revoked, so that vans
    /// need not wait. Repeat any [`revoke`](Replica::revoke) that it has missed first.
    pub fn confirm_members(&self) -> Result<()> {
        self.require_depot()?;
        self.recall_revocations()?;
        let _turn = self.lock(Lock::Members)?;
        let mut batch = Batch::default();
        HOLD.remove(&mut batch, &());
        RESTORED.remove(&mut batch, &());
        Ok(self.session()?.commit(batch)?)
    }

    /// The names of the vans that a hold still waits for. There is no hold if there are none.
    pub(crate) fn awaited_vans(&self, session: &Session) -> Result<Vec<String>> {
        HOLD.get(session, &())?.map_or(Ok(Vec::new()), |hold| self.unheard(session, &hold))
    }

    fn unheard(&self, session: &Session, hold: &Hold) -> Result<Vec<String>> {
        let roster = self.roster(session)?;
        let members = roster.members().filter(|it| !it.revoked).map(|it| it.certificate);
        let unheard = members.filter(|it| it.role() == Role::Van && !hold.heard.contains(&it.key()));
        Ok(unheard.map(|it| it.name().into()).collect())
    }

    /// Notes that `member` has told this replica all its facts. A depot that is under no hold of its own speaks for all.
    pub(crate) fn note_heard(&self, member: &Certificate, speaks_for_all: bool) -> Result<()> {
        if !HOLD.has(&self.session()?, &())? {
            return Ok(());
        }
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(mut hold) = HOLD.get(&session, &())? else { return Ok(()) };
        let is_news = hold.heard.insert(member.key());
        if speaks_for_all && !hold.invited.contains(&member.key())
            || self.unheard(&session, &hold)?.is_empty()
        {
            HOLD.remove(&mut batch, &());
        } else if is_news {
            HOLD.set(&mut batch, &(), &hold);
        }
        commit_if_any(&session, batch)
    }

    pub(crate) fn holds_off(&self, session: &Session, member: &Certificate) -> Result<bool> {
        let Some(hold) = HOLD.get(session, &())? else { return Ok(false) };
        let must_wait = member.role() == Role::Van || hold.invited.contains(&member.key());
        Ok(must_wait && !self.unheard(session, &hold)?.is_empty())
    }
}

pub(super) fn note_invited(session: &Session, batch: &mut Batch, key: PublicKey) -> Result<()> {
    if let Some(mut hold) = HOLD.get(session, &())? {
        hold.invited.insert(key);
        HOLD.set(batch, &(), &hold);
    }
    Ok(())
}
