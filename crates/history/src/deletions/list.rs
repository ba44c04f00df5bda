//! The keys that one commit deletes, and what its summary says of them.

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_tree::{Coverage, KeyRange};
use serde::{Deserialize, Serialize};

use crate::{Change, CommitId, MAX_KEY, Result, Summary};

/// A wipe costs a link almost nothing, and a list of all its keys could take the night.
pub const MOST_LISTED: usize = 100_000;
pub const MOST_LIST_BYTES: usize = 1 << 20;
/// A summary goes to every van beside the step that has the same keys. A longer list costs more than asking.
const LONGEST_LIST_IN_A_SUMMARY: usize = 64;
/// Starts the word among a summary's notices, which are in hex.
const WORD_MARK: char = '-';
const BOUND_BYTES: usize = 32;

/// Ascending keys. Each is how many bytes it shares with the one before, and the rest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyList(Vec<(usize, Vec<u8>)>);

impl KeyList {
    /// As many of `sorted_keys` as one list may have. Also gives the first that is left out.
    pub fn fitting(sorted_keys: impl Iterator<Item = Result<Bytes>>) -> Result<(KeyList, Option<Bytes>)> {
        let (mut list, mut last, mut bytes) = (KeyList::default(), Bytes::new(), 0);
        for key in sorted_keys {
            let key = key?;
            if list.0.len() == MOST_LISTED || bytes >= MOST_LIST_BYTES {
                return Ok((list, Some(key)));
            }
            let shared = last.iter().zip(&key).take_while(|(a, b)| a == b).count();
            list.0.push((shared, key[shared..].into()));
            (bytes, last) = (bytes + key.len() - shared, key);
        }
        Ok((list, None))
    }

    /// Another replica may have made the list, so nothing is assumed of it.
    pub fn keys(&self) -> impl Iterator<Item = Bytes> {
        self.0.iter().take(MOST_LISTED).scan(Vec::new(), |key, (shared, rest)| {
            key.truncate(*shared);
            key.extend(rest);
            key.truncate(MAX_KEY);
            Some(Bytes::copy_from_slice(key))
        })
    }
}

/// What is known of the keys that one commit deletes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Deleted {
    These(KeyList),
    /// Some of these, and few enough that a depot may list them.
    Within(Coverage),
    /// Too many of these to list.
    ManyWithin(Coverage),
}

impl Deleted {
    pub fn by(session: &Session, change: Change) -> Result<Deleted> {
        let mut keys = deleted_keys(session, change, KeyRange::ALL).fuse();
        Ok(match KeyList::fitting(&mut keys)? {
            (list, None) => Deleted::These(list),
            (list, Some(next)) => {
                let last = keys.process_results(|rest| rest.last())?.unwrap_or(next);
                Deleted::ManyWithin(span(list.keys().take(1).chain([last])))
            }
        })
    }

    /// What the ledger says of a commit. `None` if it deletes nothing.
    pub fn told_by(id: CommitId, summary: &Summary) -> Option<Deleted> {
        let mut words = summary.imports.iter().flat_map(|text| text.split(' '));
        let read = |word: &str| decode(&hex::decode(word.strip_prefix(WORD_MARK)?).ok()?).ok();
        let told = || words.find_map(read).unwrap_or(Deleted::Within(Coverage::all()));
        (most_deleted(id, summary) > 0).then(told)
    }

    /// Tells nothing if the commit's message leaves no room.
    pub fn add_to(self, summary: &mut Summary) {
        let told = match &self {
            Deleted::These(list) if encode(list).len() > LONGEST_LIST_IN_A_SUMMARY => {
                Deleted::Within(span(list.keys()))
            }
            _ => self,
        };
        let word = format!("{WORD_MARK}{}", hex::encode(encode(&told)));
        let others =
            summary.imports.iter().flat_map(|it| it.split(' ')).filter(|it| !it.starts_with(WORD_MARK));
        let others = others.collect_vec();
        let text = [&others[..], &[&word]].concat().join(" ");
        let fitting = Some(text).filter(|it| it.len() <= Summary::room_for_imports(&summary.message));
        summary.imports = fitting.or((!others.is_empty()).then(|| others.join(" ")));
    }
}

/// How many keys a commit may have deleted. Larch 0.1 did not count them, but a first commit had none to delete.
pub fn most_deleted(id: CommitId, summary: &Summary) -> u64 {
    summary.tally.map_or(if id.height > 1 { summary.edits } else { 0 }, |tally| tally.deleted)
}

/// A put-back counts too. It may be an undo, but so looks a crew's deletion of its own unmerged record.
pub(super) fn deleted_keys(
    session: &Session,
    change: Change,
    range: KeyRange,
) -> impl Iterator<Item = Result<Bytes>> {
    let differences = change.before.contents.diff(session, change.after.contents, range);
    differences.filter_ok(|it| it.new.is_none()).map(|gone| Ok(gone?.key))
}

/// A range with short bounds that has all the keys.
fn span(keys: impl Iterator<Item = Bytes>) -> Coverage {
    let ends = keys.map(|key| key.slice(..key.len().min(BOUND_BYTES))).minmax().into_option();
    let range = |(first, last): (Bytes, Bytes)| KeyRange {
        end: KeyRange::prefix(&last[..]).end,
        ..(&first[..]..).into()
    };
    ends.map(range).into_iter().collect()
}
