//! Request bodies, in bounded memory.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::problem::{Outcome, Problem};
use super::server::PATIENCE;
use crate::MAX_VALUE;

/// A body up to this size needs no turn.
const SMALL: usize = 256 << 10;
const MOST_HELD_BYTES: usize = 4 * MAX_VALUE;
/// A larger file may fill a sorter's 320 MiB, so two of those are read at once.
const LARGEST_HELD_FILE: usize = 16 << 20;
const MOST_STREAMED_FILES: usize = 2;
const DRAIN_FOR: Duration = Duration::from_secs(5);

/// What an operation's body is.
#[derive(Clone, Copy, PartialEq)]
pub enum Takes {
    Nothing,
    Value,
    File,
}

pub struct Limits {
    held_bytes: Arc<Semaphore>,
    streamed_files: Arc<Semaphore>,
}

impl Default for Limits {
    fn default() -> Limits {
        let [held_bytes, streamed_files] =
            [MOST_HELD_BYTES, MOST_STREAMED_FILES].map(|it| Arc::new(Semaphore::new(it)));
        Limits { held_bytes, streamed_files }
    }
}

/// A body. It is whole in `bytes`, unless it is a large file, which is read as it arrives.
#[derive(Default)]
pub struct Upload {
    pub bytes: Bytes,
    rest: Option<Incoming>,
    /// Whether the client will send nothing until the server starts to read.
    waits_for_continue: bool,
    _turn: Option<OwnedSemaphorePermit>,
}

impl Upload {
    pub fn new(body: Incoming, waits_for_continue: bool) -> Upload {
        let rest = (!body.is_end_stream()).then_some(body);
        Upload { bytes: Bytes::new(), rest, waits_for_continue, _turn: None }
    }

    pub async fn receive(&mut self, takes: Takes, limits: &Limits) -> Outcome<()> {
        let Some(body) = &self.rest else { return Ok(()) };
        let length = body.size_hint().exact().map(|length| length as usize);
        match takes {
            Takes::Nothing if length.is_some() => {
                return Err(Problem::invalid("this operation takes no body; its parameters go in the URL"));
            }
            Takes::Nothing => return Ok(()),
            Takes::Value if length > Some(MAX_VALUE) => return Err(too_long()),
            Takes::File if length.is_none_or(|length| length > LARGEST_HELD_FILE) => {
                self._turn = limits.streamed_files.clone().acquire_owned().await.ok();
                return Ok(());
            }
            Takes::Value | Takes::File => {}
        }
        let mut held = Vec::new();
        while let Some(piece) = self.next().await? {
            let so_far = held.len() + piece.len();
            if so_far > MAX_VALUE {
                return Err(too_long());
            }
            if so_far > SMALL && self._turn.is_none() {
                let turn = limits.held_bytes.clone().acquire_many_owned(length.unwrap_or(MAX_VALUE) as u32);
                self._turn = turn.await.ok();
                held.reserve(length.unwrap_or(0).saturating_sub(held.len()));
            }
            held.extend_from_slice(&piece);
        }
        self.bytes = held.into();
        Ok(())
    }

    /// A body that is cut short is an error here, never an early end.
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        let Some(body) = &mut self.rest else { return Ok(None) };
        self.waits_for_continue = false;
        let failed = |why: &str| io::Error::other(format!("the request's body {why}, so nothing was saved"));
        match timeout(PATIENCE, body.frame()).await.map_err(|_| failed("stopped coming"))? {
            Some(frame) => {
                Ok(Some(frame.map_err(|_| failed("was cut short"))?.into_data().unwrap_or_default()))
            }
            None => {
                self.rest = None;
                Ok(None)
            }
        }
    }
}

impl Read for Upload {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.bytes.is_empty() && self.rest.is_some() {
            self.bytes = Handle::current().block_on(self.next())?.unwrap_or_default();
        }
        (&mut self.bytes).reader().read(buffer)
    }
}

/// Many clients read no answer until they have sent everything, and would see only a reset.
impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(mut body) = self.rest.take().filter(|_| !self.waits_for_continue) {
            let drain = async move { while let Some(Ok(_)) = body.frame().await {} };
            tokio::spawn(async { timeout(DRAIN_FOR, drain).await });
        }
    }
}

fn too_long() -> Problem {
    Problem::new(
        StatusCode::PAYLOAD_TOO_LARGE,
        "invalid",
        format!("a value may have at most {MAX_VALUE} bytes"),
    )
}
