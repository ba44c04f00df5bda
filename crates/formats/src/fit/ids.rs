//! Ids that another program has respelt, and which would otherwise add their records again.

use bytes::Bytes;

use crate::key::lookalikes;
use crate::spelling::{number, sheet};

/// Longer ids are not searched for leading zeros.
const WIDEST_PADDED: usize = 20;

/// The keys that look just like `key`, and that a record may have been put under.
pub fn lookalike_keys(key: &[u8]) -> impl Iterator<Item = Bytes> {
    str::from_utf8(key).into_iter().flat_map(lookalikes).map(Bytes::from)
}

/// Whether a spreadsheet would respell some part of `key`.
pub fn is_respellable_id(key: &[u8]) -> bool {
    let is_padded = |key: &str| key.split(|letter: char| !letter.is_ascii_digit()).any(number::is_padded);
    str::from_utf8(key).is_ok_and(|key| is_padded(key) || ids(key).any(|(_, id)| sheet::needs_guard(id)))
}

/// The stored key that is `key` with more zeros before any of its numbers. `start` is what has been matched.
fn with_zeros<E>(
    start: String,
    key: &str,
    starting: &impl Fn(&str) -> Result<Option<Bytes>, E>,
    has_added: bool,
) -> Result<Option<Bytes>, E> {
    let Some(at) = key.find(|letter: char| letter.is_ascii_digit()) else {
        let whole = start + key;
        return Ok(if has_added {
            starting(&whole)?.filter(|found| found.len() == whole.len())
        } else {
            None
        });
    };
    let (mut start, rest) = (start + &key[..at], &key[at..]);
    let (digits, rest) =
        rest.split_at(rest.find(|letter: char| !letter.is_ascii_digit()).unwrap_or(rest.len()));
    for zeros in 0..=WIDEST_PADDED.saturating_sub(digits.len()) {
        if starting(&start)?.is_none() {
            break;
        }
        if let Some(found) = with_zeros(start.clone() + digits, rest, starting, has_added || zeros > 0)? {
            return Ok(Some(found));
        }
        start.push('0');
    }
    Ok(None)
}

/// The key itself, and its last part with what comes before.
fn ids(key: &str) -> impl Iterator<Item = (&str, &str)> {
    [Some(("", key)), key.rfind('/').map(|at| key.split_at(at + 1))].into_iter().flatten()
}

/// The stored key that a spreadsheet would have turned into the new `key`, if there is one.
/// In a key that `has_parts` it may have respelt each. `first_from` gives the first stored key that is not below its argument.
pub fn respelt_from<E>(
    key: &[u8],
    has_parts: bool,
    first_from: impl Fn(&[u8]) -> Result<Option<Bytes>, E>,
) -> Result<Option<Bytes>, E> {
    let Ok(key) = str::from_utf8(key) else { return Ok(None) };
    let starting =
        |start: &str| Ok(first_from(start.as_bytes())?.filter(|found| found.starts_with(start.as_bytes())));
    if has_parts && let Some(found) = with_zeros(String::new(), key, &starting, false)? {
        return Ok(Some(found));
    }
    for (before, id) in ids(key) {
        let mut sources = sheet::sources(id);
        // A guard that a conversion has kept.
        sources.extend(id.strip_prefix('\'').filter(|id| sheet::needs_guard(id)).map(str::to_owned));
        let whole = id.strip_suffix(".0").unwrap_or(id);
        if number::is_whole(whole) && !whole.starts_with(['0', '-', '+']) {
            for zeros in (1..=WIDEST_PADDED.saturating_sub(whole.len())).map(|count| "0".repeat(count)) {
                if starting(&format!("{before}{zeros}"))?.is_none() {
                    break;
                }
                sources.push(zeros + whole);
            }
        }
        for source in sources.iter().map(|source| format!("{before}{source}")) {
            if let Some(found) = starting(&source)?.filter(|found| found.len() == source.len()) {
                return Ok(Some(found));
            }
        }
        // A long id loses its last digits, and the one before them may have been rounded up.
        if let Some(value) = number::parse(id).filter(|value| sheet::is_scientific(id) && *value >= 1e11) {
            let (digits, kept) = (format!("{value:.0}"), number::digits(id).saturating_sub(1).max(1));
            let start = format!("{before}{}", &digits[..kept.min(digits.len())]);
            if let Some(found) = starting(&start)?.filter(|found| found.len() == before.len() + digits.len())
            {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}
