//! Giving a restored device its own later commits, by link or by bundle. It learns of them from its slice's entries.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::coverage::DeviceStanding;
use larch_core::replica::{Lock, commit_if_any};
use larch_history::{Commit, CommitId, Footing, HeldCommit, KeptLedger, Ledger, Slice, Whole};
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Edit, Hash};
use larch_trust::Signature;
use serde::{Deserialize, Serialize};

use super::Cutter;
use super::cutter::ledgers_before;
use crate::exchange::packing::unpack;
use crate::exchange::sections::Reader;
use crate::tables::{COMMITS, UNRETURNED};
use crate::{Access, Replica, Result, Role};

/// A commit on its way back to its device. Its change follows it.
#[derive(Serialize, Deserialize)]
pub struct Returned {
    commit: Commit,
    signature: Signature,
    step: Step,
}

/// How what a commit had seen differs from the ledger that the device asks to compare it with.
#[derive(Serialize, Deserialize)]
struct Step {
    /// The server lacks that ledger, so it compares with an empty one.
    is_from_nothing: bool,
    /// The commit's ledger, or its footing's if that is lost. The next commit is compared with this.
    to: Hash,
    commits: u64,
    /// Ledgers that it covers, oldest first. `None` if it covers the one that it is compared with, and so that one's trail.
    new_trail: Option<Vec<Hash>>,
    /// The device's commits.
    gained: Vec<CommitId>,
    lost: Vec<CommitId>,
}

impl Returned {
    /// Leaves out what a van cannot prove, since a false trail could let the commit replace writes that it never saw.
    pub fn told_by(mut self, server: Role) -> Returned {
        if server != Role::Depot {
            self.step.to = self.commit.ledger;
            self.step.new_trail.iter_mut().for_each(Vec::clear);
        }
        self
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
        commits.into_iter().map(|id| self.give_back(session, id, &mut after)).flatten_ok().collect()
    }

    /// `None` unless the commit is here, is the device's own, and has only keys that the device may still read. It moves
    /// `after` on to the ledger that the next commit is compared with.
    pub fn give_back(
        &self,
        session: &Session,
        id: CommitId,
        after: &mut Hash,
    ) -> Result<Option<(Returned, HeldCommit)>> {
        let name = self.device.name();
        let Some(held) = COMMITS.if_here(session, &id)?.filter(|it| it.author() == name && !it.commit.bulk)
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
        let Some(seen) = self.seen_by(session, &held)? else { return Ok(None) };
        let known = self.ledger_here(session, *after)?;
        let before = known.unwrap_or_default();
        let goes_on = known.is_some() && before.gained_since(session, seen).next().transpose()?.is_none();
        let step = Step {
            is_from_nothing: known.is_none(),
            to: seen.hash(),
            commits: seen.len(),
            new_trail: (!goes_on).then(|| ledgers_before(session, seen)).transpose()?,
            gained: own(seen, before)?,
            lost: own(before, seen)?,
        };
        *after = step.to;
        Ok(Some((Returned { commit: held.commit.clone(), signature: held.signature, step }, held)))
    }

    /// The commit's ledger, or the part that its footing records. With `None` the device asks a depot later.
    fn seen_by(&self, session: &Session, held: &HeldCommit) -> Result<Option<Ledger>> {
        if !held.lacks_its_ledger() {
            return Ok(Some(held.ledger));
        }
        let footings =
            Footing::all_for(session, held.id)?.into_iter().filter(|_| self.server.duties().merges);
        let highest = footings.rev().find_map(|id| COMMITS.get(session, &id).transpose()).transpose()?;
        Ok(highest.map(|footing| footing.ledger))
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

    /// For the commits that slices have listed, and that have yet to come.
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
    pub fn store(&mut self, device: &Replica) -> Result<()> {
        if self.commits.is_empty() {
            return Ok(());
        }
        let _turn = device.lock(Lock::Mainline)?;
        let (session, mut batch) = (device.session()?, Batch::default());
        for held in self.commits.drain(..) {
            // Another process may have been first, or made this a full van.
            if UNRETURNED.has(&session, &held.id)? {
                larch_core::replica::coverage::store_returned(&mut batch, &held);
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
        }
        commit_if_any(&session, batch)
    }

    pub fn take(
        &mut self,
        (device, standing): (&Replica, &DeviceStanding),
        Returned { commit, signature, step }: Returned,
        change: Reader,
    ) -> Result<()> {
        let (session, id) = (&standing.session, commit.id());
        commit.check(device.fleet(), &signature)?;
        let (change, marks, saves) = unpack(change, session, Default::default(), &commit)?;
        let Step { is_from_nothing, to, commits, new_trail, gained, lost } = step;
        let edit = |id: &CommitId| {
            let known = standing.mainline.ledger.0.get(session, &id.to_bytes())?;
            let entry = self.entries.get(id).cloned().or(known).filter(|_| gained.binary_search(id).is_ok());
            Ok(Edit { key: id.to_bytes().into(), value: entry })
        };
        let before = if is_from_nothing { Ledger::default() } else { self.last };
        let own = Ledger(before.0.apply(session, gained.iter().chain(&lost).sorted().dedup().map(edit))?);
        let slice_of = |ledger| Slice {
            of: Whole { id: commit.mainline, ledger, commits, next_height: commit.height },
            coverage: self.coverage.clone(),
        };
        let is_on_first = Slice::under(session, self.first)?.is_some_and(|it| it.of.id == commit.mainline);
        let seen = slice_of(to).ledger_never_held(session, own, new_trail.as_deref())?;
        let ledger = match to == commit.ledger {
            _ if is_on_first => self.first,
            true => seen,
            false => slice_of(commit.ledger).ledger_never_held(session, seen, None)?,
        };
        (self.after, self.last) = (to, if to == commit.ledger { ledger } else { seen });
        if self.lacking.contains(&id) {
            self.commits.push(HeldCommit {
                id,
                commit,
                signature,
                arrived: device.now(),
                change,
                ledger,
                marks,
                saves,
            });
        }
        Ok(())
    }
}
