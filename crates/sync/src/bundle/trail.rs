//! Which commits a van's mainline holds, said so that a depot on the other side of a fork can rebuild it.
//!
//! Over a link the depot fetches the van's ledger. A bundle cannot be asked, and does not know where the fork was.
//! So it names earlier ledgers, each about twice as far back as the last, with the commits in between.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::dates::ledger_once_had;
use larch_core::replica::{current, retained};
use larch_history::{CommitId, Ledger, Mainline};
use larch_store::Session;
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::header::Bundle;
use crate::Result;
use crate::exchange::Exchange;
use crate::exchange::direct::Base;
use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::{Holdings, Steps};
use crate::tables::{COMMITS, LEDGERS, OVERNIGHT};

/// A trail goes back to the van's last evening, within these bounds. A commit takes 6 bytes.
const FEWEST_COMMITS: u64 = 2048;
const MOST_COMMITS: u64 = 1 << 21;

/// The start of a commit's hash. A wrong match only makes the rebuilding fail its check.
type ShortId = [u8; 6];

fn short(id: &CommitId) -> ShortId {
    std::array::from_fn(|place| id.hash.0[place])
}

/// Ledgers, newest first, each with the commits that it lacks of the one before it here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trail(Vec<(Hash, Vec<ShortId>)>);

impl Trail {
    pub fn behind(session: &Session, newest: Ledger) -> Result<Trail> {
        let mut kept: Vec<_> = LEDGERS.whole.all(session).map_ok(|(_, it)| it.ledger).try_collect()?;
        kept.sort_by_key(Ledger::len);
        let evening = OVERNIGHT.get(session, &())?.map(|night| LEDGERS.get(session, &night.ledger));
        let tonight =
            evening.transpose()?.flatten().map_or(0, |it| newest.len().saturating_sub(it.ledger.len()));
        let (mut chosen, mut furthest) = (Vec::new(), tonight.clamp(FEWEST_COMMITS, MOST_COMMITS));
        for ledger in kept {
            let distance = newest.len().saturating_sub(ledger.len());
            if (1..=furthest).contains(&distance) && newest.covers(session, ledger)? {
                chosen.push(ledger);
                furthest = distance / 2;
            }
        }
        let mut trail = vec![(newest.hash(), Vec::new())];
        for (later, earlier) in [newest].into_iter().chain(chosen.into_iter().rev()).tuple_windows() {
            trail.push((
                earlier.hash(),
                earlier.difference(session, later)?.gained.iter().map(short).collect(),
            ));
        }
        Ok(Trail(trail))
    }

    /// On a depot, the ledger that the trail starts from.
    fn ledger(&self, session: &Session) -> Result<Result<Ledger, NoDelta>> {
        let mut named = BTreeSet::<&ShortId>::new();
        for (hash, commits) in &self.0 {
            named.extend(commits);
            let Some(known) = LEDGERS.get(session, hash)? else { continue };
            let since = known.ledger.difference(session, current(session)?.mainline.ledger)?.gained;
            let theirs = since.iter().filter(|id| named.contains(&short(id)));
            let held: Vec<_> =
                theirs.filter_map(|id| COMMITS.if_here(session, id).transpose()).try_collect()?;
            if held.len() < named.len() {
                return Ok(Err(NoDelta::LacksCommits));
            }
            return known.ledger.with(session, &held).map(Ok);
        }
        Ok(Err(NoDelta::TooFarBack))
    }
}

/// Has a depot store a step from the mainline of the van that made `request`, unless it has that or steps from it.
pub fn add_step_across_a_fork(exchange: &Exchange, request: &Bundle) -> Result<()> {
    let (session, starts) = (exchange.replica.session()?, request.makers_mainlines.clone());
    let Some(&own) = starts.first() else { return Ok(()) };
    let stored =
        exchange.route_to_head(&session, &Holdings { starts, ..Holdings::default() }, Steps::Plain)?;
    if retained(&session, own)?.is_some() || stored.as_ref().is_some_and(|route| route.start() == Some(own)) {
        return Ok(());
    }
    let ledger = match request.trail.ledger(&session)? {
        // A clone keeps only the ledgers that commits name.
        Err(NoDelta::TooFarBack) => ledger_once_had(&session, own)?.ok_or(NoDelta::TooFarBack),
        found => found,
    };
    let added = match ledger {
        Ok(ledger) => exchange.add_direct_step(Base::Rebuilt(own, ledger), None, stored.as_ref(), 0)?,
        Err(reason) => Err(reason),
    };
    let is_from_nothing = stored.is_none_or(|route| route.start() == Some(Mainline::default().id()));
    if let (Err(reason), true) = (added, is_from_nothing && own != Mainline::default().id()) {
        tracing::warn!(
            van = request.maker,
            reason = reason.name(),
            "a bundle has no delta from the van's mainline, because {reason}"
        );
    }
    Ok(())
}
