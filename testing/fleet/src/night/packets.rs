//! Laying a host's kernel links, and carrying their packets.
//!
//! A packet is lost or delayed on its sender's host. It then goes as one UDP datagram to the receiver's
//! address in the plan, and from there into the receiver's radio.

use std::{
    collections::{BTreeMap, HashMap},
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, LazyLock, atomic::Ordering},
};

use anyhow::{Context, Result};
use larch_workload::Random;
use rustix::net::sockopt::{set_socket_recv_buffer_size_force, set_socket_send_buffer_size_force};
use tokio::{
    net::{UdpSocket, lookup_host},
    runtime::{Builder, Runtime},
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

use super::{Night, Tasks, first_error, sleep_seconds};
use crate::{
    kernel::{self, Namespace, Radio},
    link::Shape,
    topology::Member,
};

const LARGEST_PACKET: usize = 1500;
/// Enough that a late runner delays a depot's packets, and does not lose them.
const SOCKET_BUFFER: usize = 16 << 20;

/// Packets have threads of their own, so that none waits for a write to the log. There are few, since waking
/// another thread costs more than carrying a packet.
static CARRIERS: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = rayon::current_num_threads().div_ceil(4).min(4);
    Builder::new_multi_thread()
        .worker_threads(threads)
        .enable_all()
        .build()
        .expect("the system has threads to spare")
});

/// One direction of a link, as its sender's host sees it.
struct Way {
    shape: Shape,
    outages: watch::Receiver<u32>,
    random: Random,
    flying: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
}

impl Night {
    /// Gives every replica its namespace and its links.
    pub(super) async fn lay_kernel_links(self: &Arc<Self>, tasks: &mut Tasks) -> Result<()> {
        let night = self.clone();
        let laid = CARRIERS.spawn(async move {
            let mut carriers = Tasks::new();
            carriers.spawn(night.clone().watch_for_lag());
            night.lay_carriers(&mut carriers).await.map(|()| carriers)
        });
        let mut carriers = laid.await??;
        tasks.spawn(async move { Err(first_error(&mut carriers).await) });
        Ok(())
    }

    async fn lay_carriers(self: &Arc<Self>, tasks: &mut Tasks) -> Result<()> {
        let mut sockets = BTreeMap::new();
        for &member in self.replicas.keys() {
            let address = self.host.plan.bind_address(member);
            let socket =
                UdpSocket::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
            sockets.insert(member, Arc::new(socket));
        }
        for (&member, socket) in &sockets {
            let home = Arc::new(Namespace::new()?);
            set_socket_recv_buffer_size_force(socket, SOCKET_BUFFER)?;
            set_socket_send_buffer_size_force(socket, SOCKET_BUFFER)?;
            let mut radio_by_source = HashMap::new();
            for (index, peers) in self.scenario().radios(member).into_iter().enumerate() {
                let radio = self.add_radio(tasks, member, &home, index, &peers)?;
                let mut ways = HashMap::new();
                // A van that is away has no socket and no address, so what is sent to it is lost.
                for peer in peers.into_iter().filter(|&peer| self.scenario().first_night(peer) <= self.number)
                {
                    let target = match (self.host.plan.address(peer), sockets.get(&peer)) {
                        (None, Some(local)) => local.local_addr()?,
                        (address, _) => resolve(address.unwrap_or_default()).await?,
                    };
                    ways.insert(kernel::address_of(peer), self.add_way(tasks, member, peer, socket, target));
                    radio_by_source.insert(kernel::address_of(peer), radio.clone());
                }
                tasks.spawn(send_off(radio, ways));
            }
            tasks.spawn(take_in(socket.clone(), radio_by_source));
            self.replicas[&member].network.get_or_init(|| home);
        }
        Ok(())
    }

    fn add_radio(
        &self,
        tasks: &mut Tasks,
        member: Member,
        home: &Namespace,
        index: usize,
        peers: &[Member],
    ) -> Result<Arc<Radio>> {
        let (scenario, name) = (self.scenario(), format!("radio{index}"));
        // A depot leaves the shaping and the counting of a van's link to the van.
        let faces_vans = !member.is_van() && peers[0].is_van();
        let shape = scenario.shape(member, peers[0]);
        let rate = Some(shape.rate).filter(|_| !faces_vans);
        let radio = Arc::new(Radio::new(home, kernel::address_of(member), &name, rate, shape.queue)?);
        let reaches = match index {
            0 => vec!["default".into()],
            _ => peers.iter().map(|&peer| kernel::address_of(peer).to_string()).collect(),
        };
        reaches.iter().try_for_each(|reaches| home.run(&format!("ip route add {reaches} dev {name}")))?;

        if member.is_van() || scenario.dials(member).contains(&peers[0]) {
            let (radio, replica) = (radio.clone(), &self.replicas[&member]);
            let totals = [replica.up.clone(), replica.down.clone()];
            tasks.spawn(async move {
                let mut counted = [0; 2];
                loop {
                    sleep_seconds(0.05).await;
                    for ((total, counted), bytes) in totals.iter().zip(&mut counted).zip(radio.bytes()?) {
                        total.fetch_add(bytes - std::mem::replace(counted, bytes), Ordering::Relaxed);
                    }
                }
            });
        }
        Ok(radio)
    }

    fn add_way(
        self: &Arc<Self>,
        tasks: &mut Tasks,
        from: Member,
        to: Member,
        socket: &Arc<UdpSocket>,
        target: SocketAddr,
    ) -> Way {
        // Both ends' hosts work out the same link, with the same cuts.
        let (later, earlier) = (from.max(to), from.min(to));
        let random = self.random_of_link(later, earlier);
        let outages = self.schedule_outages(tasks, later, earlier, random.clone().fork(0));
        let (flying, mut arriving) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        let socket = socket.clone();
        tasks.spawn(async move {
            while let Some((due, packet)) = arriving.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                // A host that cannot be reached loses the packet, as any network would.
                let _ = socket.send_to(&packet, target).await;
            }
            Ok(())
        });
        Way { shape: self.scenario().shape(from, to), outages, random: from.fork(random), flying }
    }
}

async fn resolve(address: &str) -> Result<SocketAddr> {
    let found = lookup_host(address).await.ok().and_then(|mut found| found.find(SocketAddr::is_ipv4));
    found.with_context(|| format!("cannot resolve {address}"))
}

async fn send_off(radio: Arc<Radio>, mut ways: HashMap<Ipv4Addr, Way>) -> Result<()> {
    let mut buffer = [0; LARGEST_PACKET];
    loop {
        let length = radio.transmitted(&mut buffer).await?;
        let packet = &buffer[..length];
        if let Some(way) = kernel::ends(packet).and_then(|[_, destination]| ways.get_mut(&destination))
            && *way.outages.borrow() == 0
            && way.random.fraction() > way.shape.loss
        {
            way.flying.send((Instant::now() + way.shape.round_trip / 2, packet.to_vec()))?;
        }
    }
}

async fn take_in(socket: Arc<UdpSocket>, radio_by_source: HashMap<Ipv4Addr, Arc<Radio>>) -> Result<()> {
    let mut buffer = [0; LARGEST_PACKET];
    loop {
        let length = socket.recv(&mut buffer).await?;
        let packet = &buffer[..length];
        if let Some(radio) = kernel::ends(packet).and_then(|[source, _]| radio_by_source.get(&source)) {
            radio.receive(packet)?;
        }
    }
}
