//! Serving a replica on background threads.

use std::collections::VecDeque;
use std::sync::Arc;

use larchdb::sync::{Event, ServeOptions};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::errors::Result;
use crate::fork::Unforked;
use crate::waiting::interruptibly;

const MOST_PROBLEMS: usize = 100;

#[pyclass(frozen, module = "larchdb._native")]
pub struct Server {
    running: Unforked<Mutex<Option<larchdb::sync::Server>>>,
    problems: Unforked<Arc<Mutex<VecDeque<String>>>>,
    #[pyo3(get)]
    address: Option<String>,
}

impl Server {
    pub fn start(replica: &larchdb::Replica, options: ServeOptions) -> larchdb::Result<Server> {
        let problems = Arc::<Mutex<VecDeque<String>>>::default();
        let noted = problems.clone();
        let server = replica.serve_observed(options, Arc::new(move |event| note(&noted, event)))?;
        Ok(Server {
            address: server.address().map(|address| address.to_string()),
            running: Unforked::new(Mutex::new(Some(server))),
            problems: Unforked::new(problems),
        })
    }
}

fn note(problems: &Mutex<VecDeque<String>>, event: Event) {
    let problem = match event {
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

#[pymethods]
impl Server {
    fn problems(&self) -> Result<Vec<String>> {
        Ok(self.problems.get()?.lock().iter().cloned().collect())
    }

    fn stop(&self, py: Python) -> Result<()> {
        let server = self.running.get()?.lock().take();
        interruptibly(py, |_| {
            drop(server);
            Ok(())
        })
    }
}
