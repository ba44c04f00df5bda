//! A step: a depot's signed word that one mainline led to another, and the delta between them.

use itertools::Itertools;
use larch_history::MainlineId;
use larch_records::encoding::{digest, encode};
use larch_store::{Batch, Session};
use larch_transfer::Parcel;
use larch_tree::Hash;
use larch_trust::{Certificate, Identity, PublicKey, Refusal, Roster, Signature};
use serde::{Deserialize, Serialize};

use crate::tables::{STEPS, plain_record};

/// How many bytes of a mainline's id a step that draws on two gives to each.
pub const HALF: usize = 16;
const SIGNED_AS: &str = "larch mainline step";

plain_record!(Step, KeptStep);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// A mainline, or half of each of two.
    pub from: MainlineId,
    pub to: MainlineId,
    /// The size of the ledger of `to`.
    pub commits: u64,
    pub edits: u64,
    /// Depots encode the same step to the same bytes, so vans of different depots can trade pieces.
    pub parcel: Option<Parcel>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub claim: Claim,
    signer: PublicKey,
    signature: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeptStep {
    pub step: Step,
    pub arrived: u64,
}

/// Stores a step whose parcel is on the shelf. It replaces no other, which a van may be downloading.
pub fn keep_step(batch: &mut Batch, step: Step, now: u64) {
    STEPS.set(batch, &(step.claim.from, Some(step.claim.to)), &KeptStep { step, arrived: now });
}

/// The steps that start there, some of which may also draw on another mainline.
pub fn steps_from(session: &Session, start: MainlineId) -> crate::Result<Vec<Step>> {
    STEPS.starting_with(session, &start.0.0[..HALF]).map_ok(|(_, kept)| kept.step).collect()
}

impl Step {
    /// Makes this the step that vouches for the replica's mainline.
    pub fn make_head(&self, batch: &mut Batch) {
        crate::tables::HEAD.set(batch, &(), self);
    }

    pub fn sign(claim: Claim, depot: &Identity) -> Step {
        Step { claim, signer: depot.certificate.key(), signature: depot.sign(SIGNED_AS, &encode(&claim)) }
    }

    pub fn signer(&self) -> PublicKey {
        self.signer
    }

    /// Stands for the step between two ends that both have it.
    pub fn name(&self) -> larch_tree::Hash {
        digest(SIGNED_AS, self)
    }

    /// Whether a step that was checked earlier still counts. Its depot may have been retired since.
    pub fn still_counts(&self, roster: &Roster) -> bool {
        !roster.is_revoked(&self.signer)
    }

    /// Checks that a depot signed it, though perhaps with a key that has since been revoked or replaced.
    pub fn check_origin(&self, roster: &Roster) -> Result<(), Refusal> {
        depot_with(roster, self.signer)?.verify(SIGNED_AS, &encode(&self.claim), &self.signature)
    }

    /// Only a depot in good standing may move `main`.
    pub fn check(&self, roster: &Roster) -> Result<(), Refusal> {
        check_depots_word(roster, self.signer, SIGNED_AS, &encode(&self.claim), &self.signature).map(drop)
    }
}

fn depot_with(roster: &Roster, key: PublicKey) -> Result<&Certificate, Refusal> {
    let unknown = || Refusal::NotOwner { name: key.to_string(), branch: larch_records::names::MAIN.into() };
    let depot = roster.member(&key).ok_or_else(unknown)?.certificate;
    depot.require_depot()?;
    Ok(depot)
}

/// Checks that `signer` is a depot in good standing, and signed `message` for `purpose`.
pub fn check_depots_word<'a>(
    roster: &'a Roster,
    signer: PublicKey,
    purpose: &str,
    message: &[u8],
    signature: &Signature,
) -> Result<&'a Certificate, Refusal> {
    let signer = depot_with(roster, signer)?;
    roster.standing(signer)?;
    signer.verify(purpose, message, signature).map(|()| signer)
}

impl Claim {
    pub fn starts_at(&self, id: MainlineId) -> bool {
        self.from.0.0[..HALF] == id.0.0[..HALF]
    }

    pub fn draws_on(&self, id: MainlineId) -> bool {
        self.from.0.0[HALF..] == id.0.0[..HALF]
    }

    /// Whether a replica can take the step from `start`, if it also has the mainlines in `held`.
    pub fn is_open(&self, start: MainlineId, held: impl IntoIterator<Item = MainlineId>) -> bool {
        self.from == start || self.starts_at(start) && held.into_iter().any(|id| self.draws_on(id))
    }

    /// The same whichever depot signs the step.
    pub fn name(&self) -> Hash {
        larch_records::encoding::digest("larch step claim", self)
    }
}
