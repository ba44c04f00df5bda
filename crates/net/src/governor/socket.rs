//! The governor's hold on a Linux socket. See tcp(7), and `SO_MAX_PACING_RATE` in the kernel's `net/core/sock.c`.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use socket2::SockRef;
use tokio::time::Instant;

use super::{Governor, Sample};
use crate::kernel::{set_option, tcp_info};

pub fn govern(governor: &mut Governor, socket: BorrowedFd, just_written: usize) -> io::Result<()> {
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
