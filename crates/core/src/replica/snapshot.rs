//! Reading one version.

use std::fmt;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::provisional::MainlineNews;
use larch_history::{
    BranchHead, Change, CommitId, Guesses, MainlineId, ProvisionalKeys, Sides, Sight, State, Update, Version,
    Withdrawals,
};
use larch_store::Session;
use larch_tree::{Coverage, Hash, KeyRange, Tree};

use super::Cursor;
use super::conflicts::Dating;
use super::coverage::Bounds;
use super::rescue::unsure::Unsure;
use super::watch::resume::Shown;
use crate::{Branch, Result, tables};

/// A version that never changes, whatever is saved or collected meanwhile. It keeps its data on
/// disk until it is dropped.
#[derive(Clone)]
pub struct Snapshot {
    pub(super) session: Session,
    pub(super) head: BranchHead,
    unsure: Option<Arc<Unsure>>,
    pub(crate) bounds: Bounds,
    /// At the start of a resumed watch, the marks that its watcher was shown.
    pub(super) shown: Option<Arc<Shown>>,
}

/// A key whose latest writes disagree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The key.
    pub key: Bytes,
    /// In ascending order of value, with a deletion first. Reads return the last.
    pub sides: Sides,
}

/// Where in history a snapshot stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The mainline that it rests on.
    pub mainline: MainlineId,
    /// The newest commits that it holds beyond that mainline.
    pub commits: Vec<CommitId>,
    /// Whether it also holds saves that are not yet a commit.
    pub has_saves: bool,
}

impl fmt::Display for Origin {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let commits = self.commits.iter().format_with("", |id, write| write(&format_args!("+{id}")));
        write!(out, "{}{commits}{}", self.mainline, if self.has_saves { "+saves" } else { "" })
    }
}

impl Snapshot {
    pub(crate) fn new(session: Session, head: BranchHead) -> Snapshot {
        Snapshot { bounds: Bounds::of(&session, &head), session, head, unsure: None, shown: None }
    }

    /// For a reader of the branch `name`, if that is one.
    pub(super) fn of_branch(session: Session, head: BranchHead, name: &str) -> Result<Snapshot> {
        let version =
            Snapshot { unsure: Unsure::on(&session, name, head.sealed)?, ..Snapshot::new(session, head) };
        version.bounds.slice()?;
        Ok(version)
    }

    /// On a device, the keys that this version holds. A read of any other key or range fails with
    /// [`Error::NotHeld`](crate::Error::NotHeld). Its root, its length and a read of [`KeyRange::ALL`] cover just these.
    pub fn coverage(&self) -> Option<&Coverage> {
        self.bounds.slice().ok().flatten().map(|slice| &slice.coverage)
    }

    /// This version, where a read of any range gives the part of it that is [held](Snapshot::coverage).
    pub fn skipping_gaps(&self) -> Snapshot {
        Snapshot { bounds: self.bounds.skipping_gaps(), ..self.clone() }
    }

    /// Comes before every read of one key.
    #[inline]
    pub(crate) fn check_not_lost(&self, key: &[u8]) -> Result<()> {
        self.bounds.require_key(key)?;
        self.unsure.as_ref().map_or(Ok(()), |unsure| unsure.check(&self.session, self.head.working, key))
    }

    /// Whether damage may have taken the last save of this key. A read of it alone then fails with
    /// [`Error::EditsLost`](crate::Error::EditsLost), and a scan gives its earlier value.
    #[inline]
    pub fn may_lack_save_of(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        let Some(unsure) = &self.unsure else { return Ok(false) };
        Ok(unsure.gap_of(&self.session, self.head.working, key.as_ref())?.is_some())
    }

    /// Whether damage may have taken saves in `range`, so that a scan or a count of it is provisional.
    pub fn may_lack_saves(&self, range: &KeyRange) -> bool {
        self.unsure.as_ref().is_some_and(|unsure| unsure.meets(range))
    }

    /// This version, where a key that [may lack a save](Snapshot::may_lack_save_of) gives its earlier value.
    pub fn despite_losses(&self) -> Snapshot {
        Snapshot { unsure: None, ..self.clone() }
    }

    #[doc(hidden)]
    pub fn nodes(&self) -> &Session {
        &self.session
    }

    #[doc(hidden)]
    pub fn head(&self) -> &BranchHead {
        &self.head
    }

    #[doc(hidden)]
    pub fn version(&self) -> Version {
        self.head.working
    }

    #[inline]
    fn contents(&self) -> Tree {
        self.head.working.contents
    }

    /// The hash of the contents. Equal contents have equal roots on every replica.
    pub fn root(&self) -> Hash {
        self.contents().hash()
    }

    /// A hash of the contents and the sides of every open conflict, for [`Branch::expecting`](crate::Branch::expecting).
    /// It is never a root, so a guard can tell whether its caller has seen the conflicts.
    pub fn stamp(&self) -> Hash {
        crate::proof::stamp_of(&self.head.working.roots())
    }

    /// Where in history this version stands.
    pub fn origin(&self) -> Origin {
        let head = &self.head;
        let mainline =
            self.bounds.slice().ok().flatten().map_or_else(|| head.mainline.id(), |slice| slice.of.id);
        Origin { mainline, commits: head.tips.clone(), has_saves: head.has_saves() }
    }

    /// The number of keys.
    pub fn len(&self) -> u64 {
        self.contents().len()
    }

    /// Whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.contents().is_empty()
    }

    /// The key's value. For a key in conflict that is provisional; [`state`](Snapshot::state) tells.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.check_not_lost(key.as_ref())?;
        Ok(self.contents().get(&self.session, key.as_ref())?)
    }

    /// Like [`get`](Snapshot::get), but overwrites `buffer` with the value. That is quicker for many reads.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let (version, mut buffer) = (main.put("parcel/1", "orchard")?, Vec::new());
    /// assert_eq!(version.get_into("parcel/1", &mut buffer)?, Some(&b"orchard"[..]));
    /// assert_eq!(version.get_into("parcel/2", &mut buffer)?, None);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    #[inline]
    pub fn get_into<'a>(&self, key: impl AsRef<[u8]>, buffer: &'a mut Vec<u8>) -> Result<Option<&'a [u8]>> {
        self.check_not_lost(key.as_ref())?;
        Ok(self.contents().get_into(&self.session, key.as_ref(), buffer)?)
    }

    /// Whether the key has a value. A large value is not read.
    pub fn contains(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        self.check_not_lost(key.as_ref())?;
        Ok(self.contents().get_unloaded(&self.session, key.as_ref())?.is_some())
    }

    /// The key's value, or the sides of its conflict.
    pub fn state(&self, key: impl AsRef<[u8]>) -> Result<State> {
        self.check_not_lost(key.as_ref())?;
        match self.head.working.state(&self.session, key.as_ref())? {
            settled @ State::Settled(_) => Ok(settled),
            conflict => Dating::default().shown(&self.session, conflict),
        }
    }

    /// This version without its saves, and without the commits that this replica's mainline lacks. Its
    /// [`diff`](Snapshot::diff) with this version is the work that has yet to reach mainline.
    pub fn without_unmerged_work(&self) -> Result<Snapshot> {
        let (session, mainline) = (&self.session, self.head.mainline);
        let (newest, mut merged) = (super::current(session)?.mainline.ledger, Vec::new());
        for id in self.head.pending(session, &[])? {
            merged.extend(newest.has_merged(session, id)?.then_some(id));
        }
        let head = BranchHead::at(mainline);
        let head = if merged.is_empty() { head } else { head.joined(session, &[], mainline, &merged)? };
        Ok(Snapshot::new(session.clone(), head))
    }

    /// The provisional keys: those with unmerged work whose result this replica cannot be sure of until it has merged.
    /// The mark only informs. It does not change what a save does.
    pub fn guesses(&self) -> Result<ProvisionalKeys> {
        self.guesses_of(&self.head, self.overtaken_saves()?)
    }

    /// Whether a scan, search or count of `range` is uncertain as a whole. A provisional key may be absent, or may not
    /// match, and then has no row to carry its mark.
    pub fn is_range_provisional(&self, range: &KeyRange) -> Result<bool> {
        Ok(self.may_lack_saves(range) || self.guesses()?.keys(range.clone()).next().transpose()?.is_some())
    }

    pub(super) fn guesses_of(&self, head: &BranchHead, saves: Option<Change>) -> Result<ProvisionalKeys> {
        ProvisionalKeys::of(&Sight::new(&self.session, &[]), head, self.stored_withdrawals(head)?, saves)
    }

    /// Whether a save must write the key even if it gives the value that this version shows.
    pub(crate) fn must_restate(&self, key: &[u8]) -> Result<bool> {
        Ok(self.may_lack_save_of(key)?
            || !self.head.tips.is_empty() && self.keys_to_restate()?.contains(key)?)
    }

    pub(crate) fn keys_to_restate(&self) -> Result<Guesses> {
        Guesses::of(&Sight::new(&self.session, &[]), &self.head, self.stored_withdrawals(&self.head)?)
    }

    fn stored_withdrawals(&self, head: &BranchHead) -> Result<Withdrawals> {
        let stored = tables::WITHDRAWALS.all(&self.session).map_ok(|(_, known)| known);
        Ok(stored.filter_ok(|known| known.are_of(head)).next().transpose()?.unwrap_or_default())
    }

    /// All that this version has beyond its mainline, if that has taken others' work beneath its unsealed saves.
    pub(super) fn overtaken_saves(&self) -> Result<Option<Change>> {
        let (session, head) = (&self.session, &self.head);
        if !head.has_saves() {
            return Ok(None);
        }
        for stint in tables::STINT_STARTS.all(session) {
            let ((branch, start), sight) = (stint?, Sight::new(session, &[]));
            if tables::BRANCHES.get(session, &branch)?.as_ref() == Some(head)
                && MainlineNews::of(&sight, head.mainline.ledger)
                    .is_any_unseen(start.mainline.ledger, &start.tips)?
            {
                return Ok(Some(Change { before: head.mainline.version, after: head.working }));
            }
        }
        Ok(None)
    }

    pub(super) fn has_unmerged_work(&self) -> bool {
        !self.head.tips.is_empty() || self.head.has_saves()
    }

    /// Whether the key is among the [`guesses`](Snapshot::guesses), or [may lack a save](Snapshot::may_lack_save_of).
    pub fn is_provisional(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        self.bounds.require_key(key.as_ref())?;
        Ok(self.may_lack_save_of(&key)? || self.has_unmerged_work() && self.guesses()?.contains(key)?)
    }

    /// This version, for a thread that must not block, such as one that holds an interpreter's lock. A read of it
    /// fails unless the little that it needs is in memory. Ask this snapshot again after any failure.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let version = replica.branch("main")?.put("parcel/1", "orchard")?;
    /// let value = version.at_once().get("parcel/1").or_else(|_| version.get("parcel/1"))?;
    /// assert_eq!(value.unwrap(), "orchard");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn at_once(&self) -> Snapshot {
        Snapshot {
            session: self.session.at_once(),
            head: self.head.clone(),
            unsure: self.unsure.clone(),
            bounds: self.bounds.clone(),
            shown: self.shown.clone(),
        }
    }

    /// The entries in `range`, ascending. Reverse the iterator to descend.
    ///
    /// ```
    /// use larchdb::{Edit, KeyRange};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let version = main.save(["a/1", "a/2", "b/1"].map(|key| Edit::put(key, "value")))?;
    /// let (last, _) = version.range(KeyRange::prefix(b"a/")).next_back().unwrap()?;
    /// assert_eq!(last, "a/2");
    /// let entries = version.range(("a/2"..).into()).collect::<Result<Vec<_>, _>>()?;
    /// assert_eq!(entries.len(), 2);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn range(&self, range: KeyRange) -> impl DoubleEndedIterator<Item = Result<(Bytes, Bytes)>> + Send {
        self.bounds
            .reading(range, |range| self.contents().range(&self.session, range).map(|entry| Ok(entry?)))
    }

    /// Lends the entries in `range` one at a time, either way, each with whether its key is in conflict.
    ///
    /// ```
    /// use larchdb::{Edit, KeyRange};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let version = main.save(["a/1", "a/2", "b/1"].map(|key| Edit::put(key, "value")))?;
    /// let mut descending = version.cursor(KeyRange::prefix(b"a/"), true);
    /// let last = descending.advance()?.unwrap();
    /// assert_eq!((last.key, last.in_conflict), (&b"a/2"[..], false));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn cursor(&self, range: KeyRange, reverse: bool) -> Cursor<'_> {
        let refusal = self.bounds.require_range(&range).err();
        let version = if refusal.is_none() { self.head.working } else { Version::default() };
        Cursor::new(&self.session, version, range, reverse, refusal)
    }

    /// Lends each entry in `range` to `visit`, ascending. This is quicker than [`range`](Snapshot::range).
    pub fn for_each(&self, range: KeyRange, visit: impl FnMut(&[u8], &[u8])) -> Result<()> {
        self.bounds.require_range(&range)?;
        Ok(self.contents().range(&self.session, range).lend_each(visit)?)
    }

    /// The number of keys in `range`, without reading them.
    ///
    /// ```
    /// use larchdb::{Edit, KeyRange};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let version = main.save(["a/1", "a/2", "b/1"].map(|key| Edit::put(key, "value")))?;
    /// assert_eq!(version.count(KeyRange::prefix(b"a/"))?, 2);
    /// assert_eq!(version.count(("a/2".."b/1").into())?, 1);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn count(&self, range: KeyRange) -> Result<u64> {
        self.bounds.require_range(&range)?;
        Ok(self.contents().count(&self.session, range)?)
    }

    /// Cuts `range` into ascending parts of `keys` keys, the last perhaps fewer, for threads to read.
    pub fn split(&self, range: KeyRange, keys: u64) -> Result<impl Iterator<Item = Result<KeyRange>>> {
        let total = self.count(range.clone())?;
        let below = self
            .contents()
            .count(&self.session, KeyRange { start: Bound::Unbounded, end: range.end.clone() })?
            - total;
        let ranks = (below..below + total).step_by(keys.max(1) as usize).skip(1);
        let cuts = ranks.map(|rank| {
            let (key, _) = self.contents().select_entries(&self.session, &[rank])?.remove(0);
            Ok(Bound::Excluded(key))
        });
        let mut start = range.start;
        Ok(cuts
            .chain([Ok(range.end)])
            .map_ok(move |end| {
                let next = if let Bound::Excluded(key) = &end {
                    Bound::Included(key.clone())
                } else {
                    Bound::Unbounded
                };
                self.bounds.parts_of(KeyRange { start: std::mem::replace(&mut start, next), end })
            })
            .flatten_ok())
    }

    /// The number of open conflicts.
    pub fn conflict_count(&self) -> u64 {
        self.head.working.conflicts.len()
    }

    /// The keys in `range` that differ in `new`, a snapshot of the same replica, ascending.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let old = main.put("parcel/1", "orchard")?;
    /// let new = main.put("parcel/2", "meadow")?;
    /// let updates = old.diff(&new, larchdb::KeyRange::ALL).collect::<Result<Vec<_>, _>>()?;
    /// let [added] = &updates[..] else { panic!("one key differs") };
    /// assert_eq!(added.key, "parcel/2");
    /// assert_eq!((added.old.value(), added.new.value()), (None, Some(&"meadow".into())));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn diff<'a>(
        &'a self,
        new: &'a Snapshot,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<Update>> + Send {
        let newer = if new.session.sequence() >= self.session.sequence() { new } else { self };
        self.bounds.comparing(&new.bounds, range, move |range| {
            let (updates, dating) =
                (self.head.working.diff(&newer.session, new.head.working, range), Dating::default());
            updates.map(move |update| dating.shown_update(&newer.session, update?))
        })
    }
}

impl Branch {
    /// The branch as it stands, as [`Snapshot::at_once`] gives it. `None` if finding that out would block.
    pub fn snapshot_at_once(&self) -> Option<Snapshot> {
        let session = self.replica.store().session_at_once()?;
        let head = tables::BRANCHES.get(&session, &self.name().into()).ok()??;
        Snapshot::of_branch(session, head, self.name()).ok()
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "Snapshot({})", self.root())
    }
}
