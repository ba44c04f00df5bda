//! Memory does not follow the number of a conflict's sides where they are only read, nor its square where they are joined.
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;
use larchdb::Replica;

const READS: [&str; 6] =
    ["get scan", "get scan --json", "conflicts", "conflicts --json --origins", "scan --keys", "prove scan"];

fn peaks_with_large_sides(sides: u8) -> [u64; READS.len()] {
    let scratch = Scratch::with_depot();
    let depot = Replica::open(scratch.path("depot")).unwrap();
    let all = depot.create_branch("all", "main").unwrap();
    for side in 0..sides {
        let name = format!("crew-{side}");
        depot.create_branch(&name, "main").unwrap().put("scan", vec![b'a' + side; 8 << 20]).unwrap();
        all.merge(&name).unwrap();
    }
    depot.branch("main").unwrap().merge("all").unwrap();
    assert_eq!(scratch.ok("conflicts").lines().count(), 2 + usize::from(sides));
    READS.map(|line| scratch.peak_mib(line))
}

/// The further sides are 128 MiB.
#[test]
fn large_sides_are_read_one_at_a_time() {
    for (line, (few, many)) in
        READS.iter().zip(std::iter::zip(peaks_with_large_sides(2), peaks_with_large_sides(18)))
    {
        assert!(many < few + 80, "{line}: {few} MiB grew to {many}");
    }
}

/// The peak MiB of a depot that merges one more join into a conflict that has had so many.
fn peak_after_joins(joins: usize) -> u64 {
    let scratch = Scratch::with_depot();
    let depot = Replica::open(scratch.path("depot")).unwrap();
    let (main, other) = (depot.branch("main").unwrap(), depot.create_branch("other", "main").unwrap());
    main.put("totals", "the office's").unwrap();
    let join = |number: usize| {
        other.put("totals", format!("{number:0170}")).unwrap();
        main.cherry_pick(&other.commit("").unwrap().unwrap().to_string()).unwrap();
        main.commit("").unwrap();
    };
    (0..joins).for_each(join);
    depot.integrate().unwrap();
    join(joins);
    let peak = scratch.peak_mib("integrate");
    assert_eq!(scratch.json("conflicts")[0]["sides"].as_array().unwrap().len(), joins + 2);
    peak
}

#[test]
fn joined_sides_take_little_memory_each() {
    let (few, many) = (peak_after_joins(100), peak_after_joins(1000));
    assert!(many < few + 100, "{few} MiB grew to {many}");
}
