//! Reverting work that is chosen by its author, its dates and its keys.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{Change, CommitId, HeldCommit, Purpose, SaveSpan, SavedWrite, Selection, Summary};
use larch_tree::KeyRange;

use super::revert_losses::{Losses, still_shown};
use super::revert_plan::MOST_NAMED;
use crate::replica::dates::arrivals::Order;
use crate::replica::{Branch, HeadEdit, Snapshot, current};
use crate::{Error, Result};

/// Which writes [`Branch::revert_some`] withdraws. It needs a commit or an author.
#[derive(Clone, Debug)]
pub struct Reverting {
    /// Only those of this commit.
    pub commit: Option<String>,
    /// Only those of this member.
    pub author: Option<String>,
    /// Only those saved at this time or later, in Unix seconds by the author's clock.
    pub since: Option<u64>,
    /// Only those saved before this time. A commit with saves on both sides of either time is refused.
    pub until: Option<u64>,
    /// Only to these keys.
    pub range: KeyRange,
    /// None to these keys.
    pub except: BTreeSet<Bytes>,
    /// Only those of these saves of `commit`. Each key returns to what the earlier saves had left.
    pub saves: Option<SaveSpan>,
    /// Only the deletions, apart from those of splits and joins.
    pub only_deletions: bool,
    /// Count them, and change nothing.
    pub dry_run: bool,
    /// Fill in [`Reverted::writes`].
    pub list_writes: bool,
}

impl Default for Reverting {
    fn default() -> Reverting {
        Reverting {
            commit: None,
            author: None,
            since: None,
            until: None,
            range: KeyRange::ALL,
            except: BTreeSet::new(),
            saves: None,
            only_deletions: false,
            dry_run: false,
            list_writes: false,
        }
    }
}

/// What [`Branch::revert_some`] did, or would do.
#[derive(Clone, Debug)]
pub struct Reverted {
    /// The commits that lose writes, oldest first.
    pub commits: Vec<CommitId>,
    /// How many keys those writes are to.
    pub keys: u64,
    /// The chosen commits whose put-backs and reverts stay. Only a depot can cancel those, and only a crew's merged ones.
    pub kept_withdrawals: Vec<CommitId>,
    /// The author's commits that mainline took within the times, and that stay since its clock dates them otherwise.
    pub dated_outside: Vec<CommitId>,
    /// At how many of the keys an earlier save of a commit goes too, whose value that commit had replaced.
    pub earlier_saves: u64,
    /// How many of the keys a later save of the same commit wrote again. Those keep all of the later value.
    pub rewritten: u64,
    /// How many keys still show what was withdrawn, since another commit wrote the same. A dry run does not count them.
    pub still_shown: u64,
    /// Each write that goes, by key, if [`Reverting::list_writes`] asked for them.
    pub writes: Vec<SavedWrite>,
    /// The branch afterwards.
    pub branch: Snapshot,
}

impl Reverting {
    fn includes(&self, time: u64) -> bool {
        self.since.is_none_or(|since| time >= since) && self.until.is_none_or(|until| time < until)
    }

    /// Whether a bound falls between the commit's first save and its last. Nothing says which keys lie on which side.
    fn divides(&self, summary: &Summary) -> bool {
        self.since
            .into_iter()
            .chain(self.until)
            .any(|bound| summary.first_saved() < bound && bound <= summary.time)
    }

    /// The commit, if it asks for just what [`Branch::revert`] does.
    pub fn whole_commit(&self) -> Option<&str> {
        let Reverting {
            commit,
            author: None,
            since: None,
            until: None,
            dry_run: false,
            list_writes: false,
            ..
        } = self
        else {
            return None;
        };
        commit.as_deref().filter(|_| self.selection().has_every_key() && !self.selection().divides_keys())
    }

    fn selection(&self) -> Selection {
        Selection {
            saves: self.saves.map(|it| vec![it]),
            range: self.range.clone(),
            except: self.except.clone(),
            only_deletions: self.only_deletions,
        }
    }
}

impl Branch {
    /// [`revert`](Branch::revert) for part of a commit, or for many commits of one author.
    /// It is refused if all of those writes have been taken back already. So is a range of one commit in which a save
    /// replaced an earlier one's value, until [`saves`](Reverting::saves) says which are to go.
    ///
    /// ```
    /// use larchdb::{KeyRange, Reverting};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// main.put("north/1", "ocean")?;
    /// main.put("south/1", "orchard")?;
    /// main.commit("Survey")?;
    /// let (author, range) = (Some("depot-1".into()), KeyRange::prefix(b"north/"));
    /// let reverted = main.revert_some(&Reverting { author, range, ..Reverting::default() })?;
    /// assert_eq!((reverted.keys, reverted.branch.len()), (1, 1));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn revert_some(&self, which: &Reverting) -> Result<Reverted> {
        if which.commit.is_none() && which.author.is_none() {
            return Err(Error::Invalid("name a commit or an author to revert".into()));
        } else if which.commit.is_none() && which.saves.is_some() {
            return Err(Error::Invalid("name the commit whose saves are to be reverted".into()));
        }
        let only = which.commit.as_ref().map(|it| self.replica.show(it)).transpose()?.map(|it| it.entry.id);
        let mut edit = self.begin()?;
        // A serving van lets its branch lag behind mainline for a moment.
        if edit.is_home() {
            edit.follow(current(&edit.session)?.mainline, &[])?;
        }
        edit.seal("")?;
        let Chosen { targets, dated_outside } = edit.choose_to_revert(which, only)?;
        let mut plan = edit.plan_revert(&targets, &which.selection())?;
        plan.take_copies_too(&edit, &targets)?;
        let ((commits, keys), kept_withdrawals) =
            (plan.losses(&edit.session)?, Vec::from_iter(plan.left.clone()));
        let Some(work) = plan.work(&commits) else {
            return Err(nothing_to_revert(&edit, &Chosen { targets, dated_outside }, &plan.left)?);
        };
        let losses =
            Losses::of(&edit, &[&targets[..], &plan.repeating].concat(), plan.standing(), which.list_writes)?;
        let selection = which.selection();
        if let Some(id) = only.filter(|_| !selection.has_every_key() && !selection.divides_keys()) {
            losses.require_no_earlier_saves(&edit, id)?;
        }
        losses.require_no_slip_uncovered(&edit)?;
        let Losses { earlier_saves, rewritten, writes, .. } = losses;
        let (branch, still_shown) = if which.dry_run {
            drop(edit);
            (self.snapshot()?, 0)
        } else {
            let (before, [marks, _]) = (edit.head.working, plan.standing());
            edit.carry_out(plan, Purpose::RevertsSome(work).into())?;
            let still_shown = still_shown(&edit, marks, Change { before, after: edit.head.working })?;
            (self.integrated(edit.finish()?)?, still_shown)
        };
        Ok(Reverted {
            commits: Vec::from_iter(commits),
            keys,
            kept_withdrawals,
            dated_outside,
            earlier_saves,
            rewritten,
            still_shown,
            writes,
            branch,
        })
    }
}

#[derive(Default)]
struct Chosen {
    targets: Vec<HeldCommit>,
    dated_outside: Vec<CommitId>,
}

fn nothing_to_revert(
    edit: &HeadEdit,
    Chosen { targets, dated_outside }: &Chosen,
    kept: &BTreeSet<CommitId>,
) -> Result<Error> {
    let list = |ids: &[CommitId]| ids.iter().take(MOST_NAMED).map(|id| id.short()).join(", ");
    let mut text = match (&targets[..], &Vec::from_iter(kept.clone())[..]) {
        ([], _) => format!("no such commit is on {}; `larch log --author NAME` lists them", edit.name),
        (_, []) => "those commits have no write in that range, or it has been taken back already".into(),
        (_, ids) => format!(
            "all that is left to revert there takes other work back, and the put-backs and reverts in {} are final \
             here. {}",
            list(ids),
            edit.way_to_restore(kept)?
        ),
    };
    if !dated_outside.is_empty() {
        text += &format!(
            ". Mainline took {} in that time, but their author's clock dates them outside it; revert them by id, \
             or widen the dates",
            list(dated_outside)
        );
    }
    Ok(Error::Invalid(text))
}

impl HeadEdit<'_> {
    /// Work that was made on a mainline with this commit is later than that time, whatever its author's clock says.
    fn first_own_commit_since(&self, since: u64) -> Result<Option<CommitId>> {
        let order = Order::read(&self.session)?;
        let merged = self.head.mainline.ledger.commits(&self.session, &[]);
        for item in merged.filter_ok(|(_, it)| {
            it.author == self.replica.name() && (since..=self.replica.now()).contains(&it.time)
        }) {
            let (id, _) = item?;
            if order.arrival_of(&self.session, id)?.is_some_and(|it| it.time >= since) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    fn choose_to_revert(&self, which: &Reverting, only: Option<CommitId>) -> Result<Chosen> {
        let (session, prefix) = (&self.session, only.map_or(Vec::new(), CommitId::to_bytes));
        let is_authors = |it: &Summary| which.author.as_ref().is_none_or(|name| *name == it.author);
        let merged = self.head.mainline.ledger.commits(session, &prefix);
        let pending = self.pending()?.into_iter().filter(|id| only.is_none_or(|only| only == *id));
        let pending = pending.map(|id| Ok((id, self.retained(id)?.commit.summary)));
        let (order, mut chosen) = (Order::read(session)?, Chosen::default());
        let first_own = which.since.map(|since| self.first_own_commit_since(since)).transpose()?.flatten();
        for item in merged.chain(pending).filter_ok(|(_, summary)| is_authors(summary)) {
            let (id, summary) = item?;
            if which.divides(&summary)
                && self.retained(id)?.writes(session, which.range.clone()).next().is_some()
            {
                let [first, last] = [summary.first_saved(), summary.time]
                    .map(|it| jiff::Timestamp::from_second(it as i64).unwrap_or_default());
                return Err(Error::Invalid(format!(
                    "commit {} holds saves from {first} to {last}, and cannot be divided by time; choose times that \
                     take in all of it or none, and narrow it by keys if need be",
                    id.short()
                )));
            } else if which.includes(summary.time) {
                chosen.targets.push(self.retained(id)?);
            } else if order.arrival_of(session, id)?.is_some_and(|it| which.includes(it.time)) {
                let saw = |held: &HeldCommit, first| held.ledger.has_merged(session, first);
                match crate::tables::COMMITS.get(session, &id)?.zip(first_own) {
                    Some((held, first)) if saw(&held, first)? => chosen.targets.push(held),
                    _ => chosen.dated_outside.push(id),
                }
            }
        }
        chosen.targets.sort_by_key(|it| it.id);
        Ok(chosen)
    }
}
