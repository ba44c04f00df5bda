//! The governor's hold on a Linux socket. See tcp(7), and `SO_MAX_PACING_RATE` in the kernel's `net/core/sock.c`.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_util::io::{InspectReader, InspectWriter};

use super::records::Records;
use super::{Governor, Sample};
use crate::kernel::{set_option, tcp_info};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Governs a socket after its writes, and after its reads counts what has `arrived` and says when to wake next.
/// So an idle link costs nothing. A socket that refuses any of it is merely slower.
pub fn governed(stream: TcpStream, arrived: Arc<AtomicU64>) -> impl AsyncRead + AsyncWrite {
    let descriptor = stream.as_raw_fd();
    // SAFETY: only the wrappers that own the stream call this, just after they have used it.
    let socket = move || unsafe { BorrowedFd::borrow_raw(descriptor) };
    let (mut looked, mut packets) = (Instant::now(), 0);
    let mut governor = Governor::new(looked);
    let (mut records, mut awaited) = (Records::new(), 1);
    let stream = InspectReader::new(stream, move |bytes| {
        if records.read(bytes)
            && let Ok(info) = tcp_info(socket())
        {
            let before = std::mem::replace(&mut packets, info.tcpi_data_segs_in);
            arrived
                .fetch_add(u64::from(packets.wrapping_sub(before)) * u64::from(info.tcpi_rcv_mss), Relaxed);
        }
        if std::mem::replace(&mut awaited, records.awaited()) != awaited {
            _ = set_option(socket(), libc::SO_RCVLOWAT, awaited as u32);
        }
    });
    InspectWriter::new(stream, move |written| {
        if looked.elapsed() >= LOOK_EVERY {
            looked = Instant::now();
            _ = govern(&mut governor, socket(), written.len());
        }
    })
}

fn govern(governor: &mut Governor, socket: BorrowedFd, just_written: usize) -> io::Result<()> {
    let info = tcp_info(socket)?;
    let orders = governor.observe(Sample {
        at: Instant::now(),
        delivered: info.tcpi_delivered,
        resent: info.tcpi_total_retrans,
        packet_bytes: info.tcpi_snd_mss,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        shortest_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        is_busy: info.tcpi_notsent_bytes as usize > just_written,
    });
    let pace = orders.pace.map_or(u32::MAX, |pace| pace as u32);
    if orders.pace.is_some() || info.tcpi_max_pacing_rate < pace.into() {
        set_option(socket, libc::SO_MAX_PACING_RATE, pace)?;
    }
    let socket = SockRef::from(&socket);
    if orders.restart && socket.tcp_congestion()?.starts_with(b"bbr\0") {
        // Choosing the same controller again does nothing. The window and the shortest round trip outlast this.
        socket.set_tcp_congestion(b"reno")?;
        socket.set_tcp_congestion(b"bbr")?;
    }
    Ok(())
}
