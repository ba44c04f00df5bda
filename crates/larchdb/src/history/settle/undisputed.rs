//! What lay beneath a deletion, for [rule 11](crate::history::rules::UndisputedFields).

use itertools::Itertools;

use super::Case;
use super::fields::Part;
use super::replacing::Judge;
use crate::Result;

/// For each field that is gone with its object, while an edit to another field keeps that object: the claim that was
/// latest before it went, unless the field was in dispute then.
pub fn beneath_removals(case: &Case, judge: &Judge, cells: &[Vec<usize>]) -> Result<Vec<Option<usize>>> {
    let part = |claim: &usize, field: usize| case.claims[*claim].parts[field];
    let removals = |field: usize| cells[field].iter().map(move |it| part(it, field) == Part::Outside);
    let is_ruled = |field: usize| cells[field].iter().any(|&it| case.keeps_undisputed_fields(it));
    let (mut beneath, mut disputed) = (vec![None; cells.len()], Vec::new());
    if !(0..cells.len()).any(|field| !removals(field).all_equal() && is_ruled(field)) {
        return Ok(beneath);
    }
    for field in (0..cells.len()).filter(|&field| removals(field).all_equal_value().ok() == Some(true)) {
        let latest = judge.latest_but_for_removals(field)?;
        beneath[field] = latest.last().copied();
        if !latest.iter().map(|it| part(it, field)).all_equal() {
            // A geometry's members must all come from one write.
            let is_geometry = |&outer: &usize| {
                latest.iter().any(|&it| case.fields.is_geometry(&case.claims[it].parts, outer))
            };
            disputed.push(case.fields.around(field).find(is_geometry).unwrap_or(field));
        }
    }
    disputed.into_iter().for_each(|field| beneath[case.fields.within(field)].fill(None));
    Ok(beneath)
}
