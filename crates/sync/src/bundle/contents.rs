//! Choosing what goes in a bundle.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::commits::Gate;
use larch_core::replica::custody::InCommon;
use larch_core::replica::{current, held, retained};
use larch_history::{CommitId, HeldCommit, Ledger, Mainline, MainlineId};
use larch_store::Session;
use larch_tree::Hash;
use larch_trust::Role;

use super::bulk_base::BulkBase;
use super::header::{Bundle, Leg};
use super::legs::choose_legs;
use super::offers;
use super::safekeeping::Safekept;
use super::write::Scope;
use crate::exchange::Exchange;
use crate::tables::DEPOTS_AT;
use crate::{Replica, Result, tables};

/// A bundle's contents, before they are encoded.
#[derive(Default)]
pub struct Contents {
    pub commits: Vec<HeldCommit>,
    /// A ledger that the recipient is known to have. With none, the first commit's goes whole.
    pub ledger_base: Ledger,
    /// What the trees of bulk commits are deltas from.
    pub bulk_base: Mainline,
    pub legs: Vec<Leg>,
    /// Legs that a recipient takes only if they fit.
    pub offered: Vec<Leg>,
    pub safekept: Safekept,
    /// The commits include all that mainline has merged beyond each of these ledgers.
    pub carries_since: Vec<Hash>,
}

pub fn choose(exchange: &Exchange, session: &Session, scope: &Scope) -> Result<Contents> {
    let (maker, nothing) = (&exchange.replica, Mainline::default().id());
    let (starts, request) = match scope {
        Scope::Commits => {
            return Ok(Contents {
                offered: offers::choose(exchange, session),
                ..for_anyone(maker, session)?
            });
        }
        Scope::Whole => (vec![nothing], None),
        Scope::Since(start) => (vec![*start], None),
        Scope::Reply(request) if request.role == Role::Depot => return for_depot(maker, session, request),
        Scope::Reply(request) => (request.makers_mainlines.clone(), Some(&**request)),
    };
    let known = starts.iter().filter_map(|id| retained(session, *id).transpose()).next().transpose()?;
    // An overlay may not fit, and the commits must be taken all the same.
    let (offered, legs): (Vec<_>, Vec<_>) = choose_legs(exchange, session, starts, request)?
        .into_iter()
        .partition(|leg| leg.overlay_since.is_some());
    let safekept = Safekept::choose(maker, session, &legs, request)?;
    let mut ids = BTreeSet::new();
    if !maker.duties().keeps_history && !matches!(scope, Scope::Whole) {
        ids = bound_for_depots(maker, session)?;
        ids.extend(request.iter().flat_map(|it| it.outlook.sought.keys()));
    } else if let Some(request) = request {
        // A van gets other crews' work from a depot through mainline. Its own it may have lost.
        for id in tables::INBOX.keys(session)? {
            ids.extend((held(session, id)?.author() == request.maker).then_some(id));
        }
    }
    let known = known.unwrap_or_default();
    Ok(Contents { legs, offered, safekept, ..Contents::of(session, ids, known.ledger, known)? })
}

impl Contents {
    /// Those of `ids` that are here.
    fn of(
        session: &Session,
        ids: BTreeSet<CommitId>,
        ledger: Ledger,
        mainline: Mainline,
    ) -> Result<Contents> {
        let commits: Vec<_> =
            ids.iter().filter_map(|id| tables::COMMITS.get(session, id).transpose()).try_collect()?;
        Ok(Contents {
            ledger_base: if commits.is_empty() { Ledger::default() } else { ledger },
            bulk_base: if commits.iter().any(|held| held.commit.bulk) {
                mainline
            } else {
                Mainline::default()
            },
            commits,
            ..Contents::default()
        })
    }
}

/// What a sync would offer to any depot: the inbox, barred commits, and those that depots are said to lack.
fn bound_for_depots(maker: &Replica, session: &Session) -> Result<BTreeSet<CommitId>> {
    let mut ids = BTreeSet::from_iter(tables::INBOX.keys(session)?);
    ids.extend(Gate::open(maker, session)?.barred()?.iter().map(|it| it.id));
    ids.extend(maker.sought(session)?.keys());
    Ok(ids)
}

fn merged_since(session: &Session, common: Ledger) -> Result<Vec<CommitId>> {
    current(session)?.mainline.ledger.gained_since(session, common).map_ok(|(id, _)| id).try_collect()
}

pub fn mainline_or_nothing(session: &Session, id: Option<MainlineId>) -> Result<Mainline> {
    Ok(id.map(|id| retained(session, id)).transpose()?.flatten().unwrap_or_default())
}

/// For a recipient that is not known. A depot adds all that any other depot may lack of its mainline.
pub fn for_anyone(maker: &Replica, session: &Session) -> Result<Contents> {
    let mut ids = bound_for_depots(maker, session)?;
    let roster = maker.roster(session)?;
    let (mut bases, mut carries_since) = (Vec::new(), Vec::new());
    let others = roster.depots().filter(|it| maker.duties().keeps_history && it.name() != maker.name());
    let mut known: Vec<_> = others.map(|it| DEPOTS_AT.get(session, &it.name().into())).try_collect()?;
    // One that was never met would need everything. If the bundle is for that one after all, its reply says so.
    if known.iter().any(Option::is_some) {
        known.retain(Option::is_some);
    }
    for common in known.into_iter().map(Option::unwrap_or_default) {
        ids.extend(merged_since(session, common.ledger)?);
        carries_since.push(common.ledger.hash());
        bases.push(common.mainline);
    }
    let bulk = tables::BULK.keys(session)?;
    let seekers = maker.sought_by_each(session)?.into_iter().filter_map(|it| {
        let hops = bulk.iter().filter_map(|id| it.commits.get(id)).min()?;
        Some((*hops, it.in_common))
    });
    // What a depot said itself counts before what a van passed on, since the van may have the mainline that was lost.
    bases.extend(seekers.min_set_by_key(|(hops, _)| *hops).into_iter().map(|(_, base)| base));
    bases.extend(BulkBase::read(session, &ids)?.map(|it| it.mainline));
    let bases: Vec<_> = bases.into_iter().map(|id| mainline_or_nothing(session, id)).try_collect()?;
    // The maker's own mainline is only a guess. A restored depot may have a longer one, and never have had this.
    let bulk_base = bases.into_iter().min_by_key(|it| it.ledger.len()).unwrap_or(current(session)?.mainline);
    Ok(Contents { carries_since, ..Contents::of(session, ids, Ledger::default(), bulk_base)? })
}

/// Depots merge for themselves, so they need the commits and not the mainline.
fn for_depot(maker: &Replica, session: &Session, request: &Bundle) -> Result<Contents> {
    let common = InCommon::among(session, &request.makers_mainlines, &request.outlook.ledgers)?;
    let mut ids = bound_for_depots(maker, session)?;
    ids.extend(merged_since(session, common.ledger)?);
    ids.extend(request.outlook.sought.keys());
    let contents = Contents::of(session, ids, common.ledger, mainline_or_nothing(session, common.mainline)?)?;
    Ok(Contents { carries_since: vec![common.ledger.hash()], ..contents })
}
