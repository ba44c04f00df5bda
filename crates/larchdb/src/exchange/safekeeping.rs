//! Which of a depot's own commits a van should keep, so that they outlive that depot's disk.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::references::resolve_references;
use super::sections::Reader;
use crate::history::{Change, Commit, CommitId, HeldCommit, Mainline, MainlineId, Retained, Saves, tables};
use crate::limits::limits;
use crate::replica::{commit_if_any, current, on_two_depots, retained};
use crate::tables::UNKEPT;
use crate::{Error, Replica, Result};

/// A mainline that lacks a commit, and a later one that has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Around(pub MainlineId, pub MainlineId);

impl Exchange {
    /// A commit of this depot's mainline, unless one of `other_depots` has it.
    pub fn held_only_here(
        &self,
        session: &Session,
        id: CommitId,
        other_depots: &[MainlineId],
    ) -> Result<Option<HeldCommit>> {
        for &theirs in other_depots {
            if retained(session, theirs)?.map_or(Ok(false), |it| it.ledger.has_merged(session, id))? {
                return Ok(None);
            }
        }
        let is_merged = current(session)?.mainline.ledger.has_merged(session, id)?;
        Ok(tables::COMMITS.get(session, &id)?.filter(|_| is_merged))
    }
}

impl Around {
    pub fn mainlines(self, session: &Session) -> Result<Option<(Mainline, Mainline)>> {
        Ok(retained(session, self.0)?.zip(retained(session, self.1)?))
    }

    /// The change, the marks and the saves that `reader` holds, checked against `commit`.
    pub fn unpack(self, reader: Reader, session: &Session, commit: &Commit) -> Result<(Change, Tree, Saves)> {
        let ends = self.mainlines(session)?.ok_or(Error::MissingChange(commit.id()))?;
        resolve_references(reader, session, ends, commit)
    }
}

/// Which of `depots` to ask, for which commit.
pub type Wanted = (usize, CommitId, Option<Around>);

/// The next commits to ask `depots` for, oldest first. Each is asked of its author if that is a depot of the fleet, and
/// otherwise of any. Its author may be lost and not revoked, so a depot that is given with its mainline is also asked for
/// whatever that has merged. The rest stay on the list, unless they are here already or on two depots.
pub fn to_ask_for(van: &Replica, depots: &[(String, Option<MainlineId>)]) -> Result<Vec<Wanted>> {
    let session = &van.session()?;
    let (unkept, roster) = (van.holdings().wanted(session)?, &*van.roster(session)?);
    if unkept.is_empty() {
        return Ok(Vec::new());
    }
    let newest = current(session)?;
    let mut mainlines: Vec<Retained> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    mainlines.retain(|it| it.number <= newest.number);
    mainlines.sort_by_key(|it| Reverse(it.number));
    let (mirrored, standing) =
        (on_two_depots(session, roster)?, roster.depots().map(|it| it.name()).collect_vec());
    let ledger_of = |id: &MainlineId| {
        mainlines.iter().map(|it| it.mainline).find(|it| it.id() == *id).map(|it| it.ledger)
    };
    let ledgers =
        depots.iter().map(|(_, id)| id.as_ref().and_then(ledger_of).unwrap_or_default()).collect_vec();
    let (mut wanted, mut needless) = (Vec::new(), Batch::default());
    for id in unkept {
        let is_safe = tables::COMMITS.has(session, &id)? || mirrored.has_merged(session, id)?;
        let Some(summary) = newest.mainline.ledger.summary(session, id)?.filter(|_| !is_safe) else {
            UNKEPT.remove(&mut needless, &id);
            continue;
        };
        let may_ask =
            |(name, _): &(String, _)| *name == summary.author || !standing.contains(&&summary.author[..]);
        let has_merged = ledgers.iter().map(|ledger| ledger.has_merged(session, id));
        let holder = has_merged.process_results(|mut has_merged| has_merged.position(|it| it))?;
        if let Some(depot) = depots.iter().position(may_ask).or(holder) {
            wanted.push((depot, id, around(session, &mainlines, id)?));
        }
        if wanted.len() == limits().copies_in_a_round {
            break;
        }
    }
    commit_if_any(session, needless).map(|()| wanted)
}

fn around(session: &Session, newest_first: &[Retained], id: CommitId) -> Result<Option<Around>> {
    for (later, earlier) in newest_first.iter().map(|it| it.mainline).tuple_windows() {
        if !earlier.ledger.has_merged(session, id)? {
            return Ok(Some(Around(earlier.id(), later.id())));
        }
    }
    Ok(None)
}
