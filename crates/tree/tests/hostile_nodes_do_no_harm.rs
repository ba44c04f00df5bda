//! Bytes from a stranger are refused or are harmless: nothing panics or runs for ever.
#![allow(clippy::unwrap_used)]

use crate::common;

use std::sync::Arc;

use common::*;
use larch_tree::{Edit, KeyRange, Link, MAX_NODE, MemoryNodes, Node, Nodes, Place, Tree};
use rand::{Rng, seq::IteratorRandom};

/// A node in the stored layout. A payload of 40 bytes is marked as a link.
fn assemble(level: u8, kind: u8, entries: &[(&[u8], &[u8])]) -> Vec<u8> {
    let mut end = 4 + 4 * entries.len();
    let mut bytes = [[level, kind], (end as u16).to_le_bytes()].concat();
    let parts = entries
        .iter()
        .map(|entry| (entry.0, false))
        .chain(entries.iter().map(|entry| (entry.1, entry.1.len() == 40)));
    for (part, is_link) in parts.clone() {
        end += part.len();
        bytes.extend((end as u16 | u16::from(is_link) << 15).to_le_bytes());
    }
    bytes.extend(parts.flat_map(|(part, _)| part));
    bytes
}

fn link(count: u64, level: u8, kind: u8) -> Vec<u8> {
    [&[9; 32][..], &count.to_le_bytes()[..6], &[level, kind]].concat()
}

#[test]
fn each_malformation_is_refused() {
    let leaf = assemble(0, 0, &[(b"a", b"1"), (b"b", b"2")]);
    let inner = assemble(1, 0, &[(b"a", &link(1, 0, 0))]);
    assert!(Node::from_parts(leaf.clone(), []).is_ok());
    assert!(Node::from_parts(inner.clone(), [Place(1)]).is_ok());
    assert!(Node::from_canonical(assemble(0, 1, &[(b"a", &link(5000, 0, 2))])).is_ok());
    assert!(Node::from_parts(leaf.clone(), [Place(1)]).is_err());
    assert!(Node::from_parts(inner, []).is_err());

    let huge = link((1 << 48) - 1, 0, 0);
    let cases = [
        ("no bytes", vec![]),
        ("no entries", assemble(0, 0, &[])),
        ("cut short", leaf[..leaf.len() - 1].to_vec()),
        ("trailing byte", [&leaf[..], b"x"].concat()),
        ("too large", [&[0, 2, 4, 0][..], &[0; MAX_NODE]].concat()),
        ("unknown kind", assemble(0, 3, &[(b"a", b"")])),
        ("descending keys", assemble(0, 0, &[(b"b", b""), (b"a", b"")])),
        ("repeated key", assemble(0, 0, &[(b"a", b""), (b"a", b"")])),
        ("long key", assemble(0, 0, &[(&[0; 1025], b"")])),
        ("long entry", assemble(0, 0, &[(b"a", &[0; 2044])])),
        ("value in an inner node", assemble(1, 0, &[(b"a", b"1")])),
        ("child on the same level", assemble(1, 0, &[(b"a", &link(1, 1, 0))])),
        ("too tall", assemble(200, 0, &[(b"a", &link(1, 199, 0))])),
        ("empty child", assemble(1, 0, &[(b"a", &link(0, 0, 0))])),
        ("count overflows", assemble(1, 0, &[(b"a", &huge), (b"b", &huge)])),
        ("large value hidden in a leaf", assemble(0, 0, &[(b"a", &link(5000, 0, 2))])),
        ("large value hidden below", assemble(1, 0, &[(b"a", &link(1, 0, 1))])),
        ("keys as a value", assemble(0, 1, &[(b"a", &link(5000, 0, 0))])),
        ("small value outside", assemble(0, 1, &[(b"a", &link(10, 0, 2))])),
        ("value over the limit", assemble(0, 1, &[(b"a", &link(1 << 40, 5, 2))])),
        ("value in crumbs", assemble(1, 2, &[(b"", &link(1, 0, 2)), (b"", &link(1, 0, 2))])),
    ];
    for (name, bytes) in cases {
        assert!(Node::from_canonical(bytes).is_err(), "{name}");
    }
}

/// Changes a byte of some node below `link`, and mends the hashes above it.
fn forge(nodes: &MemoryNodes, random: &mut Random, link: Link) -> Option<Link> {
    let node = nodes.read(&link).unwrap();
    let (mut bytes, mut places) = (node.canonical().to_vec(), node.places().to_vec());
    match node.children().enumerate().choose(random).filter(|_| random.random_bool(0.7)) {
        Some((index, child)) => {
            let forged = forge(nodes, random, child)?;
            let at = bytes.windows(32).position(|window| window == child.hash.0)?;
            bytes[at..at + 32].copy_from_slice(&forged.hash.0);
            places[index] = forged.place;
        }
        None => {
            // Favour the header and offsets, the bytes that order a key, and the ends of links.
            let entry = random.random_range(0..node.entry_count().max(1));
            let key = if node.entry_count() > 0 {
                node.key(entry).as_ptr().addr() - node.canonical().as_ptr().addr()
            } else {
                0
            };
            let spots = [
                random.random_range(0..8 + 4 * entry),
                key + random.random_range(0..13),
                bytes.len() - 1 - (40 * entry + random.random_range(0..8)) % bytes.len(),
            ];
            *bytes.get_mut(spots[random.random_range(0..3)])? ^= 1 << random.random_range(0..8);
        }
    }
    let forged = Arc::new(Node::from_parts(bytes, places).ok()?);
    Some(forged.link(nodes.write(std::slice::from_ref(&forged)).unwrap()[0]))
}

#[test]
fn well_formed_lies_panic_nothing() {
    let (mut accepted, mut caught) = (0, 0);
    for (seed, shape) in (0..).zip(SHAPES) {
        let (mut random, nodes) = (random(seed), MemoryNodes::new());
        let model = shape.model(&mut random, 600);
        let (honest, keys) = (import(&nodes, &model), Vec::from_iter(model.into_keys()));
        let mark = nodes.writes();
        for _ in 0..1000 {
            nodes.forget_since(mark);
            let Some(tree) = forge(&nodes, &mut random, honest.root().unwrap()).map(Tree::from_root) else {
                continue;
            };
            let edits = shape.edits(&mut random, 600).into_iter().map(|(key, value)| Ok(Edit { key, value }));
            let ranks: Vec<u64> = (0..tree.len().min(1000)).collect();
            let outcomes = [
                tree.range(&nodes, shape.range(&mut random, 600)).rev().all(|entry| entry.is_ok()),
                tree.diff(&nodes, honest, KeyRange::ALL).all(|difference| difference.is_ok()),
                tree.diff(&nodes, Tree::EMPTY, shape.range(&mut random, 600))
                    .all(|difference| difference.is_ok()),
                tree.get_many(&nodes, &keys).is_ok(),
                tree.select_entries(&nodes, &ranks).is_ok(),
                tree.apply(&nodes, edits).is_ok(),
            ];
            accepted += 1;
            caught += usize::from(outcomes.contains(&false));
        }
    }
    assert!(
        accepted > 1000 && caught > 100,
        "{accepted} forgeries were well formed, and {caught} were then caught"
    );
}
