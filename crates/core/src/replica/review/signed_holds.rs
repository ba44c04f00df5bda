//! Holds as signed decisions.
//!
//! What a day's work comes to depends on the steps in which a depot has merged it. So a depot that finds a limit passed
//! signs that, and every other depot holds the commit whatever its own count is.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit};
use larch_records::encoding::{decode, digest, encode};
use larch_store::Session;
use larch_tree::Hash;
use larch_trust::{Audience, Kind, Roster, Topic, Weight};
use serde::{Deserialize, Serialize};

use super::evidence::Evidence;
use super::limits::Load;
use super::net::{ByDate, Entry};
use super::rejections::Rejection;
use super::{Hold, HoldReason, PolicyChange, ReviewPolicy, Verdict};
use crate::replica::commits::Commits;
use crate::replica::decisions::{Decider, open_values};
use crate::replica::{current, days};
use crate::tables::INBOX;
use crate::{Replica, Result};

/// A change of policy tells every member of the rejections of so many days. Depots meet more often.
const REJECTION_DAYS: u32 = 14;
/// One command tells every member of no more commits than this, since small devices must store each decision.
const MOST_TOLD: usize = 32;

/// What a depot has signed about one commit. It is stored, so add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SignedHold {
    /// It is held in spite of that `relief`. With any more, it is judged afresh.
    Held { reason: HoldReason, relief: Relief },
    /// It has been rejected, and is held wherever that rejection has yet to arrive.
    Rejected(HoldReason),
    /// An operator has eased the limit that it passed.
    Released,
    /// An operator has accepted it. Other depots still wait for that depot's ledger, which may reject a part of it.
    Accepted,
    /// A depot has merged it that had not heard of its hold, or of its author's revocation.
    Overtaken,
    /// An operator has let it past its author's revocation, which is no review of it.
    Unbarred,
    /// It is a rejection, and has uncovered a slip in work that another depot had let through.
    Uncovers,
    /// An operator has accepted what the rejections with that digest leave of it, but it waits for a commit that one of them
    /// names too. No ledger will tell of that, so a depot that has just those rejections takes it as accepted.
    AcceptedRest(Hash),
}

impl SignedHold {
    pub fn topic(commit: CommitId) -> Topic {
        Topic { kind: Kind::Hold, subject: encode(&commit).into() }
    }

    /// A doubted decision can only hold.
    fn about(roster: &Roster, commit: CommitId) -> Vec<SignedHold> {
        let counts = |(hold, weight): &(SignedHold, Weight)| {
            *weight == Weight::Sound
                || !matches!(
                    hold,
                    SignedHold::Released
                        | SignedHold::Accepted
                        | SignedHold::Unbarred
                        | SignedHold::AcceptedRest(_)
                )
        };
        open_values(roster, &SignedHold::topic(commit))
            .into_iter()
            .filter(counts)
            .map(|(hold, _)| hold)
            .collect()
    }

    /// Signs what the other depots cannot work out of a `verdict`, or must warn of if it merges. Of each crew only the
    /// first hold is signed, since its later commits are judged afresh once that is decided.
    pub fn sign_new(depot: &Replica, session: &Session, verdict: &Verdict) -> Result<()> {
        let mut new = Vec::from_iter(verdict.overtaken.iter().map(|id| (*id, SignedHold::Overtaken)));
        for &id in &verdict.uncovering {
            let is_known = SignedHold::about(&*depot.roster(session)?, id).contains(&SignedHold::Uncovers);
            new.extend((!is_known).then_some((id, SignedHold::Uncovers)));
        }
        for &Hold { commit, reason, .. } in verdict.causes().unique_by(|hold| &hold.author) {
            let (HoldReason::Deletes(1..) | HoldReason::Edits(1..) | HoldReason::Member, Some(&relief)) =
                (reason, verdict.relief.get(&commit))
            else {
                continue;
            };
            let covers = |it: &SignedHold| matches!(it, SignedHold::Held { relief: known, .. } if known.covers(relief));
            if !SignedHold::about(&*depot.roster(session)?, commit).iter().any(covers) {
                new.push((commit, SignedHold::Held { reason, relief }));
            }
        }
        SignedHold::add_all(depot, &new)
    }

    /// Tells the depot that revoked the author of `commits` that an operator has seen them.
    pub fn sign_unbarred(depot: &Replica, commits: &[CommitId]) -> Result<()> {
        SignedHold::add_all(depot, &commits.iter().map(|id| (*id, SignedHold::Unbarred)).collect_vec())
    }

    /// Records that `commits` are merging on another depot's word, although this one would have kept them out.
    pub fn sign_overtaken(depot: &Replica, mut commits: Vec<CommitId>) -> Result<()> {
        if !commits.is_empty() {
            let roster = depot.roster(&depot.session()?)?;
            let is_known = |it: &SignedHold| matches!(it, SignedHold::Overtaken | SignedHold::Unbarred);
            commits.retain(|id| !SignedHold::about(&roster, *id).iter().any(is_known));
        }
        SignedHold::add_all(depot, &commits.into_iter().map(|id| (id, SignedHold::Overtaken)).collect_vec())
    }

    /// Records an operator's acceptance of those `commits` that any depot has signed a hold for, and of the first few that
    /// were `held` here. Another depot may have signed a hold of one of those, and would warn that nobody had accepted it.
    pub fn sign_acceptance(depot: &Replica, commits: &[CommitId], held: &[CommitId]) -> Result<()> {
        let roster = depot.roster(&depot.session()?)?;
        // Once a depot's key is revoked, no van's ledger shows a restored depot what it had let through.
        let audience = if roster.revoked_depots().is_empty() { Audience::Depots } else { Audience::Everyone };
        let mut due = Vec::new();
        for &id in commits {
            let signed = SignedHold::about(&roster, id);
            match held.iter().take(MOST_TOLD).contains(&id) {
                _ if signed.contains(&SignedHold::Accepted) => {}
                true => due.push((id, audience)),
                false => due.extend((!signed.is_empty()).then_some((id, Audience::Depots))),
            }
        }
        if due.is_empty() {
            return Ok(());
        }
        Decider::at(depot, |_, decider| {
            due.iter().try_for_each(|&(id, to)| decider.add(SignedHold::topic(id), to, &SignedHold::Accepted))
        })
    }

    /// Signs the acceptance of those `accepted` commits that one of the `rejections` ties to another.
    pub(super) fn sign_rests(
        depot: &Replica,
        accepted: &BTreeSet<CommitId>,
        rejections: &[Rejection],
    ) -> Result<()> {
        let tying = rejections.iter().filter(|it| !it.targets.is_subset(accepted));
        let tied = BTreeSet::from_iter(tying.flat_map(|it| it.targets.intersection(accepted)));
        let signed = tied.into_iter().map(|&id| (id, SignedHold::accepted_rest(id, rejections)));
        SignedHold::add_all(depot, &signed.collect_vec())
    }

    pub(super) fn is_rest_accepted(roster: &Roster, commit: CommitId, rejections: &[Rejection]) -> bool {
        rejections.iter().any(|it| it.targets.contains(&commit))
            && SignedHold::about(roster, commit).contains(&SignedHold::accepted_rest(commit, rejections))
    }

    fn accepted_rest(commit: CommitId, rejections: &[Rejection]) -> SignedHold {
        let naming = rejections.iter().filter(|it| it.targets.contains(&commit));
        let naming = BTreeSet::from_iter(naming.map(|it| (it.held.id, it.is_in_force)));
        SignedHold::AcceptedRest(digest("larch accepted rest", &naming))
    }

    pub(super) fn is_accepted(roster: &Roster, commit: CommitId) -> bool {
        SignedHold::about(roster, commit).contains(&SignedHold::Accepted)
    }

    fn add_all(depot: &Replica, new: &[(CommitId, SignedHold)]) -> Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        Decider::at(depot, |_, decider| {
            new.iter().try_for_each(|(id, hold)| decider.add(SignedHold::topic(*id), Audience::Depots, hold))
        })
    }

    /// Names each commit that got past review since depots were apart, until an operator has looked.
    pub fn warnings(session: &Session, roster: &Roster) -> impl Iterator<Item = Result<String>> {
        let overtaken = SignedHold::Overtaken.still_open(roster).map(move |id| {
            let summary = current(session)?.mainline.ledger.summary(session, id)?;
            Ok(format!(
                "One depot held commit {} for review or had revoked its author, but another had already merged it. Look at \
                 it and at later work by {} with `larch show`, and `larch revert` what is wrong. Then `larch accept {id}` \
                 ends this warning",
                id.short(),
                summary.map_or("its author".into(), |it| it.author)
            ))
        });
        overtaken.chain(SignedHold::Uncovers.still_open(roster).map(|id| {
            Ok(format!(
                "Depots decided apart about one crew's work. Together with rejection {}, their decisions uncover earlier \
                 saves that review would have held, and those have merged. Look at that work with `larch show --saves`, and \
                 `larch revert --saves` what is wrong. Then `larch accept {id}` ends this warning",
                id.short()
            ))
        }))
    }

    /// The commits of which a depot has signed this, and that no operator has let through.
    fn still_open(self, roster: &Roster) -> impl Iterator<Item = CommitId> {
        let value = encode(&self);
        let has_it = move |topic: &&Topic| roster.decisions(topic).any(|it| it.value() == Some(&value[..]));
        let commits = roster.topics(Kind::Hold).filter(has_it).filter_map(|it| decode(&it.subject).ok());
        commits.filter(move |id| {
            let signed = SignedHold::about(roster, *id);
            signed.contains(&self) && !is_let_through(&signed)
        })
    }
}

fn is_let_through(signed: &[SignedHold]) -> bool {
    signed.contains(&SignedHold::Accepted) || signed.contains(&SignedHold::Released)
}

/// What has been done about a crew's waiting work, from one commit on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Relief {
    rejections: usize,
    /// The deletions and overwrites that the crew has taken back.
    taken_back: u64,
}

impl Relief {
    fn covers(self, other: Relief) -> bool {
        self.rejections >= other.rejections && self.taken_back >= other.taken_back
    }
}

/// The relief at each commit of the ascending `run`.
pub(super) fn relief_along(
    run: &[&HeldCommit],
    entries: &BTreeMap<CommitId, Entry>,
    rejections: &[Rejection],
) -> Vec<Relief> {
    let total = |loads: &ByDate| loads.0.values().copied().fold(Load::default(), Load::plus);
    let (mut relief, mut taken_back) = (vec![Relief::default(); run.len()], 0u64);
    for (at, held) in run.iter().enumerate().rev() {
        let Entry { gained, lost, .. } = &entries[&held.id];
        taken_back = taken_back.saturating_add(total(lost).minus(total(gained)).replaced());
        let rejections =
            rejections.iter().filter(|it| it.is_in_force && it.targets.last() >= Some(&held.id)).count();
        relief[at] = Relief { rejections, taken_back };
    }
    relief
}

impl Evidence<'_> {
    /// Those of one crew's ascending commits that a signed hold keeps out, each with whether that is news to operators.
    pub(super) fn signed_holds(
        &self,
        roster: &Roster,
        own: &[&HeldCommit],
        rejections: &[Rejection],
    ) -> Result<Vec<(Hold, Attention)>> {
        let signed = own.iter().map(|held| SignedHold::about(roster, held.id)).enumerate();
        let signed = signed.filter(|(_, signed)| !signed.is_empty()).collect_vec();
        if signed.is_empty() {
            return Ok(Vec::new());
        }
        let entries = self.waiting_entries(own[0].author(), own, rejections)?;
        let relief = relief_along(own, &entries, rejections);
        let is_named = ReviewPolicy::in_force(self.sight.session)?.members.contains(own[0].author());
        let binding = signed.into_iter().filter_map(|(at, signed)| {
            let commit = own[at].id;
            let has_rejection = rejections.iter().any(|it| it.is_in_force && it.targets.contains(&commit));
            let reason = signed.iter().find_map(|it| match *it {
                // Its depot may have signed that as another was releasing the member.
                SignedHold::Held { reason: HoldReason::Member, .. } if !is_named => None,
                SignedHold::Held { reason, relief: known } if known.covers(relief[at]) => Some(reason),
                SignedHold::Rejected(reason) if !has_rejection => Some(reason),
                _ => None,
            })?;
            // An operator must have something left to reject.
            let reason = Some(reason).filter(|it| entries[&commit].open.counts_for(*it))?;
            let is_known = is_let_through(&signed) || signed.contains(&SignedHold::Overtaken);
            let attention = if is_known { Attention::Given } else { Attention::Needed };
            Some((Hold { commit, author: own[at].author().into(), reason }, attention))
        });
        Ok(binding.collect())
    }

    /// Ends the holds that `change` mentions and the `new` policy would not make. Vans may bring that policy to a depot
    /// ahead of a rejection, so they get word of the recent ones along with it.
    pub(super) fn release_holds(
        &self,
        decider: &mut Decider,
        change: &PolicyChange,
        [old, new]: [&ReviewPolicy; 2],
        now: u64,
    ) -> Result<()> {
        let (session, roster, mut released) = (self.sight.session, decider.roster, BTreeSet::new());
        let reasons_for = |id| {
            SignedHold::about(roster, id).into_iter().filter_map(|it| match it {
                SignedHold::Held { reason, .. } => Some(reason),
                _ => None,
            })
        };
        for id in INBOX.keys(session)?.into_iter().filter(|id| reasons_for(*id).next().is_some()) {
            let held = self.sight.commit(id)?;
            if reasons_for(id).all(|reason| self.is_freed(&held, reason, change, new)) {
                decider.replace(SignedHold::topic(id), Audience::Depots, &SignedHold::Released)?;
                released.insert(id);
            }
        }
        if new.clone().and(old.clone()) == *new {
            return Ok(());
        }
        for id in Commits::rejections(session)?.into_iter().k_largest(MOST_TOLD) {
            let Some(rejection) = self.sight.find(id)? else { continue };
            if now.saturating_sub(rejection.commit.summary.time) < days(REJECTION_DAYS)
                && let Some(&first) = self.targets_of(&rejection)?.first()
                && let Some(slip) = self.sight.find(first)?
                && let Some(reason) = reasons_for(first)
                    .next()
                    .or(old.members.contains(slip.author()).then_some(HoldReason::Member))
                && (released.contains(&first)
                    || !SignedHold::about(roster, first).contains(&SignedHold::Rejected(reason)))
            {
                decider.add(SignedHold::topic(first), Audience::Everyone, &SignedHold::Rejected(reason))?;
            }
        }
        Ok(())
    }

    fn is_freed(
        &self,
        held: &HeldCommit,
        reason: HoldReason,
        change: &PolicyChange,
        new: &ReviewPolicy,
    ) -> bool {
        let day = match reason {
            HoldReason::Deletes(deleted) => Load { deleted, ..Load::default() },
            HoldReason::Edits(overwritten) => Load { overwritten, ..Load::default() },
            _ => return change.start.is_some() || change.release.iter().any(|name| name == held.author()),
        };
        let deleted_earlier = day.minus(Load::of(&held.commit.summary)).deleted;
        let mentions = |clause| change.clauses(new).contains(&clause);
        let is_mentioned =
            mentions(super::Clause::Edits) || day.deleted > 0 && mentions(super::Clause::Deletes);
        is_mentioned && !new.may_hold(day, self.keys_before(held).saturating_add(deleted_earlier))
    }
}

/// Whether operators must be told if a held commit turns out to have merged elsewhere.
#[derive(PartialEq)]
pub(super) enum Attention {
    Needed,
    Given,
}
