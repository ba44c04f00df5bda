//! Getting round damage to work that no peer has yet, and so none can mend.
//!
//! Unsent work is usually on the disk more than once: in the branch, in its commit, and in the undo log. Damage to
//! one is made good from another. Failing that, the edits around it are kept, and the keys in between are named.
//! What could not be read is [set aside](set_aside), and never destroyed.

mod asking;
mod commits;
pub(crate) mod packs;
mod ranges;
mod remaking;
pub(crate) mod salvage;
pub(crate) mod set_aside;
mod spare;
pub(crate) mod stand_ins;
pub(crate) mod unsure;
mod within;

use std::ops::Bound;

use commits::{keys_of, pending_on_others, sort_commits};
use itertools::Itertools;
use larch_history::{BranchHead, Change, HeldCommit, Update, Version};
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};
pub(super) use ranges::unreadable;
use ranges::{Gap, around};
use set_aside::Origin;
use unsure::Unsure;

pub(crate) use self::commits::{Replaced, Unread};
pub(crate) use self::spare::UnreadRecord;
use super::{HeadEdit, Replica, commit_if_any, undo};
use crate::tables::{COMMITS_ASIDE, LOST, REPLACED, UNASKED, UNREAD_COMMITS, plain_record};
use crate::{Error, Result, tables};

crate::tables::own_tables!();

/// Whether a rescue may go on without what it cannot read. A peer that is in reach is asked first.
#[derive(Clone, Copy, PartialEq)]
pub enum Losses {
    None,
    Allowed,
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Lost(Vec<Gap>);
plain_record!(Lost);

pub fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_on_this_disk() => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Replica {
    /// Makes every branch readable again, as far as it can be. Damage to mainline is an error.
    #[doc(hidden)]
    pub fn rescue_every_branch(&self) -> Result<()> {
        self.rescue()?;
        let branches = tables::BRANCHES.keys(&self.session()?)?;
        let mut local = branches.iter().filter(|name| *name != self.default_branch());
        local.try_for_each(|name| self.rescue_branch(name, Losses::Allowed))
    }

    /// The same for the work that is bound for mainline, which is all that sending needs.
    #[doc(hidden)]
    pub fn rescue(&self) -> Result<()> {
        self.rescue_with(Losses::Allowed)
    }

    #[doc(hidden)]
    pub fn rescue_with(&self, losses: Losses) -> Result<()> {
        self.mend_unsent_from_within()?;
        self.take_back_set_aside()?;
        self.rebuild_commits(losses)?;
        self.rescue_branch(self.default_branch(), losses)
    }

    /// Names the saves that damage has cost and that nobody has been told of, as an error.
    #[doc(hidden)]
    pub fn lost_edits(&self) -> Result<Option<Error>> {
        let describe = |(branch, Lost(gaps))| format!("on {branch}, to {}", gaps.iter().join(", and to "));
        let all: Vec<_> = LOST.all(&self.session()?).map_ok(describe).try_collect()?;
        Ok((!all.is_empty()).then(|| Error::EditsLost(all.join("; "))))
    }

    /// Fails with [`Error::EditsLost`], once, if saves had to be given up so that the rest could be sent. Their keys
    /// can then be read again, and give their earlier values.
    pub fn report_lost_edits(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        Unsure::end_all(&session, &mut batch)?;
        // If that cannot be stored, reads stay refused.
        let _ = commit_if_any(&session, batch);
        self.name_lost_edits()
    }

    /// The same for work that has asked no peer for those saves, such as a backup. Their keys still cannot be read.
    pub fn name_lost_edits(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(lost) = self.lost_edits()? else { return Ok(()) };
        for branch in LOST.keys(&session)? {
            LOST.expect_unchanged(&mut batch, &session, &branch)?;
            LOST.remove(&mut batch, &branch);
        }
        // If they cannot be forgotten, they are named again.
        let _ = session.commit(batch);
        Err(lost)
    }

    fn rescue_branch(&self, name: &str, losses: Losses) -> Result<()> {
        let mut edit = HeadEdit::begin_mending(self, name)?;
        let (session, old) = (edit.session.clone(), edit.head.clone());
        let (sound, spoilt) = sort_commits(&session, &old)?;
        // Another author's commit can be mended from a peer.
        if spoilt.iter().any(|held| held.author() != self.name() || losses == Losses::None) {
            return Ok(());
        }
        let is_sealed_sound =
            spoilt.is_empty() && unreadable(&session, old.mainline.version, old.sealed)?.is_empty();
        let base = match is_sealed_sound {
            true => old.clone(),
            false => BranchHead::at(old.mainline).joined(&session, &[], old.mainline, &sound)?,
        };
        let gaps = unreadable(&session, base.sealed, old.working)?;
        if is_sealed_sound && gaps.is_empty() {
            return Ok(());
        }
        // What the spoilt commits did is in the working version, and becomes saves again.
        let (mut working, work) = (base.sealed, Change { before: base.sealed, after: old.working });
        for range in around(&gaps) {
            working = with_updates(&session, working, work, range)?;
        }
        let committed = spoilt.iter().map(|held| held.change);
        let copies = committed.chain(undo::saves_in(&session, name, None)?);
        for (copy, gap) in copies.cartesian_product(&gaps) {
            working = unless_damaged(with_updates(&session, working, copy, gap.keys()))?.unwrap_or(working);
        }
        let gaps = if working == old.working { Vec::new() } else { gaps };
        if !gaps.is_empty() && losses == Losses::None {
            return Ok(());
        }
        let (mut named, saves) = (gaps.clone(), Change { before: old.sealed, after: old.working });
        let originals = if edit.is_home() { stand_ins::originals_of(&session, &spoilt)? } else { Vec::new() };
        let changes = spoilt.iter().map(|held| held.change).chain([saves, work]).collect_vec();
        let mut withdrawn = Tree::EMPTY;
        if !originals.is_empty() {
            let replaced = Replaced { keys: keys_of(&session, changes.iter().copied(), &gaps)? };
            withdrawn = commits::withdrawn_for_good(&session, &spoilt, replaced.keys)?;
            spoilt.iter().for_each(|held| REPLACED.set(&mut edit.batch, &held.id, &replaced));
            // Their changes tell what the stand-in only repeats, if they can be read or fetched by then.
            for held in &spoilt {
                COMMITS_ASIDE.set(
                    &mut edit.batch,
                    &held.id,
                    &HeldCommit { arrived: self.now(), ..held.clone() },
                );
            }
            UNASKED.set(&mut edit.batch, &(), &());
            named.extend(commits::unknown_keys(&session, &spoilt, saves)?);
            for held in spoilt.iter().filter(|_| !named.is_empty()) {
                let unread = Unread { time: self.now(), change: held.change, working: old.working };
                UNREAD_COMMITS.set(&mut edit.batch, &held.id, &unread);
            }
        }
        if !named.is_empty() {
            let origin =
                Origin { left_at: Some(edit.moment()?), commits: originals.clone(), ..Origin::default() };
            edit.set_aside(Change { before: working, after: old.working }, named, working, origin)?;
        }
        let needed = pending_on_others(&session, name)?;
        for held in &spoilt {
            commits::drop_commit(&mut edit.batch, held, needed.contains(&held.id));
        }
        edit.reopen(BranchHead { tips: base.tips, sealed: base.sealed, working, ..old }, &spoilt)?;
        edit.finish()?;
        if !originals.is_empty() {
            let mut edit = HeadEdit::begin(self, name)?;
            // A save that has come between would be taken for an edit of the originals.
            if edit.head.working == working {
                edit.seal_stand_in(&originals)?;
            }
            edit.join_put_backs(Change { after: working, ..work }, work.before, &changes, withdrawn)?;
            edit.finish()?;
        }
        Ok(())
    }
}

fn with_updates(session: &Session, version: Version, change: Change, range: KeyRange) -> Result<Version> {
    version.apply(session, updates_in(session, change, range)?.map_ok(|update| (update.key, update.new)))
}

/// What `change` does within `range`, whose neighbours may be damaged.
fn updates_in(
    session: &Session,
    change: Change,
    mut range: KeyRange,
) -> Result<impl Iterator<Item = Result<Update>>> {
    // A diff that includes a node's last key opens the next node too.
    let mut last = Vec::new();
    if let Bound::Included(key) = range.end.clone() {
        range.end = Bound::Excluded(key.clone());
        last.push(key);
    }
    let last = change.updates_of(session, &last)?.flatten_ok().collect_vec();
    Ok(change.before.diff(session, change.after, range).chain(last))
}
