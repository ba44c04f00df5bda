//! A depot's old steps share files, and take a van as far as they did.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_core::replica::steps::distances::Distances;
use larch_core::replica::steps::volumes::Volume;
use larch_core::replica::{current, days};
use larch_history::MainlineId;
use larch_store::{Disk, MemoryDisk};
use larch_trust::SecretKey;

use super::old_commits_are_packed::serving;
use super::{Ager, Shape};
use crate::bundle::Scope;
use crate::exchange::Exchange;
use crate::exchange::route::Holdings;
use crate::exchange::step::Step;
use crate::sync::{CloneOptions, Node, clone_over};
use crate::{Environment, Limits, Replica, Role};

const SMALL: Limits = Limits { unbound_steps: 4, ..Limits::REAL };
const STEPS: usize = 70;

/// A depot with nothing bound, and a van that has been away from the start.
struct Fleet {
    disk: MemoryDisk,
    van_disk: MemoryDisk,
    clock: Arc<AtomicU64>,
    mainlines: Vec<MainlineId>,
}

impl Fleet {
    fn aged() -> Fleet {
        let clock = Arc::new(AtomicU64::new(1_800_000_000));
        let mut fleet =
            Fleet { disk: MemoryDisk::new(), van_disk: MemoryDisk::new(), clock, mainlines: Vec::new() };
        let depot = Replica::init_in(fleet.on(&fleet.disk), "/replica".as_ref(), "depot-1").unwrap();
        let ager = Ager::new(&depot, Shape::new(10, 8, 4), 0);
        ager.age(&depot, 3, || ());
        let invitation = depot.invite("away", Role::Van).unwrap();
        let van = serving(&depot, async |dial| {
            let connect = async |secret: SecretKey| Ok(dial(secret.public()));
            clone_over(
                fleet.on(&fleet.van_disk),
                "/replica".as_ref(),
                &invitation,
                CloneOptions::default(),
                connect,
            )
            .await
        });
        drop(van.unwrap());
        ager.age(&depot, 3 + 4 * STEPS as u64, || fleet.mainlines.push(mainline(&depot)));
        let exchange = Exchange::open(&depot).unwrap();
        for run in route(&depot, fleet.mainlines[0]).unwrap().chunks(3) {
            exchange.join_steps(run).unwrap().unwrap();
        }
        SMALL.simulate();
        fleet
    }

    fn on(&self, disk: &MemoryDisk) -> Environment {
        let clock = self.clock.clone();
        let clock = Arc::new(move || clock.load(Relaxed));
        Environment {
            disk: Arc::new(disk.clone()),
            clock: clock.clone(),
            uptime: clock,
            ..Environment::default()
        }
    }

    fn open(&self, disk: &MemoryDisk) -> Replica {
        Replica::open_in(self.on(disk), "/replica".as_ref()).unwrap()
    }

    fn routes(&self, depot: &Replica) -> Vec<Option<Vec<Step>>> {
        self.mainlines.iter().map(|start| route(depot, *start)).collect()
    }

    /// With too little room for the depot to make the van's mainline again. Says whether trees were compared.
    fn catch_up(&self, depot: &Replica) -> bool {
        self.disk.set_capacity(Some(self.disk.used_bytes() + (900 << 10)));
        let van = self.open(&self.van_disk);
        serving(depot, async |dial| Node::brief(&van, Arc::new(drop))?.exchange(dial(van.key())).await)
            .unwrap();
        assert_eq!(mainline(&van), mainline(depot));
        van.status().unwrap().tree_comparisons.is_some()
    }

    fn parcels(&self) -> usize {
        self.disk.list("/replica/parcels/whole".as_ref()).unwrap().len()
    }
}

fn mainline(replica: &Replica) -> MainlineId {
    current(&replica.session().unwrap()).unwrap().mainline.id()
}

fn route(depot: &Replica, start: MainlineId) -> Option<Vec<Step>> {
    Exchange::open(depot).unwrap().stored_route(&Holdings::at(start)).unwrap().map(|route| route.steps)
}

#[test]
fn through_power_cuts_every_route_stays_and_a_van_takes_one_by_link_or_bundle() {
    let fleet = Fleet::aged();
    let (before, parcels) = (fleet.routes(&fleet.open(&fleet.disk)), fleet.parcels());
    assert!(parcels > STEPS && before.iter().all(Option::is_some));
    for seed in 0.. {
        let depot = fleet.open(&fleet.disk);
        assert_eq!(route(&depot, fleet.mainlines[1]), before[1], "after {seed} cuts");
        fleet.disk.power_off_after(3 * seed);
        let is_done = depot.gc().is_ok();
        drop(depot);
        fleet.disk.crash(seed);
        if is_done {
            break;
        }
    }
    let depot = fleet.open(&fleet.disk);
    // A cut may leave the files of steps that it has bound.
    for _ in 0..5 {
        fleet.clock.fetch_add(days(1), Relaxed);
        depot.gc().unwrap();
    }
    assert_eq!(fleet.routes(&depot), before);
    let bound = fleet.parcels();
    assert!(bound < parcels / 3, "{bound} of {parcels}");

    let (mut bundle, van) = (Vec::new(), fleet.open(&fleet.van_disk.copy()));
    depot.write_bundle(&Scope::Since(mainline(&van)), &mut bundle).unwrap();
    van.apply_bundle(&bundle[..]).unwrap();
    assert_eq!(mainline(&van), mainline(&depot));
    assert!(!fleet.catch_up(&depot));
    assert!(fleet.parcels() > bound + STEPS / 6, "they were taken out for the van");
}

#[test]
fn shortcuts_go_in_time_and_the_chain_only_once_it_outweighs_the_data() {
    let fleet = Fleet::aged();
    let depot = fleet.open(&fleet.disk);
    for _ in 0..=depot.settings().unwrap().change_days {
        fleet.clock.fetch_add(days(1), Relaxed);
        depot.gc().unwrap();
    }
    let routes = fleet.routes(&depot);
    assert!(routes.iter().all(Option::is_some));
    assert!(routes[0].as_ref().unwrap().len() > STEPS - 8);

    Limits { short_route: 0, ..SMALL }.simulate();
    depot.gc().unwrap();
    let kept = fleet.routes(&depot).into_iter().skip_while(Option::is_none).map(Option::unwrap).collect_vec();
    let data = depot
        .snapshot("main")
        .unwrap()
        .range(crate::KeyRange::ALL)
        .map_ok(|(key, value)| key.len() + value.len())
        .sum::<Result<usize, _>>();
    assert!(kept.len() < STEPS && bytes_of(&kept[0]) > data.unwrap() as u64, "{}", kept.len());
    assert!(fleet.catch_up(&depot));
}

fn bytes_of(steps: &[Step]) -> u64 {
    steps.iter().map(|step| step.claim.parcel.unwrap().bytes).sum()
}

#[test]
fn a_report_says_about_how_far_behind_a_van_is() {
    let fleet = Fleet::aged();
    let depot = fleet.open(&fleet.disk);
    let exact = bytes_of(&route(&depot, fleet.mainlines[0]).unwrap());
    depot.gc().unwrap();
    let session = depot.session().unwrap();
    let mut distances = Distances::to(&session, mainline(&depot)).unwrap();
    let said = distances.bytes_from(fleet.mainlines[0], 3).unwrap().unwrap();
    assert!((exact..exact * 5 / 4).contains(&said), "{said} for {exact}");
}

#[test]
fn a_damaged_volume_costs_only_bytes() {
    let fleet = Fleet::aged();
    let depot = fleet.open(&fleet.disk);
    depot.gc().unwrap();
    let volume = Volume::newest_first(&depot.session().unwrap()).nth(1).unwrap().unwrap();
    for file in volume.files() {
        fleet.disk.flip(format!("/replica/parcels/whole/{}", file.id).as_ref(), file.bytes - 9).unwrap();
    }
    assert_eq!(fleet.open(&fleet.disk.copy()).verify().unwrap().damaged_deltas.len(), 2);
    assert!(fleet.catch_up(&depot));
    depot.gc().unwrap();
    assert_eq!(depot.verify().unwrap().damaged_deltas, []);
}
