//! Protocol 1 is frozen: the bytes of the messages, and the fingerprints and sketches in them.
#![allow(clippy::unwrap_used)]

use bytes::Bytes;
use larch_tree::{Edit, Hash, MemoryNodes, Tree};

use super::fingerprint::{self, Fingerprint};
use super::wire::*;

fn hex(message: &impl serde::Serialize) -> String {
    encode(message).unwrap().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The fingerprints of the entries of a small tree, one of whose values is large.
fn prints(keys: std::ops::Range<usize>) -> Vec<Fingerprint> {
    let nodes = MemoryNodes::default();
    let edits = keys.map(|n| Ok(Edit::put(format!("key {n}"), vec![1; if n == 3 { 50_000 } else { n }])));
    let tree = Tree::EMPTY.apply(&nodes, edits).unwrap();
    let items = super::answer::list(&nodes, tree, 0, 0..tree.len()).unwrap().unwrap();
    items.iter().map(|item| Fingerprint::of(item, 77)).collect()
}

#[test]
fn requests_keep_their_bytes() {
    let probes = [3, 8].map(|capacity| Probe {
        skip: 1,
        keys: 2,
        summary: fingerprint::summarize(&prints(0..8), capacity),
    });
    let compare = Compare {
        opening: Some(8),
        level: 1,
        salt: 77,
        budget: 300,
        wish: super::effort::Wish::Strong,
        probes: probes.into(),
    };
    let path = NodePath { key: "k".into(), offset: Some(9), hash: Hash([6; 32]) };
    let asks = [Ask::Compare(compare), Ask::Part { rank: 3, bytes: 4..5 }, Ask::Nodes(vec![path])];
    assert_eq!(
        hex(&Request { root: Hash([7; 32]), keep: true, ask: Ask::Nodes(Vec::new()) }),
        "07".repeat(32) + "010200"
    );
    assert_eq!(
        hex(&asks),
        "000108014dac020102010208063286d193e13001020810d936e3fe41bcde8af049e060b16527ec010304050201016b0109"
            .to_owned()
            + &"06".repeat(32)
    );
}

#[test]
fn answers_keep_their_bytes() {
    let verdict = |capacity| {
        let own = prints(1..9);
        let (shared, unshared) =
            fingerprint::compare(&fingerprint::summarize(&prints(0..8), capacity), &own)?;
        let stretches = vec![Stretch { position: 7, keys: 1, cut: Some("c".into()) }];
        Some(Verdict { check: fingerprint::check(&own, &shared), unshared, stretches })
    };
    let large = vec![(2, LargeValue { key: "k".into(), hash: Hash([6; 32]), length: 300 })];
    let compared = Compared {
        opened: Some(Opened { keys: 8, level: Some(1), root: Some("r".into()), parents: vec![5] }),
        verdicts: vec![verdict(4), verdict(8), None],
        shipment: Shipment { blocks: vec![Bytes::from("b")], large },
    };
    assert_eq!(
        hex(&compared),
        "0108010101017201050301d3230218c901070101016301d32301fe010701010163000101620102016b".to_owned()
            + &"06".repeat(32)
            + "ac02"
    );
}
