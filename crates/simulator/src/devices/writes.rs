//! The rule that no write is lost. It needs no commits, because each value is written only once.

use std::collections::{BTreeMap, BTreeSet};

use larchdb::Bytes;

use crate::Check;
use crate::violation::Checked;

/// A key's value, or the sides of its conflict. `None` is absent.
pub type Values = BTreeSet<Option<Bytes>>;
/// Every key that is not simply absent.
pub type Contents = BTreeMap<Bytes, Values>;

pub struct Write {
    pub machine: usize,
    /// How many disks that machine had lost by then.
    pub lost_disks: u64,
    pub key: Bytes,
    pub value: Option<Bytes>,
    /// What its branch showed.
    pub replaces: Values,
    pub is_acknowledged: bool,
}

#[derive(Default)]
pub struct Writes(pub Vec<Write>);

impl Writes {
    /// Judges the last mainline. A write is sure to be there unless its machine has `lost_disks` since.
    /// Another machine's value may be back as a side, if the machine that replaced it `may_lose_sight` of its mainline.
    pub fn judge(
        &self,
        last: &Contents,
        lost_disks: impl Fn(usize) -> u64,
        may_lose_sight: impl Fn(usize) -> bool,
    ) -> Checked {
        let holds = |key: &Bytes, value: &Option<Bytes>| {
            last.get(key).map_or(value.is_none(), |it| it.contains(value))
        };
        let kept_its_disk = |machine| lost_disks(machine) == 0;
        for (at, write) in self.0.iter().enumerate() {
            let Write { key, value, replaces, .. } = write;
            if !write.is_acknowledged || write.lost_disks < lost_disks(write.machine) {
                continue;
            }
            let is_replaced = self.0[at..].iter().any(|it| it.key == *key && it.replaces.contains(value));
            let is_own =
                |old: &Option<Bytes>| self.0.iter().any(|it| it.value == *old && it.machine == write.machine);
            // Deleting the crew's own value may only put the key back as it was.
            let stands = value.is_none() && replaces.iter().any(is_own) || is_replaced || holds(key, value);
            Check::WritesStand
                .require(stands, || format!("{key:?} has lost {value:?}: {:?}", last.get(key)))?;
            if !kept_its_disk(write.machine) {
                continue;
            }
            // A restored copy cannot tell which of its saves were sent, so it sends them as joins.
            let is_sent_once = |value: &Option<Bytes>| {
                self.0.iter().all(|it| it.value != *value || kept_its_disk(it.machine))
            };
            let is_back = |it: &&Option<Bytes>| it.is_some() && holds(key, it) && is_sent_once(it);
            let is_excused =
                |old: &Option<Bytes>| may_lose_sight(write.machine) && !is_own(old) && last[key].len() > 1;
            let back = replaces.iter().filter(is_back).find(|old| !is_excused(old));
            Check::WritesStand
                .require(back.is_none(), || format!("{key:?} has {back:?}, which {value:?} replaced"))?;
        }
        // A join leaves the key's absence beside it.
        let may_be_joined = |key: &Bytes| self.0.iter().any(|it| it.key == key && !kept_its_disk(it.machine));
        let held = last.iter().flat_map(|(key, values)| values.iter().map(move |value| (key, value)));
        let mut held = held.filter(|(key, value)| value.is_some() || !may_be_joined(key));
        let stray = held.find(|(key, value)| !self.0.iter().any(|it| (&it.key, &it.value) == (key, value)));
        Check::WritesStand.require(stray.is_none(), || format!("nobody wrote {stray:?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_write_a_replaced_one_and_a_stray_one_each_fail() {
        let values = |all: &[&'static str]| Values::from_iter(all.iter().map(|&it| Some(it.into())));
        let write = |value: &'static str, replaces| Write {
            machine: 0,
            lost_disks: 0,
            key: "key".into(),
            value: Some(value.into()),
            replaces: values(replaces),
            is_acknowledged: true,
        };
        let writes = Writes(vec![write("old", &[]), write("a", &["old"]), write("b", &["old"])]);
        let passes = |held| writes.judge(&[("key".into(), values(held))].into(), |_| 0, |_| false).is_ok();
        let ends: [&[_]; 4] = [&["a", "b"], &["a"], &["a", "b", "old"], &["a", "b", "c"]];
        assert_eq!(ends.map(passes), [true, false, false, false]);
    }
}
