//! What a replica's links last knew of work on its way, kept so that any process can report it.
//! Nothing is decided by it.

use std::collections::BTreeMap;

use larch_history::{CommitId, Slice};
use larch_store::{Batch, Session};
use larch_trust::Role;
use serde::{Deserialize, Serialize};

use super::current;
use crate::tables::{UNDERWAY, plain_record};
use crate::{Result, tables};

crate::tables::own_tables!();

plain_record!(Underway);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Underway {
    /// For each commit of the inbox that a peer has taken: that peer, and a depot before any van.
    pub holders: BTreeMap<CommitId, Holder>,
    /// For each commit that is not here and that others wait for: a peer that was sending it.
    pub senders: BTreeMap<CommitId, String>,
    /// The peer with the longest mainline, if that is longer than this replica's.
    pub ahead: Option<Ahead>,
}

/// Another replica that has said that it holds a commit durably.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Its name.
    pub name: String,
    /// Depot or van.
    pub role: Role,
}

/// A peer whose mainline was longer than this replica's when it was last heard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ahead {
    /// Its name.
    pub peer: String,
    /// How many commits its mainline had.
    pub commits: u64,
}

impl Underway {
    /// What is stored, less what events have overtaken.
    pub fn read(session: &Session) -> Result<Underway> {
        UNDERWAY.get(session, &())?.unwrap_or_default().pruned(session)
    }

    pub fn note_holder(&mut self, commit: CommitId, holder: Holder) {
        if self.holders.get(&commit).is_none_or(|known| known.role == Role::Van) {
            self.holders.insert(commit, holder);
        }
    }

    pub fn note_mainline(&mut self, heard: Ahead) {
        if self.ahead.as_ref().is_none_or(|known| known.peer == heard.peer || known.commits < heard.commits) {
            self.ahead = Some(heard);
        }
    }

    /// Adds this to what is stored. It writes only if a report would change.
    pub fn store(self, session: &Session) -> Result<()> {
        let old = Underway::read(session)?;
        let mut new = old.clone();
        self.holders.into_iter().for_each(|(commit, holder)| new.note_holder(commit, holder));
        self.ahead.into_iter().for_each(|heard| new.note_mainline(heard));
        new.senders.extend(self.senders);
        let (new, mut batch) = (new.pruned(session)?, Batch::default());
        if new != old {
            UNDERWAY.set(&mut batch, &(), &new);
            session.commit(batch)?;
        }
        Ok(())
    }

    /// The senders as they are stored. It reads no tree.
    pub fn senders(session: &Session) -> Result<BTreeMap<CommitId, String>> {
        Ok(UNDERWAY.get(session, &())?.unwrap_or_default().senders)
    }

    /// Each of these peers has turned out to lack its commit.
    pub fn forget_senders(session: &Session, lacking: &BTreeMap<CommitId, String>) -> Result<()> {
        let (mut kept, mut batch) = (Underway::read(session)?, Batch::default());
        kept.senders.retain(|commit, sender| lacking.get(commit) != Some(sender));
        UNDERWAY.set(&mut batch, &(), &kept);
        Ok(session.commit(batch)?)
    }

    fn pruned(self, session: &Session) -> Result<Underway> {
        let mainline = current(session)?.mainline;
        let (ledger, (_, commits)) = (mainline.ledger, Slice::fleets_name_for(session, mainline)?);
        let mut kept =
            Underway { ahead: self.ahead.filter(|ahead| ahead.commits > commits), ..Underway::default() };
        for (commit, holder) in self.holders {
            if tables::INBOX.has(session, &commit)? {
                kept.holders.insert(commit, holder);
            }
        }
        for (commit, sender) in self.senders {
            if !tables::COMMITS.has(session, &commit)? && !ledger.lists(session, commit)? {
                kept.senders.insert(commit, sender);
            }
        }
        Ok(kept)
    }
}
