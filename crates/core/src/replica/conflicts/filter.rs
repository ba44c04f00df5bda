//! Choosing conflicts by range, author, field and date.

use std::ops::Bound;

use larch_history::is_on_a_depot;
use larch_tree::KeyRange;

use super::StoredConflict;
use crate::{Error, Result, Snapshot};

/// Which conflicts to list, count or resolve. A conflict must pass every test that is set.
///
/// ```
/// use larchdb::{Choice, ConflictFilter};
///
/// # let dir = tempfile::tempdir()?;
/// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
/// # let main = replica.branch("main")?;
/// replica.create_branch("survey", "main")?.put("parcel/1", r#"{"owner":"Ines"}"#)?;
/// main.put("parcel/1", r#"{"owner":"Omar"}"#)?;
/// let owners = ConflictFilter { field: Some("owner".into()), ..ConflictFilter::default() };
/// assert_eq!(main.merge("survey")?.conflict_summary(&owners)?.conflicts, 1);
/// assert_eq!(main.resolve_matching(&owners, &Choice::Provisional)?.0, 1);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct ConflictFilter {
    /// Its key is in this range.
    pub range: KeyRange,
    /// This member wrote one of its sides.
    pub author: Option<String>,
    /// Its sides differ in this field, or in one inside it. A feature's properties need no `properties.` in front.
    pub field: Option<String>,
    /// Its [time](StoredConflict::time) is this or later, in Unix seconds.
    pub since: Option<u64>,
    /// Its time is before this.
    pub until: Option<u64>,
}

/// Every conflict.
impl Default for ConflictFilter {
    fn default() -> ConflictFilter {
        KeyRange::ALL.into()
    }
}

impl From<KeyRange> for ConflictFilter {
    fn from(range: KeyRange) -> ConflictFilter {
        ConflictFilter { range, author: None, field: None, since: None, until: None }
    }
}

impl ConflictFilter {
    /// Whether it tests nothing but the key.
    pub fn is_only_a_range(&self) -> bool {
        self.author.is_none() && self.field.is_none() && !self.has_dates()
    }

    /// The version to search, and the filter, that give the page after the one that ended at `last`. On a device, a
    /// search of every key goes on through all that it holds.
    pub fn page_after(mut self, version: &Snapshot, last: &[u8]) -> (Snapshot, ConflictFilter) {
        let version = if self.range == KeyRange::ALL { version.skipping_gaps() } else { version.clone() };
        if !matches!(&self.range.start, Bound::Included(first) | Bound::Excluded(first) if first[..] > *last)
        {
            self.range.start = Bound::Excluded(last.to_vec().into());
        }
        (version, self)
    }

    fn has_dates(&self) -> bool {
        self.since.is_some() || self.until.is_some()
    }

    /// A device would find too few, since it does not know when other members saved.
    pub(super) fn check_dates(&self, version: &Snapshot) -> Result<()> {
        if self.has_dates() && version.coverage().is_some() && !is_on_a_depot(&version.session)? {
            let why =
                "a device does not know when other members saved, so it cannot choose conflicts by date";
            return Err(Error::Invalid(format!("{why}; use a depot or a full van")));
        }
        Ok(())
    }

    pub(super) fn passes_time(&self, time: Option<u64>) -> bool {
        let is_within =
            |time| self.since.is_none_or(|it| it <= time) && self.until.is_none_or(|it| time < it);
        !self.has_dates() || time.is_some_and(is_within)
    }

    /// The cheaper tests come first.
    fn passes(&self, conflict: &StoredConflict) -> Result<bool> {
        Ok(self.author.as_ref().is_none_or(|name| conflict.authors().any(|side| side.contains(name)))
            && (!self.has_dates() || self.passes_time(conflict.time()?))
            && match &self.field {
                Some(field) => conflict.fields()?.iter().any(|path| is_in_field(path, field)),
                None => true,
            })
    }
}

pub(super) fn is_in_field(path: &str, field: &str) -> bool {
    let is_in = |path: &str| path.strip_prefix(field).is_some_and(|it| it.is_empty() || it.starts_with('.'));
    is_in(path) || path.strip_prefix("properties.").is_some_and(is_in)
}

impl Snapshot {
    /// The open conflicts that pass `filter`, ascending.
    pub fn find_conflicts<'a>(
        &'a self,
        filter: &ConflictFilter,
    ) -> impl Iterator<Item = Result<StoredConflict<'a>>> + Send + use<'a> {
        self.sift_conflicts(filter).filter_map(Result::transpose)
    }

    /// The same, with `None` for each conflict that does not pass.
    #[doc(hidden)]
    pub fn sift_conflicts<'a>(
        &'a self,
        filter: &ConflictFilter,
    ) -> impl Iterator<Item = Result<Option<StoredConflict<'a>>>> + Send + use<'a> {
        let (refusal, filter) = (filter.check_dates(self).err(), filter.clone());
        let all =
            refusal.is_none().then(|| self.stored_conflicts(filter.range.clone())).into_iter().flatten();
        let passing = move |found: Result<_>| found.and_then(|it| Ok(filter.passes(&it)?.then_some(it)));
        refusal.map(Err).into_iter().chain(all.map(passing))
    }
}
