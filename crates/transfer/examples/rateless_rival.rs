//! The rival to per-gap sketches: a rateless invertible Bloom lookup table, over all entries or level by level.
//!
//! It codes and decodes for real, but counts bytes in place of sending them, and charges nothing for framing.
//! `rateless_rival KEYS...`

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use larch_delta::Effort;
use larch_tree::{Difference, Edit, Hash, KeyRange, Link, MemoryNodes, Nodes, Tree};
use larch_workload::{Kind, Random, Workload};

/// A symbol is the XOR of 40-bit ids with their 24-bit checks. The side of an id is found by looking it up.
const SYMBOL_BYTES: usize = 8;
const ID_BYTES: usize = 5;

fn checked(id: u64) -> u64 {
    id & !0 >> 24 | Random::new(id & !0 >> 24).bits() << 40
}

fn id(bytes: &[u8]) -> u64 {
    checked(Hash::of(bytes).0.iter().fold(0, |id, &byte| id << 8 | u64::from(byte)))
}

/// The symbols that an id goes into: symbol `i` with probability `1 / (1 + i / 2)`.
fn symbols_of(id: u64) -> impl Iterator<Item = usize> {
    let mut random = Random::new(id);
    std::iter::successors(Some(0usize), move |&at| {
        at.checked_add(((at as f64 + 1.5) * (1.0 / random.fraction().sqrt() - 1.0)).ceil().max(1.0) as usize)
    })
}

/// Peels a table of `size` symbols, and returns the ids that only one side has.
fn peel(sets: [&[u64]; 2], size: usize) -> Option<Vec<u64>> {
    let mut table = vec![0; size];
    for &id in sets.into_iter().flatten() {
        symbols_of(id).take_while(|&at| at < size).for_each(|at| table[at] ^= id);
    }
    let (mut found, mut queue) = (Vec::new(), (0..size).map(Reverse).collect::<BinaryHeap<_>>());
    while let Some(Reverse(at)) = queue.pop() {
        let id = table[at];
        if id != 0
            && checked(id) == id
            && symbols_of(id).take_while(|&i| i <= at).any(|i| i == at)
            && found.len() < size
        {
            found.push(id);
            for at in symbols_of(id).take_while(|&at| at < size) {
                table[at] ^= id;
                queue.push(Reverse(at));
            }
        }
    }
    table.iter().all(|&symbol| symbol == 0).then_some(found)
}

#[derive(Default)]
struct Cost {
    /// If the sender somehow stopped at the first symbol that suffices.
    ideal_bytes: usize,
    /// If it doubles the table until told to stop, starting from `guess`.
    bytes: usize,
    round_trips: usize,
    reads: usize,
}

fn reconcile(sets: [&[u64]; 2], guess: usize, cost: &mut Cost) -> Vec<u64> {
    // Shared ids cancel in every symbol, so leaving them out changes nothing but the time.
    let [ours, theirs] = sets.map(|set| set.iter().copied().collect::<std::collections::HashSet<u64>>());
    let unshared: Vec<u64> = ours.symmetric_difference(&theirs).copied().collect();
    let (sets, mut size) = ([&unshared[..], &[]], guess);
    let found = loop {
        cost.round_trips += 1;
        match peel(sets, size) {
            Some(found) => break found,
            None => size *= 2,
        }
    };
    let sizes: Vec<usize> = (1..=size).collect();
    let least = sizes.partition_point(|&size| peel([&found, &[]], size).is_none()) + 1;
    // The asker is told which of its own ids are unshared: about half.
    cost.ideal_bytes += least * SYMBOL_BYTES + found.len() / 2 * ID_BYTES;
    cost.bytes += size * SYMBOL_BYTES + found.len() / 2 * ID_BYTES;
    found
}

fn descend(nodes: &MemoryNodes, trees: [Tree; 2], by_level: bool) -> anyhow::Result<Cost> {
    let mut open: [Vec<Link>; 2] = trees.map(|tree| tree.root().into_iter().collect());
    let (mut cost, mut guess) = (Cost::default(), 32);
    while let Some(level) = open.iter().flatten().map(|link| link.level).max() {
        let mut items = [HashMap::new(), HashMap::new()];
        for (links, items) in open.iter().zip(&mut items) {
            cost.reads += links.len();
            for node in nodes.read_many(links)? {
                items.extend(
                    (0..node.entry_count())
                        .map(|i| (id(&[node.key(i), node.payload(i)].concat()), node.child(i))),
                );
            }
        }
        let [ours, theirs] = items.each_ref().map(|items| items.keys().copied().collect::<Vec<_>>());
        let differing = match by_level || level == 0 {
            true => reconcile([&ours, &theirs], guess, &mut cost),
            false => [ours, theirs].concat(),
        };
        guess = if by_level { 32 + differing.len() * 3 / 2 } else { 32 };
        let differing: std::collections::HashSet<u64> = differing.into_iter().collect();
        open = items.map(|items| {
            items.into_iter().filter(|(id, _)| differing.contains(id)).filter_map(|(_, link)| link).collect()
        });
    }
    Ok(cost)
}

fn main() -> anyhow::Result<()> {
    println!(
        "| Keys | Edits | Workload | Method | Wire ratio, ideal | Wire ratio | Round trips | Nodes read |"
    );
    for keys in std::env::args().skip(1) {
        for kind in [Kind::Scattered, Kind::Clustered] {
            let (workload, nodes) = (Workload::new(kind, keys.parse()?, 1), MemoryNodes::new());
            let records = workload
                .records(0..workload.keys)
                .map(|(key, value)| Ok(Edit { key: key.into(), value: Some(value.into()) }));
            let base = Tree::EMPTY.apply(&nodes, records)?;
            for edits in [10, 1_000, 20_000] {
                let day = workload.day(0, 0, edits, |key| workload.base_value(key));
                let raw = larch_workload::raw_bytes(&day) as f64;
                let new = base.apply(
                    &nodes,
                    day.into_iter().map(|c| Ok(Edit { key: c.key.into(), value: c.new.map(Into::into) })),
                )?;
                let whole = base
                    .diff(&nodes, new, KeyRange::ALL)
                    .map(|change| change.map(|change| Difference { old: None, ..change }));
                let mut payload = 0;
                for block in larch_delta::encode(&nodes, Tree::EMPTY, whole, Effort::Strong) {
                    payload += block?.len();
                }
                for (method, by_level) in [("entries", false), ("levels", true)] {
                    let Cost { ideal_bytes, bytes, round_trips, reads } =
                        descend(&nodes, [base, new], by_level)?;
                    let [ideal, ratio] = [ideal_bytes, bytes].map(|bytes| (bytes + payload) as f64 / raw);
                    println!(
                        "| {keys} | {edits} | {} | {method} | {ideal:.2} | {ratio:.2} | {round_trips} | {reads} |",
                        kind.name()
                    );
                }
                println!(
                    "| {keys} | {edits} | {} | the entries alone | {:.2} |",
                    kind.name(),
                    payload as f64 / raw
                );
            }
        }
    }
    Ok(())
}
