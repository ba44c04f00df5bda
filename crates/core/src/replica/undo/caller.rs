//! Whose save an undo would take back. Several programs can share a branch, which has one log of moves.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use itertools::Itertools;
use larch_os::process::{login, real_user};
use larch_records::encoding::digest;
use serde::{Deserialize, Deserializer, Serialize};

use super::Move;
use crate::replica::{HeadEdit, Snapshot};
use crate::{Error, Replica, Result};

const NAMED_KEYS: usize = 3;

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
            Interface::Library => "another program or process",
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
    /// The account or client, which is the same from day to day.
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
        static PROCESS: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
        if !replica.environment().disk.is_open_to_other_processes() {
            Caller { interface, ..Caller::default() }
        } else if interface == Interface::CommandLine {
            let account = std::env::var("SUDO_UID").unwrap_or_else(|_| real_user().to_string());
            Caller::new(interface, &account, &login())
        } else {
            Caller::new(interface, &real_user(), &(std::process::id(), *PROCESS))
        }
    }
}

/// The record of a move that Larch 0.3 made ends before this field.
pub(super) fn if_recorded<'de, D: Deserializer<'de>>(rest: D) -> Result<Vec<Caller>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
}

/// Refuses a move that may be somebody else's, since nobody has chosen to drop that.
///
/// People and programs share accounts, names and addresses, so only the same sitting shows that a move is the caller's.
pub(super) fn require_own(edit: &HeadEdit, last: &Move) -> Result<()> {
    let (last, _) = super::shared::split_last(&edit.session, last.clone())?;
    let Some(other) = last.callers.last().filter(|it| **it != edit.caller) else { return Ok(()) };
    let source = if other.interface != edit.caller.interface {
        other.interface.to_string()
    } else {
        other.interface.another_user().into()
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
