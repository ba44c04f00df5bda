//! A van lets go of an attachment, or says that it is delivered, only on a depot's fresh word.
#![allow(clippy::unwrap_used)]

use larchdb::Role;

use crate::support::Fleet;
use crate::support::photos::{attach, has, round};

#[test]
fn a_reply_that_announces_a_second_depot_drops_nothing() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    crew.attachments().set_cache_limit(0).unwrap();
    let photos = [1, 2, 3].map(|seed| attach(&crew, &format!("photo/{seed}"), seed));
    fleet.join("depot-2", Role::Depot);
    round(&crew, &fleet.depot);
    assert!(photos.iter().all(|it| has(&crew, it) && has(&fleet.depot, it)));
}
