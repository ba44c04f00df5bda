//! A depot's own commits, at the end of a bundle that brings their values, for the van to
//! keep safe.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_store::{Batch, Session};

use super::header::{Bundle, Header, Leg};
use super::stream::{Reader, Writer};
use crate::encoding::{decode, encode};
use crate::exchange::references::{references, resolve_references};
use crate::exchange::safekeeping::Around;
use crate::exchange::sections::{self, blocks_between};
use crate::history::{Commit, HeldCommit, Ledger, Mainline, held, tables};
use crate::limits::limits;
use crate::replica::custody::InCommon;
use crate::replica::{current, on_two_depots, retained};
use crate::{Replica, Result, names};

/// The ends of a bundle's only leg.
fn only_leg(legs: &[Leg]) -> Option<Around> {
    legs.iter().exactly_one().ok().map(|leg| Around(leg.from, leg.step.claim.to))
}

/// Commits to keep safe, and the mainlines that they refer to.
#[derive(Default)]
pub struct Safekept {
    /// Highest first.
    commits: Vec<HeldCommit>,
    ends: (Mainline, Mainline),
    /// Whether the header names the ends. Each commit's ledger is then a delta from the one before.
    names_ends: bool,
}

impl Safekept {
    pub fn choose(
        maker: &Replica,
        session: &Session,
        legs: &[Leg],
        request: Option<&Bundle>,
    ) -> Result<Safekept> {
        if !maker.is_depot() {
            return Ok(Safekept::default());
        }
        let ends = only_leg(legs).map_or(Ok(None), |it| it.mainlines(session))?;
        // A van of an earlier release names no ledgers, and reads only what a bundle for any van has.
        match (request.filter(|it| !it.outlook.ledgers.is_empty()), ends) {
            (Some(request), _) => Safekept::for_van(maker, session, legs, ends, request),
            (None, Some(ends)) => Safekept::for_any_van(maker, session, ends),
            (None, None) => Ok(Safekept::default()),
        }
    }

    /// All that the van has asked for, and all that it would ask for once it had this bundle's mainline.
    fn for_van(
        maker: &Replica,
        session: &Session,
        legs: &[Leg],
        ends: Option<(Mainline, Mainline)>,
        request: &Bundle,
    ) -> Result<Safekept> {
        let theirs = &request.makers_mainlines;
        let brought = legs.last().map(|leg| leg.step.claim.to);
        let to = brought.iter().chain(theirs).find_map(|id| retained(session, *id).transpose());
        let to = to.transpose()?.unwrap_or_default();
        // With no mainline from before them, the commits refer to the new one for their old values too.
        let ends = ends.filter(|(from, _)| theirs.contains(&from.id())).unwrap_or((to, to));
        let had = InCommon::among(session, &[], &request.outlook.ledgers)?.ledger;
        let roster = maker.roster(session)?;
        let is_elsewhere = |author| author != maker.name() && roster.depots().any(|it| it.name() == author);
        let mut ids = BTreeSet::from_iter(request.outlook.unkept.iter().copied());
        for gained in to.ledger.gained_since(session, had) {
            let (id, summary) = gained?;
            let is_a_depots = summary.author == maker.name() || summary.branch == names::MAIN;
            ids.extend((is_a_depots && !is_elsewhere(summary.author)).then_some(id));
        }
        let (own, mirrored) = (current(session)?.mainline.ledger, on_two_depots(session, &roster)?);
        let mut commits = Vec::new();
        for id in ids.into_iter().rev() {
            if own.has_merged(session, id)? && !mirrored.has_merged(session, id)? {
                commits.extend(tables::COMMITS.get(session, &id)?);
            }
        }
        Ok(Safekept { commits, ends, names_ends: true })
    }

    fn for_any_van(maker: &Replica, session: &Session, (from, to): (Mainline, Mainline)) -> Result<Safekept> {
        let (mut commits, mut room) =
            (Vec::new(), if from == Mainline::default() { limits().edits_in_a_seed } else { u64::MAX });
        let mirrored = on_two_depots(session, &*maker.roster(session)?)?;
        let gained: Vec<_> = to.ledger.gained_since(session, from.ledger).try_collect()?;
        for (id, summary) in gained.into_iter().rev() {
            if summary.author == maker.name() && summary.edits <= room && !mirrored.has_merged(session, id)? {
                room -= summary.edits;
                commits.extend(Some(held(session, id)?).filter(|held| !held.commit.bulk));
            }
        }
        Ok(Safekept { commits, ends: (from, to), names_ends: false })
    }

    pub fn named_ends(&self) -> Option<Around> {
        (self.names_ends && !self.commits.is_empty()).then(|| Around(self.ends.0.id(), self.ends.1.id()))
    }

    pub fn write(&self, writer: &mut Writer<impl Write>, session: &Session) -> Result<()> {
        writer.item(&encode(&(self.commits.len() as u64)))?;
        let mut base = self.ends.1.ledger;
        for held in &self.commits {
            writer.item(&encode(&(&held.commit, &held.signature)))?;
            writer.blocks(blocks_between(session, 0, [base.0], [held.ledger.0]))?;
            writer.blocks(references(session, self.ends, held)?)?;
            base = if self.names_ends { held.ledger } else { base };
        }
        Ok(())
    }

    /// `brought` is the mainline that the last leg has made in `session`, unless that was skipped.
    pub fn read(
        van: &Replica,
        reader: &mut Reader<impl Read>,
        session: &Session,
        header: &Header,
        brought: Option<Mainline>,
    ) -> Result<Safekept> {
        let find =
            |id| brought.filter(|it| it.id() == id).map_or_else(|| retained(session, id), |it| Ok(Some(it)));
        let names_ends = header.outlook.copies_refer_to.is_some();
        let ends = match header.outlook.copies_refer_to.or(only_leg(&header.legs)) {
            Some(Around(from, to)) if !van.is_depot() => find(from)?.zip(find(to)?),
            _ => None,
        };
        let Some(ends) = ends else { return skip(reader).map(|()| Safekept::default()) };
        let (mut commits, mut base) = (Vec::new(), ends.1.ledger);
        for _ in 0..count(reader)? {
            let (commit, signature): (Commit, _) = decode(&reader.item()?)?;
            commit.check(van.fleet(), &signature)?;
            let ledger = Ledger(sections::Reader::new(reader.blocks()).apply(session, base.0)?);
            commit.check_ledger(session, ledger, base)?;
            base = if names_ends { ledger } else { base };
            // Mainline needs the room more. The van asks again once it has some.
            if commit.bulk && !van.has_room_for_copies()? {
                reader.blocks().try_for_each(|block| block.map(drop))?;
                continue;
            }
            let (change, marks) =
                resolve_references(sections::Reader::new(reader.blocks()), session, ends, &commit)?;
            commits.push(HeldCommit {
                id: commit.id(),
                commit,
                signature,
                arrived: van.now(),
                change,
                ledger,
                marks,
            });
        }
        Ok(Safekept { commits, ends, names_ends })
    }

    /// Stores those that the van's mainline has merged. The session that they were read with must be alive.
    pub fn keep(&self, van: &Replica) -> Result<()> {
        let (session, mut new) = (van.session()?, Vec::new());
        let ledger = current(&session)?.mainline.ledger;
        for held in &self.commits {
            if ledger.has_merged(&session, held.id)? && !tables::COMMITS.has(&session, &held.id)? {
                new.push(held.clone());
            }
        }
        van.keep_shared(&session, Batch::default(), &new)
    }
}

/// How many commits follow. A bundle of format 1 ends with its legs.
fn count(reader: &mut Reader<impl Read>) -> Result<u64> {
    if reader.format == 1 { Ok(0) } else { decode(&reader.item()?) }
}

pub fn skip(reader: &mut Reader<impl Read>) -> Result<()> {
    for _ in 0..count(reader)? {
        reader.item()?;
        for _ledger_then_change in 0..2 {
            reader.blocks().try_for_each(|block| block.map(drop))?;
        }
    }
    Ok(())
}
