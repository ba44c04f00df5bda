//! Neither other readers nor older files push out what a reader has just asked for.
#![allow(clippy::unwrap_used)]

use crate::support::photos::*;
use crate::support::*;

#[test]
fn a_fetch_renews_files_that_are_here_already() {
    let fleet = Fleet::with_keys(1);
    let photos = [0, 1, 2].map(|seed| attach(&fleet.depot, &format!("photo/{seed}"), seed));
    let van = fleet.van("van");
    van.attachments().set_cache_limit(PHOTO as u64 * 5 / 2).unwrap();
    for turn in [0, 1, 0, 2] {
        van.attachments().fetch(&[photos[turn]], Some(&fleet.served.address)).unwrap();
    }
    assert_eq!(photos.map(|it| has(&van, &it)), [true, false, true]);
}
