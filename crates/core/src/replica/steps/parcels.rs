//! Which parcels the shelf keeps, and for how long.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_transfer::{Flaw, Parcel, Shelf};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::binding::bind_old_steps;
use super::forget_partial_step;
use super::keeping::{Verdicts, judge_steps, keeps_old_steps};
use super::volumes::Volume;
use crate::replica::members::calendar::Expired;
use crate::replica::room::Space;
use crate::replica::{Lock, commit_if_any, days};
use crate::tables::{APPLYING, HEAD, PACKED, STEPS, STRAY_BYTES, STRAYS, STREAMED, UPLOADS, plain_record};
use crate::{Replica, Result, tables};

plain_record!(Packed);

/// A transfer on a thin link must outlast any setting, in seconds.
pub(super) const LEAST_LIFETIME: u64 = 6 * 3600;
const STRAY_DAYS: u32 = 3;
/// Beside a server or a sync, a download that has not grown for fewer seconds than this may only be waiting for room.
const IDLE_AFTER: u64 = 60;

#[derive(Clone, Serialize, Deserialize)]
pub struct Packed {
    pub is_patched: bool,
    pub parcel: Parcel,
    pub made: u64,
}

impl Packed {
    /// Files it under the [name](super::uploads::Base::record_of) that its commit and base give.
    pub fn store(&self, batch: &mut Batch, name: crate::CommitId) {
        PACKED.set(batch, &name, self);
    }
}

pub fn open_shelf(replica: &Replica) -> Result<Shelf> {
    Ok(Shelf::open(replica.environment().disk.clone(), &replica.dir().join("parcels"))?)
}

fn named_parcels(session: &Session) -> Result<BTreeSet<Parcel>> {
    let steps = STEPS.all(session).map_ok(|(_, kept)| kept.step).chain(HEAD.get(session, &()).transpose());
    let packed = PACKED.all(session).map_ok(|(_, packed)| packed.parcel);
    let volumes = Volume::newest_first(session).map_ok(|volume| volume.files()).flatten_ok();
    steps.filter_map_ok(|step| step.claim.parcel).chain(packed).chain(volumes).try_collect()
}

/// Reads every parcel that a record names, and returns those that were damaged.
pub fn set_aside_damaged_parcels(replica: &Replica) -> Result<Vec<(Hash, Flaw)>> {
    let parcels = named_parcels(&replica.session()?)?;
    if parcels.is_empty() || replica.store().is_read_only() {
        return Ok(Vec::new());
    }
    let shelf = open_shelf(replica)?;
    parcels
        .into_iter()
        .map(|parcel| Ok(shelf.check(parcel)?.map(|flaw| (parcel.id, flaw))))
        .flatten_ok()
        .collect()
}

/// Binds a depot's old steps. Drops those that have `expired` or are beyond the disk's allowance, and whatever transfers left behind.
pub fn drop_old_parcels(replica: &Replica, expired: Expired, space: Space) -> Result<()> {
    let (shelf, now) = (open_shelf(replica)?, replica.now());
    if keeps_old_steps(replica, &expired) {
        bind_old_steps(replica, &shelf);
    }
    let _turn = replica.lock(Lock::Shelf)?;
    let shelved = shelf.held_bytes()?;
    let (session, mut batch) = (replica.session()?, Batch::default());
    let calendar = replica.calendar(&session)?;
    let is_recent = |time| !calendar.has_run_out(time, LEAST_LIFETIME);
    // Any parcel can be done without, so all give way to a disk that is filling up.
    let (room, mut verdicts) = (space.spare(), Verdicts::within(space.spare()));
    let head = HEAD.get(&session, &())?.and_then(|head| head.claim.parcel);
    verdicts.kept.extend(head.filter(|parcel| parcel.bytes < room).map(|parcel| parcel.id));
    judge_steps((replica, &shelf), (&session, &mut batch), (&expired, space), &mut verdicts)?;
    let mut uploads = BTreeSet::new();
    for item in UPLOADS.all(&session) {
        let (name, upload) = item?;
        if tables::INBOX.has(&session, &upload.id)? {
            uploads.insert(upload.base.record_of(upload.id));
        } else if calendar.has_run_out(upload.begun, days(STRAY_DAYS)) {
            UPLOADS.remove(&mut batch, &name);
        }
    }
    for item in PACKED.all(&session) {
        let (id, packed) = item?;
        let is_wanted =
            is_recent(packed.made) || uploads.contains(&id) || tables::INBOX.has(&session, &id)?;
        if !verdicts.keep(Some(packed.parcel), is_wanted) {
            PACKED.remove(&mut batch, &id);
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        }
    }

    // The rest are downloads. A step that is under way was let in for the room that it needs, and others have a share.
    let Verdicts { kept, dropped, .. } = verdicts;
    let downloads =
        shelved.into_iter().filter(|(id, _)| !kept.contains(id)).sorted_by_key(|(_, bytes)| *bytes);
    let downloaded: u64 = downloads.as_slice().iter().map(|(_, bytes)| bytes).sum();
    let is_full = space.is_full(downloaded);
    // One look cannot tell whether the disk will stay full, but a process that is downloading can.
    let is_minded = (is_full || downloaded > room) && Lock::Downloads.try_take(replica.store())?.is_none();
    let is_spared = is_full && is_minded;
    let applying = APPLYING.get(&session, &())?.and_then(|step| step.claim.parcel);
    let (mut strays, mut used) = (BTreeSet::new(), 0);
    for (id, bytes) in downloads {
        let has_grown = STRAY_BYTES.get(&session, &id)? != Some(bytes);
        let idle_since = STRAYS.get(&session, &id)?.filter(|_| !has_grown);
        let is_waiting = is_minded && idle_since.is_some_and(|since| since.abs_diff(now) < IDLE_AFTER);
        let is_under_way = has_grown || is_waiting || applying.is_some_and(|parcel| parcel.id == id);
        used += if is_under_way { 0 } else { bytes };
        let is_stale = idle_since.is_some_and(|since| calendar.has_run_out(since, days(STRAY_DAYS)));
        let gives_way = !is_spared && (is_full || !is_under_way && used > room);
        if dropped.contains(&id) || is_stale || gives_way {
            shelf.remove(id)?;
        } else if strays.insert(id) && idle_since.is_none() {
            STRAYS.set(&mut batch, &id, &now);
            STRAY_BYTES.set(&mut batch, &id, &bytes);
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        }
    }
    for id in STRAYS.keys(&session)?.iter().filter(|id| !strays.contains(id)) {
        STRAYS.remove(&mut batch, id);
        STRAY_BYTES.remove(&mut batch, id);
        batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
    }
    commit_if_any(&session, batch)?;
    if is_full && !is_spared {
        forget_partial_trees(replica)?;
    }
    // Loans and pins hold whole versions, so those that a doubted clock keeps give way to a disk that is filling up.
    if calendar.is_doubted() && space.has_usual_room() {
        return Ok(());
    }
    super::end_loans(replica)?;
    Ok(larch_transfer::expire_pins(replica.store(), now)?)
}

/// The parcels that no record names, with their lengths.
fn downloads(replica: &Replica, shelf: &Shelf) -> Result<Vec<(Hash, u64)>> {
    let named = BTreeSet::from_iter(named_parcels(&replica.session()?)?.iter().map(|parcel| parcel.id));
    Ok(shelf.list()?.into_iter().filter(|(id, _)| !named.contains(id)).collect())
}

/// Whether the disk has so little room that every download should give way.
pub fn is_too_full_for_downloads(replica: &Replica) -> Result<bool> {
    if !replica.room().is_tight_with(0)? {
        return Ok(false);
    }
    let downloaded = downloads(replica, &open_shelf(replica)?)?.iter().map(|(_, bytes)| bytes).sum();
    Ok(replica.room().space()?.is_full(downloaded))
}

/// Whether the disk is full, and a server or a sync is waiting to see if it stays so before its downloads give way.
pub fn is_sparing_downloads(replica: &Replica) -> Result<bool> {
    Ok(is_too_full_for_downloads(replica)?
        && !downloads(replica, &open_shelf(replica)?)?.is_empty()
        && Lock::Downloads.try_take(replica.store())?.is_none())
}

/// Frees the room of all unfinished downloads, if the disk is full.
pub fn give_way_if_full(replica: &Replica) -> Result<()> {
    if is_too_full_for_downloads(replica)? && replica.despite_full_disk(|| give_up_downloads(replica))? {
        tracing::debug!("downloads give way to a full disk");
        replica.gc()?;
    }
    Ok(())
}

/// Drops all that unfinished downloads have brought, and says whether there was any. A collection then frees their trees.
pub fn give_up_downloads(replica: &Replica) -> Result<bool> {
    let shelf = open_shelf(replica)?;
    let downloads = downloads(replica, &shelf)?;
    downloads.iter().try_for_each(|(id, _)| shelf.remove(*id))?;
    Ok(forget_partial_trees(replica)? || !downloads.is_empty())
}

fn forget_partial_trees(replica: &Replica) -> Result<bool> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    let was_applying = APPLYING.has(&session, &())? || STREAMED.has(&session, &())?;
    if was_applying {
        forget_partial_step(&mut batch);
    }
    commit_if_any(&session, batch)?;
    Ok(larch_transfer::forget_fetches(replica.store())? || was_applying)
}
