//! Arguments that several commands share.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context as _, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use larchdb::{Branch, Bytes, Hash, KeyRange};

use crate::exit::invalid;
use crate::named::Named;
use crate::standard_input::STANDARD_INPUT;

#[derive(Args, Default)]
pub struct Revision {
    /// A branch, tag, commit or mainline [default: the branch being worked on]
    pub revision: Option<String>,
}

#[derive(Args, Default)]
pub struct Expect {
    /// Change nothing, and exit with 5, unless the branch has this stamp. A root will do, except for a key in conflict
    #[arg(long = "expect", value_name = "STAMP")]
    pub root: Option<Hash>,
}

#[derive(Args)]
pub struct Settles {
    /// Settle the conflict of a key that this writes, replacing all of its sides
    #[arg(long)]
    // Off by default, because it drops sides that the writer may never have seen. It settles a conflict in the same
    // write; there is no gain to measure. Give it once the sides have been read: journal/what-a-write-replaces.md.
    pub resolve: bool,
}

impl Settles {
    pub fn on(&self, branch: Branch) -> Branch {
        if self.resolve { branch.resolving() } else { branch }
    }
}

/// How keys and values are spelled in arguments.
#[derive(Args)]
pub struct Spelling {
    /// The keys and values in these arguments are in base64
    #[arg(long)]
    base64: bool,
}

impl Spelling {
    pub fn bytes(&self, argument: &OsStr) -> Result<Bytes> {
        let bytes = argument.as_encoded_bytes();
        if !self.base64 {
            return Ok(Bytes::copy_from_slice(bytes));
        }
        let decoded = BASE64_STANDARD.decode(bytes);
        Ok(decoded
            .map_err(|error| invalid(format!("{argument:?} is not padded, standard base64: {error}")))?
            .into())
    }
}

#[derive(Args)]
pub struct Key {
    /// The key. Put -- before one that starts with a dash
    #[arg(allow_negative_numbers = true)]
    key: OsString,
    #[command(flatten)]
    pub spelling: Spelling,
}

impl Key {
    pub fn bytes(&self) -> Result<Bytes> {
        self.spelling.bytes(&self.key)
    }
}

#[derive(Args)]
pub struct Range {
    /// Only keys that start with this
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    prefix: Option<OsString>,
    /// Only this key and those after it
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    from: Option<OsString>,
    /// Only keys before this one
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    to: Option<OsString>,
    #[command(flatten)]
    pub spelling: Spelling,
}

impl Range {
    pub fn has_empty_bound(&self) -> bool {
        [&self.prefix, &self.from, &self.to].into_iter().flatten().any(|bound| bound.is_empty())
    }

    /// An empty bound is far more often an unset variable than a wish to take everything back, and that is final.
    pub fn keys_to_take_back(&self) -> Result<KeyRange> {
        if self.has_empty_bound() {
            return Err(invalid("a bound of the range is empty; to mean every key, leave it out"));
        }
        self.keys()
    }

    pub fn keys(&self) -> Result<KeyRange> {
        let bytes =
            |argument: &Option<OsString>| argument.as_ref().map(|text| self.spelling.bytes(text)).transpose();
        Ok(KeyRange::within(bytes(&self.prefix)?, bytes(&self.from)?, bytes(&self.to)?))
    }
}

// The writes of a revert or a rejection.
#[derive(Args)]
pub struct TakenBack {
    /// Only this key
    #[arg(long, allow_hyphen_values = true, conflicts_with_all = ["prefix", "from", "to"])]
    key: Option<OsString>,
    #[command(flatten)]
    range: Range,
    /// Not this key. May be repeated
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    except: Vec<OsString>,
    /// Only what these saves of the commit wrote. `larch show --saves` numbers them
    #[arg(long, value_name = "FIRST-LAST")]
    pub saves: Option<larchdb::SaveSpan>,
    /// Only deletions, apart from those of splits and joins
    #[arg(long)]
    pub deletions: bool,
    /// List each write that goes
    #[arg(long)]
    pub list: bool,
}

impl TakenBack {
    pub fn except(&self) -> Result<std::collections::BTreeSet<larchdb::Bytes>> {
        self.except.iter().map(|key| self.range.spelling.bytes(key)).collect()
    }

    pub fn keys(&self) -> Result<KeyRange> {
        let Some(key) = &self.key else { return self.range.keys_to_take_back() };
        let only = std::ops::Bound::Included(self.range.spelling.bytes(key)?);
        Ok(KeyRange { start: only.clone(), end: only })
    }
}

/// Checks the form of an address, or of several with commas between, which a server would otherwise dial for ever.
pub fn address(text: &str) -> Result<String, &'static str> {
    let has_port = |one: &str| {
        one.trim().rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
        })
    };
    if text.split(',').all(has_port) {
        Ok(text.into())
    } else {
        Err("an address is host:port, such as 127.0.0.1:7400")
    }
}

/// A file, or standard input for `-`, with its length if that is known.
pub fn open(path: &Path) -> Result<(Box<dyn Read>, Option<u64>)> {
    if path == "-" {
        // Through a pipe of the usual 64 KiB, a quick writer and this reader mostly wait for each other.
        larch_os::streams::resize_pipe(std::io::stdin(), 1 << 20);
        return Ok((Box::new(Named::new(STANDARD_INPUT.reader(), "standard input".as_ref())), None));
    }
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let length = file.metadata().ok().filter(|about| about.is_file()).map(|about| about.len());
    Ok((Box::new(Named::new(file, path)), length))
}

/// Runs a `job` that reads `path` into the replica. If that fills the disk it makes room, and reads a file or a short
/// standard input again.
pub fn reading_with_room<T>(
    replica: &larchdb::Replica,
    path: &Path,
    job: impl FnMut() -> Result<T>,
) -> Result<T> {
    if path == "-" {
        STANDARD_INPUT.with_room(replica, job)
    } else if let Some(file) = path.metadata().ok().filter(|it| it.is_file()) {
        replica.with_room_for_file(file.len(), job)
    } else {
        replica.with_room_next_time(job)
    }
}

/// All of a file that holds `what`, which can have `limit` bytes.
pub fn read_bounded(path: &Path, what: &str, limit: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = open(path)?.0.take(limit as u64 + 1).read_to_end(&mut bytes);
    if read.with_context(|| format!("cannot read {}", path.display()))? > limit {
        return Err(invalid(format!("the {what} is too long: the limit is {limit} bytes")));
    }
    Ok(bytes)
}

/// [`read_bounded`] for text, which a Windows shell may have saved as UTF-16.
pub fn read_text(path: &Path, what: &str, limit: usize) -> Result<String> {
    Ok(encoding_rs::UTF_8.decode(&read_bounded(path, what, limit)?).0.into_owned())
}
