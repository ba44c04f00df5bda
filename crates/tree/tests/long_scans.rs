//! A long scan reads far ahead, and still yields each key once, from either end.

use larch_tree::{Edit, KeyRange, MemoryNodes, Tree};

#[test]
fn both_ends_meet_exactly() -> larch_tree::Result<()> {
    let (nodes, key) = (MemoryNodes::new(), |n: u32| bytes::Bytes::from(n.to_be_bytes().to_vec()));
    let tree = Tree::EMPTY.apply(&nodes, (0..60_000).map(|n| Ok(Edit::put(key(n), vec![0; 400]))))?;
    for from_front in [0, 100, 25_000, 58_000] {
        let mut range = tree.range(&nodes, KeyRange::from(key(777)..key(59_001)));
        for n in 777..777 + from_front {
            assert_eq!(range.next().transpose()?.map(|(key, _)| key), Some(key(n)));
        }
        let rest: Vec<_> = range.rev().map(|entry| entry.map(|(key, _)| key)).collect::<Result<_, _>>()?;
        assert!(rest.into_iter().eq((777 + from_front..59_001).rev().map(key)));
    }
    Ok(())
}

#[test]
fn large_values_come_whole_and_are_seldom_read_twice_however_the_scan_turns() -> larch_tree::Result<()> {
    let (nodes, key) = (MemoryNodes::new(), |n: u32| bytes::Bytes::from(n.to_be_bytes().to_vec()));
    let words = |n: u32| [3, 700, 1100, 9000][n as usize % 4] * if n == 1003 { 200 } else { 1 };
    let value = |n: u32| Vec::from_iter((0..words(n)).flat_map(|at| (n * 1009 + at).to_le_bytes()));
    let tree = Tree::EMPTY.apply(&nodes, (0..2000).map(|n| Ok(Edit::put(key(n), value(n)))))?;
    for turn_after in [1, 7, 300, 2000] {
        let (mut range, mut left, before) = (tree.range(&nodes, KeyRange::ALL), 0..2000, nodes.reads());
        for step in 0..2000 {
            let (found, n) = match step / turn_after % 2 {
                0 => (range.next_back(), left.next_back()),
                _ => (range.next(), left.next()),
            };
            assert_eq!(found.transpose()?, n.map(|n| (key(n), value(n).into())));
        }
        assert!(range.next().is_none() && nodes.reads() - before < 2 * nodes.writes());
    }
    Ok(())
}
