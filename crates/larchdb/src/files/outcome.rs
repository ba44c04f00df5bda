//! What each row of a file does to its key.

use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::fit::{Merged, Overlay, Shape, is_respellable_id, merge};
use larch_store::Session;
use larch_tree::KeyRange;

use super::baseline::Baseline;
use super::recognise::Origin;
use super::respelt_ids;
use super::rows::{Row, in_parts, keys_of};
use crate::Result;
use crate::history::Version;

/// So many records on each side of a key show what its table is like.
const NEIGHBOURS: usize = 64;
const NEIGHBOURS_BYTES: usize = 1 << 20;

pub struct Outcome {
    pub value: Option<Bytes>,
    pub was_present: bool,
    pub is_changed: bool,
    pub is_in_conflict: bool,
    /// The file edited what other work has changed since its export.
    pub clashes: bool,
    /// Such work was kept.
    pub is_stale: bool,
    /// A later export showed that work, so the file may be that export with the old value typed back.
    pub is_doubtful: bool,
    /// The row has a value that its key had earlier, and no export of this replica accounts for that.
    pub goes_back: bool,
    /// It overwrites a record whose earlier values are not all known here.
    pub is_unchecked: bool,
    /// The file's own edit, with the position of the baseline that it was made on.
    pub own_edit: Option<(usize, Option<Bytes>)>,
    /// It is a stored record whose id a spreadsheet would respell.
    pub has_respellable_id: bool,
    /// The stored key of which this new one may be a respelling.
    pub respelt_from: Option<Bytes>,
}

pub struct Judge<'a> {
    pub session: &'a Session,
    pub version: Version,
    pub overlay: Option<&'a Overlay>,
    /// The likeliest first.
    pub origins: &'a [Origin],
    pub name: Option<&'a str>,
    pub is_edition: bool,
    pub shape: Shape,
}

impl Judge<'_> {
    pub fn judge(&mut self, batch: &[Row]) -> Result<Vec<Outcome>> {
        if let Some(overlay) = self.overlay {
            for shape in in_parts(batch, |part| self.survey(part, overlay))? {
                self.shape.join(shape);
            }
        }
        let judge_part = |part: &[Row]| {
            let values = self.version.contents.get_many_unloaded(self.session, &keys_of(part))?;
            let current =
                values.into_iter().map(|value| value.map(|value| value.load(self.session)).transpose());
            part.iter().zip(current).map(|(row, current)| self.outcome(row, current?, None)).collect()
        };
        Ok(in_parts::<Vec<_>>(batch, judge_part)?.into_iter().flatten().collect())
    }

    /// Stored values are looked up twice, since a batch of them may not fit in memory.
    fn survey(&self, rows: &[Row], overlay: &Overlay) -> Result<Shape> {
        let (mut shape, mut first_edited, contents) = (Shape::default(), None, self.version.contents);
        for Row { edit, .. } in rows.iter().filter(|row| row.is_in_file) {
            let stored = contents.get(self.session, &edit.key)?;
            if stored != edit.value {
                // The record that was exported may be the last of its kind.
                let origin = self.origin_of(&edit.key).map(|at| &self.origins[at].baseline);
                let exported = origin.map(|it| it.get(self.session, &edit.key)).transpose()?.flatten();
                stored.iter().chain(&exported).dedup().for_each(|value| shape.add(value));
                first_edited.get_or_insert(&edit.key);
            }
        }
        let Some(key) = first_edited else { return Ok(shape) };
        let at = || Bound::Excluded(key.clone());
        let after = contents.range(self.session, KeyRange { start: at(), end: Bound::Unbounded });
        let before = contents.range(self.session, KeyRange { start: Bound::Unbounded, end: at() });
        let mut bytes = 0;
        for entry in before.rev().take(NEIGHBOURS).interleave(after.take(NEIGHBOURS)) {
            let (_, value) = entry?;
            shape.add_neighbour(&value, overlay);
            bytes += value.len();
            if bytes > NEIGHBOURS_BYTES {
                break;
            }
        }
        Ok(shape)
    }

    fn origin_of(&self, key: &[u8]) -> Option<usize> {
        self.origins.iter().position(|origin| origin.baseline.range().contains(key))
    }

    /// With `earlier`, the row is taken for an edit of that value, whatever the origins show.
    pub fn outcome(
        &self,
        Row { edit, .. }: &Row,
        current: Option<Bytes>,
        earlier: Option<Option<Bytes>>,
    ) -> Result<Outcome> {
        let (key, by_field) = (&edit.key, self.overlay.is_some());
        let origin = self.origin_of(key).filter(|_| earlier.is_none());
        let base = match origin {
            Some(at) => self.origins[at].baseline.get(self.session, key)?,
            None => earlier.unwrap_or_else(|| current.clone()),
        };
        let edited = match self.overlay.zip(edit.value.as_ref()) {
            Some((overlay, row)) => Some(overlay.lay(
                key,
                row,
                base.as_ref().or(current.as_ref()),
                &self.shape,
                self.is_edition,
            )?),
            None => edit.value.clone(),
        };
        let Merged { value, clashes } = merge(base.as_ref(), edited.as_ref(), current.as_ref(), by_field);
        let is_stale = base != current && value != edited;
        let mut is_doubtful = false;
        for rival in
            origin.filter(|_| is_stale).into_iter().flat_map(|at| self.rivals(&self.origins[at], key))
        {
            let shown = rival.get(self.session, key)?;
            is_doubtful |= shown != base
                && merge(base.as_ref(), edited.as_ref(), shown.as_ref(), by_field).value != edited;
        }
        let is_new = by_field && base.is_none() && current.is_none() && !self.version.contents.is_empty();
        let conflicts = self.version.conflicts;
        Ok(Outcome {
            was_present: current.is_some(),
            is_changed: value != current,
            is_in_conflict: !conflicts.is_empty() && conflicts.get_unloaded(self.session, key)?.is_some(),
            clashes,
            is_stale,
            is_doubtful,
            goes_back: false,
            is_unchecked: false,
            own_edit: origin.filter(|_| edited != base).map(|at| (at, edited)),
            has_respellable_id: by_field && current.is_some() && is_respellable_id(key),
            respelt_from: if is_new {
                respelt_ids::source_of(self.session, self.version.contents, key)?
            } else {
                None
            },
            value,
        })
    }

    /// The later baselines that the file could have come from as well, going by its name and its likeness.
    fn rivals(&self, origin: &Origin, key: &[u8]) -> impl Iterator<Item = &Baseline> {
        let is_named = |origin: &Origin| self.name.is_some() && origin.baseline.name.as_deref() == self.name;
        let is_rival = move |other: &&Origin| {
            let is_as_likely = !is_named(origin) && other.is_like_the_file >= origin.is_like_the_file;
            other.baseline.number > origin.baseline.number
                && other.baseline.range().contains(key)
                && (is_named(other) || (other.baseline.import.is_none() && is_as_likely))
        };
        self.origins.iter().filter(is_rival).map(|other| &other.baseline)
    }
}
