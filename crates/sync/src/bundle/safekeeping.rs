//! The depots' own commits, at the end of a bundle that brings their values, for the van to keep safe.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_core::replica::commits::Gate;
use larch_core::replica::custody::{DepotNames, InCommon, is_too_large};
use larch_core::replica::{current, on_two_depots, retained};
use larch_history::{Commit, HeldCommit, Ledger, Mainline};
use larch_records::encoding::{decode, encode};
use larch_records::limits::limits;
use larch_store::{Batch, Session};

use super::header::{Bundle, Header, Leg};
use super::stream::{Reader, Writer};
use crate::exchange::references::{Sent, references, resolve_references};
use crate::exchange::safekeeping::{Around, merged_commit};
use crate::exchange::sections::{self, blocks_between};
use crate::{Replica, Result, tables};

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
    /// Whether some were read only in part, for want of room.
    pub has_left_garbage: bool,
}

impl Safekept {
    pub fn choose(
        maker: &Replica,
        session: &Session,
        legs: &[Leg],
        request: Option<&Bundle>,
    ) -> Result<Safekept> {
        if !maker.duties().keeps_history {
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
        let (roster, ledgers) = (maker.roster(session)?, &request.outlook.ledgers);
        let mut had = InCommon::among(session, &[], ledgers)?.ledger;
        if !ledgers.contains(&had.hash()) {
            // A guess that is too late costs a round, since the van asks for the rest. One too early sends all history.
            had = on_two_depots(session, &roster)?;
        }
        let mut ids = BTreeSet::from_iter(request.outlook.unkept.iter().copied());
        let depots = DepotNames::of(&roster);
        for gained in to.ledger.gained_since(session, had) {
            let (id, summary) = gained?;
            ids.extend(depots.have_made(&summary).then_some(id));
        }
        let mut commits = Vec::new();
        for id in ids.into_iter().rev() {
            let held = merged_commit(session, id)?;
            commits.extend(held.filter(|it| request.outlook.knows_footings || !it.lacks_its_ledger()));
        }
        Ok(Safekept { commits, ends, names_ends: true, has_left_garbage: false })
    }

    fn for_any_van(maker: &Replica, session: &Session, (from, to): (Mainline, Mainline)) -> Result<Safekept> {
        let (mut commits, mut room) =
            (Vec::new(), if from == Mainline::default() { limits().edits_in_a_seed } else { u64::MAX });
        let roster = maker.roster(session)?;
        let depots = DepotNames::of(&roster);
        let gained: Vec<_> = to.ledger.gained_since(session, from.ledger).try_collect()?;
        for (id, summary) in gained.into_iter().rev() {
            if depots.have_made(&summary) && summary.edits <= room {
                room -= summary.edits;
                commits.extend(merged_commit(session, id)?.filter(|held| !held.commit.bulk));
            }
        }
        Ok(Safekept { commits, ends: (from, to), ..Safekept::default() })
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
            writer.blocks(references(session, self.ends, held, Sent::InBundle)?)?;
            base = if self.names_ends { held.ledger } else { base };
        }
        Ok(())
    }

    /// `brought` is the mainline that the last leg has made in `session`, unless that was skipped.
    ///
    /// Mainline needs the room more, so a copy that does not fit is passed over. The van asks for it again.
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
            Some(Around(from, to)) if !van.duties().keeps_history => find(from)?.zip(find(to)?),
            _ => None,
        };
        let Some(ends) = ends else { return skip(reader).map(|()| Safekept::default()) };
        let (mut kept, mut base) = (Safekept { ends, names_ends, ..Safekept::default() }, ends.1.ledger);
        let ceiling = session.uncommitted_bytes().saturating_add(van.room().for_copies()?);
        for left in (0..count(reader)?).rev() {
            let (commit, signature): (Commit, _) = decode(&reader.item()?)?;
            commit.check(van.fleet(), &signature)?;
            // One that turns out too large must leave room for the others, and for storing them.
            let session = &session.within(ceiling.saturating_sub(session.uncommitted_bytes()) / 4 * 3);
            let Some(ledger) = if_it_fits(reader, |mut it| it.apply(session, base.0).map(Ledger))? else {
                // The other ledgers may be deltas from this one.
                skip_blocks(reader)?;
                skip_commits(reader, left)?;
                break;
            };
            commit.check_ledger(session, ledger, base)?;
            base = if names_ends { ledger } else { base };
            if commit.bulk && !van.room().has_room_for_copies()? {
                skip_blocks(reader)?;
                continue;
            }
            let Some((change, marks, saves)) =
                if_it_fits(reader, |it| resolve_references(it, session, ends, &commit, Sent::InBundle))?
            else {
                kept.has_left_garbage = true;
                continue;
            };
            let (id, arrived) = (commit.id(), van.now());
            kept.commits.push(HeldCommit { id, commit, signature, arrived, change, ledger, marks, saves });
        }
        Ok(kept)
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
        Gate::keep(van, &session, Batch::default(), &new)?;
        if new.is_empty() { Ok(()) } else { van.holdings().count_new_copies() }
    }
}

/// How many commits follow. A bundle of format 1 ends with its legs.
fn count(reader: &mut Reader<impl Read>) -> Result<u64> {
    if reader.format == 1 { Ok(0) } else { decode(&reader.item()?) }
}

/// What `read` makes of the next list of blocks, or `None` if it runs out of room. That list is then passed over.
fn if_it_fits<T>(
    reader: &mut Reader<impl Read>,
    read: impl FnOnce(sections::Reader) -> Result<T>,
) -> Result<Option<T>> {
    let mut blocks = reader.blocks();
    match read(sections::Reader::new(&mut blocks)) {
        Err(error) if is_too_large(&error) => {
            Ok(blocks.try_for_each(|block| block.map(drop)).map(|()| None)?)
        }
        made => made.map(Some),
    }
}

pub fn skip(reader: &mut Reader<impl Read>) -> Result<()> {
    let commits = count(reader)?;
    skip_commits(reader, commits)
}

fn skip_commits(reader: &mut Reader<impl Read>, commits: u64) -> Result<()> {
    for _ in 0..commits {
        reader.item()?;
        for _ledger_then_change in 0..2 {
            skip_blocks(reader)?;
        }
    }
    Ok(())
}

fn skip_blocks(reader: &mut Reader<impl Read>) -> Result<()> {
    Ok(reader.blocks().try_for_each(|block| block.map(drop))?)
}
