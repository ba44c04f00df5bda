//! The one pass that merges commits into a version. Ranges of keys are settled on all cores, while the
//! tree's writer takes those that are done.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::streams::{BATCH_WEIGHT, map_if_shared};
use larch_tree::Edit;

use super::contest::Contest;
use super::version::WriteContents;
use super::writes::{Part, batches_of_writes};
use super::{HeldCommit, Run, Sight, State, Version};
use crate::Result;

/// A conflict can hold far more than the writes that were read for it. A batch's parts share this weight,
/// and whatever is left of one is settled only as the writer takes it.
const SETTLED_AHEAD: usize = 4 * BATCH_WEIGHT;
/// Threads add to the shared weight only this much at a time, so that they seldom contend for it.
const WEIGHT_PER_TALLY: usize = 1 << 20;
const PAGES_PER_WRITE: usize = 4096;

/// `version` with the keys that `commits` wrote as `settle` decides, given their contests in ascending
/// parts with no earlier writers yet. The writes go into `run`, if there is one.
pub fn merge_writes<States: Iterator<Item = Result<(Bytes, State)>> + Send>(
    sight: &Sight,
    version: Version,
    commits: &[HeldCommit],
    mut run: Option<&mut Run>,
    settle: impl Fn(&[Bytes], Vec<Contest>) -> Result<States> + Sync,
    write_contents: impl WriteContents,
) -> Result<Version> {
    let session = sight.session;
    let settle_part = |part: Part, run: Option<&Run>, batch_weight: &AtomicUsize| -> Result<_> {
        let pages = run.map(|run| run.pages_of(&part)).unwrap_or_default();
        let contests = Contest::among(part);
        let keys = contests.iter().map(|contest| contest.key().clone()).collect_vec();
        let were_open = version.conflicts.get_many_unloaded(session, &keys)?;
        let mut rest = settle(&keys, contests)?
            .zip(were_open)
            .map(|(settled, was_open)| settled.map(|(key, state)| (key, state, was_open.is_some())));
        let (mut ahead, mut weight) = (Vec::with_capacity(keys.len()), 0);
        while batch_weight.load(Relaxed) < SETTLED_AHEAD
            && let Some(settled) = rest.next().transpose()?
        {
            weight += settled.1.weight();
            ahead.push(settled);
            if weight >= WEIGHT_PER_TALLY {
                batch_weight.fetch_add(std::mem::take(&mut weight), Relaxed);
            }
        }
        batch_weight.fetch_add(weight, Relaxed);
        Ok((pages, ahead.into_iter().map(Ok).chain(rest)))
    };

    let mut pages: Vec<Edit> = Vec::new();
    let batches = batches_of_writes(session, commits).map(|parts| {
        let (parts, index) = (parts?, run.as_deref());
        let weight = AtomicUsize::new(0);
        let settled = map_if_shared(true, parts, |part| settle_part(part, index, &weight))?;
        let (new_pages, states): (Vec<_>, Vec<_>) = settled.into_iter().unzip();
        pages.extend(new_pages.into_iter().flatten());
        if let Some(run) = run.as_mut().filter(|_| pages.len() >= PAGES_PER_WRITE) {
            run.extend(session, pages.drain(..))?;
        }
        Result::Ok(states.into_iter().flatten())
    });
    let merged = version.apply_marked(session, batches.flatten_ok().map(Result::flatten), write_contents)?;
    run.map_or(Ok(()), |run| run.extend(session, pages.into_iter()))?;
    Ok(merged)
}
