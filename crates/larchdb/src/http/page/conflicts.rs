//! Open conflicts, with their sides.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::{FieldChange, changed_fields};
use maud::{Markup, html};

use super::stored::{Partings, whole};
use super::words::{bytes, count};
use super::{Facts, frame, link};
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::{Conflict, KeyRange, Side, Snapshot};

const PER_PAGE: usize = 50;
/// A page ends early once it has had to read this much.
const MOST_BYTES_READ: usize = 32 << 20;
const LONGEST_COMPARED: usize = 256 << 10;
const MOST_SIDES: usize = 8;
const MOST_FIELDS: usize = 6;
const MOST_AUTHORS: usize = 3;

pub fn serve(call: &mut Call) -> Outcome {
    let facts = Facts::of(call)?;
    let mainline = &facts.status.mainline;
    let prefix = call.query.bytes("prefix").cloned().unwrap_or_default();
    let (conflicts, next) = list(mainline, call.query.range(), PER_PAGE)?;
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
    frame(call, &facts, "Conflicts", content)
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
    let (fields, partings) = (Fields::telling_apart(&values), Partings::of(values.iter().map(|it| &it[..])));
    html! {
        article {
            h3.text { @if key.is_empty() { i { "the empty key" } } @else { code { (whole(key)) } } }
            div {
                @if left_out > 0 { p.hint { (count(left_out as u64, "earlier side")) " not shown" } }
                @for (number, side) in (left_out + 1..).zip(shown) {
                    .side {
                        span.who { b { (number) } (authors(side)) }
                        span.text {
                            @match (&side.value, &fields) {
                                (None, _) => i { "deleted" },
                                (Some(value), _) if value.is_empty() => i { "empty" },
                                (Some(value), None) => @match str::from_utf8(value) {
                                    Ok(text) => code { (partings.excerpt(text)) },
                                    Err(_) => { i { (bytes(value.len() as u64)) " of binary, from " } code { (partings.binary(value)) } }
                                },
                                (Some(value), Some(fields)) => (fields.of(value)),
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

/// The first fields in which some JSON objects differ.
struct Fields<'a> {
    paths: Vec<String>,
    left_out: usize,
    /// Each object, with its text at each path.
    texts: Vec<(&'a Bytes, Vec<Option<&'a str>>)>,
}

impl<'a> Fields<'a> {
    /// `None` unless all are JSON objects, and the fields that would be shown tell each from every other.
    fn telling_apart(values: &[&'a Bytes]) -> Option<Fields<'a>> {
        let first = values.first().filter(|_| values.iter().all(|it| it.len() <= LONGEST_COMPARED))?;
        let changes: Vec<_> =
            values.iter().map(|value| changed_fields(first, value)).collect::<Option<_>>()?;
        let all = changes.iter().flatten().unique_by(|field| &field.path).collect_vec();
        let shown = &all[..all.len().min(MOST_FIELDS)];
        // Where one object changed a part of a field and another all of it, the first has no text to lend.
        let is_within = |inner: &FieldChange, outer: &FieldChange| {
            inner.path.strip_prefix(&outer.path).is_some_and(|rest| rest.starts_with('.'))
        };
        let do_overlap =
            shown.iter().cartesian_product(&all).any(|(a, b)| is_within(a, b) || is_within(b, a));
        let texts = values.iter().zip(&changes).map(|(&value, own)| {
            let text = |field: &&FieldChange<'a>| {
                own.iter().find(|it| it.path == field.path).map_or(field.old, |it| it.new)
            };
            (value, shown.iter().map(text).collect_vec())
        });
        let texts = texts.collect_vec();
        let paths = shown.iter().map(|field| field.path.clone()).collect();
        (!shown.is_empty() && !do_overlap && texts.iter().map(|(_, texts)| texts).all_unique())
            .then(|| Fields { paths, left_out: all.len() - shown.len(), texts })
    }

    fn of(&self, value: &Bytes) -> Markup {
        let own = self.texts.iter().filter(|(it, _)| *it == value).flat_map(|(_, texts)| texts);
        let names = Partings::of([]);
        html! {
            @for (index, (path, text)) in self.paths.iter().zip(own).enumerate() {
                @let rivals = self.texts.iter().filter_map(|(_, texts)| texts[index]).map(str::as_bytes);
                span.field {
                    span { (names.excerpt(path)) }
                    @match text { Some(text) => code { (Partings::of(rivals).excerpt(text)) }, None => i { "absent" } }
                }
            }
            @if self.left_out > 0 { i { "and " (count(self.left_out as u64, "more field")) } }
        }
    }
}
