//! Vans keep a depot's own commits for as long as no other depot has them, so that they outlive its disk.
//!
//! A van has just been sent their values in a step of mainline, but not which keys each commit wrote, nor its
//! signature. So the commit comes as references into the mainlines before and after that step.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::sleep;

use super::Node;
use super::message::{Package, SAFEKEEPING};
use super::peer::Peer;
use super::receive::Form;
use crate::exchange::packing::Base;
use crate::exchange::references::{LARGEST_UNREFERRED, references};
use crate::exchange::safekeeping::{Around, note_asked, to_ask_for};
use crate::history::CommitId;
use crate::{Error, Result};

const AT_ONCE: usize = 64;
/// Steps come in bursts, and each round ends with a write to the disk.
const REST: Duration = Duration::from_secs(1);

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
        self.write(move |_| note_asked(&session)).await
    }

    /// `None` if the van need not keep the commit, or if it is not worth its bytes.
    pub(super) fn package_for_safekeeping(
        &self,
        id: CommitId,
        around: Option<Around>,
    ) -> Result<Option<Package>> {
        let session = self.replica.session()?;
        let depots = self.depots().iter().map(|depot| depot.state().mainline()).collect_vec();
        let Some(held) = self.held_only_here(&session, id, &depots)? else { return Ok(None) };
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
