//! Choosing what a full replica gives a device that asks for its slice.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_core::proof::stamp_of;
use larch_core::replica::coverage::{LedgerSearch, Pin, Pinned, Screen, Wanted};
use larch_core::replica::rescue::unless_damaged;
use larch_core::replica::retained;
use larch_core::replica::review::Notices;
use larch_history::deletions::DeletionNews;
use larch_history::{Commit, CommitId, HeldCommit, Ledger, Mainline, Slice, Version, Whole};
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash};
use larch_trust::Certificate;

use super::evidence::Evidence;
use super::gains::Gains;
use super::{Answer, Ask, Held, Leaving, Offer, RecentCommits, SliceName, is_of_own_mainline};
use crate::tables::{COMMITS, HEAD, INBOX};
use crate::{Access, Error, Replica, Result};

/// Cutting a range afresh writes about as many nodes as editing so many keys.
const EDITS_FOR_A_RANGE: usize = 4;

pub struct Cutter<'a> {
    pub server: &'a Replica,
    pub device: &'a Certificate,
}

/// What a server that is linked to the device may know.
#[derive(Clone, Copy, Default)]
pub struct Shortcuts<'a> {
    pub recent: Option<&'a RecentCommits>,
    /// In order, at least those of the device's keys that have changed since the slice that it holds.
    pub changed: Option<&'a [Bytes]>,
}

#[allow(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub enum Cut {
    /// Why there is no slice to send.
    Nothing(Answer),
    Slice {
        /// With no delta yet.
        offer: Box<Offer>,
        /// What the device holds, if that is known here.
        holds: Option<Version>,
        version: Version,
    },
}

/// What a device gives up as it moves to a server's mainline.
#[derive(Default)]
struct Passage {
    /// Commits that its own had merged.
    written_off: Vec<CommitId>,
    /// As in [`Offer::trail_ends`].
    trail_ends: Option<Hash>,
}

impl Cutter<'_> {
    pub fn search<'a>(&'a self, session: &'a Session) -> LedgerSearch<'a> {
        LedgerSearch { depot: self.server, session }
    }

    /// `theirs` is the ledger of the device's mainline, if it could be found. The slice is pinned for next time
    /// once `pins` is committed.
    pub fn cut(
        &self,
        (session, pins): (&Session, &mut Batch),
        mainline: Mainline,
        ask: &Ask,
        theirs: Option<Ledger>,
        shortcuts: Shortcuts,
    ) -> Result<Cut> {
        let (of, keys, held) = (Whole::describing(session, mainline)?, ask.keys(), ask.held.as_ref());
        let is_depot = self.server.duties().merges;
        // A copy of the device may have sent one of its commits long ago.
        let mut merged =
            ask.commits.iter().filter(|_| is_depot).map(|&id| mainline.ledger.has_merged(session, id));
        let is_current =
            merged.all(|is_merged| matches!(is_merged, Ok(false))) && (!is_depot || ask.untold.is_empty());
        if is_current && held.is_some_and(|held| held.slice.of == of && held.slice.coverage == keys) {
            return Ok(Cut::Nothing(Answer::Same { lacks_saves: false }));
        }
        let roster = self.server.roster(session)?;
        let head = HEAD
            .get(session, &())?
            .filter(|head| !is_depot && head.claim.to == of.id && head.still_counts(&roster));
        let copy = self.copy_of(session, held)?;
        let theirs = theirs.map_or_else(|| self.rebuilt(session, ask, mainline.ledger), |it| Ok(Some(it)))?;
        let mut passage = match (held, theirs) {
            // A proof shows the records next to each range.
            _ if !is_depot && (head.is_none() || Access::of(self.device).only.is_some()) => None,
            (None, _) => Some(Passage::default()),
            // Each of a depot's own mainlines has all of the one before.
            _ if is_depot && copy.is_some() => Some(Passage::default()),
            (_, Some(theirs)) => passage_between(session, theirs, mainline.ledger)?,
            (_, None) => None,
        };
        let mut is_lost = false;
        if let (None, Some(held)) = (&passage, held) {
            is_lost = self.search(session).is_lost(held.slice.of.ledger)?;
            if let Some(leaving) = ask.leaving.as_ref().filter(|_| is_lost) {
                passage = self.passage_from_a_loss(session, leaving, mainline.ledger)?;
            }
        }
        let Some(Passage { written_off, trail_ends }) = passage else {
            let behind = Answer::Behind { mainline: of.id, commits: of.commits, is_lost };
            return Ok(Cut::Nothing(behind));
        };

        let is_own = |ledger: Ledger, id| -> Result<bool> {
            Ok(ledger.summary(session, id)?.is_none_or(|summary| summary.author == self.device.name()))
        };
        let shared = trail_ends.map(|root| self.search(session).here(root)).transpose()?.flatten();
        let followed = theirs.or(copy.map(|it| it.trees.ledger)).or(shared).unwrap_or_default();
        // A device that comes from another depot usually has a mainline that this one had too, and no longer keeps.
        let was_own = || is_of_own_mainline(session, followed, mainline.ledger).unwrap_or(false);
        let recent = shortcuts.recent.filter(|_| is_depot && held.is_some() && (copy.is_some() || was_own()));
        let gained = held.map(|_| self.gained(session, [followed, mainline.ledger], &keys, recent));
        let gained = gained.transpose()?.unwrap_or_default();
        let Gains { own, imports } = self.gains(session, ask, &gained, mainline.ledger)?;
        let untold = held.map_or(keys.clone(), |held| keys.without(&held.slice.coverage)).union(&ask.untold);
        let deletions = DeletionNews::gather(session, mainline.ledger, gained, &keys, &untold);
        let (mut entries, screen) = (BTreeMap::new(), Screen::of(self.device));
        for &id in ask.commits.union(&own).chain(&written_off) {
            if is_own(mainline.ledger, id)? && is_own(theirs.unwrap_or_default(), id)? {
                entries.extend(screen.entry(session, mainline.ledger, id)?.map(|entry| (id, entry)));
            }
        }
        for &id in written_off.iter().filter(|_| is_lost) {
            entries.entry(id).or_default();
        }
        let holds = copy.map(|it| it.trees.version);
        let few_changed = shortcuts.changed.filter(|it| it.len() < keys.spans().len() * EDITS_FOR_A_RANGE);
        let version = match holds.zip(few_changed) {
            Some((holds, changed)) => screen.edit(session, mainline.version, changed, holds)?,
            None => screen.slice(session, mainline.version, &keys, holds.unwrap_or_default())?,
        };
        let sent = Pinned { of: of.id, trees: Mainline { version, ..mainline } };
        let slices = copy.into_iter().chain([sent]).dedup().collect();
        Pin::new(slices, &keys, self.server.now()).store(pins, self.device.key());
        let mut taken_back = Vec::new();
        let notices = Notices::all(session, self.device.name())?.into_iter();
        for notice in notices.filter(|it| it.is_rejection || it.is_recent(self.server.now())) {
            if !theirs.unwrap_or_default().lists(session, notice.commit)? {
                taken_back.push(screen.notice(session, notice)?);
            }
        }
        let trail_begins = match held.is_none() || trail_ends == Some(Ledger::default().hash()) {
            true => ledgers_before(session, mainline.ledger)?,
            false if ask.lacks_a_trail => ledgers_before(session, followed)?,
            false => Vec::new(),
        };
        let mut offer = Box::new(Offer {
            of,
            roots: version.roots(),
            entries,
            delta: None,
            evidence: None,
            own_work: Vec::new(),
            trail_ends,
            trail_begins,
            taken_back,
            imports,
            deletions: unless_damaged(deletions)?,
            last_sealed: larch_core::replica::dates::arrivals::Order::read(session)?.last_sealed,
            restored: self.server.last_restored(session)?.filter(|_| is_depot),
        });
        if let Some(copy) = copy {
            let is_new = |id| Ok(!copy.trees.ledger.lists(session, id)?);
            offer.choose_own_work(
                session,
                |id| if ask.commits.contains(&id) { is_new(id) } else { Ok(false) },
            )?;
        }
        offer.evidence =
            head.map(|head| Evidence::gather(session, head, mainline, version, ask, &offer)).transpose()?;
        Ok(Cut::Slice { offer, holds, version })
    }

    /// The slice that the device has: its pin, or a fresh cut of a mainline that is kept.
    pub fn copy_of(&self, session: &Session, held: Option<&Held>) -> Result<Option<Pinned>> {
        let Some(Held { slice, stamp }) = held else { return Ok(None) };
        Wanted::check_asked(&slice.coverage)?;
        if Access::require_readable(self.device, &slice.coverage).is_err() {
            return Ok(None);
        }
        let is_it = |copy: &Pinned| copy.of == slice.of.id && stamp_of(&copy.trees.version.roots()) == *stamp;
        if let Some(pinned) = Pin::read(session, self.device.key())?.slices.into_iter().find(is_it) {
            return Ok(Some(pinned));
        }
        let Some(whole) = retained(session, slice.of.id)? else { return Ok(None) };
        let version =
            Screen::of(self.device).slice(session, whole.version, &slice.coverage, Version::default())?;
        let trees = Mainline { version, ..whole };
        Ok(Some(Pinned { of: slice.of.id, trees }).filter(is_it))
    }

    /// The pinned slice with that name.
    pub fn pinned_as(&self, session: &Session, name: SliceName) -> Result<Option<Held>> {
        let Pin { slices, keys, .. } = Pin::read(session, self.device.key())?;
        for Pinned { of, trees } in slices {
            let slice =
                Slice { of: Whole { id: of, ..Whole::describing(session, trees)? }, coverage: keys.clone() };
            let held = Held { slice, stamp: stamp_of(&trees.version.roots()) };
            if held.name() == name {
                return Ok(Some(held));
            }
        }
        Ok(None)
    }

    /// A ledger that the device names, if it is on this disk.
    pub fn ledger_here(&self, session: &Session, root: Hash) -> Result<Option<Ledger>> {
        let mut pinned = Pin::read(session, self.device.key())?.slices.into_iter().map(|it| it.trees.ledger);
        Ok(self.search(session).here(root)?.or_else(|| pinned.find(|ledger| ledger.hash() == root)))
    }

    /// The ledger of the device's mainline, if that has gained only the device's commits since one that `own` covers.
    fn rebuilt(&self, session: &Session, ask: &Ask, own: Ledger) -> Result<Option<Ledger>> {
        let Some((held, leaving)) = ask.held.as_ref().zip(ask.leaving.as_ref()) else { return Ok(None) };
        let merged = leaving.kept.iter().chain(&leaving.dropped).filter(|id| !ask.commits.contains(id));
        let edits = merged
            .sorted()
            .dedup()
            .map(|id| Ok(Edit { key: id.to_bytes().into(), value: own.0.get(session, &id.to_bytes())? }));
        let ledger = Ledger(self.search(session).newest_covered(&leaving.trail)?.0.apply(session, edits)?);
        Ok((ledger.hash() == held.slice.of.ledger).then_some(ledger))
    }

    /// `None` until `new` has all that the device can give, since its own saves would vanish from its branch.
    fn passage_from_a_loss(
        &self,
        session: &Session,
        leaving: &Leaving,
        new: Ledger,
    ) -> Result<Option<Passage>> {
        let unmerged = |commits: &[CommitId]| -> Result<Vec<_>> {
            commits.iter().map(|&id| Ok((!new.has_merged(session, id)?).then_some(id))).flatten_ok().collect()
        };
        let mut written_off = unmerged(&leaving.kept)?;
        for &id in &written_off {
            // One that stays written off though it was offered again is barred, and will not merge.
            if !new.has_written_off(session, id)? || INBOX.has(session, &id)? {
                return Ok(None);
            }
        }
        written_off.extend(unmerged(&leaving.dropped)?);
        let shared = self.search(session).newest_covered(&leaving.trail)?;
        let is_kept = shared.difference(session, new)?.written_off.is_empty();
        let trail_ends = Some(if is_kept { shared } else { Ledger::default() }.hash());
        Ok(Some(Passage { written_off, trail_ends }))
    }

    /// Refuses a commit that the device cannot have made.
    pub fn check_author(&self, commit: &Commit) -> Result<()> {
        if commit.bulk || commit.summary.author != self.device.name() {
            let id = commit.id().short();
            return Err(Error::Invalid(format!("commit {id} is not one that this device can have made")));
        }
        Ok(())
    }
}

/// Some that the commits of `newest` name, oldest first, with gaps that double with age. Each has all of those before it.
pub(super) fn ledgers_before(session: &Session, newest: Ledger) -> Result<Vec<Hash>> {
    let (mut found, mut later) = (Vec::new(), newest);
    for rank in (0..u64::BITS).map_while(|doublings| newest.len().checked_sub(1 << doublings)) {
        if let Some((id, _)) = newest.at_rank(session, rank)?
            && let Some(HeldCommit { ledger, .. }) = unless_damaged(COMMITS.if_here(session, &id))?.flatten()
            && (1..later.len()).contains(&ledger.len())
            && ledger.gained_since(session, later).next().transpose()?.is_none()
        {
            found.insert(0, ledger.hash());
            later = ledger;
        }
    }
    Ok(found)
}

/// `None` if a replica may not move from one to the other.
fn passage_between(session: &Session, old: Ledger, new: Ledger) -> Result<Option<Passage>> {
    // Unlike a whole comparison, these read no commit that is higher than all of the old.
    if new.is_known_to_include(session, old)
        || new.covers(session, old)? && old.first_gained_since(session, new)?.is_none()
    {
        return Ok(Some(Passage::default()));
    } else if !new.succeeds(session, old)? {
        return Ok(None);
    }
    let written_off = old.difference(session, new)?.written_off;
    Ok(Some(Passage { trail_ends: (!written_off.is_empty()).then(|| Ledger::default().hash()), written_off }))
}
