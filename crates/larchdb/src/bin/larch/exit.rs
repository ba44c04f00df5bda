//! Reports a failure, with an exit code for its cause.

use std::error::Error;
use std::io;
use std::process::ExitCode;

use larchdb::{ErrorKind, Refusal};

use crate::output::{Row, to_stderr};

/// A failure that the program finds itself.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Failure {
    kind: ErrorKind,
    message: String,
}

/// Nothing went wrong, but work has not got to where it was sent.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Waiting(pub String);

pub fn failure(kind: ErrorKind, message: impl Into<String>) -> anyhow::Error {
    Failure { kind, message: message.into() }.into()
}

pub fn invalid(message: impl Into<String>) -> anyhow::Error {
    failure(ErrorKind::Invalid, message)
}

/// Lifts out the library's errors, which pass through the writers of files boxed.
pub fn from_formats(error: larch_formats::Error) -> anyhow::Error {
    match error {
        larch_formats::Error::Tree(error) => larchdb::Error::from(error).into(),
        larch_formats::Error::Io(error) => error.into(),
        other => other.into(),
    }
}

pub fn report(error: &anyhow::Error, json: bool) -> ExitCode {
    // The reader has all that it wants, as in `larch scan | head`.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    let named = crate::named::failure();
    let error = named.as_ref().unwrap_or(error);
    let (code, name) = match error.chain().find_map(kind) {
        _ if matches!(
            error.downcast_ref(),
            Some(
                larchdb::Error::Held(_) | larchdb::Error::Unconfirmed(_) | larchdb::Error::BundleLacks { .. }
            )
        ) =>
        {
            (11, "waiting")
        }
        None if error.is::<Waiting>() => (11, "waiting"),
        None => (1, "file"),
        Some(ErrorKind::NotFound) => (3, "not_found"),
        Some(ErrorKind::Invalid) => (4, "invalid"),
        Some(ErrorKind::HeadMoved) => (5, "head_moved"),
        Some(ErrorKind::Refused) => (6, "refused"),
        Some(ErrorKind::Peer) => (7, "peer"),
        Some(ErrorKind::Damaged) => (8, "damaged"),
        Some(ErrorKind::Disk) => (9, "disk"),
        Some(ErrorKind::Conflict) => (10, "conflict"),
        Some(ErrorKind::Expired) => (12, "expired"),
        Some(ErrorKind::NotHeld) => (13, "not_held"),
    };
    // Many errors quote their cause, which the chain would then repeat.
    let causes = error.chain().skip(1).map(ToString::to_string);
    let message =
        causes.fold(
            error.to_string(),
            |all, cause| if all.contains(&cause) { all } else { format!("{all}: {cause}") },
        );
    let advice = error.downcast_ref().and_then(advice);
    let message = advice.map_or(message.clone(), |advice| format!("{message}; {advice}"));
    if json {
        to_stderr(&Row::new().with("error", name).with("code", code).with("message", message).finish());
    } else {
        to_stderr(format!("larch: {message}").as_bytes());
    }
    ExitCode::from(code)
}

/// The next step, where it is a command and so not for the library to name.
fn advice(error: &larchdb::Error) -> Option<&'static str> {
    use larchdb::Error::{InConflict, NotFound, Paused, Refused, Store};
    Some(match error {
        Store(larch_store::Error::NotAStore { .. }) => {
            "name a replica with -C DIR, or make one with `larch init` or `larch clone`"
        }
        InConflict { .. } => {
            "`larch conflicts` shows its sides. Keep one with `larch resolve`, or add --resolve to replace them all"
        }
        larchdb::Error::NotHeld(_) => {
            "`larch scope` lists its ranges, and `larch scope add` adds one at the next sync"
        }
        larchdb::Error::Unconfirmed(it) if **it != it.clone().except_local() => {
            "if this replica stays, add --except-local"
        }
        Paused => "run `larch resume`",
        Refused(Refusal::NotOwner { .. }) => "save on this replica's own branch, and a depot will merge it",
        NotFound { kind: "member", .. } => "`larch members` lists them",
        NotFound { kind: "commit", .. } => "`larch log` lists them",
        NotFound { kind: "branch", .. } => "`larch branch` lists them, and `larch branch NAME` makes one",
        NotFound { kind: "tag", .. } => "`larch tag` lists them",
        NotFound { .. } => "`larch branch`, `larch tag` and `larch log` list them, and --prefix selects keys",
        _ => return None,
    })
}

fn kind(error: &(dyn Error + 'static)) -> Option<ErrorKind> {
    if let Some(error) = error.downcast_ref::<larchdb::Error>() {
        return match error {
            larchdb::Error::Tree(larch_tree::Error::Other(inner)) => kind(&**inner),
            other => Some(other.kind()),
        };
    }
    match error.downcast_ref::<larch_formats::Error>() {
        Some(larch_formats::Error::Spill(_)) => Some(ErrorKind::Disk),
        Some(_) => Some(ErrorKind::Invalid),
        None => error.downcast_ref::<Failure>().map(|failure| failure.kind),
    }
}
