//! The bad nights of work on its way to mainline, for any shape of record.

use itertools::Itertools;
use larch_workload::Workload;
use larchdb::{Edit, KeyRange, Replica, Role};

use super::meter::{Meter, Serving, Way, sync};
use super::{Weight, Yardstick, collect, collect_days_later, delta_bytes, fleet_of, work_a_day};
use crate::support::{eventually, home, main_of, serve};

/// A real day is 10,000 edits, which is one key in so many of a store of the usual size here.
const KEYS_PER_EDIT: u64 = 25;
/// Only a `short` day needs this. Two fifths of it are little more than a handshake and a greeting, and it never arrives.
const LEAST_BETWEEN_CUTS: u64 = 20_000;

/// A crew's branch, with a copy of its contents to measure each commit against.
struct Crew<'a>(&'a Replica, Yardstick);

impl Crew<'_> {
    fn of(van: &Replica) -> Crew<'_> {
        Crew(van, Yardstick::at(&home(van).snapshot().unwrap()))
    }

    /// Commits what `work` saves, and gives the bytes of one delta of it.
    fn commit(&mut self, work: impl FnOnce()) -> u64 {
        let (branch, Yardstick(nodes, copy)) = (home(self.0), &mut self.1);
        let before = branch.snapshot().unwrap();
        work();
        branch.commit("").unwrap();
        let after = branch.snapshot().unwrap();
        let updates = before.diff(&after, KeyRange::ALL).map(Result::unwrap);
        let edits = updates.map(|it| Ok(Edit { value: it.new.value().cloned(), key: it.key }));
        let old = std::mem::replace(copy, copy.apply(nodes, edits).unwrap());
        delta_bytes(nodes, old, *copy)
    }

    fn commit_a_day(&mut self, workload: Workload, day: u64, edits: u64) -> u64 {
        let van = self.0;
        self.commit(|| work_a_day(van, workload, day, edits))
    }
}

/// A van edits every record. Its depot collects, and then a second depot fetches the commit.
pub fn rewrite(workload: Workload) -> [Weight; 2] {
    let fleet = fleet_of(workload);
    let (van, second) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
    let edited = |(key, value): (Vec<u8>, Vec<u8>)| Edit {
        value: workload.edit(0, 0, &key, Some(&value)).map(Into::into),
        key: key.into(),
    };
    let direct = Crew::of(&van)
        .commit(|| drop(home(&van).save(workload.records(0..workload.keys).map(edited)).unwrap()));
    let from_van = sync(&van, &fleet.served.address, Way::Up, direct);
    collect(&fleet.depot);
    // The bound on memory is for vans.
    let between = Weight { peak_mib: 0, ..sync(&second, &fleet.served.address, Way::Down, direct) };
    assert_eq!(second.integrate().unwrap().main.root(), main_of(&van).root());
    [from_van, between]
}

/// A van deletes half of the records, and reverts that the next day. Both ways count, against sending them again.
pub fn revert(workload: Workload) -> Weight {
    let fleet = fleet_of(workload).without_review();
    let (van, whole) = (fleet.van("van-1"), main_of(&fleet.depot).root());
    home(&van).save(workload.records(0..workload.keys / 2).map(|(key, _)| Edit::delete(key))).unwrap();
    let wipe = home(&van).commit("").unwrap().unwrap();
    fleet.sync(&van);
    [&van, &fleet.depot].into_iter().for_each(collect);
    let direct = Crew::of(&van).commit(|| drop(home(&van).revert(&wipe.to_string()).unwrap()));
    let weight = sync(&van, &fleet.served.address, Way::Both, direct);
    assert_eq!(main_of(&fleet.depot).root(), whole);
    weight
}

/// A van uploads three days' commits. Others have edited as much meanwhile, and the depot has dropped its mainline.
pub fn late_upload(workload: Workload) -> Weight {
    let (fleet, edits) = (fleet_of(workload), workload.keys / 250);
    let [van, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let (mut crew, mut direct) = (Crew::of(&van), 0);
    for day in 0..3 {
        direct += crew.commit_a_day(workload, day, 10 * edits);
        work_a_day(&other, workload, 10 + day, edits);
        fleet.sync(&other);
    }
    collect_days_later(&fleet.depot, 3);
    let weight = sync(&van, &fleet.served.address, Way::Up, direct);
    assert!(van.status().unwrap().inbox.is_empty());
    weight
}

/// A van reaches only two neighbours. Gives what it sends them, and what they send the depot.
/// With `drops`, each of those four links is cut whenever it has carried two fifths of the day.
pub fn through_neighbours(workload: Workload, drops: bool) -> [Weight; 2] {
    let fleet = fleet_of(workload);
    let [van, left, right] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let handshake = 2 * sync(&van, &fleet.served.address, Way::Up, 0).handshake;
    let direct = Crew::of(&van).commit_a_day(workload, 0, workload.keys / KEYS_PER_EDIT);
    let meter = |peer: &str| {
        Meter::cutting(peer, if drops { LEAST_BETWEEN_CUTS.max(direct * 2 / 5) } else { u64::MAX })
    };
    let to_depot = [(); 2].map(|()| meter(&fleet.served.address));
    let neighbours = [Serving::start(&left, &to_depot[..1]), Serving::start(&right, &to_depot[1..])];
    let to_neighbours = neighbours.each_ref().map(|it| meter(&it.address));
    let (serving, root) = (Serving::start(&van, &to_neighbours), home(&van).snapshot().unwrap().root());
    eventually("the day came back in mainline", || main_of(&van).root() == root);
    let peak_mib = neighbours.iter().chain([&serving]).map(Serving::peak_mib).max().unwrap();
    [to_neighbours, to_depot].map(|hop| Weight {
        bytes: hop.iter().map(|it| it.bytes(Way::Up)).sum(),
        handshake,
        direct,
        peak_mib,
    })
}

/// Twelve vans in a line meet until each day is on a second van, and only then sync with the depot.
/// Gives all that the worst van sends and receives.
pub fn depot_comes_last(workload: Workload) -> Weight {
    let fleet = fleet_of(workload);
    let vans = Vec::from_iter((0..12).map(|number| fleet.van(&format!("van-{number}"))));
    let before = Yardstick::at(&main_of(&fleet.depot));
    for (van, day) in vans.iter().zip(0..) {
        work_a_day(van, workload, day, workload.keys / 250);
    }
    let (mut servers, mut meters) = (Vec::<Serving>::new(), Vec::new());
    for van in &vans {
        let meter = servers.last().map(|it| Meter::to(&it.address));
        servers.push(Serving::start(van, &meter));
        meters.push(meter);
    }
    let is_carried = |van: &Replica| {
        vans.iter().any(|other| other.name() != van.name() && other.snapshot(van.default_branch()).is_ok())
    };
    eventually("each day is on a second van", || vans.iter().all(is_carried));
    let peak_mib = servers.drain(..).map(|it| it.peak_mib()).max().unwrap();
    meters.push(None);
    let met = meters.iter().map(|meter| meter.as_ref().map_or(0, |it| it.bytes(Way::Both)));
    let mut bytes = Vec::from_iter(met.tuple_windows().map(|(left, right)| left + right));
    for _ in 0..2 {
        for (bytes, van) in bytes.iter_mut().zip(&vans) {
            let traffic = fleet.sync(van).traffic;
            *bytes += traffic.sent + traffic.received;
        }
    }
    let handshake = 4 * sync(&vans[0], &fleet.served.address, Way::Both, 0).handshake;
    let direct = before.direct_bytes(&main_of(&fleet.depot));
    Weight { bytes: bytes.into_iter().max().unwrap(), handshake, direct, peak_mib }
}

/// A van that has missed 1,000 commits meets one that has 40 unsent. Direct is what the same meeting costs
/// with none unsent, one delta for each of the 40, and the hashes of the 1,000 once.
pub fn meets_unsent_commits(workload: Workload) -> Weight {
    const MISSED: u64 = 1000;
    let fleet = fleet_of(workload);
    let [returning, earlier, busy] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    for day in 0..MISSED {
        work_a_day(&busy, workload, 100 + day, 10);
        home(&busy).commit("").unwrap();
    }
    fleet.sync(&busy);
    collect(&busy);
    let alone = sync(&earlier, &serve(&busy, &[]).address, Way::Both, 0);
    let mut crew = Crew::of(&busy);
    let unsent: u64 = (0..40).map(|day| crew.commit_a_day(workload, day, workload.keys / 250)).sum();
    let direct = alone.bytes - alone.handshake + unsent + 32 * MISSED;
    let weight = sync(&returning, &serve(&busy, &[]).address, Way::Both, direct);
    assert_eq!(returning.status().unwrap().inbox.len(), 40);
    weight
}

/// A good night on one link, in which a van sends its day and learns seven others. This is the wire ratio: every
/// byte both ways, over the keys and new values of the net changes.
pub fn one_link(workload: Workload) -> Weight {
    let (fleet, edits) = (fleet_of(workload), workload.keys / KEYS_PER_EDIT);
    let [van, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let evening = main_of(&van);
    // Crews take turns at the keys, so conflicts are as rare as at full size.
    let days = (0..workload.keys).step_by((workload.keys / edits) as usize);
    let work = |crew: &Replica, number: u64| {
        let edited = |(key, value): (Vec<u8>, Vec<u8>)| Edit {
            value: workload.edit(number, 0, &key, Some(&value)).map(Into::into),
            key: key.into(),
        };
        let mut random = larch_workload::Random::new(number);
        let ranks = days.clone().map(|first| first + 3 * number + random.below(3));
        home(crew).save(ranks.flat_map(|rank| workload.records(rank..rank + 1)).map(edited)).unwrap();
    };
    work(&van, 0);
    for number in 1..8 {
        work(&other, number);
        fleet.sync(&other);
    }
    let weight = sync(&van, &fleet.served.address, Way::Both, 0);
    let morning = main_of(&van);
    let changes = Vec::from_iter(evening.diff(&morning, KeyRange::ALL).map(Result::unwrap));
    let raw = changes.iter().map(|it| it.key.len() + it.new.value().map_or(0, |value| value.len()));
    Weight { handshake: 0, direct: raw.sum::<usize>() as u64, ..weight }
}
