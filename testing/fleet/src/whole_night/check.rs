//! Comparing what the replicas hold after the night with what the crews did.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader},
    ops::{Bound, Range},
    process::Stdio,
};

use anyhow::{Context, Result, bail, ensure};
use itertools::{EitherOrBoth, Itertools};
use rayon::prelude::*;
use serde::Serialize;

use super::{
    Benchmark,
    days::{Days, Writes},
    folders::Copies,
    layout::Replica,
    night::Night,
    prepare::{EVENING, FOUNDER},
};
use crate::{larch::Larch, rows::Row};

/// The records that are read in full lie in so many ranges, spread evenly over the tree.
const RANGES: u64 = 32;

type Rows<'a> = &'a mut dyn Iterator<Item = Result<Row>>;

#[derive(Serialize)]
pub struct Verdict {
    pub changed_keys: usize,
    pub conflicts: usize,
    /// Of the base, on each depot and van.
    pub keys_read: u64,
    pub problems: Vec<String>,
}

/// What mainline must hold.
struct Expected<'a> {
    days: &'a Days,
    writes: Writes<'a>,
    /// The keys that may differ from the base: today's, and those of earlier days.
    edited: BTreeSet<&'a [u8]>,
}

impl Benchmark {
    pub(super) fn check(&self, copies: &Copies, days: &Days, night: &Night) -> Result<Verdict> {
        let (expected, keys) = (Expected::new(days), days.workload.keys);
        let range = |part: u64| {
            let (start, next) = (keys * part / RANGES, keys * (part + 1) / RANGES);
            start..next.min(start + self.check_keys.div_ceil(RANGES))
        };
        let ranges = Vec::from_iter((0..RANGES).map(range).filter(|range| !range.is_empty()));
        let (_, morning) = night.traces[&FOUNDER].moves.last().context("the depot merged nothing")?;
        let check_replica = |replica: Replica| {
            let larch = self.tonight(copies, replica);
            let whole = night.evening.commits + self.fleet.day_commits();
            let timed = night.traces[&replica].moves.iter().find(|(_, mainline)| mainline.commits >= whole);
            ensure!(
                timed.is_some_and(|(_, it)| it.id == morning.id),
                "its clock stopped before the last mainline"
            );
            let root = larch.command(["root", "main"]).output()?.stdout;
            ensure!(
                root.trim_ascii() == morning.root.as_bytes(),
                "its root is not the one that was announced"
            );
            if replica == FOUNDER {
                read(&larch, &["diff", EVENING, "main", "--json"], |rows| expected.compare_changes(rows))?;
            }
            read(&larch, &["conflicts", "main", "--json"], |rows| expected.compare_conflicts(rows))?;
            ranges.par_iter().try_for_each(|range| {
                let bounds = ["--from", "--to"].into_iter().zip(expected.bounds(range));
                let options = Vec::from_iter(
                    bounds.filter_map(|(name, key)| Some(format!("{name}={}", key?.escape_ascii()))),
                );
                let arguments =
                    Vec::from_iter(["export", "main"].into_iter().chain(options.iter().map(String::as_str)));
                read(&larch, &arguments, |rows| expected.compare_records(range, rows))
            })
        };
        let measured = Vec::from_iter(self.fleet.replicas().filter(|it| !matches!(it, Replica::Carrier(_))));
        let problem = |replica| check_replica(replica).err().map(|error| format!("{replica}: {error:#}"));
        Ok(Verdict {
            changed_keys: expected.writes.len(),
            conflicts: expected.writes.values().filter(|sides| sides.len() > 1).count(),
            keys_read: ranges.iter().map(|range| range.end - range.start).sum(),
            problems: measured.into_par_iter().filter_map(problem).collect(),
        })
    }
}

impl<'a> Expected<'a> {
    fn new(days: &'a Days) -> Expected<'a> {
        let writes = days.writes();
        Expected { days, edited: writes.keys().copied().chain(days.aged_keys()).collect(), writes }
    }

    /// The night changed just the keys that crews wrote, each to a value that one of them left.
    fn compare_changes(&self, rows: Rows) -> Result<()> {
        for (&key, sides) in &self.writes {
            let value = next_row(rows, key)?.into_value()?;
            ensure!(sides.contains(&value.as_deref()), "no crew wrote the value of {}", key.escape_ascii());
        }
        no_more(rows)
    }

    fn compare_conflicts(&self, rows: Rows) -> Result<()> {
        for (&key, sides) in self.writes.iter().filter(|(_, sides)| sides.len() > 1) {
            let found: BTreeSet<_> =
                next_row(rows, key)?.sides.into_iter().map(Row::into_value).try_collect()?;
            let is_right = found.iter().map(Option::as_deref).eq(sides.iter().copied());
            ensure!(is_right, "the conflict of {} has the wrong sides", key.escape_ascii());
        }
        no_more(rows)
    }

    /// The keys at which a range of the base starts and ends. The tree's own ends are open.
    fn bounds(&self, range: &Range<u64>) -> [Option<Vec<u8>>; 2] {
        let workload = &self.days.workload;
        [range.start, range.end]
            .map(|index| (0 < index && index < workload.keys).then(|| workload.key(index)))
    }

    fn compare_records(&self, range: &Range<u64>, rows: Rows) -> Result<()> {
        let [from, to] = self.bounds(range);
        let from = from.as_deref().map_or(Bound::Unbounded, Bound::Included);
        let edited =
            self.edited.range::<[u8], _>((from, to.as_deref().map_or(Bound::Unbounded, Bound::Excluded)));
        let base = self.days.workload.records(range.clone());
        let allowed =
            base.merge_join_by(edited, |record, key| record.0[..].cmp(key)).map(|either| match either {
                EitherOrBoth::Left((key, value)) => (key, vec![Some(value)]),
                EitherOrBoth::Right(&key) | EitherOrBoth::Both(_, &key) => match self.writes.get(key) {
                    Some(sides) => {
                        (key.to_vec(), sides.iter().map(|side| side.map(<[u8]>::to_vec)).collect())
                    }
                    None => (key.to_vec(), vec![self.days.evening_value(key)]),
                },
            });
        rows.map(|row| row?.into_entry()).process_results(|held| {
            held.merge_join_by(allowed, |one, other| one.0.cmp(&other.0)).try_for_each(|pair| {
                let (key, value, allowed) = match pair {
                    EitherOrBoth::Both((key, value), (_, allowed)) => (key, Some(value), allowed),
                    EitherOrBoth::Left((key, value)) => (key, Some(value), vec![None]),
                    EitherOrBoth::Right((key, allowed)) => (key, None, allowed),
                };
                ensure!(allowed.contains(&value), "{} is wrong or missing", key.escape_ascii());
                Ok(())
            })
        })?
    }
}

fn next_row(rows: Rows, key: &[u8]) -> Result<Row> {
    let mut row = rows.next().with_context(|| format!("{} is missing", key.escape_ascii()))??;
    let found = row.take_key()?;
    ensure!(found == key, "{} comes in place of {}", found.escape_ascii(), key.escape_ascii());
    Ok(row)
}

fn no_more(rows: Rows) -> Result<()> {
    match rows.next() {
        Some(row) => bail!("{} should not be listed", row?.take_key()?.escape_ascii()),
        None => Ok(()),
    }
}

/// Streams the rows that a command prints through `compare`.
fn read(larch: &Larch, arguments: &[&str], compare: impl FnOnce(Rows) -> Result<()>) -> Result<()> {
    let mut child = larch.command(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let output = BufReader::with_capacity(1 << 16, child.stdout.take().context("a child has no output")?);
    let compared = compare(&mut output.split(b'\n').map(|line| Row::parse(&line?)));
    let ended = child.wait_with_output()?;
    let shown =
        || format!("`larch {}` ({}) {}", arguments.join(" "), ended.status, ended.stderr.escape_ascii());
    compared.with_context(shown)?;
    ensure!(ended.status.success(), shown());
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use serde_json::{Value, json};

    use super::*;

    fn text(bytes: Option<&[u8]>) -> Value {
        json!(bytes.map(String::from_utf8_lossy))
    }

    /// The right rows pass, and fail with one missing, one added or one altered.
    fn assert_strict(right: Vec<Value>, field: &str, wrong: Value, compare: impl Fn(Rows) -> Result<()>) {
        let passes = |rows: &[Value]| {
            compare(&mut rows.iter().map(|it| Row::parse(it.to_string().as_bytes()))).is_ok()
        };
        assert!(passes(&right));
        assert!(!passes(&right[1..]) && !passes(&right[..right.len() - 1]));
        assert!(!passes(&[&right[..], &[json!({"key": "stranger", "value": "1"})]].concat()));
        let mut altered = right;
        altered[0][field] = wrong;
        assert!(!passes(&altered));
    }

    #[test]
    fn a_missing_extra_or_altered_row_fails_each_comparison() {
        let words = "larch-night dir --crews 5 --edits 100 --keys-per-edit 4 --age 2".split(' ');
        let days = Days::draw(&Benchmark::parse_from(words).fleet);
        let expected = Expected::new(&days);

        let changes = expected
            .writes
            .iter()
            .map(|(key, sides)| json!({"key": text(Some(key)), "new": text(*sides.last().unwrap())}));
        assert_strict(changes.collect(), "new", json!("other"), |rows| expected.compare_changes(rows));

        let conflicts = expected.writes.iter().filter(|(_, sides)| sides.len() > 1).map(|(key, sides)| {
            let sides = Vec::from_iter(sides.iter().map(|&side| json!({"value": text(side)})));
            json!({"key": text(Some(key)), "sides": sides})
        });
        assert_strict(conflicts.collect(), "sides", json!([]), |rows| expected.compare_conflicts(rows));

        let all = 0..days.workload.keys;
        let base = all.clone().map(|index| days.workload.key(index));
        let keys = BTreeSet::from_iter(base.chain(expected.edited.iter().map(|key| key.to_vec())));
        let records = keys.iter().filter_map(|key| {
            let evening = days.evening_value(key);
            let value =
                expected.writes.get(&key[..]).map_or(evening.as_deref(), |sides| *sides.last().unwrap());
            value.map(|value| json!({"key": text(Some(key)), "value": text(Some(value))}))
        });
        assert_strict(records.collect(), "value", json!("other"), |rows| {
            expected.compare_records(&all, rows)
        });
    }
}
