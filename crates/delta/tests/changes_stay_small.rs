//! The sizes that the codec is for.

use crate::support;

use anyhow::Result;
use larch_delta::Effort;
use larch_workload::Kind;
use support::{Case, assorted, formats, ranges, records, repeats};

fn ratio(case: &Case, effort: Effort) -> Result<f64> {
    Ok(case.round_trip(effort)? as f64 / case.raw().len() as f64)
}

#[test]
fn a_day_costs_about_its_information() -> Result<()> {
    for (kind, strong, fast) in
        [(Kind::Scattered, 0.1, 0.18), (Kind::Clustered, 0.1, 0.18), (Kind::Opaque, 0.92, 0.92)]
    {
        let case = ranges::reference(kind, 1000)?;
        assert!(ratio(&case, Effort::Strong)? < strong, "{kind:?}");
        assert!(ratio(&case, Effort::Fast)? < fast, "{kind:?}");
    }
    Ok(())
}

#[test]
fn a_word_that_its_field_has_had_is_not_spelled_again() -> Result<()> {
    // Spelling every word took 0.0753.
    let size = ratio(&ranges::reference(Kind::Text, 10_000)?, Effort::Strong)?;
    assert!(size < 0.069, "{size}");
    Ok(())
}

#[test]
fn text_after_ids_shares_one_vocabulary() -> Result<()> {
    // With a field for each id, zstd won.
    let size = ratio(&ranges::reference(Kind::Large, 400)?, Effort::Strong)?;
    assert!(size < 0.052, "{size}");
    Ok(())
}

#[test]
fn no_shape_of_records_is_larger_than_under_zstd() -> Result<()> {
    let shapes = [records::JSON, records::CSV, records::PACKED, records::RANDOM, records::KEYS_IN_VALUES];
    let named = assorted::SHAPES.into_iter().chain(formats::SHAPES).map(|(_, shape)| shape);
    for (index, shape) in shapes.into_iter().chain(named).enumerate() {
        for case in [shape.case(3)?, shape.case(200)?, shape.import(200)?] {
            let zstd = zstd::bulk::compress(&case.raw(), 19)?.len();
            assert!(case.round_trip(Effort::Strong)? <= zstd + zstd * 3 / 100, "shape {index}");
        }
    }
    Ok(())
}

#[test]
fn what_repeats_across_blocks_is_sent_once() -> Result<()> {
    // 160 MB is more than the encoder holds at once.
    let case = repeats::ONE_BLOB.import(4000)?;
    let size = case.round_trip(Effort::Strong)?;
    assert!(size < 2 * 40_000, "{size} bytes");
    Ok(())
}

#[test]
fn what_the_base_already_holds_is_not_sent() -> Result<()> {
    for (name, case) in [
        ("deleted range", ranges::range_leaves(3000, None)?),
        ("range moved down", ranges::range_leaves(3000, Some("archive"))?),
        ("range moved up", ranges::range_leaves(3000, Some("sold"))?),
        ("shifted rows", ranges::rows_shift(3000)?),
        ("wipe", ranges::wipe(3000)?),
        ("large value", ranges::large_value(8 << 20)?),
    ] {
        for effort in [Effort::Fast, Effort::Strong] {
            let size = case.round_trip(effort)?;
            assert!(size < 150, "{name} takes {size} bytes with {effort:?}");
        }
    }
    Ok(())
}

#[test]
fn a_range_that_is_copied_or_renamed_is_not_sent_again() -> Result<()> {
    for case in [
        ranges::range_is_copied(3000)?,
        ranges::range_is_renamed(3000, "archive")?,
        ranges::range_is_renamed(3000, "sold")?,
    ] {
        let size = case.round_trip(Effort::Strong)?;
        assert!(size < 400, "{size} bytes");
    }
    Ok(())
}

#[test]
fn a_part_of_another_old_value_is_not_sent() -> Result<()> {
    let size = repeats::attachments_passed_on(500)?.round_trip(Effort::Strong)?;
    assert!(size < 500 * 6, "{size} bytes");
    Ok(())
}

#[test]
fn one_changed_field_costs_a_few_bytes() -> Result<()> {
    let record = |floors| {
        [(b"house".to_vec(), format!(r#"{{"street":"Mill Lane","floors":{floors}}}"#).into())].into()
    };
    let size = Case::between(record(2), &record(3))?.round_trip(Effort::Strong)?;
    assert!(size <= 8, "{size} bytes");
    Ok(())
}
