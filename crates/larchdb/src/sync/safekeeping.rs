//! Vans keep a depot's own commits for as long as no other depot has them, so that they outlive its disk.
//!
//! A van has just been sent their values in a step of mainline, but not which keys each commit wrote, nor its
//! signature. So the commit comes as references into the mainlines before and after that step.

use std::cmp::Reverse;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Node;
use super::message::{Package, SAFEKEEPING};
use super::peer::Peer;
use super::receive::Form;
use crate::exchange::packing::Base;
use crate::exchange::references::{
    LARGEST_UNREFERRED, references, resolve_references, room_for, worth_keeping,
};
use crate::exchange::sections::Reader;
use crate::history::{
    Change, Commit, CommitId, KeptLedger, Mainline, MainlineId, Retained, Summary, Table, tables,
};
use crate::replica::{current, retained};
use crate::{Error, Result};

/// The ledger up to which the van has asked for such commits.
const ASKED_UP_TO: Table<(), KeptLedger> = Table::new("safekept");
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
        let depots = depots.iter().filter(|depot| depot.can(SAFEKEEPING)).collect_vec();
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
            Some(ends) => self.cargo_of(self.shelf.put(references(&session, ends, &held)?)?, None)?,
            None if held.commit.summary.edits <= LARGEST_UNREFERRED => {
                self.cargo(&session, &held, Base::Nothing)?
            }
            None => return Ok(None),
        };
        Ok(Some(Package::of(held, cargo)))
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
