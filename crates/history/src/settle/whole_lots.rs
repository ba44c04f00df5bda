//! [Rule 18](crate::rules::WholeLots): writes to different lots never combine, though the lots have had one key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::replacing::{Judge, targets_of};
use super::{Act, Case, Claim, Kind, Verdict};
use crate::superseded::Lineage;
use crate::{Result, Side, State};

/// What a write has to do with the lot under its key.
#[derive(Clone, Copy, Debug, Default)]
pub struct LotRole {
    /// Its commit names rule 18.
    pub keeps_lots_whole: bool,
    /// Its commit also writes the key's lineage, or the key is one of lineage.
    pub has_lineage: bool,
    /// Under rule 18, it gives the key another lot, or none.
    pub starts_a_use: bool,
    /// Under rule 18, its change frees the key but had met other work, as when it was picked or checked in late.
    pub adds_an_absence: bool,
    /// Under rule 18, a van meant it to settle a conflict that only a depot can.
    pub is_half_a_resolution: bool,
    /// Under rule 18, it withdraws a write that has lineage.
    pub takes_a_use_back: bool,
    /// It does so for a reviewer, so the lot was never in mainline.
    pub rejects: bool,
    /// What it withdraws is a lineage.
    pub is_of_lineage: bool,
    /// Under rule 18, a limited member writes a lineage, which it may have been shown without some names.
    pub is_screened: bool,
}

impl Act {
    /// Whether it frees or fills the key by a split, join or renumbering.
    pub fn is_a_change(&self) -> bool {
        self.lot.starts_a_use && self.lot.has_lineage
    }

    /// Whether its own commit shows that it found `record`. Any other commit can claim what it likes, so only then may this
    /// act's author be named on that record.
    fn had(&self, record: &Option<Bytes>) -> bool {
        self.old.holds(record)
    }

    /// Whether it is a ruling that leaves `side` in the conflict. A side that it takes out may have some of the same fields.
    pub(super) fn keeps_whole(&self, side: &Option<Bytes>) -> bool {
        self.lot.keeps_lots_whole && self.lot.has_lineage && self.adds_sides() && self.new.holds(side)
    }
}

/// What `act` was [shown](Act::shown), and those of the key's other `values` that this stood for.
pub fn unscreened<'a>(act: &Act, values: impl Iterator<Item = &'a Side>) -> Vec<Option<Bytes>> {
    let mut shown = act.shown();
    for Side { value, .. } in values.take_while(|_| act.lot.is_screened) {
        if !shown.contains(value) && shown.iter().any(|it| Lineage::may_be_shown_as(value, it)) {
            shown.push(value.clone());
        }
    }
    shown
}

/// The *strays*: standing writes that were made on a lot which has since been taken back. Each comes with the act that
/// took it back. It is empty unless one of them is among the `latest` claims.
pub fn strays(case: &Case, judge: &Judge, latest: &BTreeSet<usize>) -> Result<BTreeMap<usize, usize>> {
    let mut strays = BTreeMap::new();
    for taker in case.acts.iter().positions(|act| act.lot.takes_a_use_back) {
        for maker in targets_of(case, taker).filter(|&it| case.acts[it].lot.has_lineage) {
            for builder in (maker + 1..case.acts.len()).filter(|&it| judge.stands(it)) {
                // A revert is refused if it has heard of a later change, so what it has heard of is only a note.
                if matches!(case.acts[builder].kind, Kind::Put | Kind::Join)
                    && case.saw(builder, maker)?
                    && !judge.is_withdrawn(maker, Some(builder))?
                    && !(case.acts[taker].lot.is_of_lineage && case.saw(taker, builder)?)
                    && !is_resolved(case, judge, [taker, builder])?
                {
                    strays.insert(builder, taker);
                }
            }
        }
    }
    let shows = latest.iter().filter_map(|&it| case.claims[it].act).any(|act| strays.contains_key(&act));
    Ok(if shows { strays } else { BTreeMap::new() })
}

/// Whether `maker` gave the key another lot, and a revert has withdrawn that.
pub fn is_a_use_taken_back(case: &Case, maker: usize) -> bool {
    let Act { id, lot, .. } = &case.acts[maker];
    let takes_it = |it: &Act| it.kind == Kind::Withdraw && it.lot.takes_a_use_back && it.targets.contains(id);
    lot.has_lineage && !lot.is_of_lineage && case.acts[maker].is_plain() && case.acts.iter().any(takes_it)
}

fn starting_sides<'a>(case: &'a Case) -> impl Iterator<Item = &'a Side> + Clone {
    case.claims[case.claims_of(None)].iter().map(|claim| &claim.side)
}

/// A conflict over a deletion can have the deleted lot as a side, which nobody saved. If the starting state is such a
/// conflict, these values leave it when `act`, one of those deletions, is withdrawn. The absence is another's too.
pub fn sides_that_go_with_a_deletion(case: &Case, act: usize) -> Option<Vec<Option<Bytes>>> {
    let (act, records) = (&case.acts[act], starting_sides(case).filter(|side| side.value.is_some()));
    let absence = starting_sides(case).find(|side| side.value.is_none())?;
    if !act.is_a_deletion() {
        return None;
    }
    let is_the_deleted_lot = |Side { value, commits, .. }: &Side| {
        commits.contains(&act.id.short())
            || act.old.holds(value) && commits.first().is_some_and(|id| absence.commits.contains(id))
    };
    if records.clone().all(is_the_deleted_lot) {
        return Some(records.map(|side| side.value.clone()).collect());
    }
    // A late file's deletion could only add its lot as a side, and is still at odds with what comes back.
    let is_of_a_file = |side: &Side| case.base.as_ref() == Some(&side.value) && act.old.holds(&side.value);
    (act.lot.has_lineage && records.clone().any(is_of_a_file)).then(Vec::new)
}

/// Whether the starting state sets work on a lot against its taking back, so that no other side has replaced what `act` did.
pub fn is_over_a_withdrawal(case: &Case, act: usize) -> bool {
    let (act, mut sides) = (&case.acts[act], starting_sides(case));
    let Some(first) = sides.next() else { return false };
    act.lot.starts_a_use && first.commits.iter().any(|id| sides.clone().all(|side| side.commits.contains(id)))
}

/// Sets the latest of the `strays`, each as its author wrote it, against what the key has `without` them.
pub fn with_strays(
    case: &Case,
    cells: &[Vec<usize>],
    strays: &BTreeMap<usize, usize>,
    without: Verdict,
) -> Result<Verdict> {
    let is_a_stray = |claim: &usize| case.claims[*claim].act.is_some_and(|act| strays.contains_key(&act));
    let claims = outermost(case, cells, &cells.iter().flatten().copied().filter(is_a_stray).collect(), &[])?;
    let Verdict { state, mut writers, has_nameless_side } = without;
    let takers = strays.values().unique().map(|&taker| &case.acts[taker]);
    let is_rejected = takers.clone().any(|it| it.lot.rejects);
    let mut sides = match &state {
        State::Conflict(sides) => sides.to_vec(),
        State::Settled(value) => takers.map(|it| Side::by(value.clone(), &it.author, it.id)).collect(),
    };
    for Claim { act, side, .. } in claims.iter().map(|&claim| &case.claims[claim]) {
        let Some((at, act)) = act.map(|at| (at, &case.acts[at])) else { continue };
        // Both remove the key, but only one means its land to go. A rejected record must not show even as a side.
        if state == State::Settled(None) && act.is_a_deletion() && !act.lot.has_lineage && !is_rejected {
            let value = record_beneath(case, at, strays[&at])?;
            sides.push(Side { value, authors: Vec::new(), ..side.clone() });
        }
        // A file's deletion could only add its lot as a side.
        sides.push(Side { value: side.value.clone().filter(|_| !act.disputes_a_move()), ..side.clone() });
        writers.insert(act.id);
    }
    for side in &mut sides {
        side.commits.extend(strays.values().unique().map(|&taker| case.acts[taker].id.short()));
    }
    writers.extend(strays.values().map(|&taker| case.acts[taker].id));
    let state = State::from_sides(sides);
    writers.retain(|_| state.is_conflict());
    Ok(Verdict { state, writers, has_nameless_side })
}

/// If a deleted piece is still a side, since another crew has made the same change, names the deleter's change on the
/// absent side. A van could not otherwise tell that from a deletion of the parent.
pub fn with_changes_made_twice(case: &Case, verdict: Verdict) -> Result<Verdict> {
    let State::Conflict(sides) = &verdict.state else { return Ok(verdict) };
    let mut sides = sides.to_vec();
    let deleters = case.acts.iter().positions(|it| it.is_a_deletion() && verdict.writers.contains(&it.id));
    for (deleter, maker) in deleters.cartesian_product(case.acts.iter().positions(Act::is_a_change)) {
        let Act { id, new, .. } = &case.acts[maker];
        if sides[0].value.is_none()
            && new.value().is_some_and(|piece| verdict.state.holds(&Some(piece.clone())))
            && !case.acts[deleter].lot.has_lineage
            && case.saw(deleter, maker)?
        {
            sides[0].commits.push(id.short());
        }
    }
    Ok(Verdict { state: State::from_sides(sides), ..verdict })
}

/// The record that `deleter` found, less the last edits if a decision other than `taker` has withdrawn those.
fn record_beneath(case: &Case, deleter: usize, taker: usize) -> Result<Option<Bytes>> {
    let others = (0..case.acts.len()).filter(|&it| it != taker);
    let withdrawn = BTreeSet::from_iter(others.flat_map(|it| targets_of(case, it)));
    let mut record = &case.acts[deleter].old;
    for (at, edit) in case.acts[..deleter].iter().enumerate().rev() {
        if edit.is_plain() && edit.new == *record && case.saw(deleter, at)? {
            if !withdrawn.contains(&at) || edit.lot.has_lineage || edit.old.value().is_none() {
                break;
            }
            record = &edit.old;
        }
    }
    Ok(record.value().cloned())
}

/// Names on every side the resolutions that have left the conflict open. That tells vans to leave it to a depot.
pub fn with_half_resolutions(case: &Case, verdict: Verdict) -> Verdict {
    let ids =
        case.acts.iter().filter(|act| act.lot.is_half_a_resolution).map(|act| act.id.short()).collect_vec();
    if ids.is_empty() {
        return verdict;
    }
    let named = |side: Side| Side { commits: [side.commits, ids.clone()].concat(), ..side };
    Verdict { state: State::from_sides(verdict.state.sides(None).into_iter().map(named)), ..verdict }
}

/// If some of the `latest` claims edit a lot that has lost its key, every side is a record as its author wrote it.
pub fn unmixed(
    case: &Case,
    judge: &Judge,
    cells: &[Vec<usize>],
    latest: &BTreeSet<usize>,
) -> Result<Option<Verdict>> {
    let mut movers = Vec::new();
    for mover in case.acts.iter().positions(|act| act.lot.starts_a_use).filter(|&it| judge.stands(it)) {
        for &claim in latest {
            if is_displaced(case, judge, claim, mover)? {
                movers.push(mover);
                break;
            }
        }
    }
    if movers.is_empty() {
        return Ok(None);
    }
    let claims = outermost(case, cells, latest, &movers)?;
    let state = State::from_sides(claims.iter().map(|&claim| case.claims[claim].side.clone()));
    let acts = claims.iter().filter(|_| state.is_conflict()).map(|&claim| case.claims[claim].act);
    Ok(Some(Verdict {
        writers: acts.clone().flatten().map(|act| case.acts[act].id).collect(),
        has_nameless_side: acts.clone().any(|act| act.is_none()),
        state,
    }))
}

fn is_displaced(case: &Case, judge: &Judge, claim: usize, mover: usize) -> Result<bool> {
    let Some(editor) = case.claims[claim].act else { return Ok(case.fields.len() > 1) };
    Ok(editor != mover
        && case.acts[editor].is_by_field
        && judge.stands(editor)
        && !case.saw(editor, mover)?
        && !case.saw(mover, editor)?
        && !is_resolved(case, judge, [mover, editor])?)
}

/// The `latest` claims have all deleted the key. If one deleted a lot that had moved away, they only seem to agree.
pub fn disputed_deletion(case: &Case, judge: &Judge, latest: &BTreeSet<usize>) -> Result<Option<Verdict>> {
    let acts = BTreeSet::from_iter(latest.iter().filter_map(|&claim| case.claims[claim].act));
    let deletes = |act: &Act| act.is_a_deletion() && !act.lot.has_lineage || act.joins_a_deletion();
    let kept = with_kept_absences(case, &acts);
    let deletions = kept.iter().filter(|&&it| deletes(&case.acts[it]) && judge.stands(it));
    let movers = case.acts.iter().positions(|act| act.is_a_change() || act.lot.adds_an_absence);
    let (mut sides, mut unnamed) = (Vec::new(), BTreeSet::new());
    for (&deleter, mover) in deletions.cartesian_product(movers.filter(|&it| judge.stands(it))) {
        if !case.saw(deleter, mover)?
            && !case.saw(mover, deleter)?
            && !is_resolved(case, judge, [mover, deleter])?
        {
            let (deletion, mover) = (&case.acts[deleter], &case.acts[mover]);
            let mut side = Side::by(deletion.old.value().cloned(), &mover.author, deletion.id);
            if !mover.had(&side.value) {
                unnamed.extend(side.authors.drain(..));
            }
            sides.push(side);
        }
    }
    // A mover that is not named on its lot must not seem to have chosen the deletion.
    let absences = latest.iter().map(|&claim| without_authors(case.claims[claim].side.clone(), &unnamed));
    Ok((!sides.is_empty()).then(|| Verdict {
        state: State::from_sides(absences.chain(sides)),
        writers: acts.iter().map(|&act| case.acts[act].id).collect(),
        has_nameless_side: latest.iter().any(|&claim| case.claims[claim].act.is_none()),
    }))
}

/// The `acts`, which leave the key absent, and the writes behind each absent side that one of them chose in a conflict.
fn with_kept_absences(case: &Case, acts: &BTreeSet<usize>) -> BTreeSet<usize> {
    let (mut found, mut named) = (BTreeSet::new(), BTreeSet::new());
    for (at, act) in case.acts.iter().enumerate().rev() {
        if acts.contains(&at) || !named.is_empty() && named.contains(&act.id.short()) {
            found.insert(at);
            let chosen = act.old.sides(None).into_iter().filter(|it| act.is_plain() && it.value.is_none());
            named.extend(chosen.flat_map(|side| side.commits));
        }
    }
    found
}

/// [Rule 20](crate::rules::DeletedFromAFile). The `joined` claims have added a lot to `state`, but their authors want it
/// gone. Those among the `deciding` claims that moved the lot want it kept.
pub fn credit_disputed_move(
    case: &Case,
    state: State,
    deciding: &BTreeSet<usize>,
    joined: &BTreeSet<usize>,
) -> State {
    if state.values().count() != 2 || !state.holds(&None) {
        return state;
    }
    let acts = |claims: &BTreeSet<usize>| {
        Vec::from_iter(claims.iter().filter_map(|&claim| Some(&case.acts[case.claims[claim].act?])))
    };
    let (disputers, mut movers) = (acts(joined), acts(deciding));
    movers.retain(|act| act.lot.has_lineage && act.new.value().is_none());
    let relabelled = state.sides(None).into_iter().map(|side| {
        let (leaving, coming) =
            if side.value.is_none() { (&movers, &disputers) } else { (&disputers, &movers) };
        let mut side = without_authors(side, &leaving.iter().map(|act| act.author.clone()).collect());
        let coming = coming.iter().filter(|act| side.value.is_none() || act.had(&side.value));
        side.authors.extend(coming.map(|act| act.author.clone()).collect_vec());
        side
    });
    State::from_sides(relabelled)
}

fn without_authors(mut side: Side, names: &BTreeSet<String>) -> Side {
    side.authors.retain(|name| !names.contains(name));
    side
}

/// Those of `claims` whose work no later one among them carries. None carries work across one of the `movers`.
fn outermost(
    case: &Case,
    cells: &[Vec<usize>],
    claims: &BTreeSet<usize>,
    movers: &[usize],
) -> Result<Vec<usize>> {
    let knows = |claim: usize, other: usize| match case.claims[claim].act {
        Some(act) => Ok(act == other || case.saw(act, other)?),
        None => Ok(false),
    };
    let carries = |later: usize, claim: usize| -> Result<bool> {
        let ([own, other], act) = ([later, claim].map(|it| &case.claims[it]), case.claims[claim].act);
        let mut fields = cells.iter().positions(|cell| cell.contains(&claim));
        if own.act == act || fields.any(|field| own.parts[field] != other.parts[field]) {
            return Ok(false);
        }
        for &mover in movers {
            if knows(later, mover)? != knows(claim, mover)? {
                return Ok(false);
            }
        }
        act.map_or(Ok(true), |act| knows(later, act))
    };
    let mut kept = Vec::new();
    for &claim in claims {
        let later = claims.range(claim + 1..).map(|&later| carries(later, claim));
        kept.extend((!later.process_results(|mut all| all.contains(&true))?).then_some(claim));
    }
    Ok(kept)
}

/// A resolution by field need not write each field of the edit, since its sides may agree there.
pub fn is_resolved(case: &Case, judge: &Judge, [mover, editor]: [usize; 2]) -> Result<bool> {
    for (later, act) in case.acts.iter().enumerate().skip(mover.max(editor) + 1) {
        let resolves = act.is_plain() && act.old.is_conflict() && judge.stands(later);
        if resolves && case.saw(later, mover)? && case.saw(later, editor)? {
            return Ok(true);
        }
    }
    Ok(false)
}
