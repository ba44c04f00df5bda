//! The writes that keys have had. Only history that is kept anyway is read.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;

use super::origins::Origins;
use super::shown::Shown;
use crate::history::{BranchHead, CommitId, Mainline, Mark, Sight, Summary, Version, Writers, held, tables};
use crate::{Result, State};

/// How many commits are searched, and how many mainlines.
const MOST_COMMITS: usize = 100_000;
const MOST_MAINLINES: usize = 64;

pub struct Past {
    writers: Writers,
    /// Versions before and after work whose commits are not here.
    steps: Vec<[Version; 2]>,
    /// The same for the saves that are not yet a commit, if they count.
    saves: Option<[Version; 2]>,
    mainline: Version,
    /// If not, the writes are just those since the file's exports.
    pub may_be_older: bool,
}

impl Past {
    pub fn of(session: &Session, head: &BranchHead, origins: &Origins) -> Result<Past> {
        let (own, mut commits) = (own_exports(origins), BTreeSet::new());
        each_commit_to_search(session, head, origins, |id, _| _ = commits.insert(id))?;
        let (writers, missing) = Writers::among_held(&Sight::new(session, &[]), commits)?;
        let saves = (own.is_none() && head.has_saves()).then_some([head.sealed, head.working]);
        let mut steps = Vec::new();
        let mainlines =
            if missing.is_empty() { Vec::new() } else { mainlines_up_to(session, head.mainline)? };
        for (new, old) in mainlines.iter().tuple_windows() {
            let covered = own.iter().flatten().map(|shown| shown.covers(session, new.ledger));
            if own.is_none() || !covered.process_results(|mut all| all.all(|is_covered| is_covered))? {
                steps.push([old.version, new.version]);
            }
        }
        Ok(Past { writers, steps, saves, mainline: head.mainline.version, may_be_older: own.is_none() })
    }

    /// The commits that wrote each of the keys, which ascend.
    pub fn writers(&self, session: &Session, keys: &[Bytes]) -> Result<Vec<Vec<CommitId>>> {
        self.writers.of(&Sight::new(session, &[]), keys)
    }

    /// The state of `key` before and after each write.
    pub fn writes<'a>(
        &'a self,
        session: &'a Session,
        key: &'a Bytes,
        writers: &'a [CommitId],
    ) -> impl Iterator<Item = Result<[State; 2]>> {
        let by_commits = writers.iter().map(move |id| {
            let keys = std::slice::from_ref(key);
            let update = held(session, *id)?.change.updates_of(session, keys)?.next().transpose()?.flatten();
            Ok(update.map(|update| [update.old, update.new]))
        });
        let by_steps = self.saves.iter().chain(&self.steps);
        let by_steps =
            by_steps.map(move |[old, new]| Ok([old.state(session, key)?, new.state(session, key)?]));
        by_commits.flatten_ok().chain(by_steps.filter_ok(|[old, new]| old != new))
    }

    /// Whether somebody deleted a key that is absent now. A crew that only took back its own addition does not count,
    /// unless that was after the file's export.
    pub fn has_deleted(&self, session: &Session, key: &Bytes, writers: &[CommitId]) -> Result<bool> {
        for version in self.steps.iter().flatten().chain([&self.mainline]) {
            if version.contents.get_unloaded(session, key)?.is_some() {
                return Ok(true);
            }
        }
        for id in writers {
            let held = held(session, *id)?;
            let update =
                held.change.updates_of(session, std::slice::from_ref(key))?.next().transpose()?.flatten();
            if update.is_some_and(|it| it.old.value().is_some() && it.new.value().is_none())
                && !(self.may_be_older
                    && matches!(Mark::of(session, held.marks, key)?, Some(Mark::PutBack(_))))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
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
    let mut visit = |commit: Result<(CommitId, Summary)>| commit.map(|(id, summary)| visit(id, summary));
    let Some(own) = own_exports(origins) else {
        let merged = head.mainline.ledger.commits(session, &[]).rev().take(MOST_COMMITS);
        return pending_commits(session, head)?.chain(merged).try_for_each(visit);
    };
    own.iter()
        .try_for_each(|shown| shown.commits_since(session, head)?.take(MOST_COMMITS).try_for_each(&mut visit))
}

/// The commits of `head` that its mainline lacks.
pub fn pending_commits<'a>(
    session: &'a Session,
    head: &BranchHead,
) -> Result<impl Iterator<Item = Result<(CommitId, Summary)>> + use<'a>> {
    Ok(head.pending(session, &[])?.into_iter().map(|id| Ok((id, held(session, id)?.commit.summary))))
}

/// `last`, and the retained mainlines that led to it, newest first.
fn mainlines_up_to(session: &Session, last: Mainline) -> Result<Vec<Mainline>> {
    let mut retained: Vec<_> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    retained.sort_by_key(|it| Reverse(it.number));
    let mut mainlines = vec![last];
    for mainline in retained.into_iter().take(MOST_MAINLINES).map(|it| it.mainline) {
        if mainline != last && last.ledger.covers(session, mainline.ledger)? {
            mainlines.push(mainline);
        }
    }
    Ok(mainlines)
}
