//! Attachments in a bundle. Its header has purges, questions and answers, and the files come after everything else.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_attachments::{Id, Label, Purge};
use larch_core::replica::attachments::{COPIES, Offered, Place, PurgeSums, Source};
use larch_core::replica::commits::Gate;
use larch_core::replica::coverage::LedgerSearch;
use larch_core::replica::current;
use larch_core::replica::custody::InCommon;
use larch_core::replica::members::doubted::Doubted;
use larch_history::CommitId;
use larch_records::encoding::{decode, encode};
use larch_records::tagged;
use larch_store::Session;
use larch_trust::{Certificate, PublicKey, Role};

use super::contents::mainline_or_nothing;
use super::facts::count_decisions_left;
use super::header::{Bundle, Header};
use super::outlook::Outlook;
use super::stream::{Reader, Writer};
use super::write::Scope;
use crate::tables::{ATTACHMENTS_BY_BUNDLE, ATTACHMENTS_TO_HAND_OVER, COMMITS, INBOX, PURGES};
use crate::{Attachments, Error, Replica, Result, Unconfirmed};

crate::tables::own_tables!();

/// The most attachments that one bundle carries. The next has the rest.
const MOST: usize = 16_384;
/// The most that it asks about, so that the answers fit a header. Any beyond stay unconfirmed.
const MOST_ASKED: usize = 500_000;

tagged! {
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Luggage {
        1 => purges: Vec<Purge>,
        /// Those of which the maker would like to hear who keeps them.
        2 => asked: Vec<Id>,
        /// From a depot: who keeps those that it was asked about, and those that bundles have lately brought it.
        3 => keepers: Vec<(Id, BTreeSet<PublicKey>)>,
        /// Each is a list of blocks: its label and then its pieces, or fewer if it could not be read.
        4 => files: Vec<Id>,
        5 => purge_sums: Option<PurgeSums>,
        /// A reply gets no reply, so a depot answers its questions in the bundle that begins the next round.
        6 => is_reply: bool,
        /// Those of `keepers` of which the maker has heard a purge by a key that is out.
        20 => doubted_purges: BTreeSet<Id>,
        21 => dismissed_purges: BTreeSet<Id>,
    }
}

impl Luggage {
    /// `None` if there is nothing to say, as on a replica that has met no attachment. The files take at most `room`.
    pub fn pack(
        attachments: Attachments,
        session: &Session,
        scope: &Scope,
        room: u64,
    ) -> Result<Option<Luggage>> {
        attachments.recall_purges()?;
        attachments.place_again()?;
        let (is_keeper, sums) = (attachments.0.duties().keeps_history, PurgeSums::read(session)?);
        let request = if let Scope::Reply(request) = scope { Some(&**request) } else { None };
        let theirs = request.and_then(|it| it.outlook.attachments.as_ref());
        let mut luggage =
            Luggage { purge_sums: Some(sums).filter(|it| *it != PurgeSums::default()), ..Luggage::default() };
        if theirs.and_then(|it| it.purge_sums.as_ref()) != luggage.purge_sums.as_ref() {
            let told = PURGES.keys(session)?.into_iter().map(|id| attachments.purge_to_tell(session, id));
            luggage.purges = told.flatten_ok().try_collect()?;
        }
        // The reply then has every purge, with a good signature, and says which of these files a depot still keeps.
        luggage.asked = attachments.doubtful_purges()?.into_iter().take(MOST).collect();
        if !luggage.asked.is_empty() {
            (luggage.purge_sums, luggage.is_reply) = (None, request.is_some());
        }
        let is_for_depots = match request {
            _ if matches!(scope, Scope::Whole) => false,
            // A device carries nothing for others.
            Some(Bundle { role, outlook, .. }) => *role == Role::Depot || !is_keeper && outlook.ask.is_none(),
            None => !is_keeper || matches!(scope, Scope::Commits),
        };
        if is_for_depots && (!is_keeper || attachments.depots(session)?.len() > 1) {
            luggage.load(attachments, session, request.is_some(), room)?;
        }
        if is_keeper {
            // The header says that these are kept here, so damage must be found before it is written.
            let mut unread = BTreeSet::new();
            for &id in &luggage.files {
                let is_whole =
                    attachments.rehash(id).is_ok() && attachments.folder().has(id).unwrap_or(false);
                unread.extend((!is_whole).then_some(id));
            }
            luggage.files.retain(|id| !unread.contains(id));
            let brought =
                ATTACHMENTS_BY_BUNDLE.get(session, &())?.filter(|_| is_for_depots || request.is_none());
            let asked = theirs.iter().flat_map(|it| &it.asked).take(MOST_ASKED);
            for &id in asked.chain(brought.iter().flatten()).unique() {
                luggage.doubted_purges.extend(Doubted::has_purge(session, id)?.then_some(id));
                let keepers = attachments.keepers(&attachments.0.session()?, id)?;
                luggage.keepers.push((id, if unread.contains(&id) { BTreeSet::new() } else { keepers }));
            }
            luggage.dismissed_purges = attachments.dismissed_among(luggage.doubted_purges.iter().copied())?;
        }
        Ok(Some(luggage).filter(|it| *it != Luggage::default()))
    }

    /// Chooses the files, and asks about all that a depot should have, since it may have lost any of them.
    fn load(
        &mut self,
        attachments: Attachments,
        session: &Session,
        is_reply: bool,
        mut room: u64,
    ) -> Result<()> {
        let (is_keeper, unnamed) = (attachments.0.duties().keeps_history, attachments.unnamed()?);
        let lacked = BTreeSet::from_iter(ATTACHMENTS_TO_HAND_OVER.get(session, &())?.unwrap_or_default());
        for place in Place::ALL.into_iter().filter(|&it| it == Place::Owed || !(is_keeper && is_reply)) {
            attachments.each_page(&[place], |page| {
                for (id, holding) in page.iter().filter(|it| !unnamed.contains(&it.0)) {
                    let is_due = holding.source != Source::Fetched
                        && (holding.depots.is_empty() || lacked.contains(id));
                    if is_due
                        && self.files.len() < MOST
                        && holding.bytes <= room
                        && attachments.folder().has(*id).unwrap_or(false)
                    {
                        self.files.push(*id);
                        room -= holding.bytes;
                    }
                    self.asked.extend((self.asked.len() < MOST_ASKED).then_some(id));
                }
                Ok(())
            })?;
        }
        self.is_reply = is_reply && !self.asked.is_empty();
        Ok(())
    }

    pub fn asks_about_all(&self) -> bool {
        self.asked.len() < MOST_ASKED
    }

    fn write_files(&self, attachments: Attachments, writer: &mut Writer<impl Write>) -> Result<()> {
        for &id in &self.files {
            // One that is damaged must not keep the edits at home.
            let warn = |error: Error| tracing::warn!(%error, "the bundle lacks attachment {id}");
            if let Some((label, mut pieces)) = attachments.open_to_send(id).map_err(warn).ok().flatten() {
                writer.item(&encode(&label))?;
                for piece in pieces.all() {
                    let read = pieces.read(piece).map_err(|error| warn(attachments.noting_damage(id, error)));
                    let Ok(bytes) = read else { break };
                    // An empty item would end the list.
                    writer.item(&encode(&bytes))?;
                }
            }
            writer.item(&[])?;
        }
        Ok(())
    }

    /// Takes the files in, as far as there is room. What is left out stays with the maker, which hears so in the reply.
    fn unpack(
        &self,
        attachments: Attachments,
        maker: &Certificate,
        reader: &mut Reader<impl Read>,
        is_welcome: impl Fn(&Label) -> Result<bool>,
    ) -> Result<()> {
        let (is_keeper, is_from_depot) = (attachments.0.duties().keeps_history, maker.role() == Role::Depot);
        for id in &self.files {
            let mut blocks = reader.blocks().map(|block| block.map_err(Error::from)).peekable();
            // The reply will confirm this depot's copy, and the bundle can mend it.
            if is_keeper && is_from_depot && attachments.folder().has(*id).unwrap_or(false) {
                _ = attachments
                    .rehash(*id)
                    .inspect_err(|error| tracing::warn!(%error, "cannot read attachment {id}"));
            }
            if (is_keeper || !is_from_depot)
                && let Err(error) = take(attachments, maker, &mut blocks, &is_welcome)
            {
                tracing::warn!(%error, "attachment {id} stays with {}", maker.name());
            }
            blocks.try_for_each(|block| block.map(drop))?;
        }
        Ok(())
    }

    /// Acts on the purges and the word of who keeps what. Both destroy files, so the bundle's news of members comes first.
    pub fn heed(&self, attachments: Attachments, maker: &Certificate) -> Result<()> {
        let (is_keeper, is_from_depot) = (attachments.0.duties().keeps_history, maker.role() == Role::Depot);
        attachments.hear_purges(self.purges.clone())?;
        if is_from_depot {
            // The maker of a bundle has asked no other depot.
            let may_be_elsewhere = attachments.depots(&attachments.0.session()?)?.len() > COPIES;
            let keepers = Vec::from_iter(self.keepers.iter().unique_by(|it| it.0).cloned());
            attachments.0.despite_full_disk(|| {
                attachments.note_keepers(&keepers, is_keeper.then(|| maker.key()), may_be_elsewhere)
            })?;
            attachments.trim_delivered()?;
            if !is_keeper {
                let kept =
                    keepers.iter().filter(|it| !it.1.is_empty() && self.doubted_purges.contains(&it.0));
                attachments.forget_void_purges(&kept.map(|it| it.0).collect(), &self.dismissed_purges)?;
            }
        }
        let to_answer: &[Id] = match (is_from_depot, self.is_reply) {
            (true, _) => &self.files,
            (false, true) => &self.asked,
            (false, false) => &[],
        };
        if is_keeper && !to_answer.is_empty() {
            attachments.0.update_record(ATTACHMENTS_BY_BUNDLE.writable(), |ids| {
                *ids = to_answer.iter().chain(&*ids).copied().unique().take(MOST).collect();
            })?;
        }
        Ok(())
    }
}

/// On a depot that has applied another's reply: what it holds and that one lacks. Its next bundle carries those files.
pub fn left_after_reply(
    depot: &Replica,
    header: &Header,
    maker: &Certificate,
    carried: &BTreeSet<CommitId>,
) -> Result<Unconfirmed> {
    // A server that stops after this look has taken no work that the rest misses.
    let (outlook, is_served) = (&header.outlook, depot.attachments().is_served()?);
    let (mut left, mut lacked, nothing) = (depot.unconfirmed()?, Vec::new(), Luggage::default());
    let reply = outlook.attachments.as_ref().unwrap_or(&nothing);
    let kept = reply.keepers.iter().filter(|it| it.1.contains(&maker.key())).map(|it| &it.0);
    let confirmed = BTreeSet::from_iter(kept.chain(&reply.files));
    depot.attachments().each_page(&[Place::Cached], |page| {
        depot.attachments().keep_cached(page.iter().map(|it| it.0).filter(|id| !confirmed.contains(id)))
    })?;
    depot.attachments().each_page(&Place::HELD, |page| {
        for (id, holding) in page.iter().filter(|it| !confirmed.contains(&it.0)) {
            left.attachments.add(holding.bytes);
            lacked.extend((lacked.len() < MOST).then_some(*id));
        }
        Ok(())
    })?;
    depot.update_record(ATTACHMENTS_TO_HAND_OVER.writable(), |ids| ids.clone_from(&lacked))?;
    let session = depot.session()?;
    // A reply carries every barred commit that its maker holds. Others that it lacks count as stuck.
    let barred = Gate::open(depot, &session)?.barred()?;
    left.commits = barred.iter().filter(|it| it.is_here && !carried.contains(&it.id)).count() as u64;
    let own = current(&session)?.mainline.ledger;
    // It may have lost some of this depot's history, or have written some off.
    for &id in outlook.sought.keys() {
        left.commits += u64::from(own.lists(&session, id)? && COMMITS.has(&session, &id)?);
    }
    left.is_depot_damaged = outlook.is_damaged;
    // What has come since the round began was not in its first bundle.
    let asked = mainline_or_nothing(&session, outlook.answers.as_ref().map(|it| it.1))?.ledger;
    let common = InCommon::among(&session, &[], &outlook.ledgers)?.ledger;
    let merged =
        own.gained_since(&session, std::cmp::max_by_key(common, asked, |it| it.len())).map_ok(|it| it.0);
    for id in merged.chain(INBOX.keys(&session)?.into_iter().map(Ok)) {
        let id = id?;
        let is_known = carried.contains(&id) || common.lists(&session, id)? || asked.lists(&session, id)?;
        left.newer_commits += u64::from(!is_known);
    }
    if PurgeSums::read(&session)? != reply.purge_sums.clone().unwrap_or_default() {
        let theirs = BTreeSet::from_iter(reply.purges.iter().map(|it| it.id));
        left.purges = PURGES.keys(&session)?.iter().filter(|id| !theirs.contains(id)).count() as u64;
    }
    let search = LedgerSearch { depot, session: &session };
    left.device_mainlines = outlook.ledger_news.as_ref().map_or(Ok(0), |news| news.count_awaited(&search))?;
    left.is_served = is_served;
    left.decisions = count_decisions_left(depot, header)?;
    left.obstacle = Some(format!("another round carries them, if {} has room", maker.name()));
    Ok(left)
}

/// Ends a bundle with its files.
pub fn finish_writing(maker: &Replica, outlook: &Outlook, mut writer: Writer<impl Write>) -> Result<()> {
    outlook.attachments.iter().try_for_each(|it| it.write_files(maker.attachments(), &mut writer))?;
    writer.finish()
}

/// Takes in those, and checks that the bundle ends there.
pub fn finish_reading(replica: &Replica, outlook: &Outlook, mut reader: Reader<impl Read>) -> Result<()> {
    let maker = reader.maker.clone();
    outlook
        .attachments
        .iter()
        .try_for_each(|it| it.unpack(replica.attachments(), &maker, &mut reader, |_| Ok(true)))?;
    reader.finish()
}

/// From a revoked maker's bundle, takes just the files of commits that have merged, as once an operator has accepted them.
pub fn take_accepted_files(depot: &Replica, outlook: &Outlook, reader: &mut Reader<impl Read>) -> Result<()> {
    let (maker, attachments) = (reader.maker.clone(), depot.attachments());
    let is_accepted = |label: &Label| attachments.is_named_by_its_author(label);
    outlook.attachments.iter().try_for_each(|it| it.unpack(attachments, &maker, reader, is_accepted))
}

/// On a depot, given another's bundle that names all its files: the rest are owed again, since it may have been restored.
pub fn note_files_lost_by(depot: &Replica, outlook: &Outlook, maker: &Certificate) -> Result<()> {
    let (attachments, named) = (depot.attachments(), outlook.attachments.iter().flat_map(|it| &it.asked));
    let (named, keys) = (BTreeSet::from_iter(named), attachments.namesakes(maker.key())?);
    attachments.each_page(&[Place::Kept], |page| {
        let lost = page.iter().filter(|(id, it)| !it.depots.is_disjoint(&keys) && !named.contains(id));
        let word = Vec::from_iter(lost.map(|(id, _)| (*id, BTreeSet::new())));
        if word.is_empty() { Ok(()) } else { attachments.note_keepers(&word, Some(maker.key()), false) }
    })
}

/// A failure to read the bundle itself is left in `blocks`.
fn take(
    attachments: Attachments,
    maker: &Certificate,
    blocks: &mut std::iter::Peekable<impl Iterator<Item = Result<bytes::Bytes>>>,
    is_welcome: impl Fn(&Label) -> Result<bool>,
) -> Result<()> {
    let mut blocks = std::iter::from_fn(|| blocks.next_if(Result::is_ok)?.ok());
    let Some(label) = blocks.next() else { return Ok(()) };
    let label = decode::<Label>(&label)?;
    if !is_welcome(&label)? {
        return Ok(());
    }
    let Offered::Wanted(mut arriving) = attachments.consider(label, maker)? else {
        return Ok(());
    };
    for (piece, block) in (0..).zip(blocks) {
        arriving.put(piece, decode::<bytes::Bytes>(&block)?.as_ref())?;
    }
    if arriving.incoming.is_whole() { arriving.finish() } else { Ok(()) }
}
