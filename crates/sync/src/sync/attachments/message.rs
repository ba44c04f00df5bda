//! What replicas ask each other about attachments, and the answers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use larch_attachments::{Id, Label, Purge};
use larch_net::BACKGROUND;
use larch_records::encoding::{decode, encode};
use larch_records::tagged;
use larch_trust::{Certificate, Identity, PublicKey, Roster, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::sync::link::peer::Peer;

/// The most ids in a question, and the most purges or labels in a message.
pub const PAGE: usize = 512;
/// Over how many links a question is passed on.
pub const MOST_HOPS: u8 = 8;
const WORD: &str = "attachments held";

tagged! {
    pub enum Call {
        /// Answer: `Option<Word>`. A van passes it on towards a depot, and a depot asks others about what it lacks,
        /// if there are `hops` left. With none left, a depot that asks has them all itself, if it says so.
        190 => Standing { 1 => question: Question, 2 => hops: u8, 3 => asker_has_them: bool },
        /// Answer: `Verdict`.
        191 => Offer { 1 => label: Box<Label> },
        /// The pieces that were wanted, in order. The last is answered once the attachment is durable. Answer: `()`.
        192 => Put { 1 => id: Id, 2 => piece: u32, 3 => bytes: Bytes },
        /// Answer: `Found`. It is passed on to replicas that have not been `asked`.
        193 => Find { 1 => id: Id, 2 => hops: u8, 3 => asked: BTreeSet<PublicKey> },
        /// Answer: `Bytes`. Each replica on the way holds its asker to `key`, and the last compares that with the label.
        194 => Get { 1 => id: Id, 2 => key: Bytes, 3 => piece: u32, 4 => via: Vec<PublicKey> },
        /// Answer: `PurgeSums`.
        195 => PurgeSums,
        /// All that the asker has of one group. Answer: `(Vec<Purge>, Vec<Id>)`, some that it lacks, and those that
        /// the answerer lacks.
        196 => Purged { 1 => group: u8, 2 => ids: BTreeSet<Id>, 3 => after: Option<Id> },
        /// Answer: `()`.
        197 => Purge { 1 => purges: Vec<Purge> },
        /// From a depot on a one-off sync. Answer: `Vec<Id>`, a page of those that only the answerer has.
        198 => Owed { 1 => after: Option<Id> },
        /// From a depot on a one-off sync. A van gives it what it owes. A depot checks the copies that the two share, so
        /// that any which the asker has lost are owed again. Answer: `()`.
        199 => Give,
        /// To a depot. Answer: `BTreeSet<Id>`, those of these whose purges its operator has dismissed.
        209 => Dismissed { 1 => ids: Vec<Id> },
        /// Between depots. Answer: `Option<Hash>`, a digest of those in that range which the answerer shares with the asker.
        361 => Shared { 1 => first: Id, 2 => last: Id },
    }
}

impl Call {
    pub async fn to<T: DeserializeOwned>(&self, peer: &Peer) -> Result<T> {
        peer.attachments.unanswered.fetch_add(1, Relaxed);
        let _open = Open(peer);
        decode(&peer.caller.call(BACKGROUND, encode(self)).await?)
    }
}

/// Counts a call as unanswered until it ends, and for good if its link has ended first.
struct Open<'a>(&'a Peer);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        if !self.0.caller.is_closed() {
            self.0.attachments.unanswered.fetch_sub(1, Relaxed);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub ids: Vec<Id>,
    pub nonce: [u8; 32],
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Standing {
    /// The depots that keep it, which may be none.
    At(BTreeSet<PublicKey>),
    Purged(Box<Purge>),
    /// No depot in reach keeps it, but enough are out of reach that two may.
    NotInReach,
}

impl Standing {
    pub fn is_lacked(&self) -> bool {
        matches!(self, Standing::NotInReach) || matches!(self, Standing::At(depots) if depots.is_empty())
    }
}

/// A depot's answer. A van drops its copy on the strength of this, so it is signed, and no van between can alter it.
#[derive(Serialize, Deserialize)]
pub struct Word {
    standings: Vec<Standing>,
    by: Certificate,
    signature: Signature,
}

impl Word {
    pub fn sign(by: &Identity, question: &Question, standings: Vec<Standing>) -> Word {
        let signature = by.sign(WORD, &encode(&(question, &standings)));
        Word { standings, by: by.certificate.clone(), signature }
    }

    /// The standing of each id in the question.
    pub fn check(self, question: &Question, roster: &Roster) -> Result<Vec<(Id, Standing)>> {
        self.by.check(roster.fleet())?;
        self.by.require_depot()?;
        roster.standing(&self.by)?;
        self.by.verify(WORD, &encode(&(question, &self.standings)), &self.signature)?;
        Ok(question.ids.iter().copied().zip(self.standings).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub enum Verdict {
    Has,
    Purged(Box<Purge>),
    Wants(Vec<Range<u32>>),
}

#[derive(Serialize, Deserialize)]
pub enum Found {
    Nowhere,
    Purged(Box<Purge>),
    /// `via` leads from the answerer to the replica that has it.
    At {
        label: Box<Label>,
        via: Vec<PublicKey>,
    },
}
