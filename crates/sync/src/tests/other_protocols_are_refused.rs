//! A peer that speaks another protocol is told this replica's, and the operator is told why they cannot sync.

use itertools::Itertools;
use larch_records::encoding::encode;

use super::support::frozen::thaw;
use super::support::serve;
use crate::Role;
use crate::sync::link::message::{CONTROL, PROTOCOL, Request};

#[test]
fn an_older_or_newer_peer_is_refused_with_the_reason() {
    let fleet = thaw();
    let served = serve(&fleet.depot, &[]);
    let key = fleet.van.identity(&fleet.van.session().unwrap()).unwrap().key;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for other in [1, 2, 3, PROTOCOL as u8 + 1] {
        let mut link = runtime.block_on(larch_net::dial(&served.address, &key)).unwrap();
        // In every protocol a hello is a zero, the protocol's number, and bytes after their length.
        link.caller.notify(CONTROL, vec![0, other, 1, 0xff].into());
        let hello = runtime.block_on(link.incoming.recv()).unwrap().body;
        assert_eq!(hello[..2], [0, PROTOCOL as u8]);
        runtime.block_on(link.caller.closed());

        let reason =
            format!("the peer speaks protocol {other} and this replica {PROTOCOL}; upgrade the older one");
        assert!(served.events.try_iter().contains(&crate::sync::Event::Refused { reason }));
    }
}

#[test]
fn a_joiner_of_another_protocol_does_not_use_up_its_invitation() {
    let fleet = thaw();
    let served = serve(&fleet.depot, &[]);
    let invitation = fleet.depot.invite("van-9", Role::Van).unwrap();
    let key = larch_trust::SecretKey::from_seed([9; 32]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let of_protocol_2 = encode(&(1u16, vec![(1u16, encode(&invitation.secret))]));
    let later = encode(&Request::Join { secret: invitation.secret, protocol: PROTOCOL + 1, old: None });
    for request in [of_protocol_2, later] {
        let link = runtime.block_on(larch_net::dial(&served.address, &key)).unwrap();
        let refusal = runtime.block_on(link.caller.call(CONTROL, request)).unwrap_err().to_string();
        assert!(refusal.contains("upgrade the older one"), "{refusal}");
    }
    let dir = fleet.dir.path().join("van-9");
    assert_eq!(super::support::frozen::join(&served.address, &dir, &invitation, None).name(), "van-9");
}
