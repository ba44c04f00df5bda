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

/// Whether a spreadsheet would respell the id at the end of `key`.
pub fn is_respellable_id(key: &[u8]) -> bool {
    str::from_utf8(key).is_ok_and(|key| ids(key).any(|(_, id)| sheet::needs_guard(id)))
}

/// The key itself, and its last part with what comes before.
fn ids(key: &str) -> impl Iterator<Item = (&str, &str)> {
    [Some(("", key)), key.rfind('/').map(|at| key.split_at(at + 1))].into_iter().flatten()
}

/// The stored key that a spreadsheet would have turned into the new `key`, if there is one.
/// `first_from` gives the first stored key that is not below its argument.
pub fn respelt_from<E>(
    key: &[u8],
    first_from: impl Fn(&[u8]) -> Result<Option<Bytes>, E>,
) -> Result<Option<Bytes>, E> {
    let Ok(key) = str::from_utf8(key) else { return Ok(None) };
    let starting =
        |start: &str| Ok(first_from(start.as_bytes())?.filter(|found| found.starts_with(start.as_bytes())));
    for (before, id) in ids(key) {
        let mut sources = sheet::sources(id);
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
