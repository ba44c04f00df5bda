//! A cut costs less than one piece.

use std::time::Duration;

use larch_store::{Access, Disk, MemoryDisk};
use larch_transfer::parcels::PIECE;
use tokio::time::timeout;

use crate::rig::wire::Way;
use crate::rig::{MB, Replica, links};

#[tokio::test(start_paused = true)]
async fn a_download_cut_every_200_kb_costs_little_more() {
    for round_trip_ms in [50, 600] {
        let (depot, van) = (Replica::new("depot"), Replica::new("van"));
        let parcel = depot.put(6 * MB, 1);
        let up = Way::new(2.0, round_trip_ms);
        let down = Way { cut_after: 200_000, ..Way::new(2.0, round_trip_ms) };
        let mut fetch = van.swarm.fetch(parcel, "depot");
        loop {
            let link = van.dial(&depot, up.clone(), down.clone()).await;
            tokio::select! {
                biased;
                done = &mut fetch => break done.unwrap(),
                () = link.closed() => {}
            }
        }
        van.assert_holds(parcel);
        // This counts what was in the air at each cut too.
        let cost = (up.carried() + down.carried()) as f64 / parcel.bytes as f64;
        println!("{round_trip_ms} ms: {cost:.3}");
        assert!(cost < 1.4, "{cost} at {round_trip_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn another_depot_carries_on_where_the_first_stopped() {
    let (first, second, van) = (Replica::new("depot-1"), Replica::new("depot-2"), Replica::new("van"));
    let (parcel, _) = (first.put(2 * MB, 1), second.put(2 * MB, 1));
    let link = van.dial(&first, Way::new(2.0, 50), Way { cut_after: MB as u64, ..Way::new(2.0, 50) }).await;
    let fetch = van.swarm.fetch(parcel, "depot-1");
    link.closed().await;
    let down = van.dial_at(&second, 2.0, 50).await;
    fetch.await.unwrap();
    assert!(down.carried() < 1_050_000);
}

/// Each try is a new process, whose fetch ends with its link, as in `larch sync`.
#[tokio::test(start_paused = true)]
async fn what_has_arrived_is_kept_across_cuts_and_restarts_at_any_speed() {
    for (mbit, round_trip_ms) in [(0.25, 600), (2.0, 50), (100.0, 50), (10_000.0, 1)] {
        let (depot, disk) = (Replica::new("depot"), MemoryDisk::new());
        let parcel = depot.put(4 * MB, 1);
        let mut crossed = 0;
        for cut_after in (0..).map(|nth| 185_000 + nth * 7_000 % 30_000) {
            let van = Replica::on("van", disk.process());
            let down = Way { cut_after, ..Way::new(mbit, round_trip_ms) };
            let link = van.dial(&depot, Way::new(mbit, round_trip_ms), down).await;
            tokio::select! { biased; () = link.closed() => {}, done = van.swarm.fetch(parcel, "depot") => done.unwrap() }
            van.swarm.put_away().await;
            crossed += link.traffic().sent + link.traffic().received;
            let held = van.shelf.held_bytes().unwrap()[0].1;
            assert!(crossed < held * 6 / 5, "{crossed} bytes crossed and {held} are kept, at {mbit} Mbit/s");
            if held > parcel.bytes {
                break;
            }
            van.disk.kill();
        }
        let cost = crossed as f64 / parcel.bytes as f64;
        println!("{mbit} Mbit/s: {cost:.3}");
        assert!(cost < 1.15, "{cost} at {mbit} Mbit/s");
    }
}

/// The second time, the start of a piece is spoilt on the disk once, which costs that start and is nobody's fault.
#[tokio::test(start_paused = true)]
async fn a_download_ends_though_no_link_lasts_for_a_whole_piece() {
    let tries_for = async |spoils: bool| {
        let (depot, disk) = (Replica::new("depot"), MemoryDisk::new());
        let parcel = depot.put(30_000, 1);
        for tries in 1..10 {
            let van = Replica::on("van", disk.process());
            let down = Way { cut_after: 20_000, ..Way::new(2.0, 50) };
            let link = van.dial(&depot, Way::new(2.0, 50), down).await;
            tokio::select! { biased; () = link.closed() => {}, done = van.swarm.fetch(parcel, "depot") => done.unwrap() }
            van.swarm.put_away().await;
            assert!(!link.close_reason().unwrap_or_default().contains("altered"));
            if van.shelf.has(parcel) {
                van.assert_holds(parcel);
                return tries;
            }
            if spoils && tries == 1 {
                let path = format!("/parcels/partial/{}-begun", parcel.id);
                van.disk.open(path.as_ref(), Access::Write).unwrap().write_at(b"spoilt", 100).unwrap();
            }
            van.disk.kill();
        }
        panic!("it never ends");
    };
    assert_eq!([tries_for(false).await, tries_for(true).await], [2, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_download_ends_though_no_link_lasts_for_a_full_tls_record() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let parcel = depot.put(70_000, 1);
    let fetch = van.swarm.fetch(parcel, "depot");
    for _ in 0..20 {
        let down = Way { cut_after: 6000, ..Way::new(2.0, 50) };
        van.dial(&depot, Way::new(2.0, 50), down).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    assert!(van.shelf.has(parcel));
    fetch.await.unwrap();
    van.assert_holds(parcel);
}

#[tokio::test(start_paused = true)]
async fn a_link_on_which_one_piece_takes_minutes_still_delivers() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let parcel = depot.put(MB, 1);
    let down = van.dial_at(&depot, 0.0024, 600).await;
    van.swarm.fetch(parcel, "depot").await.unwrap();
    van.assert_holds(parcel);
    assert!(down.carried() < 1_200_000, "{}", down.carried());
}

/// Pushed pieces come as notices, which a busy replica may not hear before the link is cut.
#[tokio::test(start_paused = true)]
async fn nothing_is_fetched_that_an_unheard_push_would_waste() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let parcel = depot.put(MB, 1);
    let (mut near, far) = links(Way::new(100.0, 1), Way::new(100.0, 1), 1).await;
    depot.swarm.push(&depot.attach("van", far), parcel);
    van.swarm.add_peer("depot", true, near.caller.clone());
    van.swarm.answer(&near.caller, near.incoming.recv().await.unwrap()).await;
    timeout(Duration::from_secs(1), van.swarm.fetch(parcel, "depot")).await.unwrap_err();
    near.caller.close();
    van.swarm.put_away().await;
    let held: u64 = van.shelf.held_bytes().unwrap().iter().map(|it| it.1).sum();
    let wasted = near.caller.traffic().received - held;
    assert!(wasted < 2 * PIECE as u64, "{wasted} bytes");
}
