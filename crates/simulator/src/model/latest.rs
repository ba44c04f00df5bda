//! The rule of latest writes: a key holds the values of the writes that no other write to it has seen.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larchdb::{Bytes, CommitId};

use super::{ABSENT, Commits, Contents, History, Seen, Values, show, values};
use crate::Check;
use crate::violation::Checked;

/// The writes to one key, each as its values before and after.
#[derive(Default)]
struct Writes<'a> {
    all: Vec<&'a [Values; 2]>,
    latest: Vec<&'a [Values; 2]>,
}

impl History {
    pub(super) fn check_latest_writes(&self, commits: &Commits, contents: &Contents) -> Checked {
        // A commit that is written off takes with it the knowledge of what it saw, which leaves extra sides.
        let is_exact = commits.iter().all(|id| self.commits[id].outranks.is_disjoint(&self.written_off));
        let (by_key, unwritten) = (self.writes(commits.iter()), Writes::default());
        for key in by_key.keys().copied().merge(contents.keys()).dedup() {
            let writes = by_key.get(key).unwrap_or(&unwritten);
            let (found, expected) = (values(contents.get(key).unwrap_or(ABSENT)), writes.expected());
            let is_written = |value| writes.all.iter().any(|[_, new]| new.contains(value));
            let is_right = found == expected
                || (!is_exact && found.is_superset(&expected) && found.iter().all(is_written))
                || ((expected.len() > 1 || !is_exact) && writes.merge_by_field_into(&found));
            Check::LatestWrites.require(is_right, || {
                format!("{key:?} is {} and not {} after {commits:?}", show(&found), show(&expected))
            })?;
        }
        Ok(())
    }

    /// A branch's view is provisional if mainline has moved under its pending commits. Even then it
    /// shows the latest of their writes, and mainline's for every other key.
    pub fn check_view(&self, seen: &Seen) -> Checked {
        self.check_closed(&seen.commits)?;
        let Some(mainline) = self.mainlines.get(&seen.origin.mainline) else { return Ok(()) };
        let pending = seen.commits.difference(mainline).collect_vec();
        if pending.iter().all(|id| self.commits[id].base == seen.origin.mainline) {
            return self.check_latest_writes(&seen.commits, &seen.contents);
        }
        let mut by_key = self.writes(mainline.iter());
        by_key.extend(self.writes(pending.into_iter()));
        for (key, writes) in by_key {
            let (found, expected) = (values(seen.contents.get(key).unwrap_or(ABSENT)), writes.expected());
            Check::LatestWrites
                .require(found.is_superset(&expected) || writes.merge_by_field_into(&found), || {
                    format!("{key:?} is {} on a branch, which hides {}", show(&found), show(&expected))
                })?;
        }
        Ok(())
    }

    fn writes<'a>(&self, commits: impl Iterator<Item = &'a CommitId>) -> BTreeMap<&Bytes, Writes<'_>> {
        let mut writers: BTreeMap<&Bytes, Vec<&CommitId>> = BTreeMap::new();
        for id in commits {
            self.commits[id].writes.keys().for_each(|key| writers.entry(key).or_default().push(id));
        }
        let by_key = writers.into_iter().map(|(key, writers)| {
            let write = |id: &&CommitId| &self.commits[*id].writes[key];
            let is_latest =
                |id: &&&CommitId| writers.iter().all(|it| !self.commits[*it].outranks.contains(id));
            let latest = writers.iter().filter(is_latest).map(write).collect();
            (key, Writes { all: writers.iter().map(write).collect(), latest })
        });
        by_key.collect()
    }
}

impl Writes<'_> {
    fn expected(&self) -> Values {
        let values: Values = self.latest.iter().flat_map(|[_, new]| new.iter().cloned()).collect();
        if values.is_empty() { Values::from([None]) } else { values }
    }

    /// Whether `found` is one object with every field that a latest write changed, and no field that nobody wrote.
    fn merge_by_field_into(&self, found: &Values) -> bool {
        let Some(found) = fields(found) else { return false };
        let written: BTreeSet<_> = self.all.iter().filter_map(|[_, new]| fields(new)).flatten().collect();
        let is_kept = |[old, new]: &&[Values; 2]| {
            fields(new).is_some_and(|new| (&new - &fields(old).unwrap_or_default()).is_subset(&found))
        };
        found.is_subset(&written) && self.latest.iter().all(is_kept)
    }
}

/// The members of a lone, flat JSON object, each as `"name":value`.
fn fields(values: &Values) -> Option<BTreeSet<&[u8]>> {
    let text = values.iter().exactly_one().ok()?.as_ref()?;
    Some(text.strip_prefix(b"{")?.strip_suffix(b"}")?.split(|&byte| byte == b',').collect())
}
