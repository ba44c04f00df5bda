//! Progress on standard error, when that is a terminal. A bar clears itself when it is dropped.

use std::cell::Cell;
use std::io::{IsTerminal, stderr};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use larchdb::{OnProgress, Progress, Stage};

pub const BYTES: &str =
    "{msg} {wide_bar} {decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";
pub const KEYS: &str = "{msg} {wide_bar} {human_pos} of {human_len} keys, {eta} left";
pub const BYTES_SO_FAR: &str = "{spinner} {msg} {decimal_bytes}, {decimal_bytes_per_sec}";
pub const BUSY: &str = "{spinner} {msg} {elapsed}";

pub fn bar(message: &'static str, template: &str, total: u64) -> ProgressBar {
    if !stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let bar = ProgressBar::new(total).with_style(style(template)).with_message(message);
    bar.enable_steady_tick(Duration::from_millis(150));
    bar
}

pub fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the templates above are valid")
}

/// Shows that `work`, whose length is not known, goes on.
pub fn busy<T>(message: &'static str, work: impl FnOnce() -> T) -> T {
    let _bar = bar(message, BUSY, 0);
    work()
}

/// Shows that `work` goes on, and once it reports a stage, how much of that is left.
pub fn staged<T>(message: &'static str, work: impl FnOnce(OnProgress) -> T) -> T {
    let (bar, shown) = (bar(message, BUSY, 0), Cell::new(None));
    let show = |Progress { stage, done, total }| {
        bar.set_length(total);
        if shown.replace(Some(stage)) != Some(stage) {
            let (message, template) = match stage {
                Stage::Verifying => ("Verifying", BYTES),
                Stage::Marking => ("Finding what is in use", BYTES),
                Stage::Compacting => ("Compacting", BYTES),
                Stage::Merging => ("Merging", KEYS),
            };
            bar.reset();
            bar.set_message(message);
            bar.set_style(style(template));
        }
        bar.set_position(done);
    };
    work(if bar.is_hidden() { None } else { Some(&show) })
}

/// Counts calls on `bar`, in steps, because a bar reads the clock at every move.
pub fn counter(bar: ProgressBar) -> impl FnMut() -> std::io::Result<()> {
    const STEP: u64 = 1024;
    let mut count = 0;
    move || {
        count += 1;
        if count % STEP == 0 {
            bar.set_position(count);
        }
        Ok(())
    }
}
