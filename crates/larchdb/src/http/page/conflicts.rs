//! Open conflicts, with their sides.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::{FieldChange, changed_fields};
use maud::{Markup, html};

use super::words::{bytes, count, excerpt};
use super::{frame, link};
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::{Conflict, KeyRange, MAX_KEY, Side, Snapshot};

const PER_PAGE: usize = 50;
/// A page ends early once it has had to read this much.
const MOST_BYTES_READ: usize = 32 << 20;
const LONGEST_SHOWN: usize = 240;
const LONGEST_COMPARED: usize = 256 << 10;
const MOST_SIDES: usize = 8;
const MOST_FIELDS: usize = 6;
const MOST_AUTHORS: usize = 3;

pub fn serve(call: &mut Call) -> Outcome {
    let mainline = call.replica().status()?.mainline;
    let prefix = call.query.bytes("prefix").cloned().unwrap_or_default();
    let (conflicts, next) = list(&mainline, call.query.range(), PER_PAGE)?;
    let content = html! {
        section {
            h2 { (count(mainline.conflict_count(), "open conflict")) small { "on mainline" } }
            form action="conflicts" {
                input type="search" name="prefix" value=(String::from_utf8_lossy(&prefix)) placeholder="Key starts with" aria-label="Key starts with";
                button { "Filter" }
            }
            @if conflicts.0.is_empty() { p.hint { "None here." } } @else {
                (conflicts)
                p.hint { "Reads return the last side until you settle it, with " code { "larch resolve KEY --side N" } "." }
            }
            p.pages {
                @if call.query.bytes("from").is_some() { a href=(link("conflicts", &[("prefix", &prefix)])) { "First" } }
                @if let Some(key) = next { a href=(link("conflicts", &[("prefix", &prefix), ("from", &key)])) { "Next" } }
            }
        }
    };
    frame(call, "Conflicts", content)
}

/// Up to `most` conflicts, and the key of the next.
pub fn list(version: &Snapshot, range: KeyRange, most: usize) -> Outcome<(Markup, Option<Bytes>)> {
    let (mut shown, mut bytes_read, mut next) = (Vec::new(), 0, None);
    for conflict in version.conflicts(range) {
        let conflict = conflict?;
        if shown.len() == most || bytes_read > MOST_BYTES_READ {
            next = Some(conflict.key);
            break;
        }
        bytes_read += conflict.sides.iter().flat_map(|side| &side.value).map(Bytes::len).sum::<usize>();
        shown.push(one(&conflict));
    }
    Ok((html! { @for conflict in shown { (conflict) } }, next))
}

fn one(Conflict { key, sides }: &Conflict) -> Markup {
    let left_out = sides.len().saturating_sub(MOST_SIDES);
    let shown = &sides[left_out..];
    let values = shown.iter().filter_map(|side| side.value.as_ref()).collect_vec();
    let fields = differing_fields(&values).filter(|fields| !fields.is_empty());
    html! {
        article {
            h3.text { @if key.is_empty() { i { "the empty key" } } @else { code { (excerpt(key, MAX_KEY)) } } }
            div {
                @if left_out > 0 { p.hint { (count(left_out as u64, "earlier side")) " not shown" } }
                @for (number, side) in (left_out + 1..).zip(shown) {
                    .side {
                        span.who { b { (number) } (authors(side)) }
                        span.text {
                            @match (&side.value, &fields) {
                                (None, _) => i { "deleted" },
                                (Some(value), _) if value.is_empty() => i { "empty" },
                                (Some(value), None) if str::from_utf8(value).is_err() => {
                                    i { (bytes(value.len() as u64)) " of binary, from " }
                                    code { (hex::encode(&value[..value.len().min(8)])) }
                                }
                                (Some(value), None) => code { (excerpt(value, LONGEST_SHOWN)) },
                                (Some(value), Some(fields)) => (fields_of(value, values[0], fields)),
                            }
                        }
                    }
                }
            }
        }
    }
}

fn authors(side: &Side) -> String {
    match side.authors.len() {
        0 => "unknown".into(),
        1..=MOST_AUTHORS => side.authors.join(", "),
        all => format!("{} and {} more", side.authors[0], all - 1),
    }
}

/// Where any value differs from the first, if all are JSON objects.
fn differing_fields<'a>(values: &[&'a Bytes]) -> Option<Vec<FieldChange<'a>>> {
    let (first, others) =
        values.split_first().filter(|_| values.iter().all(|it| it.len() <= LONGEST_COMPARED))?;
    let changes: Vec<_> = others.iter().map(|other| changed_fields(first, other)).collect::<Option<_>>()?;
    Some(changes.into_iter().flatten().unique_by(|field| field.path.clone()).collect())
}

fn fields_of(value: &[u8], first: &[u8], fields: &[FieldChange]) -> Markup {
    let own = changed_fields(first, value).unwrap_or_default();
    html! {
        @for field in fields.iter().take(MOST_FIELDS) {
            span.field {
                span { (excerpt(field.path.as_bytes(), LONGEST_SHOWN)) }
                @match own.iter().find(|it| it.path == field.path).map_or(field.old, |it| it.new) {
                    Some(text) => code { (excerpt(text.as_bytes(), LONGEST_SHOWN)) },
                    None => i { "absent" },
                }
            }
        }
        @if fields.len() > MOST_FIELDS { i { "and " (count((fields.len() - MOST_FIELDS) as u64, "more field")) } }
    }
}
