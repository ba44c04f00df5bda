//! What one branch ought to hold, and the moves that it may make.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use larch_model::oracle::{Deed, Intent, Merge, Occasion, Sight, Stint};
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
    /// Of its saves, in days since 1970.
    pub date: u64,
    pub change: Change,
    pub purpose: Purpose,
}

/// What a commit says that it is for. Each has its own check.
#[derive(PartialEq)]
pub enum Purpose {
    Seals,
    WritesOff,
    /// It has no writes, and tells of saves that cancelled out or of a merge.
    Tells,
    /// It joins these values, which a command gave to provisional keys that showed them already.
    Restates(Contents),
    /// It is the part of a revert that cancels what a crew had taken back.
    Cancels(Vec<Deed>),
}

#[derive(Clone)]
pub struct BranchModel {
    /// The branch beneath its saves.
    pub sealed: Seen,
    /// What that was at the first of them, if it has followed mainline since.
    pub start: Option<Seen>,
    /// That, with the acknowledged saves since.
    pub working: Contents,
    pub doubts: Vec<Doubt>,
    pub stint: Stint,
    /// The last value that its open saves gave each key, though they may have deleted it since.
    pub last_values: Contents,
    /// The keys that each of its open saves deleted, if it deleted any.
    pub deletions: Vec<BTreeSet<Bytes>>,
    /// Whether its saves were found on a copy that can tell what it is, and so must be sealed as joins.
    pub is_copied: bool,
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
            start: None,
            working,
            doubts,
            stint: Stint::default(),
            last_values: Contents::new(),
            deletions: Vec::new(),
            is_copied: false,
            errand,
            restated: Vec::new(),
            may_vanish: false,
            may_shrink: false,
        }
    }

    pub fn has_moved(&self, origin: &Origin) -> bool {
        (origin.mainline, &origin.commits) != (self.sealed.origin.mainline, &self.sealed.origin.commits)
    }

    /// The branch has moved to a newer mainline, on which it was `found` with so many `edits` still unsealed.
    pub fn followed_beneath(&self, history: &History, found: Seen, edits: u64) -> Checked<BranchModel> {
        history.check_covers(&self.sealed.commits, &found.commits)?;
        let all = self.candidates().map(|contents| difference(&self.sealed.contents, contents));
        let is_shown =
            |saves: &Change| saves.iter().all(|(key, (_, new))| sides(&found.contents, key) == new);
        // Mainline may have brought the very value of a save that failed.
        let saves = all.filter(is_shown).find(|saves| saves.len() as u64 == edits);
        let saves = saves
            .ok_or_else(|| Problem::of(Check::SavesSurvive, "it follows without its saves".to_owned()))?;
        let mut moved = self.clone();
        moved.blur_if_a_save_failed();
        moved.doubts.clear();
        moved.start.get_or_insert_with(|| self.sealed.clone());
        (moved.working, moved.sealed) = (found.contents.clone(), found);
        for (key, (old, _)) in saves {
            moved.sealed.contents.insert(key, old);
        }
        moved.sealed.contents.retain(|_, state| *state != Value::Absent.into());
        trace::note("work: a branch follows beneath its saves", "");
        Ok(moved)
    }

    /// Whether the key may have another state than when the saves began, in mainline or beneath them. The sides of a
    /// conflict may have gained authors.
    pub fn may_have_moved(&self, history: &History, key: &[u8]) -> bool {
        self.start.as_ref().is_some_and(|start| {
            let states = |it: &Seen| {
                [sides(&it.contents, key), history.sides_on(it.origin.mainline, key)].map(Sides::clone)
            };
            states(start) != states(&self.sealed) || states(start).iter().any(Sides::is_conflict)
        })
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
        self.blur_if_a_save_failed();
        self.acknowledge(found);
        Ok(())
    }

    fn blur_if_a_save_failed(&mut self) {
        if self.candidates().count() > 1 {
            self.stint.blur();
        }
    }

    pub fn acknowledge(&mut self, contents: Contents) {
        if contents != self.working {
            let mut deleted = BTreeSet::new();
            for (key, (before, after)) in difference(&self.working, &contents) {
                self.stint.save(&key, sides(&self.sealed.contents, &key), &before, &after);
                if after == Value::Absent.into() {
                    deleted.insert(key);
                } else {
                    self.last_values.insert(key, after);
                }
            }
            self.deletions.extend((!deleted.is_empty()).then_some(deleted));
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
        // A save may first commit those before it, which `check_sealing` compares with the commit.
        let is_saved = matches!(self.doubts.last(), Some(Doubt::Leaves(contents)) if contents == found);
        let is_explained = (is_saved || self.unpredicted().next().is_some()) && !made.is_empty();
        is_explained.then_some(())?;
        trace::note("work: a command leaves saves on its commits", "");
        let mut contents = self.sealed.contents.clone();
        let changes = changing.iter().flat_map(|it| &it.change);
        contents.extend(changes.map(|(key, (_, new))| (key.clone(), new.clone())));
        Some(contents)
    }

    /// An undo has taken these commits off the default branch, and they are no longer bound for mainline.
    pub fn unmerge(&mut self, commits: &BTreeSet<CommitId>) {
        self.stint.tell(commits.iter().copied(), Merge::Undone);
        self.sealed.sight.pending.retain(|id| !commits.contains(id));
        Rc::make_mut(&mut self.sealed.commits).retain(|id| !commits.contains(id));
    }

    /// A branch that moved has first sealed its saves, unless `under_saves` has found that it rightly keeps them.
    pub fn check_sealing(
        &mut self,
        history: &mut History,
        author: &str,
        is_copy: bool,
        made: Vec<Made>,
        keeps_saves: bool,
        now: &Seen,
    ) -> Checked {
        // The saves have seen only what the branch held when they began.
        let start = self.start.take().unwrap_or_else(|| self.sealed.clone());
        let saved = difference(&self.sealed.contents, &self.working);
        let is_moved = |key: &&Bytes| {
            start.origin.mainline != self.sealed.origin.mainline
                && history.sides_on(start.origin.mainline, key)
                    != history.sides_on(self.sealed.origin.mainline, key)
        };
        let moved = saved.keys().find(is_moved);
        Check::SavesSurvive.require(moved.is_none(), || format!("{moved:?} has moved beneath its save"))?;
        // An image of a disk that seals the same saves as its original makes the very same commit.
        let is_repeat = |id: &CommitId| {
            let Some(commit) = history.commits.get(id) else { return false };
            let written = history
                .oracle
                .writes_of(*id)
                .map(|it| (it.key.clone(), (it.shown.clone(), it.written.clone())));
            let written: Change = written.collect();
            commit.author == author
                && commit.saw == start.commits
                && self.candidates().any(|saves| difference(&self.sealed.contents, saves) == written)
        };
        let has_repeated = is_copy && now.commits.difference(&self.sealed.commits).any(is_repeat);
        self.blur_if_a_save_failed();
        self.stint.is_copied = self.is_copied;
        match made.first() {
            Some(first) => {
                history.oracle.record_stint(first.id, std::mem::take(&mut self.stint), &start.sight)
            }
            None if has_repeated => self.stint = Stint::default(),
            None => {}
        }
        let mut under = if has_repeated { &self.sealed } else { &start };
        let (mut sight, mut saw) = (under.sight.clone(), under.commits.clone());
        let mut shown = self.sealed.contents.clone();
        let sealing = made.iter().find(|it| it.purpose == Purpose::Seals).map(|it| it.id);
        if sealing.is_none() && !has_repeated && !keeps_saves && self.unpredicted().next().is_none() {
            self.deeds_of_saves(&shown, &Change::new())?;
            history.oracle.judge_unsealed(&self.errand, &sight)?;
        }
        for Made { id, date, change, purpose } in made {
            history.decisions.dates.insert(id, date);
            trace::note("work: a commit is made", format_args!("{id:?} {}", describe(&change)));
            let is_first = sealing == Some(id);
            if is_first {
                history.decisions.last_values.insert(id, std::mem::take(&mut self.last_values));
                history.decisions.deletions.insert(id, std::mem::take(&mut self.deletions));
            }
            let deeds = match &purpose {
                Purpose::Restates(values) => {
                    trace::note("work: a provisional value is restated", "");
                    joins(values, &shown, |key, value| {
                        self.unpredicted().next().is_some()
                            || self.restated.contains(&(key.clone(), value.clone()))
                    })?
                }
                Purpose::Cancels(deeds) => self.asked_cancellations(history, author, deeds)?,
                _ if is_first && !self.errand.is_empty() => self.errand.clone(),
                Purpose::Seals if self.unpredicted().next().is_some() => {
                    self.unknown_deeds(history, &sight, &shown, &change)
                }
                _ if is_first && !(has_repeated && change.is_empty()) => {
                    self.deeds_of_saves(&shown, &change)?
                }
                _ => Check::SavesSurvive
                    .require(change.is_empty(), || describe(&change))
                    .map(|()| Vec::new())?,
            };
            let occasion = Occasion { commit: id, author, sight: &sight, grain: history.grain };
            let mainline = history.mainlines.get(&under.origin.mainline);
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
            if under.origin.mainline != self.sealed.origin.mainline {
                under = &self.sealed;
                (sight, saw) = (under.sight.clone(), under.commits.clone());
            }
            Rc::make_mut(&mut saw).insert(id);
            sight.pending.insert(id);
            if purpose == Purpose::Seals {
                shown.extend(change.into_iter().map(|(key, (_, new))| (key, new)));
            }
        }
        Ok(())
    }

    /// Only a depot cancels, and only in the crew's commit that its operator has just reverted.
    fn asked_cancellations(&self, history: &History, author: &str, deeds: &[Deed]) -> Checked<Vec<Deed>> {
        let is_asked = |deed: &Deed| {
            let Intent::Cancel(target) = deed.intent else { return false };
            let is_reverted =
                self.errand.iter().any(|it| it.key == deed.key && it.intent == Intent::Revert(target))
                    || self.unpredicted().contains(&Some(target));
            is_reverted
                && author.starts_with("depot")
                && !history.commits[&target].author.starts_with("depot")
        };
        let unasked = deeds.iter().find(|it| !is_asked(it));
        Check::WritesStand.require(unasked.is_none(), || format!("nobody asked for {unasked:?}"))?;
        Ok(deeds.into())
    }

    /// The saves that a commit seals. It has all of them and no more, and a copy's are joins.
    fn deeds_of_saves(&self, beneath: &Contents, sealed: &Change) -> Checked<Vec<Deed>> {
        let explain = |contents: &Contents| {
            let saves = difference(beneath, contents);
            sealed.keys().all(|key| saves.contains_key(key)).then_some(())?;
            let deed = |(key, (shown, written)): (Bytes, (Sides, Sides))| {
                let (old, new) = sealed.get(&key).map_or((&shown, &shown), |(old, new)| (old, new));
                let (intent, due) = match self.is_copied {
                    true => (Intent::Join, Sides(&shown.0 | &written.0)),
                    false => (Intent::Put, written.clone()),
                };
                // Only a command that failed, and was not predicted, leaves a conflict among the saves.
                let intent = if written.is_conflict() { Intent::Unknown(None) } else { intent };
                (*old == shown && *new == due).then_some(())?;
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
