//! A peer that sends fields, notices and requests of a later release stays connected, and the rest of what it says counts.

use larch_records::encoding::{decode, encode};

use super::messages::{hello, pending_commit};
use super::rogue::Rogue;
use super::support::frozen::thaw;
use super::support::serve;
use crate::Bytes;
use crate::sync::link::message::{COMMITS, CONTROL, News, Notice, PROTOCOL, Request, Settled, ask, tell};

const UNUSED_CHANNEL: u8 = larch_net::CHANNELS - 1;

fn with_a_later_field(message: &impl serde::Serialize) -> Vec<(u16, Bytes)> {
    let mut fields: Vec<(u16, Bytes)> = decode(&encode(message)).unwrap();
    fields.insert(0, (900, "from a later release".into()));
    fields
}

#[test]
fn unknown_things_are_skipped_or_refused_and_the_link_lives() {
    let fleet = thaw();
    let served = serve(&fleet.depot, &[]);
    let key = fleet.van.identity(&fleet.van.session().unwrap()).unwrap().key;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let link = runtime.block_on(larch_net::dial(&served.address, &key)).unwrap();
    let (caller, later_notice) = (link.caller.clone(), encode(&(900u32, "a later notice")));

    let mut greeting = hello(&fleet.van);
    greeting.facts = Default::default();
    tell(&caller, &Notice::Hello(PROTOCOL, encode(&with_a_later_field(&greeting))));
    tell(&caller, &Notice::Facts { page: Vec::new(), has_more: false });
    caller.notify(CONTROL, later_notice.clone());
    caller.notify(UNUSED_CHANNEL, later_notice);
    tell(&caller, &Notice::News(Box::default()));

    let later_request = encode(&(900u16, vec![(1u16, Bytes::from("its field"))]));
    for (channel, what) in [(CONTROL, "request 900"), (COMMITS, "request 900"), (UNUSED_CHANNEL, "channel 7")]
    {
        let refusal = runtime.block_on(caller.call(channel, later_request.clone())).unwrap_err().to_string();
        assert!(refusal.contains(&format!("{what} is not supported by Larch")), "{refusal}");
    }
    runtime
        .block_on(ask::<Result<Settled, larch_trust::Refusal>>(&caller, &Request::Settle))
        .unwrap()
        .unwrap();

    let offered = pending_commit(&fleet.van).id;
    let news = with_a_later_field(&News { offers: vec![offered], ..News::default() });
    caller.notify(CONTROL, encode(&(2u32, news)));
    let asked = decode(&Rogue { link, runtime }.next_request().body).unwrap();
    assert!(matches!(asked, Request::Run { order } if order.commits == [offered]));
}

#[test]
fn a_field_that_an_earlier_release_lacks_reads_as_nothing() {
    assert!(decode::<News>(&[0]).unwrap() == News::default());
    assert_eq!(encode(&News { distance: Some(2), ..News::default() })[..], [1, 6, 2, 1, 2]);
}
