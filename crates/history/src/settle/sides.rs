//! From the latest claims at each field to the key's value, or to the sides of its conflict.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use larch_tree::MAX_VALUE;

use super::fields::{Part, Parts, Sameness};
use super::moved_land::{dispute_deletion, dispute_displaced_edits};
use super::replacing::Judge;
use super::undisputed::{Removed, beneath_removals};
use super::whole_lots::credit_disputed_move;
use super::{Case, Claim, Verdict};
use crate::{Result, Side, State};

/// `cells` has the latest claims at each field, ascending.
pub fn verdict(
    case: &Case,
    judge: &Judge,
    mut cells: Vec<Vec<usize>>,
    respellings: Vec<usize>,
) -> Result<Verdict> {
    // A joined record is a side as it stands, since its author did not say which fields it meant.
    let is_joined = |claim: &usize| {
        case.claims[*claim].act.is_some_and(|act| case.acts[act].adds_sides())
            && cells.iter().all(|cell| cell.binary_search(claim).is_ok())
    };
    let joined: BTreeSet<usize> = cells[0].iter().copied().filter(is_joined).collect();
    cells.iter_mut().for_each(|cell| cell.retain(|claim| !joined.contains(claim)));
    drop_hollow_objects(case, &mut cells);
    let displaced = dispute_displaced_edits(case, judge, &mut cells)?;
    let removed = &beneath_removals(case, judge, &cells, &joined)?;

    let found = cells.iter().enumerate().map(|(field, cell)| {
        cell.iter().map(|&claim| case.claims[claim].parts[field]).sorted().dedup().collect_vec()
    });
    let agreement = Agreement { case, cells: &cells, removed, found: found.collect() };
    let disputed = (0..cells.len()).filter(|&field| agreement.found[field].len() > 1).collect_vec();
    let mut deciding: BTreeSet<usize> = if disputed.is_empty() {
        cells.concat().into_iter().collect()
    } else {
        disputed.iter().flat_map(|&field| cells[field].iter().copied()).collect()
    };

    let is_under_rule_2 =
        |claim: &usize| case.claims[*claim].act.is_some_and(|act| case.acts[act].keeps_sides_current);
    let disputes =
        (disputed.len() > 1 && deciding.iter().any(is_under_rule_2)).then(|| agreement.disputes(&disputed));

    // The newest spelling of a value is kept.
    let spellings = cells.iter().flatten().chain(&respellings).sorted().rev().dedup();
    let spellings = spellings.chain(removed.iter().flatten().map(|it| &it.claim).unique());
    let sources = spellings.map(|&it| (&case.claims[it].side.value, &case.claims[it].parts)).collect_vec();
    let (mut values, mut all_fit) = (HashMap::new(), true);
    let mut with_agreed_fields = |claim: &usize| {
        let own = &case.claims[*claim];
        if case.fields.len() == 1 && !own.parts[0].is_object() {
            return Ok(own.side.clone());
        }
        let current =
            disputes.as_ref().map(|disputes| agreement.brought_up_to_date(*claim, disputes)).transpose()?;
        let value = values.entry(agreement.applied_to(current.as_ref().unwrap_or(&own.parts)));
        let value = value.or_insert_with_key(|parts| case.fields.join(parts, &sources));
        let fits = value.as_ref().is_none_or(|value| value.len() <= MAX_VALUE);
        all_fit &= fits;
        Ok(Side { value: if fits { value.clone() } else { own.side.value.clone() }, ..own.side.clone() })
    };
    let mut sides = deciding.iter().map(&mut with_agreed_fields).collect::<Result<Vec<_>>>()?;
    if !all_fit && cells.iter().flatten().any(|&claim| case.keeps_records_sound(claim)) {
        deciding = carriers(case, &cells);
        sides = deciding.iter().map(|&claim| case.claims[claim].side.clone()).collect();
    }
    // Under rule 5, another spelling of a side is no side of its own.
    let is_by_value = all_fit && case.acts.iter().any(|act| act.sameness == Sameness::ByValue);
    let joined_sides = joined.iter().map(|&claim| {
        let Claim { side, parts, .. } = &case.claims[claim];
        let first = values.entry(parts.clone()).or_insert_with(|| side.value.clone());
        Side { value: if is_by_value { first.clone() } else { side.value.clone() }, ..side.clone() }
    });
    let mut state = State::from_sides(sides.into_iter().chain(joined_sides));
    // The new land may happen to have the very values that an edit gave the old, as when a neighbour buys a lot.
    if !state.is_conflict() && !displaced.is_empty() {
        let merged = deciding
            .difference(&displaced)
            .map(|&claim| Side { value: state.value().cloned(), ..case.claims[claim].side.clone() });
        state =
            State::from_sides(merged.chain(displaced.iter().map(|&claim| case.claims[claim].side.clone())));
        deciding.extend(displaced);
    }
    if state == State::Settled(None)
        && let Some(sides) = dispute_deletion(case, &deciding)?
    {
        state = State::from_sides(sides);
    }
    let disputes_a_move =
        |&claim: &usize| case.claims[claim].act.is_some_and(|act| case.acts[act].disputes_a_move());
    if !joined.is_empty() && joined.iter().all(disputes_a_move) {
        state = credit_disputed_move(case, state, &deciding, &joined);
    }
    let acts = deciding.union(&joined).filter(|_| state.is_conflict()).map(|&claim| case.claims[claim].act);
    Ok(Verdict {
        writers: acts.clone().flatten().map(|act| case.acts[act].id).collect(),
        has_nameless_side: acts.clone().any(|act| act.is_none()),
        state,
    })
}

/// For a record that is too large to merge: the newest claims that, as they stand, hold every field's latest values.
fn carriers(case: &Case, cells: &[Vec<usize>]) -> BTreeSet<usize> {
    let part = |claim: usize, field: usize| case.claims[claim].parts[field];
    let latest = cells.iter().enumerate().flat_map(|(field, cell)| cell.iter().map(move |&it| (it, field)));
    let mut carriers = BTreeSet::new();
    for (claim, field) in latest.sorted().rev() {
        if !carriers.iter().any(|&newer| part(newer, field) == part(claim, field)) {
            carriers.insert(claim);
        }
    }
    carriers
}

/// Edits to fields leave the object itself to its creator. A deletion that has replaced every field, by way of those
/// edits, leaves nothing of it to dispute, even if the creation was written off and so was never seen.
fn drop_hollow_objects(case: &Case, cells: &mut [Vec<usize>]) {
    let part = |claim: &usize, field: usize| case.claims[*claim].parts[field];
    for outer in (0..cells.len()).rev().filter(|&outer| case.fields.within(outer).len() > 1) {
        let is_gone = |inner: usize| {
            !cells[inner].is_empty() && cells[inner].iter().all(|claim| part(claim, inner) == Part::Outside)
        };
        if case.fields.inside(outer).all(is_gone)
            && cells[outer].iter().any(|it| !part(it, outer).is_object())
        {
            cells[outer].retain(|claim| !part(claim, outer).is_object());
        }
    }
}

struct Agreement<'a> {
    case: &'a Case<'a>,
    cells: &'a [Vec<usize>],
    removed: &'a [Option<Removed>],
    /// The distinct parts at each field.
    found: Vec<Vec<Part>>,
}

impl Agreement<'_> {
    /// Whether a write under rule 1 is among the latest in every member of a geometry at `field`. Its side then has
    /// all that is agreed there, so the other sides need not borrow any.
    fn is_whole_geometry(&self, field: usize) -> bool {
        let (case, members) = (self.case, &self.cells[self.case.fields.within(field)][1..]);
        members.first().into_iter().flatten().any(|&claim| {
            case.keeps_records_sound(claim)
                && case.has_geometry(claim, field)
                && members.iter().all(|cell| cell.binary_search(&claim).is_ok())
        })
    }

    /// For each field, the claims that are latest in a `disputed` field at or inside it, and that have a part there.
    fn disputes(&self, disputed: &[usize]) -> Vec<BTreeSet<usize>> {
        let mut parties = vec![BTreeSet::new(); self.cells.len()];
        for &field in disputed {
            for outer in self.case.fields.around(field) {
                let has_part = |claim: &&usize| self.case.claims[**claim].parts[outer] != Part::Outside;
                parties[outer].extend(self.cells[field].iter().filter(has_part));
            }
        }
        parties
    }

    /// The claim's parts. In a dispute that it is no party to, what it has may have been replaced, so it takes a party's.
    fn brought_up_to_date(&self, claim: usize, disputes: &[BTreeSet<usize>]) -> Result<Parts> {
        let case = self.case;
        let (mut parts, mut next) = (case.claims[claim].parts.clone(), vec![(0, claim)]);
        while let Some((field, mut source)) = next.pop() {
            if !disputes[field].contains(&source)
                && let Some(party) = self.nearest(source, field, &disputes[field])?
            {
                let span = case.fields.within(field);
                parts[span.clone()].copy_from_slice(&case.claims[party].parts[span]);
                source = party;
            }
            if parts[field].is_object() {
                next.extend(case.fields.inside(field).map(|inner| (inner, source)));
            }
        }
        Ok(parts)
    }

    /// The newest of `parties` by the claim's author, so that a crew has one side. Or else the newest that agrees with
    /// the claim at `field`, or that had seen it, or of them all.
    fn nearest(&self, claim: usize, field: usize, parties: &BTreeSet<usize>) -> Result<Option<usize>> {
        let (claims, span) = (&self.case.claims, self.case.fields.within(field));
        // Under rule 11 an edit goes with other edits, and not with what a resolved join only carried.
        let is_edit = |claim: &usize| claims[*claim].act.is_none_or(|act| !self.case.acts[act].adds_sides());
        let edits = (self.case.keeps_undisputed_fields(claim)
            && is_edit(&claim)
            && !parties.iter().map(is_edit).all_equal())
        .then(|| BTreeSet::from_iter(parties.iter().copied().filter(is_edit)));
        let parties = edits.as_ref().unwrap_or(parties);
        let agrees = |party: &usize| claims[*party].parts[span.clone()] == claims[claim].parts[span.clone()];
        let author = |claim: usize| claims[claim].act.map(|act| &self.case.acts[act].author);
        let is_own = |party: &usize| author(claim).is_some() && author(*party) == author(claim);
        if let Some(party) =
            parties.iter().copied().rfind(is_own).or_else(|| parties.iter().copied().rfind(agrees))
        {
            return Ok(Some(party));
        }
        for &party in parties.iter().rev() {
            if let Some((later, act)) = claims[party].act.zip(claims[claim].act)
                && self.case.saw(later, act)?
            {
                return Ok(Some(party));
            }
        }
        Ok(parties.last().copied())
    }

    /// One side's parts, with every field that nobody disputes as its latest writes have it.
    fn applied_to(&self, own: &Parts) -> Parts {
        let (mut parts, mut next) = (vec![Part::Outside; own.len()], vec![0]);
        while let Some(field) = next.pop() {
            let agreed = self.found[field].iter().filter(|part| **part != Part::Outside).exactly_one().ok();
            let removed = self.removed[field].as_ref().filter(|it| !it.spares(own[field]));
            let agreed = agreed.or(removed.map(|it| &self.case.claims[it.claim].parts[field]));
            // Whether an object is there at all stays in question while any field inside it does.
            let is_open = self.case.fields.within(field).skip(1).any(|inner| self.found[inner].len() > 1);
            if is_open && own[field].is_object() && self.is_whole_geometry(field) {
                let span = self.case.fields.within(field);
                parts[span.clone()].copy_from_slice(&own[span]);
                continue;
            }
            parts[field] = match agreed {
                Some(&agreed) if !is_open || own[field] == Part::Outside => agreed,
                _ if own[field] == Part::Outside => Part::Missing,
                _ => own[field],
            };
            if parts[field].is_object() {
                next.extend(self.case.fields.inside(field));
            }
        }
        parts
    }
}
