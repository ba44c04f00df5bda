//! Reaching a name that may have several addresses, some of them dead (RFC 8305).

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larch_trust::SecretKey;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::tcp::{DEADLINE, tuned};
use crate::{Caller, Error, Link, Result};

/// The "connection attempt delay" that the RFC recommends.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);
const FRESH_ATTEMPT_EVERY: Duration = Duration::from_secs(2);
const CHECK_OWN_ADDRESS_EVERY: Duration = Duration::from_secs(1);

/// Connects to `address`, a host and a port, at whichever of the host's addresses first finishes a handshake.
pub async fn dial(address: &str, key: &SecretKey) -> Result<Link> {
    let link = timeout(DEADLINE, async {
        let found = lookup_host(address).await.map_err(unreachable(address))?;
        race(address, alternating(found.collect()), key).await
    });
    link.await.map_err(|_| unreachable(address)(io::ErrorKind::TimedOut.into()))?
}

fn unreachable(address: &str) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Unreachable { address: address.into(), cause }
}

/// Keeps the resolver's order within each family, but takes the families in turn, since one may be broken throughout.
fn alternating(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0, 0];
    let turn = |address: SocketAddr| {
        let family = usize::from(address.is_ipv6());
        seen[family] += 1;
        (seen[family], address)
    };
    let mut turns = Vec::from_iter(addresses.into_iter().map(turn));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, address)| address).collect()
}

/// Starts on the next address when one fails or is slow, and gives up on none that may still answer.
async fn race(name: &str, addresses: Vec<SocketAddr>, key: &SecretKey) -> Result<Link> {
    let handshaking = Mutex::new(());
    let attempt = async |address| {
        let stream = connect(address).await.map_err(unreachable(name))?;
        let here = stream.local_addr().map_err(unreachable(name))?;
        let (stream, arrived) = tuned(stream).map_err(unreachable(name))?;
        // A second handshake is wasted bytes, unless the first is with something that accepts and says nothing.
        let _turn = timeout(FRESH_ATTEMPT_EVERY, handshaking.lock()).await;
        let link = Link::connect(stream, key).await?.at(address, arrived);
        tokio::spawn(close_if_moved(link.caller.clone(), here));
        Ok(link)
    };
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failures = Vec::new();
    loop {
        attempts.extend(untried.next().map(&attempt));
        tokio::select! { biased;
            ended = attempts.next() => match ended {
                Some(Ok(link)) => return Ok(link),
                Some(Err(error)) => failures.push(error),
                None => break,
            },
            () = sleep(NEXT_ADDRESS_AFTER), if untried.len() > 0 => {}
        }
    }
    let how_far_it_came = |error: &Error| match error {
        Error::Unreachable { cause, .. } => u8::from(cause.kind() == io::ErrorKind::ConnectionRefused),
        _ => 2,
    };
    let no_address = || unreachable(name)(io::ErrorKind::NotFound.into());
    Err(failures.into_iter().max_by_key(how_far_it_came).unwrap_or_else(no_address))
}

/// The kernel doubles its wait after each lost SYN, so it would notice up to 8 s late that a path is back.
/// Fresh attempts therefore run beside the first, which alone is given time for a very long round trip.
async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let afresh = async {
        sleep(FRESH_ATTEMPT_EVERY).await;
        loop {
            if let Ok(connected) = timeout(FRESH_ATTEMPT_EVERY, TcpStream::connect(address)).await {
                return connected;
            }
        }
    };
    tokio::select! { biased; first = TcpStream::connect(address) => first, later = afresh => later }
}

/// A radio that reconnects may be given a new address, and the kernel leaves connections from the old one hanging.
async fn close_if_moved(link: Caller, mut here: SocketAddr) {
    here.set_port(0);
    while timeout(CHECK_OWN_ADDRESS_EVERY, link.closed()).await.is_err() {
        if UdpSocket::bind(here).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable) {
            link.close_because("this machine has lost the address that the link was using");
        }
    }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};

    use super::*;
    use crate::Listener;

    fn bound() -> (Socket, SocketAddr) {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn a_live_address_is_reached_behind_ones_that_drop_refuse_or_stay_silent() {
        let [(full, drops), (_closed, refuses), (mute, stays_silent)] = [(); 3].map(|()| bound());
        mute.listen(8).unwrap();
        // Once its queue is full, the kernel drops further SYNs.
        full.listen(0).unwrap();
        let _queued = std::net::TcpStream::connect(drops).unwrap();

        let (server, client) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
        let live = Listener::bind("127.0.0.1:0", &server).await.unwrap();
        let racing = race("depot", vec![drops, refuses, stays_silent, live.local_addr()], &client);
        assert_eq!(timeout(3 * DEADLINE, racing).await.unwrap().unwrap().peer, server.public());

        let Err(Error::Unreachable { cause, .. }) = race("depot", vec![refuses; 2], &client).await else {
            panic!()
        };
        assert_eq!(cause.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_closes_when_its_own_address_is_gone() {
        for (here, is_gone) in [("127.0.0.1:1", false), ("192.0.2.123:1", true)] {
            let (near, _far) = tokio::io::duplex(1024);
            let link = Link::over(near, larch_trust::PublicKey([0; 32]));
            tokio::spawn(close_if_moved(link.caller.clone(), here.parse().unwrap()));
            sleep(3 * CHECK_OWN_ADDRESS_EVERY).await;
            assert_eq!(link.caller.is_closed(), is_gone);
        }
    }

    #[test]
    fn families_take_turns() {
        let parse = |all: [&str; 4]| all.map(|it| it.parse().unwrap()).to_vec();
        assert_eq!(
            alternating(parse(["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"])),
            parse(["[::1]:1", "127.0.0.1:4", "[::1]:2", "[::1]:3"])
        );
    }
}
