//! Going on from this depot's tiers with copies of another's.

use std::collections::VecDeque;

use larch_store::{Batch, Session};

use super::{Tier, Tiers};
use crate::tables::TIERS;
use crate::{Ledger, Result};

/// A chain of tiers that has two sources.
pub struct Splice {
    own: Vec<Tier>,
    /// Their lists are still to be copied. The first may repeat some of what comes before it, which costs only room.
    theirs: VecDeque<Tier>,
}

impl Tiers {
    pub fn all(&self) -> impl Iterator<Item = Tier> {
        self.chain.iter().map(|(_, tier)| tier.clone())
    }

    pub fn forget(session: &Session, batch: &mut Batch) -> Result<()> {
        TIERS.keys(session)?.iter().for_each(|start| TIERS.remove(batch, start));
        Ok(())
    }

    /// The chain that covers the most of `ledger` with the fewest of `theirs`. Only their ends need be here.
    pub fn spliced_with(&self, session: &Session, mut theirs: Vec<Tier>, ledger: Ledger) -> Result<Splice> {
        let within = |ledger: Ledger, tiers: &[Tier]| -> Result<usize> {
            for (count, tier) in tiers.iter().enumerate() {
                if !ledger.includes(session, tier.end)? {
                    return Ok(count);
                }
            }
            Ok(tiers.len())
        };
        let mut own = Vec::from_iter(self.all());
        own.truncate(within(ledger, &own)?);
        theirs.truncate(within(ledger, &theirs)?);
        loop {
            let last = own.last().cloned().unwrap_or_default();
            let (known, new) = theirs.split_at(within(last.end, &theirs)?);
            if new.first().map_or(Ok(true), |next| next.end.includes(session, last.end))? {
                let mut new =
                    Vec::from_iter(new.iter().map(|it| Tier { through: last.through, ..it.clone() }));
                if let Some(next) = new.first_mut() {
                    next.written_off.extend(known.iter().flat_map(|tier| &tier.written_off));
                }
                return Ok(Splice { own, theirs: new.into() });
            }
            own.pop();
        }
    }
}

impl Splice {
    /// The oldest of theirs that is still to be copied.
    pub fn next_to_copy(&mut self) -> Option<Tier> {
        self.theirs.pop_front()
    }

    pub fn add(&mut self, copied: Tier) {
        self.own.push(copied);
    }

    /// Has `batch` put the tiers that are here so far in place of all others.
    pub fn store(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        Tiers::forget(session, batch)?;
        let mut start = Ledger::default().hash();
        for tier in &self.own {
            TIERS.set(batch, &std::mem::replace(&mut start, tier.end.hash()), tier);
        }
        Ok(())
    }
}
