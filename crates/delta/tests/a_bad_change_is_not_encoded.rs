//! A change that would decode to something else is refused by the encoder.

use crate::support;

use anyhow::Result;
use bytes::Bytes;
use larch_delta::{Effort, Error};
use larch_tree::{Difference, MAX_KEY};
use support::Case;

type Change<'a> = (&'a str, Option<&'a str>, Option<&'a str>);

fn encode(changes: &[Change]) -> Result<larch_delta::Result<Vec<Bytes>>> {
    let bytes = |text: &str| Bytes::copy_from_slice(text.as_bytes());
    let difference =
        |&(key, old, new): &Change| Difference { key: bytes(key), old: old.map(bytes), new: new.map(bytes) };
    let base = [("b", "1"), ("d", "2")].into_iter().map(|(key, value)| (key.into(), value.into()));
    Ok(Case::new(base, changes.iter().map(difference).collect())?.encode(Effort::Fast))
}

#[test]
fn old_values_that_the_base_does_not_hold() -> Result<()> {
    for change in
        [("b", Some("9"), Some("3")), ("b", None, Some("3")), ("c", Some("2"), None), ("e", Some("2"), None)]
    {
        assert!(matches!(encode(&[change])?, Err(Error::WrongBase)), "{change:?}");
    }
    Ok(())
}

#[test]
fn keys_out_of_order_or_too_long() -> Result<()> {
    let unsorted = encode(&[("c", None, Some("")), ("a", None, Some(""))])?;
    assert!(matches!(unsorted, Err(Error::Tree(larch_tree::Error::Unsorted))));
    let long = encode(&[(&"k".repeat(MAX_KEY + 1), None, Some(""))])?;
    assert!(matches!(long, Err(Error::Tree(larch_tree::Error::KeyTooLong { .. }))));
    Ok(())
}

#[test]
fn a_difference_that_changes_nothing_is_dropped() -> Result<()> {
    assert!(encode(&[("a", None, None), ("b", Some("1"), Some("1"))])??.is_empty());
    Ok(())
}
