//! Keeping the values that a disk image's commit would take away, as sides beside it.
//!
//! An image asks its peer before it seals. One that wrote a bundle could not, so a depot checks the commits that
//! come in a bundle or from a carrier.

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use super::copies::have_same_start;
use super::rescue::stand_ins::has_a_stand_in;
use super::stale_commits::removals;
use super::{HeadEdit, Locked, Replica, current};
use crate::history::{CommitId, HeldCommit, Mark, Update, tables};
use crate::{Error, Result};

/// Why a depot takes a new commit for a disk image's, or for that of an image's original.
pub struct Doubt {
    /// Commits that are here, and sealed the same saves later. Either they are the image's or its clock is behind.
    later: Vec<HeldCommit>,
}

impl Replica {
    /// Whether a depot should doubt `new`, which comes with the `carried` commits.
    pub(crate) fn doubt_of(
        &self,
        session: &Session,
        new: &HeldCommit,
        carried: &[HeldCommit],
        is_suspect: bool,
    ) -> Result<Option<Doubt>> {
        let (ledger, made) = (current(session)?.mainline.ledger, &new.commit.summary);
        if tables::COMMITS.has(session, &new.id)? || ledger.lists(session, new.id)? {
            return Ok(None);
        }
        let is_sibling = |other: &HeldCommit| {
            let was_rescued = |id| {
                Ok::<_, Error>(
                    has_a_stand_in(session, ledger, carried, id)?
                        || has_a_stand_in(session, ledger, &[new.clone(), other.clone()], id)?,
                )
            };
            // A write-off is made beside the branch, and seals nothing.
            Ok::<_, Error>(
                !new.commit.is_format_1()
                    && have_same_start(&other.commit.summary, made)
                    && [new, other].iter().all(|it| it.commit.writes_off.is_empty())
                    && !was_rescued(other.id)?
                    && !was_rescued(new.id)?,
            )
        };
        let (mut is_doubted, mut later) = (is_suspect, Vec::new());
        for item in tables::COMMITS.starting_with(session, &new.id.height.to_be_bytes()) {
            let (_, other) = item?;
            if is_sibling(&other)? {
                is_doubted = true;
                later.extend((other.commit.summary.sealed() > made.sealed()).then_some(other));
            }
        }
        // A revoked member must not move mainline by this.
        match is_doubted.then(|| self.admit_commit(new.id, &new.commit)) {
            None | Some(Err(Error::Refused(_))) => Ok(None),
            Some(is_barred) => Ok((!is_barred?).then_some(Doubt { later })),
        }
    }

    /// On a depot that is about to store `new`, under the default branch's lock.
    pub(crate) fn keep_sides(&self, turn: &Locked, new: &HeldCommit, doubt: &Doubt) -> Result<()> {
        let mut edit = HeadEdit::adopting_under(turn, self, self.default_branch())?;
        edit.seal("")?;
        if !edit.was_doubted_at_a_depot(new)? {
            edit.keep_sides_against(new)?;
        }
        let session = edit.session.clone();
        for other in &doubt.later {
            if edit.was_doubted_at_a_depot(other)? {
                continue;
            }
            if edit.head.mainline.ledger.has_merged(&session, other.id)?
                || edit.pending()?.contains(&other.id)
            {
                // Where both wrote the key, each is a side already.
                edit.uncover(other, |key, _| {
                    Ok(new.change.touches(&session, std::slice::from_ref(key))? == [false])
                })?;
            } else {
                edit.keep_sides_against(other)?;
            }
        }
        edit.finish().map(drop)
    }
}

impl HeadEdit<'_> {
    /// Joins the values that the branch shows, wherever `doubted`, which it has yet to take, writes another.
    /// That commit has not seen the joins, and so does not replace them.
    fn keep_sides_against(&mut self, doubted: &HeldCommit) -> Result<()> {
        let (session, shown) = (self.session.clone(), self.head.sealed);
        // A join replaces nothing, so any other value will do as its old state.
        let kept = |(Update { key, new: old, .. }, _)| {
            let new = shown.state(&session, &key)?;
            Ok((!new.reads_like(&old)).then_some(Update { key, old, new }))
        };
        let kept = removals(&session, doubted).map(|update| update.and_then(kept)).flatten_ok();
        self.commit_joins(&kept_beside(doubted.id), kept)
    }

    /// Joins the values that `doubted` has taken away, where the branch still shows what it left. `is_due` gets each
    /// key, and whether that was put back.
    pub(super) fn uncover(
        &mut self,
        doubted: &HeldCommit,
        is_due: impl Fn(&Bytes, bool) -> Result<bool>,
    ) -> Result<()> {
        let (session, shown) = (self.session.clone(), self.head.sealed);
        let taken = |(Update { key, old, new }, is_put_back): (Update, bool)| {
            let is_gone = is_due(&key, is_put_back)? && shown.state(&session, &key)?.reads_like(&new);
            Ok(is_gone.then_some(Update { key, old: new, new: old }))
        };
        let taken = removals(&session, doubted).map(|update| update.and_then(taken)).flatten_ok();
        self.commit_joins(&from_under(doubted.id), taken)
    }

    /// If so, more joins would reopen the conflicts that the office has settled since.
    pub(super) fn was_doubted_at_a_depot(&self, commit: &HeldCommit) -> Result<bool> {
        Ok(!self.keepers_of(commit)?.is_empty())
    }

    /// The marks that withdraw `target`, along with the joins that only stand beside it on those keys. Left alone,
    /// those would outlive the writes whose values they repeat.
    pub(super) fn with_kept_sides(&self, target: &HeldCommit, mut marks: Tree) -> Result<Tree> {
        let (session, mut keepers) = (&self.session, Vec::new());
        for id in self.keepers_of(target)? {
            let is_on_the_branch = self.head.mainline.ledger.has_merged(session, id)?;
            keepers.extend(tables::COMMITS.get(session, &id)?.filter(|_| is_on_the_branch));
        }
        for keeper in keepers {
            let before = marks;
            let widened = |(key, _): (Bytes, Bytes)| {
                let Some(mark) = Mark::of(session, before, &key)? else { return Ok(None) };
                Ok(Some((key, Mark::Withdraw([mark.targets(), &[keeper.id]].concat()))))
            };
            let widened = keeper.marks.range(session, KeyRange::ALL).map(|mark| widened(mark?)).flatten_ok();
            let widened = widened.map(|item: Result<_>| item);
            marks = widened.process_results(|widened| Mark::add(session, before, widened))??;
        }
        Ok(marks)
    }

    /// The commits of mainline that keep values beside `doubted`.
    fn keepers_of(&self, doubted: &HeldCommit) -> Result<Vec<CommitId>> {
        let messages = [kept_beside(doubted.id), from_under(doubted.id)];
        let lowest = doubted.ledger.next_height(&self.session, &[])?;
        let merged = current(&self.session)?.mainline.ledger.commits(&self.session, &[]).rev();
        merged.process_results(|all| {
            let later = all.take_while(|(id, _)| id.height >= lowest);
            later.filter(|(_, made)| messages.contains(&made.message)).map(|(id, _)| id).collect()
        })
    }
}

fn kept_beside(id: CommitId) -> String {
    format!("Values kept beside {}, which may be from before a restore", id.short())
}

fn from_under(id: CommitId) -> String {
    format!("Values from under {}, which may be from before a restore", id.short())
}
