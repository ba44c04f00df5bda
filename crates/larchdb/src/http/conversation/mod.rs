//! One connection, from its first byte to its end.
//!
//! Some clients take a close in the middle of a reply for its end, as Python's `urllib` does when it is read by lines.
//! None ignores a reset. So a socket is set to end in one, even if the process is killed, until it is known to owe nothing.

#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use larch_net::Delivery;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::connections::Seat;
use super::patience::{PATIENCE, Patience, Verdict};
use super::server::{GRACE_AT_STOP, Shared};
use super::unparsed::{Replies, Screened};
use super::{dispatch, reply};

/// Bounds a request's head, and what a connection buffers each way.
const BUFFER_BYTES: usize = 128 << 10;
/// The kernel would otherwise hold megabytes for each slow reader.
const MOST_UNSENT_BYTES: u32 = 256 << 10;
const LOOK_FOR_CLIENT_EVERY: Duration = Duration::from_millis(100);
const JUDGE_EVERY: Duration = Duration::from_secs(1);
const LAST_WORDS_WITHIN: Duration = Duration::from_secs(2);

/// How long a request may last. A client that shuts its sending side still gets its answer. That looks the same as
/// leaving, so it ends an endless request, and lets a long one give way.
#[derive(Clone, Copy, PartialEq)]
enum Length {
    Short,
    Long,
    Endless,
}

impl Length {
    fn of(path: &str) -> Length {
        match path {
            "/v1/watch" | "/v1/wait" => Length::Endless,
            "/v1/find" | "/v1/checkout" | "/v1/conflicts" | "/v1/log" => Length::Long,
            _ => Length::Short,
        }
    }
}

#[derive(PartialEq)]
enum End {
    Clean,
    Cut,
}

/// Answers the requests that come on `stream`, and closes it.
pub async fn hold(
    stream: std::net::TcpStream,
    tls: Option<TlsAcceptor>,
    shared: Arc<Shared>,
    seat: Arc<Seat>,
) -> io::Result<()> {
    let mut stream = TcpStream::from_std(stream)?;
    // SAFETY: `stream` owns the descriptor, and is only lent out until this function returns.
    let socket = unsafe { BorrowedFd::borrow_raw(stream.as_raw_fd()) };
    let options = SockRef::from(&socket);
    options.set_tcp_nodelay(true)?;
    options.set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
    options.set_linger(Some(Duration::ZERO))?;
    let serve = async {
        let Some(tls) = tls else { return converse(&mut stream, socket, &shared, &seat).await };
        match timeout(PATIENCE, tls.accept(&mut stream)).await {
            Ok(Ok(stream)) => converse(stream, socket, &shared, &seat).await,
            _ => End::Clean,
        }
    };
    let unwanted = async {
        tokio::select! { biased; () = seat.dismissed() => {}, () = until_given_up(socket, &seat) => {} }
        if seat.is_at_work() || delivery(socket).is_pending { End::Cut } else { End::Clean }
    };
    let end = tokio::select! { biased; end = serve => end, end = unwanted => end };
    if end == End::Clean { options.set_linger(None) } else { Ok(()) }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    socket: BorrowedFd<'_>,
    shared: &Arc<Shared>,
    seat: &Arc<Seat>,
) -> End {
    let (length, replies) = (watch::Sender::new(Length::Short), Arc::new(Replies::default()));
    let mut stream = Screened::new(stream, replies.clone());
    let service = service_fn(|request: hyper::Request<_>| {
        let this = Length::of(request.uri().path());
        length.send_if_modified(|it| std::mem::replace(it, this) != this);
        let (under_way, answer) = (replies.begin(), dispatch::answer(shared.clone(), seat.clone(), request));
        async { Ok::<_, Infallible>(reply::keeping(under_way, answer.await)) }
    });
    let mut builder = http1::Builder::new();
    // hyper's own limit would start while the last reply is still in its buffer.
    builder.header_read_timeout(None).max_buf_size(BUFFER_BYTES).half_close(true).title_case_headers(true);
    let served = {
        let mut connection = pin!(builder.serve_connection(TokioIo::new(&mut stream), service));
        tokio::select! { biased;
            served = &mut connection => Some(served),
            () = until_client_leaves(socket, seat, &length) => None,
            () = shared.stopped() => {
                connection.as_mut().graceful_shutdown();
                timeout(GRACE_AT_STOP, connection).await.ok()
            }
        }
    };
    match served {
        Some(Ok(())) => End::Clean,
        Some(Err(error)) if error.is_parse() => {
            // Closing with the rest of the request unread would reset the connection, and could lose the answer.
            let refuse = async {
                stream.explain(&error).await?;
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
            };
            _ = timeout(LAST_WORDS_WITHIN, refuse).await;
            End::Clean
        }
        Some(Err(_)) => {
            // A reset discards what is unsent, such as the line that says why.
            _ = timeout(LAST_WORDS_WITHIN, until_delivered(socket)).await;
            End::Cut
        }
        None => End::Cut,
    }
}

/// It counts the seconds that it was awake for, so a server that was paused does not blame its clients.
async fn until_given_up(socket: BorrowedFd<'_>, seat: &Seat) {
    let mut patience = Patience::default();
    loop {
        sleep(JUDGE_EVERY).await;
        match patience.judge(JUDGE_EVERY, seat.look(delivery(socket))) {
            Verdict::Close => return,
            verdict => seat.set_owed(verdict == Verdict::Busy),
        }
    }
}

async fn until_client_leaves(socket: BorrowedFd<'_>, seat: &Seat, length: &watch::Sender<Length>) {
    loop {
        _ = length.subscribe().wait_for(|it| *it != Length::Short).await;
        sleep(LOOK_FOR_CLIENT_EVERY).await;
        if has_stopped_sending(socket) {
            seat.note_stopped_sending();
            if *length.borrow() == Length::Endless {
                return;
            }
        }
    }
}

fn has_stopped_sending(socket: BorrowedFd) -> bool {
    poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

async fn until_delivered(socket: BorrowedFd<'_>) {
    while delivery(socket).is_pending {
        sleep(LOOK_FOR_CLIENT_EVERY).await;
    }
}

fn delivery(socket: BorrowedFd) -> Delivery {
    Delivery::of(socket).unwrap_or_default()
}
