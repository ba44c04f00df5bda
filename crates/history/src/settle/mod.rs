//! The rules that give a key its state, from the writes to it. Depots and branches both come here, and differ
//! only in which writes they bring and what they start from.

mod act;
mod fields;
mod guessing;
mod hidden;
mod moved_land;
mod replacing;
mod sides;
mod undisputed;
mod whole_lots;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

pub use act::{Act, Kind};
use bytes::Bytes;
use fields::{Fields, Part, Parts};
pub use fields::{Sameness, guessed_fields, is_too_wide, may_be_object, members, returns_a_field, with_edit};
pub use guessing::restate_wrong_guesses;
pub use hidden::join_hidden_withdrawals;
use itertools::Itertools;
pub use moved_land::{LandMove, is_a_disputed_deletion};
use replacing::Judge;
pub use whole_lots::LotRole;

use super::{CommitId, Side, Sight, State};
use crate::Result;

/// One value that a write, or the starting state, gives the key.
struct Claim {
    /// The position of its act. `None` is the starting state, which every act has seen.
    act: Option<usize>,
    side: Side,
    parts: Parts,
    /// The fields that it speaks for.
    covers: Vec<bool>,
}

/// Some writes to one key, over a state that came before them all.
pub struct Case<'a> {
    sight: &'a Sight<'a>,
    acts: &'a [Act],
    fields: Fields,
    /// Those of the starting state come first.
    claims: Vec<Claim>,
    /// What acts say that they replace: the distinct parts at each field. Acts that were shown the same conflict
    /// share an item, so that a key which many crews resolve does not cost the square of their number.
    displays: Vec<Vec<Vec<Part>>>,
    /// For each act, its item in `displays`.
    display_of: Vec<usize>,
    /// If the starting state is a conflict, the value from which its sides parted.
    base: Option<Option<Bytes>>,
    /// So many of the first acts replace a side of the starting state only if they were shown all of it.
    matched_whole: usize,
}

/// What the rules make of a [`Case`].
pub struct Verdict {
    pub state: State,
    /// The commits behind the sides, if it is a conflict.
    pub writers: BTreeSet<CommitId>,
    /// Whether it is a conflict with a side from the starting state, whose writer is not known.
    pub has_nameless_side: bool,
}

impl<'a> Case<'a> {
    /// `acts` ascend. With no `start`, something among them has replaced all that came before.
    pub fn new(sight: &'a Sight<'a>, start: Option<&State>, acts: &'a [Act]) -> Case<'a> {
        let base = start.filter(|state| state.is_conflict()).and_then(State::base);
        let start = start.map(|state| state.sides(None)).unwrap_or_default();
        let written = acts.iter().map(Act::written).collect_vec();
        let (mut shown, mut display_of) = (Vec::new(), Vec::new());
        for alike in acts.chunk_by(Act::was_shown_the_same) {
            display_of.extend(alike.iter().map(|_| shown.len()));
            shown.push(whole_lots::unscreened(&alike[0], written.iter().flatten().chain(&start)));
        }
        let mut fields = if acts.iter().any(|act| act.is_by_field || act.cuts_fields) {
            let sides = written.iter().flatten().chain(&start).map(|side| &side.value);
            let sameness = acts.iter().map(|act| act.sameness).fold(Sameness::ByText, Sameness::max);
            Fields::of(sides.chain(shown.iter().flatten()), sameness)
        } else {
            Fields::whole()
        };
        let count = fields.len();
        let shown = shown.iter().map(|values| fields.shown(values)).collect_vec();
        let mut claim = |act: Option<usize>, side: Side| {
            let parts = fields.split(&side.value);
            let covers = match act.filter(|&act| acts[act].is_by_field) {
                Some(act) => {
                    let mut covers = fields.changed(&shown[display_of[act]], &side.value, acts[act].sameness);
                    // A new text speaks for the fields that it lacks, as the text before it did.
                    for field in (0..count).filter(|&field| !parts[field].is_object()) {
                        let is_changed = covers[field];
                        covers[fields.within(field)].iter_mut().for_each(|inner| *inner |= is_changed);
                    }
                    fields.at_paths(&acts[act].restated).for_each(|it| covers[fields.within(it)].fill(true));
                    covers
                }
                None => vec![act.is_none_or(|act| acts[act].kind != Kind::Withdraw); count],
            };
            Claim { act, side, parts, covers }
        };
        let mut claims = start.into_iter().map(|side| claim(None, side)).collect_vec();
        for (act, sides) in written.into_iter().enumerate() {
            claims.extend(sides.into_iter().map(|side| claim(Some(act), side)));
        }
        let displays = shown.into_iter().map(|it| it.parts).collect();
        let mut case = Case { sight, acts, fields, claims, displays, display_of, base, matched_whole: 0 };
        if acts.iter().any(|act| act.may_carry_lost_work) {
            case.claim_lost_work();
            case.claim_lost_returns();
        }
        case.claim_whole_geometries();
        case
    }

    /// For a branch, whose `start` may have sides that its acts had not seen. One that was made before any of them merged by
    /// field does not replace such a side's field merely because it was shown the same value there.
    pub fn on_a_branch(sight: &'a Sight<'a>, start: &State, acts: &'a [Act]) -> Case<'a> {
        let matched_whole = acts.iter().take_while(|act| !act.is_by_field && !act.cuts_fields).count();
        Case { matched_whole, ..Case::new(sight, Some(start), acts) }
    }

    /// Under rule 1, a write to any member of a geometry speaks for them all. Older writes to the key keep their meaning.
    fn claim_whole_geometries(&mut self) {
        for Claim { act, parts, covers, .. } in &mut self.claims {
            if let Some(act) = act.map(|act| &self.acts[act]).filter(|act| act.keeps_records_sound) {
                let is_geometry =
                    |&field: &usize| self.fields.is_geometry(parts, field, act.checks_geometry_types);
                for field in (0..parts.len()).filter(is_geometry) {
                    let members = &mut covers[self.fields.within(field)][1..];
                    let is_written = members.contains(&true);
                    members.fill(is_written);
                }
            }
        }
    }

    /// Whether the claim has a geometry at `field`, by the rules of its commit.
    fn has_geometry(&self, claim: usize, field: usize) -> bool {
        let Claim { act, parts, .. } = &self.claims[claim];
        let acts = act.map_or(self.acts, |act| &self.acts[act..=act]);
        self.fields.is_geometry(parts, field, acts.iter().all(|it| it.checks_geometry_types))
    }

    fn keeps_records_sound(&self, claim: usize) -> bool {
        self.claims[claim].act.is_some_and(|act| self.acts[act].keeps_records_sound)
    }

    fn keeps_undisputed_fields(&self, claim: usize) -> bool {
        self.claims[claim].act.is_some_and(|act| self.acts[act].keeps_undisputed_fields)
    }

    /// A field that a write left alone, with a value that no write before it gave, came from a commit that is written
    /// off. It can be neither trusted nor dropped, so the write that carried it speaks for it.
    fn claim_lost_work(&mut self) {
        let mut written = HashSet::new();
        for Claim { act, parts, covers, .. } in &mut self.claims {
            let may_carry = act.is_some_and(|act| self.acts[act].may_carry_lost_work);
            for (at, covers) in parts.iter().copied().enumerate().zip(covers) {
                if *covers {
                    written.insert(at);
                } else {
                    *covers = may_carry && !written.contains(&at);
                }
            }
        }
    }

    /// Under rule 8, the same goes for a field that a footed write left at an earlier value, though it had surely seen
    /// that replaced. Only lost work, such as a revert, can have brought the value back.
    fn claim_lost_returns(&mut self) {
        let acts = self.acts;
        let withdrawn = BTreeSet::from_iter(acts.iter().flat_map(|act| &act.targets));
        for at in 0..self.claims.len() {
            let (earlier, Claim { act, parts, covers, .. }) = {
                let (earlier, rest) = self.claims.split_at_mut(at);
                (earlier, &mut rest[0])
            };
            let Some(seen) = act.map(|act| &acts[act].seen_by_footing).filter(|it| !it.is_empty()) else {
                continue;
            };
            let stood_in_sight = |other: &Claim| {
                other
                    .act
                    .map(|it| acts[it].id)
                    .is_some_and(|id| seen.contains(&id) && !withdrawn.contains(&id))
            };
            for (field, covers) in covers.iter_mut().enumerate() {
                let writers = earlier.iter().rev().filter(|it| it.covers[field]);
                *covers |= writers.take_while(|it| it.parts[field] != parts[field]).any(stood_in_sight);
            }
        }
    }

    /// Gives `acts`, which the starting state already includes, the parts of it that are still theirs.
    /// Only a write that had seen the act then replaces those. They speak for nothing else.
    pub fn credit(&mut self, acts: &[usize]) {
        for &act in acts {
            let (start, own) = (&self.claims[self.claims_of(None)], self.claims_of(Some(act)).start);
            let (Claim { parts, covers, .. }, name) = (&self.claims[own], self.acts[act].id.short());
            let is_its = |field: usize| {
                let mut alike =
                    start.iter().filter(|it| self.fields.around(field).all(|at| it.parts[at] == parts[at]));
                // A side names only the commits that are in dispute, and also has its author's other fields.
                let is_own = |side: &Side| {
                    side.commits.contains(&name)
                        || parts.len() > 1 && side.authors.contains(&self.acts[act].author)
                };
                alike.clone().count() == start.len() || alike.any(|it| is_own(&it.side))
            };
            let kept = (0..parts.len()).map(|at| covers[at] && is_its(at)).collect_vec();
            if kept.contains(&true) {
                self.display_of[act] = self.displays.len();
                self.displays.push(parts.iter().map(|&part| vec![part]).collect());
                self.claims[own].covers = kept;
            } else {
                self.claims.remove(own);
            }
        }
    }

    /// Takes a withdrawn act out of the starting state, which already includes it. A branch must do this by
    /// values, since it does not know who else has written the key.
    pub fn rewind(&mut self, act: usize) {
        let own =
            self.claims[self.claims_of(Some(act))].iter().filter(|_| self.acts[act].kind != Kind::Withdraw);
        let own = own.map(|it| it.parts.clone()).collect_vec();
        let start = self.claims_of(None);
        let side = start.clone().find(|&claim| own.contains(&self.claims[claim].parts));
        // Rival creations share no fields.
        let is_whole = !self.acts[act].is_by_field || self.base == Some(None);
        if let Some(side) = side.filter(|_| start.len() > 1 && is_whole) {
            if let Some(gone) = whole_lots::sides_that_go_with_a_deletion(self, act) {
                self.claims.retain(|claim| claim.act.is_some() || !gone.contains(&claim.side.value));
                return;
            }
            let is_over_a_withdrawal = whole_lots::is_over_a_withdrawal(self, act);
            self.claims.remove(side);
            // The other sides have replaced the base, and nothing that this one wrote since.
            let Act { old, .. } = &self.acts[act];
            let is_restored = |side: &Side| {
                is_over_a_withdrawal || self.base.as_ref().is_some_and(|base| *base != side.value)
            };
            for side in old
                .sides(None)
                .into_iter()
                .filter(|it| self.acts[act].is_plain() && is_restored(it))
                .collect_vec()
            {
                let (parts, covers) = (self.fields.split(&side.value), vec![true; self.fields.len()]);
                self.claims.insert(0, Claim { act: None, side, parts, covers });
            }
            return;
        }
        if side.is_none() && whole_lots::is_a_use_taken_back(self, act) {
            // Later work has replaced it, and is a side against what the key gets back.
            self.claims.retain(|claim| claim.act != Some(act));
            for side in self.acts[act].old.sides(None) {
                let (parts, covers) = (self.fields.split(&side.value), vec![true; self.fields.len()]);
                self.claims.insert(0, Claim { act: None, side, parts, covers });
            }
            return;
        }
        // A joined record is whole, so if it is not a side it has gone.
        let is_past = side.is_none() && self.acts[act].adds_sides();
        let (mut restored, mut rewound) = (vec![false; self.fields.len()], vec![false; self.fields.len()]);
        for field in (0..restored.len()).filter(|&it| !is_past && self.covers(act, it)).collect_vec() {
            let own = own.iter().map(|parts| (parts, self.written_with(act, parts, field))).collect_vec();
            let is_own = |claim: &&mut Claim| {
                own.iter().any(|(parts, span)| parts[span.clone()] == claim.parts[span.clone()])
            };
            let start = self.claims[start.clone()].iter_mut().filter(|claim| claim.covers[field]);
            let (gone, rest): (Vec<_>, Vec<_>) = start.partition(is_own);
            (rewound[field], restored[field]) = (!gone.is_empty(), rest.is_empty());
            gone.into_iter().for_each(|claim| claim.covers[field] = false);
        }
        // Where somebody has replaced it, it has nothing more to say.
        let own = self.claims_of(Some(act));
        for claim in &mut self.claims[own] {
            claim.covers.iter_mut().zip(&rewound).for_each(|(covers, is_rewound)| *covers &= is_rewound);
        }
        self.claims.retain(|claim| claim.act != Some(act) || rewound.contains(&true));
        for side in self.acts[act].old.sides(None) {
            let parts = self.fields.split(&side.value);
            self.claims.insert(0, Claim { act: None, side, parts, covers: restored.clone() });
        }
        self.claims.retain(|claim| claim.act.is_some() || claim.covers.contains(&true));
        self.join_start();
    }

    /// Makes one value of the starting state's claims if no field is in dispute, so that the next write to be
    /// rewound can be recognised whole.
    fn join_start(&mut self) {
        let start = &self.claims[self.claims_of(None)];
        let agreed = |field: usize| {
            start.iter().filter(|it| it.covers[field]).map(|it| it.parts[field]).all_equal_value().ok()
        };
        let Some(parts) =
            (0..self.fields.len()).map(agreed).collect::<Option<Parts>>().filter(|_| start.len() > 1)
        else {
            return;
        };
        let value =
            self.fields.join(&parts, &start.iter().map(|it| (&it.side.value, &it.parts)).collect_vec());
        let (parts, covers) = (self.fields.split(&value), vec![true; parts.len()]);
        let whole = Claim { act: None, side: Side { value, ..Side::default() }, parts, covers };
        self.claims.splice(self.claims_of(None), [whole]);
    }

    /// The fields that must all be as `act` left them, in `parts`, before `field` can be taken for its work. An
    /// object that it created stays once it has been edited, and any two values that are no objects lack the same fields.
    fn written_with(&self, act: usize, parts: &Parts, field: usize) -> Range<usize> {
        let is_whole = |&outer: &usize| {
            !parts[outer].is_object()
                || self.creates(act, outer)
                || self.acts[act].keeps_records_sound
                    && self.fields.is_geometry(parts, outer, self.acts[act].checks_geometry_types)
        };
        self.fields.around(field).find(is_whole).map_or(field..field + 1, |outer| self.fields.within(outer))
    }

    /// The key's state. `is_buried` tells the acts that are known to be replaced, whatever their values.
    pub fn settle(&self, is_buried: impl Fn(CommitId) -> bool) -> Result<Verdict> {
        Ok(whole_lots::with_half_resolutions(self, self.settle_without(&BTreeMap::new(), &is_buried)?))
    }

    /// The same, if those [strays](whole_lots::strays) were withdrawn too.
    fn settle_without(
        &self,
        strays: &BTreeMap<usize, usize>,
        is_buried: &dyn Fn(CommitId) -> bool,
    ) -> Result<Verdict> {
        let judge = Judge::new(self, strays);
        let is_left = |claim: &usize| self.claims[*claim].act.is_none_or(|act| !is_buried(self.acts[act].id));
        let cells = (0..self.fields.len())
            .map(|field| Ok(judge.latest(field)?.into_iter().filter(is_left).collect_vec()));
        // A write that changes only spelling or order has no field to its name, and yet its text should be kept.
        let respellings = (0..self.claims.len()).filter(|claim| {
            let Claim { act, covers, .. } = &self.claims[*claim];
            let is_a_write = |act: usize| judge.stands(act) && self.acts[act].kind != Kind::Withdraw;
            !covers.contains(&true) && is_left(claim) && act.is_some_and(is_a_write)
        });
        let cells = cells.collect::<Result<Vec<_>>>()?;
        let has_to_do_with_lots =
            |lot: LotRole| lot.starts_a_use || lot.takes_a_use_back || lot.adds_an_absence;
        if !self.acts.iter().any(|act| has_to_do_with_lots(act.lot)) {
            return sides::verdict(self, &judge, cells, respellings.collect());
        }
        let latest = cells.iter().flatten().copied().collect();
        if strays.is_empty()
            && let strays = whole_lots::strays(self, &judge, &latest)?
            && !strays.is_empty()
        {
            // What a stray has buried counts again.
            let without = self.settle_without(&strays, &|_| false)?;
            return whole_lots::with_strays(self, &cells, &strays, without);
        }
        let verdict = match whole_lots::unmixed(self, &judge, &cells, &latest)? {
            Some(verdict) => verdict,
            None => sides::verdict(self, &judge, cells, respellings.collect())?,
        };
        let verdict = match verdict.state {
            State::Settled(None) => whole_lots::disputed_deletion(self, &judge, &latest)?.unwrap_or(verdict),
            _ => verdict,
        };
        whole_lots::with_changes_made_twice(self, verdict)
    }

    /// The positions of an act's claims.
    fn claims_of(&self, act: Option<usize>) -> Range<usize> {
        self.claims.partition_point(|it| it.act < act)..self.claims.partition_point(|it| it.act <= act)
    }

    fn covers(&self, act: usize, field: usize) -> bool {
        self.claims[self.claims_of(Some(act))].iter().any(|claim| claim.covers[field])
    }

    /// Whether the act put an object at `field` where there was none.
    fn creates(&self, act: usize, field: usize) -> bool {
        self.acts[act].kind == Kind::Put
            && self.displays[self.display_of[act]][field].iter().any(|old| !old.is_object())
            && self.claims[self.claims_of(Some(act))].iter().all(|new| new.parts[field].is_object())
    }

    /// Whether `act` is under rule 10, and had seen a write on top of `lost`. Only a write-off can then have hidden that.
    fn settles_lost(&self, act: usize, lost: usize) -> Result<bool> {
        if !self.acts[act].settles_lost_work {
            return Ok(false);
        }
        let carriers = (lost + 1..act).map(|other| Ok(self.saw(act, other)? && self.saw(other, lost)?));
        carriers.process_results(|mut all| all.contains(&true))
    }

    fn saw(&self, act: usize, other: usize) -> Result<bool> {
        if act != other && self.acts[act].id == self.acts[other].id && self.acts[act].is_part {
            return Ok(act > other);
        }
        let (act, other) = (self.acts[act].id, self.acts[other].id);
        if act == Act::DRAFT { Ok(other != act) } else { self.sight.saw(act, other) }
    }
}
