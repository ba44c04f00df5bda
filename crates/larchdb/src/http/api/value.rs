//! One key.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{ETAG, HeaderName};

use super::{read_from, saved};
use crate::http::call::Call;
use crate::http::conditions::tag_of;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply::{self, OCTETS, Reply};
use crate::rows::{Row, state_row};
use crate::{Edit, Error, Hash, Snapshot, State};

pub fn get(call: &mut Call) -> Outcome {
    read(call, |_, _, state| reply::whole(OCTETS, state.value().cloned().unwrap_or_default()))
}

pub fn entry(call: &mut Call) -> Outcome {
    read(call, |version, key, state| read_from(version, state_row(Row::new().bytes("key", key), state)))
}

/// Absence is an answer too, so it names its version.
fn read(call: &Call, show: fn(&Snapshot, &[u8], &State) -> Reply) -> Outcome {
    let (key, version) = (call.query.key()?, call.snapshot()?);
    let state = version.state(&key)?;
    let tag = tag_of(&state);
    let mut reply = if tag.is_none() {
        Problem::not_found(format!("{} has no such key", call.revision())).reply()
    } else if !call.conditions.is_matched(tag, &version) {
        Problem::from(Error::Unmet).reply()
    } else if call.conditions.is_known(tag) {
        reply::with_status(StatusCode::NOT_MODIFIED, Reply::default())
    } else {
        show(&version, &key, &state)
    };
    reply::name_version(reply.headers_mut(), &version);
    if state.is_conflict() {
        reply::set(reply.headers_mut(), HeaderName::from_static("larch-conflict"), true);
    }
    Ok(tagged(reply, tag))
}

pub fn put(call: &mut Call) -> Outcome {
    write(call, Some(call.upload.bytes.clone()))
}

pub fn delete(call: &mut Call) -> Outcome {
    write(call, None)
}

fn write(call: &Call, value: Option<Bytes>) -> Outcome {
    let (key, mut branch) = (call.query.key()?, call.unguarded_branch()?);
    if !call.conditions.is_empty() {
        let (key, conditions) = (key.clone(), call.conditions.clone());
        branch = branch.provided(move |version| {
            let tag = tag_of(&version.state(&key)?);
            Ok(conditions.is_matched(tag, version) && !conditions.is_known(tag))
        });
    }
    let version = branch.save([Edit { key, value: value.clone() }])?;
    Ok(tagged(saved(Row::new(), &branch, &version), tag_of(&State::Settled(value))))
}

fn tagged(mut reply: Reply, tag: Option<Hash>) -> Reply {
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
    Ok(read_from(&version, if version.state(&key)?.is_conflict() { row.with("conflict", true) } else { row }))
}
