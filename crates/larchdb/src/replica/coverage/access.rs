//! What a member's certificate lets it read and write.

use bytes::Bytes;
use larch_tree::{Coverage, Nodes};
use larch_trust::{Certificate, KeySpan, Refusal, Restriction};
use serde::{Deserialize, Serialize};

use crate::history::{HeldCommit, first_outside, plain_record};
use crate::{Error, Result};

/// They are in its certificate, which goes in every greeting and every commit.
const MOST_BYTES_OF_RANGES: usize = 8 << 10;

/// The limits that an [invitation](crate::Replica::invite_limited) puts on a member. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The only keys that it may be given, or write. Such a member is always a device.
    pub only: Option<Coverage>,
    /// Whether it may write no key.
    pub is_read_only: bool,
}

plain_record!(Access);

impl Access {
    pub(crate) fn of(member: &Certificate) -> Access {
        let span = |(start, end): KeySpan| (Bytes::from(start), end.map(Bytes::from));
        let limits = member.restrictions().iter().filter_map(Restriction::ranges);
        let limits = limits.map(|spans| Coverage::from(Vec::from_iter(spans.into_iter().map(span))));
        Access {
            only: limits.reduce(|all, next| all.intersection(&next)),
            is_read_only: member.restrictions().iter().any(Restriction::is_read_only),
        }
    }

    pub(crate) fn restrictions(&self) -> Vec<Restriction> {
        let span = |(start, end): &(Bytes, Option<Bytes>)| (start.to_vec(), end.as_deref().map(Vec::from));
        let ranges = self
            .only
            .iter()
            .map(|only| Restriction::to_ranges(&Vec::from_iter(only.spans().iter().map(span))));
        self.is_read_only.then(Restriction::read_only).into_iter().chain(ranges).collect()
    }

    pub(crate) fn check_size(&self) -> Result<()> {
        if crate::encoding::encode(&self.only).len() > MOST_BYTES_OF_RANGES {
            return Err(Error::Invalid(format!(
                "the bounds of an invitation's ranges may take at most {MOST_BYTES_OF_RANGES} bytes"
            )));
        }
        Ok(())
    }

    pub(crate) fn require_readable(member: &Certificate, keys: &Coverage) -> Result<(), Refusal> {
        match Access::of(member).only {
            Some(only) if !only.covers(keys) => Err(Refusal::OutsideRanges { name: member.name().into() }),
            _ => Ok(()),
        }
    }

    pub(crate) fn require_writer(member: &Certificate) -> Result<(), Refusal> {
        match member.restrictions().iter().any(Restriction::is_read_only) {
            true => Err(Refusal::ReadOnly { name: member.name().into() }),
            false => Ok(()),
        }
    }

    /// Refuses a commit that writes a key which its author may not.
    pub(crate) fn require_allowed(nodes: &dyn Nodes, held: &HeldCommit) -> Result<()> {
        let (author, trees) = (&held.commit.certificate, held.keyed_trees());
        if trees.iter().any(|tree| !tree.is_empty()) {
            Access::require_writer(author)?;
        }
        match Access::of(author).only {
            Some(only) if first_outside(nodes, trees, &only)?.is_some() => {
                Err(Refusal::OutsideRanges { name: author.name().into() }.into())
            }
            _ => Ok(()),
        }
    }
}
