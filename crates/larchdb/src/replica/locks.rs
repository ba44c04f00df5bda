//! The order of a replica's locks, which exclude threads and processes alike.
//!
//! A branch's lock comes first, because a transaction runs the caller's code under it, and that code may
//! call anything. So nothing waits for a branch while it holds another kind of lock, and only a
//! transaction holds one branch while it waits for another.

use std::cell::RefCell;
use std::path::PathBuf;

use larch_store::Guard;

use super::Replica;
use crate::{Error, Result};

thread_local! {
    /// The replica and branch of each transaction that this thread is inside, innermost last.
    static INSIDE: RefCell<Vec<(PathBuf, String)>> = const { RefCell::new(Vec::new()) };
}

/// Marks this thread as inside a transaction until it is dropped, after a panic too.
pub struct InTransaction;

impl InTransaction {
    pub fn enter(replica: &Replica, branch: &str) -> InTransaction {
        INSIDE.with_borrow_mut(|all| all.push((replica.0.dir.clone(), branch.into())));
        InTransaction
    }
}

impl Drop for InTransaction {
    fn drop(&mut self) {
        INSIDE.with_borrow_mut(Vec::pop);
    }
}

impl Replica {
    /// Held while a head takes on commits that are stored already, and while old commits are dropped.
    pub(super) fn lock_commits(&self) -> Result<Guard> {
        Ok(self.store().lock("commits")?)
    }

    pub(super) fn lock_branch(&self, branch: &str) -> Result<Guard> {
        let (name, inside) = (format!("branch/{branch}"), self.transactions_of_this_thread());
        if inside.is_empty() {
            return Ok(self.store().lock(&name)?);
        }
        if inside.iter().any(|held| held == branch) {
            return Err(Error::Invalid(format!(
                "this thread is in a transaction on {branch}; write through the transaction, or after it"
            )));
        }
        if let Some(free) = self.store().try_lock(&name)? {
            return Ok(free);
        }
        // A cycle takes two waiting transactions, so only one may wait at a time.
        let Some(_only_waiter) = self.store().try_lock("waiting transaction")? else {
            return Err(Error::Invalid(format!(
                "{branch} is busy, and to wait for it inside a transaction could deadlock with another; try again"
            )));
        };
        Ok(self.store().lock(&name)?)
    }

    pub(super) fn is_in_transaction(&self) -> bool {
        !self.transactions_of_this_thread().is_empty()
    }

    /// Refuses work that waits for other threads, which may in turn wait for this one's transaction.
    pub(crate) fn require_no_transaction(&self, work: &str) -> Result<()> {
        if self.is_in_transaction() {
            return Err(Error::Invalid(format!("this thread is in a transaction; {work} after it")));
        }
        Ok(())
    }

    fn transactions_of_this_thread(&self) -> Vec<String> {
        INSIDE.with_borrow(|all| {
            all.iter().filter(|(dir, _)| *dir == self.0.dir).map(|(_, branch)| branch.clone()).collect()
        })
    }
}
