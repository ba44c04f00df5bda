//! Vans keep a depot's own commits for as long as no other depot has them, so that they outlive its disk.
//!
//! A van has just been sent their values in a step of mainline, but not which keys each commit wrote, nor its
//! signature. So the commit comes as references into the mainlines before and after that step.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Node;
use super::message::Package;
use super::packing::{read_selection, selection};
use super::peer::Peer;
use super::pull::Form;
use super::sections::{self, Reader, Section};
use crate::history::{
    Change, Commit, CommitId, HeldCommit, KeptLedger, Ledger, Mainline, MainlineId, Retained, Summary, Table,
    tables,
};
use crate::replica::{KEYS_PER_KEPT_EDIT, current, retained};
use crate::{Error, Result};

/// The ledger up to which the van has asked for such commits.
const ASKED_UP_TO: Table<(), KeptLedger> = Table::new("safekept");
/// A small van takes this many edits at a time, and a larger one as many as it has room to keep.
const LEAST_ROOM: u64 = 100_000;
const MOST_COMMITS: usize = 1024;
/// With no mainlines to refer to, a commit costs its values over again. That is worth it up to this many edits.
pub const LARGEST_UNREFERRED: u64 = 1000;
const AT_ONCE: usize = 64;
/// Steps come in bursts, and each round ends with a write to the disk.
const REST: Duration = Duration::from_secs(1);

/// A mainline that lacks a commit, and a later one that has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Around(pub MainlineId, pub MainlineId);

impl Node {
    pub(super) async fn keep_depots_commits(&self) -> Result<()> {
        loop {
            let has_depot = |view: &super::view::View| (!self.depots().is_empty()).then_some(view.mainline);
            let mainline = self.until(None, has_depot).await;
            let depots = self.depots();
            self.take_for_safekeeping(&depots.iter().map(|depot| &**depot).collect_vec()).await?;
            sleep(REST).await;
            self.until(None, |view| (view.mainline != mainline).then_some(())).await;
        }
    }

    /// Asks `depots` for those of their own commits that this van's mainline has gained since it last asked.
    pub(super) async fn take_for_safekeeping(&self, depots: &[&Peer]) -> Result<()> {
        let names = depots.iter().map(|depot| depot.name().to_owned()).collect_vec();
        let asking = self.work(move |node| -> Result<_> {
            let session = node.replica.session()?;
            // The next step of mainline needs the room more.
            let names = if node.lacks_room_for(0)? { Vec::new() } else { names };
            Ok(to_ask_for(&session, &names)?.map(|wanted| (session, wanted)))
        });
        let Some((session, wanted)) = asking.await?.filter(|_| !depots.is_empty()) else { return Ok(()) };
        let fetches = stream::iter(wanted).map(async |(depot, id, around)| {
            match self.fetch_commit(depots[depot], id, Form::ForSafekeeping(around)).await {
                Err(Error::MissingChange(_)) => Ok(()),
                fetched => fetched.map(drop),
            }
        });
        fetches.buffered(AT_ONCE).try_collect::<()>().await?;
        self.write(move |_| {
            let mut batch = Batch::default();
            ASKED_UP_TO.set(&mut batch, &(), &KeptLedger { ledger: current(&session)?.mainline.ledger });
            Ok(session.commit(batch)?)
        })
        .await
    }

    /// `None` if the van need not keep the commit, or if it is not worth its bytes.
    pub(super) fn package_for_safekeeping(
        &self,
        id: CommitId,
        around: Option<Around>,
    ) -> Result<Option<Package>> {
        let session = self.replica.session()?;
        let held = tables::COMMITS.get(&session, &id)?;
        let Some(held) = held.filter(|held| !held.commit.bulk && held.author() == self.replica.name()) else {
            return Ok(None);
        };
        if !current(&session)?.mainline.ledger.has_merged(&session, id)? {
            return Ok(None);
        }
        for depot in self.depots() {
            let theirs = retained(&session, depot.state().mainline())?;
            if theirs.map_or(Ok(false), |it| it.ledger.has_merged(&session, id))? {
                return Ok(None);
            }
        }
        let cargo = match around.map(|it| it.mainlines(&session)).transpose()?.flatten() {
            Some(ends) => self.cargo_of(self.shelf.put(references(&session, ends, &held)?)?, true)?,
            None if held.commit.summary.edits <= LARGEST_UNREFERRED => self.cargo(&session, &held, false)?,
            None => return Ok(None),
        };
        Ok(Some(Package { commit: held.commit, signature: held.signature, cargo }))
    }
}

impl Around {
    fn mainlines(self, session: &Session) -> Result<Option<(Mainline, Mainline)>> {
        Ok(retained(session, self.0)?.zip(retained(session, self.1)?))
    }

    /// The change and the marks that `reader` holds, checked against `commit`.
    pub fn unpack(self, reader: Reader, session: &Session, commit: &Commit) -> Result<(Change, Tree)> {
        let ends = self.mainlines(session)?.ok_or(Error::MissingChange(commit.id()))?;
        resolve_references(reader, session, ends, commit)
    }
}

/// The versions that a commit's old and new states are picked from. When the commit is much of the step they hold
/// only the step's keys, among which a rank costs next to nothing.
fn bases(session: &Session, (from, to): (Mainline, Mainline), commit: &Commit) -> Result<Change> {
    let is_much = from.ledger.edits_until(session, to.ledger)? / 4 <= commit.summary.edits;
    let whole = Change { before: from.version, after: to.version };
    Ok(if is_much { Change::between(session, whole.before, whole.after)?.change } else { whole })
}

/// The blocks of a commit's change, for a replica that has the mainlines at both `ends` of its step.
pub fn references<'a>(
    session: &'a Session,
    ends: (Mainline, Mainline),
    held: &HeldCommit,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let (mut bases, mut change) = (bases(session, ends, &held.commit)?, held.change);
    let selections =
        bases.trees_mut().zip(change.trees_mut()).map(|(base, tree)| selection(session, *base, *tree));
    let all = selections.chain([Section::between(session, Tree::EMPTY, held.marks)]).collect_vec();
    Ok(sections::blocks(session, held.commit.summary.edits, all))
}

/// The change and the marks that those blocks make, checked against `commit`.
pub fn resolve_references(
    mut reader: Reader,
    session: &Session,
    ends: (Mainline, Mainline),
    commit: &Commit,
) -> Result<(Change, Tree)> {
    let mut change = bases(session, ends, commit)?;
    for tree in change.trees_mut() {
        *tree = read_selection(&mut reader, session, *tree)?;
    }
    commit.check_bulk_change(session, change, reader.apply(session, Tree::EMPTY)?)
}

/// How many edits a van with that mainline takes at a time.
pub fn room_for(mainline: Mainline) -> u64 {
    LEAST_ROOM.max(mainline.version.contents.len() / KEYS_PER_KEPT_EDIT)
}

/// The newest of the wanted commits that `to` has gained, with their authors, up to `room` edits.
pub fn worth_keeping(
    session: &Session,
    from: Ledger,
    to: Ledger,
    mut room: u64,
    is_wanted: impl Fn(CommitId, &Summary) -> Result<bool>,
) -> Result<Vec<(CommitId, String)>> {
    let mut chosen = Vec::new();
    for id in from.difference(session, to)?.gained.into_iter().rev() {
        let Some(summary) = to.summary(session, id)? else { continue };
        if summary.edits <= room && chosen.len() < MOST_COMMITS && is_wanted(id, &summary)? {
            room -= summary.edits;
            chosen.push((id, summary.author));
        }
    }
    Ok(chosen)
}

/// Which of `depots` to ask, for which commit.
type Wanted = (usize, CommitId, Option<Around>);

/// The newest commits that there is room for. `None` if mainline has not moved since the van last asked.
fn to_ask_for(session: &Session, depots: &[String]) -> Result<Option<Vec<Wanted>>> {
    let newest = current(session)?;
    let mut mainlines: Vec<Retained> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
    mainlines.retain(|it| it.number <= newest.number);
    mainlines.sort_by_key(|it| Reverse(it.number));
    let ledger = newest.mainline.ledger;
    let first = mainlines.last().map_or(ledger, |it| it.mainline.ledger);
    let asked = ASKED_UP_TO.get(session, &())?.map(|kept| kept.ledger);
    if asked == Some(ledger) {
        return Ok(None);
    }
    let is_wanted = |id, it: &Summary| Ok(depots.contains(&it.author) && !tables::COMMITS.has(session, &id)?);
    let mut wanted = Vec::new();
    for (id, author) in
        worth_keeping(session, asked.unwrap_or(first), ledger, room_for(newest.mainline), is_wanted)?
    {
        let around = around(session, &mainlines, id)?;
        wanted.extend(depots.iter().position(|name| *name == author).map(|depot| (depot, id, around)));
    }
    Ok(Some(wanted))
}

fn around(session: &Session, newest_first: &[Retained], id: CommitId) -> Result<Option<Around>> {
    for (later, earlier) in newest_first.iter().map(|it| it.mainline).tuple_windows() {
        if !earlier.ledger.has_merged(session, id)? {
            return Ok(Some(Around(earlier.id(), later.id())));
        }
    }
    Ok(None)
}
