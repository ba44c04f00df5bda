//! Which threads are in a transaction. Any other write of theirs could wait for ever for the lock that they hold.

use std::sync::{Arc, Weak};
use std::thread::{ThreadId, current};

use larchdb::FolderId;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::calling::call_named;
use crate::errors::{Result, invalid};
use crate::waiting::is_main_thread;

static CLAIMS: Mutex<Vec<Weak<Claim>>> = Mutex::new(Vec::new());

struct Claim {
    thread: ThreadId,
    folder: FolderId,
    /// For a thread that may be a pool's: alive for as long as the context that entered the transaction.
    /// `asyncio.to_thread` makes one for each call, and then lends the thread to other tasks.
    context: Option<Weak<()>>,
}

/// This thread's claim to a replica, until it is dropped.
pub struct Owner(#[expect(dead_code, reason = "it keeps the claim alive")] Arc<Claim>);

/// The value of a context variable, with one mark for each open transaction of that context.
#[pyclass(frozen, module = "larchdb._native")]
struct Marks(Vec<Arc<()>>);

impl Owner {
    pub fn claim(py: Python, folder: FolderId) -> Result<Owner> {
        refuse_in_transaction(&folder)?;
        let context = if is_main_thread(py)? { None } else { Some(mark_context(py)?) };
        let claim = Arc::new(Claim { thread: current().id(), folder, context });
        let mut claims = CLAIMS.lock();
        claims.retain(|claim| claim.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        Ok(Owner(claim))
    }
}

fn mark_context(py: Python) -> PyResult<Weak<()>> {
    static VARIABLE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let make = || call_named(py, ("contextvars", "ContextVar"), ("larchdb",)).map(Bound::unbind);
    let variable = VARIABLE.get_or_try_init(py, make)?.bind(py);
    let (earlier, mark) = (variable.call_method1("get", (py.None(),))?, Arc::new(()));
    let earlier = earlier.cast::<Marks>().map_or(&[][..], |marks| &marks.get().0);
    let open = earlier.iter().filter(|mark| Arc::weak_count(mark) > 0);
    variable.call_method1("set", (Marks(open.chain([&mark]).cloned().collect()),))?;
    Ok(Arc::downgrade(&mark))
}

pub fn refuse_in_transaction(folder: &FolderId) -> Result<()> {
    let is_ours = |claim: Arc<Claim>| {
        let is_on_loan = claim.context.as_ref().is_some_and(|context| context.strong_count() == 0);
        claim.thread == current().id() && claim.folder == *folder && !is_on_loan
    };
    if CLAIMS.lock().iter().filter_map(Weak::upgrade).any(is_ours) {
        return Err(invalid(
            "this thread is in a transaction on the replica; write through it, or after it ends",
        ));
    }
    Ok(())
}
