//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250). The handshake proves keys, and judges none.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use larch_trust::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::link::metered;
use crate::{Error, Link, Result};

/// Names the framing. A peer that speaks another version fails the handshake.
const PROTOCOL: &[u8] = b"larch/1";
/// The DER that precedes an Ed25519 seed in PKCS #8, and a public key in SubjectPublicKeyInfo (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

impl Link {
    /// Shakes hands over `stream` as the end that dialled.
    pub async fn connect(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        key: &SecretKey,
    ) -> Result<Link> {
        let (stream, meter) = metered(stream);
        // Peers are known by key. Giving an address in place of a name keeps it out of the handshake.
        let nameless = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
        let connector = TlsConnector::from(Arc::new(client_config(key).map_err(failed)?));
        let stream = connector.connect(nameless, stream).await.map_err(Error::Handshake)?;
        let peer = proven_key(stream.get_ref().1).map_err(failed)?;
        Ok(Link::start(stream, meter, peer))
    }

    /// Shakes hands over `stream` as the end that listened.
    pub async fn accept(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        key: &SecretKey,
    ) -> Result<Link> {
        let (stream, meter) = metered(stream);
        let acceptor = TlsAcceptor::from(Arc::new(server_config(key).map_err(failed)?));
        let stream = acceptor.accept(stream).await.map_err(Error::Handshake)?;
        let peer = proven_key(stream.get_ref().1).map_err(failed)?;
        Ok(Link::start(stream, meter, peer))
    }
}

type Tls<T> = Result<T, rustls::Error>;

fn failed(error: rustls::Error) -> Error {
    Error::Handshake(io::Error::other(error))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/design/trust.md states that limit")]
fn provider() -> Arc<CryptoProvider> {
    // The library would choose P-384, which ring computes many times more slowly.
    Arc::new(CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() })
}

fn client_config(key: &SecretKey) -> Tls<ClientConfig> {
    let provider = provider();
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyKey(provider.signature_verification_algorithms)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(certified(key)?)));
    config.alpn_protocols = vec![PROTOCOL.into()];
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn server_config(key: &SecretKey) -> Tls<ServerConfig> {
    let provider = provider();
    let mut config = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(Arc::new(AnyKey(provider.signature_verification_algorithms)))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified(key)?)));
    config.alpn_protocols = vec![PROTOCOL.into()];
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn certified(key: &SecretKey) -> Tls<Arc<CertifiedKey>> {
    let signer = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from([SEED_PREFIX, &key.seed()].concat()))?;
    Ok(Arc::new(CertifiedKey::new(vec![[KEY_PREFIX, &key.public().0].concat().into()], signer)))
}

fn proven_key(connection: &CommonState) -> Tls<PublicKey> {
    if connection.alpn_protocol() != Some(PROTOCOL) {
        return Err(rustls::Error::NoApplicationProtocol);
    }
    parse_key(
        connection
            .peer_certificates()
            .and_then(<[_]>::first)
            .ok_or(rustls::Error::NoCertificatesPresented)?,
    )
}

fn parse_key(der: &CertificateDer) -> Tls<PublicKey> {
    let key = der.strip_prefix(KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any Ed25519 key whose holder signs the handshake.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Tls<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Tls<HandshakeSignatureValid> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Tls<ServerCertVerified> {
        parse_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyKey {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Tls<ClientCertVerified> {
        parse_key(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_key_exchange_is_x25519() {
        let key = SecretKey::from_seed([1; 32]);
        let (near, far) = tokio::io::duplex(1 << 16);
        let connector = TlsConnector::from(Arc::new(client_config(&key).unwrap()));
        let acceptor = TlsAcceptor::from(Arc::new(server_config(&key).unwrap()));
        let name = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
        let (dialled, _) = tokio::try_join!(connector.connect(name, near), acceptor.accept(far)).unwrap();
        let group = dialled.get_ref().1.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), rustls::NamedGroup::X25519);
    }
}
