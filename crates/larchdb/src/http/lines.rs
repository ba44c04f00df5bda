//! Long answers, written by a blocking thread at the pace that the client reads them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{CONTENT_LENGTH, HeaderName};
use hyper::{HeaderMap, StatusCode, Version};
use tokio::sync::{mpsc, oneshot};

use super::call::Call;
use super::connections::Seat;
use super::pass::Pass;
use super::problem::{Outcome, Problem};
use super::reply::{self, JSON_LINES, Reply};
use super::room::{PIECE_BYTES, in_pieces};
use super::server::Shared;
use super::turns::Turn;
use crate::Snapshot;
use crate::rows::Row;

const PIECES_AHEAD: usize = 2;
const ITEMS_IN_A_TURN: u64 = 256;
/// Under the minute that proxies wait for an answer to start.
const MEASURE_WITHIN: Duration = Duration::from_secs(45);

/// Nothing is sent until a piece is full, so a short answer has a length and an early error a status.
pub struct Lines {
    pub headers: HeaderMap,
    shared: Arc<Shared>,
    seat: Arc<Seat>,
    buffer: Vec<u8>,
    unsent_head: Option<(oneshot::Sender<Reply>, mpsc::Receiver<Option<Bytes>>)>,
    /// `None` is the end. A stream that lacks it is cut, so that no client can take it for whole.
    pieces: mpsc::Sender<Option<Bytes>>,
    turn: Option<Turn>,
    pass: Pass,
    /// HTTP/1.0 has no chunks, so only a length can tell its end from a cut.
    needs_length: bool,
    /// While pieces are only counted: since when, and their bytes.
    measuring: Option<(Instant, usize)>,
}

impl Lines {
    pub fn new(call: &Call, head: oneshot::Sender<Reply>, version: Version, turn: Option<Turn>) -> Lines {
        let (pieces, queued) = mpsc::channel(PIECES_AHEAD);
        let (headers, unsent_head) = (HeaderMap::new(), Some((head, queued)));
        let needs_length = version < Version::HTTP_11;
        Lines {
            headers,
            shared: call.shared.clone(),
            seat: call.seat.clone(),
            buffer: Vec::new(),
            unsent_head,
            pieces,
            turn,
            pass: call.pass.clone(),
            needs_length,
            measuring: None,
        }
    }

    pub fn come_from(&mut self, version: &Snapshot) {
        reply::name_version(&mut self.headers, version);
    }

    pub fn mark_provisional(&mut self) {
        reply::mark_provisional(&mut self.headers);
        reply::tag_as_marked(&mut self.headers);
    }

    pub fn set_header(&mut self, name: &'static str, value: &str) {
        reply::set(&mut self.headers, hyper::header::HeaderName::from_static(name), value);
    }

    /// Sends an answer that has an end. `write` may be called twice, and must write the same each time.
    pub fn whole(&mut self, write: impl Fn(&mut Writer) -> Outcome<()>) -> Outcome<()> {
        if self.needs_length {
            self.measuring = Some((Instant::now(), 0));
            write(&mut Writer(self))?;
            let Some((_, counted @ 1..)) = self.measuring.take() else { return Ok(()) };
            reply::set(&mut self.headers, CONTENT_LENGTH, counted + std::mem::take(&mut self.buffer).len());
        }
        write(&mut Writer(self))
    }

    /// [`whole`](Lines::whole), for an answer that is only rows.
    pub fn rows<I: IntoIterator<Item = crate::Result<Row>>>(&mut self, rows: impl Fn() -> I) -> Outcome<()> {
        self.whole(|out| out.rows(rows()))
    }

    /// Sends the next part of an answer without end, at once.
    pub fn part(&mut self, write: impl FnOnce(&mut Writer) -> Outcome<()>) -> Outcome<()> {
        self.needs_length = false;
        // nginx would otherwise hold lines back until its buffer is full.
        reply::set(&mut self.headers, HeaderName::from_static("x-accel-buffering"), "no");
        self.take_turn();
        write(&mut Writer(self))?;
        self.flush()
    }

    /// For a handler that waits before it answers.
    pub fn give_up_turn(&mut self) {
        self.turn = None;
    }

    /// Whether the client has gone before any of the answer was sent.
    pub fn is_unwanted(&self) -> bool {
        self.unsent_head.as_ref().is_none_or(|(head, _)| head.is_closed())
    }

    pub async fn abandoned(&self) {
        self.pieces.closed().await;
    }

    pub fn finish(mut self, outcome: &Outcome<()>) {
        match (self.unsent_head.take(), outcome) {
            (Some((head, _)), Ok(())) => {
                let mut reply = reply::whole(JSON_LINES, self.buffer);
                reply.headers_mut().extend(self.headers);
                _ = head.send(reply);
            }
            (Some((head, _)), Err(problem)) => _ = head.send(problem.reply()),
            (None, Ok(())) => _ = self.flush().and_then(|()| self.send(None)),
            // The line that says why could make up the promised length.
            (None, Err(_)) if self.needs_length => {}
            (None, Err(problem)) => {
                problem.row().write_line(&mut self.buffer);
                _ = self.flush();
            }
        }
    }

    fn take_turn(&mut self) {
        if self.turn.is_none() {
            self.turn = Some(self.shared.pool.block_on(self.shared.room.turn()));
        }
    }

    /// Gives up the turn, and waits until the client has taken nearly all that is written.
    fn flush(&mut self) -> Outcome<()> {
        let text = Bytes::from(std::mem::take(&mut self.buffer));
        if let Some((since, counted)) = &mut self.measuring {
            (*counted, self.turn) = (*counted + text.len(), None);
            let is_in_time = since.elapsed() < MEASURE_WITHIN;
            return if is_in_time && !self.is_unwanted() { Ok(()) } else { Err(too_long()) };
        }
        let room = self.seat.room.reserve(text.len())?;
        self.turn = None;
        match room {
            None if text.is_empty() => Ok(()),
            None => self.send(Some(text)),
            Some(_kept) => in_pieces(text).try_for_each(|piece| self.send(Some(piece))),
        }
    }

    fn send(&mut self, piece: Option<Bytes>) -> Outcome<()> {
        if let Some((head, queued)) = self.unsent_head.take() {
            let mut reply = reply::of(JSON_LINES, body(queued));
            reply.headers_mut().extend(std::mem::take(&mut self.headers));
            _ = head.send(reply);
        }
        let sent = self.shared.pool.block_on(self.pieces.send(piece));
        sent.map_err(|_| Problem::invalid("the connection has closed"))
    }
}

/// Where a handler writes its answer.
pub struct Writer<'a>(&'a mut Lines);

impl Writer<'_> {
    pub fn row(&mut self, row: Row) -> Outcome<()> {
        let mut line = row.finish();
        line.push(b'\n');
        self.text(line)
    }

    pub fn rows(&mut self, rows: impl IntoIterator<Item = crate::Result<Row>>) -> Outcome<()> {
        rows.into_iter().try_for_each(|row| self.row(row?))
    }

    /// The first `limit` rows of a filtered list. Each `None` is an item that was passed over.
    pub fn sifted_rows(
        &mut self,
        items: impl Iterator<Item = crate::Result<Option<Row>>>,
        limit: usize,
    ) -> Outcome<()> {
        let (mut items, mut left) = ((1..).zip(items), limit);
        while left > 0
            && let Some((read, item)) = items.next()
        {
            if let Some(row) = item? {
                self.row(row)?;
                left -= 1;
            }
            if read % ITEMS_IN_A_TURN == 0 {
                self.give_way()?;
            }
        }
        Ok(())
    }

    /// Long work that makes few rows calls this often, so that others get their turns.
    pub fn give_way(&mut self) -> Outcome<()> {
        if let Some(turn) = self.0.turn.take() {
            self.0.seat.check_deserves(&turn)?;
        }
        self.0.take_turn();
        self.0.pass.check().map(drop)
    }

    pub fn text(&mut self, mut text: Vec<u8>) -> Outcome<()> {
        if text.len() < PIECE_BYTES {
            self.0.buffer.extend(text);
        } else {
            // A long text is not copied, which would double what it takes.
            text.splice(..0, self.0.buffer.drain(..));
            self.0.buffer = text;
        }
        if self.0.buffer.len() >= PIECE_BYTES {
            self.0.pass.check().inspect_err(|_| self.0.buffer.clear())?;
            self.0.flush()?;
            self.0.take_turn();
        }
        Ok(())
    }
}

fn too_long() -> Problem {
    let message = "this answer is too long for HTTP/1.0; ask for it in pages, or over HTTP/1.1 \
                   (in nginx, proxy_http_version 1.1)";
    Problem::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, "invalid", message)
}

fn body(queued: mpsc::Receiver<Option<Bytes>>) -> reply::Body {
    let frames = stream::try_unfold(queued, |mut queued| async {
        match queued.recv().await {
            Some(piece) => Ok(piece.map(|piece| (Frame::data(piece), queued))),
            None => {
                // This lets the line that says why reach the socket before the cut.
                tokio::task::yield_now().await;
                Err(io::ErrorKind::Interrupted.into())
            }
        }
    });
    StreamBody::new(frames).boxed_unsync()
}
