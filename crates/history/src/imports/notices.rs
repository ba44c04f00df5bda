//! Word of an import, for the replicas that have no receipt of it.
//!
//! An edit that was imported and then changed back may leave no trace in the data, and a van holds few commits. But every
//! replica has the ledger. So the branch's next commit says in its summary which export came back, and for which keys.

use std::collections::HashSet;
use std::fmt::Display;

use itertools::{Either, Itertools};
use larch_formats::{ExportId, short_hash};
use larch_records::encoding::{decode_start, encode};
use larch_store::Session;
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::sketch::{MOST_FILTERED, Sketch};
use crate::tables::plain_record;
use crate::{Result, Summary};

/// Every van receives and keeps each notice, so one for more keys has only a sketch of them.
const MOST_KEYS: u64 = 64;
/// Past this many, only the latest notice of each export waits.
const MOST_WAITING: usize = 1000;
/// In place of an export's name, on a notice of keys that a commit has put back, or before 0.4 resolved. No file has it.
const OLD_VALUES: &str = "=";
/// The same, on a notice that tells a device of more imports than it could be sent.
const ANY_FILE: &str = "*";
/// The same, on one that tells a device that a new range's imports are left untold, up to the height of its commit.
const OLDER_FILES: &str = "<";

#[derive(Clone, Serialize, Deserialize)]
pub struct Notice {
    export: String,
    /// The start of the hash of its receipts. A branch that has those knows more than the notice says.
    pub receipts: [u8; 4],
    keys: Option<Vec<[u8; 3]>>,
    /// In a commit it follows the rest, where Larch 0.3.0 passes it over. With neither, the notice is for every key.
    #[serde(skip)]
    sketch: Option<Sketch>,
}

/// The notices that no commit has carried yet, oldest first, each with the move of its import.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Waiting(Vec<(Option<u64>, Notice)>);
plain_record!(Waiting);

/// The keys that some notices may cover.
pub struct Named {
    listed: HashSet<[u8; 3]>,
    others: Vec<Notice>,
}

impl Named {
    pub fn by<'a>(notices: impl Iterator<Item = &'a Notice>) -> Named {
        let (lists, others): (Vec<_>, _) = notices
            .partition_map(|it| it.keys.as_ref().map_or_else(|| Either::Right(it.clone()), Either::Left));
        Named { listed: lists.into_iter().flatten().copied().collect(), others }
    }

    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.others.is_empty()
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        self.listed.contains(&short_hash::<3>(key)) || self.others.iter().any(|it| it.covers(key))
    }
}

impl Notice {
    /// `None` if there are no `sorted_keys`.
    pub fn of_old_values(mut sorted_keys: impl Iterator<Item = bytes::Bytes>) -> Option<Notice> {
        let mut keys = sorted_keys.by_ref().take(MOST_FILTERED).collect_vec();
        keys.extend(sorted_keys.last());
        let (ends, mut notice) = ([&keys.first()?[..], keys.last()?], Notice::of_any_old_value());
        if keys.len() as u64 <= MOST_KEYS {
            notice.keys = Some(keys.iter().map(|key| short_hash(key)).collect());
        } else {
            let sketch = notice.sketch.insert(Sketch::spanning(ends, keys.len()));
            keys.iter().for_each(|key| sketch.add(key));
        }
        Some(notice)
    }

    pub fn of_any_old_value() -> Notice {
        Notice { export: OLD_VALUES.into(), receipts: [0; 4], keys: None, sketch: None }
    }

    pub fn of_any_file() -> Notice {
        Notice { export: ANY_FILE.into(), ..Notice::of_any_old_value() }
    }

    pub fn is_of_any_file(&self) -> bool {
        self.is_of(ANY_FILE)
    }

    pub fn of_older_files() -> Notice {
        Notice { export: OLDER_FILES.into(), ..Notice::of_any_old_value() }
    }

    pub fn is_of_older_files(&self) -> bool {
        self.is_of(OLDER_FILES)
    }

    /// What it is of.
    pub fn file(&self) -> &str {
        &self.export
    }

    pub fn is_of_old_values(&self) -> bool {
        self.is_of(OLD_VALUES)
    }

    /// Adds it to those that a commit carries, unless the message leaves no room even for one without keys.
    pub fn add_to(&self, summary: &mut Summary) {
        let texts = [self, &self.for_every_key()]
            .map(|it| summary.imports.iter().chain([&hex::encode(it.to_bytes())]).join(" "));
        let fitting = texts.into_iter().find(|it| it.len() <= Summary::room_for_imports(&summary.message));
        summary.imports = fitting.or(summary.imports.take());
    }

    /// For all that the imports of `export` have brought to a branch.
    pub fn of(session: &Session, export: impl Display, receipts: Tree) -> Result<Notice> {
        let keys =
            || receipts.range(session, KeyRange::ALL).map_ok(|(key, _)| short_hash(&key)).try_collect();
        let keys = (receipts.len() <= MOST_KEYS).then(keys).transpose()?;
        Ok(Notice { export: export.to_string(), receipts: Notice::digest(receipts), keys, sketch: None })
    }

    pub fn digest(receipts: Tree) -> [u8; 4] {
        short_hash(&receipts.hash().0)
    }

    pub fn any_in(summary: &Summary) -> bool {
        Notice::all_in(summary).next().is_some()
    }

    /// Those that a commit carries. Any other word is [of its deletions](crate::deletions), or of a later release.
    pub fn all_in(summary: &Summary) -> impl Iterator<Item = Notice> {
        let words = summary.imports.iter().flat_map(|text| text.split(' '));
        words.filter_map(|word| Notice::from_bytes(&hex::decode(word).ok()?))
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Notice> {
        let (notice, rest) = decode_start(bytes).ok()?;
        Some(Notice { sketch: decode_start(rest).ok().map(|(sketch, _)| sketch), ..notice })
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        [&encode(self)[..], &self.sketch.as_ref().map(encode).unwrap_or_default()].concat()
    }

    pub fn for_every_key(&self) -> Notice {
        Notice { keys: None, sketch: None, ..self.clone() }
    }

    pub fn export(&self) -> Option<ExportId> {
        ExportId::parse(&self.export)
    }

    pub fn is_of(&self, file: &str) -> bool {
        self.export == file
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.contains(&short_hash(key)))
            && self.sketch.as_ref().is_none_or(|sketch| sketch.may_include(key))
    }
}

impl Waiting {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A quarter is left for one more, and for the commit's message.
    pub(super) fn fill(&self, room: usize) -> bool {
        self.0.iter().map(|(_, notice)| 2 * notice.to_bytes().len() + 1).sum::<usize>() > room / 4 * 3
    }

    /// Sketches are not stored while they wait, but made from the branch's `receipts`.
    pub(super) fn sketch(
        &mut self,
        session: &Session,
        receipts: impl Fn() -> Result<Vec<(String, Tree)>>,
    ) -> Result<()> {
        for (_, notice) in self.0.iter_mut().filter(|(_, notice)| notice.keys.is_none()) {
            let own = receipts()?
                .into_iter()
                .find(|(file, tree)| notice.is_of(file) && Notice::digest(*tree) == notice.receipts);
            notice.sketch = own.map(|(_, tree)| Sketch::of(session, tree)).transpose()?;
        }
        Ok(())
    }

    pub fn into_notices(self) -> impl Iterator<Item = Notice> {
        self.0.into_iter().map(|(_, notice)| notice)
    }

    pub(super) fn post(&mut self, move_number: Option<u64>, notices: Vec<Notice>) {
        if self.0.len() >= MOST_WAITING {
            self.keep_latest();
            // Each now stands for earlier imports too, so no undo may remove it.
            self.0.iter_mut().for_each(|(own, _)| *own = None);
        }
        self.0.extend(notices.into_iter().map(|notice| (move_number, notice)));
    }

    /// An import that is undone before any commit has told of it needs no notice.
    pub(super) fn forget_move(&mut self, move_number: u64) {
        self.0.retain(|(own, _)| *own != Some(move_number));
    }

    /// Any notice that does not fit in `room` bytes even without its keys waits for the commit after.
    pub(super) fn take(&mut self, mut room: usize) -> Option<String> {
        let (word, mut words) = (|notice: &Notice| hex::encode(notice.to_bytes()), Vec::new());
        self.keep_latest();
        let has_room = self.0.iter().map(|(_, notice)| word(notice).len() + 1).sum::<usize>() <= room;
        self.0.retain(|(_, notice)| {
            let word = if has_room { word(notice) } else { word(&notice.for_every_key()) };
            let Some(left) = room.checked_sub(word.len() + 1) else { return true };
            room = left;
            words.push(word);
            false
        });
        (!words.is_empty()).then(|| words.join(" "))
    }

    /// A later notice of an export includes the earlier ones.
    fn keep_latest(&mut self) {
        self.0 = self.0.drain(..).rev().unique_by(|(_, notice)| notice.export.clone()).collect();
        self.0.reverse();
    }
}
