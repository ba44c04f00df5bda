//! Finding steps, whether they have records of their own or are bound in volumes.

use std::collections::{BTreeMap, VecDeque};

use itertools::Itertools;
use larch_store::Session;
use larch_transfer::Shelf;

use super::step::{Step, steps_from};
use super::volumes::{self, Bound, Start, Volume, start_of};
use crate::Result;
use crate::history::MainlineId;
use crate::tables::VOLUMES;

/// A search moves on through history, so it needs few volumes at a time.
const MOST_OPEN: usize = 8;

type Contents = BTreeMap<Start, Vec<(Step, Bound)>>;

/// The steps whose deltas are here.
pub struct StoredSteps<'a> {
    session: &'a Session,
    shelf: &'a Shelf,
    /// By the commits at their ends, ascending.
    volumes: Vec<(u64, Volume)>,
    /// By their places in that list.
    open: VecDeque<(usize, Contents)>,
}

impl<'a> StoredSteps<'a> {
    pub fn read(session: &'a Session, shelf: &'a Shelf) -> Result<StoredSteps<'a>> {
        Ok(StoredSteps {
            session,
            shelf,
            volumes: VOLUMES.all(session).try_collect()?,
            open: VecDeque::new(),
        })
    }

    /// Those that may start at a mainline. Bound ones are found only if its number of `commits` is given.
    pub fn from(&mut self, start: MainlineId, commits: Option<u64>) -> Result<Vec<Step>> {
        let mut steps = steps_from(self.session, start)?;
        steps.retain(|step| step.claim.parcel.is_some_and(|parcel| self.shelf.has(parcel)));
        // The next mainline is no longer if it only gains a commit that was written off.
        let ends = commits.into_iter().flat_map(|commits| [commits, commits.saturating_add(1)]);
        for position in ends.map(|end| self.leading_to(end)).dedup().collect_vec() {
            steps.extend(self.bound_in(position, start)?.iter().map(|(step, _)| *step));
        }
        Ok(steps)
    }

    /// About how many commits the newest of `mainlines` has that a bound step starts at. It reads a little of each
    /// volume, back to that of the mainline with the `fewest` commits.
    pub fn commits_of_any(&self, mainlines: &[MainlineId], fewest: u64) -> Result<Option<u64>> {
        for (commits, volume) in self.volumes[self.leading_to(fewest)..].iter().rev() {
            for file in volume.files() {
                if volumes::may_start_at(self.shelf, file, mainlines)? {
                    return Ok(Some(*commits));
                }
            }
        }
        Ok(None)
    }

    /// `None` if the step's delta has a file of its own, or is not here.
    pub fn find(&mut self, step: &Step) -> Result<Option<Bound>> {
        if !self.may_be_bound(step) || step.claim.parcel.is_none_or(|parcel| self.shelf.has(parcel)) {
            return Ok(None);
        }
        let bound = self.bound_in(self.leading_to(step.claim.commits), step.claim.from)?;
        Ok(bound.iter().find(|(other, _)| other.claim == step.claim).map(|(_, bound)| bound.clone()))
    }

    pub fn may_be_bound(&self, step: &Step) -> bool {
        self.leading_to(step.claim.commits) < self.volumes.len()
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

    /// The place of the volume that would have the steps to a mainline of so many commits.
    fn leading_to(&self, commits: u64) -> usize {
        self.volumes.partition_point(|(end, _)| *end < commits)
    }

    fn bound_in(&mut self, position: usize, start: MainlineId) -> Result<&[(Step, Bound)]> {
        let Some((_, volume)) = self.volumes.get(position) else { return Ok(&[]) };
        if self.open.iter().all(|(open, _)| *open != position) {
            let mut contents = Contents::new();
            for found in volume.files().map(|file| volumes::steps_in(self.shelf, file)).flatten_ok() {
                let (step, bound) = found?;
                contents.entry(start_of(step.claim.from)).or_default().push((step, bound));
            }
            self.open.truncate(MOST_OPEN - 1);
            self.open.push_front((position, contents));
        }
        let contents = self.open.iter().find(|(open, _)| *open == position);
        Ok(contents.and_then(|(_, contents)| contents.get(&start_of(start))).map_or(&[], Vec::as_slice))
    }
}
