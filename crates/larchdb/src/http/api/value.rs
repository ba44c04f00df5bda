//! One key.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{ETAG, HeaderName};
use larch_core::replica::stored_key::StoredKey;

use super::{read_from, saved};
use crate::http::call::Call;
use crate::http::conditions::tag_of;
use crate::http::problem::{Outcome, Problem, TASK};
use crate::http::reply::{self, OCTETS, Reply};
use crate::http::room::PIECE_BYTES;
use crate::rows::{Row, marked, provisional, state_row};
use crate::{Edit, Error, Hash, Snapshot};

pub fn get(call: &mut Call) -> Outcome {
    read(call, |version, _, stored| {
        let length = stored.value_bytes();
        let mut pieces = version.pieces(stored, PIECE_BYTES);
        let first = pieces.next().transpose()?.unwrap_or_default();
        if first.len() == length {
            return Ok(reply::whole(OCTETS, first));
        }
        let node = call.shared.node.clone();
        let cut = move |error| {
            node.note_failure(TASK, error);
            std::io::ErrorKind::Interrupted.into()
        };
        let pieces = [Ok(first)].into_iter().chain(pieces).map(move |piece| piece.map_err(&cut));
        Ok(reply::sized(reply::whole(OCTETS, ""), length as u64, pieces))
    })
}

pub fn entry(call: &mut Call) -> Outcome {
    read(call, |version, key, _| {
        let row = state_row(Row::new().bytes("key", key), &version.state(key)?);
        Ok(read_from(version, provisional(row, version.is_provisional(key)?)))
    })
}

/// Whether the request names a key whose answer is sure to be short.
pub fn is_for_a_small_value(call: &Call) -> bool {
    let stored = || -> Outcome<_> { Ok(call.snapshot()?.stored(&call.query.key()?)?) };
    // A commit's version must be rebuilt, which is not worth doing twice.
    call.query.text("at").is_none()
        && stored().is_ok_and(|key| key.is_none_or(|it| it.value_bytes() < PIECE_BYTES && !it.in_conflict()))
}

/// Absence is an answer too, so it names its version.
pub(super) fn read(call: &Call, show: impl FnOnce(&Snapshot, &[u8], StoredKey) -> Outcome) -> Outcome {
    let key = call.query.key()?;
    let version = call.replica().snapshot_of(call.revision(), (&key[..]..=&key[..]).into())?;
    let stored = version.stored(&key)?;
    let (tag, in_conflict) = stored.as_ref().map_or((None, false), |it| (Some(it.tag()), it.in_conflict()));
    let is_provisional = version.is_provisional(&key)?;
    let mut reply = match stored {
        None => Problem::not_found(format!("{} has no such key", call.revision())).reply(),
        Some(_) if !call.conditions.is_matched(tag, &version) => Problem::from(Error::Unmet).reply(),
        Some(_) if !is_provisional && call.conditions.is_known(tag) => {
            reply::with_status(StatusCode::NOT_MODIFIED, Reply::default())
        }
        Some(stored) => show(&version, &key, stored)?,
    };
    reply::name_version(reply.headers_mut(), &version);
    if in_conflict {
        reply::set(reply.headers_mut(), HeaderName::from_static("larch-conflict"), true);
    }
    let mut reply = tagged(reply, tag);
    if is_provisional {
        reply::mark_provisional(reply.headers_mut());
        reply::tag_as_marked(reply.headers_mut());
    }
    Ok(reply)
}

pub fn put(call: &mut Call) -> Outcome {
    write(call, Some(call.upload.bytes.clone()))
}

pub fn patch(call: &mut Call) -> Outcome {
    let key = call.query.key()?;
    let branch = call.branch_for(&key)?;
    let version = branch.patch(&key, &call.upload.bytes)?;
    Ok(tagged(saved(Row::new(), &branch, &version), tag_of(&version, &key)?))
}

pub fn delete(call: &mut Call) -> Outcome {
    write(call, None)
}

fn write(call: &Call, value: Option<Bytes>) -> Outcome {
    let key = call.query.key()?;
    let branch = call.branch_for(&key)?;
    let version = branch.save([Edit { key: key.clone(), value }])?;
    Ok(tagged(saved(Row::new(), &branch, &version), tag_of(&version, &key)?))
}

pub(super) fn tagged(mut reply: Reply, tag: Option<Hash>) -> Reply {
    match tag {
        Some(tag) => reply::set_tag(reply.headers_mut(), tag),
        None => _ = reply.headers_mut().remove(ETAG),
    }
    reply
}

pub fn prove(call: &mut Call) -> Outcome {
    let (key, version) = (call.query.key()?, call.snapshot()?);
    let row =
        Row::new().bytes("key", &key).with("proof", BASE64_STANDARD.encode(version.prove(&key)?.to_bytes()));
    Ok(read_from(&version, marked(row, version.stored(&key)?.is_some_and(|it| it.in_conflict()))))
}
