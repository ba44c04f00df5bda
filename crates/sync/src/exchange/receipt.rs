//! A receipt: a depot's signed word that it holds a van's work now, and which mainline it has.
//!
//! What a van heard earlier proves nothing, since the depot may have been restored since. A receipt answers one
//! question only, so a van that relays it can neither forge it nor repeat an old one.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::commits::{CommitState, Commits};
use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{Holder, OwnWork, Receipted, current};
use larch_history::{Arrears, CommitId, Mainline, MainlineId};
use larch_records::encoding::encode;
use larch_store::Session;
use larch_trust::{PublicKey, Refusal, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::step::{check_depots_word, steps_from};
use crate::{Replica, Result, tables};

const MOST_ARREARS_NAMED: usize = 4096;
const SIGNED_AS: &str = "larch receipt";
const COMMITS_IN_PART: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub nonce: [u8; 16],
    /// A mainline that the van's own has passed through. `commits` lists the rest.
    pub mainline: Option<MainlineId>,
    pub commits: BTreeSet<CommitId>,
    /// Further commits that the asker holds, such as other crews'. The depot does not wait for these, and only says which it lacks.
    pub carried: BTreeSet<CommitId>,
    /// Whether the depot should first merge and publish all that it can.
    pub wants_newest: bool,
}

/// How a question names the van's mainline. Its work cannot merge without all of that, and the van may have the last
/// copy of any of it. Each way costs more bytes than the one before.
#[derive(Clone, Copy, PartialEq)]
pub enum Naming {
    ById,
    /// By the oldest mainline that the van keeps, and the commits since.
    FromOldest,
    /// By its highest commits alone. That proves nothing, but it is how a restored depot is soonest found out.
    InPart,
    InFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    /// The depot holds every commit, and this is its published mainline.
    HasAll {
        mainline: MainlineId,
        commits: u64,
    },
    Lacks,
    /// The depot never had the van's mainline, so it needs the commits listed.
    UnknownMainline,
    /// As `HasAll`, from a depot that has history to come, or has lost some. It holds the listed commits, but perhaps not those of the
    /// mainline that the question names.
    HasAllListed {
        mainline: MainlineId,
        commits: u64,
    },
}

impl Finding {
    /// The depot's mainline and how many commits that has, if it holds all that was asked for.
    pub fn mainline(self) -> Option<(MainlineId, u64)> {
        match self {
            Finding::HasAll { mainline, commits } | Finding::HasAllListed { mainline, commits } => {
                Some((mainline, commits))
            }
            Finding::Lacks | Finding::UnknownMainline => None,
        }
    }
}

/// What a depot does not answer for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NotHeld {
    pub commits: BTreeSet<CommitId>,
    /// Whether it has damage that it could not mend, which may have taken anything.
    pub is_damaged: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    finding: Finding,
    /// Of the carried commits.
    not_held: NotHeld,
    signer: PublicKey,
    signature: Signature,
}

impl Receipt {
    /// What a depot in good standing said to `question`.
    pub fn check(&self, question: &Question, roster: &Roster) -> Result<Answer, Refusal> {
        let signed = encode(&(question, self.finding, &self.not_held));
        let depot = check_depots_word(roster, self.signer, SIGNED_AS, &signed, &self.signature)?;
        let commits = &question.commits | &(&question.carried - &self.not_held.commits);
        Ok(Answer {
            finding: self.finding,
            depot: Holder { name: depot.name().into(), role: depot.role() },
            covered: Receipted {
                commits,
                merged_commits_lacked: 0,
                is_depot_damaged: self.not_held.is_damaged,
            },
        })
    }
}

/// A receipt that has been checked.
pub struct Answer {
    pub finding: Finding,
    pub depot: Holder,
    /// What it covers, if the depot has found all that was asked for.
    pub covered: Receipted,
}

impl Question {
    /// From one that carries nothing for others.
    pub fn about(asker: &Replica, mainline: Option<MainlineId>, commits: BTreeSet<CommitId>) -> Question {
        let nonce = (asker.environment().random)().first_chunk().copied().unwrap_or_default();
        Question { nonce, mainline, commits, carried: BTreeSet::new(), wants_newest: false }
    }
}

impl Exchange {
    /// Asks after this van's work, and the mainline that it rests on.
    pub fn question(&self, wants_newest: bool, naming: Naming) -> Result<Question> {
        let inventory = self.replica.inventory()?;
        let session = inventory.session.clone();
        let own = current(&session)?.mainline;
        let mut commits = BTreeSet::from_iter(OwnWork::read(&self.replica, &session)?.commits.into_keys());
        let mainline = match naming {
            Naming::ById => Some(own),
            Naming::FromOldest => Some(oldest_within(&session, own)?),
            Naming::InPart | Naming::InFull => None,
        };
        let listed: Box<dyn Iterator<Item = _>> = match naming {
            Naming::InPart => Box::new(own.ledger.commits(&session, &[]).rev().take(COMMITS_IN_PART)),
            _ => Box::new(own.ledger.gained_since(&session, mainline.unwrap_or_default().ledger)),
        };
        listed.process_results(|listed| commits.extend(listed.map(|(id, _)| id)))?;
        let carried = &inventory.unmerged_commits()? - &commits;
        let question = Question::about(&self.replica, mainline.map(|it| it.id()), commits);
        Ok(Question { carried, wants_newest, ..question })
    }

    /// The merged commits of which this van may have the last copy.
    pub fn guarded_commits(&self) -> Result<Vec<CommitId>> {
        let session = self.replica.session()?;
        let safe = larch_core::replica::on_two_depots(&session, &*self.replica.roster(&session)?)?;
        let if_guarded = |id| Ok((!safe.has_merged(&session, id)?).then_some(id));
        self.merged_commits_held()?.into_iter().map(if_guarded).flatten_ok().collect()
    }

    /// The commits of `question` that this depot lacks. `None` if it never had the mainline.
    pub fn lacking(&self, question: &Question) -> Result<Option<Vec<CommitId>>> {
        let session = self.replica.session()?;
        if !question.mainline.map_or(Ok(true), |id| has_had(&session, &self.shelf, id))? {
            return Ok(None);
        }
        let (commits, mut lacking) = (Commits::read(&session)?, Vec::new());
        for &id in &question.commits {
            let state = commits.state(id)?;
            if !state.is_admitted() || !state.is_here() {
                lacking.push(id);
            }
        }
        Ok(Some(lacking))
    }

    /// For a depot that may be about to be wiped: those of them that this one does not even keep aside, and any of its own
    /// history that it lacks. `None` if it never had the mainline.
    pub fn not_held(&self, question: &Question, is_damaged: bool) -> Result<Option<NotHeld>> {
        let inventory = self.replica.inventory()?;
        let lost = inventory.lost_history()?;
        let mut commits = if Arrears::exist(&inventory.session)? {
            BTreeSet::from_iter(Arrears::listed(&inventory.session, None, MOST_ARREARS_NAMED)?)
        } else {
            let Some(lacking) = self.lacking(question)? else { return Ok(None) };
            absent_among(&inventory.session, &lacking)?
        };
        commits.extend(lost.commits);
        Ok(Some(NotHeld { commits, is_damaged: is_damaged || !lost.ledgers.is_empty() }))
    }

    pub fn sign_receipt(&self, question: &Question, finding: Finding, is_damaged: bool) -> Result<Receipt> {
        let session = self.replica.session()?;
        let not_held = NotHeld { commits: absent_among(&session, &question.carried)?, is_damaged };
        let depot = self.replica.identity(&session)?;
        let signature = depot.sign(SIGNED_AS, &encode(&(question, finding, &not_held)));
        Ok(Receipt { finding, not_held, signer: depot.certificate.key(), signature })
    }
}

/// Those that are not here in any state. One that mainline has written off still merges when it comes, unless it is barred.
fn absent_among<'a>(
    session: &Session,
    ids: impl IntoIterator<Item = &'a CommitId>,
) -> Result<BTreeSet<CommitId>> {
    let (commits, mut absent) = (Commits::read(session)?, BTreeSet::new());
    for &id in ids {
        let state = commits.state(id)?;
        let is_unwanted = matches!(state, CommitState::WrittenOff { .. }) && commits.has_bar(id)?;
        absent.extend((!state.is_here() && !is_unwanted).then_some(id));
    }
    Ok(absent)
}

/// The shortest mainline that is kept, of those whose commits `own` has.
fn oldest_within(session: &Session, own: Mainline) -> Result<Mainline> {
    let kept: Vec<_> = tables::RETAINED.all(session).map_ok(|(_, it)| it.mainline).try_collect()?;
    for mainline in kept.into_iter().sorted_by_key(|it| it.ledger.len()) {
        if own.ledger.covers(session, mainline.ledger)? {
            return Ok(mainline);
        }
    }
    Ok(own)
}

/// A mainline that is more commits back than this is not sought in volumes, and the van then names its commits.
const FURTHEST_RECALLED: u64 = 1 << 22;

fn has_had(session: &Session, shelf: &larch_transfer::Shelf, id: MainlineId) -> Result<bool> {
    let newest = current(session)?.mainline;
    if newest.id() == id || tables::RETAINED.has(session, &id)? || !steps_from(session, id)?.is_empty() {
        return Ok(true);
    }
    let mut stored = StoredSteps::read(session, shelf)?;
    let commits = stored.commits_of_any(&[id], newest.ledger.len().saturating_sub(FURTHEST_RECALLED))?;
    Ok(stored.from(id, commits)?.iter().any(|step| step.claim.starts_at(id)))
}
