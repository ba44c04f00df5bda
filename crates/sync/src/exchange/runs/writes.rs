//! What the commits of a run write to one tree.
//!
//! Each key has a list of *versions*: the base's value, and then every other value that a write finds or leaves there.
//! A write is two places in that list. The first versions travel as one delta against the base, and all the rest as
//! one delta against those. So a run costs two passes of the codec, however often it returns to a key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_delta::Effort;
use larch_history::{State, Update};
use larch_tree::{Difference, Edit, MemoryNodes, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::malformed;
use crate::Result;

/// What a key or a value takes in memory, besides its bytes.
const OVERHEAD: usize = 32;

/// How many more bytes may be held in memory.
pub struct Allowance(pub usize);

impl Allowance {
    pub fn take(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(bytes + OVERHEAD).map(|left| self.0 = left).is_some()
    }

    fn require(&mut self, value: &Option<Bytes>) -> Result<()> {
        self.take(value.as_ref().map_or(0, Bytes::len)).then_some(()).ok_or_else(malformed)
    }

    /// The values that `tree` has for those keys. `None` if they do not fit.
    fn load(&mut self, nodes: &dyn Nodes, tree: Tree, keys: &[Bytes]) -> Result<Option<Vec<Option<Bytes>>>> {
        let values = tree.get_many_unloaded(nodes, keys)?;
        if !values.iter().flatten().all(|value| self.take(value.len())) {
            return Ok(None);
        }
        Ok(Some(values.into_iter().map(|value| value.map(|it| it.load(nodes)).transpose()).try_collect()?))
    }
}

/// A key's entries in a commit's trees before and after. They are equal where only the key's conflict changes.
#[derive(Clone)]
pub struct Write {
    key: Bytes,
    values: [Option<Bytes>; 2],
}

impl Write {
    /// `None` if they do not fit.
    pub fn between(
        nodes: &dyn Nodes,
        old: Tree,
        new: Tree,
        left: &mut Allowance,
    ) -> Result<Option<Vec<Write>>> {
        let mut all = BTreeMap::<Bytes, [Option<Bytes>; 2]>::new();
        for (end, tree) in [old, new].into_iter().enumerate().filter(|(_, tree)| !tree.is_empty()) {
            if tree.len() > (left.0 / OVERHEAD) as u64 {
                return Ok(None);
            }
            for (key, value) in tree.select_entries(nodes, &Vec::from_iter(0..tree.len()))? {
                if !left.take(key.len() + value.len()) {
                    return Ok(None);
                }
                all.entry(key).or_default()[end] = Some(value.load(nodes)?);
            }
        }
        Ok(Some(all.into_iter().map(|(key, values)| Write { key, values }).collect()))
    }

    /// The trees before and after.
    pub fn trees(nodes: &dyn Nodes, writes: &[Write]) -> Result<[Tree; 2]> {
        let tree = |end: usize| {
            let entries =
                writes.iter().filter_map(|it| Some(Edit::put(it.key.clone(), it.values[end].clone()?)));
            Tree::EMPTY.apply(nodes, entries.map(Ok))
        };
        Ok(if writes.is_empty() { [Tree::EMPTY; 2] } else { [tree(0)?, tree(1)?] })
    }

    /// The new value's length, less the start and the end that it shares with the old one.
    pub fn changed_bytes(&self) -> usize {
        let [old, new] = self.values.each_ref().map(|value| value.as_deref().unwrap_or_default());
        let start = izip!(old, new).take_while(|(old, new)| old == new).count();
        let ends = izip!(old[start..].iter().rev(), new[start..].iter().rev());
        new.len() - start - ends.take_while(|(old, new)| old == new).count()
    }

    pub fn into_update(self) -> Option<Update> {
        let Write { key, values: [old, new] } = self;
        (old != new).then(|| Update { key, old: State::Settled(old), new: State::Settled(new) })
    }
}

/// The trees that both ends have.
#[derive(Clone, Copy)]
pub struct Known {
    pub base: Tree,
    pub later: Tree,
}

/// The blocks of three deltas. The first deletes keys from the later tree, which names them by rank: that tree has their
/// first versions. The second has the other first versions, and the third all further ones.
pub type Deltas = [Vec<Bytes>; 3];

/// The writes by column, in order of keys and then of commits.
#[derive(Default, Serialize, Deserialize)]
pub struct Writes {
    /// The keys that no delta names, since they have only the base's value.
    spelt: Vec<Bytes>,
    /// For each key, how many writes it has after the first.
    repeats: Vec<u8>,
    /// For each write, its commit, as a step from that of the write before.
    commits: Vec<u8>,
    /// Its old version, as a step from the key's last new one, and its new version, as a step from the old.
    steps: [Vec<i16>; 2],
}

impl Writes {
    /// `None` if the values that the receiver must patch against do not fit.
    pub fn pack(
        nodes: &dyn Nodes,
        Known { base, later }: Known,
        by_commit: &[&[Write]],
        effort: Effort,
        left: &mut Allowance,
    ) -> Result<Option<(Writes, Deltas)>> {
        let mut by_key = BTreeMap::<&Bytes, Vec<(u8, &Write)>>::new();
        for (commit, writes) in izip!(0..=u8::MAX, by_commit) {
            writes.iter().for_each(|write| by_key.entry(&write.key).or_default().push((commit, write)));
        }
        let keys = by_key.keys().map(|&key| key.clone()).collect_vec();
        let (Some(in_base), Some(in_later)) =
            (left.load(nodes, base, &keys)?, left.load(nodes, later, &keys)?)
        else {
            return Ok(None);
        };
        let (mut columns, mut last_commit) = (Writes::default(), 0);
        let (mut picks, mut firsts, mut further) = (Vec::new(), Vec::new(), Vec::new());
        for (at, (key, writes, in_base, in_later)) in
            izip!(keys, by_key.values(), in_base, in_later).enumerate()
        {
            let is_picked = in_later.is_some()
                && in_later != in_base
                && writes.iter().any(|(_, write)| write.values.contains(&in_later));
            let (mut versions, mut last) = (vec![&in_base], 0);
            versions.extend(is_picked.then_some(&in_later));
            columns.repeats.push((writes.len() - 1) as u8);
            for (commit, write) in writes {
                columns.commits.push(commit.wrapping_sub(std::mem::replace(&mut last_commit, *commit)));
                for (value, steps) in izip!(&write.values, &mut columns.steps) {
                    let version = versions.iter().rposition(|it| *it == value).unwrap_or_else(|| {
                        versions.push(value);
                        versions.len() - 1
                    }) as i16;
                    steps.push(version - std::mem::replace(&mut last, version));
                }
            }
            match versions.get(1) {
                None => columns.spelt.push(key),
                Some(&first) if is_picked => picks.push(Difference { key, old: first.clone(), new: None }),
                Some(&first) => firsts.push(Difference { key, old: in_base.clone(), new: first.clone() }),
            }
            for (version, &value) in versions.iter().enumerate().skip(2) {
                if !left.take(versions[1].as_ref().map_or(0, Bytes::len)) {
                    return Ok(None);
                }
                further.push(Difference {
                    key: name(at, version),
                    old: versions[1].clone(),
                    new: value.clone(),
                });
            }
        }
        let scratch = MemoryNodes::new();
        let copies = tree_of(&scratch, further.iter().map(|it| (it.key.clone(), it.old.clone())))?;
        let encode = |nodes: &dyn Nodes, base, changes: Vec<Difference>| -> Result<Vec<Bytes>> {
            Ok(larch_delta::encode(nodes, base, changes.into_iter().map(Ok), effort).try_collect()?)
        };
        let deltas =
            [encode(nodes, later, picks)?, encode(nodes, base, firsts)?, encode(&scratch, copies, further)?];
        Ok(Some((columns, deltas)))
    }

    /// Each write with the number of its commit. A commit's keys ascend.
    pub fn unpack(
        self,
        nodes: &dyn Nodes,
        Known { base, later }: Known,
        [picks, firsts, further]: Deltas,
        left: &mut Allowance,
    ) -> Result<Vec<(usize, Write)>> {
        let picks = decode(nodes, later, picks, left)?.into_iter().map(|it| (it.key, Some(it.old)));
        let named = BTreeMap::from_iter(picks.chain(self.spelt.iter().map(|key| (key.clone(), None))));
        let in_base = left.load(nodes, base, &named.keys().cloned().collect_vec())?.ok_or_else(malformed)?;
        let others = izip!(named, in_base)
            .map(|((key, first), in_base)| (key, [in_base].into_iter().chain(first).collect()));
        let firsts = decode(nodes, base, firsts, left)?.into_iter().map(|it| (it.key, vec![it.old, it.new]));
        let (keys, mut versions): (Vec<Bytes>, Vec<Vec<_>>) =
            BTreeMap::from_iter(firsts.chain(others)).into_iter().unzip();

        let places = self.places(keys.len())?;
        let mut wanted = BTreeSet::new();
        for (at, _, pair) in &places {
            wanted.extend(pair.iter().filter(|version| **version >= 2).map(|version| (*at, *version)));
        }
        let mut copies = Vec::new();
        for &(at, version) in &wanted {
            let first = versions[at].get(1).ok_or_else(malformed)?;
            left.require(first)?;
            copies.push((name(at, version), first.clone()));
        }
        let scratch = MemoryNodes::new();
        let further = decode(&scratch, tree_of(&scratch, copies.into_iter())?, further, left)?;
        izip!(wanted, further).for_each(|((at, _), difference)| versions[at].push(difference.new));

        let write = |(at, commit, pair): (usize, usize, [usize; 2])| {
            let [old, new] = pair.map(|version| versions[at].get(version).cloned().ok_or_else(malformed));
            let values = [old?, new?];
            values.iter().try_for_each(|value| left.require(value))?;
            Ok((commit, Write { key: keys[at].clone(), values }))
        };
        places.into_iter().map(write).collect()
    }

    /// Each write's key, commit and versions.
    fn places(&self, keys: usize) -> Result<Vec<(usize, usize, [usize; 2])>> {
        let mut steps = izip!(&self.commits, &self.steps[0], &self.steps[1]);
        let (mut places, mut commit) = (Vec::new(), 0u8);
        if self.repeats.len() != keys {
            return Err(malformed());
        }
        for (at, &repeats) in self.repeats.iter().enumerate() {
            let mut version = 0u16;
            for nth in 0..=repeats {
                let (&to_commit, &to_old, &to_new) = steps.next().ok_or_else(malformed)?;
                let earlier = commit;
                commit = commit.wrapping_add(to_commit);
                if nth > 0 && commit <= earlier {
                    return Err(malformed());
                }
                let old = version.wrapping_add_signed(to_old);
                version = old.wrapping_add_signed(to_new);
                places.push((at, commit.into(), [old.into(), version.into()]));
            }
        }
        Ok(places)
    }
}

/// The key of a further version in its delta.
fn name(key: usize, version: usize) -> Bytes {
    [&(key as u32).to_be_bytes()[..], &(version as u16).to_be_bytes()].concat().into()
}

fn tree_of(nodes: &dyn Nodes, entries: impl Iterator<Item = (Bytes, Option<Bytes>)>) -> Result<Tree> {
    Ok(Tree::EMPTY.apply(nodes, entries.map(|(key, value)| Ok(Edit { key, value })))?)
}

fn decode(
    nodes: &dyn Nodes,
    base: Tree,
    blocks: Vec<Bytes>,
    left: &mut Allowance,
) -> Result<Vec<Difference>> {
    let counted = larch_delta::decode(nodes, base, blocks.into_iter().map(Ok)).map(|difference| {
        let difference = difference?;
        [&Some(difference.key.clone()), &difference.old, &difference.new]
            .into_iter()
            .try_for_each(|it| left.require(it))?;
        Ok(difference)
    });
    counted.collect()
}
