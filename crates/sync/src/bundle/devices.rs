//! A device's round by file. Its bundle has its commits and asks for its slice, and the reply has that slice.
//!
//! A device has no ledgers to give, so its commits go without them. The replica that applies the bundle must have those.
//! If a depot's reply shows that it does not, the next bundle has all the device's commits, with what each had seen.
//! If a van's does, the next has those that the van lacks.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_core::replica::coverage::{
    DeviceStanding, Hitch, SliceArrival, Wanted, note_to_resend, share_originals, to_resend,
};
use larch_core::replica::review::HeardHolds;
use larch_core::replica::{Holder, Lock, Underway, current};
use larch_history::{Commit, CommitId, HeldCommit, Ledger, Mainline, Slice, Version};
use larch_records::encoding::{decode, decode_start, encode};
use larch_records::tagged;
use larch_store::{Batch, Session};
use larch_trust::{PublicKey, Role, Roster};

use super::apply::Applied;
use super::attachments::{Luggage, finish_reading, finish_writing};
use super::commits::Carried;
use super::facts::facts_to_carry;
use super::header::{Bundle, Header};
use super::outlook::Outlook;
use super::runs::next_run;
use super::stream::{DEVICES_FORMAT, Reader, Writer};
use super::write::Scope;
use crate::exchange::Exchange;
use crate::exchange::packing::{blocks_of, unpack};
use crate::exchange::sections::{self, blocks_between};
use crate::exchange::slices::{
    Answer, Ask, Cut, Cutter, Held, Homecoming, Offer, Placed, Placer, Returned, Seen, Shortcuts, Witness,
    is_lacking, sought_among,
};
use crate::tables::{COMMITS, HITCH, INBOX};
use crate::{Error, Replica, Result};

const ANOTHER_ROUND: &str =
    "make a bundle on the device, and have it answered with `larch bundle create FILE --reply-to BUNDLE`";

tagged! {
    /// It follows the header of a reply. After it come the blocks of the slice, if it has one.
    pub struct Reply {
        1 => device: Option<PublicKey>,
        /// The device's own.
        2 => ask: Ask,
        3 => answer: Answer,
        /// Whether the blocks start from what the device holds, and not from nothing.
        4 => has_base: bool,
        /// Those of the device's commits that the maker has.
        5 => taken: BTreeSet<CommitId>,
        /// Those that it lacks, and that other work waits for.
        6 => sought: BTreeSet<CommitId>,
        /// How many of the device's own commits follow the slice.
        7 => returned: u64,
        /// How many of its overdue ones follow those.
        8 => overdue: u64,
        /// From a van that lacks the device's mainline: all that it has of the device's commits.
        9 => all_taken: Option<BTreeSet<CommitId>>,
    }
}

pub fn misdelivered(is_for_a_device: bool) -> Error {
    Error::Invalid(match is_for_a_device {
        true => "the bundle is a reply to a device, and holds only its ranges".into(),
        false => format!("a device takes only the reply to a bundle of its own; {ANOTHER_ROUND}"),
    })
}

/// On a device.
pub fn write_request(
    device: &Replica,
    session: Session,
    attachment_bytes: u64,
    out: impl Write,
) -> Result<Bundle> {
    let standing = DeviceStanding::read(session)?;
    let (session, mut witness) = (&standing.session, Witness::default());
    let (ask, bundled) = match HITCH.has(session, &())? {
        true => (Ask::leaving(&standing)?, standing.all_sent()?),
        false => {
            let resent = to_resend(device, &standing)?;
            let bundled = &standing.outgoing | &resent;
            (Ask { resent, ..Ask::of(&standing, &standing.last_merged(1)?) }, bundled)
        }
    };
    let ask = Ask { overdue: Homecoming::overdue(&standing)?.request(), ..ask };
    let commits: Vec<_> =
        bundled.iter().filter_map(|id| COMMITS.get(session, id).transpose()).try_collect()?;
    let tells_sight = ask.leaving.is_some() || !ask.resent.is_empty();
    let attachments = Luggage::pack(device.attachments(), session, &Scope::Commits, attachment_bytes)?;
    let outlook =
        Outlook { ask: Some(Box::new(ask)), attachments, reads_replies: true, ..Outlook::default() };
    let (bundle, mut writer) =
        begin(device, session, header_of(device, session, None, &commits, outlook)?, out)?;
    let mut left = &commits[..];
    let mut sight_of = |held| tells_sight.then(|| witness.seen_by(session, held)).transpose();
    loop {
        if let Some((run, commits)) = next_run(session, &mut left)? {
            let seen: Vec<Seen> = commits.iter().map(&mut sight_of).flatten_ok().try_collect()?;
            writer.run(&run, &seen)?;
        } else if let Some(held) = left.split_off_first() {
            writer.item(&encode(&(&held.commit, &held.signature, sight_of(held)?)))?;
            write_change(session, held, &mut writer)?;
        } else {
            break;
        }
    }
    finish_writing(device, &bundle.outlook, writer).map(|()| bundle)
}

/// On a full replica.
pub fn take_request(
    server: &Replica,
    header: &Header,
    mut reader: Reader<impl Read>,
    roster: &Roster,
) -> Result<Applied> {
    let (session, device) = (server.session()?, reader.maker.clone());
    let before = current(&session)?.mainline;
    let Carried { commits, left_out, named, .. } = read_commits(server, header, &mut reader, &session)?;
    finish_reading(server, &header.outlook, reader)?;
    server.take_word(header, &device, roster)?;
    let (commits_taken, commits_refused) = server.keep_commits(commits)?;
    let mut commits_stuck = left_out;
    if server.duties().merges {
        server.integrate_from(device.role())?;
        commits_stuck += server.count_stuck(&device, &Vec::from_iter(named), false)?;
    }
    let after = current(&server.session()?)?.mainline;
    Ok(Applied {
        unconfirmed: Default::default(),
        bundle: Bundle::describe(header, &device),
        commits_taken,
        commits_refused,
        commits_stuck,
        is_mainline_refused: false,
        mainline: after.id(),
        commits_gained: after.ledger.len() - before.ledger.len(),
    })
}

pub fn read_commits(
    server: &Replica,
    header: &Header,
    reader: &mut Reader<impl Read>,
    session: &Session,
) -> Result<Carried> {
    let (device, mut carried) = (reader.maker.clone(), Carried::default());
    let (cutter, mut placer) = (Cutter { server, device: &device }, Placer::default());
    let resent = header.outlook.ask.as_ref().map(|ask| ask.resent.clone()).unwrap_or_default();
    // A bundle that was made for a van has only some merged commits, and a footing must leave out none.
    let heeds_sight = resent.is_empty() || !server.duties().merges;
    let sought = server.sought(session)?;
    let mut place = |held: HeldCommit, seen: Option<Seen>| {
        placer.hear(seen.filter(|_| heeds_sight));
        cutter.check_author(&held.commit)?;
        let id = held.id;
        carried.named.insert(id);
        let is_wanted = is_lacking(session, id)? || sought.contains_key(&id) && !COMMITS.has(session, &id)?;
        if is_wanted { placer.place(&cutter, session, held) } else { Ok(None) }
    };
    let mut left = header.commits;
    while left > 0 {
        let item = reader.item()?;
        if item.is_empty() {
            let (commits, seen): (_, Vec<Seen>) = reader.run(server, session)?;
            left = left.saturating_sub(commits.len() as u64);
            let mut seen = seen.into_iter();
            for held in commits {
                let placed = place(held, seen.next())?;
                carried.commits.extend(placed.into_iter().flat_map(Placed::into_commits));
            }
            continue;
        }
        left -= 1;
        let ((commit, signature), rest): ((Commit, _), _) = decode_start(&item)?;
        commit.check(server.fleet(), &signature)?;
        // Larch 0.3.0 ends before this.
        let seen = if rest.is_empty() { None } else { decode(rest)? };
        let Some(mut placed) = place(HeldCommit::without_trees(commit, signature, server.now()), seen)?
        else {
            reader.blocks().try_for_each(|block| block.map(drop))?;
            continue;
        };
        let held = &mut placed.held;
        (held.change, held.marks, held.saves) =
            unpack(sections::Reader::new(reader.blocks()), session, Version::default(), &held.commit)?;
        carried.commits.extend(placed.into_commits());
    }
    Ok(Carried { left_out: placer.unplaced.difference(&resent).count() as u64, ..carried })
}

/// On a full replica, which has admitted the maker of `request` to the keys of its `ask`.
pub fn write_slice(server: &Replica, request: &Bundle, ask: &Ask, out: impl Write) -> Result<Bundle> {
    Wanted::check_asked(&ask.keys())?;
    let (session, device) = (&server.session()?, &request.certificate);
    let (cutter, mainline, ask) = (Cutter { server, device }, current(session)?.mainline, ask.clone());
    let theirs = ask
        .held
        .as_ref()
        .map(|held| cutter.ledger_here(session, held.slice.of.ledger))
        .transpose()?
        .flatten();
    let mut taken = BTreeSet::new();
    for &id in ask.commits.iter().chain(ask.leaving.iter().flat_map(|it| &it.kept)) {
        taken.extend((!is_lacking(session, id)?).then_some(id));
    }
    let sought = match server.duties().merges {
        true => sought_among(server, session, &(&ask.commits - &taken))?,
        false => cutter.may_be_the_devices(session, server.sought(session)?.into_keys())?,
    };
    let mut pins = Batch::default();
    let (answer, base, version) =
        match cutter.cut((session, &mut pins), mainline, &ask, theirs, Shortcuts::default())? {
            Cut::Nothing(answer) => (answer, None, None),
            Cut::Slice { offer, holds, version } => {
                _ = session
                    .commit(pins)
                    .inspect_err(|error| tracing::debug!(%error, "a slice cannot be pinned"));
                let base = holds.map(|holds| offer.base(session, holds, &ask)).transpose()?;
                (Answer::Newer { offer, lacks_saves: false }, base, Some(version))
            }
        };
    let is_behind = !server.duties().merges && !answer.covers_the_device();
    let all_taken = if is_behind { cutter.all_taken(session, theirs)? } else { None };
    let mut returned = Vec::new();
    if let (Answer::Newer { offer, .. }, Some(held)) = (&answer, &ask.held) {
        let unknown = offer.entries.keys().filter(|id| !ask.commits.contains(id) && !taken.contains(id));
        returned = cutter.give_all_back(session, unknown.copied(), held.slice.of.ledger)?;
    }
    let overdue = match ask.overdue.clone().filter(|_| server.duties().merges) {
        Some((after, commits)) => cutter.give_all_back(session, commits, after)?,
        None => Vec::new(),
    };
    let holds = if server.duties().merges { server.review().holds()? } else { Vec::new() };
    let outlook = Outlook {
        holds: HeardHolds::for_van(device.name(), holds.iter().filter(|hold| hold.author == device.name())),
        attachments: Luggage::pack(server.attachments(), session, &Scope::Reply(request.clone().into()), 0)?,
        sliced: version.map(|_| mainline.id()),
        reads_replies: true,
        ..Outlook::default()
    };
    let renewed = server.roster(session)?.member(&device.key()).map(|it| it.certificate.clone());
    let header = Header {
        renewed: renewed.filter(|it| it != device),
        ..header_of(server, session, Some(request), &[], outlook)?
    };
    let (bundle, mut writer) = begin(server, session, header, out)?;
    writer.item(&encode(&Reply {
        device: Some(device.key()),
        ask,
        answer,
        has_base: base.is_some(),
        taken,
        sought,
        returned: returned.len() as u64,
        overdue: overdue.len() as u64,
        all_taken,
    }))?;
    if let Some(version) = version {
        let old = base.unwrap_or_default();
        let edits = old.contents.len().abs_diff(version.contents.len());
        writer.blocks(blocks_between(session, edits, old.trees(), version.trees()))?;
    }
    for (returned, held) in returned.iter().chain(&overdue) {
        writer.item(&encode(returned))?;
        write_change(session, held, &mut writer)?;
    }
    writer.finish().map(|()| bundle)
}

fn write_change(session: &Session, held: &HeldCommit, writer: &mut Writer<impl Write>) -> Result<()> {
    writer.blocks(blocks_of(session, Version::default(), held)?)
}

/// On a device.
pub fn take_slice(
    device: &Replica,
    header: &Header,
    mut reader: Reader<impl Read>,
    roster: &Roster,
) -> Result<Applied> {
    let (server, standing) = (reader.maker.clone(), DeviceStanding::read(device.session()?)?);
    let Reply { device: meant_for, ask, answer, has_base, taken, sought, returned, overdue, all_taken } =
        decode(&reader.item()?)?;
    if meant_for != Some(device.key()) {
        return Err(Error::Invalid(format!("the bundle is a reply to another device; {ANOTHER_ROUND}")));
    }
    let is_from_depot = server.role() == Role::Depot;
    let mut sent =
        standing.outgoing.intersection(&ask.commits).chain(ask.leaving.iter().flat_map(|it| &it.kept));
    // A depot that is behind has yet to be offered the merged commits, unless this round did that.
    let has_untaken =
        sent.any(|id| !taken.contains(id)) || !answer.covers_the_device() && ask.leaving.is_none();
    let hitch = answer.hitch(server.name(), has_untaken).filter(|_| is_from_depot);
    let lost = if is_from_depot { BTreeSet::new() } else { standing.merged_among(sought.clone())? };
    let must_go_on =
        hitch.is_some() || !lost.is_empty() || is_from_depot && !sought.is_disjoint(&standing.originals);
    let mut offered = None;
    if let Answer::Newer { offer, .. } = answer {
        let version = read_slice(&standing, &ask, &offer, has_base, &mut reader)?;
        let mut homecoming = Homecoming::of(&standing, offer.entries.clone())?;
        read_returned((device, &standing), &mut homecoming, returned, &mut reader)?;
        offered = version.map(|version| (offer, version, homecoming.commits));
    }
    let mut latecomers = Homecoming::overdue(&standing)?;
    let is_as_asked = latecomers.request() == ask.overdue;
    read_returned((device, &standing), &mut latecomers, overdue, &mut reader)?;
    finish_reading(device, &header.outlook, reader)?;

    device.take_word(header, &server, roster)?;
    if is_as_asked {
        latecomers.store(device)?;
    }
    let is_fresh = ask.held == Held::of(&standing);
    if is_from_depot && is_fresh {
        header.outlook.holds.clone().store(device)?;
    }
    if let Some((offer, version, returned)) = offered
        && (is_from_depot
            || offer.may_come_from_a_van(
                &standing,
                &standing.last_merged(1)?,
                &*device.roster(&device.session()?)?,
            ))
    {
        let arrival = offer.accept((device, &standing), server.role(), &ask, version, returned)?;
        install(device, arrival)?;
    }
    if is_from_depot && is_fresh {
        Hitch::store(device, hitch)?;
        share_originals(device, &sought)?;
    }
    if !is_from_depot && is_fresh {
        let untaken = all_taken.map(|taken| standing.last_merged(usize::MAX).map(|all| &all - &taken));
        note_to_resend(device, &lost | &untaken.transpose()?.unwrap_or_default())?;
    }
    follow(device)?;

    let (session, mut heard, mut commits_stuck) = (device.session()?, Underway::default(), 0);
    for id in INBOX.keys(&session)?.into_iter().filter(|id| ask.commits.contains(id)) {
        commits_stuck += u64::from(is_from_depot || !taken.contains(&id));
        if taken.contains(&id) {
            heard.note_holder(id, Holder { name: server.name().into(), role: server.role() });
        }
    }
    heard.store(&session)?;
    let (mainline, commits) = Slice::fleets_name_for(&session, current(&session)?.mainline)?;
    Ok(Applied {
        unconfirmed: Default::default(),
        bundle: Bundle::describe(header, &server),
        commits_taken: 0,
        commits_refused: 0,
        commits_stuck: commits_stuck.max(u64::from(must_go_on)),
        is_mainline_refused: false,
        mainline,
        commits_gained: commits.saturating_sub(standing.slice.map_or(0, |slice| slice.of.commits)),
    })
}

fn read_returned(
    device: (&Replica, &DeviceStanding),
    homecoming: &mut Homecoming,
    count: u64,
    reader: &mut Reader<impl Read>,
) -> Result<()> {
    (0..count).try_for_each(|_| {
        let returned = decode::<Returned>(&reader.item()?)?.told_by(reader.maker.role());
        homecoming.take(device, returned, sections::Reader::new(reader.blocks()))
    })
}

/// `None` if the device has that slice already.
fn read_slice(
    standing: &DeviceStanding,
    ask: &Ask,
    offer: &Offer,
    has_base: bool,
    reader: &mut Reader<impl Read>,
) -> Result<Option<Version>> {
    let (keys, session) = (ask.keys(), &standing.session);
    let is_fresh = ask.held == Held::of(standing);
    if !is_fresh && standing.slice.as_ref().is_some_and(|it| it.of == offer.of && it.coverage == keys) {
        return reader.blocks().try_for_each(|block| block.map(drop)).map(|()| None).map_err(Error::from);
    }
    let held = standing.slice.as_ref().map(|slice| slice.coverage.clone()).unwrap_or_default();
    if !is_fresh || !keys.covers(&held.intersection(&standing.needed)) {
        let changed =
            "the device has synced, or needs other ranges, since it made the bundle that this answers";
        return Err(Error::Invalid(format!("{changed}; {ANOTHER_ROUND}")));
    }
    let mut version =
        if has_base { offer.base(session, standing.mainline.version, ask)? } else { Version::default() };
    let mut sections = sections::Reader::new(reader.blocks());
    for tree in version.trees_mut() {
        *tree = sections.apply(session, *tree)?;
    }
    if version.roots() != offer.roots {
        // The slice leaves out the device's own edits.
        if !ask.commits.is_subset(&(&standing.unmerged | &standing.all_sent()?)) {
            let restored = "the device has been restored since it made the bundle that this answers";
            return Err(Error::Invalid(format!("{restored}; {ANOTHER_ROUND}")));
        }
        return Err(Error::Malformed("bundle: it does not lead to the slice that it names".into()));
    }
    Ok(Some(version))
}

fn install(device: &Replica, arrival: SliceArrival) -> Result<()> {
    match arrival.install(device)? {
        true => Ok(()),
        false => Err(Error::Invalid("the device synced while the bundle was read; apply it again".into())),
    }
}

/// Brings the crew's branch to the device's slice.
fn follow(device: &Replica) -> Result<()> {
    let turn = device.lock(Lock::Branch(device.default_branch()))?;
    Exchange::open_briefly(device)?.update_default_branch(&turn, true, &Default::default())
}

fn header_of(
    maker: &Replica,
    session: &Session,
    request: Option<&Bundle>,
    commits: &[HeldCommit],
    outlook: Outlook,
) -> Result<Header> {
    Ok(Header {
        own_commits: None,
        mainlines: Vec::new(),
        mainline_commits: 0,
        facts: facts_to_carry(&*maker.roster(session)?, false, request, commits.iter().map(|held| held.id)),
        merging_edition: Default::default(),
        renewed: None,
        commits: commits.len() as u64,
        ledger_base: Ledger::default().hash(),
        bulk_base: Mainline::default().id(),
        legs: Vec::new(),
        trail: Default::default(),
        outlook,
    })
}

fn begin<W: Write>(
    maker: &Replica,
    session: &Session,
    header: Header,
    out: W,
) -> Result<(Bundle, Writer<W>)> {
    let maker = maker.identity(session)?;
    let bundle = Bundle::describe(&header, &maker.certificate);
    let mut writer = Writer::begin(out, maker, DEVICES_FORMAT)?;
    writer.item(&encode(&(&header, &header.trail, &header.outlook)))?;
    Ok((bundle, writer))
}
