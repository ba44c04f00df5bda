//! Output that a server must never wait for or die of: its reader may be stuck or gone, or its disk full.

use std::io::{self, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use larch_os::streams::{Stream, duplicate};

use super::Guarded;

/// A reader that falls this many lines behind loses the next ones.
const BACKLOG: usize = 4096;
const LAST_WAIT: Duration = Duration::from_secs(1);

enum Item {
    Line(Vec<u8>),
    /// Answered once all before it is written.
    Mark(mpsc::Sender<()>),
}

/// Writes lines on a thread of its own, and drops those that cannot be written. Each `write` is one line.
#[derive(Clone)]
pub struct Spool(mpsc::SyncSender<Item>);

impl Spool {
    pub fn start(stream: impl Stream) -> io::Result<Spool> {
        // A write that hangs on the standard handle would hold its lock, and so keep the program from ending.
        let mut file = Guarded::always(duplicate(stream)?);
        let (queue, queued) = mpsc::sync_channel(BACKLOG);
        thread::Builder::new().spawn(move || {
            for item in queued {
                match item {
                    Item::Line(line) => _ = file.write_all(&line),
                    Item::Mark(reached) => _ = reached.send(()),
                }
            }
        })?;
        Ok(Spool(queue))
    }

    pub fn push(&self, line: Vec<u8>) {
        _ = self.0.try_send(Item::Line(line));
    }

    /// Waits until all is written. False if the reader is stuck.
    pub fn drain(&self) -> bool {
        let (mark, reached) = mpsc::channel();
        self.0.try_send(Item::Mark(mark)).is_ok() && reached.recv_timeout(LAST_WAIT).is_ok()
    }
}

impl Write for Spool {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
