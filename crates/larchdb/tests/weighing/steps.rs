//! The bad nights of a van that has mainline to catch up with, for any shape of record.

use larch_workload::Workload;
use larchdb::{Edit, KeyRange, Replica, Role};

use super::*;

/// A day edits one key in so many, as at full size.
const KEYS_PER_EDIT: u64 = 250;

/// Has the depot merge and publish its own saves.
pub fn publish(fleet: &Fleet, witness: &Replica) {
    fleet.depot.integrate().unwrap();
    fleet.sync(witness);
    collect(&fleet.depot);
}

/// Two depots merge apart and then meet, and a van of the one calls at the other.
pub fn split(workload: Workload) -> Weight {
    after_a_split(workload, |van, _, served| catch_up(van, served))
}

/// The same, where the van gets the other depot's mainline in its own `way`.
pub fn after_a_split(workload: Workload, way: impl FnOnce(&Replica, &Replica, &Served) -> Weight) -> Weight {
    let (fleet, edits) = (fleet_of(workload), workload.keys / 50);
    let other = fleet.join("depot-2", Role::Depot);
    let other_served = serve(&other, &[]);
    let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let [mover, neighbour, stranger] = &vans;
    // Some keys are edited on both sides of the split, and some twice on one side.
    for day in 0..2 {
        work_a_day(neighbour, workload, day, edits);
        fleet.sync(neighbour);
        work_a_day(stranger, workload, 10 + day, 3 * edits);
        stranger.sync(&other_served.address).unwrap();
    }
    fleet.sync(mover);
    other.sync(&fleet.served.address).unwrap();
    stranger.sync(&other_served.address).unwrap();
    vans.iter().chain([&fleet.depot, &other]).for_each(collect);
    let weight = way(mover, &other, &other_served);
    assert!(main_of(mover).conflict_count() > 0);
    weight
}

/// A depot that is not serving makes `edit` to every record, and collects before any van calls.
pub fn rewrite(workload: Workload, edit: impl Fn(&[u8], &[u8]) -> Option<Vec<u8>>) -> Weight {
    let fleet = fleet_of(workload);
    let van = fleet.van("van-1");
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let edited = |(key, value): (Vec<u8>, Vec<u8>)| Edit {
        value: edit(&key, &value).map(Into::into),
        key: key.into(),
    };
    home(&depot).save(workload.records(0..workload.keys).map(edited)).unwrap();
    depot.integrate().unwrap();
    collect_days_later(&depot, 2);
    catch_up(&van, &serve(&depot, &[]))
}

/// For a van that took the wipe, and for one that missed it, the revert and two days' work.
/// `unlinked` is given a third van that took the wipe, once the depot has the revert.
pub fn wipe_and_revert(workload: Workload, unlinked: impl FnOnce(&Fleet, &Replica, Weight)) -> [Weight; 2] {
    let (fleet, edits) = (fleet_of(workload), workload.keys / 60);
    let [away, took_it, crew, third] = ["van-1", "van-2", "van-3", "van-4"].map(|name| fleet.van(name));
    work_a_day(&crew, workload, 0, edits);
    fleet.sync(&crew);
    let whole = Vec::from_iter(main_of(&crew).range(KeyRange::ALL).map(Result::unwrap));
    home(&fleet.depot).replace([]).unwrap();
    publish(&fleet, &crew);
    for van in [&took_it, &third] {
        fleet.sync(van);
        collect(van);
    }
    assert_eq!(main_of(&took_it).len(), 0);
    home(&fleet.depot).save(whole.into_iter().map(|(key, value)| Edit::put(key, value))).unwrap();
    publish(&fleet, &crew);
    let taken = catch_up(&took_it, &fleet.served);
    unlinked(&fleet, &third, taken);

    work_a_day(&crew, workload, 1, edits);
    fleet.sync(&crew);
    collect(&fleet.depot);
    [taken, catch_up(&away, &fleet.served)]
}

/// For a van that returns after each of these numbers of nights, which ascend.
pub fn away<const N: usize>(workload: Workload, absences: [u64; N]) -> [Weight; N] {
    let fleet = fleet_of(workload);
    let (busy, mut nights) = (fleet.van("busy"), 0);
    absences.map(|absence| (absence, fleet.van(&format!("away-{absence}")))).map(|(absence, van)| {
        for night in std::mem::replace(&mut nights, absence)..absence {
            work_a_day(&busy, workload, night, workload.keys / KEYS_PER_EDIT);
            fleet.sync(&busy);
            collect(&fleet.depot);
        }
        collect_days_later(&fleet.depot, absence);
        catch_up(&van, &fleet.served)
    })
}

/// Half of the records are to be downloaded. The link is cut every 200 KB, and before the van starts again
/// mainline moves and both ends collect. Every handshake counts.
pub fn cut(workload: Workload) -> Weight {
    let fleet = fleet_of(Workload { keys: workload.keys / 2, ..workload });
    let (van, crew) = (fleet.van("van-1"), fleet.van("van-2"));
    let (before, mut weight) = (Yardstick::at(&main_of(&van)), Weight::default());
    home(&crew).save(records(workload)).unwrap();
    fleet.sync(&crew);
    let most = 2 * before.direct_bytes(&main_of(&crew)) + 1_000_000;
    for day in 0.. {
        if sync_for(&van, &fleet.served, 200_000, &mut weight) {
            break;
        }
        assert!(weight.bytes < most, "unfinished after {weight:?}");
        work_a_day(&crew, workload, day, 20);
        fleet.sync(&crew);
        [&van, &fleet.depot].into_iter().for_each(collect);
    }
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
    Weight { direct: before.direct_bytes(&main_of(&van)), ..weight }
}
