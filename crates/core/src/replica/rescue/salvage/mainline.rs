//! The mainline that the log ended with. A van moves to it, and a depot merges its commits again.

use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, Inbox, Ledger, Mainline, Slice};
use larch_store::Batch;
use larch_tree::{Difference, Edit, KeyRange, Tree};

use super::super::ranges::{readable_ledger, readable_mainline, unreadable};
use crate::replica::commits::{Commits, Gate};
use crate::replica::coverage::twin;
use crate::replica::local_work::SALVAGE_TAG;
use crate::replica::steps::forget_partial_step;
use crate::replica::{HeadEdit, LARGEST_STEP, Lock, commit_if_any, current, first_step};
use crate::tables::{
    COMMITS, COMMITS_ASIDE, HEAD_STEP_ASIDE, INBOX_ASIDE, LEDGERS, MAINLINE_ASIDE, TAGS_ASIDE,
};
use crate::{Replica, Result};

const MOST_LEDGERS_TRIED: usize = 1024;

impl Replica {
    pub(super) fn take_back_mainline(&self) -> Result<()> {
        let Some(later) = MAINLINE_ASIDE.get(&self.session()?, &())? else { return Ok(()) };
        if self.duties().merges { self.merge_again(later.mainline) } else { self.move_again(later.mainline) }
    }

    /// If it cannot be read, the van takes it from a depot once more.
    fn move_again(&self, later: Mainline) -> Result<()> {
        let _turn = self.lock(Lock::Mainline)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let old = current(&session)?.mainline;
        if let Some(step) = HEAD_STEP_ASIDE.get(&session, &())?.filter(|step| step.claim.to == later.id())
            && let Some(later) = readable_mainline(&session, later)?.filter(|later| *later != old)
            && later.ledger.succeeds(&session, old.ledger)?
        {
            let kept = self.retain(&session, &mut batch, old, later)?;
            self.install(&session, &mut batch, &kept)?;
            step.make_head(&mut batch);
            forget_partial_step(&mut batch);
        } else if self.is_fresh_copy(&session)?
            && self.scope().is_partial()?
            && let Some(later) = readable_mainline(&session, later)?.filter(|later| *later != old)
            && Slice::under(&session, later.ledger)?.is_some()
        {
            // No step vouches for a device's slice. It was checked when it came.
            twin::update(&session, &mut batch, Default::default(), later.ledger)?;
            let kept = self.retain(&session, &mut batch, old, later)?;
            self.install(&session, &mut batch, &kept)?;
            crate::replica::overnight::forget(&mut batch);
        }
        forget_later_mainline(&mut batch);
        Ok(session.commit(batch)?)
    }

    /// A depot must hold every commit of its mainline, so it cannot just move there.
    fn merge_again(&self, later: Mainline) -> Result<()> {
        let is_untouched = self.is_fresh_copy(&self.session()?)?;
        let Some(ledger) = self.find_ledger(later.ledger)? else { return self.join_values_of(later) };
        let (session, later) = (self.session()?, Mainline { ledger, ..later });
        self.make_ledgers_again(ledger)?;
        let merged = current(&session)?.mainline.ledger.difference(&session, later.ledger)?.gained;
        // Their authors may have been revoked since.
        Gate::accept_on_word_of(self, self.identity(&session)?.certificate.key(), &merged)?;
        let mut batch = Batch::default();
        merged.iter().for_each(|id| INBOX_ASIDE.set(&mut batch, id, &()));
        commit_if_any(&session, batch)?;
        self.merge_commits_of(Some(later.ledger))?;

        let (session, mut batch) = (self.session()?, Batch::default());
        let (mut lost, mut is_own) = (Vec::new(), true);
        for gained in later.ledger.gained_since(&session, current(&session)?.mainline.ledger) {
            let (id, summary) = gained?;
            if !COMMITS.has(&session, &id)? {
                is_own &= summary.author == self.name();
                lost.push(id);
            }
        }
        forget_later_mainline(&mut batch);
        let Some(first) = lost.first() else { return Ok(session.commit(batch)?) };
        let tag = format!("{SALVAGE_TAG}{}", first.short());
        TAGS_ASIDE.set(&mut batch, &tag, &BranchHead::at(later));
        session.commit(batch)?;
        let commits = lost.iter().map(CommitId::short).join(", ");
        if is_untouched && is_own && self.roster(&session)?.depots().nth(1).is_none() {
            tracing::warn!(commits, tag, "this depot's own commits are lost, so their edits are saved again");
            return self.replace_lost(later, lost);
        }
        tracing::warn!(
            commits,
            tag,
            "merged commits are lost, and what was built on them waits until a peer brings them back; the tag has \
             the mainline that held them"
        );
        Ok(())
    }

    /// A ledger that cannot be read may come out again once all that was bound for mainline has merged.
    fn find_ledger(&self, ledger: Ledger) -> Result<Option<Ledger>> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if let Some(ledger) = readable_ledger(&session, ledger)? {
            return Ok(Some(ledger));
        }
        for item in COMMITS_ASIDE.all(&session) {
            let (id, held) = item?;
            if held.author() != self.name() || held.commit.summary.branch == self.default_branch() {
                INBOX_ASIDE.set(&mut batch, &id, &());
            }
        }
        commit_if_any(&session, batch)?;
        self.merge_commits_of(None)?;
        readable_ledger(&self.session()?, ledger)
    }

    /// A later commit may name a ledger that was in the lost part. That one listed the commits of `later` which are
    /// below this one, but for any that merged late. Its hash shows which.
    fn make_ledgers_again(&self, later: Ledger) -> Result<()> {
        for id in COMMITS_ASIDE.keys(&self.session()?)? {
            let (session, mut batch) = (self.store().session_for_reading()?, Batch::default());
            let Some(held) = COMMITS_ASIDE.get(&session, &id)? else { continue };
            if readable_ledger(&session, held.ledger)?.is_some() {
                continue;
            }
            let (base, mut below) = (current(&session)?.mainline.ledger.0, Vec::new());
            for difference in base.diff(&session, later.0, KeyRange::ALL) {
                let Difference { key, new, .. } = difference?;
                below.extend(
                    (CommitId::from_bytes(&key)?.height < id.height).then_some(Edit { key, value: new }),
                );
            }
            let all = base.apply(&session, below.iter().cloned().map(Ok))?;
            let guesses = below.iter().rev().map(|edit| Edit::delete(edit.key.clone())).powerset();
            for late in guesses.take(MOST_LEDGERS_TRIED) {
                let ledger = Ledger(all.apply(&session, late.into_iter().rev().map(Ok))?);
                if ledger == held.ledger {
                    LEDGERS.keep(&mut batch, &ledger.hash(), ledger);
                    break;
                }
            }
            commit_if_any(&session, batch)?;
        }
        Ok(())
    }

    /// Without its ledger nothing says which commits `later` had, so its values replace nothing.
    fn join_values_of(&self, later: Mainline) -> Result<()> {
        self.follow_mainline()?;
        self.save_again(later, true)
    }

    /// Merges those of the ledger's commits that can be, or with no ledger all, and any write-off. Each step may make a ledger again that
    /// a commit names and that could not be read.
    fn merge_commits_of(&self, ledger: Option<Ledger>) -> Result<()> {
        loop {
            self.take_back_commits()?;
            let merged = self.advance_mainline(|session, mainline| {
                let mut wanted = Vec::new();
                for held in Inbox::read(session, mainline.ledger)?.ready {
                    let is_listed = ledger.map_or(Ok(true), |ledger| ledger.has_merged(session, held.id))?;
                    if is_listed || !held.commit.writes_off.is_empty() {
                        wanted.push(held.id);
                    }
                }
                Ok(first_step(Inbox::sort(session, mainline.ledger, wanted)?.ready, LARGEST_STEP))
            })?;
            if merged == 0 {
                return Ok(());
            }
        }
    }

    /// No other depot can bring the `lost` commits back, and every later one would wait for them. Once they are written
    /// off and the rest have merged, what mainline lacks of `later` is just what they did.
    fn replace_lost(&self, later: Mainline, lost: Vec<CommitId>) -> Result<()> {
        let mut edit = HeadEdit::begin_mending(self, self.default_branch())?;
        let mainline = current(&edit.session)?.mainline;
        // The saves that the branch still has were committed before `later` was made.
        if unreadable(&edit.session, mainline.version, later.version)?.is_empty() {
            edit.go_back(BranchHead { working: edit.head.sealed, ..edit.head.clone() })?;
        }
        edit.finish()?;
        for lost in lost {
            let mut edit = HeadEdit::begin(self, self.default_branch())?;
            let mainline = current(&edit.session)?.mainline;
            let branch = std::mem::replace(&mut edit.head, BranchHead::at(mainline));
            Commits::forget_acceptance(&mut edit.batch, lost);
            let write_off = edit.commit_marked("Write off a lost commit", vec![lost], Tree::EMPTY)?;
            edit.head = branch;
            edit.join(mainline, &[write_off])?;
            edit.finish()?;
        }
        self.merge_commits_of(Some(later.ledger))?;
        self.follow_mainline()?;
        self.save_again(later, false)
    }

    /// Commits all that can be read of what mainline lacks of `later`.
    fn save_again(&self, later: Mainline, may_be_stale: bool) -> Result<()> {
        let mut edit = HeadEdit::begin(self, self.default_branch())?;
        let mainline = current(&edit.session)?.mainline;
        let (rest, gaps) = edit.take_back(
            Change { before: mainline.version, after: later.version },
            may_be_stale,
            &Default::default(),
        )?;
        if rest.before != rest.after {
            edit.set_aside(rest, gaps, edit.head.working, Default::default())?;
        }
        edit.seal("Edits of commits that were lost with a part of the log")?;
        forget_later_mainline(&mut edit.batch);
        edit.finish().map(drop)
    }
}

fn forget_later_mainline(batch: &mut Batch) {
    MAINLINE_ASIDE.remove(batch, &());
    HEAD_STEP_ASIDE.remove(batch, &());
}
