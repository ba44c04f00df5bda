//! Reading through the disk a little at a time, to find damage before anything needs the data.

use larch_store::{Batch, Damage};

use super::Exchange;
use super::parcels::set_aside_damaged_parcels;
use crate::Result;
use crate::tables::SCRUB;

crate::tables::own_tables!();

/// At one call a minute that is 92 GB a day, so a van's disk is read through about twice a week.
const SCRUB_BYTES: u64 = 64 << 20;

impl Exchange {
    /// Reads on from where the last call stopped. Gives the damage, and whether a whole pass has ended.
    pub fn scrub_more(&self) -> Result<(Vec<Damage>, bool)> {
        let before = SCRUB.get(&self.replica.session()?, &())?.unwrap_or_default();
        let mut scrub = before.clone();
        let damaged = self.replica.store().scrub(&mut scrub, SCRUB_BYTES)?;
        // The scrub stays at damage until it is mended.
        if damaged.is_empty() {
            let mut batch = Batch::default();
            SCRUB.set(&mut batch, &(), &scrub);
            self.replica.session()?.commit(batch)?;
        }
        if scrub.passes > before.passes {
            set_aside_damaged_parcels(&self.replica)?;
        }
        Ok((damaged, scrub.passes > before.passes))
    }
}
