//! `If-Match` and `If-None-Match`, as RFC 9110 section 13 defines them.

use hyper::header::{ETAG, HeaderName, IF_MATCH, IF_NONE_MATCH};
use hyper::{HeaderMap, StatusCode};

use super::problem::{Outcome, Problem};
use super::reply::{self, Reply, STAMP};
use crate::{Error, Hash, Snapshot};

/// Ends the tag of an answer that has provisional rows.
pub const MARKED: &str = "-provisional";

#[derive(Clone)]
pub struct Conditions {
    pub if_match: Option<Tags>,
    pub if_none_match: Option<Tags>,
}

/// What one of the headers lists. Tags that this server cannot have made match nothing, and are left out.
#[derive(Clone, Default)]
pub struct Tags {
    pub has_star: bool,
    pub listed: Vec<Hash>,
}

impl Conditions {
    pub fn of(headers: &HeaderMap) -> Outcome<Conditions> {
        Ok(Conditions {
            if_match: Tags::of(headers, IF_MATCH)?,
            if_none_match: Tags::of(headers, IF_NONE_MATCH)?,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.if_match.is_none() && self.if_none_match.is_none()
    }

    /// `If-Match` on one key takes the key's own tag, or that of the whole version.
    pub fn is_matched(&self, tag: Option<Hash>, version: &Snapshot) -> bool {
        self.if_match.as_ref().is_none_or(|tags| tags.matches(tag) || tags.names(version))
    }

    /// Holds a finished read to the conditions, by the version that its headers name.
    pub fn judge(&self, read: Reply) -> Reply {
        if self.is_empty() || !read.status().is_success() {
            return read;
        }
        let text = |name| Some(read.headers().get(name)?.to_str().ok()?.trim_matches('"'));
        let tag = |name| text(name)?.trim_end_matches(MARKED).parse().ok();
        let is_marked = text(ETAG).is_some_and(|it| it.ends_with(MARKED));
        let fits = |tags: &Tags| tags.has_star || tags.matches(tag(ETAG)) || tags.matches(tag(STAMP));
        if !self.if_match.as_ref().is_none_or(fits) {
            Problem::from(Error::Unmet).reply()
        } else if !is_marked && self.if_none_match.as_ref().is_some_and(fits) {
            reply::with_status(StatusCode::NOT_MODIFIED, read.map(|_| reply::Body::default()))
        } else {
            read
        }
    }

    pub fn is_known(&self, tag: Option<Hash>) -> bool {
        self.if_none_match.as_ref().is_some_and(|tags| tags.matches(tag))
    }
}

impl Tags {
    fn of(headers: &HeaderMap, name: HeaderName) -> Outcome<Option<Tags>> {
        let mut tags = Tags::default();
        for item in headers.get_all(&name).iter().flat_map(|line| line.as_bytes().split(|&byte| byte == b','))
        {
            let quoted = match item.trim_ascii() {
                b"*" => {
                    tags.has_star = true;
                    continue;
                }
                [b'W', b'/', b'"', .., b'"'] if name == IF_MATCH => continue,
                [b'W', b'/', b'"', quoted @ .., b'"'] | [b'"', quoted @ .., b'"'] => quoted,
                _ => {
                    return Err(Problem::invalid(format!(
                        "{name} takes * or an ETag with its double quotes"
                    )));
                }
            };
            let quoted =
                quoted.strip_suffix(MARKED.as_bytes()).filter(|_| name == IF_MATCH).unwrap_or(quoted);
            tags.listed.extend(hex::FromHex::from_hex(quoted).map(Hash));
        }
        Ok(headers.contains_key(name).then_some(tags))
    }

    /// Whether the version's ETag or its stamp is listed.
    pub fn names(&self, version: &Snapshot) -> bool {
        self.listed.contains(&version_tag(version)) || self.listed.contains(&version.stamp())
    }

    fn matches(&self, tag: Option<Hash>) -> bool {
        tag.is_some_and(|tag| self.has_star || self.listed.contains(&tag))
    }
}

/// The ETag of a version: its root while that tells all, and otherwise its stamp.
pub fn version_tag(version: &Snapshot) -> Hash {
    if version.conflict_count() == 0 { version.root() } else { version.stamp() }
}

/// The ETag of one key, or `None` if it is absent. It changes when a conflict opens or closes too.
pub fn tag_of(version: &Snapshot, key: &[u8]) -> crate::Result<Option<Hash>> {
    Ok(version.stored(key)?.map(|stored| stored.tag()))
}
