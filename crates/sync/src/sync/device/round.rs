//! One round between a device and its server: its commits go, and its slice comes.

use std::collections::BTreeSet;
use std::sync::Arc;

use larch_core::replica::coverage::{DeviceStanding, Hitch};
use larch_history::CommitId;
use tokio::time::Instant;

use super::Device;
use super::deliver::{Delivered, is_a_refusal};
use super::message::{Answer, Ask, Call, Held};
use crate::sync::link::message::{Notice, tell};
use crate::sync::link::peer::Peer;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};
use crate::{Error, Result, Role};

/// A crew that goes on saving in a dropped range would otherwise keep a sync from ending.
const MOST_ROUNDS: usize = 8;

pub struct Outcome {
    pub delivered: Delivered,
    /// Whether the device has its slice of the server's mainline.
    pub is_level: bool,
    /// Whether that mainline leaves out saves that were made on the depot.
    pub lacks_saves: bool,
    is_finished: bool,
}

impl Device {
    pub(super) async fn standing(&self) -> Result<Arc<DeviceStanding>> {
        self.work(|device| DeviceStanding::read(device.replica.session()?).map(Arc::new)).await
    }

    /// Runs rounds until one leaves nothing to do. With `wants_newest`, a depot first merges all that it can.
    pub(super) async fn catch_up(&self, server: &Peer, wants_newest: bool) -> Result<Outcome> {
        let _turn = self.state.turn.lock().await;
        let mut rounds = 0;
        loop {
            let held_before =
                self.standing().await?.slice.clone().map(|slice| slice.coverage).unwrap_or_default();
            let outcome = self.round_with_room(server, wants_newest).await?;
            let held = self.work(|device| device.replica.scope().held()).await?;
            if self.view().branch.is_some() {
                self.update_branch(held != held_before).await?;
            }
            if !held.covers(&held_before) {
                let free_room = |device: &Device| {
                    larch_transfer::forget_fetches(device.replica.store())?;
                    device.replica.gc()
                };
                self.write(free_room).await?;
            }
            rounds += 1;
            let (now, Delivered { taken, stranded }) = (self.standing().await?, &outcome.delivered);
            // A commit that mainline has written off must go again.
            let has_more = outcome.is_level
                && !(now.holds_what_it_needs() && now.outgoing.is_subset(&(taken | stranded)));
            if outcome.is_finished && !has_more || rounds == MOST_ROUNDS {
                if let Some(held) = Held::of(&now).filter(|_| !self.is_brief) {
                    tell(&server.caller, &Notice::Ready(held.name()));
                }
                return Ok(outcome);
            }
        }
    }

    async fn round_with_room(&self, server: &Peer, wants_newest: bool) -> Result<Outcome> {
        let mut tries = self.work(|device| device.replica.room().tries()).await;
        loop {
            let error = match self.round(server, wants_newest).await {
                Err(error) if error.is_full_disk() => error,
                outcome => return outcome,
            };
            let more = self.write(move |device| {
                Ok(device.replica.room().has_room_to_repeat(&mut tries).then_some(tries))
            });
            tries = more.await?.ok_or(error)?;
        }
    }

    async fn round(&self, server: &Peer, wants_newest: bool) -> Result<Outcome> {
        let mut standing = self.standing().await?;
        if server.is_depot() && !standing.originals.is_empty() {
            self.offer_originals(server).await?;
            standing = self.standing().await?;
        }
        if self.has_handed_over_many(&standing).await? {
            Box::pin(self.hear_what_has_merged(server, &standing)).await?;
            standing = self.standing().await?;
        }
        let lost = self.sought_through(server, &standing).await?;
        let delivery = self.deliver(server, &standing, &(&standing.outgoing | &lost), !lost.is_empty()).await;
        // A server that cannot take the device's work still has a mainline for it.
        let (mut delivered, refusal) = match delivery {
            Err(error) if is_a_refusal(&error) => (Delivered::default(), Some(error)),
            delivery => (delivery?, None),
        };
        if Box::pin(self.finish_begun(server, &standing)).await? {
            standing = self.standing().await?;
        } else if server.is_depot() && standing.has_unreturned {
            Box::pin(self.take_back(server, &standing)).await?;
            standing = self.standing().await?;
        }
        let last_merged = self.last_merged(&standing, usize::from(!server.is_depot())).await?;
        let has_seed = standing.seed.is_some();
        let mut ask = Ask { wants_newest, has_seed, ..Ask::of(&standing, &last_merged) };
        let mut answer = self.ask(server, &ask).await?;
        if let Some(refusal) = refusal {
            self.take_answer(server, &standing, ask, answer).await?;
            self.update_branch(false).await?;
            return Err(refusal);
        }
        if server.is_depot() && (!answer.covers_the_device() || !delivered.stranded.is_empty()) {
            let from = standing.clone();
            let (all, leaving) =
                self.work(move |_| Ok::<_, Error>((from.all_sent()?, Ask::leaving(&from)?))).await?;
            delivered = self.deliver(server, &standing, &all, true).await?;
            ask = Ask { wants_newest: true, has_seed, ..leaving };
            answer = self.ask(server, &ask).await?;
        }
        if !server.is_depot() && !answer.covers_the_device() {
            delivered = Box::pin(self.hand_all_to(server, &standing, delivered)).await?;
        }
        if server.is_depot() {
            self.note_hitch(server, &standing, answer.hitch(server.name(), !delivered.stranded.is_empty()))
                .await;
        }
        let lacks_saves = answer.lacks_saves();
        let (is_level, is_finished) = self.take_answer(server, &standing, ask, answer).await?;
        Ok(Outcome { delivered, is_level, lacks_saves, is_finished })
    }

    /// Takes a slice without listing the device's commits, so that those which have merged need never be listed.
    async fn hear_what_has_merged(&self, server: &Peer, standing: &Arc<DeviceStanding>) -> Result<()> {
        if !self.finish_begun(server, standing).await? {
            let commits = self.last_merged(standing, usize::from(!server.is_depot())).await?;
            let ask =
                Ask { commits, has_seed: standing.seed.is_some(), ..Ask::of(standing, &BTreeSet::new()) };
            let answer = self.ask(server, &ask).await?;
            self.take_answer(server, standing, ask, answer).await?;
        }
        Ok(())
    }

    /// Says whether the server had a slice for the device, and whether no other process came between.
    pub(super) async fn take_answer(
        &self,
        server: &Peer,
        standing: &Arc<DeviceStanding>,
        ask: Ask,
        answer: Answer,
    ) -> Result<(bool, bool)> {
        Ok(match answer {
            Answer::Newer { offer, .. } if self.may_take(server, standing, &offer).await? => {
                (true, self.install(server, standing, ask, *offer).await?)
            }
            Answer::Same { .. } => (true, true),
            _ => (false, true),
        })
    }

    /// A van that lacks the device's mainline may follow a depot that has lost it. So it is given the merged commits too.
    async fn hand_all_to(
        &self,
        van: &Peer,
        standing: &Arc<DeviceStanding>,
        so_far: Delivered,
    ) -> Result<Delivered> {
        let (own, from) = (standing.slice.as_ref().map(|it| it.of.id), standing.clone());
        if so_far.stranded.is_empty() && van.state().carries_all_of == own {
            return Ok(so_far);
        }
        let all = self.work(move |_| from.all_sent()).await?;
        let Delivered { taken, stranded } = match self.deliver(van, standing, &all, true).await {
            // It was signed by an earlier key, and the van has yet to hear that a depot accepted it.
            Err(Error::Refused(_)) => return Ok(so_far),
            delivered => delivered?,
        };
        van.state().carries_all_of = own.filter(|_| stranded.is_empty());
        Ok(Delivered { taken, stranded: &stranded & &so_far.stranded })
    }

    /// The device's merged commits that a van says the depots have lost.
    async fn sought_through(&self, van: &Peer, standing: &Arc<DeviceStanding>) -> Result<BTreeSet<CommitId>> {
        let (sought, standing) = (van.state().sought.clone(), standing.clone());
        if sought.is_empty() { Ok(sought) } else { self.work(move |_| standing.merged_among(sought)).await }
    }

    async fn note_hitch(&self, depot: &Peer, standing: &DeviceStanding, hitch: Option<Hitch>) {
        let own = standing.slice.as_ref().map(|it| (it.of.id, it.of.commits));
        let serves_it = |other: &Arc<Peer>| other.name() != depot.name() && other.state().sliced_at == own;
        if hitch.is_none() || !self.linked(Role::Depot).iter().any(serves_it) {
            // A full disk must not stop a sync.
            let noted = self.work(move |device| Hitch::store(&device.replica, hitch)).await;
            _ = noted
                .inspect_err(|error| self.replica.carry_on_after("noting what the device waits for", error));
        }
    }

    pub(super) async fn last_merged(
        &self,
        standing: &Arc<DeviceStanding>,
        count: usize,
    ) -> Result<BTreeSet<CommitId>> {
        let standing = standing.clone();
        self.work(move |_| standing.last_merged(count)).await
    }

    pub(super) async fn ask(&self, server: &Peer, ask: &Ask) -> Result<Answer> {
        let mut patience = Patience::new(Awaited::Answer, Instant::now());
        while !patience.has_run_out() {
            let call = Call::Slice {
                ask: Box::new(Ask { held: None, ..ask.clone() }),
                held: ask.held.as_ref().map(Held::name),
            };
            let answer = match call.about(ask.held.clone(), server).await? {
                Answer::Long { parcel } => Box::pin(self.fetch_answer(server, ask, parcel)).await?,
                answer => answer,
            };
            let theirs = match &answer {
                Answer::Same { .. } => {
                    ask.held.as_ref().map(|held| (held.slice.of.id, held.slice.of.commits))
                }
                Answer::Behind { mainline, commits, .. } => Some((*mainline, *commits)),
                Answer::Newer { offer, .. } => Some((offer.of.id, offer.of.commits)),
                Answer::Later { .. } => return Ok(answer),
                Answer::Long { .. } => return Err(Error::Malformed("answer: it only names another".into())),
                Answer::Busy => {
                    patience.note(Instant::now(), Sign::Busy);
                    continue;
                }
            };
            let state = &mut *server.state();
            (state.sliced_at, state.lacks_slice) = (theirs, matches!(answer, Answer::Behind { .. }));
            return Ok(answer);
        }
        Err(Error::Peer(format!(
            "{} has not finished merging; check its health, or try another depot",
            server.name()
        )))
    }
}
