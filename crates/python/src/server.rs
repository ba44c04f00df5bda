//! Serving a replica on background threads.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use larchdb::sync::{Event, Node, ServeOptions};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::sync::oneshot;

use crate::errors::Result;
use crate::fork::Unforked;
use crate::waiting::{Job, panicked, receive};

const MOST_PROBLEMS: usize = 100;
/// Every step is atomic and resumes, so a longer one is left to end by itself.
const STOP_WITHIN: Duration = Duration::from_secs(5);

struct Running {
    /// Dropping this stops the server.
    stop: oneshot::Sender<()>,
    job: Job<()>,
}

#[pyclass(frozen, module = "larchdb._native")]
pub struct Server {
    running: Unforked<Mutex<Option<Running>>>,
    problems: Unforked<Arc<Mutex<VecDeque<String>>>>,
    #[pyo3(get)]
    address: Option<String>,
}

impl Server {
    pub fn start(py: Python, replica: larchdb::Replica, options: ServeOptions) -> Result<Server> {
        let ((started, mut address), (stop, stopped)) = (mpsc::channel(), oneshot::channel());
        let problems = Arc::<Mutex<VecDeque<String>>>::default();
        let observer = observer(started.clone(), problems.clone());
        let job = Job::start(move || {
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
            let until_stopped = async {
                if options.listen.is_none() {
                    _ = started.send(None);
                }
                _ = stopped.await;
            };
            let served = runtime.block_on(async {
                let node = Node::new(&replica, Arc::new(observer))?;
                tokio::select! { biased;
                    Err(error) = node.serve(&options) => Err(error),
                    () = until_stopped => Ok(()),
                }
            });
            runtime.shutdown_timeout(STOP_WITHIN);
            Ok(served?)
        })?;
        let Some(address) = receive(py, &mut address)? else {
            return job.finish(py).and(Err(panicked().into()));
        };
        let running = Unforked::new(Mutex::new(Some(Running { stop, job })));
        Ok(Server { running, problems: Unforked::new(problems), address })
    }
}

fn observer(started: mpsc::Sender<Option<String>>, problems: Arc<Mutex<VecDeque<String>>>) -> impl Fn(Event) {
    move |event| {
        let problem = match event {
            Event::Listening { address } => return started.send(Some(address.to_string())).unwrap_or(()),
            Event::Refused { reason } => format!("refused: {reason}"),
            Event::Failed { task, reason } => format!("{task} failed: {reason}"),
            _ => return,
        };
        let mut problems = problems.lock();
        if problems.len() == MOST_PROBLEMS {
            problems.pop_front();
        }
        problems.push_back(problem);
    }
}

#[pymethods]
impl Server {
    fn problems(&self) -> Result<Vec<String>> {
        Ok(self.problems.get()?.lock().iter().cloned().collect())
    }

    fn stop(&self, py: Python) -> Result<()> {
        let Some(Running { stop, job }) = self.running.get()?.lock().take() else { return Ok(()) };
        drop(stop);
        job.finish(py)
    }
}
