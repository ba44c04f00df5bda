//! Keeping reads and writes within the keys that a version holds.

use std::sync::Arc;

use itertools::Either;
use larch_history::{BranchHead, Slice, key_not_held};
use larch_store::Session;
use larch_tree::{Coverage, KeyRange};

use crate::{Error, Result};

/// The keys that one version holds. On a full replica that is all of them, and no check fails.
#[derive(Clone)]
pub struct Bounds {
    /// If it could not be read, then no key can.
    slice: Result<Option<Arc<Slice>>, Arc<Error>>,
    skips_gaps: bool,
}

impl Bounds {
    pub fn of(session: &Session, head: &BranchHead) -> Bounds {
        let slice = Slice::under(session, head.mainline.ledger);
        Bounds { slice: slice.map(|it| it.map(Arc::new)).map_err(Arc::new), skips_gaps: false }
    }

    /// For a part of a mainline that a depot has made again.
    pub fn of_slice(slice: Slice) -> Bounds {
        Bounds { slice: Ok(Some(Arc::new(slice))), skips_gaps: false }
    }

    /// The same, where any range stands for its part that is held, as [`KeyRange::ALL`] always does.
    pub fn skipping_gaps(&self) -> Bounds {
        Bounds { skips_gaps: true, ..self.clone() }
    }

    #[inline]
    pub fn slice(&self) -> Result<Option<&Slice>> {
        self.slice.as_ref().map(Option::as_deref).map_err(|error| Error::Shared(error.clone()))
    }

    #[inline]
    pub fn require_key(&self, key: &[u8]) -> Result<()> {
        match self.slice()? {
            Some(slice) if !slice.coverage.contains(key) => Err(key_not_held(key)),
            _ => Ok(()),
        }
    }

    /// For a write to every key of `range`.
    pub fn require_all_of(&self, range: &KeyRange) -> Result<()> {
        let lacking = self.slice()?.map(|slice| Coverage::from(range.clone()).without(&slice.coverage));
        lacking.filter(|it| !it.is_empty()).map_or(Ok(()), |it| Err(Error::NotHeld(it.to_string())))
    }

    /// For a read of `range`.
    pub fn require_range(&self, range: &KeyRange) -> Result<()> {
        if self.skips_gaps || *range == KeyRange::ALL {
            self.slice().map(drop)
        } else {
            self.require_all_of(range)
        }
    }

    /// What `read` gives for `range`, or else only the refusal.
    pub fn reading<T, I: Iterator<Item = Result<T>>>(
        &self,
        range: KeyRange,
        read: impl FnOnce(KeyRange) -> I,
    ) -> Either<I, std::iter::Once<Result<T>>> {
        match self.require_range(&range) {
            Ok(()) => Either::Left(read(range)),
            Err(refusal) => Either::Right(std::iter::once(Err(refusal))),
        }
    }

    /// The parts of `range` that are held, ascending.
    pub fn parts_of(&self, range: KeyRange) -> Vec<KeyRange> {
        match &self.slice {
            Ok(Some(slice)) => slice.coverage.intersection(&range.into()).ranges().collect(),
            _ => vec![range],
        }
    }

    /// What `compare` gives for the parts of `range` that both hold. A key that only one holds has not changed.
    pub fn comparing<T, I: Iterator<Item = Result<T>>, F: FnMut(KeyRange) -> I>(
        &self,
        other: &Bounds,
        range: KeyRange,
        compare: F,
    ) -> impl Iterator<Item = Result<T>> + use<T, I, F> {
        let shared =
            |range| Vec::from_iter(self.parts_of(range).into_iter().flat_map(|it| other.parts_of(it)));
        self.reading(range, |range| other.reading(range, |range| shared(range).into_iter().flat_map(compare)))
    }
}
