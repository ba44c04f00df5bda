//! Reading replicas through the public API after each step, to tell the oracle and to have it judge.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_trust::PublicKey;
use larchdb::{CommitId, KeyWrite, MainlineId, Origin, Replica, Snapshot};

use crate::actions::known_key;
use crate::keys::Keys;
use crate::machine::Machine;
use crate::notebook::{Contents, KEYS, Notebook, Start};
use crate::oracle::{Commits, Deed, Grain, Intent, Occasion, Oracle, Sight};
use crate::value::FIELDS;
use crate::violation::Checked;
use crate::{Fault, Sides, Value};

/// Everything that has been seen anywhere in the fleet.
#[derive(Clone, Default)]
pub struct Witness {
    pub oracle: Oracle,
    /// In the order in which they were made.
    pub commits: Vec<CommitId>,
    /// Those that a default branch has held, and that no undo has taken off it again.
    pub offered: Commits,
    /// Those that the default branches of two disks have held.
    pub offered_twice: Commits,
    /// Those whose one merge was undone. Nothing may send them.
    pub undone: Commits,
    pub written_off: Commits,
    pub keys: Keys,
    /// For each commit: the key that signed it, and the pending commits that it was made on.
    origins: BTreeMap<CommitId, (PublicKey, Commits)>,
    authors: BTreeMap<CommitId, String>,
    /// The commits that each depot has ever merged, on any of its disks.
    merged_at: BTreeMap<String, Commits>,
    /// Saves of a value that the branch showed already. Each has what its branch held.
    repeated: Vec<(&'static str, Value, Sight)>,
    mainlines: BTreeMap<MainlineId, (Commits, Contents)>,
    /// What the first depot that had each mainline gave as a key's history.
    histories: BTreeMap<(MainlineId, &'static str), BTreeMap<CommitId, [Sides; 2]>>,
    /// What mainlines have held while a key's history had just these commits.
    held_after: BTreeMap<(&'static str, Commits), Vec<Sides>>,
    vans_asked: BTreeSet<(String, MainlineId)>,
}

impl Witness {
    /// Notes the commits that the machine has made since it was last read.
    pub fn read_branches(&mut self, machine: &mut Machine) -> Checked {
        let replica = &machine.replica;
        for (name, notebook) in &mut machine.notebooks {
            self.read_branch(replica, name, notebook)?;
            if name == replica.default_branch() {
                self.offered.extend(notebook.sight.all());
            }
        }
        Ok(())
    }

    fn read_branch(&mut self, replica: &Replica, name: &str, notebook: &mut Notebook) -> Checked {
        let snapshot = replica.snapshot(name)?;
        let (origin, found, expected) = (snapshot.origin(), contents_of(&snapshot)?, notebook.contents());
        let merges_fields = replica.merges_fields()?;
        let grain = match (std::mem::replace(&mut notebook.merges_fields, merges_fields), merges_fields) {
            (false, false) => Grain::Whole,
            (true, true) => Grain::Fields,
            _ => Grain::Either,
        };
        let errand = std::mem::take(&mut notebook.errand);
        let (imports_fields, agreeing) =
            (std::mem::take(&mut notebook.imports_fields), notebook.agreeing.take());
        let is_as_left = || {
            let detail = || format!("{name} shows {}, but was left at {}", show(&found), show(&expected));
            Fault::WrongView.unless(found == expected, detail)
        };
        if (origin.mainline, &origin.commits) == (notebook.origin.mainline, &notebook.origin.commits) {
            let is_folded = notebook.imported.iter().any(|edit| {
                let key = known_key(&edit.key);
                edit.cells().any(|(field, cell)| {
                    field < FIELDS
                        && cell != notebook.sealed[key].field(field)
                        && cell != found[key].field(field)
                })
            });
            Fault::Lost
                .unless(!is_folded, || "an imported cell was corrected, and is in no commit".into())?;
            return self.oracle.judge_unsealed(&errand, &notebook.sight).and_then(|()| is_as_left());
        }

        let (sight, own) = sight_of(&snapshot, replica.name(), name)?;
        let mut made = own.into_iter().filter(|id| !self.commits.contains(id)).collect_vec();
        self.commits.extend(&made);
        notebook.made.extend(&made);
        // A van may report its mainline beside the branch, which then meets that commit only in mainline.
        let is_report = |id: &CommitId| {
            replica.show(&id.to_string()).is_ok_and(|it| {
                it.entry.summary.edits == 0 && it.entry.summary.message.starts_with("Report a mainline")
            })
        };
        made.retain(|id| !(sight.merged.contains(id) && is_report(id)));
        if made.is_empty() && origin.has_saves && origin.mainline != notebook.origin.mainline {
            return follow_beneath(notebook, origin, sight, found);
        }
        self.require_saves_unmoved(notebook)?;
        // The saves have seen only what the branch held when they began.
        let start = notebook.start.take();
        let first_sight = start.as_ref().map_or(&notebook.sight, |start| &start.sight).clone();
        let mut under = first_sight.pending.clone();
        for &id in &made {
            self.origins.insert(id, (replica.key(), under.clone()));
            self.authors.insert(id, replica.name().into());
            under.insert(id);
        }
        if let Some(&first) = made.first() {
            notebook.unmerged.extend(notebook.stint.undone());
            self.oracle.record_stint(first, std::mem::take(&mut notebook.stint), &first_sight);
        }
        let imported = std::mem::take(&mut notebook.imported);
        let (committed, uncovered) =
            (std::mem::take(&mut notebook.committed), std::mem::take(&mut notebook.uncovered));
        let cancelling = std::mem::take(&mut notebook.cancelling);
        // A report holds no deed, even if it reaches the branch together with the commit that does.
        let carriers = made.iter().copied().filter(|id| !is_report(id));
        let carriers =
            carriers.filter(|id| cancelling.as_ref().is_none_or(|(other, _)| other != id)).collect_vec();
        let sealing = carriers.first().filter(|id| committed.iter().all(|(other, _)| other != *id));
        let saves = notebook.seal(sealing.copied());
        let only_sealed = origin.mainline == notebook.origin.mainline
            && sight.pending == notebook.sight.pending.iter().chain(&made).copied().collect();
        if only_sealed
            && !made.is_empty()
            && errand.is_empty()
            && cancelling.is_none()
            && committed.is_empty()
            && saves.iter().all(|it| it.intent == Intent::Put)
        {
            is_as_left()?;
        }
        let dropped = notebook.sight.all().find(|id| !sight.holds(id) && !self.may_leave(replica, id));
        Fault::Lost.unless(dropped.is_none(), || format!("{name} has dropped a commit"))?;
        if notebook.sight.merged.iter().any(|id| !sight.holds(id)) {
            let is_tagged = replica.tags()?.iter().any(|tag| tag.starts_with("before-write-off-"));
            Fault::Lost
                .unless(is_tagged, || format!("a write-off took a commit from {name}, and left no tag"))?;
        }

        let committed = committed.iter().map(|(commit, deeds)| (deeds.clone(), Some(commit)));
        let cancelling = cancelling.iter().map(|(commit, deeds)| (deeds.clone(), Some(commit)));
        for (deeds, commit) in [(saves, sealing)]
            .into_iter()
            .chain(committed)
            .chain([(errand, carriers.last())])
            .chain(cancelling)
        {
            let Some(&commit) = commit else {
                self.oracle.judge_unsealed(&deeds, &notebook.sight)?;
                continue;
            };
            let start = start.as_ref().filter(|_| made.first() == Some(&commit));
            let (made_on, sight) =
                start.map_or((notebook.origin.mainline, &notebook.sight), |it| (it.mainline, &it.sight));
            let is_by_field = agreeing == Some(commit) || imports_fields && carriers.last() == Some(&commit);
            let grain = if is_by_field { Grain::Fields } else { grain };
            let occasion = Occasion { commit, author: replica.name(), sight, grain };
            for deed in deeds {
                let mainline = self.mainlines.get(&made_on);
                let held = mainline.and_then(|(_, contents)| contents.get(str::from_utf8(&deed.key).ok()?));
                let mut edits = imported.iter().filter(|it| it.key == deed.key).flat_map(Deed::cells);
                let (key, is_imported) =
                    (deed.key.clone(), edits.any(|cell| cell.0 < FIELDS && deed.cells().contains(&cell)));
                let undone = uncovered.get(known_key(&key)).filter(|it| it.value == deed.written);
                let is_plain = deed.intent == Intent::Put;
                self.oracle.record(occasion, deed, held);
                self.oracle.set_imported(commit, &key, is_imported);
                undone.inspect(|it| {
                    self.oracle.set_uncovering(commit, &key, it.commit, it.is_sure && is_plain)
                });
            }
            notebook.sight.pending.insert(commit);
        }
        Fault::WrongView.unless(!origin.has_saves, || format!("{name} has saves that nobody made"))?;
        (notebook.origin, notebook.sight, notebook.sealed) = (origin, sight, found);
        Ok(())
    }

    /// A save that is still to be committed on an older mainline must have found its key as it was there.
    fn require_saves_unmoved(&self, notebook: &Notebook) -> Checked {
        let Some(start) = &notebook.start else { return Ok(()) };
        notebook.saved_keys().try_for_each(|key| {
            let [then, now] = [start.mainline, notebook.origin.mainline]
                .map(|id| self.mainlines.get(&id).map(|it| &it.1[key]));
            let is_unmoved = start.sealed[key] == notebook.sealed[key] && then == now;
            Fault::Lost.unless(is_unmoved, || format!("{key} has moved beneath a save that is not sealed"))
        })
    }

    /// Whether a branch of this replica may let go of the commit. Writing off another member's barred commit takes
    /// the barred ones behind it off the branch too. They are still owed to mainline if their author is let back in.
    fn may_leave(&self, replica: &Replica, commit: &CommitId) -> bool {
        let is_barred = |id| {
            self.origins.get(id).is_some_and(|(key, _)| *key != replica.key() && self.keys.is_in_doubt(key))
        };
        let is_behind = |lost| is_barred(lost) && self.origins[lost].1.contains(commit);
        self.written_off.contains(commit) || (is_barred(commit) && self.written_off.iter().any(is_behind))
    }

    /// Judges the machine's mainline and branches. Every commit that they hold must have been noted.
    pub fn judge(&mut self, machine: &mut Machine) -> Checked {
        let mainline = mainline_of(machine)?;
        self.judge_mainline(&mainline)?;
        if machine.is_depot() {
            let (merged, _) = &self.mainlines[&mainline.origin().mainline];
            let known = self.merged_at.entry(machine.replica.name().into()).or_default();
            if !merged.is_subset(known) {
                known.extend(merged);
                self.judge_history(machine, &mainline)?;
            }
        } else if self.vans_asked.insert((machine.replica.name().into(), mainline.origin().mainline)) {
            for (key, held) in contents_of(&mainline)? {
                let history = mainline.history(key)?;
                if let Some(newest) = history.writes.first().filter(|_| history.commits_not_here == 0) {
                    judge_newest(key, newest, &held)?;
                }
            }
        }
        for (name, notebook) in &machine.notebooks {
            self.require_saves_unmoved(notebook)?;
            let delivered = self.delivered(machine, &notebook.sight);
            let mainline = self.mainlines.get(&notebook.origin.mainline);
            for (key, found) in &notebook.sealed {
                let held = mainline.map(|(_, held)| &held[key]);
                let is_provisional = !notebook.sight.pending.is_empty()
                    && machine.replica.snapshot(name)?.is_provisional(key)?;
                let verdict = self
                    .oracle
                    .judge_branch(&notebook.sight, key.as_bytes(), found, is_provisional, held)
                    .and_then(|()| {
                        self.oracle.judge_delivered(
                            &notebook.sight,
                            &delivered,
                            key.as_bytes(),
                            found,
                            is_provisional,
                        )
                    });
                verdict.map_err(|wrong| wrong.fault.with(format_args!("on {name}, {}", wrong.detail)))?;
            }
        }
        Ok(())
    }

    /// Whether another disk made the commit in this machine's name.
    pub fn is_a_copys(&self, machine: &Machine, commit: &CommitId) -> bool {
        self.authors.get(commit).is_some_and(|it| it == machine.replica.name())
            && !machine.notebooks.values().any(|it| it.made.contains(commit))
    }

    /// The merged commits that this disk's default branch made, if it has kept them and has no pending work of a copy's.
    fn delivered(&self, machine: &Machine, sight: &Sight) -> Commits {
        let can_tell = !machine.has_collected && !sight.pending.iter().any(|id| self.is_a_copys(machine, id));
        if can_tell {
            &machine.notebooks[machine.replica.default_branch()].made & &sight.merged
        } else {
            Commits::new()
        }
    }

    fn judge_mainline(&mut self, mainline: &Snapshot) -> Checked {
        let id = mainline.origin().mainline;
        if self.mainlines.contains_key(&id) {
            return Ok(());
        }
        let (commits, contents) = (sight_of(mainline, "", "")?.0.merged, contents_of(mainline)?);
        self.judge_contents(&commits, &contents)?;
        let is_offered = commits.is_subset(&self.offered) && commits.is_disjoint(&self.undone);
        Fault::CameBack.unless(is_offered, || "mainline has a merge that was undone".into())?;
        if let Some((_, other)) = self.mainlines.values().find(|(same, _)| *same == commits) {
            return Err(Fault::Order.with(format_args!(
                "{} here, and {} elsewhere",
                show(&contents),
                show(other)
            )));
        }
        self.mainlines.insert(id, (commits, contents));
        Ok(())
    }

    /// The newest line of a key's history on a depot agrees with its mainline, and every line with other depots'.
    fn judge_history(&mut self, depot: &mut Machine, mainline: &Snapshot) -> Checked {
        for (key, held) in contents_of(mainline)? {
            let writes = mainline.history(key)?.writes;
            let lines =
                writes.iter().map(|it| (it.entry.id, [&it.update.old, &it.update.new].map(Sides::from)));
            let lines = BTreeMap::from_iter(lines);
            let first =
                self.histories.entry((mainline.origin().mainline, key)).or_insert_with(|| lines.clone());
            Fault::FalseHistory.unless(*first == lines, || {
                format!("depots with one mainline differ on the history of {key}")
            })?;
            let Some(newest) = writes.first() else { continue };
            self.judge_merged((depot, mainline), key, &writes, &held)?;
            let told = Sides::from(&newest.update.new);
            let has_holes = self.oracle.rests_on(key.as_bytes(), &self.written_off);
            // An ordinary write may have met others, or have been merged with them by field.
            let is_whole = !told.is_conflict() && !told.last().is_record() && !has_holes;
            let agrees = match self.oracle.takes_back(newest.entry.id, key.as_bytes()) {
                true => told == held || (newest.is_provisional && has_holes),
                false => !is_whole || told.0.is_subset(&held.0),
            };
            Fault::FalseHistory
                .unless(agrees, || format!("{key}={held}, and its history ends with {told}"))?;
        }
        Ok(())
    }

    /// Wherever a mainline was seen with just the writes up to some line, that line gives what it held.
    fn judge_merged(
        &mut self,
        (depot, mainline): (&mut Machine, &Snapshot),
        key: &'static str,
        writes: &[KeyWrite],
        held: &Sides,
    ) -> Checked {
        judge_newest(key, &writes[0], held)?;
        // With doubts or lost commits, the same writers can leave two states.
        let commits = &self.mainline(depot)?.0.clone();
        if self.oracle.rests_on(key.as_bytes(), &self.written_off)
            || self.oracle.has_doubts(key.as_bytes(), commits)
        {
            return Ok(());
        }
        // A revert that changes nothing has no line, though it may have been the last write of its step.
        let has_every_line = self.oracle.writers(key.as_bytes(), commits.iter()).len() == writes.len();
        // It may still change what a later write leaves, so states are compared by their writers and not by their lines.
        let log: Vec<_> =
            mainline.log()?.map_ok(|it| (it.id, it.taken.map(|it| it.mainline))).try_collect()?;
        let up_to = |oracle: &Oracle, line: usize| {
            let (own, step) = (writes[line].entry.id, writes[line].entry.taken.map(|it| it.mainline));
            let step = step.filter(|_| writes[line].merged.is_some());
            let is_later =
                |(id, taken): &&(_, _)| line > 0 && *id != own && (step.is_none() || *taken != step);
            let earlier = log.iter().skip_while(is_later).map(|(id, _)| id);
            (key, oracle.writers(key.as_bytes(), earlier))
        };
        self.held_after.entry(up_to(&self.oracle, 0)).or_default().push(held.clone());
        depot.has_ended_with.extend(has_every_line.then_some((key, writes[0].entry.id)));
        for (line, write) in writes.iter().enumerate().filter(|(_, it)| !it.is_provisional) {
            let is_last_of_step =
                write.merged.is_some() || depot.has_ended_with.contains(&(key, write.entry.id));
            if let Some(seen) =
                self.held_after.get(&up_to(&self.oracle, line)).filter(|_| is_last_of_step).cloned()
            {
                let told = after(write);
                // A depot can pass through a mainline in the middle of a sync.
                if let Some(taken) = write.entry.taken.filter(|_| !seen.contains(&told))
                    && let Ok(passed) = depot.replica.snapshot(&taken.mainline.to_string())
                {
                    self.judge_mainline(&passed)?;
                }
                let detail = || format!("the history of {key} says {told} where mainline held {}", seen[0]);
                let was_held =
                    seen.contains(&told) || self.was_held_in_doubt(up_to(&self.oracle, line), commits, &told);
                Fault::FalseHistory.unless(was_held, detail)?;
            }
        }
        Ok(())
    }

    /// Whether a mainline before that of `later` held `state` with just those writers, by a doubt that has been lifted.
    fn was_held_in_doubt(&self, (key, writers): (&str, Commits), later: &Commits, state: &Sides) -> bool {
        self.mainlines.values().any(|(commits, contents)| {
            contents[key] == *state
                && commits.is_subset(later)
                && self.oracle.writers(key.as_bytes(), commits.iter()) == writers
                && self.oracle.has_doubts(key.as_bytes(), commits)
        })
    }

    /// Notes a save that seemed to change nothing, on a branch that has these commits and no other save to the key.
    pub fn note_repeated(&mut self, key: &'static str, value: Value, sight: &Sight) {
        self.repeated.push((key, value, sight.clone()));
    }

    /// Whether a second depot has ever had the commit.
    pub fn has_spread(&self, commit: &CommitId) -> bool {
        self.merged_at.values().filter(|merged| merged.contains(commit)).count() > 1
    }

    pub fn judge_contents(&self, commits: &Commits, contents: &Contents) -> Checked {
        for (key, value, sight) in self.repeated.iter().filter(|_| self.written_off.is_empty()) {
            let (oracle, name) = (&self.oracle, key.as_bytes());
            // A copy's saves that cancel out write no key, and yet a mainline without them lacks work that the crew had.
            let lacks_a_doubt = !sight.merged.is_subset(commits)
                && !oracle.doubted(name, &sight.merged).is_subset(&oracle.doubted(name, commits));
            let is_last =
                oracle.writers(name, commits.iter()) == oracle.writers(name, sight.all()) && !lacks_a_doubt;
            let detail = || format!("{key}={}, which lacks the last save, {value}", contents[key]);
            Fault::Lost.unless(!is_last || contents[key].0.contains(value), detail)?;
        }
        contents
            .iter()
            .try_for_each(|(key, found)| self.oracle.judge_mainline(commits, key.as_bytes(), found))
    }

    /// The commits and the contents of a machine's mainline, once that has been judged.
    pub fn mainline(&self, machine: &Machine) -> Checked<&(Commits, Contents)> {
        Ok(&self.mainlines[&mainline_of(machine)?.origin().mainline])
    }
}

/// Notes that a branch has taken a newer mainline, and has sealed nothing.
fn follow_beneath(notebook: &mut Notebook, origin: Origin, sight: Sight, found: Contents) -> Checked {
    let keeps_all = notebook.sight.all().all(|id| sight.holds(id));
    Fault::Lost.unless(keeps_all, || "a branch has dropped a commit from beneath its saves".into())?;
    let (mainline, sealed) = (notebook.origin.mainline, notebook.sealed.clone());
    notebook.start.get_or_insert(Start { mainline, sight: notebook.sight.clone(), sealed });
    (notebook.origin, notebook.sight) = (Origin { has_saves: false, ..origin }, sight);
    for (key, shown) in found {
        if notebook.saved_keys().contains(&key) {
            let saved = notebook.shows(key);
            Fault::WrongView
                .unless(shown == *saved, || format!("{key}={shown}, but was saved as {saved}"))?;
        } else {
            notebook.sealed_texts.remove(key);
            notebook.sealed.insert(key, shown);
        }
    }
    Ok(())
}

/// What a line of history says that mainline held.
fn after(write: &KeyWrite) -> Sides {
    write.merged.as_ref().unwrap_or(&write.update.new).into()
}

fn judge_newest(key: &str, newest: &KeyWrite, held: &Sides) -> Checked {
    let told = after(newest);
    Fault::FalseHistory
        .unless(told == *held, || format!("{key}={held}, and its history says that {told} was merged"))
}

/// A notebook for a branch that has no saves.
pub fn open_notebook(replica: &Replica, name: &str) -> Checked<Notebook> {
    let snapshot = replica.snapshot(name)?;
    let sight = sight_of(&snapshot, "", "")?.0;
    Ok(Notebook::new(snapshot.origin(), sight, contents_of(&snapshot)?, replica.merges_fields()?))
}

fn mainline_of(machine: &Machine) -> Checked<Snapshot> {
    Ok(if machine.is_depot() {
        machine.replica.status()?.mainline
    } else {
        machine.replica.snapshot("main")?
    })
}

/// The commits of a version, and those of them that were made on this branch, oldest first.
pub fn sight_of(snapshot: &Snapshot, author: &str, branch: &str) -> Checked<(Sight, Commits)> {
    let (mut sight, mut own) = (Sight::default(), Commits::new());
    for entry in snapshot.log()? {
        let entry = entry?;
        if entry.in_mainline { &mut sight.merged } else { &mut sight.pending }.insert(entry.id);
        own.extend((entry.summary.author == author && entry.summary.branch == branch).then_some(entry.id));
    }
    Ok((sight, own))
}

pub fn contents_of(snapshot: &Snapshot) -> Checked<Contents> {
    KEYS.into_iter().map(|key| Ok((key, Sides::from(&snapshot.state(key)?)))).collect()
}

pub fn show(contents: &Contents) -> String {
    contents.iter().map(|(key, sides)| format!("{key}={sides}")).join(" ")
}
