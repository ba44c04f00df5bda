//! The one way that a branch's head moves: under its lock, by compare-and-swap, in one durable batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Acquire;

use itertools::Itertools;
use larch_history::imports::Imports;
use larch_history::{
    BranchHead, Change, CommitId, Draft, Guesses, HeldCommit, MOST_PARENTS, MOST_WORDS, Mainline, Measured,
    Purpose, Reason, Retraction, Rules, Sight, State, Stint, Summary, Undone, Version, Withdrawals, Word,
    held,
};
use larch_store::{Appended, Batch, Session};
use larch_tree::Tree;

use super::beneath::Noted;
use super::coverage::Bounds;
use super::mainline::tag_before_write_off;
use super::open_saves::SaveRecorder;
use super::save_times::SaveTimes;
use super::stints::{OpenStint, UntoldWords};
use super::superseding::{Settled, with_rulings};
use super::watch::passed::Leaving;
use super::{Lock, Locked, Policy, Replica, Snapshot, current, undo};
use crate::replica::commits::Commits;
use crate::tables::{FORMER_STATES, SAVE_TIMES, STINT_STARTS, WITHDRAWALS};
use crate::{Access, Error, Result, tables};

crate::tables::own_tables!();

/// Adds a branch that `session` does not have.
pub(super) fn add_branch(
    session: &Session,
    batch: &mut Batch,
    name: &String,
    head: &BranchHead,
) -> Result<()> {
    tables::BRANCHES.expect_unchanged(batch, session, name)?;
    tables::BRANCHES.set(batch, name, head);
    Ok(())
}

/// Changes to one head. Nothing is stored until [`finish`](HeadEdit::finish).
pub struct HeadEdit<'a> {
    pub(super) replica: &'a Replica,
    pub(super) name: String,
    pub session: Session,
    pub head: BranchHead,
    pub batch: Batch,
    /// Whether the caller said that its writes settle conflicts.
    pub resolves: bool,
    pub(super) caller: undo::Caller,
    /// Whether the caller's guard was a root, which does not show that it has seen any conflict's sides.
    pub expects_root: bool,
    /// False on a disk with no room for a commit's own copy of its edits.
    pub may_copy_saves: bool,
    /// On a full disk, a stored version that is much like the one which a join will make.
    pub near: Option<Version>,
    /// Whether the edit only takes back an unsealed save, so that the others keep their date.
    pub(super) is_undoing: bool,
    /// Whether the next commit merges by field, even if the fleet does not.
    pub(super) commits_by_field: bool,
    /// Whether the edit's save must be such a commit, with no other save in it.
    pub(super) ends_by_field: bool,
    /// Commits sealed by this edit, which the session does not hold.
    pub(super) fresh: Vec<HeldCommit>,
    original: BranchHead,
    pub(super) recorder: SaveRecorder,
    /// The limits of a key that is about to take the place of this one. They cover replaced values too.
    pub(super) next_limits: Access,
    /// The head that the saves will be committed on, if the branch has since [followed](HeadEdit::follow_beneath).
    pub(super) stint_start: Option<BranchHead>,
    had_stint_start: bool,
    pub(super) noted: Option<Noted>,
    /// Those of the edit's keys that its stint had changed already, if they are known.
    saved_again: Option<Vec<bytes::Bytes>>,
    pub(super) leaving: Leaving,
    /// Makes writers take turns, where compare-and-swap alone would make the slow ones starve.
    _turn: (Locked, Option<Locked>),
}

impl<'a> HeadEdit<'a> {
    pub fn begin(replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        HeadEdit::under((replica.lock_branch(name)?, None), replica, name)
    }

    /// Builds on saves that may not be durable yet. Nothing may be told of the edit before it is
    /// [appended](HeadEdit::append) and awaited, and the thread must not be in a transaction.
    pub fn begin_ahead(replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        // A copy's saves are dealt with in the ordinary way. So is a failure, whose cause may not be durable yet.
        if replica.0.has_looked_for_copy.load(Acquire) {
            let (turn, session) = Lock::Branch(name).take_ahead(replica.store())?;
            if let Ok(edit) = HeadEdit::read_in(session, (turn, None), replica, name)
                && !edit.is_doubted()?
            {
                return Ok(edit);
            }
        }
        HeadEdit::begin(replica, name)
    }

    /// `None` if the branch is busy, or needs any more than to be read.
    pub fn begin_at_once(replica: &'a Replica, name: &str) -> Option<HeadEdit<'a>> {
        replica.0.has_looked_for_copy.load(Acquire).then_some(())?;
        let turn = Lock::Branch(name).try_take(replica.store()).ok()??;
        HeadEdit::read((turn, None), replica, name).ok().filter(|edit| matches!(edit.is_doubted(), Ok(false)))
    }

    /// For an edit that takes on commits which are stored already. None is dropped until it ends.
    pub fn begin_adopting(replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        HeadEdit::under((replica.lock_branch(name)?, Some(replica.lock(Lock::Commits)?)), replica, name)
    }

    /// The same, for a caller that has the branch's lock.
    pub fn adopting_under(_branch: &'a Locked, replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        HeadEdit::under((replica.lock(Lock::Commits)?, None), replica, name)
    }

    /// Abandons an edit that was [begun](HeadEdit::begin), but keeps the branch locked.
    pub(super) fn into_turn(self) -> Locked {
        self._turn.0
    }

    /// For mending a damaged branch. On a copy, its saves can be sealed only after that.
    pub(super) fn begin_mending(replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        HeadEdit::read((replica.lock_branch(name)?, Some(replica.lock(Lock::Commits)?)), replica, name)
    }

    fn under(turn: (Locked, Option<Locked>), replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        replica.recall_if_restored()?;
        replica.notice_copy_once()?;
        let mut edit = HeadEdit::read(turn, replica, name)?;
        if edit.is_doubted()? {
            // The locks that are held rule out a collection, so this goes by the room that there is.
            let room = replica.room_to_seal_joins(name)?;
            edit.may_copy_saves = room.as_ref().is_none_or(|room| room.may_copy);
            edit.seal_doubted()?;
            edit.store()?;
            return HeadEdit::read(edit._turn, replica, name);
        }
        Ok(edit)
    }

    fn read(turn: (Locked, Option<Locked>), replica: &'a Replica, name: &str) -> Result<HeadEdit<'a>> {
        HeadEdit::read_in(replica.session()?, turn, replica, name)
    }

    fn read_in(
        session: Session,
        turn: (Locked, Option<Locked>),
        replica: &'a Replica,
        name: &str,
    ) -> Result<HeadEdit<'a>> {
        let name = name.to_owned();
        let head = tables::BRANCHES.get(&session, &name)?;
        let head = head.ok_or_else(|| Error::NotFound { kind: "branch", name: name.clone() })?;
        let (batch, fresh, original) = (Batch::default(), Vec::new(), head.clone());
        let stint_start = STINT_STARTS.get(&session, &name)?;
        let recorder = SaveRecorder::read(&session, &name, &head)?;
        Ok(HeadEdit {
            replica,
            name,
            session,
            head,
            batch,
            resolves: false,
            caller: undo::Caller::local(replica, undo::Interface::Library),
            expects_root: false,
            may_copy_saves: true,
            near: None,
            is_undoing: false,
            commits_by_field: false,
            ends_by_field: false,
            fresh,
            original,
            recorder,
            next_limits: Access::default(),
            had_stint_start: stint_start.is_some(),
            stint_start,
            noted: None,
            saved_again: None,
            leaving: Leaving::default(),
            _turn: turn,
        })
    }

    /// Every commit on the branch that its mainline lacks.
    pub fn pending(&self) -> Result<BTreeSet<CommitId>> {
        self.head.pending(&self.session, &self.fresh)
    }

    pub(super) fn is_home(&self) -> bool {
        self.name == self.replica.default_branch()
    }

    /// Makes `version` the branch's working version, as a move that can be undone.
    pub fn save(&mut self, version: Version) -> Result<()> {
        self.log_save(version)?;
        self.note_move(self.head.working, version);
        self.head.working = version;
        Ok(())
    }

    /// Saves edits whose keys ascend strictly.
    pub fn write(
        &mut self,
        sorted: impl Iterator<Item = larch_tree::Result<larch_tree::Edit>>,
    ) -> Result<()> {
        let (mut restated, bounds) = (self.restated()?, self.bounds());
        let states = sorted.map(|edit| {
            let larch_tree::Edit { key, value } = edit?;
            bounds.require_key(&key)?;
            restated.note(&key, &value)?;
            Ok((key, State::Settled(value)))
        });
        let version = self.head.working.apply(&self.session, states)?;
        self.check_sides(self.head.working, version, self.resolves)?;
        let version = with_rulings(self, version, Settled::ByValue)?.version;
        self.save_with_joins(version, restated)
    }

    /// The keys that the branch holds, and so may write.
    pub fn bounds(&self) -> Bounds {
        Bounds::of(&self.session, &self.head)
    }

    /// The keys whose states the branch can only guess.
    pub fn guesses(&self) -> Result<Guesses> {
        let sight = Sight::new(&self.session, &self.fresh);
        Guesses::of(&sight, &self.head, self.stored_withdrawals()?)
    }

    fn stored_withdrawals(&self) -> Result<Withdrawals> {
        let stored = (!self.head.tips.is_empty()).then(|| WITHDRAWALS.get(&self.session, &self.name));
        Ok(stored.transpose()?.flatten().unwrap_or_default())
    }

    /// What the branch, which has no saves, would show after a commit that had only these marks.
    pub(super) fn version_with(&self, marks: Tree, purpose: &Purpose) -> Result<Version> {
        let (session, head) = (&self.session, &self.head);
        let (identity, nothing) = (self.replica.identity(session)?, head.saves(session)?);
        let merges_fields = Policy::read(session)?.merges_fields;
        let trial = head.clone().seal(
            session,
            &identity,
            Summary::default(),
            Vec::new(),
            purpose.added_to(Rules::usual(merges_fields).with(&Stint::new([0; 32], &self.name, head))),
            (nothing, marks),
        )?;
        let tip = [trial.id];
        Ok(head.joined(session, &[&self.fresh[..], &[trial]].concat(), head.mainline, &tip)?.sealed)
    }

    pub fn note_move(&mut self, before: Version, after: Version) {
        if before != after {
            undo::push(self, Change { before, after });
        }
    }

    /// Folds the saves into a commit, if there are any.
    pub fn seal(&mut self, message: &str) -> Result<Option<CommitId>> {
        // What comes next must be made on the mainline that the branch shows, even if the saves have cancelled out.
        if self.has_followed_beneath() && !self.head.has_saves() {
            self.seal_all()?;
        }
        self.head.has_saves().then(|| self.commit(message, Vec::new())).transpose()
    }

    /// Whether there are saves, or the branch has had some since its last commit that cancel out.
    pub fn has_unsealed(&self) -> Result<bool> {
        Ok(self.head.has_saves() || self.save_times()?.is_some())
    }

    /// [`seal`](HeadEdit::seal), before the branch sends or moves. Saves that cancel out make an empty commit, since
    /// a copy of the disk may hold the first of them, and depots must learn that the crew took it back.
    pub fn seal_all(&mut self) -> Result<Option<CommitId>> {
        let message = if self.head.has_saves() { "" } else { "Saves that cancelled out" };
        self.has_unsealed()?.then(|| self.commit(message, Vec::new())).transpose()
    }

    /// [`seal_all`](HeadEdit::seal_all), before the branch sends or takes another mainline. An undone merge makes a commit too.
    pub fn seal_to_send(&mut self) -> Result<Option<CommitId>> {
        match self.seal_all()? {
            None if self.has_untold_words()? => self.commit("A merge that was undone", Vec::new()).map(Some),
            sealed => Ok(sealed),
        }
    }

    pub(super) fn seal_to_join(&mut self, mainline: Mainline) -> Result<Option<CommitId>> {
        if mainline == self.head.mainline { self.seal_all() } else { self.seal_to_send() }
    }

    pub(super) fn has_untold_words(&self) -> Result<bool> {
        Ok(self.is_home() && self.fresh.is_empty() && UntoldWords::exist(&self.session)?)
    }

    /// What the branch has done since its last commit, if it has saved at all.
    pub(super) fn stint(&self) -> Result<Option<Stint>> {
        if let Some(noted) = &self.noted {
            return Ok(noted.stint.clone());
        }
        let (session, author) = (&self.session, self.replica.name());
        let stored = OpenStint { session, author, branch: &self.name, head: &self.original };
        let saved_again = self.saved_again.as_deref();
        let open =
            if self.fresh.is_empty() { stored.after_save(self.head.working, saved_again)? } else { None };
        Ok(open.or_else(|| self.head.has_saves().then(|| self.new_stint())))
    }

    /// Promises that the whole edit changes no other keys. Its stint then need not compare two versions to find them.
    pub(super) fn confine_to(&mut self, sorted_keys: Vec<bytes::Bytes>) {
        let earlier = Change { before: self.original.sealed, after: self.original.working };
        // Any failure is met again, and dealt with, by the comparison.
        self.saved_again = earlier.touches(&self.session, &sorted_keys).ok().map(|touched| {
            sorted_keys
                .into_iter()
                .zip(touched)
                .filter_map(|(key, is_touched)| is_touched.then_some(key))
                .collect()
        });
    }

    fn new_stint(&self) -> Stint {
        Stint::new((self.replica.environment().random)(), &self.name, &self.head)
    }

    /// Whether a commit of this edit says that the merge of `id` was undone.
    pub(super) fn has_just_disowned(&self, id: CommitId) -> Result<bool> {
        let stints = self.fresh.iter().map(|held| held.commit.rules.get::<Stint>()).flatten_ok();
        stints.process_results(|mut all| all.any(|stint| stint.words.get(&id) == Some(&Word::Unmerged)))
    }

    /// Makes a commit even if it changes nothing.
    pub fn commit(&mut self, reason: impl Into<Reason>, writes_off: Vec<CommitId>) -> Result<CommitId> {
        let reason = reason.into();
        self.at_stint_start(|edit| edit.commit_saves(reason.clone(), writes_off.clone()))
    }

    fn commit_saves(&mut self, reason: Reason, writes_off: Vec<CommitId>) -> Result<CommitId> {
        let stored = FORMER_STATES.get(&self.session, &self.name)?.unwrap_or_default();
        let policy = Policy::read(&self.session)?;
        let (saves, put_backs, former) =
            self.draft().put_backs(stored.clone(), self.may_copy_saves, policy.sameness())?;
        match former {
            _ if former == stored => {}
            _ if former.is_empty() => FORMER_STATES.remove(&mut self.batch, &self.name),
            _ => FORMER_STATES.set(&mut self.batch, &self.name, &former),
        }
        let marks = match policy.merges_fields || self.commits_by_field {
            true => self.guesses()?.mark_restated(self.head.mainline.version, saves.change, put_backs)?,
            false => put_backs,
        };
        // A write that restates is an ordinary one, so the branch goes on showing what was saved.
        if put_backs.is_empty() {
            return self.commit_as_saved(reason, writes_off, saves, marks);
        }
        self.commit_measured(reason, writes_off, saves, marks)
    }

    pub(super) fn draft(&self) -> Draft<'_> {
        Draft::new(&self.session, &self.fresh, &self.head, self.replica.name())
    }

    pub(super) fn commit_marked(
        &mut self,
        reason: impl Into<Reason>,
        writes_off: Vec<CommitId>,
        marks: Tree,
    ) -> Result<CommitId> {
        self.commit_measured(reason, writes_off, self.head.saves(&self.session)?, marks)
    }

    pub(super) fn commit_measured(
        &mut self,
        reason: impl Into<Reason>,
        writes_off: Vec<CommitId>,
        saves: Measured,
        marks: Tree,
    ) -> Result<CommitId> {
        let before = self.head.without_saves();
        let id = self.commit_as_saved(reason, writes_off, saves, marks)?;
        // A marked key need not take the state that was saved for it.
        if !marks.is_empty() {
            let saved = Some(self.head.working);
            self.head = before.joined_near(saved, &self.session, &self.fresh, before.mainline, &[id])?;
        }
        Ok(id)
    }

    /// Leaves the branch showing its saves, whatever the marks make of them.
    pub(super) fn commit_as_saved(
        &mut self,
        reason: impl Into<Reason>,
        writes_off: Vec<CommitId>,
        saves: Measured,
        marks: Tree,
    ) -> Result<CommitId> {
        let Reason { message, purpose } = &reason.into();
        Summary::check_message(message)?;
        let now = self.replica.now();
        let times = self.save_times()?.unwrap_or(SaveTimes::with(None, now));
        let mut summary = Summary {
            author: self.replica.name().into(),
            branch: self.name.clone(),
            message: message.into(),
            life: super::copies::life(&self.session)?,
            ..times.dates(&self.session, &self.head.tips, &self.fresh, now)?
        };
        let merges_fields =
            std::mem::take(&mut self.commits_by_field) || Policy::read(&self.session)?.merges_fields;
        let (identity, ledger) =
            (self.replica.identity(&self.session)?, current(&self.session)?.mainline.ledger);
        // An edit's first commit has all the saves.
        let has_the_moves = self.fresh.is_empty();
        let mut stint = self.stint()?.unwrap_or_else(|| self.new_stint());
        if self.has_untold_words()? {
            stint.words = UntoldWords::take(&self.session, &mut self.batch)?;
        }
        while self.head.tips.len() + writes_off.len() > MOST_PARENTS || stint.words.len() > MOST_WORDS {
            let words = std::iter::from_fn(|| stint.words.pop_first()).take(MOST_WORDS).collect();
            self.gather(&summary, words)?;
        }
        if has_the_moves {
            let room = Summary::room_for_imports(message);
            summary.imports = Imports::of(&self.session, &self.name).take_notices(&mut self.batch, room)?;
        }
        let (carried, rule) = self.saves_to_carry(saves.change)?;
        let rules = Rules::usual(merges_fields).with(&stint).with(&rule);
        let undone = Undone::by(&Sight::new(&self.session, &self.fresh), purpose, &saves, marks);
        let undone = super::rescue::unless_damaged(undone)?.filter(|it| *it != Undone::default());
        let rules = undone.into_iter().fold(rules, |rules, undone| rules.with(&Retraction::from(undone)));
        let held = loop {
            let (mut head, saves) = (self.head.clone(), (Measured { ..saves }, marks));
            let held = head.seal(
                &self.session,
                &identity,
                summary.clone(),
                writes_off.clone(),
                purpose.added_to(rules.clone()),
                saves,
            )?;
            // The same work, done again within a second, must not pass for a commit that may have been withdrawn.
            if !tables::COMMITS.has(&self.session, &held.id)? && !ledger.lists(&self.session, held.id)? {
                self.head = head;
                break HeldCommit { saves: carried, ..held };
            }
            summary.delay += 1;
        };
        (self.stint_start, self.noted) = (None, None);
        self.close_saves();
        let id = self.keep_own(held)?;
        if has_the_moves {
            undo::note_held(self, id)?;
        }
        Ok(id)
    }

    /// Puts an empty commit in the place of as many tips as a commit may name, and has it give those `words`. The saves
    /// stay as they are.
    fn gather(&mut self, summary: &Summary, words: BTreeMap<CommitId, Word>) -> Result<()> {
        let mut stint = self.new_stint();
        stint.words = words;
        let rest = self.head.tips.split_off(self.head.tips.len().min(MOST_PARENTS));
        let mut part = self.head.without_saves();
        let summary = Summary { message: "Gather merged commits".into(), ..summary.clone() };
        let (identity, nothing) = (self.replica.identity(&self.session)?, part.saves(&self.session)?);
        let held = part.seal(
            &self.session,
            &identity,
            summary,
            Vec::new(),
            Rules::default().with(&stint),
            (nothing, Tree::EMPTY),
        )?;
        self.head.tips = rest.into_iter().merge([self.keep_own(held)?]).collect();
        Ok(())
    }

    pub(super) fn keep_own(&mut self, held: HeldCommit) -> Result<CommitId> {
        held.commit.check_form()?;
        Access::require_allowed(&self.session, &held)?;
        let id = held.id;
        let held = HeldCommit { arrived: self.replica.now(), ..held };
        Commits::store(&mut self.batch, &held);
        self.fresh.push(held);
        if self.is_home() {
            self.share(id)?;
        }
        Ok(id)
    }

    /// Sends a commit on its way, with the attachments that it names.
    pub(super) fn share(&mut self, id: CommitId) -> Result<()> {
        Commits::share(&mut self.batch, id);
        let fresh = self.fresh.iter().find(|it| it.id == id);
        let commit = || fresh.cloned().map_or_else(|| held(&self.session, id), Ok);
        super::attachments::release_named(&self.session, &mut self.batch, commit)
    }

    /// Moves the branch onto `mainline` and merges the commits up to `tips`. Saves are sealed first,
    /// because a commit must name the mainline that its edits were made on.
    pub fn join(&mut self, mainline: Mainline, tips: &[CommitId]) -> Result<()> {
        if mainline == self.head.mainline && tips.is_empty() {
            return Ok(());
        }
        self.seal_to_join(mainline)?;
        if let Some(id) = self.own_commit_written_off_by(mainline, &BTreeSet::new())? {
            tag_before_write_off(&mut self.batch, id, &self.head);
        }
        let all_tips = [tips, &self.commits_behind_write_offs(mainline)?].concat();
        self.head = self.head.joined_near(self.near, &self.session, &self.fresh, mainline, &all_tips)?;
        if self.is_home() && !tips.is_empty() {
            for id in self.pending()? {
                self.share(id)?;
            }
        }
        Ok(())
    }

    /// [`join`](HeadEdit::join), for a default branch that keeps up with mainline unasked. It waits if that would
    /// hide a commit of its own, which mainline will take as soon as it arrives.
    pub fn follow(&mut self, mainline: Mainline, tips: &[CommitId]) -> Result<()> {
        self.follow_without(&BTreeSet::new(), mainline, tips)
    }

    /// The same, if a depot has the commits `left_out` and cannot merge them. The branch does not wait for those.
    pub fn follow_without(
        &mut self,
        left_out: &BTreeSet<CommitId>,
        mainline: Mainline,
        tips: &[CommitId],
    ) -> Result<()> {
        if self.own_commit_written_off_by(mainline, left_out)?.is_some() {
            return Ok(());
        }
        match self.join(mainline, tips) {
            // The crew saved in a range just as the device dropped it. The next sync brings that back.
            Err(Error::NotHeld(_)) => Ok(()),
            joined => joined,
        }
    }

    /// A command that needs `mainline` is refused for as long as [`follow`](HeadEdit::follow) would wait.
    pub(super) fn require_own_work_on(&self, mainline: Mainline) -> Result<()> {
        let awaited = self.own_commit_written_off_by(mainline, &BTreeSet::new())?;
        awaited.map_or(Ok(()), |id| Err(Error::WrittenOff(id)))
    }

    /// The pending commits that the branch would reach only by way of one that `mainline` has written off.
    fn commits_behind_write_offs(&self, mainline: Mainline) -> Result<Vec<CommitId>> {
        let (session, mut behind) = (&self.session, Vec::new());
        if mainline != self.head.mainline {
            let kept = BranchHead { mainline, ..self.head.clone() }.pending(session, &self.fresh)?;
            for &id in self.pending()?.difference(&kept) {
                behind
                    .extend((!mainline.ledger.lists(session, id)? && self.is_on_its_way(id)?).then_some(id));
            }
        }
        Ok(behind)
    }

    fn is_on_its_way(&self, id: CommitId) -> Result<bool> {
        Ok(tables::INBOX.has(&self.session, &id)? && !Commits::read(&self.session)?.has_bar(id)?)
    }

    fn is_own_and_unsent(&self, id: CommitId) -> Result<bool> {
        Ok(self.is_on_its_way(id)? && held(&self.session, id)?.author() == self.replica.name())
    }

    /// One that the branch has, pending or merged, and that is on its way to a depot, perhaps for the second time.
    fn own_commit_written_off_by(
        &self,
        mainline: Mainline,
        except: &BTreeSet<CommitId>,
    ) -> Result<Option<CommitId>> {
        if mainline == self.head.mainline {
            return Ok(None);
        }
        let session = &self.session;
        let once_merged = self.head.mainline.ledger.difference(session, mainline.ledger)?.written_off;
        for id in self.pending()?.into_iter().chain(once_merged).filter(|id| !except.contains(id)) {
            if mainline.ledger.has_written_off(session, id)? && self.is_own_and_unsent(id)? {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// When the saves that are not yet a commit were made, if there are any.
    pub(super) fn save_times(&self) -> Result<Option<SaveTimes>> {
        if let Some(noted) = &self.noted {
            return Ok(noted.times);
        }
        let old =
            self.fresh.is_empty().then(|| SAVE_TIMES.get(&self.session, &self.name)).transpose()?.flatten();
        let has_saved = self.head.working != self.original.working && !self.is_undoing;
        let is_saved = self.head.has_saves() && (old.is_none() || has_saved);
        Ok(if is_saved { Some(SaveTimes::with(old, self.replica.now())) } else { old })
    }

    /// Makes the edit durable, and returns the branch as it then stood.
    pub fn finish(mut self) -> Result<Snapshot> {
        self.store()?;
        if self.ends_by_field {
            return self.seal_by_field();
        }
        // Only a new session holds the commits that were just sealed.
        let session = if self.fresh.is_empty() { self.session } else { self.replica.session()? };
        Snapshot::of_branch(session, self.head, &self.name)
    }

    /// It follows the stored save, since the commit must carry the notices that were stored with that.
    fn seal_by_field(self) -> Result<Snapshot> {
        let mut next = HeadEdit::read(self._turn, self.replica, &self.name)?;
        let saved = Snapshot::of_branch(next.session.clone(), self.head, &self.name)?;
        next.commits_by_field = true;
        // The save is durable, so nothing may fail it now.
        Ok(next.seal("").and_then(|_| next.finish()).unwrap_or_else(|error| {
            tracing::warn!(%error, "a file's edits are saved, but will be committed as whole records");
            saved
        }))
    }

    /// Writes the edit and frees the branch, so that the next edit can be made while this one waits for the disk.
    pub fn append(mut self) -> Result<Appended> {
        let batch = self.take_batch()?;
        Ok(self.session.append(batch)?)
    }

    fn store(&mut self) -> Result<()> {
        let batch = self.take_batch()?;
        if batch.is_empty() { Ok(()) } else { Ok(self.session.commit(batch)?) }
    }

    fn store_withdrawals(&mut self) -> Result<()> {
        if !self.head.tips.is_empty() {
            let sight = Sight::new(&self.session, &self.fresh);
            let withdrawals = self.stored_withdrawals()?.updated(&sight, &self.head)?;
            WITHDRAWALS.set(&mut self.batch, &self.name, &withdrawals);
        } else if !self.original.tips.is_empty() {
            WITHDRAWALS.remove(&mut self.batch, &self.name);
        }
        Ok(())
    }

    /// All that the edit has to store.
    fn take_batch(&mut self) -> Result<Batch> {
        if self.head.has_saves() && self.head.working != self.original.working {
            let own = &self.replica.0.identity.certificate;
            Access::require_writer(own)?;
            if let Some(slice) = self.bounds().slice()? {
                slice.require_keys_of(&self.session, [self.head.working.contents])?;
                Access::require_saves_allowed(&self.session, own, &self.head, &slice.coverage)?;
            }
        }
        if self.head.moves < self.original.moves {
            Imports::of(&self.session, &self.name).forget_move(&mut self.batch, self.head.moves)?;
            self.doubt_set_aside()?;
        }
        self.store_open_saves()?;
        if (self.head.mainline, &self.head.tips) != (self.original.mainline, &self.original.tips) {
            self.store_withdrawals()?;
        }
        self.keep_passed(&self.original.clone(), Some(self.head.working))?;
        match &self.stint_start {
            Some(start) if !self.had_stint_start => STINT_STARTS.set(&mut self.batch, &self.name, start),
            None if self.had_stint_start => STINT_STARTS.remove(&mut self.batch, &self.name),
            _ => {}
        }
        if self.head != self.original || !self.batch.is_empty() {
            let times = self.save_times()?;
            SaveTimes::store(&self.session, &mut self.batch, &self.name, times)?;
            let stint = self.stint()?;
            OpenStint::store(&self.session, &mut self.batch, &self.name, stint)?;
            tables::BRANCHES.expect_unchanged(&mut self.batch, &self.session, &self.name)?;
            tables::BRANCHES.set(&mut self.batch, &self.name, &self.head);
        }
        Ok(std::mem::take(&mut self.batch))
    }

    /// Has the head written even if it looks unchanged.
    pub(super) fn rewrite_head(&mut self) {
        tables::BRANCHES.set(&mut self.batch, &self.name, &self.head);
    }

    /// Removes the head, and what is cached beside it.
    pub(super) fn remove_head(&mut self) {
        tables::BRANCHES.remove(&mut self.batch, &self.name);
        FORMER_STATES.remove(&mut self.batch, &self.name);
        WITHDRAWALS.remove(&mut self.batch, &self.name);
    }
}
