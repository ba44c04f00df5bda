//! A receipt: a depot's signed word that it holds a van's work now, and which mainline it has.
//!
//! What a van heard earlier proves nothing, since the depot may have been restored since. A receipt answers one
//! question only, so a van that relays it can neither forge it nor repeat an old one.

use std::collections::BTreeSet;

use larch_store::Session;
use larch_trust::{PublicKey, Refusal, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::step::{check_depots_word, steps_from};
use crate::Result;
use crate::encoding::encode;
use crate::history::{CommitId, MainlineId, tables};
use crate::replica::{Holder, OwnWork, current};

const SIGNED_AS: &str = "larch receipt";

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub nonce: [u8; 16],
    /// The van's mainline, unless `commits` lists what the van has of it.
    pub mainline: Option<MainlineId>,
    pub commits: BTreeSet<CommitId>,
    /// Whether the depot should first merge and publish all that it can.
    pub wants_newest: bool,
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
    /// Asks after this van's work. With `in_full`, that includes each commit of mainline that it made or keeps.
    pub fn question(&self, wants_newest: bool, in_full: bool) -> Result<Question> {
        let session = self.replica.session()?;
        let mainline = current(&session)?.mainline;
        let mut commits = BTreeSet::from_iter(OwnWork::read(&self.replica, &session)?.commits.into_keys());
        if in_full {
            let kept = BTreeSet::from_iter(tables::COMMITS.keys(&session)?);
            for entry in mainline.ledger.commits(&session, &[]) {
                let (id, summary) = entry?;
                commits.extend((summary.author == self.replica.name() || kept.contains(&id)).then_some(id));
            }
        }
        let nonce = (self.replica.environment().random)().first_chunk().copied().unwrap_or_default();
        Ok(Question { nonce, mainline: (!in_full).then(|| mainline.id()), commits, wants_newest })
    }

    /// The commits of `question` that this depot lacks. `None` if it never had the mainline.
    pub fn lacking(&self, question: &Question) -> Result<Option<Vec<CommitId>>> {
        let session = self.replica.session()?;
        if !question.mainline.map_or(Ok(true), |id| has_had(&session, id))? {
            return Ok(None);
        }
        let (ledger, mut lacking) = (current(&session)?.mainline.ledger, Vec::new());
        for &id in &question.commits {
            if !tables::INBOX.has(&session, &id)? && !ledger.has_merged(&session, id)? {
                lacking.push(id);
            }
        }
        Ok(Some(lacking))
    }

    pub fn sign_receipt(&self, question: &Question, finding: Finding) -> Result<Receipt> {
        let depot = self.replica.identity(&self.replica.session()?)?;
        let signature = depot.sign(SIGNED_AS, &encode(&(question, finding)));
        Ok(Receipt { finding, signer: depot.certificate.key(), signature })
    }
}

fn has_had(session: &Session, id: MainlineId) -> Result<bool> {
    Ok(current(session)?.mainline.id() == id
        || tables::RETAINED.has(session, &id)?
        || !steps_from(session, id)?.is_empty())
}
