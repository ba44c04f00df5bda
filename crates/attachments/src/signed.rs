//! What members sign about attachments.

use bytes::Bytes;
use larch_transfer::Parcel;
use larch_trust::{Certificate, FleetId, Identity, Refusal, Signature};
use serde::{Deserialize, Serialize};

use crate::{Id, Reference};

const LABEL: &str = "attachment";
const PURGE: &str = "purge";

/// Says who attached some bytes, and to which key. The id is its hash, so nobody can give an id another key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    key: Bytes,
    parcel: Parcel,
    nonce: [u8; 16],
    author: Certificate,
    signature: Signature,
}

fn id_of(key: &Bytes, parcel: Parcel, nonce: [u8; 16], author: &Certificate) -> Id {
    let fields = postcard::to_stdvec(&(key, parcel, nonce, author.key())).expect("these are plain data");
    let digest = blake3::derive_key("larch attachment 1", &fields);
    Id(std::array::from_fn(|at| digest[at]))
}

impl Label {
    pub(crate) fn sign(by: &Identity, key: Bytes, parcel: Parcel, nonce: [u8; 16]) -> Label {
        let signature = by.sign(LABEL, &id_of(&key, parcel, nonce, &by.certificate).0);
        Label { key, parcel, nonce, author: by.certificate.clone(), signature }
    }

    /// The attachment's name.
    pub fn id(&self) -> Id {
        id_of(&self.key, self.parcel, self.nonce, &self.author)
    }

    /// What the tree holds in its place.
    pub fn reference(&self) -> Reference {
        Reference { id: self.id(), hash: self.parcel.id, bytes: self.parcel.bytes }
    }

    /// The key that it was attached to. A limited member's access follows this, wherever the reference is copied.
    pub fn key(&self) -> &Bytes {
        &self.key
    }

    /// Who attached it.
    pub fn author(&self) -> &Certificate {
        &self.author
    }

    /// Refuses it unless its author signed it, and is or once was in `fleet`.
    pub fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.author.check(fleet)?;
        self.author.verify(LABEL, &self.id().0, &self.signature)
    }
}

/// A depot's order that every replica destroy an attachment's bytes. It names no key, so any member may be told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// What is purged.
    pub id: Id,
    /// Who signed it.
    pub by: Certificate,
    signature: Signature,
}

impl Purge {
    /// Orders it. Only a depot may.
    pub fn sign(by: &Identity, id: Id) -> Result<Purge, Refusal> {
        by.certificate.require_depot()?;
        Ok(Purge { id, by: by.certificate.clone(), signature: by.sign(PURGE, &id.0) })
    }

    /// Refuses it unless a depot signed it that is or once was in `fleet`.
    pub fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.by.check(fleet)?;
        self.by.require_depot()?;
        self.by.verify(PURGE, &self.id.0, &self.signature)
    }
}
