//! The mainline of a replica that begins a round, for a van that may be behind it.
//!
//! That bundle is for any recipient, and most go to a depot. So it offers only the ways that are tiny, and those for
//! vans that have lately answered it. If none fits, the reply says so, and the next round has one that does.
//!
//! The offers stand in place of a depot's commits to keep safe, and in their layout, which earlier releases skip.

use std::cmp::Reverse;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{LARGEST_STEP, commit_if_any, current, days, retained};
use larch_history::{Mainline, MainlineId, Retained};
use larch_records::encoding::encode;
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_trust::Roster;
use serde::{Deserialize, Serialize};

use super::header::{Bundle, Header, Leg};
use super::legs::{blocks_of, way_from};
use super::overlay::{self, ANY_START};
use super::stream::{Reader, Writer};
use crate::exchange::step::Step;
use crate::exchange::{Exchange, sections};
use crate::tables::{HEAD, NEIGHBOURS, RETAINED, plain_record};
use crate::{Replica, Result};

crate::tables::own_tables!();

/// The ways that nobody has asked for start from at most so many mainlines.
const UNASKED_STARTS: usize = 16;
/// A way with more edits would not be tiny, so it is not encoded to find out.
const UNASKED_EDITS: u64 = 2000;
const REMEMBERED_FOR_DAYS: u32 = 7;

plain_record!(Neighbour);

/// Where a van stood that has answered this one's bundle.
#[derive(Clone, Serialize, Deserialize)]
pub struct Neighbour {
    mainlines: Vec<MainlineId>,
    commits: u64,
    heard: u64,
    /// Whether the next bundle offers it a way of any size, even all of mainline.
    is_left_behind: bool,
}

/// Whatever is wrong with mainline or the disk, the crew's commits must still go out.
pub fn choose(exchange: &Exchange, session: &Session) -> Vec<Leg> {
    let choose = || -> Result<_> {
        let Some(head) = exchange.replica.vouched_head(session)? else { return Ok(Vec::new()) };
        let legs = for_neighbours(exchange, session)?.into_iter().chain(unasked(exchange, session, head)?);
        Ok(legs.unique_by(|leg| (leg.from.0, leg.step.claim.to.0)).collect())
    };
    choose().inspect_err(|error| tracing::warn!(%error, "the bundle offers no mainline")).unwrap_or_default()
}

fn for_neighbours(exchange: &Exchange, session: &Session) -> Result<Vec<Leg>> {
    let (own, now) = (current(session)?.mainline, exchange.replica.now());
    let (mut legs, mut batch) = (Vec::new(), Batch::default());
    for item in NEIGHBOURS.all(session) {
        let (name, van) = item?;
        let is_forgotten = van.heard.abs_diff(now) >= days(REMEMBERED_FOR_DAYS) && !van.is_left_behind;
        if is_forgotten || van.commits > own.ledger.len() || van.mainlines.contains(&own.id()) {
            continue;
        }
        let afresh = van.is_left_behind.then(|| Mainline::default().id());
        // An overlay is made for where the van stands, which is known only just after a round.
        let named = van.mainlines.iter().copied().filter(|id| van.is_left_behind || *id != ANY_START);
        let starts = named.chain(afresh).collect_vec();
        let way = way_from(exchange, session, &starts, van.commits)?.unwrap_or_default();
        if van.is_left_behind {
            // Once only, or a bundle too large for its stick would keep the crew's work from the depot.
            NEIGHBOURS.set(&mut batch, &name, &Neighbour { is_left_behind: false, ..van });
        } else if edits_in(session, &way, own)? > LARGEST_STEP {
            continue;
        }
        legs.extend(way);
    }
    commit_if_any(&exchange.replica.session()?, batch).map(|()| legs)
}

fn edits_in(session: &Session, way: &[Leg], own: Mainline) -> Result<u64> {
    match way
        .first()
        .map(|leg| retained(session, leg.overlay_since.unwrap_or(leg.from)))
        .transpose()?
        .flatten()
    {
        Some(start) => start.ledger.edits_until(session, own.ledger),
        None => Ok(way.iter().fold(0, |edits, leg| leg.step.claim.edits.saturating_add(edits))),
    }
}

fn unasked(exchange: &Exchange, session: &Session, head: Step) -> Result<Vec<Leg>> {
    let own = current(session)?;
    let mut earlier: Vec<Retained> = RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    earlier.retain(|it| it.number < own.number);
    earlier.sort_by_key(|it| Reverse(it.number));
    let (mut legs, mut bytes) = (Vec::new(), 0);
    for start in earlier.into_iter().map(|it| it.mainline).take(UNASKED_STARTS) {
        if start.ledger.edits_until(session, own.mainline.ledger)? > UNASKED_EDITS {
            break;
        }
        let leg = Leg { from: start.id(), step: head, overlay_since: None };
        for block in blocks_of(exchange, session, &mut StoredSteps::read(session, &exchange.shelf)?, &leg)? {
            bytes += block?.len();
            if bytes > limits().unasked_bytes {
                return Ok(legs);
            }
        }
        legs.push(leg);
    }
    Ok(legs)
}

/// A leg that cannot be read here is cut short, and its recipient does without it.
pub fn write(
    writer: &mut Writer<impl Write>,
    exchange: &Exchange,
    session: &Session,
    legs: &[Leg],
) -> Result<()> {
    let warn = |error: &dyn std::fmt::Display| tracing::warn!(%error, "a way to mainline cannot be offered");
    writer.item(&encode(&(legs.len() as u64)))?;
    let mut stored = StoredSteps::read(session, &exchange.shelf)?;
    for leg in legs {
        writer.item(&[])?;
        let blocks = blocks_of(exchange, session, &mut stored, leg)
            .inspect_err(|error| warn(error))
            .into_iter()
            .flatten();
        writer.blocks(blocks.map_while(|block| block.inspect_err(|error| warn(error)).ok()).map(Ok))?;
        writer.blocks(std::iter::empty())?;
    }
    Ok(())
}

/// The offered legs that fit a van, each with the mainlines at its ends.
#[derive(Default)]
pub struct Taken {
    legs: Vec<(Mainline, Mainline, Step)>,
    has_failed: bool,
    /// The mainline that an overlay did not fit.
    misfit: Option<MainlineId>,
}

impl Taken {
    pub fn read(
        replica: &Replica,
        reader: &mut Reader<impl Read>,
        session: &Session,
        header: &Header,
        roster: &Roster,
    ) -> Result<Taken> {
        let own = current(session)?.mainline;
        let is_of_use = !replica.duties().merges && header.mainline_commits >= own.ledger.len();
        let mut taken = Taken::default();
        reader.item()?;
        for Leg { from, step, .. } in &header.outlook.offered {
            reader.item()?;
            let is_wanted =
                is_of_use && step.check(roster).is_ok() && taken.find(session, step.claim.to)?.is_none();
            let base = if *from == ANY_START { Some(own) } else { taken.find(session, *from)? };
            let base = base.filter(|_| is_wanted);
            reader.blocks().process_results(|mut blocks| {
                let apply = |base| {
                    let sections = sections::Reader::new(blocks.by_ref().map(Ok));
                    if *from != ANY_START {
                        return sections.apply_step(session, base, step.claim.to);
                    }
                    let made = overlay::apply(sections, session, base)?;
                    sections::checked(made, step.claim.to).inspect_err(|_| taken.misfit = Some(own.id()))
                };
                match base.zip(base.map(apply)) {
                    Some((base, Ok(new))) => taken.legs.push((base, new, *step)),
                    Some((_, Err(error))) => {
                        tracing::warn!(%error, "an offered mainline cannot be taken");
                        taken.has_failed = true;
                    }
                    None => {}
                }
                blocks.for_each(drop);
            })?;
            reader.blocks().try_for_each(|block| block.map(drop))?;
        }
        Ok(taken)
    }

    fn find(&self, session: &Session, id: MainlineId) -> Result<Option<Mainline>> {
        Ok(retained(session, id)?
            .or_else(|| self.legs.iter().map(|(_, new, _)| *new).find(|it| it.id() == id)))
    }

    /// The session that they were read with must be alive. Returns by how many commits a leg that failed leaves the van behind.
    pub fn keep(&self, exchange: &Exchange, header: &Header) -> Result<u64> {
        self.legs.iter().try_for_each(|(base, new, step)| exchange.arrive(*base, *new, step, false))?;
        let session = exchange.replica.session()?;
        self.misfit.map(|base| overlay::note_misfit(&session, base)).transpose()?;
        let own = current(&session)?.mainline.ledger.len();
        Ok(if self.has_failed { header.mainline_commits.saturating_sub(own) } else { 0 })
    }
}

/// How many commits `replica` is behind the maker of `request`, if that bundle has no way for it.
pub fn left_behind_by(replica: &Replica, session: &Session, request: &Bundle) -> Result<u64> {
    if replica.duties().merges {
        return Ok(0);
    }
    let starts = request.outlook.offered.iter().map(|leg| leg.from);
    let whole = request.mainline.map(|_| request.base.unwrap_or(Mainline::default().id()));
    for id in starts.chain(whole).chain(request.makers_mainlines.first().copied()) {
        if retained(session, id)?.is_some() {
            return Ok(0);
        }
    }
    Ok(request.makers_commits.saturating_sub(current(session)?.mainline.ledger.len()))
}

impl Replica {
    /// A depot's word for this replica's mainline, if it has one that a van would take.
    pub(super) fn vouched_head(&self, session: &Session) -> Result<Option<Step>> {
        let (own, roster) = (current(session)?.mainline.id(), self.roster(session)?);
        Ok(HEAD.get(session, &())?.filter(|head| head.claim.to == own && head.still_counts(&roster)))
    }

    /// Remembers where the van that made a bundle stands, if it has ever answered one of this replica's. A depot has
    /// too many vans to offer each a way, so it remembers only those that a round has left behind.
    pub(super) fn note_neighbour(&self, header: &Header, name: &str) -> Result<()> {
        let (session, mut batch, name) = (self.session()?, Batch::default(), name.to_owned());
        let is_answer = header.outlook.answers.as_ref().is_some_and(|(asker, _)| asker == self.name());
        let is_left_behind = is_answer && header.outlook.left_behind_by > 0;
        if is_left_behind || is_answer && !self.is_depot() || NEIGHBOURS.has(&session, &name)? {
            let van = Neighbour {
                mainlines: header.mainlines.clone(),
                commits: header.mainline_commits,
                heard: self.now(),
                is_left_behind,
            };
            NEIGHBOURS.set(&mut batch, &name, &van);
        }
        commit_if_any(&session, batch)
    }
}
