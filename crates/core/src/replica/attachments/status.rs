//! Where a replica's attachments are.

use std::collections::BTreeSet;

use larch_attachments::Id;
use larch_records::AttachmentCount;
use larch_store::Session;

use super::volume::Volume;
use super::{Attachments, Holding, Place, Source, Summary};
use crate::Result;
use crate::tables::{DAMAGED_ATTACHMENTS, OWED_ATTACHMENTS};

/// How a replica's attachments stand, when it last heard from a depot. None is in two of the counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AttachmentStatus {
    /// On a van: those that were attached here, and that no depot has.
    pub undelivered: AttachmentCount,
    /// On a van: those of other crews that it carries, and that no depot has.
    pub carried: AttachmentCount,
    /// Those that just one of the fleet's several depots has. They stay here until a second has them.
    pub on_one_depot: AttachmentCount,
    /// On a depot: those that it keeps, and that another depot has too, if the fleet has another. On a van: those that
    /// are not sent, because the crew's branch does not name them.
    pub kept: AttachmentCount,
    /// Those that may be dropped, and fetched again.
    pub cached: AttachmentCount,
    /// How many of all those are damaged or missing here, and wait for a peer that has them.
    pub damaged: u64,
    /// Why the last try to pass some on failed.
    pub obstacle: Option<String>,
    /// Whether their volume is not mounted. None is stored then, and purged files stay until it is back.
    pub is_volume_away: bool,
}

impl Attachments<'_> {
    /// The room left for them, unless they share the store's disk.
    #[doc(hidden)]
    pub fn room_on_own_volume(self) -> Result<Option<u64>> {
        let (room, folder) = (self.0.room(), self.folder());
        (!room.is_shared_with(folder.root())).then(|| room.for_attachments(folder.root())).transpose()
    }

    /// How they stand.
    pub fn status(self) -> Result<AttachmentStatus> {
        let session = self.0.session()?;
        let (summary, depots) = (Summary::read(&session)?, self.depots(&session)?);
        let [owed, kept, cached] = Place::ALL.map(|place| summary.total(place));
        let mut status = AttachmentStatus {
            kept,
            cached,
            damaged: DAMAGED_ATTACHMENTS.all(&session).count() as u64,
            obstacle: summary.obstacle.filter(|_| owed.count > 0),
            is_volume_away: self.is_volume_away()?,
            ..AttachmentStatus::default()
        };
        if !self.0.duties().keeps_history {
            let unnamed = self.unnamed()?;
            for record in OWED_ATTACHMENTS.all(&session) {
                let (id, holding) = record?;
                let count = match (holding.depots.is_disjoint(&depots), holding.source) {
                    _ if unnamed.contains(&id) => &mut status.kept,
                    (true, Source::Own) => &mut status.undelivered,
                    (true, _) => &mut status.carried,
                    (false, _) => &mut status.on_one_depot,
                };
                count.add(holding.bytes);
            }
        } else if depots.len() > 1 {
            status.on_one_depot = owed;
        } else {
            status.kept = AttachmentCount { count: kept.count + owed.count, bytes: kept.bytes + owed.bytes };
        }
        Ok(status)
    }

    /// On a depot: whether it could give any file that no other depot is known to have.
    #[doc(hidden)]
    pub fn owes_sound_files(self) -> Result<bool> {
        let session = self.0.session()?;
        for record in OWED_ATTACHMENTS.all(&session) {
            if !DAMAGED_ATTACHMENTS.has(&session, &record?.0)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records how a try to pass them on ended. A depot answered for all of them after so many `waits` had begun.
    #[doc(hidden)]
    pub fn note_try(self, waits: u64, obstacle: Option<String>) -> Result<()> {
        self.0.despite_full_disk(|| {
            self.edit(|register| {
                register.summary.asked_after_waits = register.summary.asked_after_waits.max(waits);
                register.summary.obstacle.clone_from(&obstacle);
                Ok(())
            })
        })
    }

    /// On a van: those that no depot had when one was last asked.
    pub(in crate::replica) fn at_no_depot(self, session: &Session) -> Result<Vec<Undelivered>> {
        if self.0.duties().keeps_history {
            return Ok(Vec::new());
        }
        let (depots, unnamed, mut found) = (self.depots(session)?, self.unnamed()?, Vec::new());
        for record in OWED_ATTACHMENTS.all(session) {
            let (id, holding) = record?;
            if holding.depots.is_disjoint(&depots) && !unnamed.contains(&id) {
                found.push(Undelivered { id, holding, is_damaged: DAMAGED_ATTACHMENTS.has(session, &id)? });
            }
        }
        Ok(found)
    }

    /// Whether it is the crew's own and surely damaged, so that it matters only if the branch names it. A file that is
    /// merely missing may be sound on a volume that is away, and a device cannot see what names one beyond its ranges.
    pub(in crate::replica) fn is_judged_by_name(self, file: &Undelivered) -> bool {
        let is_in_view =
            |key: &[u8]| self.0.snapshot(self.0.default_branch()).and_then(|it| it.contains(key)).is_ok();
        file.is_damaged
            && file.holding.source == Source::Own
            && self.folder().has_part_of(file.id).unwrap_or(false)
            && self.folder().label_set_aside(file.id).ok().flatten().is_none_or(|it| is_in_view(it.key()))
    }

    /// Whether a depot has said, since so many waits had begun, that it has all that was attached here. It fails once
    /// only damaged ones are left, unless the crew has replaced those.
    pub(in crate::replica) fn are_delivered(self, waits: u64) -> Result<bool> {
        let session = self.0.session()?;
        let summary = Summary::read(&session)?;
        if summary.signals.owed == 0 || summary.asked_after_waits < waits {
            return Ok(summary.signals.owed == 0);
        }
        let mut own = self.at_no_depot(&session)?;
        own.retain(|it| it.holding.source == Source::Own);
        if own.iter().any(|it| !it.is_damaged) {
            return Ok(false);
        }
        let damaged = BTreeSet::from_iter(own.iter().map(|it| it.id));
        let Some(&first) = damaged.first() else { return Ok(true) };
        // In any doubt it is needed.
        match self.0.snapshot(self.0.default_branch())?.names_one_of(&damaged).unwrap_or(Some(first)) {
            Some(_) if self.volume()? == Volume::Away => Err(self.away()),
            Some(id) => Err(larch_attachments::Error::Damaged(id).into()),
            None => Ok(true),
        }
    }
}

pub(in crate::replica) struct Undelivered {
    pub id: Id,
    pub holding: Holding,
    pub is_damaged: bool,
}
