//! A depot's record of revocations, which lies outside its directory so that a restore does not take it back.
//!
//! The record is a file beside the directory, and only grows. Each backup has another, to which `revoke` adds while it
//! can reach it. A restored depot reads them all. Only the very file that its original kept is sure to lack nothing, so
//! without that the depot [holds its vans off](super::hold).

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::Itertools;
use larch_store::{Access, Batch, Session};
use larch_trust::{Fact, Roster};
use serde::{Deserialize, Serialize};

use super::hold::Hold;
use crate::encoding::{decode_start, digest, encode};
use crate::history::plain_record;
use crate::replica::copies::life;
use crate::replica::rescue::unless_damaged;
use crate::replica::{Lock, commit_if_any};
use crate::tables::{BACKUP_RECORDS, HOLD, IDENTITY, REVOCATION_RECORD};
use crate::{Replica, Result};

plain_record!(KeptRecord, OsString);
/// Signed facts follow it, one after another.
const FIRST_LINE: &[u8] = b"larch revocations 1\n";
/// No fact begins with this.
const OUT_OF_DATE: &[u8] = &[0x7f];
const LONGEST: u64 = 1 << 30;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KeptRecord {
    /// The life that kept it. Any other is a restored one.
    life: u32,
    /// Its own file, after those of the directories that it was copied from, where an original may still be revoking.
    /// One that could not be written has no inode.
    files: Vec<(OsString, Option<InodeAndBirth>)>,
}

type InodeAndBirth = (u64, Option<(i64, u32)>);

#[derive(Default)]
struct Contents {
    facts: Vec<Fact>,
    /// Where it ends, if all of it could be read.
    end: Option<u64>,
}

impl Contents {
    /// The bytes of the facts that it should have, and has not.
    fn lacking(&self, roster: &Roster) -> Vec<u8> {
        let written = BTreeSet::from_iter(self.facts.iter().map(Fact::id));
        roster
            .facts()
            .filter(|fact| is_recorded(fact) && !written.contains(&fact.id()))
            .flat_map(encode)
            .collect()
    }
}

/// Rulings and vouchers say which revocations count, and for whom.
pub(super) fn is_recorded(fact: &Fact) -> bool {
    matches!(fact, Fact::Revoked(_) | Fact::Ruled(_)) || fact.is_voucher()
}

impl Replica {
    /// Brings a depot and its record level, and starts a hold if the depot was restored and the record is gone.
    /// It comes before any peer is judged.
    pub(crate) fn recall_revocations(&self) -> Result<()> {
        if !self.is_depot() || self.store().is_read_only() || !IDENTITY.has(&self.session()?, &())? {
            return Ok(());
        }
        unless_damaged(self.notice_copy_once())?;
        let (facts, is_complete) = self.read_records()?;
        self.despite_full_disk(|| self.learn(facts.clone()))?;

        let _turn = self.lock(Lock::Members)?;
        self.despite_full_disk(|| {
            let (session, mut batch) = (self.session()?, Batch::default());
            let (old, life) = (REVOCATION_RECORD.get(&session, &())?, life(&session)?);
            // A backup that was made during a hold has heard from vans that may have learned more since.
            let holds = old.as_ref().is_some_and(|old| old.life != life)
                && (!is_complete || HOLD.has(&session, &())?);
            if holds {
                HOLD.set(&mut batch, &(), &Hold::default());
            }
            let mut new = KeptRecord { life, files: old.clone().map(|it| it.files).unwrap_or_default() };
            // The hold stands in for the files that are lost.
            new.files.retain(|(path, file)| !holds || file.is_some() && *file == self.file_at(path.as_ref()));
            self.write_files(&mut new, &*self.roster(&session)?);
            if old != Some(new.clone()) {
                REVOCATION_RECORD.set(&mut batch, &(), &new);
            }
            commit_if_any(&session, batch)
        })
    }

    /// The recorded facts that the roster lacks, and whether every file that this depot knew is whole.
    fn read_records(&self) -> Result<(Vec<Fact>, bool)> {
        let (session, own) = (self.session()?, self.record_path());
        let (kept, roster) = (REVOCATION_RECORD.get(&session, &())?, self.roster(&session)?);
        let known = kept.map(|it| it.files).unwrap_or_default();
        let (mut facts, mut is_complete) = (Vec::new(), true);
        let paths = known.iter().map(|(path, _)| PathBuf::from(path));
        for path in paths.chain([own.clone(), self.record_within(self.dir())]).unique() {
            let contents = self.read_record(&path, &roster);
            if let Some((_, file)) = known.iter().find(|(it, _)| it == path.as_os_str()) {
                is_complete &= contents.end.is_some() && *file == self.file_at(&path);
            }
            facts.extend(contents.facts.into_iter().filter(|fact| !roster.has(fact)));
        }
        // A thief or a trial may have replaced this key, and the backup must still be able to take a new one.
        let certificate = self.identity(&session)?.certificate;
        facts.retain(|fact| match fact {
            Fact::Revoked(it) => !it.is_retirement() || it.who().key() != certificate.key(),
            Fact::Ruled(it) => !it.shuts_out(&certificate),
            _ => true,
        });
        Ok((facts, is_complete))
    }

    /// The roster, with what a restored depot has yet to take back from its records. It changes nothing.
    pub(super) fn roster_once_recalled(&self) -> Result<Arc<Roster>> {
        let session = self.session()?;
        let mut roster = self.roster(&session)?;
        if let Some(kept) = REVOCATION_RECORD.get(&session, &())?
            && (kept.life != life(&session)? || self.is_fresh_copy(&session)?)
        {
            for fact in self.read_records()?.0 {
                Arc::make_mut(&mut roster).learn(fact)?;
            }
        }
        Ok(roster)
    }

    /// Adds the revocations that `roster` has gained to the record, if this replica keeps one.
    pub(super) fn record_revocations(&self, roster: &Roster) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(old) = REVOCATION_RECORD.get(&session, &())? else { return Ok(()) };
        let mut new = old.clone();
        self.write_files(&mut new, roster);
        // A restore that has not been dealt with must still find the files that it knew.
        if new != old && old.life == life(&session)? && !self.is_fresh_copy(&session)? {
            REVOCATION_RECORD.set(&mut batch, &(), &new);
        }
        commit_if_any(&session, batch)
    }

    /// Brings this directory's file up to date. No file that lacks something may pass for complete, so one that cannot be
    /// written is removed. An original's is only marked, since this copy may be a trial.
    fn write_files(&self, kept: &mut KeptRecord, roster: &Roster) {
        let (disk, own) = (&self.environment().disk, self.record_path());
        // It is still this directory's file if the folder around both was renamed.
        let own_file = self.file_at(&own);
        kept.files.retain(|(_, file)| file.is_none() || *file != own_file);
        kept.files.retain(|(path, _)| {
            let is_current = |path: &Path| {
                let contents = self.read_record(path, roster);
                let Some(end) = contents.end.filter(|_| !contents.lacking(roster).is_empty()) else {
                    return true;
                };
                self.append(path, OUT_OF_DATE, end).is_err()
            };
            path != own.as_os_str() && is_current(path.as_ref())
        });
        let written = self.write_record(&own, roster).inspect_err(|error| {
            tracing::debug!(%error, path = %own.display(), "no record of revocations can be kept");
            _ = disk.remove(&own).and_then(|()| disk.sync_dir(own.parent().unwrap_or(&own)));
        });
        kept.files.push((own.clone().into(), written.ok().and_then(|()| self.file_at(&own))));
    }

    /// Remembers a backup that is about to be made in `dir`, so that the backup remembers itself too.
    /// Reading a copy changes nothing in it.
    pub(in crate::replica) fn expect_backup(&self, dir: &Path) -> Result<()> {
        if !self.is_depot() || self.store().is_read_only() || self.is_fresh_copy(&self.session()?)? {
            return Ok(());
        }
        let path = OsString::from(self.record_within(&std::path::absolute(dir)?));
        self.recall_revocations()?;
        let mut batch = Batch::default();
        BACKUP_RECORDS.set(&mut batch, &digest("larch backup", &path), &path);
        Ok(self.session()?.commit(batch)?)
    }

    /// Starts the record in a new backup. It also has what was revoked while the copy was being made.
    pub(in crate::replica) fn start_record_in(&self, backup: &Path) -> Result<()> {
        if self.is_depot() {
            self.write_record(&self.record_within(backup), &*self.roster_once_recalled()?)?;
        }
        Ok(())
    }

    /// Adds the revocations to each backup that is still where it was made.
    pub(super) fn tell_backups(&self, session: &Session) -> Result<()> {
        let roster = self.roster(session)?;
        for item in BACKUP_RECORDS.all(session) {
            let path = PathBuf::from(item?.1);
            if self.file_at(&path).is_some()
                && let Err(error) = self.write_record(&path, &roster)
            {
                tracing::warn!(%error, path = %path.display(), "a backup cannot be told of the revocation");
            }
        }
        Ok(())
    }

    /// Named after the directory, so that a copy which is tried out elsewhere never writes to its original's.
    fn record_path(&self) -> PathBuf {
        let mut path = self.dir().canonicalize().unwrap_or_else(|_| self.dir().into()).into_os_string();
        path.push(format!("-{:.8}.revocations", self.fleet()));
        path.into()
    }

    fn record_within(&self, backup: &Path) -> PathBuf {
        backup.join(format!("{:.8}.revocations", self.fleet()))
    }

    fn file_at(&self, path: &Path) -> Option<InodeAndBirth> {
        self.environment().disk.identity(path).ok().map(|it| (it.inode, it.born))
    }

    /// The facts up to the first that is damaged.
    fn read_record(&self, path: &Path, roster: &Roster) -> Contents {
        let bytes = self.environment().disk.read(path, LONGEST).unwrap_or_default();
        let Some(mut rest) = bytes.strip_prefix(FIRST_LINE) else { return Contents::default() };
        let mut facts = Vec::new();
        while let Ok((fact, after)) = decode_start::<Fact>(rest)
            && roster.is_authentic(&fact)
        {
            facts.push(fact);
            rest = after;
        }
        Contents { facts, end: rest.is_empty().then_some(bytes.len() as u64) }
    }

    fn append(&self, path: &Path, bytes: &[u8], end: u64) -> io::Result<()> {
        let file = self.environment().disk.open(path, Access::Write)?;
        file.write_at(bytes, end).and_then(|()| file.sync())
    }

    /// A damaged record is replaced by a new file, which no earlier backup takes for the one that it knew.
    fn write_record(&self, path: &Path, roster: &Roster) -> io::Result<()> {
        let (disk, contents) = (&self.environment().disk, self.read_record(path, roster));
        let bytes = contents.lacking(roster);
        match contents.end {
            Some(_) if bytes.is_empty() => Ok(()),
            Some(end) => self.append(path, &bytes, end),
            None => {
                _ = disk.remove(path);
                let file = disk.open(path, Access::CreateNew)?;
                file.write_at(&[FIRST_LINE, &bytes].concat(), 0).and_then(|()| file.sync())?;
                disk.sync_dir(path.parent().unwrap_or(path))
            }
        }
    }
}
