//! Comparing a row with a base that check-ins have already saved edits of.
//!
//! All who read the row have the same label, whether they made those edits, saw them, or read it before them.

use bytes::Bytes;
use larch_formats::fit::Place;

use super::Doubt;
use super::bases::Earlier;

/// What the row was made from, and what it is now.
pub struct Compared {
    pub base: Option<Bytes>,
    pub edited: Option<Bytes>,
    pub doubt: Option<Doubt>,
    /// The row is older than another program's edit, which stays.
    pub lacks_an_edit: bool,
}

impl Compared {
    pub fn plain(base: Option<Bytes>, edited: Option<Bytes>) -> Compared {
        Compared { base, edited, doubt: None, lacks_an_edit: false }
    }

    fn taking_back_if(self, takes_back: bool) -> Compared {
        Compared { doubt: takes_back.then_some(Doubt::TakesBack), ..self }
    }
}

/// A base, and all that it has been.
pub struct Versions {
    pub latest: Option<Bytes>,
    pub earlier: Vec<Earlier>,
    /// The file's.
    pub generation: i64,
    pub is_rewritten: bool,
}

impl Versions {
    /// Whether it began as a new row of this file, which had no label.
    pub fn began_unlabelled(&self) -> bool {
        self.earlier.first().map_or(&self.latest, |first| &first.value).is_none()
    }

    /// What the file showed, if every edit since was made in place. A program that writes old rows made none of those.
    fn before_edits_in_place(&self) -> Option<&Option<Bytes>> {
        let is_done_in_place = |it: &Earlier| it.was_edited_in_place && it.generation < self.generation;
        self.earlier.first().filter(|_| self.earlier.iter().all(is_done_in_place)).map(|first| &first.value)
    }

    /// The values that the row may have for never having had an edit. After a check-in that was cut short, the crew
    /// carries on with the same rows, and can take an edit back as if it had never been saved.
    fn outdated(&self) -> impl Iterator<Item = &Option<Bytes>> {
        let counts =
            |it: &&Earlier| it.generation < self.generation || (it.was_edited_in_place && self.is_rewritten);
        self.earlier.iter().filter(counts).map(|it| &it.value)
    }

    /// For a key that has no row.
    pub fn compare_absence(&self) -> Compared {
        match self.before_edits_in_place().filter(|_| self.latest.is_some()) {
            Some(shown) => {
                Compared { lacks_an_edit: shown.is_none(), ..Compared::plain(shown.clone(), None) }
            }
            None => Compared::plain(self.latest.clone(), None)
                .taking_back_if(self.outdated().any(Option::is_none)),
        }
    }

    /// `lay` gives a record the row's cells. A row that does not name this base comes with its value `as_new`.
    pub fn compare<E>(
        &self,
        as_new: Option<Bytes>,
        lay: impl Fn(Option<&Bytes>) -> Result<Bytes, E>,
    ) -> Result<Compared, E> {
        let Some(latest) = &self.latest else {
            let last = self.earlier.iter().rev().find_map(|it| it.value.as_ref());
            return Ok(match (self.before_edits_in_place(), as_new) {
                (Some(Some(shown)), None) => {
                    let edited = lay(Some(shown))?;
                    Compared {
                        lacks_an_edit: edited == shown,
                        ..Compared::plain(Some(shown.clone()), Some(edited))
                    }
                }
                (_, as_new) => Compared::plain(None, Some(as_new.map_or_else(|| lay(last), Ok)?))
                    .taking_back_if(self.outdated().any(Option::is_some)),
            });
        };
        let edited = lay(Some(latest))?;
        if self.earlier.is_empty() || edited == latest {
            return Ok(Compared::plain(Some(latest.clone()), Some(edited)));
        }
        let cells = Place::changed(latest, &edited);
        let mut takes_back = match self.before_edits_in_place() {
            Some(Some(shown)) => {
                let base = Place::copy(&cells, shown, latest);
                let edited = lay(Some(&base))?;
                let lacks_an_edit = !cells.is_subset(&Place::changed(&base, &edited));
                return Ok(Compared { lacks_an_edit, ..Compared::plain(Some(base), Some(edited)) });
            }
            // Another program added the feature, and this one may have chosen the same key.
            Some(None) => true,
            None => false,
        };
        for old in self.outdated().flatten() {
            takes_back |= !cells.is_subset(&Place::changed(old, &lay(Some(old))?));
        }
        Ok(Compared::plain(Some(latest.clone()), Some(edited)).taking_back_if(takes_back))
    }
}
