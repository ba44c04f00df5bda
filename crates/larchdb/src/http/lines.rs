//! Answers in JSON Lines, written by a blocking thread at the pace that the client reads them.

use std::io;

use bytes::Bytes;
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::HeaderMap;
use hyper::body::Frame;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use super::problem::Outcome;
use super::reply::{self, JSON_LINES, Reply};
use super::server::PATIENCE;
use crate::Snapshot;
use crate::rows::Row;

const PIECE_BYTES: usize = 128 << 10;
const PIECES_AHEAD: usize = 4;

/// Nothing is sent until a piece is full, so a short answer has a length and an early error a status.
pub struct Lines {
    pub headers: HeaderMap,
    buffer: Vec<u8>,
    unsent_head: Option<(oneshot::Sender<Reply>, mpsc::Receiver<Option<Bytes>>)>,
    /// `None` is the end. A stream that lacks it is cut, so that no client can take it for whole.
    pieces: mpsc::Sender<Option<Bytes>>,
    runtime: Handle,
}

impl Lines {
    pub fn new(head: oneshot::Sender<Reply>) -> Lines {
        let (pieces, queued) = mpsc::channel(PIECES_AHEAD);
        let (headers, unsent_head) = (HeaderMap::new(), Some((head, queued)));
        Lines { headers, buffer: Vec::new(), unsent_head, pieces, runtime: Handle::current() }
    }

    pub fn come_from(&mut self, version: &Snapshot) {
        reply::name_version(&mut self.headers, version);
    }

    pub fn row(&mut self, row: Row) -> io::Result<()> {
        row.write_line(&mut self.buffer);
        if self.buffer.len() < PIECE_BYTES { Ok(()) } else { self.flush() }
    }

    pub fn rows(&mut self, rows: impl IntoIterator<Item = crate::Result<Row>>) -> Outcome<()> {
        rows.into_iter().try_for_each(|row| Ok(self.row(row?)?))
    }

    /// Sends whole lines that were written elsewhere.
    pub fn send(&mut self, lines: Vec<u8>) -> io::Result<()> {
        self.flush()?;
        self.send_piece(Some(lines.into()))
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.buffer) {
            piece if piece.is_empty() => Ok(()),
            piece => self.send_piece(Some(piece.into())),
        }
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
            (None, Ok(())) => _ = self.flush().and_then(|()| self.send_piece(None)),
            (None, Err(problem)) => {
                problem.row().write_line(&mut self.buffer);
                _ = self.pieces.try_send(Some(self.buffer.into()));
            }
        }
    }

    fn send_piece(&mut self, piece: Option<Bytes>) -> io::Result<()> {
        if let Some((head, queued)) = self.unsent_head.take() {
            let mut reply = reply::of(JSON_LINES, body(queued));
            reply.headers_mut().extend(std::mem::take(&mut self.headers));
            _ = head.send(reply);
        }
        let sent = self.runtime.block_on(self.pieces.send_timeout(piece, PATIENCE));
        sent.map_err(|_| io::Error::other("the client stopped reading"))
    }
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
