//! Nights in which crews make slips, and operators at depots that are cut off from each other decide about them.
//!
//! A rejection goes into the model as a revert of each write that it names, or as a cut if the crew had saved the key
//! before it deleted it. So every other check applies as usual.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use larch_model::Sides;
use larch_model::oracle::{Deed, Intent, Occasion, Sight};
use larch_workload::Random;
use larchdb::{Bytes, CommitId, Edit, Error, KeyRange, PolicyChange, Rejecting, Replica, Role, SaveSpan};
use tokio::time::sleep;

use crate::crew::Task;
use crate::faults::Fault;
use crate::machine::Machine;
use crate::model::{Commit, Commits, Contents, History, sides};
use crate::outages::{ALL_NIGHT, until};
use crate::scenario::{Plan, stage};
use crate::violation::{Checked, Problem};
use crate::world::{Shared, World};
use crate::{Check, trace};

const KEYS: u64 = 120;
/// The fleet's limit on a day's deletions.
const MOST_DELETES: usize = 5;
const FAULTS: [Fault; 7] =
    [Fault::Cut, Fault::Split, Fault::Pause, Fault::Slow, Fault::Kill, Fault::Power, Fault::FailedWrite];

/// What operators have decided, anywhere.
#[derive(Default)]
pub struct Decisions {
    /// Whether the fleet has the policy.
    is_in_force: bool,
    accepted: BTreeSet<CommitId>,
    /// For each commit, the rejections that name it.
    pub rejections: BTreeMap<CommitId, BTreeSet<CommitId>>,
    /// The date towards whose limit each commit counts.
    pub dates: BTreeMap<CommitId, u64>,
    /// The last value that each commit's saves gave each key. It stands if a deletion after it is rejected.
    pub last_values: BTreeMap<CommitId, Contents>,
    /// For each commit, the keys that each of its saves deleted, if that deleted any.
    pub deletions: BTreeMap<CommitId, Vec<BTreeSet<Bytes>>>,
    /// For each commit's write to a key, the rejections that withdraw it.
    withdrawn: BTreeMap<(CommitId, Bytes), BTreeSet<CommitId>>,
}

impl History {
    /// A mainline has no commit that passes the limit by itself, unless that was accepted or rejections of all its
    /// deletions are there too.
    pub fn check_reviewed(&self, commits: &Commits) -> Checked {
        let Decisions { is_in_force, accepted, withdrawn, .. } = &self.decisions;
        for id in commits.iter().filter(|id| *is_in_force && !accepted.contains(id)) {
            let is_gone =
                |it: &Deed| withdrawn.get(&(*id, it.key.clone())).is_some_and(|by| !by.is_disjoint(commits));
            let is_slip =
                self.commits[id].author.starts_with("van") && self.deletions(*id).count() > MOST_DELETES;
            Check::SlipsAreHeld.require(!is_slip || self.deletions(*id).all(is_gone), || {
                format!("{id:?} merged, and nobody accepted it")
            })?;
        }
        if *is_in_force { self.check_days(commits) } else { Ok(()) }
    }

    /// Nor do a crew's small commits pass it together, on one date and since the last that was accepted.
    fn check_days(&self, commits: &Commits) -> Checked {
        let Decisions { accepted, rejections, dates, .. } = &self.decisions;
        let by_crews = commits.iter().filter(|id| self.commits[id].author.starts_with("van"));
        for (author, own) in by_crews.into_group_map_by(|id| &self.commits[id].author).into_iter().sorted() {
            // Whether the crew found the key there, and the date on which it has deleted it for good.
            let mut keys = BTreeMap::new();
            let fresh_start = own.iter().copied().rfind(|id| accepted.contains(id));
            for id in own {
                let counts = Some(id) > fresh_start && !rejections.contains_key(id);
                for deed in self.oracle.writes_of(*id) {
                    let was_there = !deed.shown.0.contains(&larch_model::Value::Absent);
                    let deletes = counts && self.deletions(*id).any(|it| it.key == deed.key);
                    keys.entry(&deed.key).or_insert((was_there, None)).1 =
                        dates.get(id).filter(|_| deletes && was_there);
                }
            }
            let deleted = keys.into_values().filter_map(|(was_there, date)| date.filter(|_| was_there));
            let most = deleted.counts().into_values().max().unwrap_or_default();
            Check::SlipsAreHeld.require(most <= MOST_DELETES, || {
                format!("{most} deletions of one day by {author} merged")
            })?;
        }
        Ok(())
    }

    /// A plain rejection takes every deletion of a save that passes the limit alone. The depot has the commits `here`.
    fn check_wipes_are_rejected(&self, id: CommitId, here: &BTreeSet<CommitId>) -> Checked {
        let is_wiped = |key: &Bytes| {
            self.decisions
                .deletions
                .get(&id)
                .into_iter()
                .flatten()
                .rfind(|it| it.contains(key))
                .is_some_and(|it| it.len() > MOST_DELETES)
        };
        let is_gone = |key: &Bytes| {
            self.decisions.withdrawn.get(&(id, key.clone())).is_some_and(|by| !by.is_disjoint(here))
        };
        let spared = self.deletions(id).find(|it| is_wiped(&it.key) && !is_gone(&it.key));
        Check::SlipsAreHeld.require(spared.is_none(), || format!("rejecting {id:?} spares {spared:?}"))
    }

    fn deletions(&self, id: CommitId) -> impl Iterator<Item = &Deed> {
        let absent = Sides::from(larch_model::Value::Absent);
        self.oracle.writes_of(id).filter(move |deed| deed.written == absent && deed.shown != absent)
    }
}

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    let plan = Plan {
        depots: random.pick(&[2, 2, 3]),
        vans: random.pick(&[3, 3, 4]),
        serving_vans_in_four: 4,
        remote_vans_in_three: 1,
        has_fixed_addresses: true,
        imported_keys: KEYS,
        hot_keys: 3,
        slow_jobs_in_sixteen: random.pick(&[0, 0, 2]),
        faults: FAULTS.into_iter().filter(|_| random.below(2) == 0).collect(),
        ..Plan::default()
    };
    stage(plan, random, async |world| _ = night(world).await).await;
}

async fn night(world: &Shared) -> Option<()> {
    until(world, |it| (!it.machines.iter().all(Machine::is_running)).then(|| "a clone has not ended".into()))
        .await?;
    world.borrow_mut().set_policy()?;
    let lacks_it = |it: &Machine| {
        let policy = it.replica.as_ref().and_then(|replica| replica.review().policy().ok());
        it.role == Role::Depot && policy.is_none_or(|policy| policy.deletes != Some(MOST_DELETES as u64))
    };
    until(world, |it| it.all(lacks_it).pop().map(|_| "a depot has not heard of the policy".into())).await?;

    // Slips that come before the cut reach every depot, so that operators may disagree about them.
    let (careful, careless) =
        world.borrow().all(|it| it.role == Role::Van).split_first().map(|(a, b)| (*a, b.to_vec()))?;
    for (round, is_apart) in [false, true, true].into_iter().enumerate() {
        if round == 1 {
            world.borrow_mut().part_depots(ALL_NIGHT);
        }
        let actions = world.borrow_mut().random.below(14);
        for _ in 0..actions {
            world.borrow_mut().act_under_review(&careless, is_apart);
            let gap = world.borrow_mut().some_time(20_000);
            sleep(gap).await;
        }
        // Nobody decides anything meanwhile.
        until(world, |it| (!it.machines[careful].is_running()).then(|| "a van has not started".into()))
            .await?;
        world
            .borrow_mut()
            .commit_on_default_branch(careful, vec![Edit::put(format!("careful-{round}"), "a")]);
        until(world, |it| (!it.has_day_of(careful, careful)).then(|| "a hold delays another crew".into()))
            .await?;
        if world.borrow().holds().next().is_some() {
            trace::note("review: a crew's work merges while another's is held", "");
        }
    }
    Some(())
}

impl World {
    fn set_policy(&mut self) -> Option<()> {
        let change = PolicyChange { deletes: Some(MOST_DELETES as u64), ..PolicyChange::default() };
        let set = self.machines[0].replica.as_ref()?.review().set_policy(change);
        self.history.decisions.is_in_force = true;
        self.judge(0, set.map(drop).map_err(Problem::from))
    }

    fn commit_on_default_branch(&mut self, van: usize, edits: Vec<Edit>) {
        self.save_on_default_branch(van, edits);
        self.work(van, Task::Commit);
    }

    fn act_under_review(&mut self, careless: &[usize], may_decide: bool) -> Option<()> {
        let van =
            self.choose(careless.iter().copied().filter(|&it| self.machines[it].is_running()).collect_vec())?;
        let first = self.random.below(KEYS - 8);
        let key = |offset: u64| format!("key-{:03}", first + offset);
        let good = Edit::put(key(8), self.random.pick(&["good", "better"]));
        match self.random.below(10) {
            0..2 => {
                self.commit_on_default_branch(van, (0..8).map(key).map(Edit::delete).chain([good]).collect())
            }
            2 => self.commit_on_default_branch(van, (0..3).map(key).map(Edit::delete).collect()),
            3 => self.commit_on_default_branch(van, vec![good]),
            4 => {
                let task = self.random.pick(&[Task::Save, Task::Save, Task::Resolve]);
                self.work(van, task)
            }
            5..7 => {
                let fault = self.choose(self.plan.faults.clone())?;
                self.inflict(fault)?
            }
            _ if may_decide => self.decide()?,
            _ => {}
        }
        Some(())
    }

    /// Each held commit, with a depot that holds it.
    fn holds(&self) -> impl Iterator<Item = (usize, CommitId)> {
        let depots = self.all(|it| it.role == Role::Depot && it.is_running()).into_iter();
        depots.flat_map(|depot| {
            let holds = self.machines[depot].replica.iter().flat_map(|it| it.review().holds()).flatten();
            holds.map(move |hold| (depot, hold.commit))
        })
    }

    /// An operator at some depot accepts or rejects something that is held there, whatever another has done.
    pub fn decide(&mut self) -> Option<()> {
        self.history.decisions.is_in_force.then_some(())?;
        // A disk that may fail could leave the decision half known.
        let holds = self
            .holds()
            .filter(|(depot, _)| !self.has_faults || !self.machines[*depot].is_ailing)
            .collect_vec();
        let (depot, id) = self.choose(holds)?;
        let replica = self.machines[depot].replica.clone()?;
        trace::speak_as(replica.name());
        // Both commands merge first, and a rejection is made on the mainline that this leaves.
        self.judge(depot, replica.integrate().map_err(Problem::from))?;
        self.audit(depot);
        self.holds().contains(&(depot, id)).then_some(())?;
        let decided = if self.one_in(2) { self.accept(&replica, id) } else { self.reject(&replica, id) };
        self.judge(depot, decided);
        self.end_turn(depot, "merging");
        let Decisions { accepted, rejections, .. } = &self.history.decisions;
        if accepted.contains(&id) && rejections.contains_key(&id) {
            trace::note("review: one depot accepts what another rejects", id);
        } else if rejections.get(&id).is_some_and(|by| by.len() > 1) {
            trace::note("review: two depots reject one commit", id);
        }
        Some(())
    }

    fn note_decision(&self, verb: &str, id: CommitId) {
        trace::note(
            &format!(
                "operator: {verb} held work{}",
                if self.are_depots_apart() { " while cut off" } else { "" }
            ),
            id,
        );
    }

    fn accept(&mut self, depot: &Replica, id: CommitId) -> Checked {
        self.note_decision("accepts", id);
        self.history.decisions.accepted.insert(id);
        Ok(depot.accept(&[id]).map(drop)?)
    }

    /// Whether the commit has just been freed, or had seen work that the depot has yet to merge.
    fn is_beyond(&self, depot: &Replica, id: CommitId) -> Checked<bool> {
        let merged: BTreeSet<_> = depot.status()?.mainline.log()?.map_ok(|it| it.id).try_collect()?;
        Ok(depot.review().held_commit(id)?.is_none() || !self.history.commits[&id].saw.is_subset(&merged))
    }

    /// A plain rejection comes first. If that has no deletion left to take, the operator names all the commit's saves.
    fn reject(&mut self, depot: &Replica, id: CommitId) -> Checked {
        let rejection = match depot.review().reject(id, KeyRange::ALL, "") {
            Err(error @ Error::Invalid(_)) if self.is_beyond(depot, id)? => {
                trace::note("operator: is told no", error);
                return Ok(());
            }
            Err(Error::Invalid(why))
                if why.contains("name the span") && self.history.deletions(id).count() == 0 =>
            {
                None
            }
            rejected => rejected?.rejection,
        };
        rejection.map_or(Ok(()), |it| self.note_rejection(depot, it, id, false))?;
        let status = depot.status()?;
        let mut here: BTreeSet<_> = status.mainline.log()?.map_ok(|it| it.id).try_collect()?;
        here.extend(status.inbox.iter().map(|it| it.id));
        self.history.check_wipes_are_rejected(id, &here)?;
        if rejection.is_some() || self.is_beyond(depot, id)? {
            return Ok(());
        }
        let last = depot.show(&id.to_string())?.saves()?.len() as u32 - 1;
        let all = Rejecting { saves: Some(SaveSpan { first: 0, last }), ..Rejecting::default() };
        let rejection = depot.review().reject_some(id, &all)?.rejection;
        rejection.map_or(Ok(()), |it| self.note_rejection(depot, it, id, true))
    }

    fn note_rejection(
        &mut self,
        depot: &Replica,
        rejection: CommitId,
        held: CommitId,
        is_named: bool,
    ) -> Checked {
        self.note_decision("rejects", held);
        self.history.add_rejection(depot, rejection, held, is_named)
    }
}

impl History {
    /// It must withdraw no write but a deletion, unless the `held` commit `is_named` whole. Then it must take all of that.
    fn add_rejection(&mut self, depot: &Replica, id: CommitId, held: CommitId, is_named: bool) -> Checked {
        let commit = depot.show(&id.to_string())?;
        let (base, parents) = commit.base().expect("a depot keeps its own commit");
        let mainline = self
            .mainlines
            .get(&base)
            .ok_or_else(|| Problem::of(Check::CommitsStay, format!("{id:?} has no base")))?;
        let merged = BTreeSet::clone(&mainline.commits);
        let seen = parents.iter().flat_map(|it| self.commits[it].saw.iter().chain([it]));
        let sight = Sight { pending: seen.filter(|it| !merged.contains(it)).copied().collect(), merged };
        let mut withdrawn = BTreeSet::new();
        for marked in commit.marks(KeyRange::ALL)? {
            let (key, mark) = marked?;
            for &target in mark.targets() {
                // Naming a save that a later one replaced changes nothing.
                let saves = depot.show(&target.to_string())?.saves_to(&key)?;
                let takes_the_last = saves.last().is_none_or(|(save, _)| mark.withdraws(target, *save));
                withdrawn.extend(takes_the_last.then(|| (target, key.clone())));
            }
        }
        let mut kept = BTreeMap::new();
        for place @ (target, key) in &withdrawn {
            let saved = self.decisions.last_values.get(target).and_then(|it| it.get(key));
            let cancels_out = saved.is_some() && self.oracle.writes_of(*target).all(|it| it.key != key);
            let deletes = self.deletions(*target).any(|deed| deed.key == key) || cancels_out;
            kept.extend(saved.filter(|_| deletes && !is_named).map(|it| (place.clone(), it.clone())));
            let is_own = self.commits[target].author == self.commits[&held].author;
            let is_due = if is_named { *target == held } else { is_own && deletes };
            Check::SlipsAreHeld
                .require(is_due, || format!("{id:?} withdraws the good edit of {key:?} in {target:?}"))?;
        }
        withdrawn
            .iter()
            .for_each(|place| _ = self.decisions.withdrawn.entry(place.clone()).or_default().insert(id));
        let is_spared =
            |deed: &&Deed| is_named && !self.decisions.withdrawn.contains_key(&(held, deed.key.clone()));
        let spared = self.oracle.writes_of(held).find(is_spared);
        Check::SlipsAreHeld.require(spared.is_none(), || format!("{id:?} spares {spared:?}"))?;

        for (target, key) in withdrawn {
            self.decisions.rejections.entry(target).or_default().insert(id);
            let write = self.oracle.writes_of(target).find(|it| it.key == key).cloned();
            let kept = kept.remove(&(target, key.clone()));
            let held = sides(&self.mainlines[&base].contents, &key).clone();
            let mut marks =
                depot.show(&target.to_string())?.marks(KeyRange::ALL)?.collect_vec().into_iter().flatten();
            let is_put_back = marks.any(|(marked, mark)| marked == key && !mark.targets().is_empty());
            let (intent, shown, written) = match (write, kept) {
                (Some(write), Some(kept)) if write.shown != kept => {
                    trace::note("review: a rejection leaves an earlier save", target);
                    self.oracle.record_cut(id, target, key, kept);
                    continue;
                }
                // A key that was added and deleted again has no write to cut.
                (None, Some(kept)) => (Intent::Put, larch_model::Value::Absent.into(), kept),
                (write, _) => (
                    if is_put_back { Intent::Cancel(target) } else { Intent::Revert(target) },
                    write.map(|it| it.written).unwrap_or_default(),
                    Sides::default(),
                ),
            };
            let deed = Deed { key, intent, shown, written };
            let occasion = Occasion { commit: id, author: depot.name(), sight: &sight, grain: self.grain };
            self.oracle.record(occasion, deed, Some(&held));
        }
        let saw: Commits = Rc::new(sight.all().copied().collect());
        let follows =
            saw.iter().flat_map(|id| self.commits[id].follows.iter().chain([id])).copied().collect();
        self.commits.insert(id, Commit { author: depot.name().into(), saw, follows });
        Ok(())
    }
}
