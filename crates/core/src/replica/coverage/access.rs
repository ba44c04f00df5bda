//! What a member's certificate lets it read and write.

use bytes::Bytes;
use larch_history::{BranchHead, HeldCommit, first_outside};
use larch_tree::{Coverage, Nodes};
use larch_trust::{Certificate, KeySpan, Refusal, Restriction};
use serde::{Deserialize, Serialize};

use crate::tables::plain_record;
use crate::{Error, Result};

/// They are in its certificate, which goes in every greeting and every commit.
const MOST_BYTES_OF_RANGES: usize = 16 << 10;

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
    #[doc(hidden)]
    pub fn of(member: &Certificate) -> Access {
        let span = |(start, end): KeySpan| (Bytes::from(start), end.map(Bytes::from));
        let limits = member.restrictions().iter().filter_map(Restriction::ranges);
        let limits = limits.map(|spans| Coverage::from(Vec::from_iter(spans.into_iter().map(span))));
        Access {
            only: limits.reduce(|all, next| all.intersection(&next)),
            is_read_only: member.restrictions().iter().any(Restriction::is_read_only),
        }
    }

    /// Whether it denies anything.
    pub fn is_limited(&self) -> bool {
        *self != Access::default()
    }

    /// What both allow.
    pub(crate) fn within(&self, other: &Access) -> Access {
        Access {
            only: self.only.iter().chain(&other.only).cloned().reduce(|all, next| all.intersection(&next)),
            is_read_only: self.is_read_only || other.is_read_only,
        }
    }

    /// Whether it allows all that `other` does.
    pub(crate) fn covers(&self, other: &Access) -> bool {
        self.within(other) == *other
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
        if self.restrictions().iter().map(Restriction::bytes).sum::<usize>() > MOST_BYTES_OF_RANGES {
            return Err(Error::Invalid(format!(
                "the bounds of an invitation's ranges may take at most {MOST_BYTES_OF_RANGES} bytes, not counting \
                 the start that each shares with the one before"
            )));
        }
        Ok(())
    }

    #[doc(hidden)]
    pub fn require_readable(member: &Certificate, keys: &Coverage) -> Result<(), Refusal> {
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

    /// A branch that is older than the `member`'s limits `holds` ranges that it may no longer write.
    pub(crate) fn require_saves_allowed(
        nodes: &dyn Nodes,
        member: &Certificate,
        head: &BranchHead,
        holds: &Coverage,
    ) -> Result<()> {
        match Access::of(member).only {
            Some(only) if head.sealed.differs_in(nodes, head.working, &holds.without(&only))? => {
                Err(Refusal::OutsideRanges { name: member.name().into() }.into())
            }
            _ => Ok(()),
        }
    }

    /// Whether a member's `new` certificate would have let it make a commit of its `old` one. `held` is that commit, if it is here.
    pub(crate) fn may_adopt(
        nodes: &dyn Nodes,
        new: &Certificate,
        old: &Certificate,
        held: Option<&HeldCommit>,
    ) -> Result<bool> {
        match held {
            _ if Access::of(new).covers(&Access::of(old)) => Ok(true),
            Some(held) => Ok(Access::objection(nodes, new, held)?.is_none()),
            None => Ok(false),
        }
    }

    /// Refuses a commit that writes a key which its author may not.
    #[doc(hidden)]
    pub fn require_allowed(nodes: &dyn Nodes, held: &HeldCommit) -> Result<()> {
        Access::objection(nodes, &held.commit.certificate, held)?
            .map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    fn objection(nodes: &dyn Nodes, author: &Certificate, held: &HeldCommit) -> Result<Option<Refusal>> {
        let (access, trees, name) = (Access::of(author), held.keyed_trees(), || author.name().into());
        if access.is_read_only && trees.iter().any(|tree| !tree.is_empty()) {
            return Ok(Some(Refusal::ReadOnly { name: name() }));
        }
        let outside = access.only.map(|only| first_outside(nodes, trees, &only)).transpose()?.flatten();
        Ok(outside.map(|_| Refusal::OutsideRanges { name: name() }))
    }
}
