//! Giving a body to the errors that hyper answers by itself, for requests that it cannot parse.
//!
//! hyper has no hook for them. But whatever it writes while no reply of ours is under way is such an answer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use hyper::StatusCode;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::problem::Problem;
use super::reply::JSON;

/// Counts the replies that a connection has asked the server for, and those whose bodies it is done with.
#[derive(Default)]
pub struct Replies {
    begun: AtomicU64,
    ended: AtomicU64,
}

pub struct UnderWay(Arc<Replies>);

impl Replies {
    pub fn begin(self: &Arc<Self>) -> UnderWay {
        self.begun.fetch_add(1, Relaxed);
        UnderWay(self.clone())
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, Relaxed);
    }
}

/// A stream that holds back hyper's own answer.
pub struct Screened<S> {
    stream: S,
    replies: Arc<Replies>,
    /// How many replies have left hyper's buffer, which it empties before it flushes.
    flushed: u64,
    held_back: Vec<u8>,
}

impl<S: AsyncWrite + Unpin> Screened<S> {
    pub fn new(stream: S, replies: Arc<Replies>) -> Screened<S> {
        Screened { stream, replies, flushed: 0, held_back: Vec::new() }
    }

    /// If an answer was held back, sends one with its status and a reason.
    pub async fn explain(&mut self, error: &hyper::Error) -> io::Result<()> {
        let code = self.held_back.split(|&byte| byte == b' ').nth(1);
        let Some(Ok(status)) = code.map(StatusCode::from_bytes) else { return Ok(()) };
        let message = match status {
            StatusCode::URI_TOO_LONG => "the URL is over 64 KiB".into(),
            StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE => {
                "the request has over 100 headers, or its URL and headers are over 128 KiB".into()
            }
            _ => {
                format!("this is not valid HTTP: {error}. Quotes and spaces in a URL must be percent-encoded")
            }
        };
        let mut body = Vec::new();
        Problem::new(status, "invalid", message).row().write_line(&mut body);
        let length = body.len();
        let head = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {JSON}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n"
        );
        self.stream.write_all(&[head.as_bytes(), &body].concat()).await?;
        self.stream.shutdown().await
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Screened<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Screened<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.flushed < self.replies.begun.load(Relaxed) {
            return Pin::new(&mut self.stream).poll_write_vectored(cx, parts);
        }
        Poll::Ready(io::Write::write_vectored(&mut self.held_back, parts))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.flushed = self.replies.ended.load(Relaxed);
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.held_back.is_empty() {
            ready!(Pin::new(&mut self.stream).poll_shutdown(cx))?;
        }
        Poll::Ready(Ok(()))
    }
}
