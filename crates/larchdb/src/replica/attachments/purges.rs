//! Purges, which every replica keeps for good and passes on.
//!
//! A depot also writes them to a file beside its directory, as it does revocations, so a restore does not take them back.

use std::io::ErrorKind::NotFound;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_attachments::{Id, Purge, Reference};
use larch_store::{Access, Session};
use serde::{Deserialize, Serialize};

use super::Attachments;
use crate::Result;
use crate::encoding::{decode_start, encode};
use crate::tables::{PURGE_SUMS, PURGES};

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

    fn add(&mut self, id: Id) {
        self.0[usize::from(group_of(id))] ^= u128::from_be_bytes(id.0) as u64;
    }
}

impl Attachments<'_> {
    /// On a depot: destroys an attachment's bytes here, and on each other replica when it next has a link. It cannot be
    /// undone. The reference stays, and so do all roots and ids. Older backups and bundles keep the bytes.
    pub fn purge(self, reference: &Reference) -> Result<()> {
        let purge = Purge::sign(&self.0.identity(&self.0.session()?)?, reference.id)?;
        self.recall_purges()?;
        self.0.despite_full_disk(|| self.carry_out(vec![purge.clone()], true))
    }

    /// Carries out those that a depot in good standing has signed.
    pub(crate) fn hear_purges(self, mut purges: Vec<Purge>) -> Result<()> {
        let session = self.0.session()?;
        let roster = self.0.roster(&session)?;
        purges.retain(|it| {
            !PURGES.has(&session, &it.id).unwrap_or(false)
                && it.check(self.0.fleet()).is_ok()
                && roster.vet(&it.by).is_ok()
        });
        if purges.is_empty() {
            Ok(())
        } else {
            self.0.despite_full_disk(|| self.carry_out(purges.clone(), true))
        }
    }

    fn carry_out(self, purges: Vec<Purge>, is_news: bool) -> Result<()> {
        self.edit(|register| {
            let (mut sums, mut record) = (PurgeSums::read(&register.session)?, Vec::new());
            for purge in purges.iter().unique_by(|it| it.id) {
                register.remove(purge.id)?;
                if !PURGES.has(&register.session, &purge.id)? {
                    PURGES.set(&mut register.batch, &purge.id, purge);
                    sums.add(purge.id);
                    register.summary.signals.purges += 1;
                    record.extend(encode(purge));
                }
            }
            PURGE_SUMS.set(&mut register.batch, &(), &sums);
            if is_news && self.0.duties().judges_members && let Err(error) = self.append_to_record(&record) {
                tracing::warn!(%error, "a restore of this depot would forget a purge, until a peer tells it again");
            }
            Ok(())
        })
    }

    /// A purge must go on spreading once its signer has been lost and revoked, so a depot then signs it itself.
    pub(crate) fn purge_to_tell(self, session: &Session, id: Id) -> Result<Option<Purge>> {
        let Some(purge) = PURGES.get(session, &id)? else { return Ok(None) };
        Ok(Some(match self.0.roster(session)?.vet(&purge.by) {
            Ok(()) => purge,
            Err(_) => Purge::sign(&self.0.identity(session)?, id).unwrap_or(purge),
        }))
    }

    /// The purged ids in one of the groups of [`PurgeSums`].
    pub(crate) fn purged_in(self, session: &Session, group: u8) -> Result<Vec<Id>> {
        let mut first = Id([0; 16]);
        first.0[0] = group.saturating_mul((256 / GROUPS) as u8);
        let ids = PURGES.from(session, &first).map_ok(|(id, _)| id);
        ids.take_while(|id| id.as_ref().map_or(true, |&id| group_of(id) == group)).collect()
    }

    /// Once in each process, before a depot gives out or takes any bytes: carries out what a restore has forgotten.
    pub(crate) fn recall_purges(self) -> Result<()> {
        if !self.0.duties().judges_members || self.0.0.has_recalled_purges.load(Relaxed) {
            return Ok(());
        }
        let (session, (mut purges, _)) = (self.0.session()?, self.read_record()?);
        purges
            .retain(|it| !PURGES.has(&session, &it.id).unwrap_or(false) && it.check(self.0.fleet()).is_ok());
        if !purges.is_empty() {
            self.0.despite_full_disk(|| self.carry_out(purges.clone(), false))?;
        }
        self.0.0.has_recalled_purges.store(true, Relaxed);
        Ok(())
    }

    fn record_path(self) -> PathBuf {
        let mut path = self.0.dir().canonicalize().unwrap_or_else(|_| self.0.dir().into()).into_os_string();
        path.push(format!("-{:.8}.purges", self.0.fleet()));
        path.into()
    }

    /// Also says where the last whole one ends.
    fn read_record(self) -> Result<(Vec<Purge>, u64)> {
        let bytes = match self.0.environment().disk.read(&self.record_path(), LONGEST_RECORD) {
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
        Ok((purges, (bytes.len() - rest.len()) as u64))
    }

    fn append_to_record(self, bytes: &[u8]) -> Result<()> {
        let (disk, path) = (&self.0.environment().disk, self.record_path());
        let (file, (_, end)) = (disk.open(&path, Access::Create)?, self.read_record()?);
        file.write_at(bytes, end)?;
        file.sync()?;
        Ok(disk.sync_dir(path.parent().unwrap_or(&path))?)
    }
}
