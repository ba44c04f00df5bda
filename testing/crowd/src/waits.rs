//! How long saves took to show on a colleague's device.

use std::fmt;
use std::io::{self, Write};
use std::time::{Duration, Instant};

pub struct Wait {
    pub since: Instant,
    pub lasted: Duration,
}

/// Shortest first.
pub struct Waits(Vec<Wait>);

impl FromIterator<Wait> for Waits {
    fn from_iter<I: IntoIterator<Item = Wait>>(waits: I) -> Waits {
        let mut waits = Vec::from_iter(waits);
        waits.sort_by_key(|it| it.lasted);
        Waits(waits)
    }
}

impl Waits {
    /// A line for each: the phase, how far into it the wait began, and how long it lasted, in seconds.
    pub fn write(&self, out: &mut impl Write, phase: usize, began: Instant) -> io::Result<()> {
        for Wait { since, lasted } in &self.0 {
            writeln!(out, "{phase},{:.3},{:.3}", (*since - began).as_secs_f64(), lasted.as_secs_f64())?;
        }
        out.flush()
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [median, high, worst] = [50, 99, 100].map(|percent| {
            let wait = self.0.get(self.0.len().saturating_sub(1) * percent / 100);
            wait.map_or(f64::NAN, |it| it.lasted.as_secs_f64())
        });
        write!(f, "{median:.2} s at the median, {high:.2} s at the 99th percentile, {worst:.2} s at worst")
    }
}
