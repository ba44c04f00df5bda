//! The saves as one stream of rows. A commit's id covers these and not the trees, and they are what travels.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::{decode, digest, encode};
use larch_records::streams::batches;
use larch_tree::{Edit, Hash, KeyRange, Nodes, Tree};

use super::drafts::state_of;
use super::{Heading, Note, Part, Saves};
use crate::{Change, Error, MAX_MESSAGE, Result};

/// The longest name of a person, in bytes.
const MAX_PERSON: usize = 256;
/// A larger lookup would use the caller's rayon pool, and so could run another save while this one has the branch.
const MOST_IN_A_LOOKUP: usize = 512;

/// The first byte of a name in the log.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Draft,
    Note,
    Unlisted,
    Time,
}

impl Kind {
    fn name(self, save: u32) -> Bytes {
        [&[self as u8], &save.to_be_bytes()[..]].concat().into()
    }
}

/// Rows come in the order of these variants, but each key is followed by its own parts.
#[derive(Clone, Debug, PartialEq)]
pub enum Row {
    /// The number of the unlisted save.
    Unlisted(u32),
    Save(u32, Heading),
    /// A key, and its last save.
    Key(Bytes, u32),
    Part(Bytes, Part, Bytes),
}

impl Row {
    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        size_of::<Row>()
            + match self {
                Row::Unlisted(_) => 0,
                Row::Save(_, heading) => heading.note.as_ref().map_or(0, |note| encode(note).len()),
                Row::Key(key, _) => key.len(),
                Row::Part(key, _, value) => key.len() + value.len(),
            }
    }
}

impl Saves {
    /// How many there are. Empty trees stand for one.
    pub fn count(self, nodes: &dyn Nodes) -> Result<u32> {
        let count = self.log.count(nodes, KeyRange::prefix(&[Kind::Time as u8]))?;
        u32::try_from(count.max(1)).map_err(|_| malformed())
    }

    pub(super) fn unlisted(self, nodes: &dyn Nodes) -> Result<u32> {
        self.log.get(nodes, &[Kind::Unlisted as u8])?.map_or(Ok(0), |number| decode(&number))
    }

    pub(super) fn headings(self, nodes: &dyn Nodes) -> impl Iterator<Item = Result<(u32, Heading)>> {
        (0..).zip(self.log.range(nodes, KeyRange::prefix(&[Kind::Time as u8]))).map(move |(save, entry)| {
            let note = self.log.get(nodes, &Kind::Note.name(save))?.map(|note| decode(&note)).transpose()?;
            Ok((save, Heading { time: decode(&entry?.1)?, note }))
        })
    }

    /// The listed keys in `range`, each with its last save.
    pub(super) fn listed(
        self,
        nodes: &dyn Nodes,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<(Bytes, u32)>> {
        self.keys.range(nodes, range).map(|entry| {
            let (key, last) = entry?;
            Ok((key, decode(&last)?))
        })
    }

    pub fn rows(self, nodes: &dyn Nodes) -> Result<impl Iterator<Item = Result<Row>>> {
        let unlisted = Some(self.unlisted(nodes)?).filter(|it| *it > 0).map(Row::Unlisted);
        let saves = self.headings(nodes).map_ok(|(save, heading)| Row::Save(save, heading));
        let has_drafts = self.log.count(nodes, KeyRange::prefix(&[Kind::Draft as u8]))? > 0;
        let keys = self.listed(nodes, KeyRange::ALL).map_ok(move |(key, last)| {
            let (first, parts) = (Row::Key(key.clone(), last), has_drafts.then(|| self.parts(nodes, &key)));
            let row = move |(part, value)| Row::Part(key.clone(), part, value);
            [Ok(first)].into_iter().chain(parts.into_iter().flatten().map_ok(row))
        });
        Ok(unlisted.map(Ok).into_iter().chain(saves).chain(keys.flatten_ok().map(Result::flatten)))
    }

    /// These saves with more rows, in any order.
    pub fn with_rows(mut self, nodes: &dyn Nodes, rows: impl Iterator<Item = Result<Row>>) -> Result<Saves> {
        for batch in batches(rows, Row::weight) {
            let (mut keys, mut log) = (BTreeMap::new(), BTreeMap::new());
            for row in batch? {
                match row {
                    Row::Unlisted(save) => log.insert(
                        Bytes::from_static(&[Kind::Unlisted as u8]),
                        (save > 0).then(|| encode(&save)),
                    ),
                    Row::Save(save, Heading { time, note }) => {
                        log.extend(note.map(|note| (Kind::Note.name(save), Some(encode(&note)))));
                        log.insert(Kind::Time.name(save), Some(encode(&time)))
                    }
                    Row::Key(key, last) => keys.insert(key, Some(encode(&last))),
                    Row::Part(key, part, value) => log.insert(part.name(&key), Some(value)),
                };
            }
            self = Saves { keys: edited(nodes, self.keys, keys)?, log: edited(nodes, self.log, log)? };
        }
        Ok(self)
    }

    pub(super) fn without_headings(self, nodes: &dyn Nodes, saves: std::ops::Range<u32>) -> Result<Saves> {
        let names = saves.flat_map(|save| [Kind::Note, Kind::Time].map(|kind| (kind.name(save), None)));
        Ok(Saves { log: edited(nodes, self.log, names.collect())?, ..self })
    }

    /// What a commit's id covers. Each note and each value counts only by its hash, so that it can be erased.
    pub fn digest(self, nodes: &dyn Nodes) -> Result<Option<Hash>> {
        if self.is_empty() {
            return Ok(None);
        }
        let mut hasher = blake3::Hasher::new_derive_key("larch saves");
        for row in self.rows(nodes)? {
            hasher.update(&match row? {
                Row::Unlisted(save) => encode(&(0u8, save)),
                Row::Save(_, Heading { time, note }) => {
                    encode(&(1u8, time, note.map(|note| digest("larch note of a save", &note))))
                }
                Row::Key(key, last) => encode(&(2u8, key, last)),
                Row::Part(_, part, value) => encode(&(3u8, part, Hash::of(&value))),
            });
        }
        Ok(Some(Hash(hasher.finalize().into())))
    }

    /// Whether every save can be read with `change`, and the trees hold nothing but their rows.
    pub fn are_sound(self, nodes: &dyn Nodes, change: Change) -> Result<bool> {
        if self.is_empty() {
            return Ok(true);
        }
        let (count, unlisted) = (self.count(nodes)?, self.unlisted(nodes)?);
        let (mut entries, mut is_sound) = (u64::from(unlisted > 0), unlisted < count);
        // The digest has no numbers of saves, so they must be 0, 1, 2 and so on.
        let last_time =
            self.log.range(nodes, KeyRange::prefix(&[Kind::Time as u8])).next_back().transpose()?;
        is_sound &= last_time.is_none_or(|(name, _)| name == Kind::Time.name(count - 1));
        for item in self.headings(nodes) {
            let (_, Heading { note, .. }) = item?;
            entries += 1 + u64::from(note.is_some());
            is_sound &= note.is_none_or(|Note { person, message, .. }| {
                person.is_none_or(|it| it.len() <= MAX_PERSON)
                    && message.is_none_or(|it| it.len() <= MAX_MESSAGE)
            });
        }
        for batch in batches(self.listed(nodes, KeyRange::ALL), weight_of_key) {
            let (keys, lasts): (Vec<_>, Vec<_>) = batch?.into_iter().unzip();
            for (key, last, is_changed) in itertools::izip!(&keys, lasts, touched(nodes, change, &keys)?) {
                let mut newest = None;
                let parts = (entries < self.log.len()).then(|| self.parts(nodes, key)).into_iter().flatten();
                parts.process_results(|parts| {
                    for (save, draft) in &parts.chunk_by(|(part, _)| part.save) {
                        let draft = Vec::from_iter(draft);
                        (newest, entries) = (Some(save), entries + draft.len() as u64);
                        is_sound &= state_of(&draft).is_some();
                    }
                })?;
                is_sound &=
                    last < count && if is_changed { newest < Some(last) } else { newest == Some(last) };
            }
        }
        Ok(is_sound && entries == self.log.len())
    }
}

pub(super) fn edited(nodes: &dyn Nodes, tree: Tree, edits: BTreeMap<Bytes, Option<Bytes>>) -> Result<Tree> {
    if edits.is_empty() {
        return Ok(tree);
    }
    Ok(tree.apply(nodes, edits.into_iter().map(|(key, value)| Ok(Edit { key, value })))?)
}

/// [`Change::touches`], on the caller's thread.
pub fn touched(nodes: &dyn Nodes, change: Change, sorted_keys: &[Bytes]) -> Result<Vec<bool>> {
    sorted_keys.chunks(MOST_IN_A_LOOKUP).map(|part| change.touches(nodes, part)).flatten_ok().collect()
}

/// A key that was read from a tree keeps its leaf in memory.
pub(super) fn weight_of_key(_: &(Bytes, u32)) -> usize {
    larch_tree::MAX_NODE / 4
}

pub(super) fn malformed() -> Error {
    Error::Malformed("list of saves".into())
}
