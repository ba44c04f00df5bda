//! The rule that no write is lost. It needs no commits, because each value is written only once.

use std::collections::{BTreeMap, BTreeSet};

use larchdb::{Bytes, MainlineId};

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
    /// If a device made it, the mainline that its branch rested on.
    pub slice_of: Option<MainlineId>,
}

#[derive(Default)]
pub struct Writes(pub Vec<Write>);

impl Writes {
    /// Judges the last mainline. A write is sure to be there if it `was_merged`, or unless its machine has `lost_disks`
    /// since. Another machine's value may be back as a side, if a device replaced it on a mainline that `may_be_lost`.
    pub fn judge(
        &self,
        last: &Contents,
        lost_disks: impl Fn(usize) -> u64,
        was_merged: impl Fn(&Write) -> bool,
        may_be_lost: impl Fn(MainlineId) -> bool,
    ) -> Checked {
        let holds = |key: &Bytes, value: &Option<Bytes>| {
            last.get(key).map_or(value.is_none(), |it| it.contains(value))
        };
        let kept_its_disk = |write: &Write| write.lost_disks >= lost_disks(write.machine);
        for (at, write) in self.0.iter().enumerate() {
            let Write { key, value, replaces, .. } = write;
            if !(write.is_acknowledged && kept_its_disk(write) || value.is_some() && was_merged(write)) {
                continue;
            }
            let is_replaced = self.0[at..].iter().any(|it| it.key == *key && it.replaces.contains(value));
            let is_own =
                |old: &Option<Bytes>| self.0.iter().any(|it| it.value == *old && it.machine == write.machine);
            // Deleting the crew's own value may only put the key back as it was.
            let stands = value.is_none() && replaces.iter().any(is_own) || is_replaced || holds(key, value);
            Check::WritesStand
                .require(stands, || format!("{key:?} has lost {value:?}: {:?}", last.get(key)))?;
            if !kept_its_disk(write) {
                continue;
            }
            // A restored copy cannot tell which of its saves were sent, so it sends them as joins.
            let is_sent_once =
                |value: &Option<Bytes>| self.0.iter().all(|it| it.value != *value || kept_its_disk(it));
            let is_back = |it: &&Option<Bytes>| it.is_some() && holds(key, it) && is_sent_once(it);
            let is_excused = |old: &Option<Bytes>| {
                write.slice_of.is_some_and(&may_be_lost) && !is_own(old) && last[key].len() > 1
            };
            let back = replaces.iter().filter(is_back).find(|old| !is_excused(old));
            Check::WritesStand
                .require(back.is_none(), || format!("{key:?} has {back:?}, which {value:?} replaced"))?;
        }
        // A join leaves the key's absence beside it.
        let may_be_joined = |key: &Bytes| self.0.iter().any(|it| it.key == key && !kept_its_disk(it));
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
            slice_of: None,
        };
        let writes = Writes(vec![write("old", &[]), write("a", &["old"]), write("b", &["old"])]);
        let passes =
            |held| writes.judge(&[("key".into(), values(held))].into(), |_| 0, |_| false, |_| false).is_ok();
        let ends: [&[_]; 4] = [&["a", "b"], &["a"], &["a", "b", "old"], &["a", "b", "c"]];
        assert_eq!(ends.map(passes), [true, false, false, false]);
    }
}
