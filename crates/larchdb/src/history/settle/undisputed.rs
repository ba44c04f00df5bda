//! What lay beneath a deletion, for [rule 11](crate::history::rules::UndisputedFields).

use std::collections::BTreeSet;

use itertools::Itertools;

use super::Case;
use super::fields::Part;
use super::replacing::Judge;
use crate::Result;

/// The newest of the claims that were latest in a field before it went.
#[derive(Clone, Copy)]
pub struct Removed {
    pub claim: usize,
    pub was_disputed: bool,
}

/// For each field that is gone with its object, while an edit to another field keeps that object. The `joined`
/// claims are sides of their own, and lend no field.
pub fn beneath_removals(
    case: &Case,
    judge: &Judge,
    cells: &[Vec<usize>],
    joined: &BTreeSet<usize>,
) -> Result<Vec<Option<Removed>>> {
    let part = |claim: &usize, field: usize| case.claims[*claim].parts[field];
    let removals = |field: usize| cells[field].iter().map(move |it| part(it, field) == Part::Outside);
    let is_ruled = |field: usize| cells[field].iter().any(|&it| case.keeps_undisputed_fields(it));
    let (mut beneath, mut disputed) = (vec![None; cells.len()], Vec::new());
    if !(0..cells.len()).any(|field| !removals(field).all_equal() && is_ruled(field)) {
        return Ok(beneath);
    }
    for field in (0..cells.len()).filter(|&field| removals(field).all_equal_value().ok() == Some(true)) {
        let mut latest = judge.latest_but_for_removals(field)?;
        latest.retain(|claim| !joined.contains(claim));
        beneath[field] = latest.last().map(|&claim| Removed { claim, was_disputed: false });
        if !latest.iter().map(|it| part(it, field)).all_equal() {
            // A geometry's members must all come from one write.
            let is_geometry = |&outer: &usize| {
                latest.iter().any(|&it| case.fields.is_geometry(&case.claims[it].parts, outer))
            };
            disputed.push(case.fields.around(field).find(is_geometry).unwrap_or(field));
        }
    }
    for field in disputed {
        beneath[case.fields.within(field)].iter_mut().flatten().for_each(|it| it.was_disputed = true);
    }
    Ok(beneath)
}
