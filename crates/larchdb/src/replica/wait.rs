//! Waiting until a van may be switched off.
//!
//! What a van last heard proves nothing about now. So a wait for mainline takes a ticket, and the process that
//! serves the van answers it by asking a depot afresh.

use std::str::FromStr;
use std::time::{Duration, Instant};

use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::transfers::OwnWork;
use super::{Replica, Whereabouts};
use crate::history::{Table, plain_record, tables};
use crate::{Error, Result};

const TICKETS: Table<(), Tickets> = Table::new("tickets");
plain_record!(Tickets);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Tickets {
    /// How many waits have asked for saves to be sealed without the usual delay.
    pub seals: u64,
    /// How many have asked for mainline, and how many of those have been answered.
    pub asked: u64,
    pub answered: u64,
    /// The last answer: how many commits mainline had.
    pub commits: u64,
}

impl Tickets {
    pub fn read(session: &Session) -> Result<Tickets> {
        Ok(TICKETS.get(session, &())?.unwrap_or_default())
    }
}

/// What to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// A depot holds all the work of the default branch.
    Delivered,
    /// That work is in mainline too, and the default branch has all the mainline that a depot had at some
    /// moment during the wait.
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
    /// `None` if delivery is enough.
    ticket: Option<u64>,
}

impl Wait {
    const POLL_EVERY: Duration = Duration::from_millis(50);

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

    fn is_over(&self) -> Result<bool> {
        let session = self.replica.session()?;
        let work = OwnWork::read(&self.replica, &session)?.whereabouts();
        let Some(ticket) = self.ticket else { return Ok(work >= Whereabouts::AtDepot) };
        let Tickets { answered, commits, .. } = Tickets::read(&session)?;
        let head = tables::BRANCHES.get(&session, &self.replica.default_branch().into())?;
        let has_mainline = answered >= ticket && head.is_some_and(|it| it.mainline.ledger.len() >= commits);
        Ok(has_mainline && work == Whereabouts::InMainline)
    }
}

impl Replica {
    /// On a van, waits until `goal` is reached, and gives false if `timeout` runs out first. It opens no link
    /// itself, so this or another process must [`serve`](Replica::serve) the van.
    pub fn wait(&self, goal: Goal, timeout: Option<Duration>) -> Result<bool> {
        self.start_wait(goal)?.at_most(timeout.unwrap_or(Duration::MAX))
    }

    /// Begins a [`wait`](Replica::wait) that can be continued in parts.
    pub fn start_wait(&self, goal: Goal) -> Result<Wait> {
        self.require_no_transaction("wait for a depot")?;
        if self.is_depot() {
            return Err(Error::Invalid("only a van waits for a depot, and this is a depot".into()));
        }
        let has_saves = OwnWork::read(self, &self.session()?)?.saves.is_some();
        let tickets = self.update_tickets(|tickets| {
            tickets.seals += u64::from(has_saves);
            tickets.asked += u64::from(goal == Goal::Current);
        });
        // Work gets home from a full disk too, if a little later.
        let ticket = if goal == Goal::Current { Some(tickets?.asked) } else { None };
        Ok(Wait { replica: self.clone(), ticket })
    }

    pub(crate) fn update_tickets(&self, update: impl FnOnce(&mut Tickets)) -> Result<Tickets> {
        self.update_record(&TICKETS, update)
    }
}
