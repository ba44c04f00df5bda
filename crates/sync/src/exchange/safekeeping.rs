//! Which of the depots' own commits a van should ask for, so that they outlive every depot's disk.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::{commit_if_any, current, retained};
use larch_history::{Change, Commit, CommitId, HeldCommit, Mainline, MainlineId, Retained, Saves};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::references::{Sent, resolve_references};
use super::sections::Reader;
use crate::{Error, Replica, Result, tables};

/// A mainline that lacks a commit, and a later one that has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Around(pub MainlineId, pub MainlineId);

/// A commit of this depot's mainline, whoever made it and whichever other depots have it.
pub fn merged_commit(session: &Session, id: CommitId) -> Result<Option<HeldCommit>> {
    let is_merged = current(session)?.mainline.ledger.has_merged(session, id)?;
    Ok(tables::COMMITS.if_here(session, &id)?.filter(|_| is_merged))
}

impl Around {
    pub fn mainlines(self, session: &Session) -> Result<Option<(Mainline, Mainline)>> {
        Ok(retained(session, self.0)?.zip(retained(session, self.1)?))
    }

    /// The change, the marks and the saves that `reader` holds, checked against `commit`.
    pub fn unpack(self, reader: Reader, session: &Session, commit: &Commit) -> Result<(Change, Tree, Saves)> {
        let ends = self.mainlines(session)?.ok_or(Error::MissingChange(commit.id()))?;
        resolve_references(reader, session, ends, commit, Sent::ByLink)
    }
}

/// The next commits to ask a depot for, oldest first, leaving out those that it has been `asked` for already.
/// They may be only so many of the `newest`.
pub fn to_ask_for(
    van: &Replica,
    asked: &BTreeSet<CommitId>,
    newest: Option<usize>,
) -> Result<Vec<(CommitId, Option<Around>)>> {
    let session = &van.session()?;
    let mut unkept = van.holdings().wanted(session)?;
    unkept.retain(|id| !asked.contains(id));
    unkept.drain(..newest.map_or(0, |most| unkept.len().saturating_sub(most)));
    if unkept.is_empty() {
        return Ok(Vec::new());
    }
    let newest = current(session)?;
    let mut mainlines: Vec<Retained> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    mainlines.retain(|it| it.number <= newest.number);
    mainlines.sort_by_key(|it| Reverse(it.number));
    let (mut wanted, mut needless) = (Vec::new(), Batch::default());
    for id in unkept {
        if tables::COMMITS.has(session, &id)? || !newest.mainline.ledger.has_merged(session, id)? {
            larch_core::replica::custody::stop_awaiting_copy(session, &mut needless, id)?;
            continue;
        }
        wanted.push((id, around(session, &mainlines, id)?));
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
