//! Many commits of mainline in one message, as packs keep them, for a depot that has their ledger and not them.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange};
use larch_trust::Certificate;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::form::{self, signer_of};
use super::{Additions, COMMITS_PER_TASK};
use crate::encoding::{decode, encode};
use crate::history::{CommitId, HeldCommit, KeptLedger, Ledger, Purpose};
use crate::tables::{COMMITS, LEDGERS, MAINLINE};
use crate::{Error, Result};

/// A message takes no more commits once it has so many bytes, or has looked at so many.
const ENOUGH_BYTES: usize = 8 << 20;
const MOST_COMMITS: usize = 8192;
/// Its ledgers differ in at most so many entries. Trees are compared for any more.
const MOST_LEDGER_ENTRIES: usize = 1 << 16;
const MOST_BYTES: usize = 64 << 20;
const ZSTD_LEVEL: i32 = 3;

/// The small commits of a range of ids.
#[derive(Default, Serialize, Deserialize)]
pub struct OldCommits {
    /// Where the range ends, if that is before the end that was asked for.
    pub cut_after: Option<CommitId>,
    commits: Vec<(CommitId, Bytes)>,
    certificates: Vec<Certificate>,
    /// Each ledger that a commit in the range names, as changes to an earlier one.
    ledgers: Vec<LedgerChange>,
}

#[derive(Serialize, Deserialize)]
struct LedgerChange {
    from: Hash,
    to: Hash,
    entries: Vec<(Bytes, Option<Bytes>)>,
}

impl OldCommits {
    /// Those above `after`, up to and including `through`. The asker should have the ledger that `after` names.
    pub fn gather(session: &Session, after: Option<CommitId>, through: CommitId) -> Result<OldCommits> {
        let key = |id: CommitId| Bytes::from(id.to_bytes());
        let range = KeyRange {
            start: after.map_or(Bound::Unbounded, |id| Bound::Excluded(key(id))),
            end: Bound::Included(key(through)),
        };
        let merged = MAINLINE.get(session, &())?.map_or(Ledger::default(), |it| it.mainline.ledger);
        let (mut old, mut bytes) = (OldCommits::default(), 0);
        let (mut certificates, mut ledgers) = (BTreeMap::new(), BTreeMap::new());
        for (count, entry) in (1..).zip(merged.0.range(session, range)) {
            let id = CommitId::from_bytes(&entry?.0)?;
            if let Some(held) = COMMITS.get(session, &id)? {
                ledgers.insert((held.ledger.len(), held.commit.ledger), held.ledger);
                if let Some(packed) = form::pack(session, &held)? {
                    bytes += packed.len();
                    old.commits.push((id, packed.into()));
                    certificates.insert(signer_of(&held.commit.certificate), held.commit.certificate);
                }
            }
            if bytes >= ENOUGH_BYTES || count >= MOST_COMMITS {
                old.cut_after = Some(id).filter(|id| *id < through);
                break;
            }
        }
        old.certificates = certificates.into_values().collect();
        let before = after.map(|id| COMMITS.get(session, &id)).transpose()?.flatten();
        let (mut last, mut room) =
            (before.map_or(Ledger::default(), |held| held.ledger), MOST_LEDGER_ENTRIES);
        for next in ledgers.into_values() {
            let changes = last.0.diff(session, next.0, KeyRange::ALL).map_ok(|it| (it.key, it.new));
            let entries: Vec<_> = changes.take(room + 1).try_collect()?;
            let Some(left) = room.checked_sub(entries.len()) else { break };
            old.ledgers.push(LedgerChange { from: last.hash(), to: next.hash(), entries });
            (last, room) = (next, left);
        }
        Ok(old)
    }

    pub fn to_bytes(&self) -> Result<Bytes> {
        Ok(zstd::bulk::compress(&encode(self), ZSTD_LEVEL)?.into())
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<OldCommits> {
        let size = zstd::zstd_safe::get_frame_content_size(bytes)
            .ok()
            .flatten()
            .filter(|it| *it <= MOST_BYTES as u64);
        let plain = size.and_then(|size| zstd::bulk::decompress(bytes, size as usize).ok());
        decode(&plain.ok_or_else(|| Error::Malformed("answer: it is no batch of commits".into()))?)
    }

    /// Those of them that mainline has merged and that are not here, each with its bytes and without its ledger.
    ///
    /// A depot has signed that mainline, whose ids cover all but the commits' signatures. So those are not checked.
    pub fn lacking(&self, session: &Session) -> Result<Vec<(HeldCommit, Bytes)>> {
        let merged = MAINLINE.get(session, &())?.map_or(Ledger::default(), |it| it.mainline.ledger);
        let certificates = BTreeMap::from_iter(self.certificates.iter().map(|it| (signer_of(it), it)));
        if !self.commits.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(Error::Malformed("answer: its commits are out of order".into()));
        }
        let unpacked = self.commits.par_iter().with_min_len(COMMITS_PER_TASK).map(|(id, bytes)| {
            if !merged.has_merged(session, *id)? || COMMITS.has(session, id)? {
                return Ok(None);
            }
            let certificate = |signer| Ok(certificates.get(&signer).copied().cloned());
            let held = form::unpack(session, (*id, bytes), certificate)?;
            held.commit.require_known_rules()?;
            // A rejection is listed elsewhere too, which the usual way of storing sees to.
            Ok(Purpose::of(&held.commit).rejected().is_none().then(|| (held, bytes.clone())))
        });
        unpacked.filter_map(Result::transpose).collect()
    }

    /// Has `batch` keep the ledgers that can be made from those here.
    pub fn keep_ledgers(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        let mut last = Ledger::default();
        for LedgerChange { from, to, entries } in &self.ledgers {
            let kept = |root| Ok::<_, Error>(LEDGERS.get(session, root)?.map(|it| it.ledger));
            if let Some(known) = kept(to)? {
                last = known;
                continue;
            }
            let Some(base) = (if last.hash() == *from { Some(last) } else { kept(from)? }) else { continue };
            let edits = entries.iter().cloned().map(|(key, value)| Ok(Edit { key, value }));
            last = Ledger(base.0.apply(session, edits)?);
            if last.hash() != *to {
                return Err(Error::Malformed("answer: a ledger does not have its root".into()));
            }
            LEDGERS.set(batch, to, &KeptLedger { ledger: last });
        }
        Ok(())
    }

    /// Has `batch` pack what [`lacking`](OldCommits::lacking) gave, once their ledgers are here. It needs the same
    /// lock as [`Additions::store`].
    pub fn keep(session: &Session, batch: &mut Batch, commits: Vec<(HeldCommit, Bytes)>) -> Result<()> {
        let mut additions = Additions::default();
        for (held, bytes) in commits {
            let known = additions.ledgers.get(&held.commit.ledger).map(|&ledger| KeptLedger { ledger });
            if let Some(kept) =
                known.map_or_else(|| LEDGERS.get(session, &held.commit.ledger), |it| Ok(Some(it)))?
            {
                additions.add_packed(session, &HeldCommit { ledger: kept.ledger, ..held }, bytes.into())?;
            }
        }
        additions.store(session, batch)
    }
}
