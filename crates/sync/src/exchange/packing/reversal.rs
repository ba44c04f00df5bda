//! A change that brings back what an earlier commit replaced, for a receiver that has that commit.
//!
//! A van names the mainline that had those values. A device and its server share no earlier slice, but share its commits.

use bytes::Bytes;
use larch_history::{Change, Commit, HeldCommit, Saves};
use larch_store::Session;
use larch_tree::Tree;

use super::base::best_source;
use super::saves;
use super::two_legs::{self, Start};
use crate::Result;
use crate::exchange::sections::{self, Reader};

/// The one of the `earlier` commits that it pays best to name.
pub fn best_among(
    session: &Session,
    held: &HeldCommit,
    earlier: Vec<HeldCommit>,
) -> Result<Option<HeldCommit>> {
    best_source(session, held, earlier, |it| it.change.before.contents)
}

fn start(Change { before, after }: Change) -> Start {
    Start::Both(Change { before: after, after: before })
}

pub fn blocks<'a>(
    session: &'a Session,
    earlier: Change,
    held: &HeldCommit,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let change = two_legs::sections(session, start(earlier), held)?;
    Ok(sections::blocks(session, held.commit.summary.edits, change).chain(saves::blocks(session, held)?))
}

pub fn unpack(
    reader: Reader,
    session: &Session,
    earlier: Change,
    commit: &Commit,
) -> Result<(Change, Tree, Saves)> {
    two_legs::unpack(reader, session, start(earlier), commit)
}
