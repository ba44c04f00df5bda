//! Whose save an undo would take back. Several programs can share a branch, which has one log of moves.

use std::ffi::OsString;
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::LazyLock;

use itertools::Itertools;
use larch_os::process::{login, real_user};
use larch_records::encoding::digest;
use serde::{Deserialize, Deserializer, Serialize};

use super::Move;
use crate::replica::{HeadEdit, Snapshot};
use crate::tables::MOVES;
use crate::{Error, Replica, Result};

const NAMED_KEYS: usize = 3;
/// For so many seconds, somebody may try to undo a save without knowing that mainline has it.
const RECENT: u64 = 3600;

/// The way by which a save reaches a branch. See [`Branch::through`](crate::Branch::through).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interface {
    /// A Rust or Python program.
    #[default]
    Library,
    /// The `larch` command.
    CommandLine,
    /// The HTTP API.
    Http,
    /// The status page.
    Page,
}

impl Interface {
    fn another_user(self) -> &'static str {
        match self {
            Interface::Library => "another program",
            Interface::CommandLine => "another account or terminal",
            Interface::Http | Interface::Page => "another client or connection",
        }
    }
}

impl fmt::Display for Interface {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Interface::Library => "a Rust or Python program",
            Interface::CommandLine => "the command line",
            Interface::Http => "an HTTP client",
            Interface::Page => "the status page",
        })
    }
}

/// Who asks for a save or an undo, as far as Larch can tell.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Caller {
    interface: Interface,
    /// The person or program, which is the same from day to day.
    user: [u8; 4],
    /// One login, process or connection of that user's.
    sitting: [u8; 4],
}

impl Caller {
    pub fn new(interface: Interface, user: &impl Serialize, sitting: &impl Serialize) -> Caller {
        let [user, sitting] = [digest("larch user", user), digest("larch sitting", sitting)]
            .map(|hash| hash.0.first_chunk().copied().unwrap_or_default());
        Caller { interface, user, sitting }
    }

    /// Whoever runs this process. On a disk that no other can reach there is nobody to tell apart.
    pub fn local(replica: &Replica, interface: Interface) -> Caller {
        // Processes in two containers can have one id.
        static PROGRAM: LazyLock<(Option<OsString>, u64)> =
            LazyLock::new(|| (program(), RandomState::new().hash_one(())));
        if !replica.environment().disk.is_open_to_other_processes() {
            Caller { interface, ..Caller::default() }
        } else if interface == Interface::CommandLine {
            let account = std::env::var("SUDO_UID").unwrap_or_else(|_| real_user().to_string());
            Caller::new(interface, &account, &login())
        } else {
            Caller::new(interface, &(real_user(), &PROGRAM.0), &(std::process::id(), PROGRAM.1))
        }
    }
}

/// The name of this program, or that of its script if it is Python.
fn program() -> Option<OsString> {
    let words = std::env::args_os().filter(|word| !word.as_encoded_bytes().starts_with(b"-"));
    let mut names = words.map(|word| Path::new(&word).file_name().unwrap_or_default().to_owned()).peekable();
    let is_python = names.peek().is_some_and(|name| name.as_encoded_bytes().starts_with(b"python"));
    names.nth(is_python.into())
}

/// The record of a move that Larch 0.3 made ends before this field.
pub(super) fn if_recorded<'de, D: Deserializer<'de>>(rest: D) -> Result<Vec<Caller>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
}

/// Refuses a move that may be somebody else's, since nobody has chosen to drop that.
///
/// One from another sitting of the same user can pass for the caller's, as after a restart.
pub(super) fn require_own(edit: &HeadEdit, last: &Move) -> Result<()> {
    let (last, _) = super::shared::split_last(&edit.session, last.clone())?;
    let Some(other) = last.callers.last().filter(|it| **it != edit.caller) else { return Ok(()) };
    let source = if other.interface != edit.caller.interface {
        other.interface.to_string()
    } else if other.user != edit.caller.user || may_mean_another_save(edit, other)? {
        other.interface.another_user().into()
    } else {
        return Ok(());
    };
    let keys = last.change.updates(&edit.session).take(NAMED_KEYS);
    let keys = keys
        .map_ok(|it| format!("\"{}\"", it.key.escape_ascii()))
        .process_results(|mut all| all.join(", "))?;
    let what = if keys.is_empty() { "merge".into() } else { format!("save, whose keys include {keys},") };
    let stamp = Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)?.stamp();
    let insist = match edit.caller.interface {
        Interface::CommandLine => format!("add --expect {stamp}"),
        Interface::Library => format!("undo on the branch that is expecting {stamp}"),
        Interface::Http | Interface::Page => format!("send If-Match: \"{stamp}\""),
    };
    Err(Error::Invalid(format!(
        "the last {what} came to {} from {source}, so it may not be yours; to take it back even so, {insist}",
        edit.name
    )))
}

/// Whether the log has a save that may be the caller's, beside those of the sitting that saved `last`. Two people who
/// share an account look just like one who came back twice, so with two sittings in the log either may be the caller.
///
/// A van's account is its crew, whose work goes on from one terminal to the next.
fn may_mean_another_save(edit: &HeadEdit, last: &Caller) -> Result<bool> {
    let is_one_crew = last.interface == Interface::CommandLine && !edit.replica.duties().merges;
    let may_be_own = |it: &Caller| match is_one_crew {
        true => *it == edit.caller,
        false => (it.interface, it.user) == (last.interface, last.user) && it.sitting != last.sitting,
    };
    let moves = MOVES.starting_with(&edit.session, &super::prefix(&edit.name));
    let (merged, now) = (super::trim::newest_in_mainline(&edit.session, &edit.name)?, edit.replica.now());
    let moves =
        moves.filter_ok(|(place, it)| Some(place) > merged.as_ref() || now.saturating_sub(it.time) < RECENT);
    moves.process_results(|mut all| all.any(|(_, it)| it.callers.iter().any(may_be_own)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::Environment;

    #[test]
    fn a_save_that_merged_long_ago_puts_no_undo_in_doubt() -> Result<()> {
        let dir = tempfile::tempdir().expect("there is a temporary directory");
        let path = dir.path().join("depot");
        let now = Arc::new(AtomicU64::new(Replica::init(&path, "depot")?.now()));
        let clock = now.clone();
        let environment =
            Environment { clock: Arc::new(move || clock.load(Relaxed)), ..Environment::default() };
        let depot = Replica::open_in(environment, &path)?;
        let main = depot.branch("main")?;
        let connection = |number: u8| main.called_by(Caller::new(Interface::Http, &"curl", &number));
        connection(1).put("x", "merged")?;
        depot.integrate()?;
        connection(2).put("y", "slip")?;
        assert!(connection(3).undo().is_err());
        now.fetch_add(RECENT, Relaxed);
        assert!(connection(4).undo()?.get("y")?.is_none());
        Ok(())
    }
}
