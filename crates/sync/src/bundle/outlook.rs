//! What a bundle's maker has and what it lacks, which on a link would be said as the need arose.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::commits::Gate;
use larch_core::replica::coverage::LedgerSearch;
use larch_core::replica::custody::{Hops, InCommon, Mirrored};
use larch_core::replica::heirs::HeirLapse;
use larch_core::replica::migration::editions::{ReviewEdition, SignedMergingEdition};
use larch_core::replica::review::{FreshStarts, HeardHolds};
use larch_core::replica::{current, inbox, retained};
use larch_history::{CommitId, Ledger, MainlineId};
use larch_records::tagged;
use larch_store::Session;
use larch_tree::Hash;
use larch_trust::{Certificate, Role};

use super::contents::Contents;
use super::header::{Bundle, Header, Leg};
use super::ledgers::LedgerNews;
use super::offers::left_behind_by;
use crate::exchange::safekeeping::Around;
use crate::exchange::slices::Ask;
use crate::tables::DEPOTS_AT;
use crate::{Replica, Result, tables};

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
        /// From a van: the commits that it has yet to take a second copy of.
        5 => unkept: Vec<CommitId>,
        /// The mainlines that the commits to keep safe refer to. With none, those are the ends of the only leg.
        40 => copies_refer_to: Option<Around>,
        /// From a depot: the bundle has all that its mainline has merged beyond each of these ledgers.
        41 => carries_since: Vec<Hash>,
        /// In a reply: the same, of the bundle that it answers, if its maker has applied that.
        42 => was_carried_since: Vec<Hash>,
        /// From a replica that begins a round: [ways to its mainline](super::offers).
        43 => offered: Vec<Leg>,
        /// In a van's reply: by how many commits the round leaves it behind.
        44 => left_behind_by: u64,
        /// Only from an earlier release.
        45 => merging_edition: Option<SignedMergingEdition>,
        /// Only from an earlier release.
        120 => review_edition: Option<ReviewEdition>,
        /// In a depot's reply: the holds that may concern the asker.
        121 => holds: HeardHolds,
        /// From a depot, unless it answers a van.
        122 => fresh_starts: FreshStarts,
        /// From a depot, unless it answers a van.
        180 => heir_lapses: BTreeSet<HeirLapse>,
        /// From a depot: whether it has damage that it has yet to mend.
        123 => is_damaged: bool,
        /// Not from 0.4.0 or earlier.
        124 => reads_replies: bool,
        /// From a depot that begins a round: its luggage names every file that it has.
        125 => names_all_files: bool,
        /// From a device: the slice that it wants.
        160 => ask: Option<Box<Ask>>,
        /// In a reply to a device: the mainline that it gives a slice of, if any.
        161 => sliced: Option<MainlineId>,
        162 => ledger_news: Option<LedgerNews>,
        /// Whether the maker can keep a commit that lacks its ledger.
        163 => knows_footings: bool,
        190 => attachments: Option<super::attachments::Luggage>,
    }
}

impl Outlook {
    pub fn of(
        maker: &Replica,
        session: &Session,
        request: Option<&Bundle>,
        contents: &Contents,
        is_for_depot: bool,
    ) -> Result<Outlook> {
        let mut lacking =
            if maker.duties().merges { awaited(maker, session)? } else { maker.sought(session)? };
        let inventory = maker.inventory()?;
        let lost = inventory.lost_history()?;
        lacking.extend(lost.commits.iter().map(|id| (*id, 0)));
        // The asker takes a depot's reply to have all of this ledger, which may only be that of a commit here.
        if maker.duties().merges && request.is_some_and(|it| it.role == Role::Depot) {
            for gained in contents.ledger_base.gained_since(session, current(session)?.mainline.ledger) {
                lacking.insert(gained?.0, 0);
            }
        }
        for id in lacking.keys().copied().collect_vec() {
            if tables::COMMITS.has(session, &id)? {
                lacking.remove(&id);
            }
        }
        let (ledgers, answers_a_van) = (landmarks(session)?, request.is_some_and(|it| it.role == Role::Van));
        Ok(Outlook {
            ledger_news: LedgerNews::of(
                &LedgerSearch { depot: maker, session },
                request,
                &ledgers,
                is_for_depot,
            )?,
            knows_footings: true,
            ledgers,
            sought: lacking,
            mirrored: Mirrored::read(session, &*maker.roster(session)?)?,
            answers: request.and_then(|it| Some((it.maker.clone(), *it.makers_mainlines.first()?))),
            unkept: maker.holdings().wanted(session)?,
            copies_refer_to: contents.safekept.named_ends(),
            carries_since: contents.carries_since.clone(),
            was_carried_since: match request {
                Some(request) if request.was_applied(session)? => request.outlook.carries_since.clone(),
                _ => Vec::new(),
            },
            offered: contents.offered.clone(),
            merging_edition: None,
            review_edition: None,
            holds: match request.filter(|it| maker.duties().merges && it.role == Role::Van) {
                Some(van) => HeardHolds::for_van(&van.maker, maker.review().holds()?.iter()),
                None => HeardHolds::default(),
            },
            fresh_starts: if answers_a_van { FreshStarts::default() } else { FreshStarts::read(session)? },
            heir_lapses: if answers_a_van { BTreeSet::new() } else { HeirLapse::all(session)? },
            is_damaged: inventory.has_known_damage()? || !lost.ledgers.is_empty(),
            reads_replies: true,
            names_all_files: false,
            ask: None,
            sliced: None,
            attachments: None,
            left_behind_by: request.map_or(Ok(0), |it| left_behind_by(maker, session, it))?,
        })
    }
}

/// What a depot's inbox waits for, and what it has accepted.
fn awaited(depot: &Replica, session: &Session) -> Result<Hops> {
    let needed = inbox(session)?.waiting.into_iter().flat_map(|(_, needs)| needs);
    let accepted =
        Gate::open(depot, session)?.barred()?.into_iter().filter(|it| it.is_accepted).map(|it| it.id);
    Ok(needed.chain(accepted).map(|id| (id, 0)).collect())
}

/// However far back two replicas parted, one of these is at most about twice as far.
fn landmarks(session: &Session) -> Result<Vec<Hash>> {
    let own = current(session)?.mainline.ledger;
    let kept: Vec<Ledger> = tables::LEDGERS.whole.all(session).map_ok(|(_, it)| it.ledger).try_collect()?;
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

/// Whether `theirs` is kept here, and it and `own` each have commits that the other lacks.
fn is_fork(session: &Session, own: Ledger, theirs: MainlineId) -> Result<bool> {
    let Some(theirs) = retained(session, theirs)? else { return Ok(false) };
    Ok(!own.covers(session, theirs.ledger)? && !theirs.ledger.covers(session, own)?)
}

impl Replica {
    /// How many commits of the mainline that a reply answers are lacking at its maker, and were not in the answered
    /// bundle. A depot's starts from what the two last had in common, which is too late if the other has since been
    /// restored. For a van, it may offer no way that fits.
    pub(super) fn count_unreceived(
        &self,
        reply: &Header,
        maker: &Certificate,
        carried: &BTreeSet<CommitId>,
    ) -> Result<u64> {
        let Some((asker, asked)) = &reply.outlook.answers else { return Ok(0) };
        let is_from_van = maker.role() == Role::Van;
        if asker != self.name() || !is_from_van && !self.duties().merges {
            return Ok(0);
        }
        let session = self.session()?;
        if is_from_van {
            let can_be_sent = self.duties().merges || self.vouched_head(&session)?.is_some();
            return Ok(if can_be_sent { reply.outlook.left_behind_by } else { 0 });
        }
        let asked = retained(&session, *asked)?.unwrap_or(current(&session)?.mainline).ledger;
        let common = InCommon::among(&session, &reply.mainlines, &reply.outlook.ledgers)?.ledger;
        // A reply carries all that its maker has merged beyond this.
        let base = tables::LEDGERS.get(&session, &reply.ledger_base)?.map(|it| it.ledger).unwrap_or_default();
        // The answered bundle left out only what all of these have. One that is not here says nothing.
        let mut sent_since = Vec::new();
        for hash in &reply.outlook.was_carried_since {
            let nothing = Some(Ledger::default()).filter(|it| it.hash() == *hash);
            sent_since.extend(tables::LEDGERS.get(&session, hash)?.map(|it| it.ledger).or(nothing));
        }
        let mut lacking = 0;
        for gained in asked.gained_since(&session, common) {
            let (id, _) = gained?;
            let merged = sent_since.iter().map(|ledger| ledger.has_merged(&session, id));
            let was_sent = merged.process_results(|mut merged| merged.contains(&false))?;
            // The base may be only the ledger of a commit that waits there.
            let is_there = base.has_merged(&session, id)? && !reply.outlook.sought.contains_key(&id);
            lacking += u64::from(!was_sent && !carried.contains(&id) && !is_there);
        }
        Ok(lacking)
    }

    /// Stores what the maker of a bundle has and lacks, once the bundle is applied. Returns whether it is a depot's
    /// answer to this van's mainline, and leaves the van where it was, because the depot lacks some of that. Or
    /// else whether it is a van's, whose mainline has forked from this one's.
    pub(super) fn take_outlook(&self, header: &Header, maker: &Certificate) -> Result<bool> {
        let (session, outlook) = (self.session()?, &header.outlook);
        let common = InCommon::among(&session, &header.mainlines, &outlook.ledgers)?;
        let is_from_depot = maker.role() == Role::Depot;
        if !is_from_depot {
            self.note_neighbour(header, maker.name())?;
        }
        if self.duties().merges && is_from_depot {
            LedgerNews::hear(
                outlook.ledger_news.as_ref(),
                &LedgerSearch { depot: self, session: &session },
                maker,
            )?;
        }
        if self.duties().merges && is_from_depot {
            // So the next round carries them, whichever depot begins it.
            self.note_sought(maker.name(), outlook.sought.clone(), common.mainline)?;
        }
        if self.duties().merges {
            return is_from_depot.then(|| self.note_in_common(maker, common)).transpose().map(|_| false);
        }
        outlook.mirrored.map(|word| self.note_mirrored(word)).transpose()?;
        if is_from_depot && outlook.answers.as_ref().is_some_and(|(asker, _)| asker == self.name()) {
            outlook.holds.clone().store(self)?;
        }
        let own = current(&session)?.mainline;
        let is_stranded = if is_from_depot {
            outlook.answers == Some((self.name().into(), own.id()))
                && header.mainlines.first() != Some(&own.id())
        } else {
            // Neither van can tell which of them the depots have left behind, so each speaks up.
            header.mainlines.first().map_or(Ok(false), |theirs| is_fork(&session, own.ledger, *theirs))?
        };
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
