use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use larch_tree::{Edit, Link, MAX_NODE, MemoryNodes, Node, Nodes, Place, Result, Revision, Tree};
use larch_workload::{Kind, Workload};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{find, pack, revise, unpack};

fn leaves(records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Vec<Arc<Node>> {
    let nodes = MemoryNodes::default();
    let edits = records.into_iter().map(|(key, value)| Ok(Edit::put(key, value)));
    nodes.read_many(&leaf_links(&nodes, Tree::EMPTY.apply(&nodes, edits).unwrap())).unwrap()
}

fn leaf_links(nodes: &dyn Nodes, tree: Tree) -> Vec<Link> {
    let mut level = Vec::from_iter(tree.root());
    while level[0].level > 0 {
        level = nodes.read_many(&level).unwrap().iter().flat_map(|node| node.children()).collect();
    }
    level
}

/// Makes strings of one random shape, with gaps from empty to long, and texts that also occur in gaps.
fn shape<R: Rng>(rng: &mut R, room: usize) -> impl Fn(&mut R) -> Vec<u8> + use<R> {
    let alphabets: [&[u8]; 5] = [b"0123456789", b"0123456789,-./:;", b"ab", b"\0\x01\x80\xff", b"+<019"];
    let text = |rng: &mut R, alphabet: &[u8], longest: usize| -> Vec<u8> {
        (0..rng.random_range(0..=longest)).map(|_| *alphabet.choose(rng).unwrap()).collect()
    };
    let parts = *[0, 1, 2, 6, 100].choose(rng).unwrap();
    let lengths: &[usize] = if parts > 6 { &[4, 6] } else { &[0, 3, 8, 40, 700] };
    let part = |_| {
        let [first, second] =
            [(); 2].map(|()| (*alphabets.choose(rng).unwrap(), *lengths.choose(rng).unwrap()));
        (text(rng, first.0, first.1), second)
    };
    let parts: Vec<_> = (0..parts).map(part).collect();
    move |rng| {
        let parts = parts.iter().flat_map(|(shared, gap)| [shared.clone(), text(rng, gap.0, gap.1)]);
        parts.flatten().take(room).collect()
    }
}

#[test]
fn any_leaf_comes_back_and_any_damage_is_survived() {
    let (rng, mut packed_leaves) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..1500 {
        let (key, value) = (shape(rng, 500), shape(rng, 1500));
        let records: BTreeMap<_, _> = (0..rng.random_range(1..60)).map(|_| (key(rng), value(rng))).collect();
        for leaf in leaves(records) {
            let Some(mut packed) = pack(&leaf) else { continue };
            packed_leaves += 1;
            assert_eq!(unpack(&packed).unwrap(), leaf.canonical()[..]);
            let entries = (0..leaf.entry_count()).map(|index| (leaf.key(index), leaf.payload(index)));
            let entries = BTreeMap::from_iter(entries);
            let nearby = entries.keys().flat_map(|key| [key.to_vec(), [key, &[0][..]].concat()]);
            for key in nearby.chain([Vec::new(), key(rng)]) {
                assert_eq!(find(&packed, &key).unwrap().as_deref(), entries.get(&key[..]).copied());
            }
            for reach in [8, 100, packed.len()] {
                let at = rng.random_range(0..reach.min(packed.len()));
                let sound = std::mem::replace(&mut packed[at], rng.random());
                assert!(unpack(&packed).is_none_or(|bytes| bytes.len() <= MAX_NODE));
                assert!(find(&packed, leaf.key(1)).flatten().is_none_or(|value| value.len() <= MAX_NODE));
                packed[at] = sound;
            }
        }
    }
    assert!(packed_leaves > 1000);
}

/// Keeps each leaf's template, which is revised from the last whenever that can be done, and checks it.
#[derive(Default)]
struct Revising {
    nodes: MemoryNodes,
    templates: Mutex<HashMap<Place, Vec<u8>>>,
    /// How many leaves were packed afresh in spite of a revision, and how many were revised.
    counts: Mutex<[usize; 2]>,
}

impl Nodes for Revising {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.nodes.read(link)
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.write_revised(nodes, &vec![None; nodes.len()])
    }

    fn write_revised(&self, nodes: &[Arc<Node>], revisions: &[Option<Revision>]) -> Result<Vec<Place>> {
        let (places, mut templates) = (self.nodes.write(nodes)?, self.templates.lock());
        for (leaf, revision, place) in itertools::izip!(nodes, revisions, &places) {
            let old = revision.as_ref().and_then(|it| Some((templates.get(&it.of.place)?, &it.kept)));
            let revised = old.and_then(|(old, kept)| revise(old, leaf, kept));
            self.counts.lock()[usize::from(revised.is_some())] += usize::from(old.is_some());
            if let Some(template) = revised.or_else(|| pack(leaf)) {
                assert_eq!(unpack(&template).unwrap(), leaf.canonical()[..]);
                assert_eq!(find(&template, leaf.key(1)).unwrap().unwrap(), leaf.payload(1));
                templates.insert(*place, template);
            }
        }
        Ok(places)
    }
}

impl Revising {
    fn apply(&self, tree: Tree, edits: impl IntoIterator<Item = (Vec<u8>, Option<Vec<u8>>)>) -> Tree {
        let edits = BTreeMap::from_iter(edits).into_iter();
        tree.apply(self, edits.map(|(key, value)| Ok(Edit { key: key.into(), value: value.map(Into::into) })))
            .unwrap()
    }
}

#[test]
fn any_edited_leaf_comes_back_from_a_revised_template() {
    let (rng, nodes) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(0), Revising::default());
    for _ in 0..400 {
        let (key, value, odd) = (shape(rng, 500), shape(rng, 1500), shape(rng, 3000));
        let mut keys = Vec::from_iter((0..rng.random_range(2..90)).map(|_| key(rng)));
        let mut tree = nodes.apply(Tree::EMPTY, keys.iter().map(|key| (key.clone(), Some(value(rng)))));
        for _ in 0..20 {
            keys.push(key(rng));
            let edits = (0..rng.random_range(1..5)).map(|_| {
                let new = [None, Some(odd(rng)), Some(value(rng)), Some(value(rng)), Some(value(rng))];
                (keys.choose(rng).unwrap().clone(), new.choose(rng).unwrap().clone())
            });
            tree = nodes.apply(tree, edits);
        }
    }
    assert!(nodes.counts.lock().iter().all(|&count| count > 2000), "{:?}", nodes.counts);
}

#[test]
fn templates_do_not_decay_while_every_record_is_edited() {
    for kind in [Kind::Scattered, Kind::Text, Kind::Wkb] {
        let (workload, nodes) = (Workload::new(kind, 4000, 1), Revising::default());
        let mut tree =
            nodes.apply(Tree::EMPTY, workload.records(0..4000).map(|(key, value)| (key, Some(value))));
        for night in 0..200 {
            let day = workload.day(0, night, 40, |key| tree.get(&nodes, key).unwrap().map(Vec::from));
            tree = nodes.apply(tree, day.into_iter().map(|change| (change.key, change.new)));
        }
        let (links, templates) = (leaf_links(&nodes, tree), nodes.templates.lock());
        let kept: usize = links.iter().map(|link| templates[&link.place].len()).sum();
        let fresh: usize = links.iter().map(|link| pack(&nodes.read(link).unwrap()).unwrap().len()).sum();
        let [afresh, revised] = *nodes.counts.lock();
        println!("{kind}: {kept} against {fresh}; {revised} revised, {afresh} not");
        assert!(kept * 200 <= fresh * 201 && revised > 2 * afresh);
    }
}

#[test]
fn records_of_one_shape_take_under_two_fifths() {
    let leaves = leaves(Workload::new(Kind::Scattered, 20_000, 1).records(0..20_000));
    let packed: usize = leaves.iter().map(|leaf| pack(leaf).unwrap().len()).sum();
    let whole = leaves.iter().map(|leaf| leaf.canonical().len()).sum::<usize>();
    assert!(packed * 5 < whole * 2, "{packed} of {whole}");
}
