//! What the user asked for. A command's commits must do all of that and no more, and a refusal needs a cause.

use std::collections::BTreeMap;

use itertools::Itertools;
use larchdb::{Bytes, CommitId, Error, HoldReason, KeyRange, Replica};

use super::{Commits, Deed, Record, Values, Write, log};
use crate::Fault;
use crate::violation::Checked;

pub type States = BTreeMap<Bytes, Values>;

#[derive(Debug)]
pub enum Command {
    /// It writes no key, and cannot be refused.
    Other,
    Save(States),
    /// It has the states from before the last save, and says whether other work has changed its keys.
    Undo {
        states: States,
        is_overtaken: bool,
    },
    /// The last move was a merge, or is out of reach.
    UndoNoSave,
    Merge {
        author: String,
    },
    Revert {
        chosen: Commits,
        range: KeyRange,
    },
    /// It has what `held` showed the operator.
    Reject {
        first: CommitId,
        /// The end of a run of commits that are to go whole.
        through: Option<CommitId>,
        /// Whether the operator named the saves. If not, only deletions may go.
        is_named: bool,
        range: KeyRange,
        held: Commits,
    },
}

/// The commits that a replica had when it was given a command.
pub struct Setting {
    pub merged: Commits,
    pub on_branch: Commits,
    pub here: Commits,
}

impl Setting {
    pub fn of(replica: &Replica) -> Checked<Setting> {
        let (status, branch) = (replica.status()?, replica.branch(replica.default_branch())?.snapshot()?);
        let merged = Commits::from_iter(log(&status.mainline)?.iter().map(|it| it.id));
        let here = &merged | &status.inbox.iter().map(|it| it.id).collect();
        Ok(Setting { merged, here, on_branch: log(&branch)?.iter().map(|it| it.id).collect() })
    }
}

/// A commit's write to a key.
type Place<'a> = (CommitId, &'a Bytes);

impl Record {
    pub fn judge_command(&self, name: &str, command: &Command, at: &Setting, made: &Commits) -> Checked {
        let writes = made.iter().flat_map(|id| self.deeds[id].writes.iter().map(move |it| (*id, it)));
        for (id, (key, write)) in writes.clone() {
            let deed = &self.deeds[&id];
            let only_withdraws = write.gives.is_empty() && !write.targets.is_empty();
            let mut targets = write.targets.iter();
            let is_asked = match command {
                Command::Other | Command::Merge { .. } | Command::UndoNoSave => false,
                Command::Save(states) | Command::Undo { states, .. } => {
                    states.get(key) == Some(&write.gives)
                        && targets.all(|it| deed.pending.contains(it) && self.deeds[it].author == name)
                        && self
                            .should_put_back((id, key))
                            .is_none_or(|should| should != write.targets.is_empty())
                }
                Command::Revert { chosen, range } => {
                    only_withdraws
                        && targets.all(|&it| self.revertible(name, chosen, range, at).contains(&(it, key)))
                }
                Command::Reject { first, through, is_named, range, held } => {
                    let is_meant = |it: &CommitId| {
                        let own = &self.deeds[it].writes[key];
                        // A later commit loses no revert, even one that deletes.
                        let continues =
                            self.is_in_run(*first, *it) && held.contains(it) && !own.gives.is_empty();
                        match is_named {
                            true => self.run(*first, *through).contains(it),
                            false => own.deletes && (it == first || continues),
                        }
                    };
                    only_withdraws && range.contains(key) && targets.all(is_meant)
                }
            };
            Fault::Lost
                .unless(is_asked, || format!("{id:?} writes {key:?}, which is not what {command:?} asks"))?;
        }
        let undone = match command {
            Command::Save(states) | Command::Undo { states, .. } => {
                states.keys().find(|&key| writes.clone().all(|(_, it)| it.0 != key))
            }
            _ => self.still_owed(name, command, at, made).map(|(_, key)| key),
        };
        Fault::CameBack.unless(undone.is_none(), || format!("{command:?} leaves out {undone:?}"))
    }

    fn is_in_run(&self, first: CommitId, id: CommitId) -> bool {
        let deed = &self.deeds[&id];
        id == first || deed.pending.contains(&first) && deed.author == self.deeds[&first].author
    }

    /// `first`, and its author's commits from there `through` that one.
    fn run(&self, first: CommitId, through: Option<CommitId>) -> Commits {
        let later = through.iter().flat_map(|last| self.deeds[last].pending.iter().chain([last]));
        later.copied().filter(|&it| self.is_in_run(first, it)).chain([first]).collect()
    }

    /// The newest of the `holds` that is `first`, or its author's and behind it.
    pub fn last_behind(&self, first: CommitId, holds: &[(CommitId, HoldReason)]) -> CommitId {
        holds.iter().map(|it| it.0).filter(|&it| self.is_in_run(first, it)).max().unwrap_or(first)
    }

    /// Whether the save returns its key to what one of its crew's pending and standing writes found there. `None` if
    /// other work has come between, or the key is or was in conflict.
    fn should_put_back(&self, (id, key): Place) -> Option<bool> {
        let (deed, write) = (&self.deeds[&id], &self.deeds[&id].writes[key]);
        let (seen, pending) = (&deed.merged | &deed.pending, self.writes(&deed.pending, key).collect_vec());
        let Some(&(first, _)) = pending.first() else { return Some(false) };
        let is_plain =
            pending.iter().all(|(by, it)| self.deeds[by].author == deed.author && it.shown.len() <= 1)
                && self.writes(&deed.merged, key).all(|(by, _)| self.deeds[&first].merged.contains(&by));
        let mut standing =
            pending.iter().filter(|(by, it)| it.targets.is_empty() && !self.is_withdrawn(*by, key, &seen));
        let has_a_revert = pending.iter().any(|(_, it)| it.gives.is_empty());
        (is_plain && !has_a_revert).then(|| standing.any(|(_, it)| it.shown == write.gives))
    }

    pub fn judge_refusal(&self, name: &str, command: &Command, at: &Setting, error: &Error) -> Checked {
        let is_idle = self.still_owed(name, command, at, &Commits::new()).is_none();
        let is_fair = match command {
            Command::Other | Command::Save(_) => false,
            Command::Undo { is_overtaken, .. } => *is_overtaken,
            Command::UndoNoSave => true,
            Command::Merge { author } => {
                let theirs = at.here.difference(&at.merged).filter(|it| self.deeds[it].author == *author);
                let gained = theirs.flat_map(|it| self.deeds[it].pending.iter().chain([it]));
                let gained = Commits::from_iter(gained.filter(|it| !at.on_branch.contains(it)).copied());
                gained.is_empty()
                    || gained.iter().any(|it| {
                        !at.here.contains(it)
                            || !self.deeds[it].merged.is_subset(&at.merged)
                            || self.has_cause(*it, &at.here, &at.merged)
                    })
            }
            // A van keeps only some changes.
            Command::Revert { chosen, .. } if matches!(error, Error::NotRetained(_)) => {
                name.starts_with('v') && chosen.iter().any(|it| self.deeds[it].author != name)
            }
            Command::Revert { chosen, range } => {
                let lets_a_slip_in = |(id, key): Place| {
                    self.deeds[&id].writes[key].targets.difference(chosen).any(|it| self.may_be_a_slip(*it))
                };
                is_idle || self.revertible(name, chosen, range, at).into_iter().any(lets_a_slip_in)
            }
            Command::Reject { first, through, .. } => {
                let run = self.run(*first, *through);
                let lacks_mainline = |it: &CommitId| !self.deeds[it].merged.is_subset(&at.merged);
                // The reference says that a run must end before a commit which also waits for other work.
                let waits = |it: &CommitId| {
                    let Deed { pending, .. } = &self.deeds[it];
                    let mut others =
                        pending.iter().filter(|it| !self.deeds[first].saw(it) && !run.contains(it));
                    lacks_mainline(it) || others.any(|it| !at.merged.contains(it))
                };
                let is_named = |it: &&CommitId| {
                    error.to_string().contains(&format!("{} also waits for other work", it.short()))
                };
                is_idle || lacks_mainline(first) || run.iter().skip(1).filter(is_named).any(waits)
            }
        };
        Fault::Failed.unless(is_fair, || format!("{command:?} is refused with no cause: {error}"))
    }

    /// A write that the command should take back, and that stands in spite of the commits that it `made`.
    fn still_owed(&self, name: &str, command: &Command, at: &Setting, made: &Commits) -> Option<Place<'_>> {
        match command {
            Command::Revert { chosen, range } => {
                let seen = &at.on_branch | made;
                let mut all = self.revertible(name, chosen, range, at).into_iter();
                all.find(|&(id, key)| !self.is_withdrawn(id, key, &seen))
            }
            Command::Reject { first, through, is_named, range, .. } => {
                let writes = |id| self.deeds[&id].writes.iter().map(move |(key, it)| ((id, key), it));
                let all = self.run(*first, *through).into_iter().flat_map(writes);
                let mut asked = all
                    .filter(|((_, key), it)| range.contains(key) && (*is_named || it.deletes))
                    .map(|it| it.0);
                asked.find(|&(id, key)| !self.is_rejected(id, key, &(&at.here | made)))
            }
            _ => None,
        }
    }

    /// Only a depot cancels a withdrawal, and only a crew's merged one.
    fn revertible(&self, name: &str, chosen: &Commits, range: &KeyRange, at: &Setting) -> Vec<Place<'_>> {
        let of_commit = |id: &CommitId| {
            let deed = &self.deeds[id];
            let cancels = name.starts_with('d') && deed.author.starts_with('v') && at.merged.contains(id);
            let is_meant =
                |(key, it): &(&Bytes, &Write)| range.contains(key) && (cancels || it.targets.is_empty());
            deed.writes.iter().filter(is_meant).map(|(key, _)| (*id, key)).collect_vec()
        };
        chosen.iter().flat_map(of_commit).collect()
    }

    /// Whether the commit's author is held, or passed a limit with all its work of that date.
    fn may_be_a_slip(&self, id: CommitId) -> bool {
        let deed = &self.deeds[&id];
        let day = self.deeds.values().filter(|it| (&it.author, it.date) == (&deed.author, deed.date));
        let day = day.flat_map(|it| it.writes.values()).filter(|it| !it.adds).collect_vec();
        deed.author == super::NAMED
            || day.len() > super::MOST_EDITS
            || day.iter().filter(|it| it.deletes).count() > super::MOST_DELETES
    }
}
