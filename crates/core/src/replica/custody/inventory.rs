//! One inventory of the disk: what it holds that no other may have, and what it should hold and lacks.
//!
//! `wait`, a last `sync`, bundles, receipts, `backup`, `verify` and `status` each take it at the moment that they answer.

use std::collections::BTreeSet;

use larch_history::{Arrears, CommitId};
use larch_records::{AttachmentCount, Unconfirmed};
use larch_store::{Batch, Session};
use larch_tree::Hash;

use crate::replica::attachments::Summary;
use crate::replica::commits::{CommitState, Commits};
use crate::replica::local_work::local_work;
use crate::replica::members::doubted::Doubted;
use crate::tables::{BARRED, INBOX, KNOWN_DAMAGE};
use crate::{Replica, Result};

/// A replica's disk at one moment.
pub struct Inventory<'a> {
    replica: &'a Replica,
    pub session: Session,
}

/// What damage has taken from a depot's history.
#[derive(Default)]
pub struct LostHistory {
    pub commits: Vec<CommitId>,
    /// Old commits cannot be read without these.
    pub ledgers: Vec<Hash>,
}

impl LostHistory {
    pub fn count(&self) -> u64 {
        (self.commits.len() + self.ledgers.len()) as u64
    }
}

impl Replica {
    #[doc(hidden)]
    pub fn inventory(&self) -> Result<Inventory<'_>> {
        Ok(Inventory { replica: self, session: self.session()? })
    }

    /// What only this disk has, as far as is known without asking a depot:
    /// local work, and on a van the attachments that no depot had when last asked.
    pub fn unconfirmed(&self) -> Result<Unconfirmed> {
        self.inventory()?.unconfirmed()
    }

    /// Tells every process whether a search of this depot's whole disk has found damage. The disk may take no writes.
    #[doc(hidden)]
    pub fn note_damage(&self, has_any: bool) {
        let note = || -> Result<()> {
            let (session, mut batch) = (self.session()?, Batch::default());
            if !self.duties().keeps_history || KNOWN_DAMAGE.has(&session, &())? == has_any || !self.may_tidy()
            {
                return Ok(());
            }
            match has_any {
                true => KNOWN_DAMAGE.set(&mut batch, &(), &()),
                false => KNOWN_DAMAGE.remove(&mut batch, &()),
            }
            Ok(session.commit(batch)?)
        };
        _ = note().inspect_err(|error| tracing::warn!(%error, "what is known of damage was not stored"));
    }
}

impl Inventory<'_> {
    /// The commits here that are bound for the depots and that mainline lacks, whoever made them. Barred ones count.
    pub fn unmerged_commits(&self) -> Result<BTreeSet<CommitId>> {
        let (commits, mut found) = (Commits::read(&self.session)?, BTreeSet::new());
        for id in [INBOX.keys(&self.session)?, BARRED.keys(&self.session)?].concat() {
            match commits.state(id)? {
                CommitState::Inbox | CommitState::Held | CommitState::Barred { is_here: true } => {
                    found.insert(id);
                }
                CommitState::Absent
                | CommitState::Local
                | CommitState::Barred { is_here: false }
                | CommitState::WrittenOff { .. }
                | CommitState::Merged { .. } => {}
            }
        }
        Ok(found)
    }

    pub fn lost_history(&self) -> Result<LostHistory> {
        crate::replica::rescue::packs::lost_from_packs(&self.session)
    }

    /// Whether this depot holds every commit that its mainline has merged.
    pub fn has_all_history(&self) -> Result<bool> {
        Ok(!Arrears::exist(&self.session)? && self.lost_history()?.commits.is_empty())
    }

    /// Whether the last search of this depot's disk found damage, in any process.
    pub fn has_known_damage(&self) -> Result<bool> {
        KNOWN_DAMAGE.has(&self.session, &())
    }

    /// See [`Replica::unconfirmed`].
    pub fn unconfirmed(&self) -> Result<Unconfirmed> {
        let (Inventory { replica, session }, mut attachments) = (self, AttachmentCount::default());
        let mut at_no_depot = replica.attachments().at_no_depot(session)?;
        at_no_depot.retain(|it| !replica.attachments().is_judged_by_name(it));
        at_no_depot.iter().for_each(|it| attachments.add(it.holding.bytes));
        let is_stuck = !at_no_depot.is_empty() && at_no_depot.iter().all(|it| it.is_damaged);
        let damage = is_stuck.then(|| {
            "those files are missing or damaged here. Check that their volume is mounted, and if \
             they are lost for good, add --except-local"
                .into()
        });
        Ok(Unconfirmed {
            attachments,
            local_work: local_work(session, replica.default_branch())?,
            doubted_words: if replica.is_depot() {
                Doubted::warnings(session, &*replica.roster(session)?)?.len() as u64
            } else {
                0
            },
            obstacle: damage.or(Summary::read(session)?.obstacle),
            ..Unconfirmed::default()
        })
    }
}
