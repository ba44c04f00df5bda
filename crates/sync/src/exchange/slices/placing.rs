//! Giving a device's commits their ledgers as they arrive, by link or by bundle. A device has only the hashes.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_core::replica::commits::Commits;
use larch_core::replica::coverage::{LedgerSearch, Piecing, SureSight, footing_for, has_footing, stray};
use larch_core::replica::{current, inbox};
use larch_history::{Commit, CommitId, HeldCommit, Ledger, Slice};
use larch_store::Session;
use larch_tree::{Hash, KeyRange};
use serde::{Deserialize, Serialize};

use super::Cutter;
use crate::tables::{COMMITS, INBOX};
use crate::{Replica, Result};

/// So many commits of the inbox are looked at, for a ledger of which the wanted one is the lower part.
const MOST_COMMITS_TRIED: usize = 32;

/// What a device knows that one of its commits had seen.
#[derive(Serialize, Deserialize)]
pub struct Seen {
    /// Ledgers that the commit's own covers, newest first.
    trail: Vec<Hash>,
    /// How the device's own commits in that ledger differ from those of the last `Seen` in the same call or bundle.
    gained: Vec<CommitId>,
    lost: Vec<CommitId>,
}

/// On a device: tells what each commit of one call or bundle had seen.
#[derive(Default)]
pub struct Witness(Ledger);

impl Witness {
    pub fn seen_by(&mut self, session: &Session, held: &HeldCommit) -> Result<Seen> {
        let change = std::mem::replace(&mut self.0, held.ledger).difference(session, held.ledger)?;
        let lost = [change.lost, change.written_off].concat();
        Ok(Seen { trail: Slice::trail(session, held.ledger)?, gained: change.gained, lost })
    }
}

/// On a server: places the commits of one call or bundle, lowest first.
#[derive(Default)]
pub struct Placer {
    /// What the next commit had seen. There is no trail if the device has not said.
    trail: Option<Vec<Hash>>,
    own: BTreeSet<CommitId>,
    /// They may not be stored yet.
    placed: BTreeMap<CommitId, HeldCommit>,
    piecing: Piecing,
    /// Those that must wait on the device.
    pub unplaced: BTreeSet<CommitId>,
}

pub struct Placed {
    pub held: HeldCommit,
    /// A new footing, to be stored with it.
    pub footing: Option<HeldCommit>,
}

impl Placed {
    pub fn into_commits(self) -> impl Iterator<Item = HeldCommit> {
        self.footing.into_iter().chain([self.held])
    }
}

impl Placer {
    /// Call it for every commit, even one that is not to be placed.
    pub fn hear(&mut self, seen: Option<Seen>) {
        self.trail = seen.map(|Seen { trail, gained, lost }| {
            self.own.extend(gained);
            lost.iter().for_each(|id| _ = self.own.remove(id));
            trail
        });
    }

    /// `None` if the commit must wait until the depots have found its ledger, or know that to be lost.
    pub fn place(&mut self, cutter: &Cutter, session: &Session, held: HeldCommit) -> Result<Option<Placed>> {
        let (id, commit) = (held.id, &held.commit);
        let found = self.ledger_for(cutter, session, commit)?;
        let is_on_unplaced = commit.parents.iter().any(|it| self.unplaced.contains(it));
        let Some((ledger, footing)) = found.filter(|_| !is_on_unplaced) else {
            self.unplaced.insert(id);
            return Ok(None);
        };
        commit.check_ledger(session, ledger, ledger)?;
        let held = HeldCommit { ledger, ..held };
        self.placed.insert(id, held.clone());
        Ok(Some(Placed { held, footing }))
    }

    /// The ledger to store the commit with, and any footing that it needs.
    fn ledger_for(
        &mut self,
        cutter: &Cutter,
        session: &Session,
        commit: &Commit,
    ) -> Result<Option<(Ledger, Option<HeldCommit>)>> {
        let last =
            self.placed.values().next_back().map(|it| it.ledger).filter(|it| it.hash() == commit.ledger);
        let here = cutter.ledger_here(session, commit.ledger)?.or(last);
        if let Some(ledger) = here.map_or_else(|| ledger_below(session, commit), |it| Ok(Some(it)))? {
            return Ok(Some((ledger, None)));
        } else if has_footing(session, commit.id())? {
            return Ok(Some((Ledger::default(), None)));
        }
        let search = cutter.search(session);
        let find =
            |id| self.placed.get(&id).cloned().map_or_else(|| COMMITS.get(session, &id), |it| Ok(Some(it)));
        let part = self.sure_sight(&search, commit)?.map(|it| it.ledger(&search, cutter.device.name(), find));
        let part = part.transpose()?;
        if let Some(whole) = part.filter(|it| it.hash() == commit.ledger) {
            return Ok(Some((whole, None)));
        }
        // A footing would leave out the device's earlier commits that still wait, and so conflict with them.
        let is_due = search.is_lost(commit.ledger)? && self.unplaced.is_empty();
        if is_due && let Some(ledger) = search.made_again(commit.ledger)? {
            return Ok(Some((ledger, None)));
        }
        if let Some(part) = part.filter(|_| is_due)
            && let Some(ledger) =
                self.piecing.ledger_of(session, commit, part, self.placed.values().cloned())?
        {
            return Ok(Some((ledger, None)));
        }
        let footing = part.filter(|_| is_due).map(|part| footing_for(cutter.server, session, commit, part));
        Ok(footing.transpose()?.map(|footing| (Ledger::default(), Some(footing))))
    }

    /// `None` if the device has not said.
    fn sure_sight(&self, search: &LedgerSearch, commit: &Commit) -> Result<Option<SureSight>> {
        let own = self.own.iter().copied().take_while(|id| id.height < commit.height);
        self.trail.as_ref().map(|trail| SureSight::new(search, trail, own)).transpose()
    }

    /// Has a depot take the commit that could not be placed all the same, to wait there for its ledger. Gives what to store
    /// with it, or `None` if the device must first say what it had seen.
    pub fn take_as_stray(&mut self, search: &LedgerSearch, held: &HeldCommit) -> Result<Option<SureSight>> {
        if !(search.depot.duties().merges && held.lacks_its_ledger() && self.unplaced.iter().eq([&held.id])) {
            return Ok(None);
        }
        let sight = self.sure_sight(search, &held.commit)?;
        if sight.is_some() {
            self.unplaced.clear();
            self.placed.insert(held.id, held.clone());
        }
        Ok(sight)
    }
}

/// Whether a server needs the commit from its device, or needs to hear what it had seen.
pub fn is_lacking(session: &Session, id: CommitId) -> Result<bool> {
    Ok(!Commits::read(session)?.state(id)?.is_admitted()
        || stray(session, id)?.is_some() && SureSight::of(session, id)?.is_none())
}

impl Cutter<'_> {
    /// On a van: those of the `sought` commits that it lacks, unless it knows another member to have made them.
    pub fn may_be_the_devices(
        &self,
        session: &Session,
        sought: impl IntoIterator<Item = CommitId>,
    ) -> Result<BTreeSet<CommitId>> {
        let (ledger, mut found) = (current(session)?.mainline.ledger, BTreeSet::new());
        for id in sought {
            let may_be = ledger.summary(session, id)?.is_none_or(|it| it.author == self.device.name());
            found.extend((may_be && !COMMITS.has(session, &id)?).then_some(id));
        }
        Ok(found)
    }

    /// The device's commits that are in mainline or the inbox. `None` if mainline has all of the device's ledger, `theirs`.
    pub fn all_taken(&self, session: &Session, theirs: Option<Ledger>) -> Result<Option<BTreeSet<CommitId>>> {
        let (ledger, name) = (current(session)?.mainline.ledger, self.device.name());
        if theirs.map_or(Ok(false), |it| it.first_gained_since(session, ledger).map(|it| it.is_none()))? {
            return Ok(None);
        }
        let merged = ledger.commits(session, &[]).filter_map_ok(|(id, it)| (it.author == name).then_some(id));
        let mut all: BTreeSet<_> = merged.try_collect()?;
        for id in INBOX.keys(session)? {
            all.extend(COMMITS.get(session, &id)?.filter(|it| it.author() == name).map(|it| it.id));
        }
        Ok(Some(all))
    }
}

/// Those of a device's `commits` that work in a depot's inbox waits for.
pub fn sought_among(
    server: &Replica,
    session: &Session,
    commits: &BTreeSet<CommitId>,
) -> Result<BTreeSet<CommitId>> {
    let may_seek = server.duties().merges && !commits.is_empty();
    let waiting = if may_seek { inbox(session)?.waiting } else { Vec::new() };
    Ok(waiting.into_iter().flat_map(|(_, needs)| needs).filter(|id| commits.contains(id)).collect())
}

/// The ledger of a commit that other work waits for is often just the lower part of that work's, or of mainline's.
fn ledger_below(session: &Session, commit: &Commit) -> Result<Option<Ledger>> {
    let lower = KeyRange::from(..commit.height.to_be_bytes()).into();
    let later = INBOX.all(session).filter_ok(|(id, ())| id.height > commit.height);
    let ledger_of = |item: Result<(CommitId, ())>| -> Result<_> {
        Ok(COMMITS.get(session, &item?.0)?.map(|it| it.ledger))
    };
    let later = later.take(MOST_COMMITS_TRIED).map(ledger_of);
    let mainline = current(session)?.mainline.ledger;
    let if_merged = mainline.has_merged(session, commit.id())?.then_some(mainline);
    for fuller in later.chain([Ok(if_merged)]).filter_map(Result::transpose) {
        let ledger = Ledger(fuller?.0.slice(session, &lower)?);
        if ledger.hash() == commit.ledger {
            return Ok(Some(ledger));
        }
    }
    Ok(None)
}
