//! Vans keep the depots' own commits, since every depot may be restored from before them.
//!
//! A van has just been sent their values in a step of mainline, but not which keys each commit wrote, nor its
//! signature. So the commit comes as references into the mainlines before and after that step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_core::replica::current;
use larch_core::replica::custody::is_too_large;
use larch_history::CommitId;
use larch_records::limits::limits;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::exchange::references::{Sent, references};
use crate::exchange::runs;
use crate::exchange::safekeeping::{Around, merged_commit, to_ask_for};
use crate::sync::Node;
use crate::sync::commits::receive::Form;
use crate::sync::commits::runs::Bases;
use crate::sync::link::message::Package;
use crate::sync::link::peer::Peer;
use crate::sync::room::allowance::Allowance;
use crate::sync::view::View;
use crate::tables::{COMMITS, UNKEPT};
use crate::{Error, Result};

const AT_ONCE: usize = 64;
const FIRST_OF_A_NEW_DEPOT: usize = 4;
const RUNS_AT_ONCE: usize = 4;
/// With less room for copies than this, each is measured against it.
const ROOM_FOR_RUNS: u64 = 32 << 20;
/// Small copies come side by side, each measured against the same room. With less than this, they come one at a time.
const ROOM_FOR_MANY: u64 = 64 << 20;
/// Steps come in bursts, and each round ends with a write to the disk.
const REST: Duration = Duration::from_secs(1);
/// Nothing tells a van that its disk has room again, or that a depot has got a commit that it lacked.
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(30);

impl Node {
    pub(in crate::sync) async fn keep_depots_commits(&self) -> Result<()> {
        let (mut declined, mut next_try) = (BTreeMap::new(), Instant::now());
        loop {
            let standing =
                |view: &View| (view.mainline, self.depots().iter().map(|it| it.caller.clone()).collect_vec());
            let before =
                self.until(None, |view| Some(standing(view)).filter(|(_, depots)| !depots.is_empty())).await;
            if Instant::now() >= next_try {
                (declined, next_try) = (BTreeMap::new(), Instant::now() + TRY_AGAIN_EVERY);
            }
            for depot in self.depots() {
                self.take_for_safekeeping(&depot, declined.entry(depot.name().to_owned()).or_default())
                    .await?;
            }
            sleep(REST).await;
            let is_any_left = self.work(|node| node.replica.holdings().awaits_copies());
            let moved = self.until(None, |view| (standing(view) != before).then_some(()));
            if is_any_left.await? { _ = timeout_at(next_try, moved).await } else { moved.await }
        }
    }

    /// Asks `depot` for all the depots' commits that this van's mainline has, and the van has not. Those that it does
    /// not give stay awaited. They join `declined`, which are not asked for.
    pub(in crate::sync) async fn take_for_safekeeping(
        &self,
        depot: &Peer,
        declined: &mut BTreeSet<CommitId>,
    ) -> Result<()> {
        let _turn = depot.taking_copies.lock().await;
        // Mainline goes on arriving meanwhile, and a depot may commit faster than this can follow.
        let newest = self.work(|node| UNKEPT.keys(&node.replica.session()?)).await?.pop();
        // A new depot has only the newest commits. So it is asked for ever more of those, until it lacks one.
        let mut only_newest = depot.state().lacks_history.then_some(FIRST_OF_A_NEW_DEPOT);
        loop {
            if only_newest.is_some() && !declined.is_empty() {
                return Ok(());
            }
            let (passed_over, most) = (declined.clone(), only_newest);
            only_newest = most.map(|most| limits().copies_in_a_round.min(2 * most));
            let asking = self.work(move |node| -> Result<_> {
                let at_once = if node.replica.room().fits(ROOM_FOR_MANY)? { AT_ONCE } else { 1 };
                Ok((to_ask_for(&node.replica, &passed_over, most)?, at_once))
            });
            let (mut wanted, at_once) = asking.await?;
            wanted.retain(|(id, _)| Some(*id) <= newest);
            if wanted.is_empty() {
                return Ok(());
            }
            if at_once > 1 && self.copy_in_runs(depot, wanted.clone()).await? {
                self.write(|node| node.replica.holdings().count_new_copies()).await?;
                continue;
            }
            let turns = Mutex::new(());
            let fetches = stream::iter(wanted).map(async |(id, around)| {
                let allowance = Allowance::new(&turns);
                match self.keep_safe(depot, id, around, &allowance).await {
                    Err(error) if is_too_large(&error) => Ok(Err((id, allowance))),
                    kept => kept.map(|()| Ok(id)),
                }
            });
            let outcomes: Vec<_> = fetches.buffered(at_once).try_collect().await?;
            let (asked, too_large): (Vec<_>, _) = outcomes.into_iter().partition_result();
            self.pass_over(too_large).await?;
            declined.extend(self.write(move |node| node.replica.holdings().note_asked(asked)).await?);
            self.write(|node| node.replica.holdings().count_new_copies()).await?;
        }
    }

    /// Says whether any of the small ones has come.
    async fn copy_in_runs(&self, depot: &Peer, wanted: Vec<(CommitId, Option<Around>)>) -> Result<bool> {
        let choosing = self.work(move |node| -> Result<_> {
            let (session, mut small) = (node.replica.session()?, Vec::new());
            let (ledger, has_room) =
                (current(&session)?.mainline.ledger, node.replica.room().for_copies()? >= ROOM_FOR_RUNS);
            for (id, around) in wanted.into_iter().filter(|_| has_room) {
                let is_small = ledger.summary(&session, id)?.is_some_and(|it| it.edits <= runs::MOST_EDITS);
                small.extend(is_small.then_some((id, around)));
            }
            Ok(small)
        });
        let small = choosing.await?;
        let orders = Vec::from_iter(small.chunks(runs::MOST_COMMITS).map(|some| {
            let mut arounds = some.iter().filter_map(|it| it.1);
            let span = arounds.next().map(|first| Around(first.0, arounds.next_back().unwrap_or(first).1));
            let own = self.view().mainline;
            self.order_run(
                depot,
                some.iter().map(|it| it.0).collect(),
                Bases::Around(span.unwrap_or(Around(own, own))),
            )
        }));
        // Fetching each alone meets any failure again, and reports it.
        if stream::iter(orders).buffered(RUNS_AT_ONCE).try_collect::<Vec<_>>().await.is_err() {
            return Ok(false);
        }
        self.work(move |node| {
            let session = node.replica.session()?;
            small.iter().try_fold(false, |so_far, (id, _)| Ok(so_far || COMMITS.has(&session, id)?))
        })
        .await
    }

    async fn keep_safe(
        &self,
        depot: &Peer,
        id: CommitId,
        around: Option<Around>,
        allowance: &Allowance<'_>,
    ) -> Result<()> {
        let fetch = |around| self.fetch_commit(depot, id, Form::ForSafekeeping(around), Some(allowance));
        let mut fetched = fetch(around).await;
        // A collection may have dropped a mainline that the answer refers to.
        if let (Err(Error::MissingChange(_)), Some(around)) = (&fetched, around)
            && self.work(move |node| around.mainlines(&node.replica.session()?)).await?.is_none()
        {
            fetched = fetch(None).await;
        }
        let kept = match fetched {
            Ok(false) => self.fetch_in_any_form(depot, id, Some(allowance)).await,
            fetched => fetched.map(drop),
        };
        // The depot may have been restored from before it, or be cut off from the one that made it.
        if matches!(kept, Err(Error::MissingChange(_))) { Ok(()) } else { kept }
    }

    /// `None` if this depot has not merged the commit.
    pub(in crate::sync) async fn package_for_safekeeping(
        &self,
        van: &Peer,
        id: CommitId,
        around: Option<Around>,
    ) -> Result<Option<Package>> {
        let turn = self.coders.turn(0, || false).await;
        let referring = self.work(move |node| -> Result<_> {
            let session = node.replica.session()?;
            let Some(held) = merged_commit(&session, id)? else { return Ok(None) };
            let ends = around.map(|it| it.mainlines(&session)).transpose()?.flatten();
            let refer = |ends| {
                node.cargo_of(node.put_within_room(references(&session, ends, &held, Sent::ByLink)?)?, None)
            };
            match ends.map(refer) {
                Some(Ok(cargo)) => Ok(Some(Ok(Package::of(held, cargo)))),
                Some(Err(error)) if !error.is_full_disk() => Err(error),
                // As a delta, a bulk commit would bring the van all of its values over again.
                _ => Ok(Some(Err(if held.commit.bulk { Form::Trees } else { Form::Patched }))),
            }
        });
        let referred = referring.await?;
        drop(turn);
        match referred {
            // One end has dropped the mainlines to refer to, or this disk is full, so it travels as any other commit.
            Some(Err(form)) => self.package(van, id, form, false).await,
            referred => Ok(referred.and_then(Result::ok)),
        }
    }
}
