//! The records of the attachments that are here. Every change to them, and to a file's name, is made under one lock.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_attachments::{Folder, Id, Staged};
use larch_store::{Batch, Session};
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use super::{AttachmentCount, Attachments, Holding, Place, Source, Volume};
use crate::replica::{Lock, commit_if_any};
use crate::tables::{
    ATTACHMENT_SUMMARY, CACHED_ATTACHMENTS, DAMAGED_ATTACHMENTS, KEPT_ATTACHMENTS, OWED_ATTACHMENTS,
    UNCOMMITTED_ATTACHMENTS,
};
use crate::{Replica, Result};

/// Counts that grow when a serving node has something new to do. All are 0 on a replica that has met no attachment.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Signals {
    /// Of those that are owed or kept. It is 1 or more once there is any file, which may turn out to be the last copy.
    pub owed: u64,
    pub purges: u64,
    /// Of readers' wants, and of damage.
    pub wanted: u64,
    /// Whether any bytes have ever come here, so that a purge may concern this replica.
    pub has_had_bytes: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub signals: Signals,
    /// By [`Place`].
    pub totals: [AttachmentCount; 3],
    /// The last [`Holding::used`].
    pub uses: u64,
    pub cache_limit: Option<u64>,
    /// How many waits had begun before a depot was last asked about all that is owed.
    pub asked_after_waits: u64,
    /// The depots that were in good standing when every record was last given its place.
    pub placed_among: BTreeSet<PublicKey>,
    /// Why the last try to pass some on failed.
    pub obstacle: Option<String>,
}

impl Summary {
    pub fn read(session: &Session) -> Result<Summary> {
        let mut summary = ATTACHMENT_SUMMARY.get(session, &())?.unwrap_or_default();
        summary.signals.owed = summary.signals.owed.max(summary.uses.min(1));
        Ok(summary)
    }

    pub fn has_had_files(&self) -> bool {
        self.uses > 0 || self.signals.has_had_bytes
    }

    pub fn total(&self, place: Place) -> AttachmentCount {
        self.totals[place as usize]
    }
}

impl Place {
    pub const ALL: [Place; 3] = [Place::Owed, Place::Kept, Place::Cached];
    /// Those whose files may not be dropped.
    pub const HELD: [Place; 2] = [Place::Owed, Place::Kept];

    pub fn table(self) -> super::OwnedTable<Id, Holding> {
        match self {
            Place::Owed => OWED_ATTACHMENTS,
            Place::Kept => KEPT_ATTACHMENTS,
            Place::Cached => CACHED_ATTACHMENTS,
        }
    }
}

impl Holding {
    pub fn find(session: &Session, id: Id) -> Result<Option<(Place, Holding)>> {
        let find = |place: Place| Ok(place.table().get(session, &id)?.map(|holding| (place, holding)));
        Place::ALL.into_iter().find_map(|place| find(place).transpose()).transpose()
    }
}

/// One change to the records. It reads them as they were, so it may change each attachment only once.
pub struct Register<'a> {
    pub(super) replica: &'a Replica,
    pub(super) folder: Folder,
    pub(super) session: Session,
    pub(super) batch: Batch,
    pub summary: Summary,
    /// Those in good standing.
    pub(super) depots: BTreeSet<PublicKey>,
}

impl Attachments<'_> {
    #[doc(hidden)]
    pub fn edit<T>(self, change: impl FnOnce(&mut Register) -> Result<T>) -> Result<T> {
        let _turn = self.0.lock(Lock::Attachments)?;
        let session = self.0.session()?;
        let (before, depots) = (Summary::read(&session)?, self.depots(&session)?);
        let (folder, summary) = (self.folder(), before.clone());
        let mut register =
            Register { replica: self.0, folder, session, batch: Batch::default(), summary, depots };
        let outcome = change(&mut register)?;
        let Register { session, mut batch, summary, .. } = register;
        if summary != before {
            ATTACHMENT_SUMMARY.set(&mut batch, &(), &summary);
        }
        commit_if_any(&session, batch).map(|()| outcome)
    }

    #[doc(hidden)]
    pub fn depots(self, session: &Session) -> Result<BTreeSet<PublicKey>> {
        Ok(self.0.roster(session)?.depots().map(|it| it.key()).collect())
    }

    /// Up to `count` records of some places, from the first id after `after`. One that moves between those places
    /// while a caller goes through the pages is still given once.
    #[doc(hidden)]
    pub fn page(self, places: &[Place], after: Option<Id>, count: usize) -> Result<Vec<(Id, Holding)>> {
        let (session, mut page) = (self.0.session()?, Vec::new());
        for place in places {
            let records = place.table().from(&session, &after.unwrap_or(Id([0; 16])));
            records.filter_ok(|it| Some(it.0) != after).take(count).process_results(|it| page.extend(it))?;
        }
        page.sort_by_key(|it| it.0);
        page.truncate(count);
        Ok(page)
    }

    /// The depots that have it, as far as this depot knows. None unless it keeps the file itself.
    #[doc(hidden)]
    pub fn keepers(self, session: &Session, id: Id) -> Result<BTreeSet<PublicKey>> {
        Ok(match Holding::find(session, id)? {
            Some((Place::Owed | Place::Kept, holding)) if self.folder().has(id)? => {
                holding.depots.into_iter().chain([self.0.key()]).collect()
            }
            _ => BTreeSet::new(),
        })
    }
}

impl Attachments<'_> {
    /// Those of `ids` whose files are in place. The others are listed for mending.
    #[doc(hidden)]
    pub fn whole_among(self, ids: Vec<Id>) -> Result<Vec<Id>> {
        let (folder, mut whole) = (self.folder(), Vec::new());
        for id in ids {
            if folder.has(id)? { whole.push(id) } else { self.edit(|register| register.note_if_missing(id))? }
        }
        Ok(whole)
    }

    /// Records a depot's word of who keeps each. If it was asked as a `partner`, it speaks only for itself.
    /// A file that a van has only fetched is owed once it has no keeper, unless it `may_be_elsewhere`.
    #[doc(hidden)]
    pub fn note_keepers(
        self,
        word: &[(Id, BTreeSet<PublicKey>)],
        partner: Option<PublicKey>,
        may_be_elsewhere: bool,
    ) -> Result<()> {
        let namesakes = partner.map(|it| self.namesakes(it)).transpose()?.unwrap_or_default();
        self.edit(|register| {
            word.iter().try_for_each(|(id, keepers)| {
                // A file that no commit has ever named stays here.
                let is_last_copy = keepers.is_empty()
                    && !may_be_elsewhere
                    && !UNCOMMITTED_ATTACHMENTS.has(&register.session, id)?;
                register.update(*id, |it| match partner {
                    Some(partner) => {
                        it.depots.retain(|depot| !namesakes.contains(depot));
                        it.depots.extend(keepers.get(&partner));
                    }
                    None if is_last_copy => {
                        (it.source, it.depots) = (it.source.max(Source::Taken), BTreeSet::new())
                    }
                    None => it.depots.clone_from(keepers),
                })
            })
        })
    }

    /// A depot's key, and any other of its name. A depot that has replaced another speaks for the lost disk too.
    #[doc(hidden)]
    pub fn namesakes(self, depot: PublicKey) -> Result<BTreeSet<PublicKey>> {
        let roster = self.0.roster(&self.0.session()?)?;
        let name = roster.member(&depot).map(|it| it.certificate.name());
        Ok(roster.depots().filter(|it| Some(it.name()) == name).map(|it| it.key()).chain([depot]).collect())
    }
}

impl Register<'_> {
    pub(super) fn place_of(&self, holding: &Holding) -> Place {
        holding.place(self.replica.duties().keeps_history, &self.depots)
    }

    fn set(&mut self, id: Id, old: Option<(Place, Holding)>, new: Option<Holding>) {
        let new = new.map(|it| (self.place_of(&it), it));
        if new == old {
            return;
        }
        let was_held = old.as_ref().is_some_and(|(place, _)| *place != Place::Cached);
        if let Some((place, holding)) = old {
            place.table().remove(&mut self.batch, &id);
            self.summary.totals[place as usize].take(holding.bytes);
        }
        if let Some((place, holding)) = new {
            place.table().set(&mut self.batch, &id, &holding);
            if place == Place::Cached && was_held {
                DAMAGED_ATTACHMENTS.remove(&mut self.batch, &id);
            }
            self.summary.totals[place as usize].add(holding.bytes);
            self.summary.signals.owed += u64::from(place != Place::Cached);
        }
    }

    /// Changes a record, if there is one, and moves it to where it then belongs.
    pub fn update(&mut self, id: Id, change: impl FnOnce(&mut Holding)) -> Result<()> {
        if let Some((place, old)) = Holding::find(&self.session, id)? {
            let mut new = old.clone();
            change(&mut new);
            new.depots.retain(|depot| self.depots.contains(depot) && *depot != self.replica.key());
            // A backup lists the cache without its files, and nobody can owe one of those.
            let is_gone = place == Place::Cached && self.place_of(&new) != place && self.is_gone(id)?;
            self.set(id, Some((place, old)), (!is_gone).then_some(new));
        }
        Ok(())
    }

    /// A file that is missing may be sound on a volume that is away.
    fn is_gone(&self, id: Id) -> Result<bool> {
        Ok(!self.folder.has(id)? && self.replica.attachments().volume()? != Volume::Away)
    }

    /// Puts a whole file in place, and records it. `also_at` is the depot that handed it over.
    pub(super) fn add(&mut self, staged: Staged, source: Source, also_at: Option<PublicKey>) -> Result<()> {
        let reference = staged.label().reference();
        self.replica.attachments().require_unpurged(&self.session, reference.id)?;
        staged.put_in_place()?;
        self.record(reference.id, reference.bytes, source, also_at)
    }

    /// Records a file that is in place.
    pub(super) fn record(
        &mut self,
        id: Id,
        bytes: u64,
        source: Source,
        also_at: Option<PublicKey>,
    ) -> Result<()> {
        let (old, used) = (Holding::find(&self.session, id)?, self.next_use());
        let mut new = old.clone().map_or(Holding { bytes, source, depots: BTreeSet::new(), used }, |it| it.1);
        (new.source, new.used) = (new.source.max(source), used);
        // A van is offered only what its neighbour knows of at no depot, so what it had heard is in doubt.
        if source == Source::Taken && !self.replica.duties().keeps_history {
            new.depots.clear();
        }
        // Any of these may be the one that keeps it, so its leaving must be noticed.
        if source == Source::Fetched && self.replica.duties().keeps_history {
            self.summary.placed_among.extend(&self.depots);
        }
        // A depot may apply a bundle of its own, which is no second copy.
        new.depots.extend(also_at.filter(|it| *it != self.replica.key()));
        self.set(id, old, Some(new));
        if DAMAGED_ATTACHMENTS.has(&self.session, &id)? {
            DAMAGED_ATTACHMENTS.remove(&mut self.batch, &id);
            self.summary.signals.owed += 1;
        }
        Ok(())
    }

    pub(super) fn next_use(&mut self) -> u64 {
        self.summary.uses += 1;
        self.summary.uses
    }

    /// Removes an attachment's bytes and its record.
    pub(super) fn remove(&mut self, id: Id) -> Result<()> {
        self.folder.remove_after(id, || self.replica.store().check_in_place().map_err(crate::Error::from))?;
        self.forget(id)
    }

    /// Removes an attachment's record.
    pub(super) fn forget(&mut self, id: Id) -> Result<()> {
        self.set(id, Holding::find(&self.session, id)?, None);
        DAMAGED_ATTACHMENTS.remove(&mut self.batch, &id);
        UNCOMMITTED_ATTACHMENTS.remove(&mut self.batch, &id);
        Ok(())
    }

    /// Takes a damaged file out of use, and keeps its sound pieces.
    pub(super) fn set_aside(&mut self, id: Id) -> Result<()> {
        if self.folder.has(id)? {
            self.folder.set_aside(id)?;
        }
        self.note_if_missing(id)
    }

    /// Lists an attachment for mending if this replica should have its file, and has not.
    pub fn note_if_missing(&mut self, id: Id) -> Result<()> {
        match Holding::find(&self.session, id)? {
            _ if self.folder.has(id)? || DAMAGED_ATTACHMENTS.has(&self.session, &id)? => {}
            Some((Place::Owed | Place::Kept, _)) => {
                tracing::warn!("attachment {id} is damaged or missing, and waits for a peer that has it");
                DAMAGED_ATTACHMENTS.set(&mut self.batch, &id, &());
                self.summary.signals.wanted += 1;
            }
            cached if self.is_gone(id)? => self.set(id, cached, None),
            _ => {}
        }
        Ok(())
    }
}
