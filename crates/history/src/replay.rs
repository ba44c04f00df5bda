//! How a depot settles the keys of a step. A write that nothing contests stands as it is. Any other key is replayed
//! from a [`Window`] of its writes, which the index supplies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use larch_tree::Hash;

use super::contest::Contest;
use super::hot_keys::HotKeys;
use super::index::CommitSet;
use super::ledger_line::LedgerLine;
use super::reader::KeyReader;
use super::sight::Answers;
use super::slim_joins::JoinReader;
use super::superseded::Risk;
use super::window::Window;
use super::{CommitId, Forks, HeldCommit, Ledger, Sight, State, Update, Writers};
use crate::Result;

/// What the keys of one step share.
pub struct Replay<'a> {
    pub sight: &'a Sight<'a>,
    /// Mainline's ledger before the step.
    pub merged: Ledger,
    /// The step's commits, and those whose writers each contest has from the start.
    searched: BTreeSet<CommitId>,
    /// Each contest also has all the writers that these lack: ledgers that the step's commits were made on.
    made_on: Vec<Ledger>,
    /// The step's commits that cannot be taken at their word, since something under them is lost or another may doubt them.
    /// So are those with a footing: a write in one's ledger may stand, for a later commit that saw only the footed one.
    unproven: BTreeSet<CommitId>,
    /// The step's commits whose writes may have a [`Risk`].
    risky: BTreeSet<CommitId>,
    /// Finds the other writers that a ledger lacks.
    beyond: Answers<Hash, Arc<Writers>>,
    pub joins: JoinReader,
    pub forks: Arc<Forks>,
}

impl<'a> Replay<'a> {
    pub fn new(
        sight: &'a Sight<'a>,
        merged: Ledger,
        commits: &[HeldCommit],
        mut searched: BTreeSet<CommitId>,
    ) -> Result<Replay<'a>> {
        let forks = sight.forks()?;
        let mut unproven = BTreeSet::new();
        for held in commits {
            searched.insert(held.id);
            let is_unproven = is_on_lost_work(sight, held)?
                || sight.is_footed(held.id)?
                || sight.may_carry_lost_work(held)?
                || forks.is_suspect(sight, held.id)?;
            unproven.extend(is_unproven.then_some(held.id));
        }
        let joins = JoinReader::new(sight.session)?;
        let risky = commits.iter().filter(|held| Risk::is_possible_in(held)).map(|held| held.id).collect();
        let made_on = LedgerLine::of(sight.session).earliest(commits.iter().map(|held| held.ledger));
        Ok(Replay {
            sight,
            merged,
            searched,
            made_on,
            unproven,
            risky,
            beyond: Answers::new([]),
            joins,
            forks,
        })
    }

    /// The states of ascending keys.
    pub fn settle_all(
        &self,
        contests: Vec<Contest>,
        hot: &HotKeys,
    ) -> Result<impl Iterator<Item = Result<(Bytes, State)>>> {
        // Withdrawals come in thousands and need their keys' older writers, so one search serves a whole part.
        // So do unproven writes.
        let mut marked = Vec::new();
        for contest in &contests {
            let is_unproven = contest.writes.iter().any(|write| self.unproven.contains(&write.commit));
            marked.extend(is_unproven.then(|| contest.key().clone()));
            for write in contest.writes.iter().filter(|write| write.update.is_none()) {
                marked
                    .extend((!self.sight.commit(write.commit)?.marks.is_empty()).then(|| write.key.clone()));
            }
        }
        marked.dedup();
        let found = if marked.is_empty() { Vec::new() } else { self.unseen_by(Ledger::default(), &marked)? };
        let mut older: BTreeMap<_, _> = marked.into_iter().zip(found).collect();
        let survivors = hot.take(&contests);
        Ok(contests.into_iter().map(move |contest| {
            if self.is_uncontested(&contest)? {
                return Ok(contest.into_uncontested().expect("it has a lone write"));
            }
            let reader = KeyReader::of(self.sight, &contest);
            if let Some(&survivor) = survivors.get(contest.key())
                && let Some(state) = hot.follow(&reader, survivor, &contest)?
            {
                return Ok((contest.key().clone(), reader.restore(state)?));
            }
            let mut window = Window::new(self, &contest, &reader)?;
            if let Some(older) = older.remove(contest.key()) {
                window.learn(Ledger::default(), older)?;
            }
            let state = window.settle()?;
            if !state.is_conflict() {
                window.teach(hot)?;
            }
            Ok((contest.key().clone(), reader.restore(state)?))
        }))
    }

    pub fn is_uncontested(&self, contest: &Contest) -> Result<bool> {
        let Some((writer, Update { key, old, new })) = contest.lone_write() else { return Ok(false) };
        let is_risky = self.risky.contains(&writer)
            && Risk::of(self.sight, &*self.sight.commit(writer)?, key, [old, new])?.is_some();
        Ok(!is_risky && !self.unproven.contains(&writer))
    }

    /// The writers of each key that `ledger` lacks. Those that its contest has may be left out.
    pub fn unseen_by(&self, ledger: Ledger, sorted_keys: &[Bytes]) -> Result<Vec<Vec<CommitId>>> {
        let writers = self.beyond.get_or(ledger.hash(), || {
            let line = LedgerLine::of(self.sight.session);
            if self.made_on.iter().any(|&earlier| line.leads(earlier, ledger)) {
                return Ok(Arc::default());
            }
            let mut unseen = CommitSet::between(self.sight, ledger, self.merged)?;
            unseen.listed.retain(|id| !self.searched.contains(id));
            Ok(Arc::new(Writers::indexed(self.sight, unseen)?))
        })?;
        writers.of(self.sight, sorted_keys)
    }
}

/// Whether `held` was made on a pending commit that is written off, so that its old states prove nothing.
pub fn is_on_lost_work(sight: &Sight, held: &HeldCommit) -> Result<bool> {
    Ok(!held.commit.is_format_1() && sight.has_lost_ancestor(held)?)
}
