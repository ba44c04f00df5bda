//! What lay beneath a deletion, for [rule 11](crate::rules::UndisputedFields).

use std::collections::BTreeSet;

use itertools::Itertools;

use super::Case;
use super::fields::Part;
use super::replacing::Judge;
use crate::Result;

/// The claims that were latest in a field before it went.
#[derive(Clone)]
pub struct Removed {
    /// The newest of them.
    pub claim: usize,
    parts: Vec<Part>,
    is_in_a_disputed_geometry: bool,
}

impl Removed {
    /// Whether a side goes on having its `own` part there, and not the newest.
    pub fn spares(&self, own: Part) -> bool {
        own != Part::Outside && (self.is_in_a_disputed_geometry || self.parts.contains(&own))
    }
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
        let parts = latest.iter().map(|it| part(it, field)).collect();
        beneath[field] =
            latest.last().map(|&claim| Removed { claim, parts, is_in_a_disputed_geometry: false });
        if !latest.iter().map(|it| part(it, field)).all_equal() {
            // A geometry's members must all come from one write.
            let is_geometry = |&outer: &usize| latest.iter().any(|&it| case.has_geometry(it, outer));
            disputed.extend(case.fields.around(field).find(is_geometry));
        }
    }
    for field in disputed {
        beneath[case.fields.within(field)]
            .iter_mut()
            .flatten()
            .for_each(|it| it.is_in_a_disputed_geometry = true);
    }
    Ok(beneath)
}
