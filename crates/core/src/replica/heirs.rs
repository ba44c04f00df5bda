//! Whose dates a depot was cloned with, and who was cloned with its own.
//!
//! A disk image may be cloned before it learns what it has lost. So a depot remembers its *heirs*, and whenever it finds
//! a gap in dates that it gave them, it says so to every depot. A clone also keeps watch for its ancestors, which may
//! have retired by the time that a van brings one of their lost mainlines.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use super::lapses::Lapse;
use super::{Lock, commit_if_any};
use crate::tables::{ANCESTRY, HEIR_LAPSES, HEIRS, plain_record};
use crate::{Replica, Result};

crate::tables::own_tables!();

plain_record!(Ancestry, Heir, HeirLapse);

/// Each clone through which this depot's dates have come, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ancestry(Vec<Descent>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Descent {
    source: PublicKey,
    heir: Heir,
}

/// A depot that was cloned with another's dates, up to some time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Heir {
    pub key: PublicKey,
    pub until: u64,
}

/// A gap in the dates that `heir` was cloned with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeirLapse {
    heir: PublicKey,
    start: u64,
    end: u64,
}

impl Ancestry {
    pub fn read(session: &Session) -> Result<Ancestry> {
        Ok(ANCESTRY.get(session, &())?.unwrap_or_default())
    }

    /// Stores the ancestry of an `heir` of the `source`, whose own this is.
    pub(super) fn store_for(mut self, batch: &mut Batch, heir: Heir, source: PublicKey) {
        self.0.push(Descent { source, heir });
        ANCESTRY.set(batch, &(), &self);
    }

    /// The time up to which this depot has the dates of that `ancestor`.
    pub(super) fn until(&self, ancestor: PublicKey) -> Option<u64> {
        self.0.iter().find(|it| it.source == ancestor).map(|it| it.heir.until)
    }

    /// The depot on which these dates began.
    pub(super) fn first_source(&self) -> Option<PublicKey> {
        self.0.first().map(|it| it.source)
    }

    pub(super) fn cloned_at(&self) -> Option<u64> {
        self.0.last().map(|it| it.heir.until)
    }
}

impl HeirLapse {
    pub fn all(session: &Session) -> Result<BTreeSet<HeirLapse>> {
        HEIR_LAPSES.all(session).map_ok(|(_, lapse)| lapse).collect()
    }

    fn store(&self, batch: &mut Batch) {
        HEIR_LAPSES.set(batch, &digest("larch lapse of an heir", self), self);
    }
}

/// The gaps that others have found in the dates that this depot was cloned with.
pub(super) fn inherited_lapses(session: &Session) -> Result<Vec<Lapse>> {
    let Ancestry(descents) = Ancestry::read(session)?;
    let is_ours = |lapse: &HeirLapse| descents.iter().any(|it| it.heir.key == lapse.heir);
    Ok(HeirLapse::all(session)?.into_iter().filter(is_ours).map(|it| it.start..it.end).collect())
}

/// For the `lapse` of a disk image that `started_after` some time. An heir from before that has sound dates.
pub(super) fn pass_on(session: &Session, batch: &mut Batch, lapse: &Lapse, started_after: u64) -> Result<()> {
    for item in HEIRS.all(session) {
        let (_, Heir { key, until }) = item?;
        if until >= started_after.max(lapse.start) {
            HeirLapse { heir: key, start: lapse.start, end: lapse.end.min(until) }.store(batch);
        }
    }
    Ok(())
}

impl Replica {
    /// Comes before that depot is given any dates, so it hears of each lapse either with them or later.
    pub(super) fn note_heir(&self, key: PublicKey) -> Result<()> {
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        HEIRS.set(&mut batch, &digest("larch heir", &key), &Heir { key, until: self.now() });
        Ok(session.commit(batch)?)
    }

    /// Keeps other depots' lapses too, for heirs that never link to their sources.
    #[doc(hidden)]
    pub fn hear_heir_lapses(&self, heard: &BTreeSet<HeirLapse>) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        heard.difference(&HeirLapse::all(&session)?).for_each(|lapse| lapse.store(&mut batch));
        commit_if_any(&session, batch)
    }
}
