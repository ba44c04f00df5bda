//! Adding a save to a branch's log as it is made, and taking the last one out again.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_records::encoding::{decode, encode};
use larch_records::streams::batches;
use larch_tree::{KeyRange, Nodes};

use super::drafts::parts_of;
use super::rows::{edited, touched, weight_of_key};
use super::{Heading, Part, Row, Saves};
use crate::{Change, Result, Version};

/// A save of no more keys than this lists them, however few came before it.
const MOST_ALWAYS_LISTED: usize = if cfg!(test) { 4 } else { 256 };

impl Saves {
    /// The log of a first save, whose keys are those of the change.
    pub fn first(nodes: &dyn Nodes, heading: Heading) -> Result<Saves> {
        Saves::default().with_rows(nodes, [Ok(Row::Save(0, heading))].into_iter())
    }

    /// The log that two or more `saves` leave, which are oldest first and each with its time.
    pub fn replayed(nodes: &dyn Nodes, saves: &[(u64, Change)]) -> Result<Saves> {
        let [(time, first), later @ ..] = saves else { return Ok(Saves::default()) };
        let made = |version: Version, save: &Change| {
            version.apply(nodes, save.updates(nodes).map_ok(|it| (it.key, it.new)))
        };
        let before = saves.iter().try_rfold(Version::default(), |version, (_, save)| {
            version.apply(nodes, save.updates(nodes).map_ok(|it| (it.key, it.old)))
        })?;
        let mut so_far = Change { before, after: made(before, first)? };
        let mut log = Saves::first(nodes, Heading { time: *time, note: None })?;
        for (time, save) in later {
            let after = made(so_far.after, save)?;
            log = log.with_save(nodes, so_far, after, Heading { time: *time, note: None })?;
            so_far.after = after;
        }
        Ok(log)
    }

    /// Adds the save that made `after`, to those that made the change `so_far`. If it is larger than that change it
    /// becomes the unlisted one, so that an import or a wipe costs only as much as the saves before it.
    pub fn with_save(
        self,
        nodes: &dyn Nodes,
        so_far: Change,
        after: Version,
        heading: Heading,
    ) -> Result<Saves> {
        let (save, number) = (Change { before: so_far.after, after }, self.count(nodes)?);
        let keys_of = |change: Change, number| change.updates(nodes).map_ok(move |it| (it.key, number));
        let first: Vec<_> = keys_of(save, 0).take(MOST_ALWAYS_LISTED + 1).try_collect()?;
        if first.len() <= MOST_ALWAYS_LISTED {
            return self.with_saves(nodes, so_far, after, vec![heading], first.into_iter().map(Ok));
        }
        let earlier = so_far.count(nodes)? as usize;
        if keys_of(save, 0).process_results(|mut keys| keys.nth(earlier))?.is_none() {
            return self.with_saves(nodes, so_far, after, vec![heading], keys_of(save, 0));
        }
        let unlisted = keys_of(so_far, self.unlisted(nodes)?).map(|item| {
            let (key, last) = item?;
            Ok(self.keys.get_unloaded(nodes, &key)?.is_none().then_some(Row::Key(key, last)))
        });
        let rows = [Row::Unlisted(number), Row::Save(number, heading)].map(Ok);
        let all = self.with_rows(nodes, unlisted.flatten_ok().chain(rows))?;
        let again = batches(all.listed(nodes, KeyRange::ALL), weight_of_key).map(|batch| {
            let keys = batch?.into_iter().map(|(key, _)| key).collect_vec();
            let again = touched(nodes, save, &keys)?.into_iter().zip(keys);
            Ok(again.filter_map(|(is_saved, key)| is_saved.then_some((key, number))))
        });
        all.with_writes(nodes, so_far, after, again.flatten_ok())
    }

    /// Adds several saves that have no key in common. `keys` ascend, and each has its save's place in `headings`.
    pub fn with_saves(
        self,
        nodes: &dyn Nodes,
        so_far: Change,
        after: Version,
        headings: Vec<Heading>,
        keys: impl Iterator<Item = Result<(Bytes, u32)>>,
    ) -> Result<Saves> {
        let first = self.count(nodes)?;
        self.with_writes(nodes, so_far, after, keys.map_ok(|(key, place)| (key, first + place)))?
            .with_rows(nodes, (first..).zip(headings).map(|(save, heading)| Ok(Row::Save(save, heading))))
    }

    fn with_writes(
        mut self,
        nodes: &dyn Nodes,
        so_far: Change,
        after: Version,
        writes: impl Iterator<Item = Result<(Bytes, u32)>>,
    ) -> Result<Saves> {
        for batch in batches(writes, weight_of_key) {
            let (keys, numbers): (Vec<_>, Vec<_>) = batch?.into_iter().unzip();
            let were_changed = touched(nodes, so_far, &keys)?;
            let are_changed = touched(nodes, Change { after, ..so_far }, &keys)?;
            let rows = izip!(keys, numbers, were_changed, are_changed).map(
                |(key, save, was_changed, is_changed)| {
                    let mut parts = Vec::new();
                    if was_changed {
                        let last = self
                            .keys
                            .get(nodes, &key)?
                            .map_or_else(|| self.unlisted(nodes), |it| decode(&it))?;
                        parts = parts_of(last, so_far.after.state(nodes, &key)?);
                    }
                    if !is_changed {
                        parts.extend(parts_of(save, after.state(nodes, &key)?));
                    }
                    let last = Row::Key(key.clone(), save);
                    Ok(parts
                        .into_iter()
                        .map(move |(part, value)| Row::Part(key.clone(), part, value))
                        .chain([last]))
                },
            );
            self = self.with_rows(nodes, rows.flatten_ok())?;
        }
        Ok(self)
    }

    /// Only the first few. `rest` is the change that they make.
    pub fn truncated(self, nodes: &dyn Nodes, kept: u32, rest: Change) -> Result<Saves> {
        let mut saves = self.without_headings(nodes, kept..self.count(nodes)?)?;
        if kept <= 1 {
            let first = saves.headings(nodes).next().transpose()?.filter(|(_, it)| it.note.is_some());
            return first.map_or(Ok(Saves::default()), |(_, heading)| Saves::first(nodes, heading));
        }
        if self.unlisted(nodes)? >= kept {
            saves = saves.with_rows(nodes, [Ok(Row::Unlisted(0))].into_iter())?;
        }
        for batch in batches(self.listed(nodes, KeyRange::ALL).filter_ok(|it| it.1 >= kept), weight_of_key) {
            let written = batch?.into_iter().map(|(key, _)| key).collect_vec();
            let (mut keys, mut log) = (BTreeMap::new(), BTreeMap::new());
            for (is_changed, key) in touched(nodes, rest, &written)?.into_iter().zip(written) {
                let parts: Vec<Part> = self.parts(nodes, &key).map_ok(|(part, _)| part).try_collect()?;
                let previous = parts.iter().map(|part| part.save).rfind(|save| *save < kept);
                let is_spent = |part: &&Part| part.save >= kept || is_changed && Some(part.save) == previous;
                log.extend(parts.iter().filter(is_spent).map(|part| (part.name(&key), None)));
                keys.insert(key, previous.as_ref().map(encode));
            }
            saves = Saves { keys: edited(nodes, saves.keys, keys)?, log: edited(nodes, saves.log, log)? };
        }
        Ok(saves)
    }

    /// The same saves, if they made `change`. Where a rescue has changed the branch beneath them, each key's last
    /// state becomes the one that is now `shown`. An unchanged key is left out unless the author `may_write` it.
    pub fn fitted_to(
        self,
        nodes: &dyn Nodes,
        change: Change,
        shown: Version,
        may_write: impl Fn(&[u8]) -> bool,
    ) -> Result<Saves> {
        let mut saves = self;
        for batch in batches(self.listed(nodes, KeyRange::ALL), weight_of_key) {
            let (listed, lasts): (Vec<_>, Vec<_>) = batch?.into_iter().unzip();
            let (mut keys, mut log) = (BTreeMap::new(), BTreeMap::new());
            for (is_changed, key, save) in izip!(touched(nodes, change, &listed)?, listed, lasts) {
                let has = |index| self.log.get_unloaded(nodes, &Part { save, index }.name(&key));
                let has_draft = has(0)?.is_some() || has(1)?.is_some();
                let is_dropped = !is_changed && !may_write(&key);
                if is_dropped || is_changed && has_draft {
                    for item in self.parts(nodes, &key).filter_ok(|(part, _)| is_dropped || part.save == save)
                    {
                        log.insert(item?.0.name(&key), None);
                    }
                    keys.extend(is_dropped.then_some((key, None)));
                } else if !is_changed && !has_draft {
                    let parts = parts_of(save, shown.state(nodes, &key)?);
                    log.extend(parts.into_iter().map(|(part, value)| (part.name(&key), Some(value))));
                }
            }
            saves = Saves { keys: edited(nodes, saves.keys, keys)?, log: edited(nodes, saves.log, log)? };
        }
        Ok(saves)
    }
}
