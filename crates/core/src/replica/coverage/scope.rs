//! The ranges that a device has been told to hold.

use larch_history::{Mainline, Slice};
use larch_store::Batch;
use larch_tree::{Coverage, MAX_KEY};
use serde::{Deserialize, Serialize};

use crate::replica::{Lock, current, migration};
use crate::tables::{SCOPE, WIDENING, plain_record};
use crate::{Access, Error, Replica, Result};

/// Each costs its server a few nodes at every sync.
const MOST_RANGES: usize = 1000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted(pub Coverage);

plain_record!(Wanted);

impl Wanted {
    pub fn store(&self, batch: &mut Batch) {
        SCOPE.set(batch, &(), self);
    }

    pub fn check(coverage: &Coverage) -> Result<()> {
        Wanted::check_within(coverage, MOST_RANGES)
    }

    /// For what a device asks its server for, which includes ranges that it has yet to drop.
    pub fn check_asked(coverage: &Coverage) -> Result<()> {
        Wanted::check_within(coverage, 4 * MOST_RANGES)
    }

    fn check_within(coverage: &Coverage, most_ranges: usize) -> Result<()> {
        let mut bounds = coverage.spans().iter().flat_map(|(start, end)| end.iter().chain([start]));
        // The bound just after the longest key is one byte longer.
        if coverage.spans().len() > most_ranges || bounds.any(|bound| bound.len() > MAX_KEY + 1) {
            return Err(Error::Invalid(format!(
                "a device holds at most {MOST_RANGES} ranges, whose bounds are keys of up to {MAX_KEY} bytes"
            )));
        }
        Ok(())
    }
}

/// The ranges that a device holds. A change takes effect at its next sync.
pub struct Scope(Replica);

impl Replica {
    /// The ranges of a replica that was made by [`clone_only`](Replica::clone_only). A full replica has all keys, and
    /// that cannot be changed.
    pub fn scope(&self) -> Scope {
        Scope(self.clone())
    }
}

impl Scope {
    /// What this device waits for, in a sentence for its crew, if the last depot that it synced with lacked its mainline.
    pub fn obstacle(&self) -> Result<Option<String>> {
        let session = self.0.session()?;
        crate::tables::HITCH.get(&session, &())?.map(|hitch| hitch.describe(&self.0, &session)).transpose()
    }

    /// Whether the replica is a device.
    pub fn is_partial(&self) -> Result<bool> {
        SCOPE.has(&self.0.session()?, &())
    }

    /// Whether it was made by [`clone_first`](Replica::clone_first), and has yet to become a full van.
    pub fn is_widening(&self) -> Result<bool> {
        WIDENING.has(&self.0.session()?, &())
    }

    /// The keys that it has been told to hold.
    pub fn wanted(&self) -> Result<Coverage> {
        Ok(SCOPE.get(&self.0.session()?, &())?.map_or_else(Coverage::all, |wanted| wanted.0))
    }

    /// The keys that its `main` holds now. A dropped range stays until all the device's work in it is in mainline.
    pub fn held(&self) -> Result<Coverage> {
        let session = self.0.session()?;
        let slice = Slice::under(&session, current(&session)?.mainline.ledger)?;
        Ok(slice.map_or_else(Coverage::all, |slice| slice.coverage))
    }

    /// Has it hold these keys too.
    pub fn add(&self, keys: &Coverage) -> Result<()> {
        self.change(|wanted| wanted.union(keys))
    }

    /// Has it stop holding these keys. That deletes nothing from the fleet's data.
    pub fn remove(&self, keys: &Coverage) -> Result<()> {
        self.change(|wanted| wanted.without(keys))
    }

    /// Has it hold just these keys.
    pub fn set(&self, keys: &Coverage) -> Result<()> {
        self.change(|_| keys.clone())
    }

    fn change(&self, change: impl Fn(Coverage) -> Coverage) -> Result<()> {
        // Dropping a range may be how a full disk gets room.
        self.0.despite_full_disk(|| {
            let _turn = self.0.lock(Lock::Links)?;
            let (session, mut batch) = (self.0.session()?, Batch::default());
            let is_full =
                || Error::Invalid("a full replica holds every key; clone a device with --only".into());
            let Wanted(before) = SCOPE.get(&session, &())?.ok_or_else(is_full)?;
            let wanted = change(before.clone());
            Access::require_readable(&self.0.identity(&session)?.certificate, &wanted.without(&before))?;
            Wanted::check(&wanted)?;
            if !wanted.covers(&before) && WIDENING.has(&session, &())? {
                return Err(Error::Invalid(
                    "this van is on its way to holding every key, and so drops none".into(),
                ));
            }
            SCOPE.expect_unchanged(&mut batch, &session, &())?;
            Wanted(wanted).store(&mut batch);
            Ok(session.commit(batch)?)
        })
    }

    /// Makes an unfinished clone a device, if it is to hold `only` some keys. One that resumes must be of the same kind.
    #[doc(hidden)]
    pub fn begin(&self, only: Option<Coverage>, widens: bool) -> Result<()> {
        let (session, mut batch) = (self.0.session()?, Batch::default());
        let begun = |how| {
            Error::Invalid(format!(
                "this clone was begun {how} --only or --first; resume it so, or use a new directory"
            ))
        };
        let member = self.0.identity(&session)?.certificate;
        match (only.or(Access::of(&member).only), SCOPE.has(&session, &())?) {
            (None, false) => Ok(()),
            (None, true) => Err(begun("with")),
            (Some(_), false) if current(&session)?.mainline != Mainline::default() => Err(begun("without")),
            (Some(only), _) => {
                Access::require_readable(&member, &if widens { Coverage::all() } else { only.clone() })?;
                Wanted(only).store(&mut batch);
                migration::mark_as_device(&session, &mut batch, true)?;
                match widens {
                    true => WIDENING.set(&mut batch, &(), &()),
                    false => WIDENING.remove(&mut batch, &()),
                }
                Ok(session.commit(batch)?)
            }
        }
    }

    /// Refuses a device something that only a full replica can do.
    #[doc(hidden)]
    pub fn require_full(&self, to: &str) -> Result<()> {
        if self.is_partial()? {
            return Err(Error::Invalid(format!("a device cannot {to}; sync it with a depot or a full van")));
        }
        Ok(())
    }
}
