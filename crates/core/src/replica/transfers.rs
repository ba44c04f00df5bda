//! Where a crew's work is, and what a van's links have left to do.
//!
//! The process that has the links describes them in a small file, on which it holds a lock. So the figures cost no
//! commit, and are not believed once that process has gone.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::Read;

use larch_history::{Change, CommitId, Inbox};
use larch_os::files::AtOffset;
use larch_records::encoding::{decode_start, encode};
use larch_store::{ParentOnly, Session};
use larch_trust::Role;
use serde::{Deserialize, Serialize};

use super::{Replica, Underway, current, inbox};
use crate::{Result, tables};

const REPORT: &str = "links";

/// How far work has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Whereabouts {
    /// It would be lost with this van.
    OnlyHere,
    /// Another van holds it, and will pass it on.
    WithVan,
    /// A depot holds it.
    AtDepot,
    /// It has come back in mainline.
    InMainline,
}

impl Whereabouts {
    /// `only_here`, `with_van`, `at_depot` or `in_mainline`.
    pub fn name(self) -> &'static str {
        ["only_here", "with_van", "at_depot", "in_mainline"][self as usize]
    }
}

/// What is left in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remaining {
    /// Edits that no depot has yet, or that are in the steps of mainline that are arriving.
    pub edits: u64,
    /// The bytes still to cross. `None` until a peer has asked for the work, or has said what it has.
    pub bytes: Option<u64>,
    /// The links' speed over the last few seconds.
    pub bytes_a_second: u64,
}

impl Remaining {
    /// How long the bytes need at that speed, if they are known and moving.
    pub fn seconds(&self) -> Option<u64> {
        let bytes = self.bytes.filter(|&bytes| bytes == 0 || self.bytes_a_second > 0)?;
        Some(bytes.div_ceil(self.bytes_a_second.max(1)))
    }
}

/// What a driver wants to know before switching off.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfers {
    /// How far the least advanced work of the default branch has got.
    pub work: Whereabouts,
    /// The peers that are linked now. `None` if no process serves or syncs this van.
    pub peers: Option<Vec<String>>,
    /// The crew's own work, on its way to a depot.
    pub sending: Remaining,
    /// Mainline, on its way here.
    pub receiving: Remaining,
    /// Why the van is being kept waiting, in sentences for its crew.
    pub delays: Vec<String>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    pub peers: Vec<String>,
    pub sending: Remaining,
    pub receiving: Remaining,
    /// How many commits mainline will have once what is being received has been applied.
    pub commits_after: Option<u64>,
    pub delays: Vec<String>,
}

/// The right to describe a replica's links, which one process has at a time.
pub struct Reporter(ParentOnly<File>);

impl Reporter {
    pub fn of(replica: &Replica) -> Option<Reporter> {
        let path = replica.dir().join(REPORT);
        let file = ParentOnly::open(|| File::options().create(true).write(true).truncate(false).open(path));
        file.ok().filter(|file| file.try_lock().is_ok() && file.set_len(0).is_ok()).map(Reporter)
    }

    pub fn write(&self, report: &LinkReport) -> Result<()> {
        Ok(self.0.write_all_at(&encode(report), 0)?)
    }
}

impl LinkReport {
    fn read(replica: &Replica) -> Option<LinkReport> {
        let (mut file, mut bytes) = (File::open(replica.dir().join(REPORT)).ok()?, Vec::new());
        let Err(TryLockError::WouldBlock) = file.try_lock_shared() else { return None };
        file.read_to_end(&mut bytes).ok()?;
        Some(decode_start(&bytes).map(|(report, _)| report).unwrap_or_default())
    }
}

/// A van's own work that mainline lacks, with any that it has merged.
pub struct OwnWork {
    /// The saves since the last commit, if there are any.
    pub saves: Option<Change>,
    /// Each commit, with its number of edits.
    pub commits: BTreeMap<CommitId, (Whereabouts, u64)>,
    /// Whether a rescue has left saves out, and nobody has been told or they could come back.
    pub has_work_aside: bool,
}

impl OwnWork {
    pub fn read(replica: &Replica, session: &Session) -> Result<OwnWork> {
        OwnWork::among(&inbox(session)?, replica, session)
    }

    fn among(Inbox { ready, waiting, .. }: &Inbox, replica: &Replica, session: &Session) -> Result<OwnWork> {
        let head = tables::BRANCHES.get(session, &replica.default_branch().into())?;
        // Its own commits cannot merge without those of other crews that they were built on.
        let built_on = head.as_ref().map(|head| head.pending(session, &[])).transpose()?.unwrap_or_default();
        let saves =
            head.filter(|head| head.has_saves()).map(|it| Change { before: it.sealed, after: it.working });
        let holders = Underway::read(session)?.holders;
        let all = ready.iter().chain(waiting.iter().map(|(held, _)| held));
        let commits =
            all.filter(|held| held.author() == replica.name() || built_on.contains(&held.id)).map(|held| {
                let place = match holders.get(&held.id).map(|holder| holder.role) {
                    None => Whereabouts::OnlyHere,
                    Some(Role::Van) => Whereabouts::WithVan,
                    Some(Role::Depot) => Whereabouts::AtDepot,
                };
                (held.id, (place, held.commit.summary.edits))
            });
        let commits = commits.collect();
        // A copy has taken these out of the inbox, and has yet to commit their values.
        let has_work_aside = crate::tables::LOST.has(session, &replica.default_branch().into())?
            || replica.has_readable_edits_aside(session)?;
        Ok(OwnWork { saves, commits, has_work_aside })
    }

    pub fn whereabouts(&self) -> Whereabouts {
        let places = self.commits.values().map(|(place, _)| *place);
        let only_here = (self.saves.is_some() || self.has_work_aside).then_some(Whereabouts::OnlyHere);
        places.chain(only_here).min().unwrap_or(Whereabouts::InMainline)
    }
}

impl Replica {
    /// Where this van's work is, and what its links have left to do, whichever process has them. `None` on a depot.
    pub fn transfers(&self) -> Result<Option<Transfers>> {
        if self.duties().merges {
            return Ok(None);
        }
        let session = self.session()?;
        self.transfers_in(&session, &inbox(&session)?).map(Some)
    }

    pub(super) fn transfers_in(&self, session: &Session, inbox: &Inbox) -> Result<Transfers> {
        let (own, report) = (OwnWork::among(inbox, self, session)?, LinkReport::read(self));
        let (mut work, is_served) = (own.whereabouts(), report.is_some());
        let LinkReport { peers, sending, mut receiving, commits_after, mut delays } =
            report.unwrap_or_default();
        if let Some(hitch) = tables::HITCH.get(session, &())? {
            work = work.min(hitch.whereabouts());
            delays.push(hitch.describe(self, session)?);
        }
        let undelivered = own.commits.values().filter(|(place, _)| *place < Whereabouts::AtDepot);
        let saved = own.saves.map(|saves| saves.count(session)).transpose()?.unwrap_or(0);
        let edits = undelivered.fold(saved, |sum, (_, edits)| sum.saturating_add(*edits));
        // The report may be a second older than the store.
        let commits = current(session)?.mainline.ledger.len();
        if commits_after.is_some_and(|after| after <= commits) {
            (receiving.edits, receiving.bytes) = (0, Some(0));
        }
        let bytes = match work {
            Whereabouts::OnlyHere => sending.bytes.filter(|&bytes| bytes > 0),
            Whereabouts::WithVan => sending.bytes,
            Whereabouts::AtDepot | Whereabouts::InMainline => Some(0),
        };
        let (peers, sending) = (is_served.then_some(peers), Remaining { edits, bytes, ..sending });
        Ok(Transfers { work, peers, sending, receiving, delays })
    }
}
