//! Whatever the code inside a transaction calls, it gets an answer or an error, and other writers go on.

use crate::support;

use std::sync::Barrier;
use std::thread;

use larchdb::{Error, ErrorKind};
use support::{Fleet, eventually, home, main_of, serve, text};

#[test]
fn it_can_tag_and_merge_while_a_server_waits_to_seal() -> larchdb::Result<()> {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    let side = van.create_branch("side", "main")?;
    van.create_branch("other", "main")?.put("c", "1")?;
    home(&van).put("a", "1")?;
    let mut served = None;
    home(&van).transaction(|transaction| {
        served = Some(serve(&van, &[&fleet.served.address]));
        // The server tries to seal soon after it connects, and then waits for this transaction.
        for round in 0..100 {
            van.tag(&format!("mark-{round}"), "main")?;
            van.tag(&format!("side-{round}"), "side")?;
            side.merge("other")?;
            thread::sleep(std::time::Duration::from_millis(20));
        }
        transaction.put("b", "1");
        Ok::<_, Error>(())
    })?;
    eventually("both saves reach mainline", || text(&main_of(&fleet.depot), "b").is_some());
    assert_eq!(text(&main_of(&fleet.depot), "a").as_deref(), Some("1"));
    Ok(())
}

#[test]
fn of_two_that_want_each_others_branch_one_is_refused() -> larchdb::Result<()> {
    let fleet = Fleet::with_keys(1);
    let [left, right] = ["left", "right"].map(|name| fleet.depot.create_branch(name, "main"));
    let (left, right, both_inside) = (left?, right?, Barrier::new(2));
    let cross = |own: &larchdb::Branch, other: &larchdb::Branch| {
        let outcome = own.transaction(|_| {
            both_inside.wait();
            other.put("k", "1").map(drop)
        });
        outcome.err().map(|error| error.kind())
    };
    let outcomes = thread::scope(|scope| {
        let first = scope.spawn(|| cross(&left, &right));
        [cross(&right, &left), first.join().expect("it does not panic")]
    });
    assert!(outcomes.contains(&None) && outcomes.contains(&Some(ErrorKind::Invalid)), "{outcomes:?}");
    Ok(())
}

#[test]
fn a_sync_from_inside_is_refused() -> larchdb::Result<()> {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let outcome = home(&van).transaction(|_| van.sync(&fleet.served.address).map(drop));
    assert_eq!(outcome.err().map(|error| error.kind()), Some(ErrorKind::Invalid));
    Ok(())
}
