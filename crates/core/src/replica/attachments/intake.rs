//! Letting an attachment onto this disk: from a user, from a peer that offers it, or because it was asked for.

use std::io::Read;

use bytes::Bytes;
use larch_attachments::{Id, Incoming, Label, Purge, Reference};
use larch_trust::{Certificate, PublicKey, Role};

use super::{Attachments, Source, Uncommitted, require_access};
use crate::replica::room::Share;
use crate::tables::{DAMAGED_ATTACHMENTS, PURGES, UNCOMMITTED_ATTACHMENTS};
use crate::{Access, Error, Replica, Result};

/// The room is looked at again after so many pieces, since others take it too.
const LOOK_EVERY: u32 = 32;

/// What becomes of an offer.
pub enum Offered {
    Here,
    Purged(Box<Purge>),
    Wanted(Box<Arriving>),
}

/// An attachment that is on its way here.
pub struct Arriving {
    replica: Replica,
    pub incoming: Incoming,
    source: Source,
    also_at: Option<PublicKey>,
    share: Option<Share>,
}

impl Attachments<'_> {
    /// Stores a user's file, which is then owed to the depots.
    pub(super) fn store(self, key: Bytes, source: impl Read) -> Result<Reference> {
        self.0.store().check_in_place()?;
        self.prepare_volume()?;
        self.sweep(false)?;
        let (identity, random) = (self.0.identity(&self.0.session()?)?, (self.0.environment().random)());
        // A simulated source of randomness may repeat itself.
        let nonce =
            larch_records::encoding::digest("larch attachment nonce", &(random, self.0.store().sequence()?));
        let signing = (&identity, key.clone(), std::array::from_fn(|at| nonce.0[at]));
        let mut room = 0;
        let staged = self.folder().stage(signing, source, |bytes| -> Result<()> {
            if room < bytes {
                // The floor changes slowly, and others may take what is above it.
                room = bytes.max(self.make_room(bytes)? / 8);
            }
            room -= bytes;
            Ok(())
        })?;
        let reference = staged.label().reference();
        self.edit(|register| {
            if !self.0.duties().keeps_history {
                UNCOMMITTED_ATTACHMENTS.set(
                    &mut register.batch,
                    &reference.id,
                    &Uncommitted { key, attached: self.0.now() },
                );
            }
            register.add(staged, Source::Own, None).map(|()| reference)
        })
    }

    /// Answers `sender`, a member in good standing, who wants this replica to keep an attachment.
    #[doc(hidden)]
    pub fn consider(self, label: Label, sender: &Certificate) -> Result<Offered> {
        self.recall_purges()?;
        self.require_allowed(&label, sender)?;
        let Reference { id, bytes, .. } = label.reference();
        if let Some(purge) = self.purge_to_tell(&self.0.session()?, id)? {
            return Ok(Offered::Purged(purge.into()));
        }
        let also_at = (sender.role() == Role::Depot).then(|| sender.key());
        let is_here = self.edit(|register| {
            let is_here = register.folder.has(id)? && !PURGES.has(&register.session, &id)?;
            is_here.then(|| register.record(id, bytes, Source::Taken, also_at)).transpose()
        })?;
        if is_here.is_some() {
            return Ok(Offered::Here);
        }
        let arriving = self.begin(label, Source::Taken, also_at)?;
        match arriving.incoming.is_whole() {
            true => arriving.finish().map(|()| Offered::Here),
            false => Ok(Offered::Wanted(arriving.into())),
        }
    }

    /// A member's own word counts for what it attached under an earlier key, and a depot's for anything.
    fn require_allowed(self, label: &Label, sender: &Certificate) -> Result<()> {
        label.check(self.0.fleet())?;
        let author = label.author();
        // Its commit has merged, before the revocation or by an operator's word.
        let is_in_mainline = || -> Result<bool> {
            Ok(self
                .0
                .snapshot("main")?
                .attachments_ever(label.key())?
                .iter()
                .any(|it| it.1 == label.reference())
                || author.key() != sender.key() && self.is_named_by_its_author(label)?)
        };
        if sender.role() == Role::Depot || sender.name() == author.name() {
            // The member's limits may have been wider when it attached this.
            return match require_access(sender, label.key())
                .and_then(|()| Ok(Access::require_writer(sender)?))
            {
                Err(_) if is_in_mainline()? => Ok(()),
                judged => judged,
            };
        }
        require_access(sender, label.key())?;
        let roster = self.0.roster(&self.0.session()?)?;
        // A member that has only replaced its key is no thief.
        let is_replaced = roster.is_retired(author.key()) && !roster.is_firmly_revoked(author.key());
        if let Err(refusal) = roster.vet(author)
            && !is_replaced
            && !is_in_mainline()?
        {
            return Err(refusal.into());
        }
        author.require_enforced()?;
        Access::require_writer(author)?;
        require_access(author, label.key())
    }

    /// Begins to take one that this replica has asked for.
    #[doc(hidden)]
    pub fn expect(self, label: Label) -> Result<Arriving> {
        label.check(self.0.fleet())?;
        self.require_unpurged(&self.0.session()?, label.id())?;
        self.begin(label, Source::Fetched, None)
    }

    fn begin(self, label: Label, source: Source, also_at: Option<PublicKey>) -> Result<Arriving> {
        let (Reference { id, bytes, .. }, folder) = (label.reference(), self.folder());
        self.prepare_volume()?;
        // One that is refused leaves no file.
        let begun = folder.has_part_of(id)?.then(|| folder.receive(label.clone())).transpose()?;
        let missing = begun.as_ref().map_or(bytes, Incoming::missing_bytes);
        let room = self.make_room(missing)? + (bytes - missing);
        // The first depot has counted what it passes on.
        let share = (source == Source::Taken && also_at.is_none())
            .then(|| self.0.room().reserve_for_attachment(label.author().name(), bytes, room))
            .transpose()?;
        self.edit(|register| {
            register.summary.signals.has_had_bytes = true;
            Ok(())
        })?;
        let incoming = begun.map_or_else(|| folder.receive(label), Ok)?;
        // A purge may have come just before the file was made.
        if let Err(purged @ Error::Purged { .. }) = self.require_unpurged(&self.0.session()?, id) {
            return folder.remove(id).map_err(Error::from).and(Err(purged));
        }
        Ok(Arriving { replica: self.0.clone(), incoming, source, also_at, share })
    }

    /// Puts a file that was set aside back in place, if it reads well after all. It may be the only copy, and the fault
    /// a loose cable's.
    #[doc(hidden)]
    pub fn take_back(self, id: Id) -> Result<bool> {
        if !DAMAGED_ATTACHMENTS.has(&self.0.session()?, &id)? {
            return Ok(false);
        }
        let label = self.folder().label_set_aside(id).ok().flatten();
        let Some(label) = label.filter(|it| it.check(self.0.fleet()).is_ok()) else { return Ok(false) };
        let incoming = self.folder().reopen(label)?;
        if !incoming.is_whole() {
            return Ok(false);
        }
        let staged = incoming.into_staged();
        self.edit(|register| register.add(staged, Source::Fetched, None)).map(|()| true)
    }
}

impl Arriving {
    /// Checks a piece, and writes it.
    pub fn put(&mut self, piece: u32, bytes: &[u8]) -> Result<()> {
        if piece % LOOK_EVERY == LOOK_EVERY - 1 {
            let attachments = self.replica.attachments();
            attachments.require_unpurged(&self.replica.session()?, self.incoming.label().id())?;
            attachments.make_room(bytes.len() as u64)?;
        }
        Ok(self.incoming.put(piece, bytes)?)
    }

    /// Durably keeps one that is whole.
    pub fn finish(self) -> Result<()> {
        let Arriving { replica, incoming, source, also_at, share } = self;
        let (staged, attachments) = (incoming.finish()?, replica.attachments());
        attachments.edit(|register| register.add(staged, source, also_at))?;
        share.into_iter().for_each(Share::keep);
        if source == Source::Fetched { attachments.trim_cache() } else { attachments.trim_delivered() }
    }
}
