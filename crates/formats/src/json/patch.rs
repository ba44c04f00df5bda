//! JSON merge patches, as RFC 7386 has them. Libraries would respell the numbers of the fields that a patch leaves.

use super::record::object;
use super::{Fields, MAX_DEPTH, Object, problem};

/// `record` with the members of `patch`. Objects are merged, and null removes a member. Both must be objects.
///
/// ```
/// let patched = larch_formats::json::patch(br#"{"a":1.50,"b":{"c":1,"d":2}}"#, br#"{"b":{"c":null},"e":{"f":null}}"#);
/// assert_eq!(patched.as_deref(), Ok(r#"{"a":1.50,"b":{"d":2},"e":{}}"#));
/// ```
pub fn patch(record: &[u8], patch: &[u8]) -> Result<String, String> {
    patch_at(record, patch, 0)
}

fn patch_at(record: &[u8], patch: &[u8], depth: usize) -> Result<String, String> {
    if depth > MAX_DEPTH {
        return Err(format!("the patch is nested more than {MAX_DEPTH} levels deep"));
    }
    let parse = |text, what| {
        Object::parse(text).map_err(|error| format!("{what} is not a JSON object: {}", problem(&error)))
    };
    let old = Fields::from_iter(
        parse(record, "the value")?.0.into_iter().map(|(name, json)| (name, json.get().into())),
    );
    let mut new = old.clone();
    for (name, json) in parse(patch, "the patch")?.0 {
        match json.get() {
            "null" => new.remove(&name),
            inner if inner.starts_with('{') => {
                let had = old.get(&name).filter(|had| had.starts_with('{')).map_or("{}", |had| had);
                new.insert(name, patch_at(had.as_bytes(), inner.as_bytes(), depth + 1)?.into())
            }
            other => new.insert(name, other.into()),
        };
    }
    Ok(if new == old { String::from_utf8_lossy(record).into() } else { object(&new) })
}
