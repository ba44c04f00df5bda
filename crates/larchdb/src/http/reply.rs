//! Building responses.

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG, HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};

use super::conditions::{MARKED, version_tag};
use crate::rows::Row;
use crate::{Hash, Snapshot};

pub type Body = UnsyncBoxBody<Bytes, std::io::Error>;
pub type Reply = hyper::Response<Body>;

pub const STAMP: HeaderName = HeaderName::from_static("larch-stamp");

pub const JSON: &str = "application/json";
pub const JSON_LINES: &str = "application/x-ndjson";
pub const GEOPACKAGE: &str = "application/geopackage+sqlite3";
pub const OCTETS: &str = "application/octet-stream";

pub fn of(media_type: &'static str, body: Body) -> Reply {
    let mut reply = Reply::new(body);
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    reply
}

pub fn whole(media_type: &'static str, bytes: impl Into<Bytes>) -> Reply {
    of(media_type, Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync())
}

/// Gives `reply` a body of `length` bytes, whose pieces are made as the client reads them.
pub fn sized(
    mut reply: Reply,
    length: u64,
    pieces: impl Iterator<Item = std::io::Result<Bytes>> + Send + 'static,
) -> Reply {
    set(reply.headers_mut(), CONTENT_LENGTH, length);
    let frames = futures::stream::iter(pieces.map(|piece| piece.map(Frame::data)));
    reply.map(|_| StreamBody::new(frames).boxed_unsync())
}

/// Keeps `guard` for as long as the reply's body lasts.
pub fn keeping(guard: impl Send + 'static, reply: Reply) -> Reply {
    let keep = move |error| {
        let _kept = &guard;
        error
    };
    reply.map(|body| body.map_err(keep).boxed_unsync())
}

pub fn json(row: Row) -> Reply {
    let mut line = row.finish();
    line.push(b'\n');
    whole(JSON, line)
}

/// JSON that came from `version`.
pub fn json_from(version: &Snapshot, row: Row) -> Reply {
    let mut reply = json(row);
    name_version(reply.headers_mut(), version);
    reply
}

pub fn with_status(status: StatusCode, mut reply: Reply) -> Reply {
    *reply.status_mut() = status;
    reply
}

pub fn name_version(headers: &mut HeaderMap, version: &Snapshot) {
    set(headers, HeaderName::from_static("larch-root"), version.root());
    set(headers, STAMP, version.stamp());
    set(headers, HeaderName::from_static("larch-origin"), version.origin());
    mark_if_partial(headers, version);
    set_tag(headers, version_tag(version));
}

pub fn mark_if_partial(headers: &mut HeaderMap, version: &Snapshot) {
    if version.coverage().is_some() {
        set(headers, HeaderName::from_static("larch-partial"), true);
    }
}

pub fn mark_provisional(headers: &mut HeaderMap) {
    set(headers, HeaderName::from_static("larch-provisional"), true);
}

/// Marks on rows can change while their version does not, so such an answer is never "not modified".
pub fn tag_as_marked(headers: &mut HeaderMap) {
    if let Some(tag) = headers.get(ETAG).and_then(|it| it.to_str().ok()) {
        let marked = format!("\"{}{MARKED}\"", tag.trim_matches('"').trim_end_matches(MARKED));
        set(headers, ETAG, marked);
    }
}

pub fn set_tag(headers: &mut HeaderMap, tag: Hash) {
    set(headers, ETAG, format_args!("\"{tag}\""));
}

/// Only hashes, numbers and the server's own words go in headers, never stored text.
pub fn set(headers: &mut HeaderMap, name: HeaderName, value: impl ToString) {
    headers.insert(name, value.to_string().try_into().expect("the value is printable ASCII"));
}
