//! Getting a crew's work home from a disk that is full or damaged, and blaming that disk and not the peer.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_core::replica::Locked;
use larch_core::replica::rescue::Losses;
use larch_core::replica::room::Need;
use larch_history::MainlineId;
use larch_net::Link;
use larch_trust::Refusal;
use tracing_mutex::parkinglot::Mutex;

use crate::sync::budget::Budget;
use crate::sync::link::message::{Request, Settled, ask};
use crate::sync::link::peer::{Failure, Peer};
use crate::sync::role::Acting;
use crate::sync::van::Van;
use crate::sync::{Node, Observer, Synced};
use crate::tables::REPLACED;
use crate::{Error, Replica, Result};

const CHECK_FILES_EVERY: Duration = Duration::from_secs(1);
const BORROWINGS_AT_ONCE: u32 = 4;
const BORROW_EVERY: Duration = Duration::from_secs(30);

/// A member's tries to take a mainline into the store's reserve.
pub struct Borrowings {
    budget: Budget,
    /// The mainline from which it last tried.
    from: Option<MainlineId>,
}

impl Borrowings {
    pub fn are_spent(&self) -> bool {
        self.budget.is_spent()
    }
}

impl Default for Borrowings {
    fn default() -> Borrowings {
        Borrowings { budget: Budget::new(BORROWINGS_AT_ONCE, BORROW_EVERY), from: None }
    }
}

impl Replica {
    pub(in crate::sync) fn sync_despite_disk(
        &self,
        address: &str,
        observer: &Observer,
        is_passing_copy: bool,
    ) -> Result<Synced> {
        let outcome = self.sync_what_is_on_the_branch(address, observer, is_passing_copy);
        let is_delivered = outcome.as_ref().err().is_none_or(Error::is_full_disk);
        if !is_delivered || !self.has_readable_edits_aside(&self.session()?)? {
            return outcome;
        }
        match self.take_back_set_aside() {
            Err(error) if error.is_full_disk() => {
                let advice = "the disk is full, so saves that were set aside are still only here: free some space, \
                    then sync again";
                Err(Error::Io(io::Error::new(ErrorKind::StorageFull, advice)))
            }
            taken => taken.and_then(|()| self.sync_what_is_on_the_branch(address, observer, is_passing_copy)),
        }
    }

    fn sync_what_is_on_the_branch(
        &self,
        address: &str,
        observer: &Observer,
        is_passing_copy: bool,
    ) -> Result<Synced> {
        let call = || {
            self.call_on(address, observer.clone(), async |node, link| {
                node.is_passing_copy.store(is_passing_copy, Relaxed);
                node.blame_own_disk(node.exchange(link).await)
            })
        };
        let exchange = || match (self.scope().is_partial()?, call()) {
            // Its server has made it a full van meanwhile, and it must call again as one.
            (true, Err(_)) if matches!(self.scope().is_partial(), Ok(false)) => call(),
            (_, outcome) => outcome,
        };
        let is_damaged = |outcome: &Result<Synced>| outcome.as_ref().is_err_and(Error::is_on_this_disk);
        if !self.unasked_damage()?.is_empty() {
            let asked = self.call_on(address, Arc::new(drop), async |node, link| {
                node.visit_to_mend(link, async |peer| node.ask_for_set_aside(peer).await).await
            });
            // The rest of the work must still go, and the next sync asks again.
            _ = asked.inspect_err(|error| tracing::debug!(%error, "what is set aside was not fetched"));
        }
        match self.take_back_set_aside() {
            // What is on the branch can still be delivered.
            Err(error) if error.is_full_disk() => {}
            taken => taken?,
        }
        let replaced = || REPLACED.keys(&self.session()?);
        let is_partial = || self.scope().is_partial().ok();
        let was_partial = is_partial();
        let (standing, mut tries, mut outcome) = (replaced()?, self.room().tries(), exchange());
        if outcome.is_err() && (was_partial, is_partial()) == (Some(true), Some(false)) {
            outcome = exchange();
        }
        // A download makes its own room, and says what it lacks. Sealing and moving the branch do not.
        while outcome.as_ref().is_err_and(|it| it.is_full_disk() && !matches!(it, Error::Io(_)))
            && self.room().has_room_to_repeat(&mut tries)
        {
            outcome = exchange();
        }
        // A rescue reads only the unsent work. A repair reads the whole replica, but comes before anything is given up.
        if is_damaged(&outcome) {
            outcome = self.rescue_with(Losses::None).and_then(|()| exchange());
        }
        if is_damaged(&outcome) {
            outcome = self.repair(address).and_then(|_| exchange());
        }
        // The last mainline has brought a commit that was saved again. Until a depot has its withdrawal, the van only guesses.
        if outcome.is_ok() && !standing.is_empty() && replaced()? != standing {
            outcome = exchange();
        }
        match outcome {
            Err(error) if error.is_full_disk() && !self.duties().merges => {
                let cached = || self.attachments().status().map(|it| it.cached.bytes).ok();
                let droppable = cached();
                let (fate, has_freed_saves) =
                    self.call_on(address, observer.clone(), async |node, link| {
                        if let Some(device) = node.as_device() {
                            return device.blame_own_disk(device.only_deliver(link).await);
                        }
                        let Acting::Van(van) = node.acting() else { unreachable!("it is no depot") };
                        van.blame_own_disk(van.deliver(link).await)
                    })?;
                if cached() > droppable || has_freed_saves {
                    match exchange() {
                        Err(error) if error.is_full_disk() => {}
                        outcome => {
                            return outcome.and_then(|synced| self.report_lost_edits().map(|()| synced));
                        }
                    }
                }
                let cause =
                    if matches!(error, Error::Io(_)) { error.to_string() } else { "the disk is full".into() };
                let advice = format!(
                    "{cause}, so mainline was not fetched: free some space or collect garbage, then sync again. This \
                    replica's work {fate}"
                );
                Err(Error::Io(io::Error::new(ErrorKind::StorageFull, advice)))
            }
            outcome => outcome.and_then(|synced| self.report_lost_edits().map(|()| synced)),
        }
    }
}

impl Node {
    /// A peer that could not be answered passes that failure back, as if it were its own.
    fn blame_own_disk<T>(&self, outcome: Result<T>) -> Result<T> {
        match (outcome, self.failure.lock().1.clone()) {
            (Err(error), Some(Failure::Other(own))) if !error.is_own_fault() && own.is_own_fault() => {
                Err(Error::Shared(own))
            }
            (outcome, _) => outcome,
        }
    }

    /// Lends the store's reserve to `take`, which says whether it has moved the branch onto a mainline that frees room.
    pub(in crate::sync) async fn borrow_for_a_mainline<F: Future<Output = Result<bool>>>(
        &self,
        borrowings: &Mutex<Borrowings>,
        take: impl FnOnce(Arc<Locked>) -> F,
    ) -> Result<bool> {
        borrowings.lock().budget.spend();
        // Otherwise the crew's next saves would take the borrowed room, and it could never be borrowed again.
        let Some(turn) = self.hold_branch().await? else { return Ok(false) };
        let room = self.work(|node| node.replica.store().borrow_reserve()).await?;
        let (owed, turn) = (room.bytes(), Arc::new(turn));
        let taken = take(turn.clone()).await;
        tracing::debug!(owed, ?taken, "the reserve was borrowed for a mainline");
        // A small mainline is not worth a second copy.
        if !self.work(move |node| node.replica.room().fits(owed - owed / 8)).await? {
            if !matches!(taken, Ok(true)) {
                self.free_downloads().await?;
            }
            self.write(move |node| node.replica.room().make_room(Need::exactly(owed))).await?;
        }
        drop(room);
        // Only futile tries are rationed, since a busy crew may soon fill the disk again.
        if matches!(taken, Ok(true)) {
            *borrowings.lock() = Borrowings::default();
        }
        taken
    }

    /// Answers a peer, and notes any failure that is this disk's.
    pub(in crate::sync) async fn answer_despite_disk(
        &self,
        peer: &Peer,
        request: &[u8],
    ) -> Result<bytes::Bytes, String> {
        let request =
            larch_records::encoding::decode::<Request>(request).map_err(|error| error.to_string())?;
        let is_for_commit = matches!(request, Request::Commit { .. } | Request::DecodedCommit { .. });
        let answer = self.answer(peer, request).await;
        answer.map_err(|error| {
            let reason = error.to_string();
            if error.is_own_fault() && is_for_commit {
                self.note_failure("sending a commit", error);
            }
            reason
        })
    }

    /// Ends once the log can take no more commits, which only opening the store anew can cure.
    ///
    /// A process whose files were moved stays, and refuses. A new one might open a restore that is half copied.
    pub(in crate::sync) async fn watch_files(&self) -> Result<Infallible> {
        let mut was_sound = true;
        loop {
            tokio::time::sleep(CHECK_FILES_EVERY).await;
            let checked = self.work(|node| node.replica.store().check_log()).await;
            match (std::mem::replace(&mut was_sound, checked.is_ok()), checked) {
                (_, Err(error @ larch_store::Error::Corrupt { .. })) => {
                    let error = error.into();
                    self.report_failure("checking its files", &error);
                    return Err(error);
                }
                (true, Err(error)) => self.report_failure("checking its files", &error.into()),
                _ => {}
            }
        }
    }
}

impl Van {
    /// Hands the van's work over, on a full disk. Says what has become of that work, and whether its saves can now go.
    pub(crate) async fn deliver(&self, link: Link) -> Result<(String, bool)> {
        let borrow = || self.work(|node| node.replica.store().borrow_reserve());
        let room = borrow().await?;
        self.visit(link, async |peer| {
            self.until(Some(peer), |_| (peer.state().news_heard > 0).then_some(())).await;
            // Whatever does not fit here is left with the peer.
            let mut offers = peer.state().offers_in_hand();
            self.until(Some(peer), |_| offers.have_ended(&peer.state()).then_some(())).await;
            // Sealing may have to collect, which needs the reserve.
            drop(room);
            // Earlier commits can go even if the saves cannot be sealed.
            let sealed = self.write_branch(|node, turn| node.replica.seal_on_full_disk(turn)).await;
            let room = borrow().await?;
            self.look_for_sought().await?;
            // Without the depot's mainline, this van cannot tell whether that has lost some of its own.
            if peer.is_depot() && peer.state().mainline() != self.view().mainline {
                self.offer_everything(peer).await?;
            }
            self.announce(peer, &self.view());
            let settled = ask::<Result<Settled, Refusal>>(&peer.caller, &Request::Settle).await??;
            // Attachments may be what fills the disk, and can be dropped once the depots have them.
            drop(room);
            let unsent = Box::pin(self.porter().sync_with(peer)).await?.attachments.count;
            let (name, has_freed_saves) = (peer.name(), peer.is_depot() && self.free_saves(peer).await);
            let fate = sealed.map(|()| match settled.commits_stuck {
                _ if !peer.is_depot() => format!("was handed to {name}, which is no depot"),
                0 if unsent > 0 => format!("has reached {name}, but {unsent} of its attachments have not"),
                0 => "was delivered".into(),
                _ => format!(
                    "has reached {name} but cannot merge yet; `larch status` there says what it waits for"
                ),
            });
            Ok((fate?, has_freed_saves))
        })
        .await
    }

    /// Follows mainline, even if the saves that it would free have taken its room.
    pub(in crate::sync) async fn follow_despite_saves(&self) -> Result<()> {
        let followed = self.follower().follow().await;
        let is_full = followed.as_ref().is_err_and(Error::is_full_disk) || self.follower().is_short_of_room();
        let depots = self.depots().into_iter().filter(|depot| !depot.caller.is_closed());
        if let Some(depot) = depots.max_by_key(|depot| depot.state().commits())
            && is_full
            && !self.state.borrowings.lock().are_spent()
            && self.free_saves(&depot).await
        {
            return Ok(());
        }
        followed
    }

    /// A van keeps a commit's replaced values until it sees the commit in mainline. If those fill the disk, it takes that
    /// mainline into the store's reserve, and pays the reserve back with their room. Says whether it did.
    async fn free_saves(&self, depot: &Peer) -> bool {
        let freeing = Box::pin(self.try_to_free_saves(depot));
        freeing
            .await
            .inspect_err(|error| self.replica.carry_on_after("freeing delivered saves", error))
            .unwrap_or(false)
    }

    async fn try_to_free_saves(&self, depot: &Peer) -> Result<bool> {
        let may_help = self.work(|node| -> Result<bool> {
            let replica = &node.replica;
            Ok(replica.room().is_down_to_the_reserve()?
                && replica.holdings().has_large_saves_in(&replica.session()?, None)?)
        });
        if !may_help.await? {
            return Ok(false);
        }
        self.borrow_for_a_mainline(&self.state.borrowings, |turn| self.take_mainline_with_saves(depot, turn))
            .await
    }

    /// Moves the branch onto the depot's mainline, if that has merged large saves that are needed here until then.
    async fn take_mainline_with_saves(&self, depot: &Peer, turn: Arc<Locked>) -> Result<bool> {
        let (sessions, ledger) = self.published_ledger(depot).await?;
        let has_any = move |node: &Van| {
            node.replica.holdings().has_large_saves_in(&sessions[sessions.len() - 1], Some(ledger))
        };
        if !self.work(has_any).await? {
            return Ok(false);
        }
        let (follower, before) = (self.follower(), self.view().branch.map(|branch| branch.mainline));
        // An earlier try may have failed only because the crew's saves took its room.
        let from = self.view().mainline;
        if self.state.borrowings.lock().from.replace(from) != Some(from) {
            follower.state.setbacks.lock().shortage = None;
        }
        self.update_peer(depot, |state| state.source.try_again());
        follower.during(follower.caught_up_with(depot)).await?;
        self.write(move |node| node.update_branch_under(&turn, false)).await?;
        Ok(self.view().branch.map(|branch| branch.mainline) != before)
    }
}
