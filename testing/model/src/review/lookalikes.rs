//! A slip among good work that is made to look like it. An operator rejects it without reading the proposal.
//!
//! The oracle knows which saves the crew meant. Whatever Larch does or refuses, no value that was meant may go.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_workload::Random;
use larchdb::{Bytes, Edit, ErrorKind, KeyRange, Replica, ReviewPolicy, Role};

use crate::Fault;
use crate::machine::{Clock, Machine};
use crate::violation::Checked;

/// The fleet begins with so many. The slip takes 11 to 14 of them, which passes both limits.
const FIRST_KEYS: u64 = 60;
const FIRST_SLIPPED: u64 = 20;

fn key(number: u64) -> String {
    format!("lot-{number:03}")
}

struct Crew<'a> {
    van: &'a Replica,
    saves: u64,
    next_new_key: u64,
    /// For each key, the last value that was meant, and whatever was saved there later.
    allowed: BTreeMap<u64, Vec<Option<Bytes>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Save {
    Meant,
    Wrong,
    Deletion,
}

impl Crew<'_> {
    fn save(&mut self, numbers: impl IntoIterator<Item = u64>, kind: Save) -> Checked {
        self.saves += 1;
        let mut edits = Vec::new();
        for number in numbers {
            let value = (kind != Save::Deletion).then(|| Bytes::from(format!("{} at {number}", self.saves)));
            if kind == Save::Meant {
                self.allowed.insert(number, Vec::new());
            }
            self.allowed.entry(number).and_modify(|it| it.push(value.clone()));
            edits.push(Edit { key: key(number).into(), value });
        }
        Ok(self.van.branch(self.van.default_branch())?.save(edits).map(drop)?)
    }

    fn add(&mut self, count: usize) -> Checked {
        let first = self.next_new_key;
        self.next_new_key += count as u64;
        self.save(first..self.next_new_key, Save::Meant)
    }

    /// Some good saves. `beside` is the key next to the slip, which takes `size` keys.
    fn work(&mut self, random: &mut Random, beside: u64, size: usize) -> Checked {
        for _ in 0..random.below(3) {
            match random.below(6) {
                0 | 1 => self.save([beside], Save::Meant)?,
                2 => self.save([random.below(FIRST_KEYS)], Save::Meant)?,
                3 => self.save((random.pick(&[0, 15, 40])..).take(20), Save::Meant)?,
                4 => self.add(size)?,
                _ => self.save([40 + random.below(20)], Save::Deletion)?,
            }
        }
        Ok(())
    }
}

/// Plays and judges the day of that seed.
pub fn play_lookalikes(seed: u64) -> Checked {
    let (mut random, clock) = (Random::new(seed), Clock::default());
    let depot = Machine::found("d1", &clock)?;
    let review = depot.replica.review();
    depot.replica.branch("main")?.save((0..FIRST_KEYS).map(|it| Edit::put(key(it), "first")))?;
    review.set_policy(ReviewPolicy { deletes: Some(6), edits: Some(10), ..ReviewPolicy::OFF })?;
    depot.replica.integrate()?;
    let van = depot.enlist("v1", Role::Van, &clock)?;
    let home = van.replica.branch(van.replica.default_branch())?;
    let mut crew = Crew { van: &van.replica, saves: 0, next_new_key: 100, allowed: BTreeMap::new() };

    let end = FIRST_SLIPPED + 11 + random.below(4);
    let mut slipped = (FIRST_SLIPPED..end).collect_vec();
    if random.below(4) == 0 {
        slipped.reverse();
    }
    let (kind, adds_meanwhile) = (random.pick(&[Save::Wrong, Save::Deletion]), random.below(4) == 0);
    crew.work(&mut random, FIRST_SLIPPED - 1, slipped.len())?;
    clock.tick(random.pick(&[0, 0, 601]));
    for batch in slipped.chunks(random.pick(&[1, 1, 5, 14, 14])) {
        crew.save(batch.iter().copied(), kind)?;
        if adds_meanwhile {
            crew.add(batch.len())?;
        }
    }
    if random.below(2) == 0 {
        crew.save([end], Save::Meant)?;
    }
    let slip = home.commit("")?.ok_or_else(|| Fault::Failed.with("nothing is committed"))?;
    for _ in 0..random.below(3) {
        crew.work(&mut random, end, slipped.len())?;
        home.commit("")?;
    }
    van.sync(&depot)?;
    depot.replica.integrate()?;

    match review.reject(slip, KeyRange::ALL, "") {
        Err(error) if error.kind() == ErrorKind::Invalid && error.to_string().contains("name the span") => {}
        done => drop(done?),
    }
    let waiting = depot.replica.status()?.inbox.iter().map(|it| it.id).collect_vec();
    let main = depot.replica.accept(&waiting)?.main;
    crew.allowed.iter().try_for_each(|(&number, allowed)| {
        let found = main.get(key(number))?;
        Fault::Lost.unless(allowed.contains(&found), || {
            format!("key {number} is {found:?}, and none of {allowed:?}")
        })
    })
}
