//! The rule by which Larch 0.1 settled two depots that had revoked each other: the senior one won.
//!
//! That let a stolen founder back in, so it decides nothing new. It only tells which answers a replica of 0.1 was
//! ignoring when it was upgraded.

use std::collections::BTreeSet;

use crate::keys::shorten;
use crate::{Fact, FactId, Revocation};

/// The revocations among `facts` by which a revoked depot struck back at its revoker, and which 0.1 held void.
/// Those of other members are left to count, since one may be an honest word about a stolen van.
pub fn void_answers(facts: &[Fact]) -> BTreeSet<FactId> {
    let mut revocations = Vec::from_iter(facts.iter().filter_map(|fact| match fact {
        Fact::Revoked(revocation) => Some(revocation),
        _ => None,
    }));
    revocations.sort_by_cached_key(|it| (it.who().role(), it.by().seniority(), it.id()));
    let (mut in_force, mut void) = (Vec::<&Revocation>::new(), BTreeSet::new());
    for revocation in revocations {
        let mut against = in_force.iter().filter(|earlier| undermines(earlier, revocation)).peekable();
        if against.peek().is_none() {
            in_force.push(revocation);
        } else if against.any(|earlier| revocation.shuts_out(earlier.by())) {
            void.insert(revocation.id());
        }
    }
    void
}

fn undermines(earlier: &Revocation, later: &Revocation) -> bool {
    let out = earlier.who().key();
    later.by().chain().any(|(signer, grant)| signer == out && !earlier.keeps(&grant.mark()))
        || later.by().key() == out && !earlier.keeps(&shorten(later.id()))
}
