//! Kills, power losses and failing disks never make a parcel look whole, and cost little of a download.

use std::time::Duration;

use larch_store::MemoryDisk;
use larch_transfer::parcels::PIECE;
use larch_transfer::{Error, Parcel};
use tokio::time::timeout;

use crate::rig::{MB, Replica, noise, shelf_on};

/// Starts a van on `disk`, and returns how many bytes it needed to finish the parcel.
async fn finish(disk: &MemoryDisk, depot: &Replica, parcel: Parcel) -> usize {
    let van = Replica::on("van", disk.process());
    let down = van.dial_at(depot, 2.0, 50).await;
    van.swarm.fetch(parcel, "depot").await.expect("a sound disk");
    van.assert_holds(parcel);
    down.carried() as usize
}

#[test]
fn a_put_is_all_or_nothing_wherever_the_power_fails() {
    let parcel = Replica::new("depot").put(3 * PIECE, 1);
    for step in 0.. {
        let disk = MemoryDisk::new();
        let shelf = shelf_on(&disk).unwrap();
        disk.power_off_after(step);
        let acknowledged = shelf.put([Ok(noise(3 * PIECE, 1))].into_iter()).is_ok();
        disk.crash(step);
        let van = Replica::on("van", disk);
        if acknowledged || van.shelf.has(parcel) {
            van.assert_holds(parcel);
        } else {
            assert_eq!(van.disk.used_bytes(), 0);
        }
        if acknowledged {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_recovers_wherever_the_disk_fails() {
    let depot = Replica::new("depot");
    let parcel = depot.put(3 * PIECE, 1);
    for fault in [MemoryDisk::power_off_after, MemoryDisk::fail_after] {
        for step in 0.. {
            let van = Replica::new("van");
            van.dial_at(&depot, 2.0, 50).await;
            let last = van.disk.operations() + step;
            fault(&van.disk, step);
            let acknowledged = van.swarm.fetch(parcel, "depot").await.is_ok();
            let untouched = acknowledged && van.disk.operations() < last;
            van.disk.crash(step);
            let fetched = finish(&van.disk, &depot, parcel).await;
            assert!(!acknowledged || fetched < 1000, "step {step}");
            if untouched {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_costs_a_piece_and_a_power_loss_a_few_seconds() {
    let depot = Replica::new("depot");
    let parcel = depot.put(4 * MB, 1);
    for (power_loss, allowance) in [(false, 2 * PIECE), (true, 600_000)] {
        let disk = MemoryDisk::new();
        let van = Replica::on("van", disk.process());
        let down = van.dial_at(&depot, 2.0, 50).await;
        assert!(timeout(Duration::from_secs(12), van.swarm.fetch(parcel, "depot")).await.is_err());
        assert!(disk.syncs() < 20, "{} syncs for 90 pieces", disk.syncs());
        let before = down.carried() as usize;
        if power_loss {
            disk.crash(1)
        } else {
            van.disk.kill()
        }
        assert!(before + finish(&disk, &depot, parcel).await < 4 * MB + allowance);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_reported_and_the_fetch_resumes() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let parcel = depot.put(MB, 1);
    van.dial_at(&depot, 2.0, 50).await;
    van.disk.set_capacity(Some(MB as u64 / 2));
    assert!(matches!(van.swarm.fetch(parcel, "depot").await, Err(Error::Shelf(_))));
    van.disk.set_capacity(None);
    finish(&van.disk, &depot, parcel).await;
}

#[tokio::test(start_paused = true)]
async fn two_processes_may_fetch_one_parcel() {
    let (depot, disk) = (Replica::new("depot"), MemoryDisk::new());
    let parcel = depot.put(MB, 1);
    let late = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        finish(&disk, &depot, parcel).await
    };
    tokio::join!(biased; finish(&disk, &depot, parcel), late);
    assert!(disk.used_bytes() < (MB + PIECE) as u64);
}
