//! The merged commits that go in a device's next bundle, because the last van to answer one lacked them.

use std::collections::BTreeSet;

use larch_history::CommitId;

use super::DeviceStanding;
use crate::{Replica, Result};

/// Each van's word replaces the last one's. No member has this name.
const ANY_VAN: &str = "";

pub fn note_to_resend(device: &Replica, commits: BTreeSet<CommitId>) -> Result<()> {
    device.note_sought(ANY_VAN, commits.into_iter().map(|id| (id, 0)).collect(), None)
}

pub fn to_resend(device: &Replica, standing: &DeviceStanding) -> Result<BTreeSet<CommitId>> {
    standing.merged_among(device.sought(&standing.session)?.into_keys().collect())
}
