//! Standard input, whose start is kept so that a job which fills the disk can read it again.

use std::io::{self, Read};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

const MOST_KEPT: usize = 8 << 20;

static KEPT: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static HAS_OVERFLOWED: AtomicBool = AtomicBool::new(false);

/// Whether all that has been read so far can be read again.
pub fn is_repeatable() -> bool {
    !HAS_OVERFLOWED.load(SeqCst)
}

/// Reads from the first byte. Make a second one only while the input [`is_repeatable`].
#[derive(Default)]
pub struct StandardInput {
    position: usize,
}

impl Read for StandardInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut kept = KEPT.lock();
        let count = if self.position < kept.len() {
            (&kept[self.position..]).read(buffer)?
        } else if self.position > kept.len() || is_repeatable() {
            let count = io::stdin().read(buffer)?;
            if self.position + count <= MOST_KEPT {
                kept.extend(&buffer[..count]);
            } else {
                HAS_OVERFLOWED.store(true, SeqCst);
            }
            count
        } else {
            return Err(io::Error::other("standard input is too long to be read again"));
        };
        self.position += count;
        Ok(count)
    }
}
