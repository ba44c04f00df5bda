//! The branches and tags that the log ended with.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, Mark, Measured, State, Update, Version};
use larch_records::streams::batches;
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Edit, KeyRange, Tree};

use super::super::commits::{Replaced, keys_of, token};
use super::super::ranges::{readable_mainline, readable_version, unreadable};
use super::super::set_aside::Origin;
use super::super::stand_ins::union;
use super::super::unless_damaged;
use crate::replica::commits::Commits;
use crate::replica::copies::life;
use crate::replica::{HeadEdit, Lock, current, held};
use crate::tables::{BRANCHES, COMMITS, COMMITS_ASIDE, HEADS_ASIDE, REPLACED, TAGS, TAGS_ASIDE};
use crate::{Replica, Result};

/// The commits of a head that its mainline lacks, as far as they can be followed.
struct Ancestry {
    held: BTreeSet<CommitId>,
    /// These two include the commits that are set aside.
    ids: Vec<CommitId>,
    changes: Vec<Change>,
    /// Whether all are held, and whether all are held or set aside.
    is_whole: bool,
    is_listed: bool,
}

impl Ancestry {
    fn of(session: &Session, head: &BranchHead) -> Result<Ancestry> {
        let mut found = Ancestry {
            held: BTreeSet::new(),
            ids: Vec::new(),
            changes: Vec::new(),
            is_whole: true,
            is_listed: true,
        };
        let (mut seen, mut frontier) = (BTreeSet::new(), head.tips.clone());
        while let Some(id) = frontier.pop() {
            if !seen.insert(id) || unless_damaged(head.mainline.ledger.lists(session, id))? == Some(true) {
                continue;
            }
            let held = COMMITS.get(session, &id)?;
            found.is_whole &= held.is_some();
            found.held.extend(held.as_ref().map(|_| id));
            if let Some(held) = held.or(COMMITS_ASIDE.get(session, &id)?) {
                found.ids.push(id);
                found.changes.push(held.change);
                frontier.extend(held.commit.parents);
            } else {
                found.is_listed = false;
            }
        }
        Ok(found)
    }
}

/// What is left to do for a later head that could not be taken whole.
struct PutBacks {
    /// From that head's mainline to what it ended with.
    later: Change,
    shown: Version,
    changes: Vec<Change>,
    touched: Tree,
    /// Those of its commits that the branch lacks.
    originals: Vec<CommitId>,
    _holding: Session,
}

/// `head` in nodes that can all be read, if there are such.
fn readable_head(session: &Session, head: &BranchHead) -> Result<Option<BranchHead>> {
    let Some(mainline) = readable_mainline(session, head.mainline)? else { return Ok(None) };
    let Some(sealed) = readable_version(session, mainline.version, head.sealed)? else { return Ok(None) };
    let working = readable_version(session, sealed, head.working)?;
    Ok(working.map(|working| BranchHead { mainline, sealed, working, ..head.clone() }))
}

/// `version`, with the states that `source` has for the keys of `changes`.
fn with_keys_of(
    session: &Session,
    version: Version,
    mut changes: impl Iterator<Item = Change>,
    source: Version,
) -> Result<Version> {
    changes.try_fold(version, |version, change| {
        let with_state = |Update { key, .. }| source.state(session, &key).map(|state| (key, state));
        version.apply(session, change.updates(session).map(|update| update.and_then(with_state)))
    })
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
        crate::replica::refs::add_tag(&mut batch, &name_now, &tag);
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
                let PutBacks { later, shown, changes, touched, .. } = &put_backs;
                unless_damaged(edit.join_put_backs(*later, *shown, changes, *touched))?;
                unless_damaged(edit.note_joined(&put_backs))?;
                HEADS_ASIDE.remove(&mut edit.batch, &name);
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
        let saves = Change { before: later.sealed, after: later.working };
        let mut changes = ancestry.changes;
        // A branch commits its saves before it moves on, and only commits that the new mainline lacks stay pending. What has
        // merged comes back with that mainline, and saving it again would set it against any correction since.
        let has_moved_on = ancestry.is_listed && later.mainline != edit.head.mainline;
        let has_merged = |id: CommitId| -> Result<bool> {
            let is_merged = unless_damaged(later.mainline.ledger.has_merged(&session, id))?;
            Ok(has_moved_on && is_merged.unwrap_or(!ancestry.ids.contains(&id)))
        };
        // The later head never had what the crew has done since the damage, so it has put none of that back.
        for (id, change) in earlier.ids.iter().zip(earlier.changes) {
            let summary = COMMITS.get(&session, id)?.map(|held| held.commit.summary);
            let is_of_this_life =
                summary.filter(|it| it.author == self.name()).map(|it| it.life) == Some(life(&session)?);
            changes.extend(((is_untouched || !is_of_this_life) && !has_merged(*id)?).then_some(change));
        }
        changes.push(saves);
        // Others' work is in that mainline, which a depot has. So only the crew's own keys come back, if they are known.
        let own = || {
            let earlier_saves = Change { before: edit.head.sealed, after: shown };
            with_keys_of(
                &session,
                shown,
                changes.iter().copied().chain((is_untouched && !has_moved_on).then_some(earlier_saves)),
                later.working,
            )
        };
        let is_worth_trying = base.is_none() && ancestry.is_listed && !self.duties().merges;
        let own = is_worth_trying.then(|| unless_damaged(own())).transpose()?.flatten();
        let found = Change { before, after: own.unwrap_or(later.working) };
        let (mut rest, gaps) = edit.take_back(found, may_be_stale, &Origin::default())?;
        let touched = edit.held_among(keys_of(&session, changes.iter().copied(), &gaps)?)?;
        let originals =
            ancestry.ids.into_iter().filter(|id| !earlier.ids.contains(id)).sorted().collect_vec();
        let saved = keys_of(&session, [Change { before, after: rest.before }].into_iter(), &[])?;
        let done = union(&session, saved, touched)?;
        let mut hidden = Vec::new();
        // Only against its mainline do all of a head's edits show, so the rest of them wait for that.
        if base.is_none() && own.is_none() && (later.has_saves() || !later.tips.is_empty()) {
            hidden = unreadable(&session, current(&session)?.mainline.version, later.mainline.version)?;
            rest.before = later.mainline.version;
        }
        if rest.before != rest.after || !hidden.is_empty() {
            let commits = if edit.is_home() { originals.clone() } else { Vec::new() };
            let origin = Origin { left_at: None, commits, is_salvaged: true, done };
            edit.set_aside(rest, [gaps, hidden].concat(), shown, origin)?;
        }
        edit.finish()?;
        let later = Change { before: later.mainline.version, after: later.working };
        Ok(Some(PutBacks { later, shown, changes, touched, originals, _holding: session }))
    }
}

impl HeadEdit<'_> {
    fn held_among(&self, keys: Tree) -> Result<Tree> {
        let (bounds, session) = (self.bounds(), &self.session);
        let Some(slice) = bounds.slice()? else { return Ok(keys) };
        let lacking = Coverage::all().without(&slice.coverage);
        let others = lacking.ranges().flat_map(|range| keys.range(session, range));
        Ok(keys.apply(session, others.map_ok(|(key, _)| Edit::delete(key)))?)
    }

    /// Gives the branch a later head, whose `pending` commits are all here.
    fn adopt(&mut self, head: BranchHead, pending: BTreeSet<CommitId>) -> Result<()> {
        if self.is_home() {
            let (session, mainline) = (&self.session, current(&self.session)?.mainline);
            for &id in self.pending()?.difference(&pending) {
                // A merge that was undone had put it on its way.
                if held(session, id)?.author() == self.replica.name()
                    && !head.mainline.ledger.lists(session, id)?
                {
                    Commits::unshare(&mut self.batch, id);
                }
            }
            for id in pending {
                if !mainline.ledger.has_merged(&self.session, id)? {
                    self.share(id)?;
                }
            }
        }
        self.go_back(BranchHead { moves: head.moves.max(self.head.moves), ..head })
    }

    /// The commits whose values have come back as joins may still turn up. The crew's next writes will not have seen
    /// them, so they are withdrawn wherever the crew has done away with such a value.
    fn note_joined(&mut self, PutBacks { later, touched, originals, .. }: &PutBacks) -> Result<()> {
        let (session, mut joined) = (self.session.clone(), Vec::new());
        if originals.is_empty() || !self.is_home() {
            return Ok(());
        }
        for item in touched.range(&session, KeyRange::ALL) {
            let (key, _) = item?;
            if let State::Settled(value) = later.after.state(&session, &key)?
                && self.head.working.state(&session, &key)?.holds(&value)
            {
                joined.push(Ok(Edit::put(key, token(&value))));
            }
        }
        let keys = Tree::EMPTY.apply(&session, joined)?;
        for id in originals {
            if !self.has(*id)? && !REPLACED.has(&session, id)? {
                REPLACED.set(&mut self.batch, id, &Replaced { keys });
            }
        }
        Ok(())
    }

    /// [`join_put_backs`](HeadEdit::join_put_backs), for a `part` of the edits that could not be read at the salvage. If
    /// it `is_last`, that covers the keys of their commits too. Returns the keys that are done by now.
    pub(in super::super) fn join_late_put_backs(
        &mut self,
        part: Change,
        shown: Version,
        is_last: bool,
        origin: &Origin,
    ) -> Result<Tree> {
        let (session, mut changes) = (self.session.clone(), vec![part]);
        for id in origin.commits.iter().filter(|_| is_last) {
            changes.extend(
                COMMITS.get(&session, id)?.or(COMMITS_ASIDE.get(&session, id)?).map(|held| held.change),
            );
        }
        let done = origin.done.range(&session, KeyRange::ALL).map_ok(|(key, _)| Edit::delete(key));
        let touched = keys_of(&session, changes.iter().copied(), &[])?.apply(&session, done)?;
        self.join_put_backs(part, shown, &changes, touched)?;
        union(&session, origin.done, touched)
    }

    /// A key that was put back, to what mainline has or the branch had `shown`, is in no net change. So where one
    /// of `changes` had another value for a `touched` key, the value that `later` ended with is committed as a join.
    pub(in super::super) fn join_put_backs(
        &mut self,
        later: Change,
        shown: Version,
        changes: &[Change],
        touched: Tree,
    ) -> Result<()> {
        let session = self.session.clone();
        let (mut joins, mut marks) = (Change::default(), Tree::EMPTY);
        let keys = touched.range(&session, KeyRange::ALL).map_ok(|(key, _)| key);
        for keys in batches(keys, |key| key.len()) {
            let mut updates = Vec::new();
            for key in keys? {
                let new = later.after.state(&session, &key)?;
                // Where that mainline cannot be read, any other value than the one that was shown has been saved again.
                let is_put_back = new == shown.state(&session, &key)?
                    || unless_damaged(later.before.state(&session, &key))?.is_some_and(|old| old == new);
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
            self.commit_measured("Keys that were put back before damage", Vec::new(), joins, marks)?;
        }
        Ok(())
    }
}

#[test]
fn a_head_that_comes_back_late_revives_nothing_that_the_crew_has_replaced_since() {
    let disk = std::sync::Arc::new(larch_store::MemoryDisk::new());
    let replica =
        Replica::init_in(crate::Environment { disk, ..Default::default() }, "/depot".as_ref(), "depot")
            .unwrap();
    replica.branch("main").unwrap().put("lot", "old").unwrap();
    replica.integrate().unwrap();
    let (draft, name) = (replica.create_branch("draft", "main").unwrap(), "draft".into());
    let later = BRANCHES.get(&replica.session().unwrap(), &name).unwrap().unwrap();
    draft.put("lot", "new").and_then(|_| draft.commit("")).unwrap();
    let mut batch = Batch::default();
    HEADS_ASIDE.set(&mut batch, &name, &later);
    replica.session().unwrap().commit(batch).unwrap();
    replica.take_back_heads().unwrap();
    let shown = draft.snapshot().unwrap();
    assert!(shown.get("lot").unwrap().unwrap() == "new" && shown.conflicts(KeyRange::ALL).count() == 0);
}
