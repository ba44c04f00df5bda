//! A served device's two tasks on one link: taking slices, and sending commits. Neither waits for the other.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use larch_core::replica::coverage::DeviceStanding;
use larch_core::replica::{Tickets, current};
use larch_history::CommitId;
use tracing_mutex::parkinglot::Mutex;

use super::Device;
use super::message::{Ask, Call, Held};
use crate::exchange::slices::Push;
use crate::sync::link::message::{Notice, tell};
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::{Error, Goal, Result, Role};

struct Following<'a> {
    device: &'a Device,
    server: &'a Peer,
    /// The commits of the inbox that either task has begun to send.
    offered: Mutex<BTreeSet<CommitId>>,
    /// Whether the last round ended with a slice of the server's mainline.
    is_level: AtomicBool,
}

impl Device {
    pub(super) async fn keep_up_with(&self, server: &Peer) -> Result<Infallible> {
        let offered = self.view().inbox.keys().copied().collect();
        let following =
            Following { device: self, server, offered: Mutex::new(offered), is_level: false.into() };
        tokio::select! { biased;
            ended = following.keep_taking_slices() => ended,
            ended = following.keep_delivering() => ended,
        }
    }
}

impl Following<'_> {
    /// Waits until the server is the one to use, and `is_due`.
    async fn until(&self, is_due: impl Fn(&View) -> bool) {
        let Following { device, server, .. } = *self;
        // A van's slices come with proofs, and so cost more than a depot's.
        let is_best = || server.is_depot() || device.linked(Role::Depot).is_empty();
        device.until(Some(server), |view| (is_best() && is_due(view)).then_some(())).await
    }

    /// Says whether the saves in `view` are now in commits. Earlier commits must go even if this disk cannot seal those,
    /// which the task that tends the branch reports.
    async fn seal(&self, view: &View) -> Result<bool> {
        if !view.has_saves() {
            return Ok(true);
        }
        match self.device.update_branch_unless_held(true).await {
            Err(error) if error.is_own_fault() => Ok(false),
            sealed => sealed,
        }
    }

    async fn keep_taking_slices(&self) -> Result<Infallible> {
        let Following { device, server, .. } = *self;
        let (mut looked_at, mut last_round, mut is_sealed) = (None, None, false);
        loop {
            self.until(|view| {
                let state = server.state();
                state.has_slice_news || state.pushed.is_some() || looked_at != Some(view.sequence)
            })
            .await;
            let view = device.view();
            looked_at = Some(view.sequence);
            let pushed = server.state().pushed.take();
            let reading = device.work(|device| {
                let replica = &device.replica;
                Ok::<_, Error>((DeviceStanding::needed(&replica.session()?)?, replica.scope().is_widening()?))
            });
            let (is_pushed, (needed, is_widening)) = (pushed.is_some(), reading.await?);
            let wishes = Some((view.tickets.taken(), needed));
            let is_taken = match pushed {
                Some(push) => device.take_push(server, *push).await,
                None => true,
            };
            let is_awaited =
                [Goal::Delivered, Goal::Current].iter().any(|&it| view.tickets.open(it).is_some());
            let has_news = std::mem::take(&mut server.state().has_slice_news);
            if has_news || last_round != wishes || !is_taken || is_pushed && is_awaited {
                let is_newly_awaited = last_round.is_none_or(|(tickets, _)| tickets != view.tickets.taken());
                if is_newly_awaited || !view.has_saves() {
                    is_sealed = self.seal(&view).await?;
                }
                last_round = wishes;
                self.round(view.tickets, is_sealed).await?;
            }
            if is_widening {
                device.widen(server).await?;
            }
        }
    }

    /// `is_sealed` says that the saves from before the newest of the `tickets` are in commits.
    async fn round(&self, tickets: Tickets, is_sealed: bool) -> Result<()> {
        let Following { device, server, .. } = *self;
        let owed = is_sealed.then(|| BTreeSet::from_iter(device.view().inbox.keys().copied()));
        let outcome = device.catch_up(server, tickets.open(Goal::Current).is_some()).await?;
        self.is_level.store(outcome.is_level, Relaxed);
        if server.is_depot() && outcome.delivered.stranded.is_empty() {
            let is_newest = outcome.is_level && !outcome.lacks_saves;
            for goal in [Goal::Delivered].into_iter().chain(is_newest.then_some(Goal::Current)) {
                self.close_wait(goal, tickets, outcome.delivered.taken.clone(), owed.clone()).await?;
            }
        }
        Ok(())
    }

    async fn keep_delivering(&self) -> Result<Infallible> {
        let Following { device, server, .. } = *self;
        let mut answered = None;
        loop {
            let new_wait = |view: &View| {
                view.tickets.open(Goal::Delivered).filter(|&it| server.is_depot() && answered != Some(it))
            };
            let has_new_commit = |view: &View| {
                let mut offered = self.offered.lock();
                offered.retain(|id| view.inbox.contains_key(id));
                offered.len() < view.inbox.len()
            };
            self.until(|view| has_new_commit(view) || new_wait(view).is_some()).await;
            let view = device.view();
            let ticket = new_wait(&view);
            let is_sealed = ticket.is_some() && self.seal(&view).await?;
            let owed = BTreeSet::from_iter(device.view().inbox.keys().copied());
            self.offered.lock().clone_from(&owed);
            let standing = device.standing().await?;
            let delivered = device.deliver(server, &standing, &standing.outgoing, false).await?;
            // The server may lack the mainline that they were made on, and a round says what they had seen.
            if !delivered.stranded.is_empty() || !self.is_level.load(Relaxed) {
                device.update_peer(server, |state| state.has_slice_news = true);
            }
            if let Some(ledger) = ticket.and(standing.slice.as_ref()).map(|it| it.of.ledger)
                && delivered.stranded.is_empty()
                // If the depot lacks some of the device's mainline, a round gives it the merged commits too.
                && (Call::Covers { ledger }).to(server).await?
            {
                let owed = is_sealed.then_some(owed);
                self.close_wait(Goal::Delivered, view.tickets, delivered.taken, owed).await?;
            }
            answered = ticket.or(answered);
        }
    }

    /// Ends the waits for `goal` among the `tickets`, if it is reached now that the depot has `taken` those commits.
    async fn close_wait(
        &self,
        goal: Goal,
        tickets: Tickets,
        taken: BTreeSet<CommitId>,
        owed: Option<BTreeSet<CommitId>>,
    ) -> Result<()> {
        let Some(ticket) = tickets.open(goal) else { return Ok(()) };
        let receipt = self.device.receipt_from(self.server, taken).await?;
        let closing = self.device.write(move |device| {
            let replica = &device.replica;
            let mainline = current(&replica.session()?)?.mainline.id();
            replica.despite_full_disk(|| replica.close_wait(goal, ticket, &receipt, owed.as_ref(), mainline))
        });
        closing.await.map(drop)
    }
}

impl Device {
    /// False if a round must follow. That meets any error again, and knows what to do about it.
    async fn take_push(&self, depot: &Peer, Push { after, offer }: Push) -> bool {
        let taking = async {
            let _turn = self.state.turn.lock().await;
            let standing = self.standing().await?;
            if Held::of(&standing).is_none_or(|held| held.name() != after) || !standing.holds_what_it_needs()
            {
                return Ok(false);
            }
            let (ask, of) = (Ask::of(&standing, &BTreeSet::new()), offer.of);
            let held = offer.held(ask.keys());
            if !self.install(depot, &standing, ask, offer).await? {
                return Ok(false);
            }
            let state = &mut *depot.state();
            (state.sliced_at, state.lacks_slice) = (Some((of.id, of.commits)), false);
            tell(&depot.caller, &Notice::Ready(held.name()));
            Ok::<_, Error>(standing.untold.is_empty() && !standing.has_unreturned)
        };
        taking
            .await
            .inspect_err(|error| tracing::debug!(%error, "a pushed slice cannot be taken"))
            .unwrap_or(false)
    }
}
