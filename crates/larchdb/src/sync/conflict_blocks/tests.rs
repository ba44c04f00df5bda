#![allow(clippy::unwrap_used)]

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::history::{Side, State};

/// Few values and authors, so that sides recur. Some values are too long to be inline.
fn edited(nodes: &MemoryNodes, version: Version, keys: u32, random: &mut ChaCha8Rng) -> Version {
    let longest = if keys < 100 { 7 } else { 5 };
    let state = |key| {
        let sides = (0..random.random_range(1..6)).map(|_| {
            let kind = random.random_range(0..=longest);
            let value = [0, 1, 30, 31, 200, LONGEST_INLINE, 5000][..longest].get(kind);
            let authors = vec![format!("van-{}", random.random_range(0..2))];
            Side {
                value: value.map(|&length| vec![b'a' + kind as u8; length].into()),
                authors,
                ..Side::default()
            }
        });
        let state = State::from_sides(sides.collect_vec());
        random.random_ratio(4, 5).then(|| Ok((key_of(key), state)))
    };
    version.apply(nodes, (0..keys).filter_map(state)).unwrap()
}

fn applied(nodes: &MemoryNodes, old: Version, new: Version, blocks: Vec<Bytes>) -> Result<Tree> {
    let edits = edits(nodes, old, new.contents, Ledger::default(), blocks.into_iter().map(Ok));
    Ok(old.conflicts.apply(nodes, edits.map(|edit| Ok(edit?)))?)
}

#[test]
fn any_change_to_conflicts_survives_the_trip() {
    let (nodes, random) = (MemoryNodes::new(), &mut ChaCha8Rng::seed_from_u64(1));
    let mut old = Version::default();
    for keys in (1..60).chain([2 * BLOCK_KEYS as u32]) {
        let new = edited(&nodes, old, keys, random);
        let blocks = blocks(&nodes, old, Mainline { version: new, ..Mainline::default() }, Effort::Strong)
            .try_collect()
            .unwrap();
        assert_eq!(applied(&nodes, old, new, blocks).unwrap(), new.conflicts);
        old = new;
    }
}

#[test]
fn an_entry_in_parts_travels_whole() {
    let nodes = MemoryNodes::new();
    let conflicts = Tree::EMPTY.apply(&nodes, [Ok(Edit::put("key", vec![0, 1, 7, 7]))]).unwrap();
    let (old, new) = (Version::default(), Version { conflicts, ..Version::default() });
    for (old, new) in [(old, new), (new, old)] {
        let blocks = blocks(&nodes, old, Mainline { version: new, ..Mainline::default() }, Effort::Strong)
            .try_collect()
            .unwrap();
        assert_eq!(applied(&nodes, old, new, blocks).unwrap(), new.conflicts);
    }
}

#[test]
fn an_outline_that_names_what_is_not_there_is_refused() {
    let (nodes, nothing) = (MemoryNodes::new(), Version::default());
    let huge = format!(r#"[{{"k":[{},2]}}]"#, usize::MAX);
    for outline in [
        r#"[{"k":[0,1]}]"#,
        &huge,
        r#"[{"s":["b",[]]}]"#,
        r#"[{"c":["d",[0]]}]"#,
        r#"[{"c":["d",[1]]}]"#,
        "[[",
        "",
    ] {
        let change = Difference { key: "key".into(), old: None, new: Some(outline.to_owned().into()) };
        let outlines = larch_delta::encode(&nodes, Tree::EMPTY, [Ok(change)].into_iter(), Effort::Fast);
        let block = encode(&Block { outlines: outlines.try_collect().unwrap(), patches: Vec::new() });
        let refusal = applied(&nodes, nothing, nothing, vec![block]).unwrap_err();
        assert!(refusal.to_string().contains("make no sense"), "{outline}: {refusal}");
    }
}
