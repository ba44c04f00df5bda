//! Work that travels in files: to the right replica or the wrong one, at once or long after, whole or damaged.

use std::collections::BTreeSet;
use std::io::Write;
use std::rc::Rc;

use larchdb::bundle::{Bundle, Scope};
use larchdb::{CommitId, Error, MainlineId, Refusal, Replica, Role};
use tempfile::NamedTempFile;

use crate::audit::holds;
use crate::machine::Machine;
use crate::violation::Problem;
use crate::world::World;
use crate::{Check, trace};

/// A bundle that somebody has made.
pub struct Carried {
    bytes: Vec<u8>,
    bundle: Bundle,
    is_whole: bool,
    maker: usize,
    /// The maker's own commits that no depot had merged.
    unmerged: Vec<CommitId>,
    /// Those of them that are bulk loads.
    bulk: Vec<CommitId>,
}

impl World {
    pub fn carry_bundles(&mut self, index: usize) -> Option<()> {
        let other = self.any(Machine::is_running)?;
        match self.random.below(4) {
            0 => self.exchange_bundles(index, other),
            1 => {
                let earlier = self.choose(self.history.mainlines.keys().copied().collect::<Vec<_>>())?;
                let answered = self.choose(self.bundles.clone()).map(|it| reply_to(&it));
                let scopes = [Scope::Commits, Scope::Whole, Scope::Whole, Scope::Since(earlier)];
                let scope = self.choose(scopes.into_iter().chain(answered))?;
                self.make_bundle(index, &scope).map(drop)
            }
            _ => {
                let carried = self.choose(self.bundles.clone())?;
                if self.one_in(4) {
                    self.apply_damaged(index, &carried)
                } else {
                    self.apply(index, &carried, false).map(drop)
                }
            }
        }
    }

    /// The four commands of the manual. A fresh reply always fits, and brings a van the maker's mainline.
    pub fn exchange_bundles(&mut self, near: usize, far: usize) -> Option<()> {
        let out = self.make_bundle(near, &Scope::Commits)?;
        let had = self.machines[near].known.commits.clone();
        let stuck = self.apply(far, &out, true)?;
        let back = self.make_bundle(far, &reply_to(&out))?;
        let stuck = stuck + self.apply(near, &back, true)?;
        trace::note("bundle: goes there and back", "");
        self.check_second_copies(near, far, &(&*self.machines[far].known.commits - &had))?;
        let (near_machine, far_machine) = (&self.machines[near], &self.machines[far]);
        let (ours, theirs) = (&near_machine.known.commits, &far_machine.known.commits);
        let is_plain = !near_machine.is_ailing && !far_machine.is_ailing;
        let is_due = is_plain && far_machine.role == Role::Depot && self.history.written_off.is_empty();
        let is_behind = ours.is_subset(theirs) && ours != theirs;
        let detail = || format!("a reply left it at {ours:?}, behind {theirs:?}");
        self.judge(near, Check::BundlesDeliver.require(!(is_due && is_behind), detail))?;

        // A mainline goes no further once the key that signed it is gone.
        let is_for_van = far_machine.role == Role::Van;
        let is_due = is_plain && is_for_van && !self.has_changed_keys && self.history.written_off.is_empty();
        let is_ahead = theirs.is_subset(&had) && *theirs != had;
        let detail = || format!("a round left it at {theirs:?}, behind {had:?}, and did not say so");
        self.judge(far, Check::BundlesDeliver.require(!(is_due && is_ahead && stuck == 0), detail))
    }

    fn make_bundle(&mut self, maker: usize, scope: &Scope) -> Option<Rc<Carried>> {
        let mut bytes = Vec::new();
        let made =
            self.command(maker, "writing a bundle", |replica| replica.write_bundle(scope, &mut bytes))?;
        let bundle = match made {
            Err(Error::NotRetained(_)) if matches!(scope, Scope::Since(_)) => return None,
            Err(Error::Refused(ref refusal)) if self.explains(refusal) => return None,
            Err(Error::HistoryToCome(_)) if self.machines[maker].known.lacks_history => return None,
            Err(error) if self.is_holding_off(maker, &error) => return None,
            made => self.judge(maker, made.map_err(Problem::from))?,
        };
        trace::note(
            "bundle: is made",
            format_args!("{} {:?} {:?}", bundle.commits, bundle.base, bundle.mainline),
        );
        let (machine, is_whole) = (&self.machines[maker], matches!(scope, Scope::Whole));
        let branch = machine.known.branches.get(machine.replica.as_ref()?.default_branch())?;
        let is_unmerged = |id: &&CommitId| {
            self.history.commits[id].author == machine.name && !self.history.merged_at.contains_key(id)
        };
        let is_sender = !is_whole && machine.role == Role::Van;
        let unmerged: Vec<_> =
            branch.sealed.commits.iter().filter(|_| is_sender).filter(is_unmerged).copied().collect();
        let replica = machine.replica.as_ref()?;
        let is_bulk = |id: &&CommitId| replica.show(&id.to_string()).is_ok_and(|it| it.is_bulk());
        let bulk = unmerged.iter().filter(|_| self.plan.follows_copies).filter(is_bulk).copied().collect();
        self.bundles.push(Rc::new(Carried { bytes, bundle, is_whole, maker, unmerged, bulk }));
        self.bundles.last().cloned()
    }

    /// Gives how many commits were said to be stuck.
    fn apply(&mut self, index: usize, carried: &Carried, must_fit: bool) -> Option<u64> {
        let before = self.standing(index);
        let accepted = BTreeSet::from_iter(self.history.merged_at.keys().chain(&self.accepted).copied());
        let base = carried.bundle.bulk_base.filter(|_| !carried.bulk.is_empty());
        let (lacks_base, applied) = self.command(index, "applying a bundle", |replica| {
            let lacks_base = base.is_some_and(|base| replica.snapshot(&base.to_string()).is_err());
            (lacks_base, replica.apply_bundle(&carried.bytes[..]))
        })?;
        let kind = match &applied {
            Err(Error::Invalid(_)) if !must_fit => "bundle: does not fit",
            Err(Error::Refused(refusal)) if self.explains(refusal) => "bundle: is refused",
            Err(error) if self.is_holding_off(index, error) => "bundle: is held off",
            _ => {
                trace::note(
                    "bundle: is applied",
                    format_args!("{:?}", applied.as_ref().map(|it| it.mainline)),
                );
                let stuck = self.judge(index, applied.map_err(Problem::from))?.commits_stuck;
                return self.check_taken(index, carried, lacks_base, stuck).map(|()| stuck);
            }
        };
        let error = applied.err()?;
        self.machines[carried.maker].is_told_to_rekey |= error.to_string().contains("larch rekey");
        // A depot keeps the barred commits of a dead key's bundle, and merges those that the fleet had accepted.
        let may_move = self.machines[index].role == Role::Depot
            && carried.bundle.commits > 0
            && matches!(
                error,
                Error::Refused(
                    Refusal::Revoked { .. } | Refusal::IssuerRevoked { .. } | Refusal::KeyReplaced { .. }
                )
            );
        trace::note(kind, error);
        let merged = Vec::from_iter(self.history.merged_at.keys().copied());
        self.check_unmoved(index, before, |before, after| {
            let is_no_news = |id| accepted.contains(id) || before.1.contains(id);
            before == after || may_move && merged.iter().chain(&after.1).all(is_no_news)
        });
        None
    }

    fn apply_damaged(&mut self, index: usize, carried: &Carried) -> Option<()> {
        let mut bytes = carried.bytes.clone();
        let at = self.random.below(bytes.len() as u64) as usize;
        match self.random.below(3) {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1 << self.random.below(8),
            _ => bytes.push(0),
        }
        let before = self.standing(index);
        let applied = self.command(index, "applying a bundle", |replica| replica.apply_bundle(&bytes[..]))?;
        trace::note("bundle: is damaged", format_args!("{:?}", applied.as_ref().err().map(Error::to_string)));
        self.judge(
            index,
            Check::BundlesDeliver.require(applied.is_err(), || "it took a damaged bundle".into()),
        )?;
        // Whole steps before the damage may be kept, but never the last.
        let last = carried.bundle.mainline;
        self.check_unmoved(index, before, |before, after| {
            before == after || last.is_some_and(|it| it != after.0)
        })
    }

    /// Only a bulk load may be left for the next round, if the mainline that it needs was not there. That must be reported.
    fn check_taken(&self, index: usize, carried: &Carried, lacks_base: bool, stuck: u64) -> Option<()> {
        let machine = &self.machines[index];
        let Some(replica) = machine.replica.as_ref().filter(|_| !machine.is_ailing) else { return Some(()) };
        let is_here = |id: &&CommitId| machine.known.commits.contains(id) || holds(replica, **id);
        let lacking =
            carried.unmerged.iter().filter(|id| !is_here(id) && !self.machines[carried.maker].has_left);
        let (left, lacking): (Vec<&CommitId>, Vec<_>) =
            lacking.partition(|id| lacks_base && carried.bulk.contains(id));
        left.iter().for_each(|id| trace::note("bundle: leaves a bulk load for the next round", id));
        let is_right = lacking.is_empty() && left.len() as u64 <= stuck;
        let detail = || format!("it lacks {lacking:?}, has left {left:?} for later, and reports {stuck}");
        self.judge(index, Check::BundlesDeliver.require(is_right, detail))
    }

    fn check_unmoved(
        &self,
        index: usize,
        before: Option<Standing>,
        is_allowed: impl Fn(&Standing, &Standing) -> bool,
    ) -> Option<()> {
        let (before, after) = (before?, self.standing(index)?);
        let detail = || format!("a refused bundle took it from {before:?} to {after:?}");
        self.judge(index, Check::BundlesDeliver.require(is_allowed(&before, &after), detail))
    }

    /// `None` if the disk may yet complete a write that failed.
    fn standing(&self, index: usize) -> Option<Standing> {
        let machine = &self.machines[index];
        let status = machine.replica.as_ref().filter(|_| !machine.is_ailing)?.status().ok()?;
        Some((status.mainline.origin().mainline, status.inbox.iter().map(|entry| entry.id).collect()))
    }

    fn is_holding_off(&self, index: usize, error: &Error) -> bool {
        self.machines[index].known.is_unconfirmed && error.to_string().contains("members --confirm")
    }

    /// Whether the member that it names may have been shut out, or its certificate may seem to have lapsed.
    pub fn explains(&self, refusal: &Refusal) -> bool {
        let is_out = |name: &String| {
            let mut keys = self.machines.iter().filter(|it| it.name == *name).flat_map(|it| &it.all_keys);
            keys.any(|key| self.machines.iter().any(|it| it.known.revoked.contains(key)))
        };
        match refusal {
            Refusal::Expired { .. } => {
                self.machines.iter().any(|it| it.role == Role::Depot && it.has_wrong_clock())
            }
            Refusal::Revoked { name } | Refusal::KeyReplaced { name } => is_out(name),
            Refusal::IssuerRevoked { issuer, .. } => is_out(issuer),
            _ => false,
        }
    }

    /// Runs a command, perhaps into a fault of the disk. `None` if the machine is down.
    fn command<T>(&mut self, index: usize, activity: &str, run: impl FnOnce(&Replica) -> T) -> Option<T> {
        trace::speak_as(&self.machines[index].name);
        self.audit(index);
        let replica = self.machines[index].replica.clone()?;
        self.maybe_plan_disk_fault(index);
        let outcome = run(&replica);
        self.audit(index);
        self.end_turn(index, activity);
        self.machines[index].is_on.then_some(outcome)
    }

    /// Now and then, a whole bundle for a clone to start from. A clone reads it from a real file.
    pub fn some_seed(&mut self) -> Option<NamedTempFile> {
        let whole = Vec::from_iter(self.bundles.iter().filter(|it| it.is_whole).cloned());
        let carried = self.choose(whole).filter(|_| !self.one_in(4))?;
        trace::note("bundle: seeds a clone", format_args!("{:?}", carried.bundle.mainline));
        let mut file = NamedTempFile::new().expect("the temporary directory can be written");
        file.write_all(&carried.bytes).expect("the temporary directory has room");
        Some(file)
    }
}

/// A replica's mainline and inbox.
type Standing = (MainlineId, Vec<CommitId>);

fn reply_to(carried: &Carried) -> Scope {
    Scope::Reply(Box::new(carried.bundle.clone()))
}
