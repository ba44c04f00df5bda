//! Comparing a row with a base that check-ins have already saved edits of.
//!
//! All who read the row have the same label, whether they made those edits, saw them, or read it before them.

use std::collections::BTreeSet;

use bytes::Bytes;
use larch_formats::fit::Place;

use super::Doubt;
use super::bases::Earlier;

/// What the row was made from, and what it is now.
pub struct Compared {
    pub base: Option<Bytes>,
    pub edited: Option<Bytes>,
    pub doubt: Option<Doubt>,
}

impl Compared {
    pub fn plain(base: Option<Bytes>, edited: Option<Bytes>) -> Compared {
        Compared { base, edited, doubt: None }
    }

    pub fn taking_back_if(self, takes_back: bool) -> Compared {
        Compared { doubt: takes_back.then_some(Doubt::TakesBack), ..self }
    }
}

/// A base, and all that it has been.
pub struct Versions {
    pub latest: Option<Bytes>,
    pub earlier: Vec<Earlier>,
    /// All that another key's base has been, if the row in question was renumbered or copied from that.
    pub origins: Vec<Bytes>,
    /// The file's.
    pub generation: i64,
    pub is_rewritten: bool,
}

impl Versions {
    /// Whether it began as a new row of this file, which had no label.
    pub fn began_unlabelled(&self) -> bool {
        self.earlier.first().map_or(&self.latest, |first| &first.value).is_none()
    }

    /// The edits that the row may never have had, each with the value that it left. After a check-in that was cut short,
    /// the crew carries on with the same rows, and can take an edit back as if it had never been saved.
    fn perhaps_unseen(&self) -> impl Iterator<Item = (&Earlier, &Option<Bytes>)> {
        let left = self.earlier.iter().skip(1).map(|next| &next.value).chain([&self.latest]);
        let edits = self.earlier.iter().zip(left);
        edits.filter(|(it, _)| {
            it.generation < self.generation || (it.was_edited_in_place && self.is_rewritten)
        })
    }

    /// Whether one of those edits wrote any of the `cells`. A feature that was made from another is an edit of that, and one
    /// that was drawn is an edit of an empty record. Having its outline proves nothing, since anybody may have copied that.
    fn may_be_unseen(&self, cells: &BTreeSet<Place>) -> bool {
        self.perhaps_unseen().any(|(earlier, left)| {
            let wrote_any =
                |old: &[u8]| !cells.is_disjoint(&Place::changed(old, left.as_deref().unwrap_or_default()));
            match &earlier.value {
                Some(old) => wrote_any(old),
                None if self.origins.is_empty() => wrote_any(b""),
                None => cells.iter().any(Place::is_outline) || self.origins.iter().any(|old| wrote_any(old)),
            }
        })
    }

    /// For a key that has no row. Its `heir` is a new record with the same outline.
    pub fn compare_absence(&self, heir: Option<Bytes>) -> Compared {
        let takes_back = match self.latest.as_ref().zip(heir) {
            Some((latest, heir)) => self.may_be_unseen(&Place::changed(latest, &heir)),
            None => self.perhaps_unseen().next().is_some(),
        };
        Compared::plain(self.latest.clone(), None).taking_back_if(takes_back)
    }

    /// `lay` gives a record the row's cells. A row that does not name this base comes with its value `as_new`.
    pub fn compare<E>(
        &self,
        as_new: Option<Bytes>,
        lay: impl Fn(Option<&Bytes>) -> Result<Bytes, E>,
    ) -> Result<Compared, E> {
        let Some(latest) = &self.latest else {
            let last = self.earlier.iter().rev().find_map(|it| it.value.as_ref());
            let takes_back = self.perhaps_unseen().any(|(it, _)| it.value.is_some());
            return Ok(
                Compared::plain(None, Some(as_new.map_or_else(|| lay(last), Ok)?)).taking_back_if(takes_back)
            );
        };
        let edited = lay(Some(latest))?;
        if self.earlier.is_empty() || edited == latest {
            return Ok(Compared::plain(Some(latest.clone()), Some(edited)));
        }
        // A program that writes old rows drew no feature in place.
        let takes_back = self.may_be_unseen(&Place::changed(latest, &edited))
            || self.perhaps_unseen().any(|(it, _)| it.was_edited_in_place && it.value.is_none());
        Ok(Compared::plain(Some(latest.clone()), Some(edited)).taking_back_if(takes_back))
    }
}
