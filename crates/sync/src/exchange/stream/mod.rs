//! Streams: the start of a large step, sent and applied while its depot is still merging the rest.
//!
//! A stream is only a head start. Nothing in it can move `main`: the step is published as any other, and a van that
//! took the stream then finds most of it downloaded and applied.

pub mod making;
pub mod taking;

use larch_transfer::Parcel;
use larch_tree::Hash;
use larch_trust::{Identity, PublicKey, Refusal, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::step::{Claim, check_depots_word};
use crate::encoding::encode;
use crate::history::MainlineId;

const SIGNED_AS: &str = "larch part of a step";

/// What is known of a step before it is merged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub from: MainlineId,
    /// The ledger that it leads to, and the size of that.
    pub ledger: Hash,
    pub commits: u64,
    pub edits: u64,
}

impl Stream {
    pub fn may_become(&self, step: &Claim) -> bool {
        (self.from, self.commits) == (step.from, step.commits)
    }
}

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
