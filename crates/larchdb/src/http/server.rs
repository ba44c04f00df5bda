//! Listening, connections and shutdown.

use std::convert::Infallible;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use larch_store::ParentOnly;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::connections::{Connections, MOST_CONNECTIONS, Seat, THREADS_EACH};
use super::room::Room;
use super::{TlsFiles, Token, api, dispatch, metrics, upload};
use crate::sync::{Event, Node};
use crate::{Error, Result, descriptors, ports, threads};

/// Bounds a request's head, and what a connection buffers each way.
const BUFFER_BYTES: usize = 128 << 10;
/// How long a connection may be silent, between requests or within one, or leave a reply unread.
pub(super) const PATIENCE: Duration = Duration::from_secs(75);
/// Only then does the allocator take back what their replies used.
const IDLE_THREADS_END_AFTER: Duration = Duration::from_millis(20);
const GRACE_AT_STOP: Duration = Duration::from_secs(3);
/// A client that shuts its sending side still gets its answer. That looks the same as leaving, so it ends these, which
/// would otherwise keep a place for nobody.
const ENDLESS: [&str; 2] = ["/v1/watch", "/v1/wait"];
const LOOK_FOR_CLIENT_EVERY: Duration = Duration::from_millis(100);
/// Each holds tens of megabytes. Further scans use one core each.
const MOST_PARALLEL_SCANS: usize = 2;

/// Where the HTTP server listens.
#[derive(Clone, Debug)]
pub struct HttpOptions {
    /// A `host:port`. Without `tls` it must be a loopback address, because the token travels in every request.
    pub address: String,
    /// Serve HTTPS with these files.
    pub tls: Option<TlsFiles>,
}

/// A running HTTP server. It has threads of its own, so no load of requests can starve the node's links.
pub struct HttpServer {
    url: String,
    shared: Arc<Shared>,
    /// Taken on drop.
    running: Option<(Runtime, JoinHandle<()>)>,
}

/// What all requests share.
pub(super) struct Shared {
    pub node: Node,
    pub pool: Handle,
    pub stopping: watch::Sender<bool>,
    /// The store's sequence, kept fresh while anything watches it.
    pub sequence: watch::Sender<u64>,
    pub watch_began: Notify,
    pub parallel_scans: Semaphore,
    pub room: Room,
    pub uploads: upload::Limits,
    pub requests: metrics::Requests,
}

impl HttpServer {
    /// Starts to answer requests about `node`, and makes the replica's [`Token`] if it has none.
    pub fn start(node: &Node, options: &HttpOptions) -> Result<HttpServer> {
        let tls = options.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        let cannot = |error| Error::Invalid(format!("cannot serve HTTP at {}: {error}", options.address));
        let address = options.address.to_socket_addrs().map_err(cannot)?.next();
        let address = address.ok_or_else(|| cannot(std::io::ErrorKind::AddrNotAvailable.into()))?;
        if tls.is_none() && !address.ip().to_canonical().is_loopback() {
            return Err(Error::Invalid(format!(
                "{address} is open to the network, which the token would cross in clear. Give --http-cert and \
                 --http-key for HTTPS, or serve on 127.0.0.1 and reach it through `ssh -L` or a TLS proxy"
            )));
        }
        Token::load(node.replica())?;
        let runtime = threads::start_runtime(
            tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .max_blocking_threads(THREADS_EACH * MOST_CONNECTIONS + 1)
                .thread_keep_alive(IDLE_THREADS_END_AFTER)
                .thread_name("http"),
        )?;
        let listener = listen(&runtime, address).map_err(cannot)?;
        let url = format!("http{}://{}", if tls.is_some() { "s" } else { "" }, listener.local_addr()?);
        let shared = Arc::new(Shared {
            node: node.clone(),
            pool: runtime.handle().clone(),
            stopping: watch::Sender::new(false),
            sequence: watch::Sender::new(0),
            watch_began: Notify::new(),
            parallel_scans: Semaphore::new(MOST_PARALLEL_SCANS),
            requests: metrics::Requests::default(),
            room: Room::default(),
            uploads: upload::Limits::default(),
        });
        runtime.spawn(api::watch::follow_store(shared.clone()));
        let accepting = runtime.spawn(accept(listener, tls, shared.clone()));
        node.report(Event::Http { url: url.clone() });
        Ok(HttpServer { url, shared, running: Some((runtime, accepting)) })
    }

    /// Such as `http://127.0.0.1:7480`, with the port that was picked.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Takes no more requests, ends the watches, and gives other requests three seconds to finish.
    /// It blocks, so call it outside async code. Dropping the server does the same without waiting.
    pub fn stop(mut self) {
        self.shared.stopping.send_replace(true);
        if let Some((runtime, accepting)) = &mut self.running {
            _ = runtime.block_on(accepting);
        }
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        self.shared.stopping.send_replace(true);
        if let Some((runtime, _)) = self.running.take() {
            runtime.shutdown_background();
        }
    }
}

impl Shared {
    pub async fn stopped(&self) {
        _ = self.stopping.subscribe().wait_for(|is_stopping| *is_stopping).await;
    }
}

fn listen(runtime: &Runtime, address: SocketAddr) -> std::io::Result<ParentOnly<TcpListener>> {
    let _inside = runtime.enter();
    ports::listen(address, MOST_CONNECTIONS as u32)
}

async fn accept(listener: ParentOnly<TcpListener>, tls: Option<TlsAcceptor>, shared: Arc<Shared>) {
    let (mut connections, all) =
        (JoinSet::new(), Arc::new(Connections::within(descriptors::for_one_listener(), threads::room() / 2)));
    loop {
        tokio::select! { biased;
            () = shared.stopped() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) => {
                    while connections.len() >= all.most && !*shared.stopping.borrow() {
                        all.dismiss_one();
                        _ = timeout(all.grace() / 8, connections.join_next()).await;
                    }
                    let (tls, shared, seat, has_reactor) = (tls.clone(), shared.clone(), all.seat(), all.have_reactors);
                    connections.spawn_blocking(move || {
                        attend(stream, tls, shared, seat.into(), has_reactor)
                            .inspect_err(|error| tracing::debug!(%error, "an HTTP connection failed"))
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(Duration::from_millis(200)).await;
                }
            },
        }
    }
    drop(listener);
    _ = timeout(GRACE_AT_STOP, async { while connections.join_next().await.is_some() {} }).await;
}

/// Runs one connection on this thread. A handler can then block here and hold up no one else, and a
/// small request is spared two switches of thread, which would take longer than its work.
fn attend(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    shared: Arc<Shared>,
    seat: Arc<Seat>,
    has_reactor: bool,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    // This also ends a connection whose client keeps its window shut.
    SockRef::from(&stream).set_tcp_user_timeout(Some(PATIENCE))?;
    let (stream, pool) = (stream.into_std()?, shared.pool.clone());
    let serve = async {
        let (socket, stream) = (stream.as_raw_fd(), TcpStream::from_std(stream)?);
        match tls {
            None => converse(stream, socket, shared, &seat).await,
            Some(tls) => converse(timeout(PATIENCE, tls.accept(stream)).await??, socket, shared, &seat).await,
        }
        Ok(())
    };
    let until_dismissed = async {
        tokio::select! { biased; served = serve => served, () = seat.dismissed() => Ok(()) }
    };
    if has_reactor {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(until_dismissed)
    } else {
        pool.block_on(until_dismissed)
    }
}

/// `socket` is the descriptor that `stream` owns.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    socket: RawFd,
    shared: Arc<Shared>,
    seat: &Arc<Seat>,
) {
    let is_endless = watch::Sender::new(false);
    let service = service_fn(|request: hyper::Request<_>| {
        let is_this_endless = ENDLESS.contains(&request.uri().path());
        is_endless.send_if_modified(|is| std::mem::replace(is, is_this_endless) != is_this_endless);
        let (shared, seat) = (shared.clone(), seat.clone());
        async { Ok::<_, Infallible>(dispatch::answer(shared, seat, request).await) }
    });
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(BUFFER_BYTES)
        .half_close(true)
        .title_case_headers(true);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let client_left = async {
        loop {
            _ = is_endless.subscribe().wait_for(|is| *is).await;
            sleep(LOOK_FOR_CLIENT_EVERY).await;
            // SAFETY: `connection` owns the descriptor, and outlives this future.
            if *is_endless.borrow() && has_stopped_sending(unsafe { BorrowedFd::borrow_raw(socket) }) {
                break;
            }
        }
    };
    tokio::select! { biased;
        _ = &mut connection => return,
        () = client_left => return,
        () = shared.stopped() => connection.as_mut().graceful_shutdown(),
    }
    _ = timeout(GRACE_AT_STOP, connection).await;
}

fn has_stopped_sending(socket: BorrowedFd) -> bool {
    poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}
