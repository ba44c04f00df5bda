//! What one branch ought to hold, and the moves that it may make.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use larchdb::{Bytes, CommitId, Origin, State};

use super::{ABSENT, Commit, Commits, Contents, History, show, values};
use crate::violation::Checked;
use crate::{Check, trace};

/// A branch as it was read.
#[derive(Clone)]
pub struct Seen {
    pub origin: Origin,
    pub commits: Commits,
    pub contents: Contents,
}

/// A save that reported a failure, and so may or may not take effect.
#[derive(Clone)]
pub enum Doubt {
    Leaves(Contents),
    /// The model does not predict an undo, a revert or a resolution. It holds the product to the result.
    Unpredicted,
}

/// Each key's state before and after.
pub type Change = BTreeMap<Bytes, (State, State)>;

#[derive(Clone)]
pub struct BranchModel {
    /// The branch when it last had no saves.
    pub sealed: Seen,
    /// That, with the acknowledged saves since.
    pub working: Contents,
    pub doubts: Vec<Doubt>,
    /// Whether the crew has tried to delete it.
    pub may_vanish: bool,
}

impl BranchModel {
    pub fn new(seen: Seen) -> BranchModel {
        BranchModel { working: seen.contents.clone(), sealed: seen, doubts: Vec::new(), may_vanish: false }
    }

    pub fn has_moved(&self, origin: &Origin) -> bool {
        (origin.mainline, &origin.commits) != (self.sealed.origin.mainline, &self.sealed.origin.commits)
    }

    /// Whether `test` holds for the acknowledged saves, or for those and one that is in doubt.
    fn allows(&self, test: impl Fn(&Contents) -> bool) -> bool {
        test(&self.working)
            || self.doubts.iter().any(|doubt| match doubt {
                Doubt::Leaves(contents) => test(contents),
                Doubt::Unpredicted => true,
            })
    }

    /// A branch that has taken no commits holds just its saves.
    pub fn check_saves(&mut self, found: Contents) -> Checked {
        Check::SavesSurvive.require(self.allows(|contents| *contents == found), || {
            format!("it differs from its saves: {}", describe(&difference(&self.working, &found)))
        })?;
        self.acknowledge(found);
        Ok(())
    }

    pub fn acknowledge(&mut self, contents: Contents) {
        if contents != self.working {
            self.doubts.clear();
            self.working = contents;
        }
    }

    /// A branch that moved has first sealed its saves. `made` are its commits that are new to the fleet.
    pub fn check_sealing(
        &self,
        history: &mut History,
        author: &str,
        made: Vec<(CommitId, Change)>,
        now: &Commits,
    ) -> Checked {
        let sealed: Change = made.iter().flat_map(|(_, change)| change.clone()).collect();
        // A copy's saves may have been committed already by the disk that it was copied from.
        let twins = now.difference(&self.sealed.commits).filter_map(|id| history.commits.get(id));
        let twins = twins.filter(|it| it.author == author && it.saw == self.sealed.commits).collect_vec();
        let is_sealed = |contents: &Contents| {
            let saves = difference(&self.sealed.contents, contents);
            let in_twin = |key, new| {
                twins.iter().any(|twin| twin.writes.get(key).is_some_and(|[_, it]| *it == values(new)))
            };
            sealed.iter().all(|(key, update)| saves.get(key) == Some(update))
                && saves.iter().all(|(key, (_, new))| sealed.contains_key(key) || in_twin(key, new))
        };
        Check::SavesSurvive.require(self.allows(is_sealed), || {
            let saves = difference(&self.sealed.contents, &self.working);
            format!("it saved {} but sealed {}", describe(&saves), describe(&sealed))
        })?;

        let (base, mut saw) = (self.sealed.origin.mainline, self.sealed.commits.clone());
        for (id, change) in made {
            trace::note("work: a commit is made", format_args!("{id:?} {}", describe(&change)));
            let inherited = saw.iter().flat_map(|id| history.commits[id].outranks.iter().chain([id]));
            let mut outranks: BTreeSet<_> = inherited.copied().collect();
            // Only a write-off changes nothing. Later commits outrank what it names, should that turn up.
            for lost in history.writing_off.get(author).into_iter().flatten().filter(|_| change.is_empty()) {
                outranks.extend(history.commits[lost].outranks.iter().chain([lost]));
            }
            let writes =
                change.into_iter().map(|(key, (old, new))| (key, [&old, &new].map(values))).collect();
            let commit = Commit { author: author.into(), base, saw: saw.clone(), outranks, writes };
            history.commits.insert(id, commit);
            Rc::make_mut(&mut saw).insert(id);
        }
        Ok(())
    }
}

fn difference(old: &Contents, new: &Contents) -> Change {
    let states = |key: &Bytes| {
        let [old, new] = [old, new].map(|contents| contents.get(key).unwrap_or(ABSENT));
        (old != new).then(|| (key.clone(), (old.clone(), new.clone())))
    };
    old.keys().merge(new.keys()).dedup().filter_map(states).collect()
}

fn describe(change: &Change) -> String {
    let one = |(key, (old, new)): (&Bytes, &(State, State))| {
        format!("{} {}→{}", key.escape_ascii(), show(&values(old)), show(&values(new)))
    };
    format!("{{{}}}", change.iter().take(6).map(one).join(", "))
}
