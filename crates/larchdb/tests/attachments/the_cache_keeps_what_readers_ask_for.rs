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

#[test]
fn readers_whose_files_overfill_the_cache_all_get_them() {
    let fleet = Fleet::with_keys(1);
    let photos = Vec::from_iter((0..8).map(|seed| attach(&fleet.depot, &format!("photo/{seed}"), seed)));
    let van = fleet.van("van");
    van.attachments().set_cache_limit(1).unwrap();
    let _serving = serve(&van, &[&fleet.served.address]);
    assert!(van.wait(larchdb::Goal::Current, Some(std::time::Duration::from_secs(90))).unwrap());
    std::thread::scope(|scope| {
        for (seed, photo) in photos.iter().enumerate() {
            let van = &van;
            scope.spawn(move || {
                (0..8).for_each(|_| assert!(read(van, photo, None).unwrap() == noise(seed, PHOTO)))
            });
        }
    });
}
