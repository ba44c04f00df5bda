//! Counts the steps of loops that could grow as a square, so that tests can judge growth without a clock.

#[cfg(feature = "testing")]
thread_local!(static STEPS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
#[cfg(feature = "testing")]
thread_local!(static LISTED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// Does nothing outside the tests.
#[inline]
pub fn note(_steps: usize) {
    #[cfg(feature = "testing")]
    STEPS.set(STEPS.get() + _steps as u64);
}

/// The same for each commit that is read in going through a ledger or a log.
#[inline]
pub fn note_listed() {
    #[cfg(feature = "testing")]
    LISTED.set(LISTED.get() + 1);
}

/// As [`of`], where each commit that is listed counts as a step.
#[cfg(feature = "testing")]
pub fn with_commits_listed(task: impl FnOnce() + Send) -> u64 {
    of(|| {
        task();
        note(LISTED.get() as usize);
    })
}

/// The steps that `task` takes, with any parallel work kept on its thread.
#[cfg(feature = "testing")]
pub fn of(task: impl FnOnce() + Send) -> u64 {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread");
    pool.install(|| {
        task();
        STEPS.get()
    })
}
