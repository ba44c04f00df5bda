//! What a branch shows: the depots' rules, applied to its pending commits over mainline's values. Only a depot knows
//! who wrote those values, so the result is provisional until one has merged the commits. Where a merged write is
//! withdrawn or disputed, a van [guesses](super::Guesses), and a depot looks up the writers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;

use super::contest::Contest;
use super::cuts::Cuts;
use super::delivered::{self, Delivered};
use super::guesses::lists_any;
use super::merge_pass::merge_writes;
use super::past::{self, Past};
use super::reader::KeyReader;
use super::settle::{Act, Case, Kind};
use super::sight::{Answers, Listing};
use super::version::WriteContents;
use super::{
    CommitId, HeldCommit, Ledger, Mainline, Mark, Purpose, Sight, Slice, State, Version, Writers, format_1,
    is_on_a_depot,
};
use crate::Result;

/// `version`, which is `mainline` with the `applied` commits, once it has the `new` ones too.
pub fn with_commits(
    sight: &Sight,
    mainline: Mainline,
    version: Version,
    applied: BTreeSet<CommitId>,
    new: &[HeldCommit],
    write_contents: impl WriteContents,
) -> Result<Version> {
    let is_current = |held: &&HeldCommit| held.ledger == mainline.ledger;
    let current: &BTreeSet<_> = &new.iter().filter(is_current).map(|held| held.id).collect();
    let is_uncontested =
        |contest: &Contest| contest.lone_write().is_some_and(|(id, _)| current.contains(&id));
    let merged = &Merged { sight, ledger: mainline.ledger, past: Answers::new([]) };
    let pending = applied.iter().copied().chain(new.iter().map(|held| held.id));
    let delivered = Delivered::new(sight, mainline.ledger, pending)?;
    let settle = |_: &[Bytes], contests: Vec<Contest>| {
        let mut own_writers = delivered.writers(&contests)?;
        let mut known_writers = merged.writers_where_withdrawn(&contests)?;
        let contested = contests.iter().filter(|it| !is_uncontested(it)).map(|it| it.key().clone());
        let mut on_mainline = mainline.version.states(sight.session, &contested.collect_vec())?;
        Ok(contests.into_iter().map(move |contest| {
            let start = if is_uncontested(&contest) { None } else { on_mainline.next().transpose()? };
            let own = own_writers.remove(contest.key()).unwrap_or_default();
            let is_moved = |start: &State| {
                !own.is_empty() || contest.lone_write().is_none_or(|(_, update)| update.old != *start)
            };
            let Some(start) = start.filter(is_moved) else {
                return Ok(contest.into_uncontested().expect("it has a lone write"));
            };
            if let Some(mut writers) = known_writers.remove(contest.key()) {
                writers.extend(contest.writers());
                return Ok((contest.key().clone(), past::settled(sight, contest.key(), &writers)?));
            }
            let (mut reader, writers) = (KeyReader::of(sight, &contest), contest.writers());
            let may_split =
                |id: &CommitId| sight.commit(*id).map(|it| it.commit.merges_fields || !it.marks.is_empty());
            reader.keeps_objects =
                writers.iter().chain(&own).map(may_split).process_results(|mut all| all.contains(&true))?;
            let acts: Vec<_> = writers.iter().map(|&id| reader.act(id).map(Act::slimmed)).try_collect()?;
            let (key, is_format_1) = (contest.key().clone(), acts.iter().all(|act| act.is_format_1));
            let by_values = state(&reader, mainline, start, acts, &own)?;
            // Only its writers can tell whose such a side is, and whether it is a side at all.
            if matches!(&by_values, State::Conflict(sides) if sides.iter().any(|it| it.authors.is_empty()))
                && !is_format_1
                && let Some(past) = merged.past()?
            {
                let all =
                    past.writers(sight, std::slice::from_ref(&key))?.into_iter().flatten().chain(writers);
                return past::settled(sight, &key, &all.collect()).map(|state| (key, state));
            }
            Ok((key, reader.restore(by_values)?))
        }))
    };
    let earlier = Writers::direct(sight, applied)?;
    let settle = |keys: &[Bytes], mut contests: Vec<Contest>| {
        contests.iter_mut().zip(earlier.of(sight, keys)?).for_each(|(it, writers)| it.earlier = writers);
        settle(keys, contests)
    };
    merge_writes(sight, version, new, None, settle, write_contents)
}

/// The commits of a branch's mainline.
struct Merged<'a> {
    sight: &'a Sight<'a>,
    ledger: Ledger,
    /// Few branches need it, and a van has none.
    past: Answers<(), Option<Arc<Past>>>,
}

impl Merged<'_> {
    fn past(&self) -> Result<Option<Arc<Past>>> {
        let read = || Past::merged(self.sight, self.ledger).map(Arc::new);
        self.past.get_or((), || is_on_a_depot(self.sight.session)?.then(read).transpose())
    }

    /// On a depot, the merged writers of each key where a pending commit withdraws one of them.
    fn writers_where_withdrawn(&self, contests: &[Contest]) -> Result<BTreeMap<Bytes, BTreeSet<CommitId>>> {
        let (sight, session, mut keys) = (self.sight, self.sight.session, Vec::new());
        for contest in contests.iter().filter(|contest| contest.lone_write().is_none()) {
            for writer in contest.writers() {
                if let Some(mark) = Mark::of(session, sight.commit(writer)?.marks, contest.key())?
                    && lists_any(session, self.ledger, mark.targets())?
                {
                    keys.push(contest.key().clone());
                    break;
                }
            }
        }
        let past = if keys.is_empty() { None } else { self.past()? };
        let writers = past.map(|past| past.writers(sight, &keys)).transpose()?.unwrap_or_default();
        Ok(keys.into_iter().zip(writers).collect())
    }
}

/// The state that the ascending `pending` acts make of `start`, which is the key's on `mainline`. The acts and the
/// result have `reader`'s stand-ins. `own` are some of the key's [`Delivered`] writers.
pub fn state(
    reader: &KeyReader,
    mainline: Mainline,
    start: State,
    pending: Vec<Act>,
    own: &[CommitId],
) -> Result<State> {
    let (sight, start) = (reader.sight, &reader.shrink(start));
    if pending.iter().all(|act| act.is_format_1) {
        return state_in_format_1(sight, start, pending);
    }
    let (mut acts, mut merged_targets, mut stand_ins) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for mut act in pending {
        if withdraws_a_repeat(sight, mainline, &act)? {
            continue;
        }
        let mut lacks_a_change = false;
        for &target in &act.targets {
            if sight.listing(mainline.ledger, target)? == Listing::Merged {
                let others = match sight.find(act.id)?.map(|it| Purpose::of(&it.commit)) {
                    Some(Purpose::WithdrawsDuplicate(_)) => sight.stand_ins_for(mainline.ledger, target)?,
                    _ => Vec::new(),
                };
                let changes = others.iter().chain([&target]).map(|&id| sight.find(id));
                if changes.process_results(|mut all| all.all(|held| held.is_some()))? {
                    merged_targets.insert(target);
                    stand_ins.extend(others);
                } else {
                    lacks_a_change = true;
                }
            }
        }
        // Without the withdrawn change, the best guess is what the author expected, unless this crew has written since.
        if lacks_a_change
            && own.last().is_none_or(|own| act.targets.iter().any(|it| it.height >= own.height))
            && act.old != act.new
        {
            act.kind = Kind::Put;
        }
        // Mainline's value does not say which fields are accounted for, so only a depot can dispute those.
        acts.push(Act { may_carry_lost_work: false, ..act });
    }
    for &merged in merged_targets.union(&stand_ins) {
        let act = Act { may_carry_lost_work: false, ..reader.act(merged)? };
        acts.extend((act.kind != Kind::Withdraw || merged_targets.contains(&merged)).then_some(act));
    }
    acts.sort_by_key(|act| act.id);
    let mut acts = in_parts(reader, acts, &merged_targets)?;
    let first_write = acts.iter().find(|act| act.kind != Kind::Withdraw).filter(|_| !start.is_conflict());
    let base = first_write.map_or(start, |act| &act.old).base();
    let unheard = delivered::unheard(reader, own, &acts)?;
    let credited = BTreeSet::from_iter(unheard.iter().map(|act| act.id));
    acts.extend(unheard);
    acts.sort_by_key(|act| act.id);
    let mut case = Case::on_a_branch(sight, start, &acts);
    case.credit(&acts.iter().positions(|act| credited.contains(&act.id)).collect_vec());
    // A value that an original and its stand-in both wrote is the stand-in's, which then goes on claiming it.
    for rewound in [&(&stand_ins - &merged_targets), &merged_targets] {
        for (position, act) in acts.iter().enumerate().rev() {
            if rewound.contains(&act.id)
                && !crate::superseded::is_also_freed_by_a_rival(sight, mainline.version, reader.key, act)?
            {
                case.rewind(position);
            }
        }
    }
    let state = case.settle(|_| false)?.state;
    let own_base = acts.iter().rev().filter(|act| act.new.reads_like(&state)).find_map(Act::own_base);
    Ok(state.with_base(own_base.or(base)))
}

/// The ascending `acts`, with those [cut](Cuts) that lose only some saves. What stands of one of the `merged_targets` is
/// left out, since mainline's value has it.
fn in_parts(reader: &KeyReader, mut acts: Vec<Act>, merged_targets: &BTreeSet<CommitId>) -> Result<Vec<Act>> {
    let (sight, mut cuts, mut cut) = (reader.sight, Cuts::default(), BTreeSet::new());
    for act in acts.iter().filter(|it| !it.targets.is_empty() && it.id != Act::DRAFT) {
        cut.extend(cuts.note(reader, &*sight.commit(act.id)?)?);
    }
    for id in cut {
        // A commit whose saves to the key cancelled out is not among its writers.
        if let Err(at) = acts.binary_search_by_key(&id, |it| it.id)
            && (merged_targets.contains(&id) || sight.find(id)?.is_some() && !sight.is_merged(id)?)
        {
            acts.insert(at, reader.act(id)?);
        }
    }
    let as_on_a_branch = |part| Ok(Act { may_carry_lost_work: false, ..part });
    let parts = acts.into_iter().map(|act| cuts.divide(reader, act, as_on_a_branch)).flatten_ok();
    parts.filter_ok(|part| !(merged_targets.contains(&part.id) && cuts.spare(part))).collect()
}

/// Whether a device withdraws a stand-in, which it does once mainline has the original. That holds the same edit.
fn withdraws_a_repeat(sight: &Sight, mainline: Mainline, act: &Act) -> Result<bool> {
    let purpose = |id| sight.find(id).map(|held| held.map(|it| Purpose::of(&it.commit)).unwrap_or_default());
    let &[target] = &act.targets[..] else { return Ok(false) };
    Ok(matches!(purpose(act.id)?, Purpose::WithdrawsDuplicate(_))
        && Slice::under(sight.session, mainline.ledger)?.is_some()
        && !purpose(target)?.originals().is_empty()
        && sight.listing(mainline.ledger, target)? == Listing::Merged)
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
