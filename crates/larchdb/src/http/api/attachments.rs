//! Attachments, which are streamed both ways.

use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;

use hyper::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, IF_RANGE, RANGE};
use hyper::{HeaderMap, StatusCode};

use super::saved;
use super::value::{read, tagged};
use crate::http::call::Call;
use crate::http::conditions::tag_of;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply::{self, OCTETS};
use crate::http::room::PIECE_BYTES;
use crate::http::upload::Upload;
use crate::rows::{Row, attachment_row, fetched_row};
use crate::{Error, Hash, MAX_ATTACHMENT, Reference, Snapshot};

/// Tells the client's failures from the disk's.
struct Body<'a>(&'a mut Upload, Option<io::Error>);

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| self.1.insert(error).kind().into())
    }
}

pub fn put(call: &mut Call) -> Outcome {
    let length = call.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    if length > Some(MAX_ATTACHMENT) {
        return Err(Error::from(larch_attachments::Error::TooLarge).into());
    }
    let key = call.query.key()?;
    let (branch, mut body) = (call.branch_for(&key)?, Body(&mut call.upload, None));
    let attached = branch.attach(&key, &mut body);
    let (reference, version) =
        body.1.map_or_else(|| attached.map_err(Problem::from), |cut| Err(cut.into()))?;
    Ok(tagged(saved(attachment_row(&key, &reference), &branch, &version), tag_of(&version, &key)?))
}

fn reference_at(call: &Call, version: &Snapshot, key: &[u8]) -> Outcome<Reference> {
    version.attachment(key)?.ok_or_else(|| Problem::not_found(format!("{} has no such key", call.revision())))
}

pub fn get(call: &mut Call) -> Outcome {
    read(call, |version, key, stored| {
        let (reference, mut reply) = (reference_at(call, version, key)?, reply::whole(OCTETS, ""));
        let (size, range) = (reference.bytes, asked_range(&call.headers, reference.bytes, stored.tag()));
        if let Some(Range { start, end }) = range {
            if start >= end {
                let why = format!("the attachment has {size} bytes");
                let mut refusal = Problem::new(StatusCode::RANGE_NOT_SATISFIABLE, "invalid", why).reply();
                reply::set(refusal.headers_mut(), CONTENT_RANGE, format_args!("bytes */{size}"));
                return Ok(refusal);
            }
            reply = reply::with_status(StatusCode::PARTIAL_CONTENT, reply);
            reply::set(reply.headers_mut(), CONTENT_RANGE, format_args!("bytes {start}-{}/{size}", end - 1));
        }
        reply::set(reply.headers_mut(), ACCEPT_RANGES, "bytes");
        let (range, mut reader) =
            (range.unwrap_or(0..size), call.replica().attachments().open(&reference, None)?);
        reader.seek(SeekFrom::Start(range.start))?;
        let mut rest = reader.take(range.end - range.start);
        let pieces = std::iter::from_fn(move || {
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            let read = rest.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut piece);
            read.map(|count| (count > 0).then(|| piece.into())).transpose()
        });
        Ok(reply::sized(reply, range.end - range.start, pieces))
    })
}

/// The one range of bytes that is asked for, which is empty if the file has none of it. RFC 9110 section 14.2 lets a
/// server send the whole instead of several.
fn asked_range(headers: &HeaderMap, size: u64, tag: Hash) -> Option<Range<u64>> {
    if headers.get(IF_RANGE).is_some_and(|it| *it != format!("\"{tag}\"")) {
        return None;
    }
    let (first, last) = headers.get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.trim().split_once('-')?;
    match (first.parse::<u64>(), last.parse::<u64>()) {
        (Ok(first), Ok(last)) if first <= last => Some(first..last.saturating_add(1).min(size)),
        (Ok(first), _) if last.is_empty() => Some(first..size),
        (_, Ok(count)) if first.is_empty() => Some(size.saturating_sub(count)..size),
        _ => None,
    }
}

pub fn fetch(call: &mut Call) -> Outcome {
    let found = call.snapshot()?.attachments(call.query.range())?;
    let references = Vec::from_iter(found.into_iter().map(|(_, reference)| reference));
    Ok(reply::json(fetched_row(Row::new(), &call.replica().attachments().fetch(&references, None)?)))
}

pub fn purge(call: &mut Call) -> Outcome {
    let text = call.query.required("reference")?;
    let reference = Reference::parse(text.as_bytes());
    let reference =
        reference.ok_or_else(|| Problem::invalid("reference is the value of an attachment's key"))?;
    call.replica().attachments().purge(&reference)?;
    Ok(reply::json(Row::new().text("purged", reference.id)))
}
