//! Waiting with the GIL released, in a way that Ctrl-C can end.
//!
//! Python runs signal handlers only on its main thread, and only when asked. So that thread hands
//! work that may block to a helper, and asks while it waits.

use std::cell::{Cell, OnceCell};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::calling::call_named;
use crate::errors::{Result, no_thread};
use crate::fork::Unforked;

pub const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(50);

/// Tells a job that its caller has stopped waiting.
#[derive(Clone, Default)]
pub struct Abandoned(Arc<AtomicBool>);

impl Abandoned {
    pub fn check(&self) -> std::io::Result<()> {
        if self.0.load(Relaxed) { Err(std::io::Error::other("interrupted")) } else { Ok(()) }
    }

    /// The same branch, whose saves fail if they were still waiting for their turn at the interruption.
    pub fn guard_branch(&self, branch: &larchdb::Branch) -> larchdb::Branch {
        let abandoned = self.clone();
        branch.provided(move |_| Ok(abandoned.check().is_ok()))
    }

    /// Makes a save fail, and so save nothing, unless it had taken all of its edits before the interruption.
    pub fn guard<T>(
        &self,
        edits: impl Iterator<Item = larch_tree::Result<T>>,
    ) -> impl Iterator<Item = larch_tree::Result<T>> {
        let failure = || self.check().err().map(|error| Err(larch_tree::Error::other(error)));
        edits.map(move |edit| failure().unwrap_or(edit)).chain(std::iter::once_with(failure).flatten())
    }
}

/// A thread that runs jobs in turn, and ends after the last once this is dropped.
struct Helper(mpsc::Sender<Box<dyn FnOnce() + Send>>);

thread_local! {
    static IDLE: Cell<Option<Unforked<Helper>>> = const { Cell::new(None) };
    static IS_MAIN: OnceCell<bool> = const { OnceCell::new() };
}

/// A job under way on a helper.
pub struct Job<T> {
    helper: Unforked<Helper>,
    outcome: mpsc::Receiver<Result<T>>,
}

impl<T: Send + 'static> Job<T> {
    pub fn start(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<Job<T>> {
        let helper = IDLE.take().map_or_else(spawn_helper, Ok)?;
        let (done, outcome) = mpsc::channel();
        _ = helper.get()?.0.send(Box::new(move || _ = done.send(work())));
        Ok(Job { helper, outcome })
    }

    pub fn finish(mut self, py: Python) -> Result<T> {
        let outcome = receive(py, &mut self.outcome)?.ok_or_else(panicked)?;
        IDLE.set(Some(self.helper));
        outcome
    }
}

fn spawn_helper() -> Result<Unforked<Helper>> {
    let (jobs, queued) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
    std::thread::Builder::new()
        .name("larch".into())
        .spawn(|| queued.into_iter().for_each(|job| job()))
        .map_err(no_thread)?;
    Ok(Unforked::new(Helper(jobs)))
}

pub fn panicked() -> PyErr {
    PyRuntimeError::new_err("Larch failed unexpectedly; see the panic on standard error")
}

/// The next message, or `None` once its sender has gone.
pub fn receive<T: Send>(py: Python, messages: &mut mpsc::Receiver<T>) -> Result<Option<T>> {
    loop {
        let messages = &mut *messages;
        match py.detach(move || messages.recv_timeout(CHECK_SIGNALS_EVERY)) {
            Err(mpsc::RecvTimeoutError::Timeout) => py.check_signals()?,
            message => return Ok(message.ok()),
        }
    }
}

pub fn is_main_thread(py: Python) -> PyResult<bool> {
    if let Some(known) = IS_MAIN.with(|known| known.get().copied()) {
        return Ok(known);
    }
    let main = call_named(py, ("threading", "main_thread"), ())?;
    let is_main = call_named(py, ("builtins", "getattr"), (main, "ident"))?.eq(call_named(
        py,
        ("threading", "get_ident"),
        (),
    )?)?;
    Ok(IS_MAIN.with(|known| *known.get_or_init(|| is_main)))
}

/// Runs `work`. If Ctrl-C ends the wait, the work goes on until it ends or notices.
pub fn interruptibly<T: Send + 'static>(
    py: Python,
    work: impl FnOnce(&Abandoned) -> Result<T> + Send + 'static,
) -> Result<T> {
    let abandoned = Abandoned::default();
    if !is_main_thread(py)? {
        return py.detach(|| work(&abandoned));
    }
    let told = abandoned.clone();
    Job::start(move || work(&told))?.finish(py).inspect_err(|_| abandoned.0.store(true, Relaxed))
}
