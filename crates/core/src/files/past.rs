//! The writes that keys have had. For a stamped file all the history that the replica keeps is searched.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::deletions::{KnownDeletions, most_deleted};
use larch_history::exports::Shown;
use larch_history::{
    BranchHead, Change, CommitId, Mainline, Mark, Sight, Slice, Summary, Update, Version, Writers, held,
};
use larch_store::Session;
use larch_tree::{Coverage, KeyRange};

use super::origins::Origins;
use crate::{Result, State, tables};

/// Reading one difference costs about as much as looking up this many neighbouring keys.
const KEYS_PER_DIFFERENCE: usize = 16;

pub struct Past {
    commits: Writers,
    /// Work that no commit here holds: steps of mainline, and the saves since the last commit if they count.
    steps: Vec<Change>,
    /// The saves that can be undone. They alone show a key that was added and deleted between two commits.
    moves: Vec<Change>,
    /// For a file with no stamps.
    deletions: KnownDeletions,
    /// For such a file: where keys may have been deleted that nothing here shows.
    unseen: Coverage,
    mainline: Version,
    /// If not, the writes are just those since the file's exports.
    pub may_be_older: bool,
}

/// Something that wrote a key.
#[derive(Clone, Copy, PartialEq)]
pub enum Writer {
    Commit(CommitId),
    Step(usize),
    Move,
    /// A commit that is listed as deleting it.
    Listed,
    /// A commit that is not here, and may have deleted it.
    Unseen,
}

impl Past {
    pub fn of(session: &Session, (branch, head): (&str, &BranchHead), origins: &Origins) -> Result<Past> {
        let (own, has_stamps, mut commits) = (own_exports(origins), !origins.is_empty(), BTreeSet::new());
        let mut deletions = KnownDeletions::default();
        if has_stamps {
            each_commit_to_search(session, head, origins, |id, _| _ = commits.insert(id))?;
        } else {
            deletions = KnownDeletions::of(session, head.mainline.ledger)?;
            commits.extend(deletions.unlisted.keys());
            for id in head.pending(session, &[])? {
                commits.extend((most_deleted(id, &held(session, id)?.commit.summary) > 0).then_some(id));
            }
        }
        let (commits, missing) = Writers::among_held(&Sight::new(session, &[]), commits)?;
        let saves = Change { before: head.sealed, after: head.working };
        let mut steps = Vec::from_iter((own.is_none() && head.has_saves()).then_some(saves));
        // A device's ledger does not list other members' commits. Only a first commit is sure to have deleted nothing.
        let slice = Slice::under(session, head.mainline.ledger)?.filter(|it| it.of.next_height > 2);
        let untold = slice.as_ref().map(|it| it.coverage.intersection(&deletions.untold)).unwrap_or_default();
        let has_unlisted = if has_stamps { slice.is_some() } else { !untold.is_empty() };
        let mainlines = if missing.is_empty() && !has_unlisted {
            Vec::new()
        } else {
            mainlines_up_to(session, head.mainline)?
        };
        for (new, old) in mainlines.iter().tuple_windows() {
            let covered = own.iter().flatten().map(|shown| shown.covers(session, new.ledger));
            if own.is_some() && covered.process_results(|mut all| all.all(|is_covered| is_covered))? {
                break;
            }
            steps.push(Change { before: old.version, after: new.version });
        }
        let missing = BTreeSet::from_iter(missing);
        let spans = missing.iter().filter_map(|id| deletions.unlisted.get(id)).flat_map(Coverage::ranges);
        let spans = Coverage::from_iter(spans);
        let is_exact = spans.is_empty() || shows_deletions(session, &mainlines, missing, &deletions)?;
        Ok(Past {
            unseen: if is_exact { untold } else { spans },
            deletions,
            commits,
            steps,
            moves: if has_stamps { Vec::new() } else { crate::replica::undo::changes(session, branch)? },
            mainline: head.mainline.version,
            may_be_older: own.is_none(),
        })
    }

    /// What wrote each of the keys, which ascend.
    pub fn writers(&self, session: &Session, keys: &[Bytes]) -> Result<Vec<Vec<Writer>>> {
        let commits = self.commits.of(&Sight::new(session, &[]), keys)?.into_iter();
        let mut writers = commits.map(|ids| ids.into_iter().map(Writer::Commit).collect_vec()).collect_vec();
        let steps = self.steps.iter().enumerate().map(|(at, step)| (step, Writer::Step(at)));
        for (change, writer) in steps.chain(self.moves.iter().map(|it| (it, Writer::Move))) {
            touched(session, change, keys)?.into_iter().for_each(|at| writers[at].push(writer));
        }
        self.deletions.among(session, keys)?.into_iter().for_each(|at| writers[at].push(Writer::Listed));
        keys.iter()
            .positions(|key| self.unseen.contains(key))
            .for_each(|at| writers[at].push(Writer::Unseen));
        Ok(writers)
    }

    /// The state of `key` before and after each write.
    pub fn writes<'a>(
        &'a self,
        session: &'a Session,
        key: &'a Bytes,
        writers: &'a [Writer],
    ) -> impl Iterator<Item = Result<[State; 2]>> {
        let write = move |writer: &Writer| match *writer {
            Writer::Commit(id) => update_of(session, held(session, id)?.change, key),
            Writer::Step(at) => update_of(session, self.steps[at], key),
            Writer::Move | Writer::Listed | Writer::Unseen => Ok(None),
        };
        writers.iter().map(write).flatten_ok().map_ok(|update| [update.old, update.new])
    }

    /// Whether somebody deleted a key that is absent now. A commit that only took back its crew's own addition does not
    /// count, as it may be an undo, unless it is among mainline's deletions or later than the file's export.
    pub fn has_deleted(&self, session: &Session, key: &Bytes, writers: &[Writer]) -> Result<bool> {
        for writer in writers.iter().filter(|it| **it != Writer::Unseen) {
            let Writer::Commit(id) = *writer else { return Ok(true) };
            let held = held(session, id)?;
            let update = update_of(session, held.change, key)?;
            if update.is_some_and(|it| it.old.value().is_some() && it.new.value().is_none())
                && !(self.may_be_older
                    && !self.deletions.unlisted.contains_key(&id)
                    && matches!(Mark::of(session, held.marks, key)?, Some(Mark::PutBack(_))))
            {
                return Ok(true);
            }
        }
        Ok(self.mainline.contents.get_unloaded(session, key)?.is_some())
    }
}

fn update_of(session: &Session, change: Change, key: &Bytes) -> Result<Option<Update>> {
    Ok(change.updates_of(session, std::slice::from_ref(key))?.next().transpose()?.flatten())
}

/// The indexes of the keys that `change` writes. The work follows the smaller of the two.
fn touched(session: &Session, change: &Change, keys: &[Bytes]) -> Result<Vec<usize>> {
    let few = keys.len() / KEYS_PER_DIFFERENCE;
    if let [first, .., last] = keys {
        let range = KeyRange { start: Bound::Included(first.clone()), end: Bound::Included(last.clone()) };
        let written = change.before.diff(session, change.after, range).map_ok(|update| update.key);
        let written: Vec<_> = written.take(few).try_collect()?;
        if written.len() < few {
            return Ok(written.iter().filter_map(|key| keys.binary_search(key).ok()).collect());
        }
    }
    Ok(change.touches(session, keys)?.into_iter().positions(|is_touched| is_touched).collect())
}

/// Whether every key that the `missing` commits deleted is in one of `mainlines`, which come newest first.
///
/// A key escapes that only if one step both adds and deletes it. So it is enough that a step shows all of its commits'
/// deletions, or all of their additions.
fn shows_deletions(
    session: &Session,
    mainlines: &[Mainline],
    mut missing: BTreeSet<CommitId>,
    deletions: &KnownDeletions,
) -> Result<bool> {
    let mut steps = Vec::new();
    for (at, (new, old)) in mainlines.iter().tuple_windows().enumerate() {
        let (mut added, mut deleted, mut is_needed) = (0u64, 0, false);
        for commit in new.ledger.gained_since(session, old.ledger) {
            let (id, summary) = commit?;
            added = added.saturating_add(summary.tally.map_or(summary.edits, |tally| tally.added));
            deleted = most_deleted(id, &summary).saturating_add(deleted);
            is_needed |= missing.remove(&id);
        }
        steps.extend(is_needed.then_some((at, added as usize, deleted as usize)));
    }
    if !missing.is_empty() {
        return Ok(false);
    }
    for (at, added, deleted) in steps {
        let [new, old] = [at, at + 1].map(|at| mainlines[at].version.contents);
        // An edit that outlives an earlier deletion brings its key back, and is no addition.
        let is_first = |key: Bytes| -> Result<bool> {
            let earlier =
                mainlines[at + 2..].iter().map(|it| it.version.contents.get_unloaded(session, &key));
            Ok(earlier.process_results(|mut all| all.all(|it| it.is_none()))?
                && deletions.among(session, &[key])?.is_empty())
        };
        let (mut differences, mut gone, mut come) = (old.diff(session, new, KeyRange::ALL), 0, 0);
        while gone < deleted && come < added {
            let Some(difference) = differences.next().transpose()? else { return Ok(false) };
            gone += usize::from(difference.new.is_none());
            come += usize::from(difference.old.is_none() && is_first(difference.key)?);
        }
    }
    Ok(true)
}

/// What the file's exports showed, if it has any and this replica made them all.
fn own_exports(origins: &Origins) -> Option<Vec<&Shown>> {
    let own = origins.values().map(|it| it.shown.as_ref().filter(|_| it.is_own));
    own.collect::<Option<Vec<_>>>().filter(|own| !own.is_empty())
}

/// Visits the commits of `head` that may be later than the file's exports.
pub fn each_commit_to_search(
    session: &Session,
    head: &BranchHead,
    origins: &Origins,
    mut visit: impl FnMut(CommitId, Summary),
) -> Result<()> {
    let before_all = Shown::of(Default::default(), KeyRange::ALL);
    for shown in own_exports(origins).unwrap_or(vec![&before_all]) {
        for commit in shown.commits_since(session, head)? {
            let (id, summary) = commit?;
            visit(id, summary);
        }
    }
    Ok(())
}

/// `last`, and the retained mainlines that led to it, newest first.
fn mainlines_up_to(session: &Session, mut last: Mainline) -> Result<Vec<Mainline>> {
    let mut retained: Vec<_> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    retained.sort_by_key(|it| Reverse(it.number));
    let mut mainlines = vec![last];
    for mainline in retained.into_iter().map(|it| it.mainline) {
        if mainline != last && last.ledger.covers(session, mainline.ledger)? {
            mainlines.push(mainline);
            last = mainline;
        }
    }
    Ok(mainlines)
}

#[cfg(test)]
mod tests {
    use larch_records::work;

    use crate::Replica;
    use crate::files::{ReadOptions, read};

    #[test]
    fn an_import_lists_no_more_commits_as_the_fleet_ages() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
        let main = depot.branch("main").unwrap();
        let import = |key: String| {
            let row = serde_json::json!({"key": key, "value": "new"}).to_string();
            let file = read(row.as_bytes(), &ReadOptions::default(), dir.path()).unwrap();
            main.import_file(file, false, || Ok(()))
        };
        let listed = [0..5, 5..60].map(|days| {
            for key in days.clone().map(|day| format!("gone/{day}")) {
                main.put(key.clone(), "old").unwrap();
                main.commit("").unwrap();
                main.delete(key).unwrap();
                main.commit("").unwrap();
            }
            depot.integrate().unwrap();
            assert!(import("gone/0".into()).is_err());
            work::with_commits_listed(|| drop(import(format!("new/{}", days.end)).unwrap()))
        });
        assert_eq!(listed[0], listed[1]);
    }
}
