//! Building responses.

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::header::{CONTENT_TYPE, ETAG, HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};

use super::conditions::version_tag;
use crate::rows::Row;
use crate::{Hash, Snapshot};

pub type Body = UnsyncBoxBody<Bytes, std::io::Error>;
pub type Reply = hyper::Response<Body>;

pub const JSON: &str = "application/json";
pub const JSON_LINES: &str = "application/x-ndjson";
pub const OCTETS: &str = "application/octet-stream";

pub fn of(media_type: &'static str, body: Body) -> Reply {
    let mut reply = Reply::new(body);
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    reply
}

pub fn whole(media_type: &'static str, bytes: impl Into<Bytes>) -> Reply {
    of(media_type, Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync())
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
    set(headers, HeaderName::from_static("larch-origin"), version.origin());
    set_tag(headers, version_tag(version));
}

pub fn set_tag(headers: &mut HeaderMap, tag: Hash) {
    set(headers, ETAG, format_args!("\"{tag}\""));
}

/// Only hashes, numbers and the server's own words go in headers, never stored text.
pub fn set(headers: &mut HeaderMap, name: HeaderName, value: impl ToString) {
    headers.insert(name, value.to_string().try_into().expect("the value is printable ASCII"));
}
