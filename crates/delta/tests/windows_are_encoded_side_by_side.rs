//! Depots and vans must make the same bytes of a step, however many of its windows they encode at once.

use anyhow::Result;
use bytes::Bytes;
use larch_delta::{Effort, Error, encode_ranked};
use larch_tree::Difference;

use crate::support::Case;

/// Three windows, of deletions that weigh much and are quick to encode.
fn heavy() -> Result<Case> {
    let entry = |number: u32| (number.to_be_bytes().to_vec(), number.to_le_bytes().repeat(8 << 10));
    let change = |(key, old): (Vec<u8>, Vec<u8>)| {
        let new = key.ends_with(&[0]).then(|| Bytes::from("kept"));
        Difference { key: key.into(), old: Some(old.into()), new }
    };
    Case::new((0..8500).map(entry), (0..8500).map(entry).map(change).collect())
}

#[test]
fn they_give_the_same_blocks_and_stop_at_a_failure() -> Result<()> {
    let case = heavy()?;
    let ranked = || (0..).zip(case.changes.iter().cloned()).map(Ok);
    let blocks =
        encode_ranked(&case.nodes, case.base, ranked(), |blocks| blocks.collect::<Result<Vec<_>, _>>())??;
    assert!(blocks.len() > 32 && blocks == case.encode(Effort::Strong)?);

    let unsorted = ranked().take(4500).chain(ranked());
    let last = encode_ranked(&case.nodes, case.base, unsorted, |blocks| blocks.last())?;
    assert!(matches!(last, Some(Err(Error::Tree(larch_tree::Error::Unsorted)))));
    encode_ranked(&case.nodes, case.base, ranked(), |_| ())?;
    Ok(())
}
