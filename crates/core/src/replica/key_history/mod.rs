//! The commits that wrote one key, found and read a few at a time.

mod merges;

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{
    CommitId, Mainline, Mark, Sight, Slice, State, Update, Writers, held, is_on_a_depot, past,
};
use larch_store::Session;
use serde::{Deserialize, Serialize};

use self::merges::{After, Merges};
use super::conflicts::Dating;
use super::log::Log;
use super::{LogEntry, Snapshot};
use crate::{Error, Result};

/// The first search is small, so that the newest writes come at once. Each is four times the one before.
const FIRST_SEARCH: usize = 256;
const LARGEST_SEARCH: usize = 1 << 16;
/// The most that a [`KeyHistory`] holds, in bytes.
const LONGEST_HISTORY: usize = 256 << 20;

/// The commits that wrote one key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    /// Whether mainline may never have had the new state. See [`CommitView::changes`](crate::CommitView::changes).
    pub is_provisional: bool,
    /// What mainline held instead of the new state, once it had merged this write with others. Of writes that it
    /// took together, only the newest has this. A van knows it only for the key's newest merged write.
    pub merged: Option<State>,
}

impl KeyWrite {
    /// Roughly the bytes of memory that it takes.
    pub fn weight(&self) -> usize {
        let encoded = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default());
        size_of::<KeyWrite>() + encoded.expect("postcard can measure any sized value")
    }
}

impl KeyHistory {
    /// All of `writes`, unless they are too many for memory.
    #[doc(hidden)]
    pub fn gather(writes: impl Iterator<Item = Result<KeyWrite>>) -> Result<Vec<KeyWrite>> {
        let mut weight = 0;
        let within_bounds = writes.map(|write| {
            weight += write.as_ref().map_or(0, KeyWrite::weight);
            if weight > LONGEST_HISTORY {
                let advice = "read it a write at a time, with `writes` or `writes_from`";
                return Err(Error::Invalid(format!(
                    "the key's history is too long to hold at once; {advice}"
                )));
            }
            write
        });
        within_bounds.collect()
    }
}

/// The writes to one key, in the order of the log. See [`Snapshot::writes`].
pub struct Writes<'a> {
    session: &'a Session,
    key: [Bytes; 1],
    log: Log<'a>,
    unsearched: Box<dyn Iterator<Item = Result<CommitId>> + Send + 'a>,
    search_size: usize,
    last_searched: Option<CommitId>,
    /// What the last search found and has not been read, each with whether the commit is here.
    found: std::vec::IntoIter<(CommitId, bool)>,
    commits_not_here: u64,
    mainline: Mainline,
    /// Whether no merged write has been passed yet.
    is_at_top: Cell<bool>,
    /// The newest write does without them, so that it comes at once.
    merges: OnceCell<Merges>,
}

impl Snapshot {
    /// The commits in this version that wrote `key`, all at once. A history of over 256 MiB is refused, and
    /// [`writes`](Snapshot::writes) reads one of any length.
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
        let mut writes = self.writes(key, None)?;
        Ok(KeyHistory {
            writes: KeyHistory::gather(&mut writes)?,
            commits_not_here: writes.commits_not_here(),
        })
    }

    /// The commits in this version that wrote `key`, in the order of the [log](Snapshot::log), read as they are
    /// asked for. With `after`, it goes on from that commit.
    pub fn writes(&self, key: impl AsRef<[u8]>, after: Option<CommitId>) -> Result<Writes<'_>> {
        self.bounds.require_key(key.as_ref())?;
        // Besides its slice, a device's ledger lists only its own commits.
        let unlisted = |slice: &Slice| (slice.of.commits + 1).saturating_sub(self.head.mainline.ledger.len());
        let log = Log::of(self)?;
        Ok(Writes {
            session: &self.session,
            key: [Bytes::copy_from_slice(key.as_ref())],
            unsearched: Box::new(log.commits(after)?),
            log,
            search_size: FIRST_SEARCH,
            last_searched: None,
            found: Vec::new().into_iter(),
            commits_not_here: self.bounds.slice()?.map_or(0, unlisted),
            mainline: self.head.mainline,
            is_at_top: Cell::new(after.is_none()),
            merges: OnceCell::new(),
        })
    }
}

impl Writes<'_> {
    /// How many of the commits so far could not be searched. A van keeps few changes; a depot keeps them all.
    pub fn commits_not_here(&self) -> u64 {
        self.commits_not_here
    }

    /// Searches the next commits, and says which was the last of them. `None` once it has reached the end of the log.
    #[doc(hidden)]
    pub fn search(&mut self) -> Result<Option<CommitId>> {
        let sight = Sight::new(self.session, &[]).within(self.mainline.ledger);
        if let Some(rest) = self.all_the_rest(&sight)? {
            self.found = rest.into_iter().map(|id| (id, true)).collect_vec().into_iter();
            (self.unsearched, self.last_searched) = (Box::new(std::iter::empty()), None);
            return Ok(None);
        }
        let commits: Vec<_> = self.unsearched.by_ref().take(self.search_size).try_collect()?;
        self.search_size = LARGEST_SEARCH.min(self.search_size * 4);
        self.last_searched = commits.last().copied();
        let (writers, missing) = Writers::among_held(&sight, BTreeSet::from_iter(commits.iter().copied()))?;
        let (writers, missing) =
            (BTreeSet::from_iter(writers.of(&sight, &self.key)?.concat()), BTreeSet::from_iter(missing));
        let found = commits.into_iter().filter(|id| writers.contains(id) || missing.contains(id));
        self.found = found.map(|id| (id, !missing.contains(&id))).collect_vec().into_iter();
        Ok(self.last_searched)
    }

    /// The writers that are still to be found, newest first, if this is a depot whose index can say.
    fn all_the_rest(&self, sight: &Sight) -> Result<Option<Vec<CommitId>>> {
        let Some(last) = self.last_searched else { return Ok(None) };
        if self.log.is_untaken(last) || !is_on_a_depot(self.session)? {
            return Ok(None);
        }
        match self.merges(sight) {
            // Going through the log counts the commits that damage has taken.
            Err(Error::MissingChange(_)) => Ok(None),
            merges => Ok(Some(merges?.before(self.session, last)?.iter().rev().copied().collect())),
        }
    }

    /// The next write among the commits that have been searched.
    #[doc(hidden)]
    pub fn next_found(&mut self) -> Result<Option<KeyWrite>> {
        while let Some((id, is_here)) = self.found.next() {
            if !is_here {
                self.commits_not_here += 1;
            } else if let Some(write) = self.write_by(id)? {
                return Ok(Some(write));
            }
        }
        Ok(None)
    }

    /// One commit's write, as it would come in its turn, without reading all those before it.
    #[doc(hidden)]
    pub fn by_commit(mut self, id: CommitId) -> Result<Option<KeyWrite>> {
        match self.next_write()? {
            Some(newest) if newest.entry.id == id => Ok(Some(newest)),
            _ => self.write_by(id),
        }
    }

    /// What the commit did to the key, and whether that is provisional. A withdrawal that changed nothing has no line.
    fn line_of(&self, sight: &Sight, id: CommitId, is_known: bool) -> Result<Option<(Update, bool)>> {
        let (session, [key]) = (self.session, &self.key);
        let held = held(session, id)?;
        let made = held.change.updates_of(session, &self.key)?.next().transpose()?.flatten();
        let mark = Mark::of(session, held.marks, key)?.filter(Mark::depends_on_others);
        let (update, is_provisional) = if is_known && mark.is_some() {
            let merges = self.merges(sight)?;
            let (update, is_reordered) = past::effect(
                sight,
                key.clone(),
                (&merges.all(), &merges.before(session, id)?.iter().copied().collect()),
                id,
            )?;
            let has_line = made.is_some()
                || update.old != update.new
                || past::changes_in_turn(sight, key, &merges.all(), id)?;
            (has_line.then_some(update), is_reordered)
        } else {
            (made, mark.is_some_and(|mark| !mark.targets().is_empty()))
        };
        Ok(update.map(|update| (update, is_provisional)))
    }

    /// The last write of a step that has a line tells what the step left.
    fn after(&self, sight: &Sight, id: CommitId) -> Result<After> {
        let (merges, mut last) = (self.merges(sight)?, id);
        for &later in merges.rest_of_step(self.session, id)? {
            if self.line_of(sight, later, true)?.is_some() {
                return Ok(After::AsWritten);
            }
            last = later;
        }
        merges.after(sight, &self.key[0], last)
    }

    fn write_by(&self, id: CommitId) -> Result<Option<KeyWrite>> {
        let (session, [key], entry) = (self.session, &self.key, self.log.entry(id)?);
        let sight = Sight::new(session, &[]).within(self.mainline.ledger);
        let is_known = entry.in_mainline && is_on_a_depot(session)?;
        let Some((update, is_provisional)) = self.line_of(&sight, id, is_known)? else { return Ok(None) };
        let is_newest = entry.in_mainline && self.is_at_top.replace(false) && self.commits_not_here == 0;
        let after = match (is_newest, is_known) {
            (true, _) => After::Settled(self.mainline.version.state(session, key)?),
            (_, true) => self.after(&sight, id)?,
            _ => After::AsWritten,
        };
        let (merged, is_provisional) = match after {
            After::Settled(state) if !state.reads_like(&update.new) => (Some(state), is_provisional),
            After::Perhaps(state) if !state.reads_like(&update.new) => (None, true),
            After::Unknown => (None, true),
            _ => (None, is_provisional),
        };
        let dating = Dating::default();
        let update = dating.shown_update(session, update)?;
        let merged = merged.map(|state| dating.shown(session, state)).transpose()?;
        Ok(Some(KeyWrite { entry, update, is_provisional, merged }))
    }

    fn merges(&self, sight: &Sight) -> Result<&Merges> {
        if let Some(known) = self.merges.get() {
            return Ok(known);
        }
        let merges = Merges::of(sight, self.mainline.ledger, &self.key)?;
        Ok(self.merges.get_or_init(|| merges))
    }

    fn next_write(&mut self) -> Result<Option<KeyWrite>> {
        loop {
            let write = self.next_found()?;
            if write.is_some() || self.search()?.is_none() && self.found.len() == 0 {
                return Ok(write);
            }
        }
    }
}

impl Iterator for Writes<'_> {
    type Item = Result<KeyWrite>;

    fn next(&mut self) -> Option<Result<KeyWrite>> {
        self.next_write().transpose()
    }
}
