//! The writes that keys have had. Only history that is kept anyway is read.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;

use super::origins::Origins;
use crate::history::{BranchHead, CommitId, Mainline, Sight, Version, Writers, held, tables};
use crate::{Result, State};

/// How many commits are searched, and how many mainlines.
const MOST_COMMITS: usize = 100_000;
const MOST_MAINLINES: usize = 64;

pub struct Past {
    writers: Writers,
    /// Versions before and after work whose commits are not here.
    steps: Vec<[Version; 2]>,
    /// If not, the writes are just those since the file's exports.
    pub may_be_older: bool,
}

impl Past {
    pub fn of(session: &Session, head: &BranchHead, origins: &Origins) -> Result<Past> {
        let own: Option<Vec<_>> =
            origins.values().map(|it| it.shown.as_ref().filter(|_| it.is_own)).collect();
        let mut commits = BTreeSet::new();
        for shown in own.iter().flatten() {
            shown
                .commits_since(session, head)?
                .take(MOST_COMMITS)
                .process_results(|ids| commits.extend(ids))?;
        }
        if own.is_none() {
            let merged = head.mainline.ledger.commits(session, &[]).rev().take(MOST_COMMITS);
            merged.process_results(|merged| commits.extend(merged.map(|(id, _)| id)))?;
            commits.extend(head.pending(session, &[])?);
        }
        let (writers, missing) = Writers::among_held(&Sight::new(session, &[]), commits)?;
        let mut steps =
            Vec::from_iter((own.is_none() && head.has_saves()).then_some([head.sealed, head.working]));
        let mainlines =
            if missing.is_empty() { Vec::new() } else { mainlines_up_to(session, head.mainline)? };
        for (new, old) in mainlines.iter().tuple_windows() {
            let covered = own.iter().flatten().map(|shown| shown.covers(session, new.ledger));
            if own.is_none() || !covered.process_results(|mut all| all.all(|is_covered| is_covered))? {
                steps.push([old.version, new.version]);
            }
        }
        Ok(Past { writers, steps, may_be_older: own.is_none() })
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
        let by_steps =
            self.steps.iter().map(move |[old, new]| Ok([old.state(session, key)?, new.state(session, key)?]));
        by_commits.flatten_ok().chain(by_steps.filter_ok(|[old, new]| old != new))
    }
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
