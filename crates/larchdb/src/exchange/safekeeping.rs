//! Which of a depot's own commits a van should keep, so that they outlive that depot's disk.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::references::{resolve_references, room_for, worth_keeping};
use super::sections::Reader;
use crate::history::{
    Change, Commit, CommitId, HeldCommit, KeptLedger, Mainline, MainlineId, Retained, Summary, tables,
};
use crate::replica::{current, retained};
use crate::tables::ASKED_UP_TO;
use crate::{Error, Result};

/// A mainline that lacks a commit, and a later one that has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Around(pub MainlineId, pub MainlineId);

impl Exchange {
    /// A merged commit of this depot's own that is small enough to keep, unless one of `other_depots` has it.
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
        let held = tables::COMMITS.get(session, &id)?;
        Ok(held.filter(|held| is_merged && !held.commit.bulk && held.author() == self.replica.name()))
    }
}

/// Records that the van has asked for all that [`to_ask_for`] gave in `session`.
pub fn note_asked(session: &Session) -> Result<()> {
    let mut batch = Batch::default();
    ASKED_UP_TO.set(&mut batch, &(), &KeptLedger { ledger: current(session)?.mainline.ledger });
    Ok(session.commit(batch)?)
}

impl Around {
    pub fn mainlines(self, session: &Session) -> Result<Option<(Mainline, Mainline)>> {
        Ok(retained(session, self.0)?.zip(retained(session, self.1)?))
    }

    /// The change and the marks that `reader` holds, checked against `commit`.
    pub fn unpack(self, reader: Reader, session: &Session, commit: &Commit) -> Result<(Change, Tree)> {
        let ends = self.mainlines(session)?.ok_or(Error::MissingChange(commit.id()))?;
        resolve_references(reader, session, ends, commit)
    }
}

/// Which of `depots` to ask, for which commit.
pub type Wanted = (usize, CommitId, Option<Around>);

/// The newest commits that there is room for. `None` if mainline has not moved since the van last asked.
pub fn to_ask_for(session: &Session, depots: &[String]) -> Result<Option<Vec<Wanted>>> {
    let newest = current(session)?;
    let mut mainlines: Vec<Retained> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    mainlines.retain(|it| it.number <= newest.number);
    mainlines.sort_by_key(|it| Reverse(it.number));
    let ledger = newest.mainline.ledger;
    let first = mainlines.last().map_or(ledger, |it| it.mainline.ledger);
    let asked = ASKED_UP_TO.get(session, &())?.map(|kept| kept.ledger);
    if asked == Some(ledger) {
        return Ok(None);
    }
    let is_wanted = |id, it: &Summary| Ok(depots.contains(&it.author) && !tables::COMMITS.has(session, &id)?);
    let mut wanted = Vec::new();
    for (id, author) in
        worth_keeping(session, asked.unwrap_or(first), ledger, room_for(newest.mainline), is_wanted)?
    {
        let around = around(session, &mainlines, id)?;
        wanted.extend(depots.iter().position(|name| *name == author).map(|depot| (depot, id, around)));
    }
    Ok(Some(wanted))
}

fn around(session: &Session, newest_first: &[Retained], id: CommitId) -> Result<Option<Around>> {
    for (later, earlier) in newest_first.iter().map(|it| it.mainline).tuple_windows() {
        if !earlier.ledger.has_merged(session, id)? {
            return Ok(Some(Around(earlier.id(), later.id())));
        }
    }
    Ok(None)
}
