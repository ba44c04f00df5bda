//! Keeping Larch 0.3 out of a store that it would misread.

use larch_store::{Batch, Session};

use crate::Result;
use crate::tables::STEPS_DONE;

/// Added to the count of [migrations](crate::replica::migration), so that 0.3 finds more than it knows.
pub const PAST_0_3: u64 = 1 << 33;

/// Has Larch 0.3 refuse the store from this batch on. Until some batch needs that, an upgrade can be taken back.
pub fn keep_out_0_3(session: &Session, batch: &mut Batch) -> Result<()> {
    let done = STEPS_DONE.get(session, &())?.unwrap_or(0);
    if done & PAST_0_3 == 0 {
        STEPS_DONE.set(batch, &(), &(done | PAST_0_3));
    }
    Ok(())
}
