//! How a van or a device chooses among its depots.
//!
//! A member cannot tell a slow depot from a busy fleet by waiting. So when its depot makes no progress with what it
//! owes, or says that others are fitter, the member links to a second one and keeps the better. Each trial doubles the
//! wait for the next, whichever depot wins, so a member neither flaps nor adds much to a fleet that is busy everywhere.
//!
//! A link that is cut says nothing of its depot, which has the pieces of the member's upload and may have made a step for
//! it alone. So the member goes back there, for as long as its work moves and the [breaks](super::breaks) are bearable.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::sync::Node;
use crate::sync::link::breaks::{Break, Breaks};
use crate::sync::link::dialling::{Alternatives, Dialling, Opened};
use crate::sync::link::peer::{Peer, UNREACHED};
use crate::sync::link::pulse::{BEAT, Pulse, WATCH_CLOSELY_FOR, total};
use crate::sync::role::Acting;
use crate::sync::van::Van;
use crate::sync::van::progress::Milestones;
use crate::sync::view::View;
use crate::sync::waiting::fitness::Fitness;
use crate::sync::waiting::owed::Owed;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// A member that has lacked nothing for this long starts afresh.
const CONTENT_AFTER: Duration = Duration::from_secs(60);
const TRIAL_ROUNDS: u32 = 3;
const TRIAL_ROUND: Duration = Duration::from_secs(3);
/// More than the news and the offers of a link that does nothing else.
const TELLING_BYTES: u64 = 32_000;
/// A device whose ranges have changed within this time is likely to get more news soon.
const NEWS_IS_ABOUT_FOR: Duration = Duration::from_secs(120);
/// One more than heartbeats usually leave.
const QUIET_SECONDS: u32 = 6;

/// A member's patience with its depot, which outlasts their links.
pub(super) struct Stay {
    patience: Patience,
    content_since: Instant,
}

impl Stay {
    pub fn new() -> Stay {
        Stay { patience: Patience::new(Awaited::Service, Instant::now()), content_since: Instant::now() }
    }
}

pub(super) struct Ended<Address> {
    pub address: Address,
    pub peer: Arc<Peer>,
    pub error: Error,
    pub next: Next<Address>,
    /// Bytes of work.
    pub carried: u64,
}

/// Which alternative to dial first when a link has ended.
pub(super) enum Next<Address> {
    /// The work goes on there.
    At(Address),
    /// No work is unfinished, so a member that had failed over goes back to its own depot.
    Preferred,
    Onward,
}

impl Node {
    /// Returns when the link ends, which may by then be to another alternative.
    pub(super) async fn talk_with_best<A: Alternatives>(
        &self,
        opened: Opened<A::Address>,
        dialling: &mut Dialling<'_, A>,
        stay: &mut Stay,
    ) -> Ended<A::Address> {
        let Acting::Van(member) = self.acting() else {
            let Opened { address, peer, link } = opened;
            return Ended {
                address,
                error: self.talk(&peer, link).await,
                peer,
                next: Next::Onward,
                carried: 0,
            };
        };
        let (member, alternatives) = (&member, dialling.alternatives);
        let until_there_is_a_choice = || self.until(None, |_| (alternatives.list().len() > 1).then_some(()));
        let start = |Opened { address, peer, link }| {
            let (depot, begun) = (peer.clone(), member.milestones(&peer));
            peer.state().stands_in = !peer.is_depot() && alternatives.prefers_a_depot_to(&address);
            let talk = async move {
                let watching = async {
                    until_there_is_a_choice().await;
                    self.mind_silence(&depot, member.cause_to_watch(&depot)).await
                };
                tokio::select! { biased; ended = self.talk(&depot, link) => ended, never = watching => match never {} }
            };
            (address, peer, begun, Box::pin(talk))
        };
        let (mut address, mut peer, mut begun, mut talk): (A::Address, _, _, _) = start(opened);
        let (mut tried, mut has_tried_in_silence) = (address.clone(), false);
        // Set once this link's break has been counted.
        let mut elsewhere = None;
        loop {
            dialling.home.take_if(|home| *home != address);
            dialling.lost_round_trip = None;
            let next_try = async {
                dialling.remember().await;
                until_there_is_a_choice().await;
                let is_silent = || peer.state().conduct.is_silent;
                tokio::select! { biased;
                    () = peer.until(|| is_silent().then_some(())), if !has_tried_in_silence => {}
                    () = member.until_neglected_by(&peer, stay) => sleep(BEAT.mul_f64(self.jitter() - 0.5)).await,
                }
                let mut order = alternatives.list();
                let next = order.iter().position(|it| *it == tried).map_or(0, |place| place + 1);
                order.rotate_left(next);
                let was_silent = is_silent();
                dialling.lost_round_trip = was_silent.then(|| peer.caller.round_trip());
                dialling.note_silence(&address, was_silent);
                // The silence may be that of the member's own radio, and then a new link to the same depot is best.
                let is_worth_it = was_silent && member.has_served(&peer, begun);
                if was_silent && elsewhere.is_none() {
                    elsewhere = Some(member.note_break((&address, &peer), begun, dialling));
                }
                let elsewhere = elsewhere.clone().flatten().filter(|_| was_silent);
                dialling.home = elsewhere.or(is_worth_it.then(|| address.clone()));
                let order = dialling.home.clone().into_iter().chain(order).unique().collect();
                let opening = dialling.open_any(order, Some(&address).filter(|_| !is_worth_it));
                let opened = tokio::select! { biased;
                    () = peer.until(|| (!is_silent()).then_some(())), if was_silent => None,
                    opened = timeout(Awaited::Service.limit(), opening) => opened.ok(),
                };
                has_tried_in_silence = is_silent();
                opened
            };
            let opened = tokio::select! { biased;
                ended = &mut talk => Err(ended),
                opened = next_try => Ok(opened),
            };
            let opened = match opened {
                Ok(opened) => opened,
                Err(error) => {
                    dialling.note_silence(&address, peer.state().conduct.is_silent);
                    let has_work_there = dialling.home.as_ref() == Some(&address);
                    let next = member.next_after((&address, &peer), begun, stay, has_work_there);
                    let elsewhere =
                        elsewhere.unwrap_or_else(|| member.note_break((&address, &peer), begun, dialling));
                    let (next, carried) =
                        (elsewhere.map_or(next, Next::At), member.milestones(&peer).carried_since(begun));
                    return Ended { address, peer, error, next, carried };
                }
            };
            let Some((rival_address, rival, rival_begun, mut rival_talk)) = opened.map(start) else {
                continue;
            };
            tried = rival_address.clone();
            let trial = async {
                if member.outdoes(&rival, &peer).await {
                    let kind = member.kind();
                    tracing::debug!(
                        from = peer.name(),
                        to = rival.name(),
                        "a {kind} moves to a better depot"
                    );
                    peer.caller.close_because("another depot serves this replica better");
                } else {
                    rival.caller.close_because("it serves this replica no better than its own depot");
                }
                pending::<Infallible>().await
            };
            tokio::select! { biased;
                _ = &mut talk => {}
                _ = &mut rival_talk => continue,
                never = trial => match never {},
            }
            (address, peer, begun, talk) = (rival_address, rival, rival_begun, rival_talk);
            (has_tried_in_silence, elsewhere) = (false, None);
            stay.patience.note(Instant::now(), Sign::Progress);
        }
    }
}

impl Peer {
    fn is_a_last_resort(&self) -> bool {
        let state = self.state();
        state.stands_in || state.distance == Some(UNREACHED)
    }
}

/// A device is a van too, as far as roles go.
impl Van {
    fn kind(&self) -> &'static str {
        if self.slicing.is_device() { "device" } else { "van" }
    }

    /// Other members' work may be on its way to a new link, and nothing would show that it has stopped coming.
    /// An idle device gets few heartbeats, so it asks for more while news is about.
    fn cause_to_watch(&self, depot: &Peer) -> impl FnMut() -> bool {
        let mut last_news = (self.view().mainline, Instant::now());
        move || {
            if last_news.0 != self.view().mainline {
                last_news = (self.view().mainline, Instant::now());
            }
            let expects_more = !self.slicing.is_device() || last_news.1.elapsed() < NEWS_IS_ABOUT_FOR;
            depot.since.elapsed() < WATCH_CLOSELY_FOR
                || expects_more && depot.caller.quiet_seconds() >= QUIET_SECONDS
                || self.complaint(depot).is_some()
        }
    }

    /// Whether a link has got somewhere with what `depot` owes, since it had `begun`.
    fn has_served(&self, depot: &Peer, begun: Milestones) -> bool {
        let is_fit = depot.state().conduct.fitness < Fitness::Lagging;
        let has_advanced = |owed| self.milestones(depot).has_advanced(begun, owed);
        depot.is_depot() && is_fit && self.owed_by(depot, &self.view()).is_none_or(has_advanced)
    }

    /// `has_work_there` if an earlier link to `depot` had served.
    fn next_after<Address: Clone>(
        &self,
        (address, depot): (&Address, &Peer),
        begun: Milestones,
        stay: &mut Stay,
        has_work_there: bool,
    ) -> Next<Address> {
        let sign = match self.complaint(depot).filter(|_| !self.has_served(depot, begun)) {
            Some(owed) => self.weigh(depot, owed, false, false, &stay.patience),
            None => Sign::Progress,
        };
        stay.patience.note(Instant::now(), sign);
        let is_worth_it = has_work_there || matches!(sign, Sign::Progress | Sign::Busy);
        if !(depot.is_depot() && depot.caller.was_cut() && is_worth_it) || stay.patience.has_run_out() {
            stay.patience.note(Instant::now(), Sign::Progress);
            Next::Onward
        } else if self.has_work_with(depot) {
            Next::At(address.clone())
        } else {
            Next::Preferred
        }
    }

    fn has_work_with(&self, depot: &Peer) -> bool {
        self.owed_by(depot, &self.view()).is_some() || self.follower().has_steps()
    }

    /// For a link that has ended or gone silent. Gives the other alternative that the work should move to, if any.
    fn note_break<A: Alternatives>(
        &self,
        (address, depot): (&A::Address, &Peer),
        begun: Milestones,
        Dialling { breaks, alternatives, .. }: &mut Dialling<'_, A>,
    ) -> Option<A::Address> {
        if depot.since.elapsed() >= CONTENT_AFTER {
            *breaks = Breaks::default();
        }
        let was_silent = depot.state().conduct.is_silent;
        if !(depot.is_depot() && (was_silent || depot.caller.was_cut()) && self.has_work_with(depot)) {
            breaks.end_trial();
            return None;
        }
        let carried = self.milestones(depot).carried_since(begun);
        breaks.note(address, &alternatives.list(), Break { carried, was_silent })
    }

    /// Steps in hand cost an overloaded depot little to send, and another depot may not have them.
    fn may_finish_despite(&self, fitness: Fitness) -> bool {
        fitness == Fitness::Overloaded && self.follower().has_steps()
    }

    fn complaint(&self, depot: &Peer) -> Option<Owed> {
        let (fitness, is_silent) = {
            let conduct = &depot.state().conduct;
            (conduct.fitness, conduct.is_silent)
        };
        if is_silent {
            Some(Owed::SignOfLife)
        } else if fitness >= Fitness::Lagging && !self.may_finish_despite(fitness) {
            Some(Owed::Fitness(fitness))
        } else if depot.is_a_last_resort() {
            Some(Owed::WayToDepot)
        } else {
            let is_cut_off = fitness == Fitness::CutOff;
            self.owed_by(depot, &self.view()).or(is_cut_off.then_some(Owed::Fitness(fitness)))
        }
    }

    /// Ends when it is time to try another depot.
    async fn until_neglected_by(&self, depot: &Peer, Stay { patience, content_since }: &mut Stay) {
        loop {
            let (mut pulse, mut mainline) = (None, self.view().mainline);
            while self.complaint(depot).is_some() {
                let is_carrying = pulse.get_or_insert_with(|| Pulse::of(&depot.caller)).beat().await;
                *content_since = Instant::now();
                let Some(owed) = self.complaint(depot) else { break };
                let has_moved = std::mem::replace(&mut mainline, self.view().mainline) != mainline;
                patience.note(Instant::now(), self.weigh(depot, owed, is_carrying, has_moved, patience));
                if patience.has_run_out() {
                    tracing::info!("{}, so this {} tries another depot", owed.explain(depot), self.kind());
                    return patience.extend();
                }
            }
            if content_since.elapsed() >= CONTENT_AFTER {
                *patience = Patience::new(Awaited::Service, Instant::now());
            }
            patience.note(Instant::now(), Sign::Progress);
            sleep(BEAT).await;
            patience.note(Instant::now(), Sign::Progress);
        }
    }

    /// What the last beat says of `depot`.
    fn weigh(
        &self,
        depot: &Peer,
        owed: Owed,
        is_carrying: bool,
        has_moved: bool,
        patience: &Patience,
    ) -> Sign {
        let (fitness, is_behind, cannot_store) = {
            let conduct = &depot.state().conduct;
            (conduct.fitness, conduct.is_behind, conduct.cannot_store)
        };
        match owed {
            // A trial has found no better depot, so every disk may be down.
            Owed::Fitness(Fitness::Stalled) if patience.is_extended() => Sign::Idle,
            Owed::SignOfLife | Owed::WayToDepot | Owed::Fitness(Fitness::Slow | Fitness::Stalled) => {
                Sign::Stopped
            }
            Owed::Fitness(Fitness::CutOff) => Sign::Apart,
            Owed::Taking if cannot_store => Sign::Behind,
            _ if is_carrying && !patience.is_extended() && self.may_be_on_a_thin_path(depot) => Sign::Idle,
            _ if is_carrying => Sign::Traffic,
            Owed::Fitness(Fitness::Overloaded) => Sign::Stopped,
            Owed::Fitness(_) => Sign::Behind,
            _ if is_behind || depot.state().lacks_slice => Sign::Behind,
            Owed::Answer | Owed::Slice if has_moved => Sign::Progress,
            // The depot knows that the others are no quicker.
            _ if fitness == Fitness::Busy => Sign::Busy,
            // A depot holds slices back on purpose while the vans' days are merging.
            Owed::Slice => Sign::Busy,
            Owed::Answer => Sign::Late,
            // Another depot would only start the same work again.
            Owed::Route => depot.excusing(Sign::Idle),
            _ => Sign::Idle,
        }
    }

    /// A link that is as full as it has ever been may still be thin at the depot's end. That is worth one trial,
    /// unless the van's other links show that such a speed is usual.
    fn may_be_on_a_thin_path(&self, depot: &Peer) -> bool {
        let best = |peer: &Peer| peer.caller.flow().best_received_rate;
        let others =
            self.peers().iter().filter(|it| it.caller != depot.caller).filter_map(|it| best(it)).max();
        let (done, wanted) = self.swarm.progress();
        done < wanted
            && !self.slicing.is_device()
            && others.is_none_or(|others| 2 * best(depot).unwrap_or(0) < others)
    }

    /// Whether `rival` does what the member's own depot cannot, is a round ahead of it, or does far more.
    async fn outdoes(&self, rival: &Peer, own: &Peer) -> bool {
        let fitness = |depot: &Peer| depot.state().conduct.fitness;
        let has_spoken = self.until(Some(rival), |_| (rival.state().news_heard > 0).then_some(()));
        if !rival.is_depot()
            || timeout(TRIAL_ROUND * TRIAL_ROUNDS, has_spoken).await.is_err()
            || fitness(rival) >= Fitness::Overloaded.min(fitness(own).max(Fitness::Lagging))
                && fitness(rival) >= fitness(own)
        {
            return false;
        }
        let has_stopped = |depot: &Peer| match self.complaint(depot) {
            Some(Owed::SignOfLife | Owed::FirstNews | Owed::WayToDepot) => true,
            Some(Owed::Fitness(said)) => said >= Fitness::Overloaded,
            // A device has no download to lose, and works with one depot at a time.
            Some(Owed::Answer) => depot.caller == own.caller && fitness(rival) == Fitness::Sound,
            _ => false,
        };
        let carried = || [rival, own].map(|peer| total(peer.caller.traffic()));
        let first = self.view().mainline;
        let has_led_away = |view: &View| {
            view.mainline != first && rival.state().mainline() == view.mainline && own.lacks_some_of(view)
        };
        for round in 0..2 * TRIAL_ROUNDS {
            if has_stopped(own) {
                return true;
            }
            let had_led_away = has_led_away(&self.view());
            let (commits, before) = (rival.state().commits(), carried());
            // A rival that has just got ahead is given the time to stay there.
            if round >= TRIAL_ROUNDS && commits <= own.state().commits() && !had_led_away {
                break;
            }
            let own_mainline = own.state().mainline();
            sleep(TRIAL_ROUND).await;
            let after = carried();
            let does_more = after[0] - before[0] > 3 * (after[1] - before[1]) + TELLING_BYTES;
            let stays_apart = had_led_away && own.state().mainline() == own_mainline;
            if self.slicing.is_device() {
                // A depot that has no slice for a device is no use to it, however many commits it has.
                let [lacks, own_lacks] = [rival, own].map(|it| it.state().lacks_slice);
                if rival.state().sliced_at.is_none() {
                    continue;
                } else if lacks != own_lacks {
                    return own_lacks;
                }
            }
            let is_fitter = fitness(rival) < fitness(own)
                && fitness(own) > Fitness::Busy
                && !self.may_finish_despite(fitness(own));
            let owns = own.state().commits();
            if does_more || stays_apart || owns < commits || is_fitter && owns <= rival.state().commits() {
                return !has_stopped(rival);
            }
        }
        false
    }
}
