//! The shapes of value. Each has `write_new`, and `write_edited`, which is given a value that it wrote.

pub(crate) mod feature;
pub(crate) mod inspection;
mod outline;
pub(crate) mod parcel;
pub(crate) mod prose;
pub(crate) mod reading;
pub(crate) mod report;
pub(crate) mod tags;
pub(crate) mod title;
pub(crate) mod wkb;
mod words;

/// `text` with what lies between `opening` and the next `closing` rewritten. Text that lacks them is
/// not of the caller's shape, and comes back as it was.
fn rewrite(text: &str, opening: &str, closing: &str, with: impl FnOnce(&str) -> String) -> String {
    let parts = text.split_once(opening).and_then(|(before, rest)| Some((before, rest.split_once(closing)?)));
    match parts {
        Some((before, (old, after))) => [before, opening, &with(old), closing, after].concat(),
        None => text.to_owned(),
    }
}
