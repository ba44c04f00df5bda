//! What the ledger says of each commit.

use std::borrow::Cow;

use bytes::Bytes;
use larch_records::encoding::{decode_start, encode};
use serde::{Deserialize, Serialize};

use super::{MAX_MESSAGE, Update};
use crate::{Error, Result};

/// What every replica knows about a commit in mainline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The replica that made it.
    pub author: String,
    /// The branch that it was made on.
    pub branch: String,
    /// When its last save was made, in Unix seconds by the author's clock. No merge depends on it.
    pub time: u64,
    /// Empty unless the author gave one.
    pub message: String,
    /// How many keys it changes.
    pub edits: u64,
    /// `None` for a commit of Larch 0.1, which did not count these.
    pub tally: Option<Tally>,
    /// How many seconds before `time` its first save was made.
    pub span: u64,
    /// How many seconds after `time` it was [sealed](Summary::sealed).
    pub delay: u64,
    /// Tells a replica from its copies, which have the same name and key.
    pub life: u32,
    /// Tells other replicas which exports have been imported. It is stored at the end of the message, where every
    /// release of format 2 passes it on.
    #[doc(hidden)]
    #[serde(skip)]
    pub imports: Option<String>,
}

/// Comes between a stored message and its [`Summary::imports`].
const IMPORTS_MARK: &str = "\0imports ";

/// How many of a commit's edits add a key, and how many delete one. The rest change a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Keys that were absent before.
    pub added: u64,
    /// Keys that are absent afterwards.
    pub deleted: u64,
}

/// The size of a change.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    pub edits: u64,
    pub tally: Tally,
    /// Whether it writes a key of lineage. The first change to an empty version is not searched for one.
    pub writes_lineage: bool,
}

impl Counts {
    pub fn add(&mut self, Update { key, old, new }: &Update) {
        self.writes_lineage |= super::superseded::parent_of(key).is_some();
        let (was_there, is_there) = (old.value().is_some(), new.value().is_some());
        self.edits += 1;
        self.tally.added += u64::from(is_there && !was_there);
        self.tally.deleted += u64::from(was_there && !is_there);
    }
}

/// The fields that every format has, in the order that they are stored.
pub(super) type Common = (String, String, u64, String, u64);
/// The fields that format 2 adds.
pub(super) type Added = (Tally, u64, u64, u32);

impl Summary {
    /// When its first save was made.
    pub fn first_saved(&self) -> u64 {
        self.time.saturating_sub(self.span)
    }

    /// When the saves were made into a commit, or when one that it had seen was, if the clocks put that later.
    pub fn sealed(&self) -> u64 {
        self.time.saturating_add(self.delay)
    }

    /// Whether Larch 0.1 made the commit.
    #[doc(hidden)]
    pub fn is_format_1(&self) -> bool {
        self.tally.is_none()
    }

    pub(super) fn matches(&self, Counts { edits, tally, .. }: Counts) -> bool {
        self.edits == edits && self.tally.is_none_or(|own| own == tally)
    }

    /// Refuses a message that could not be stored as it is.
    #[doc(hidden)]
    pub fn check_message(message: &str) -> Result<()> {
        if message.len() > MAX_MESSAGE {
            return Err(Error::Invalid(format!("a commit message may have at most {MAX_MESSAGE} bytes")));
        }
        if message.contains(IMPORTS_MARK) {
            return Err(Error::Invalid(
                "a commit message may not have a NUL before the word \"imports\"".into(),
            ));
        }
        Ok(())
    }

    pub(super) fn stored_message(&self) -> Cow<'_, str> {
        match &self.imports {
            Some(imports) => [&self.message, IMPORTS_MARK, imports].concat().into(),
            None => self.message[..].into(),
        }
    }

    /// How many bytes [`imports`](Summary::imports) may have beside `message`.
    #[doc(hidden)]
    pub fn room_for_imports(message: &str) -> usize {
        MAX_MESSAGE.saturating_sub(message.len() + IMPORTS_MARK.len())
    }

    pub(super) fn split(&self) -> (impl Serialize, Option<Added>) {
        let Summary { author, branch, time, edits, tally, span, delay, life, .. } = self;
        (
            (author, branch, time, self.stored_message(), edits),
            tally.map(|tally| (tally, *span, *delay, *life)),
        )
    }

    pub(super) fn join((author, branch, time, message, edits): Common, added: Option<Added>) -> Summary {
        let (tally, span, delay, life) = added.unwrap_or_default();
        let (message, imports) = match message.split_once(IMPORTS_MARK) {
            Some((message, imports)) => (message.into(), Some(imports.into())),
            None => (message, None),
        };
        Summary {
            author,
            branch,
            time,
            message,
            edits,
            tally: added.map(|_| tally),
            span,
            delay,
            life,
            imports,
        }
    }

    /// The start of its entry in a ledger. That of a commit of format 1 ends early, and so has the bytes that 0.1 gave it.
    #[doc(hidden)]
    pub fn to_entry(&self) -> Bytes {
        match self.split() {
            (common, None) => encode(&common),
            (common, Some(added)) => encode(&(common, added)),
        }
    }

    /// Also gives the rest of the entry, which starts with the commit's [`Purpose`](super::Purpose) unless it is empty.
    pub(super) fn from_entry(entry: &[u8]) -> Result<(Summary, &[u8])> {
        let (common, rest) = decode_start(entry)?;
        let (added, rest) = (!rest.is_empty()).then(|| decode_start(rest)).transpose()?.unzip();
        Ok((Summary::join(common, added), rest.unwrap_or_default()))
    }
}
