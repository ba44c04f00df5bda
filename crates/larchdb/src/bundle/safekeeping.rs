//! A depot's own commits, at the end of a bundle that brings their values, for the van to
//! keep safe.

use std::io::{Read, Write};

use itertools::Itertools;
use larch_store::{Batch, Session};

use super::header::{Bundle, Leg};
use super::stream::{Reader, Writer};
use crate::encoding::{decode, encode};
use crate::exchange::references::{references, resolve_references};
use crate::exchange::sections::{self, blocks_between};
use crate::history::{Commit, CommitId, HeldCommit, Ledger, Mainline, held, tables};
use crate::replica::{current, on_two_depots, retained};
use crate::{Replica, Result};

/// A whole bundle seeds new vans, which keep nothing from before their time. So it refers to only this many edits.
const MOST_IN_A_SEED: u64 = 1000;

/// The mainlines at the two ends of a bundle's only leg, if both are here.
fn ends(session: &Session, legs: &[Leg]) -> Result<Option<(Mainline, Mainline)>> {
    let [leg] = legs else { return Ok(None) };
    Ok(retained(session, leg.from)?.zip(retained(session, leg.step.claim.to)?))
}

/// Commits to keep safe, and the mainlines that they refer to.
#[derive(Default)]
pub struct Safekept {
    /// Highest first.
    commits: Vec<HeldCommit>,
    ends: (Mainline, Mainline),
}

impl Safekept {
    pub fn choose(
        maker: &Replica,
        session: &Session,
        legs: &[Leg],
        request: Option<&Bundle>,
    ) -> Result<Safekept> {
        let Some((from, to)) = ends(session, legs)?.filter(|_| maker.is_depot()) else {
            return Ok(Safekept::default());
        };
        let (mut commits, mut room) =
            (Vec::new(), if from == Mainline::default() { MOST_IN_A_SEED } else { u64::MAX });
        // Only a van that names its ledgers can read a bulk commit here.
        let takes_bulk = request.is_some_and(|it| !it.outlook.ledgers.is_empty());
        let mirrored = on_two_depots(session, &*maker.roster(session)?)?;
        let gained: Vec<_> = to.ledger.gained_since(session, from.ledger).try_collect()?;
        for (id, summary) in gained.into_iter().rev() {
            if summary.author == maker.name() && summary.edits <= room && !mirrored.has_merged(session, id)? {
                room -= summary.edits;
                commits.extend(Some(held(session, id)?).filter(|held| takes_bulk || !held.commit.bulk));
            }
        }
        Ok(Safekept { commits, ends: (from, to) })
    }

    pub fn has(&self, id: CommitId) -> bool {
        self.commits.binary_search_by(|held| id.cmp(&held.id)).is_ok()
    }

    pub fn write(&self, writer: &mut Writer<impl Write>, session: &Session) -> Result<()> {
        writer.item(&encode(&(self.commits.len() as u64)))?;
        for held in &self.commits {
            writer.item(&encode(&(&held.commit, &held.signature)))?;
            writer.blocks(blocks_between(session, 0, [self.ends.1.ledger.0], [held.ledger.0]))?;
            writer.blocks(references(session, self.ends, held)?)?;
        }
        Ok(())
    }

    /// `applied` are the ends of the last leg, unless that was skipped.
    pub fn read(
        van: &Replica,
        reader: &mut Reader<impl Read>,
        session: &Session,
        legs: &[Leg],
        applied: Option<(Mainline, Mainline)>,
    ) -> Result<Safekept> {
        let ends = applied.map_or_else(|| ends(session, legs), |ends| Ok(Some(ends)))?;
        let Some(ends) = ends.filter(|_| !van.is_depot()) else {
            return skip(reader).map(|()| Safekept::default());
        };
        let mut commits = Vec::new();
        for _ in 0..count(reader)? {
            let (commit, signature): (Commit, _) = decode(&reader.item()?)?;
            commit.check(van.fleet(), &signature)?;
            let ledger = Ledger(sections::Reader::new(reader.blocks()).apply(session, ends.1.ledger.0)?);
            commit.check_ledger(session, ledger, ends.1.ledger)?;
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
        Ok(Safekept { commits, ends })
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
