//! Which of the features that have no row are deleted, and whether that looks meant.

use std::collections::{BTreeSet, HashMap, HashSet};

use bytes::Bytes;
use larch_formats::feature::{Record, excerpt};
use larch_formats::short_hash;

use super::age::Writing;
use super::bases::Bases;
use super::old_rows::Compared;
use super::parents::Offspring;
use super::{Doubt, Edits, Stashed, WorkingCopy};
use crate::Result;

fn outline_of(value: Option<&Bytes>) -> Option<[u8; 16]> {
    Record::parse(value?)?
        .member("geometry")
        .filter(|json| *json != "null")
        .map(|json| short_hash(json.as_bytes()))
}

impl WorkingCopy {
    /// Only a record that the rows' author has seen is deleted.
    pub(super) fn add_deletions(
        &self,
        found: &mut Edits,
        missing: BTreeSet<String>,
        origins: &HashMap<String, i64>,
        has_rows_of_unknown_age: bool,
    ) -> Result<()> {
        let mut new_outlines = HashMap::new();
        // A doubted row may be the feature as it was before its renumbering, so it is no heir.
        for edit in found.edits.iter().filter(|edit| edit.base.is_none() && edit.doubt.is_none()) {
            let heir = edit.edited.clone().map(|value| (value, origins.get(&edit.key).copied()));
            new_outlines.extend(outline_of(Stashed::read(&edit.edited)?.as_ref()).zip(heir));
        }
        let seen = *found.age.generations().start();
        for key in missing {
            let Some(base) = Bases(&self.file).first_in(&key, seen..=seen)? else {
                // Rows that were deleted one by one were there to be seen, though some old rows say otherwise.
                let shown =
                    Bases(&self.file).current(&key)?.filter(|_| found.age.writing == Writing::InPlace);
                found.outdated.extend(shown.is_none().then(|| key.clone()));
                let (id, value) = shown.map(|base| (base.id, base.value)).unzip();
                found.add(
                    (key, None),
                    id,
                    Compared::plain(value.flatten(), None).taking_back_if(true),
                    false,
                )?;
                continue;
            };
            let (heir, origin) =
                outline_of(base.value.as_ref()).and_then(|it| new_outlines.get(&it).cloned()).unzip();
            let mut compared =
                self.versions(&base, origin.flatten(), &found.age)?.compare_absence(Stashed::read(&heir)?);
            if has_rows_of_unknown_age && found.age.writing != Writing::InPlace {
                compared.doubt = Some(Doubt::UnknownAge);
            }
            found.add((key, None), Some(base.id), compared, false)?;
        }
        Ok(())
    }

    /// A feature that was `renamed`, split or joined is not gone.
    pub(super) fn judge_deletions(&self, found: &mut Edits, renamed: &Offspring) -> Result<()> {
        let parents: HashSet<_> = found.edits.iter().flat_map(|edit| &edit.parents).collect();
        let deleted = found.edits.iter().filter(|edit| edit.edited.is_none());
        let deleted = deleted.filter(|edit| !parents.contains(&edit.key) && !renamed.contains_key(&edit.key));
        let (gone, replaced) = (deleted.clone().count(), deleted.clone().find(|edit| edit.doubt.is_none()));
        if gone > 1 && !Bases(&self.file).number_at_least(2 * gone)? {
            found.suspect_deletions = Some("most of the working copy's features are gone".into());
        } else if let Some(first) = replaced.filter(|_| found.age.writing != Writing::InPlace) {
            // Nothing tells dropped features from those that a filter hid, or that a stopped program never wrote.
            let lacking = match gone {
                1 => format!("{:?}", excerpt(first.key.as_bytes())),
                _ => format!("{gone} of its features"),
            };
            found.suspect_deletions = Some(format!(
                "the layer was written again without {lacking}, perhaps by a program that read only some, or was stopped"
            ));
        }
        Ok(())
    }
}
