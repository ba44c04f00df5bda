//! Each member's work in mainline. A server keeps this between looks, and reads only the commits that have come since.

use std::collections::{BTreeMap, VecDeque};

use larch_core::replica::dates::arrivals::Order;
use larch_core::replica::dates::totals::{Amount, Newest, Stretch, taken_between};
use larch_core::replica::recounts::Adjustment;
use larch_core::replica::rescue::unless_damaged;
use larch_history::{CommitId, Ledger, Summary};
use larch_store::Session;
use larch_tree::Hash;

use super::tonight::HOUR;
use crate::tables::{COMMITS, LEDGERS, RECOUNTS};
use crate::{FieldCounts, Result};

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
    /// When it came to this replica, likewise.
    pub arrived: Option<u64>,
    pub recent_commits: u64,
    pub recent: FieldCounts,
}

impl Work {
    fn of_newest(session: &Session, order: &Order, (newest, made): Newest) -> Result<Work> {
        let held = COMMITS.if_here(session, &newest)?;
        Ok(Work {
            newest,
            made,
            taken: order.arrival_of(session, newest)?.map(|arrival| arrival.time),
            had_commits: held.as_ref().map(|held| held.ledger.len()),
            arrived: held.map(|held| held.arrived),
            recent_commits: 0,
            recent: FieldCounts::default(),
        })
    }
}

/// One commit, or all of an author's in a [`Stretch`].
struct Taken {
    time: u64,
    author: usize,
    amount: Amount,
}

#[derive(Default)]
pub struct RecentWork {
    /// The ledger of the last look, and when its recent hours began.
    last: Option<(Hash, u64)>,
    authors: BTreeMap<String, usize>,
    newest: Vec<Newest>,
    /// Each author's work as of the last look.
    work: Vec<Work>,
    /// Newest first.
    taken: VecDeque<Taken>,
    /// The times of the stretch among those, which counts whole or not at all.
    totalled: Option<[u64; 2]>,
}

impl RecentWork {
    /// Recent work is what mainline took from `since` on, so vans' clocks have no say in it.
    pub fn look(&mut self, session: &Session, ledger: Ledger, since: u64, now: u64) -> Result<()> {
        // This replica's own clock may have been set back.
        let (order, until) = (Order::read(session)?, now.saturating_add(HOUR));
        match self.continues(session, ledger, [since, until])? {
            Some(last) => self.read_since(session, &order, last, ledger)?,
            None => *self = RecentWork::read(session, &order, ledger, [since, until])?,
        }
        self.taken.truncate(self.taken.iter().take_while(|it| it.time >= since).count());
        let mut known = std::mem::take(&mut self.work).into_iter();
        for &(newest, made) in &self.newest {
            let work = known.next().filter(|it| it.newest == newest);
            let work = work.map_or_else(|| Work::of_newest(session, &order, (newest, made)), Ok)?;
            self.work.push(Work { recent_commits: 0, recent: FieldCounts::default(), ..work });
        }
        for commit in self.taken.iter().filter(|it| it.time <= until) {
            let work = &mut self.work[commit.author];
            work.recent_commits += commit.amount.0;
            work.recent = work.recent.plus(commit.amount.1);
        }
        let mut adjustments = vec![Adjustment::default(); self.work.len()];
        for item in RECOUNTS.all(session) {
            let (_, recount) = item?;
            let (member, adjustment) = recount.adjustment(since);
            if let Some(&author) = self.authors.get(member) {
                adjustments[author] = adjustments[author].plus(adjustment);
            }
        }
        for (work, adjustment) in self.work.iter_mut().zip(adjustments) {
            work.recent = adjustment.applied_to(work.recent);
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
    fn continues(
        &mut self,
        session: &Session,
        ledger: Ledger,
        [since, until]: [u64; 2],
    ) -> Result<Option<Ledger>> {
        let Some((root, _)) = self.last.take().filter(|(_, began)| *began <= since) else { return Ok(None) };
        if self.totalled.is_some_and(|[earliest, latest]| earliest < since || until < latest) {
            return Ok(None);
        }
        let Some(last) = LEDGERS.get(session, &root)?.map(|it| it.ledger) else { return Ok(None) };
        if ledger.len().saturating_sub(last.len()) > self.taken.len().max(MOST_COMMITS_READ) as u64 {
            return Ok(None);
        }
        let difference = last.difference(session, ledger)?;
        Ok((last.len() > 0 && difference.lost.is_empty() && difference.written_off.is_empty())
            .then_some(last))
    }

    fn read(
        session: &Session,
        order: &Order,
        ledger: Ledger,
        [since, until]: [u64; 2],
    ) -> Result<RecentWork> {
        let mut work = RecentWork::default();
        for commit in ledger.commits(session, &[]).rev().take(MOST_COMMITS_READ) {
            let (id, summary) = commit?;
            work.note(summary.author, (id, summary.time));
        }
        let stretch = unless_damaged(Stretch::within(session, order, since, until))?.flatten();
        let [start, end] = stretch.as_ref().map_or([0; 2], |it| it.ends);
        if work.add_older(taken_between(session, order, ledger, [end, order.placed()])?, since)?
            && let Some(Stretch { times, authors, .. }) = stretch
        {
            for (name, amount, newest) in authors {
                let author = work.note(name, newest);
                work.taken.push_back(Taken { time: times[0], author, amount });
            }
            work.totalled = Some(times);
            work.add_older(taken_between(session, order, ledger, [0, start])?, since)?;
        }
        Ok(work)
    }

    /// Says whether all of `commits` were taken from `since` on.
    fn add_older(
        &mut self,
        commits: impl Iterator<Item = Result<(CommitId, u64, Summary)>>,
        since: u64,
    ) -> Result<bool> {
        for commit in commits {
            let (id, time, summary) = commit?;
            if time < since {
                return Ok(false);
            }
            let (amount, author) = ((1, summary.counts()), self.note(summary.author, (id, summary.time)));
            self.taken.push_back(Taken { time, author, amount });
        }
        Ok(true)
    }

    fn read_since(&mut self, session: &Session, order: &Order, last: Ledger, ledger: Ledger) -> Result<()> {
        let mut new = BTreeMap::new();
        for commit in ledger.gained_since(session, last) {
            let (id, summary) = commit?;
            let (amount, author) = ((1, summary.counts()), self.note(summary.author, (id, summary.time)));
            if let Some(arrival) = order.arrival_of(session, id)? {
                new.insert((order.place_of(session, id)?, id), Taken { time: arrival.time, author, amount });
            }
        }
        new.into_values().for_each(|taken| self.taken.push_front(taken));
        Ok(())
    }

    /// Returns the number of the commit's author.
    fn note(&mut self, name: String, commit: Newest) -> usize {
        let author = *self.authors.entry(name).or_insert(self.newest.len());
        match self.newest.get_mut(author) {
            Some(newest) => *newest = commit.max(*newest),
            None => self.newest.push(commit),
        }
        author
    }
}
