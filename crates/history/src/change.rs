//! A change, stored as two versions whose difference it is.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_records::encoding::digest;
use larch_records::limits::limits;
use larch_records::streams::batches;
use larch_tree::{Coverage, Hash, KeyRange, Nodes, Tree, Value};

use super::{Counts, Tally, Update, Version};
use crate::Result;

/// Cutting a run of keys out of a tree holds the nodes at both its ends in memory.
const MOST_RUNS_CUT_OUT: usize = 1000;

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

    /// The same change, holding only the keys that it changes. Where those adjoin, it shares their nodes and so needs no room.
    pub fn sparse(self, nodes: &dyn Nodes) -> Result<Change> {
        if let Some(runs) = self.runs(nodes)? {
            return Ok(Change {
                before: self.before.slice(nodes, &runs)?,
                after: self.after.slice(nodes, &runs)?,
            });
        }
        batches(self.updates(nodes), Update::weight)
            .try_fold(Change::default(), |so_far, batch| so_far.with(nodes, &batch?))
    }

    /// Ranges that have all the keys which it changes, and no other key of either version. `None` if they are too many.
    fn runs(self, nodes: &dyn Nodes) -> Result<Option<Coverage>> {
        // Each run's first and last keys, by how many unchanged keys come before it.
        let (mut runs, mut written) = (BTreeMap::<u64, [Bytes; 2]>::new(), 0);
        for batch in batches(self.updates(nodes), Update::weight) {
            let keys = Vec::from_iter(batch?.into_iter().map(|update| update.key));
            let contents = self.after.contents;
            let (ranks, values) = (contents.ranks(nodes, &keys)?, contents.get_many_unloaded(nodes, &keys)?);
            for (key, rank, value) in itertools::izip!(&keys, ranks, values) {
                runs.entry(rank - written).or_insert_with(|| [key.clone(), key.clone()])[1] = key.clone();
                written += u64::from(value.is_some());
            }
            if runs.len() > MOST_RUNS_CUT_OUT {
                return Ok(None);
            }
        }
        Ok(Some(runs.into_values().map(|[first, last]| KeyRange::from(&first[..]..=&last[..])).collect()))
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

#[test]
fn a_change_that_is_cut_out_equals_its_copy() -> Result<()> {
    let store =
        larch_store::Store::create(std::sync::Arc::new(larch_store::MemoryDisk::new()), "/store".as_ref())?;
    let (session, mut random) = (store.session()?, larch_workload::Random::new(1));
    for changed_in_ten in [1, 5, 9, 10] {
        let state = |kind: u64| {
            let side = |value: Option<&[u8]>| {
                super::Side::by(value.map(Bytes::copy_from_slice), "van", super::Slice::ENTRY)
            };
            match kind {
                0 => super::State::Settled(None),
                1 | 2 => super::State::Settled(Some(vec![kind as u8; 300].into())),
                3 => super::State::from_sides(vec![side(None), side(Some(b"short"))]),
                _ => super::State::from_sides(vec![side(Some(&[7; 20_000])), side(Some(b"short"))]),
            }
        };
        let kinds = Vec::from_iter((0..600u32).map(|key| {
            let old = random.below(5);
            let new = if random.below(10) < changed_in_ten { (old + 1 + random.below(4)) % 5 } else { old };
            (Bytes::copy_from_slice(&key.to_be_bytes()), [old, new])
        }));
        let [before, after] = [0, 1].map(|end| {
            Version::default()
                .apply(&session, kinds.iter().map(|(key, it)| Ok((key.clone(), state(it[end])))))
        });
        let whole = Change { before: before?, after: after? };
        assert_eq!(
            whole.sparse(&session)?.roots(),
            whole.measure(&session, true, |_| Ok(()))?.change.roots()
        );
    }
    Ok(())
}
