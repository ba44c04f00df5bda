//! Purges, which every replica keeps for good and passes on.
//!
//! A depot also writes them to a file beside its directory, as it does revocations, so a restore does not take them back.

use std::collections::BTreeSet;
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_attachments::{Id, Purge, Reference};
use larch_records::encoding::{decode_start, encode};
use larch_store::{Access, Batch, Session};
use serde::{Deserialize, Serialize};

use super::Attachments;
use super::register::Register;
use crate::replica::members::doubted::Doubted;
use crate::replica::{Lock, commit_if_any};
use crate::tables::{PURGE_SUMS, PURGES, UNREMOVED_ATTACHMENTS};
use crate::{Error, Result};

const GROUPS: usize = 16;
const LONGEST_RECORD: u64 = 1 << 30;

/// A sum of the purged ids in each group. Two replicas compare only the groups whose sums differ.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PurgeSums([u64; GROUPS]);

fn group_of(id: Id) -> u8 {
    id.0[0] / (256 / GROUPS) as u8
}

impl PurgeSums {
    pub fn read(session: &Session) -> Result<PurgeSums> {
        Ok(PURGE_SUMS.get(session, &())?.unwrap_or_default())
    }

    pub fn groups_unlike(&self, other: &PurgeSums) -> Vec<u8> {
        (0..GROUPS).filter(|&at| self.0[at] != other.0[at]).map(|at| at as u8).collect()
    }

    fn toggle(&mut self, id: Id) {
        self.0[usize::from(group_of(id))] ^= u128::from_be_bytes(id.0) as u64;
    }
}

impl Attachments<'_> {
    /// On a depot: destroys an attachment's bytes here, and on each other replica when it next has a link. It cannot be
    /// undone. The reference stays, and so do all roots and ids. Older backups and bundles keep the bytes.
    pub fn purge(self, reference: &Reference) -> Result<()> {
        let purge = Purge::sign(&self.0.identity(&self.0.session()?)?, reference.id)?;
        self.recall_purges()?;
        self.carry_out(&[purge])?;
        self.write_record().map_err(|error| {
            let path = self.record_path();
            Error::Io(std::io::Error::other(format!(
                "it is purged, but a restore of this depot would undo that, since {} cannot be written ({error}); mend \
                that, and purge it again",
                path.display()
            )))
        })?;
        self.require_volume()
    }

    /// Carries out those that a depot in good standing has signed. One replaces a signature that is no longer good.
    /// A depot keeps the others for its operator.
    #[doc(hidden)]
    pub fn hear_purges(self, mut purges: Vec<Purge>) -> Result<()> {
        let session = self.0.session()?;
        let roster = self.0.roster(&session)?;
        purges.retain(|it| {
            PURGES.get(&session, &it.id).ok().flatten().is_none_or(|known| roster.vet(&known.by).is_err())
                && it.check(self.0.fleet()).is_ok()
        });
        let (purges, doubted): (Vec<_>, Vec<_>) =
            purges.into_iter().partition(|it| roster.vet(&it.by).is_ok());
        if self.0.duties().judges_members && !doubted.is_empty() {
            self.0.despite_full_disk(|| {
                let (session, mut batch) = (self.0.session()?, Batch::default());
                doubted.iter().try_for_each(|it| Doubted::note_purge(&session, &mut batch, &it.by, it.id))?;
                commit_if_any(&session, batch)
            })?;
        }
        if !purges.is_empty() {
            self.carry_out(&purges)?;
            self.write_record_if_able();
        }
        Ok(())
    }

    /// The purges are stored first, so they hold even if no file can be removed.
    fn carry_out(self, purges: &[Purge]) -> Result<()> {
        let change = |register: &mut Register| {
            let mut sums = PurgeSums::read(&register.session)?;
            for purge in purges.iter().unique_by(|it| it.id) {
                register.forget(purge.id)?;
                UNREMOVED_ATTACHMENTS.set(&mut register.batch, &purge.id, &());
                if !PURGES.has(&register.session, &purge.id)? {
                    sums.toggle(purge.id);
                }
                PURGES.set(&mut register.batch, &purge.id, purge);
                register.summary.signals.purges += 1;
            }
            PURGE_SUMS.set(&mut register.batch, &(), &sums);
            Ok(())
        };
        self.0.despite_full_disk(|| self.edit(change))?;
        if let Err(error) = self.finish_purges() {
            tracing::warn!(%error, "purged files stay on the volume for now, and are given to nobody");
        }
        Ok(())
    }

    /// On a van: the purges whose signers are out of the fleet. No peer obeys those, so it asks a depot about them.
    #[doc(hidden)]
    pub fn doubtful_purges(self) -> Result<Vec<Id>> {
        if self.0.duties().judges_members {
            return Ok(Vec::new());
        }
        let session = self.0.session()?;
        let roster = self.0.roster(&session)?;
        PURGES.all(&session).filter_map_ok(|(id, it)| roster.vet(&it.by).is_err().then_some(id)).collect()
    }

    /// On a depot: those whose purges its operator has called a thief's.
    #[doc(hidden)]
    pub fn dismissed_among(self, ids: impl Iterator<Item = Id>) -> Result<BTreeSet<Id>> {
        let session = self.0.session()?;
        ids.map(|id| Ok(Doubted::is_dismissed(&session, id)?.then_some(id))).flatten_ok().collect()
    }

    /// Forgets the purges of `kept`, which a depot has just said that it keeps, if their signer was revoked. A key that was
    /// only replaced was no thief's, unless an operator has `dismissed` the purge. Otherwise the depot has forgotten it.
    #[doc(hidden)]
    pub fn forget_void_purges(self, kept: &BTreeSet<Id>, dismissed: &BTreeSet<Id>) -> Result<()> {
        self.edit(|register| {
            let (roster, mut sums) = (self.0.roster(&register.session)?, PurgeSums::read(&register.session)?);
            let is_void = |it: Purge| match dismissed.contains(&it.id) {
                true => roster.vet(&it.by).is_err(),
                false => roster.is_firmly_revoked(it.by.key()) && !roster.is_retired(it.by.key()),
            };
            for id in kept {
                if PURGES.get(&register.session, id)?.is_some_and(is_void) {
                    PURGES.remove(&mut register.batch, id);
                    sums.toggle(*id);
                    PURGE_SUMS.set(&mut register.batch, &(), &sums);
                }
            }
            Ok(())
        })
    }

    /// A purge must go on spreading once its signer has been lost and revoked, so a depot then signs it itself.
    #[doc(hidden)]
    pub fn purge_to_tell(self, session: &Session, id: Id) -> Result<Option<Purge>> {
        let Some(purge) = PURGES.get(session, &id)? else { return Ok(None) };
        Ok(Some(match self.0.roster(session)?.vet(&purge.by) {
            Ok(()) => purge,
            Err(_) => Purge::sign(&self.0.identity(session)?, id).unwrap_or(purge),
        }))
    }

    /// The purged ids in one of the groups of [`PurgeSums`].
    #[doc(hidden)]
    pub fn purged_in(self, session: &Session, group: u8) -> Result<Vec<Id>> {
        let mut first = Id([0; 16]);
        first.0[0] = group.saturating_mul((256 / GROUPS) as u8);
        let ids = PURGES.from(session, &first).map_ok(|(id, _)| id);
        ids.take_while(|id| id.as_ref().map_or(true, |&id| group_of(id) == group)).collect()
    }

    /// Once in each process, before a depot gives out or takes any bytes: carries out what a restore has forgotten.
    #[doc(hidden)]
    pub fn recall_purges(self) -> Result<()> {
        if !self.0.duties().judges_members || self.0.0.has_recalled_purges.load(Relaxed) {
            return Ok(());
        }
        let (session, (mut purges, _)) = (self.0.session()?, self.read_record(&self.record_path()));
        // A backup that is only read must stay as it is. Once it is put to use, its original's purges are its own.
        let is_in_use = self.0.may_tidy();
        if is_in_use {
            for path in self.0.records_of_originals(&session)? {
                purges.extend(self.read_record(&path.with_extension("purges")).0);
            }
        }
        purges
            .retain(|it| !PURGES.has(&session, &it.id).unwrap_or(false) && it.check(self.0.fleet()).is_ok());
        if !purges.is_empty() {
            self.carry_out(&purges)?;
        }
        if is_in_use {
            self.write_record_if_able();
        }
        self.0.0.has_recalled_purges.store(is_in_use, Relaxed);
        Ok(())
    }

    fn record_path(self) -> PathBuf {
        let mut path = self.0.dir().canonicalize().unwrap_or_else(|_| self.0.dir().into()).into_os_string();
        path.push(format!("-{:.8}.purges", self.0.fleet()));
        path.into()
    }

    /// Also says where the last whole one ends.
    fn read_record(self, path: &Path) -> (Vec<Purge>, u64) {
        let bytes = match self.0.environment().disk.read(path, LONGEST_RECORD) {
            Err(error) if error.kind() != NotFound => {
                tracing::warn!(%error, "the record of purges cannot be read");
                Vec::new()
            }
            read => read.unwrap_or_default(),
        };
        let (mut purges, mut rest) = (Vec::new(), &bytes[..]);
        while let Ok((purge, after)) = decode_start(rest) {
            purges.push(purge);
            rest = after;
        }
        (purges, (bytes.len() - rest.len()) as u64)
    }

    fn write_record_if_able(self) {
        if self.0.duties().judges_members
            && let Err(error) = self.write_record()
        {
            tracing::warn!(%error, "a restore of this depot would forget a purge, until a peer tells it again");
        }
    }

    /// Adds every purge that the file lacks, so a failure is made good by the next try.
    fn write_record(self) -> Result<()> {
        if PURGES.all(&self.0.session()?).next().is_none() {
            return Ok(());
        }
        let _turn = self.0.lock(Lock::Attachments)?;
        let (disk, path) = (&self.0.environment().disk, self.record_path());
        let (written, end) = self.read_record(&path);
        let (written, mut bytes) = (BTreeSet::from_iter(written.iter().map(|it| it.id)), Vec::new());
        for record in PURGES.all(&self.0.session()?).filter_ok(|(id, _)| !written.contains(id)) {
            bytes.extend(encode(&record?.1));
        }
        let file = disk.open(&path, Access::Create)?;
        file.write_at(&bytes, end)?;
        file.sync()?;
        Ok(disk.sync_dir(path.parent().unwrap_or(&path))?)
    }
}
