//! The commits that were pending under each commit. A branch's commits mostly form one long line, so a set of them
//! is kept as a few runs of numbers, and memory follows the number of commits and not its square.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use itertools::Itertools;
use parking_lot::RwLock;

use super::{CommitId, HeldCommit, Sight};
use crate::Result;

#[derive(Default)]
pub struct Lineages(RwLock<Known>);

#[derive(Default)]
struct Known {
    /// Commits are numbered as they are met, each line from its oldest.
    numbers: HashMap<CommitId, usize>,
    of: HashMap<CommitId, Lineage>,
}

#[derive(Clone, Default)]
struct Lineage {
    /// Ascending, with gaps between them.
    runs: Vec<Range<usize>>,
    /// Whether one of them is written off.
    is_broken: bool,
}

impl Lineages {
    pub fn includes(&self, sight: &Sight, writer: &HeldCommit, other: CommitId) -> Result<bool> {
        self.ask(sight, writer, |known, Lineage { runs, .. }| {
            let includes = |number: &usize| {
                runs.get(runs.partition_point(|run| run.end <= *number))
                    .is_some_and(|run| run.contains(number))
            };
            known.numbers.get(&other).is_some_and(includes)
        })
    }

    pub fn is_broken(&self, sight: &Sight, writer: &HeldCommit) -> Result<bool> {
        self.ask(sight, writer, |_, lineage| lineage.is_broken)
    }

    fn ask(
        &self,
        sight: &Sight,
        of: &HeldCommit,
        question: impl Fn(&Known, &Lineage) -> bool,
    ) -> Result<bool> {
        loop {
            let known = self.0.read();
            if let Some(lineage) = known.of.get(&of.id) {
                return Ok(question(&known, lineage));
            }
            drop(known);
            self.0.write().learn(sight, of)?;
        }
    }
}

impl Known {
    /// Works out `writer`'s lineage, and those of the ancestors that were made on its mainline, since theirs are
    /// part of it. The walk stops at commits that its ledger lists, that are written off, or that are not held.
    fn learn(&mut self, sight: &Sight, writer: &HeldCommit) -> Result<()> {
        let (mut alike, mut frontier) = (BTreeSet::new(), vec![writer.id]);
        while let Some(id) = frontier.pop() {
            if !self.of.contains_key(&id)
                && let Some(held) = sight.find(id)?.filter(|held| held.ledger == writer.ledger)
                && alike.insert(id)
            {
                frontier.extend(&held.commit.parents);
            }
        }
        alike.remove(&writer.id);
        for id in alike {
            self.learn_one(sight, &*sight.commit(id)?)?;
        }
        self.learn_one(sight, writer)
    }

    fn learn_one(&mut self, sight: &Sight, writer: &HeldCommit) -> Result<()> {
        let (mut found, mut frontier) = (BTreeSet::new(), writer.commit.parents.clone());
        let mut lineage = Lineage::default();
        while let Some(id) = frontier.pop() {
            if found.contains(&id) || writer.ledger.lists(sight.session, id)? {
                continue;
            }
            found.insert(id);
            if sight.is_written_off(id)? {
                lineage.is_broken = true;
            } else if let Some(held) = sight.find(id)? {
                match self.of.get(&id).filter(|_| held.ledger == writer.ledger) {
                    Some(known) => {
                        lineage.runs.extend_from_slice(&known.runs);
                        lineage.is_broken |= known.is_broken;
                    }
                    None => frontier.extend(&held.commit.parents),
                }
            }
        }
        for id in found {
            let next = self.numbers.len();
            let number = *self.numbers.entry(id).or_insert(next);
            lineage.runs.push(number..number + 1);
        }
        let runs = lineage.runs.into_iter().sorted_by_key(|run| run.start).coalesce(|low, high| {
            if high.start <= low.end { Ok(low.start..low.end.max(high.end)) } else { Err((low, high)) }
        });
        self.of.insert(writer.id, Lineage { runs: runs.collect(), ..lineage });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::held;

    /// A set of ancestors for each of 6,000 commits would have 18 million members.
    #[test]
    fn a_long_line_of_commits_takes_one_run_each() {
        let dir = tempfile::tempdir().unwrap();
        let depot = larchdb::Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let main = depot.branch("main").unwrap();
        main.put("k", "v").unwrap();
        let (first, session) = (main.commit("").unwrap().unwrap(), depot.session().unwrap());
        let next = |parent: &HeldCommit| {
            let mut child = parent.clone();
            (child.commit.parents, child.commit.height) = (vec![parent.id], parent.id.height + 1);
            Some(HeldCommit { id: child.commit.id(), ..child })
        };
        let line = std::iter::successors(held(&session, first).ok(), next).take(6000).collect_vec();

        let (sight, lineages) = (Sight::new(&session, &line), Lineages::default());
        for position in (0..line.len()).map(|number| number * 7 % line.len()) {
            for other in [0, position / 2, position, line.len() - 1] {
                assert_eq!(
                    lineages.includes(&sight, &line[position], line[other].id).unwrap(),
                    other < position
                );
            }
        }
        assert!(lineages.0.read().of.values().all(|lineage| lineage.runs.len() <= 1));
    }
}
