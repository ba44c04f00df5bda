//! A depot's index of its recent commits. A device hears of few of them, and reading all for each device would cost
//! devices times commits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_core::replica::coverage::own_root_at;
use larch_history::deletions::Deleted;
use larch_history::imports::Notice;
use larch_history::{CommitId, Ledger, Stint, Summary};
use larch_store::Session;
use larch_tree::{Coverage, Hash, KeyRange};
use tracing_mutex::parkinglot::Mutex;

use crate::Result;
use crate::tables::{COMMITS, LEDGERS};

/// About two days of the largest fleet, and 200 MB. Then the index starts again.
const MOST_ENTRIES: u64 = 2_000_000;
/// A larger commit is not listed under each of its keys.
const MOST_EDITS_LISTED: u64 = 256;

#[derive(Default)]
pub struct RecentCommits(Mutex<Index>);

/// The length of a ledger that has the commit, and the commit. A shorter ledger may lack it.
type Entry = (u64, CommitId);

#[derive(Default)]
struct Index {
    /// The length and the root of two ledgers. It lists all that the second has beyond the first.
    ends: Option<[(u64, Hash); 2]>,
    by_author: BTreeMap<String, Vec<Entry>>,
    /// Only those that delete or import.
    by_key: BTreeMap<Bytes, Vec<Entry>>,
    for_everyone: Vec<Entry>,
    entries: u64,
}

impl RecentCommits {
    /// Of the commits that `new` has beyond `old`: at least those by `author`, and those that delete or import any of
    /// the `keys`. Both ledgers must be of this depot's own mainlines, of which each has all of the shorter ones.
    /// `None` if the index cannot tell.
    pub fn concerning(
        &self,
        session: &Session,
        [old, new]: [Ledger; 2],
        author: &str,
        keys: &Coverage,
    ) -> Result<Option<Vec<(CommitId, Summary)>>> {
        if new.len().saturating_sub(old.len()) > MOST_ENTRIES {
            return Ok(None);
        }
        let candidates = {
            let mut index = self.0.lock();
            index.reach(session, old, new).inspect_err(|_| *index = Index::default())?;
            index.since(old.len(), author, keys)
        };
        let mut found = Vec::new();
        for id in candidates {
            if !old.has_merged(session, id)? {
                found.extend(new.summary(session, id)?.map(|summary| (id, summary)));
            }
        }
        Ok(Some(found))
    }
}

/// Whether `ledger` is known to be that of one of this depot's mainlines, of which the `newest` is the current one.
pub fn is_of_own_mainline(session: &Session, ledger: Ledger, newest: Ledger) -> Result<bool> {
    Ok(own_root_at(session, ledger.len(), newest)? == Some(ledger.hash()))
}

impl Index {
    fn reach(&mut self, session: &Session, old: Ledger, new: Ledger) -> Result<()> {
        let kept = |root| LEDGERS.get(session, &root).map(|kept| kept.map(|it| it.ledger));
        let end = |ledger: Ledger| (ledger.len(), ledger.hash());
        if let Some([first, last]) = self.ends {
            // An end that has no need to move stands still at the asker's own ledger.
            let from = if old.len() < first.0 { kept(first.1)? } else { Some(old) };
            let to = if last.0 < new.len() { kept(last.1)? } else { Some(new) };
            if let Some((from, to)) = from.zip(to)
                && self.entries + (from.len() - old.len()) + (new.len() - to.len()) <= MOST_ENTRIES
            {
                self.add(session, old, from)?;
                self.add(session, to, new)?;
                self.ends = Some([first.min(end(old)), last.max(end(new))]);
                return Ok(());
            }
        }
        *self = Index { ends: Some([end(old), end(new)]), ..Index::default() };
        self.add(session, old, new)
    }

    fn add(&mut self, session: &Session, old: Ledger, new: Ledger) -> Result<()> {
        for gained in new.gained_since(session, old) {
            let (id, summary) = gained?;
            let entry = (new.len(), id);
            match keys_to_list(session, id, &summary)? {
                None => self.for_everyone.push(entry),
                Some(keys) => {
                    self.entries += keys.len() as u64;
                    keys.into_iter().for_each(|key| self.by_key.entry(key).or_default().push(entry));
                }
            }
            self.by_author.entry(summary.author).or_default().push(entry);
            self.entries += 1;
        }
        Ok(())
    }

    fn since(&self, length: u64, author: &str, keys: &Coverage) -> BTreeSet<CommitId> {
        let by_key = keys.ranges().flat_map(|range| self.by_key.range((range.start, range.end)));
        let lists =
            by_key.map(|(_, list)| list).chain(self.by_author.get(author)).chain([&self.for_everyone]);
        lists.flatten().filter(|(by, _)| *by > length).map(|(_, id)| *id).collect()
    }
}

/// The keys whose devices may have to hear of the commit. `None` if any device may.
fn keys_to_list(session: &Session, id: CommitId, summary: &Summary) -> Result<Option<BTreeSet<Bytes>>> {
    match Deleted::told_by(id, summary) {
        _ if Notice::any_in(summary) => {}
        None => return Ok(Some(BTreeSet::new())),
        Some(Deleted::These(list)) => return Ok(Some(list.keys().collect())),
        Some(_) => {}
    }
    let held = if summary.edits <= MOST_EDITS_LISTED { COMMITS.if_here(session, &id)? } else { None };
    let Some(held) = held.filter(|held| !held.commit.bulk) else { return Ok(None) };
    if Stint::of(&held.commit)?.has_returned_any() {
        return Ok(None);
    }
    let entries = held.keyed_trees().into_iter().flat_map(|tree| tree.range(session, KeyRange::ALL));
    entries.map(|entry| Ok(Bytes::copy_from_slice(&entry?.0))).collect::<Result<_>>().map(Some)
}
