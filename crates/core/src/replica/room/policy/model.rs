//! A van's disk over many days, with only the policy real: saves, copies, depots that come and go, and another
//! program that fills the disk.

use std::collections::BTreeSet;

use larch_workload::Random;

use super::*;

const MIB: u64 = 1 << 20;

#[derive(Default)]
struct Van {
    capacity: u64,
    /// Mainline and the crew's unsent work.
    live: u64,
    other_programs: u64,
    held: Vec<Holding<u64>>,
    seen: BTreeSet<&'static str>,
}

impl Van {
    fn bytes_of(&self, kinds: &[Use]) -> u64 {
        self.held.iter().filter(|it| kinds.contains(&it.kind)).map(|it| it.bytes).sum()
    }

    fn copies(&self) -> u64 {
        self.bytes_of(&[Use::ThirdCopy, Use::SecondCopy])
    }

    fn space(&self) -> Space {
        let stored = self.live + self.copies() + self.bytes_of(&[Use::LastCopy]);
        Space { free: self.capacity - stored - self.other_programs, stored, written: 0 }
    }

    /// Carries out the policy, and checks what must hold of every choice.
    fn make_room(&mut self, need: Need) {
        let (before, copies) = (self.space(), self.copies());
        let gone = give_way(before, need, &self.held);
        self.held.retain(|it| gone.iter().all(|other| other.id != it.id));
        let free = self.space().free;

        assert!(gone.iter().all(|it| it.kind != Use::LastCopy), "a last copy is dropped");
        if free < need.least {
            assert!(need.least + 4 * MIB > before.free + copies, "copies make a job fail");
            self.seen.insert("a job that cannot fit");
        }
        if before.free >= need.most.max(before.stored / 4) {
            assert!(gone.is_empty(), "a disk with room drops a copy");
        }
        if (need.least..need.most).contains(&before.free) && self.bytes_of(&[Use::SecondCopy]) > free {
            self.seen.insert("second copies beyond the quota stay for a job that may fit");
        }
        let Some(last) = gone.last().filter(|it| it.kind == Use::SecondCopy) else { return };
        assert!(before.free < need.least && need.least <= free, "a second copy is dropped in vain");
        assert_eq!(self.bytes_of(&[Use::ThirdCopy]), 0, "a second copy goes before a third");
        assert!(free - last.bytes < need.least + (4 * MIB).max(before.stored / 64), "too many go");
        self.seen.insert("second copies go");
    }

    fn act(&mut self, id: u64, random: &mut Random) {
        let scale = random.pick(&[2000, 100, 20, 3]);
        let bytes = 1 + random.below(self.capacity / scale);
        let mut rename =
            |from, to| self.held.iter_mut().filter(|it| it.kind == from).for_each(|it| it.kind = to);
        match random.below(40) {
            0..=7 => rename(Use::LastCopy, Use::SecondCopy),
            8 => rename(Use::SecondCopy, Use::ThirdCopy),
            // A depot is restored.
            9 => rename(Use::SecondCopy, Use::LastCopy),
            10..=11 => self.other_programs += self.space().free,
            12..=16 => self.other_programs = 0,
            17..=20 => self.make_room(Need::NOTHING),
            21..=26 if bytes <= self.space().room_for_copies(self.copies()) => {
                self.held.push(Holding { id, kind: Use::SecondCopy, bytes });
                let space = self.space();
                assert!(space.free >= bytes, "a copy takes most of the room");
                assert!(self.copies() <= space.free.max(4 * MIB).max(space.stored / 64), "over the quota");
                self.seen.insert("a copy is taken");
            }
            21..=26 => drop(self.seen.insert("a copy is refused")),
            kind => {
                self.make_room(if kind == 27 { Need::at_least(bytes) } else { Need::to_save(1, bytes) });
                if bytes <= self.space().free {
                    self.held.push(Holding { id, kind: Use::LastCopy, bytes });
                }
            }
        }
    }
}

#[test]
fn copies_stop_no_save_and_none_is_dropped_without_need() {
    let mut seen = BTreeSet::new();
    for seed in 0..2000 {
        let mut random = Random::new(seed);
        let capacity = random.pick(&[24, 120, 2000, 1_000_000]) * MIB;
        let mut van = Van { capacity, live: random.below(capacity / 10 * 9), ..Van::default() };
        (0..200).for_each(|id| van.act(id, &mut random));
        seen.append(&mut van.seen);
    }
    assert_eq!(seen.len(), 5, "the histories reach only {seen:?}");
}
