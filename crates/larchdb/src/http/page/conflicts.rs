//! Open conflicts: the list, one conflict whole, and resolving them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::digest;
use maud::{Markup, html};

use super::forms::{self, Seal};
use super::search::{Found, PER_PAGE, Search};
use super::sides::{MOST_SIDES, Sides};
use super::words::{count, number, sentence};
use super::{Facts, deadline, frame, text};
use crate::http::call::Call;
use crate::http::conditions::tag_of;
use crate::http::problem::{Outcome, Problem};
use crate::http::query::Query;
use crate::http::reply;
use crate::{
    Choice, ConflictFilter, Error, ErrorKind, Hash, KeyRange, Snapshot, StoredConflict, date_in_utc,
};

const TAB: &str = "Conflicts";
/// A page ends early once it has had to read this much.
const MOST_BYTES_READ: usize = 32 << 20;
const MOST_FACETS: usize = 6;

pub fn list(call: &mut Call) -> Outcome {
    let (facts, seal) = (Facts::of(call)?, Seal::for_page(call)?);
    let version = &facts.status.branch.skipping_gaps();
    let (search, from) = (Search::of(call).respelt(version)?, call.query.bytes("from"));
    let Found { summary, is_counted, mut keys, skipped, neighbours: [previous, mut next] } =
        search.run(call, version, from)?;
    let back = search.link(from);
    let articles = in_brief(version, (&search, &keys), seal.as_ref().map(|seal| (seal, &back[..])))?;
    next = keys.split_off(articles.len()).into_iter().next().or(next);
    let field = |name, kind, label| html! { label { (label) input type=(kind) name=(name) value=(search.text(name)); } };
    let days = summary.days.iter().rev().take(MOST_FACETS).map(|(&day, &count)| {
        let [since, until] = [day, day.saturating_add(86_400)].map(date_in_utc);
        (search.with(&[("since", &since), ("until", &until)]), since, count)
    });
    let largest = |name, counts: &BTreeMap<String, u64>| {
        let largest = counts.iter().k_smallest_by_key(MOST_FACETS, |(name, count)| (Reverse(**count), *name));
        largest.map(|(it, count)| (search.with(&[(name, it)]), it.clone(), *count)).collect_vec()
    };
    let content = html! {
        section {
            h2 {
                @if search.is_empty() { (count(summary.conflicts, "open conflict")) } @else {
                    (number(summary.conflicts)) " of " (count(version.conflict_count(), "open conflict")) a href="conflicts" { "Show all" }
                }
            }
            form.filter action="conflicts" {
                (field("prefix", "search", "Key starts with")) (field("author", "search", "Author")) (field("field", "search", "Field"))
                (field("since", "date", "From")) (field("until", "date", "Before"))
                button { "Filter" }
            }
            @if !is_counted {
                p { a href=(search.link_to_counts()) { "Count them by author, field and date" } }
            } @else if summary.conflicts > 0 {
                .facets {
                    (facet("By author", largest("author", &summary.authors), summary.authors.len()))
                    (facet("By field", largest("field", &summary.fields), summary.fields.len()))
                    (facet("By date, in UTC", days.collect(), summary.days.len()))
                }
            }
        }
        @if let (Some(first), Some(last)) = (keys.first(), keys.last()) {
            section {
                h2 { (number(skipped as u64 + 1)) " to " (number((skipped + keys.len()) as u64)) small { "by key" } }
                @for article in articles { (article) }
                .pages {
                    @if let Some(key) = &previous { a href=(search.link(Some(key))) { "Previous" } }
                    @if let Some(key) = &next { a href=(search.link(Some(key))) { "Next" } }
                }
                @if let Some(seal) = &seal {
                    @if keys.len() > 1 {
                        form.decide method="post" action=(back) {
                            (seal.fields(seen(version, &keys)?, &[("first", first), ("last", last)]))
                            button name="choice" value="newest" { "Keep the newest side of these " (keys.len()) }
                            span.hint { code { "larch resolve" } " takes the same filters, and settles any number." }
                        }
                    }
                } @else { (forms::read_only_hint()) }
            }
        }
    };
    frame(call, &facts, TAB, content)
}

fn facet(title: &str, counts: Vec<(Search, String, u64)>, all: usize) -> Markup {
    html! {
        div {
            h3 { (title) }
            @for (search, name, count) in &counts { a href=(search.link(None)) { span.text { (text::alone(name, text::Room::BRIEF)) } b { (number(*count)) } } }
            @if all > counts.len() { p.hint { "and " (number((all - counts.len()) as u64)) " more" } } @else if all == 0 { p.hint { "None" } }
        }
    }
}

/// The conflicts of the first few `keys`. With a seal, each has buttons, which lead back to the given page.
pub fn in_brief(
    version: &Snapshot,
    (search, keys): (&Search, &[Bytes]),
    form: Option<(&Seal, &str)>,
) -> Outcome<Vec<Markup>> {
    let (mut articles, mut bytes_read, deadline) = (Vec::new(), 0, deadline());
    for key in keys {
        let Some(conflict) = version.stored_conflict(key)?.filter(|_| bytes_read <= MOST_BYTES_READ) else {
            break;
        };
        let (sides, seen) = (Sides::read(&conflict, None)?, seen(version, [key])?);
        bytes_read += sides.bytes_read();
        let keep = |position| html! { @if let Some((seal, back)) = form { (keep(seal, back, key, seen, position)) } };
        articles.push(html! {
            article {
                h3.text { a href=(search.link_to(key)) { (title(&conflict)) } }
                (sides.show(true, deadline, keep))
            }
        });
    }
    Ok(articles)
}

fn title(conflict: &StoredConflict) -> Markup {
    match conflict.parent() {
        Some(parent) => {
            html! { (text::key(parent.as_bytes())) " " small { "split or joined in different ways" } }
        }
        None => text::key(&conflict.key),
    }
}

fn keep(seal: &Seal, back: &str, key: &[u8], seen: Hash, position: usize) -> Markup {
    html! {
        form.decide method="post" action=(back) {
            (seal.fields(seen, &[("first", key)]))
            button name="choice" value=(position + 1) { "Keep side " (position + 1) }
        }
    }
}

/// Changes with any side of these keys' conflicts.
fn seen<'a>(version: &Snapshot, keys: impl IntoIterator<Item = &'a Bytes>) -> crate::Result<Hash> {
    let version = &version.despite_losses();
    let tags: Vec<_> =
        keys.into_iter().map(|key| Ok::<_, Error>((key, tag_of(version, key)?))).try_collect()?;
    Ok(digest("larch conflicts seen", &tags))
}

pub fn one(call: &mut Call) -> Outcome {
    let (facts, seal) = (Facts::of(call)?, Seal::for_page(call)?);
    let (version, key) = (&facts.status.branch, call.query.bytes("key").cloned().unwrap_or_default());
    let Some(conflict) = version.stored_conflict(&key)? else {
        let content = html! { section { h2.text { (text::key(&key)) } p { "This key is not in conflict. " a href="conflicts" { "See those that are" } } } };
        return frame(call, &facts, TAB, content);
    };
    let seen = seen(version, [&key])?;
    if let Some(side) = call.query.parsed::<usize>("side") {
        return download(call, &conflict, side, seen);
    }
    let sides = Sides::read(&conflict, Some(call.query.parsed("skip").unwrap_or(0)))?;
    let search = Search::of(call);
    let ([before, after], back) = (sides.left_out(), search.link(Some(&key)));
    let own = search.link_to(&key);
    let with = |name, value: usize| {
        format!("{own}{}{name}={value}&seen={seen}", if own.contains('?') { '&' } else { '?' })
    };
    let actions = |position| {
        html! {
            .actions {
                @if let Some(seal) = &seal { (keep(seal, &back, &key, seen, position)) }
                @if position > 0 || conflict.value_of(0).is_ok_and(|it| it.is_some()) { a href=(with("side", position + 1)) download { "Download" } }
            }
        }
    };
    let content = html! {
        section {
            h2.text { (title(&conflict)) a href=(back) { "Back to the list" } }
            (sides.show(false, deadline(), actions))
            .pages {
                @if before > 0 { a href=(with("skip", before.saturating_sub(MOST_SIDES))) { (count(before as u64, "earlier side")) } }
                @if after > 0 { a href=(with("skip", before + MOST_SIDES)) { (count(after as u64, "later side")) } }
            }
            @if seal.is_none() { (forms::read_only_hint()) } @else if conflict.parent().is_some() {
                p.hint { "Keeping one side takes the other splits and joins back." }
            } @else {
                p.hint { "A side is kept whole. To save a value of your own, use " code { "larch put KEY VALUE --resolve" } "." }
            }
        }
    };
    frame(call, &facts, TAB, content)
}

/// One side's value, byte for byte. A browser saves it, and never runs it.
fn download(call: &Call, conflict: &StoredConflict, side: usize, seen: Hash) -> Outcome {
    let is_current = call.query.parsed("seen").is_none_or(|it: Hash| it == seen);
    let position = side.checked_sub(1).filter(|it| is_current && *it < conflict.authors().count());
    let value = position.map(|position| conflict.value_of(position)).transpose()?.flatten();
    let value =
        value.ok_or_else(|| Problem::not_found("that side is a deletion, or the sides have changed"))?;
    let mut reply = reply::whole(reply::OCTETS, value);
    reply::set(
        reply.headers_mut(),
        hyper::header::CONTENT_DISPOSITION,
        format_args!("attachment; filename=side-{side}"),
    );
    Ok(reply)
}

/// Keeps one side of one conflict, or the newest of each that a page listed. They must be as the page showed them.
pub fn resolve(call: &mut Call) -> Outcome {
    forms::decide_once(call, keep_sides)
}

fn keep_sides(call: &Call, form: Query) -> Outcome<(String, Markup)> {
    let search = Search::of(call);
    let first = form.bytes("first").ok_or_else(|| Problem::invalid("the form names no conflict"))?;
    let (choice, filter) =
        match (form.required("choice")?, form.parsed::<usize>("choice"), form.bytes("last")) {
            (_, Some(side @ 1..), None) => (Choice::Side(side - 1), KeyRange::from(first..=first).into()),
            ("newest", _, Some(last)) => {
                (Choice::Newest, ConflictFilter { range: (first..=last).into(), ..search.filter()? })
            }
            _ => return Err(Problem::invalid("the form chooses no side")),
        };
    let (shown, listed) = (form.parsed::<Hash>("seen"), filter.clone());
    let is_as_shown = move |now: &Snapshot| {
        let keys: Vec<_> = now
            .skipping_gaps()
            .find_conflicts(&listed)
            .take(PER_PAGE + 1)
            .map_ok(|it| it.key)
            .try_collect()?;
        Ok(Some(seen(now, &keys)?) == shown)
    };
    let branch = call.replica().branch(call.replica().default_branch())?;
    let branch =
        branch.through(crate::Interface::Page).permitted_by(call.pass.permit()).provided(is_as_shown);
    let notice = match branch.resolve_and_tell(&filter, &choice) {
        Err(Error::Unmet) => forms::not_done(
            html! { "The sides changed after the page showed them, or somebody else settled them. This is how they stand now." },
        ),
        Err(error) if error.kind() == ErrorKind::Invalid => forms::not_done(sentence(&error.to_string())),
        Err(error) => return Err(error.into()),
        Ok((0, ..)) => forms::not_done(
            html! { "No side fits that choice. The conflicts stay open, because " (choice.why_some_stay_open(&filter)) "." },
        ),
        Ok((resolved, after, notes)) => forms::done(html! {
            b { "Resolved " (count(resolved, "conflict")) "." }
            @if let Choice::Side(position) = choice { " Side " (position + 1) " of " (text::key(first.strip_suffix(crate::LINEAGE_SUFFIX.as_bytes()).unwrap_or(first))) " was kept." }
            @else if after.find_conflicts(&filter).next().is_some() { " The others stay open, because " (choice.why_some_stay_open(&filter)) "." }
            @for note in &notes { " " (sentence(note)) }
        }),
    };
    Ok((search.link(call.query.bytes("from")), notice))
}
