//! Protocol 1 is frozen, so that replicas of different releases can sync.

use itertools::Itertools;

use super::messages::samples;
use super::support::frozen::{assert_frozen, thaw};
use super::support::serve;
use crate::sync::message::{Notice, PROTOCOL, tell};

#[test]
fn every_message_has_the_bytes_that_it_had() {
    // Real blocks may differ with the version of zstd, and have golden bytes of their own to decode.
    let lines = samples(&thaw(), vec!["block".into()])
        .into_iter()
        .map(|(name, bytes)| format!("{name}: {}\n", hex::encode(bytes)));
    assert_frozen("messages.txt", &lines.format("").to_string());
}

#[test]
fn a_peer_with_a_newer_protocol_is_refused_with_the_reason() {
    let fleet = thaw();
    let served = serve(&fleet.depot, &[]);
    let key = fleet.van.identity(&fleet.van.session().unwrap()).unwrap().key;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let link = runtime.block_on(larch_net::dial(&served.address, &key)).unwrap();
    tell(&link.caller, &Notice::Hello(PROTOCOL + 1, "anything at all".into()));
    runtime.block_on(link.caller.closed());

    let reason = "the peer speaks protocol 2 and this replica 1; upgrade the older one".to_owned();
    assert!(served.events.try_iter().contains(&crate::sync::Event::Refused { reason }));
}
