//! Commits whose changes cannot be read.
//!
//! One that cannot be made again is turned back into saves. But it may have left this replica already, and a crew's
//! later corrections would then not replace it. So it is remembered, and withdrawn if it ever turns up.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{
    BranchHead, Change, CommitId, HeldCommit, Mainline, Mark, Purpose, Saves, State, Update, Version,
};
use larch_records::encoding::digest;
use larch_records::streams::batches;
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::ranges::{Gap, around, readable_ledger, unreadable};
use super::stand_ins::{Arrived, union};
use super::{Losses, unless_damaged, updates_in, with_updates};
use crate::replica::commits::{Commits, Gate};
use crate::replica::{HeadEdit, Lock, commit_if_any, held, retained, undo};
use crate::tables::{
    COMMITS_ASIDE, EDITS_ASIDE, INBOX_ASIDE, REPLACED, REPLACED_ASIDE, Stored, UNREAD_COMMITS,
};
use crate::{Error, Replica, Result, tables};

/// The keys on which saves have taken a commit's place. It need not have written them all. A key that was saved again as
/// a join has the [`token`] of that value, and the commit is needed there for as long as the branch shows it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Replaced {
    #[serde(skip)]
    pub(in crate::replica) keys: Tree,
}

impl Replaced {
    /// Has the commit `id` withdrawn on these keys, once the default branch has it.
    pub fn store(&self, batch: &mut larch_store::Batch, id: CommitId) {
        REPLACED.set(batch, &id, self);
    }
}

pub(super) fn token(value: &Option<Bytes>) -> Bytes {
    Bytes::copy_from_slice(&digest("larch saved again", value).0)
}

impl Stored for Replaced {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.keys]
    }
}

/// A commit that was [`Replaced`] while some of its keys could not be read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unread {
    pub(super) time: u64,
    #[serde(skip)]
    pub(super) change: Change,
    /// What the branch showed then, with the crew's corrections.
    #[serde(skip)]
    pub(super) working: Version,
}

impl Stored for Unread {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.change.trees_mut().chain(self.working.trees_mut()).collect()
    }
}

impl Replica {
    pub(super) fn take_back_replaced(&self, id: CommitId) -> Result<()> {
        let mut edit = HeadEdit::begin(self, self.default_branch())?;
        let session = edit.session.clone();
        let Some(Replaced { keys: aside }) = REPLACED_ASIDE.get(&session, &id)? else { return Ok(()) };
        let keys = REPLACED.get(&session, &id)?.map_or(Tree::EMPTY, |replaced| replaced.keys);
        REPLACED.set(&mut edit.batch, &id, &Replaced { keys: union(&session, keys, aside)? });
        REPLACED_ASIDE.remove(&mut edit.batch, &id);
        edit.finish().map(drop)
    }

    /// Adds the keys that could not be read to those on which a commit is [`Replaced`].
    pub(super) fn finish_replacing(&self, id: CommitId) -> Result<()> {
        let mut edit = HeadEdit::begin(self, self.default_branch())?;
        let session = edit.session.clone();
        let Some(Unread { change, working, .. }) = UNREAD_COMMITS.get(&session, &id)? else { return Ok(()) };
        // A commit that has arrived is itself what holds its uncorrected edits, since those were not saved again.
        let later =
            UNREAD_COMMITS.all(&session).filter_ok(|(other, it)| *other >= id && it.working == working);
        let arrived = Arrived::among(&edit, &later.map_ok(|(id, _)| id).try_collect::<_, Vec<_>, _>()?)?;
        let replaced = REPLACED.get(&session, &id)?;
        let is_waiting =
            EDITS_ASIDE.all(&session).process_results(|mut all| all.any(|(_, it)| it.branch == edit.name))?;
        if is_waiting {
            return Ok(());
        }
        let known = replaced.map_or(Tree::EMPTY, |replaced| replaced.keys);
        let mut keys = known;
        for batch in batches(change.updates(&session), Update::weight) {
            let (batch, mut more) = (batch?, Vec::new());
            let states = working.states(&session, &batch.iter().map(|it| it.key.clone()).collect_vec())?;
            for (update, state) in batch.into_iter().zip(states) {
                if arrived.suppliers(&session, &update.key, &state?)?.is_empty() {
                    more.push(Ok(Edit::put(update.key, "")));
                }
            }
            keys = keys.apply(&session, more)?;
        }
        if let Some(held) = tables::COMMITS.get(&session, &id)?.or(COMMITS_ASIDE.get(&session, &id)?) {
            let fresh = keys
                .apply(&session, known.range(&session, KeyRange::ALL).map_ok(|(key, _)| Edit::delete(key)))?;
            let withdrawn = withdrawn_for_good(&session, &[held], fresh)?;
            edit.join_put_backs(Change { after: working, ..change }, change.before, &[change], withdrawn)?;
        }
        REPLACED.set(&mut edit.batch, &id, &Replaced { keys });
        UNREAD_COMMITS.remove(&mut edit.batch, &id);
        edit.finish().map(drop)
    }

    /// Makes this replica's damaged changes again. Those that it holds for others are set aside, to be fetched anew.
    pub(super) fn rebuild_commits(&self, losses: Losses) -> Result<()> {
        let _commits = self.lock(Lock::Commits)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let pending = pending_on_others(&session, "")?;
        for id in pending.iter().copied().chain(tables::INBOX.keys(&session)?).unique() {
            let held = held(&session, id)?;
            if held.commit.bulk || is_readable(&session, &held)? {
                continue;
            }
            if let Some(sound) = rebuilt(&session, &held)? {
                Commits::mend(&mut batch, &sound);
            } else if losses == Losses::Allowed && !pending.contains(&id) {
                self.set_commit_aside(&session, &mut batch, held)?;
            }
        }
        commit_if_any(&session, batch)
    }

    pub(super) fn set_commit_aside(
        &self,
        session: &Session,
        batch: &mut Batch,
        held: HeldCommit,
    ) -> Result<()> {
        if tables::INBOX.has(session, &held.id)? {
            INBOX_ASIDE.set(batch, &held.id, &());
        }
        drop_commit(batch, &held, false);
        self.await_lost_copy(session, batch, held.id)?;
        COMMITS_ASIDE.set(batch, &held.id.clone(), &HeldCommit { arrived: self.now(), ..held });
        Ok(())
    }

    /// Stores the commits that were set aside and can be read now, parents first.
    pub(super) fn take_back_commits(&self) -> Result<()> {
        let ids = BTreeSet::from_iter(
            [COMMITS_ASIDE.keys(&self.session()?)?, INBOX_ASIDE.keys(&self.session()?)?].concat(),
        );
        ids.into_iter().try_for_each(|id| unless_damaged(self.take_back_commit(id)).map(drop))
    }

    fn take_back_commit(&self, id: CommitId) -> Result<()> {
        let _commits = self.lock(Lock::Commits)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        COMMITS_ASIDE.remove(&mut batch, &id);
        INBOX_ASIDE.remove(&mut batch, &id);
        let held = match (tables::COMMITS.get(&session, &id)?, COMMITS_ASIDE.get(&session, &id)?) {
            (Some(held), _) => held,
            (None, Some(held)) => match readable_ledger(&session, held.ledger)? {
                Some(ledger) if is_readable(&session, &held)? => HeldCommit { ledger, ..held },
                _ => return Ok(()),
            },
            (None, None) => return Ok(session.commit(batch)?),
        };
        if self.was_shared(&session, &held)? {
            return Gate::keep(self, &session, batch, &[held]);
        }
        Commits::store(&mut batch, &held);
        Ok(session.commit(batch)?)
    }

    /// Whether a commit that is set aside goes back on its way to mainline. One of a local branch or an undone merge was
    /// on no such way, and one of this replica's that lacks a parent could never merge.
    fn was_shared(&self, session: &Session, held: &HeldCommit) -> Result<bool> {
        let was_in_inbox = INBOX_ASIDE.has(session, &held.id)?;
        if !was_in_inbox || held.author() != self.name() || Gate::open(self, session)?.is_accepted(held.id)? {
            return Ok(was_in_inbox);
        }
        let mainline = Mainline { ledger: held.ledger, ..Mainline::default() };
        let parents = BranchHead { tips: held.commit.parents.clone(), ..BranchHead::at(mainline) };
        match parents.pending(session, &[]) {
            Err(Error::MissingChange(_)) => Ok(false),
            found => found.map(|_| true),
        }
    }
}

impl HeadEdit<'_> {
    pub(super) fn has(&self, id: CommitId) -> Result<bool> {
        Ok(self.head.mainline.ledger.has_merged(&self.session, id)? || self.pending()?.contains(&id))
    }

    /// Withdraws each commit that has been saved again, and that has reached the branch all the same.
    pub fn withdraw_replaced(&mut self) -> Result<()> {
        let (session, mut due) = (self.session.clone(), Vec::new());
        for item in REPLACED.all(&session) {
            let (id, Replaced { keys }) = item?;
            if self.has(id)? {
                // As it stood before this edit, and so without that commit.
                let shown = tables::BRANCHES.get(&session, &self.name)?.unwrap_or_default().working;
                let joins = keys.range(&session, KeyRange::ALL).filter_ok(|(_, value)| !value.is_empty());
                let mut needed = Vec::new();
                for join in joins {
                    let (key, value) = join?;
                    let is_shown = shown.state(&session, &key)?.values().map(token).contains(&value);
                    needed.extend(is_shown.then_some(Ok(Edit::delete(key))));
                }
                due.push((id, keys.apply(&session, needed)?));
                REPLACED.remove(&mut self.batch, &id);
            }
        }
        let (mut rest, ids) = (due.clone(), Vec::from_iter(due.iter().map(|(id, _)| *id)));
        let withdrawn =
            unless_damaged(self.giving_way(&mut rest))?.map_or(due, |found| [found, rest].concat());
        for (id, keys) in withdrawn {
            let marked =
                keys.range(&session, KeyRange::ALL).map_ok(|(key, _)| (key, Mark::Withdraw(vec![id])));
            let marks = marked.process_results(|marked| Mark::add(&session, Tree::EMPTY, marked))??;
            if !marks.is_empty() {
                self.seal("")?;
                self.commit_marked(Purpose::WithdrawsDuplicate(id.into()), Vec::new(), marks)?;
                undo::forget_after_seal(self)?;
            }
        }
        ids.into_iter().try_for_each(|id| self.dispute_reverted_fields(id))
    }
}

pub(super) fn is_readable(session: &Session, held: &HeldCommit) -> Result<bool> {
    let read = || {
        held.change.updates(session).try_for_each(|update| update.map(drop))?;
        held.saves.digest(session)?;
        Ok(held.marks.range(session, KeyRange::ALL).try_for_each(|mark| mark.map(drop))?)
    };
    Ok(unless_damaged(read())?.is_some())
}

/// The commit, with a sound copy of each part that is damaged. Its hashes show whether a copy is right.
fn rebuilt(session: &Session, held: &HeldCommit) -> Result<Option<HeldCommit>> {
    let mut held = held.clone();
    if unless_damaged(held.saves.digest(session))?.is_none() {
        held.saves = unless_damaged(rebuilt_saves(session, &held))?.flatten().unwrap_or(held.saves);
    }
    if !is_readable(session, &held)? {
        held.change = rebuilt_change(session, &held)?.unwrap_or(held.change);
    }
    Ok(is_readable(session, &held)?.then_some(held))
}

fn rebuilt_saves(session: &Session, held: &HeldCommit) -> Result<Option<Saves>> {
    let mut moves = undo::timed_saves_in(session, &held.commit.summary.branch, Some(held.id))?;
    moves.retain(|(_, save)| save.before != save.after);
    Ok(Some(Saves::replayed(session, &moves)?).filter(|saves| *saves == held.saves))
}

/// From the undo log or from its branch.
fn rebuilt_change(session: &Session, held: &HeldCommit) -> Result<Option<Change>> {
    let from_undo =
        || net_change(session, &undo::saves_in(session, &held.commit.summary.branch, Some(held.id))?);
    let is_right = |change: &Change| *change == held.change;
    Ok(match unless_damaged(from_undo())?.filter(is_right) {
        None => unless_damaged(from_branch(session, held))?.flatten().filter(is_right),
        found => found,
    })
}

/// The difference between the version that the commit was made on, and its branch without the later commits.
fn from_branch(session: &Session, commit: &HeldCommit) -> Result<Option<Change>> {
    let head = tables::BRANCHES.get(session, &commit.commit.summary.branch)?;
    let Some((head, mainline)) = head.zip(retained(session, commit.commit.mainline)?) else {
        return Ok(None);
    };
    let pending = head.pending(session, &[])?;
    if head.mainline != mainline || !pending.contains(&commit.id) {
        return Ok(None);
    }
    let before = BranchHead::at(mainline).joined(session, &[], mainline, &commit.commit.parents)?.sealed;
    let mut after: Version = head.sealed;
    for &later in pending.iter().rev().take_while(|id| **id != commit.id) {
        let Change { before, after: made } = held(session, later)?.change;
        after = with_updates(session, after, Change { before: made, after: before }, KeyRange::ALL)?;
    }
    net_change(session, &[Change { before, after }]).map(Some)
}

/// What `saves` did together, in the form that a commit stores.
fn net_change(session: &Session, saves: &[Change]) -> Result<Change> {
    let mut net = Change::default();
    for batch in saves.iter().flat_map(|save| batches(save.updates(session), Update::weight)) {
        let mut batch = batch?;
        let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
        for (update, earlier) in batch.iter_mut().zip(net.updates_of(session, &keys)?) {
            if let Some(earlier) = earlier? {
                update.old = earlier.old;
            }
            if update.old == update.new {
                (update.old, update.new) = (State::Settled(None), State::Settled(None));
            }
        }
        net = net.with(session, &batch)?;
    }
    Ok(net)
}

/// Every key outside `lost` that one of `changes` can be seen to touch.
pub(super) fn keys_of(
    session: &Session,
    changes: impl Iterator<Item = Change>,
    lost: &[Gap],
) -> Result<Tree> {
    let mut keys = Tree::EMPTY;
    for Change { before, after } in changes {
        let mut gaps = [lost, &gaps_in(session, Change { before, after })?].concat();
        gaps.sort();
        for range in around(&gaps) {
            let add = || {
                let updates = updates_in(session, Change { before, after }, range)?;
                Ok(keys.apply(session, updates.map(|update| Ok(Edit::put(update?.key, ""))))?)
            };
            keys = unless_damaged(add())?.unwrap_or(keys);
        }
    }
    Ok(keys)
}

/// Those of `keys` on which a `spoilt` commit may withdraw the write of a sound one. That is final if it turns up, so a
/// value which the crew has saved again since needs a write of its own, although the sound commit seems to hold it.
pub(super) fn withdrawn_for_good(session: &Session, spoilt: &[HeldCommit], keys: Tree) -> Result<Tree> {
    let replaced = [REPLACED.keys(session)?, spoilt.iter().map(|held| held.id).collect()].concat();
    let read = || {
        let mut found = Tree::EMPTY;
        for held in spoilt {
            let mut marked = Vec::new();
            for item in held.marks.range(session, KeyRange::ALL) {
                let (key, mark) = item?;
                let is_of_a_sound_one = Mark::read(&mark).targets().iter().any(|id| !replaced.contains(id));
                if is_of_a_sound_one && keys.get(session, &key)?.is_some() {
                    marked.push(Ok(Edit::put(key, "")));
                }
            }
            found = found.apply(session, marked)?;
        }
        Ok(found)
    };
    Ok(unless_damaged(read())?.unwrap_or(keys))
}

fn gaps_in(session: &Session, Change { before, after }: Change) -> Result<Vec<Gap>> {
    let in_version =
        |(base, version)| Ok(unless_damaged(unreadable(session, base, version))?.unwrap_or_default());
    [(before, after), (after, before)].into_iter().map(in_version).flatten_ok().collect()
}

/// Where a key may have been written and put back unseen, because both of those changes are damaged.
pub(super) fn unknown_keys(session: &Session, spoilt: &[HeldCommit], saves: Change) -> Result<Vec<Gap>> {
    let mut damaged = Vec::new();
    for change in spoilt.iter().map(|held| held.change).chain([saves]) {
        if unless_damaged(change.updates(session).try_for_each(|update| update.map(drop)))?.is_none() {
            let gaps = gaps_in(session, change)?;
            damaged.push(if gaps.is_empty() { vec![Gap::default()] } else { gaps });
        }
    }
    damaged.pop();
    Ok(damaged.concat())
}

/// The commits that a tag, or any branch but that one, has beyond its mainline.
pub(super) fn pending_on_others(session: &Session, branch: &str) -> Result<BTreeSet<CommitId>> {
    let heads =
        tables::BRANCHES.all(session).filter_ok(|(name, _)| name != branch).chain(tables::TAGS.all(session));
    heads.map(|item| item?.1.pending(session, &[])).flatten_ok().collect()
}

/// A branch's pending commits: those that can be sent, and those that are damaged or built on one that is.
pub(super) fn sort_commits(session: &Session, head: &BranchHead) -> Result<(Vec<CommitId>, Vec<HeldCommit>)> {
    let (mut sound, mut spoilt) = (Vec::new(), Vec::<HeldCommit>::new());
    // Ids ascend with height, so parents come first.
    for id in head.pending(session, &[])? {
        let held = held(session, id)?;
        if spoilt.iter().any(|other| held.commit.parents.contains(&other.id)) || !is_readable(session, &held)?
        {
            spoilt.push(held);
        } else {
            sound.push(id);
        }
    }
    Ok((sound, spoilt))
}

pub(super) fn drop_commit(batch: &mut Batch, held: &HeldCommit, is_needed: bool) {
    if is_needed { Commits::unshare(batch, held.id) } else { Commits::discard(batch, held.id) }
}
