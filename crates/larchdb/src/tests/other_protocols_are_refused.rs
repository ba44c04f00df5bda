//! A peer that speaks another protocol is told this replica's, and the operator is told why they cannot sync.

use itertools::Itertools;

use super::support::frozen::thaw;
use super::support::serve;
use crate::sync::link::message::{CONTROL, PROTOCOL};

#[test]
fn an_older_or_newer_peer_is_refused_with_the_reason() {
    let fleet = thaw();
    let served = serve(&fleet.depot, &[]);
    let key = fleet.van.identity(&fleet.van.session().unwrap()).unwrap().key;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for other in [1, PROTOCOL as u8 + 1] {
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
