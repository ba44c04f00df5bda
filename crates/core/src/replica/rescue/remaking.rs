//! Mending a depot that has no peer to ask, by making its commits and mainlines again from each other.
//!
//! A node is taken only if it has the hash of a damaged one. So a wrong guess costs only time, and no record changes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{BranchHead, Change, HeldCommit, Ledger, Mainline, State, Version, integrate};
use larch_store::{Damage, Session};
use larch_tree::{Hash, Link, Node, Nodes, Place};
use parking_lot::Mutex;

use super::ranges::{Gap, around, unreadable};
use super::{unless_damaged, updates_in, with_updates};
use crate::replica::dates::ledger_made_from;
use crate::replica::{current, held, retained};
use crate::{Replica, Result, tables};

const ARRIVALS_BACK: [u64; 6] = [1, 8, 64, 512, 4096, 32_768];

/// Reads nodes, and keeps those whose hashes are wanted.
struct Sieve<'a> {
    session: &'a Session,
    wanted: Mutex<HashMap<Hash, Option<Bytes>>>,
}

impl Nodes for Sieve<'_> {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        let node = self.session.read(link)?;
        if let Some(found) = self.wanted.lock().get_mut(&link.hash) {
            *found = Some(node.canonical().clone());
        }
        Ok(node)
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        self.session.write(nodes)
    }
}

impl Sieve<'_> {
    /// Looks at the nodes of `version` that `base` lacks, and says where they cannot be read.
    fn sift(&self, base: Version, version: Version) -> Result<Vec<Gap>> {
        Ok(unless_damaged(unreadable(self, base, version))?.unwrap_or_else(|| vec![Gap::default()]))
    }

    fn sift_mainline(&self, base: Mainline, mainline: Mainline) -> Result<Vec<Gap>> {
        let [old, new] = [base, mainline].map(|it| Version { contents: it.ledger.0, ..Version::default() });
        Ok([self.sift(base.version, mainline.version)?, self.sift(old, new)?].concat())
    }

    fn remake_step(&self, from: Mainline, to: Mainline) -> Result<()> {
        let commits = self.commits_between(from, to)?;
        if !self.sift_mainline(from, to)?.is_empty()
            && let Some((again, _)) = unless_damaged(integrate(self.session, from, &commits))?
        {
            self.sift_mainline(from, again)?;
        }
        for commit in &commits {
            unless_damaged(self.remake_change(commit, &commits, from, to))?;
        }
        Ok(())
    }

    /// A ledger outlives its mainline. Those just before it may share the damage, so it is made from ever earlier ones.
    fn remake_ledger(&self, arrival: u64, damaged: &[&Damage]) -> Result<()> {
        let alone = |ledger: Ledger| Version { contents: ledger.0, ..Version::default() };
        let newest = current(self.session)?.mainline.ledger;
        for back in ARRIVALS_BACK {
            if damaged.iter().all(|it| self.wanted.lock()[&it.link.hash].is_some()) {
                break;
            }
            let made = ledger_made_from(self.session, arrival.saturating_sub(back), arrival);
            if let Some(again) = unless_damaged(made)?.flatten() {
                self.sift(alone(newest), alone(again))?;
            }
        }
        Ok(())
    }

    fn commits_between(&self, from: Mainline, to: Mainline) -> Result<Vec<HeldCommit>> {
        let ids = match unless_damaged(from.ledger.difference(self.session, to.ledger))? {
            Some(difference) => difference.gained,
            None => {
                let number = tables::RETAINED.get(self.session, &to.id())?.unwrap_or_default().number;
                tables::RUNS.get(self.session, &!number)?.map(|run| run.commits).unwrap_or_default()
            }
        };
        ids.into_iter().sorted().map(|id| held(self.session, id)).collect()
    }

    /// Where the change cannot be read, its old states are in the version that it was made on. Its new ones are in
    /// the next commit of the `step` that was made on it, or else in mainline.
    fn remake_change(
        &self,
        commit: &HeldCommit,
        step: &[HeldCommit],
        from: Mainline,
        to: Mainline,
    ) -> Result<()> {
        let (session, Change { before, after }) = (self.session, commit.change);
        let shared = if commit.commit.bulk { from.version } else { Version::default() };
        let (old_gaps, new_gaps) = (self.sift(shared, before)?, self.sift(shared, after)?);
        if old_gaps.is_empty() && new_gaps.is_empty() {
            return Ok(());
        }
        let mainline = retained(session, commit.commit.mainline)?.unwrap_or(from);
        let base = BranchHead::at(mainline).joined(session, &[], mainline, &commit.commit.parents)?.sealed;
        let (mut old_states, mut new_states) = (BTreeMap::new(), BTreeMap::new());
        for gap in old_gaps.iter().chain(&new_gaps) {
            let mut written = BTreeMap::new();
            for update in updates_in(session, Change { before: from.version, after: to.version }, gap.keys())?
            {
                let update = update?;
                written.insert(update.key, update.new);
            }
            // Backwards, so that the first commit to build on this one has the last word.
            for other in step.iter().rev().filter(|other| other.id != commit.id) {
                let is_later = other.id > commit.id && other.author() == commit.author();
                for update in updates_in(session, other.change, gap.keys())? {
                    let update = update?;
                    if is_later {
                        written.insert(update.key, update.old);
                    } else if written.get(&update.key) == Some(&update.new) {
                        written.remove(&update.key);
                    }
                }
            }
            for (key, state) in written {
                let own_side =
                    state.sides(None).into_iter().find(|it| it.commits.contains(&commit.id.short()));
                if state.is_conflict() && own_side.is_none() {
                    continue;
                }
                let (old, new) =
                    (base.state(session, &key)?, own_side.map_or(state, |it| State::Settled(it.value)));
                if old != new {
                    old_states.insert(key.clone(), old);
                    new_states.insert(key, new);
                }
            }
        }
        let start = if commit.commit.bulk { base } else { shared };
        for (version, gaps, states) in [(before, old_gaps, old_states), (after, new_gaps, new_states)] {
            let lost = states.into_iter().filter(|(key, _)| gaps.iter().any(|gap| gap.keys().contains(key)));
            let mut again = start.apply(session, lost.map(Ok))?;
            for keys in around(&gaps) {
                again = with_updates(session, again, Change { before: start, after: version }, keys)?;
            }
            self.sift(shared, again)?;
        }
        Ok(())
    }
}

impl Replica {
    /// Mends those of the `damaged` nodes that need no peer, the least costly way first, and says how many they were.
    #[doc(hidden)]
    pub fn mend_alone(&self, damaged: &[Damage]) -> Result<usize> {
        match self.store().mend_from_within(damaged)? {
            0 if !damaged.is_empty() => match crate::replica::coverage::twin::mend(self, damaged)? {
                0 => self.remake(damaged),
                mended => Ok(mended),
            },
            mended => Ok(mended),
        }
    }

    fn remake(&self, damaged: &[Damage]) -> Result<usize> {
        let session = self.session()?;
        let wanted = Mutex::new(damaged.iter().map(|damage| (damage.link.hash, None)).collect());
        let sieve = Sieve { session: &session, wanted };
        let mut all: Vec<_> = tables::RETAINED.all(&session).map_ok(|(_, it)| it).try_collect()?;
        all.push(Default::default());
        all.sort_by_key(|retained| retained.number);
        for (from, to) in all.iter().tuple_windows().filter(|(from, to)| from.number + 1 == to.number) {
            // A van has few of the commits, and a disk may be full.
            if let Err(error) = sieve.remake_step(from.mainline, to.mainline) {
                tracing::debug!(%error, step = to.number, "a step cannot be made again");
            }
        }
        let by_root = damaged.iter().into_group_map_by(|damage| damage.root.hash());
        for item in tables::ARRIVAL_LEDGERS.all(&session) {
            let (key, root) = item?;
            if let Some(Err(error)) = by_root.get(&root).map(|damaged| sieve.remake_ledger(!key, damaged)) {
                tracing::debug!(%error, %root, "a ledger cannot be made again");
            }
        }
        let found = sieve.wanted.into_inner();
        let nodes = damaged
            .iter()
            .filter_map(|damage| Some((damage, found[&damage.link.hash].clone()?)))
            .collect_vec();
        let count = nodes.len();
        if count > 0 {
            self.store().mend_many(nodes)?;
        }
        Ok(count)
    }
}
