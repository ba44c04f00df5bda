//! The attachments that may be dropped, and the room that all of them may take.

use std::io::ErrorKind::StorageFull;
use std::io::{self};

use itertools::Itertools;
use larch_attachments::{Id, Reference};

use super::{AttachmentCount, Attachments, Holding, Place, Source, Summary, Volume};
use crate::replica::locks::{Lock, Locked};
use crate::tables::CACHED_ATTACHMENTS;
use crate::{Error, Result};

const DEFAULT_LIMIT: u64 = 2_000_000_000;
const DEFAULT_ON_A_DEVICE: u64 = 200_000_000;

impl Attachments<'_> {
    /// The most bytes that the cache keeps. The default is 2 GB, and 200 MB on a device.
    pub fn cache_limit(self) -> Result<u64> {
        let default = if self.0.scope().is_partial()? { DEFAULT_ON_A_DEVICE } else { DEFAULT_LIMIT };
        Ok(Summary::read(&self.0.session()?)?.cache_limit.unwrap_or(default))
    }

    /// Changes that. Attachments that fewer than two depots have stay whatever the limit is.
    pub fn set_cache_limit(self, bytes: u64) -> Result<()> {
        self.edit(|register| Ok(register.summary.cache_limit.replace(bytes)))?;
        self.keep_to_limit(false)
    }

    /// The newest stays, so that one which is larger than the cache can be read.
    #[doc(hidden)]
    pub fn trim_cache(self) -> Result<()> {
        self.keep_to_limit(true)
    }

    /// The same, once depots have taken some files. It reads no record while those may all stay.
    #[doc(hidden)]
    pub fn trim_delivered(self) -> Result<()> {
        let cached = Summary::read(&self.0.session()?)?.total(Place::Cached);
        if cached.room_in_cache() <= self.room_for_second_copies()? { Ok(()) } else { self.trim_cache() }
    }

    fn keep_to_limit(self, spares_newest: bool) -> Result<()> {
        let (session, limit) = (self.0.session()?, self.cache_limit()?);
        if Summary::read(&session)?.total(Place::Cached).room_in_cache() <= limit {
            return Ok(());
        }
        let room = self.room_for_second_copies()?;
        let (mut second_copies, mut newest) = (AttachmentCount::default(), (0, AttachmentCount::default()));
        for record in CACHED_ATTACHMENTS.all(&session).filter(|_| room > 0) {
            let (_, Holding { source, bytes, used, .. }) = record?;
            if source != Source::Fetched {
                second_copies.add(bytes);
            } else if spares_newest && used > newest.0 {
                newest = (used, AttachmentCount { count: 1, bytes });
            }
        }
        let limit =
            limit.max(newest.1.room_in_cache()).saturating_add(second_copies.room_in_cache().min(room));
        self.drop_cached(|_, left| left.room_in_cache() <= limit, spares_newest)
    }

    /// The only depot may be restored from before a file came. So beyond the limit, a van keeps what it has delivered
    /// there while as much of its disk is free.
    fn room_for_second_copies(self) -> Result<u64> {
        if self.delivers_to_one_depot()? {
            self.0.room().for_attachments(self.folder().root())
        } else {
            Ok(0)
        }
    }

    fn delivers_to_one_depot(self) -> Result<bool> {
        Ok(!self.0.duties().keeps_history && self.depots(&self.0.session()?)?.len() == 1)
    }

    /// Drops those that were used longest ago until the bytes freed and what is left say that it `is_done`. Second copies go last.
    fn drop_cached(self, is_done: impl Fn(u64, AttachmentCount) -> bool, spares_newest: bool) -> Result<()> {
        // Files on a volume that is away would lose their records, and free nothing.
        if is_done(0, Summary::read(&self.0.session()?)?.total(Place::Cached))
            || self.volume()? == Volume::Away
        {
            return Ok(());
        }
        let has_second_copies = self.delivers_to_one_depot()?;
        self.edit(|register| {
            let mut all: Vec<_> = CACHED_ATTACHMENTS.all(&register.session).try_collect()?;
            all.sort_by_key(|(_, it)| it.used);
            all.truncate(all.len().saturating_sub(spares_newest.into()));
            all.sort_by_key(|(_, it)| has_second_copies && it.source != Source::Fetched);
            let mut freed = 0;
            for (id, holding) in all {
                if is_done(freed, register.summary.total(Place::Cached)) {
                    break;
                }
                // A depot may have joined or left since this was given its place.
                if register.place_of(&holding) != Place::Cached {
                    register.update(id, |_| ())?;
                    continue;
                }
                if let Some(_unread) = self.keep_for_reader(id)? {
                    freed += holding.bytes;
                    register.remove(id)?;
                }
            }
            Ok(())
        })
    }

    /// Keeps a file from being dropped until the lock is. `None` if somebody else has that lock.
    #[doc(hidden)]
    pub fn keep_for_reader(self, id: Id) -> Result<Option<Locked>> {
        Lock::Reader(id).try_take(self.0.store())
    }

    /// Gives up so many bytes of the cache to the store, if the two share a disk.
    pub(in crate::replica) fn give_way(self, bytes: u64) -> Result<()> {
        let is_any = Summary::read(&self.0.session()?)?.total(Place::Cached).count > 0;
        match is_any && self.0.room().is_shared_with(self.folder().root()) {
            true => self.drop_cached(|freed, _| freed >= bytes, false),
            false => Ok(()),
        }
    }

    /// Sees to it that `bytes` more fit, and says how many do.
    pub(super) fn make_room(self, bytes: u64) -> Result<u64> {
        let room = || self.0.room().for_attachments(self.folder().root());
        let mut free = room()?;
        if free < bytes {
            self.sweep(true)?;
            if self.0.room().is_shared_with(self.folder().root()) && self.0.room().space()?.may_have_garbage()
            {
                self.0.gc()?;
            }
            let cached = Summary::read(&self.0.session()?)?.total(Place::Cached).bytes;
            let short = bytes.saturating_sub(room()?);
            self.drop_cached(|freed, _| freed >= short || short > cached, false)?;
            free = room()?;
        }
        if free < bytes {
            let (name, needed, free) = (self.0.name(), bytes.div_ceil(1 << 20), free >> 20);
            let reason = format!(
                "{name} has no room for the attachment: it needs {needed} MiB more, and {free} MiB are free beyond what \
                is kept for edits"
            );
            return Err(Error::Io(io::Error::new(StorageFull, reason)));
        }
        Ok(free)
    }

    #[doc(hidden)]
    pub fn cached_bytes_among(self, references: &[Reference]) -> Result<u64> {
        let session = self.0.session()?;
        references
            .iter()
            .map(|it| Ok(if CACHED_ATTACHMENTS.has(&session, &it.id)? { it.bytes } else { 0 }))
            .sum()
    }

    /// Keeps these in the cache for longest.
    #[doc(hidden)]
    pub fn renew(self, ids: &[Id]) -> Result<()> {
        self.edit(|register| {
            for &id in ids.iter().unique() {
                let used = register.next_use();
                register.update(id, |it| it.used = used)?;
            }
            Ok(())
        })
    }

    /// That costs a commit, so it is done only for those in the older half.
    #[doc(hidden)]
    pub fn note_use(self, id: Id) {
        let note = || -> Result<()> {
            let session = self.0.session()?;
            let summary = Summary::read(&session)?;
            let is_old = |it: Holding| summary.uses - it.used > summary.total(Place::Cached).count / 2;
            if CACHED_ATTACHMENTS.get(&session, &id)?.is_some_and(is_old) {
                self.renew(&[id])
            } else {
                Ok(())
            }
        };
        _ = note().inspect_err(|error| self.0.carry_on_after("noting the use of an attachment", error));
    }
}
