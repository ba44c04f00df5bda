//! Laying a host's links, and opening and cutting them.
//!
//! Each link has a relay at the end that dials, which adds the delay and the loss. A van that others
//! dial also has a relay in front of its server. So all of a van's bytes pass its own host's relays,
//! where its radio is shaped and its bytes are counted with no word to any other host.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use itertools::Itertools;
use larch_workload::Random;
use tokio::sync::watch;

use super::{Night, Tasks, sleep_seconds};
use crate::{
    kernel,
    link::{self, Lane, Relay, Shape, Wire},
    plan::LOOPBACK,
    scenario::Fault,
    topology::Member,
};

/// Up, and down.
type Radio = [Arc<Wire>; 2];

fn radio(rate: f64) -> Radio {
    [(); 2].map(|()| Arc::new(Wire::new(rate)))
}

/// The addresses that one replica is given.
#[derive(Default)]
pub(super) struct Dials {
    /// Its `--peer` options.
    pub peers: Vec<String>,
    /// For a new device, the depot that invited it.
    pub founder: Option<String>,
}

fn fixed<T>(value: T) -> watch::Receiver<T> {
    watch::channel(value).1
}

impl Night {
    /// Lays every link.
    pub(super) async fn lay_links(self: &Arc<Self>, tasks: &mut Tasks) -> Result<BTreeMap<Member, Dials>> {
        let scenario = self.scenario();
        let relays = if scenario.kernel_links {
            self.lay_kernel_links(tasks).await?;
            BTreeMap::new()
        } else {
            tasks.spawn(self.clone().watch_for_lag());
            self.lay_relays(tasks)?
        };
        let options = |&dialler: &Member| {
            let address =
                |peer| relays.get(&(dialler, peer)).copied().unwrap_or(kernel::server_of(peer)).to_string();
            // A van keeps one link to a depot, and fails over to the next.
            let (alternatives, peers): (Vec<_>, Vec<_>) =
                scenario.dials(dialler).into_iter().partition(|peer| !dialler.is_depot() && peer.is_depot());
            let alternatives =
                (!alternatives.is_empty()).then(|| alternatives.into_iter().map(address).join(","));
            let founder = scenario.joins_at(dialler).map(|_| address(Member::FOUNDER));
            (dialler, Dials { peers: peers.into_iter().map(address).chain(alternatives).collect(), founder })
        };
        Ok(self.replicas.keys().map(options).collect())
    }

    /// Starts every relay, and returns where each dialler finds each of its peers.
    fn lay_relays(self: &Arc<Self>, tasks: &mut Tasks) -> Result<BTreeMap<(Member, Member), SocketAddr>> {
        let scenario = self.scenario();
        let (mut radios, mut local) = (BTreeMap::new(), BTreeMap::new());
        for (&member, replica) in &self.replicas {
            let own_radio = radios.entry(member).or_insert(radio(if member.is_device() {
                scenario.devices.device_rate
            } else {
                scenario.rate
            }));
            let mut address = replica.listening.subscribe();
            if member.is_van() && (scenario.van_links > 0 || scenario.yard.is_some()) {
                address = fixed(self.lay_front(tasks, member, own_radio)?.to_string());
            }
            local.insert(member, address);
        }
        let mut relays = BTreeMap::new();
        for (&dialler, own_radio) in &radios {
            let inviter = scenario.joins_at(dialler).map(|_| Member::FOUNDER);
            for peer in scenario.dials(dialler).into_iter().chain(inviter).sorted().dedup() {
                let target = match (self.host.plan.address(peer), local.get(&peer)) {
                    (None, Some(address)) => address.clone(),
                    (address, _) => fixed(address.unwrap_or_default().to_owned()),
                };
                relays.insert((dialler, peer), self.lay_link(tasks, dialler, peer, own_radio, target)?);
            }
        }
        Ok(relays)
    }

    fn lay_link(
        self: &Arc<Self>,
        tasks: &mut Tasks,
        dialler: Member,
        peer: Member,
        own_radio: &Radio,
        target: watch::Receiver<String>,
    ) -> Result<SocketAddr> {
        let (scenario, shape) = (self.scenario(), self.scenario().shape(dialler, peer));
        let shares_radio = !dialler.is_depot() && (scenario.one_radio || peer.is_depot());
        let wires = if shares_radio { own_radio.clone() } else { radio(shape.rate) };
        let [forth, back] = self.lanes(dialler, wires);
        if scenario.fault(self.number) == Fault::OneWayCut && dialler.is_depot() && peer == Member::FOUNDER {
            let (night, wire) = (self.clone(), back.wire.clone());
            tasks.spawn(async move {
                night.until(night.scenario().fault_at).await;
                wire.block_for(Duration::from_secs_f64(night.scenario().fault_for));
                Ok(())
            });
        }
        let random = self.random_of_link(dialler, peer);
        let outages = self.schedule_outages(tasks, dialler, peer, random.clone().fork(0));
        start(tasks, Relay { shape, forth, back, target, outages }, LOOPBACK, random)
    }

    fn lay_front(&self, tasks: &mut Tasks, van: Member, own_radio: &Radio) -> Result<SocketAddr> {
        let scenario = self.scenario();
        let shape = Shape { round_trip: Duration::ZERO, loss: 0.0, ..scenario.shape(van, van) };
        // Without a shared radio each dialler's relay is the bottleneck, and this one only counts.
        let [back, forth] = self.lanes(van, if scenario.one_radio { own_radio.clone() } else { radio(1e6) });
        let outages = fixed(0);
        let relay = Relay { shape, forth, back, target: self.replicas[&van].listening.subscribe(), outages };
        start(tasks, relay, self.host.plan.bind_address(van), Random::new(0))
    }

    /// Up, and down.
    fn lanes(&self, member: Member, [up, down]: Radio) -> [Lane; 2] {
        let replica = &self.replicas[&member];
        [Lane { wire: up, bytes: replica.up.clone() }, Lane { wire: down, bytes: replica.down.clone() }]
    }

    pub(super) fn random_of_link(&self, dialler: Member, peer: Member) -> Random {
        peer.fork(dialler.fork(Random::new(self.scenario().seed))).fork(self.number as u64)
    }

    /// A link is down before the night, to a van that is away, during a split, and when it is cut.
    pub(super) fn schedule_outages(
        self: &Arc<Self>,
        tasks: &mut Tasks,
        dialler: Member,
        peer: Member,
        mut random: Random,
    ) -> watch::Receiver<u32> {
        let away = self.scenario().first_night(peer) > self.number;
        let (outages, receiver) = watch::channel(u32::from(!dialler.is_depot()) + u32::from(away));
        let night = self.clone();
        tasks.spawn(async move {
            let scenario = night.scenario();
            let outage = async |seconds: f64| {
                outages.send_modify(|count| *count += 1);
                sleep_seconds(seconds).await;
                outages.send_modify(|count| *count -= 1);
            };
            let split = async {
                let remaining = scenario.fault_at + scenario.fault_for - night.elapsed().await;
                if scenario.is_split(night.number, dialler, peer) && remaining > 0.0 {
                    night.until(scenario.fault_at).await;
                    outage(remaining.min(scenario.fault_for)).await;
                }
            };
            let open_and_cut = async {
                night.until(0.0).await;
                outages.send_modify(|count| *count -= u32::from(!dialler.is_depot()));
                while let Some(mean) = scenario.cut_every.filter(|_| !dialler.is_depot()) {
                    sleep_seconds(-mean * random.fraction().ln()).await;
                    outage(scenario.cut_for).await;
                }
            };
            tokio::join!(split, open_and_cut);
            Ok(())
        });
        receiver
    }
}

fn start(tasks: &mut Tasks, relay: Relay, address: SocketAddr, random: Random) -> Result<SocketAddr> {
    let listener =
        link::listen(address, &relay.shape).with_context(|| format!("cannot listen on {address}"))?;
    let address = listener.local_addr()?;
    tasks.spawn(
        async move { relay.serve(listener, random).await.context("a link cannot accept connections") },
    );
    Ok(address)
}
