//! Histories of slips and of operators' decisions, at depots that meet only when a step says so.
//!
//! There are ten keys. In a day a crew may delete two, and delete or overwrite four. All the work of `v3` is held.

mod acting;
mod lookalikes;
mod record;
mod spans;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_workload::Random;
use larchdb::{CommitId, Edit, ErrorKind, Replica, ReviewPolicy, Role};

use self::acting::Move;
pub use self::lookalikes::play_lookalikes;
use self::record::{Command, Record, Setting};
pub use self::spans::play_saves_under_a_slip;
use crate::machine::{Clock, Image, Machine};
use crate::violation::Checked;
use crate::{Fault, Violation};

const KEYS: [&str; 10] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];
const MOST_DELETES: usize = 2;
const MOST_EDITS: usize = 4;
const NAMED: &str = "v3";
/// Histories from this seed on may also restore depots.
const FIRST_WITH_RESTORES: u64 = 1_000_000;
/// And from this one on, reject runs of commits.
const FIRST_WITH_RUNS: u64 = 4_000_000;

/// A history for that seed, such as `v1 wipe; v1 sync d1; d1 reject`.
pub fn invent_review(seed: u64) -> String {
    let mut random = Random::new(seed);
    let mut below = |count: usize| random.below(count as u64) as usize;
    let (vans, depots) = (
        &[["v1", "v2", NAMED], ["v1", NAMED, "v2"]][below(2)][..=below(3)],
        &["d1", "d2", "d3"][..=below(3)],
    );
    let (anyone, keys) = ([vans, vans, depots].concat(), &KEYS[..[1, 4, 6][below(3)]]);
    let mut forms =
        vec!["V wipe", "V wipe", "V slip K", "V sync D", "V sync D", "V send D", "V get D", "D send D"];
    for group in [
        &["D reject", "D reject"][..],
        &["D accept"],
        &["D reject K"],
        &["D sync D"],
        &["D night"],
        &["W put K", "W put K", "V blank K"],
        &["W revert N", "W revert N K", "V revert-all W"],
        &["D put K", "v3 get D", "v3 revert N", "v3 send D"],
        &["V undo"],
        &["V sync V", "V send V", "V merge V", "v1 send v2", "v2 merge v1"],
    ] {
        forms.extend(if below(5) < 3 { group } else { &[] });
    }
    if seed >= FIRST_WITH_RESTORES {
        forms.extend(["D back-up", "D restore"]);
    }
    if seed >= FIRST_WITH_RUNS {
        forms.extend(["D reject-all"]);
    }
    let steps = (0..[12, 20, 30][below(3)]).map(|_| {
        let words = forms[below(forms.len())].split(' ').map(|word| {
            let choices: &[&str] = match word {
                "V" => vans,
                "D" => depots,
                "W" => &anyone,
                "K" => keys,
                "N" => &["0", "0", "1", "2"],
                _ => &[word],
            };
            choices[below(choices.len())]
        });
        words.collect_vec().join(" ")
    });
    steps.collect_vec().join("; ")
}

/// Plays a history, and then has all work reach every depot and be decided. Gives the kinds of thing that happened.
pub fn play_review(history: &str) -> Checked<BTreeSet<String>> {
    play(Yard::new(history)?, history)
}

/// The same, printing each step with the commits that it makes, and what its depots have then merged and hold.
pub fn trace_review(history: &str) -> Checked {
    play(Yard { is_verbose: true, ..Yard::new(history)? }, history).map(drop)
}

fn play(mut yard: Yard, history: &str) -> Checked<BTreeSet<String>> {
    for step in history.split(';').filter(|step| !step.trim().is_empty()) {
        yard.take(step)?;
    }
    yard.finish()?;
    Ok(yard.record.happened)
}

/// A history that goes wrong in the same way, and from which no step can be left out.
pub fn shrink_review(history: &str, violation: Violation) -> (String, Violation) {
    crate::search::shrink_text(history, violation, |trial| play_review(trial).err())
}

struct Yard {
    machines: BTreeMap<String, Machine>,
    /// Each depot's last backup.
    backups: BTreeMap<String, Image>,
    /// The disks that restores have replaced. They turn up at the end, so that no commit has to be written off.
    old_disks: Vec<Machine>,
    clock: Clock,
    record: Record,
    /// What each machine could undo, oldest first. `None` is a merge.
    moves: BTreeMap<String, Vec<Option<Move>>>,
    /// Every value is written only once.
    values: std::ops::RangeFrom<u32>,
    is_verbose: bool,
}

impl Yard {
    fn new(history: &str) -> Checked<Yard> {
        let clock = Clock::default();
        let first = Machine::found("d1", &clock)?;
        first.replica.branch("main")?.save(KEYS.map(|key| Edit::put(key, "first")))?;
        first.replica.review().set_policy(ReviewPolicy {
            deletes: Some(MOST_DELETES as u64),
            deletes_percent: 0,
            edits: Some(MOST_EDITS as u64),
            members: [NAMED.into()].into(),
        })?;
        first.replica.integrate()?;
        let (mut machines, mut record) = (BTreeMap::new(), Record::default());
        for name in ["d2", "d3", "v1", "v2", NAMED].into_iter().filter(|name| history.contains(name)) {
            let role = if name.starts_with('d') { Role::Depot } else { Role::Van };
            machines.insert(name.into(), first.enlist(name, role, &clock)?);
        }
        record.learn_from(&first.replica, &Command::Other)?;
        machines.insert("d1".into(), first);
        let restored = machines.iter().filter(|(name, _)| history.contains(&format!("{name} restore")));
        let backups =
            restored.map(|(name, it)| Ok((String::clone(name), it.back_up()?))).collect::<Checked<_>>()?;
        Ok(Yard {
            machines,
            backups,
            old_disks: Vec::new(),
            clock,
            record,
            moves: BTreeMap::new(),
            values: 1..,
            is_verbose: false,
        })
    }

    fn take(&mut self, step: &str) -> Checked {
        let words = step.split_whitespace().collect_vec();
        let [name, verb, ref rest @ ..] = words[..] else {
            return Err(Fault::Failed.with("a step is too short"));
        };
        self.clock.tick(1);
        let machine =
            self.machines.get(name).ok_or_else(|| Fault::Failed.with(format!("{name} is no machine")))?;
        let setting = Setting::of(&machine.replica)?;
        let command = match self.act(name, verb, rest, &setting)? {
            None => Command::Other,
            Some((command, Err(error)))
                if matches!(error.kind(), ErrorKind::Invalid | ErrorKind::NotFound) =>
            {
                self.record.judge_refusal(name, &command, &setting, &error)?;
                Command::Other
            }
            Some((command, done)) => {
                done?;
                self.record.happened.insert(verb.into());
                command
            }
        };
        let mut made = BTreeSet::new();
        let touched =
            Vec::from_iter(words.iter().filter_map(|word| Some(&self.machines.get(*word)?.replica)));
        for replica in &touched {
            if replica.role() == Role::Depot {
                replica.integrate()?;
            }
            made.extend(self.record.learn_from(replica, &command)?);
        }
        if self.is_verbose {
            println!("{}: {made:?}", step.trim());
            for depot in touched.iter().filter(|it| it.role() == Role::Depot) {
                let holds =
                    depot.review().holds()?.into_iter().map(|it| (it.commit, it.reason)).collect_vec();
                println!(
                    "  {} merged {:?}, and holds {holds:?}",
                    depot.name(),
                    record::steps(&record::log(&depot.status()?.mainline)?)
                );
            }
        }
        self.record.judge_command(name, &command, &setting, &made)?;
        if matches!(command, Command::Revert { .. }) && !made.is_empty() {
            self.moves.remove(name);
        }
        self.record.judge_releases(touched.iter().copied().filter(|it| it.role() == Role::Depot))?;
        let mut depots_first = touched.iter().sorted_by_key(|it| it.role() == Role::Van);
        depots_first.try_for_each(|replica| self.record.judge(replica))?;
        match touched[..] {
            [van, depot] if verb == "sync" && van.role() != depot.role() => {
                self.record.judge_telling(van, depot)
            }
            _ => Ok(()),
        }
    }

    fn names(&self, role: Role) -> Vec<String> {
        self.machines
            .iter()
            .filter(|(_, it)| it.replica.role() == role)
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Has the depots meet until nothing changes. They must then agree on mainline, with no decision by anyone.
    fn gather(&mut self) -> Checked {
        let (depots, mut before) = (self.names(Role::Depot), Vec::new());
        loop {
            self.names(Role::Van)
                .iter()
                .chain(&depots)
                .try_for_each(|name| self.take(&format!("{name} sync d1")))?;
            let mainline =
                |name: &String| Ok(self.machines[name].replica.status()?.mainline.origin().mainline);
            let after = depots.iter().map(mainline).collect::<Checked<Vec<_>>>()?;
            if std::mem::replace(&mut before, after) == before {
                return Fault::Order
                    .unless(before.iter().all_equal(), || "depots that have met differ".into());
            }
        }
    }

    /// Each decision must bring the end nearer, whichever it is.
    fn finish(&mut self) -> Checked {
        for old in std::mem::take(&mut self.old_disks) {
            self.machines.insert("d0".into(), old);
            self.take("d1 get d0")?;
            self.machines.remove("d0");
        }
        self.gather()?;
        let depot = self.machines["d1"].replica.clone();
        let unmerged = |it: &Replica| -> Checked<Vec<CommitId>> {
            Ok(it.status()?.inbox.iter().map(|it| it.id).collect())
        };
        for _ in 0..3 * unmerged(&depot)?.len() {
            let Some(work) = depot.review().held()?.into_iter().next() else { break };
            self.take(if work.hold.commit.hash.0[0] % 4 == 0 { "d1 accept" } else { "d1 reject" })?;
        }
        self.gather()?;
        for (name, machine) in &self.machines {
            let left = unmerged(&machine.replica)?;
            Fault::Stuck.unless(left.is_empty(), || format!("{name} still has {left:?}"))?;
        }
        Ok(())
    }
}
