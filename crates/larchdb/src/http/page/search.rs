//! Which conflicts a page lists.

use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;

use super::link;
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::{ConflictFilter, ConflictSummary, KeyRange, Snapshot, parse_time};

pub const PER_PAGE: usize = 25;
const MOST_SPELLINGS: usize = 16;
/// A list that needs no more reading than this is counted unasked.
const MOST_COUNTED_UNASKED: u64 = 10_000;
const NAMES: [&str; 5] = ["prefix", "author", "field", "since", "until"];

/// The filter as a form has it, where an empty field sets no test.
#[derive(Clone, Default)]
pub struct Search([Bytes; NAMES.len()]);

/// One page of what passes a filter.
pub struct Found {
    pub summary: ConflictSummary,
    /// If not, the summary has only the total.
    pub is_counted: bool,
    pub keys: Vec<Bytes>,
    /// How many come before it.
    pub skipped: usize,
    /// The first keys of the pages before and after.
    pub neighbours: [Option<Bytes>; 2],
}

impl Search {
    pub fn of(call: &Call) -> Search {
        Search(NAMES.map(|name| {
            let value = call.query.bytes(name).cloned().unwrap_or_default();
            if name == "prefix" { value } else { value.slice_ref(value.trim_ascii()) }
        }))
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Bytes::is_empty)
    }

    pub fn text(&self, name: &str) -> String {
        let given = NAMES.iter().zip(&self.0).filter(|it| *it.0 == name);
        given.map(|(_, value)| String::from_utf8_lossy(value)).collect()
    }

    pub fn with(&self, changes: &[(&str, &str)]) -> Search {
        let changed = |name| changes.iter().find(|it| it.0 == name).map(|it| it.1.to_owned().into());
        Search(std::array::from_fn(|index| changed(NAMES[index]).unwrap_or_else(|| self.0[index].clone())))
    }

    /// The address of its page that starts at `from`.
    pub fn link(&self, from: Option<&Bytes>) -> String {
        self.link_with("conflicts", from.map(|key| ("from", key)))
    }

    /// The address of its first page, with the counts however long they take.
    pub fn link_to_counts(&self) -> String {
        self.link_with("conflicts", Some(("count", &"true".into())))
    }

    /// The address of one conflict, which leads back to this list.
    pub fn link_to(&self, key: &Bytes) -> String {
        self.link_with("conflict", Some(("key", key)))
    }

    fn link_with(&self, page: &str, more: Option<(&'static str, &Bytes)>) -> String {
        let given = NAMES.into_iter().zip(&self.0).chain(more);
        link(page, &given.map(|(name, value)| (name, &value[..])).collect_vec())
    }

    pub fn filter(&self) -> Outcome<ConflictFilter> {
        let given = |name| Some(self.text(name)).filter(|text| !text.is_empty());
        let [since, until] =
            ["since", "until"].map(|name| given(name).as_deref().map(parse_time).transpose());
        let (range, author, field) = (KeyRange::prefix(&self.0[0]), given("author"), given("field"));
        Ok(ConflictFilter { range, author, field, since: since?, until: until? })
    }

    /// If no conflict's key starts with the prefix, one that differs in case or by stray spaces stands in for it.
    pub fn respelt(self, version: &Snapshot) -> Outcome<Search> {
        let is_used =
            |prefix: &[u8]| version.conflict_ranks(&KeyRange::prefix(prefix)).map(|it| !it.is_empty());
        if is_used(&self.0[0])? {
            return Ok(self);
        }
        let mut spellings = vec![String::new()];
        for letter in self.text("prefix").trim().chars().take(crate::MAX_KEY) {
            let cases =
                [letter.to_string(), letter.to_lowercase().collect(), letter.to_uppercase().collect()];
            let longer =
                spellings.iter().cartesian_product(cases.iter().unique()).map(|(a, b)| format!("{a}{b}"));
            let used =
                longer.map(|it| is_used(it.as_bytes()).map(|is_used| is_used.then_some(it))).flatten_ok();
            spellings = used.take(MOST_SPELLINGS).try_collect()?;
        }
        Ok(spellings.first().map_or_else(|| self.clone(), |prefix| self.with(&[("prefix", prefix)])))
    }

    /// The page that starts at `from`. If nothing is left from there on, it is the last page.
    pub fn run(&self, call: &Call, version: &Snapshot, from: Option<&Bytes>) -> Outcome<Found> {
        let (filter, mut ranks) = (self.filter()?, Vec::new());
        let (in_range, mut index) = (version.conflict_ranks(&filter.range)?, call.shared.conflicts.lock());
        let is_counted = call.query.flag("count")
            || !filter.is_only_a_range()
            || index.unread(version, &in_range)? <= MOST_COUNTED_UNASKED;
        let summary = if is_counted {
            index.search(version, &filter, |rank| ranks.push(rank))?
        } else {
            ranks.extend(in_range);
            ConflictSummary { conflicts: ranks.len() as u64, ..ConflictSummary::default() }
        };
        drop(index);
        let start = from.map_or(Bound::Unbounded, |key| Bound::Included(key.clone()));
        let first = version.conflict_ranks(&KeyRange { start, end: Bound::Unbounded })?.start;
        let skipped = match ranks.partition_point(|rank| *rank < first) {
            all if all == ranks.len() => all.saturating_sub(PER_PAGE),
            skipped => skipped,
        };
        let keys_at = |ranks: &[u64]| -> Outcome<Vec<Bytes>> {
            let entries = version.version().conflicts.select_entries(version.nodes(), ranks);
            Ok(entries.map_err(crate::Error::from)?.into_iter().map(|(key, _)| key).collect())
        };
        let mut keys = keys_at(&ranks[skipped..ranks.len().min(skipped + PER_PAGE + 1)])?;
        let next = if keys.len() > PER_PAGE { keys.pop() } else { None };
        let previous = keys_at(&ranks[skipped.saturating_sub(PER_PAGE)..][..skipped.min(1)])?.pop();
        Ok(Found { summary, is_counted, keys, skipped, neighbours: [previous, next] })
    }
}
