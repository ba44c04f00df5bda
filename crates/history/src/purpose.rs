//! Rule 6: what a commit is for, if Larch made it to take work back or to save it again.
//!
//! A van has only the ledger for most commits, so a commit's entry there gives its purpose too. Its message is only
//! for people, except in the commits of earlier releases, which had nowhere else to say this.

use std::fmt;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::{decode, decode_start, encode};
use serde::{Deserialize, Serialize};

use super::rules::Rule;
use super::{Commit, CommitId, Retraction, Rules, Stint, Summary, Undone};
use crate::Result;

const REVERT: &str = "Revert ";
const CANCEL: &str = "Cancel the withdrawals among ";
const STAND_IN: &str = "Edits that were saved again after damage to ";
const SAVED_TWICE: (&str, &str) = ("Withdraw ", ", whose edits were saved twice after damage");

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// Such a commit does not name the rule.
    #[default]
    Ordinary,
    Reverts(ShortId),
    /// It holds the edits of those *originals* again, since they could not be read. They ascend.
    StandsInFor(Vec<ShortId>),
    /// It withdraws an original or its stand-in, since mainline has both.
    WithdrawsDuplicate(ShortId),
    /// It withdraws held writes, or a crew's merged withdrawals, for a depot's operator. Nothing else can withdraw a withdrawal.
    Rejects(Work),
    /// It reverts several commits, or part of one.
    RevertsSome(Work),
}

/// Some of one member's commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Work {
    pub author: String,
    pub first: ShortId,
    pub commits: u64,
}

impl Work {
    /// Whether that commit by `author` may be among them.
    pub fn may_include(&self, author: &str, id: CommitId) -> bool {
        self.author == author
            && (self.first == id.into() || self.commits > 1 && self.first.height <= id.height)
    }
}

impl fmt::Display for Work {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Work { author, first, commits: 1 } => write!(out, "edits by {author} in {first}"),
            Work { author, first, commits } => {
                write!(out, "edits by {author} in {commits} commits from {first}")
            }
        }
    }
}

impl Rule for Purpose {
    const TAG: u32 = 6;
}

impl Purpose {
    /// As many originals as fit in a message.
    pub const MOST_NAMED: usize = 160;

    /// The oldest are the likeliest to have been sent.
    pub fn standing_in_for(originals: &[CommitId]) -> Purpose {
        Purpose::StandsInFor(originals.iter().take(Purpose::MOST_NAMED).map(|&id| id.into()).collect())
    }

    pub fn of(commit: &Commit) -> Purpose {
        if commit.rules.has::<Stint>() {
            // A commit whose rules do not decode is refused as it arrives.
            commit.rules.get().ok().flatten().unwrap_or_default()
        } else {
            Purpose::of_earlier_release(&commit.summary)
        }
    }

    fn of_earlier_release(Summary { message, .. }: &Summary) -> Purpose {
        let reverted = || ShortId::parse(message.strip_prefix(REVERT)?.split(',').next()?);
        let originals = || -> Option<_> {
            message.strip_prefix(STAND_IN)?.split_whitespace().map(ShortId::parse).collect()
        };
        let duplicate = || ShortId::parse(message.strip_prefix(SAVED_TWICE.0)?.strip_suffix(SAVED_TWICE.1)?);
        (reverted().map(Purpose::Reverts))
            .or_else(|| originals().map(Purpose::StandsInFor))
            .or_else(|| duplicate().map(Purpose::WithdrawsDuplicate))
            .unwrap_or_default()
    }

    /// What follows the summary in the commit's ledger entry. Every van stores that for good, so an ordinary commit
    /// has nothing there, unless an earlier release would have meant something by its message.
    pub(super) fn end_of_entry(commit: &Commit) -> Bytes {
        let (purpose, undone) = (Purpose::of(commit), Retraction::of(commit).undone);
        if undone != Undone::default() {
            return encode(&(purpose, undone));
        }
        let is_plain =
            purpose == Purpose::Ordinary && Purpose::of_earlier_release(&commit.summary) == purpose;
        if is_plain || !commit.rules.has::<Stint>() { Bytes::new() } else { encode(&purpose) }
    }

    pub(super) fn in_entry(summary: &Summary, end: &[u8]) -> Result<Purpose> {
        if end.is_empty() { Ok(Purpose::of_earlier_release(summary)) } else { Ok(decode_start(end)?.0) }
    }

    pub(super) fn undone_in_entry(end: &[u8]) -> Result<Undone> {
        let rest = if end.is_empty() { end } else { decode_start::<Purpose>(end)?.1 };
        if rest.is_empty() { Ok(Undone::default()) } else { decode(rest) }
    }

    /// Empty unless it is a stand-in's.
    pub fn originals(&self) -> &[ShortId] {
        if let Purpose::StandsInFor(originals) = self { originals } else { &[] }
    }

    pub fn stands_in_for(&self, id: CommitId) -> bool {
        self.originals().contains(&id.into())
    }

    pub fn rejected(&self) -> Option<&Work> {
        if let Purpose::Rejects(work) = self { Some(work) } else { None }
    }

    /// Whether a commit with this purpose may withdraw only some of the writes of `target`.
    pub fn may_divide(&self, target: &super::HeldCommit) -> bool {
        matches!(self, Purpose::Rejects(work) | Purpose::RevertsSome(work) if work.may_include(target.author(), target.id))
    }

    pub fn reverts(&self, id: CommitId) -> bool {
        *self == Purpose::Reverts(id.into())
    }

    /// `rules`, with this one if there is anything to say.
    pub fn added_to(&self, rules: Rules) -> Rules {
        if *self == Purpose::Ordinary { rules } else { rules.with(self) }
    }
}

/// Why a commit is made, for people and for Larch.
#[derive(Clone)]
pub struct Reason {
    pub message: String,
    pub purpose: Purpose,
}

impl Reason {
    /// For an operator's revert of the put-backs and reverts in merged `work`.
    pub fn cancelling(work: Work) -> Reason {
        Reason { message: format!("{CANCEL}{work}"), purpose: Purpose::Rejects(work) }
    }

    /// Whether to call it a rejection, and not a revert, when telling the crew. Merging treats the two alike.
    pub fn reads_as_rejection(&self) -> bool {
        self.purpose.rejected().is_some() && !self.message.starts_with(CANCEL)
    }
}

impl From<&str> for Reason {
    fn from(message: &str) -> Reason {
        Reason { message: message.into(), purpose: Purpose::Ordinary }
    }
}

impl From<Purpose> for Reason {
    fn from(purpose: Purpose) -> Reason {
        let message = match &purpose {
            Purpose::Ordinary => String::new(),
            Purpose::Reverts(target) => format!("{REVERT}{target}"),
            Purpose::StandsInFor(originals) => format!("{STAND_IN}{}", originals.iter().join(" ")),
            Purpose::WithdrawsDuplicate(id) => format!("{}{id}{}", SAVED_TWICE.0, SAVED_TWICE.1),
            Purpose::Rejects(work) => format!("Reject {work}"),
            Purpose::RevertsSome(work) => format!("Withdraw {work}"),
        };
        Reason { message, purpose }
    }
}

/// As much of an id as [`CommitId::short`] shows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortId {
    pub height: u32,
    hash: [u8; 6],
}

impl ShortId {
    /// How the bytes of the whole id begin.
    pub fn prefix(&self) -> Vec<u8> {
        [&self.height.to_be_bytes()[..], &self.hash].concat()
    }

    pub(super) fn parse(text: &str) -> Option<ShortId> {
        let (height, hash) = text.split_once('-')?;
        Some(ShortId { height: height.parse().ok()?, hash: hex::FromHex::from_hex(hash).ok()? })
    }
}

impl From<CommitId> for ShortId {
    fn from(CommitId { height, hash }: CommitId) -> ShortId {
        ShortId { height, hash: hash.0.first_chunk().copied().unwrap_or_default() }
    }
}

impl fmt::Display for ShortId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}", self.height, hex::encode(self.hash))
    }
}

#[test]
fn an_earlier_releases_messages_keep_their_meaning() {
    let id = |byte| ShortId { height: 17, hash: [byte; 6] };
    for (message, purpose) in [
        ("Revert 17-aaaaaaaaaaaa", Purpose::Reverts(id(0xaa))),
        (
            "Edits that were saved again after damage to 17-010101010101 17-020202020202",
            Purpose::StandsInFor(vec![id(1), id(2)]),
        ),
        (
            "Withdraw 17-010101010101, whose edits were saved twice after damage",
            Purpose::WithdrawsDuplicate(id(1)),
        ),
        ("Revert 17-aaaaaaaaaaaa, except for what it put back", Purpose::Reverts(id(0xaa))),
        ("Revert the fence", Purpose::Ordinary),
    ] {
        let summary = Summary { message: message.into(), ..Summary::default() };
        assert_eq!(Purpose::of_earlier_release(&summary), purpose);
        assert!(message.starts_with(&Reason::from(purpose).message));
    }
}
