//! The calls that a device makes to its server.

use std::collections::BTreeSet;

use larch_history::{Commit, CommitId};
use larch_records::encoding::{decode, encode};
use larch_records::tagged;
use larch_transfer::Parcel;
use larch_tree::{Coverage, Hash};
use larch_trust::{Refusal, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::exchange::runs::Run;
pub use crate::exchange::slices::{Answer, Ask, Held, Load, Offer, Seen, SliceName};
use crate::sync::link::message::COMMITS;
use crate::sync::link::peer::Peer;

tagged! {
    pub enum Call {
        /// Answer: `Lacking`. With `if_sought`, the device will give only those that other work waits for.
        /// With `has_more`, it will deliver others too.
        160 => Offer { 1 => held: Option<SliceName>, 2 => commits: BTreeSet<CommitId>, 3 => if_sought: bool, 300 => has_more: bool },
        /// The commits ascend, and are patched against `base`, if any. Answer: `Option<BTreeSet<CommitId>>`, those
        /// that the server could not take, for want of the ledger that they or their parents name. The rest are durable
        /// there. `None` if it lacks the base, or a commit that one of them reverses.
        161 => Deliver { 1 => base: Option<SliceName>, 2 => commits: Vec<Delivery> },
        /// Answer: `Answer`. The `ask` has no `held` of its own.
        162 => Slice { 1 => ask: Box<Ask>, 2 => held: Option<SliceName> },
        /// From a van that is widening. Answer: `Coverage`, the keys that it should add next.
        163 => NextPart { 1 => held: Coverage },
        /// From the same. Answer: `bool`, whether it can now fetch that ledger as a tree.
        164 => HasLedger { 1 => root: Hash },
        /// Spells out a name. A call with one that the server does not know is answered with no bytes. Answer: `()`.
        165 => Holds { 1 => held: Held },
        /// From a device that was restored. Answer: `Vec<Option<(Returned, Load)>>`, for the first few of those commits.
        167 => TakeBack { 1 => commits: Vec<CommitId>, 2 => after: Hash },
        /// Answer: `bool`, whether the server still has a delta that it offered.
        168 => HasParcel { 1 => parcel: Parcel },
        /// From a damaged device, which then asks for nodes of that slice. Answer: `()`.
        169 => Mend { 1 => held: Held },
        /// Answer: `bool`, whether the server's mainline has merged every commit of that ledger.
        320 => Covers { 1 => ledger: Hash },
    }
}

tagged! {
    pub struct Lacking {
        1 => commits: BTreeSet<CommitId>,
        /// Whether the server has the device's slice.
        2 => has_base: bool,
        /// Those of them that other work waits for, if that was asked. Larch 0.3.0 had a field 3.
        4 => sought: BTreeSet<CommitId>,
    }
}

/// `seen` is for a depot that may lack the commits' ledgers. A change that `reverses` an earlier commit of the device's
/// is patched against that, and not against the base.
#[derive(Serialize, Deserialize)]
pub enum Delivery {
    Run {
        run: Run,
        seen: Vec<Seen>,
    },
    Alone {
        commit: Box<Commit>,
        signature: Signature,
        change: Load,
        reverses: Option<CommitId>,
        seen: Option<Seen>,
    },
}

impl Call {
    pub fn slice_named(&self) -> Option<SliceName> {
        match self {
            Call::Offer { held, .. } | Call::Deliver { base: held, .. } | Call::Slice { held, .. } => *held,
            Call::NextPart { .. }
            | Call::HasLedger { .. }
            | Call::Holds { .. }
            | Call::TakeBack { .. }
            | Call::HasParcel { .. }
            | Call::Mend { .. }
            | Call::Covers { .. } => None,
        }
    }

    pub async fn to<T: DeserializeOwned>(self, server: &Peer) -> Result<T> {
        self.about(None, server).await
    }

    /// For a call that may name the slice which the device has `held`.
    pub async fn about<T: DeserializeOwned>(self, held: Option<Held>, server: &Peer) -> Result<T> {
        let mut answer = server.caller.call(COMMITS, encode(&self)).await?;
        if let Some(held) = held.filter(|_| answer.is_empty()) {
            server.caller.call(COMMITS, encode(&Call::Holds { held })).await?;
            answer = server.caller.call(COMMITS, encode(&self)).await?;
        }
        Ok(decode::<Result<T, Refusal>>(&answer)??)
    }
}
