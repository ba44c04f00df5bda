//! Request bodies, in bounded memory.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, CONTENT_RANGE, HeaderName, TRANSFER_ENCODING};
use hyper::{HeaderMap, StatusCode};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use super::pass::Pass;
use super::patience::PATIENCE;
use super::problem::{Outcome, Problem};
use super::turns::{Turn, Turns};
use crate::MAX_VALUE;

/// A body up to this size needs no turn.
const SMALL: usize = 256 << 10;
const MOST_HELD_BYTES: usize = 4 * MAX_VALUE;
/// A larger file may fill a sorter's 320 MiB, so two of those are read at once.
const LARGEST_HELD_FILE: usize = 16 << 20;
const MOST_STREAMED_FILES: usize = 2;
/// A thirtieth of a van's link. A slower body could hold its turn for days, so it gives way to any that wait.
const LEAST_BYTES_A_SECOND: u32 = 8 << 10;
const DRAIN_FOR: Duration = Duration::from_secs(5);

/// What an operation's body is.
#[derive(Clone, Copy, PartialEq)]
pub enum Takes {
    Nothing,
    Value,
    /// The fields of one of the status page's forms.
    Form,
    File,
}

pub struct Limits {
    held_bytes: Arc<Turns>,
    streamed_files: Arc<Turns>,
}

impl Default for Limits {
    fn default() -> Limits {
        let [held_bytes, streamed_files] = [MOST_HELD_BYTES, MOST_STREAMED_FILES].map(Turns::new);
        Limits { held_bytes, streamed_files }
    }
}

/// A body. It is whole in `bytes`, unless it is a large file, which is read as it arrives.
pub struct Upload {
    pub bytes: Bytes,
    rest: Option<Incoming>,
    /// Whether the client will send nothing until the server starts to read.
    waits_for_continue: bool,
    /// How much longer the client may keep other bodies waiting. Bytes that arrive earn it back.
    patience: Duration,
    turn: Option<Turn>,
    pass: Pass,
}

impl Upload {
    pub fn new(body: Incoming, waits_for_continue: bool, pass: Pass) -> Upload {
        let rest = (!body.is_end_stream()).then_some(body);
        Upload { bytes: Bytes::new(), rest, waits_for_continue, patience: PATIENCE, turn: None, pass }
    }

    pub async fn receive(&mut self, takes: Takes, limits: &Limits) -> Outcome<()> {
        let Some(body) = &self.rest else { return Ok(()) };
        let length = body.size_hint().exact().map(|length| usize::try_from(length).unwrap_or(usize::MAX));
        match takes {
            // Only reading tells whether a chunked body is empty.
            Takes::Nothing if length.is_none() && self.next().await?.is_none() => return Ok(()),
            Takes::Nothing => {
                return Err(Problem::invalid("this operation takes no body; its parameters go in the URL"));
            }
            Takes::Value if length > Some(MAX_VALUE) => return Err(too_long()),
            Takes::Form if length > Some(SMALL) => return Err(Problem::invalid("the form is too long")),
            Takes::File if length > Some(LARGEST_HELD_FILE) => {
                self.turn = Some(limits.streamed_files.take(1).await);
                return Ok(());
            }
            Takes::Value | Takes::Form | Takes::File => {}
        }
        let mut held = Vec::new();
        while let Some(piece) = self.next().await? {
            let so_far = held.len() + piece.len();
            if so_far > MAX_VALUE {
                return Err(too_long());
            }
            held.extend_from_slice(&piece);
            if so_far > SMALL && takes == Takes::File && length.is_none() {
                self.turn = Some(limits.streamed_files.take(1).await);
                break;
            } else if so_far > SMALL && self.turn.is_none() {
                self.turn = Some(limits.held_bytes.take(length.unwrap_or(MAX_VALUE)).await);
                held.reserve(length.unwrap_or(0).saturating_sub(held.len()));
            }
        }
        self.bytes = held.into();
        Ok(())
    }

    /// A body that is cut short is an error here, never an early end.
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        let Some(body) = &mut self.rest else { return Ok(None) };
        self.waits_for_continue = false;
        let failed = |why: &str| io::Error::other(format!("the request's body {why}, so nothing was saved"));
        let started = Instant::now();
        let frame = timeout(PATIENCE, body.frame()).await.map_err(|_| failed("stopped coming"))?;
        self.pass.check().map_err(|_| failed("came after its token was rotated"))?;
        match frame {
            Some(frame) => {
                let piece = frame.map_err(|_| failed("was cut short"))?.into_data().unwrap_or_default();
                self.patience = renewed(self.patience, started.elapsed(), piece.len());
                if self.patience.is_zero() && self.turn.as_ref().is_some_and(Turn::is_wanted) {
                    return Err(failed("came too slowly while others were waiting"));
                }
                Ok(Some(piece))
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

fn renewed(patience: Duration, waited: Duration, received: usize) -> Duration {
    (patience + Duration::from_secs(received as u64) / LEAST_BYTES_A_SECOND)
        .saturating_sub(waited)
        .min(PATIENCE)
}

/// Refuses a body whose bytes are not the data itself, as RFC 9110 sections 14.5 and 8.4 and RFC 9112 section 6.1 ask.
pub fn check_plain(headers: &HeaderMap) -> Outcome<()> {
    let is_coded = |name: HeaderName, plain: &str| {
        let mut codings =
            headers.get_all(name).iter().flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
        codings.any(|coding| {
            !coding.trim_ascii().is_empty() && !coding.trim_ascii().eq_ignore_ascii_case(plain.as_bytes())
        })
    };
    let undecoded =
        |status| Problem::new(status, "invalid", "the server decodes no body; send it uncompressed");
    if headers.contains_key(CONTENT_RANGE) {
        Err(Problem::invalid("a body is saved whole, so Content-Range is refused"))
    } else if is_coded(CONTENT_ENCODING, "identity") {
        Err(undecoded(StatusCode::UNSUPPORTED_MEDIA_TYPE))
    } else if is_coded(TRANSFER_ENCODING, "chunked") {
        Err(undecoded(StatusCode::NOT_IMPLEMENTED))
    } else {
        Ok(())
    }
}

fn too_long() -> Problem {
    Problem::new(
        StatusCode::PAYLOAD_TOO_LARGE,
        "invalid",
        format!("a value may have at most {MAX_VALUE} bytes"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_runs_out_of_patience_and_a_thin_link_does_not() {
        let after_two_minutes =
            |rate| (0..120).fold(PATIENCE, |left, _| renewed(left, Duration::from_secs(1), rate));
        assert_eq!(after_two_minutes(100), Duration::ZERO);
        assert_eq!(after_two_minutes(16 << 10), PATIENCE);
    }
}
