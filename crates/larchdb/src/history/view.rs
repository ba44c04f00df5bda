//! What a branch shows: the depots' rules, applied to its pending commits over mainline's values. Only a depot knows
//! who wrote those values, so the result is provisional until one has merged the commits.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;

use super::contest::Contest;
use super::merge_pass::merge_writes;
use super::reader::KeyReader;
use super::settle::{Act, Case, Kind};
use super::sight::Listing;
use super::version::write_in;
use super::{CommitId, HeldCommit, Mainline, Sight, State, Version, Writers, format_1};
use crate::Result;

/// `version`, which is `mainline` with the `applied` commits, once it has the `new` ones too.
pub fn with_commits(
    sight: &Sight,
    mainline: Mainline,
    version: Version,
    applied: BTreeSet<CommitId>,
    new: &[HeldCommit],
) -> Result<Version> {
    let is_current = |held: &&HeldCommit| held.ledger == mainline.ledger;
    let current: &BTreeSet<_> = &new.iter().filter(is_current).map(|held| held.id).collect();
    let is_uncontested =
        |contest: &Contest| contest.lone_write().is_some_and(|(id, _)| current.contains(&id));
    let settle = |_: &[Bytes], contests: Vec<Contest>| {
        let contested = contests.iter().filter(|it| !is_uncontested(it)).map(|it| it.key().clone());
        let mut on_mainline = mainline.version.states(sight.session, &contested.collect_vec())?;
        Ok(contests.into_iter().map(move |contest| {
            let start = if is_uncontested(&contest) { None } else { on_mainline.next().transpose()? };
            let is_moved =
                |start: &State| contest.lone_write().is_none_or(|(_, update)| update.old != *start);
            let Some(start) = start.filter(is_moved) else {
                return Ok(contest.into_uncontested().expect("it has a lone write"));
            };
            let (mut reader, writers) = (KeyReader::of(sight, &contest), contest.writers());
            let may_split =
                |id: &CommitId| sight.commit(*id).map(|it| it.commit.merges_fields || !it.marks.is_empty());
            reader.keeps_objects =
                writers.iter().map(may_split).process_results(|mut all| all.contains(&true))?;
            let acts = writers.into_iter().map(|id| reader.act(id)).try_collect()?;
            Ok((contest.key().clone(), reader.restore(state(&reader, mainline, start, acts)?)?))
        }))
    };
    merge_writes(
        sight,
        version,
        new,
        &Writers::direct(sight, applied)?,
        None,
        settle,
        write_in(sight.session),
    )
}

/// The state that the ascending `pending` acts make of `start`, which is the key's on `mainline`. The acts and the
/// result have `reader`'s stand-ins.
pub fn state(reader: &KeyReader, mainline: Mainline, start: State, pending: Vec<Act>) -> Result<State> {
    let (sight, start) = (reader.sight, &reader.shrink(start));
    if pending.iter().all(|act| act.is_format_1) {
        return state_in_format_1(sight, start, pending);
    }
    let (mut acts, mut merged_targets) = (Vec::new(), BTreeSet::new());
    for mut act in pending {
        let mut lacks_a_change = false;
        for &target in &act.targets {
            if sight.listing(mainline.ledger, target)? == Listing::Merged {
                match sight.find(target)? {
                    Some(_) => drop(merged_targets.insert(target)),
                    None => lacks_a_change = true,
                }
            }
        }
        // Without the withdrawn change, the best guess is what the author expected.
        if lacks_a_change && act.old != act.new {
            act.kind = Kind::Put;
        }
        acts.push(act);
    }
    for &target in &merged_targets {
        acts.push(reader.act(target)?);
    }
    acts.sort_by_key(|act| act.id);
    let mut case = Case::new(sight, Some(start), &acts);
    for (position, act) in acts.iter().enumerate().rev() {
        if merged_targets.contains(&act.id) {
            case.rewind(position);
        }
    }
    let first_write = acts.iter().find(|act| act.kind != Kind::Withdraw).filter(|_| !start.is_conflict());
    Ok(case.settle(|_| false)?.state.with_base(first_write.map_or(start, |act| &act.old).base()))
}

/// A branch of 0.1 merged fields only among its pending commits, and it reads the same after an upgrade.
fn state_in_format_1(sight: &Sight, start: &State, mut acts: Vec<Act>) -> Result<State> {
    acts.iter_mut().for_each(|act| act.is_by_field = false);
    let whole = Case::new(sight, Some(start), &acts).settle(|_| false)?;
    if whole.has_nameless_side || !whole.state.is_conflict() {
        return Ok(whole.state);
    }
    let latest = acts.iter().filter(|act| whole.writers.contains(&act.id)).cloned().collect_vec();
    format_1::settle(sight, &latest, || Ok(acts))
}
