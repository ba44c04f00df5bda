//! What the programs of this crate share: ending on a signal, and showing progress.

use std::{
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// However `work` ends, its tasks are dropped, which kills the processes that they started.
pub fn until_interrupted(work: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(async {
        let [interrupt, terminate, hangup] =
            [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
        let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
        tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(ExitCode::from(130)),
            _ = terminate.recv() => Ok(ExitCode::from(143)),
            _ = hangup.recv() => Ok(ExitCode::from(129)),
            outcome = work => outcome,
        }
    });
    runtime.shutdown_timeout(Duration::from_secs(2));
    outcome
}

/// Names `work` on standard error, with the time that it took.
pub async fn step<T>(name: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
    eprint!("{name} ... ");
    let start = Instant::now();
    let outcome = work.await;
    eprintln!("{:.1} s", start.elapsed().as_secs_f64());
    outcome
}
