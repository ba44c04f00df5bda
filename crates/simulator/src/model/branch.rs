//! What one branch ought to hold, and the moves that it may make.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use larch_model::oracle::{Deed, Intent, Occasion, Sight};
use larch_model::{Sides, Value};
use larchdb::{Bytes, CommitId, Origin};

use super::{Commit, Commits, Contents, History, sides};
use crate::violation::{Checked, Problem};
use crate::{Check, trace};

/// A branch as it was read.
#[derive(Clone)]
pub struct Seen {
    pub origin: Origin,
    pub sight: Sight,
    /// All of those.
    pub commits: Commits,
    pub contents: Contents,
}

/// A command that reported a failure, and so may or may not take effect.
#[derive(Clone)]
pub enum Doubt {
    Leaves(Contents),
    /// The simulator does not predict what it leaves, as for an undo. It names the commit, if it is a revert.
    Unpredicted(Option<CommitId>),
}

/// Each key's state before and after.
pub type Change = BTreeMap<Bytes, (Sides, Sides)>;

/// A commit that is new to the fleet.
pub struct Made {
    pub id: CommitId,
    pub change: Change,
    pub purpose: Purpose,
}

/// What a commit says that it is for. Each has its own check.
#[derive(PartialEq)]
pub enum Purpose {
    Seals,
    WritesOff,
    /// It says that the saves before it cancelled out, and has no writes.
    CancelsOut,
    /// It joins these values, which a command gave to provisional keys that showed them already.
    Restates(Contents),
    /// A copy joins these values, in place of merged commits that its original may have undone.
    JoinsMerges(Contents),
    /// A disk image joins these values of its stale commit.
    Rejoins(CommitId, Contents),
    /// Its next commit withdraws the stale one's writes to the same keys.
    Withdraws(CommitId),
    /// Joins these values, which an image's commit has taken away.
    Uncovers(CommitId, Contents),
    /// A depot joins these values of its own, before it takes a disk image's commit from a bundle.
    Keeps(Contents),
    /// A copy joins these values of the merged commits that it has dropped, though it shows them without those.
    Repeats(Contents),
}

#[derive(Clone)]
pub struct BranchModel {
    /// The branch when it last had no saves.
    pub sealed: Seen,
    /// That, with the acknowledged saves since.
    pub working: Contents,
    pub doubts: Vec<Doubt>,
    /// What a revert, a cherry-pick or an import has just committed, in place of saves.
    pub errand: Vec<Deed>,
    /// The values that commands have given to provisional keys which showed them already.
    pub restated: Vec<(Bytes, Value)>,
    /// Whether the crew has tried to delete it.
    pub may_vanish: bool,
    /// Whether the crew has tried to undo, which takes a merge's commits off it again.
    pub may_shrink: bool,
}

impl BranchModel {
    pub fn new(sealed: Seen) -> BranchModel {
        let (working, doubts, errand) = (sealed.contents.clone(), Vec::new(), Vec::new());
        BranchModel {
            sealed,
            working,
            doubts,
            errand,
            restated: Vec::new(),
            may_vanish: false,
            may_shrink: false,
        }
    }

    pub fn has_moved(&self, origin: &Origin) -> bool {
        (origin.mainline, &origin.commits) != (self.sealed.origin.mainline, &self.sealed.origin.commits)
    }

    /// The acknowledged saves, and those with each one that is in doubt.
    fn candidates(&self) -> impl Iterator<Item = &Contents> {
        let doubted = self.doubts.iter().filter_map(|doubt| match doubt {
            Doubt::Leaves(contents) => Some(contents),
            Doubt::Unpredicted(_) => None,
        });
        [&self.working].into_iter().chain(doubted)
    }

    fn unpredicted(&self) -> impl Iterator<Item = Option<CommitId>> {
        self.doubts.iter().filter_map(|doubt| match doubt {
            Doubt::Leaves(_) => None,
            Doubt::Unpredicted(reverted) => Some(*reverted),
        })
    }

    /// A branch that has taken no commits holds just its saves.
    pub fn check_saves(&mut self, history: &History, found: Contents) -> Checked {
        history.oracle.judge_unsealed(&std::mem::take(&mut self.errand), &self.sealed.sight)?;
        let is_allowed = self.unpredicted().next().is_some() || self.candidates().contains(&found);
        Check::SavesSurvive.require(is_allowed, || {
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

    /// What a branch holds under the saves that a command left with its commits, which are `made`.
    ///
    /// An undo of a sealed save can do both in one step: it withdraws the keys that go back to their state before
    /// the commit, and saves the others. The crew commits those next, unless the disk fails first.
    /// A save that restates a provisional key commits that key alone, which changes nothing that the branch shows.
    pub fn under_saves(&self, origin: &Origin, made: &[Made], found: &Contents) -> Option<Contents> {
        (origin.mainline == self.sealed.origin.mainline).then_some(())?;
        let changing = made.iter().filter(|it| !matches!(it.purpose, Purpose::Restates(_))).collect_vec();
        if changing.is_empty() && !self.restated.is_empty() && self.candidates().contains(found) {
            return Some(self.sealed.contents.clone());
        }
        let is_explained = self.unpredicted().next().is_some() && !made.is_empty();
        is_explained.then_some(())?;
        trace::note("work: a command leaves saves on its commits", "");
        let mut contents = self.sealed.contents.clone();
        let changes = changing.iter().flat_map(|it| &it.change);
        contents.extend(changes.map(|(key, (_, new))| (key.clone(), new.clone())));
        Some(contents)
    }

    /// A copy may take its own unsent commits off the default branch, if it `joins` the values that they left there.
    /// Gives those that have left it.
    pub fn check_doubted_merges(
        &mut self,
        history: &mut History,
        author: &str,
        joins: Option<Made>,
        (origin, now, found): (&Origin, &Commits, &Contents),
    ) -> Checked<BTreeSet<CommitId>> {
        let is_dropped = |id: &CommitId| {
            !now.contains(id) && history.commits[id].author == author && !history.written_off.contains(id)
        };
        let dropped = BTreeSet::from_iter(self.sealed.sight.pending.iter().copied().filter(is_dropped));
        if self.may_shrink && joins.is_none() {
            return Ok(dropped);
        }
        let is_comparable = origin.mainline == self.sealed.origin.mainline
            && self.doubts.is_empty()
            && self.errand.is_empty();
        for deed in dropped.iter().filter(|_| is_comparable).flat_map(|&id| history.oracle.writes_of(id)) {
            let is_kept = sides(&self.working, &deed.key).0.is_subset(&sides(found, &deed.key).0);
            Check::SavesSurvive
                .require(is_kept, || format!("a copy dropped its merge of {}", deed.key.escape_ascii()))?;
        }
        self.sealed.sight.pending.retain(|id| !dropped.contains(id));
        Rc::make_mut(&mut self.sealed.commits).retain(|id| !dropped.contains(id));
        // Whatever is not joined must read the same without them.
        let is_joined = |key: &Bytes| joins.as_ref().is_some_and(|it| it.change.contains_key(key));
        for deed in
            dropped.iter().flat_map(|&id| history.oracle.writes_of(id)).filter(|it| !is_joined(&it.key))
        {
            let (key, Seen { origin, sight, contents, .. }) = (&deed.key, &self.sealed);
            let held = history.sides_on(origin.mainline, key);
            history.oracle.judge_branch(sight, key, sides(contents, key), Some(held))?;
        }
        let Some(Made { id, change, purpose: Purpose::JoinsMerges(values) }) = joins else {
            return Ok(dropped);
        };

        trace::note("work: a copy joins the values of a merge", "");
        for (key, (shown, new)) in change {
            let merged = sides(&self.sealed.contents, &key).clone();
            Check::SavesSurvive.require(*sides(&values, &key) == merged, || {
                format!(
                    "it joined {} to {}, where it showed {merged}",
                    sides(&values, &key),
                    key.escape_ascii()
                )
            })?;
            let written = if merged.is_conflict() { Sides(&merged.0 - &shown.0) } else { merged.clone() };
            let occasion = Occasion { commit: id, author, sight: &self.sealed.sight, grain: history.grain };
            history.oracle.record(
                occasion,
                Deed { key: key.clone(), intent: Intent::Join, shown, written },
                None,
            );
            let doubted = self.doubts.iter_mut().filter_map(|doubt| match doubt {
                Doubt::Leaves(contents) => Some(contents),
                Doubt::Unpredicted(_) => None,
            });
            for contents in doubted.chain([&mut self.working, &mut self.sealed.contents]) {
                if *sides(contents, &key) == merged {
                    contents.insert(key.clone(), new.clone());
                }
            }
        }
        let saw = self.sealed.commits.clone();
        let follows =
            saw.iter().flat_map(|id| history.commits[id].follows.iter().chain([id])).copied().collect();
        history.commits.insert(id, Commit { author: author.into(), saw, follows });
        Rc::make_mut(&mut self.sealed.commits).insert(id);
        self.sealed.sight.pending.insert(id);
        Ok(dropped)
    }

    /// A branch that moved has first sealed its saves, unless `under_saves` has found that it rightly keeps them.
    pub fn check_sealing(
        &self,
        history: &mut History,
        author: &str,
        is_copy: bool,
        made: Vec<Made>,
        keeps_saves: bool,
        now: &Commits,
    ) -> Checked {
        // An image of a disk that seals the same saves as its original makes the very same commit.
        let is_repeat = |id: &CommitId| {
            let Some(commit) = history.commits.get(id) else { return false };
            let written = history
                .oracle
                .writes_of(*id)
                .map(|it| (it.key.clone(), (it.shown.clone(), it.written.clone())));
            let written: Change = written.collect();
            commit.author == author
                && commit.saw == self.sealed.commits
                && self.candidates().any(|saves| difference(&self.sealed.contents, saves) == written)
        };
        let has_repeated = is_copy && now.difference(&self.sealed.commits).any(is_repeat);
        let (mut sight, mut saw) = (self.sealed.sight.clone(), self.sealed.commits.clone());
        let mut shown = self.sealed.contents.clone();
        let sealing = made.iter().find(|it| it.purpose == Purpose::Seals).map(|it| it.id);
        if sealing.is_none() && !has_repeated && !keeps_saves && self.unpredicted().next().is_none() {
            self.deeds_of_saves(&Change::new(), is_copy)?;
            history.oracle.judge_unsealed(&self.errand, &sight)?;
        }
        let mut rejoined = Contents::new();
        for Made { id, change, purpose } in made {
            trace::note("work: a commit is made", format_args!("{id:?} {}", describe(&change)));
            let is_first = sealing == Some(id);
            let deeds = match &purpose {
                Purpose::Restates(values) => {
                    trace::note("work: a provisional value is restated", "");
                    joins(values, &shown, |key, value| {
                        self.unpredicted().next().is_some()
                            || self.restated.contains(&(key.clone(), value.clone()))
                    })?
                }
                Purpose::Rejoins(stale, values) => {
                    trace::note("work: an image corrects its commit", "");
                    let rivals = history
                        .commits
                        .iter()
                        .filter(|(id, it)| id.height == stale.height && it.author == author);
                    let rivals = rivals.map(|(id, _)| id).collect_vec();
                    Check::SavesSurvive.require(rivals.len() > 1 && rivals.contains(&stale), || {
                        format!("it took {stale:?} for stale, though no original made a commit in its place")
                    })?;
                    rejoined = values.clone();
                    joins(values, &shown, |key, value| {
                        history
                            .oracle
                            .writes_of(*stale)
                            .any(|it| it.key == key && it.written.0.contains(value))
                    })?
                }
                Purpose::Uncovers(stale, values) => {
                    trace::note("work: the values from under an image's commit are joined", "");
                    let writes =
                        history.oracle.writes_of(*stale).filter(|_| is_forked(history, stale)).collect_vec();
                    let is_due = |key: &Bytes, value| {
                        writes.iter().any(|it| it.key == key && it.shown.0.contains(value))
                    };
                    let join = |(key, written): (&Bytes, &Sides)| {
                        let shown = sides(&shown, key).clone();
                        Deed { key: key.clone(), intent: Intent::Join, shown, written: written.clone() }
                    };
                    let are_due = values.iter().all(|(key, sides)| sides.0.iter().all(|it| is_due(key, it)));
                    Check::SavesSurvive
                        .require(are_due, || format!("it joined a value that {stale:?} never showed"))?;
                    values.iter().map(join).collect()
                }
                Purpose::Keeps(values) => {
                    trace::note("work: a depot keeps its values beside an image's", "");
                    let coming =
                        history.commits.keys().filter(|id| !saw.contains(id) && is_forked(history, id));
                    let writes = coming.flat_map(|&id| history.oracle.writes_of(id)).collect_vec();
                    joins(values, &shown, |key, _| writes.iter().any(|it| it.key == key))?
                }
                Purpose::Repeats(values) => {
                    trace::note("work: a copy joins the values that a merge had repeated", "");
                    let dropped =
                        history.commits.iter().filter(|(id, it)| it.author == author && !now.contains(id));
                    let writes = dropped.flat_map(|(&id, _)| history.oracle.writes_of(id)).collect_vec();
                    joins(values, &shown, |key, value| {
                        writes.iter().any(|it| it.key == key && it.is_in(value, history.grain))
                    })?
                }
                Purpose::Withdraws(stale) => {
                    let withdraw = |key: Bytes| {
                        let shown = sides(&shown, &key).clone();
                        Deed { key, intent: Intent::Revert(*stale), shown, written: Sides::default() }
                    };
                    std::mem::take(&mut rejoined).into_keys().map(withdraw).collect()
                }
                _ if is_first && !self.errand.is_empty() => self.errand.clone(),
                Purpose::Seals if self.unpredicted().next().is_some() => {
                    self.unknown_deeds(history, &sight, &shown, &change)
                }
                _ if is_first && !(has_repeated && change.is_empty()) => {
                    self.deeds_of_saves(&change, is_copy)?
                }
                _ => Check::SavesSurvive
                    .require(change.is_empty(), || describe(&change))
                    .map(|()| Vec::new())?,
            };
            let occasion = Occasion { commit: id, author, sight: &sight, grain: history.grain };
            let mainline = history.mainlines.get(&self.sealed.origin.mainline);
            for deed in deeds {
                let held = mainline.map(|it| sides(&it.contents, &deed.key));
                history.oracle.record(occasion, deed, held);
            }

            if purpose == Purpose::WritesOff {
                saw = mainline.map(|it| it.commits.clone()).unwrap_or_default();
            }
            let inherited = saw.iter().flat_map(|id| history.commits[id].follows.iter().chain([id]));
            let mut follows: BTreeSet<_> = inherited.copied().collect();
            // A write-off changes nothing. Later commits follow what it names, should that turn up.
            for lost in history.writing_off.get(author).into_iter().flatten().filter(|_| change.is_empty()) {
                follows.extend(history.commits[lost].follows.iter().chain([lost]));
            }
            history.commits.insert(id, Commit { author: author.into(), saw: saw.clone(), follows });
            Rc::make_mut(&mut saw).insert(id);
            sight.pending.insert(id);
            if purpose == Purpose::Seals {
                shown.extend(change.into_iter().map(|(key, (_, new))| (key, new)));
            }
        }
        Check::SavesSurvive.require(rejoined.is_empty(), || "an image left its stale writes standing".into())
    }

    /// The saves that a commit seals. It has all of them and no more, though a copy's may be joins.
    fn deeds_of_saves(&self, sealed: &Change, is_copy: bool) -> Checked<Vec<Deed>> {
        let explain = |contents: &Contents| {
            let saves = difference(&self.sealed.contents, contents);
            sealed.keys().all(|key| saves.contains_key(key)).then_some(())?;
            let deed = |(key, (shown, written)): (Bytes, (Sides, Sides))| {
                let (old, new) = sealed.get(&key).map_or((&shown, &shown), |(old, new)| (old, new));
                let is_join = is_copy && new.0 == &shown.0 | &written.0;
                let intent = if *new == written { Intent::Put } else { is_join.then_some(Intent::Join)? };
                // Only a command that failed, and was not predicted, leaves a conflict among the saves.
                let intent = if written.is_conflict() { Intent::Unknown(None) } else { intent };
                (*old == shown).then_some(())?;
                Some(Deed { key, intent, shown, written })
            };
            saves.into_iter().map(deed).collect()
        };
        self.candidates().find_map(explain).ok_or_else(|| {
            let saves = difference(&self.sealed.contents, &self.working);
            Problem::of(
                Check::SavesSurvive,
                format!("it saved {} but sealed {}", describe(&saves), describe(sealed)),
            )
        })
    }

    /// A commit of an unpredicted command. It may also take back writes to keys that it leaves as they are.
    fn unknown_deeds(
        &self,
        history: &History,
        sight: &Sight,
        shown: &Contents,
        change: &Change,
    ) -> Vec<Deed> {
        let mut deeds = Vec::new();
        for reverted in self.unpredicted().unique() {
            let targets = sight.pending.iter().copied().chain(reverted);
            let keys = targets.flat_map(|id| history.oracle.writes_of(id)).map(|deed| &deed.key);
            for key in BTreeSet::from_iter(keys.chain(change.keys())) {
                let shown = sides(shown, key).clone();
                let written = change.get(key).map_or(&shown, |(_, new)| new).clone();
                deeds.push(Deed { key: key.clone(), intent: Intent::Unknown(reverted), shown, written });
            }
        }
        deeds
    }
}

/// Whether the commit's author has made another, and neither follows the other.
fn is_forked(history: &History, id: &CommitId) -> bool {
    let commit = &history.commits[id];
    history.commits.iter().any(|(other, it)| {
        other != id
            && it.author == commit.author
            && !it.follows.contains(id)
            && !commit.follows.contains(other)
    })
}

/// Joins that Larch makes of its own accord. Each must be of a value that the branch shows, and that `is_due`.
fn joins(values: &Contents, shown: &Contents, is_due: impl Fn(&Bytes, &Value) -> bool) -> Checked<Vec<Deed>> {
    let join = |(key, written): (&Bytes, &Sides)| {
        let shown = sides(shown, key).clone();
        let is_right = written.0.iter().all(|value| shown.0.contains(value) && is_due(key, value));
        Check::SavesSurvive.require(is_right, || {
            format!("it joined {written} to {} unasked, where it showed {shown}", key.escape_ascii())
        })?;
        Ok(Deed { key: key.clone(), intent: Intent::Join, shown, written: written.clone() })
    };
    values.iter().map(join).collect()
}

fn difference(old: &Contents, new: &Contents) -> Change {
    let states = |key: &Bytes| {
        let [old, new] = [old, new].map(|contents| sides(contents, key));
        (old != new).then(|| (key.clone(), (old.clone(), new.clone())))
    };
    old.keys().merge(new.keys()).dedup().filter_map(states).collect()
}

fn describe(change: &Change) -> String {
    let one = |(key, (old, new)): (&Bytes, &(Sides, Sides))| format!("{} {old}→{new}", key.escape_ascii());
    format!("{{{}}}", change.iter().take(6).map(one).join(", "))
}
