//! What each save of a commit did.

use bytes::Bytes;
use itertools::Itertools;
use larch_records::streams::join;
use larch_tree::{KeyRange, Nodes};
use serde::Serialize;

use super::rows::malformed;
use super::{Heading, Note, Saves};
use crate::{Change, Counts, Result, State, Update};

/// One of the saves that a commit is made of.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SaveInfo {
    /// Its place in the commit, from 0.
    pub number: u32,
    /// When it was made, in Unix seconds by its replica's clock.
    pub time: u64,
    /// Who made it, if it says so.
    pub person: Option<String>,
    /// Why it was made, if it says so.
    pub message: Option<String>,
}

/// A key, and the saves of one commit that wrote it.
#[derive(Clone, Debug)]
pub struct KeySaves {
    pub key: Bytes,
    /// Ascending, and never empty.
    pub saves: Vec<u32>,
    /// The commit's old and new state. `None` if the saves cancelled out.
    ends: Option<(State, State)>,
}

/// A commit's saves, together with the change that they made.
#[derive(Clone, Copy)]
pub struct SaveLog<'a> {
    nodes: &'a dyn Nodes,
    saves: Saves,
    change: Change,
    last_time: u64,
    count: u32,
    unlisted: u32,
}

impl<'a> SaveLog<'a> {
    pub(super) fn new(nodes: &'a dyn Nodes, saves: Saves, change: Change, last_time: u64) -> Result<Self> {
        Ok(SaveLog {
            nodes,
            saves,
            change,
            last_time,
            count: saves.count(nodes)?,
            unlisted: saves.unlisted(nodes)?,
        })
    }

    /// At least 1.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Oldest first.
    pub fn saves(&self) -> impl Iterator<Item = Result<SaveInfo>> + use<'a> {
        let time = self.last_time;
        let headings =
            self.saves.headings(self.nodes).pad_using(1, move |_| Ok((0, Heading { time, note: None })));
        headings.map_ok(|(number, Heading { time, note })| {
            let Note { person, message, .. } = note.unwrap_or_default();
            SaveInfo { number, time, person, message }
        })
    }

    /// Every key in `range` that some save wrote, ascending. That includes those whose saves cancelled out.
    pub fn keys(&self, range: KeyRange) -> impl Iterator<Item = Result<KeySaves>> + use<'a> {
        let SaveLog { nodes, saves, change, unlisted, .. } = *self;
        let updates = change.before.diff(nodes, change.after, range.clone());
        join(updates, saves.listed(nodes, range), |update, (key, _)| update.key.cmp(key)).map(move |found| {
            let found = found?;
            let key = found.as_ref().map_any(|it| &it.key, |it| &it.0).reduce(|key, _| key).clone();
            let (update, listed) = found.left_and_right();
            let ends = update.map(|it| (it.old, it.new));
            let Some((_, last)) = listed else { return Ok(KeySaves { key, saves: vec![unlisted], ends }) };
            let drafts = saves.parts(nodes, &key).map_ok(|(part, _)| part.save);
            Ok(KeySaves {
                saves: drafts.process_results(|all| all.chain([last]).dedup().collect())?,
                key,
                ends,
            })
        })
    }

    pub fn of_key(&self, key: &[u8]) -> Result<Option<KeySaves>> {
        self.keys(KeyRange::from(key..=key)).next().transpose()
    }

    /// What the branch showed for the key just before that save. The save may be one that did not write it.
    pub fn state_before(&self, KeySaves { key, saves, ends }: &KeySaves, save: u32) -> Result<State> {
        let (newest, last) = (saves[..saves.partition_point(|it| *it < save)].last(), saves.last());
        match ends {
            Some((old, _)) if newest.is_none() => Ok(old.clone()),
            Some((_, new)) if newest == last => Ok(new.clone()),
            _ => self
                .saves
                .draft(self.nodes, key, *newest.or(last).ok_or_else(malformed)?)?
                .ok_or_else(malformed),
        }
    }

    /// Each write in `range` with the number of its save, by key and then by save.
    pub fn writes(&self, range: KeyRange) -> impl Iterator<Item = Result<(u32, Update)>> + use<'a> {
        let log = *self;
        let of_key = move |found: KeySaves| {
            found.saves.clone().into_iter().map(move |save| {
                let (old, new) = (log.state_before(&found, save)?, log.state_before(&found, save + 1)?);
                Ok((save, Update { key: found.key.clone(), old, new }))
            })
        };
        self.keys(range).map_ok(of_key).flatten_ok().map(Result::flatten)
    }

    /// The size of each save.
    pub fn counts(&self) -> Result<Vec<Counts>> {
        let mut counts = vec![Counts::default(); self.count() as usize];
        for write in self.writes(KeyRange::ALL) {
            let (save, update) = write?;
            counts.get_mut(save as usize).ok_or_else(malformed)?.add(&update);
        }
        Ok(counts)
    }
}
