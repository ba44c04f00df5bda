//! Any bytes decode to an error or to a well-formed change of bounded size.

use crate::support;

use anyhow::Result;
use bytes::Bytes;
use larch_delta::{Effort, Error};
use larch_tree::{Edit, MAX_VALUE};
use larch_workload::Random;
use support::records::random_bytes;
use support::{Case, awkward, land, ranges, records, repeats};

const CHAIN: u8 = 3;

/// A chain states no size: its parts do.
fn stated_size(block: &[u8]) -> usize {
    let Some((header, mut rest)) = block.split_first() else { return 0 };
    if header >> 5 != CHAIN {
        return 1 << (header & 31);
    }
    let mut size = 0;
    while let Ok((part, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
        size += stated_size(part);
        rest = after;
    }
    size
}

/// Returns whether the block decoded.
fn check(case: &Case, block: Vec<u8>) -> Result<bool> {
    let most = stated_size(&block);
    let changes = match case.decode(&[block.into()]) {
        Err(Error::Malformed(_) | Error::UnknownMethod(_)) => return Ok(false),
        other => other?,
    };
    assert!(changes.is_sorted_by(|a, b| a.key < b.key));
    let mut size = 0;
    for change in changes {
        assert_eq!(change.old, case.base.get(&case.nodes, &change.key)?);
        size += change.key.len() + change.old.iter().chain(&change.new).map(Bytes::len).sum::<usize>();
        Edit::from(change).check()?;
    }
    assert!(size <= most);
    Ok(true)
}

fn damage(random: &mut Random, block: &[u8]) -> Vec<u8> {
    let mut block = block.to_vec();
    let at = random.below(block.len() as u64) as usize;
    match random.below(5) {
        0 => block.truncate(at),
        1 => block[at] = random.pick(&[0, 1, 0x7f, 0x80, 0xff]),
        2 => drop(block.splice(at..at, [0xff; 9])),
        3 => block[at..].fill(random.pick(&[0x01, 0x55, 0xff])),
        _ => block[at] ^= 1 << random.below(8),
    }
    block
}

#[test]
fn mutated_blocks() -> Result<()> {
    let (mut decoded, mut refused) = (0, 0);
    for seed in 0..support::seeds(120) {
        let random = &mut Random::new(seed);
        let case = match seed % 10 {
            0 => records::JSON.case(30)?,
            1 => records::PACKED.case(30)?,
            2 => land::resurvey(50, random.pick(&land::NOTATIONS).1)?,
            3 => random.pick(&land::SHAPES).1.case(60)?,
            4 => ranges::range_is_renamed(20, "sold")?,
            5 if seed % 20 == 5 => repeats::attachments_passed_on(20)?,
            5 => land::splits_and_mergers(60)?,
            _ => awkward::case(seed)?,
        };
        for block in [case.encode(Effort::Fast)?, case.encode(Effort::Strong)?].concat() {
            for _ in 0..25 {
                *(if check(&case, damage(random, &block))? { &mut decoded } else { &mut refused }) += 1;
            }
        }
    }
    // Both outcomes must be common, or the mutations are not reaching past the header.
    assert!(decoded > 100 && refused > 100, "{decoded} decoded, {refused} refused");
    Ok(())
}

#[test]
fn damaged_chains() -> Result<()> {
    let case = repeats::ONE_BLOB.import(250)?;
    let chain = case.encode(Effort::Strong)?.remove(0).to_vec();
    assert!(chain[0] >> 5 == CHAIN && check(&case, chain.clone())?);
    let random = &mut Random::new(1);
    for _ in 0..support::seeds(30) {
        // The linked part is the last few hundred bytes.
        let (head, tail) = chain.split_at(chain.len() - 400);
        check(&case, [head, &damage(random, tail)].concat())?;
    }
    let (empty, nested) = (vec![CHAIN << 5], vec![CHAIN << 5, 1, CHAIN << 5]);
    for block in [empty, nested, chain[..chain.len() - 1].to_vec(), [&chain[..], &chain[1..]].concat()] {
        assert!(!check(&case, block)?);
    }
    Ok(())
}

#[test]
fn random_blocks() -> Result<()> {
    // Most changes use the first three methods, so those get a round to themselves.
    [3, 5, 7].into_iter().try_for_each(check_random_blocks)
}

fn check_random_blocks(methods: u64) -> Result<()> {
    let case = records::CSV.case(100)?;
    let random = &mut Random::new(1);
    for _ in 0..support::seeds(3000) {
        let (method, scale, length) =
            (random.below(methods) << 5, random.pick(&[7, 12, 12, 16, 16, 28]), random.below(300));
        let streams = random.pick(&[0, 0, 0xff, 0x33]);
        check(
            &case,
            [vec![(method | scale) as u8, streams], random_bytes(random, length as usize)].concat(),
        )?;
    }
    Ok(())
}

#[test]
fn a_block_that_understates_its_size_is_refused() -> Result<()> {
    for case in [ranges::wipe(500)?, ranges::restore(500)?, ranges::large_value(1 << 20)?] {
        for effort in [Effort::Fast, Effort::Strong] {
            let mut block = case.encode(effort)?[0].to_vec();
            block[0] -= 2;
            assert!(!check(&case, block)?);
        }
    }
    Ok(())
}

#[test]
fn a_patch_cannot_grow_past_the_largest_value() -> Result<()> {
    let case = ranges::large_value(1 << 20)?;
    let block_of = |copies: usize| {
        let stream = |bytes: Vec<u8>| {
            let tagged = bytes.len() << 1;
            [vec![tagged as u8 | 0x80, (tagged >> 7) as u8], bytes].concat()
        };
        // Each copy is of the whole old value, so all but the first step back by 1 MiB.
        let steps = [&[1, 0][..], &[1, 0xff, 0xff, 0x7f].repeat(copies - 1), &[0]].concat();
        [vec![28, 0b11_0011], stream(vec![0]), stream(vec![0]), stream(vec![0; copies + 1]), stream(steps)]
            .concat()
    };
    assert!(check(&case, block_of(MAX_VALUE >> 20))?);
    assert!(!check(&case, block_of((MAX_VALUE >> 20) + 1))?);
    Ok(())
}

#[test]
fn a_repeated_block_is_refused() -> Result<()> {
    let case = records::CSV.case(10)?;
    let block = case.encode(Effort::Strong)?.remove(0);
    assert!(matches!(case.decode(&[block.clone(), block]), Err(Error::Malformed(_))));
    Ok(())
}

#[test]
fn a_later_method_asks_for_an_upgrade() -> Result<()> {
    let outcome = records::CSV.case(1)?.decode(&[Bytes::from_static(&[7 << 5, 0])]);
    assert!(outcome.is_err_and(|error| error.to_string().contains("upgrade")));
    Ok(())
}
