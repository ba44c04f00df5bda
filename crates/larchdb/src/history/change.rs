//! A change, stored as two versions whose difference it is.

use bytes::Bytes;
use larch_tree::{Hash, KeyRange, Nodes, Tree, Value};

use super::{Counts, Tally, Update, Version};
use crate::Result;
use crate::encoding::digest;
use crate::limits::limits;
use crate::streams::batches;

/// Usually `before` and `after` hold only the keys that changed. A bulk change keeps the whole
/// versions instead, so that its data is not stored twice.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Change {
    pub before: Version,
    pub after: Version,
}

/// A change with its size.
pub struct Measured {
    pub change: Change,
    pub counts: Counts,
    pub bulk: bool,
}

impl Change {
    /// The stored form of the change from `before` to `after`.
    pub fn between(nodes: &dyn Nodes, before: Version, after: Version) -> Result<Measured> {
        let whole = Change { before, after };
        if before.is_empty() {
            let counts = whole.counts(nodes)?;
            return Ok(Measured { change: whole, counts, bulk: counts.edits > limits().fewest_bulk_edits });
        }
        whole.measure(nodes, true, |_| Ok(()))
    }

    /// [`between`](Change::between) its two versions, for a caller that also wants the updates. They come in
    /// ascending batches. Unless it `may_copy` them, the change is bulk at any size, and nothing is written.
    pub fn measure(
        self,
        nodes: &dyn Nodes,
        may_copy: bool,
        mut visit: impl FnMut(Vec<Update>) -> Result<()>,
    ) -> Result<Measured> {
        let Change { before, after } = self;
        let most_sparse_edits =
            limits().fewest_bulk_edits.max(before.contents.len().max(after.contents.len()) / 4);
        let (mut sparse, mut counts) = (Change::default(), Counts::default());
        for batch in batches(self.updates(nodes), Update::weight) {
            let batch = batch?;
            batch.iter().for_each(|update| counts.add(update));
            if may_copy && counts.edits <= most_sparse_edits {
                sparse = sparse.with(nodes, &batch)?;
            }
            visit(batch)?;
        }
        let bulk = !may_copy || counts.edits > most_sparse_edits;
        Ok(Measured { change: if bulk { self } else { sparse }, counts, bulk })
    }

    /// The same change, holding only the keys that it changes.
    pub fn sparse(self, nodes: &dyn Nodes) -> Result<Change> {
        batches(self.updates(nodes), Update::weight)
            .try_fold(Change::default(), |so_far, batch| so_far.with(nodes, &batch?))
    }

    /// This sparse change with more updates, whose keys ascend.
    pub fn with(self, nodes: &dyn Nodes, updates: &[Update]) -> Result<Change> {
        Ok(Change {
            before: self.before.apply(nodes, updates.iter().map(|u| Ok((u.key.clone(), u.old.clone()))))?,
            after: self.after.apply(nodes, updates.iter().map(|u| Ok((u.key.clone(), u.new.clone()))))?,
        })
    }

    pub fn updates(self, nodes: &dyn Nodes) -> impl Iterator<Item = Result<Update>> {
        self.before.diff(nodes, self.after, KeyRange::ALL)
    }

    /// Whether it neither opens nor settles a conflict.
    pub fn is_plain(&self) -> bool {
        self.before.conflicts == self.after.conflicts
    }

    /// How many keys it changes.
    pub fn count(self, nodes: &dyn Nodes) -> Result<u64> {
        Ok(self.counts(nodes)?.edits)
    }

    pub fn counts(self, nodes: &dyn Nodes) -> Result<Counts> {
        if self.before.is_empty() {
            let added = self.after.contents.len();
            return Ok(Counts { edits: added, tally: Tally { added, deleted: 0 }, writes_lineage: false });
        }
        let mut counts = Counts::default();
        self.updates(nodes).try_for_each(|update| update.map(|update| counts.add(&update)))?;
        Ok(counts)
    }

    /// What the change does to each of `sorted_keys`, if anything.
    pub fn updates_of(
        self,
        nodes: &dyn Nodes,
        sorted_keys: &[Bytes],
    ) -> Result<impl Iterator<Item = Result<Option<Update>>>> {
        let old = self.before.states(nodes, sorted_keys)?;
        let new = self.after.states(nodes, sorted_keys)?;
        Ok(itertools::izip!(sorted_keys, old, new).map(|(key, old, new)| {
            let (old, new) = (old?, new?);
            Ok((old != new).then(|| Update { key: key.clone(), old, new }))
        }))
    }

    /// Whether it changes each of `sorted_keys`. No large value is read.
    pub fn touches(&self, nodes: &dyn Nodes, sorted_keys: &[Bytes]) -> Result<Vec<bool>> {
        let mut touched = vec![false; sorted_keys.len()];
        let (before, after) = (self.before, self.after);
        for (old, new) in [(before.contents, after.contents), (before.conflicts, after.conflicts)] {
            if old == new {
                continue;
            }
            let (old, new) =
                (old.get_many_unloaded(nodes, sorted_keys)?, new.get_many_unloaded(nodes, sorted_keys)?);
            for (is_touched, old, new) in itertools::izip!(&mut touched, old, new) {
                *is_touched |= match (old, new) {
                    (None, None) => false,
                    (Some(Value::Small(old)), Some(Value::Small(new))) => old != new,
                    (Some(Value::Large(old)), Some(Value::Large(new))) => old.hash != new.hash,
                    _ => true,
                };
            }
        }
        Ok(touched)
    }

    pub fn roots(&self) -> [[Hash; 3]; 2] {
        [self.before.roots(), self.after.roots()]
    }

    /// What a commit's id covers, given its change's [`roots`](Change::roots).
    pub fn digest(roots: &[[Hash; 3]; 2]) -> Hash {
        digest("larch change", roots)
    }

    pub fn trees_mut(&mut self) -> impl Iterator<Item = &mut Tree> {
        self.before.trees_mut().into_iter().chain(self.after.trees_mut())
    }
}
