//! Which field names a checkout's features, if it was given no `--key`. A wrong guess would turn an edit of that field
//! into a renaming, so in doubt there is none.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::Source;
use larch_formats::feature::{KEY, KeyPattern, Record, excerpt, text_of};
use larch_tree::KeyRange;
use serde::{Deserialize, Serialize};

use super::bases::Bases;
use super::rows::key_of;
use super::{Edits, WorkingCopy};
use crate::Result;
use crate::schema::{NEIGHBOURS, Survey};

/// In fewer features, a field may well end each key by chance.
const FEWEST_TO_TELL: u64 = 4;
/// With fewer, the features beside them must agree by this many.
const LEAST_MAJORITY: i64 = 3;
const MOST_NOTES: usize = 10;

/// The fields that ended the key of every feature at the checkout.
#[derive(Default, Serialize, Deserialize)]
pub struct KeyFields {
    /// Each after the text that comes before it.
    likely: Vec<(String, String)>,
    /// Those that do not end the keys of most other such features.
    by_chance: Vec<(String, String)>,
    #[serde(skip)]
    features: u64,
}

impl KeyFields {
    pub fn of(survey: &Survey, whole: &impl Source) -> KeyFields {
        let (likely, by_chance) = survey.key_fields.iter().cloned().partition(|(prefix, field)| {
            survey.features >= FEWEST_TO_TELL || majority(prefix, field, whole).is_none_or(|votes| votes > 0)
        });
        KeyFields { likely, by_chance, features: survey.features }
    }

    fn is_proven(&self, prefix: &str, field: &str, whole: &impl Source) -> bool {
        // A field that holds whole keys needs no more than that most have it, so a small store still has one.
        let needed = if prefix.is_empty() { 1 } else { LEAST_MAJORITY };
        self.features >= FEWEST_TO_TELL || majority(prefix, field, whole) >= Some(needed)
    }

    /// The pattern that makes every feature's key, if one field holds more of it than any other does.
    pub fn pattern(&self, whole: &impl Source) -> Option<String> {
        match self.likely.iter().min_set_by_key(|(prefix, _)| prefix.len())[..] {
            [(prefix, field)] if prefix.contains(['{', '}']) || field.contains(['{', '}']) => None,
            [(prefix, field)] if !self.is_proven(prefix, field, whole) => None,
            [(prefix, field)] if prefix.is_empty() => Some(field.clone()),
            [(prefix, field)] if !field.is_empty() && is_fixed_text(prefix, field, whole) => {
                Some(format!("{prefix}{{{field}}}"))
            }
            _ => None,
        }
    }

    /// Why an edit seems to need another key, in a file that has no pattern.
    pub fn misfiled(&self, key: &str, [base, edited]: &[Option<Bytes>; 2]) -> Option<String> {
        let (old, new) = (Record::parse(base.as_ref()?)?, Record::parse(edited.as_ref()?)?);
        let id = key.rsplit('/').next()?;
        let is_among =
            |fields: &[(String, String)], name: &str| fields.iter().any(|(_, field)| field == name);
        let is_gone = !new.fields.values().any(|json| holds(json, id));
        let (field, _) = old.fields.iter().find(|(name, json)| match is_among(&self.likely, name) {
            true => new.fields.get(*name) != Some(json),
            false => is_gone && holds(json, id) && !is_among(&self.by_chance, name),
        })?;
        Some(format!("{key:?} has another {field:?} now, but would stay under its old key"))
    }
}

impl WorkingCopy {
    /// The key of a row that has one `typed` in it, and whose fields have `made` another. The first may be meant, or may
    /// have come with a feature that was pasted from an export.
    pub(super) fn typed_or_made<'k>(
        &self,
        found: &mut Edits,
        pattern: &KeyPattern,
        fid: i64,
        [typed, made]: [&'k str; 2],
    ) -> Result<&'k str> {
        let [quoted_typed, quoted_made] = [typed, made].map(|key| excerpt(key.as_bytes()));
        let both =
            format!("feature {fid} has {quoted_typed:?} in {KEY}, but its fields make {quoted_made:?}");
        if !pattern.can_make(typed.as_bytes()) {
            let shown = Bases(&self.file).current(typed)?.and_then(|base| base.value);
            // Such a row has only lost its label.
            if shown.and_then(|value| key_of(Some(pattern), &Record::parse(&value)?)).as_deref() == Some(made)
            {
                return Ok(typed);
            }
            if self.about.is_key_guessed {
                found.ambiguous_key.get_or_insert(both);
                return Ok(typed);
            }
        }
        found.notes.extend(
            (found.notes.len() < MOST_NOTES).then(|| format!("{both}, which is the key that it gets")),
        );
        Ok(made)
    }
}

fn holds(json: &str, text: &str) -> bool {
    text_of(json).is_ok_and(|own| own == text)
}

/// How many more of the features under `prefix` have their id in `field` than have something else there.
fn majority(prefix: &str, field: &str, whole: &impl Source) -> Option<i64> {
    let fits = |(id, value): (String, Bytes)| Some(holds(Record::parse(&value)?.fields.get(field)?, &id));
    siblings(whole, prefix).filter_map(fits).map(|fits| if fits { 1 } else { -1 }).sum1()
}

/// Some entries whose keys are `prefix` and an id, with that id. A device may not hold them.
fn siblings(whole: &impl Source, prefix: &str) -> impl Iterator<Item = (String, Bytes)> {
    let range = KeyRange::prefix(prefix.as_bytes());
    let entries = whole.entries(range).map_while(Result::ok).take(NEIGHBOURS);
    let ids = entries
        .filter_map(move |(key, value)| Some((str::from_utf8(&key[prefix.len()..]).ok()?.to_owned(), value)));
    ids.filter(|(id, _)| !id.contains('/'))
}

/// In `roads/Ash/`, the town comes from a field if every road there has it in that field.
fn is_fixed_text(prefix: &str, id_field: &str, whole: &impl Source) -> bool {
    let in_prefix = |(_, value): (String, Bytes)| {
        let record = Record::parse(&value).filter(|record| record.fields.contains_key(id_field))?;
        let fields = record.fields.iter().filter(|(name, json)| {
            *name != id_field && prefix.split_terminator('/').any(|part| holds(json, part))
        });
        Some(fields.map(|(name, _)| name.to_string()).collect_vec())
    };
    let shared = siblings(whole, prefix).filter_map(in_prefix).reduce(|mut shared, fields| {
        shared.retain(|name| fields.contains(name));
        shared
    });
    shared.unwrap_or_default().is_empty()
}
