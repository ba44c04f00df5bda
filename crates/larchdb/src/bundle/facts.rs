//! Which facts about members a bundle carries.

use std::collections::BTreeSet;

use larch_trust::{Fact, Roster};

use crate::encoding::encode;
use crate::history::CommitId;

/// For adoptions of commits that the bundle does not carry.
const SPARE_BYTES: usize = 256 << 10;

/// All that the recipient needs. Adoptions grow with every change of key and matter only with their commits, so
/// besides those of the `carried` ones only the newest go.
pub fn facts_to_carry(
    roster: &Roster,
    is_for_depot: bool,
    carried: impl Iterator<Item = CommitId>,
) -> Vec<Fact> {
    let (carried, mut bytes) = (BTreeSet::from_iter(carried.map(|id| id.hash.0)), 0);
    let newest_first = roster.facts().rev().filter(|fact| match fact {
        Fact::Adopted(adoption) if !fact.is_voucher() && !adoption.lists_any(&carried) => {
            bytes += if bytes <= SPARE_BYTES { encode(fact).len() } else { 0 };
            bytes <= SPARE_BYTES
        }
        fact => is_for_depot || fact.for_vans(),
    });
    let mut facts = Vec::from_iter(newest_first.cloned());
    facts.reverse();
    facts
}
