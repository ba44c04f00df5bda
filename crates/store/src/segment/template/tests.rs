use std::collections::BTreeMap;
use std::sync::Arc;

use larch_tree::{Edit, MAX_NODE, MemoryNodes, Node, Nodes, Tree};
use larch_workload::{Kind, Workload};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{find, pack, unpack};

fn leaves(records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Vec<Arc<Node>> {
    let nodes = MemoryNodes::default();
    let edits = records.into_iter().map(|(key, value)| Ok(Edit::put(key, value)));
    let mut level = Vec::from_iter(Tree::EMPTY.apply(&nodes, edits).unwrap().root());
    while level[0].level > 0 {
        level = nodes.read_many(&level).unwrap().iter().flat_map(|node| node.children()).collect();
    }
    nodes.read_many(&level).unwrap()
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

#[test]
fn records_of_one_shape_take_under_two_fifths() {
    let leaves = leaves(Workload::new(Kind::Scattered, 20_000, 1).records(0..20_000));
    let packed: usize = leaves.iter().map(|leaf| pack(leaf).unwrap().len()).sum();
    let whole = leaves.iter().map(|leaf| leaf.canonical().len()).sum::<usize>();
    assert!(packed * 5 < whole * 2, "{packed} of {whole}");
}
