//! What the crews of a history wrote and were shown. A value names its write, unless the van has made it recur.

use std::collections::{BTreeMap, BTreeSet};

use larchdb::{CommitId, ErrorKind, KeyRange, MainlineId, Replica, Snapshot, State};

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
    /// Each write's branch, and the values of other branches that it replaced.
    replaced: BTreeMap<String, (String, Values)>,
    /// Each of another crew's values that a device replaced, with the mainline on which it did.
    overwritten: BTreeSet<(String, MainlineId)>,
    /// The values that were replaced and then written again, each with the commit that did so.
    recurred: BTreeMap<String, CommitId>,
    /// What each reverted write had replaced. That stays replaced for anyone who builds on the write.
    pub under_slips: BTreeMap<String, Values>,
    deletions: Vec<Deletion>,
    written: usize,
    mainlines: BTreeMap<MainlineId, (Shown, BTreeSet<CommitId>)>,
    /// The mainlines that no depot had any more, after one was restored or destroyed.
    lost: BTreeSet<MainlineId>,
}

/// Where a write was made.
pub struct Site<'a> {
    pub branch: &'a str,
    pub key: &'a str,
    pub mainline: MainlineId,
    pub is_on_a_device: bool,
}

/// One that its own branch has not replaced.
struct Deletion {
    key: String,
    branch: String,
    /// It removed a value of mainline's, and no write since was shown an absence, which may have been this one.
    surely_stands: bool,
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

    pub fn note_write(&mut self, site: &Site, value: Option<String>, seen: &Values) {
        let &Site { branch, key, mainline, is_on_a_device } = site;
        let (mut seen, under) = (self.with_those_under_slips(seen), self.mainlines.get(&mainline));
        let has_merged = |id| under.is_some_and(|(_, commits)| commits.contains(id));
        seen.retain(|it| !is_on_a_device || self.recurred.get(it).is_none_or(has_merged));
        let is_mainlines =
            |it: &String| it != ABSENT && under.is_some_and(|(shown, _)| shown[key].contains(it));
        let surely_stands = seen.iter().any(is_mainlines) && !seen.contains(ABSENT);

        // What it replaces of other crews', itself or by way of its own crew's earlier writes.
        let mut replaced = Values::new();
        for old in &seen {
            self.standing.remove(old);
            match self.replaced.get(old).filter(|(writer, _)| writer == branch) {
                Some((_, earlier)) => replaced.extend(earlier.iter().cloned()),
                None => _ = replaced.insert(old.clone()),
            }
        }
        let named = |old: &String| if old == ABSENT { label(key) } else { old.clone() };
        self.overwritten.extend(replaced.iter().filter(|_| is_on_a_device).map(|old| (named(old), mainline)));
        if seen.contains(ABSENT) && (value.is_some() || seen.len() > 1) {
            self.deletions.retain(|it| it.key != key || it.branch != branch);
            self.deletions.iter_mut().filter(|it| it.key == key).for_each(|it| it.surely_stands = false);
        }
        match value {
            Some(value) => {
                self.replaced.insert(value.clone(), (branch.into(), replaced));
                self.standing.insert(value, (key.into(), branch.into()));
            }
            None => self.deletions.push(Deletion { key: key.into(), branch: branch.into(), surely_stands }),
        }
    }

    /// Whether a write of that value can be told from the first by the commit alone.
    pub fn may_recur(&self, value: &String) -> bool {
        let is_near_a_slip =
            self.under_slips.iter().any(|(slip, under)| slip == value || under.contains(value));
        value != ABSENT && !self.recurred.contains_key(value) && !is_near_a_slip
    }

    pub fn note_recurrence(&mut self, value: String, commit: CommitId) {
        self.overwritten.retain(|(old, _)| *old != value);
        self.recurred.insert(value, commit);
    }

    /// The depots are left with just the mainlines that are `kept`.
    pub fn note_loss(&mut self, kept: &BTreeSet<MainlineId>) {
        self.lost.extend(self.mainlines.keys().filter(|id| !kept.contains(id)));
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
        let whole = &self.mainlines[&id].0;
        let is_slice = held.iter().all(|(key, values)| whole[key] == *values);
        Fault::WrongView.unless(is_slice, || format!("{held:?} is no slice of {whole:?}"))
    }

    pub fn note_mainline(&mut self, whole: &Snapshot) -> Checked {
        let commits = whole.log()?.map(|entry| entry.map(|it| it.id)).collect::<Result<_, _>>()?;
        self.mainlines.insert(whole.origin().mainline, (shown(whole)?, commits));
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

    /// Mainline has just the writes that nobody replaced. Says whether it also has a needless side: another crew's write
    /// that a device replaced on a mainline which was then lost, so that nothing shows that it had seen that write.
    pub fn judge_end(&self, mainline: &Snapshot) -> Checked<bool> {
        let is_in_doubt =
            |value: &String| self.overwritten.iter().any(|(old, on)| old == value && self.lost.contains(on));
        let mut has_extra = false;
        for (key, found) in shown(mainline)? {
            let due = self.standing.iter().filter(|(_, it)| it.0 == key).map(|(value, _)| value.clone());
            let deletions = Vec::from_iter(self.deletions.iter().filter(|it| it.key == key));
            let due = Values::from_iter(
                due.chain(deletions.iter().any(|it| it.surely_stands).then(|| ABSENT.into())),
            );
            let detail = || format!("{key} ends as {found:?}, where {due:?} stand");
            Fault::Lost.unless(due.is_subset(&found), detail)?;
            let mut extra = &found - &due;
            extra.retain(|it| it != ABSENT || !due.is_empty() && deletions.is_empty());
            let has_a_slip = extra.iter().any(|it| self.under_slips.contains_key(it));
            Fault::CameBack.unless(extra.is_empty() || found.len() > 1 && !has_a_slip, detail)?;
            let is_excused = |it: &String| is_in_doubt(&if it == ABSENT { label(key) } else { it.clone() });
            Fault::FalseConflict.unless(extra.iter().all(is_excused), detail)?;
            has_extra |= !extra.is_empty();
        }
        Ok(has_extra)
    }
}
