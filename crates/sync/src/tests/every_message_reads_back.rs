//! The samples that other tests mutate cover the whole protocol.

use larch_records::encoding::{decode, encode};

use super::messages::samples;
use super::support::frozen::thaw;
use crate::Bytes;
use crate::sync::link::message::{Notice, Request};

#[test]
fn every_request_and_notice_is_among_them_and_reads_back() {
    let (mut requests, mut notices) = (Vec::new(), Vec::new());
    for (name, bytes) in samples(&thaw(), vec![Bytes::from_static(b"a block")]) {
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
