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
