//! [Rule 16](crate::rules::MovedLand): a write that gives a key other land conflicts with each edit of the
//! land that was there, if neither had seen the other. So does one that hands the land on, with a deletion.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::fit::OUTLINES;

use super::fields::{members, name_of_value};
use super::replacing::Judge;
use super::whole_lots::is_resolved;
use super::{Act, Case, Kind};
use crate::{Result, Side, State};

/// What a write does with its key's land.
#[derive(Clone, Debug, PartialEq)]
pub enum LandMove {
    /// It gives the key other land.
    Replaces,
    /// It deletes the key, and records under `lineage` where the land has gone. Under rule 18, `record` is the lot as an
    /// earlier save of the same commit had left it.
    HandsOn { lineage: Bytes, record: Option<Bytes> },
}

fn outline(value: &Option<Bytes>) -> Vec<Bytes> {
    let all = value.as_ref().and_then(members).into_iter().flatten();
    let found = all.filter(|(name, text)| {
        OUTLINES.iter().any(|it| it.eq_ignore_ascii_case(name)) && text.as_ref() != b"null"
    });
    found.sorted().map(|(_, text)| text).collect()
}

/// `None` if neither value has an outline. It uses no arithmetic, so that all depots agree.
fn have_one_outline(first: &Option<Bytes>, second: &Option<Bytes>) -> Option<bool> {
    let (first, second) = (outline(first), outline(second));
    (!first.is_empty() || !second.is_empty()).then(|| {
        first == second || first.into_iter().map(name_of_value).eq(second.into_iter().map(name_of_value))
    })
}

impl Act {
    pub(super) fn replaces_land(&self) -> bool {
        self.land_move == Some(LandMove::Replaces)
    }

    /// Whether it deletes a record that was not in conflict.
    pub fn is_a_deletion(&self) -> bool {
        self.is_plain() && !self.old.is_conflict() && self.new.value().is_none()
    }

    /// Whether it sets a deletion against the key's records, as a late file's does, and is part of no change.
    pub fn joins_a_deletion(&self) -> bool {
        self.adds_sides() && self.new.holds(&None) && !self.old.holds(&None) && !self.lot.has_lineage
    }

    /// Whether an unseen edit could merge with it. A write of a whole value conflicts without this rule.
    pub fn may_hide_a_move(&self) -> bool {
        !self.new.is_conflict() && (self.is_by_field || !self.targets.is_empty()) && self.old != self.new
    }

    pub fn changes_an_outline(&self) -> bool {
        let new = self.new.value().cloned();
        self.old.values().any(|old| have_one_outline(old, &new) == Some(false))
    }

    /// Whether it leaves an outline that no side had. Taking one side out of a conflict does not.
    pub fn brings_an_outline(&self) -> bool {
        let new = self.new.value().cloned();
        self.old.values().all(|old| have_one_outline(old, &new) == Some(false))
    }

    fn found_or_left(&self, land: &Option<Bytes>) -> bool {
        let mut values = self.old.values().chain(self.new.values());
        values.any(|value| value == land || have_one_outline(value, land) == Some(true))
    }
}

/// Has each move of land dispute the fields of the edits that it displaces, and returns those edits' claims.
///
/// A move does not write those fields, so reverting an earlier edit of one still takes that back.
pub fn dispute_displaced_edits(
    case: &Case,
    judge: &Judge,
    cells: &mut [Vec<usize>],
) -> Result<BTreeSet<usize>> {
    let mut displaced = BTreeSet::new();
    let moves = case.acts.iter().positions(Act::replaces_land).filter(|&act| judge.stands(act)).collect_vec();
    if moves.is_empty() {
        return Ok(displaced);
    }
    let edits = BTreeSet::from_iter(cells.iter().flatten().copied());
    let mut parties = edits.clone();
    for mover in moves.into_iter().rev() {
        let Some(own) = case.claims_of(Some(mover)).next() else { continue };
        let (mut aware, mut unaware) = (BTreeSet::from([own]), BTreeSet::new());
        for &claim in &parties {
            match case.claims[claim].act {
                Some(act) if act > mover && case.saw(act, mover)? => _ = aware.insert(claim),
                Some(act) if edits.contains(&claim) && displaces(case, judge, mover, act)? => {
                    unaware.insert(claim);
                }
                _ => {}
            }
        }
        for cell in cells.iter_mut().take_while(|_| !unaware.is_empty()) {
            if cell.iter().any(|it| unaware.contains(it)) && !cell.iter().any(|it| aware.contains(it)) {
                cell.insert(cell.partition_point(|&it| it < own), own);
                parties.insert(own);
            }
        }
        displaced.append(&mut unaware);
    }
    Ok(displaced)
}

/// `editor` had not seen `mover`.
fn displaces(case: &Case, judge: &Judge, mover: usize, editor: usize) -> Result<bool> {
    let (moved, edit) = (&case.acts[mover], &case.acts[editor]);
    let would_merge = edit.is_by_field || moved.kind == Kind::Withdraw && edit.is_plain();
    // Under rule 18, a withdrawal takes no land from an edit that had never seen that land.
    let mut was_made_on_it = !moved.lot.keeps_lots_whole || moved.targets.is_empty();
    for &target in &moved.targets {
        was_made_on_it = was_made_on_it || edit.id == Act::DRAFT || case.sight.saw(edit.id, target)?;
    }
    Ok(would_merge
        && was_made_on_it
        && mover != editor
        && judge.stands(editor)
        && !case.saw(mover, editor)?
        && !edit.found_or_left(&moved.new.value().cloned())
        && !is_resolved(case, judge, [mover, editor])?)
}

/// The `latest` claims have all deleted the key. If one handed the land on and another meant it to go, they only seem to
/// agree. The first then has the record as its side, and its commit is listed on both.
pub fn dispute_deletion(case: &Case, latest: &BTreeSet<usize>) -> Result<Option<Vec<Side>>> {
    let claims = latest.iter().map(|&claim| &case.claims[claim]);
    let deletions =
        claims.filter_map(|it| Some((&case.acts[it.act?], &it.side))).filter(|it| it.0.is_a_deletion());
    let Some(lineage) = deletions.clone().find_map(|(act, _)| match &act.land_move {
        Some(LandMove::HandsOn { lineage, .. }) => Some(std::slice::from_ref(lineage)),
        _ => None,
    }) else {
        return Ok(None);
    };
    let (mut sides, mut is_meant_to_go) = (Vec::new(), false);
    for (act, side) in deletions {
        // A commit that is older than this rule may have handed the land on too.
        let hands_on = case.sight.commit(act.id)?.change.touches(case.sight.session, lineage)? == [true];
        is_meant_to_go |= !hands_on;
        if hands_on {
            let edited = match &act.land_move {
                Some(LandMove::HandsOn { record, .. }) => record.as_ref(),
                _ => None,
            };
            sides.push(Side { value: edited.or(act.old.value()).cloned(), ..side.clone() });
        }
        sides
            .push(Side { authors: if hands_on { Vec::new() } else { side.authors.clone() }, ..side.clone() });
    }
    Ok(is_meant_to_go.then_some(sides))
}

/// Whether [`dispute_deletion`] made this conflict.
pub fn is_a_disputed_deletion(state: &State) -> bool {
    let State::Conflict(sides) = state else { return false };
    let [Side { value: None, commits: deleters, .. }, records @ ..] = &sides[..] else { return false };
    records.iter().all(|side| {
        (1..deleters.len()).contains(&side.commits.len())
            && side.commits.iter().all(|id| deleters.contains(id))
    })
}
