//! What this replica knows against a file that has no stamps.
//!
//! Such a file may be an export that has lost its stamps, or never had any. That cannot be proved, so these exports
//! are never merged against. They only give cause to refuse.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{ExportId, Format, Row};
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use super::receipts::Receipts;
use super::shown::Shown;
use crate::history::{BranchHead, Change};
use crate::tables::BASELINES;
use crate::{Result, State};

/// An export that the file may be.
pub struct Lookalike {
    /// The [`apart`] form of its id, and the receipts of the files that looked like it.
    pub id: ExportId,
    pub receipts: Receipts,
    pub shown: Shown,
    /// Those of the files that had its stamps.
    stamped_receipts: Receipts,
    /// What plain rows have left since in the range that the file replaces, if it has a key of theirs and none of the
    /// export's.
    own_rows: Option<LastRun>,
}

impl Lookalike {
    /// Whether other work has written the key since the export. A program's last run is not other work.
    pub fn is_overtaken(&self, session: &Session, key: &[u8], current: Option<&Bytes>) -> Result<bool> {
        let has_it = |it: &Shown| it.get(session, key).map(|value| value.as_ref() == current);
        let is_in = |receipts: &Receipts| receipts.get(session, key).map(|it| !it.is_empty());
        if !self.shown.covers_key(key) {
            return Ok(false);
        }
        match &self.own_rows {
            Some(run) if run.left.covers_key(key) && has_it(&run.left)? => {
                run.was_changed_back(session, key, current)
            }
            _ => Ok(!has_it(&self.shown)? || is_in(&self.receipts)? || is_in(&self.stamped_receipts)?),
        }
    }
}

/// What plain rows last left in a range, and the changes that have departed from that since.
#[derive(Clone)]
struct LastRun {
    left: Shown,
    departures: Vec<Change>,
}

impl LastRun {
    /// For a key that is as the run left it: whether it has been otherwise, and so holds somebody's correction.
    fn was_changed_back(&self, session: &Session, key: &[u8], current: Option<&Bytes>) -> Result<bool> {
        for change in &self.departures {
            let new = change.after.state(session, key)?;
            if new != State::Settled(current.cloned()) && new != change.before.state(session, key)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The id under which files that only look like an export keep their receipts. The export itself must not take them
/// for its own edits.
pub fn apart(id: ExportId) -> ExportId {
    ExportId { fleet: id.fleet.map(|byte| !byte), ..id }
}

/// An export that is compared with the file's rows.
struct Candidate {
    id: ExportId,
    shown: Shown,
    /// How many keys it had, if its rows had no stamps.
    unstamped_keys: Option<u64>,
    /// The file's rows whose keys it had.
    shared: u64,
    /// Those of them that it had just so, and that change nothing.
    idle: u64,
}

/// Finds the exports that a file with no stamps may be.
pub struct Search {
    candidates: Vec<Candidate>,
    /// The file is of JSON Lines rows, which are plain writes unless they are like an export.
    is_list: bool,
    replaces: bool,
    rows: u64,
    /// What plain rows last left in the range that is replaced.
    last_run: Option<Shown>,
    /// Whether the file has a key of those. If not, it may be a second clerk's copy of an empty export.
    shares_a_key: bool,
}

impl Search {
    pub fn new(
        session: &Session,
        branch: &str,
        is_list: bool,
        replaced: Option<&KeyRange>,
        rows: u64,
    ) -> Result<Search> {
        let replaces = replaced.is_some();
        let candidate =
            |id, shown, unstamped_keys| Candidate { id, shown, unstamped_keys, shared: 0, idle: 0 };
        let mut candidates = Vec::new();
        if replaces || !is_list {
            candidates.extend(Shown::all(session)?.into_iter().map(|(id, shown)| candidate(id, shown, None)));
        }
        for record in BASELINES.all(session) {
            let (hash, baseline) = record?;
            let format = if baseline.is_dump { Format::JsonLines } else { Format::Csv };
            let [a, b, c, d, e, f, g, h, ..] = hash.0;
            let id = ExportId { format, fleet: [a, b], view: [c, d, e, f], turn: [g, h] };
            candidates.extend(baseline.shown().map(|shown| candidate(id, shown, Some(baseline.keys))));
        }
        candidates.retain(|it| it.shown.is_for(branch) && (it.id.format == Format::JsonLines) == is_list);
        let last_run = replaced.filter(|_| is_list).map(|range| Shown::left_by_rows(session, branch, range));
        Ok(Search {
            candidates,
            is_list,
            replaces,
            rows,
            last_run: last_run.transpose()?.flatten(),
            shares_a_key: false,
        })
    }

    pub fn needs_rows(&self) -> bool {
        self.is_list && !self.candidates.is_empty()
    }

    pub fn add(&mut self, session: &Session, contents: Tree, Row { edit, .. }: &Row) -> Result<()> {
        let is_idle = edit.value.is_some() && contents.get(session, &edit.key)? == edit.value;
        if let Some(left) = self.last_run.as_ref().filter(|it| !self.shares_a_key && it.covers_key(&edit.key))
        {
            self.shares_a_key = left.get(session, &edit.key)?.is_some();
        }
        let (rows, replaces) = (self.rows, self.replaces);
        for it in self.candidates.iter_mut().filter(|it| it.shown.covers_key(&edit.key)) {
            let is_open = match it.unstamped_keys {
                Some(keys) if !replaces => !it.is_like(rows, replaces) && (is_idle || 2 * rows >= keys),
                _ => it.shared == 0,
            };
            if is_open && let Some(value) = it.shown.get(session, &edit.key)? {
                it.shared += 1;
                it.idle += u64::from(is_idle && Some(value) == edit.value);
            }
        }
        Ok(())
    }

    pub fn finish(self, session: &Session, branch: &str, head: &BranchHead) -> Result<Vec<Lookalike>> {
        let Search { mut candidates, is_list, replaces, rows, last_run, shares_a_key } = self;
        candidates.retain(|it| !is_list || it.is_like(rows, replaces));
        let last_run = match last_run.filter(|_| shares_a_key && !candidates.is_empty()) {
            Some(left) => left.departures(session, head)?.map(|departures| LastRun { left, departures }),
            None => None,
        };
        let lookalike = |Candidate { id, shown, shared, .. }| {
            let own_rows = last_run.clone().filter(|run| shared == 0 && run.left.is_later_than(&shown));
            let (stamped_receipts, id) = (Receipts::find(session, id, branch)?, apart(id));
            Ok(Lookalike {
                id,
                receipts: Receipts::find(session, id, branch)?,
                shown,
                stamped_receipts,
                own_rows,
            })
        };
        candidates.into_iter().map(lookalike).try_collect()
    }
}

impl Candidate {
    /// A stamped export leaves no stamp only if none of its rows is left. One from before stamps is known by a file that
    /// speaks for half of its keys, or that mostly repeats it.
    fn is_like(&self, rows: u64, replaces: bool) -> bool {
        match self.unstamped_keys {
            None => self.shared == 0,
            Some(keys) => replaces || 2 * self.shared >= keys.max(1) || 2 * self.idle > rows,
        }
    }
}
