//! The first item of a bundle, which says enough to refuse it before anything is changed.

use std::collections::BTreeSet;
use std::io::Read;

use larch_core::replica::migration::editions::MergingEdition;
use larch_history::{Mainline, MainlineId};
use larch_records::encoding::decode_start;
use larch_tree::Hash;
use larch_trust::{Certificate, Fact, FactId, FleetId, PublicKey, Refusal, Role, Roster, void_answers};
use serde::{Deserialize, Serialize};

use super::old_images::OwnCommits;
use super::outlook::Outlook;
use super::stream::Reader;
use super::trail::Trail;
use crate::Result;
use crate::exchange::step::Step;

/// After it come the commits, each with the blocks of its ledger and of its change, then each leg's blocks,
/// and then the commits that a van is to keep safe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    /// The maker's mainline, and then earlier ones that it keeps. A reply starts from one of them.
    pub mainlines: Vec<MainlineId>,
    /// How many commits the maker's mainline has.
    pub mainline_commits: u64,
    pub facts: Vec<Fact>,
    /// Only earlier releases give one.
    pub merging_edition: MergingEdition,
    /// A fresh certificate for the replica that this answers.
    pub renewed: Option<Certificate>,
    pub commits: u64,
    /// The first commit's ledger is a delta from this one, and each further one from the one before.
    pub ledger_base: Hash,
    /// What the trees of bulk commits are deltas from.
    pub bulk_base: MainlineId,
    pub legs: Vec<Leg>,
    /// A van's. It follows the rest in the same item, since format 1 ends before it.
    #[serde(skip)]
    pub trail: Trail,
    /// It follows the trail. The first bundles of format 2 end before it.
    #[serde(skip)]
    pub outlook: Outlook,
    /// It follows the outlook, and only in a bundle of Larch 0.2.
    #[serde(skip)]
    pub own_commits: Option<OwnCommits>,
}

/// A delta from one mainline to the one that `step` vouches for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leg {
    pub from: MainlineId,
    pub step: Step,
    /// At the maker of an [overlay](super::overlay): the mainline since which it has the changed keys.
    #[serde(skip)]
    pub overlay_since: Option<MainlineId>,
}

impl Header {
    pub fn open<R: Read>(input: R) -> Result<(Header, Reader<R>)> {
        let mut reader = Reader::begin(input)?;
        let item = reader.item()?;
        let (mut header, rest): (Header, _) = decode_start(&item)?;
        // Its maker was ignoring these, and would not pass them on once it was upgraded.
        if reader.format == 1 {
            let void = void_answers(&header.facts);
            header.facts.retain(|fact| !void.contains(&fact.id()));
        }
        let (trail, rest) = if rest.is_empty() { (Trail::default(), rest) } else { decode_start(rest)? };
        let (outlook, rest) = if rest.is_empty() { (Outlook::default(), rest) } else { decode_start(rest)? };
        let own_commits = decode_start(rest).ok().and_then(|(own, _)| own);
        Ok((Header { trail, outlook, own_commits, ..header }, reader))
    }

    /// Checks the maker against `roster`, and returns that with the bundle's facts in it.
    pub fn check(&self, maker: &Certificate, mut roster: Roster, now: Option<u64>) -> Result<Roster> {
        // A ruling may be what lets the maker back in.
        for ruling in self.facts.iter().filter(|fact| matches!(fact, Fact::Ruled(_))) {
            roster.learn(ruling.clone())?;
        }
        roster.admit(maker, maker.key(), now).map_err(|refusal| explain(refusal, maker.key(), &roster))?;
        for fact in &self.facts {
            roster.learn(fact.clone())?;
        }
        roster.standing(maker).map_err(|refusal| explain(refusal, maker.key(), &roster))?;
        Ok(roster)
    }

    /// As in sync, the word of a depot that has since been retired is not enough for a mainline.
    pub fn check_legs(&self, roster: &Roster) -> Result<()> {
        let check = |step: Step| step.check(roster).map_err(|it| explain(it, step.signer(), roster));
        Ok(self.legs.iter().try_for_each(|leg| check(leg.step))?)
    }
}

/// A member that has only replaced the key `signer` is in good standing, and must not be told to join again.
pub fn explain(refusal: Refusal, signer: PublicKey, roster: &Roster) -> Refusal {
    let is_in = |name| roster.called(name).any(|it| !it.revoked);
    let is_revoked = |name| roster.in_force().any(|it| it.who().name() == name && !it.is_retirement());
    match &refusal {
        // A van does not list other vans' present keys.
        Refusal::Revoked { name } if roster.is_retired(signer) && (is_in(name) || !is_revoked(name)) => {
            Refusal::KeyReplaced { name: name.clone() }
        }
        _ => refusal,
    }
}

/// What a bundle says of itself.
#[derive(Clone, Debug)]
pub struct Bundle {
    /// The fleet that it belongs to.
    pub fleet: FleetId,
    /// The name of the replica that made it.
    pub maker: String,
    /// Whether that is a depot or a van.
    pub role: Role,
    /// How many commits it carries.
    pub commits: u64,
    /// The mainline that it brings a van to, if any.
    pub mainline: Option<MainlineId>,
    /// The mainline that a van needs for that. `None` if it needs none, and the bundle can seed a new replica.
    pub base: Option<MainlineId>,
    /// The mainline that a replica needs to take its [bulk](crate::CommitView::is_bulk) commits, if it needs one.
    pub bulk_base: Option<MainlineId>,
    /// In a reply to a device: the mainline that it brings that device's ranges of.
    pub slice_of: Option<MainlineId>,
    pub(super) certificate: Certificate,
    /// One may show that its maker is no heir to a revoked name.
    pub(super) vouchers: Vec<Fact>,
    /// The decisions and revocations that it carries, which a reply need not repeat.
    pub(super) known_facts: BTreeSet<FactId>,
    pub(super) makers_mainlines: Vec<MainlineId>,
    pub(super) makers_commits: u64,
    pub(super) trail: Trail,
    pub(super) outlook: Outlook,
}

impl Bundle {
    /// Reads the start of a bundle. Only applying it shows whether the rest is sound and its maker trusted.
    pub fn read(input: impl Read) -> Result<Bundle> {
        let (header, reader) = Header::open(input)?;
        reader.maker.check(reader.maker.fleet())?;
        Ok(Bundle::describe(&header, &reader.maker))
    }

    /// Whether Larch 0.4.0 or earlier made it. Nothing can then tell its maker what else to send.
    pub fn is_of_an_earlier_release(&self) -> bool {
        !self.outlook.reads_replies
    }

    pub(super) fn describe(header: &Header, maker: &Certificate) -> Bundle {
        Bundle {
            fleet: maker.fleet(),
            maker: maker.name().into(),
            role: maker.role(),
            commits: header.commits,
            mainline: header.legs.last().map(|leg| leg.step.claim.to),
            base: header.legs.first().map(|leg| leg.from).filter(|from| *from != Mainline::default().id()),
            slice_of: header.outlook.sliced,
            bulk_base: Some(header.bulk_base).filter(|base| *base != Mainline::default().id()),
            certificate: maker.clone(),
            vouchers: header.facts.iter().filter(|fact| fact.is_voucher()).cloned().collect(),
            known_facts: header
                .facts
                .iter()
                .filter(|it| matches!(it, Fact::Decided(_) | Fact::Revoked(_)))
                .map(Fact::id)
                .collect(),
            makers_mainlines: header.mainlines.clone(),
            makers_commits: header.mainline_commits,
            trail: header.trail.clone(),
            outlook: header.outlook.clone(),
        }
    }
}
