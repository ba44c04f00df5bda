//! All records at one moment: a tree of the older ones, under a small map of recent changes.

use std::ops::Bound;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_tree::{Edit, KeyRange, Nodes, Tree};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::error::unless_unreadable;
use crate::record::weight;
use crate::segment::split;
use crate::{Batch, Error, Options, Record, Result, Session};

/// Past this many recent changes, they are folded into the tree.
const MAX_RECENT: usize = 512;

/// Every record as of one commit.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Fold {
    pub sequence: u64,
    pub tree: Tree,
    /// The same tree in other files, since no peer could mend it. Empty in a store whose last fold made none.
    #[serde(skip)]
    pub twin: Tree,
}

impl Fold {
    pub fn trees(&self) -> [Tree; 2] {
        [self.tree, self.twin]
    }

    /// Reads the tree, or else its twin.
    fn read<T>(&self, read: impl Fn(Tree) -> larch_tree::Result<T>) -> Result<T> {
        match read(self.tree).map_err(Error::from) {
            Err(error) if error.is_unreadable() && self.twin == self.tree => Ok(read(self.twin)?),
            outcome => outcome,
        }
    }

    /// The entries in `range`. Wherever one copy cannot be read, it goes on in the other.
    fn range<'a>(
        self,
        nodes: &'a dyn Nodes,
        mut range: KeyRange,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes)>> + Send + use<'a> {
        // A scan reads ahead, so it may fail before the damage. A new one does not, so each copy gets a new one.
        let all_restarts = if self.twin == self.tree { self.trees().len() } else { 0 };
        let (mut entries, mut other) = (self.tree.range(nodes, range.clone()), self.twin);
        let (mut current, mut restarts_left) = (self.tree, all_restarts);
        std::iter::from_fn(move || {
            loop {
                match entries.next()?.map_err(Error::from) {
                    Ok((name, value)) => {
                        (range.start, restarts_left) = (Bound::Excluded(name.clone()), all_restarts);
                        return Some(Ok((name, value)));
                    }
                    Err(error) if error.is_unreadable() && restarts_left > 0 => {
                        restarts_left -= 1;
                        std::mem::swap(&mut current, &mut other);
                        entries = current.range(nodes, range.clone());
                    }
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Change {
    sequence: u64,
    pub record: Option<Record>,
}

/// What the log holds: one step from a catalog to the next.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Update {
    /// Zero if it changes no record.
    pub sequence: u64,
    pub fold: Option<Fold>,
    pub changes: Vec<(Bytes, Change)>,
}

impl Update {
    pub fn numbered(sequence: u64, batch: Batch) -> Update {
        let changes = batch.changes.into_iter().map(|(name, record)| (name, Change { sequence, record }));
        Update { sequence, fold: None, changes: changes.collect() }
    }
}

impl From<Fold> for Update {
    fn from(fold: Fold) -> Update {
        Update { fold: Some(fold), ..Update::default() }
    }
}

/// Cloning is cheap, and shares the recent changes.
#[derive(Clone, Default)]
pub(crate) struct Catalog {
    pub sequence: u64,
    pub fold: Fold,
    recent: RedBlackTreeMapSync<Bytes, Change>,
    recent_bytes: usize,
}

impl Catalog {
    pub fn apply(&mut self, update: Update) {
        self.sequence = self.sequence.max(update.sequence);
        if let Some(fold) = update.fold.filter(|fold| fold.sequence > self.fold.sequence) {
            let recent = std::mem::take(&mut self.recent);
            (self.fold, self.recent_bytes) = (fold, 0);
            for (name, change) in recent.iter().filter(|(_, change)| change.sequence > fold.sequence) {
                self.insert(name.clone(), change.clone());
            }
        }
        for (name, change) in update.changes {
            self.insert(name, change);
        }
    }

    fn insert(&mut self, name: Bytes, change: Change) {
        self.recent_bytes += weight(&name, change.record.as_ref());
        self.recent_bytes -= self.recent.get(&name).map_or(0, |old| weight(&name, old.record.as_ref()));
        self.recent.insert_mut(name, change);
    }

    /// The update that turns an empty catalog into this one.
    pub fn checkpoint(&self) -> Update {
        let changes = self.recent.iter().map(|(name, change)| (name.clone(), change.clone())).collect();
        Update { sequence: self.sequence, fold: Some(self.fold), changes }
    }

    /// The update that commits `batch` next, or `Changed` if an expectation fails.
    pub fn admit(&self, nodes: &dyn Nodes, mut batch: Batch) -> Result<Update> {
        for (name, expected) in std::mem::take(&mut batch.expected) {
            if self.get(nodes, &name)? != expected {
                return Err(Error::Changed { name });
            }
        }
        Ok(Update::numbered(self.sequence + 1, batch))
    }

    pub fn needs_folding(&self, options: &Options) -> bool {
        self.recent.size() > MAX_RECENT || self.recent_bytes > options.log_bytes as usize / 16
    }

    /// Writes the tree that holds the recent changes too, and its twin.
    pub fn folded(&self, nodes: &Session, twins: &Session) -> Result<Fold> {
        let encode = |name: &Bytes, record: Option<&Record>| {
            let value = record.map(postcard::to_stdvec).transpose().map_err(Error::from)?;
            Ok(Edit { key: name.clone(), value: value.map(Bytes::from) })
        };
        let updated = |nodes: &Session, old: Tree| {
            let edits = self.recent.iter().map(|(name, change)| encode(name, change.record.as_ref()));
            let apply = || unless_unreadable(old.apply(nodes, edits).map_err(Error::from));
            if let Some(new) = (old == self.fold.tree).then(apply).transpose()?.flatten() {
                return Ok(new);
            }
            let all = self.scan(nodes, b"", b"").map(|item| {
                let (name, record) = item?;
                encode(&name, Some(&record))
            });
            Ok::<_, Error>(Tree::EMPTY.apply(nodes, all)?)
        };
        let tree = updated(nodes, self.fold.tree)?;
        // A twin that lies in a log may share files with the tree, so it is written afresh.
        let is_apart = self.fold.twin.root().is_some_and(|root| !split(root.place).0.is_log());
        let twin = updated(twins, if is_apart { self.fold.twin } else { Tree::EMPTY });
        let twin = match twin.and_then(|twin| twins.prepare([twin].into_iter()).map(|()| twin)) {
            // Folding is how a log comes to an end, which a full disk needs.
            Err(Error::Full) => Tree::EMPTY,
            twin => twin?,
        };
        Ok(Fold { sequence: self.sequence, tree, twin })
    }

    pub fn get(&self, nodes: &dyn Nodes, name: &[u8]) -> Result<Option<Record>> {
        match self.recent.get(name) {
            Some(change) => Ok(change.record.clone()),
            None => {
                self.fold.read(|tree| tree.get(nodes, name))?.map(|value| self.decode(&value)).transpose()
            }
        }
    }

    /// The records whose names begin with `prefix` and are not below `start`, in order.
    pub fn scan<'a>(
        &'a self,
        nodes: &'a dyn Nodes,
        prefix: &[u8],
        start: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Record)>> + Send + use<'a> {
        let start = Bytes::copy_from_slice(start.max(prefix));
        let range = KeyRange { start: Bound::Included(start.clone()), ..KeyRange::prefix(prefix) };
        let older = self.fold.range(nodes, range.clone());
        let recent = self.recent.range(start..).take_while(move |(name, _)| range.contains(name));
        let merged = older.merge_join_by(recent, |older, (recent, _)| match older {
            Ok((name, _)) => name.cmp(recent),
            Err(_) => std::cmp::Ordering::Less,
        });
        merged.filter_map(|pair| match pair {
            EitherOrBoth::Left(Ok((name, value))) => Some(self.decode(&value).map(|record| (name, record))),
            EitherOrBoth::Left(Err(error)) => Some(Err(error)),
            EitherOrBoth::Right((name, change)) | EitherOrBoth::Both(_, (name, change)) => {
                change.record.clone().map(|record| Ok((name.clone(), record)))
            }
        })
    }

    /// The names whose records have changed since the tree was written.
    pub fn unfolded(&self) -> impl Iterator<Item = &Bytes> {
        self.recent.keys()
    }

    /// Every name whose record may differ between the two, found without reading what they share.
    pub fn differences<'a>(
        &'a self,
        nodes: &'a dyn Nodes,
        other: &'a Catalog,
    ) -> impl Iterator<Item = Result<Bytes>> + 'a {
        let older = self.fold.tree.diff(nodes, other.fold.tree, KeyRange::ALL).map(|found| Ok(found?.key));
        older.chain(self.recent.keys().chain(other.recent.keys()).cloned().map(Ok))
    }

    fn decode(&self, value: &[u8]) -> Result<Record> {
        let damaged =
            || larch_tree::Error::Damaged { hash: self.fold.tree.hash(), reason: "it holds a bad record" };
        postcard::from_bytes(value).map_err(|_| damaged().into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larch_tree::{Link, Node, Place};
    use parking_lot::Mutex;

    use super::*;

    /// Gives every written node a place of its own, and cannot read those at the `lost` places.
    #[derive(Default)]
    struct Shelf {
        nodes: Mutex<Vec<Arc<Node>>>,
        lost: Vec<Place>,
    }

    impl Nodes for Shelf {
        fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
            if self.lost.contains(&link.place) {
                return Err(Error::failed_read().into());
            }
            Ok(self.nodes.lock()[link.place.0 as usize - 1].clone())
        }

        fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
            let mut all = self.nodes.lock();
            let first = all.len() + 1;
            all.extend_from_slice(nodes);
            Ok((first..=all.len()).map(|place| Place(place as u64)).collect())
        }
    }

    fn leaves(shelf: &Shelf, link: Link) -> Vec<Place> {
        if link.level == 0 {
            return vec![link.place];
        }
        shelf.read(&link).unwrap().children().flat_map(|child| leaves(shelf, child)).collect()
    }

    #[test]
    fn a_scan_fails_only_where_both_copies_have_lost_the_same_leaf() {
        let mut shelf = Shelf::default();
        let names = Vec::from_iter((0..2000).map(|n| Bytes::from(format!("record/{n:05}"))));
        let edits = || names.iter().map(|name| Ok(Edit::put(name.clone(), name.repeat(4))));
        let [tree, twin] = [(); 2].map(|()| Tree::EMPTY.apply(&shelf, edits()).unwrap());
        let [of_tree, of_twin] = [tree, twin].map(|copy| leaves(&shelf, copy.root().unwrap()));
        assert!(of_tree.len() > 12);
        for (first, second) in (0..of_tree.len()).cartesian_product(0..of_twin.len()) {
            shelf.lost = vec![of_tree[first], of_twin[second]];
            let scan = Fold { sequence: 1, tree, twin }.range(&shelf, KeyRange::ALL);
            let found: Result<Vec<_>> = scan.map_ok(|(name, _)| name).collect();
            assert!(
                found.ok().as_ref() == (first != second).then_some(&names),
                "leaves {first} and {second}"
            );
        }
    }
}
