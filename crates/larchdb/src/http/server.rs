//! Listening, connections and shutdown.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::conflicts::ConflictIndex;
use larch_core::threads;
use larch_store::ParentOnly;
use larch_sync::{descriptors, ports};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::connections::{Connections, MOST_CONNECTIONS, MOST_DESCRIPTORS, Seat, THREADS_EACH};
use super::room::Room;
use super::{TlsFiles, Token, api, conversation, metrics, upload};
use crate::sync::{Event, Node};
use crate::{Error, Result};

/// Only then does the allocator take back what their replies used.
const IDLE_THREADS_END_AFTER: Duration = Duration::from_millis(20);
pub(super) const GRACE_AT_STOP: Duration = Duration::from_secs(3);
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
    pub(super) shared: Arc<Shared>,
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
    pub decided: super::page::forms::Decided,
    pub uploads: upload::Limits,
    pub requests: metrics::Requests,
    pub notices: super::page::forms::Notices,
    pub conflicts: parking_lot::Mutex<ConflictIndex>,
}

impl HttpServer {
    /// Starts to answer requests about `node`, and makes the replica's [`Token`] if it has none.
    pub fn start(node: &Node, options: &HttpOptions) -> Result<HttpServer> {
        let tls = options.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        let cannot = |error| Error::Invalid(format!("cannot serve HTTP at {}: {error}", options.address));
        let address = larch_net::resolve(&options.address).map_err(cannot)?.into_iter().next();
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
            conflicts: Default::default(),
            notices: Default::default(),
            room: Room::default(),
            decided: Default::default(),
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
    ports::listen([address], MOST_CONNECTIONS as u32)
}

async fn accept(listener: ParentOnly<TcpListener>, tls: Option<TlsAcceptor>, shared: Arc<Shared>) {
    let (descriptors, _kept_from_links) = descriptors::for_http(MOST_DESCRIPTORS);
    let (mut connections, all) =
        (JoinSet::new(), Arc::new(Connections::within(descriptors, threads::room() / 2)));
    loop {
        tokio::select! { biased;
            () = shared.stopped() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((stream, peer)) => {
                    while connections.len() >= all.most && !*shared.stopping.borrow() {
                        all.dismiss_one();
                        _ = timeout(all.grace() / 8, connections.join_next()).await;
                    }
                    let (tls, shared, seat, has_reactor) = (tls.clone(), shared.clone(), all.seat(shared.room.share(), peer), all.have_reactors);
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
    let pool = shared.pool.clone();
    let conversation = conversation::hold(stream.into_std()?, tls, shared, seat);
    if has_reactor {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(conversation)
    } else {
        pool.block_on(conversation)
    }
}
