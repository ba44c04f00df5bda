//! Ed25519 keys, and the digests that they sign.

use std::fmt;
use std::sync::OnceLock;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// A replica's private key. `Debug` shows only the public half.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct SecretKey {
    seed: [u8; 32],
    /// Working out the public half takes longer than most reads of an identity, which want only its certificate.
    pair: OnceLock<SigningKey>,
}

impl SecretKey {
    /// The key made from 32 random bytes.
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        SecretKey { seed, pair: OnceLock::new() }
    }

    /// The secret bytes, for handing to TLS.
    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair().verifying_key().to_bytes())
    }

    pub(crate) fn sign(&self, digest: &Digest) -> Signature {
        let signature = self.pair().sign(digest);
        Signature(*signature.r_bytes(), *signature.s_bytes())
    }

    fn pair(&self) -> &SigningKey {
        self.pair.get_or_init(|| SigningKey::from_bytes(&self.seed))
    }
}

impl TryFrom<Vec<u8>> for SecretKey {
    type Error = std::array::TryFromSliceError;

    fn try_from(seed: Vec<u8>) -> Result<SecretKey, Self::Error> {
        seed[..].try_into().map(SecretKey::from_seed)
    }
}

impl From<SecretKey> for Vec<u8> {
    fn from(key: SecretKey) -> Vec<u8> {
        key.seed.into()
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {})", self.public())
    }
}

/// The key by which a replica is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl std::str::FromStr for PublicKey {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<PublicKey, Refusal> {
        let key =
            hex::FromHex::from_hex(text.trim()).ok().filter(|key| VerifyingKey::from_bytes(key).is_ok());
        key.map(PublicKey).ok_or(Refusal::NotAPublicKey)
    }
}

impl PublicKey {
    pub(crate) fn verify(&self, digest: &Digest, signature: &Signature) -> Result<(), Refusal> {
        let signature = ed25519_dalek::Signature::from_components(signature.0, signature.1);
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(digest, &signature))
            .map_err(|_| Refusal::BadSignature)
    }
}

/// An Ed25519 signature: 64 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature([u8; 32], [u8; 32]);

/// The name of a fleet, derived from its founder's key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FleetId(pub [u8; 16]);

impl FleetId {
    #[doc(hidden)]
    pub fn founded_by(founder: PublicKey) -> FleetId {
        FleetId(shorten(digest("larch 1 fleet", &[&founder.0])))
    }
}

macro_rules! show_as_hex {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}
show_as_hex!(PublicKey, FleetId);

pub(crate) type Digest = [u8; 32];

/// Hashes fields with their lengths, under a purpose, so that no signature can be read as another.
pub(crate) fn digest(purpose: &str, fields: &[&[u8]]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    for field in fields {
        hasher.update(&(field.len() as u64).to_le_bytes()).update(field);
    }
    hasher.finalize().into()
}

pub(crate) fn shorten<const N: usize>(digest: Digest) -> [u8; N] {
    std::array::from_fn(|i| digest[i])
}

pub(crate) fn joined<const N: usize>(items: &std::collections::BTreeSet<[u8; N]>) -> Vec<u8> {
    items.iter().flatten().copied().collect()
}
