//! The sockets of a link, and its cuts.

use std::{io, net::SocketAddr, sync::Arc};

use larch_workload::Random;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    sync::watch,
    task::JoinSet,
};

use super::{Lane, SEGMENT, Shape, carry};

/// Passes each connection that it accepts on to one target.
pub struct Relay {
    /// The path to the target.
    pub shape: Shape,
    /// From the dialler to the target.
    pub forth: Lane,
    /// From the target to the dialler.
    pub back: Lane,
    /// Where the target listens now.
    pub target: watch::Receiver<String>,
    /// How many reasons there are for the link to be down. With no sender, it stays as it is.
    pub outages: watch::Receiver<u32>,
}

/// A listener for [`Relay::serve`].
pub fn listen(address: SocketAddr, shape: &Shape) -> io::Result<TcpListener> {
    let socket = narrow_socket(address, shape)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(64)
}

/// Left alone, loopback sockets swallow megabytes, which would be many seconds of a thin link. A
/// small segment size also keeps the other end's kernel from growing its send buffer.
fn narrow_socket(address: SocketAddr, shape: &Shape) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let buffer = shape.payload_in(shape.queue).max(8 * SEGMENT) as u32;
    socket.set_recv_buffer_size(buffer)?;
    socket.set_send_buffer_size(buffer)?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_mss(SEGMENT as u32)?;
    Ok(socket)
}

impl Relay {
    /// Relays until it is dropped.
    pub async fn serve(self, listener: TcpListener, mut random: Random) -> io::Result<()> {
        let relay = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            let (dialler, _) = listener.accept().await?;
            let (relay, random) = (relay.clone(), Random::new(random.bits()));
            connections.spawn(async move { relay.connect(dialler, random).await });
            // A connection's failure is the two replicas' business: each sees its socket close.
            while connections.try_join_next().is_some() {}
        }
    }

    /// While a link is down nothing passes and nobody is told. When it is back, dials that were
    /// waiting go through, and the connections from before the cut are closed.
    async fn connect(&self, mut dialler: TcpStream, random: Random) -> anyhow::Result<()> {
        let mut outages = self.outages.clone();
        outages.wait_for(|&count| count == 0).await?;
        tokio::time::sleep(self.shape.round_trip).await;
        let address = self.target.borrow().clone();
        let address = lookup_host(address).await?.next().ok_or(io::Error::from(io::ErrorKind::NotFound))?;
        let mut target = narrow_socket(address, &self.shape)?.connect(address).await?;

        let ((from_dialler, to_dialler), (from_target, to_target)) = (dialler.split(), target.split());
        let forth = carry(from_dialler, to_target, self.shape, &self.forth, random.clone().fork(0));
        let back = carry(from_target, to_dialler, self.shape, &self.back, random.fork(1));
        tokio::select! {
            _ = async { tokio::join!(forth, back) } => return Ok(()),
            true = async { outages.wait_for(|&count| count > 0).await.is_ok() } => {}
        }
        outages.wait_for(|&count| count == 0).await?;
        Ok(())
    }
}
