//! What a bundle's maker has and what it lacks, which on a link would be said as the need arose.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::Session;
use larch_tree::Hash;
use larch_trust::{Certificate, Role};

use super::header::{Bundle, Header};
use crate::history::{CommitId, Ledger, MainlineId, tables};
use crate::replica::custody::{Hops, InCommon, Mirrored};
use crate::replica::{current, inbox, retained};
use crate::sync::message::tagged::tagged;
use crate::tables::{DEPOTS_AT, UNKEPT};
use crate::{Replica, Result};

tagged! {
    #[derive(Clone, Debug, Default)]
    pub struct Outlook {
        /// Ledgers that the maker's own covers, each about twice as far back as the last.
        1 => ledgers: Vec<Hash>,
        /// Commits that depots lack, and that the maker lacks too.
        2 => sought: Hops,
        3 => mirrored: Option<Mirrored>,
        /// In a reply: whose bundle it answers, and the mainline that that replica had.
        4 => answers: Option<(String, MainlineId)>,
        /// From a van: the depots' own commits that it has yet to take a second copy of.
        5 => unkept: Vec<CommitId>,
    }
}

impl Outlook {
    pub fn of(maker: &Replica, session: &Session, request: Option<&Bundle>) -> Result<Outlook> {
        let mut lacking = if maker.is_depot() { awaited(maker, session)? } else { maker.sought(session)? };
        for id in lacking.keys().copied().collect_vec() {
            if tables::COMMITS.has(session, &id)? {
                lacking.remove(&id);
            }
        }
        let wants_copies = !maker.is_depot() && maker.has_room_for_copies()?;
        Ok(Outlook {
            ledgers: landmarks(session)?,
            sought: lacking,
            mirrored: Mirrored::read(session, &*maker.roster(session)?)?,
            answers: request.and_then(|it| Some((it.maker.clone(), *it.makers_mainlines.first()?))),
            unkept: if wants_copies { UNKEPT.keys(session)? } else { Vec::new() },
        })
    }
}

/// What a depot's inbox waits for, and what it has accepted.
fn awaited(depot: &Replica, session: &Session) -> Result<Hops> {
    let needed = inbox(session)?.waiting.into_iter().flat_map(|(_, needs)| needs);
    let accepted = depot.barred(session)?.into_iter().filter(|it| it.is_accepted).map(|it| it.id);
    Ok(needed.chain(accepted).map(|id| (id, 0)).collect())
}

/// However far back two replicas parted, one of these is at most about twice as far.
fn landmarks(session: &Session) -> Result<Vec<Hash>> {
    let own = current(session)?.mainline.ledger;
    let kept: Vec<Ledger> = tables::LEDGERS.all(session).map_ok(|(_, it)| it.ledger).try_collect()?;
    let (mut chosen, mut least) = (BTreeSet::from([own.hash()]), 1);
    for ledger in kept.into_iter().sorted_by_key(|it| std::cmp::Reverse(it.len())) {
        let distance = own.len().saturating_sub(ledger.len());
        if distance >= least && own.covers(session, ledger)? {
            chosen.insert(ledger.hash());
            least = 2 * distance;
        }
    }
    // Depots that merge in different orders share only the ledgers at which they met.
    for item in DEPOTS_AT.all(session) {
        let ledger = item?.1.ledger;
        chosen.extend(own.covers(session, ledger)?.then(|| ledger.hash()));
    }
    Ok(Vec::from_iter(chosen))
}

impl Replica {
    /// On a depot, how many commits of the mainline that another depot answers are still lacking there. The first bundle
    /// of a round starts from what the two last had in common, which is too late if the other has since been restored.
    pub(super) fn count_unreceived(
        &self,
        reply: &Header,
        maker: &Certificate,
        carried: &BTreeSet<CommitId>,
    ) -> Result<u64> {
        let Some((asker, asked)) = &reply.outlook.answers else { return Ok(0) };
        if !self.is_depot() || maker.role() != Role::Depot || asker != self.name() {
            return Ok(0);
        }
        let session = self.session()?;
        let asked = retained(&session, *asked)?.unwrap_or(current(&session)?.mainline).ledger;
        let common = InCommon::among(&session, &reply.mainlines, &reply.outlook.ledgers)?.ledger;
        // A reply carries all that its maker has merged beyond this.
        let base = tables::LEDGERS.get(&session, &reply.ledger_base)?.map(|it| it.ledger).unwrap_or_default();
        let mut lacking = 0;
        for gained in asked.gained_since(&session, common) {
            let (id, _) = gained?;
            lacking += u64::from(!carried.contains(&id) && !base.has_merged(&session, id)?);
        }
        Ok(lacking)
    }

    /// Stores what the maker of a bundle has and lacks, once the bundle is applied. Returns whether it is a depot's
    /// answer to this van's mainline, and leaves the van where it was, because the depot lacks some of that.
    pub(super) fn take_outlook(&self, header: &Header, maker: &Certificate) -> Result<bool> {
        let (session, outlook) = (self.session()?, &header.outlook);
        let common = InCommon::among(&session, &header.mainlines, &outlook.ledgers)?;
        let is_from_depot = maker.role() == Role::Depot;
        if self.is_depot() {
            return is_from_depot.then(|| self.note_in_common(maker, common)).transpose().map(|_| false);
        }
        outlook.mirrored.map(|word| self.note_mirrored(word)).transpose()?;
        let own = current(&session)?.mainline;
        let is_stranded = is_from_depot
            && outlook.answers == Some((self.name().into(), own.id()))
            && header.mainlines.first() != Some(&own.id());
        let hops = |hops: &u8| hops.saturating_add(u8::from(!is_from_depot));
        let mut sought: Hops = outlook.sought.iter().map(|(id, it)| (*id, hops(it))).collect();
        // The depot can name only what it knows to wait for, and to tell it would cost one more trip.
        if is_stranded && common.ledger.len() > 0 {
            for gained in own.ledger.gained_since(&session, common.ledger) {
                let (id, _) = gained?;
                sought.extend(tables::COMMITS.has(&session, &id)?.then_some((id, 0)));
            }
        }
        self.note_sought(maker.name(), sought, common.mainline).map(|()| is_stranded)
    }
}
