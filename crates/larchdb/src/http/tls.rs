//! HTTPS, with the operator's own certificate, since browsers and monitors know nothing of the fleet's.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig, crypto};

use crate::{Error, Result};

const USABLE_KEYS: &str = "the key must be RSA of 2,048 to 4,096 bits, ECDSA on P-256 or P-384, or Ed25519";
const USABLE_CERTIFICATES: &str = "the first certificate must be X.509 version 3, such as `openssl req -x509 \
                                   -addext subjectAltName=DNS:HOST` makes";

/// The PEM files for HTTPS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate, followed by its chain.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl TlsFiles {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, as on the fleet's links")]
    pub(super) fn acceptor(&self) -> Result<TlsAcceptor> {
        let chain = CertificateDer::pem_file_iter(&self.certificate).and_then(Iterator::collect);
        let chain = chain
            .and_then(|all: Vec<_>| if all.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(all) });
        let chain = chain.map_err(unread(&self.certificate, "certificate"))?;
        let key =
            PrivateKeyDer::from_pem_file(&self.key).map_err(unread(&self.key, "unencrypted private key"))?;
        let provider = Arc::new(crypto::ring::default_provider());
        provider
            .key_provider
            .load_private_key(key.clone_key())
            .map_err(|_| unusable(&self.key, USABLE_KEYS))?;
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
        let config = config.map_err(|error| match error {
            rustls::Error::InconsistentKeys(_) => {
                let certificate = self.certificate.display();
                unusable(&self.key, format!("it is not the key of the first certificate in {certificate}"))
            }
            rustls::Error::InvalidCertificate(_) => unusable(&self.certificate, USABLE_CERTIFICATES),
            error => unusable(&self.certificate, error),
        });
        Ok(Arc::new(config?).into())
    }
}

fn unread(path: &Path, wanted: &str) -> impl FnOnce(pem::Error) -> Error {
    move |error| match error {
        pem::Error::NoItemsFound => unusable(path, format!("it holds no {wanted} in PEM")),
        error => unusable(path, error),
    }
}

fn unusable(path: &Path, why: impl Display) -> Error {
    Error::Invalid(format!("cannot use {} for HTTPS: {why}", path.display()))
}
