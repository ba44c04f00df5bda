//! What is known of one connected peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use larch_core::replica::custody::{Hops, Mirrored};
use larch_history::{CommitId, Mainline, MainlineId};
use larch_net::{Caller, Traffic};
use larch_trust::{Certificate, Refusal, Role};
use tokio::sync::Notify;
use tokio::time::Instant;
use tracing_mutex::parkinglot::{Mutex, MutexGuard};

use crate::exchange::stream::Voucher;
use crate::sync::commits::bases::HeldByPeer;
use crate::sync::commits::ledgers::LastLedger;
use crate::sync::commits::wanted::Wanted;
use crate::sync::depot::plan::TheirSteps;
use crate::sync::link::message::{Bearing, Profile};
use crate::sync::link::offering::{MoreOffers, Unoffered};
use crate::sync::link::roster_news::ToldFacts;
use crate::sync::step::Step;
use crate::sync::van::source::{Source, Taker};
use crate::sync::waiting::conduct::Conduct;
use crate::{Error, Result};

/// The distance of a van that knows no way to a depot.
pub const UNREACHED: u8 = 8;

/// Heads come in bursts on a busy link. A van that is further behind asks for a route, which may be shorter.
const MOST_EARLIER_HEADS: usize = 8;

pub struct Peer {
    pub certificate: Certificate,
    pub caller: Caller,
    pub is_brief: bool,
    pub profile: Profile,
    pub since: Instant,
    pub told: Mutex<Told>,
    /// How much of the link's traffic is in the sightings already.
    pub counted: Mutex<Traffic>,
    pub changed: Notify,
    /// Held while a device sends commits to this peer, so that none goes twice.
    pub delivering: tokio::sync::Mutex<()>,
    pub mainlines: HeldByPeer,
    pub last_ledger: LastLedger,
    pub lanes: crate::sync::commits::lanes::Lanes,
    pub attachments: crate::sync::attachments::AttachmentLink,
    /// Held while a van takes copies of this depot's commits, so that none is fetched twice.
    pub taking_copies: tokio::sync::Mutex<()>,
    /// Cloned by each answer that is being made for the peer.
    answering: Arc<()>,
    state: Mutex<PeerState>,
}

#[derive(Default)]
pub struct PeerState {
    pub news_heard: u64,
    pub head: Option<Step>,
    /// Whether the peer can be asked for the parcel of its head.
    pub has_parcel: bool,
    /// The heads that led up to it, one after another, whose parcels the peer had.
    pub earlier_heads: VecDeque<Step>,
    pub distance: Option<u8>,
    /// Whether it is a van that was dialled for want of a depot.
    pub stands_in: bool,
    pub calls: crate::sync::report::sharing::CallsAsked,
    /// Its word of what two depots have, until that is stored.
    pub mirrored: Option<Mirrored>,
    /// What is stored of its mainline, and of the commits that it seeks.
    pub noted_mainline: Option<MainlineId>,
    pub noted_sought: Option<Hops>,
    /// From a van: what it seeks and wants remembered.
    pub sought_hops: Hops,
    /// The commits that it last said were held for review.
    pub says_held: Vec<CommitId>,
    /// Of a van's device: the commits that the depots seek, and that may be its own.
    pub sought_from_it: BTreeSet<CommitId>,
    /// On a device: a mainline of its own, of whose commits this van has all that the device made.
    pub carries_all_of: Option<MainlineId>,
    /// On a device: those of its latest commits that the peer has said on this link that it holds.
    pub delivered: BTreeSet<CommitId>,
    /// Commits to pull that have not been started, and those that have.
    pub wanted: Wanted,
    pub pulling: BTreeSet<CommitId>,
    pub more_offers: MoreOffers,
    /// Commits that it has, and whose last pull failed.
    pub unpulled: BTreeSet<CommitId>,
    /// How much of the link's traffic had come when commits that travel as trees were last counted.
    pub counted_as_trees: u64,
    /// Commits that this van offered and that are now here, which it has yet to be told.
    pub taken: Vec<CommitId>,
    /// Commits that it offered and that were barred.
    pub withheld: BTreeMap<CommitId, Certificate>,
    /// Other crews' commits that it offered, and that there was no room for at the last try.
    pub too_large: BTreeSet<CommitId>,
    /// Whether it has failed to take the work of this one-off sync, which now only fetches mainline.
    pub has_refused_this_sync: bool,
    /// Commits that it seeks for the depots.
    pub sought: BTreeSet<CommitId>,
    /// On a device's link, where no head is told: the mainline that it is level with, and how many commits that has.
    pub sliced_at: Option<(MainlineId, u64)>,
    /// Whether it last answered that its mainline lacks some of this device's, so that it has no slice to give.
    pub lacks_slice: bool,
    /// Whether it has something new for this device.
    pub has_slice_news: bool,
    /// A slice that it has sent this device unasked.
    pub pushed: Option<Box<crate::exchange::slices::Push>>,
    /// The admissions that it has told of, and that have yet to be stored.
    pub newcomers: Vec<larch_trust::Fact>,
    /// Whether it is a depot that has yet to take some commits of its mainline, and so is no copy of them.
    pub lacks_history: bool,
    /// The commits that such a depot has written off because they wait for history.
    pub left_out: BTreeSet<CommitId>,
    pub conduct: Conduct,
    pub slowness: crate::sync::commits::decoded::Slowness,
    pub steps: TheirSteps,
    pub source: Source,
    pub taker: Taker,
    /// The last thing that went wrong with the peer's work, for whoever waits on it.
    pub failure: Option<Failure>,
}

/// What this side has said on the link.
#[derive(Default)]
pub struct Told {
    pub heir_lapses: BTreeSet<larch_core::replica::heirs::HeirLapse>,
    pub news_sent: u64,
    pub is_device: bool,
    /// The one that this side greeted with. It may have been renewed since.
    pub certificate: Option<Certificate>,
    /// Whether an exchange has done its work, and is about to hang up.
    pub is_parting: bool,
    pub facts: ToldFacts,
    /// The latest heads, newest first.
    pub heads: VecDeque<Step>,
    pub offers: BTreeSet<CommitId>,
    pub unoffered: Unoffered,
    /// The inbox as it was last offered whole, with the sequence of that view.
    pub inbox: Option<(u64, Vec<CommitId>)>,
    /// How many of the depot's intents had been declared at the last telling.
    pub intents: u64,
    pub bearing: Bearing,
    pub coming: Vec<Step>,
    pub last_voucher: Option<Voucher>,
    pub distance: Option<u8>,
    /// With the time from which another may be told.
    pub mirrored: Option<(Mirrored, Instant)>,
    pub fresh_starts: larch_core::replica::review::FreshStarts,
    pub holds: larch_core::replica::review::HeardHolds,
    pub keepsake: Option<larch_core::replica::members::keepsake::Keepsake>,
    pub sought: BTreeSet<CommitId>,
    pub sought_hops: Hops,
    /// Those that the peer seeks and has been offered.
    pub found: BTreeSet<CommitId>,
    pub addresses: crate::sync::link::addresses::Addresses,
    pub is_behind: bool,
    pub lacks_history: bool,
    pub left_out: BTreeSet<CommitId>,
    pub fitness: crate::sync::waiting::fitness::Fitness,
    pub is_resting: bool,
    pub ticked_to: u64,
}

impl Told {
    pub fn offer_again(&mut self, id: CommitId) {
        self.offers.remove(&id);
        self.inbox = None;
    }

    /// False if it is the head that the peer was last told.
    pub fn note_head(&mut self, head: Step) -> bool {
        let is_new = self.heads.front() != Some(&head);
        if is_new {
            // The peer names only a head that it has lately heard, and others may be on their way to it.
            self.heads.truncate(4 * MOST_EARLIER_HEADS);
            self.heads.push_front(head);
        }
        is_new
    }

    pub fn head_named(&self, name: larch_tree::Hash) -> Option<Step> {
        self.heads.iter().find(|head| head.name() == name).copied()
    }
}

/// An error that several waiters can each be given.
#[derive(Clone, Debug)]
pub enum Failure {
    Refused(Refusal),
    Other(Arc<Error>),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        match error {
            Error::Refused(refusal) => Failure::Refused(refusal),
            error => Failure::Other(Arc::new(error)),
        }
    }
}

impl Failure {
    pub fn raise<T>(self) -> Result<T> {
        Err(match self {
            Failure::Refused(refusal) => Error::Refused(refusal),
            Failure::Other(error) => Error::Shared(error),
        })
    }
}

/// A connected peer, as an operator sees it.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// Its name.
    pub name: String,
    /// Depot or van.
    pub role: Role,
    /// The mainline that it last reported.
    pub mainline: MainlineId,
    /// How many commits that holds.
    pub commits: u64,
    /// Commits still to be fetched from it.
    pub pulling: usize,
    /// Bytes on this link so far.
    pub traffic: Traffic,
}

impl Peer {
    pub fn new(
        certificate: Certificate,
        caller: Caller,
        is_brief: bool,
        profile: Profile,
        told: Told,
    ) -> Peer {
        let (changed, state) = (Notify::new(), Mutex::default());
        Peer {
            certificate,
            caller,
            is_brief,
            profile,
            mainlines: HeldByPeer::default(),
            last_ledger: LastLedger::default(),
            lanes: Default::default(),
            attachments: Default::default(),
            taking_copies: Default::default(),
            answering: Arc::default(),
            since: Instant::now(),
            told: Mutex::new(told),
            counted: Mutex::default(),
            changed,
            delivering: Default::default(),
            state,
        }
    }

    pub fn name(&self) -> &str {
        self.certificate.name()
    }

    /// The version of Larch that it says it runs, fit for a metric's label.
    pub fn version(&self) -> String {
        self.profile
            .version
            .chars()
            .filter(|it| it.is_ascii_alphanumeric() || ".+-".contains(*it))
            .take(32)
            .collect()
    }

    pub fn is_device(&self) -> bool {
        self.profile.is_device || self.is_limited()
    }

    /// Whether it may be given only some keys. Then it is a device, whatever it says.
    pub fn is_limited(&self) -> bool {
        self.certificate.restrictions().iter().any(|restriction| restriction.ranges().is_some())
    }

    pub fn is_depot(&self) -> bool {
        self.certificate.role() == Role::Depot
    }

    /// For reading. Changes go through [`Node::update_peer`](crate::sync::Node::update_peer), which wakes those who wait.
    pub fn state(&self) -> MutexGuard<'_, PeerState> {
        self.state.lock()
    }

    /// Waits until `check` gives something. Unlike [`Node::until`](crate::sync::Node::until), it is tried only
    /// when this peer changes, which matters in a task that each of a depot's hundreds of links has.
    pub async fn until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = check() {
                return found;
            }
            changed.await;
        }
    }

    pub fn begin_answer(&self) -> Arc<()> {
        self.answering.clone()
    }

    /// Whether this end owes it an answer, or word that it has taken a commit.
    pub fn is_waiting_for_us(&self) -> bool {
        Arc::strong_count(&self.answering) > 1 || !self.state().has_nothing_to_pull()
    }

    pub fn status(&self) -> PeerStatus {
        let state = self.state();
        PeerStatus {
            name: self.name().into(),
            role: self.certificate.role(),
            mainline: state.mainline(),
            commits: state.commits(),
            pulling: state.wanted.len() + state.pulling.len(),
            traffic: self.caller.traffic(),
        }
    }
}

impl PeerState {
    pub fn hear_head(&mut self, head: Step, has_parcel: bool) {
        match self.head.replace(head).filter(|old| self.has_parcel && head.claim.starts_at(old.claim.to)) {
            Some(old) => self.earlier_heads.push_back(old),
            None => self.earlier_heads.clear(),
        }
        self.earlier_heads.drain(..self.earlier_heads.len().saturating_sub(MOST_EARLIER_HEADS));
        self.has_parcel = has_parcel;
        self.source.try_again();
    }

    pub fn has_lately_told(&self, head: &Step) -> bool {
        self.head.iter().chain(&self.earlier_heads).any(|told| told == head)
    }

    /// The steps from `start` to the head, if the peer has announced them all.
    pub fn announced_route(&self, start: MainlineId) -> Option<Vec<Step>> {
        let heads = self.earlier_heads.iter().copied().chain(self.head);
        let route = Vec::from_iter(heads.skip_while(|step| !step.claim.starts_at(start)));
        (self.has_parcel && !route.is_empty()).then_some(route)
    }

    pub fn mainline(&self) -> MainlineId {
        let told = self.head.map(|head| head.claim.to).or(self.sliced_at.map(|(id, _)| id));
        told.unwrap_or_else(|| Mainline::default().id())
    }

    pub fn commits(&self) -> u64 {
        self.head.map(|head| head.claim.commits).or(self.sliced_at.map(|(_, commits)| commits)).unwrap_or(0)
    }

    /// A depot's head leaves out the ticks since its last step.
    pub fn commits_merged(&self) -> u64 {
        self.commits().max(self.conduct.ticked_to)
    }

    pub fn counts(&self) -> bool {
        self.news_heard > 0 && !self.conduct.is_passed_over(Instant::now())
    }

    pub fn has_nothing_to_pull(&self) -> bool {
        self.wanted.is_empty() && self.pulling.is_empty() && self.more_offers == MoreOffers::None
    }

    pub fn is_offering(&self, id: CommitId) -> bool {
        self.wanted.contains(&id) || self.pulling.contains(&id) || self.unpulled.contains(&id)
    }

    pub fn offers_in_hand(&self) -> Offers {
        let has_all = self.more_offers == MoreOffers::None;
        Offers(has_all.then(|| self.wanted.union(&self.pulling).copied().collect()))
    }
}

/// The commits that were to be pulled from a peer at one moment, once their last page has come. It may go on offering
/// more for ever.
pub struct Offers(Option<Vec<CommitId>>);

impl Offers {
    pub fn have_ended(&mut self, state: &PeerState) -> bool {
        if self.0.is_none() {
            *self = state.offers_in_hand();
        }
        let Some(left) = &mut self.0 else { return false };
        while left.pop_if(|id| !state.wanted.contains(id) && !state.pulling.contains(id)).is_some() {}
        left.is_empty()
    }
}
