//! How many bytes of stored steps lie between each member's mainline and the newest.

use std::collections::{BTreeMap, BTreeSet};

use larch_history::MainlineId;
use larch_store::Session;

use super::step::steps_from;
use super::volumes::Volume;
use crate::Result;

pub struct Distances<'a> {
    session: &'a Session,
    /// It lets all members share one walk of the chain.
    known: BTreeMap<MainlineId, Option<u64>>,
    last_volume: Option<Volume>,
}

impl<'a> Distances<'a> {
    pub fn to(session: &'a Session, newest: MainlineId) -> Result<Distances<'a>> {
        let known = BTreeMap::from([(newest, Some(0))]);
        Ok(Distances { session, known, last_volume: Volume::newest(session)? })
    }

    /// Within a volume this goes by the number of `commits`, so that no member costs more for being far behind.
    pub fn bytes_from(&mut self, start: MainlineId, commits: u64) -> Result<Option<u64>> {
        let Some(last) = self.last_volume.filter(|last| commits < last.commits) else {
            return self.along_unbound_steps(start);
        };
        let Some(volume) = Volume::leading_to(self.session, commits + 1)? else { return Ok(None) };
        let share = u128::from(volume.route_bytes) * u128::from(volume.commits - commits)
            / u128::from(volume.commits - volume.commits_before);
        let later = last.bytes_to_end().saturating_sub(volume.bytes_to_end());
        Ok(self.along_unbound_steps(last.end)?.map(|rest| rest + later + share as u64))
    }

    fn along_unbound_steps(&mut self, start: MainlineId) -> Result<Option<u64>> {
        let (mut path, mut visited, mut at) = (Vec::new(), BTreeSet::new(), start);
        while !self.known.contains_key(&at) && visited.insert(at) {
            let furthest = steps_from(self.session, at)?.into_iter().max_by_key(|step| step.claim.commits);
            let Some(step) = furthest else { break };
            path.push((at, step.claim.parcel));
            at = step.claim.to;
        }
        let mut bytes = self.known.get(&at).copied().flatten();
        for (from, parcel) in path.into_iter().rev() {
            bytes = bytes.zip(parcel).map(|(bytes, parcel)| bytes.saturating_add(parcel.bytes));
            self.known.insert(from, bytes);
        }
        Ok(bytes)
    }
}
