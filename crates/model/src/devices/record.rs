//! What the crews of a history wrote and were shown. Every value is written once, so it names its write.

use std::collections::{BTreeMap, BTreeSet};

use larchdb::{ErrorKind, KeyRange, MainlineId, Replica, Snapshot, State};

use super::KEYS;
use crate::Fault;
use crate::violation::Checked;

/// Stands for an absent key, or a side that deleted it.
const ABSENT: &str = "-";

pub type Values = BTreeSet<String>;
/// The keys that a version holds.
pub type Shown = BTreeMap<&'static str, Values>;

#[derive(Default)]
pub struct Record {
    /// The writes that nobody has replaced, by value: the key, and the branch that has them.
    standing: BTreeMap<String, (String, String)>,
    /// What each write replaced, itself or by way of its crew's earlier ones, which may be in the same commit.
    replaced: BTreeMap<String, Values>,
    /// Each value with the other branches that replaced it, and any that deleted it.
    overwritten: BTreeSet<(String, String)>,
    /// What each reverted write had replaced. That stays replaced for anyone who builds on the write.
    pub under_slips: BTreeMap<String, Values>,
    deleted: BTreeSet<String>,
    written: usize,
    mainlines: BTreeMap<MainlineId, Shown>,
}

pub fn values(state: &State) -> Values {
    let text = |value: Option<&[u8]>| value.map_or(ABSENT.into(), |it| String::from_utf8_lossy(it).into());
    match state {
        State::Settled(value) => [text(value.as_deref())].into(),
        State::Conflict(sides) => sides.iter().map(|side| text(side.value.as_deref())).collect(),
    }
}

/// Fails unless the version refuses to answer for just the keys that it does not hold.
pub fn shown(version: &Snapshot) -> Checked<Shown> {
    let mut found = Shown::new();
    for key in KEYS {
        let is_held = version.coverage().is_none_or(|it| it.contains(key.as_bytes()));
        match version.state(key) {
            Err(error) if !is_held && error.kind() == ErrorKind::NotHeld => continue,
            _ if !is_held => {
                return Err(Fault::WrongView.with(format!("{key} is answered for, and not held")));
            }
            state => found.insert(key, values(&state?)),
        };
    }
    let present = found.values().filter(|values| values.iter().any(|it| it != ABSENT)).count();
    Fault::WrongView
        .unless(version.len() == present as u64, || "it has keys that it does not hold".into())?;
    let is_answered = version.count(KeyRange::from(KEYS[0]..=KEYS[KEYS.len() - 1])).is_ok();
    Fault::WrongView.unless(found.len() == KEYS.len() || !is_answered, || "it counts across a gap".into())?;
    Ok(found)
}

/// How every value of `key` begins.
pub fn label(key: &str) -> String {
    format!("<{key}{key}>")
}

impl Record {
    pub fn new_value(&mut self, key: &str) -> String {
        self.written += 1;
        format!("{}{}", label(key), self.written)
    }

    fn with_those_under_slips(&self, shown: &Values) -> Values {
        let under = shown.iter().filter_map(|it| self.under_slips.get(it));
        under.flat_map(|it| self.with_those_under_slips(it)).chain(shown.iter().cloned()).collect()
    }

    pub fn note_write(&mut self, branch: &str, key: &str, value: Option<String>, seen: &Values) {
        let seen = self.with_those_under_slips(seen);
        let mut replaced = seen.clone();
        for old in &seen {
            let is_own = self.standing.remove(old).is_some_and(|(_, writer)| writer == branch);
            self.overwritten.extend((!is_own).then(|| (old.clone(), branch.into())));
            replaced.extend(self.replaced.get(old).filter(|_| is_own).into_iter().flatten().cloned());
        }
        match value {
            Some(value) => {
                self.replaced.insert(value.clone(), replaced);
                self.standing.insert(value, (key.into(), branch.into()));
            }
            None => {
                self.overwritten.extend(replaced.into_iter().map(|old| (old, branch.into())));
                self.deleted.insert(key.into());
            }
        }
    }

    /// The values that a device's edits may fail to replace when it saves them again, on a mainline that lacks those.
    pub fn overwritten_by<'a>(&'a self, device: &'a str) -> impl Iterator<Item = String> + 'a {
        self.overwritten.iter().filter(move |(_, branch)| branch.ends_with(device)).map(|it| it.0.clone())
    }

    pub fn note_merge(&mut self, from: &str, into: &str) {
        self.standing.values_mut().filter(|it| it.1 == from).for_each(|it| it.1 = into.into());
    }

    /// Promise 9. One of the `full` replicas has had the mainline that the device names.
    pub fn judge_slice<'a>(
        &mut self,
        device: &Replica,
        mut full: impl Iterator<Item = &'a Replica>,
    ) -> Checked {
        let slice = device.snapshot("main")?;
        let (id, held) = (slice.origin().mainline, shown(&slice)?);
        if !self.mainlines.contains_key(&id) {
            let whole = full.find_map(|it| it.snapshot(&id.to_string()).ok());
            self.note_mainline(&whole.ok_or_else(|| Fault::WrongView.with("it names an unknown mainline"))?)?;
        }
        let whole = &self.mainlines[&id];
        let is_slice = held.iter().all(|(key, values)| whole[key] == *values);
        Fault::WrongView.unless(is_slice, || format!("{held:?} is no slice of {whole:?}"))
    }

    pub fn note_mainline(&mut self, whole: &Snapshot) -> Checked {
        self.mainlines.insert(whole.origin().mainline, shown(whole)?);
        Ok(())
    }

    /// A crew's branch shows each of its own writes until somebody has replaced it. What a revert leaves is only a guess.
    pub fn judge_branch(&self, replica: &Replica) -> Checked {
        let home = replica.snapshot(replica.default_branch())?;
        let held = shown(&home)?;
        let mut own = self.standing.iter().filter(|(_, (_, branch))| branch == replica.default_branch());
        own.try_for_each(|(value, (key, branch))| {
            let is_guessed = self.under_slips.values().any(|it| it.contains(value))
                && held.contains_key(key.as_str())
                && home.is_provisional(key)?;
            let is_shown = is_guessed
                || held.get(key.as_str()).is_none_or(|it| self.with_those_under_slips(it).contains(value));
            Fault::WrongView.unless(is_shown, || format!("{branch} lacks its own {value}: {held:?}"))
        })
    }

    /// Mainline has just the writes that nobody replaced. Says whether it also has a side that is `in_doubt`.
    pub fn judge_end(&self, mainline: &Snapshot, in_doubt: &Values) -> Checked<bool> {
        let mut has_extra = false;
        for (key, found) in shown(mainline)? {
            let due = self.standing.iter().filter(|(_, it)| it.0 == key).map(|(value, _)| value.clone());
            let due = Values::from_iter(due);
            let detail = || format!("{key} ends as {found:?}, where {due:?} stand");
            Fault::Lost.unless(due.is_subset(&found), detail)?;
            let mut extra = &found - &due;
            extra.retain(|it| it != ABSENT || !(due.is_empty() || self.deleted.contains(key)));
            Fault::CameBack.unless(extra.is_empty() || found.len() > 1, detail)?;
            Fault::FalseConflict.unless(extra.is_subset(in_doubt), detail)?;
            has_extra |= !extra.is_empty();
        }
        Ok(has_extra)
    }
}
