//! Finding steps, whether they have records of their own or are bound in volumes.

use std::collections::{BTreeMap, VecDeque};

use itertools::Itertools;
use larch_history::MainlineId;
use larch_store::Session;
use larch_transfer::Shelf;

use super::step::{Step, steps_from};
use super::volumes::{self, Bound, Start, Volume, start_of};
use crate::Result;

/// A search moves on through history, so it needs few volumes at a time.
const MOST_OPEN: usize = 8;

type Contents = BTreeMap<Start, Vec<(Step, Bound)>>;

/// The steps whose deltas are here.
pub struct StoredSteps<'a> {
    session: &'a Session,
    shelf: &'a Shelf,
    /// No step to a mainline of more commits is bound.
    bound_up_to: Option<u64>,
    open: VecDeque<(Volume, Contents)>,
}

impl<'a> StoredSteps<'a> {
    pub fn read(session: &'a Session, shelf: &'a Shelf) -> Result<StoredSteps<'a>> {
        let bound_up_to = Volume::newest(session)?.map(|volume| volume.commits);
        Ok(StoredSteps { session, shelf, bound_up_to, open: VecDeque::new() })
    }

    /// Those that may start at a mainline. Bound ones are found only if its number of `commits` is given.
    pub fn from(&mut self, start: MainlineId, commits: Option<u64>) -> Result<Vec<Step>> {
        let mut steps = steps_from(self.session, start)?;
        steps.retain(|step| step.claim.parcel.is_some_and(|parcel| self.shelf.has(parcel)));
        // The next mainline is no longer if it only gains a commit that was written off.
        for end in commits.into_iter().flat_map(|commits| [commits, commits.saturating_add(1)]) {
            let bound = self.bound_to(end, start)?.iter().map(|(step, _)| *step);
            steps.extend(bound.filter(|step| !steps.contains(step)).collect_vec());
        }
        Ok(steps)
    }

    /// About how many commits the newest of `mainlines` has that a bound step starts at. It reads a little of each
    /// volume, back to the last that ends before the `fewest` commits.
    pub fn commits_of_any(&self, mainlines: &[MainlineId], fewest: u64) -> Result<Option<u64>> {
        let is_near = |volume: &Result<Volume>| volume.as_ref().is_ok_and(|it| it.commits >= fewest);
        for volume in Volume::newest_first(self.session).take_while_inclusive(is_near) {
            let volume = volume?;
            for file in volume.files() {
                if volumes::may_start_at(self.shelf, file, mainlines)? {
                    return Ok(Some(volume.commits));
                }
            }
        }
        Ok(None)
    }

    /// `None` if the step's delta has a file of its own, or is not here.
    pub fn find(&mut self, step: &Step) -> Result<Option<Bound>> {
        if step.claim.parcel.is_none_or(|parcel| self.shelf.has(parcel)) {
            return Ok(None);
        }
        let bound = self.bound_to(step.claim.commits, step.claim.from)?;
        Ok(bound.iter().find(|(other, _)| other.claim == step.claim).map(|(_, bound)| bound.clone()))
    }

    pub fn may_be_bound(&self, step: &Step) -> bool {
        Some(step.claim.commits) <= self.bound_up_to
    }

    /// Gives the deltas of bound `steps` files of their own, which peers can fetch. No record names those, so they go
    /// after some days, as downloads do.
    pub fn take_out(&mut self, steps: &[Step]) -> Result<()> {
        for step in steps {
            if let Some(bound) = self.find(step)? {
                self.shelf.put(bound.blocks(self.shelf)?)?;
            }
        }
        Ok(())
    }

    /// The steps from `start` in the volume that leads to a mainline of so many `commits`.
    fn bound_to(&mut self, commits: u64, start: MainlineId) -> Result<&[(Step, Bound)]> {
        if Some(commits) > self.bound_up_to {
            return Ok(&[]);
        }
        let leads = |(volume, _): &&(Volume, Contents)| {
            (volume.commits_before + 1..=volume.commits).contains(&commits)
        };
        if self.open.iter().find(leads).is_none()
            && let Some(volume) = Volume::leading_to(self.session, commits)?
        {
            let mut contents = Contents::new();
            for found in volume.files().map(|file| volumes::steps_in(self.shelf, file)).flatten_ok() {
                let (step, bound) = found?;
                contents.entry(start_of(step.claim.from)).or_default().push((step, bound));
            }
            self.open.truncate(MOST_OPEN - 1);
            self.open.push_front((volume, contents));
        }
        let contents = self.open.iter().find(leads);
        Ok(contents.and_then(|(_, contents)| contents.get(&start_of(start))).map_or(&[], Vec::as_slice))
    }
}
