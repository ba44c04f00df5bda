//! How a record's key is made from its fields.

use std::borrow::Cow;

use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::feature::{Record, text_of};
use crate::{Error, Result, Stamp};

/// A key with this ending records the splits and joins of the key before it, and sorts next to that.
pub const LINEAGE_SUFFIX: &str = "\x01lineage";

/// One field, as in `ML`, or text with fields in braces, as in `roads/{TOWN}/{ID}`.
#[derive(Clone, Debug)]
pub struct KeyPattern {
    /// Each field, with the text before it.
    parts: Vec<(String, String)>,
    ending: String,
}

impl KeyPattern {
    /// Reads a pattern as `--key` takes it.
    pub fn parse(pattern: &str) -> Result<KeyPattern> {
        if !pattern.contains('{') {
            return Ok(KeyPattern { parts: vec![(String::new(), pattern.into())], ending: String::new() });
        }
        let malformed = || {
            let advice = "Put each field in braces, with text between fields, as in roads/{TOWN}/{ID}";
            Error::File(format!("{pattern:?} cannot make a key. {advice}"))
        };
        let (mut parts, mut rest) = (Vec::new(), pattern);
        while let Some((text, after)) = rest.split_once('{') {
            let (field, after) = after.split_once('}').ok_or_else(malformed)?;
            // With nothing between them, 1 and 23 would make the key of 12 and 3.
            let runs_on = text.is_empty() && !parts.is_empty();
            if runs_on || text.contains('}') || field.is_empty() || field.contains('{') {
                return Err(malformed());
            }
            parts.push((text.into(), field.into()));
            rest = after;
        }
        if rest.contains('}') { Err(malformed()) } else { Ok(KeyPattern { parts, ending: rest.into() }) }
    }

    /// Its fields, in order.
    pub fn fields(&self) -> impl Iterator<Item = &str> + Clone {
        self.parts.iter().map(|(_, field)| &field[..])
    }

    /// Whether that column is one of its fields.
    pub fn uses(&self, name: &str) -> bool {
        self.fields().any(|field| column_name(field) == name)
    }

    /// Whether the key is one field and nothing else.
    pub fn is_one_field(&self) -> bool {
        matches!(&self.parts[..], [(before, _)] if before.is_empty()) && self.ending.is_empty()
    }

    /// Whether a stored record may be of the table whose keys this makes.
    pub fn may_have_made(&self, key: &[u8], record: &Record) -> bool {
        self.has_made(key, record).unwrap_or_else(|| self.can_make(key))
    }

    /// Whether a table with these keys could have had the stored entry. For `parcel/{lot}`, the key `parcel/1/visit/9`
    /// is of another table, unless its record really has the lot `1/visit/9`.
    pub fn could_have_had(&self, key: &[u8], value: &[u8]) -> bool {
        let slashes = |text: &[u8]| memchr::memchr_iter(b'/', text).count();
        let own = self.parts.iter().map(|(text, _)| text).chain([&self.ending]);
        let is_deeper = (1..slashes(key)).contains(&own.map(|text| slashes(text.as_bytes())).sum());
        self.can_make(key)
            && (!is_deeper
                || Record::parse(value).and_then(|record| self.has_made(key, &record)) == Some(true))
    }

    /// `None` if the record lacks one of the fields.
    fn has_made(&self, key: &[u8], record: &Record) -> Option<bool> {
        let text =
            |name| text_of(record.fields.get(name).map(|json| &json[..]).or(record.member(name))?).ok();
        let made = self.fill(self.fields().map(text).collect::<Option<Vec<_>>>()?)?;
        Some(id_of(&made) == id_of(&String::from_utf8_lossy(key)))
    }

    /// Whether `key` has the pattern's own text, in order.
    pub fn can_make(&self, key: &[u8]) -> bool {
        let inner = key
            .strip_prefix(self.parts[0].0.as_bytes())
            .and_then(|it| it.strip_suffix(self.ending.as_bytes()));
        let rest = inner.and_then(|inner| {
            self.parts[1..].iter().try_fold(inner, |rest, (text, _)| {
                Some(&rest[memchr::memmem::find(rest, text.as_bytes())? + text.len()..])
            })
        });
        rest.is_some()
    }

    /// The key of a row. A stamp can prove that the spaces around an id belong to it, or that its column has
    /// given a whole number a fraction.
    pub fn key_of<'a>(&self, texts: Vec<Cow<'a, str>>, stamp: Option<Stamp>) -> Option<Cow<'a, str>> {
        let proven = |spell: fn(&str) -> &str| {
            let stamp = stamp?;
            let parts = self.parts.iter().zip(&texts).flat_map(|((before, _), text)| [before, spell(text)]);
            Some(String::from_iter(parts) + &self.ending).filter(|key| stamp.is_for(key.as_bytes()))
        };
        let whole = || proven(|text| text.strip_suffix(".0").unwrap_or(text));
        proven(|text| text).or_else(whole).map(Cow::Owned).or_else(|| self.fill(texts))
    }

    /// The key for the texts of the fields, in order. `None` if one of them is blank.
    fn fill<'a>(&self, texts: impl IntoIterator<Item = Cow<'a, str>>) -> Option<Cow<'a, str>> {
        let mut key = String::new();
        for ((before, _), text) in self.parts.iter().zip(texts) {
            let id = match text {
                Cow::Borrowed(text) => id_of(text),
                Cow::Owned(text) => id_of(&text).into_owned().into(),
            };
            if id.is_empty() {
                return None;
            }
            if self.is_one_field() {
                return Some(id);
            }
            key.extend([before, &id[..]]);
        }
        Some((key + &self.ending).into())
    }
}

/// Texts that look alike give one id: spaces around it, its line ends and the coding of its accents do not count.
pub(crate) fn id_of(text: &str) -> Cow<'_, str> {
    match text.trim() {
        id if id.contains('\r') || !(id.is_ascii() || is_nfc(id)) => {
            Cow::Owned(with_line_feeds(id).nfc().collect())
        }
        id => id.into(),
    }
}

/// A field's name as a table's header is read: spaces around it and the coding of its line ends do not count.
pub(crate) fn column_name(name: &str) -> Cow<'_, str> {
    with_line_feeds(name.trim())
}

/// Whether a header loses some of the name, or all of it. An export puts quotes around such a name where that matters.
pub(crate) fn is_unfit_for_a_header(name: &str) -> bool {
    name.is_empty() || column_name(name) != name
}

pub(crate) fn with_line_feeds(text: &str) -> Cow<'_, str> {
    if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n").into() } else { text.into() }
}

/// The other keys that a record with the id `key` may have been put under.
pub(crate) fn lookalikes(key: &str) -> impl Iterator<Item = String> {
    let decomposed = (!key.is_ascii()).then(|| key.nfd().collect());
    let with_returns = key.contains('\n').then(|| ["\r\n", "\r"].map(|end| key.replace('\n', end)));
    decomposed.into_iter().chain(with_returns.into_iter().flatten()).filter(move |other| other != key)
}
