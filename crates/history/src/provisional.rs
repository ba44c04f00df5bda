//! The keys that reads mark as provisional.
//!
//! A branch applies its pending commits to mainline's values, and values do not show who wrote them. So an unmerged key
//! is marked once mainline has any work that its write had not seen. The mark only informs, and no save consults it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Hash, KeyRange, Tree};

use super::superseded::{Lineage, parent_of};
use super::{BranchHead, Change, CommitId, Guesses, Ledger, Sight, Slice, Withdrawals};
use crate::Result;

/// A reader that asks about more keys than this is scanning, so the keys are gathered once.
const MOST_LOOKED_UP: usize = 8;
/// More keys than fit in this are always looked up in their commits.
const MOST_GATHERED_BYTES: usize = 32 << 20;

type Keys<'a> = Box<dyn Iterator<Item = Result<Bytes>> + Send + 'a>;

/// The keys of one version whose states may change when a depot merges its work: those that it wrote without having seen
/// all that its mainline now has, and on a van or device those where it withdraws a merged write.
/// See [`Snapshot::guesses`](crate::Snapshot::guesses).
pub struct ProvisionalKeys {
    session: Session,
    withdrawn: Guesses,
    overtaken: Vec<Written>,
    /// The lots of rival splits and joins among which an overtaken commit chose. The choice decides which of them exist.
    pieces: BTreeSet<Bytes>,
    lookups: AtomicUsize,
    gathered: OnceLock<Option<Vec<Bytes>>>,
}

/// What a commit or some saves wrote. A mark can be on a key whose state stays the same.
#[derive(Clone, Copy)]
struct Written {
    change: Change,
    marks: Tree,
}

impl ProvisionalKeys {
    /// `known` may be any branch's record, or an empty one. `overtaken_saves` are in no commit yet.
    #[doc(hidden)]
    pub fn of(
        sight: &Sight,
        head: &BranchHead,
        known: Withdrawals,
        overtaken_saves: Option<Change>,
    ) -> Result<ProvisionalKeys> {
        let (session, known) = (sight.session, known.updated(sight, head)?);
        let mut overtaken =
            Vec::from_iter(overtaken_saves.map(|change| Written { change, marks: Tree::EMPTY }));
        if known.may_have_older_commits() {
            let mut news = MainlineNews::of(sight, head.mainline.ledger);
            for id in head.pending_in(sight)? {
                let held = sight.commit(id)?;
                if news.is_any_unseen(held.ledger, &[id])? {
                    overtaken.push(Written { change: held.change, marks: held.marks });
                }
            }
        }
        Ok(ProvisionalKeys {
            session: session.clone(),
            withdrawn: Guesses::of_withdrawals(sight, head, &known)?,
            pieces: overtaken.iter().map(|it| it.disputed_lots(session)).flatten_ok().try_collect()?,
            overtaken,
            lookups: AtomicUsize::new(0),
            gathered: OnceLock::new(),
        })
    }

    /// Just the `keys` of that tree.
    #[doc(hidden)]
    pub fn listed(session: &Session, keys: Tree) -> ProvisionalKeys {
        ProvisionalKeys {
            session: session.clone(),
            withdrawn: Guesses::none(session),
            overtaken: vec![Written { change: Change::default(), marks: keys }],
            pieces: BTreeSet::new(),
            lookups: AtomicUsize::new(0),
            gathered: OnceLock::new(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.withdrawn.is_empty() && self.overtaken.iter().all(Written::is_empty)
    }

    /// Whether `key` is one of them. It may read as absent.
    pub fn contains(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        let key = key.as_ref();
        if self.overtaken.is_empty() {
            return self.withdrawn.contains(key);
        }
        if self.lookups.fetch_add(1, Ordering::Relaxed) >= MOST_LOOKED_UP
            && let Some(keys) = self.gathered.get_or_init(|| self.gather())
        {
            return Ok(keys.binary_search_by(|it| it[..].cmp(key)).is_ok());
        }
        for written in &self.overtaken {
            if written.contains(&self.session, key)? {
                return Ok(true);
            }
        }
        Ok(self.pieces.contains(key) || self.withdrawn.contains(key)?)
    }

    /// `None` if they are too many, or if some cannot be read. A lookup then reports any damage that concerns its key.
    fn gather(&self) -> Option<Vec<Bytes>> {
        let mut room = MOST_GATHERED_BYTES;
        let fitting = self.keys(KeyRange::ALL).map(|key| {
            let key = key.ok()?;
            room = room.checked_sub(key.len() + size_of::<Bytes>())?;
            // A key that is not copied keeps its whole node in memory.
            Some(Bytes::copy_from_slice(&key))
        });
        fitting.collect()
    }

    /// Gives each of `updates` with whether its key is one of them.
    pub fn marking(
        self,
        updates: impl Iterator<Item = Result<super::Update>>,
    ) -> impl Iterator<Item = Result<(super::Update, bool)>> {
        updates.map(move |update| update.and_then(|update| self.contains(&update.key).map(|is| (update, is))))
    }

    /// Those in `range`, ascending.
    pub fn keys(&self, range: KeyRange) -> impl Iterator<Item = Result<Bytes>> {
        self.keys_in(&self.session, range)
    }

    /// The same, for an iterator that outlives this. `session` is the one that it was made from.
    #[doc(hidden)]
    pub fn keys_in<'a>(&self, session: &'a Session, range: KeyRange) -> Keys<'a> {
        let pieces = self.pieces.iter().filter(|key| range.contains(key)).cloned().collect_vec();
        let others: [Keys; 2] =
            [Box::new(self.withdrawn.keys_in(session, range.clone())), Box::new(pieces.into_iter().map(Ok))];
        union(self.overtaken.iter().flat_map(|it| it.keys(session, &range)).chain(others).collect())
    }
}

/// Each key of the ascending `lists` once, ascending.
pub fn union<'a>(lists: Vec<Keys<'a>>) -> Keys<'a> {
    let merged = lists.into_iter().kmerge_by(|low, high| low.as_ref().ok() < high.as_ref().ok());
    Box::new(merged.dedup_by(|one, next| matches!((one, next), (Ok(one), Ok(next)) if one == next)))
}

impl Written {
    fn is_empty(&self) -> bool {
        self.change.before == self.change.after && self.marks.is_empty()
    }

    fn differing_trees(&self) -> impl Iterator<Item = [Tree; 2]> + use<> {
        let Change { before, after } = self.change;
        [[before.contents, after.contents], [before.conflicts, after.conflicts], [Tree::EMPTY, self.marks]]
            .into_iter()
            .filter(|[old, new]| old != new)
    }

    fn contains(&self, session: &Session, key: &[u8]) -> Result<bool> {
        for [old, new] in self.differing_trees() {
            if old.get(session, key)? != new.get(session, key)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn keys<'a>(&self, session: &'a Session, range: &KeyRange) -> impl Iterator<Item = Keys<'a>> {
        self.differing_trees()
            .map(|[old, new]| Box::new(old.diff(session, new, range.clone()).map(|it| Ok(it?.key))) as Keys)
    }

    fn disputed_lots(&self, session: &Session) -> Result<Vec<Bytes>> {
        let (Change { before, after }, mut lots) = (self.change, Vec::new());
        if before.conflicts.is_empty() {
            return Ok(lots);
        }
        let settled = before.conflicts.diff(session, after.conflicts, KeyRange::ALL);
        for lineage in settled.filter_ok(|it| it.old.is_some() && parent_of(&it.key).is_some()) {
            for side in before.state(session, &lineage?.key)?.values() {
                let Lineage { changes, .. } = Lineage::read(side.as_ref());
                lots.extend(
                    changes.iter().flat_map(|change| change.keys()).map(|lot| Bytes::from(lot.clone())),
                );
            }
        }
        Ok(lots)
    }
}

/// Tells whether a mainline has work that a write had not seen.
pub struct MainlineNews<'a> {
    sight: &'a Sight<'a>,
    ledger: Ledger,
    /// For each older ledger, a commit that was news to the last write made on it. It is most likely news to the next.
    last_found: BTreeMap<Hash, CommitId>,
}

impl<'a> MainlineNews<'a> {
    pub fn of(sight: &'a Sight<'a>, ledger: Ledger) -> MainlineNews<'a> {
        MainlineNews { sight, ledger, last_found: BTreeMap::new() }
    }

    /// For a write that had seen the ledger `seen`, and `tips` with their ancestors.
    pub fn is_any_unseen(&mut self, seen: Ledger, tips: &[CommitId]) -> Result<bool> {
        match self.compare(seen, tips) {
            // A replica that cannot tell says so with the mark, and still answers the read.
            Err(error) if error.is_on_this_disk() || matches!(error, crate::Error::MissingChange(_)) => {
                Ok(true)
            }
            found => found,
        }
    }

    fn compare(&mut self, seen: Ledger, tips: &[CommitId]) -> Result<bool> {
        let (sight, session) = (self.sight, self.sight.session);
        let was_seen = |id: CommitId| {
            let each = tips.iter().map(|&tip| sight.saw(tip, id).map(|saw| saw || tip == id));
            each.process_results(|mut all| all.contains(&true))
        };
        if seen == self.ledger {
            return Ok(false);
        }
        // A device's ledger lists only its own commits, so it cannot tell what else the fleet's has gained.
        if let Some(now) = Slice::under(session, self.ledger)? {
            return Ok(Slice::under(session, seen)?.is_none_or(|then| then.of.ledger != now.of.ledger));
        }
        if let Some(&id) = self.last_found.get(&seen.hash())
            && !was_seen(id)?
        {
            return Ok(true);
        }
        for change in seen.changes(session, self.ledger) {
            let (id, entry) = change?;
            let is_lost_or_written_off = entry.is_none_or(|entry| entry.is_empty());
            if is_lost_or_written_off || !was_seen(id)? {
                self.last_found.insert(seen.hash(), id);
                return Ok(true);
            }
        }
        Ok(false)
    }
}
