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

fn tcp_info(socket: BorrowedFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is plain numbers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let value = (&raw mut info).cast();
        checked(libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length))?;
        Ok(info)
    }
}

fn set_option(socket: BorrowedFd, name: libc::c_int, value: u32) -> io::Result<()> {
    let (value, length) = ((&raw const value).cast(), size_of::<u32>() as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes at `value`.
    checked(unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, name, value, length) })
}

fn checked(code: libc::c_int) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
