//! A depot's index of which commits wrote which keys.
//!
//! Each step of mainline adds one [`Run`], at little cost to the merge. In the background, older commits are folded
//! into a few [`Tiers`], so that no search grows with the number of commits. A commit that neither has is searched
//! by its own change, so a lost record costs time and never an answer.

mod commit_set;
mod folding;
mod keys;
mod lists;
mod merging;
mod run;
mod splicing;
mod tiers;
mod writers;

use larch_store::{Batch, Session};

pub use self::commit_set::CommitSet;
pub use self::folding::Urgency;
pub use self::keys::keys_written;
pub use self::merging::TierMerge;
pub use self::run::Run;
pub(super) use self::run::{Fingerprint, fingerprint};
pub use self::tiers::{Tier, Tiers};
pub use self::writers::Writers;
use crate::Result;

crate::tables::own_tables!();

/// Does one bounded and durable round of work on the tiers, and says whether there was any.
///
/// It needs no lock. Every record says what it covers, so two rounds at once can only waste each other's work.
pub fn tend(session: &Session, urgency: Urgency) -> Result<bool> {
    let (tiers, mut batch) = (Tiers::read(session)?, Batch::default());
    if !folding::fold(session, &mut batch, &tiers, urgency)? && !merging::merge(session, &mut batch, &tiers)?
    {
        return Ok(false);
    }
    session.commit(batch)?;
    Ok(true)
}
