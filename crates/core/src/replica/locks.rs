//! A replica's locks, which exclude threads and processes alike, and the order in which they are taken.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larch_store::{Guard, Session, Store};
use parking_lot::Mutex;

use super::{FolderId, Replica};
use crate::{Error, Result};

/// A killed process keeps its locks until the system has taken back its memory.
const DYING_TAKES: Duration = Duration::from_secs(5);
const TRY_EVERY: Duration = Duration::from_millis(20);

/// Every lock, in order. A thread waits for one only if all that it holds come earlier, which debug builds check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lock<'a> {
    /// Held by the one process that serves the replica, or replaces its key. It is awaited only briefly.
    Serve,
    /// Held by the one process that is cloning the replica. It is awaited only briefly.
    Clone,
    /// Held by a server or a sync, which then decides when downloads give way to a full disk. Nothing waits for it.
    Downloads,
    /// Held while a reader fetches that attachment, which then stays in the cache. Nothing waits for it.
    Reader(larch_attachments::Id),
    /// Held by the one transaction that may wait for a second branch. Nothing waits for it.
    WaitingTransaction,
    /// A transaction runs the caller's code under this, and that code may call anything.
    Branch(&'a str),
    /// Held while an index of places or fields is worked on. Only the adding of one waits for it.
    Indexes,
    /// Held while old steps are bound or dropped.
    Shelf,
    Migration,
    /// Held while a depot encodes and signs a step.
    Publish,
    /// Held while mainline moves, and while old mainlines are dropped.
    Mainline,
    /// Held while a head takes on commits that are stored already, and while old commits are dropped.
    Commits,
    /// Held while facts about members, or the verdicts on their commits, change.
    Members,
    Policy,
    /// Held while the small records about links change.
    Links,
    /// Held while an attachment's record changes, or its file is moved.
    Attachments,
    /// Held while packs of old commits change.
    Packs,
}

/// A lock that is held.
pub struct Locked {
    _guard: Guard,
    _noted: Option<Noted>,
}

type Held = Arc<Mutex<Vec<Lock<'static>>>>;

/// An entry in the list of the thread that took the lock. Another thread may be the one to drop it.
struct Noted(Held, Lock<'static>);

impl Drop for Noted {
    fn drop(&mut self) {
        self.0.lock().retain(|held| *held != self.1);
    }
}

impl Lock<'_> {
    /// Waits for the lock.
    pub fn take(self, store: &Store) -> Result<Locked> {
        self.check_order();
        Ok(self.held_by(store.lock(&self.name())?))
    }

    fn check_order(self) {
        debug_assert!(
            HELD.with(|held| held.lock().iter().all(|held| *held < self)),
            "{self:?} is awaited under {:?}",
            HELD.with(|held| held.lock().clone())
        );
    }

    /// As [`Store::lock_ahead`].
    pub fn take_ahead(self, store: &Store) -> Result<(Locked, Session)> {
        self.check_order();
        let (guard, session) = store.lock_ahead(&self.name())?;
        Ok((self.held_by(guard), session))
    }

    /// Takes the lock if it is free. That cannot deadlock, so any order will do.
    pub fn try_take(self, store: &Store) -> Result<Option<Locked>> {
        Ok(store.try_lock(&self.name())?.map(|guard| self.held_by(guard)))
    }

    /// Takes the lock if it is free, or held only by a process that is dying.
    pub fn take_from_the_dying(self, store: &Store) -> Result<Option<Locked>> {
        let started = Instant::now();
        loop {
            match self.try_take(store)? {
                None if started.elapsed() < DYING_TAKES => std::thread::sleep(TRY_EVERY),
                outcome => return Ok(outcome),
            }
        }
    }

    fn name(self) -> String {
        match self {
            Lock::Branch(branch) => format!("branch/{branch}"),
            Lock::Reader(id) => format!("reader/{id}"),
            other => format!("{other:?}").to_lowercase(),
        }
    }

    fn held_by(self, guard: Guard) -> Locked {
        // Branches and all before them allow every later wait, so they need no entry.
        let ordered = [
            Lock::Shelf,
            Lock::Migration,
            Lock::Publish,
            Lock::Mainline,
            Lock::Commits,
            Lock::Members,
            Lock::Policy,
            Lock::Links,
            Lock::Attachments,
            Lock::Packs,
        ];
        let noted = ordered.into_iter().find(|it| cfg!(debug_assertions) && *it == self).map(|lock| {
            let held = HELD.with(Arc::clone);
            held.lock().push(lock);
            Noted(held, lock)
        });
        Locked { _guard: guard, _noted: noted }
    }
}

thread_local! {
    static HELD: Held = Held::default();
    /// The replica and branch of each transaction that this thread is inside, innermost last.
    static INSIDE: RefCell<Vec<(FolderId, String)>> = const { RefCell::new(Vec::new()) };
}

/// Marks this thread as inside a transaction until it is dropped, after a panic too.
pub struct InTransaction;

impl InTransaction {
    pub fn enter(replica: &Replica, branch: &str) -> InTransaction {
        INSIDE.with_borrow_mut(|all| all.push((replica.folder_id().clone(), branch.into())));
        InTransaction
    }
}

impl Drop for InTransaction {
    fn drop(&mut self) {
        INSIDE.with_borrow_mut(Vec::pop);
    }
}

impl Replica {
    #[doc(hidden)]
    pub fn lock(&self, lock: Lock) -> Result<Locked> {
        self.upgrade_if_due()?;
        lock.take(self.store())
    }

    /// Only a transaction holds one branch while it waits for another.
    #[doc(hidden)]
    pub fn lock_branch(&self, branch: &str) -> Result<Locked> {
        let (lock, inside) = (Lock::Branch(branch), self.transactions_of_this_thread());
        if inside.is_empty() {
            return self.lock(lock);
        }
        if inside.iter().any(|held| held == branch) {
            return Err(Error::Invalid(format!(
                "this thread is in a transaction on {branch}; write through the transaction, or after it"
            )));
        }
        if let Some(free) = lock.try_take(self.store())? {
            return Ok(free);
        }
        // A cycle takes two waiting transactions, so only one may wait at a time.
        let Some(_only_waiter) = Lock::WaitingTransaction.try_take(self.store())? else {
            return Err(Error::Invalid(format!(
                "{branch} is busy, and to wait for it inside a transaction could deadlock with another; try again"
            )));
        };
        self.lock(lock)
    }

    pub(super) fn is_in_transaction(&self) -> bool {
        !self.transactions_of_this_thread().is_empty()
    }

    /// Refuses work that waits for other threads, which may in turn wait for this one's transaction.
    #[doc(hidden)]
    pub fn require_no_transaction(&self, work: &str) -> Result<()> {
        if self.is_in_transaction() {
            return Err(Error::Invalid(format!("this thread is in a transaction; {work} after it")));
        }
        Ok(())
    }

    fn transactions_of_this_thread(&self) -> Vec<String> {
        INSIDE.with_borrow(|all| {
            all.iter()
                .filter(|(folder, _)| folder == self.folder_id())
                .map(|(_, branch)| branch.clone())
                .collect()
        })
    }
}

#[cfg(all(test, debug_assertions))]
#[test]
#[should_panic(expected = "Branch(\"main\") is awaited under [Commits]")]
fn a_wait_out_of_order_is_caught() {
    let store = Store::create(Arc::new(larch_store::MemoryDisk::new()), "/store".as_ref()).unwrap();
    drop(Lock::Links.take(&store).unwrap());
    let _commits = Lock::Commits.take(&store).unwrap();
    let _branch = Lock::Branch("main").take(&store);
}
