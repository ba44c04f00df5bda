//! What a van knows of the fate of its own work. Nothing is decided by it, but when a wait ends.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::{CommitId, Ledger, Purpose, Reason};
use larch_records::names;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::Hold;
use crate::replica::{commit_if_any, days};
use crate::tables::{BRANCHES, HEARD_HOLDS, INBOX, TAKEN_BACK, plain_record};
use crate::{Replica, Result};

plain_record!(HeardHolds, Notices);

/// A wipe can be thousands of commits, and the first few say enough.
const MOST_TOLD: usize = 16;
const NOTICE_DAYS: u32 = 7;

/// The holds that a depot has told a van of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeardHolds(pub Vec<Hold>);

impl HeardHolds {
    /// What to tell the van called `name`: its own holds, and the first of each other crew, whose work it may be carrying.
    pub fn for_van<'a>(name: &str, holds: impl Iterator<Item = &'a Hold> + Clone) -> HeardHolds {
        let own = holds.clone().filter(|hold| hold.author == name).unique_by(|hold| hold.commit);
        let others = holds.filter(|hold| hold.author != name).unique_by(|hold| &hold.author);
        HeardHolds(own.take(MOST_TOLD / 2).chain(others).take(MOST_TOLD).cloned().collect())
    }

    /// Those that are of commits in this van's inbox.
    pub fn read(session: &Session) -> Result<HeardHolds> {
        let heard = HEARD_HOLDS.get(session, &())?.unwrap_or_default().0.into_iter();
        let here = heard.map(|hold| Ok(INBOX.has(session, &hold.commit)?.then_some(hold)));
        here.flatten_ok().collect::<Result<_>>().map(HeardHolds)
    }

    /// Those that the van's own work waits for.
    pub fn awaited(van: &Replica, session: &Session) -> Result<Vec<Hold>> {
        let HeardHolds(mut holds) = HeardHolds::read(session)?;
        if holds.iter().any(|hold| hold.author != van.name()) {
            let home = BRANCHES.get(session, &van.default_branch().into())?;
            let merged = home.map(|head| head.pending(session, &[])).transpose()?.unwrap_or_default();
            holds.retain(|hold| hold.author == van.name() || merged.contains(&hold.commit));
        }
        Ok(holds)
    }

    pub fn store(mut self, van: &Replica) -> Result<()> {
        let (session, mut batch) = (van.session()?, Batch::default());
        self.0.truncate(MOST_TOLD);
        if HEARD_HOLDS.get(&session, &())?.unwrap_or_default() != self {
            HEARD_HOLDS.set(&mut batch, &(), &self);
            session.commit(batch)?;
        }
        Ok(())
    }
}

/// A commit by which another member rejected or reverted some of this van's work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenBack {
    /// That commit.
    pub commit: CommitId,
    /// Who made it.
    pub by: String,
    /// Whether the work was rejected before it reached mainline. If not, it was reverted.
    pub is_rejection: bool,
    /// At how many keys.
    pub keys: u64,
    /// The commit's message, which names the work and gives any reason. A van adds what became of the saves that the
    /// work had replaced.
    pub message: String,
    /// When this van heard, in Unix seconds.
    pub heard: u64,
}

impl TakenBack {
    #[doc(hidden)]
    pub fn is_recent(&self, now: u64) -> bool {
        now.saturating_sub(self.heard) < days(NOTICE_DAYS)
    }
}

impl std::fmt::Display for TakenBack {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let TakenBack { commit, by, keys, message, .. } = self;
        let verb = if self.is_rejection { "rejected" } else { "reverted" };
        write!(out, "{by} {verb} {keys} of this crew's edits, in commit {}: {message:?}", commit.short())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notices(Vec<TakenBack>);

impl Notices {
    /// Those of the last week about `member`, oldest first.
    pub fn read(session: &Session, member: &str, now: u64) -> Result<Vec<TakenBack>> {
        Ok(Notices::all(session, member)?.into_iter().filter(|it| it.is_recent(now)).collect())
    }

    /// The last few, however old. A device may be away for longer than a week.
    pub fn all(session: &Session, member: &str) -> Result<Vec<TakenBack>> {
        Ok(TAKEN_BACK.get(session, &member.into())?.unwrap_or_default().0)
    }

    /// A device's ledger lacks others' commits, so its server tells it.
    pub fn hear(device: &Replica, told: Vec<TakenBack>) -> Result<()> {
        let (session, mut batch) = (device.session()?, Batch::default());
        let now = device.now();
        let told =
            told.into_iter().map(|it| if it.is_recent(now) { it } else { TakenBack { heard: now, ..it } });
        Notices::add(&session, &mut batch, device.name(), told.collect())?;
        commit_if_any(&session, batch)
    }

    fn add(session: &Session, batch: &mut Batch, member: &str, told: Vec<TakenBack>) -> Result<()> {
        let known = Notices::all(session, member)?;
        let all = known.iter().cloned().chain(told).unique_by(|it| it.commit).tail(MOST_TOLD).collect_vec();
        if all != known {
            TAKEN_BACK.set(batch, &member.into(), &Notices(all));
        }
        Ok(())
    }

    /// The ledger says what each commit is for, so a van hears however mainline reaches it.
    pub(super) fn follow(
        session: &Session,
        batch: &mut Batch,
        (old, new): (Ledger, Ledger),
        now: u64,
    ) -> Result<()> {
        let mut fresh = BTreeMap::<String, Vec<TakenBack>>::new();
        // To a clone, none of history is news. A van with work of its own has only joined an empty fleet.
        let is_clone = old.len() == 0 && INBOX.all(session).next().is_none();
        for gained in new.purposes_since(session, if is_clone { new } else { old }) {
            let (commit, summary, purpose) = gained?;
            let member = match &purpose {
                Purpose::Rejects(work) | Purpose::RevertsSome(work) => Some(work.author.clone()),
                Purpose::Reverts(target) => {
                    let level = new.commits(session, &target.height.to_be_bytes());
                    let found = level.filter_ok(|(id, _)| purpose.reverts(*id)).next().transpose()?;
                    found.map(|(_, summary)| summary.author)
                }
                _ => None,
            };
            if let Some(member) =
                member.filter(|it| *it != summary.author && names::check_received(it).is_ok())
            {
                let reason = Reason { message: summary.message, purpose };
                let (is_rejection, keys) = (reason.reads_as_rejection(), summary.edits);
                let (by, message) = (summary.author, reason.message);
                fresh.entry(member).or_default().push(TakenBack {
                    commit,
                    by,
                    is_rejection,
                    keys,
                    message,
                    heard: now,
                });
            }
        }
        fresh.into_iter().try_for_each(|(member, told)| Notices::add(session, batch, &member, told))
    }
}
