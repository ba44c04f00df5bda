//! Following a branch as it moves.

pub(crate) mod passed;
pub(crate) mod resume;
pub(crate) mod scans;

use std::time::{Duration, Instant};

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_history::provisional::union;
use larch_tree::{Coverage, KeyRange};

use super::{Replica, Snapshot};
use crate::{Result, Update};

crate::tables::own_tables!();

/// Other processes write too, and the store is all that they share, so a watch polls it.
const POLL_EVERY: Duration = Duration::from_millis(5);

/// Reports each time that a branch's contents, conflicts or provisional keys have changed, whichever process changed them.
pub struct Watch {
    replica: Replica,
    branch: String,
    last: Snapshot,
    /// The store's sequence at the last poll.
    read_at: Option<u64>,
}

/// A move of a watched branch. Saves that come quickly may be reported as one, but none is skipped:
/// each `old` is the previous `new`. [`updates`](Changed::updates) gives the keys.
#[derive(Clone, Debug)]
pub struct Changed {
    /// The branch before.
    pub old: Snapshot,
    /// The branch after.
    pub new: Snapshot,
}

impl Changed {
    /// The keys in `range` that differ, ascending, each with whether it is now [provisional](Snapshot::guesses).
    /// A key that has only gained or lost that mark has equal old and new states.
    pub fn updates(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<(Update, bool)>> + Send> {
        let remarked = self.remarked(range.clone())?;
        let order = |update: &Result<Update>, key: &Result<Bytes>| {
            update.as_ref().ok().map(|it| &it.key).cmp(&key.as_ref().ok())
        };
        let updates = self.old.diff(&self.new, range).merge_join_by(remarked, order).map(|either| {
            let (update, key) = either.left_and_right();
            let key = key.transpose()?.unwrap_or_default();
            update.unwrap_or_else(|| {
                let state = self.new.state(&key)?;
                Ok(Update { key, old: state.clone(), new: state })
            })
        });
        Ok(self.new.guesses()?.marking(updates))
    }

    /// Whether a watch has nothing to report between the two.
    pub fn is_empty(&self) -> Result<bool> {
        let (old, new) = (&self.old.head, &self.new.head);
        let has_same_marks = self.old.shown.is_none()
            && (old == new || !self.old.has_unmerged_work() && !self.new.has_unmerged_work());
        Ok(old.working == new.working
            && (has_same_marks || self.remarked(KeyRange::ALL)?.next().transpose()?.is_none()))
    }

    /// The keys whose marks may differ from those that the watcher was shown.
    fn remarked(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<Bytes>> + Send> {
        let own = self.old.shown.is_none().then(|| self.old.guesses()).transpose()?;
        let old = self.old.shown.iter().flat_map(|shown| &shown.marked).chain(&own);
        let new = self.new.guesses()?;
        Ok(union(
            old.map(|old| {
                let old = old.keys_in(&self.old.session, range.clone());
                let new = new.keys_in(&self.new.session, range.clone());
                let keys = old.merge_join_by(new, |old, new| old.as_ref().ok().cmp(&new.as_ref().ok()));
                Box::new(keys.filter_map(|either| match either {
                    EitherOrBoth::Both(Ok(_), _) => None,
                    EitherOrBoth::Both(key, _) | EitherOrBoth::Left(key) | EitherOrBoth::Right(key) => {
                        Some(key)
                    }
                })) as _
            })
            .collect(),
        ))
    }
}

impl Replica {
    /// Watches `branch` from where it stands now.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let mut watch = replica.watch("main")?;
    /// replica.branch("main")?.put("parcel/1", "orchard")?;
    /// let changed = watch.wait(std::time::Duration::from_secs(1))?.unwrap();
    /// assert_eq!(changed.old.diff(&changed.new, larchdb::KeyRange::ALL).count(), 1);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn watch(&self, branch: &str) -> Result<Watch> {
        Ok(Watch {
            replica: self.clone(),
            branch: branch.into(),
            last: self.snapshot(branch)?,
            read_at: None,
        })
    }

    /// Watches `branch` from an earlier version, so that the first change is all that has happened since.
    /// `since` is a [cursor](Snapshot::watch_cursor), a stamp, or any revision but a root. If the version is
    /// no longer kept, this fails with [`Error::Expired`](crate::Error::Expired): read the branch afresh.
    ///
    /// The first change's `old` has that version's contents and conflicts, but perhaps not its origin or log.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let cursor = main.put("parcel/1", "orchard")?.watch_cursor();
    /// main.put("parcel/2", "meadow")?;
    /// let changed = replica.watch_since("main", &cursor)?.poll()?.unwrap();
    /// assert_eq!(changed.old.diff(&changed.new, larchdb::KeyRange::ALL).count(), 1);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn watch_since(&self, branch: &str, since: &str) -> Result<Watch> {
        Ok(Watch {
            replica: self.clone(),
            branch: branch.into(),
            last: self.resume_point_at_any_age(branch, since)?,
            read_at: None,
        })
    }
}

impl Watch {
    /// The version that the next change will start from.
    pub fn position(&self) -> &Snapshot {
        &self.last
    }

    /// Refuses a range that a device does not hold, and in which it would so never see a change.
    pub fn require_held(&self, range: &KeyRange) -> Result<()> {
        self.last.bounds.require_range(range)
    }

    /// The change since the last one, if there is any yet.
    pub fn poll(&mut self) -> Result<Option<Changed>> {
        // Another crew's branch is rebuilt at each reading.
        let sequence = self.replica.store().sequence()?;
        if self.read_at == Some(sequence) {
            return Ok(None);
        }
        let changed = Changed { old: self.last.clone(), new: self.replica.snapshot(&self.branch)? };
        // The keys of a range that a device has added are no change, and yet its watcher has never seen them.
        if changed
            .old
            .coverage()
            .is_some_and(|old| !old.covers(changed.new.coverage().unwrap_or(&Coverage::all())))
        {
            return Err(crate::Error::Expired);
        }
        let is_empty = changed.is_empty()?;
        (self.last, self.read_at) = (changed.new.clone(), Some(sequence));
        Ok((!is_empty).then_some(changed))
    }

    /// The next change, or `None` if `timeout` passes first.
    pub fn wait(&mut self, timeout: Duration) -> Result<Option<Changed>> {
        let started = Instant::now();
        loop {
            let changed = self.poll()?;
            if changed.is_some() || started.elapsed() >= timeout {
                return Ok(changed);
            }
            std::thread::sleep(POLL_EVERY);
        }
    }
}
