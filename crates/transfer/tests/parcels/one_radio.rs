//! A van on one radio finds that out on any link, and does not pay to find it out every night.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::time::Duration;

use larch_store::{Access, Disk, MemoryDisk};
use tokio::time::{Instant, sleep};

use crate::rig::night::{Links, Night};
use crate::rig::wire::{Channel, Way};
use crate::rig::{MB, Replica};

const LOSSY: Night = Night { vans: 6, bytes: 20 * MB, round_trip_ms: 600, loss: 0.01, ..Night::USUAL };

#[tokio::test(start_paused = true)]
async fn a_measure_that_a_loss_cut_short_does_not_make_one_radio_look_like_three() {
    for seed in [2, 3, 7] {
        let night = Night { links: Links::Radio, seed, ..LOSSY }.run().await;
        assert!(night.upload < 0.25, "seed {seed}: {night:?}");
    }
}

/// On these seeds the depot stalls twice just as a van's neighbours join in.
#[tokio::test(start_paused = true)]
async fn vans_are_cleared_by_pieces_that_were_still_on_their_way() {
    for seed in [2, 12] {
        let night = Night { vans: 12, seed, ..LOSSY }.run().await;
        assert!(night.time < 0.5, "seed {seed}: {night:?}");
    }
}

/// Starts a van on `disk`, fetches a parcel that a depot and a neighbour both have, and returns the neighbour's bytes.
async fn relayed(disk: &MemoryDisk, neighbour: &str, is_one_radio: bool, megabytes: usize) -> usize {
    let (depot, neighbour) = (Replica::new("depot"), Replica::new(neighbour));
    let van = Replica::on("van-1", disk.clone());
    let (parcel, _) = (depot.put(megabytes * MB, 1), neighbour.put(megabytes * MB, 1));
    let (radio, own) = (Way::new(2.0, 50), Way::new(2.0, 50));
    let down = if is_one_radio { Way { channels: radio.channels.clone(), ..own } } else { own };
    let links = [
        van.dial(&depot, Way::new(2.0, 50), radio).await,
        van.dial(&neighbour, Way::new(2.0, 50), down.clone()).await,
    ];
    van.swarm.fetch(parcel, "depot").await.unwrap();
    van.assert_holds(parcel);
    van.shelf.remove(parcel.id).unwrap();
    links.iter().for_each(|link| link.close());
    down.carried() as usize
}

async fn van_that_has_had_its_trial() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let trial = relayed(&disk, "van-2", true, 6).await;
    assert!((100_000..MB).contains(&trial), "{trial}");
    disk
}

#[tokio::test(start_paused = true)]
async fn a_restarted_van_does_not_try_the_same_neighbours_again() {
    let disk = van_that_has_had_its_trial().await;
    for _ in 0..2 {
        let bytes = relayed(&disk, "van-2", true, 6).await;
        assert!(bytes < 5000, "{bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_neighbour_is_tried_at_once_and_clears_the_verdict() {
    let disk = van_that_has_had_its_trial().await;
    for neighbour in ["van-3", "van-2"] {
        let bytes = relayed(&disk, neighbour, false, 6).await;
        assert!(bytes > 2 * MB, "{bytes} from {neighbour}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_verdict_runs_out_across_restarts_so_a_new_modem_is_found() {
    let disk = van_that_has_had_its_trial().await;
    for _ in 0..10 {
        if relayed(&disk, "van-2", false, 8).await > 2 * MB {
            return;
        }
    }
    panic!("the neighbour was never tried again");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_verdict_is_forgotten() {
    let disk = van_that_has_had_its_trial().await;
    disk.open(Path::new("/parcels/relaying"), Access::Write).unwrap().write_at(&[0x7f], 32).unwrap();
    assert!(relayed(&disk, "van-2", false, 6).await > 2 * MB);
}

/// For its first seconds the depot's link slows by just what the neighbour sends, as one radio would.
#[tokio::test(start_paused = true)]
async fn one_unlucky_trial_does_not_cost_a_long_night_its_neighbours() {
    let (depot, neighbour, van) = (Replica::new("depot"), Replica::new("van-2"), Replica::new("van-1"));
    let (parcel, _) = (depot.put(70 * MB, 1), neighbour.put(70 * MB, 1));
    let down = Way::new(2.0, 50);
    van.dial(&depot, Way::new(2.0, 50), down.clone()).await;
    van.dial_at(&neighbour, 1.0, 50).await;
    let start = Instant::now();
    let slowing = async {
        sleep(Duration::from_millis(1100)).await;
        down.channels[0].set_rate(1.0);
        sleep(Duration::from_secs(4)).await;
        down.channels[0].set_rate(2.0);
    };
    tokio::join!(van.swarm.fetch(parcel, "depot"), slowing).0.unwrap();
    // Both links need 187 s, and the depot's alone 280.
    assert!(start.elapsed().as_secs() < 196, "{:?}", start.elapsed());
}

/// As on a van that is short of processor: for a while all its links together carry half of what one can.
#[tokio::test(start_paused = true)]
async fn a_trial_in_which_every_link_was_slow_does_not_stand() {
    let (depot, neighbour, van) = (Replica::new("depot"), Replica::new("van-2"), Replica::new("van-1"));
    let (parcel, _) = (depot.put(30 * MB, 1), neighbour.put(30 * MB, 1));
    let processor = Channel::new(1.0);
    for peer in [&depot, &neighbour] {
        let down = Way { channels: vec![Channel::new(2.0), processor.clone()], ..Way::new(2.0, 50) };
        van.dial(peer, Way::new(2.0, 50), down).await;
    }
    let start = Instant::now();
    let recovering = async {
        sleep(Duration::from_secs(40)).await;
        processor.set_rate(100.0);
    };
    tokio::join!(van.swarm.fetch(parcel, "depot"), recovering).0.unwrap();
    // Both links then need until 90 s, and the depot's alone until 140.
    assert!(start.elapsed().as_secs() < 100, "{:?}", start.elapsed());
}
