//! Which facts about members a bundle carries, and which decisions a reply shows its maker to lack.

use std::collections::BTreeSet;

use larch_core::replica::review::FreshStarts;
use larch_history::CommitId;
use larch_records::encoding::encode;
use larch_trust::{Fact, Roster};

use super::header::{Bundle, Header};
use crate::{Access, Replica, Result};

/// For adoptions of commits that the bundle does not carry.
const SPARE_BYTES: usize = 256 << 10;

/// All that the recipient needs. Adoptions grow with every change of key and matter only with their commits, so
/// besides those of the `carried` ones only the newest go.
/// A reply to a van leaves out the decisions and revocations that its `request` carried. A depot gets them all, and so can
/// [count](count_decisions_left) those that the reply's maker lacks.
pub fn facts_to_carry(
    roster: &Roster,
    is_for_depot: bool,
    request: Option<&Bundle>,
    carried: impl Iterator<Item = CommitId>,
) -> Vec<Fact> {
    let (carried, mut bytes) = (BTreeSet::from_iter(carried.map(|id| id.hash.0)), 0);
    let newest_first = roster.facts().rev().filter(|fact| match fact {
        Fact::Adopted(adoption) if !fact.is_voucher() && !adoption.lists_any(&carried) => {
            bytes += if bytes <= SPARE_BYTES { encode(fact).len() } else { 0 };
            bytes <= SPARE_BYTES
        }
        Fact::Decided(_) | Fact::Revoked(_)
            if !is_for_depot && request.is_some_and(|it| it.known_facts.contains(&fact.id())) =>
        {
            false
        }
        fact => is_for_depot || fact.for_vans(),
    });
    let mut facts = Vec::from_iter(newest_first.cloned());
    facts.reverse();
    facts
}

/// How many decisions `depot` knows of and the maker of `reply` does not. Applying the reply has told it all the others.
pub fn count_decisions_left(depot: &Replica, reply: &Header) -> Result<u64> {
    let session = depot.session()?;
    let roster = depot.roster(&session)?;
    let mut theirs = Roster::new(roster.fleet());
    reply.facts.iter().for_each(|fact| theirs.recall(fact.clone()));
    let ours = facts_to_carry(&roster, true, None, std::iter::empty());
    let all_fit = ours.len() == roster.facts().count();
    let facts = ours.iter().filter(|fact| !theirs.has(fact)).filter(|fact| match fact {
        // Any depot can renew a certificate again.
        Fact::Admitted(admitted) => {
            let access =
                |roster: &Roster| roster.member(&admitted.key()).map(|it| Access::of(it.certificate));
            access(&theirs) != access(&roster)
        }
        Fact::Adopted(_) => all_fit || fact.is_voucher(),
        Fact::Ruled(ruling) => {
            theirs.ruling().is_none_or(|it| it.rank() < ruling.rank()) && roster.ruling() == Some(ruling)
        }
        Fact::Revoked(_) | Fact::Endorsed(_) | Fact::Decided(_) => true,
    });
    let lacks_fresh_starts = !FreshStarts::read(&session)?.are_among(&reply.outlook.fresh_starts);
    Ok(facts.count() as u64 + u64::from(lacks_fresh_starts))
}
