//! Reading a replica through its public API, and holding it to the model.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Either::{Left, Right};
use itertools::Itertools;
use larch_model::Value;
use larch_model::oracle::{Merge, Sight, Stint};
use larch_trust::PublicKey;
use larchdb::{CommitId, Hash, KeyRange, MainlineId, Mark, Origin, Replica, Role, Snapshot};

use crate::custody::Copies;
use crate::model::{BranchModel, Change, Commit, Commits, Contents, History, Made, Purpose, Seen};
use crate::violation::{Checked, Problem};
use crate::{Check, trace};

const REPORT: &str = "Report a mainline that no depot in reach has";
const WRITING_OFF: [&str; 2] = ["Write off lost commits", "Write off barred commits"];
const TELLING: [&str; 3] = [
    "Saves that cancelled out",
    "A merge that was undone",
    "A merge that was found on a copy of the replica",
];
const RESTATING: &str = "Provisional values that were saved as they stood";

/// What a disk is known to hold. A copy of the disk takes a copy of this with it.
#[derive(Clone, Default)]
pub struct Known {
    pub mainline: Option<MainlineId>,
    pub commits: Commits,
    pub revoked: BTreeSet<PublicKey>,
    pub branches: BTreeMap<String, BranchModel>,
    /// Whether the disk was restored, and so may make a commit that its original has made.
    pub is_copy: bool,
    /// Whether it was restored from copied files, and no crew has written to it since.
    pub is_unused_copy: bool,
    /// Whether it is a depot's that was restored from copied files, and its members have not been confirmed since.
    pub is_unconfirmed: bool,
    /// The local commits whose merge a commit of this disk has called undone.
    pub unmerged: BTreeSet<CommitId>,
    /// On a disk that is set aside: those whose merge the original could still undo.
    pub undoable: BTreeSet<CommitId>,
    /// Whether it is a depot's that says that it has history to come. It then counts as a copy only of what it holds.
    pub lacks_history: bool,
    pub copies: Copies,
    /// Each branch as it was last read in full. Forgetting one makes the next audit read it again.
    pub last_read: BTreeMap<String, (Origin, Hash)>,
}

impl Known {
    /// The replica is in another place than before, and so can tell that it is a copy.
    pub fn notice_copy(&mut self, author: &str) {
        self.is_unused_copy = true;
        self.branches.values_mut().for_each(|branch| branch.is_copied = true);
        if let Some(home) = self.branches.get_mut(&format!("crew/{author}")) {
            home.stint.tell(std::mem::take(&mut self.undoable), Merge::Copied);
        }
    }

    /// Checks whatever has changed since the last audit, and says whether a head moved.
    pub fn audit(&mut self, replica: &Replica, machine: usize, history: &mut History) -> Checked<bool> {
        let mut names = replica.branches()?;
        names.retain(|name| replica.role() == Role::Depot || name != "main");
        self.branches.retain(|name, branch| !branch.may_vanish || names.contains(name));
        let gone = self.branches.keys().find(|name| !names.contains(name));
        Check::SavesSurvive.require(gone.is_none(), || format!("branch {gone:?} is gone"))?;

        // Any branch may hold a commit that was just made on another, so all are recorded first.
        let mut moved = Vec::new();
        for name in names {
            let branch = self.audit_saves(replica, &name, history)?;
            moved.extend(branch.map(|branch| (name, branch)));
        }
        let has_moved = self.audit_mainline(replica, machine, history)? || !moved.is_empty();
        self.audit_reports(replica, history)?;
        for (name, branch) in moved {
            let seen = &branch.sealed;
            trace::note(
                "work: a branch moves",
                format_args!("{name} {:?} {:?}", seen.origin.mainline, seen.origin.commits),
            );
            history.check_view(seen, |key| replica.snapshot(&name)?.is_provisional(key))?;
            let may_vanish = self.branches.get(&name).is_some_and(|branch| branch.may_vanish);
            self.branches.insert(name, BranchModel { may_vanish, ..branch });
        }
        Ok(has_moved)
    }

    /// Returns the branch if it is new or has moved.
    fn audit_saves(
        &mut self,
        replica: &Replica,
        name: &str,
        history: &mut History,
    ) -> Checked<Option<BranchModel>> {
        let snapshot = replica.snapshot(name)?;
        let origin = snapshot.origin();
        let mark = (origin.clone(), snapshot.root());
        let branch = self.branches.get_mut(name);
        if self.last_read.get(name) == Some(&mark) && branch.as_ref().is_some_and(|it| it.doubts.is_empty()) {
            return Ok(None);
        }
        self.last_read.insert(name.into(), mark);
        let contents = contents_of(&snapshot)?;
        let branch = match branch {
            Some(branch) if !branch.has_moved(&origin) => {
                return branch.check_saves(history, contents).map(|()| None);
            }
            other => other,
        };

        let log: Vec<_> = snapshot.log()?.try_collect()?;
        let (merged, pending): (BTreeSet<_>, BTreeSet<_>) =
            log.iter().partition_map(|it| if it.in_mainline { Left(it.id) } else { Right(it.id) });
        let commits: Commits = Rc::new(log.iter().map(|entry| entry.id).collect());
        let mut sealed = (!origin.has_saves).then(|| contents.clone());
        let mut stint = Stint::default();
        if let Some(branch) = branch {
            let is_new = |id: &CommitId| !history.commits.contains_key(id);
            let own =
                log.iter().filter(|it| it.summary.branch == name && it.summary.author == replica.name());
            let new = own.map(|entry| entry.id).filter(is_new);
            let mut made: Vec<_> = new.map(|id| read_made(replica, id)).try_collect()?;
            // A write-off is made on mainline alone, after the saves are sealed, and so may be lower than their commit.
            made.sort_by_key(|it| (it.purpose == Purpose::WritesOff, it.id));
            if made.is_empty() && origin.has_saves && origin.mainline != branch.sealed.origin.mainline {
                let found = Seen { origin, sight: Sight { merged, pending }, commits, contents };
                return branch.followed_beneath(history, found, replica.status()?.unsealed_edits).map(Some);
            }
            let is_home = name == replica.default_branch();
            if !branch.may_shrink {
                history.check_covers(&branch.sealed.commits, &commits)?;
            } else if is_home {
                let inbox = replica.status()?.inbox.iter().map(|entry| entry.id).collect();
                let unmerged = &(&branch.sealed.sight.pending - &commits) - &inbox;
                branch.unmerge(&unmerged);
            }
            self.unmerged.extend(branch.stint.undone().filter(|_| !made.is_empty()));
            sealed = sealed.or_else(|| branch.under_saves(&origin, &made, &contents));
            let sight = Sight { merged: merged.clone(), pending: pending.clone() };
            let now =
                Seen { origin: origin.clone(), sight, commits: commits.clone(), contents: contents.clone() };
            branch.check_sealing(history, replica.name(), self.is_copy, made, origin.has_saves, &now)?;
            stint = branch.stint.clone();
            let gained = &pending - &branch.sealed.commits;
            stint.merge(gained.into_iter().filter(|_| is_home), &self.unmerged);
        }
        let unexplained = || Problem::of(Check::SavesSurvive, format!("{name} has saves that nobody made"));
        let (sight, sealed) = (Sight { merged, pending }, sealed.ok_or_else(unexplained)?);
        let mut moved =
            BranchModel { stint, ..BranchModel::new(Seen { origin, sight, commits, contents: sealed }) };
        moved.acknowledge(contents);
        Ok(Some(moved))
    }

    /// A van whose branch waits out a write-off reports its mainline by an empty commit that is on no branch.
    fn audit_reports(&self, replica: &Replica, history: &mut History) -> Checked {
        let own = self.branches.get(replica.default_branch()).map(|branch| branch.sealed.origin.mainline);
        if replica.role() == Role::Depot || history.written_off.is_empty() || own == self.mainline {
            return Ok(());
        }
        for id in replica.status()?.inbox.iter().map(|entry| entry.id) {
            if history.commits.contains_key(&id) {
                continue;
            }
            let commit = replica.show(&id.to_string())?;
            let base = commit.base().filter(|(_, parents)| parents.is_empty());
            let base = base.and_then(|(mainline, _)| history.mainlines.get(&mainline));
            let Some(base) = base.filter(|_| commit.entry.summary.message == REPORT) else { continue };
            let saw = base.commits.clone();
            let is_empty = change_of(replica, id)?.is_empty();
            Check::SavesSurvive.require(is_empty, || format!("the report {id:?} changes keys"))?;
            let follows =
                saw.iter().flat_map(|id| history.commits[id].follows.iter().chain([id])).copied().collect();
            history.commits.insert(id, Commit { author: replica.name().into(), saw, follows });
        }
        Ok(())
    }

    fn audit_mainline(&mut self, replica: &Replica, machine: usize, history: &mut History) -> Checked<bool> {
        let snapshot = match replica.role() {
            Role::Depot => replica.status()?.mainline,
            Role::Van => replica.snapshot("main")?,
        };
        let id = snapshot.origin().mainline;
        let lacked_history = std::mem::replace(&mut self.lacks_history, replica.history_to_come()?.is_some());
        if self.mainline == Some(id) && lacked_history == self.lacks_history {
            return Ok(false);
        }
        // A mainline's id covers its roots, so one that is known needs no second reading.
        if !history.mainlines.contains_key(&id) {
            let commits: BTreeSet<_> = snapshot.log()?.map_ok(|entry| entry.id).try_collect()?;
            let kind = if snapshot.conflict_count() > 0 { "with conflicts" } else { "without conflicts" };
            trace::note(&format!("work: a mainline is made {kind}"), format_args!("{id:?} {commits:?}"));
            history.add_mainline(id, Rc::new(commits), contents_of(&snapshot)?)?;
        }
        let commits = history.mainlines[&id].commits.clone();
        let dropped = self.commits.difference(&commits).find(|id| !history.written_off.contains(id));
        Check::CommitsStay.require(dropped.is_none(), || format!("its mainline lost {dropped:?}"))?;
        let new = commits.iter().filter(|id| lacked_history || !self.commits.contains(id));
        for &id in
            new.filter(|id| replica.role() == Role::Depot && (!self.lacks_history || holds(replica, **id)))
        {
            history.merged_at.entry(id).or_default().insert(machine);
        }
        (self.mainline, self.commits) = (Some(id), commits);
        Ok(true)
    }

    /// Reads every node that the replica retains.
    pub fn verify(&self, replica: &Replica) -> Checked {
        let damaged = replica.verify()?.damaged;
        Check::HeadsAreWhole.require(damaged.is_empty(), || format!("verify found {damaged:?}"))?;
        let claims_all = replica.role() == Role::Depot && replica.history_to_come()?.is_none();
        let lacking = self.commits.iter().find(|id| claims_all && !holds(replica, **id));
        Check::ChangesAreKept
            .require(lacking.is_none(), || format!("a depot lacks the change of {lacking:?}"))
    }
}

/// Whether the replica has the commit's change.
pub fn holds(replica: &Replica, id: CommitId) -> bool {
    replica.show(&id.to_string()).is_ok_and(|commit| commit.base().is_some())
}

fn read_made(replica: &Replica, id: CommitId) -> Checked<Made> {
    let commit = replica.show(&id.to_string())?;
    let written = || -> larchdb::Result<Contents> {
        commit.updates_as_made(KeyRange::ALL)?.map_ok(|it| (it.key, (&it.new).into())).try_collect()
    };
    let purpose = match commit.entry.summary.message.as_str() {
        RESTATING => Purpose::Restates(written()?),
        message if WRITING_OFF.contains(&message) => Purpose::WritesOff,
        message if TELLING.contains(&message) => Purpose::Tells,
        _ => Some(larch_model::oracle::cancellations(&commit)?)
            .filter(|it| !it.is_empty())
            .map_or(Purpose::Seals, Purpose::Cancels),
    };
    Ok(Made { id, date: commit.entry.summary.time / 86_400, change: change_of(replica, id)?, purpose })
}

/// The keys whose values a commit changed. A join leaves the old sides beside its own, and is a write even if the
/// key already had that side.
fn change_of(replica: &Replica, id: CommitId) -> Checked<Change> {
    let commit = replica.show(&id.to_string())?;
    let updates =
        commit.updates_as_made(KeyRange::ALL)?.map_ok(|it| (it.key, ((&it.old).into(), (&it.new).into())));
    let mut change: Change = updates.try_collect()?;
    let mut joined = BTreeSet::new();
    for marked in commit.marks(KeyRange::ALL)? {
        if let (key, Mark::Join) = marked?
            && let Some((old, new)) = change.get_mut(&key)
        {
            new.0.extend(old.0.iter().cloned());
            joined.insert(key);
        }
    }
    change.retain(|key, (old, new)| old != new || joined.contains(key));
    Ok(change)
}

pub fn contents_of(snapshot: &Snapshot) -> Checked<Contents> {
    let entries =
        snapshot.range(KeyRange::ALL).map_ok(|(key, value)| (key, Value::read(Some(&value)).into()));
    let mut contents: Contents = entries.try_collect()?;
    for conflict in snapshot.conflicts(KeyRange::ALL) {
        let key = conflict?.key;
        let state = snapshot.state(&key)?;
        let provisional = contents.insert(key.clone(), (&state).into());
        Check::WritesStand.require(provisional == Some(Value::read(state.value()).into()), || {
            format!("{key:?} reads as a value that is not its provisional one")
        })?;
    }
    Ok(contents)
}
