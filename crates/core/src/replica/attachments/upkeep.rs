//! Keeping the files and their records true to each other: tidying, verifying and backing up.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_attachments::Error::Damaged;
use larch_attachments::Id;
use larch_store::{OnProgress, Progress, Stage, is_bad_sector};

use super::{AttachmentCount, Attachments, Holding, Place, Source, Summary};
use crate::replica::days;
use crate::tables::{DAMAGED_ATTACHMENTS, PURGES};
use crate::{Error, Result};

const PAGE: usize = 1024;
/// A server reads every attachment that it must keep once in this time. 15 TB is then 6 MB a second.
const SCRUB_HOURS: u64 = 30 * 24;
/// For how long a transfer that has stopped can resume.
const UNFINISHED_DAYS: u32 = 7;

/// What [`verify`](crate::Replica::verify) found of the attachments.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifiedAttachments {
    /// Those that were read whole.
    pub sound: AttachmentCount,
    /// Those that are damaged or missing. None of their bytes is given out until a peer has mended them.
    pub damaged: Vec<Id>,
}

impl Attachments<'_> {
    /// Calls `visit` for the records of some places, a page at a time, so that no session stays open for long.
    #[doc(hidden)]
    pub fn each_page(
        self,
        places: &[Place],
        mut visit: impl FnMut(&[(Id, Holding)]) -> Result<()>,
    ) -> Result<()> {
        let mut page = self.page(places, None, PAGE)?;
        while let Some(&(last, _)) = page.last() {
            visit(&page)?;
            page = self.page(places, Some(last), PAGE)?;
        }
        Ok(())
    }

    /// Removes what killed processes and abandoned transfers have left. If room `is_short`, it does not wait for their time.
    pub(super) fn sweep(self, is_short: bool) -> Result<()> {
        let (session, now) = (self.0.session()?, self.0.now());
        self.folder().sweep(|file| {
            let is_old =
                file.written.is_some_and(|written| now.saturating_sub(written) > days(UNFINISHED_DAYS));
            let Some(id) = file.id.filter(|_| !file.is_empty) else { return Ok(is_old || !file.is_empty) };
            let is_needed =
                || Holding::find(&session, id).map(|it| it.is_some_and(|it| it.0 != Place::Cached));
            Ok(PURGES.has(&session, &id)? || (is_short || is_old) && !is_needed()?)
        })
    }

    /// For whoever is making room in the store, which must go on although the volume is away.
    pub(in crate::replica) fn sweep_if_able(self) {
        self.mark_if_able();
        let swept =
            self.require_volume().and_then(|()| self.sweep(false)).and_then(|()| self.remove_purged_files());
        _ = swept.inspect_err(|error| self.0.carry_on_after("removing unfinished attachments", error));
    }

    /// Takes in files that have no record, as after a crash, or after a restore that left their volume as it was. Lists
    /// for mending those that have a record and no file, as on a new volume.
    #[doc(hidden)]
    pub fn tidy(self) -> Result<()> {
        self.recall_purges()?;
        self.mark_if_able();
        self.require_volume()?;
        self.sweep(false)?;
        self.forget_failed_wants()?;
        self.give_up_unnamed()?;
        let mut listed = BTreeSet::new();
        for first in 0..=u8::MAX {
            let (ids, session) = (self.folder().list(first)?, self.0.session()?);
            listed.extend(ids.iter().copied());
            for id in ids {
                if Holding::find(&session, id)?.is_none() || DAMAGED_ATTACHMENTS.has(&session, &id)? {
                    self.adopt(id)?;
                }
            }
        }
        self.each_page(&Place::HELD, |page| {
            let mut unlisted = page.iter().map(|it| it.0).filter(|id| !listed.contains(id)).peekable();
            match unlisted.peek() {
                Some(_) => self.edit(|register| unlisted.try_for_each(|id| register.note_if_missing(id))),
                None => Ok(()),
            }
        })
    }

    /// The same, for work that must go on although the disk is full or the volume is away.
    pub(in crate::replica) fn tidy_if_able(self) {
        if self.has_folder()
            && let Err(error) = self.tidy()
        {
            tracing::warn!(%error, "files of attachments that have no record are not taken in");
        }
    }

    fn adopt(self, id: Id) -> Result<()> {
        self.edit(|register| match register.folder.open_labelled(id) {
            _ if PURGES.has(&register.session, &id)? => register.remove(id),
            Ok(Some((label, _))) => {
                let source = if label.author().name() == self.0.name() { Source::Own } else { Source::Taken };
                register.record(id, label.reference().bytes, source, None)
            }
            Err(Damaged(_)) => register.set_aside(id),
            other => other.map(drop).map_err(Error::from),
        })
    }

    /// After a depot has joined or been revoked, gives each record the place that it now has.
    #[doc(hidden)]
    pub fn place_again(self) -> Result<()> {
        let session = self.0.session()?;
        let (summary, depots) = (Summary::read(&session)?, self.depots(&session)?);
        if summary.placed_among == depots || summary.uses == 0 {
            return Ok(());
        }
        let roster = self.0.roster(&session)?;
        drop(session);
        // What a depot has only read may be the last copy, once another is gone.
        if self.0.duties().keeps_history
            && summary.placed_among.difference(&depots).any(|&it| !roster.is_retired(it))
        {
            let keep = |it: &mut Holding| it.source = it.source.max(Source::Taken);
            self.each_page(&[Place::Cached], |page| {
                self.edit(|register| page.iter().try_for_each(|(id, _)| register.update(*id, keep)))
            })?;
        }
        // What a depot owes, it owes whoever joins or leaves.
        let places =
            if self.0.duties().keeps_history { &[Place::Kept][..] } else { &[Place::Owed, Place::Cached] };
        self.each_page(places, |page| {
            self.edit(|register| page.iter().try_for_each(|(id, _)| register.update(*id, |_| ())))
        })?;
        self.edit(|register| {
            register.summary.placed_among = depots;
            Ok(())
        })
    }

    /// On a depot: takes those of these files that are sound out of its cache for good, since they may be the last copies.
    #[doc(hidden)]
    pub fn keep_cached(self, ids: impl IntoIterator<Item = Id>) -> Result<()> {
        for id in ids {
            if self.is_sound(id, drop)? == Some(true) {
                let keep = |it: &mut Holding| it.source = it.source.max(Source::Taken);
                self.0.despite_full_disk(|| self.edit(|register| register.update(id, keep)))?;
            }
        }
        Ok(())
    }

    /// Reads a file through, and sets it aside if it is damaged.
    #[doc(hidden)]
    pub fn rehash(self, id: Id) -> Result<()> {
        if self.is_sound(id, drop)? != Some(true) {
            self.edit(|register| register.set_aside(id))?;
        }
        Ok(())
    }

    /// Rehashes every file. A damaged one is set aside, if the replica `may_change`.
    pub(in crate::replica) fn verify(
        self,
        may_change: bool,
        on_progress: OnProgress,
    ) -> Result<VerifiedAttachments> {
        // A volume that is away shows as the files that are missing.
        if may_change && !self.is_volume_away()? {
            self.require_volume()?;
            self.remove_purged_files()?;
        }
        let total = Summary::read(&self.0.session()?)?.totals.iter().map(|it| it.bytes).sum();
        let (mut found, mut done) = (VerifiedAttachments::default(), 0);
        self.each_page(&Place::ALL, |page| {
            for (id, holding) in page {
                if may_change {
                    _ = self.take_back(*id);
                }
                let is_sound = self.is_sound(*id, |bytes| {
                    done += bytes;
                    on_progress.inspect(|tell| {
                        tell(Progress { stage: Stage::Verifying, done: done.min(total), total })
                    });
                })?;
                match is_sound {
                    Some(true) => found.sound.add(holding.bytes),
                    // It has been dropped or purged meanwhile, or this is a backup, which has no cache.
                    None if !self.is_still_held(*id, may_change)? => {}
                    _ => {
                        found.damaged.push(*id);
                        if may_change {
                            _ = self.noting_damage(*id, Damaged(*id));
                        }
                    }
                }
            }
            Ok(())
        })?;
        Ok(found)
    }

    /// A file is removed before its record, so this waits for any removal that is under way, if it `may_lock`.
    fn is_still_held(self, id: Id, may_lock: bool) -> Result<bool> {
        let _turn = may_lock.then(|| self.0.lock(crate::replica::Lock::Attachments).ok());
        self.must_keep_all(&[id])
    }

    /// Rehashes those whose turn it is in this hour, so that rot is found while the other copy is still sound.
    #[doc(hidden)]
    pub fn scrub(self) -> Result<()> {
        if self.is_volume_away()? {
            return Ok(());
        }
        let hour = self.0.now() / 3600 % SCRUB_HOURS;
        let start_of = |hour: u64| (u128::MAX / u128::from(SCRUB_HOURS)) * u128::from(hour);
        let is_due = |id: &Id| hour + 1 == SCRUB_HOURS || u128::from_be_bytes(id.0) < start_of(hour + 1);
        for place in [Place::Owed, Place::Kept] {
            let session = self.0.session()?;
            let ids = place.table().from(&session, &Id(start_of(hour).to_be_bytes())).map_ok(|it| it.0);
            let due: Vec<Id> = ids.take_while(|id| id.as_ref().map_or(true, is_due)).try_collect()?;
            drop(session);
            due.into_iter().try_for_each(|id| self.rehash(id))?;
        }
        Ok(())
    }

    /// `None` if its file is not there.
    pub(super) fn is_sound(self, id: Id, mut on_read: impl FnMut(u64)) -> Result<Option<bool>> {
        let mut read = || {
            let Some((label, mut pieces)) = self.folder().open_labelled(id)? else { return Ok(None) };
            pieces.all().try_for_each(|piece| pieces.read(piece).map(|it| on_read(it.len() as u64)))?;
            Ok(Some(label.check(self.0.fleet()).is_ok()))
        };
        match read() {
            Err(Damaged(_)) => Ok(Some(false)),
            Err(larch_attachments::Error::Io(error)) if is_bad_sector(&error) => Ok(Some(false)),
            outcome => Ok(outcome?),
        }
    }
}

#[test]
fn a_month_of_scrubbing_finds_all_damage() {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    let (disk, now) = (larch_store::MemoryDisk::new(), Arc::new(AtomicU64::new(1 << 30)));
    let time = now.clone();
    let clock = Arc::new(move || time.load(Relaxed));
    let environment = crate::Environment { disk: Arc::new(disk.clone()), clock, ..Default::default() };
    let depot = crate::Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
    for number in 0..40 {
        depot.branch("main").unwrap().attach([number], &b"photo"[..]).unwrap();
    }
    let files = disk.files().into_iter().filter(|it| it.starts_with("/depot/attachments"));
    files.take(30).for_each(|file| disk.flip(&file, 1).unwrap());
    for _ in 0..SCRUB_HOURS {
        now.fetch_add(3600, Relaxed);
        depot.attachments().scrub().unwrap();
    }
    assert_eq!(depot.attachments().status().unwrap().damaged, 30);
}

#[test]
fn a_removal_that_is_under_way_is_no_damage() {
    let dir = tempfile::tempdir().unwrap();
    let depot = crate::Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let (photo, _) = depot.branch("main").unwrap().attach("photo", &b"a gate"[..]).unwrap();
    let (reader, (done, ended)) = (depot.clone(), std::sync::mpsc::channel::<()>());
    let verifying = depot.attachments().edit(|register| {
        register.remove(photo.id)?;
        let verifying =
            std::thread::spawn(move || reader.attachments().verify(true, None).inspect(|_| drop(done)));
        _ = ended.recv_timeout(std::time::Duration::from_millis(300));
        Ok(verifying)
    });
    assert!(verifying.unwrap().join().unwrap().unwrap().damaged.is_empty());
}
