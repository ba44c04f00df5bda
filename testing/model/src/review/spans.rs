//! A day of uncommitted saves with a slip among them. The van is destroyed as soon as Larch says that it may go, and then
//! two depots decide apart.
//!
//! The oracle goes only by what the crew saved and what each operator asked for. It never reads a commit.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_workload::Random;
use larchdb::bundle::Scope;
use larchdb::{
    Bytes, CommitId, Edit, Error, ErrorKind, KeyRange, Rejecting, Replica, ReviewPolicy, Role, SaveSpan,
};

use super::acting::carry;
use super::record::values;
use crate::Fault;
use crate::machine::{Clock, Machine};
use crate::violation::Checked;

/// The fleet begins with the first twenty.
const KEYS: u64 = 26;
const FIRST_KEYS: u64 = 20;
/// Good saves crowd on the keys from here on.
const FIRST_BUSY_KEY: u64 = 16;
/// From this seed on, a slip may take its keys in any order and in batches, and an overwrite needs no pause before it.
const FIRST_UNTIDY: u64 = 3_000_000;

type Value = Option<Bytes>;

fn key(number: u64) -> String {
    format!("lot-{number:02}")
}

fn record(owner: impl std::fmt::Display) -> Value {
    Some(format!(r#"{{"owner":"{owner}"}}"#).into())
}

fn first_value(number: u64) -> Value {
    record("first").filter(|_| number < FIRST_KEYS)
}

fn save(replica: &Replica, writes: impl IntoIterator<Item = (u64, Value)>) -> Checked {
    let edits = writes.into_iter().map(|(number, value)| Edit { key: key(number).into(), value });
    Ok(replica.branch(replica.default_branch())?.resolving().save(edits).map(drop)?)
}

/// What the crew knows of its slip.
#[derive(Clone, Copy)]
struct Slip {
    saves: SaveSpan,
    is_wipe: bool,
    /// Whether it leaves a deletion beside a wipe, or a later save on one of its keys. Those need a decision of their own.
    leaves_a_doubt: bool,
}

/// The crew's saves, in order.
#[derive(Debug, Default)]
struct Day(Vec<BTreeMap<u64, Value>>);

impl Day {
    fn writes(&self, number: u64) -> Vec<(u32, Value)> {
        (0..).zip(&self.0).filter_map(|(save, writes)| Some((save, writes.get(&number)?.clone()))).collect()
    }

    /// The key's value if those spans are withdrawn. A write that came after a span stays.
    fn value_without(&self, number: u64, spans: &[SaveSpan]) -> Value {
        let writes = self.writes(number);
        let last = writes.into_iter().rfind(|it| !spans.iter().any(|span| span.contains(it.0)));
        last.map_or(first_value(number), |it| it.1)
    }

    fn save(&mut self, van: &Replica, numbers: &[u64], deletes: bool) -> Checked {
        let value = |number| record(format!("{} at {number}", self.0.len())).filter(|_| !deletes);
        let writes =
            numbers.iter().map(|&it| (it, value(it))).filter(|it| it.1 != self.value_without(it.0, &[]));
        let writes = BTreeMap::from_iter(writes);
        save(van, writes.clone())?;
        self.0.extend((!writes.is_empty()).then_some(writes));
        Ok(())
    }

    /// Makes good saves, a slip and more good saves.
    fn work(&mut self, van: &Replica, random: &mut Random, clock: &Clock, is_tidy: bool) -> Checked<Slip> {
        for _ in 0..random.below(8) {
            self.save(van, &[FIRST_BUSY_KEY + random.below(6)], random.below(4) == 0)?;
        }
        let (first, is_wipe, batch) = (
            self.0.len() as u32,
            random.below(2) == 0,
            random.pick(if is_tidy { &[1, 24, 24] } else { &[1, 5, 18] }),
        );
        let (mut numbers, is_shuffled) = ((0..24).collect_vec(), !is_tidy && random.below(2) == 0);
        for at in (1..numbers.len()).filter(|_| is_shuffled) {
            numbers.swap(at, random.below(at as u64 + 1) as usize);
        }
        // Only a pause can tell good deletions from a wipe that is made of the like.
        let has_pause = batch < 24 && (is_tidy || is_wipe || random.below(2) == 0);
        clock.tick(if has_pause { 601 } else { 0 });
        for _ in 0..random.pick(&[1, 1, 6]) {
            numbers.chunks(batch).try_for_each(|numbers| self.save(van, numbers, is_wipe))?;
        }
        // Saves that only add keys after the last overwrite look like any good work, and stay. A key that the fleet has
        // is not new, though the crew may have deleted it.
        let replacing = (0..KEYS).flat_map(|number| {
            let states = [(0, first_value(number))].into_iter().chain(self.writes(number));
            states
                .tuple_windows()
                .filter_map(move |((_, old), (save, _))| old.or(first_value(number)).map(|_| save))
        });
        let saves = SaveSpan { first, last: replacing.max().unwrap_or(first) };
        for _ in 0..random.below(3) {
            let lowest = if is_wipe { FIRST_BUSY_KEY } else { 24 };
            self.save(van, &[lowest + random.below(KEYS - lowest)], false)?;
        }
        let leaves_a_deletion = (0..FIRST_KEYS).any(|it| self.value_without(it, &[saves]).is_none());
        let is_built_on = |number| {
            let numbers = self.writes(number).into_iter().map(|it| it.0).collect_vec();
            numbers.iter().any(|&it| saves.contains(it)) && numbers.last() > Some(&saves.last)
        };
        Ok(Slip {
            saves,
            is_wipe,
            leaves_a_doubt: is_wipe && leaves_a_deletion || (0..KEYS).any(is_built_on),
        })
    }
}

/// Gives the span that the operator meant to withdraw, if any.
fn decide(
    depot: &Replica,
    commit: CommitId,
    slip: Slip,
    saves: u64,
    random: &mut Random,
) -> Checked<Option<SaveSpan>> {
    let (review, middle) = (depot.review(), Some(Bytes::from(key(10))));
    let choice = random.below(5);
    let trial =
        review.reject_some(commit, &Rejecting { dry_run: true, list_writes: true, ..Rejecting::default() });
    let asks = |it: &Error| it.kind() == ErrorKind::Invalid && it.to_string().contains("name the span");
    let is_right = trial
        .as_ref()
        .map_or_else(|it| asks(it) && !slip.is_wipe, |it| it.writes.iter().all(|it| it.is_deletion));
    Fault::Failed.unless(is_right, || format!("the slip of saves {} gives {trial:?}", slip.saves))?;
    // Only a wipe in one save can be told from the crew's own deletions.
    let named = (!slip.is_wipe || slip.saves.first < slip.saves.last).then_some(slip.saves);
    let reject =
        |range| review.reject_some(commit, &Rejecting { saves: named, range, ..Rejecting::default() });
    match choice {
        0 => return Ok(depot.accept(&[commit]).map(|_| None)?),
        1 => {
            let ends = [(); 2].map(|()| random.below(saves) as u32);
            let span = SaveSpan { first: ends[0].min(ends[1]), last: ends[0].max(ends[1]) };
            review.reject_some(commit, &Rejecting { saves: Some(span), ..Rejecting::default() })?;
            return Ok(depot.accept(&[commit]).map(|_| Some(span))?);
        }
        2 => {
            reject(KeyRange::within(None, middle.clone(), None))?;
            reject(KeyRange::within(None, None, middle))?;
        }
        _ => drop(reject(KeyRange::ALL)?),
    }
    if slip.leaves_a_doubt {
        Fault::Unreviewed.unless(!review.held()?.is_empty(), || "doubtful work has merged".into())?;
        depot.accept(&[commit])?;
    }
    Fault::Stuck.unless(review.held()?.is_empty(), || "good saves are still held".into())?;
    Ok(Some(slip.saves))
}

/// Plays and judges the day of that seed.
pub fn play_saves_under_a_slip(seed: u64) -> Checked {
    let (mut random, clock, mut day) = (Random::new(seed), Clock::default(), Day::default());
    let first = Machine::found("d1", &clock)?;
    save(&first.replica, (0..FIRST_KEYS).map(|it| (it, first_value(it))))?;
    first.replica.review().set_policy(ReviewPolicy {
        deletes: Some(6),
        edits: Some(10),
        ..ReviewPolicy::OFF
    })?;
    first.replica.set_merges_fields(random.below(2) == 0)?;
    first.replica.integrate()?;
    let second = first.enlist("d2", Role::Depot, &clock)?;
    let (van, other) = (first.enlist("v1", Role::Van, &clock)?, first.enlist("v2", Role::Van, &clock)?);
    let depots = [&first, &second];

    let slip = day.work(&van.replica, &mut random, &clock, seed < FIRST_UNTIDY)?;
    // Its work may go ahead of it, by a bundle or another van. Only its own sync with a depot lets it go.
    let (carrier, depot) = (first.enlist("v3", Role::Van, &clock)?, depots[seed as usize % 2]);
    match seed / 2 % 3 {
        0 => carry(&van.replica, &Scope::Commits, &depot.replica)?,
        1 => van.sync(&carrier).and_then(|()| carrier.sync(depot))?,
        _ => {}
    }
    Fault::Stuck.unless(van.deliver(depot)?, || "the van may not go".into())?;
    drop((van, carrier));
    second.sync(&first)?;
    depots.iter().try_for_each(|it| it.replica.integrate().map(drop))?;
    let held =
        first.replica.review().held()?.pop().ok_or_else(|| Fault::Unreviewed.with("nothing is held"))?;
    let (commit, mut spans) = (held.hold.commit, Vec::new());
    for depot in depots {
        spans.extend(decide(&depot.replica, commit, slip, day.0.len() as u64, &mut random)?);
    }

    // The office corrects a key after its own decision. Another crew writes one, and has seen nothing.
    let corrected = FIRST_BUSY_KEY + random.below(6);
    let rivalled = FIRST_BUSY_KEY + (corrected - FIRST_BUSY_KEY + 1 + random.below(5)) % 6;
    save(&first.replica, [(corrected, record("office"))])?;
    first.replica.integrate()?;
    save(&other.replica, [(rivalled, record("rival"))])?;
    if let Some(depot) = depots.get(random.below(3) as usize) {
        other.sync(depot)?;
    }
    let judge = |stage: &str, crews: &dyn Fn(u64) -> Value| {
        [&second, &other, &second, &other].into_iter().try_for_each(|it| it.sync(&first))?;
        let mains: Vec<_> =
            [&first, &second, &other].map(|it| it.replica.status()).into_iter().try_collect()?;
        Fault::Order
            .unless(mains.iter().map(|it| it.mainline.stamp()).all_equal(), || "mainlines differ".into())?;
        (0..KEYS).try_for_each(|number| {
            let due = match crews(number) {
                _ if number == corrected => BTreeSet::from([record("office")]),
                value if number != rivalled => [value].into(),
                value if value == first_value(number) => [record("rival")].into(),
                value => [record("rival"), value].into(),
            };
            let found = values(&mains[0].mainline.state(key(number))?);
            Fault::Lost.unless(found == due, || {
                format!(
                    "after the {stage}, key {number} is {found:?} and not {due:?}: {spans:?} of {:?}",
                    day.writes(number)
                )
            })
        })
    };
    judge("decisions", &|number| day.value_without(number, &spans))?;
    match first.replica.branch("main")?.revert(&commit.to_string()) {
        // Nothing of it may be left.
        Err(error) if error.kind() == ErrorKind::Invalid => {}
        done => drop(done?),
    }
    first.replica.integrate()?;
    judge("revert", &first_value)
}
