//! Which attachments a version refers to, and which of those have no bytes here.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_attachments::{Id, Label, Reference};
use larch_history::{CommitId, Sight};

use super::{Attachments, Place};
use crate::replica::current;
use crate::tables::{BARRED, COMMITS, INBOX, PURGES};
use crate::{Error, KeyRange, Result, Snapshot, State};

/// A member sends its attachments soon after their commits, so the search need not grow with history.
const MOST_COMMITS_SEARCHED: usize = 200_000;

/// The values of all its sides.
pub fn values_of(state: &State) -> impl Iterator<Item = &Bytes> {
    match state {
        State::Settled(value) => Either::Left(value.iter()),
        State::Conflict(sides) => Either::Right(sides.iter().filter_map(|side| side.value.as_ref())),
    }
}

impl Snapshot {
    /// One of `ids` that is named under any key, on any side and anywhere in a value. It reads every value.
    pub(super) fn names_one_of(&self, ids: &BTreeSet<Id>) -> Result<Option<Id>> {
        let mut found = None;
        let mut look = |value: &[u8]| found = found.or_else(|| Id::all_in(value).find(|id| ids.contains(id)));
        self.for_each(KeyRange::ALL, |_, value| look(value))?;
        for conflict in self.conflicts(KeyRange::ALL) {
            conflict?.sides.iter().filter_map(|side| side.value.as_deref()).for_each(&mut look);
        }
        Ok(found)
    }

    /// Every attachment that the commits of this version have given `key`, newest first, each with such a commit.
    pub fn attachments_ever(&self, key: impl AsRef<[u8]>) -> Result<Vec<(CommitId, Reference)>> {
        let mut found = Vec::new();
        for write in self.writes(&key, None)? {
            let write = write?;
            let references = values_of(&write.update.new).filter_map(|value| Reference::parse(value));
            found.extend(references.map(|it| (write.entry.id, it)));
            let saves =
                COMMITS.get(&self.session, &write.entry.id)?.map(|held| held.saves).unwrap_or_default();
            let replaced =
                saves.draft_values_of(&self.session, key.as_ref()).filter_map_ok(|it| Reference::parse(&it));
            found.extend(
                replaced.collect::<Result<Vec<_>>>()?.into_iter().rev().map(|it| (write.entry.id, it)),
            );
        }
        Ok(found.into_iter().unique_by(|it| it.1.id).collect())
    }
}

impl Attachments<'_> {
    /// Whether a merged commit names it, under any key, and was signed with the very key that attached it.
    #[doc(hidden)]
    pub fn is_named_by_its_author(self, label: &Label) -> Result<bool> {
        let (session, author) = (self.0.session()?, label.author());
        let newest =
            current(&session)?.mainline.ledger.commits(&session, &[]).rev().take(MOST_COMMITS_SEARCHED);
        for commit in newest.filter_ok(|(_, summary)| summary.author == author.name()) {
            let held = COMMITS.get(&session, &commit?.0)?;
            let Some(held) = held.filter(|it| it.commit.certificate.key() == author.key()) else { continue };
            for value in held.saved_values(&session) {
                if Id::all_in(&value?).contains(&label.id()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The files here that were attached to `key`, even damaged ones and those that no commit names. Also those that
    /// unmerged commits give it, whose bytes may be on their way. It reads every file's label.
    pub fn attached_to(self, key: impl AsRef<[u8]>) -> Result<Vec<Reference>> {
        let mut found = self.given_by_unmerged_work(Bytes::copy_from_slice(key.as_ref()))?;
        self.each_page(&Place::ALL, |page| {
            for (id, _) in page {
                let label = match self.open_labelled(*id) {
                    Ok(Some((label, _))) => Some(label),
                    Ok(None) | Err(Error::Attachment(larch_attachments::Error::Damaged(_))) => {
                        self.folder().label_set_aside(*id)?
                    }
                    Err(error) => return Err(error),
                };
                found.extend(label.filter(|it| it.key() == key.as_ref()).map(|it| it.reference()));
            }
            Ok(())
        })?;
        Ok(found.into_iter().unique_by(|it| it.id).collect())
    }

    fn given_by_unmerged_work(self, key: Bytes) -> Result<Vec<Reference>> {
        let (session, keys, mut found) = (self.0.session()?, [key], Vec::new());
        for id in INBOX.keys(&session)?.into_iter().chain(BARRED.keys(&session)?) {
            let Some(held) = Sight::new(&session, &[]).find(id)? else { continue };
            for update in held.change.updates_of(&session, &keys)?.flatten_ok() {
                found.extend(values_of(&update?.new).filter_map(|value| Reference::parse(value)));
            }
            for value in held.saves.draft_values_of(&session, &keys[0]) {
                found.extend(Reference::parse(&value?));
            }
        }
        Ok(found)
    }

    /// On a depot: the keys of mainline that refer to attachments which it does not keep, and which are not purged.
    pub fn not_kept_here(self) -> Result<Vec<(Bytes, Reference)>> {
        let (all, mut absent) = (self.0.snapshot("main")?.attachments(KeyRange::ALL)?, Vec::new());
        let session = self.0.session()?;
        for (key, reference) in all {
            let place = super::Holding::find(&session, reference.id)?.map(|it| it.0);
            if place.is_none_or(|it| it == Place::Cached) && !PURGES.has(&session, &reference.id)? {
                absent.push((key, reference));
            }
        }
        Ok(absent)
    }
}
