//! Whatever the base and the change, decoding gives back what was encoded.

use crate::support;

use anyhow::Result;
use larch_delta::Effort;
use larch_tree::{MAX_KEY, Tree};
use larch_workload::Random;
use support::{Case, awkward, ranges, records};

const EFFORTS: [Effort; 2] = [Effort::Fast, Effort::Strong];

#[test]
fn awkward_keys_and_values() -> Result<()> {
    for seed in 0..support::seeds(400) {
        let case = awkward::case(seed)?;
        for effort in EFFORTS {
            case.round_trip(effort).map_err(|error| error.context(format!("seed {seed}")))?;
        }
    }
    Ok(())
}

#[test]
fn no_changes_give_no_blocks() -> Result<()> {
    let case = Case::new(std::iter::empty(), Vec::new())?;
    assert_eq!(case.base, Tree::EMPTY);
    assert!(case.encode(Effort::Strong)?.is_empty());
    assert!(case.decode(&[])?.is_empty());
    Ok(())
}

#[test]
fn the_extremes_of_keys_and_values() -> Result<()> {
    let keys = [vec![], vec![0], vec![0, 0], vec![0; MAX_KEY], vec![255], vec![255; MAX_KEY]];
    for length in [0, 1, 2048, 2049, 32 << 10, (32 << 10) + 1, 70_000] {
        for filler in [b'a', b',', b'7', 0] {
            let full = keys.iter().map(|key| (key.clone(), vec![filler; length])).collect();
            let half = keys.iter().step_by(2).map(|key| (key.clone(), b"1,a".to_vec())).collect();
            for case in [Case::between(Clone::clone(&half), &full)?, Case::between(full, &half)?] {
                EFFORTS.iter().try_for_each(|&effort| case.round_trip(effort).map(drop))?;
            }
        }
    }
    Ok(())
}

#[test]
fn each_block_decodes_without_the_others() -> Result<()> {
    let case = ranges::range_leaves(40_000, Some("archive"))?;
    for effort in EFFORTS {
        let blocks = case.encode(effort)?;
        assert!(blocks.len() > 2);
        let alone: larch_delta::Result<Vec<_>> = blocks.chunks(1).map(|block| case.decode(block)).collect();
        assert!(alone?.concat() == case.changes);
    }
    Ok(())
}

#[test]
fn a_change_of_several_windows_has_the_same_bytes_on_any_number_of_cores() -> Result<()> {
    let random = &mut Random::new(1);
    let value = records::random_bytes(random, 1 << 20);
    let before: support::Entries = (0..80u8).map(|key| (vec![key], value.clone())).collect();
    let mut after = before.clone();
    after.values_mut().for_each(|value| value[random.below(1 << 20) as usize] ^= 1);
    let case = Case::between(before, &after)?;
    let encode_on = |cores| -> Result<_> {
        Ok(rayon::ThreadPoolBuilder::new()
            .num_threads(cores)
            .build()?
            .install(|| case.encode(Effort::Strong))?)
    };
    let blocks = encode_on(1)?;
    assert!(blocks.len() > 16);
    assert_eq!(blocks, encode_on(5)?);
    assert!(case.decode(&blocks)? == case.changes);
    Ok(())
}
