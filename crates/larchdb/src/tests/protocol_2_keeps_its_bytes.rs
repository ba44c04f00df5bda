//! Every later release must sync with this one, so the bytes of each message are pinned.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::messages::samples;
use super::support::frozen::thaw;
use crate::Bytes;
use crate::encoding::{decode, encode};
use crate::sync::link::message::{Notice, Request};

/// A line for each message: its name, a colon, and its bytes in hex. Add lines, and change none.
pub const PINNED: &str = include_str!("../../tests/fixtures/protocol-2/messages.txt");

fn messages() -> BTreeMap<&'static str, Bytes> {
    // Deltas are pinned in their own crate, and compressed bytes may differ with the version of zstd.
    let plain = |(name, bytes): (&'static str, Bytes)| match name {
        "answer history" => (name, zstd::decode_all(&decode::<Bytes>(&bytes).unwrap()[..]).unwrap().into()),
        _ => (name, bytes),
    };
    samples(&thaw(), vec![Bytes::from_static(b"a block")]).into_iter().map(plain).collect()
}

#[test]
fn each_message_has_the_bytes_that_it_was_released_with() {
    let hex = |bytes: &Bytes| bytes.iter().map(|byte| format!("{byte:02x}")).join("");
    let found = messages().iter().map(|(name, bytes)| format!("{name}: {}", hex(bytes))).collect_vec();
    let unpinned = found.iter().filter(|line| !PINNED.lines().contains(&&line[..])).join("\n");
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
