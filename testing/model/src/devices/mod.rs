//! Histories of devices whose ranges change, beside a van and two depots that meet only when a step says so.
//!
//! There are three keys. `t1` starts with them all, and `t2` with `a`. `t3` is limited to `a` and `b`.

mod invent;
mod record;
mod steps;
mod wire;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larchdb::{Access, Coverage, KeyRange, MainlineId, Role};

pub use self::invent::invent_devices;
use self::record::{Record, Site, Values, shown};
use crate::machine::{Clock, Image, Machine};
use crate::search::shrink_text;
use crate::violation::Checked;
use crate::{Fault, Violation};

const KEYS: [&str; 3] = ["a", "b", "c"];
const LIMITED: &str = "t3";
const BEYOND_THE_LIMIT: &str = "c";
/// From the message of a footing.
const FOOTING: &str = "whose mainline is lost";
const MOST_ROUNDS: usize = 12;

/// Plays a history, and then has all work reach everyone. Gives the kinds of thing that happened.
pub fn play_devices(history: &str, is_verbose: bool) -> Checked<BTreeSet<String>> {
    let mut field = Field::new(history, is_verbose)?;
    for step in history.split(';').filter(|step| !step.trim().is_empty()) {
        field.take(step.trim())?;
    }
    field.finish()?;
    Ok(field.happened)
}

/// A history that goes wrong in the same way, and from which no step can be left out.
pub fn shrink_devices(history: &str, violation: Violation) -> (String, Violation) {
    shrink_text(history, violation, |trial| play_devices(trial, false).err())
}

/// The ranges of those keys, which adjoin.
fn ranges(keys: &[&str]) -> Coverage {
    keys.iter().flat_map(|key| key.bytes()).map(|key| KeyRange::from([key]..[key + 1])).collect()
}

fn is_device(name: &str) -> bool {
    name.starts_with('t')
}

#[derive(Default)]
struct Field {
    machines: BTreeMap<String, Machine>,
    backups: BTreeMap<String, (Image, BTreeSet<MainlineId>)>,
    /// The mainlines that each depot has had.
    mainlines: BTreeMap<String, BTreeSet<MainlineId>>,
    destroyed: Option<String>,
    /// The last reply that was made for each device, and how the device stood when it asked.
    replies: BTreeMap<String, (Vec<u8>, Option<steps::Standing>)>,
    clock: Clock,
    record: Record,
    happened: BTreeSet<String>,
    is_verbose: bool,
}

impl Field {
    fn new(history: &str, is_verbose: bool) -> Checked<Field> {
        let mut field = Field { is_verbose, ..Field::default() };
        let (clock, first) = (&field.clock, Machine::found("d1", &field.clock)?);
        for key in ["a", "c"] {
            let value = field.record.new_value(key);
            first.replica.branch("main")?.put(key, &value)?;
            let mainline = first.replica.snapshot("main")?.origin().mainline;
            let site = Site { branch: "main", key, mainline, is_on_a_device: false };
            field.record.note_write(&site, Some(value), &Values::new());
        }
        first.replica.integrate()?;
        for name in ["d2", "v1", "t1", "t2", LIMITED].into_iter().filter(|name| history.contains(name)) {
            let invite = || first.replica.invite(name, Role::Van);
            let machine = match name {
                "d2" => first.enlist(name, Role::Depot, clock)?,
                "v1" => first.enlist(name, Role::Van, clock)?,
                "t1" => first.enlist_device(&invite()?, &ranges(&KEYS), clock)?,
                "t2" => first.enlist_device(&invite()?, &ranges(&["a"]), clock)?,
                _ => {
                    let only = ranges(&["a", "b"]);
                    let access = Access { only: Some(only.clone()), ..Access::default() };
                    first.enlist_device(&first.replica.invite_limited(name, &access)?, &only, clock)?
                }
            };
            field.machines.insert(name.into(), machine);
        }
        field.machines.insert("d1".into(), first);
        field.judge("", &["d1", "d2"])?;
        Ok(field)
    }

    fn take(&mut self, step: &str) -> Checked {
        let words = step.split_whitespace().collect_vec();
        if words.iter().any(|&it| Some(it) == self.destroyed.as_deref()) {
            return Ok(());
        }
        self.clock.tick(1);
        let outcome = self.act(&words).and_then(|has_acted| {
            self.happened.extend(has_acted.then(|| words[1].into()));
            self.judge(step, &words)
        });
        outcome.map_err(|Violation { fault, detail }| fault.with(format_args!("{detail} (at `{step}`)")))
    }

    fn judge(&mut self, step: &str, words: &[&str]) -> Checked {
        for Machine { replica, .. } in words.iter().rev().filter_map(|name| self.machines.get(*name)) {
            if replica.role() == Role::Depot {
                replica.integrate()?;
                let main = replica.snapshot("main")?;
                self.mainlines.entry(replica.name().into()).or_default().insert(main.origin().mainline);
                self.record.note_mainline(&main)?;
            }
            if self.is_verbose {
                let (home, status) = (replica.snapshot(replica.default_branch())?, replica.status()?);
                let log: Vec<_> = home.log()?.map_ok(|it| it.id.short()).try_collect()?;
                let unmerged = status.inbox.iter().map(|it| it.id.short()).join(" ");
                println!("{step:16} {} {:?} {} [{unmerged}]", replica.name(), shown(&home)?, log.join(" "));
            }
            if is_device(replica.name()) {
                let full = self.machines.iter().filter(|it| !is_device(it.0)).map(|it| &it.1.replica);
                self.record.judge_slice(replica, full)?;
                self.record.judge_branch(replica)?;
            }
        }
        Ok(())
    }

    /// Has every local branch merged, and all work reach everyone.
    fn finish(&mut self) -> Checked {
        self.gather()?;
        let replicas = self.machines.values().map(|it| it.replica.clone());
        for replica in replicas.filter(|it| it.branch(&steps::aside(it.name())).is_ok()).collect_vec() {
            self.take(&format!("{} merge", replica.name()))?;
            self.gather()?;
        }
        self.judge_end()
    }

    /// Has everyone sync with the first depot until nothing changes.
    fn gather(&mut self) -> Checked {
        let (names, mut before) = (self.machines.keys().cloned().collect_vec(), Vec::new());
        for _ in 0..MOST_ROUNDS {
            // A van waits a while before it reports a mainline that no depot has.
            self.clock.tick(3600);
            names[1..].iter().try_for_each(|name| self.take(&format!("{name} sync d1")))?;
            let standing =
                |it: &Machine| it.replica.status().map(|it| (it.mainline.origin().mainline, it.inbox.len()));
            let after: Vec<_> = self.machines.values().map(standing).try_collect()?;
            let is_level = after.iter().all(|it| *it == (after[0].0, 0));
            if std::mem::replace(&mut before, after) != before {
                continue;
            } else if is_level {
                return Ok(());
            }
            // An operator writes off only what no machine has any more.
            let (depot, mut awaited) = (&self.machines["d1"].replica, self.machines["d1"].awaited()?);
            awaited.retain(|id| !self.machines.values().any(|it| it.holds(id)));
            if !awaited.is_empty() {
                depot.write_off(&awaited)?;
                self.happened.insert("write-off".into());
            }
        }
        Err(Fault::Stuck.with(format!("{names:?} end with these mainlines and unmerged commits: {before:?}")))
    }

    fn judge_end(&mut self) -> Checked {
        for (name, Machine { replica, .. }) in &self.machines {
            let [main, home] = ["main", replica.default_branch()].map(|it| shown(&replica.snapshot(it)?));
            let is_done = main? == home? && replica.scope().held()? == replica.scope().wanted()?;
            Fault::Stuck.unless(is_done, || format!("{name} lacks its ranges of mainline"))?;
        }
        let mainline = self.machines["d1"].replica.snapshot("main")?;
        if mainline.log()?.process_results(|mut all| all.any(|it| it.summary.message.contains(FOOTING)))? {
            self.happened.insert("a footing".into());
            self.judge_a_new_depot()?;
        }
        let has_extra = self.record.judge_end(&mainline)?;
        self.happened.extend(has_extra.then(|| "a needless side".into()));
        Ok(())
    }

    /// It can be cloned, and makes of each key's whole history what the first does. A revert has both replay that.
    fn judge_a_new_depot(&self) -> Checked {
        let first = &self.machines["d1"];
        let new = first.enlist("d3", Role::Depot, &self.clock)?;
        let main = new.replica.branch("main")?.resolving();
        KEYS.iter().try_for_each(|key| main.put(key, "a slip").map(drop))?;
        for slip in main.commit("")?.iter().map(ToString::to_string) {
            new.replica.integrate()?;
            main.revert(&slip)?;
        }
        new.replica.integrate()?;
        new.sync(first)?;
        let [ours, theirs] =
            [first, &new].map(|it| it.replica.integrate().map(|it| it.main.origin().mainline));
        Fault::WrongView.unless(ours? == theirs?, || "a new depot merges otherwise than the first".into())
    }
}
