//! Compares boundary rules on the reference records: node sizes, and what one edit rewrites.

use std::collections::HashSet;

use larch_tree::boundary::{cuts, marks, priority};
use larch_workload::{Kind, Workload};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

type Record = (Vec<u8>, Vec<u8>);
type Rule = fn(&[&Record]) -> Vec<usize>;

fn size(record: &Record) -> usize {
    4 + record.0.len() + record.1.len()
}

fn unit(hash: u64) -> f64 {
    hash as f64 / u64::MAX as f64
}

/// Cuts wherever `ends` says so, given a record and the size of the node before it.
fn one_pass(records: &[&Record], ends: impl Fn(&Record, usize) -> bool) -> Vec<usize> {
    let (mut cuts, mut filled) = (Vec::new(), 0);
    for (index, record) in records.iter().enumerate() {
        let is_end = ends(record, filled) || index + 1 == records.len();
        filled = if is_end { 0 } else { filled + size(record) };
        cuts.extend(is_end.then_some(index + 1));
    }
    cuts
}

/// Noms: a window of 64 bytes with 12 set bits in its hash, anywhere in the record.
fn rolling(records: &[&Record]) -> Vec<usize> {
    one_pass(records, |record, _| {
        [&record.0[..], &record.1].concat().windows(64).any(|window| xxh3_64(window) % 2900 == 0)
    })
}

/// okra: a constant threshold on the hash of the key and the value.
fn entry_threshold(records: &[&Record]) -> Vec<usize> {
    one_pass(records, |record, _| xxh3_64_with_seed(&record.1, xxh3_64(&record.0)) % 20 == 0)
}

fn key_threshold(records: &[&Record]) -> Vec<usize> {
    one_pass(records, |record, _| xxh3_64(&record.0) % 20 == 0)
}

/// Dolt: the key's hash against the hazard of a Weibull distribution with shape 4 and scale 4,096.
fn weibull(records: &[&Record]) -> Vec<usize> {
    one_pass(records, |record, before| {
        let after = before + size(record);
        let [from, to] = [before, after].map(|bytes| (bytes as f64 / 4096.0).powi(4));
        after > 16_384 || after >= 512 && unit(xxh3_64(&record.0)) < 1.0 - (from - to).exp()
    })
}

/// The lowest key hash between 2 and 6 KiB from the last cut.
fn lowest_ahead(records: &[&Record]) -> Vec<usize> {
    let (mut cuts, mut first) = (Vec::new(), 0);
    while first < records.len() {
        let ends = (first..records.len()).scan(0, |filled, index| {
            *filled += size(records[index]);
            (*filled <= 6144).then_some((index, *filled))
        });
        let lowest =
            ends.filter(|&(_, filled)| filled >= 2048).min_by_key(|&(index, _)| xxh3_64(&records[index].0));
        first = lowest.map_or(records.len(), |(index, _)| index + 1);
        cuts.push(first);
    }
    cuts
}

fn local_minimum(records: &[&Record]) -> Vec<usize> {
    cuts(&marks(records.iter().map(|record| (size(record), priority(&record.0, 0)))))
        .iter()
        .map(|cut| cut.after)
        .collect()
}

fn nodes<'a>(records: &'a [&'a Record], rule: Rule) -> Vec<&'a [&'a Record]> {
    let mut first = 0;
    rule(records).into_iter().map(|end| &records[std::mem::replace(&mut first, end)..end]).collect()
}

fn main() {
    let workload = Workload::new(Kind::Scattered, 1_000_000, 1);
    let records: Vec<Record> = workload.records(0..workload.keys).collect();
    let all: Vec<&Record> = records.iter().collect();
    let day = workload.day(0, 0, 50_000, |key| workload.base_value(key));
    let bytes = |node: &[&Record]| 4 + node.iter().map(|record| size(record)).sum::<usize>();
    let rules: [(&str, Rule); 6] = [
        ("rolling hash", rolling),
        ("entry threshold", entry_threshold),
        ("key threshold", key_threshold),
        ("Weibull", weibull),
        ("lowest ahead", lowest_ahead),
        ("local minimum", local_minimum),
    ];
    for (name, rule) in rules {
        let mut sizes: Vec<usize> = nodes(&all, rule).into_iter().map(bytes).collect();
        sizes.pop();
        sizes.sort();
        // Each edit is made alone, in a run long enough for every rule to fall back into step.
        let costs = day.par_iter().map(|change| {
            let at = records.partition_point(|record| record.0 < change.key);
            let start = at.saturating_sub(200);
            let old = &all[start..(at + 600).min(all.len())];
            let record = change.new.clone().map(|value| (change.key.clone(), value));
            let mut new = old.to_vec();
            new.splice(at - start..at - start + usize::from(change.old.is_some()), &record);
            let identity =
                |node: &[&Record]| Vec::from_iter(node.iter().map(|&record| std::ptr::from_ref(record)));
            let before: HashSet<_> = nodes(old, rule).into_iter().map(identity).collect();
            let written: Vec<usize> = nodes(&new, rule)
                .into_iter()
                .filter(|node| !before.contains(&identity(node)))
                .map(bytes)
                .collect();
            (written.len(), written.iter().sum::<usize>())
        });
        let (leaves, written): (Vec<usize>, Vec<usize>) = costs.unzip();
        let mean = |items: &[usize]| items.iter().sum::<usize>() as f64 / items.len() as f64;
        let (least, most, worst) = (sizes[0], sizes[sizes.len() - 1], leaves.iter().max().unwrap_or(&0));
        println!(
            "| {name} | {:.0} | {least} | {most} | {:.3} | {worst} | {:.0} |",
            mean(&sizes),
            mean(&leaves),
            mean(&written)
        );
    }
}
