//! The way from another replica's mainline to this one's.

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{current, retained};
use larch_history::{Mainline, MainlineId};
use larch_store::Session;

use super::header::{Bundle, Leg};
use super::overlay::{self, ANY_START};
use crate::exchange::after_losses::promising_bases;
use crate::exchange::route::{Holdings, Steps};
use crate::exchange::step::Step;
use crate::exchange::{Exchange, sections};
use crate::tables::HEAD;
use crate::{Error, Result};

/// The way to this replica's mainline, unless the maker of `request` is there or beyond.
pub fn choose_legs(
    exchange: &Exchange,
    session: &Session,
    mut starts: Vec<MainlineId>,
    request: Option<&Bundle>,
) -> Result<Vec<Leg>> {
    let own = current(session)?.mainline;
    let is_shorter = request.is_none_or(|it| it.makers_commits < own.ledger.len());
    if let Some(request) = request {
        if request.makers_commits > own.ledger.len() || starts.contains(&own.id()) {
            return Ok(Vec::new());
        }
        // A ledger of the same length has gained a commit that was written off, or else is of a fork. Only the
        // recipient can tell, and that is not worth all of mainline.
        starts.extend(is_shorter.then(|| Mainline::default().id()));
    }
    match way_from(exchange, session, &starts, request.map_or(0, |it| it.makers_commits))? {
        None if is_shorter => Err(Error::NotRetained("that mainline".into())),
        legs => Ok(legs.unwrap_or_default()),
    }
}

/// The way from the first of `starts` that has one, for a replica whose mainline has so many `commits`.
pub fn way_from(
    exchange: &Exchange,
    session: &Session,
    starts: &[MainlineId],
    commits: u64,
) -> Result<Option<Vec<Leg>>> {
    if let Some(legs) = legs_from_an_older_mainline(exchange, session, starts)? {
        return Ok(Some(legs));
    }
    if let Some(from) = start_before_a_loss(session, starts)? {
        return legs_from(exchange, session, from);
    }
    let way = |start| {
        if start == ANY_START {
            Ok(overlay::choose(&exchange.replica, session, commits)?.map(|leg| vec![leg]))
        } else {
            legs_from(exchange, session, start)
        }
    };
    starts.iter().find_map(|start| way(*start).transpose()).transpose()
}

/// One direct leg if this replica still has the trees of `from`, or else the steps that it has stored.
fn legs_from(exchange: &Exchange, session: &Session, from: MainlineId) -> Result<Option<Vec<Leg>>> {
    let Some(head) = HEAD.get(session, &())?.filter(|head| head.claim.to != from) else {
        return Ok(Some(Vec::new()));
    };
    if retained(session, from)?.is_some() {
        return Ok(Some(vec![Leg { from, step: head, overlay_since: None }]));
    }
    let steps = exchange.chain(session, from, head.claim.to)?;
    Ok(steps.map(legs_of))
}

/// The stored route, if the cheapest one starts from an older mainline of the recipient's, as after a revert.
fn legs_from_an_older_mainline(
    exchange: &Exchange,
    session: &Session,
    starts: &[MainlineId],
) -> Result<Option<Vec<Leg>>> {
    let starts = starts.iter().copied().filter(|id| *id != Mainline::default().id()).collect_vec();
    let Some(&newest) = starts.first() else { return Ok(None) };
    let route = exchange.route_to_head(session, &Holdings { starts, ..Holdings::default() }, Steps::Plain)?;
    Ok(route
        .filter(|route| route.start().is_some_and(|start| start != newest))
        .map(|route| legs_of(route.steps)))
}

/// One of `starts` that is much nearer this mainline than the newest is, as after a revert. A van may have no stored step from there.
fn start_before_a_loss(session: &Session, starts: &[MainlineId]) -> Result<Option<MainlineId>> {
    let Some(newest) = starts.first().map(|id| retained(session, *id)).transpose()?.flatten() else {
        return Ok(None);
    };
    let own = current(session)?.mainline;
    let bases = promising_bases(session, newest, own, newest.ledger.edits_until(session, own.ledger)?)?;
    Ok(bases.iter().filter(|it| it.second.is_none()).map(|it| it.start.id()).find(|id| starts.contains(id)))
}

fn legs_of(steps: Vec<Step>) -> Vec<Leg> {
    steps.into_iter().map(|step| Leg { from: step.claim.from, step, overlay_since: None }).collect()
}

/// The stored parcel of the leg, or else a delta between its two mainlines.
pub fn blocks_of<'a>(
    exchange: &'a Exchange,
    session: &'a Session,
    stored: &mut StoredSteps,
    leg: &Leg,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let claim = leg.step.claim;
    if let Some(parcel) = claim.parcel.filter(|parcel| claim.from == leg.from && exchange.shelf.has(*parcel))
    {
        return Ok(Either::Left(exchange.shelf.blocks(parcel)?));
    }
    if let Some(bound) = stored.find(&leg.step)?.filter(|_| claim.from == leg.from) {
        return Ok(Either::Left(bound.blocks(&exchange.shelf)?));
    }
    let trees = |id| retained(session, id)?.ok_or_else(|| Error::NotRetained(format!("mainline {id}")));
    let (old, new) = (trees(leg.overlay_since.unwrap_or(leg.from))?, trees(claim.to)?);
    let edits =
        if old.version.is_empty() { u64::MAX } else { old.ledger.edits_until(session, new.ledger)? };
    Ok(Either::Right(match leg.overlay_since {
        Some(_) => Either::Left(overlay::blocks(session, edits, old, new)),
        None => Either::Right(sections::step_blocks(session, edits, old, new)),
    }))
}
