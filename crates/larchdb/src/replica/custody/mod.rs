//! Which commits a replica keeps for the fleet's sake.
//!
//! A commit may be the last copy of a day's work, and every depot that has it may be restored from before it came. So
//! it is dropped only when an operator says so, or when a job needs its [room](super::room). No count and no date decides that.

mod dropping;
mod holdings;
mod mirrors;
mod sizes;
mod sought;
mod taking;

use larch_store::{Batch, Session};
use larch_trust::{Role, Roster};
use serde::{Deserialize, Serialize};

pub use self::holdings::{Holdings, Tally};
pub use self::mirrors::{InCommon, Mirrored, on_two_depots};
pub use self::sought::{Hops, Sought};
pub use self::taking::is_too_large;
use super::{Replica, commit_if_any};
use crate::Result;
use crate::history::{CommitId, Ledger, plain_record};
use crate::tables::{ASKED_UP_TO, COMMITS, GIVEN_UP, IDENTITY, TOO_LARGE, UNKEPT};

plain_record!(GivenUp);

/// The second copies that a van has dropped, before two depots had them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GivenUp {
    commits: u64,
    highest: CommitId,
}

/// Commits of a van's mainline that it should keep in case a depot loses its disk, and does not have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingCopies {
    /// Those that the van has yet to get from a depot: a depot's, and its own that it lost in a restore.
    pub awaited: u64,
    /// Those that it dropped, for want of room or because its settings keep no changes, or that the depot would not send.
    pub given_up: u64,
}

impl MissingCopies {
    pub(super) fn read(session: &Session) -> Result<MissingCopies> {
        let awaited = UNKEPT.keys(session)?.len() as u64;
        Ok(MissingCopies { awaited, given_up: GIVEN_UP.get(session, &())?.map_or(0, |it| it.commits) })
    }
}

impl Replica {
    /// Lists the commits that a van's mainline gains and that it should fetch: the depots', and its own that are not here.
    /// Those of a clone's first copy are left out, or every new van would take the fleet's whole history.
    pub(super) fn note_unkept(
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
        let depots = roster.members().map(|it| it.certificate).filter(|it| it.role() == Role::Depot);
        let depots = Vec::from_iter(depots.map(|it| it.name()));
        for gained in new.gained_since(session, asked.unwrap_or(old)) {
            let (id, summary) = gained?;
            let is_a_depots = summary.branch == crate::names::MAIN || depots.contains(&&summary.author[..]);
            if is_a_depots || summary.author == self.name() && !COMMITS.has(session, &id)? {
                UNKEPT.set(batch, &id, &());
            }
        }
        Ok(())
    }

    /// Records that a depot has been asked for `commits`. One that is still not here is on another depot too, unless
    /// the fleet has no other.
    pub(crate) fn note_asked(&self, commits: &[CommitId]) -> Result<()> {
        let (session, mut batch, mut declined) = (self.session()?, Batch::default(), Vec::new());
        let roster = self.roster(&session)?;
        for id in commits {
            UNKEPT.remove(&mut batch, id);
            declined.extend((has_one_depot(&roster) && !COMMITS.has(&session, id)?).then_some(*id));
        }
        note_missing_copies(&session, &mut batch, on_two_depots(&session, &roster)?, &declined)?;
        commit_if_any(&session, batch)
    }
}

fn has_one_depot(roster: &Roster) -> bool {
    roster.depots().nth(1).is_none()
}

/// Counts the second copies that are `given_up` now, and forgets the missing ones that two depots have.
fn note_missing_copies(
    session: &Session,
    batch: &mut Batch,
    mirrored: Ledger,
    given_up: &[CommitId],
) -> Result<()> {
    for id in UNKEPT.keys(session)? {
        if mirrored.has_merged(session, id)? {
            UNKEPT.remove(batch, &id);
        }
    }
    for id in TOO_LARGE.keys(session)? {
        if !UNKEPT.has(session, &id)? {
            TOO_LARGE.remove(batch, &id);
        }
    }
    let mut earlier = GIVEN_UP.get(session, &())?;
    if earlier.map_or(Ok(false), |it| mirrored.has_merged(session, it.highest))? {
        GIVEN_UP.remove(batch, &());
        earlier = None;
    }
    if let Some(&highest) = given_up.iter().max() {
        tracing::warn!(
            commits = given_up.len(),
            "no second copy is kept of commits that may be on only one depot"
        );
        let GivenUp { commits, highest: before } = earlier.unwrap_or(GivenUp { commits: 0, highest });
        let all = GivenUp { commits: commits + given_up.len() as u64, highest: highest.max(before) };
        GIVEN_UP.set(batch, &(), &all);
    }
    Ok(())
}
