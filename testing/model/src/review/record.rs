//! What each commit did and had seen, and what review must make of that. It knows nothing of how depots decide.

mod commands;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larchdb::{Bytes, CommitId, Hash, KeyRange, LogEntry, Mark, Replica, Role, Snapshot, State, Status};

pub use self::commands::{Command, Setting, States};
use super::{KEYS, MOST_DELETES, MOST_EDITS, NAMED};
use crate::Fault;
use crate::violation::Checked;

type Commits = BTreeSet<CommitId>;
type Values = BTreeSet<Option<Bytes>>;

#[derive(Default)]
struct Write {
    shown: Values,
    /// What it gives the key. A withdrawal gives nothing.
    gives: Values,
    targets: Commits,
    adds: bool,
    /// Whether it withdraws a write, and so gives a value to a key that had none.
    restores: bool,
    deletes: bool,
}

struct Deed {
    author: String,
    date: u64,
    merged: Commits,
    pending: Commits,
    is_rejection: bool,
    /// Whether it is a rejection that named saves, and took only some of their keys.
    is_narrowed: bool,
    /// Whether it can withdraw a withdrawal, as a rejection and an operator's revert can.
    overrules: bool,
    writes: BTreeMap<Bytes, Write>,
}

impl Deed {
    fn saw(&self, id: &CommitId) -> bool {
        self.merged.contains(id) || self.pending.contains(id)
    }
}

#[derive(Default)]
pub struct Record {
    deeds: BTreeMap<CommitId, Deed>,
    accepted: Commits,
    /// Writes that have stood in some depot's mainline.
    released: BTreeSet<(CommitId, Bytes)>,
    /// For each commit, those with which it first merged anywhere.
    first_steps: BTreeMap<CommitId, Commits>,
    stamps: BTreeMap<Commits, Hash>,
    pub happened: BTreeSet<String>,
}

pub fn values(state: &State) -> Values {
    match state {
        State::Settled(value) => [value.clone()].into(),
        State::Conflict(sides) => sides.iter().map(|side| side.value.clone()).collect(),
    }
}

pub fn log(version: &Snapshot) -> Checked<Vec<LogEntry>> {
    Ok(version.log()?.try_collect::<_, Vec<_>, _>()?.into_iter().sorted_by_key(|it| it.id).collect())
}

/// The commits that each step of a depot's mainline took.
pub fn steps(entries: &[LogEntry]) -> Vec<Commits> {
    let step_of = |entry: &LogEntry| {
        Commits::from_iter(entries.iter().filter(|it| it.taken == entry.taken).map(|it| it.id))
    };
    entries.iter().map(step_of).unique().collect()
}

impl Record {
    /// Notes the commits that the replica has just made for that `command`.
    pub fn learn_from(&mut self, replica: &Replica, command: &Command) -> Checked<Commits> {
        let (status, mut made) = (replica.status()?, Commits::new());
        let all = log(&status.mainline)?.into_iter().chain(status.inbox).sorted_by_key(|it| it.id);
        for LogEntry { id, summary, .. } in all {
            if self.deeds.contains_key(&id) || summary.author != replica.name() {
                continue;
            }
            let commit = replica.show(&id.to_string())?;
            let (mainline, parents) =
                commit.base().ok_or_else(|| Fault::Failed.with("a new commit is not kept"))?;
            let base =
                if id.height == 1 { Vec::new() } else { log(&replica.snapshot(&mainline.to_string())?)? };
            let merged = Commits::from_iter(base.iter().map(|it| it.id));
            let ancestors = parents.iter().flat_map(|it| self.deeds[it].pending.iter().chain([it]));
            let pending = ancestors.filter(|it| !merged.contains(it)).copied().collect();
            let mut writes = BTreeMap::<Bytes, Write>::new();
            for update in commit.updates_as_made(KeyRange::ALL)? {
                let larchdb::Update { key, old, new } = update?;
                let (was_there, is_there) = (old.value().is_some(), new.value().is_some());
                let (adds, deletes) = (is_there && !was_there, was_there && !is_there);
                writes.insert(
                    key,
                    Write { shown: values(&old), gives: values(&new), adds, deletes, ..Write::default() },
                );
            }
            for marked in commit.marks(KeyRange::ALL)? {
                let (key, mark) = marked?;
                let write = writes.entry(key).or_default();
                write.targets.extend(mark.targets());
                write.restores = write.adds && !write.targets.is_empty();
                write.adds &= write.targets.is_empty();
                write.gives.retain(|_| !matches!(mark, Mark::Withdraw(_) | Mark::Omit(..)));
            }
            let (date, is_rejection) = (summary.time / 86_400, matches!(command, Command::Reject { .. }));
            let overrules =
                is_rejection || replica.role() == Role::Depot && matches!(command, Command::Revert { .. });
            let is_narrowed =
                matches!(command, Command::Reject { is_named: true, range, .. } if *range != KeyRange::ALL);
            let deed = Deed {
                author: summary.author,
                date,
                merged,
                pending,
                is_rejection,
                is_narrowed,
                overrules,
                writes,
            };
            self.deeds.insert(id, deed);
            made.insert(id);
        }
        Ok(made)
    }

    pub fn accept(&mut self, id: CommitId) {
        self.accepted.insert(id);
    }

    /// Either depot of a sync may have been the first to merge a write. One must have had cause, and the other may take its
    /// word.
    pub fn judge_releases<'a>(&mut self, depots: impl Iterator<Item = &'a Replica>) -> Checked {
        let all = depots.map(|it| Ok(steps(&log(&it.status()?.mainline)?))).collect::<Checked<Vec<_>>>()?;
        let known = Commits::from_iter(self.first_steps.keys().copied());
        for step in all.iter().flatten() {
            (step - &known).into_iter().for_each(|id| self.first_steps.entry(id).or_default().extend(step));
        }
        let mut leaks = Vec::new();
        for steps in &all {
            for &id in steps.iter().flatten() {
                leaks.extend(self.leaks_of(id, steps).into_iter().map(|key| (id, key, steps)));
            }
        }
        leaks.into_iter().try_for_each(|(id, key, steps)| {
            Fault::Unreviewed.unless(self.released.contains(&(id, key.clone())), || {
                format!("{id:?} brought {key:?} in {steps:?}, with only {:?} accepted", self.accepted)
            })
        })
    }

    pub fn judge(&mut self, replica: &Replica) -> Checked {
        let status = replica.status()?;
        let entries = log(&status.mainline)?;
        let merged = Commits::from_iter(entries.iter().map(|it| it.id));
        let stamp = *self.stamps.entry(merged.clone()).or_insert(status.mainline.stamp());
        Fault::Order.unless(stamp == status.mainline.stamp(), || format!("{merged:?} made two mainlines"))?;
        for key in KEYS {
            self.judge_key(&merged, key, values(&status.mainline.state(key)?))?;
        }
        if replica.role() == Role::Depot {
            self.judge_holds(&status, &merged)?;
        }
        Ok(())
    }

    fn writes<'a>(
        &'a self,
        among: &'a Commits,
        key: &'a [u8],
    ) -> impl Iterator<Item = (CommitId, &'a Write)> + Clone {
        among.iter().filter_map(move |id| Some((*id, self.deeds[id].writes.get(key)?)))
    }

    fn is_rejected(&self, id: CommitId, key: &[u8], among: &Commits) -> bool {
        self.writes(among, key).any(|(by, it)| self.deeds[&by].is_rejection && it.targets.contains(&id))
    }

    fn is_withdrawn(&self, id: CommitId, key: &[u8], among: &Commits) -> bool {
        let naming = |id| self.writes(among, key).filter(move |(_, it)| it.targets.contains(&id));
        naming(id).any(|(by, _)| !naming(by).any(|(it, _)| self.deeds[&it].overrules))
    }

    /// A write shows unless it is withdrawn, or a standing write was shown it or something that had replaced it.
    fn judge_key(&self, merged: &Commits, name: &str, found: Values) -> Checked {
        let key = name.as_bytes();
        let all = self.writes(merged, key);
        let standing = all.clone().filter(|(id, _)| !self.is_withdrawn(*id, key, merged)).collect_vec();
        let shown_to = |(id, write): (CommitId, &Write)| {
            let is_shown = |(other, it): &(CommitId, &Write)| {
                self.deeds[&id].saw(other) && !it.gives.is_disjoint(&write.shown)
            };
            all.clone().filter(is_shown).collect_vec()
        };
        let plain = standing.iter().copied().filter(|(_, it)| it.targets.is_empty());
        let mut frontier = plain.clone().flat_map(shown_to).collect_vec();
        let mut replaced = Commits::new();
        while let Some(write) = frontier.pop() {
            // A put-back withdraws, and replaces nothing.
            frontier.extend(if replaced.insert(write.0) && write.1.targets.is_empty() {
                shown_to(write)
            } else {
                Vec::new()
            });
        }
        for (id, write) in plain.filter(|(id, _)| !replaced.contains(id)) {
            Fault::Lost
                .unless(write.gives.is_subset(&found), || format!("{name} is {found:?}, without {id:?}"))?;
        }
        let allowed =
            standing.iter().filter(|(id, _)| !replaced.contains(id)).flat_map(|(_, it)| it.gives.clone());
        let mut allowed = Values::from_iter(allowed);
        // Before the first commit, every key was absent.
        allowed.extend(standing.first().is_none_or(|(id, _)| id.height > 1).then_some(None));
        Fault::CameBack
            .unless(found.is_subset(&allowed), || format!("{name} is {found:?}, and not within {allowed:?}"))
    }

    /// The writes of a commit that review looks at, if it merges along with the `others`: all but those which take back
    /// its author's own among them.
    fn reviewed<'a>(
        &'a self,
        id: CommitId,
        others: &'a Commits,
    ) -> impl Iterator<Item = (&'a Bytes, &'a Write)> {
        let deed = &self.deeds[&id];
        let is_own = move |it: &CommitId| others.contains(it) && self.deeds[it].author == deed.author;
        let writes = deed.writes.iter().filter(|_| deed.author.starts_with('v'));
        writes.filter(move |(_, it)| it.targets.is_empty() || !it.targets.iter().all(is_own))
    }

    /// Those of them that can bring something into a mainline of the `merged` commits. Taking back a rejected write cannot.
    fn effective<'a>(
        &'a self,
        id: CommitId,
        others: &'a Commits,
        merged: &'a Commits,
    ) -> impl Iterator<Item = (&'a Bytes, &'a Write)> {
        self.reviewed(id, others).filter(move |(key, write)| {
            let is_own =
                |it: &CommitId| others.contains(it) && self.deeds[it].author == self.deeds[&id].author;
            write.targets.is_empty()
                || write.targets.iter().any(|it| !is_own(it) && !self.is_rejected(*it, key, merged))
        })
    }

    /// Whether the write is of a kind that was rejected in its commit or beneath it, before its crew heard of that.
    fn continues_a_slip(&self, id: CommitId, write: &Write, among: &Commits) -> bool {
        let deed = &self.deeds[&id];
        let unheard =
            among.iter().filter(|it| !deed.saw(it)).map(|it| &self.deeds[it]).filter(|it| it.is_rejection);
        unheard.flat_map(|it| &it.writes).any(|(key, rejection)| {
            let beneath = rejection.targets.iter().filter(|it| **it == id || deed.pending.contains(it));
            let own = beneath.map(|it| &self.deeds[it]).filter(|it| it.author == deed.author);
            own.map(|it| &it.writes[key]).any(|it| !it.adds && !write.adds && (write.deletes || !it.deletes))
        })
    }

    /// Whether the write is left of a save that was rejected by range, or may be a copy of a record that has come back.
    fn is_the_rest(&self, id: CommitId, write: &Write, among: &Commits) -> bool {
        let deed = &self.deeds[&id];
        let mut unheard =
            among.iter().filter(|it| !deed.saw(it)).map(|it| &self.deeds[it]).filter(|it| it.is_rejection);
        unheard.any(|rejection| {
            let named =
                rejection.writes.iter().flat_map(|(key, it)| it.targets.iter().map(move |id| (id, key)));
            let mut beneath = named.filter(|(it, _)| **it == id || deed.pending.contains(it));
            let is_a_move = write.adds && self.new_keys_over(rejection, &deed.author) > 1;
            beneath.any(|(it, key)| {
                rejection.is_narrowed && *it == id || is_a_move && self.deeds[it].writes[key].deletes
            })
        })
    }

    /// How many keys the `author` added in the commits that a `rejection` names, and in those on top of them.
    fn new_keys_over(&self, rejection: &Deed, author: &str) -> usize {
        let named = Commits::from_iter(rejection.writes.values().flat_map(|it| it.targets.clone()));
        let over = self.deeds.iter().filter(|(id, it)| {
            it.author == author && (named.contains(id) || !it.pending.is_disjoint(&named))
        });
        over.flat_map(|(_, it)| it.writes.values()).filter(|it| it.adds).count()
    }

    /// `id`, and its author's commits of that date which it had seen.
    fn day_until(&self, id: CommitId) -> Vec<CommitId> {
        let last = &self.deeds[&id];
        let is_of_day = |it: &Deed| (&it.author, it.date) == (&last.author, last.date);
        self.deeds
            .iter()
            .filter(|(it, deed)| is_of_day(deed) && (**it == id || last.saw(it)))
            .map(|it| *it.0)
            .collect()
    }

    /// What the `commits` of one `step` did to mainline: the last standing write to each key, and whether all only added.
    fn net<'a>(
        &'a self,
        commits: &Commits,
        step: &'a Commits,
        merged: &'a Commits,
    ) -> BTreeMap<&'a Bytes, (CommitId, &'a Write, bool)> {
        let mut last = BTreeMap::<_, (_, _, bool)>::new();
        for &id in commits.intersection(step) {
            for (key, write) in
                self.effective(id, step, merged).filter(|(key, _)| !self.is_withdrawn(id, key, step))
            {
                // Another depot may have taken it along with the write that it withdraws.
                if self
                    .first_steps
                    .get(&id)
                    .is_some_and(|first| self.effective(id, first, merged).all(|it| it.0 != key))
                {
                    continue;
                }
                let is_new = last.get(key).map_or(write.adds, |it| it.2);
                last.insert(key, (id, write, is_new));
            }
        }
        last
    }

    /// Whether the write adds its key, or replaces only a value that such a write `among` those had given it.
    fn builds_on_nothing(&self, id: CommitId, key: &[u8], among: &Commits) -> bool {
        let (deed, write) = (&self.deeds[&id], &self.deeds[&id].writes[key]);
        let mut beneath =
            self.writes(among, key).filter(|(other, it)| deed.saw(other) && it.gives == write.shown);
        write.adds
            || write.targets.is_empty()
                && write.shown.iter().all(Option::is_some)
                && beneath.any(|(other, _)| self.builds_on_nothing(other, key, among))
    }

    /// The keys that a commit newly brought into the mainline of those `steps`, beyond its author's limits and unaccepted.
    fn leaks_of(&mut self, id: CommitId, steps: &[Commits]) -> Vec<Bytes> {
        let Some(step) = steps.iter().find(|it| it.contains(&id)) else { return Vec::new() };
        // Another depot may take the same commits in other steps.
        let first_step = self.first_steps[&id].clone();
        let merged = Commits::from_iter(steps.iter().flatten().copied());
        // A withdrawal that comes along with all its targets brings nothing in.
        let standing = self.effective(id, &first_step, &merged).filter(|(key, _)| {
            !self.is_withdrawn(id, key, step) && self.effective(id, step, &merged).any(|it| it.0 == *key)
        });
        let fresh =
            standing.map(|(key, _)| (id, key.clone())).filter(|it| !self.released.contains(it)).collect_vec();
        if fresh.is_empty() || self.accepted.contains(&id) {
            self.released.extend(fresh);
            return Vec::new();
        }
        let deed = &self.deeds[&id];
        let is_of_day =
            |it: &&CommitId| (&self.deeds[it].author, self.deeds[it].date) == (&deed.author, deed.date);
        let earlier = self.day_until(id).into_iter().rev().take_while(|it| !self.accepted.contains(it));
        let later = step.range(id..).filter(is_of_day).take_while(|it| !self.accepted.contains(it));
        let day = Commits::from_iter(earlier.chain(later.copied()));
        // What follows an accepted commit is judged on top of that, even within one step.
        let accepted = self.accepted.iter().filter(|it| deed.saw(it) && self.deeds[it].author == deed.author);
        let is_decided = |it: &CommitId| accepted.clone().any(|last| last == it || self.deeds[last].saw(it));
        let own = self.deeds.keys().filter(|it| self.deeds[it].author == deed.author && !is_decided(it));
        let own = Commits::from_iter(own.copied());
        let day = &day & &own;
        // For each value that the day did away with: the write, and whether it deleted the key for the rest of the step.
        let (mut replaced, mut edits) = (BTreeMap::new(), 0);
        for step in steps {
            let (all, of_day) = (self.net(&own, step, &merged), &day & step);
            // The value that the day replaced was the crew's own, and never in mainline.
            let was_own = |key: &Bytes| {
                let mut standing = self.writes(&of_day, key).filter(|it| !self.is_withdrawn(it.0, key, step));
                standing.next().is_some_and(|(first, _)| self.builds_on_nothing(first, key, &(&own & step)))
            };
            for (key, (by, write, is_new)) in self.net(&day, step, &merged) {
                let (_, last, was_absent) = all[key];
                if !is_new && !was_absent && !was_own(key) {
                    // A rejected wipe still counts towards the deletions, but holds up none of the day's other edits.
                    edits += usize::from(
                        !write.deletes || step.contains(&id) || !self.is_rejected(by, key, &merged),
                    );
                    replaced.insert((by, key), write.deletes && last.deletes);
                }
            }
        }
        let (leaks, released): (Vec<_>, Vec<_>) = fresh.into_iter().partition(|(_, key)| {
            let write = &deed.writes[key];
            let is_on_rejected = deed.pending.iter().any(|it| self.is_rejected(*it, key, step));
            let deletes = replaced.iter().find(|it| it.0.0 == id && it.0.1 == key).map(|it| it.1);
            deed.author == NAMED
                || is_on_rejected && write.targets.is_empty()
                || deletes == Some(&true) && replaced.values().filter(|it| **it).count() > MOST_DELETES
                || deletes.is_some() && edits > MOST_EDITS
        });
        self.released.extend(released);
        leaks.into_iter().map(|it| it.1).collect()
    }

    fn has_cause(&self, id: CommitId, here: &Commits, merged: &Commits) -> bool {
        let (deed, waiting) = (&self.deeds[&id], here - merged);
        let day = self.day_until(id).into_iter().flat_map(|it| self.reviewed(it, &waiting));
        let day = day.collect_vec();
        // A new key replaces a record that an operator's revert has brought back meanwhile.
        let restoring = merged.iter().filter(|it| !deed.saw(it)).map(|it| &self.deeds[it]);
        let restoring = restoring.filter(|it| it.overrules && !it.is_rejection).collect_vec();
        let replaces = |key: &Bytes, write: &Write| {
            !write.adds || restoring.iter().any(|it| it.writes.get(key).is_some_and(|it| it.restores))
        };
        // A wipe puts back the keys that its crew had just added.
        let wiped = deed.writes.iter().filter(|(_, it)| it.deletes && !it.gives.is_empty());
        // A put-back to a rejected value builds on that, like any save.
        let follows = |(key, write): (&Bytes, &Write)| {
            !write.gives.is_empty()
                && deed.pending.difference(&write.targets).any(|it| self.is_rejected(*it, key, here))
        };
        deed.writes.iter().any(follows)
            || self.reviewed(id, &waiting).chain(wiped).any(|(key, write)| {
                deed.author == NAMED
                    || self.is_the_rest(id, write, here)
                    || self.continues_a_slip(id, write, here)
                    || write.deletes && day.iter().filter(|it| it.1.deletes).count() > MOST_DELETES
                    || replaces(key, write)
                        && day.iter().filter(|it| replaces(it.0, it.1)).count() > MOST_EDITS
            })
    }

    /// Nothing is held without cause, and nothing waits but for a missing commit or a held one that its branch had.
    fn judge_holds(&mut self, status: &Status, merged: &Commits) -> Checked {
        let here = merged | &status.inbox.iter().map(|it| it.id).collect();
        let held = Commits::from_iter(status.held.iter().map(|hold| hold.commit));
        self.happened.extend(status.held.iter().map(|hold| format!("held: {}", hold.reason.name())));
        // A commit merges only along with its rejection, which may rest on a later commit that is held.
        let (mut stopped, mut known) = (held.clone(), 0);
        while std::mem::replace(&mut known, stopped.len()) < stopped.len() {
            for rejection in here.difference(merged).map(|it| &self.deeds[it]).filter(|it| it.is_rejection) {
                let named =
                    rejection.writes.values().flat_map(|it| &it.targets).filter(|it| !merged.contains(it));
                let waits = !rejection.pending.is_disjoint(&stopped);
                stopped.extend(named.filter(|_| waits));
            }
        }
        for id in status.inbox.iter().map(|it| it.id) {
            let deed = &self.deeds[&id];
            if !held.contains(&id) {
                let may_wait = stopped.contains(&id)
                    || !deed.pending.is_disjoint(&stopped)
                    || !(&deed.merged | &deed.pending).is_subset(&here);
                // No depot takes a held member's word for what has merged elsewhere.
                let is_unheeded = deed.author == NAMED && !deed.merged.is_disjoint(&stopped);
                Fault::Stuck
                    .unless(may_wait || is_unheeded, || format!("{id:?} waits for nothing of its own"))?;
                continue;
            }
            let has_cause = self.has_cause(id, &here, merged);
            Fault::Stuck.unless(has_cause, || format!("{id:?} is held for no cause"))?;
        }
        let rejected =
            merged.iter().map(|it| &self.deeds[it]).filter(|it| it.is_rejection).flat_map(|it| &it.writes);
        for (key, target) in rejected.flat_map(|(key, write)| write.targets.iter().map(move |it| (key, it))) {
            let is_withdrawal = !self.deeds[target].writes[key].targets.is_empty();
            self.happened.extend(is_withdrawal.then(|| "a withdrawal is rejected".into()));
            self.happened
                .extend(self.accepted.contains(target).then(|| "work is accepted and rejected".into()));
        }
        Ok(())
    }

    /// After a sync, a van knows whether its work is held there, and of any rejection of it in its mainline.
    pub fn judge_telling(&self, van: &Replica, depot: &Replica) -> Checked {
        let (told, there) = (van.status()?, depot.status()?);
        let is_unmerged = |id: CommitId| told.inbox.iter().any(|it| it.id == id);
        let is_held = there.held.iter().any(|hold| hold.author == van.name() && is_unmerged(hold.commit));
        let is_right =
            told.held.iter().all(|hold| there.held.contains(hold)) && (!is_held || !told.held.is_empty());
        Fault::WrongView
            .unless(is_right, || format!("told of {:?}, and not of {:?}", told.held, there.held))?;
        let mut rejections = log(&told.mainline)?.into_iter().filter(|entry| {
            let deed = &self.deeds[&entry.id];
            let mut targets = deed.writes.values().flat_map(|write| &write.targets);
            let is_new =
                entry.taken.is_some_and(|it| it.time == there.mainline_arrived.max(told.mainline_arrived));
            is_new && deed.is_rejection && targets.any(|it| self.deeds[it].author == van.name())
        });
        let is_told = rejections.all(|entry| told.taken_back.iter().any(|it| it.commit == entry.id));
        Fault::WrongView.unless(is_told, || "the crew is not told of a rejection".into())
    }
}
