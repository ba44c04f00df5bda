//! Streams: the start of a large step, sent and applied while its depot is still merging the rest.
//!
//! A stream is only a head start. Nothing in it can move `main`: the step is published as any other, and a van that
//! took the stream then finds most of it downloaded and applied.

pub mod making;
pub mod taking;

pub use larch_core::replica::steps::partial::Stream;
use larch_records::encoding::encode;
use larch_transfer::Parcel;
use larch_trust::{Identity, PublicKey, Refusal, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::step::check_depots_word;

const SIGNED_AS: &str = "larch part of a step";

/// A depot's word for one part of a stream. Depots that merge the same commits cut the same parts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voucher {
    pub stream: Stream,
    /// From 0.
    pub number: u32,
    pub part: Parcel,
    signer: PublicKey,
    signature: Signature,
}

impl Voucher {
    pub fn sign(stream: Stream, number: u32, part: Parcel, depot: &Identity) -> Voucher {
        let signature = depot.sign(SIGNED_AS, &encode(&(stream, number, part)));
        Voucher { stream, number, part, signer: depot.certificate.key(), signature }
    }

    pub fn check(&self, roster: &Roster) -> Result<(), Refusal> {
        let signed = encode(&(self.stream, self.number, self.part));
        check_depots_word(roster, self.signer, SIGNED_AS, &signed, &self.signature).map(drop)
    }
}
