//! What the rows' labels prove about when they were read.

use std::ops::RangeInclusive;

use larch_formats::feature::excerpt;
use serde::{Deserialize, Serialize};

use super::bases::{Base, Bases};
use super::{LABEL, WorkingCopy};
use crate::Result;
use crate::error::refusal;

pub enum Label {
    Blank,
    Own(Base),
    /// That of another checkout, or of a copy of this file that has gone its own way.
    Foreign,
}

impl Label {
    pub fn read(copy: &WorkingCopy, fid: i64, cell: Option<String>) -> Result<Label> {
        let Some(text) = cell else { return Ok(Label::Blank) };
        let parts = text.strip_prefix('r').and_then(|rest| rest.split_once('_'));
        let parts = parts.filter(|(tag, _)| u64::from_str_radix(tag, 16).is_ok());
        let Some(id) = parts.and_then(|(_, id)| id.parse().ok()) else {
            return Err(refusal(format!(
                "feature {fid}: {LABEL} has been changed to {:?}. Put back what it was, or empty it",
                excerpt(text.as_bytes())
            )));
        };
        let base = if text.starts_with(&copy.about.tag) { Bases(&copy.file).by_id(id)? } else { None };
        Ok(base.map_or(Label::Foreign, Label::Own))
    }

    pub fn base(&self) -> Option<&Base> {
        match self {
            Label::Own(base) => Some(base),
            Label::Blank | Label::Foreign => None,
        }
    }
}

/// What the triggers show of how the layer was written.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Writing {
    #[default]
    InPlace,
    /// Every row was deleted, by hand or to make way for others.
    Emptied,
    /// The table was replaced, and its triggers went with it.
    Replaced,
}

impl Writing {
    pub fn after(self, earlier: Writing) -> Writing {
        if self == Writing::InPlace { earlier } else { self }
    }
}

/// The generations that the layer's rows may have been read from.
pub struct Age {
    /// Since the last refresh.
    pub writing: Writing,
    /// Since the last save, which is later if a check-in was cut short.
    pub unsaved_writing: Writing,
    current: i64,
    /// Once some row has a label of this file.
    earliest: Option<i64>,
    latest: i64,
}

impl Age {
    pub fn new(writing: Writing, unsaved_writing: Writing, current: i64) -> Age {
        Age { writing, unsaved_writing, current, earliest: None, latest: current }
    }

    pub fn learn_from(&mut self, base: &Base) {
        self.earliest = self.earliest.max(Some(base.since));
        self.latest = base.until.map_or(self.latest, |until| self.latest.min(until - 1));
    }

    /// Whether the edits may be those of a program that wrote rows which it had read at some earlier time.
    pub fn is_rewritten(&self) -> bool {
        self.is_whole(self.unsaved_writing)
            || (self.writing == Writing::InPlace && self.latest < self.current)
    }

    /// A layer that was emptied by hand has only new rows.
    fn is_whole(&self, writing: Writing) -> bool {
        writing == Writing::Replaced || (writing == Writing::Emptied && self.earliest.is_some())
    }

    /// Whether nothing shows that the rows' writer has ever read this file.
    pub fn is_unknown(&self) -> bool {
        self.writing != Writing::InPlace && self.earliest.is_none()
    }

    /// The rows' writer is only sure to have seen the first.
    pub fn generations(&self) -> RangeInclusive<i64> {
        let earliest = if self.is_whole(self.writing) { self.earliest.unwrap_or(0) } else { self.current };
        earliest.min(self.latest)..=self.latest
    }
}
