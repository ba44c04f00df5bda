//! The night's links. The kernel shapes and counts their packets, and this module delays and loses them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use larch_workload::Random;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    layout::{Link, Replica},
    options::Fleet,
};
use crate::kernel::{Namespace, Radio};

const LARGEST_PACKET: usize = 1500;
const QUEUE: Duration = Duration::from_millis(100);

pub struct Network {
    pub homes: BTreeMap<Replica, Arc<Namespace>>,
    radios: Vec<(Replica, Arc<Radio>)>,
    opened: watch::Sender<Option<Instant>>,
    worst_lag: Arc<Mutex<Duration>>,
}

impl Network {
    /// Only the links between depots are open at first. The others hold their packets.
    pub fn lay(fleet: &Fleet, tasks: &mut JoinSet<Result<()>>) -> Result<Network> {
        let home = |replica| anyhow::Ok((replica, Arc::new(Namespace::new()?)));
        let homes = fleet.replicas().map(home).collect::<Result<_>>()?;
        let mut network = Network {
            homes,
            radios: Vec::new(),
            opened: watch::Sender::new(None),
            worst_lag: Arc::default(),
        };
        for (index, link) in fleet.links().into_iter().enumerate() {
            let one = network.add_radio(link.dialler, link.listener, link.rate)?;
            let other = network.add_radio(link.listener, link.dialler, link.rate)?;
            let random = Random::new(fleet.seed).fork(index as u64);
            network.carry(tasks, link, [one.clone(), other.clone()], random.clone().fork(0));
            network.carry(tasks, link, [other, one], random.fork(1));
        }
        Ok(network)
    }

    pub fn open(&self) -> Instant {
        let now = Instant::now();
        self.opened.send_replace(Some(now));
        now
    }

    /// The bytes on all of the replica's links so far, with packet headers: up, and down.
    pub fn bytes_of(&self, replica: Replica) -> Result<[u64; 2]> {
        let mut radios = self.radios.iter().filter(|(owner, _)| *owner == replica);
        radios
            .try_fold([0; 2], |sum, (_, radio)| radio.bytes().map(|[up, down]| [sum[0] + up, sum[1] + down]))
    }

    /// The most that the benchmark itself has added to a packet's delay.
    pub fn worst_lag(&self) -> Duration {
        *self.worst_lag.lock()
    }

    fn add_radio(&mut self, owner: Replica, peer: Replica, rate: f64) -> Result<Arc<Radio>> {
        let (home, name) = (&self.homes[&owner], format!("radio{}", self.radios.len()));
        let radio = Arc::new(Radio::new(home, *owner.address().ip(), &name, Some(rate), QUEUE)?);
        home.run(&format!("ip route add {} dev {name}", peer.address().ip()))?;
        self.radios.push((owner, radio.clone()));
        Ok(radio)
    }

    fn carry(
        &self,
        tasks: &mut JoinSet<Result<()>>,
        link: Link,
        [from, to]: [Arc<Radio>; 2],
        mut random: Random,
    ) {
        let (flying, mut arriving) = mpsc::unbounded_channel();
        tasks.spawn(async move {
            let mut buffer = [0; LARGEST_PACKET];
            loop {
                let length = from.transmitted(&mut buffer).await?;
                if random.fraction() > link.loss {
                    flying.send((Instant::now(), buffer[..length].to_vec()))?;
                }
            }
        });
        let (mut opened, worst_lag) = (self.opened.subscribe(), self.worst_lag.clone());
        tasks.spawn(async move {
            let opened = match link.dialler {
                Replica::Depot(_) => None,
                _ => *opened.wait_for(Option::is_some).await?,
            };
            while let Some((sent, packet)) = arriving.recv().await {
                let due = opened.map_or(sent, |opened| opened.max(sent)) + link.round_trip / 2;
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                to.receive(&packet)?;
                let mut worst = worst_lag.lock();
                *worst = due.elapsed().max(*worst);
            }
            Ok(())
        });
    }
}
