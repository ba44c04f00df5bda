//! Which writes count, and which of them have been replaced, in one field at a time.

use std::cell::RefCell;
use std::collections::HashMap;

use super::fields::Part;
use super::{Case, Kind};
use crate::Result;

/// Whose knowledge a question is answered with: one act's, or with `None` all that the case has.
type Viewer = Option<usize>;

pub struct Judge<'a> {
    case: &'a Case<'a>,
    /// For each act, the acts that withdraw it.
    withdrawers: Vec<Vec<usize>>,
    /// The answers of [`creation_stays`](Judge::creation_stays).
    staying: RefCell<HashMap<(usize, usize, Viewer), bool>>,
}

impl<'a> Judge<'a> {
    pub fn new(case: &'a Case<'a>) -> Judge<'a> {
        let mut withdrawers = vec![Vec::new(); case.acts.len()];
        for (position, act) in case.acts.iter().enumerate() {
            for target in act.targets.iter().filter(|target| target.height < act.id.height) {
                if let Ok(target) = case.acts.binary_search_by_key(target, |act| act.id) {
                    withdrawers[target].push(position);
                }
            }
        }
        Judge { case, withdrawers, staying: RefCell::default() }
    }

    /// The claims that count at `field`, and that nothing which counts has replaced.
    pub fn latest(&self, field: usize) -> Result<Vec<usize>> {
        let is_replaced = self.replaced_by(field, |act| Ok(!self.is_void(act, field, None)?))?;
        let mut latest = Vec::new();
        for (position, claim) in self.case.claims.iter().enumerate() {
            if claim.covers[field]
                && !is_replaced[position]
                && claim.act.map_or(Ok(true), |act| self.counts(act, field))?
            {
                latest.push(position);
            }
        }
        Ok(latest)
    }

    /// A put-back says nothing of its own, unless somebody built on the edit without knowing that it was put back.
    fn counts(&self, act: usize, field: usize) -> Result<bool> {
        if self.is_void(act, field, None)? {
            return Ok(false);
        }
        if self.case.acts[act].kind != Kind::PutBack {
            return Ok(true);
        }
        let is_unaware = |other| Ok(self.stands(other) && !self.case.saw(other, act)?);
        // An earlier put-back among its targets has all the fields of a record, but wrote none to build on.
        let is_target = |claim: usize| {
            self.case.claims[claim].act.is_some_and(|target| {
                self.withdrawers[target].contains(&act) && self.case.acts[target].kind != Kind::PutBack
            })
        };
        // Taking an object away is at odds with an edit to any field inside it.
        let own = &self.case.claims[self.case.claims_of(Some(act))];
        let keeps_object = own.iter().any(|claim| claim.parts[field].is_object());
        for field in if keeps_object { field..field + 1 } else { self.case.fields.within(field) } {
            let is_built_on = self.replaced_by(field, is_unaware)?;
            if (0..is_built_on.len()).any(|claim| is_built_on[claim] && is_target(claim)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For each claim, whether one of the chosen writes replaces it at `field`. A write replaces the claims that
    /// it had seen and that its branch showed, and whatever those had replaced.
    fn replaced_by(&self, field: usize, is_chosen: impl Fn(usize) -> Result<bool>) -> Result<Vec<bool>> {
        let case = self.case;
        let mut is_replaced = vec![false; case.claims.len()];
        // The writes that replace things, by what they were shown, and which of those displays have each part.
        let mut active = vec![Vec::new(); case.displays.len()];
        let mut showing: HashMap<Part, Vec<usize>> = HashMap::new();
        let mut of_format_1 = Vec::new();
        for act in (0..case.acts.len()).rev().filter(|&act| case.covers(act, field)) {
            let mut is_inherited = false;
            for claim in case.claims_of(Some(act)) {
                let displays = showing.get(&case.claims[claim].parts[field]).into_iter().flatten().rev();
                let rivals = displays.map(|&display| &active[display]).chain([&of_format_1]);
                for &later in rivals.flat_map(|all: &Vec<usize>| all.iter().rev()) {
                    if case.saw(later, act)? {
                        let (was_shown, stood) =
                            (self.was_shown(later, claim, field), !self.is_void(act, field, Some(later))?);
                        is_replaced[claim] |= was_shown || stood;
                        // Nothing is replaced by way of a write that was hidden, or known to be withdrawn.
                        if was_shown && stood {
                            is_inherited = true;
                            break;
                        }
                    }
                }
            }
            if case.acts[act].kind == Kind::Put && (is_inherited || is_chosen(act)?) {
                let display = case.display_of[act];
                if active[display].is_empty() {
                    for &part in &case.displays[display][field] {
                        showing.entry(part).or_default().push(display);
                    }
                }
                active[display].push(act);
                of_format_1.extend(case.acts[act].is_format_1.then_some(act));
            }
        }
        for claim in case.claims_of(None) {
            is_replaced[claim] = showing.contains_key(&case.claims[claim].parts[field]);
        }
        Ok(is_replaced)
    }

    /// Values that lack the field all look alike there, so what they have in its object's place must match too.
    fn was_shown(&self, act: usize, claim: usize, field: usize) -> bool {
        let (case, parts) = (self.case, &self.case.claims[claim].parts);
        let shown = &case.displays[case.display_of[act]];
        case.acts[act].is_format_1
            || case
                .fields
                .around(field)
                .all(|outer| parts[field] != Part::Outside || shown[outer].contains(&parts[outer]))
    }

    pub fn stands(&self, act: usize) -> bool {
        self.withdrawers[act].is_empty()
    }

    fn knows(&self, viewer: Viewer, act: usize) -> Result<bool> {
        viewer.map_or(Ok(true), |viewer| self.case.saw(viewer, act))
    }

    fn is_withdrawn(&self, act: usize, viewer: Viewer) -> Result<bool> {
        for &withdrawer in &self.withdrawers[act] {
            if self.knows(viewer, withdrawer)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the act holds nothing and replaces nothing at `field`.
    fn is_void(&self, act: usize, field: usize, viewer: Viewer) -> Result<bool> {
        if !self.is_withdrawn(act, viewer)? {
            return Ok(false);
        }
        match self.case.fields.around(field).find(|&outer| self.case.creates(act, outer)) {
            Some(object) => Ok(!self.creation_stays(act, object, viewer)?),
            None => Ok(true),
        }
    }

    /// An edit to one field needs the rest of its object, so a withdrawn creation stays while such an edit stands.
    /// The edit may rest on it by way of other writes, and not have seen it, if it was written off at the time.
    fn creation_stays(&self, act: usize, object: usize, viewer: Viewer) -> Result<bool> {
        if let Some(&known) = self.staying.borrow().get(&(act, object, viewer)) {
            return Ok(known);
        }
        let is_builder = |other: usize| {
            Ok(self.knows(viewer, other)?
                && !self.is_withdrawn(other, viewer)?
                && !self.is_void(act, object, Some(other))?)
        };
        let mut stays = false;
        for field in self.case.fields.within(object) {
            stays =
                stays || self.replaced_by(field, is_builder)?[self.case.claims_of(Some(act))].contains(&true);
        }
        self.staying.borrow_mut().insert((act, object, viewer), stays);
        Ok(stays)
    }
}
