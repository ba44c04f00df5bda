//! 0.1 knew when a mainline came only for as long as it kept that mainline.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_history::Retained;
use larch_store::{Batch, Session};

use crate::replica::dates::arrivals::Order;
use crate::{Result, tables};

pub fn date_retained_mainlines(session: &Session, batch: &mut Batch) -> Result<()> {
    let Some(mut oldest) = tables::MAINLINE.get(session, &())? else { return Ok(()) };
    let mut retained: Vec<Retained> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    retained.sort_by_key(|it| Reverse(it.number));
    let mut chain = vec![oldest.clone()];
    for earlier in retained {
        // A van also keeps mainlines of other depots' chains, which were never its own.
        if earlier.number < oldest.number
            && oldest.mainline.ledger.covers(session, earlier.mainline.ledger)?
        {
            chain.push(earlier.clone());
            oldest = earlier;
        }
    }
    chain.reverse();
    // Damage must not leave half of the dates.
    let mut dates = batch.clone();
    Order::starting_after(oldest.mainline.ledger).record(
        session,
        &mut dates,
        oldest.mainline.ledger,
        &chain,
    )?;
    *batch = dates;
    Ok(())
}
