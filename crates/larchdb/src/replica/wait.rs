//! Waiting until a van may be switched off.
//!
//! What a van last heard proves nothing about now. So a wait takes a ticket, and the process that serves the van
//! closes it once a depot has given a fresh [receipt](crate::exchange::receipt).

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::{Duration, Instant};

use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::review::HeardHolds;
use super::transfers::OwnWork;
use super::{Replica, Unconfirmed, current, retained};
use crate::history::{CommitId, Mainline, MainlineId, plain_record, tables};
use crate::tables::{OVERTAKEN_RECEIPTS, TICKETS};
use crate::{Error, Result};

plain_record!(Overtaken, Tickets);

/// A wait asks again for work that was saved while its receipt was on the way, but only so often. A program that keeps
/// saving would otherwise never let it end.
const MOST_OVERTAKEN_RECEIPTS: u32 = 3;

/// For each [`Goal`], a ticket, and how many of its receipts the crew's work has overtaken.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Overtaken([(u64, u32); 2]);

impl Overtaken {
    fn has_given_up(self, goal: Goal, ticket: u64) -> bool {
        let (counted, receipts) = self.0[goal as usize];
        counted >= ticket && receipts >= MOST_OVERTAKEN_RECEIPTS
    }
}

/// A queue for each [`Goal`].
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Tickets([Queue; 2]);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Queue {
    taken: u64,
    closed: u64,
}

impl Tickets {
    pub fn read(session: &Session) -> Result<Tickets> {
        Ok(TICKETS.get(session, &())?.unwrap_or_default())
    }

    /// How many waits there have ever been.
    pub fn taken(&self) -> u64 {
        self.0.iter().map(|queue| queue.taken).sum()
    }

    /// The newest ticket for `goal`, unless it is closed. Closing it closes all before it.
    pub fn open(&self, goal: Goal) -> Option<u64> {
        let Queue { taken, closed } = self.0[goal as usize];
        (taken > closed).then_some(taken)
    }
}

/// What to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// At some moment during the wait, a depot held all the work of the default branch, and all that was attached here.
    /// If something else is only here, such as a local branch, the wait ends with [`Error::Unconfirmed`].
    Delivered,
    /// That work is in mainline too, and the default branch has all the mainline that a depot had at some
    /// moment during the wait. If the depot holds some of the work for review, the wait ends with [`Error::Held`]
    /// once all the rest is so.
    Current,
}

impl FromStr for Goal {
    type Err = Error;

    fn from_str(text: &str) -> Result<Goal> {
        match text {
            "delivered" => Ok(Goal::Delivered),
            "current" => Ok(Goal::Current),
            _ => Err(Error::Invalid("wait until `delivered` or `current`".into())),
        }
    }
}

/// A wait under way, for callers that show progress meanwhile.
pub struct Wait {
    replica: Replica,
    goal: Goal,
    ticket: u64,
    /// How many waits for any goal had begun, with this one.
    number: u64,
    excuses_local: bool,
}

impl Wait {
    const POLL_EVERY: Duration = Duration::from_millis(50);

    /// Lets it succeed although local branches and tags, or other crews' attachments that a depot refuses, are only here.
    pub fn except_local(self) -> Wait {
        Wait { excuses_local: true, ..self }
    }

    /// Waits for at most `timeout`, and says whether the goal has been reached.
    pub fn at_most(&self, timeout: Duration) -> Result<bool> {
        let started = Instant::now();
        while !self.is_over()? {
            let left = timeout.saturating_sub(started.elapsed());
            if left.is_zero() {
                return Ok(false);
            }
            std::thread::sleep(left.min(Wait::POLL_EVERY));
        }
        Ok(true)
    }

    /// Whether it ended beside a program that kept saving, so that the depot lacked that program's latest saves.
    pub fn has_left_newer_work(&self) -> Result<bool> {
        let overtaken = OVERTAKEN_RECEIPTS.get(&self.replica.session()?, &())?;
        Ok(overtaken.is_some_and(|it| it.has_given_up(self.goal, self.ticket)))
    }

    /// What would be lost with this disk, now that the wait has ended.
    pub fn unconfirmed(&self) -> Result<Unconfirmed> {
        Ok(Unconfirmed { has_newer_saves: self.has_left_newer_work()?, ..Unconfirmed::read(&self.replica)? })
    }

    fn is_over(&self) -> Result<bool> {
        let is_closed = Tickets::read(&self.replica.session()?)?.0[self.goal as usize].closed >= self.ticket
            && self.replica.attachments().are_delivered(self.number)?;
        if is_closed {
            // The receipt is for what a rescue left on the branch.
            self.replica.report_lost_edits()?;
            let hold = HeardHolds::awaited(&self.replica, &self.replica.session()?)?.into_iter().next();
            if let Some(hold) = hold.filter(|_| self.goal == Goal::Current) {
                return Err(Error::Held(hold.into()));
            }
            if self.goal == Goal::Delivered && !self.excuses_local {
                let left = self.unconfirmed()?;
                let is_on_its_way = left.attachments.count > 0 && left.obstacle.is_none();
                return if is_on_its_way { Ok(false) } else { left.require_none().map(|()| true) };
            }
        }
        let session = self.replica.session()?;
        if self.goal == Goal::Current
            && Tickets::read(&session)?.0[self.goal as usize].closed < self.ticket
            && crate::tables::FUTILE_WAIT.get(&session, &())? >= Some(self.ticket)
        {
            return Err(Error::Peer(
                "a depot has this member's saves, but the van that it is linked to may not give mainline to a member \
                 with limits; sync with a depot"
                    .into(),
            ));
        }
        Ok(is_closed)
    }
}

impl Replica {
    /// On a van, waits until `goal` is reached, and gives false if `timeout` runs out first. It opens no link
    /// itself, so this or another process must [`serve`](Replica::serve) the van. If damage has cost saves that
    /// nobody has been told of, it ends with [`Error::EditsLost`] once the rest has reached the goal.
    pub fn wait(&self, goal: Goal, timeout: Option<Duration>) -> Result<bool> {
        self.start_wait(goal)?.at_most(timeout.unwrap_or(Duration::MAX))
    }

    /// Begins a [`wait`](Replica::wait) that can be continued in parts.
    pub fn start_wait(&self, goal: Goal) -> Result<Wait> {
        self.require_no_transaction("wait for a depot")?;
        if self.duties().merges {
            return Err(Error::Invalid("only a van waits for a depot, and this is a depot".into()));
        }
        let take = |tickets: &mut Tickets| tickets.0[goal as usize].taken += 1;
        let tickets = self.despite_full_disk(|| self.update_record(&TICKETS, take))?;
        Ok(Wait {
            replica: self.clone(),
            goal,
            ticket: tickets.0[goal as usize].taken,
            number: tickets.taken(),
            excuses_local: false,
        })
    }

    /// Ends the waits up to `ticket`, given a receipt for `delivered` from a depot whose mainline was `depots`.
    /// False if the crew has worked on meanwhile, or lacks some of that mainline and wants to be current.
    /// `owed` has the crew's commits at a moment after the ticket was taken, if those had all its saves.
    pub(crate) fn close_wait(
        &self,
        goal: Goal,
        ticket: u64,
        delivered: &BTreeSet<CommitId>,
        owed: Option<&BTreeSet<CommitId>>,
        depots: MainlineId,
    ) -> Result<bool> {
        // Saves that come back from a rescue are older than they look.
        let owed = if self.has_readable_edits_aside(&self.session()?)? { None } else { owed };
        self.take_back_edits_if_able()?;
        let session = self.session()?;
        let OwnWork { saves, mut commits, .. } = OwnWork::read(self, &session)?;
        let is_newer = |id: &CommitId| owed.is_some_and(|owed| !owed.contains(id)) && !delivered.contains(id);
        let is_overtaken = saves.is_some() || commits.keys().any(is_newer);
        commits.retain(|id, _| !is_newer(id));
        let is_delivered = commits.keys().all(|id| delivered.contains(id));
        let is_reached = match goal {
            Goal::Delivered => is_delivered,
            Goal::Current => {
                let head = tables::BRANCHES.get(&session, &self.default_branch().into())?;
                let ours = current(&session)?.mainline;
                let first_lacked =
                    |it: Mainline| it.ledger.gained_since(&session, ours.ledger).next().transpose();
                (commits.is_empty() || is_delivered && !HeardHolds::awaited(self, &session)?.is_empty())
                    && head.map(|it| it.mainline.id()) == Some(ours.id())
                    && matches!(retained(&session, depots)?.map(first_lacked).transpose()?, Some(None))
            }
        };
        if !is_reached || self.has_readable_edits_aside(&session)? {
            return Ok(false);
        }
        if is_overtaken {
            let count = |all: &mut Overtaken| {
                let (counted, receipts) = &mut all.0[goal as usize];
                let earlier = if std::mem::replace(counted, ticket) == ticket { *receipts } else { 0 };
                *receipts = if owed.is_some() { earlier + 1 } else { 0 };
            };
            if !self.update_record(&OVERTAKEN_RECEIPTS, count)?.has_given_up(goal, ticket) {
                return Ok(false);
            }
        }
        self.update_record(&TICKETS, |tickets| {
            let queue = &mut tickets.0[goal as usize];
            queue.closed = queue.closed.max(ticket);
        })?;
        Ok(true)
    }
}
