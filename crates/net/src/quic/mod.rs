//! Links over QUIC: the same frames and keys as over TCP.

mod controller;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use larch_trust::SecretKey;
use quinn::congestion::BbrConfig;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Connection, Endpoint, TransportConfig};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::frame::RECORD;
use crate::{Link, tls};

const MOST_RECORDS: u32 = 2048;

/// Which controller decides how fast to send.
#[derive(Clone, Copy)]
pub enum Congestion {
    /// quinn's BBR.
    Bbr,
    /// Ours, for thin links that lose packets at random.
    QueueAware,
}

/// A UDP socket that dials and accepts.
pub struct Quic(Endpoint);

impl Quic {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr, key: &SecretKey, congestion: Congestion) -> io::Result<Quic> {
        let mut transport = TransportConfig::default();
        transport.max_concurrent_uni_streams(MOST_RECORDS.into()).send_fairness(false);
        match congestion {
            Congestion::Bbr => transport.congestion_controller_factory(Arc::new(BbrConfig::default())),
            Congestion::QueueAware => transport.congestion_controller_factory(Arc::new(controller::Factory)),
        };
        let transport = Arc::new(transport);
        let server = QuicServerConfig::try_from(tls::server_config(key).map_err(io::Error::other)?);
        let client = QuicClientConfig::try_from(tls::client_config(key).map_err(io::Error::other)?);
        let mut server = quinn::ServerConfig::with_crypto(Arc::new(server.map_err(io::Error::other)?));
        let mut client = quinn::ClientConfig::new(Arc::new(client.map_err(io::Error::other)?));
        server.transport_config(transport.clone());
        client.transport_config(transport);
        let mut endpoint = Endpoint::server(server, address)?;
        endpoint.set_default_client_config(client);
        Ok(Quic(endpoint))
    }

    /// Connects to a peer.
    pub async fn dial(&self, address: SocketAddr) -> io::Result<Link> {
        let connection = self.0.connect(address, "0.0.0.0").map_err(io::Error::other)?.await?;
        link(connection)
    }

    /// The next peer that finishes a handshake.
    pub async fn accept(&self) -> io::Result<Link> {
        let connection = self.0.accept().await.ok_or(io::ErrorKind::NotConnected)?.await?;
        link(connection)
    }
}

fn link(connection: Connection) -> io::Result<Link> {
    let keys = connection.peer_identity().and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
    let key = keys.as_ref().and_then(|keys| keys.first()).ok_or(io::ErrorKind::InvalidData)?;
    let peer = tls::parse_key(key).map_err(io::Error::other)?;
    let (near, far) = tokio::io::duplex(RECORD);
    tokio::spawn(async move {
        let (leaving, arriving) = tokio::io::split(far);
        tokio::select! { _ = send(&connection, leaving) => {}, _ = receive(&connection, arriving) => {} }
    });
    Ok(Link::over(near, peer))
}

/// Each record has a stream of its own, since quinn counts all that follows a lost packet in its stream as unsent.
async fn send(connection: &Connection, mut records: impl AsyncRead + Unpin) -> io::Result<()> {
    let mut record = vec![0; RECORD];
    while let length @ 1.. = records.read(&mut record).await? {
        // As `TCP_NOTSENT_LOWAT` does, this keeps bulk in the outbox, where urgent frames can overtake it.
        let window = connection.stats().path.cwnd;
        connection.set_send_window(window + window / 2 + RECORD as u64);
        connection.open_uni().await?.write_all(&record[..length]).await?;
    }
    Ok(())
}

async fn receive(connection: &Connection, mut records: impl AsyncWrite + Unpin) -> io::Result<()> {
    loop {
        tokio::io::copy(&mut connection.accept_uni().await?, &mut records).await?;
    }
}
