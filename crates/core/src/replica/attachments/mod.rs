//! Attachments: large files that stay out of the tree, and travel only to depots and to those who ask.
//!
//! [`custody`] decides which a replica must keep, and the [`register`] records that. A file is durable before its record,
//! and is removed before it, so a crash leaves at worst a file that [`upkeep`] takes in again, or one to fetch again.

mod backup;
mod cache;
mod custody;
mod intake;
mod naming;
mod purges;
mod references;
mod register;
mod status;
mod upkeep;
mod volume;
mod wants;

use std::io::Read;

use bytes::Bytes;
use larch_attachments::{Folder, Id, Label, Pieces, Reader, Reference};
pub use larch_records::AttachmentCount;
use larch_store::Session;
use larch_tree::MAX_KEY;

pub use self::custody::{COPIES, Holding, Place, Source};
pub use self::intake::{Arriving, Offered};
pub use self::naming::{Uncommitted, release_named};
pub use self::purges::PurgeSums;
pub use self::register::{Signals, Summary};
pub use self::status::AttachmentStatus;
pub use self::upkeep::VerifiedAttachments;
use self::volume::Volume;
pub use self::wants::Want;
use super::{Branch, Replica, Snapshot};
use crate::replica::members::doubted::Doubted;
use crate::tables::PURGES;
use crate::{Access, Error, Result};

crate::tables::own_tables!();

const FOLDER: &str = larch_store::ATTACHMENTS;

/// A replica's attachments. [`Branch::attach`] makes one, and [`Snapshot::attachment`] finds its [`Reference`].
#[derive(Clone, Copy)]
pub struct Attachments<'a>(pub(crate) &'a Replica);

impl Replica {
    /// Reading, fetching and purging attachments.
    pub fn attachments(&self) -> Attachments<'_> {
        Attachments(self)
    }
}

impl Branch {
    /// Stores all of `source` outside the tree, and saves a reference to it as the value of `key`. Both are durable
    /// when this returns. The bytes go to the depots after this replica's edits, and to other replicas only on request.
    ///
    /// ```
    /// use std::io::Read;
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let (reference, saved) = replica.branch("main")?.attach("parcel/1/photo", &b"a photo"[..])?;
    /// assert_eq!(saved.attachment("parcel/1/photo")?, Some(reference));
    ///
    /// let mut photo = String::new();
    /// replica.attachments().open(&reference, None)?.read_to_string(&mut photo)?;
    /// assert_eq!(photo, "a photo");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn attach(&self, key: impl AsRef<[u8]>, source: impl Read) -> Result<(Reference, Snapshot)> {
        let (key, attachments) = (Bytes::copy_from_slice(key.as_ref()), self.replica.attachments());
        // The save would refuse these too, but only after gigabytes had been copied.
        if key.len() > MAX_KEY {
            return Err(Error::Invalid(format!("a key may have at most {MAX_KEY} bytes")));
        }
        let own = &self.replica.0.identity.certificate;
        Access::require_writer(own)?;
        require_access(own, &key)?;
        self.snapshot()?.contains(&key)?;

        let reference = attachments.store(key.clone(), source)?;
        match self.put(key, reference.to_string()) {
            Ok(saved) => Ok((reference, saved)),
            Err(error) if error.is_outcome_unknown() => Err(error),
            Err(error) => {
                _ = attachments.edit(|register| register.remove(reference.id));
                Err(error)
            }
        }
    }
}

impl Snapshot {
    /// The attachment that `key` refers to, or `None` if there is no such key. Any other value is an error.
    pub fn attachment(&self, key: impl AsRef<[u8]>) -> Result<Option<Reference>> {
        let key = key.as_ref();
        let ordinary = || {
            Error::Invalid(format!(
                "the value of \"{}\" is an ordinary one, and no attachment",
                key.escape_ascii()
            ))
        };
        self.get(key)?.map(|value| Reference::parse(&value).ok_or_else(ordinary)).transpose()
    }

    /// The keys in `range` that refer to attachments. It reads every value there.
    pub fn attachments(&self, range: crate::KeyRange) -> Result<Vec<(Bytes, Reference)>> {
        let mut found = Vec::new();
        self.for_each(range, |key, value| {
            found.extend(Reference::parse(value).map(|it| (Bytes::copy_from_slice(key), it)));
        })?;
        Ok(found)
    }
}

/// Refuses a limited member an attachment to a key outside its ranges.
pub fn require_access(member: &larch_trust::Certificate, key: &Bytes) -> Result<()> {
    Ok(Access::require_readable(member, &larch_history::coverage_of([key]))?)
}

impl Attachments<'_> {
    #[doc(hidden)]
    pub fn folder(self) -> Folder {
        Folder::new(self.0.environment().disk.clone(), self.0.dir().join(FOLDER))
    }

    #[doc(hidden)]
    pub fn require_unpurged(self, session: &Session, id: Id) -> Result<()> {
        PURGES
            .get(session, &id)?
            .map_or(Ok(()), |purge| Err(Error::Purged { id, by: purge.by.name().into() }))
    }

    /// Whether this replica has heard that it is purged.
    pub fn is_purged(self, reference: &Reference) -> Result<bool> {
        self.recall_purges()?;
        PURGES.has(&self.0.session()?, &reference.id)
    }

    /// Whether its bytes are on this replica.
    pub fn is_here(self, reference: &Reference) -> Result<bool> {
        Ok(!self.is_purged(reference)? && self.folder().has(reference.id)?)
    }

    #[doc(hidden)]
    pub fn has_folder(self) -> bool {
        self.0.environment().disk.identity(self.folder().root()).is_ok()
    }

    /// Opens it if its bytes are on this replica, and asks no peer.
    pub fn open_if_here(self, reference: &Reference) -> Result<Option<Reader>> {
        self.recall_purges()?;
        self.require_unpurged(&self.0.session()?, reference.id)?;
        if Doubted::withholds(&self.0.session()?, reference.id)? {
            return Err(Error::Invalid(format!(
                "a depot's key that is now out purged the attachment {}; `larch status` says how to settle that",
                reference.id
            )));
        }
        _ = self.take_back(reference.id);
        let pieces = match self.open_labelled(reference.id) {
            Ok(Some((label, pieces))) => {
                // The file may be from before this member's limits were narrowed.
                require_access(&self.0.identity(&self.0.session()?)?.certificate, label.key())?;
                require_match(&label, reference).map(|()| pieces)?
            }
            Ok(None) if self.volume()? == Volume::Away => return Err(self.away()),
            Ok(None) | Err(Error::Attachment(larch_attachments::Error::Damaged(_))) => return Ok(None),
            Err(error) => return Err(error),
        };
        self.note_use(reference.id);
        let (replica, id) = (self.0.clone(), reference.id);
        Ok(Some(Reader::new(pieces, move |damage| {
            std::io::Error::other(replica.attachments().noting_damage(id, damage))
        })))
    }

    /// Its label and pieces, if its file is here. One whose label is damaged is set aside.
    #[doc(hidden)]
    pub fn open_labelled(self, id: Id) -> Result<Option<(Label, Pieces)>> {
        self.folder().open_labelled(id).map_err(|error| self.noting_damage(id, error))
    }

    /// The same, for passing the label on, which needs its signature to be sound too.
    #[doc(hidden)]
    pub fn open_to_send(self, id: Id) -> Result<Option<(Label, Pieces)>> {
        match self.open_labelled(id)? {
            Some(_) if Doubted::withholds(&self.0.session()?, id)? => Ok(None),
            Some((label, _)) if label.check(self.0.fleet()).is_err() => {
                Err(self.noting_damage(id, larch_attachments::Error::Damaged(id)))
            }
            opened => Ok(opened),
        }
    }

    /// Sets the file aside if `error` says that it is damaged.
    #[doc(hidden)]
    pub fn noting_damage(self, id: Id, error: larch_attachments::Error) -> Error {
        if matches!(error, larch_attachments::Error::Damaged(_))
            && let Err(error) = self.edit(|register| register.set_aside(id))
        {
            tracing::warn!(%error, "the damaged attachment {id} cannot be set aside");
        }
        error.into()
    }
}

/// Anybody can save a value that has one attachment's id and another's hash.
pub fn require_match(label: &Label, reference: &Reference) -> Result<()> {
    match label.reference() == *reference {
        true => Ok(()),
        false => Err(Error::Invalid(format!(
            "the reference has been altered: attachment {} has another hash or size",
            reference.id
        ))),
    }
}
