//! Every later release must sync with this one, so the bytes of each message are pinned.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::messages::samples;
use super::support::frozen::thaw;
use crate::Bytes;
use crate::encoding::{decode, encode};
use crate::sync::link::message::{Hello, Notice, Request};

/// A line for each message: its name, a colon, and its bytes in hex. Add lines, and change none.
pub const PINNED: &str = include_str!("../../tests/fixtures/protocol-2/messages.txt");

/// Fields that 0.2 sends, and that are now skipped.
const CHECK_FOR_COPIES: u16 = 5;
const PROOF_OF_A_COPY: u16 = 8;

fn messages() -> BTreeMap<&'static str, Bytes> {
    // Deltas are pinned in their own crate, and compressed bytes may differ with the version of zstd.
    let plain = |(name, bytes): (&'static str, Bytes)| match name {
        "answer history" => (name, zstd::decode_all(&decode::<Bytes>(&bytes).unwrap()[..]).unwrap().into()),
        _ => (name, bytes),
    };
    let mut found =
        BTreeMap::from_iter(samples(&thaw(), vec![Bytes::from_static(b"a block")]).into_iter().map(plain));
    // 0.2 reads the start of this answer, and passes over what follows.
    let released = as_released("answer history").unwrap().len();
    let appended = found.get_mut("answer history").unwrap().split_off(released);
    found.insert("appended to answer history", appended);
    found
}

/// The message that was released as `name`, less the fields that have been retired since.
fn as_released(name: &str) -> Option<Bytes> {
    let line = PINNED.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))?;
    let bytes = hex::decode(line).unwrap();
    let without = |retired: u16, mut fields: Vec<(u16, Bytes)>| {
        fields.remove(fields.iter().position(|(number, _)| *number == retired).unwrap());
        fields
    };
    let rest = match name {
        "notice hello" => {
            let (kind, protocol, hello): (u32, u32, Bytes) = decode(&bytes).unwrap();
            encode(&(kind, protocol, encode(&without(CHECK_FOR_COPIES, decode(&hello).unwrap()))))
        }
        "notice news" => {
            let (kind, fields): (u32, _) = decode(&bytes).unwrap();
            encode(&(kind, without(PROOF_OF_A_COPY, fields)))
        }
        _ => return Some(bytes.into()),
    };
    let read = match decode(&bytes).unwrap() {
        Notice::Hello(protocol, hello) => Notice::Hello(protocol, encode(&decode::<Hello>(&hello).unwrap())),
        notice => notice,
    };
    assert_eq!(encode(&read), rest, "{name} is no longer read");
    Some(rest)
}

#[test]
fn each_message_has_the_bytes_that_it_was_released_with() {
    let found = messages();
    let unpinned = found.iter().filter(|(name, bytes)| as_released(name).as_ref() != Some(bytes));
    let unpinned = unpinned.map(|(name, bytes)| format!("{name}: {}", hex::encode(bytes))).join("\n");
    assert!(unpinned.is_empty(), "these messages are new, or have changed:\n{unpinned}");
    assert_eq!(found.len(), PINNED.lines().count(), "a pinned message is no longer made");
}

#[test]
fn every_request_and_notice_is_among_them_and_reads_back() {
    let (mut requests, mut notices) = (Vec::new(), Vec::new());
    for (name, bytes) in messages() {
        if name.starts_with("request") {
            assert_eq!(encode(&decode::<Request>(&bytes).unwrap()), bytes, "{name}");
            requests.push(bytes[0]);
        } else if name.starts_with("notice") {
            assert_eq!(encode(&decode::<Notice>(&bytes).unwrap()), bytes, "{name}");
            notices.push(bytes[0]);
        }
    }
    for number in 0..128 {
        assert_eq!(Request::unknown_in(&[number]).is_none(), requests.contains(&number), "request {number}");
        let is_known = !matches!(decode(&[number]), Ok(Notice::Unknown));
        assert_eq!(is_known, notices.contains(&number), "notice {number}");
    }
}
