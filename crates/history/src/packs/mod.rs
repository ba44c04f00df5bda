//! A depot's packs of old commits. Readers cannot tell a packed commit from one that has a record of its own.

mod batches;
mod choosing;
mod form;
mod outlines;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_records::limits::limits;
use larch_records::streams::join;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use larch_trust::Certificate;
use serde::{Deserialize, Serialize};

pub use self::batches::{Checked, OldCommits};
pub use self::choosing::{Packing, is_due, next_to_pack};
use self::form::{Signer, signer_of};
pub use self::outlines::{Outline, read_each};
use super::{Arrears, CommitId, HeldCommit, KeptLedger, Stored};
use crate::Result;
use crate::tables::{LEDGERS, MAINLINE, PACKED_LEDGERS, SIGNERS, UNPACKED};

crate::tables::own_tables!();

const COMMITS_PER_TASK: usize = 128;

/// The record of a [`Pack`](larch_store::Pack).
#[derive(Clone, Serialize, Deserialize)]
pub struct PackRecord {
    #[serde(skip)]
    pub tree: Tree,
}

impl Stored for PackRecord {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.tree]
    }
}

/// Reads the commits that are here as one table, packed or not.
#[derive(Clone, Copy)]
pub struct HeldCommits;

impl HeldCommits {
    /// It fails for a commit that is in [`Arrears`], so that no answer can rest on its absence.
    pub fn get(self, session: &Session, id: &CommitId) -> Result<Option<HeldCommit>> {
        match self.if_here(session, id)? {
            None => Arrears::refuse(session, *id).map(|()| None),
            held => Ok(held),
        }
    }

    /// [`get`](HeldCommits::get), for work that is only slower or larger without the commit.
    pub fn if_here(self, session: &Session, id: &CommitId) -> Result<Option<HeldCommit>> {
        match UNPACKED.get(session, id)? {
            None => packed(session, *id)?.map_or(Ok(None), |bytes| unpacked(session, *id, &bytes)),
            held => Ok(held),
        }
    }

    pub fn has(self, session: &Session, id: &CommitId) -> Result<bool> {
        Ok(UNPACKED.has(session, id)? || packed(session, *id)?.is_some())
    }

    /// Ascending.
    pub fn keys(self, session: &Session) -> Result<Vec<CommitId>> {
        self.ids(session)?.collect()
    }

    /// The same, as they are read.
    pub fn ids(self, session: &Session) -> Result<impl Iterator<Item = Result<CommitId>>> {
        Ok(self.ids_in(session, session.packs()?.into_iter()))
    }

    /// Those of some `packs`, and all that are in none.
    fn ids_in(
        self,
        session: &Session,
        packs: impl Iterator<Item = larch_store::Pack>,
    ) -> impl Iterator<Item = Result<CommitId>> {
        let packed = packs.flat_map(|pack| pack.keys(session)).map(|key| CommitId::from_bytes(&key?));
        join(packed, UNPACKED.all(session).map_ok(|(id, _)| id), Ord::cmp).map_ok(EitherOrBoth::into_left)
    }

    /// Those that `session` has and `other` lacks, ascending. It reads no pack that the two have in common.
    pub fn only_in<'a>(
        self,
        session: &'a Session,
        other: &'a Session,
    ) -> Result<impl Iterator<Item = Result<CommitId>>> {
        let theirs: BTreeSet<_> = other.packs()?.iter().map(|pack| pack.tree.hash()).collect();
        let own = session.packs()?.into_iter().filter(move |pack| !theirs.contains(&pack.tree.hash()));
        let ids = self.ids_in(session, own);
        Ok(ids.map(move |id| id.and_then(|id| Ok((!self.has(other, &id)?).then_some(id)))).flatten_ok())
    }

    /// In no order. One that damage has had fetched again may come twice.
    pub fn all(self, session: &Session) -> impl Iterator<Item = Result<(CommitId, HeldCommit)>> {
        self.starting_with(session, &[])
    }

    /// The same for those whose ids start with `prefix`.
    pub fn starting_with<'a>(
        self,
        session: &'a Session,
        prefix: &[u8],
    ) -> impl Iterator<Item = Result<(CommitId, HeldCommit)>> + use<'a> {
        let (own, prefix) = (UNPACKED.starting_with(session, prefix), prefix.to_vec());
        let packs = [packs_with(session, &prefix)].into_iter().flatten_ok();
        let packed = packs.map_ok(move |pack| pack.records(session, &prefix)).flatten_ok().map(move |item| {
            let (key, bytes) = item??;
            let id = CommitId::from_bytes(&key)?;
            Ok(unpacked(session, id, &bytes)?.map(|held| (id, held)))
        });
        packed.flatten_ok().chain(own)
    }

    /// The name of the commit's own record, if it has one.
    pub fn name(self, id: &CommitId) -> Vec<u8> {
        UNPACKED.name(id)
    }

    pub fn key_in(self, name: &[u8]) -> Option<CommitId> {
        UNPACKED.key_in(name)
    }
}

/// The packs whose ranges have ids that start with `prefix`.
fn packs_with(session: &Session, prefix: &[u8]) -> Result<Vec<larch_store::Pack>> {
    let (first, mut last) = (session.pack_for(prefix)?, prefix.to_vec());
    last.resize(size_of::<CommitId>(), u8::MAX);
    if session.pack_for(&last)?.start() == first.start() {
        return Ok(vec![first]);
    }
    Ok(session
        .packs()?
        .into_iter()
        .filter(|it| (first.start()..=last.clone()).contains(&it.start()))
        .collect())
}

fn packed(session: &Session, id: CommitId) -> Result<Option<Vec<u8>>> {
    let key = id.to_bytes();
    let found = session.pack_for(&key)?.get(session, &key);
    // Only merged commits are packed, so a damaged pack need not hold up any that is new.
    let is_merged =
        || MAINLINE.get(session, &())?.map_or(Ok(true), |it| it.mainline.ledger.has_merged(session, id));
    if found.is_err() && !is_merged()? { Ok(None) } else { Ok(found?) }
}

/// `None` while damage has taken its ledger.
fn unpacked(session: &Session, id: CommitId, bytes: &[u8]) -> Result<Option<HeldCommit>> {
    let held = form::unpack(session, (id, bytes), |signer| SIGNERS.get(session, &signer))?;
    let kept = PACKED_LEDGERS.get(session, &held.commit.ledger)?;
    Ok(kept.map(|kept| HeldCommit { ledger: kept.ledger, ..held }))
}

/// Commits on their way into packs, with the certificates and ledgers that they share.
#[derive(Default)]
pub struct Additions {
    commits: Vec<(Bytes, Vec<u8>)>,
    signers: BTreeMap<Signer, Certificate>,
    ledgers: BTreeMap<larch_tree::Hash, super::Ledger>,
}

impl Additions {
    /// Adds a commit that is higher than the others, if it can be packed and made again from that. Says if it was.
    pub fn add(&mut self, session: &Session, held: &HeldCommit) -> Result<bool> {
        let Some(bytes) = form::pack(session, held)? else { return Ok(false) };
        let certificate = |_| Ok(Some(held.commit.certificate.clone()));
        Ok(form::unpack(session, (held.id, &bytes), certificate).is_ok()
            && self.add_packed(session, held, (signer_of(&held.commit.certificate), bytes))?)
    }

    /// The same, given `bytes` that are known to make it.
    fn add_packed(
        &mut self,
        session: &Session,
        held: &HeldCommit,
        (signer, bytes): (Signer, Vec<u8>),
    ) -> Result<bool> {
        let certificate = &held.commit.certificate;
        let known = match self.signers.entry(signer) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(SIGNERS.get(session, &signer)?.unwrap_or_else(|| certificate.clone()))
            }
        };
        if known != certificate {
            return Ok(false);
        }
        self.ledgers.insert(held.commit.ledger, held.ledger);
        self.commits.push((held.id.to_bytes().into(), bytes));
        Ok(true)
    }

    /// The caller holds `Lock::Packs`, and took it before `session`.
    pub fn store(self, session: &Session, batch: &mut Batch) -> Result<()> {
        for (signer, certificate) in &self.signers {
            if !SIGNERS.has(session, signer)? {
                SIGNERS.set(batch, signer, certificate);
            }
        }
        for (root, ledger) in self.ledgers {
            if !PACKED_LEDGERS.has(session, &root)? {
                // The same ledger may have been written more than once.
                let kept = LEDGERS.get(session, &root)?.unwrap_or(KeptLedger { ledger });
                PACKED_LEDGERS.keep(batch, &root, kept.ledger);
            }
        }
        Ok(session.add_to_packs(batch, self.commits, 2 * limits().commits_packed_at_once as u64)?)
    }
}
