//! One bottleneck of a replica: a router of its own, with `tc tbf` on both of its ways out.
//!
//! ```text
//! replica's namespace: NAME --veth-- inner   router's namespace   outer --TUN-- the runner
//! ```
//!
//! A queue on the replica's own device would push back on its sockets, which a real bottleneck cannot.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    net::Ipv4Addr,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use tokio::io::{Interest, unix::AsyncFd};

use super::Namespace;

/// A TUN device's packets have no Ethernet header, but the link's rate counts one.
const ETHERNET_HEADER: u64 = 14;

pub struct Radio {
    outer: AsyncFd<File>,
    counters: File,
    _router: Namespace,
}

impl Radio {
    /// Gives the replica at `address` in `home` a device called `name`. With no `rate`, in Mbit/s, nothing queues.
    pub fn new(
        home: &Namespace,
        address: Ipv4Addr,
        name: &str,
        rate: Option<f64>,
        queue: Duration,
    ) -> Result<Radio> {
        let router = Namespace::new()?;
        let (outer, counters) = router.within(|| {
            fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
            Ok((open_tun("outer")?, File::open("/proc/thread-self/net/dev")?))
        })?;
        // With no ARP a device sends to its own hardware address, so both ends have the same.
        let (hardware, plain) = ("address 02:00:00:00:00:01", "arp off gso_max_segs 1 addrgenmode none");
        home.run(&format!(
            "ip link add {name} {hardware} type veth peer name inner {hardware} netns {}",
            router.path()
        ))?;
        home.run(&format!("ip address add {address}/32 dev {name}"))?;
        home.run(&format!("ip link set {name} {plain} up"))?;
        for (device, reaches, overhead) in
            [("inner", format!("{address}/32"), 0), ("outer", "default".into(), ETHERNET_HEADER)]
        {
            router.run(&format!("ip link set {device} {plain} txqueuelen 10000 up"))?;
            router.run(&format!("ip route add {reaches} dev {device}"))?;
            if let Some(rate) = rate {
                // Two packets, or two milliseconds of a fast link.
                let (burst, latency) = ((rate * 250.0).max(3_100.0) as u64, queue.as_millis());
                router.run(&format!(
                    "tc qdisc add dev {device} root tbf rate {rate}mbit burst {burst} latency {latency}ms overhead {overhead}"
                ))?;
            }
        }
        // SAFETY: a `File` owns one descriptor, and keeps it open until it is dropped.
        let outer = unsafe { AsyncFd::register(outer) }?;
        Ok(Radio { outer, counters, _router: router })
    }

    /// The next packet that the replica has sent, once it is through the queue.
    pub async fn transmitted(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.outer.async_io(Interest::READABLE, |mut outer| outer.read(buffer)).await
    }

    /// Puts a packet in the queue towards the replica.
    pub fn receive(&self, packet: &[u8]) -> io::Result<()> {
        self.outer.get_ref().write_all(packet)
    }

    /// The bytes that have left the queues so far, headers included: up, and down.
    pub fn bytes(&self) -> Result<[u64; 2]> {
        (&self.counters).rewind()?;
        let table = io::read_to_string(&self.counters)?;
        // See proc_pid_net(5): eight columns of what was received, and then the bytes and packets sent.
        let sent = |device: &str, header: u64| {
            let mut columns = table.split_once(device)?.1.split_whitespace().skip(8).map(str::parse::<u64>);
            Some(columns.next()?.ok()? + header * columns.next()?.ok()?)
        };
        let counts = sent("outer:", ETHERNET_HEADER).zip(sent("inner:", 0));
        counts.map(<[u64; 2]>::from).context("the kernel has no counts for a link")
    }
}

/// See the kernel's `Documentation/networking/tuntap.rst`.
fn open_tun(name: &str) -> Result<File> {
    const TUNSETIFF: Opcode = opcode::write::<i32>(b'T', 202);
    const IFF_TUN_NO_PI: u16 = 0x1001;
    let device =
        File::options().read(true).write(true).open("/dev/net/tun").context("cannot open /dev/net/tun")?;
    let mut request = [0u8; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&IFF_TUN_NO_PI.to_ne_bytes());
    // SAFETY: the call reads and writes one `struct ifreq`, which is a name, the flags and padding, in 40 bytes.
    unsafe { ioctl(&device, Updater::<TUNSETIFF, _>::new(&mut request)) }
        .context("cannot make a TUN device")?;
    rustix::io::ioctl_fionbio(&device, true)?;
    Ok(device)
}
