//! A limit on SQLite's work in a check-in, which runs whatever triggers the file has while it holds the branch.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use rusqlite::Connection;

use super::pragma;
use crate::Result;

/// Far more than Larch's own statements and triggers take.
const STEPS_PER_BYTE: i64 = 50;
const STEPS_PER_CHECK: i32 = 10_000;

/// How many more steps SQLite may take.
pub struct Allowance(Arc<AtomicI64>);

impl Allowance {
    pub fn impose(file: &mut Connection) -> Result<Allowance> {
        let bytes = pragma(file, "page_count")? * pragma(file, "page_size")?;
        let left = Arc::new(AtomicI64::new(bytes * STEPS_PER_BYTE));
        let allowance = Allowance(left.clone());
        file.progress_handler(
            STEPS_PER_CHECK,
            Some(move || left.fetch_sub(STEPS_PER_CHECK.into(), Relaxed) < 0),
        )?;
        Ok(allowance)
    }

    /// Allows for so many more bytes or cells to be written.
    pub fn grant(&self, bytes: usize) {
        self.0.fetch_add(bytes as i64 * STEPS_PER_BYTE, Relaxed);
    }
}
