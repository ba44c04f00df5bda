//! The members `if_match` and `if_none_match` of a batch's rows. Each means what its header does for one key.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use hyper::HeaderMap;
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use larch_formats::feature::Record;

use super::conditions::{Conditions, tag_of};
use super::problem::{Outcome, Problem};
use crate::Branch;

/// Takes the conditions out of `rows`, and holds `branch` to them. Rows that are malformed, or that have yet to arrive,
/// keep theirs, and the reader of rows then refuses them.
pub fn take(rows: &mut Bytes, branch: Branch) -> Outcome<Branch> {
    let may_have_one = |text: &[u8]| text.split(|byte| *byte == b'"').any(|word| word.starts_with(b"if_"));
    if !may_have_one(rows) {
        return Ok(branch);
    }
    let (mut plain, mut all) = (Vec::with_capacity(rows.len()), Vec::new());
    for (number, line) in (1..).zip(rows.split_inclusive(|byte| *byte == b'\n')) {
        let Some(mut row) = may_have_one(line).then(|| Record::parse(line)).flatten() else {
            plain.extend_from_slice(line);
            continue;
        };
        let malformed =
            || Problem::invalid(format!("line {number}: a condition is * or an ETag, in a row with a key"));
        all.push(key_of(&row).zip(conditions_of(&mut row)).ok_or_else(malformed)?);
        plain.extend(row.into_json().bytes().chain(line.ends_with(b"\n").then_some(b'\n')));
    }
    *rows = plain.into();
    Ok(branch.provided(move |version| {
        for (key, conditions) in &all {
            let tag = tag_of(version, key)?;
            if !conditions.is_matched(tag, version) || conditions.is_known(tag) {
                return Ok(false);
            }
        }
        Ok(true)
    }))
}

fn key_of(row: &Record) -> Option<Vec<u8>> {
    let text = |name: &str| serde_json::from_str::<String>(row.fields.get(name)?).ok();
    text("key").map(Vec::from).or_else(|| BASE64_STANDARD.decode(text("key_base64")?).ok())
}

fn conditions_of(row: &mut Record) -> Option<Conditions> {
    let mut headers = HeaderMap::new();
    for (member, header) in [("if_match", IF_MATCH), ("if_none_match", IF_NONE_MATCH)] {
        if let Some(json) = row.fields.remove(member) {
            headers.insert(header, serde_json::from_str::<String>(&json).ok()?.parse().ok()?);
        }
    }
    Conditions::of(&headers).ok()
}
