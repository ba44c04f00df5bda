//! Blocks written by a release must decode in every later one, on every processor.
//!
//! If this fails, the format changed: undo that, or give the new format a new method number. The
//! cases below, and the generators that they call, are part of the fixture.

use crate::support;

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::Result;
use bytes::Bytes;
use larch_delta::Effort;
use support::{Case, assorted, awkward, formats, land, ranges, records, repeats};

const FIRST_FIXTURE: &str = "tests/golden/methods-0-to-4.postcard";
const FIXTURE: &str = "tests/golden/methods-5-and-6.postcard";

fn first_cases() -> Result<Vec<(Case, Effort)>> {
    let mut cases =
        vec![(records::CSV.case(20_000)?, Effort::Strong), (records::JSON.case(200)?, Effort::Fast)];
    for shape in [records::JSON_RANDOM_KEYS, records::PACKED] {
        cases.push((shape.case(1000)?, Effort::Strong));
    }
    let named = assorted::SHAPES.into_iter().chain(formats::SHAPES).map(|(_, shape)| shape);
    for shape in named.chain([records::CSV_LONG_KEYS]) {
        cases.push((shape.case(15)?, Effort::Strong));
    }
    for seed in 0..24 {
        cases.push((awkward::case(seed)?, if seed % 4 == 0 { Effort::Fast } else { Effort::Strong }));
    }
    cases.push((records::KEYS_IN_VALUES.import(40)?, Effort::Strong));
    cases.push((repeats::ONE_BLOB.import(250)?, Effort::Strong));
    Ok(cases)
}

fn cases() -> Result<Vec<(Case, Effort)>> {
    let mut cases = vec![
        land::splits_and_mergers(300)?,
        land::restored_on_a_grid(400)?,
        ranges::range_is_renamed(100, "sold")?,
        repeats::attachments_passed_on(40)?,
        repeats::ONE_BLOB.import(250)?,
        records::JSON.case(300)?,
        records::PACKED.case(300)?,
        ranges::reference(larch_workload::Kind::Text, 300)?,
        ranges::reference(larch_workload::Kind::Large, 60)?,
    ];
    for (_, notation) in land::NOTATIONS {
        cases.push(land::resurvey(200, notation)?);
    }
    for (_, shape) in land::SHAPES {
        cases.push(shape.case(1000)?);
    }
    Ok(cases.into_iter().map(|case| (case, Effort::Strong)).collect())
}

/// Returns the methods of the fixture's blocks.
fn check(fixture: &str, cases: Vec<(Case, Effort)>) -> Result<BTreeSet<u8>> {
    let stored: Vec<Vec<Bytes>> = postcard::from_bytes(&std::fs::read(fixture)?)?;
    for (index, ((case, _), blocks)) in itertools::zip_eq(cases, &stored).enumerate() {
        assert!(case.decode(blocks)? == case.changes, "case {index}");
    }
    Ok(stored.iter().flatten().map(|block| block[0] >> 5).collect())
}

#[test]
fn every_method_of_the_first_release() -> Result<()> {
    // Method 4 occurs only inside method 3.
    assert_eq!(check(FIRST_FIXTURE, first_cases()?)?, [0, 1, 2, 3].into());
    Ok(())
}

#[test]
fn every_method_of_the_second_release() -> Result<()> {
    assert_eq!(check(FIXTURE, cases()?)?, [3, 5, 6].into());
    Ok(())
}

#[test]
#[ignore = "writes the fixture, if there is none"]
fn write_the_fixture() -> Result<()> {
    let blocks: larch_delta::Result<Vec<_>> =
        cases()?.iter().map(|(case, effort)| case.encode(*effort)).collect();
    Ok(std::fs::File::create_new(FIXTURE)?.write_all(&postcard::to_stdvec(&blocks?)?)?)
}
