//! Gathering the facts that [admission](super::admission) goes by, and carrying out what it decides.

use std::collections::BTreeSet;
use std::sync::Arc;

use larch_history::{Commit, CommitId, HeldCommit, Inbox, held};
use larch_store::{Batch, Session};
use larch_trust::{Certificate, PublicKey, Role, Roster};

use super::admission::{self, Admission, Bar, Facts, Needs, Place};
use super::{CommitState, Commits};
use crate::replica::commit_if_any;
use crate::replica::coverage::with_its_ledger;
use crate::replica::mainline::Move;
use crate::replica::review::{Reviewer, SignedHold, Verdict};
use crate::tables::{ACCEPTED, BARRED, BRANCHES, COMMITS, INBOX, UNKEPT};
use crate::{Access, Error, Replica, Result};

/// The store limits the bytes of a batch.
const MOST_IN_A_BATCH: usize = 1024;

/// Judges commits by what a replica knows in one session.
pub struct Gate<'a> {
    replica: &'a Replica,
    pub(super) commits: Commits<'a>,
    roster: Arc<Roster>,
    pub(super) own_key: PublicKey,
    /// Only depots judge expiry.
    now: Option<u64>,
}

impl<'a> Gate<'a> {
    pub fn open(replica: &'a Replica, session: &'a Session) -> Result<Gate<'a>> {
        let own = replica.identity(session)?.certificate;
        Ok(Gate {
            replica,
            commits: Commits::read(session)?,
            roster: replica.roster(session)?,
            own_key: own.key(),
            now: replica.time_for_expiry(&own, None),
        })
    }

    /// Decides about a commit that has come by link or bundle. A depot remembers those that it refuses, for its operator.
    pub fn admit(&self, id: CommitId, commit: &Commit, is_sought: bool) -> Result<Admission> {
        let facts = self.facts(id, &commit.certificate)?;
        let has_spare_room = facts.failed_check.is_some() && self.replica.room().has_room_for_copies()?;
        let needs = Needs { has_spare_room, ..self.needs(id, is_sought)? };
        let admission = admission::decide(facts, needs);
        if matches!((&admission, needs.role), (Admission::Refuse(_), Role::Depot))
            && !self.commits.has_bar(id)?
        {
            let mut batch = Batch::default();
            Commits::bar(&mut batch, id, &commit.summary.author);
            self.commits.session.commit(batch)?;
        }
        Ok(admission)
    }

    /// Whether to ask for a commit of which a peer has offered only the id. One that is here is put where it belongs.
    pub fn hear_of(&self, id: CommitId, is_sought: bool) -> Result<bool> {
        let session = self.commits.session;
        match self.commits.state(id)? {
            CommitState::Merged { is_here: false } => {
                return Ok(admission::keeps_history(Needs {
                    wants_copy: false,
                    ..self.needs(id, is_sought)?
                }));
            }
            state if !state.is_here() => return Ok(true),
            state if state.is_admitted() => {}
            _ if self.commits.has_bar(id)? => Gate::sift(self.replica)?,
            // A restored replica may hold, as local work, a commit that it went on to share.
            _ => Gate::keep(self.replica, session, Batch::default(), &[held(session, id)?])?,
        }
        Ok(false)
    }

    /// Whether mainline has the commit, and this replica has no use for its change.
    pub fn is_needless(&self, id: CommitId, is_sought: bool) -> Result<bool> {
        let is_merged = self.commits.state(id)? == CommitState::Merged { is_here: false };
        Ok(is_merged && !admission::keeps_history(self.needs(id, is_sought)?))
    }

    /// Where a commit by `author` belongs now.
    pub fn place(&self, id: CommitId, author: &Certificate) -> Result<Place> {
        self.facts(id, author).map(admission::place)
    }

    pub fn bars(&self, id: CommitId, author: &Certificate) -> Result<bool> {
        Ok(matches!(self.place(id, author)?, Place::Barred(_)))
    }

    /// Whether the commit is here, and is kept out of mainline.
    pub fn holds_barred(&self, id: CommitId) -> Result<bool> {
        COMMITS
            .if_here(self.commits.session, &id)?
            .map_or(Ok(false), |held| self.bars(id, &held.commit.certificate))
    }

    pub fn is_accepted(&self, id: CommitId) -> Result<bool> {
        let depot = ACCEPTED.get(self.commits.session, &id)?;
        Ok(depot.is_some_and(|depot| depot == self.own_key || !self.roster.is_revoked(&depot)))
    }

    fn facts(&self, id: CommitId, author: &Certificate) -> Result<Facts> {
        let state = self.commits.state(id)?;
        // One that came in time does not expire while it waits.
        let now = self.now.filter(|_| !state.is_in_inbox());
        let failed_check = match self.roster.check_writer(author, now) {
            Err(refusal) if !self.is_adopted(id, author)? => Some(Bar::Author(refusal)),
            _ => None,
        };
        Ok(Facts {
            state,
            failed_check,
            is_own: author.key() == self.own_key,
            is_accepted: self.is_accepted(id)?,
        })
    }

    /// Whether a later key of its `author` answers for the commit. That key must be allowed to make it, or a member
    /// could go on writing with the key that had wider limits.
    fn is_adopted(&self, id: CommitId, author: &Certificate) -> Result<bool> {
        let session = self.commits.session;
        if author.require_enforced().is_err() {
            return Ok(false);
        }
        for new in self.roster.adopters(author, &id.hash.0).filter(|it| it.require_enforced().is_ok()) {
            if Access::may_adopt(session, new, author, COMMITS.get(session, &id)?.as_ref())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn needs(&self, id: CommitId, is_sought: bool) -> Result<Needs> {
        let wants_copy = UNKEPT.has(self.commits.session, &id)?;
        Ok(Needs { role: self.replica.role(), is_sought, wants_copy, has_spare_room: false })
    }

    /// Stores admitted commits, along with `batch`. `holding` keeps their trees. A transfer can take hours, so each is
    /// placed by what is known now.
    pub fn keep(
        replica: &Replica,
        holding: &Session,
        mut batch: Batch,
        commits: &[HeldCommit],
    ) -> Result<()> {
        let session = replica.session()?;
        let (gate, mut has_barred, mut old) = (Gate::open(replica, &session)?, false, Vec::new());
        for (count, held) in commits.iter().enumerate() {
            if count > 0 && count % MOST_IN_A_BATCH == 0 {
                holding.commit(std::mem::take(&mut batch))?;
            }
            crate::replica::custody::stop_awaiting_copy(&session, &mut batch, held.id)?;
            Access::require_allowed(holding, held)?;
            Commits::store(&mut batch, with_its_ledger(holding, held)?.as_ref().unwrap_or(held));
            match gate.place(held.id, &held.commit.certificate)? {
                Place::Barred(_) => {
                    Commits::bar(&mut batch, held.id, held.author());
                    has_barred = true;
                    continue;
                }
                Place::Inbox => Commits::share(&mut batch, held.id),
                Place::History => old.push(held.id),
            }
            if gate.commits.has_bar(held.id)? {
                Commits::lift_bar(&mut batch, held.id);
            }
        }
        commit_if_any(holding, batch)?;
        if !old.is_empty() {
            replica.strike_off_arrears(old)?;
        }
        commits.iter().for_each(|held| replica.renew_author(&gate.roster, &held.commit.certificate));
        // One may have been accepted meanwhile.
        if has_barred { Gate::sift(replica) } else { Ok(()) }
    }

    /// Takes barred commits out of the inbox, and puts back those that no longer are.
    pub fn sift(replica: &Replica) -> Result<()> {
        let (session, mut batch) = (replica.session()?, Batch::default());
        let gate = Gate::open(replica, &session)?;
        if gate.roster.in_force().next().is_none() && gate.roster.ruling().is_none() {
            return Ok(());
        }
        // What a van's own work was built on still counts as that van's to deliver.
        let home =
            BRANCHES.get(&session, &replica.default_branch().into())?.filter(|_| !replica.duties().merges);
        let built_on = home.map(|head| head.pending(&session, &[])).transpose()?.unwrap_or_default();
        for id in INBOX.keys(&session)?.into_iter().filter(|id| !built_on.contains(id)) {
            gate.bar_if_due(&mut batch, &held(&session, id)?)?;
        }
        for id in BARRED.keys(&session)? {
            if let Some(held) = COMMITS.get(&session, &id)?
                && !gate.bars(id, &held.commit.certificate)?
            {
                gate.commits.let_through(&mut batch, id)?;
            }
        }
        match commit_if_any(&session, batch) {
            // A collection dropped one of them meanwhile.
            Err(Error::Store(larch_store::Error::Changed { .. })) => Gate::sift(replica),
            result => result,
        }
    }

    /// Holds the commits of a depot's inbox that the fleet's policy stops, and frees the others. Gives a session in
    /// which just those are held. It may have newer commits too, since more can arrive for as long as a crew sends.
    pub fn review(depot: &Replica) -> Result<(Session, Verdict)> {
        let (session, mut batch) = (depot.session()?, Batch::default());
        let verdict = match Reviewer::new(depot, &session)?.verdict() {
            Err(Error::HistoryToCome(needed)) => {
                crate::replica::arrears::put_off_review(&session, needed)?;
                return Gate::review(depot);
            }
            verdict => verdict?,
        };
        SignedHold::sign_new(depot, &session, &verdict)?;
        Commits::read(&session)?.hold(&mut batch, &verdict.holds)?;
        verdict.store_approvals(&mut batch);
        if batch.is_empty() {
            return Ok((session, verdict));
        }
        session.commit(batch)?;
        Ok((depot.session()?, verdict))
    }

    /// What the `verdict` clears of `step`, grown if need be so that no mainline has a commit without the withdrawals
    /// that let it through.
    pub fn as_reviewed(&self, mut step: Vec<HeldCommit>, verdict: &Verdict) -> Result<Vec<HeldCommit>> {
        step.retain(|held| verdict.cleared.contains(&held.id));
        if step.iter().all(|held| !verdict.bound.contains_key(&held.id)) {
            return Ok(step);
        }
        let Commits { session, ledger } = self.commits;
        let (mut needed, mut next) = (BTreeSet::new(), Vec::from_iter(step.iter().map(|held| held.id)));
        loop {
            while let Some(id) = next.pop() {
                if verdict.cleared.contains(&id) && needed.insert(id) {
                    // It may have been barred since, and the rest must not merge without it.
                    if !INBOX.has(session, &id)? {
                        return Ok(Vec::new());
                    }
                    next.extend(verdict.bound.get(&id).into_iter().flatten());
                    next.extend(held(session, id)?.commit.parents);
                }
            }
            // Some may have been made on a mainline that has other commits of the inbox.
            let Inbox { ready, waiting, .. } = Inbox::sort(session, ledger, Vec::from_iter(needed.clone()))?;
            next.extend(waiting.into_iter().flat_map(|(_, needs)| needs));
            next.retain(|id| verdict.cleared.contains(id) && !needed.contains(id));
            if next.is_empty() {
                return Ok(if ready.len() == needed.len() { ready } else { Vec::new() });
            }
        }
    }

    fn bar_if_due(&self, batch: &mut Batch, held: &HeldCommit) -> Result<()> {
        if self.bars(held.id, &held.commit.certificate)? {
            Commits::unshare(batch, held.id);
            Commits::bar(batch, held.id, held.author());
        }
        Ok(())
    }

    /// Adds to `batch`, which moves mainline, what that does to each commit.
    pub(in crate::replica) fn follow(mut self, batch: &mut Batch, moved: &Move) -> Result<()> {
        self.commits.ledger = moved.new.ledger;
        let Commits { session, ledger } = self.commits;
        let mut unmerged = self.commits.unshare_merged(batch)?;
        // A commit that was given up for lost goes round again if it is here after all.
        for &id in &moved.written_off {
            if COMMITS.has(session, &id)? {
                self.commits.share_again(batch, id)?;
                unmerged.push(id);
            }
        }
        // Nothing waits for a barred commit once it is written off, so a van stops offering it.
        for id in unmerged {
            if ledger.has_written_off(session, id)?
                && let Some(held) = COMMITS.get(session, &id)?
            {
                self.bar_if_due(batch, &held)?;
            }
        }
        Ok(())
    }

    /// `step` less its barred commits and their descendants. Every merge passes through here.
    pub fn without_barred(mut self, step: Vec<HeldCommit>) -> Result<Vec<HeldCommit>> {
        self.roster = self.replica.roster_once_recalled()?;
        let mut allowed = Vec::new();
        for held in &step {
            if !self.bars(held.id, &held.commit.certificate)? {
                allowed.push(held.id);
            }
        }
        let step = match allowed.len() == step.len() {
            true => step,
            false => Inbox::sort(self.commits.session, self.commits.ledger, allowed)?.ready,
        };
        SignedHold::sign_overtaken(self.replica, self.past_own_revocations(&step)?).map(|()| step)
    }

    /// For each key that this depot has revoked, its first commit in `step` that only another depot has let through.
    fn past_own_revocations(&self, step: &[HeldCommit]) -> Result<Vec<CommitId>> {
        let own = self.roster.in_force().filter(|it| it.by().key() == self.own_key && !it.is_retirement());
        let (mut revoked, mut found) = (BTreeSet::from_iter(own.map(|it| it.who().key())), Vec::new());
        for HeldCommit { id, commit, .. } in step {
            if revoked.contains(&commit.certificate.key())
                && ACCEPTED.get(self.commits.session, id)?.is_some_and(|depot| depot != self.own_key)
                && !self.is_adopted(*id, &commit.certificate)?
            {
                revoked.remove(&commit.certificate.key());
                found.push(*id);
            }
        }
        // A restored depot may have merged them itself, before the revocation.
        Ok(if found.is_empty() || self.replica.doubts_roster(self.commits.session)? {
            Vec::new()
        } else {
            found
        })
    }
}
