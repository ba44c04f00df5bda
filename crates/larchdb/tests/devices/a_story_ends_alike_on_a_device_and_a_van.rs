//! Seeded stories, each played once on a van and once on a device. The crew must see no difference in its own keys.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use larch_store::MemoryDisk;
use larch_workload::Random;
use larchdb::{Bytes, Edit, ErrorKind, Replica};

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::devices::a_device_recovers_as_a_van_does::{fleet_on, survey, syncs_over_short_links};
use crate::support::*;

const STEPS: usize = 24;
const LINK_LASTS_FOR_BYTES: u64 = 120_000;

#[derive(Clone, Copy, Debug)]
enum Step {
    Put(usize),
    Delete(usize),
    Survey,
    Commit,
    Undo,
    ColleaguePuts(usize),
    ColleagueSurveys,
    Sync,
    SyncOverShortLinks,
    /// The crew imports more than the depot has room for, and undoes that once it is refused.
    ImportTooMuch,
    SyncAndBackUp,
    Restore,
}

fn story(seed: u64) -> Vec<Step> {
    use Step::*;
    let mut random = Random::new(seed);
    let step = |_| {
        let number = 1 + random.bits() as usize % 5;
        let small = [Put(number), Put(number), Delete(number), ColleaguePuts(number), Commit, Undo, Sync];
        let large = [Survey, ColleagueSurveys, SyncOverShortLinks, ImportTooMuch, SyncAndBackUp, Restore];
        let all = [&small[..], &large].concat();
        all[random.bits() as usize % all.len()]
    };
    (0..STEPS).map(step).chain([ColleagueSurveys, SyncOverShortLinks]).collect()
}

struct Telling {
    fleet: Fleet,
    depots_disk: MemoryDisk,
    crew: Replica,
    backup: Option<Replica>,
    /// How each call has ended, and whether it left work stuck.
    outcomes: Vec<Result<bool, ErrorKind>>,
    short_links: usize,
}

impl Telling {
    fn on(is_device: bool) -> Telling {
        let depots_disk = MemoryDisk::new();
        let fleet = fleet_on(&depots_disk, 10).without_review();
        let crew = if is_device { device(&fleet, "crew", &keys(0..10_000)) } else { fleet.van("crew") };
        Telling { fleet, depots_disk, crew, backup: None, outcomes: Vec::new(), short_links: 0 }
    }

    fn note<T>(&mut self, outcome: larchdb::Result<T>) {
        self.outcomes.push(outcome.map(|_| false).map_err(|it| it.kind()));
    }

    fn sync(&mut self) {
        let synced = self.crew.sync(&self.fleet.served.address);
        self.outcomes.push(synced.map(|it| it.commits_stuck > 0).map_err(|it| it.kind()));
    }

    fn colleague_saves(&self, edits: impl IntoIterator<Item = Edit>) {
        home(&self.fleet.depot).save(edits).unwrap();
        self.fleet.depot.integrate().unwrap();
    }

    fn play(&mut self, day: usize, step: Step) {
        let branch = home(&self.crew);
        match step {
            Step::Put(number) => self.note(branch.put(key(number), format!("crew {day}"))),
            Step::Delete(number) => self.note(branch.delete(key(number))),
            Step::Survey => self.note(branch.save(survey(100..400, day))),
            Step::Commit => self.note(branch.commit("")),
            Step::Undo => self.note(branch.undo()),
            Step::ColleaguePuts(number) => {
                self.colleague_saves([Edit::put(key(number), format!("other {day}"))])
            }
            Step::ColleagueSurveys => self.colleague_saves(survey(400..700, day)),
            Step::Sync => self.sync(),
            Step::SyncOverShortLinks => {
                self.short_links +=
                    syncs_over_short_links(&self.fleet, &self.crew, LINK_LASTS_FOR_BYTES).unwrap()
            }
            Step::ImportTooMuch => {
                self.sync();
                branch.put(key(6), format!("good work {day}")).unwrap();
                branch.save(survey(1000..5000, day)).unwrap();
                self.depots_disk.set_capacity(Some(self.depots_disk.used_bytes() + (8 << 20)));
                self.sync();
                self.note(branch.undo());
                self.depots_disk.set_capacity(None);
            }
            Step::SyncAndBackUp => {
                self.sync();
                let dir = self.fleet.dir.path().join(format!("backup-{day}"));
                self.backup = Some(self.crew.back_up_anywhere(dir).unwrap());
            }
            Step::Restore => {
                if let Some(backup) = self.backup.take() {
                    self.crew = backup;
                }
            }
        }
    }

    /// The colleague's first key counts the links, which may differ.
    fn values(&self) -> [BTreeMap<Bytes, Vec<Option<Bytes>>>; 2] {
        [home(&self.crew).snapshot().unwrap(), main_of(&self.fleet.depot)].map(|version| {
            let mut all = states(&version);
            all.remove(key(0).as_bytes());
            all
        })
    }
}

fn ends_alike(seed: u64) {
    let (story, [mut van, mut tablet]) = (story(seed), [false, true].map(Telling::on));
    for (day, &step) in story.iter().enumerate() {
        let so_far = &story[..=day];
        [&mut van, &mut tablet].into_iter().for_each(|it| it.play(day, step));
        assert_eq!(tablet.outcomes, van.outcomes, "seed {seed}: {so_far:?}");
        assert!(tablet.values() == van.values(), "seed {seed}: {so_far:?}");
    }
    assert!(tablet.short_links <= van.short_links * 3 / 2 + 1, "{} {}", tablet.short_links, van.short_links);
}

#[test]
fn some_stories() {
    (0..2).for_each(ends_alike);
}

#[test]
fn other_stories() {
    (2..4).for_each(ends_alike);
}
