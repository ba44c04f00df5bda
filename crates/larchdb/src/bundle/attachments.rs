//! Attachments in a bundle. Its header has purges, questions and answers, and the files come after everything else.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_attachments::{Id, Label, Purge};
use larch_store::Session;
use larch_trust::{Certificate, PublicKey, Role};

use super::header::Bundle;
use super::outlook::Outlook;
use super::stream::{Reader, Writer};
use super::write::Scope;
use crate::encoding::{decode, encode};
use crate::replica::attachments::{Attachments, Offered, Place, PurgeSums};
use crate::tables::{ATTACHMENTS_BY_BUNDLE, PURGES};
use crate::tagged::tagged;
use crate::{Error, Replica, Result};

/// The most attachments that one bundle carries or asks about. The next has the rest.
const MOST: usize = 16_384;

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
    }
}

impl Luggage {
    /// `None` if there is nothing to say, as on a replica that has met no attachment.
    pub fn pack(attachments: Attachments, session: &Session, scope: &Scope) -> Result<Option<Luggage>> {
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
        if matches!(scope, Scope::Whole) {
            return Ok(Some(luggage).filter(|it| *it != Luggage::default()));
        }
        let is_for_depots = match request {
            Some(Bundle { role, .. }) => *role == Role::Depot,
            None => !is_keeper || matches!(scope, Scope::Commits),
        };
        if is_for_depots && (!is_keeper || attachments.depots(session)?.len() > 1) {
            let owed = attachments.page(Place::Owed, None, MOST)?;
            luggage.files = owed.iter().filter(|(_, it)| it.depots.is_empty()).map(|it| it.0).collect();
            luggage.asked =
                owed.iter().map(|it| it.0).chain(attachments.latest_with_a_lone_depot(MOST)?).collect();
        }
        if is_keeper {
            let brought =
                ATTACHMENTS_BY_BUNDLE.get(session, &())?.filter(|_| is_for_depots).unwrap_or_default();
            for &id in theirs.iter().flat_map(|it| &it.asked).take(2 * MOST).chain(&brought).unique() {
                luggage.keepers.push((id, attachments.keepers(&attachments.0.session()?, id)?));
            }
        }
        Ok(Some(luggage).filter(|it| *it != Luggage::default()))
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
    ) -> Result<()> {
        let (is_keeper, is_from_depot) = (attachments.0.duties().keeps_history, maker.role() == Role::Depot);
        for id in &self.files {
            let mut blocks = reader.blocks().map(|block| block.map_err(Error::from)).peekable();
            if (is_keeper || !is_from_depot)
                && let Err(error) = take(attachments, maker, &mut blocks)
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
            let keepers = Vec::from_iter(self.keepers.iter().unique_by(|it| it.0).cloned());
            attachments
                .0
                .despite_full_disk(|| attachments.note_keepers(&keepers, is_keeper.then(|| maker.key())))?;
            attachments.trim_cache()?;
        }
        if is_from_depot && is_keeper && !self.files.is_empty() {
            attachments.0.update_record(&ATTACHMENTS_BY_BUNDLE, |ids| {
                *ids = self.files.iter().chain(&*ids).copied().unique().take(MOST).collect();
            })?;
        }
        Ok(())
    }
}

/// Ends a bundle with its files.
pub fn finish_writing(maker: &Replica, outlook: &Outlook, mut writer: Writer<impl Write>) -> Result<()> {
    outlook.attachments.iter().try_for_each(|it| it.write_files(maker.attachments(), &mut writer))?;
    writer.finish()
}

/// Takes in those, and checks that the bundle ends there.
pub fn finish_reading(replica: &Replica, outlook: &Outlook, mut reader: Reader<impl Read>) -> Result<()> {
    let maker = reader.maker.clone();
    outlook.attachments.iter().try_for_each(|it| it.unpack(replica.attachments(), &maker, &mut reader))?;
    reader.finish()
}

/// A failure to read the bundle itself is left in `blocks`.
fn take(
    attachments: Attachments,
    maker: &Certificate,
    blocks: &mut std::iter::Peekable<impl Iterator<Item = Result<bytes::Bytes>>>,
) -> Result<()> {
    let mut blocks = std::iter::from_fn(|| blocks.next_if(Result::is_ok)?.ok());
    let Some(label) = blocks.next() else { return Ok(()) };
    let Offered::Wanted(mut arriving) = attachments.consider(decode::<Label>(&label)?, maker)? else {
        return Ok(());
    };
    for (piece, block) in (0..).zip(blocks) {
        arriving.put(piece, decode::<bytes::Bytes>(&block)?.as_ref())?;
    }
    if arriving.incoming.is_whole() { arriving.finish() } else { Ok(()) }
}
