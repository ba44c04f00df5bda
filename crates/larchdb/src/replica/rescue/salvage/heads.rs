//! The branches and tags that the log ended with.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use super::super::commits::keys_of;
use super::super::ranges::{readable_mainline, readable_version, unreadable};
use super::super::unless_damaged;
use crate::history::{BranchHead, Change, CommitId, Mark, Measured, State, Update, Version};
use crate::replica::{HeadEdit, Lock, current, held};
use crate::streams::batches;
use crate::tables::{BRANCHES, COMMITS, COMMITS_ASIDE, HEADS_ASIDE, INBOX, TAGS, TAGS_ASIDE};
use crate::{Replica, Result};

/// The commits of a head that its mainline lacks, as far as they can be followed.
struct Ancestry {
    held: BTreeSet<CommitId>,
    /// Those of the commits that are set aside too.
    changes: Vec<Change>,
    is_whole: bool,
}

impl Ancestry {
    fn of(session: &Session, head: &BranchHead) -> Result<Ancestry> {
        let mut found = Ancestry { held: BTreeSet::new(), changes: Vec::new(), is_whole: true };
        let (mut seen, mut frontier) = (BTreeSet::new(), head.tips.clone());
        while let Some(id) = frontier.pop() {
            if !seen.insert(id) || unless_damaged(head.mainline.ledger.lists(session, id))? == Some(true) {
                continue;
            }
            let held = COMMITS.get(session, &id)?;
            found.is_whole &= held.is_some();
            found.held.extend(held.as_ref().map(|_| id));
            if let Some(held) = held.or(COMMITS_ASIDE.get(session, &id)?) {
                found.changes.push(held.change);
                frontier.extend(held.commit.parents);
            }
        }
        Ok(found)
    }
}

/// What is left to do for a later head that could not be taken whole.
struct PutBacks {
    later: BranchHead,
    shown: Version,
    changes: Vec<Change>,
    touched: Tree,
    awaits_mainline: bool,
    _holding: Session,
}

/// `head` in nodes that can all be read, if there are such.
fn readable_head(session: &Session, head: &BranchHead) -> Result<Option<BranchHead>> {
    let Some(mainline) = readable_mainline(session, head.mainline)? else { return Ok(None) };
    let Some(sealed) = readable_version(session, mainline.version, head.sealed)? else { return Ok(None) };
    let working = readable_version(session, sealed, head.working)?;
    Ok(working.map(|working| BranchHead { mainline, sealed, working, ..head.clone() }))
}

impl Replica {
    /// A part of a tag would be a version that never was, so it comes back whole or waits.
    pub(super) fn take_back_tag(&self, name: &String) -> Result<()> {
        let _commits = self.lock(Lock::Commits)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(later) = TAGS_ASIDE.get(&session, name)? else { return Ok(()) };
        let Some(mut tag) = readable_head(&session, &later)? else { return Ok(()) };
        if !Ancestry::of(&session, &tag)?.is_whole {
            tag = BranchHead { working: tag.working, ..BranchHead::at(tag.mainline) };
        }
        // Once the replica has been written to, a tag of that name may be a newer one.
        let is_taken = TAGS.has(&session, name)? && !self.is_fresh_copy(&session)?;
        let name_now =
            if is_taken || BRANCHES.has(&session, name)? { format!("{name}-salvaged") } else { name.clone() };
        TAGS.set(&mut batch, &name_now, &tag);
        TAGS_ASIDE.remove(&mut batch, name);
        Ok(session.commit(batch)?)
    }

    pub(super) fn take_back_heads(&self) -> Result<()> {
        let mut unfinished = Vec::new();
        for name in HEADS_ASIDE.keys(&self.session()?)? {
            unfinished.extend(unless_damaged(self.take_back_head(&name))?.flatten().map(|rest| (name, rest)));
        }
        // These come last, since after a commit the replica is no longer untouched.
        for (name, put_backs) in unfinished {
            let finish = || {
                let mut edit = HeadEdit::begin(self, &name)?;
                unless_damaged(edit.join_put_backs(&put_backs))?;
                if !put_backs.awaits_mainline {
                    HEADS_ASIDE.remove(&mut edit.batch, &name);
                }
                edit.finish()
            };
            unless_damaged(finish())?;
        }
        Ok(())
    }

    /// The replica is a copy by now, so the saves that come back are sealed as joins, as its other saves are.
    fn take_back_head(&self, name: &String) -> Result<Option<PutBacks>> {
        let is_new = self.make_branch_if_missing(name)?;
        let mut edit = HeadEdit::begin_mending(self, name)?;
        let session = edit.session.clone();
        let Some(later) = HEADS_ASIDE.get(&session, name)? else { return Ok(None) };
        let (is_untouched, ancestry) = (self.is_fresh_copy(&session)?, Ancestry::of(&session, &later)?);
        let readable = readable_head(&session, &later)?;
        if let Some(head) = readable.clone().filter(|_| ancestry.is_whole)
            && (is_untouched || is_new)
            && (!edit.is_home()
                || current(&session)?.mainline.ledger.covers(&session, head.mainline.ledger)?)
        {
            edit.adopt(head, ancestry.held)?;
            HEADS_ASIDE.remove(&mut edit.batch, name);
            return edit.finish().map(|_| None);
        }
        // Only against its mainline do all of a head's edits show. A van goes over it again if a sync brings that.
        let lacks_mainline = readable_mainline(&session, later.mainline)?.is_none();
        let has_work = later.has_saves() || !later.tips.is_empty();
        let awaits_mainline = lacks_mainline && has_work && !self.is_depot();
        if awaits_mainline && !is_untouched && !is_new {
            return Ok(None);
        }
        let later = readable.unwrap_or(later);

        if let Some(mainline) = readable_mainline(&session, later.mainline)?.filter(|_| is_new) {
            edit.go_back(BranchHead::at(mainline))?;
        }
        let (earlier, shown) = (Ancestry::of(&session, &edit.head)?, edit.head.working);
        let is_on_same_mainline = is_untouched && later.mainline == edit.head.mainline;
        let base = readable_version(&session, current(&session)?.mainline.version, later.mainline.version)?;
        // Against what the branch shows now, the difference may also hold other crews' work, and must replace none.
        let may_be_stale = !is_untouched || base.is_none() && !is_on_same_mainline;
        let before = base.filter(|_| !is_on_same_mainline).unwrap_or(shown);
        let (rest, gaps) = edit.take_back(Change { before, after: later.working }, may_be_stale, false)?;
        let saves = Change { before: later.sealed, after: later.working };
        let changes = [ancestry.changes, earlier.changes, vec![saves]].concat();
        let touched = keys_of(&session, changes.iter().copied(), &gaps)?;
        let hidden = if has_work && base.is_none() {
            unreadable(&session, current(&session)?.mainline.version, later.sealed)?
        } else {
            Vec::new()
        };
        if rest.before != rest.after || !hidden.is_empty() {
            edit.set_aside(rest, [gaps, hidden].concat(), Default::default())?;
        }
        edit.finish()?;
        Ok(Some(PutBacks { later, shown, changes, touched, awaits_mainline, _holding: session }))
    }
}

impl HeadEdit<'_> {
    /// Gives the branch a later head, whose `pending` commits are all here.
    fn adopt(&mut self, head: BranchHead, pending: BTreeSet<CommitId>) -> Result<()> {
        if self.is_home() {
            let (session, mainline) = (&self.session, current(&self.session)?.mainline);
            for &id in self.pending()?.difference(&pending) {
                // A merge that was undone had put it on its way.
                if held(session, id)?.author() == self.replica.name()
                    && !head.mainline.ledger.lists(session, id)?
                {
                    INBOX.remove(&mut self.batch, &id);
                }
            }
            for id in pending {
                if !mainline.ledger.has_merged(session, id)? {
                    INBOX.set(&mut self.batch, &id, &());
                }
            }
        }
        self.go_back(BranchHead { moves: head.moves.max(self.head.moves), ..head })
    }

    /// A key that was put back, to what mainline has or the branch had `shown`, is in no net change. So where one
    /// of `changes` had another value for a `touched` key, the value that `later` ended with is committed as a join.
    fn join_put_backs(&mut self, PutBacks { later, shown, changes, touched, .. }: &PutBacks) -> Result<()> {
        let session = self.session.clone();
        let (mut joins, mut marks) = (Change::default(), Tree::EMPTY);
        let keys = touched.range(&session, KeyRange::ALL).map_ok(|(key, _)| key);
        for keys in batches(keys, |key| key.len()) {
            let mut updates = Vec::new();
            for key in keys? {
                let new = later.working.state(&session, &key)?;
                let is_put_back = new == later.mainline.version.state(&session, &key)?
                    || new == shown.state(&session, &key)?;
                if new.is_conflict() || !is_put_back {
                    continue;
                }
                let mut others = changes.iter().filter_map(|change| {
                    let update = change.updates_of(&session, std::slice::from_ref(&key)).ok()?.next()?;
                    update.ok().flatten().map(|update| [update.new, update.old])
                });
                let is_other = |state: &State| !state.is_conflict() && *state != new;
                let old = others.find_map(|states| states.into_iter().find(is_other));
                updates.extend(old.map(|old| Update { key, old, new }));
            }
            joins = joins.with(&session, &updates)?;
            marks =
                Mark::add(&session, marks, updates.into_iter().map(|it| (it.key, Mark::Join)).collect_vec())?;
        }
        if !marks.is_empty() {
            self.seal("")?;
            let joins = Measured { change: joins, counts: joins.counts(&session)?, bulk: false };
            self.commit_measured(
                "Keys that were put back before a part of the log was lost",
                Vec::new(),
                joins,
                marks,
            )?;
        }
        Ok(())
    }
}
