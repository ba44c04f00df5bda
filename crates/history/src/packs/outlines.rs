//! Going through many commits without making the trees of those that are packed, which is most of the cost of reading one.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::encode;
use larch_records::streams::map_if_shared;
use larch_store::Session;

use super::{COMMITS_PER_TASK, form, unpacked};
use crate::tables::{COMMITS, SIGNERS};
use crate::{Commit, CommitId, HeldCommit, Result};

/// A commit as it is stored.
pub enum Outline {
    Held(Box<HeldCommit>),
    /// With its packed bytes. Its `change` and `certificate` are placeholders, so it does not give its id.
    Packed(Box<Commit>, Vec<u8>),
}

impl Outline {
    pub fn commit(&self) -> &Commit {
        match self {
            Outline::Held(held) => &held.commit,
            Outline::Packed(commit, _) => commit,
        }
    }

    /// The keys that it writes, if those can be told without its trees.
    pub fn keys(&self) -> Option<Vec<Bytes>> {
        let Outline::Packed(_, bytes) = self else { return None };
        form::plain_keys(bytes)
    }

    pub fn into_held(self, session: &Session, id: CommitId) -> Result<Option<HeldCommit>> {
        match self {
            Outline::Held(held) => Ok(Some(*held)),
            Outline::Packed(_, bytes) => unpacked(session, id, &bytes),
        }
    }
}

/// Gives `read` each of `ids` with its commit if that is here, on all cores if they are many. It is quickest if they ascend.
pub fn read_each<T: Send>(
    session: &Session,
    ids: &[CommitId],
    read: impl Fn(CommitId, Option<Outline>) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let task = |some: &[CommitId]| {
        let (mut packed, mut certificate) = (packed_together(session, some)?, None);
        let mut outline = |id| -> Result<_> {
            let Some(bytes) = packed.remove(&id) else {
                return Ok(COMMITS.if_here(session, &id)?.map(|held| Outline::Held(held.into())));
            };
            if certificate.is_none() {
                certificate = SIGNERS.get(session, &form::signer_in(id, &bytes)?)?.map(|it| encode(&it));
            }
            let commit = form::outline((id, &bytes), certificate.clone())?;
            Ok(Some(Outline::Packed(commit.into(), bytes)))
        };
        some.iter().map(|&id| read(id, outline(id)?)).collect::<Result<Vec<_>>>()
    };
    let tasks =
        map_if_shared(ids.len() > 4 * COMMITS_PER_TASK, ids.chunks(COMMITS_PER_TASK).collect(), task)?;
    Ok(tasks.into_iter().flatten().collect())
}

/// Those of `ids` that one short pass over a pack finds, and any between them. Damage is left for others to meet.
fn packed_together(session: &Session, ids: &[CommitId]) -> Result<BTreeMap<CommitId, Vec<u8>>> {
    let Some((first, last)) = ids.iter().minmax().into_option() else { return Ok(BTreeMap::new()) };
    let (first, last) = (first.to_bytes(), last.to_bytes());
    let records = session.pack_for(&first)?.records_between(session, &first, &last).take(ids.len());
    records.map_while(Result::ok).map(|(key, bytes)| Ok((CommitId::from_bytes(&key)?, bytes))).collect()
}
