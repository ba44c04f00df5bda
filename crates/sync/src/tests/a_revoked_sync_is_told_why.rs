//! A depot that shuts a member out during its sync may drop a request first, and say why only then.

use larch_trust::Refusal;

use super::rogue::Rogue;
use super::support::Fleet;
use crate::Error;
use crate::sync::link::message::{News, Notice, tell};

#[test]
fn though_its_request_is_dropped_first() {
    let fleet = Fleet::with_keys(1);
    let (van, mut syncing) = (fleet.van("van-1"), None);
    let mut depot = Rogue::accept(&fleet.depot, |address| {
        syncing = Some(std::thread::spawn(move || van.sync(&address)));
    });
    depot.say(News::default());
    drop(depot.next_request());
    // The reason comes in a later packet.
    std::thread::sleep(std::time::Duration::from_millis(200));
    tell(&depot.link.caller, &Notice::Refused(Refusal::Revoked { name: "van-1".into() }));
    let error = syncing.unwrap().join().unwrap().unwrap_err();
    assert!(matches!(error, Error::Refused(Refusal::Revoked { .. })), "{error}");
}
