//! Taking a port.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use larch_store::ParentOnly;
use tokio::net::{TcpListener, TcpSocket};

/// A killed process may give up its lock a moment before its ports.
const FREED_WITHIN: Duration = Duration::from_secs(1);
const TRY_EVERY: Duration = Duration::from_millis(20);

/// Listens at the first of the addresses that allows it. It blocks, and needs a runtime to have been entered.
pub fn listen(
    addresses: impl IntoIterator<Item = SocketAddr>,
    backlog: u32,
) -> io::Result<ParentOnly<TcpListener>> {
    let (started, mut outcome) = (Instant::now(), Err(ErrorKind::AddrNotAvailable.into()));
    for address in addresses {
        outcome = listen_at(address, backlog);
        while outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::AddrInUse)
            && started.elapsed() < FREED_WITHIN
        {
            std::thread::sleep(TRY_EVERY);
            outcome = listen_at(address, backlog);
        }
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn listen_at(address: SocketAddr, backlog: u32) -> io::Result<ParentOnly<TcpListener>> {
    ParentOnly::open(|| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(backlog)
    })
}
