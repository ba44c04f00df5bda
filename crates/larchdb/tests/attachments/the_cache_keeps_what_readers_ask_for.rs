//! Neither other readers nor older files push out what a reader has just asked for.
#![allow(clippy::unwrap_used)]

use crate::support::photos::*;
use crate::support::*;

#[test]
fn a_fetch_renews_files_that_are_here_already() {
    let fleet = Fleet::with_keys(1);
    let districts =
        [0, 2, 4].map(|first| [first, first + 1].map(|it| attach(&fleet.depot, &format!("photo/{it}"), it)));
    let van = fleet.van("van");
    van.attachments().set_cache_limit(PHOTO as u64 * 9 / 2).unwrap();
    for turn in [0, 1, 0, 2] {
        van.attachments().fetch(&districts[turn], Some(&fleet.served.address)).unwrap();
    }
    assert_eq!(districts.map(|it| it.map(|photo| has(&van, &photo))), [[true; 2], [false; 2], [true; 2]]);

    let before = van.store().sequence().unwrap();
    van.attachments().fetch(&districts[2][..1], None).unwrap();
    assert_eq!(van.store().sequence().unwrap(), before, "reading one of the newest writes nothing");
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

#[test]
fn so_do_readers_on_the_command_line() {
    let (fleet, scratch) = (Fleet::with_keys(1), crate::cli_support::Scratch::new());
    (0..8).for_each(|seed| _ = attach(&fleet.depot, &format!("photo/{seed}"), seed));
    let van = fleet.van("van");
    van.attachments().set_cache_limit(1).unwrap();
    std::thread::scope(|scope| {
        for reader in 0..8 {
            let (scratch, dir) = (&scratch, van.dir().display());
            let line = format!("-C {dir} attachment photo/{reader} -o {reader}");
            scope.spawn(move || {
                (0..4).for_each(|_| _ = scratch.ok(&line));
                assert!(std::fs::read(scratch.path(&reader.to_string())).unwrap() == noise(reader, PHOTO));
            });
        }
    });
}
