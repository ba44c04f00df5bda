//! A depot's record of revocations and decisions, which lies outside its directory so that a restore does not take it back.
//!
//! The record is a file beside the directory, and only grows. A restored depot reads its original's too. Only the very
//! file that its original kept is sure to lack nothing, so without that the depot [holds its peers off](super::hold).

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};

use itertools::Itertools;
use larch_records::encoding::{decode_start, digest, encode};
use larch_store::{Access, Batch, Session, Store};
use larch_trust::{Certificate, Fact, FactId, PublicKey, Roster};
use serde::{Deserialize, Serialize};

use crate::replica::copies::{is_fresh_restore, life};
use crate::replica::rescue::unless_damaged;
use crate::replica::{Lock, commit_if_any};
use crate::tables::{HOLD, IDENTITY, RECORDED_RULINGS, REVOCATION_RECORD, plain_record};
use crate::{Replica, Result};

plain_record!(KeptRecord, RecordedRulings);
/// Signed facts follow it, one after another.
const FIRST_LINE: &[u8] = b"larch revocations 1\n";
/// A [`Writer`] follows it, and then a ruling or an endorsement. No fact begins with this, or with the next.
const WRITTEN_BY: &[u8] = &[0x7e];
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

/// Tells a depot from a copy that was tried out in its place, which writes to the same file.
type Writer = [u8; 8];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordedRulings {
    /// Who this depot was when it last read its record. A backup keeps its original's.
    own: Option<Writer>,
    /// Other writers' rulings that have started a hold already.
    doubted: BTreeSet<FactId>,
}

#[derive(Default)]
struct Contents {
    /// Only a ruling or an endorsement names its writer.
    facts: Vec<(Fact, Option<Writer>)>,
    /// Where it ends, if all of it could be read.
    end: Option<u64>,
}

impl Contents {
    /// The facts that it should have, and has not.
    fn lacking<'a>(&self, roster: &'a Roster) -> Vec<&'a Fact> {
        let written = BTreeSet::from_iter(self.facts.iter().map(|(fact, _)| fact.id()));
        let is_recorded = recorded_in(roster);
        roster.facts().filter(|fact| is_recorded(fact) && !written.contains(&fact.id())).collect()
    }

    /// Whether it lacks a fact that its writer would have recorded. Earlier releases recorded fewer kinds.
    /// A writer that `is_served` is the real depot, so a copy's decisions are only a trial's.
    fn is_behind(&self, roster: &Roster, is_served: impl Fn() -> bool) -> bool {
        let has_decisions = self.facts.iter().any(|(fact, _)| matches!(fact, Fact::Decided(_)));
        let is_served = LazyCell::new(is_served);
        self.lacking(roster).into_iter().any(|fact| match fact {
            Fact::Endorsed(_) | Fact::Admitted(_) => false,
            Fact::Decided(_) => has_decisions && !*is_served,
            Fact::Revoked(_) | Fact::Ruled(_) | Fact::Adopted(_) => true,
        })
    }
}

/// What a depot's records have, and its roster lacks.
#[derive(Default)]
struct Recalled {
    facts: Vec<Fact>,
    /// Rulings that only the operator can judge, and that he has not been asked about.
    doubted: Vec<FactId>,
    has_lost_a_file: bool,
    /// The recovery key that the depot last named, if it has forgotten that.
    recovery_key: Option<PublicKey>,
}

/// Rulings and vouchers say which revocations count, and for whom. Endorsements say whose rulings do.
/// A revoked name's limited certificates say what its next key inherits.
pub(super) fn recorded_in(roster: &Roster) -> impl Fn(&Fact) -> bool {
    let revoked = BTreeSet::from_iter(roster.in_force().map(|it| it.who().name()));
    move |fact| match fact {
        Fact::Revoked(_) | Fact::Ruled(_) | Fact::Endorsed(_) | Fact::Decided(_) => true,
        Fact::Admitted(it) => revoked.contains(it.name()) && crate::Access::of(it).is_limited(),
        Fact::Adopted(_) => fact.is_voucher(),
    }
}

/// An earlier release kept no record, so nothing shows that a file beside a copy of its depot lacks nothing.
pub(super) fn is_copy_with_no_record(session: &Session) -> Result<bool> {
    Ok(is_fresh_restore(session)? && !REVOCATION_RECORD.has(session, &())?)
}

impl Recalled {
    /// A backup that was tried out in the depot's place has written to the same record. So the record has no say on the
    /// depot's own changes of key. And another writer's ruling may be a trial's that lets a thief in, or a real one that
    /// keeps him out, so it is never taken, and is doubted if it may decide whether a revocation counts. So is another
    /// writer's change of the recovery key.
    fn sort(
        mut found: Vec<(Fact, Option<Writer>)>,
        own: &Certificate,
        roster: &Roster,
        rulings: &RecordedRulings,
    ) -> Recalled {
        found.retain(|(fact, _)| match fact {
            Fact::Revoked(it) => !(it.is_retirement() && it.who().name() == own.name()),
            Fact::Ruled(ruling) => !ruling.shuts_out(own),
            _ => true,
        });
        let lacks_revocations = found.iter().any(|(fact, _)| matches!(fact, Fact::Revoked(_)));
        let mut recalled = Recalled::default();
        for (fact, writer) in found {
            let named = fact.endorsed_by(own.name());
            match &fact {
                _ if named.is_some() && writer.is_some() => {
                    if writer == rulings.own {
                        recalled.recovery_key = named;
                        recalled.facts.push(fact);
                    } else if named != roster.recovery_key() && !rulings.doubted.contains(&fact.id()) {
                        recalled.doubted.push(fact.id());
                    }
                }
                Fact::Ruled(ruling) if writer.is_none() || writer != rulings.own => {
                    let may_decide = lacks_revocations || ruling.revoked().any(|key| !roster.is_revoked(key));
                    if may_decide && !rulings.doubted.contains(&fact.id()) {
                        recalled.doubted.push(fact.id());
                    }
                }
                _ => recalled.facts.push(fact),
            }
        }
        // A trial copies its original's rulings into its own file, under its own name.
        recalled.doubted.retain(|id| recalled.facts.iter().all(|fact| fact.id() != *id));
        recalled
    }
}

impl Replica {
    /// Brings a depot and its record level, and starts a hold if the depot cannot rely on the record.
    /// It comes before any peer is judged.
    #[doc(hidden)]
    pub fn recall_revocations(&self) -> Result<()> {
        if !self.duties().judges_members
            || self.store().is_read_only()
            || !IDENTITY.has(&self.session()?, &())?
        {
            return Ok(());
        }
        unless_damaged(self.notice_copy_once())?;
        let Recalled { facts, doubted, has_lost_a_file, recovery_key } = self.read_records()?;
        // First, since the facts may be all that gives cause for the doubt.
        if !doubted.is_empty() {
            self.despite_full_disk(|| self.hold_for_rulings(&doubted))?;
        }
        if let Some(key) = recovery_key {
            self.despite_full_disk(|| self.name_recovery_key(key, None))?;
        }
        self.despite_full_disk(|| self.learn(facts.clone()))?;
        self.despite_full_disk(|| self.repeat_old_revocations())?;
        self.0.has_recalled.store(true, Release);

        let _turn = self.lock(Lock::Members)?;
        self.despite_full_disk(|| {
            let (session, mut batch) = (self.session()?, Batch::default());
            let (old, life) = (REVOCATION_RECORD.get(&session, &())?, life(&session)?);
            let holds = has_lost_a_file && old.as_ref().is_some_and(|old| old.life != life);
            if holds {
                HOLD.set(&mut batch, &(), &());
            }
            let mut new = KeptRecord { life, files: old.clone().map(|it| it.files).unwrap_or_default() };
            // The hold stands in for the files that are lost.
            new.files.retain(|(path, file)| !holds || file.is_some() && *file == self.file_at(path.as_ref()));
            self.write_files(&mut new, &*self.roster(&session)?);
            if old != Some(new.clone()) {
                REVOCATION_RECORD.set(&mut batch, &(), &new);
            }
            let (rulings, own) = (recorded_rulings(&session)?, self.writer().ok());
            if own.is_some() && rulings.own != own {
                RECORDED_RULINGS.set(&mut batch, &(), &RecordedRulings { own, ..rulings });
            }
            commit_if_any(&session, batch)
        })
    }

    /// The same, unless this process has done it. It comes before any work is reviewed, and before any decision.
    pub(in crate::replica) fn recall_decisions(&self) -> Result<()> {
        if self.0.has_recalled.load(Acquire) { Ok(()) } else { self.recall_revocations() }
    }

    /// The same on a depot that was restored in its original's place, and has yet to write. Any other copy may be a backup,
    /// which a read must not change.
    pub(in crate::replica) fn recall_if_restored(&self) -> Result<()> {
        if self.0.has_looked_for_copy.load(Acquire) || !self.duties().judges_members {
            return Ok(());
        }
        let session = self.session()?;
        let is_new_life = self.is_fresh_copy(&session)?
            || REVOCATION_RECORD
                .get(&session, &())?
                .is_some_and(|it| life(&session).is_ok_and(|now| it.life != now));
        drop(session);
        if is_new_life && self.file_at(&self.record_path()).is_some() {
            self.recall_decisions()
        } else {
            Ok(())
        }
    }

    fn hold_for_rulings(&self, doubted: &[FactId]) -> Result<()> {
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let mut rulings = recorded_rulings(&session)?;
        if doubted.iter().any(|id| !rulings.doubted.contains(id)) {
            rulings.doubted.extend(doubted);
            RECORDED_RULINGS.set(&mut batch, &(), &rulings);
            HOLD.set(&mut batch, &(), &());
        }
        commit_if_any(&session, batch)
    }

    /// The place counts too, since a copy of a replica of 0.1 has its original's life.
    fn writer(&self) -> Result<Writer> {
        let digest = digest("larch record writer", &(life(&self.session()?)?, self.place()?));
        Ok(digest.0.first_chunk().copied().unwrap_or_default())
    }

    fn read_records(&self) -> Result<Recalled> {
        let (session, own) = (self.session()?, self.record_path());
        let (kept, roster) = (REVOCATION_RECORD.get(&session, &())?, self.roster(&session)?);
        let known = kept.map(|it| it.files).unwrap_or_default();
        let (mut found, mut has_lost_a_file) = (Vec::new(), false);
        let paths = known.iter().map(|(path, _)| PathBuf::from(path));
        for path in paths.chain([own]).unique() {
            let contents = self.read_record(&path, &roster);
            if let Some((_, file)) = known.iter().find(|(it, _)| it == path.as_os_str()) {
                has_lost_a_file |= contents.end.is_none() || *file != self.file_at(&path);
            }
            found.extend(contents.facts.into_iter().filter(|(fact, _)| !roster.has(fact)));
        }
        let (own, rulings) = (self.identity(&session)?.certificate, recorded_rulings(&session)?);
        Ok(Recalled { has_lost_a_file, ..Recalled::sort(found, &own, &roster, &rulings) })
    }

    /// Whether this replica will start a hold as soon as it is used. It changes nothing.
    pub(super) fn is_about_to_be_held(&self, session: &Session) -> Result<bool> {
        let Some(kept) = REVOCATION_RECORD.get(session, &())? else {
            return Ok(self.duties().judges_members && is_copy_with_no_record(session)?);
        };
        let is_restored = kept.life != life(session)? || self.is_fresh_copy(session)?;
        if !is_restored && self.0.has_recalled.load(Acquire) {
            return Ok(false);
        }
        let recalled = self.read_records()?;
        Ok(is_restored && recalled.has_lost_a_file || !recalled.doubted.is_empty())
    }

    /// The roster, with what a restored depot has yet to take back from its records. It changes nothing.
    #[doc(hidden)]
    pub fn roster_once_recalled(&self) -> Result<Arc<Roster>> {
        let session = self.session()?;
        let mut roster = self.roster(&session)?;
        if !self.0.has_recalled.load(Acquire) && REVOCATION_RECORD.has(&session, &())? {
            let Recalled { facts, recovery_key, .. } = self.read_records()?;
            recovery_key.into_iter().for_each(|key| Arc::make_mut(&mut roster).trust(key));
            for fact in facts {
                Arc::make_mut(&mut roster).learn(fact)?;
            }
        }
        Ok(roster)
    }

    /// Adds what `roster` has gained to the record, if this replica keeps one.
    pub(super) fn record_revocations(&self, roster: &Roster) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(old) = REVOCATION_RECORD.get(&session, &())? else { return Ok(()) };
        // A restore that has not been dealt with must still find the files that it knew, as they were.
        let is_dealt_with = old.life == life(&session)? && !self.is_fresh_copy(&session)?;
        let mut new =
            if is_dealt_with { old.clone() } else { KeptRecord { life: old.life, files: Vec::new() } };
        self.write_files(&mut new, roster);
        if new != old && is_dealt_with {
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
                let Some(end) =
                    contents.end.filter(|_| contents.is_behind(roster, || self.is_served_beside(path)))
                else {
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

    /// For a new replica, so that a copy of a depot that has never served knows which file its original keeps.
    /// The replica is whole without it, and a failure only makes such a copy wait for its members to be confirmed.
    #[doc(hidden)]
    pub fn start_record(&self) {
        if let Err(error) = self.recall_revocations() {
            tracing::warn!(%error, "the record of revocations could not be started");
        }
    }

    /// A backup has to know which file its original keeps. Reading a copy changes nothing in it.
    pub(in crate::replica) fn start_record_for_backup(&self) -> Result<()> {
        if self.is_fresh_copy(&self.session()?)? { Ok(()) } else { self.recall_revocations() }
    }

    /// The files of the directories that this one was copied from.
    pub(in crate::replica) fn records_of_originals(&self, session: &Session) -> Result<Vec<PathBuf>> {
        let files = REVOCATION_RECORD.get(session, &())?.into_iter().flat_map(|kept| kept.files);
        Ok(files.map(|(path, _)| PathBuf::from(path)).filter(|path| *path != self.record_path()).collect())
    }

    /// Named after the directory, so that a copy which is tried out elsewhere never writes to its original's.
    fn record_path(&self) -> PathBuf {
        let mut path = self.dir().canonicalize().unwrap_or_else(|_| self.dir().into()).into_os_string();
        path.push(self.record_suffix());
        path.into()
    }

    fn record_suffix(&self) -> String {
        format!("-{:.8}.revocations", self.fleet())
    }

    /// Whether a server is running in the directory that keeps that `record`.
    fn is_served_beside(&self, record: &Path) -> bool {
        let dir = record.to_str().and_then(|it| it.strip_suffix(&self.record_suffix()));
        let store = dir.and_then(|it| Store::open_as_seed(self.environment().disk.clone(), it.as_ref()).ok());
        store.is_some_and(|store| matches!(Lock::Serve.try_take(&store), Ok(None)))
    }

    fn file_at(&self, path: &Path) -> Option<InodeAndBirth> {
        self.environment().disk.identity(path).ok().map(|it| (it.inode, it.born))
    }

    /// The facts up to the first that is damaged.
    fn read_record(&self, path: &Path, roster: &Roster) -> Contents {
        let bytes = self.environment().disk.read(path, LONGEST).unwrap_or_default();
        let Some(mut rest) = bytes.strip_prefix(FIRST_LINE) else { return Contents::default() };
        let mut facts = Vec::new();
        while let Ok((fact, writer, after)) = next_entry(rest)
            && roster.is_authentic(&fact)
        {
            facts.push((fact, writer));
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
        let trusted =
            self.session().and_then(|it| self.roster(&it)).map_err(io::Error::other)?.recovery_key();
        let mut bytes = Vec::new();
        for fact in contents.lacking(roster) {
            if matches!(fact, Fact::Ruled(_))
                || matches!(fact, Fact::Endorsed(_))
                    && fact.signer() == Some(self.key())
                    && fact.endorsed_by(self.name()) == trusted
            {
                bytes.extend([WRITTEN_BY, &self.writer().map_err(io::Error::other)?].concat());
            }
            bytes.extend(encode(fact));
        }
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

fn recorded_rulings(session: &Session) -> Result<RecordedRulings> {
    Ok(RECORDED_RULINGS.get(session, &())?.unwrap_or_default())
}

fn next_entry(bytes: &[u8]) -> Result<(Fact, Option<Writer>, &[u8])> {
    let marked = bytes.strip_prefix(WRITTEN_BY).and_then(<[u8]>::split_first_chunk);
    let (fact, rest) = decode_start(marked.map_or(bytes, |(_, rest)| rest))?;
    Ok((fact, marked.map(|(writer, _)| *writer), rest))
}
