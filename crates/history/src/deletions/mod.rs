//! The keys that mainline has ever deleted, so that a file with no stamps brings none back unasked.
//!
//! A commit's summary lists its deletions if they are few, and a van learns the others from its own steps and a depot. Each full replica
//! folds those lists into one tree, so no import reads more of the ledger than is new. A device gets its part with its slice.

mod asking;
mod list;
mod slices;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::{decode, encode};
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

pub use self::asking::{Lists, ListsWanted};
pub use self::list::{Deleted, most_deleted};
use self::list::{KeyList, MOST_LISTED};
pub use self::slices::{DeletionNews, SliceDeletions};
use super::{CommitId, Ledger, Stored, Summary};
use crate::Result;
use crate::tables::{COMMITS, DELETIONS};

crate::tables::own_tables!();

/// So many commits that delete nothing are read again by each import, to spare a write for each step.
const MOST_UNFOLDED: usize = 1000;

/// What a full replica knows of the deletions in one ledger.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deletions {
    #[serde(skip)]
    through: Ledger,
    #[serde(skip)]
    keys: Tree,
    /// By commit: the [`Deleted::These`] that were not in its summary, so that peers can be told at little cost.
    #[serde(skip)]
    lists: Tree,
    /// By commit: any other [`Deleted`], whose keys are not among `keys`.
    #[serde(skip)]
    unlisted: Tree,
}

impl Stored for Deletions {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.through.0, &mut self.keys, &mut self.lists, &mut self.unlisted]
    }
}

/// The deletions of one mainline, as far as this replica knows them.
#[derive(Default)]
pub struct KnownDeletions {
    folded: Tree,
    /// The part of that tree which counts.
    folded_within: Coverage,
    recent: BTreeSet<Bytes>,
    /// The commits whose keys are in neither, with where those lie.
    pub unlisted: BTreeMap<CommitId, Coverage>,
    /// On a device: the keys whose deletions it has not been told.
    pub untold: Coverage,
}

impl KnownDeletions {
    pub fn of(session: &Session, ledger: Ledger) -> Result<KnownDeletions> {
        if crate::tables::SCOPE.has(session, &())? {
            return Ok(SliceDeletions::read(session)?.into());
        }
        let record = Deletions::read(session)?;
        let mut known = KnownDeletions {
            folded: record.keys,
            folded_within: Coverage::all(),
            ..KnownDeletions::default()
        };
        for item in record.unlisted_in(session, ledger, KeyRange::ALL) {
            known.add(item?);
        }
        known.add_gains(session, &record, ledger.gained_since(session, record.through))?;
        Ok(known)
    }

    fn add_gains(
        &mut self,
        session: &Session,
        record: &Deletions,
        gains: impl Iterator<Item = Result<(CommitId, Summary)>>,
    ) -> Result<()> {
        let mut spans = Vec::from_iter(self.folded_within.ranges());
        for gained in gains {
            let (id, summary) = gained?;
            match Deleted::told_by(id, &summary) {
                Some(Deleted::Within(span)) => match record.noted(session, id)? {
                    // A van has its keys, but no list of which those are.
                    None if record.through.has_merged(session, id)? => spans.extend(span.ranges()),
                    noted => self.add((id, noted.unwrap_or(Deleted::Within(span)))),
                },
                told => told.into_iter().for_each(|told| self.add((id, told))),
            }
        }
        (self.folded, self.folded_within) = (record.keys, spans.into_iter().collect());
        Ok(())
    }

    fn add(&mut self, (id, deleted): (CommitId, Deleted)) {
        match deleted {
            Deleted::These(list) => self.recent.extend(list.keys()),
            Deleted::Within(keys) | Deleted::ManyWithin(keys) => _ = self.unlisted.insert(id, keys),
        }
    }

    /// The indexes of those that are listed as deleted.
    pub fn among(&self, session: &Session, sorted_keys: &[Bytes]) -> Result<Vec<usize>> {
        let folded = self.folded.get_many_unloaded(session, sorted_keys)?.into_iter().zip(sorted_keys);
        Ok(folded.positions(|(folded, key)| folded.is_some() || self.recent.contains(key)).collect())
    }
}

/// What has been learnt, and is not in the trees yet.
#[derive(Default)]
struct Learnt {
    keys: BTreeSet<Bytes>,
    commits: BTreeMap<CommitId, Deleted>,
}

impl Deletions {
    fn read(session: &Session) -> Result<Deletions> {
        Ok(DELETIONS.get(session, &())?.unwrap_or_default())
    }

    /// What brings a full replica's record up to `ledger`, if that is due.
    pub fn fold(session: &Session, ledger: Ledger) -> Result<Option<Batch>> {
        let (mut batch, mut learnt, mut commits, mut has_any) =
            (Batch::default(), Learnt::default(), 0, false);
        DELETIONS.expect_unchanged(&mut batch, session, &())?;
        let mut record = Deletions::read(session)?;
        for gained in ledger.gained_since(session, record.through) {
            let (id, summary) = gained?;
            commits += 1;
            let Some(told) = Deleted::told_by(id, &summary) else { continue };
            match told {
                Deleted::These(list) => learnt.keys.extend(list.keys()),
                Deleted::Within(_) => learnt.add(id, record.list_of(session, id)?.unwrap_or(told)),
                Deleted::ManyWithin(_) => learnt.add(id, told),
            }
            has_any = true;
            if learnt.keys.len() + learnt.commits.len() >= MOST_LISTED {
                record.take_in(session, std::mem::take(&mut learnt))?;
            }
        }
        if !has_any && commits <= MOST_UNFOLDED {
            return Ok(None);
        }
        record.take_in(session, learnt)?;
        DELETIONS.set(&mut batch, &(), &Deletions { through: ledger, ..record });
        Ok(Some(batch))
    }

    fn noted(&self, session: &Session, id: CommitId) -> Result<Option<Deleted>> {
        let listed = self.lists.get(session, &id.to_bytes())?;
        let noted = if listed.is_some() { listed } else { self.unlisted.get(session, &id.to_bytes())? };
        noted.map(|it| decode(&it)).transpose()
    }

    /// `None` if only another replica can tell.
    fn list_of(&self, session: &Session, id: CommitId) -> Result<Option<Deleted>> {
        if let Some(noted) = self.noted(session, id)?.filter(|it| !matches!(it, Deleted::Within(_))) {
            return Ok(Some(noted));
        }
        COMMITS.get(session, &id)?.map(|held| Deleted::by(session, held.change)).transpose()
    }

    /// A commit that has been written off deletes nothing, and no depot could list it.
    fn unlisted_in<'a>(
        &self,
        session: &'a Session,
        ledger: Ledger,
        ids: KeyRange,
    ) -> impl Iterator<Item = Result<(CommitId, Deleted)>> + use<'a> {
        let merged = self.unlisted.range(session, ids).map(move |entry| {
            let (id, deleted) = entry?;
            let id = CommitId::from_bytes(&id)?;
            Ok(ledger.has_merged(session, id)?.then_some((id, decode(&deleted)?)))
        });
        merged.flatten_ok()
    }

    fn take_in(&mut self, session: &Session, Learnt { keys, commits }: Learnt) -> Result<()> {
        let edits = |are_lists: bool| {
            commits.iter().map(move |(id, deleted)| {
                let belongs = matches!(deleted, Deleted::These(_)) == are_lists;
                Ok(Edit { key: id.to_bytes().into(), value: belongs.then(|| encode(deleted)) })
            })
        };
        self.keys = with_keys(session, self.keys, keys)?;
        self.lists = self.lists.apply(session, edits(true))?;
        self.unlisted = self.unlisted.apply(session, edits(false))?;
        Ok(())
    }
}

impl Learnt {
    fn add(&mut self, id: CommitId, deleted: Deleted) {
        if let Deleted::These(list) = &deleted {
            self.keys.extend(list.keys());
        }
        self.commits.insert(id, deleted);
    }
}

fn with_keys(session: &Session, set: Tree, keys: BTreeSet<Bytes>) -> Result<Tree> {
    Ok(set.apply(session, keys.into_iter().map(|key| Ok(Edit::put(key, Bytes::new()))))?)
}
