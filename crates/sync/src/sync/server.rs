//! Serving in the background, for programs that have no Tokio runtime of their own.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::sync::{Event, Node, Observer, ServeOptions};
use crate::{Replica, Result};

/// Every step is atomic and resumes, so a longer one is left to end by itself.
const STOP_WITHIN: Duration = Duration::from_secs(5);

/// Keeps a replica in sync on threads of its own, until it is dropped.
#[must_use = "the server stops when it is dropped"]
pub struct Server {
    address: Option<SocketAddr>,
    running: Option<(oneshot::Sender<()>, JoinHandle<Result<()>>)>,
}

impl Server {
    /// Where it takes connections, if it was asked to listen.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            // If it has ended already, the failure has been reported or the panic printed.
            _ = thread.join();
        }
    }
}

impl Replica {
    /// Starts to serve this replica in the background. [`Node::serve`] does it in your own runtime.
    ///
    /// ```
    /// use larchdb::sync::{CloneOptions, ServeOptions};
    /// use larchdb::{Replica, Role};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let (depot_dir, van_dir) = (dir.path().join("depot"), dir.path().join("van"));
    /// let depot = Replica::init(depot_dir, "depot-1")?;
    /// let server = depot.serve(ServeOptions { listen: Some("127.0.0.1:0".into()), ..Default::default() })?;
    /// let address = server.address().unwrap().to_string();
    ///
    /// let invitation = depot.invite("van-1", Role::Van)?;
    /// let van = Replica::clone_from(&address, van_dir, &invitation, CloneOptions::default())?;
    /// van.branch("crew/van-1")?.put("parcel/1", "orchard")?;
    /// van.sync(&address)?;
    /// assert_eq!(van.snapshot("main")?.get("parcel/1")?.unwrap(), "orchard");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn serve(&self, options: ServeOptions) -> Result<Server> {
        self.serve_observed(options, Arc::new(drop))
    }

    /// [`serve`](Replica::serve), telling `observer` what happens.
    pub fn serve_observed(&self, options: ServeOptions, observer: Observer) -> Result<Server> {
        let alone = self.lock_for_serving()?;
        let ((started, address), (stop, stopped)) = (mpsc::channel(), oneshot::channel());
        let (replica, listening) = (self.clone(), started.clone());
        let observer = Arc::new(move |event| {
            if let Event::Listening { address } = event {
                _ = listening.send(Some(address));
            }
            observer(event);
        });
        let thread = std::thread::Builder::new().name("larch-serve".into()).spawn(move || {
            let runtime = larch_core::threads::start_runtime(
                tokio::runtime::Builder::new_multi_thread().worker_threads(2),
            )?;
            let until_stopped = async {
                if options.listen.is_none() {
                    _ = started.send(None);
                }
                _ = stopped.await;
            };
            let served = runtime.block_on(async {
                let node = Node::new(&replica, observer)?;
                let served = tokio::select! { biased;
                    Err(error) = node.serve_under(&alone, &options) => Err(error),
                    () = until_stopped => Ok(()),
                };
                _ = node
                    .save_sightings()
                    .inspect_err(|error| tracing::warn!(%error, "cannot note how the peers stood"));
                served
            });
            runtime.shutdown_timeout(STOP_WITHIN);
            served
        })?;
        match address.recv() {
            Ok(address) => Ok(Server { address, running: Some((stop, thread)) }),
            Err(mpsc::RecvError) => {
                let ended = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                ended.map(|()| unreachable!("only a failure ends it before it is stopped"))
            }
        }
    }
}
