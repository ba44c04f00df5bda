//! Each member's work in mainline. A server keeps this between looks, and reads only the commits that have come since.

use std::collections::{BTreeMap, VecDeque};

use larch_store::Session;
use larch_tree::Hash;

use super::tonight::HOUR;
use crate::history::{CommitId, Ledger, Summary};
use crate::replica::arrivals::Order;
use crate::tables::{ARRIVALS, COMMITS, JOINED_WITH, LEDGERS};
use crate::{Arrival, FieldCounts, Result};

/// How far the first look goes back for a member's last work, if it has no recent work.
const MOST_COMMITS_READ: usize = 20_000;

/// What one member has in mainline.
#[derive(Clone, Copy)]
pub struct Work {
    pub newest: CommitId,
    pub made: u64,
    /// When this replica's mainline took the newest, if that is known.
    pub taken: Option<u64>,
    /// The size of the mainline that the newest was made on, if that commit is here.
    pub had_commits: Option<u64>,
    pub recent_commits: u64,
    pub recent: FieldCounts,
}

struct Taken {
    time: u64,
    author: usize,
    counts: FieldCounts,
}

#[derive(Default)]
pub struct RecentWork {
    /// The ledger of the last look, and when its recent hours began.
    last: Option<(Hash, u64)>,
    authors: BTreeMap<String, usize>,
    /// Each author's highest commit, and when it was made.
    newest: Vec<(CommitId, u64)>,
    /// Each author's work as of the last look.
    work: Vec<Work>,
    /// Newest first.
    taken: VecDeque<Taken>,
}

/// The mainline that this replica was cloned with, if it is a clone.
pub fn first_copy(session: &Session) -> Result<Option<Arrival>> {
    let is_clone = JOINED_WITH.has(session, &())?;
    Ok(ARRIVALS.get(session, &1)?.filter(|_| is_clone))
}

impl RecentWork {
    /// Recent work is what mainline took from `since` on, so vans' clocks have no say in it.
    pub fn look(&mut self, session: &Session, ledger: Ledger, since: u64, now: u64) -> Result<()> {
        let order = Order::read(session)?;
        match self.continues(session, ledger, since)? {
            Some(last) => self.read_since(session, &order, last, ledger)?,
            None => *self = RecentWork::read(session, &order, ledger, since)?,
        }
        self.taken.truncate(self.taken.iter().take_while(|it| it.time >= since).count());
        let mut known = std::mem::take(&mut self.work).into_iter();
        for &(newest, made) in &self.newest {
            let (taken, had_commits) = match known.next().filter(|it| it.newest == newest) {
                Some(known) => (known.taken, known.had_commits),
                None => (
                    order.arrival_of(session, newest)?.map(|arrival| arrival.time),
                    COMMITS.get(session, &newest)?.map(|held| held.ledger.len()),
                ),
            };
            self.work.push(Work {
                newest,
                made,
                taken,
                had_commits,
                recent_commits: 0,
                recent: FieldCounts::default(),
            });
        }
        // This replica's own clock may have been set back since.
        for commit in self.taken.iter().filter(|it| it.time <= now.saturating_add(HOUR)) {
            let work = &mut self.work[commit.author];
            work.recent_commits += 1;
            work.recent = work.recent.plus(commit.counts);
        }
        self.last = Some((ledger.hash(), since));
        Ok(())
    }

    pub fn of(&self, author: &str) -> Option<&Work> {
        self.work.get(*self.authors.get(author)?)
    }

    pub fn all(&self) -> &[Work] {
        &self.work
    }

    /// The ledger of the last look, if all that was read then still holds. A look that fails leaves none.
    fn continues(&mut self, session: &Session, ledger: Ledger, since: u64) -> Result<Option<Ledger>> {
        let Some((root, _)) = self.last.take().filter(|(_, began)| *began <= since) else { return Ok(None) };
        let Some(last) = LEDGERS.get(session, &root)?.map(|it| it.ledger) else { return Ok(None) };
        if ledger.len().saturating_sub(last.len()) > self.taken.len().max(MOST_COMMITS_READ) as u64 {
            return Ok(None);
        }
        let difference = last.difference(session, ledger)?;
        Ok((last.len() > 0 && difference.lost.is_empty() && difference.written_off.is_empty())
            .then_some(last))
    }

    fn read(session: &Session, order: &Order, ledger: Ledger, since: u64) -> Result<RecentWork> {
        let mut work = RecentWork::default();
        for commit in ledger.commits(session, &[]).rev().take(MOST_COMMITS_READ) {
            let (id, summary) = commit?;
            work.note(id, summary);
        }
        let first_copy = first_copy(session)?;
        for id in order.newest_first(session, None)? {
            let id = id?;
            let Some(arrival) = order.arrival_of(session, id)? else { break };
            let Some(summary) = ledger.summary(session, id)? else { continue };
            // A clone takes all of history at once, and only the commits can say when they were made.
            let time =
                if Some(arrival) == first_copy { summary.sealed().min(arrival.time) } else { arrival.time };
            if time < since {
                break;
            }
            let taken = Taken { time, counts: summary.counts(), author: work.note(id, summary) };
            work.taken.push_back(taken);
        }
        Ok(work)
    }

    fn read_since(&mut self, session: &Session, order: &Order, last: Ledger, ledger: Ledger) -> Result<()> {
        let mut new = BTreeMap::new();
        for commit in ledger.gained_since(session, last) {
            let (id, summary) = commit?;
            let (counts, author) = (summary.counts(), self.note(id, summary));
            if let Some(arrival) = order.arrival_of(session, id)? {
                new.insert((order.place_of(session, id)?, id), Taken { time: arrival.time, author, counts });
            }
        }
        new.into_values().for_each(|taken| self.taken.push_front(taken));
        Ok(())
    }

    /// Returns the number of the commit's author.
    fn note(&mut self, id: CommitId, summary: Summary) -> usize {
        let author = *self.authors.entry(summary.author).or_insert(self.newest.len());
        match self.newest.get_mut(author) {
            Some(newest) => *newest = (id, summary.time).max(*newest),
            None => self.newest.push((id, summary.time)),
        }
        author
    }
}
