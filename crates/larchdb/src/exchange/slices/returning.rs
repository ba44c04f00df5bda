//! Giving a restored device its own later commits, by link or by bundle. It learns of them from its slice's entries.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Edit, Hash};
use larch_trust::Signature;
use serde::{Deserialize, Serialize};

use super::Cutter;
use crate::exchange::packing::unpack;
use crate::exchange::sections::Reader;
use crate::history::{Commit, CommitId, HeldCommit, KeptLedger, Ledger, Slice, Whole};
use crate::replica::Lock;
use crate::replica::commits::Commits;
use crate::replica::coverage::DeviceStanding;
use crate::tables::{COMMITS, UNRETURNED};
use crate::{Access, Replica, Result};

/// A commit on its way back to its device. Its change follows it.
#[derive(Serialize, Deserialize)]
pub struct Returned {
    commit: Commit,
    signature: Signature,
    /// `None` if the server lacks either ledger.
    step: Option<Step>,
}

/// How a commit's ledger differs from that of the commit before it, or for the first, of the device's mainline.
#[derive(Serialize, Deserialize)]
struct Step {
    commits: u64,
    has_lost_none: bool,
    /// The device's commits.
    gained: Vec<CommitId>,
    lost: Vec<CommitId>,
}

impl Returned {
    /// The ledger that the next commit's is compared with, if this one's was with `after`.
    fn leads_to(&self, after: Hash) -> Hash {
        if self.step.is_some() { self.commit.ledger } else { after }
    }
}

impl Cutter<'_> {
    /// Those of the ascending `commits` that can be given back.
    pub fn give_all_back(
        &self,
        session: &Session,
        commits: impl IntoIterator<Item = CommitId>,
        mut after: Hash,
    ) -> Result<Vec<(Returned, HeldCommit)>> {
        let give = |id| Ok(self.give_back(session, id, after)?.inspect(|(it, _)| after = it.leads_to(after)));
        commits.into_iter().map(give).flatten_ok().collect()
    }

    /// `None` unless the commit is here, is the device's own, and has only keys that the device may still read.
    pub fn give_back(
        &self,
        session: &Session,
        id: CommitId,
        after: Hash,
    ) -> Result<Option<(Returned, HeldCommit)>> {
        let name = self.device.name();
        let Some(held) = COMMITS.get(session, &id)?.filter(|it| it.author() == name && !it.commit.bulk)
        else {
            return Ok(None);
        };
        let allowed = Access::of(self.device).only.unwrap_or_else(Coverage::all);
        if held.writes_beyond(session, &allowed)? {
            return Ok(None);
        }
        let own = |ledger: Ledger, since| -> Result<Vec<_>> {
            ledger
                .gained_since(session, since)
                .filter_map_ok(|(id, it)| (it.author == name).then_some(id))
                .collect()
        };
        let step = match self.ledger_here(session, after)?.filter(|_| !held.lacks_its_ledger()) {
            Some(before) => Some(Step {
                commits: held.ledger.len(),
                has_lost_none: before.gained_since(session, held.ledger).next().transpose()?.is_none(),
                gained: own(held.ledger, before)?,
                lost: own(before, held.ledger)?,
            }),
            None => None,
        };
        Ok(Some((Returned { commit: held.commit.clone(), signature: held.signature, step }, held)))
    }
}

/// On a device: gives each commit that comes back a ledger like those of the commits that it has kept.
pub struct Homecoming {
    /// The commits that an offer lists and the device has never heard of.
    pub lacking: BTreeSet<CommitId>,
    entries: BTreeMap<CommitId, Bytes>,
    /// The fleet's ledger that the next commit's is compared with, and the device's form of that.
    pub after: Hash,
    last: Ledger,
    /// The device's ledger before it heard of these commits.
    first: Ledger,
    coverage: Coverage,
    pub commits: Vec<HeldCommit>,
}

impl Homecoming {
    pub fn of(
        DeviceStanding { session, mainline, slice, needed, .. }: &DeviceStanding,
        entries: BTreeMap<CommitId, Bytes>,
    ) -> Result<Homecoming> {
        let mut lacking = BTreeSet::new();
        for (&id, _) in entries.iter().filter(|(_, entry)| !entry.is_empty()) {
            if !COMMITS.has(session, &id)? && !mainline.ledger.has_merged(session, id)? {
                lacking.insert(id);
            }
        }
        let after = slice.as_ref().map_or(Ledger::default().hash(), |it| it.of.ledger);
        Ok(Homecoming {
            lacking,
            entries,
            after,
            last: mainline.ledger,
            first: mainline.ledger,
            coverage: needed.clone(),
            commits: Vec::new(),
        })
    }

    /// For the commits that earlier servers listed and could not give.
    pub fn overdue(standing: &DeviceStanding) -> Result<Homecoming> {
        let (session, mut overdue) = (&standing.session, Homecoming::of(standing, BTreeMap::new())?);
        for item in UNRETURNED.all(session) {
            let (id, KeptLedger { ledger }) = item?;
            if overdue.lacking.is_empty()
                && let Some(slice) = Slice::under(session, ledger)?
            {
                (overdue.after, overdue.last, overdue.first) = (slice.of.ledger, ledger, ledger);
            }
            overdue.lacking.insert(id);
        }
        Ok(overdue)
    }

    /// What a bundle says to ask for them.
    pub fn request(&self) -> Option<(Hash, BTreeSet<CommitId>)> {
        (!self.lacking.is_empty()).then(|| (self.after, self.lacking.clone()))
    }

    /// Stores the overdue commits that have come. The caller's session keeps their trees.
    pub fn store(self, device: &Replica) -> Result<()> {
        if self.commits.is_empty() {
            return Ok(());
        }
        let _turn = device.lock(Lock::Mainline)?;
        let session = device.session()?;
        for held in &self.commits {
            // Another process may have been first, or made this a full van.
            if UNRETURNED.has(&session, &held.id)? {
                let mut batch = Batch::default();
                Commits::store(&mut batch, held);
                UNRETURNED.remove(&mut batch, &held.id);
                session.commit(batch)?;
            }
        }
        Ok(())
    }

    pub fn take(
        &mut self,
        (device, standing): (&Replica, &DeviceStanding),
        Returned { commit, signature, step }: Returned,
        change: Reader,
    ) -> Result<()> {
        let (session, id) = (&standing.session, commit.id());
        commit.check(device.fleet(), &signature)?;
        let (change, marks) = unpack(change, session, Default::default(), &commit)?;
        let (mut own, mut trail_of) = (Ledger::default(), Ledger::default());
        if let Some(Step { has_lost_none, gained, lost, .. }) = &step {
            let edit = |id: &CommitId| {
                let known = standing.mainline.ledger.0.get(session, &id.to_bytes())?;
                let entry =
                    self.entries.get(id).cloned().or(known).filter(|_| gained.binary_search(id).is_ok());
                Ok(Edit { key: id.to_bytes().into(), value: entry })
            };
            own = Ledger(self.last.0.apply(session, gained.iter().chain(lost).sorted().dedup().map(edit))?);
            trail_of = if *has_lost_none { self.last } else { trail_of };
        }
        let commits = step.as_ref().map_or(0, |it| it.commits);
        let of = Whole { id: commit.mainline, ledger: commit.ledger, commits, next_height: commit.height };
        let ledger = match Slice::under(session, self.first)?.is_some_and(|it| it.of.id == of.id) {
            true => self.first,
            false => {
                Slice { of, coverage: self.coverage.clone() }.ledger_never_held(session, own, trail_of)?
            }
        };
        if step.is_some() {
            (self.after, self.last) = (commit.ledger, ledger);
        }
        if self.lacking.contains(&id) {
            self.commits.push(HeldCommit {
                id,
                commit,
                signature,
                arrived: device.now(),
                change,
                ledger,
                marks,
            });
        }
        Ok(())
    }
}
