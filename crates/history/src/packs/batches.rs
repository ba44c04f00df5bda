//! Many commits of mainline in one message, as packs keep them, for a depot that has their ledger and not them.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::{decode, encode};
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange};
use larch_trust::Certificate;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::form::{self, Signer, signer_of};
use super::{Additions, COMMITS_PER_TASK, Outline, read_each};
use crate::tables::{COMMITS, LEDGERS, MAINLINE, PACKED_LEDGERS, SIGNERS};
use crate::{CommitId, Error, Footing, HeldCommit, KeptLedger, Ledger, Purpose, Result};

/// A message takes no more commits once it has so many bytes, or has looked at so many.
const ENOUGH_BYTES: usize = 8 << 20;
const MOST_COMMITS: usize = 8192;
/// Its ledgers differ in at most so many bytes. Trees are compared for any more.
const MOST_LEDGER_BYTES: usize = 16 << 20;
/// After a split of the depots, ledgers grow along several lines. So many are followed.
const MOST_LINES: usize = 8;
/// So many of the largest still fit.
const READ_AT_ONCE: usize = 128;
const MOST_BYTES: usize = 64 << 20;
const ZSTD_LEVEL: i32 = 1;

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

/// The changes that make the `ledgers`, which ascend in length. Each is based on the latest one that it contains.
fn changes_to(
    session: &Session,
    first: Ledger,
    ledgers: impl Iterator<Item = Ledger>,
) -> Result<Vec<LedgerChange>> {
    let (mut lines, mut changes, mut bytes) = (vec![first], Vec::new(), 0);
    for next in ledgers {
        let mut base = lines[0];
        for line in 0..lines.len() {
            if lines[line].gained_since(session, next).next().transpose()?.is_none() {
                base = lines.remove(line);
                break;
            }
        }
        let mut entries = Vec::new();
        for change in base.0.diff(session, next.0, KeyRange::ALL) {
            let change = change?;
            bytes += change.key.len() + change.new.as_ref().map_or(0, Bytes::len);
            if bytes > MOST_LEDGER_BYTES {
                return Ok(changes);
            }
            entries.push((change.key, change.new));
        }
        changes.push(LedgerChange { from: base.hash(), to: next.hash(), entries });
        lines.insert(0, next);
        lines.truncate(MOST_LINES);
    }
    Ok(changes)
}

/// A commit without its ledger, and how it is packed.
pub type Checked = (HeldCommit, (Signer, Vec<u8>));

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
        let (mut certificates, mut named, mut ledgers) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let entries = merged.0.range(session, range).take(MOST_COMMITS);
        let ids: Vec<_> = entries.map(|entry| CommitId::from_bytes(&entry?.0)).try_collect()?;
        let pack = |id, outline: Option<Outline>| {
            Ok(match outline {
                Some(Outline::Packed(commit, bytes)) => Some((id, commit.ledger, None, Some(bytes))),
                Some(Outline::Held(held)) => {
                    let bytes = form::pack(session, &held)?;
                    Some((id, held.ledger.hash(), Some(held), bytes))
                }
                None => None,
            })
        };
        for some in ids.chunks(READ_AT_ONCE) {
            for (id, root, held, packed) in read_each(session, some, pack)?.into_iter().flatten() {
                named.entry(root).or_insert(held.as_ref().map(|it| it.ledger));
                if let Some(packed) = packed {
                    bytes += packed.len();
                    certificates.insert(form::signer_in(id, &packed)?, held.map(|it| it.commit.certificate));
                    old.commits.push((id, packed.into()));
                }
            }
            let is_full = bytes >= ENOUGH_BYTES;
            old.cut_after =
                some.last().copied().filter(|id| (is_full || ids.len() == MOST_COMMITS) && *id < through);
            if is_full {
                break;
            }
        }
        for (root, ledger) in named {
            let ledger = ledger.or(PACKED_LEDGERS.get(session, &root)?.map(|kept| kept.ledger));
            ledgers.extend(ledger.map(|ledger| ((ledger.len(), root), ledger)));
        }
        for (signer, known) in certificates {
            old.certificates.extend(known.map_or_else(|| SIGNERS.get(session, &signer), |it| Ok(Some(it)))?);
        }
        let before = after.map(|id| COMMITS.if_here(session, &id)).transpose()?.flatten();
        old.ledgers =
            changes_to(session, before.map_or(Ledger::default(), |held| held.ledger), ledgers.into_values())?;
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

    /// Takes out those of the ascending commits that are `lacking`, which mainline has merged, and checks them.
    ///
    /// A depot has signed that mainline, whose ids cover all but the commits' signatures. So those are not checked.
    pub fn take(&mut self, session: &Session, lacking: &[CommitId]) -> Result<Vec<Checked>> {
        let certificates = BTreeMap::from_iter(self.certificates.iter().map(|it| (signer_of(it), it)));
        if !self.commits.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(Error::Malformed("answer: its commits are out of order".into()));
        }
        let unpacked = std::mem::take(&mut self.commits).into_par_iter().with_min_len(COMMITS_PER_TASK).map(
            |(id, bytes)| {
                if lacking.binary_search(&id).is_err() {
                    return Ok(None);
                }
                let certificate = |signer| Ok(certificates.get(&signer).copied().cloned());
                let held = form::unpack(session, (id, &bytes), certificate)?;
                let packed = (form::signer_in(id, &bytes)?, bytes.into());
                held.commit.require_known_rules()?;
                // These are listed elsewhere too, which the usual way of storing sees to.
                let is_listed =
                    Purpose::of(&held.commit).rejected().is_some() || held.commit.rules.has::<Footing>();
                Ok((!is_listed).then_some((held, packed)))
            },
        );
        unpacked.filter_map(Result::transpose).collect()
    }

    /// The root of the ledger that the others are made from.
    pub fn first_base(&self) -> Option<Hash> {
        self.ledgers.first().map(|change| change.from)
    }

    /// Has `batch` keep the ledgers that can be made from those here.
    pub fn keep_ledgers(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        let mut made = BTreeMap::from([(Ledger::default().hash(), Ledger::default())]);
        for LedgerChange { from, to, entries } in &self.ledgers {
            let kept = |root| Ok::<_, Error>(LEDGERS.get(session, root)?.map(|it| it.ledger));
            let (None, Some(base)) = (kept(to)?, made.get(from).copied().or(kept(from)?)) else { continue };
            let edits = entries.iter().cloned().map(|(key, value)| Ok(Edit { key, value }));
            let ledger = Ledger(base.0.apply(session, edits)?);
            if ledger.hash() != *to {
                return Err(Error::Malformed("answer: a ledger does not have its root".into()));
            }
            LEDGERS.keep(batch, to, ledger);
            made.insert(*to, ledger);
        }
        Ok(())
    }

    /// Has `batch` pack what [`take`](OldCommits::take) gave, once their ledgers are here. It needs the same
    /// lock as [`Additions::store`].
    pub fn keep(session: &Session, batch: &mut Batch, commits: Vec<Checked>) -> Result<()> {
        let mut additions = Additions::default();
        for (held, packed) in commits {
            let known = additions.ledgers.get(&held.commit.ledger).map(|&ledger| KeptLedger { ledger });
            if let Some(kept) =
                known.map_or_else(|| LEDGERS.get(session, &held.commit.ledger), |it| Ok(Some(it)))?
            {
                additions.add_packed(session, &HeldCommit { ledger: kept.ledger, ..held }, packed)?;
            }
        }
        additions.store(session, batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The changes for two depots that took so many `steps` apart, with summaries of that `length`.
    fn after_a_split(steps: u32, length: usize) -> OldCommits {
        let disk = std::sync::Arc::new(larch_store::MemoryDisk::new());
        let session = larch_store::Store::create(disk, "/store".as_ref()).unwrap().session().unwrap();
        let (mut sides, mut ledgers) = ([Ledger::default(); 2], Vec::new());
        let summary = crate::Summary { message: "m".repeat(length), ..Default::default() };
        for (height, side) in (1..=steps).cartesian_product(0..2) {
            let id = CommitId { height, hash: Hash::of(&[side as u8]) };
            sides[side].0 =
                sides[side].0.apply(&session, [Ok(Edit::put(id.to_bytes(), summary.to_entry()))]).unwrap();
            ledgers.push(sides[side]);
        }
        let ledgers = changes_to(&session, Ledger::default(), ledgers.into_iter()).unwrap();
        let sent = OldCommits { ledgers, ..OldCommits::default() }.to_bytes().unwrap();
        let taken = OldCommits::from_bytes(&sent).unwrap();
        taken.keep_ledgers(&session, &mut Batch::default()).unwrap();
        taken
    }

    #[test]
    fn each_commit_of_a_split_is_listed_once() {
        let ledgers = after_a_split(100, 0).ledgers;
        assert_eq!(ledgers.iter().flat_map(|it| &it.entries).filter(|(_, new)| new.is_some()).count(), 200);
    }

    #[test]
    fn long_messages_make_no_batch_too_large() {
        assert!((1..1200).contains(&after_a_split(600, 60_000).ledgers.len()));
    }
}
