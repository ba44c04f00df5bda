//! Working out which commits of the inbox are held. It depends on what is here, and not on the order that it came in.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::past::Past;
use larch_history::{CommitId, HeldCommit, Inbox, Side, Sight, Update, Writers};
use larch_store::Session;
use larch_trust::Role;

use super::days::date_of;
use super::evidence::Evidence;
use super::prefix::{Limits, Waiting};
use super::rejections::Rejection;
use super::signed_holds::{Attention, Relief, SignedHold, relief_along};
use super::totals::Counting;
use super::{Hold, HoldReason, ReviewPolicy, Vouched};
use crate::replica::commits::Commits;
use crate::replica::current;
use crate::tables::{ACCEPTED, APPROVED, INBOX};
use crate::{Replica, Result};

#[derive(Default)]
pub struct Verdict {
    /// Each commit that must wait for an operator, with its own hold or one that it is behind.
    pub holds: BTreeMap<CommitId, Hold>,
    /// Commits that pass a limit by themselves, and that another depot has let through.
    pub approved: BTreeSet<CommitId>,
    /// Commits that may merge only along with later ones that take their writes back, each with those.
    pub bound: BTreeMap<CommitId, BTreeSet<CommitId>>,
    /// The commits that may merge. Any that has arrived since is in neither this nor `holds`.
    pub cleared: BTreeSet<CommitId>,
    /// For each commit that this depot's own count holds until somebody acts: what had been done about it.
    pub(super) relief: BTreeMap<CommitId, Relief>,
    /// Commits that one depot has held and another has merged, with no operator's decision.
    pub(super) overtaken: BTreeSet<CommitId>,
    /// Rejections that come too late for review to hold the saves that they uncover.
    pub(super) uncovering: BTreeSet<CommitId>,
}

impl Verdict {
    fn bind(&mut self, id: CommitId, to: CommitId) {
        if id < to {
            self.bound.entry(id).or_default().insert(to);
        }
    }

    /// `None` unless the commit is held in its own right.
    pub(super) fn reason_for(&self, id: CommitId) -> Option<HoldReason> {
        self.holds.get(&id).filter(|hold| hold.commit == id).map(|hold| hold.reason)
    }

    /// The commits that are held in their own right, lowest first.
    pub fn causes(&self) -> impl Iterator<Item = &Hold> {
        self.holds.iter().filter(|(id, hold)| **id == hold.commit).map(|(_, hold)| hold)
    }
}

pub struct Reviewer<'a> {
    replica: &'a Replica,
    pub(super) evidence: Evidence<'a>,
    policy: ReviewPolicy,
}

/// Commits that could all merge, if none of them were held.
struct Candidates {
    ids: BTreeSet<CommitId>,
    /// Those of them that some depot has merged, in a ledger all of which could merge with them.
    vouched: OnceCell<BTreeMap<CommitId, Witness>>,
}

/// Who says that a depot has had a ledger.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Witness {
    Van,
    Depot,
}

/// What mainline lacks of a ledger that some depot has had.
pub(super) struct KnownLedger {
    pub commits: Vec<CommitId>,
    /// Once a depot's key is revoked, a thief may have given a van its ledger. That vouches only for what a sound depot has
    /// signed as accepted.
    pub is_trusted: bool,
    witness: Witness,
}

impl<'a> Reviewer<'a> {
    pub fn new(replica: &'a Replica, session: &'a Session) -> Result<Reviewer<'a>> {
        let mainline = current(session)?.mainline;
        let sight = Sight::new(session, &[]).within(mainline.ledger);
        let evidence =
            Evidence { sight, mainline, findings: &replica.0.findings, restoring_reverts: OnceCell::new() };
        Ok(Reviewer { replica, evidence, policy: ReviewPolicy::in_force(session)? })
    }

    /// Judges the inbox. A withdrawal counts only if it can merge too, so each hold that is found may lead to more.
    pub fn verdict(&self) -> Result<Verdict> {
        let (session, ledger) = (self.evidence.sight.session, self.evidence.mainline.ledger);
        let (inbox, mut holds, mut relief) =
            (INBOX.keys(session)?, BTreeMap::<_, Hold>::new(), BTreeMap::new());
        loop {
            let held = holds.keys().copied().collect();
            let Inbox { ready, waiting, .. } = Inbox::sort_holding(session, ledger, inbox.clone(), &held)?;
            let mut all_holds = holds.clone();
            for (held, needs) in &waiting {
                let behind = needs.iter().find_map(|id| all_holds.get(id)).cloned();
                all_holds.extend(behind.map(|hold| (held.id, hold)));
            }
            let mut tied = self.tied_to_holds(&ready, &all_holds)?;
            if !tied.is_empty() {
                holds.append(&mut tied);
                continue;
            }
            let mut verdict = self.judge(&ready)?;
            if verdict.holds.is_empty() {
                let uncovering =
                    self.evidence.uncovering(&self.policy, &verdict.cleared, || self.read_ledgers())?;
                return Ok(Verdict { holds: all_holds, relief, uncovering, ..verdict });
            }
            holds.append(&mut verdict.holds);
            relief.append(&mut verdict.relief);
        }
    }

    /// Those of the `ready` commits whose rejection waits behind one of the `holds`, since it names a later commit too.
    /// They wait with it, even once accepted, or they would merge with the rejected writes.
    fn tied_to_holds(
        &self,
        ready: &[HeldCommit],
        holds: &BTreeMap<CommitId, Hold>,
    ) -> Result<BTreeMap<CommitId, Hold>> {
        let (sight, mut tied) = (&self.evidence.sight, BTreeMap::new());
        if holds.is_empty() {
            return Ok(tied);
        }
        let all = Candidates { ids: ready.iter().map(|held| held.id).collect(), vouched: OnceCell::new() };
        for id in Commits::rejections(sight.session)? {
            let Some(hold) = holds.get(&id) else { continue };
            for &target in self.evidence.targets_of(&*sight.commit(id)?)?.intersection(&all.ids) {
                tied.extend((!self.is_vouched(target, &all)?).then(|| (target, hold.clone())));
            }
        }
        Ok(tied)
    }

    /// Finds those of the ascending `commits` that would be held even if all the others merged.
    pub(super) fn judge(&self, commits: &[HeldCommit]) -> Result<Verdict> {
        let all = Candidates { ids: commits.iter().map(|held| held.id).collect(), vouched: OnceCell::new() };
        let (mut verdict, mut by_author) = (Verdict::default(), BTreeMap::<_, Vec<_>>::new());
        for held in commits.iter().filter(|held| held.commit.certificate.role() == Role::Van) {
            by_author.entry(held.author()).or_default().push(held);
        }
        let rejections = Commits::rejections(self.evidence.sight.session)?;
        for (author, own) in by_author {
            let rejections = self.evidence.rejections_over(&own, &rejections, &all.ids)?;
            self.judge_author(author, &own, &rejections, &all, &mut verdict)?;
            self.heed_signed_holds(&own, &rejections, &all, &mut verdict)?;
        }
        Ok(Verdict { cleared: all.ids, ..verdict })
    }

    fn judge_author(
        &self,
        author: &str,
        own: &[&HeldCommit],
        rejections: &[Rejection],
        all: &Candidates,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let (evidence, policy) = (&self.evidence, &self.policy);
        let (counting, is_named) = (Counting { evidence, policy, author }, policy.members.contains(author));
        let (heavy_dates, suspect) = (counting.heavy_dates(own)?, self.suspects(own, all)?);
        if !suspect.is_empty() {
            let limits = Limits { policy, is_named: true, merged: BTreeMap::new() };
            self.judge_run(author, &suspect, rejections, &limits, verdict)?;
        }
        if !is_named && heavy_dates.is_empty() && rejections.is_empty() {
            return Ok(());
        }
        let unmerged = rejections.iter().map(|it| &*it.held).filter(|it| all.ids.contains(&it.id));
        for withdrawer in own.iter().copied().chain(unmerged) {
            let targets = evidence.targets_of(withdrawer)?;
            targets.intersection(&all.ids).for_each(|&target| verdict.bind(target, withdrawer.id));
        }
        if policy.is_off() {
            return Ok(());
        }
        let (mut decided, mut run) = (Vec::new(), Vec::new());
        for &held in own {
            let is_decided = self.is_approved(held.id, rejections)? || self.is_vouched(held.id, all)?;
            if is_decided { &mut decided } else { &mut run }.push(held);
        }
        let mut limits = Limits { policy, is_named, merged: BTreeMap::new() };
        for date in heavy_dates {
            let next = run.iter().find(|it| date_of(&it.commit.summary) == date).map(|it| it.id);
            let earlier =
                decided.iter().copied().filter(|it| next.is_none_or(|next| it.id < next)).collect_vec();
            verdict.approved.extend(counting.accepted_elsewhere(date, &earlier, rejections)?);
            if next.is_some() {
                limits.merged.insert(date, counting.totals(date, &earlier, &verdict.approved, &all.ids)?);
            }
        }
        self.judge_run(author, &run, rejections, &limits, verdict)
    }

    /// The commits that wait for an operator whatever the policy is.
    fn suspects<'c>(&self, own: &[&'c HeldCommit], all: &Candidates) -> Result<Vec<&'c HeldCommit>> {
        let (session, mut found) = (self.evidence.sight.session, Vec::new());
        for &held in own {
            // The forger of a name could forge a ledger too.
            let is_suspect = self.is_perhaps_a_thiefs(held, all)?
                || self.has_a_false_name(held, all)? && self.witness(held.id, all)? != Some(Witness::Depot);
            found.extend((is_suspect && !APPROVED.has(session, &held.id)?).then_some(held));
        }
        Ok(found)
    }

    /// Whether a commit of Larch 0.1 credits a side to another member who has never written that value there. Merging takes
    /// its word for that, and must for ever.
    fn has_a_false_name(&self, held: &HeldCommit, all: &Candidates) -> Result<bool> {
        if !held.commit.is_format_1() || held.change.is_plain() {
            return Ok(false);
        }
        let (sight, session) = (&self.evidence.sight, self.evidence.sight.session);
        let merged = Past::merged(sight, self.evidence.mainline.ledger)?;
        let waiting = Writers::direct(sight, all.ids.clone())?;
        for update in held.change.updates(session).filter_ok(|it| it.new.is_conflict()) {
            let Update { key, new, .. } = update?;
            let (keys, mut written) = (std::slice::from_ref(&key), Vec::new());
            for id in
                merged.writers(sight, keys)?.into_iter().flatten().chain(waiting.of(sight, keys)?.concat())
            {
                let writer = sight.commit(id)?;
                written.push((writer.author().to_owned(), writer.change.after.state(session, &key)?));
            }
            for Side { value, authors, commits } in new.sides(None) {
                let wrote =
                    |name: &String| written.iter().any(|(by, state)| by == name && state.holds(&value));
                if !commits.is_empty() || !authors.iter().all(wrote) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether it is a written-off commit of a revoked key that a new key has brought back. Only the operator knows whether
    /// it was written off as lost or as false.
    fn is_perhaps_a_thiefs(&self, held: &HeldCommit, all: &Candidates) -> Result<bool> {
        let (session, ledger) = (self.evidence.sight.session, self.evidence.mainline.ledger);
        Ok(ledger.has_written_off(session, held.id)?
            && self.replica.roster(session)?.is_firmly_revoked(held.commit.certificate.key())
            && !ACCEPTED.has(session, &held.id)?
            && !self.is_vouched(held.id, all)?)
    }

    /// Holds what any depot has signed a hold for, unless an operator here has accepted it or a depot has merged it.
    fn heed_signed_holds(
        &self,
        own: &[&HeldCommit],
        rejections: &[Rejection],
        all: &Candidates,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let session = self.evidence.sight.session;
        for (hold, attention) in
            self.evidence.signed_holds(&*self.replica.roster(session)?, own, rejections)?
        {
            if self.is_approved(hold.commit, rejections)? {
                continue;
            } else if !self.is_vouched(hold.commit, all)? {
                verdict.holds.entry(hold.commit).or_insert(hold);
            } else if attention == Attention::Needed {
                verdict.overtaken.insert(hold.commit);
            }
        }
        Ok(())
    }

    fn judge_run(
        &self,
        author: &str,
        run: &[&HeldCommit],
        rejections: &[Rejection],
        limits: &Limits,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let entries = self.evidence.waiting_entries(author, run, rejections)?;
        let mut waiting = Vec::from_iter(run.iter().enumerate().map(|(at, held)| Waiting {
            date: date_of(&held.commit.summary),
            keys: self.evidence.keys_before(held),
            entry: &entries[&held.id],
            tied_to: at,
        }));
        for rejection in rejections.iter().filter(|it| it.is_in_force) {
            let named =
                rejection.targets.iter().filter_map(|id| run.binary_search_by_key(id, |it| it.id).ok());
            if let Some((first, last)) = named.minmax().into_option() {
                waiting[first].tied_to = last.max(waiting[first].tied_to);
            }
        }
        let split = limits.split(&waiting);
        for (start, end) in [0].into_iter().chain(split.passing).tuple_windows() {
            run[start..end].iter().for_each(|held| verdict.bind(held.id, run[end - 1].id));
        }
        let relief = relief_along(run, &entries, rejections);
        for (at, reason) in split.reasons {
            let commit = run[at].id;
            verdict.relief.extend((split.deferred != Some(at)).then_some((commit, relief[at])));
            verdict.holds.insert(commit, Hold { commit, author: author.into(), reason });
        }
        Ok(())
    }

    /// Whether an operator has accepted what the `rejections` leave of the commit.
    fn is_approved(&self, id: CommitId, rejections: &[Rejection]) -> Result<bool> {
        let session = self.evidence.sight.session;
        Ok(APPROVED.has(session, &id)?
            || !rejections.is_empty()
                && SignedHold::is_rest_accepted(&*self.replica.roster(session)?, id, rejections))
    }

    fn is_vouched(&self, id: CommitId, all: &Candidates) -> Result<bool> {
        Ok(self.witness(id, all)?.is_some())
    }

    /// The best witness that some depot has merged the commit.
    fn witness(&self, id: CommitId, all: &Candidates) -> Result<Option<Witness>> {
        if let Some(vouched) = all.vouched.get() {
            return Ok(vouched.get(&id).copied());
        }
        let (session, ledger) = (self.evidence.sight.session, self.evidence.mainline.ledger);
        let mut vouched = BTreeMap::new();
        let roster = self.replica.roster(session)?;
        for KnownLedger { commits: theirs, is_trusted, witness } in self.read_ledgers()? {
            // A commit that was written off here may be the rejection that let the rest through there.
            let others =
                theirs.iter().filter(|it| !all.ids.contains(it)).map(|it| ledger.has_merged(session, *it));
            if !others.process_results(|mut merged| merged.contains(&false))? {
                for id in theirs.into_iter().filter(|&id| is_trusted || SignedHold::is_accepted(&roster, id))
                {
                    let best = vouched.entry(id).or_insert(witness);
                    *best = witness.max(*best);
                }
            }
        }
        Ok(all.vouched.get_or_init(|| vouched).get(&id).copied())
    }

    /// What mainline lacks of each ledger that some depot is known to have had.
    ///
    /// Depots tell each other their ledgers, and each commit names one. But no depot has signed that, so the word of a
    /// member whose work is all reviewed does not count.
    fn read_ledgers(&self) -> Result<Vec<KnownLedger>> {
        let (sight, ledger) = (&self.evidence.sight, self.evidence.mainline.ledger);
        let roster = self.replica.roster(sight.session)?;
        let told = Vouched::all(sight.session, ledger, &roster)?.into_iter();
        let mut ledgers = Vec::from_iter(told.map(|commits| KnownLedger {
            commits,
            is_trusted: true,
            witness: Witness::Depot,
        }));
        let (mut compared, trusts_vans) = (BTreeSet::new(), roster.revoked_depots().is_empty());
        for id in INBOX.keys(sight.session)? {
            let held = sight.commit(id)?;
            // A footing's ledger was never any depot's.
            let counts = !self.policy.members.contains(held.author())
                && !held.commit.rules.has::<larch_history::Footing>();
            let witness =
                if held.commit.certificate.role() == Role::Depot { Witness::Depot } else { Witness::Van };
            let is_trusted = trusts_vans || witness == Witness::Depot;
            if counts && compared.insert((held.commit.ledger, witness)) {
                ledgers.push(KnownLedger {
                    commits: ledger.difference(sight.session, held.ledger)?.gained,
                    is_trusted,
                    witness,
                });
            }
        }
        Ok(ledgers)
    }
}
