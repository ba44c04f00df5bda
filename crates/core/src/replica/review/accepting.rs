//! An operator's acceptance of held commits. It covers no later ones, which may have come since the operator looked.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, Sight, held};
use larch_store::{Batch, Session};

use super::evidence::Evidence;
use super::holding::Reviewer;
use super::rejecting::{rejections_over, with_followers};
use super::rejections::{RejectedWrites, Rejection};
use super::signed_holds::SignedHold;
use super::{FreshStarts, Review};
use crate::replica::commit_if_any;
use crate::replica::commits::{CommitState, Commits};
use crate::replica::superseding::children_of_old_changes;
use crate::tables::APPROVED;
use crate::{Error, Replica, Result};

impl Review<'_> {
    /// [`commit`](Review::commit), or for `FIRST..LAST` those two commits of one crew and its unmerged ones between them.
    pub fn commits(self, name: &str) -> Result<Vec<CommitId>> {
        match self.first_and_last(name)? {
            (only, None) => Ok(vec![only]),
            (first, Some(last)) => Ok(Vec::from_iter(run_between(&self.0.session()?, first, last)?)),
        }
    }

    /// [`commit`](Review::commit), or the two ends of `FIRST..LAST`.
    pub fn first_and_last(self, name: &str) -> Result<(CommitId, Option<CommitId>)> {
        let (first, last) = name.split_once("..").unzip();
        Ok((self.commit(first.unwrap_or(name))?, last.map(|it| self.commit(it)).transpose()?))
    }
}

/// Those two commits of one crew, and its unmerged ones between them.
pub(super) fn run_between(session: &Session, first: CommitId, last: CommitId) -> Result<BTreeSet<CommitId>> {
    let (sight, mut found) = (Sight::new(session, &[]), BTreeSet::from([first, last]));
    let authors = [sight.find(first)?, sight.find(last)?].map(|it| it.map(|it| it.author().to_owned()));
    if first > last || authors[0].is_none() || authors[0] != authors[1] {
        let (first, last) = (first.short(), last.short());
        return Err(Error::Invalid(format!(
            "{first}..{last} does not lead from a crew's commit to a later one of its own"
        )));
    }
    for held in with_followers(session, &[first])? {
        found.extend(sight.saw(last, held.id)?.then_some(held.id));
    }
    Ok(found)
}

/// Marks those of `commits` that are held as let through, and gives them in order.
pub fn approve(depot: &Replica, session: &Session, commits: &[CommitId]) -> Result<Vec<CommitId>> {
    let (states, mut batch, mut named) = (Commits::read(session)?, Batch::default(), Vec::new());
    for &id in commits {
        named.extend((states.state(id)? == CommitState::Held).then_some(id));
    }
    let evidence = &Reviewer::new(depot, session)?.evidence;
    let held: Vec<_> = named.into_iter().sorted().dedup().map(|id| held(session, id)).try_collect()?;
    let mut last = BTreeSet::new();
    require_no_barred_rejection(evidence, &held, commits)?;
    require_no_rejected_land(evidence, &held)?;
    for held in &held {
        APPROVED.set(&mut batch, &held.id, &());
        held.commit.parents.iter().for_each(|&parent| _ = last.remove(&(parent, held.author().to_owned())));
        last.insert((held.id, held.author().to_owned()));
    }
    commit_if_any(session, batch)?;
    SignedHold::sign_rests(
        depot,
        &held.iter().map(|it| it.id).collect(),
        &rejections_over(evidence, &held)?,
    )?;
    FreshStarts::after(last.into_iter().map(|(id, _)| id), depot.now()).store(depot)?;
    Ok(held.iter().map(|it| it.id).collect())
}

/// A rejection of part of a commit waits with the rest, so it is barred if its depot is revoked meanwhile.
fn require_no_barred_rejection(
    evidence: &Evidence,
    held: &[HeldCommit],
    accepted: &[CommitId],
) -> Result<()> {
    let commits = Commits::read(evidence.sight.session)?;
    for Rejection { held: rejection, .. } in rejections_over(evidence, held)? {
        let (id, by) = (rejection.id, rejection.author());
        if matches!(commits.state(id)?, CommitState::Barred { .. }) && !accepted.contains(&id) {
            return Err(Error::Invalid(format!(
                "{by} rejected part of that work, but its key has since been revoked or has expired. First run \
                 `larch accept {id}` to keep its rejection, or `larch integrate --write-off {id}` to drop it"
            )));
        }
    }
    Ok(())
}

/// A split of Larch 0.4 gave its children no lineage, so merging cannot set work on them against its rejection.
fn require_no_rejected_land(evidence: &Evidence, held: &[HeldCommit]) -> Result<()> {
    let (sight, rejections) = (&evidence.sight, rejections_over(evidence, held)?);
    for Rejection { held: rejection, targets, .. } in &rejections {
        let targets: Vec<_> = targets
            .iter()
            .map(|&id| sight.find(id))
            .flatten_ok()
            .map_ok(Arc::unwrap_or_clone)
            .try_collect()?;
        for (maker, child) in children_of_old_changes(sight.session, &targets, rejection.marks)? {
            for later in held.iter().filter(|it| it.id != maker) {
                let update =
                    later.change.updates_of(sight.session, std::slice::from_ref(&child))?.flatten_ok().next();
                let rejected = RejectedWrites::of(evidence, later, &rejections);
                if update.map_or(Ok(None), |update| rejected.left_of(update?))?.is_some()
                    && sight.saw(later.id, maker)?
                    && !sight.saw(later.id, rejection.id)?
                {
                    return Err(Error::Invalid(format!(
                        "commit {} changes \"{}\", which a rejected split or join of an earlier release had made. That \
                         would cover its land twice, so first reject the saves of that key",
                        later.id.short(),
                        child.escape_ascii()
                    )));
                }
            }
        }
    }
    Ok(())
}

impl super::Verdict {
    pub fn store_approvals(&self, batch: &mut Batch) {
        self.approved.iter().for_each(|id| APPROVED.set(batch, id, &()));
    }
}
