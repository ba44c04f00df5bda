//! Waiting until a van may be switched off.
//!
//! What a van last heard proves nothing about now. So a wait takes a ticket, and the process that serves the van
//! closes it once a depot has given a fresh [receipt](crate::exchange::receipt).
//!
//! A closed ticket covers the work from before it was taken. Each wait judges for itself, as it ends, whether there is more.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::{Duration, Instant};

use larch_history::{CommitId, Mainline, MainlineId};
use larch_store::Session;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::review::HeardHolds;
use super::transfers::OwnWork;
use super::{Replica, Unconfirmed, current, retained};
use crate::tables::{FUTILE_WAIT, RECEIPTED, TICKETS, WAIT_RESTARTS, plain_record};
use crate::{Error, Result, tables};

crate::tables::own_tables!();

plain_record!(Receipted, Tickets);

/// A wait asks again for work that its receipt does not cover, but only so often. A program that keeps saving would
/// otherwise never let it end.
const MOST_RECEIPTS: u32 = 3;

/// A wait asks again about the commits that the van carries, after so small a share of its time so far.
const PAUSE_SHARE: u32 = 4;
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);

/// What the last receipt that closed a ticket covered.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipted {
    /// The unmerged commits here that the depot had.
    pub commits: BTreeSet<CommitId>,
    /// On a device: how many of its own the depot has merged and does not hold.
    pub merged_commits_lacked: u64,
    pub is_depot_damaged: bool,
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

/// What to wait for. A wait succeeds only if its goal holds for all that has been saved by the time that it returns.
/// Beside a program that keeps saving, it ends with [`Error::Unconfirmed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// During the wait, a depot held all the work of the default branch, all that was attached here, and all that the van
    /// carries for other crews.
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
    attempt: Mutex<Attempt>,
    excuses_local: bool,
    /// Whether it goes on until nothing would be lost with this disk.
    covers_the_disk: bool,
    began: Instant,
}

struct Attempt {
    ticket: u64,
    /// How many waits for any goal had begun, with this one.
    number: u64,
    restarts: u64,
    taken: Instant,
    /// How many tickets the wait has taken for the crew's own work.
    count: u32,
    has_left_newer_work: bool,
}

impl Attempt {
    fn begin(replica: &Replica, goal: Goal) -> Result<Attempt> {
        let restarts = replica.wait_restarts()?;
        let tickets = replica.take_ticket(goal)?;
        let (ticket, number) = (tickets.0[goal as usize].taken, tickets.taken());
        Ok(Attempt { ticket, number, restarts, taken: Instant::now(), count: 1, has_left_newer_work: false })
    }
}

impl Wait {
    const POLL_EVERY: Duration = Duration::from_millis(50);

    /// Lets it succeed although some work is only here: local branches and tags, other crews' commits and
    /// attachments, missing ones that the branch does not name, and what a busy program has saved since the wait began.
    pub fn except_local(self) -> Wait {
        Wait { excuses_local: true, covers_the_disk: false, ..self }
    }

    /// Has a wait for [`Goal::Current`] cover all that one for [`Goal::Delivered`] does.
    #[doc(hidden)]
    pub fn and_delivered(self) -> Wait {
        Wait { covers_the_disk: !self.excuses_local, ..self }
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
    pub fn has_left_newer_work(&self) -> bool {
        self.attempt.lock().has_left_newer_work
    }

    /// What would be lost with this disk, now that the wait has ended.
    pub fn unconfirmed(&self) -> Result<Unconfirmed> {
        let inventory = self.replica.inventory()?;
        let session = &inventory.session;
        let Receipted { commits: covered, merged_commits_lacked, is_depot_damaged } =
            RECEIPTED.get(session, &())?.unwrap_or_default();
        let own = OwnWork::read(&self.replica, session)?.commits;
        let mut carried = inventory.unmerged_commits()?;
        carried.retain(|id| !own.contains_key(id) && !covered.contains(id));
        Ok(Unconfirmed {
            commits: carried.len() as u64 + merged_commits_lacked,
            has_newer_saves: self.has_newer_work(session)?,
            is_depot_damaged,
            ..inventory.unconfirmed()?
        })
    }

    /// Whether the crew's branch has work that is short of the goal, although the ticket is closed.
    fn has_newer_work(&self, session: &Session) -> Result<bool> {
        let OwnWork { saves, commits, .. } = OwnWork::read(&self.replica, session)?;
        let covered = match self.goal {
            Goal::Delivered => RECEIPTED.get(session, &())?.unwrap_or_default().commits,
            Goal::Current => BTreeSet::new(),
        };
        Ok(saves.is_some() || commits.keys().any(|id| !covered.contains(id)))
    }

    fn is_over(&self) -> Result<bool> {
        let mut attempt = self.attempt.lock();
        let is_answered =
            self.is_closed(attempt.ticket)? && self.replica.attachments().are_delivered(attempt.number)?;
        // Read after the answers, since a restart is stored before any answer that follows it.
        if self.replica.wait_restarts()? != attempt.restarts {
            *attempt = Attempt::begin(&self.replica, self.goal)?;
            return Ok(false);
        } else if !is_answered {
            return Ok(false);
        }
        // The receipt is for what a rescue left on the branch.
        self.replica.report_lost_edits()?;
        let hold = HeardHolds::awaited(&self.replica, &self.replica.session()?)?.into_iter().next();
        if let Some(hold) = hold.filter(|_| self.goal == Goal::Current) {
            return Err(Error::Held(hold.into()));
        }
        let left = if self.covers_the_disk {
            self.unconfirmed()?
        } else {
            let has_newer_saves = self.has_newer_work(&self.replica.session()?)?;
            Unconfirmed { has_newer_saves, ..Unconfirmed::default() }
        };
        if left.attachments.count > 0 && left.obstacle.is_none() {
            return Ok(false);
        }
        if left.has_newer_saves && attempt.count < MOST_RECEIPTS {
            attempt.count += 1;
            return self.ask_again(&mut attempt).map(|()| false);
        }
        if left.commits > 0 && !left.has_newer_saves {
            let is_due = attempt.taken.elapsed() >= SHORTEST_PAUSE.max(self.began.elapsed() / PAUSE_SHARE);
            return if is_due { self.ask_again(&mut attempt).map(|()| false) } else { Ok(false) };
        }
        attempt.has_left_newer_work = left.has_newer_saves;
        if self.excuses_local { Ok(true) } else { left.require_none().map(|()| true) }
    }

    fn ask_again(&self, attempt: &mut Attempt) -> Result<()> {
        attempt.ticket = self.replica.take_ticket(self.goal)?.0[self.goal as usize].taken;
        attempt.taken = Instant::now();
        Ok(())
    }

    fn is_closed(&self, ticket: u64) -> Result<bool> {
        let session = self.replica.session()?;
        let is_closed = Tickets::read(&session)?.0[self.goal as usize].closed >= ticket;
        if self.goal == Goal::Current && !is_closed && FUTILE_WAIT.get(&session, &())? >= Some(ticket) {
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
        Ok(Wait {
            replica: self.clone(),
            goal,
            attempt: Mutex::new(Attempt::begin(self, goal)?),
            excuses_local: false,
            covers_the_disk: goal == Goal::Delivered,
            began: Instant::now(),
        })
    }

    /// Has the waits that are under way disregard all that depots have answered so far.
    #[doc(hidden)]
    pub fn restart_waits(&self) -> Result<()> {
        if Tickets::read(&self.session()?)?.taken() > 0 {
            self.despite_full_disk(|| self.update_record(WAIT_RESTARTS.writable(), |it| *it += 1))?;
        }
        Ok(())
    }

    fn wait_restarts(&self) -> Result<u64> {
        Ok(WAIT_RESTARTS.get(&self.session()?, &())?.unwrap_or(0))
    }

    fn take_ticket(&self, goal: Goal) -> Result<Tickets> {
        let take = |tickets: &mut Tickets| tickets.0[goal as usize].taken += 1;
        self.despite_full_disk(|| self.update_record(TICKETS.writable(), take))
    }

    /// Closes the tickets up to `ticket`, given a `receipt` from a depot whose mainline was `depots`.
    /// False if another receipt is needed: the goal is not reached, or the crew has worked on meanwhile.
    /// `owed` has the crew's commits at a moment after the ticket was taken, if those had all its saves.
    #[doc(hidden)]
    pub fn close_wait(
        &self,
        goal: Goal,
        ticket: u64,
        receipt: &Receipted,
        owed: Option<&BTreeSet<CommitId>>,
        depots: MainlineId,
    ) -> Result<bool> {
        let delivered = &receipt.commits;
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
        if !is_reached || is_overtaken && owed.is_none() || self.has_readable_edits_aside(&session)? {
            return Ok(false);
        }
        let commits = delivered & &self.inventory()?.unmerged_commits()?;
        self.update_record(RECEIPTED.writable(), |it| *it = Receipted { commits, ..*receipt })?;
        self.update_record(TICKETS.writable(), |tickets| {
            let queue = &mut tickets.0[goal as usize];
            queue.closed = queue.closed.max(ticket);
        })?;
        Ok(!is_overtaken)
    }
}
