//! Places for callers that have not shown who they are, which such callers cannot use up.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// Nobody is turned out sooner. It covers a lost packet on a round trip of 600 ms.
const TURN: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A bounded number of places. When all are taken, those who have had their turn make way.
pub struct Places {
    most: usize,
    /// Oldest first.
    holders: Vec<Holder>,
}

struct Holder {
    since: Instant,
    from: Option<IpAddr>,
    /// Dropping it turns the holder out.
    welcome: oneshot::Sender<()>,
}

/// One place, which is free again when this is dropped.
pub struct Place(oneshot::Receiver<()>);

impl Place {
    /// Does `job`, unless the place is needed first.
    pub async fn hold_for<T>(&mut self, job: impl Future<Output = T>) -> Option<T> {
        tokio::select! { biased; done = job => Some(done), _ = &mut self.0 => None }
    }
}

impl Places {
    /// So many, all free.
    pub fn new(most: usize) -> Places {
        Places { most, holders: Vec::new() }
    }

    /// Takes a place for a caller at this address. Wait for [room](Places::make_room) first.
    pub fn take(&mut self, from: Option<IpAddr>) -> Place {
        let (welcome, place) = oneshot::channel();
        self.holders.push(Holder { since: Instant::now(), from, welcome });
        Place(place)
    }

    /// Waits until a place is free. It is safe to cancel.
    pub async fn make_room(&mut self) {
        loop {
            self.holders.retain(|holder| !holder.welcome.is_closed());
            if self.holders.len() < self.most {
                return;
            }
            self.turn_one_out().await;
        }
    }

    /// Of those who have had their turn, turns out the oldest from the address that has the most places. If there
    /// is none, it waits a little instead.
    pub async fn turn_one_out(&mut self) {
        self.holders.retain(|holder| !holder.welcome.is_closed());
        let mut counts = HashMap::<_, usize>::new();
        self.holders.iter().for_each(|holder| *counts.entry(holder.from).or_default() += 1);
        let overdue = self.holders.partition_point(|holder| holder.since.elapsed() >= TURN);
        match (0..overdue).rev().max_by_key(|&place| counts[&self.holders[place].from]) {
            Some(place) => drop(self.holders.remove(place)),
            None => sleep(LOOK_EVERY).await,
        }
    }
}
