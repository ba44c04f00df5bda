//! Applying as much of a step as has arrived.
//!
//! Blocks come in key order, so each run of them gives a whole tree that is new up to some key and old beyond.
//! That is saved with its position in the parcel. A stalled link then holds no memory, and a restart redoes little.

use larch_core::replica::retained;
use larch_core::replica::steps::forget_partial_step;
use larch_core::replica::steps::partial::Applying;
use larch_store::Batch;
use larch_transfer::Parcel;

use super::Exchange;
use super::sections::{Reader, checked};
use super::step::Step;
use super::step::blend::Bases;
use super::stream::taking::Streamed;
use crate::tables::{APPLYING, BLEND};
use crate::{Error, Result};

/// A run of blocks ends once it is this long, which is some seconds of work.
pub const LONGEST_RUN: u64 = 8 << 20;

/// What came of looking at the bytes that have arrived.
#[derive(PartialEq)]
pub enum Outcome {
    Advanced,
    NeedsBytes,
    Finished,
}

impl Exchange {
    pub fn try_run(&self, step: &Step, parcel: Parcel, arrived: u64) -> Result<Outcome> {
        let (session, claim) = (self.replica.session()?, step.claim);
        if retained(&session, claim.to)?.is_some() {
            return Ok(Outcome::Finished);
        }
        let bases = Bases::read(&session, claim.from)?;
        let saved = APPLYING.get(&session, &())?.filter(|saved| saved.claim == claim);
        let blend = BLEND.get(&session, &())?.filter(|_| saved.is_some() && bases.second.is_some());
        let blend = blend.map_or(bases.start, |kept| kept.mainline);
        let (start, so_far) = match (saved, Streamed::towards(&session, &claim)?) {
            (Some(saved), _) => (saved.position, saved.so_far),
            (None, None) => (0, blend),
            (None, Some(streamed)) => match streamed.is_start_of(&self.shelf, parcel, arrived)? {
                None => return Ok(Outcome::NeedsBytes),
                Some(true) => (streamed.position, streamed.so_far),
                Some(false) => (0, blend),
            },
        };

        let mut blocks = self.shelf.blocks_within(parcel, start..arrived)?;
        let run = std::iter::from_fn(|| (blocks.position() - start < LONGEST_RUN).then(|| blocks.next())?);
        let (blend, strays, so_far) = self.code(|| {
            let mut run = run.peekable();
            let (blend, so_far) =
                bases.read_picks(&session, &mut run, blend)?.map_or((blend, so_far), |it| (it, it));
            let strays = self.replica.indexes().strays_from(&session, [blend, so_far]);
            let so_far = Reader::new(run).apply_part(&session, blend, so_far, &|it| strays.see(it))?;
            Ok::<_, Error>((blend, strays, so_far))
        })?;
        strays.reach(so_far);
        let position = blocks.position();
        if position == parcel.bytes {
            self.arrive(bases.start, checked(so_far, claim.to)?, step, true)?;
            return Ok(Outcome::Finished);
        }
        if position == start {
            return Ok(Outcome::NeedsBytes);
        }
        tracing::debug!(to = ?claim.to, position, "part of a step is applied");
        let mut batch = Batch::default();
        Applying { claim, position, so_far }.store(&mut batch, bases.second.is_some().then_some(blend));
        session.commit(batch)?;
        Ok(Outcome::Advanced)
    }

    /// The partial trees may be what is wrong or what fills the disk, so the next try starts afresh.
    pub fn abandon(&self, parcel: Parcel, cause: &Error) -> Result<()> {
        if matches!(cause, Error::Malformed(_)) {
            self.shelf.remove(parcel.id)?;
        }
        self.forget_partial_step()
    }

    pub fn forget_partial_step(&self) -> Result<()> {
        let mut batch = Batch::default();
        forget_partial_step(&mut batch);
        Ok(self.replica.session()?.commit(batch)?)
    }
}
