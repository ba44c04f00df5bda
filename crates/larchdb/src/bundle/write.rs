//! Choosing what goes in a bundle, and writing it.

use std::io::Write;

use itertools::Itertools;
use larch_store::Session;
use larch_tree::Tree;
use larch_trust::{Certificate, Role};

use super::facts::facts_to_carry;
use super::header::{Bundle, Header, Leg};
use super::safekeeping::Safekept;
use super::stream::Writer;
use super::trail::{Trail, add_step_across_a_fork};
use crate::encoding::encode;
use crate::exchange::sections::{self, blocks_between};
use crate::exchange::step::Step;
use crate::exchange::{
    Exchange,
    packing::sections_of,
    route::{Holdings, Steps, likeliest_starts, newest_first},
};
use crate::history::{HeldCommit, Ledger, Mainline, MainlineId, Version, tables};
use crate::replica::{Lock, Policy, current, held, retained};
use crate::tables::HEAD;
use crate::{Error, Replica, Result};

/// A ledger up to this size goes whole to an unknown recipient, which then needs nothing to take the commits.
const SMALL_LEDGER: u64 = 20_000;
/// How many of its mainlines a bundle names, for the sake of a reply.
const NAMED_MAINLINES: usize = 16;

/// What a bundle is to carry. All but [`Scope::Whole`] carry the commits that mainline lacks.
#[derive(Clone, Debug)]
pub enum Scope {
    /// Only those commits: a crew's work, on its way to a depot.
    Commits,
    /// All of mainline, which seeds a new replica and suits any van.
    Whole,
    /// What mainline has gained since this one, for vans that have it.
    Since(MainlineId),
    /// Whatever the maker of that bundle lacks.
    Reply(Box<Bundle>),
}

/// A bundle's contents, before they are encoded.
struct Contents {
    commits: Vec<HeldCommit>,
    /// What the recipient is known to have.
    known: Option<Mainline>,
    legs: Vec<Leg>,
}

impl Replica {
    /// Seals the default branch's saves, and writes a bundle to `out`. It is signed but not encrypted.
    pub fn write_bundle(&self, scope: &Scope, out: impl Write) -> Result<Bundle> {
        let exchange = Exchange::open_briefly(self)?;
        let recipient = match scope {
            Scope::Reply(bundle) => Some(self.admit_recipient(bundle)?),
            _ => None,
        };
        if self.is_depot() {
            self.integrate()?;
            exchange.publish_all()?;
            if let Scope::Reply(request) = scope
                && request.role == Role::Van
            {
                add_step_across_a_fork(&exchange, request)?;
            }
        } else {
            // What has gone to `out` cannot be taken back, so damage is looked for first.
            self.despite_full_disk(|| self.rescue())?;
            match self.seal_default_branch() {
                Err(error) if error.is_full_disk() => {
                    self.seal_on_full_disk(&self.lock(Lock::Branch(self.default_branch()))?)?
                }
                sealed => drop(sealed?),
            }
        }
        let session =
            self.despite_full_disk(|| self.session_for_sending(|_| !matches!(scope, Scope::Whole)))?;
        let Contents { commits, known, legs } = choose(&exchange, &session, scope)?;

        let mine = current(&session)?.mainline;
        let has_bulk = commits.iter().any(|held| held.commit.bulk);
        let bulk_base = if has_bulk { known.unwrap_or(mine) } else { Mainline::default() };
        let large_ledger = commits.first().map(|held| held.ledger).filter(|it| it.len() > SMALL_LEDGER);
        let mut ledger =
            known.map(|it| it.ledger).or(large_ledger).filter(|_| !commits.is_empty()).unwrap_or_default();
        let is_for_depot = recipient.is_some_and(|it| it.role() == Role::Depot);
        let roster = self.roster(&session)?;
        let newest = recipient.and_then(|old| roster.member(&old.key()).filter(|it| it.certificate != old));
        let safekept = Safekept::choose(self, &session, &legs)?;
        let header = Header {
            mainlines: likeliest_starts(&session)?
                .into_iter()
                .chain(newest_first(&session)?)
                .unique_by(|id| id.0)
                .take(NAMED_MAINLINES)
                .collect(),
            mainline_commits: mine.ledger.len(),
            policy: Policy::read(&session)?,
            facts: facts_to_carry(&roster, is_for_depot, commits.iter().map(|held| held.id)),
            renewed: newest.map(|member| member.certificate.clone()),
            commits: commits.len() as u64,
            ledger_base: ledger.hash(),
            bulk_base: bulk_base.id(),
            legs,
            trail: if self.is_depot() { Trail::default() } else { Trail::behind(&session, mine.ledger)? },
        };

        let maker = self.identity(&session)?;
        let bundle = Bundle::describe(&header, &maker.certificate);
        let mut writer = Writer::begin(out, maker)?;
        writer.item(&encode(&(&header, &header.trail)))?;
        for held in &commits {
            write_commit(
                &mut writer,
                &session,
                held,
                std::mem::replace(&mut ledger, held.ledger),
                bulk_base.version,
            )?;
        }
        for leg in &header.legs {
            write_leg(&mut writer, &exchange, &session, leg)?;
        }
        safekept.write(&mut writer, &session)?;
        writer.finish().map(|()| bundle)
    }

    /// No data goes to a replica that would not be let in over a link.
    fn admit_recipient<'a>(&self, bundle: &'a Bundle) -> Result<&'a Certificate> {
        let session = self.session()?;
        let now = self.time_for_expiry(&self.identity(&session)?.certificate, None);
        self.roster(&session)?.admit(&bundle.certificate, bundle.certificate.key(), now)?;
        Ok(&bundle.certificate)
    }
}

fn choose(exchange: &Exchange, session: &Session, scope: &Scope) -> Result<Contents> {
    let load = |ids: Vec<_>| ids.into_iter().map(|id| held(session, id)).collect::<Result<Vec<_>>>();
    let (mut commits, nothing) = (load(tables::INBOX.keys(session)?)?, Mainline::default().id());
    let (starts, recipient) = match scope {
        Scope::Commits => return Ok(Contents { commits, known: None, legs: Vec::new() }),
        Scope::Whole => {
            commits.clear();
            (vec![nothing], None)
        }
        Scope::Since(start) => (vec![*start], None),
        Scope::Reply(bundle) => ([&bundle.makers_mainlines[..], &[nothing]].concat(), Some(bundle)),
    };
    let known = starts.iter().filter_map(|id| retained(session, *id).transpose()).next().transpose()?;
    // Depots merge for themselves, so they need the commits and not the mainline.
    if recipient.is_some_and(|it| it.role == Role::Depot) {
        let merged =
            known.unwrap_or_default().ledger.difference(session, current(session)?.mainline.ledger)?.gained;
        for id in merged {
            commits.extend(tables::COMMITS.get(session, &id)?);
        }
        commits.sort_by_key(|held| held.id);
        return Ok(Contents { commits, known, legs: Vec::new() });
    }
    // A van gets other crews' work from a depot through mainline. Its own it may have lost.
    commits
        .retain(|held| !exchange.replica.is_depot() || recipient.is_some_and(|it| it.maker == held.author()));
    let own_commits = current(session)?.mainline.ledger.len();
    if recipient.is_some_and(|it| it.makers_commits >= own_commits) {
        return Ok(Contents { commits, known, legs: Vec::new() });
    }
    if let Some(legs) = legs_from_an_older_mainline(exchange, session, &starts)? {
        return Ok(Contents { commits, known, legs });
    }
    for start in starts {
        if let Some(legs) = legs_from(exchange, session, start)? {
            return Ok(Contents { commits, known, legs });
        }
    }
    Err(Error::NotRetained("that mainline".into()))
}

/// One direct leg if this replica still has the trees of `from`, or else the steps that it has stored.
fn legs_from(exchange: &Exchange, session: &Session, from: MainlineId) -> Result<Option<Vec<Leg>>> {
    let Some(head) = HEAD.get(session, &())?.filter(|head| head.claim.to != from) else {
        return Ok(Some(Vec::new()));
    };
    if retained(session, from)?.is_some() {
        return Ok(Some(vec![Leg { from, step: head }]));
    }
    let steps = exchange.chain(session, from, head.claim.to)?;
    Ok(steps.map(legs_of))
}

/// The stored route, if the cheapest one starts from an older mainline of the recipient's, as after a revert.
fn legs_from_an_older_mainline(
    exchange: &Exchange,
    session: &Session,
    starts: &[MainlineId],
) -> Result<Option<Vec<Leg>>> {
    let starts = starts.iter().copied().filter(|id| *id != Mainline::default().id()).collect_vec();
    let Some(&newest) = starts.first() else { return Ok(None) };
    let route = exchange.route_to_head(session, &Holdings { starts, ..Holdings::default() }, Steps::Plain)?;
    Ok(route
        .filter(|route| route.start().is_some_and(|start| start != newest))
        .map(|route| legs_of(route.steps)))
}

fn legs_of(steps: Vec<Step>) -> Vec<Leg> {
    steps.into_iter().map(|step| Leg { from: step.claim.from, step }).collect()
}

fn write_commit(
    writer: &mut Writer<impl Write>,
    session: &Session,
    held: &HeldCommit,
    ledger: Ledger,
    bulk_base: Version,
) -> Result<()> {
    let is_merged = current(session)?.mainline.ledger.has_merged(session, held.id)?;
    writer.item(&encode(&(&held.commit, &held.signature, is_merged)))?;
    writer.blocks(blocks_between(session, 0, [ledger.0], [held.ledger.0]))?;
    if !held.commit.bulk {
        // Whole values, because by the time that a file arrives its base may have been collected.
        let sections = sections_of(session, Default::default(), held)?;
        return writer.blocks(sections::blocks(session, held.commit.summary.edits, sections));
    }
    let (before, after) = (held.change.before, held.change.after);
    let [old, new] = [[bulk_base, before], [before, after]].map(|pair| pair.map(|it| it.trees()).concat());
    writer.blocks(blocks_between(
        session,
        u64::MAX,
        old.into_iter().chain([Tree::EMPTY]),
        new.into_iter().chain([held.marks]),
    ))
}

fn write_leg(
    writer: &mut Writer<impl Write>,
    exchange: &Exchange,
    session: &Session,
    leg: &Leg,
) -> Result<()> {
    let claim = leg.step.claim;
    if let Some(parcel) = claim.parcel.filter(|parcel| claim.from == leg.from && exchange.shelf.has(*parcel))
    {
        return writer.blocks(exchange.shelf.blocks(parcel)?);
    }
    let trees = |id| retained(session, id)?.ok_or_else(|| Error::NotRetained(format!("mainline {id}")));
    let (old, new) = (trees(leg.from)?, trees(claim.to)?);
    let edits =
        if old.version.is_empty() { u64::MAX } else { old.ledger.edits_until(session, new.ledger)? };
    writer.blocks(sections::step_blocks(session, edits, old, new))
}
