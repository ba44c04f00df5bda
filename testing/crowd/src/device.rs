//! One device, and the saves of its colleague that it has yet to show.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use larch_store::MemoryDisk;
use larchdb::sync::{CloneOptions, Event, Node, ServeOptions, clone_only_over};
use larchdb::{Coverage, Edit, Environment, Invitation, Replica, Snapshot};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::areas::Row;
use crate::waits::Wait;

pub struct Device {
    replica: Replica,
    /// Its own first.
    depots: Vec<String>,
    pub disk: MemoryDisk,
    /// Since it was last switched on. A link that ends may be only its trial of another depot.
    pub has_linked: AtomicBool,
    pub sightings: Mutex<Sightings>,
    branch_moved: Notify,
}

#[derive(Default)]
pub struct Sightings {
    /// Oldest first, each with the time from which its wait counts.
    pub awaited: Vec<(Vec<Row>, Instant)>,
    pub waits: Vec<Wait>,
}

impl Device {
    pub async fn join(invitation: Invitation, only: Coverage, depots: Vec<String>) -> Result<Device> {
        let disk = MemoryDisk::default();
        let environment = Environment { disk: Arc::new(disk.clone()), ..Environment::default() };
        let connect = async |key| Ok(larch_net::dial(&depots[0], &key).await?);
        let (dir, options) = ("/device".as_ref(), CloneOptions::default());
        let replica = clone_only_over(environment, dir, &invitation, &only, options, connect).await?;
        let (has_linked, sightings, branch_moved) = Default::default();
        Ok(Device { replica, depots, disk, has_linked, sightings, branch_moved })
    }

    pub async fn serve(self: Arc<Self>) -> Result<Infallible> {
        let device = self.clone();
        let observer = move |event| match event {
            Event::Connected { .. } => device.has_linked.store(true, Relaxed),
            Event::Crew { .. } => device.branch_moved.notify_one(),
            Event::Failed { task, reason } => eprintln!("{}: {task}: {reason}", device.replica.name()),
            _ => {}
        };
        let node = Node::new(&self.replica, Arc::new(observer))?;
        let options = ServeOptions { peers: vec![self.depots.join(",")], ..ServeOptions::default() };
        tokio::select! {
            ended = node.serve(&options) => Ok(ended?),
            ended = self.keep_looking() => ended,
        }
    }

    async fn keep_looking(&self) -> Result<Infallible> {
        loop {
            self.branch_moved.notified().await;
            let Sightings { awaited, waits } = &mut *self.sightings.lock();
            // A later save may have overwritten an earlier one, and never comes before it.
            for count in (1..=awaited.len()).rev() {
                if self.shows(&awaited[count - 1].0)? {
                    waits.extend(
                        awaited.drain(..count).map(|(_, since)| Wait { since, lasted: since.elapsed() }),
                    );
                    break;
                }
            }
        }
    }

    fn shows(&self, rows: &[Row]) -> Result<bool> {
        let shown = self.snapshot()?;
        rows.iter()
            .try_fold(true, |all, (key, value)| Ok(all && shown.get(key)?.is_some_and(|it| it == *value)))
    }

    pub fn snapshot(&self) -> Result<Snapshot> {
        Ok(self.replica.snapshot(self.replica.default_branch())?)
    }

    pub fn save(&self, rows: Vec<Row>) -> Result<()> {
        let edits = rows.into_iter().map(|(key, value)| Edit::put(key, value));
        self.replica.branch(self.replica.default_branch())?.save(edits)?;
        Ok(())
    }

    pub fn commit(&self) -> Result<()> {
        self.replica.branch(self.replica.default_branch())?.commit("")?;
        Ok(())
    }
}
