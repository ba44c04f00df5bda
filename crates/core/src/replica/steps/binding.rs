//! Which of a depot's steps go into the next [volume](super::volumes).

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::MainlineId;
use larch_records::limits::limits;
use larch_store::Batch;
use larch_transfer::Shelf;

use super::step::{KeptStep, Step};
use super::volumes::{self, Volume, start_of};
use crate::replica::Lock;
use crate::tables::{PACKED, STEPS};
use crate::{Replica, Result};

/// A larger delta is worth a file and a record of its own.
pub(super) const LARGEST_BOUND: u64 = 1 << 20;
/// A volume takes no more steps once it has so many bytes.
const ENOUGH_BYTES: u64 = 16 << 20;
/// Or once it has this many times the fewest. Reading one step of it means reading the list of all.
const MOST_IN_FEWEST: usize = 4;

type Stored = ((MainlineId, Option<MainlineId>), KeptStep);

/// Makes all the volumes that are due. Each is durable, and frees its steps' files, before the next is begun.
/// A failure is only logged, since it must not stop the collection that makes room.
pub fn bind_old_steps(depot: &Replica, shelf: &Shelf) {
    _ = bind(depot, shelf).inspect_err(|error| tracing::warn!(%error, "cannot bind old steps"));
}

fn bind(depot: &Replica, shelf: &Shelf) -> Result<()> {
    let _turn = depot.lock(Lock::Shelf)?;
    let (session, fewest) = (depot.session()?, limits().unbound_steps);
    let mut last = Volume::newest(&session)?;
    let mut steps: Vec<Stored> = STEPS.all(&session).try_collect()?;
    // Two steps, or a step and a commit, may have the very same delta.
    let packed: Vec<_> = PACKED.all(&session).map_ok(|(_, it)| it.parcel).try_collect()?;
    let mut uses = steps.iter().filter_map(|(_, it)| it.step.claim.parcel).chain(packed).counts();
    steps.retain(|(_, it)| last.is_none_or(|last| last.commits < it.step.claim.commits));
    steps.sort_by_key(|(_, it)| it.step.claim.commits);
    let by_end = steps
        .chunk_by(|(_, one), (_, other)| one.step.claim.commits == other.step.claim.commits)
        .collect_vec();
    let mut old = &by_end[..by_end.len().saturating_sub(fewest)];
    while old.len() >= fewest && !depot.room().is_tight_with(ENOUGH_BYTES)? {
        let choice = choose(last.map(|it| it.end), &old[..old.len().min(MOST_IN_FEWEST * fewest)]);
        let (stretch, rest) = old.split_at(choice.mainlines);
        let [first, end] = [stretch[0], stretch[stretch.len() - 1]].map(|steps| steps[0].1.step.claim);
        let [chain, shortcuts] =
            [&choice.chain, &choice.shortcuts].map(|it| it.iter().map(|it| it.1.step).collect_vec());
        let volume = Volume {
            commits_before: last.map_or(first.commits.saturating_sub(1), |it| it.commits),
            end: end.to,
            commits: end.commits,
            bytes_before: last.map_or(0, |it| it.bytes_to_end()),
            route_bytes: choice.route_bytes,
            arrived: stretch[stretch.len() - 1][0].1.arrived,
            chain: volumes::write(shelf, &chain)?,
            shortcuts: (!shortcuts.is_empty()).then(|| volumes::write(shelf, &shortcuts)).transpose()?,
        };
        let mut batch = Batch::default();
        volume.keep(&mut batch);
        choice.chain.iter().chain(&choice.shortcuts).for_each(|(ends, _)| STEPS.remove(&mut batch, ends));
        session.commit(batch)?;
        for parcel in chain.iter().chain(&shortcuts).filter_map(|step| step.claim.parcel) {
            if *uses.entry(parcel).and_modify(|left| *left -= 1).or_default() == 0 {
                shelf.remove(parcel.id)?;
            }
        }
        (last, old) = (Some(volume), rest);
    }
    Ok(())
}

#[derive(Default)]
struct Choice<'a> {
    /// How many the volume goes through.
    mainlines: usize,
    chain: Vec<&'a Stored>,
    shortcuts: Vec<&'a Stored>,
    route_bytes: u64,
}

/// `by_end` has the steps to each mainline in turn, after the `previous` one.
fn choose<'a>(mut previous: Option<MainlineId>, by_end: &[&'a [Stored]]) -> Choice<'a> {
    let bytes_of = |step: &Step| step.claim.parcel.map_or(0, |parcel| parcel.bytes);
    let (mut choice, mut bytes) = (Choice::default(), 0);
    // The fewest bytes that lead to each mainline of the stretch.
    let mut reached = BTreeMap::from_iter(previous.map(|id| (start_of(id), 0)));
    for &steps in by_end {
        let follows = |(_, kept): &Stored| Some(kept.step.claim.from) == previous;
        let ends = BTreeSet::from_iter(steps.iter().map(|(_, kept)| kept.step.claim.to));
        // Where it is not clear which step goes on from the last mainline, all are kept for good.
        let is_clear = ends.len() == 1 && steps.iter().any(follows);
        let mut ways = Vec::new();
        for stored @ (_, KeptStep { step, .. }) in steps {
            let (before, list) = match reached.get(&start_of(step.claim.from)) {
                _ if !is_clear || follows(stored) => (choice.route_bytes, &mut choice.chain),
                Some(&before) => (before, &mut choice.shortcuts),
                None => continue,
            };
            ways.push(before + bytes_of(step));
            if bytes_of(step) <= LARGEST_BOUND {
                list.push(stored);
                bytes += bytes_of(step);
            }
        }
        choice.route_bytes = ways.into_iter().min().unwrap_or(choice.route_bytes);
        reached.extend(ends.iter().map(|end| (start_of(*end), choice.route_bytes)));
        (previous, choice.mainlines) = (ends.into_iter().exactly_one().ok(), choice.mainlines + 1);
        if bytes >= ENOUGH_BYTES {
            break;
        }
    }
    choice
}
