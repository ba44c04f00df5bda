//! Why a van cannot be sent mainline as a delta, and the record of the times that it compared trees instead.

use std::collections::BTreeMap;
use std::fmt;

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::tables::{COMPARISONS, plain_record};
use crate::{Replica, Result};

plain_record!(TreeComparisons);

/// Why a peer had no delta to send. These are stored and sent by their places, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[non_exhaustive]
pub enum NoDelta {
    /// The two replicas have no version in common.
    NothingShared,
    /// The peer is a van, and has no steps from any mainline that is here.
    NoDepot,
    /// The depot's mainline lacked commits of this replica's.
    LacksCommits,
    /// The depot has no steps from here, and is too far ahead to rebuild this replica's mainline.
    TooFarBack,
    /// The depot has no steps from here, and failed to rebuild this replica's mainline.
    NotRebuilt,
    /// Every step that the peer has could not be applied here.
    StepFailed,
    /// This disk has room for the new data, but not for the delta as well.
    NoRoom,
}

impl NoDelta {
    /// Its name in metrics and JSON.
    pub fn name(self) -> &'static str {
        match self {
            NoDelta::NothingShared => "nothing_shared",
            NoDelta::NoDepot => "no_depot",
            NoDelta::LacksCommits => "lacks_commits",
            NoDelta::TooFarBack => "too_far_back",
            NoDelta::NotRebuilt => "not_rebuilt",
            NoDelta::StepFailed => "step_failed",
            NoDelta::NoRoom => "no_room",
        }
    }
}

impl fmt::Display for NoDelta {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            NoDelta::NothingShared => "the two replicas had no version in common",
            NoDelta::NoDepot => {
                "no depot was in reach, and that van had no deltas from this replica's mainline"
            }
            NoDelta::LacksCommits => "the depot lacked commits of this replica's mainline",
            NoDelta::TooFarBack => {
                "the depot had no deltas from this replica's mainline, nor room to rebuild it"
            }
            NoDelta::NotRebuilt => {
                "the depot had no deltas from this replica's mainline, and could not rebuild it"
            }
            NoDelta::StepFailed => "the peer's deltas could not be applied here",
            NoDelta::NoRoom => "this disk had no room for the delta beside the new data",
        })
    }
}

/// The times that a van has had to get mainline by comparing trees, which costs several times a delta's bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeComparisons {
    /// How often it has begun to, for each reason.
    pub counts: BTreeMap<NoDelta, u64>,
    /// When it last began, in Unix seconds.
    pub time: u64,
    /// With which peer.
    pub peer: String,
    /// And why.
    pub reason: NoDelta,
}

impl TreeComparisons {
    pub(crate) fn read(session: &Session) -> Result<Option<TreeComparisons>> {
        COMPARISONS.get(session, &())
    }

    pub fn note(replica: &Replica, peer: &str, reason: NoDelta) -> Result<()> {
        tracing::warn!(peer, reason = reason.name(), "mainline comes by comparing trees, because {reason}");
        let (session, mut batch) = (replica.session()?, Batch::default());
        let mut counts = TreeComparisons::read(&session)?.map(|it| it.counts).unwrap_or_default();
        *counts.entry(reason).or_default() += 1;
        COMPARISONS.set(
            &mut batch,
            &(),
            &TreeComparisons { counts, time: replica.now(), peer: peer.into(), reason },
        );
        Ok(session.commit(batch)?)
    }
}
