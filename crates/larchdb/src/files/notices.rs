//! Word of an import, for the replicas that have no receipt of it.
//!
//! An edit that was imported and then changed back may leave no trace in the data, and a van holds few commits. But every
//! replica has the ledger. So the branch's next commit says in its summary which export came back, and for which keys.

use itertools::Itertools;
use larch_formats::{ExportId, short_hash};
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::encoding::{decode_start, encode};
use crate::history::{Summary, plain_record};
use crate::tables::NOTICES;

/// Every van receives and keeps each notice, so one for more keys names none, and stands for them all.
const MOST_KEYS: u64 = 64;
/// More than a commit has room for.
const MOST_WAITING: usize = 1000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Notice {
    export: String,
    /// The start of the hash of its receipts. A branch that has those knows more than the notice says.
    pub receipts: [u8; 4],
    keys: Option<Vec<[u8; 3]>>,
}

/// The notices that no commit has carried yet, oldest first, each with the move of its import.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Waiting(Vec<(Option<u64>, Notice)>);
plain_record!(Waiting);

impl Notice {
    /// For all that the imports of `export` have brought to a branch.
    pub fn of(session: &Session, export: ExportId, receipts: Tree) -> Result<Notice> {
        let keys =
            || receipts.range(session, KeyRange::ALL).map_ok(|(key, _)| short_hash(&key)).try_collect();
        let keys = (receipts.len() <= MOST_KEYS).then(keys).transpose()?;
        Ok(Notice { export: export.to_string(), receipts: Notice::digest(receipts), keys })
    }

    pub fn digest(receipts: Tree) -> [u8; 4] {
        short_hash(&receipts.hash().0)
    }

    /// Those that a commit carries. What cannot be read is left for later releases.
    pub fn all_in(summary: &Summary) -> impl Iterator<Item = Notice> {
        let words = summary.imports.iter().flat_map(|text| text.split(' '));
        words.filter_map(|word| Some(decode_start(&hex::decode(word).ok()?).ok()?.0))
    }

    pub fn export(&self) -> Option<ExportId> {
        ExportId::parse(&self.export)
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.contains(&short_hash(key)))
    }
}

/// Leaves notices for the branch's next commit.
pub fn post(
    session: &Session,
    batch: &mut Batch,
    branch: &str,
    move_number: Option<u64>,
    notices: Vec<Notice>,
) -> Result<()> {
    change(session, batch, branch, |waiting| {
        waiting.extend(notices.into_iter().map(|notice| (move_number, notice)));
        waiting.drain(..waiting.len().saturating_sub(MOST_WAITING));
    })
}

/// An import that is undone before any commit has told of it needs no notice.
pub fn forget_move(session: &Session, batch: &mut Batch, branch: &str, move_number: u64) -> Result<()> {
    change(session, batch, branch, |waiting| waiting.retain(|(own, _)| *own != Some(move_number)))
}

/// The [`Summary::imports`] of the branch's next commit, in at most `room` bytes. Any notice that does not fit even
/// without its keys waits for the commit after.
pub fn take(session: &Session, batch: &mut Batch, branch: &str, room: usize) -> Result<Option<String>> {
    let mut words = Vec::new();
    change(session, batch, branch, |waiting| {
        let word = |notice: &Notice| hex::encode(encode(notice));
        // A later notice of an export includes the earlier ones.
        *waiting = waiting.drain(..).rev().unique_by(|(_, notice)| notice.export.clone()).collect();
        waiting.reverse();
        let has_room = waiting.iter().map(|(_, notice)| word(notice).len() + 1).sum::<usize>() <= room;
        let mut room = room;
        waiting.retain(|(_, notice)| {
            let word = word(&Notice { keys: notice.keys.clone().filter(|_| has_room), ..notice.clone() });
            let Some(left) = room.checked_sub(word.len() + 1) else { return true };
            room = left;
            words.push(word);
            false
        });
    })?;
    Ok((!words.is_empty()).then(|| words.join(" ")))
}

fn change(
    session: &Session,
    batch: &mut Batch,
    branch: &str,
    change: impl FnOnce(&mut Vec<(Option<u64>, Notice)>),
) -> Result<()> {
    let branch = branch.to_owned();
    let Waiting(mut waiting) = NOTICES.get(session, &branch)?.unwrap_or_default();
    let had_any = !waiting.is_empty();
    change(&mut waiting);
    if !waiting.is_empty() {
        NOTICES.set(batch, &branch, &Waiting(waiting));
    } else if had_any {
        NOTICES.remove(batch, &branch);
    }
    Ok(())
}
