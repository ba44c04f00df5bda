//! Group commit: one thread makes the saves of all that are waiting for a branch, and they share one sync.

mod rounds;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::{Arc, mpsc};

use itertools::Itertools;
use larch_history::imports::ImportedCells;
use larch_history::superseded::parent_of;
use larch_history::{State, Update};
use parking_lot::Mutex;
pub use rounds::Save;
use rounds::{Outcome, Rewriters};

use super::{Branch, HeadEdit, Snapshot};
use crate::{Error, Result};

struct Waiter {
    save: Save,
    wake: mpsc::SyncSender<Word>,
}

/// What ends a wait.
enum Word {
    Lead,
    /// The save may have to make a commit, which a group cannot.
    SaveAlone(Save),
    Done(Box<Outcome>),
}

#[derive(Default)]
pub struct SaveQueues {
    /// A branch has an entry while some thread leads for it.
    waiting: Mutex<BTreeMap<String, Vec<Waiter>>>,
    rewriters: Rewriters,
}

impl SaveQueues {
    pub fn save(&self, save: Save) -> Result<Snapshot> {
        let branch = save.branch.clone();
        if !may_join_a_group(&save) {
            return save_alone(save);
        }
        let (wake, words) = mpsc::sync_channel(1);
        let mut waiting = self.waiting.lock();
        let has_leader = waiting.contains_key(&branch.name);
        waiting.entry(branch.name.clone()).or_default().push(Waiter { save, wake });
        drop(waiting);
        if !has_leader {
            self.lead(&branch);
        }
        loop {
            match words.recv().expect("the thread that was saving for this one panicked") {
                Word::Lead => self.lead(&branch),
                // Sealing uses rayon, and every other thread of the caller's pool may be waiting for this branch.
                Word::SaveAlone(save) if rayon::current_thread_index().is_some() => {
                    let own = rayon::ThreadPoolBuilder::new().num_threads(1).build();
                    return rounds::in_pool(&own.map_err(std::io::Error::other)?, || save_alone(save));
                }
                Word::SaveAlone(save) => return save_alone(save),
                Word::Done(outcome) => return outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            }
        }
    }

    /// As a group of one on this thread. `None`, with nothing done, if the save would wait for its branch or make a commit.
    pub fn save_at_once(&self, save: Save) -> Option<Result<Snapshot>> {
        (save.branch.terms.are_plain() && may_join_a_group(&save)).then_some(())?;
        let (branch, saves) = (save.branch.clone(), [save]);
        let mut edit = HeadEdit::begin_at_once(&branch.replica, &branch.name)?;
        those_that_seal(&edit, &saves).ok().filter(Vec::is_empty)?;
        let outcome =
            self.rewriters.apply(&mut edit, &saves).remove(0).unwrap_or_else(|panic| resume_unwind(panic));
        Some(edit.append().and_then(|appended| Ok(appended.wait()?)).and(outcome))
    }

    /// No caller hears anything until all the saves are durable.
    fn lead(&self, branch: &Branch) {
        let leading = Leading(self, &branch.name);
        let waiters = std::mem::take(self.waiting.lock().entry(branch.name.clone()).or_default());
        let (mut saves, mut callers): (Vec<_>, Vec<_>) =
            waiters.into_iter().map(|it| (it.save, it.wake)).unzip();
        // A guard may be the caller's own code, which must be shown nothing that is not durable.
        let is_guarded = saves.iter().any(|save| !save.branch.terms.are_plain());
        let begin = if is_guarded { HeadEdit::begin } else { HeadEdit::begin_ahead };
        let appended = begin(&branch.replica, &branch.name).and_then(|mut edit| {
            for at in those_that_seal(&edit, &saves)?.into_iter().rev() {
                callers.remove(at).send(Word::SaveAlone(saves.remove(at))).ok();
            }
            let outcomes = self.rewriters.apply(&mut edit, &saves);
            Ok((edit.append()?, outcomes))
        });
        // The next group rewrites the tree while this one waits for the disk.
        drop(leading);
        let outcomes = appended.and_then(|(appended, outcomes)| Ok(appended.wait().map(|()| outcomes)?));
        let outcomes = outcomes.unwrap_or_else(|error| match callers.len() {
            1 => vec![Ok(Err(error))],
            count => {
                std::iter::repeat_n(Arc::new(error), count).map(|it| Ok(Err(Error::Shared(it)))).collect()
            }
        });
        for (caller, outcome) in callers.into_iter().zip_eq(outcomes) {
            caller.send(Word::Done(Box::new(outcome))).ok();
        }
    }
}

/// A transaction's save would wait in the queue for another thread's lock, where no deadlock could be seen. Resolving a
/// lineage or its parent writes other keys too, which a group cannot.
fn may_join_a_group(Save { branch, sorted }: &Save) -> bool {
    !branch.replica.is_in_transaction()
        && !branch.terms.resolves
        && sorted.iter().all(|edit| parent_of(&edit.key).is_none())
}

/// The ascending positions of the saves that may have to make a commit.
fn those_that_seal(edit: &HeadEdit, saves: &[Save]) -> Result<Vec<usize>> {
    let guesses = edit.guesses()?;
    let keys = saves.iter().flat_map(|save| &save.sorted).map(|edit| Ok(edit.key.clone()));
    let must_seal = edit.must_seal_for(keys)? || edit.must_seal_for_the_date()?;
    let mut positions = Vec::new();
    for (at, save) in saves.iter().enumerate() {
        let updates = save.sorted.iter().map(|it| {
            let old = edit.head.working.state(&edit.session, &it.key)?;
            Ok(Update { key: it.key.clone(), old, new: State::Settled(it.value.clone()) })
        });
        let guessed = save.sorted.iter().map(|edit| guesses.contains(&edit.key));
        if must_seal
            || ImportedCells::are_corrected_by(&edit.session, &edit.head, updates)?
            || guessed.process_results(|mut all| all.contains(&true))?
        {
            positions.push(at);
        }
    }
    Ok(positions)
}

fn save_alone(Save { branch, sorted }: Save) -> Result<Snapshot> {
    branch.update(|edit| edit.write(sorted.into_iter().map(Ok)))
}

/// Hands over to the thread that has waited longest, after a panic too.
struct Leading<'a>(&'a SaveQueues, &'a str);

impl Drop for Leading<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting.lock();
        match waiting.get(self.1).and_then(|waiters| waiters.first()) {
            Some(next) => drop(next.wake.send(Word::Lead)),
            None => drop(waiting.remove(self.1)),
        }
    }
}
