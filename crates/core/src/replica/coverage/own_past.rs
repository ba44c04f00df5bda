//! The ledgers of a depot's own mainlines. A device may have any of them, from this depot or from a van.
//!
//! Depots that merge apart make different ledgers, and a commit brings along only the one that it names. So each depot
//! takes all of another's that it lacks, and keeps a [`Mark`] of how far it has got.

use larch_history::Ledger;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use super::LedgerSearch;
use crate::Result;
use crate::replica::dates::arrivals::Order;
use crate::replica::retention::PINNED_DAYS;
use crate::replica::timeline::Timeline;
use crate::replica::{current, days};
use crate::tables::{ARRIVAL_LEDGERS, LEDGERS_TAKEN, plain_record};

plain_record!(Mark);

/// One of a depot's mainlines.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// Its number at that depot.
    pub arrival: u64,
    pub ledger: Hash,
    pub commits: u64,
}

impl LedgerSearch<'_> {
    /// The number of the last of this depot's mainlines that another need not hear of, given the `mark` that it has.
    pub fn known_up_to(&self, mark: Option<Mark>) -> Result<u64> {
        match mark {
            // This depot may have been restored since, and have given that number to another.
            Some(it) if ARRIVAL_LEDGERS.get(self.session, &!it.arrival)? == Some(it.ledger) => Ok(it.arrival),
            _ => Ok(Timeline::current_at(self.session, self.depot.now().saturating_sub(days(PINNED_DAYS)))
                .map_or(0, |number| number.saturating_sub(1))),
        }
    }

    pub fn newest_arrival(&self) -> Result<u64> {
        Ok(Order::read(self.session)?.arrivals())
    }

    /// Those of the mainlines with these numbers whose ledgers are here.
    pub fn own_past(&self, arrivals: impl Iterator<Item = u64>) -> Result<Vec<Mark>> {
        let mut found = Vec::new();
        for arrival in arrivals {
            if let Some(root) = ARRIVAL_LEDGERS.get(self.session, &!arrival)?
                && let Some(ledger) = self.here(root)?
            {
                found.push(Mark { arrival, ledger: root, commits: ledger.len() });
            }
        }
        Ok(found)
    }

    /// Whether the ledger is here, or can be [made again](LedgerSearch::made_again).
    pub fn has_or_had(&self, mark: Mark) -> Result<bool> {
        let newest = current(self.session)?.mainline.ledger;
        Ok(self.here(mark.ledger)?.is_some()
            || own_root_at(self.session, mark.commits, newest)? == Some(mark.ledger))
    }

    /// The last that has been taken from the depot with that key.
    pub fn taken_from(&self, giver: PublicKey) -> Result<Option<Mark>> {
        LEDGERS_TAKEN.get(self.session, &giver.to_string())
    }

    pub fn note_taken_from(&self, giver: PublicKey, mark: Mark) -> Result<()> {
        let mut batch = Batch::default();
        LEDGERS_TAKEN.set(&mut batch, &giver.to_string(), &mark);
        Ok(self.session.commit(batch)?)
    }
}

/// The ledger of this depot's first mainline with at least so many `commits`, of which the `newest` is the current one.
pub fn own_root_at(session: &Session, commits: u64, newest: Ledger) -> Result<Option<Hash>> {
    let arrival = Order::read(session)?.arrival_before(session, newest.len().saturating_sub(commits))?;
    Ok(arrival.map(|number| ARRIVAL_LEDGERS.get(session, &!number)).transpose()?.flatten())
}
