//! Indexes of places and fields: which there are, and when they are worked on.

mod built;
mod finding;
mod scan;
mod strays;

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub use built::Built;
pub use finding::{Found, Match, Unindexed};
use itertools::Itertools;
use larch_history::BranchHead;
use larch_index::Subject;
use larch_store::{Batch, Session};
use larch_tree::{Coverage, KeyRange};
use serde::{Deserialize, Serialize};

use super::{Lock, Replica, Snapshot, current};
use crate::tables::{BRANCHES, INDEXES_BUILT, INDEXES_WANTED, plain_record};
use crate::{Error, Result};

crate::tables::own_tables!();

const LONGEST_FIELD: usize = 256;
/// A scan for an index begins only with this much room for each key, and ends if the disk gets tight.
const BYTES_PER_KEY: u64 = 4;
const CHECK_ROOM_EVERY: u64 = 1024;

/// It is told how many more keys have been read, and fails to call the work off.
pub type Progress<'a> = &'a (dyn Fn(u64) -> io::Result<()> + Sync);

#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    subject: Subject,
    keys: Coverage,
}
plain_record!(Wanted);

/// One index of a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// What it is of.
    pub subject: Subject,
    /// The keys that it is for.
    pub keys: Coverage,
    /// If not, it has yet to be finished or has been lost, and searches scan.
    pub is_built: bool,
    /// Its size on disk, at most.
    pub bytes: u64,
}

/// How much work an update may do.
#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    /// It reads only what has changed.
    Following,
    /// It scans, for an index that is lost or has gathered too many strays.
    Rebuilding,
}

/// A replica's indexes, from [`Replica::indexes`]. They make [`Replica::find`] quick, and never change its answer.
#[derive(Clone, Copy)]
pub struct Indexes<'a>(&'a Replica);

impl Replica {
    /// Its indexes of places and fields. They are its own, and no sync carries them.
    pub fn indexes(&self) -> Indexes<'_> {
        Indexes(self)
    }
}

impl Indexes<'_> {
    /// Makes an index for the keys in `range`, or widens the one that there is, or builds a lost one again.
    /// `progress` is told how many more keys have been read, and can fail to call it off.
    pub fn add(
        self,
        subject: Subject,
        range: KeyRange,
        progress: impl Fn(u64) -> io::Result<()> + Sync,
    ) -> Result<Index> {
        if matches!(&subject, Subject::Field(name) if name.is_empty() || name.len() > LONGEST_FIELD) {
            return Err(Error::Invalid(format!(
                "the name of a field to index must have 1 to {LONGEST_FIELD} bytes"
            )));
        }
        let mut keys = Coverage::from(range);
        if keys.is_empty() {
            return Err(Error::Invalid("that range has no keys to index".into()));
        }
        let _turn = self.0.lock(Lock::Indexes)?;
        let (session, name, mut batch) = (self.0.session()?, subject.to_string(), Batch::default());
        keys =
            INDEXES_WANTED.get(&session, &name)?.iter().fold(keys, |keys, earlier| keys.union(&earlier.keys));
        let wanted = Wanted { subject, keys };
        INDEXES_WANTED.set(&mut batch, &name, &wanted);
        session.commit(batch)?;
        self.update_one(&wanted, Effort::Rebuilding, &progress)?;
        match wanted.described(&self.0.session()?)? {
            index if index.is_built => Ok(index),
            _ => Err(larch_store::Error::Full.into()),
        }
    }

    /// Drops an index. The next collection frees its space.
    pub fn remove(self, subject: &Subject) -> Result<()> {
        let (session, name, mut batch) = (self.0.session()?, subject.to_string(), Batch::default());
        if !INDEXES_WANTED.has(&session, &name)? {
            return Err(Error::NotFound { kind: "index", name });
        }
        INDEXES_WANTED.remove(&mut batch, &name);
        outdated_names(subject).for_each(|name| INDEXES_BUILT.remove(&mut batch, &name));
        INDEXES_BUILT.remove(&mut batch, &built_name(subject));
        Ok(session.commit(batch)?)
    }

    /// All of them, fields first.
    pub fn list(self) -> Result<Vec<Index>> {
        let session = self.0.session()?;
        INDEXES_WANTED.all(&session).map(|item| item?.1.described(&session)).collect()
    }

    /// Brings them all up to date, unless another thread or process is at that. A server does so by itself, and so do
    /// searches and collections, so this only spares the next of those the work.
    pub fn update(self) -> Result<()> {
        self.update_with(Effort::Rebuilding, &|_| Ok(()))
    }

    #[doc(hidden)]
    pub fn update_with(self, effort: Effort, progress: Progress) -> Result<()> {
        let all: Vec<_> = INDEXES_WANTED.all(&self.0.session()?).try_collect()?;
        if all.is_empty() || self.0.store().is_read_only() {
            return Ok(());
        }
        let Some(_turn) = Lock::Indexes.try_take(self.0.store())? else { return Ok(()) };
        let outcomes = all.iter().map(|(_, wanted)| self.update_one(wanted, effort, progress)).collect_vec();
        outcomes.into_iter().collect()
    }

    /// An index keeps the last versions that it has seen. So before a collection it moves on, or on a disk that
    /// `is_tight` it goes.
    pub(super) fn release_old_versions(self, is_tight: bool) -> Result<()> {
        let has_failed = self.update_with(Effort::Following, &|_| Ok(())).inspect_err(note_failure).is_err();
        let session = self.0.session()?;
        for item in INDEXES_BUILT.all(&session).filter(|_| is_tight) {
            let (name, built) = item?;
            let newest = self.newest(&session)?;
            if !built.covers(&session, newest[0].working.contents).unwrap_or(false)
                || has_failed && !built.is_at(&newest)
            {
                discard(&session, &name)?;
            }
        }
        Ok(())
    }

    /// Mainline, and the default branch.
    fn newest(self, session: &Session) -> Result<[BranchHead; 2]> {
        let mainline = BranchHead::at(current(session)?.mainline);
        let branch = BRANCHES.get(session, &self.0.default_branch().into())?;
        Ok([mainline.clone(), branch.unwrap_or(mainline)])
    }

    fn update_one(self, wanted: &Wanted, effort: Effort, progress: Progress) -> Result<()> {
        let (session, name) = (self.0.session()?, wanted.subject.to_string());
        let (newest, dir) = (self.newest(&session)?, self.0.dir());
        if INDEXES_WANTED.get(&session, &name)?.is_none_or(|now| now.keys != wanted.keys) {
            return Ok(());
        }
        let mut batch = Batch::default();
        INDEXES_WANTED.expect_unchanged(&mut batch, &session, &name)?;
        for outdated in outdated_names(&wanted.subject) {
            if INDEXES_BUILT.has(&session, &outdated)? {
                discard(&session, &outdated)?;
            }
        }
        let name = built_name(&wanted.subject);
        let mut built = INDEXES_BUILT.get(&session, &name)?.filter(|built| built.keys == wanted.keys);
        let is_kept = |built: &Built| effort == Effort::Following || !built.has_too_many_strays();
        let version = Snapshot::new(session.clone(), newest[1].clone()).skipping_gaps();
        let keys = || wanted.keys.ranges().map(|range| version.count(range)).sum::<Result<u64>>();
        let has_room =
            || Ok::<_, Error>(!self.0.room().is_tight_with(keys()?.saturating_mul(BYTES_PER_KEY))?);
        if let Some(old) = built.take()
            && (is_kept(&old) || !has_room()?)
        {
            if old.is_at(&newest) {
                return Ok(());
            }
            match old.following(&session, &newest, dir, progress) {
                Err(error) if error.is_on_this_disk() => discard(&session, &name)?,
                followed => built = followed?,
            }
        }
        match built {
            Some(built) => {
                INDEXES_BUILT.expect_unchanged(&mut batch, &session, &name)?;
                INDEXES_BUILT.set(&mut batch, &name, &built);
            }
            None if effort == Effort::Following || !has_room()? => return Ok(()),
            None => {
                let calls = AtomicU64::new(0);
                let is_tight = || self.0.room().is_tight_with(0).unwrap_or(true);
                let while_there_is_room = |keys| match calls.fetch_add(1, Relaxed) % CHECK_ROOM_EVERY {
                    0 if is_tight() => Err(io::ErrorKind::StorageFull.into()),
                    _ => progress(keys),
                };
                INDEXES_BUILT.set(
                    &mut batch,
                    &name,
                    &Built::of(wanted, &version, &newest, dir, &while_there_is_room)?,
                );
            }
        }
        commit_unless_overtaken(&session, batch)
    }
}

impl Wanted {
    fn described(&self, session: &Session) -> Result<Index> {
        let built = INDEXES_BUILT.get(session, &built_name(&self.subject))?;
        let is_built = built.as_ref().is_some_and(|built| built.keys == self.keys);
        let bytes = built.map_or(0, |built| built.bytes());
        Ok(Index { subject: self.subject.clone(), keys: self.keys.clone(), is_built, bytes })
    }
}

/// Earlier releases' indexes of places lack some forms of geometry, so they are made again under another name.
fn outdated_names(subject: &Subject) -> impl Iterator<Item = String> {
    ["place", "place 2", "place 3"].into_iter().filter(|_| *subject == Subject::Place).map(String::from)
}

fn built_name(subject: &Subject) -> String {
    if *subject == Subject::Place { "place 4".into() } else { subject.to_string() }
}

/// The next update that may scan makes it again.
fn discard(session: &Session, name: &String) -> Result<()> {
    let mut batch = Batch::default();
    INDEXES_BUILT.expect_unchanged(&mut batch, session, name)?;
    INDEXES_BUILT.remove(&mut batch, name);
    commit_unless_overtaken(session, batch)
}

fn commit_unless_overtaken(session: &Session, batch: Batch) -> Result<()> {
    match session.commit(batch) {
        Err(larch_store::Error::Changed { .. }) => Ok(()),
        done => Ok(done?),
    }
}

/// An index only saves time, so other work goes on without it.
pub fn note_failure(error: &Error) {
    tracing::warn!(%error, "cannot bring an index up to date, so searches are slower");
}
