//! Real processes, whose bytes are counted on their way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::spawn;

use larchdb::Replica;

use super::Weight;
use crate::cli_support::{Running, finish_with_peak_mib};

/// Passes connections on to a peer, and counts their bytes.
pub struct Meter {
    pub address: String,
    up: Arc<AtomicU64>,
    down: Arc<AtomicU64>,
}

impl Meter {
    pub fn to(peer: &str) -> Meter {
        Meter::cutting(peer, u64::MAX)
    }

    /// Hangs up on each connection once `most` bytes have gone up.
    pub fn cutting(peer: &str, most: u64) -> Meter {
        let (listener, peer) = (TcpListener::bind("127.0.0.1:0").unwrap(), peer.to_owned());
        let address = listener.local_addr().unwrap().to_string();
        let meter = Meter { address, up: Arc::default(), down: Arc::default() };
        let (up, down) = (Arc::downgrade(&meter.up), Arc::downgrade(&meter.down));
        spawn(move || {
            for near in listener.incoming().map(Result::unwrap) {
                let Some((up, down)) = up.upgrade().zip(down.upgrade()) else { return };
                let Ok(far) = TcpStream::connect(&peer) else { continue };
                let ends = [near.try_clone().unwrap(), far.try_clone().unwrap()];
                spawn(move || pump(&ends[0], &ends[1], most, &up));
                spawn(move || pump(&far, &near, u64::MAX, &down));
            }
        });
        meter
    }

    pub fn bytes(&self, way: Way) -> u64 {
        let (up, down) = (self.up.load(Relaxed), self.down.load(Relaxed));
        [up, down, up + down][way as usize]
    }
}

fn pump(from: &TcpStream, mut to: &TcpStream, most: u64, count: &AtomicU64) {
    to.set_nodelay(true).ok();
    let (mut from, mut buffer) = (from.take(most), [0; 16 << 10]);
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        count.fetch_add(length as u64, Relaxed);
        if to.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    to.shutdown(Shutdown::Write).ok();
}

#[derive(Clone, Copy)]
pub enum Way {
    Up,
    Down,
    Both,
}

fn larch(replica: &Replica) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_larch"));
    command.arg("-C").arg(replica.dir()).stderr(Stdio::null());
    command
}

/// Weighs one `larch sync`, and then one with nothing to do.
pub fn sync(replica: &Replica, peer: &str, way: Way, direct: u64) -> Weight {
    let [(bytes, peak_mib), (handshake, _)] = [(); 2].map(|()| {
        let (meter, mut sync) = (Meter::to(peer), larch(replica));
        sync.args(["sync", &meter.address]);
        let (status, peak_mib) = finish_with_peak_mib(sync);
        assert!(status.success());
        (meter.bytes(way), peak_mib)
    });
    Weight { bytes, handshake, direct, peak_mib }
}

/// `larch serve`, until this is dropped.
pub struct Serving {
    process: Running,
    pub address: String,
}

impl Serving {
    pub fn start<'a>(replica: &Replica, peers: impl IntoIterator<Item = &'a Meter>) -> Serving {
        let mut serve = larch(replica);
        serve.args(["serve", "--json", "--listen", "127.0.0.1:0"]);
        serve.args(peers.into_iter().flat_map(|it| ["--peer", &it.address]));
        let mut process = Running::of(serve);
        let address = process.until(|line| line["event"] == "listening")["address"].as_str().unwrap().into();
        Serving { process, address }
    }

    pub fn peak_mib(&self) -> u64 {
        self.process.peak_mib()
    }
}
