//! Reading history.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::KeyRange;
use serde::{Deserialize, Serialize};

use super::revision::find_commit;
use super::{Replica, Snapshot, current};
use crate::history::{
    Change, CommitId, HeldCommit, Ledger, MainlineId, Sight, Summary, Update, Writers, held, tables,
};
use crate::{Error, Result};

/// One commit in a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The commit's id.
    pub id: CommitId,
    /// Its author, time, message and size.
    pub summary: Summary,
    /// False while it is only on the branch.
    pub in_mainline: bool,
}

/// A commit, with its change where this replica keeps that.
pub struct CommitView {
    /// What the log says of it.
    pub entry: LogEntry,
    held: Option<HeldCommit>,
    session: Session,
}

/// The commits that wrote one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyHistory {
    /// Newest first.
    pub writes: Vec<KeyWrite>,
    /// Commits that could not be searched. A van keeps few changes; a depot keeps them all.
    pub commits_not_here: u64,
}

/// One commit's write to a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyWrite {
    /// The commit.
    pub entry: LogEntry,
    /// The key's state before and after it.
    pub update: Update,
}

impl Replica {
    /// The commit called `commit`, such as `17-9f3a`.
    pub fn show(&self, commit: &str) -> Result<CommitView> {
        let session = self.session()?;
        let id = find_commit(&session, commit)?
            .ok_or_else(|| Error::NotFound { kind: "commit", name: commit.into() })?;
        let merged = current(&session)?.mainline.ledger.summary(&session, id)?;
        let held = tables::COMMITS.get(&session, &id)?;
        let in_mainline = merged.is_some();
        let summary =
            merged.or_else(|| Some(held.as_ref()?.commit.summary.clone())).ok_or(Error::MissingChange(id))?;
        Ok(CommitView { entry: LogEntry { id, summary, in_mainline }, held, session })
    }
}

impl CommitView {
    /// The mainline and the further commits that it was made on, if its change is here.
    pub fn base(&self) -> Option<(MainlineId, &[CommitId])> {
        self.held.as_ref().map(|held| (held.commit.mainline, &held.commit.parents[..]))
    }

    /// What it did to the keys in `range`, ascending.
    pub fn updates(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<Update>> + Send> {
        let Change { before, after } = self.change()?;
        Ok(before.diff(&self.session, after, range))
    }

    pub(super) fn change(&self) -> Result<Change> {
        let missing = || Error::NotRetained(format!("the change of commit {}", self.entry.id.short()));
        self.held.as_ref().map(|held| held.change).ok_or_else(missing)
    }
}

impl Snapshot {
    /// The commits in this version. Each comes before every commit that it had seen.
    pub fn log(&self) -> Result<impl Iterator<Item = Result<LogEntry>> + Send> {
        let pending = self.head.pending(&self.session, &[])?.into_iter().rev().map(|id| {
            Ok(LogEntry { id, summary: held(&self.session, id)?.commit.summary, in_mainline: false })
        });
        let merged = self.head.mainline.ledger.commits(&self.session, &[]).rev();
        Ok(pending.chain(merged.map_ok(|(id, summary)| LogEntry { id, summary, in_mainline: true })))
    }

    /// The commits in this version that wrote `key`, with their authors.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// main.put("parcel/1", "orchard")?;
    /// main.commit("First survey")?;
    /// let history = main.snapshot()?.history("parcel/1")?;
    /// assert_eq!(history.writes[0].entry.summary.author, "depot-1");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn history(&self, key: impl AsRef<[u8]>) -> Result<KeyHistory> {
        let key = [Bytes::copy_from_slice(key.as_ref())];
        let (session, ledger) = (&self.session, self.head.mainline.ledger);
        let (sight, pending) = (Sight::new(session, &[]), self.head.pending(session, &[])?);
        let merged = Ledger::default().difference(session, ledger)?.gained;
        let (writers, missing) =
            Writers::among_held(&sight, pending.iter().copied().chain(merged).collect())?;
        let mut writes = Vec::new();
        for id in BTreeSet::from_iter(writers.of(&sight, &key)?.concat()).into_iter().rev() {
            let (held, in_mainline) = (sight.commit(id)?, ledger.has_merged(session, id)?);
            if in_mainline || pending.contains(&id) {
                let entry = LogEntry { id, summary: held.commit.summary.clone(), in_mainline };
                let update = held.change.updates_of(session, &key)?.next().transpose()?.flatten();
                writes.extend(update.map(|update| KeyWrite { entry, update }));
            }
        }
        Ok(KeyHistory { writes, commits_not_here: missing.len() as u64 })
    }
}
