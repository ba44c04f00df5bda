//! A receipt: a depot's signed word that it holds a van's work now, and which mainline it has.
//!
//! What a van heard earlier proves nothing, since the depot may have been restored since. A receipt answers one
//! question only, so a van that relays it can neither forge it nor repeat an old one.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::commits::{CommitState, Commits};
use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{Holder, OwnWork, current};
use larch_history::{Arrears, CommitId, Mainline, MainlineId};
use larch_records::encoding::encode;
use larch_store::Session;
use larch_trust::{PublicKey, Refusal, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::step::{check_depots_word, steps_from};
use crate::{Result, tables};

const MOST_ARREARS_NAMED: usize = 4096;
const SIGNED_AS: &str = "larch receipt";
const COMMITS_IN_PART: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub nonce: [u8; 16],
    /// A mainline that the van's own has passed through. `commits` lists the rest.
    pub mainline: Option<MainlineId>,
    pub commits: BTreeSet<CommitId>,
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
    /// As `HasAll`, from a depot that has history to come. It holds the listed commits, but perhaps not those of the
    /// mainline that the question names.
    HasAllListed {
        mainline: MainlineId,
        commits: u64,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    finding: Finding,
    signer: PublicKey,
    signature: Signature,
}

impl Receipt {
    /// What a depot in good standing said to `question`, and that depot.
    pub fn check(&self, question: &Question, roster: &Roster) -> Result<(Finding, Holder), Refusal> {
        let signed = encode(&(question, self.finding));
        let depot = check_depots_word(roster, self.signer, SIGNED_AS, &signed, &self.signature)?;
        Ok((self.finding, Holder { name: depot.name().into(), role: depot.role() }))
    }
}

impl Exchange {
    /// Asks after this van's work, and the mainline that it rests on.
    pub fn question(&self, wants_newest: bool, naming: Naming) -> Result<Question> {
        let session = self.replica.session()?;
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
        let nonce = (self.replica.environment().random)().first_chunk().copied().unwrap_or_default();
        Ok(Question { nonce, mainline: mainline.map(|it| it.id()), commits, wants_newest })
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
            if !state.is_admitted() || !state.is_here() && Arrears::exist(&session)? {
                lacking.push(id);
            }
        }
        Ok(Some(lacking))
    }

    /// Those of them that it does not even keep aside, and has not written off.
    pub fn not_held(&self, question: &Question) -> Result<Option<Vec<CommitId>>> {
        let session = self.replica.session()?;
        // The asker may be about to be wiped, with the only copy of this depot's older history.
        if Arrears::exist(&session)? {
            return Arrears::listed(&session, None, MOST_ARREARS_NAMED).map(Some);
        }
        let Some(lacking) = self.lacking(question)? else { return Ok(None) };
        let (commits, mut absent) = (Commits::read(&session)?, Vec::new());
        for id in lacking {
            let state = commits.state(id)?;
            absent
                .extend((!state.is_here() && !matches!(state, CommitState::WrittenOff { .. })).then_some(id));
        }
        Ok(Some(absent))
    }

    pub fn sign_receipt(&self, question: &Question, finding: Finding) -> Result<Receipt> {
        let depot = self.replica.identity(&self.replica.session()?)?;
        let signature = depot.sign(SIGNED_AS, &encode(&(question, finding)));
        Ok(Receipt { finding, signer: depot.certificate.key(), signature })
    }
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
