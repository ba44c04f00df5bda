//! Group commit: saves that threads make to one branch at the same time share one write to the disk.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use larch_tree::Edit;
use parking_lot::{Condvar, Mutex};

use super::{Branch, HeadEdit, Snapshot};
use crate::{Error, Result};

struct Queued {
    branch: Branch,
    sorted: Vec<Edit>,
    done: mpsc::Sender<Result<Snapshot>>,
}

/// A branch has an entry while some thread is saving for it.
#[derive(Default)]
pub struct SaveQueues {
    waiting: Mutex<BTreeMap<String, Queue>>,
    finished: Condvar,
}

#[derive(Default)]
struct Queue {
    saves: Vec<Queued>,
    has_leader: bool,
}

impl SaveQueues {
    pub fn save(&self, branch: &Branch, sorted: Vec<Edit>) -> Result<Snapshot> {
        // In the queue it would wait for another thread's lock, where no deadlock could be seen.
        if branch.replica.is_in_transaction() {
            return branch.update(|edit| edit.write(sorted.into_iter().map(Ok)));
        }
        let (done, outcome) = mpsc::channel();
        let mut waiting = self.waiting.lock();
        waiting.entry(branch.name.clone()).or_default().saves.push(Queued {
            branch: branch.clone(),
            sorted,
            done,
        });
        loop {
            match outcome.try_recv() {
                Err(mpsc::TryRecvError::Empty) => {}
                outcome => return outcome.expect("the thread that was saving for this one panicked"),
            }
            let queue = waiting.entry(branch.name.clone()).or_default();
            if std::mem::replace(&mut queue.has_leader, true) {
                self.finished.wait(&mut waiting);
                continue;
            }
            let saves = std::mem::take(&mut queue.saves);
            drop(waiting);
            let leading = Leading(self, &branch.name);
            save_together(branch, saves);
            drop(leading);
            waiting = self.waiting.lock();
        }
    }
}

/// Hands over to the next thread, after a panic too.
struct Leading<'a>(&'a SaveQueues, &'a str);

impl Drop for Leading<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting.lock();
        if let Some(queue) = waiting.remove(self.1).filter(|queue| !queue.saves.is_empty()) {
            waiting.insert(self.1.into(), Queue { has_leader: false, ..queue });
        }
        self.0.finished.notify_all();
    }
}

/// Each save is checked and applied in turn, so one that fails leaves the others alone. No caller
/// hears anything until all are durable.
fn save_together(branch: &Branch, saves: Vec<Queued>) {
    let (callers, saves): (Vec<_>, Vec<_>) =
        saves.into_iter().map(|save| (save.done, (save.branch, save.sorted))).unzip();
    let outcomes = HeadEdit::begin(&branch.replica, &branch.name).and_then(|mut edit| {
        let apply = |(branch, sorted): (Branch, Vec<Edit>)| {
            branch.check_expected(&mut edit)?;
            edit.write(sorted.into_iter().map(Ok))?;
            Ok(Snapshot::new(edit.session.clone(), edit.head.clone()))
        };
        let outcomes: Vec<_> = saves.into_iter().map(apply).collect();
        edit.finish().map(|_| outcomes)
    });
    let outcomes = outcomes.unwrap_or_else(|error| match callers.len() {
        1 => vec![Err(error)],
        count => std::iter::repeat_n(Arc::new(error), count).map(|error| Err(Error::Shared(error))).collect(),
    });
    for (caller, outcome) in callers.into_iter().zip(outcomes) {
        caller.send(outcome).ok();
    }
}
