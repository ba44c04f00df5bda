//! Counts the steps of loops that could grow as a square, so that tests can judge growth without a clock.

#[cfg(test)]
thread_local!(static STEPS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
#[cfg(test)]
thread_local!(static LISTED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// Does nothing outside the tests.
#[inline]
pub fn note(_steps: usize) {
    #[cfg(test)]
    STEPS.set(STEPS.get() + _steps as u64);
}

/// The same for each commit that is read in going through a ledger or a log.
#[inline]
pub fn note_listed() {
    #[cfg(test)]
    LISTED.set(LISTED.get() + 1);
}

/// As [`of`], where each commit that is listed counts as a step.
#[cfg(test)]
pub fn with_commits_listed(task: impl FnOnce() + Send) -> u64 {
    of(|| {
        task();
        note(LISTED.get() as usize);
    })
}

/// The steps that `task` takes, with any parallel work kept on its thread.
#[cfg(test)]
pub fn of(task: impl FnOnce() + Send) -> u64 {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread");
    pool.install(|| {
        task();
        STEPS.get()
    })
}
