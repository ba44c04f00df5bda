//! The copies that a van should have and has not: those that it awaits, and those that it has given up.

use larch_history::{CommitId, Ledger, Summary};
use larch_store::{Batch, Session};
use larch_trust::Roster;
use serde::{Deserialize, Serialize};

use super::Holdings;
use crate::Result;
use crate::replica::coverage::await_return;
use crate::replica::rescue::unless_damaged;
use crate::replica::{Replica, commit_if_any, current};
use crate::tables::{
    ASKED_UP_TO, COMMITS, COPIES_FROM, GIVEN_UP, IDENTITY, LEFT_TO_DEPOTS, SCOPE, TOO_LARGE, UNKEPT,
    UNRETURNED, plain_record,
};

plain_record!(GivenUp);

/// The second copies that a van has dropped, before two depots had them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GivenUp {
    commits: u64,
    highest: CommitId,
}

/// Commits of a van's mainline that it should keep in case the depots are restored, and does not have. Perhaps only
/// depots and their backups hold them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingCopies {
    /// Those that the van has yet to get from a depot: the depots', and its own that it lost in a restore or to damage.
    pub awaited: u64,
    /// Those that it dropped for want of room, and that only one depot may have.
    pub given_up: u64,
    /// Those that it gave up for want of room or because its settings keep no changes, and that two depots have.
    pub left_to_depots: u64,
}

impl MissingCopies {
    pub(in crate::replica) fn read(session: &Session) -> Result<MissingCopies> {
        Ok(MissingCopies {
            awaited: (UNKEPT.keys(session)?.len() + UNRETURNED.keys(session)?.len()) as u64,
            given_up: GIVEN_UP.get(session, &())?.map_or(0, |it| it.commits),
            left_to_depots: LEFT_TO_DEPOTS.get(session, &())?.unwrap_or(0),
        })
    }
}

/// The name of every member that is or was a depot.
pub struct DepotNames<'a>(Vec<&'a str>);

impl DepotNames<'_> {
    pub fn of(roster: &Roster) -> DepotNames<'_> {
        DepotNames(roster.depots_in_or_out().map(|it| it.certificate.name()).collect())
    }

    /// Whether `commit` was made on a depot, so that no van has it as its author or its carrier.
    pub fn have_made(&self, commit: &Summary) -> bool {
        commit.branch == larch_records::names::MAIN || self.0.contains(&&commit.author[..])
    }
}

impl Replica {
    /// Lists the commits that a van's mainline gains and that it should fetch: the depots', and its own that are not here.
    /// Those of a clone's first copy are [listed apart](Holdings::await_first_copies).
    pub(in crate::replica) fn note_unkept(
        &self,
        session: &Session,
        batch: &mut Batch,
        old: Ledger,
        new: Ledger,
    ) -> Result<()> {
        if self.duties().keeps_history || !IDENTITY.has(session, &())? {
            return Ok(());
        }
        let asked = ASKED_UP_TO.get(session, &())?.map(|kept| kept.ledger);
        if asked.is_some() {
            ASKED_UP_TO.remove(batch, &());
        }
        let roster = self.roster(session)?;
        let depots = DepotNames::of(&roster);
        for gained in new.gained_since(session, asked.unwrap_or(old)) {
            let (id, summary) = gained?;
            if depots.have_made(&summary) || summary.author == self.name() && !COMMITS.has(session, &id)? {
                await_copy(batch, id);
            }
        }
        Ok(())
    }
}

impl Replica {
    /// Has a van or a device fetch again its copy of a merged commit, which it has lost to damage.
    pub(in crate::replica) fn await_lost_copy(
        &self,
        session: &Session,
        batch: &mut Batch,
        id: CommitId,
    ) -> Result<()> {
        let ledger = current(session)?.mainline.ledger;
        if self.duties().keeps_history || unless_damaged(ledger.has_merged(session, id))? == Some(false) {
            return Ok(());
        }
        if SCOPE.has(session, &())? {
            await_return(batch, id, ledger)
        } else {
            await_copy(batch, id)
        }
        Ok(())
    }
}

impl Holdings<'_> {
    /// Has a new van keep the depots' commits from this `height` on, unless it keeps more already.
    pub fn keep_copies_from(self, height: u32) -> Result<()> {
        let (session, mut batch) = (self.0.session()?, Batch::default());
        if COPIES_FROM.get(&session, &())?.is_none_or(|lowest| height < lowest) {
            COPIES_FROM.set(&mut batch, &(), &height);
        }
        commit_if_any(&session, batch)
    }

    /// Lists those commits of a van's first whole `ledger`. It would otherwise take the fleet's whole history, or else
    /// show data that no backup has, and that it could not give back.
    pub fn await_first_copies(self, session: &Session, batch: &mut Batch, ledger: Ledger) -> Result<()> {
        let Some(lowest) = COPIES_FROM.get(session, &())? else { return Ok(()) };
        let roster = self.0.roster(session)?;
        let depots = DepotNames::of(&roster);
        for merged in ledger.commits(session, &[]).rev() {
            match merged? {
                (id, _) if id.height < lowest => break,
                (id, summary) if depots.have_made(&summary) => await_copy(batch, id),
                _ => {}
            }
        }
        COPIES_FROM.remove(batch, &());
        Ok(())
    }

    pub fn awaits_copies(self) -> Result<bool> {
        Ok(UNKEPT.all(&self.0.session()?).next().is_some())
    }

    /// Ends the wait for those of `commits` that are here, now that a depot has been asked. Returns the others.
    pub fn note_asked(self, commits: Vec<CommitId>) -> Result<Vec<CommitId>> {
        let (session, mut batch, mut declined) = (self.0.session()?, Batch::default(), Vec::new());
        for id in commits {
            if !COMMITS.has(&session, &id)? {
                declined.push(id);
            } else {
                stop_awaiting_copy(&session, &mut batch, id)?;
            }
        }
        commit_if_any(&session, batch).map(|()| declined)
    }
}

/// Notes that this van should take a second copy of a commit in its mainline.
pub fn await_copy(batch: &mut Batch, id: CommitId) {
    UNKEPT.set(batch, &id, &());
}

/// The copy has come, or is not needed any more.
pub fn stop_awaiting_copy(session: &Session, batch: &mut Batch, id: CommitId) -> Result<()> {
    if UNKEPT.has(session, &id)? {
        UNKEPT.remove(batch, &id);
    }
    Ok(())
}

/// Stops awaiting the commits that two depots have, and returns them. It is for a van that would not keep them.
pub(super) fn stop_awaiting(session: &Session, batch: &mut Batch, mirrored: Ledger) -> Result<Vec<CommitId>> {
    let mut stopped = Vec::new();
    for id in UNKEPT.keys(session)? {
        if mirrored.has_merged(session, id)? {
            UNKEPT.remove(batch, &id);
            stopped.extend((!COMMITS.has(session, &id)?).then_some(id));
        }
    }
    Ok(stopped)
}

/// Counts the copies that are `given_up` now, by whether two depots have them, and moves earlier ones that two now have.
pub(super) fn note_given_up(
    session: &Session,
    batch: &mut Batch,
    mirrored: Ledger,
    given_up: &[CommitId],
) -> Result<()> {
    for id in TOO_LARGE.keys(session)? {
        if !UNKEPT.has(session, &id)? {
            TOO_LARGE.remove(batch, &id);
        }
    }
    let (mut on_one, mut on_two) = (GIVEN_UP.get(session, &())?, 0);
    if let Some(earlier) = on_one
        && mirrored.has_merged(session, earlier.highest)?
    {
        (on_one, on_two) = (None, earlier.commits);
        GIVEN_UP.remove(batch, &());
    }
    let mut newly_on_one = Vec::new();
    for &id in given_up {
        if mirrored.has_merged(session, id)? { on_two += 1 } else { newly_on_one.push(id) }
    }
    if let Some(&highest) = newly_on_one.iter().max() {
        let count = newly_on_one.len() as u64;
        tracing::warn!(commits = count, "no second copy is kept of commits that may be on only one depot");
        let GivenUp { commits, highest: before } = on_one.unwrap_or(GivenUp { commits: 0, highest });
        GIVEN_UP.set(batch, &(), &GivenUp { commits: commits + count, highest: highest.max(before) });
    }
    if on_two > 0 {
        LEFT_TO_DEPOTS.set(batch, &(), &(LEFT_TO_DEPOTS.get(session, &())?.unwrap_or(0) + on_two));
    }
    Ok(())
}
