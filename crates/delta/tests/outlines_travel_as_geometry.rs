//! Lists of vertices cost the same in every notation, and come back to the byte.

use crate::support;

use anyhow::Result;
use larch_delta::Effort;
use larch_workload::Random;
use support::{Case, Entries, land};

#[test]
fn a_resurveyed_lot_costs_two_bytes_in_any_decimal_notation() -> Result<()> {
    for (name, notation) in &land::NOTATIONS[..6] {
        let size = land::resurvey(2000, *notation)?.round_trip(Effort::Strong)?;
        assert!(size < 2 * 2000, "{name} takes {size} bytes");
    }
    Ok(())
}

/// Numbers that a float or a decimal parser might not give back as they were.
fn odd_path(random: &mut Random) -> Vec<u8> {
    let texts = [
        "-0",
        "-0.0",
        "0",
        "007",
        "1e5",
        "1.",
        ".5",
        "1.2.3",
        "999999999999999999",
        "-0.00000000000000001",
        "\x7f",
    ];
    let floats = [0.0, -0.0, f64::NAN, f64::INFINITY, 5e-324, f64::MAX, 0.1 + 0.2, -47.25];
    let (axes, start, medium) = (1 + random.below(4), random.pick(&[0.0, -71.1, 5e6, 4e17]), random.below(7));
    let (within, between) = random.pick(&[(",", ","), (",", "],["), (" ", ", "), (",\"y\":", "},{\"x\":")]);
    let (count, decimals) = (random.below(14) * axes, random.below(9) as usize);
    let mut bytes = (count as u32 / axes as u32).to_le_bytes()[..if medium < 3 { 0 } else { 4 }].to_vec();
    for index in 0..count {
        let number = start + (index % axes * 50) as f64 + random.below(900) as f64 / 1000.0;
        let (is_odd, float) = (random.below(40) == 0, random.pick(&floats));
        let float = if is_odd { float } else { number };
        let separator = if (index + 1) % axes == 0 { between } else { within };
        bytes.extend(match medium {
            0..3 if is_odd => format!("{}{separator}", random.pick(&texts)).into_bytes(),
            0 => format!("{number:.decimals$}{separator}").into(),
            1 => format!("{}{separator}", (number * 10.0).round() / 10.0).into(),
            2 => format!("{:?}{separator}", (number * 100.0).round() / 100.0).into(),
            3 => float.to_le_bytes().into(),
            4 => float.to_be_bytes().into(),
            5 => (float as f32).to_le_bytes().into(),
            _ => (float as f32).to_be_bytes().into(),
        });
    }
    bytes
}

#[test]
fn odd_numbers_and_broken_outlines_come_back_as_they_were() -> Result<()> {
    for seed in 0..support::seeds(40) {
        let random = &mut Random::new(seed);
        let lots = land::resurvey(60, random.pick(&land::NOTATIONS).1)?.changes;
        let mut edition = || -> Entries {
            let value = |(index, lot): (usize, &larch_tree::Difference)| {
                let mut value = random.pick(&[&lot.old, &lot.new]).as_ref()?.to_vec();
                let at = random.below(value.len() as u64) as usize;
                match random.below(6) {
                    0 => value[at] = random.pick(b"\x7f\0-.0,"),
                    1 => value.truncate(at),
                    2 => value = odd_path(random),
                    3 => value = [odd_path(random), odd_path(random)].concat(),
                    4 if index % 3 == 0 => return None,
                    _ => {}
                }
                Some((lot.key.to_vec(), value))
            };
            lots.iter().enumerate().filter_map(value).collect()
        };
        Case::between(edition(), &edition())?.round_trip(Effort::Strong)?;
    }
    Ok(())
}
