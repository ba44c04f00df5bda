//! What peers say to each other. Pieces of parcels and whole trees have channels of their own.
//!
//! A link joins two replicas of one [`PROTOCOL`], so each end may rely on all of it. A message or a rule of merging
//! that the other end must understand starts the next one.
//!
//! Numbers below 100 are taken or retired. A new field or request takes the next number of its area:
//!
//! | From | Area | From | Area |
//! |--:|---|--:|---|
//! | 100 | Links and waiting | 150 | Members |
//! | 110 | Steps of mainline | 160 | Partial replicas |
//! | 120 | Commits and their review | 180 | Old history |
//! | 130 | Room and second copies | 190 | Attachments |
//! | 140 | Repair | 210 | Joining |

use std::collections::BTreeSet;

use bytes::Bytes;
use larch_core::replica::Recovery;
use larch_core::replica::custody::Mirrored;
use larch_core::replica::dates::arrivals::Placed;
use larch_core::replica::members::keepsake::Keepsake;
use larch_core::replica::review::{FreshStarts, HeardHolds};
use larch_core::replica::succession::Stride;
use larch_history::{Commit, CommitId, MainlineId};
use larch_net::Caller;
use larch_records::encoding::{decode, encode};
use larch_records::tagged;
use larch_transfer::Parcel;
use larch_tree::Hash;
use larch_trust::{Certificate, Fact, Outline, Rank, Refusal, Ruling, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::exchange::packing::Base;
use crate::exchange::receipt::Question;
use crate::exchange::room::Room;
use crate::exchange::route::OwnWork;
use crate::exchange::safekeeping::Around;
use crate::exchange::slices::{Push, SliceName};
use crate::exchange::stream::Voucher;
use crate::sync::depot::leader::Lead;
use crate::sync::link::addresses::Addresses;
use crate::sync::link::roster_news::RulingKeys;
use crate::sync::step::Step;
use crate::sync::waiting::fitness::Fitness;
use crate::{Error, Result};

pub const PROTOCOL: u32 = 4;
pub const CONTROL: u8 = 0;
/// Answers here can be large, so they stay out of the way of [`CONTROL`].
pub const COMMITS: u8 = 3;
/// Hundreds are open at once, and a list of empty blocks takes 32 times its bytes in memory.
const LARGEST_PACKAGE: usize = 256 << 10;

/// One-way messages. `Hello` comes first, and its first field is the same in every protocol.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    Hello(u32, Bytes),
    Refused(Refusal),
    News(Box<News>),
    Renewed(Certificate),
    /// Straight after `Hello`, to a peer whose own showed an earlier ruling or none.
    Ruling(Ruling),
    /// After that, for as long as the two ends are comparing their rosters.
    Outline(Outline),
    /// In place of `Hello`, or as a last word: the sender's links are paused.
    Paused,
    /// After the outlines, if they differed: each end sends one in turn, until neither has more.
    Facts {
        page: Vec<Fact>,
        has_more: bool,
    },
    /// After the facts, as a last word: the sender is a restored depot that serves nobody yet.
    HeldOff,
    /// In place of the outlines, just before `Refused`: the receiver's key has retired itself.
    KeyRetired,
    /// From a depot to a device, at most once for each `Ready`.
    Push(Box<Push>),
    /// From a device: it has ended a round or taken a push, holds that slice, and waits for the next.
    Ready(SliceName),
    /// Between depots: admissions that nothing after them depends on.
    Newcomers(Vec<Fact>),
    /// One of a later release, which is skipped. New notices go just above this.
    #[serde(other)]
    Unknown,
}

/// What the sender of a [`Hello`] has of attachments, so that a sync asks nothing if there are none.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum AttachmentStock {
    #[default]
    Empty,
    /// It keeps some, or knows of a purge.
    Keeps,
    /// It also gives some to a depot that runs a one-off sync.
    Owes,
}

tagged! {
    /// What a peer says of itself, which holds for as long as the link does.
    #[derive(Default)]
    pub struct Profile {
        /// It holds only some ranges, and must not be treated as a van.
        1 => is_device: bool,
        2 => attachments: AttachmentStock,
        /// Its version of Larch. That is for operators, and nothing relies on it.
        3 => version: String,
        /// From a depot: a number that changes whenever its server starts.
        4 => run: u64,
    }
}

tagged! {
    pub struct Hello {
        1 => certificate: Certificate,
        /// The first outlines of the facts that vans need, and of all facts.
        2 => facts: [Outline; 2],
        3 => ruling: Option<Rank>,
        /// Unix seconds. Only a depot that doubts its own clock uses it.
        4 => clock: u64,
        /// Whether the sender will hang up after one exchange.
        6 => is_brief: bool,
        21 => profile: Profile,
        /// Sent with `ruling`, if there is one.
        60 => ruling_keys: Option<RulingKeys>,
        /// The last [`News::keepsake`] that the receiver gave the sender.
        61 => keepsake: Option<Keepsake>,
    }
}

tagged! {
    /// What has changed since the last `News` on this link. The first is sent even if it is empty.
    #[derive(Default, PartialEq)]
    pub struct News {
        1 => facts: Vec<Fact>,
        /// The step that led to the sender's mainline.
        2 => head: Option<Step>,
        /// Whether the sender has that step's parcel. It may have come to the mainline another way.
        3 => has_parcel: bool,
        /// Commits that the sender holds and the receiver may lack.
        4 => offers: Vec<CommitId>,
        /// Those of the receiver's offers that the sender now holds durably.
        5 => taken: Vec<CommitId>,
        /// How many links lie between a van and the nearest depot.
        6 => distance: Option<u8>,
        /// All the commits that depots lack and wait for, and that the sender lacks too.
        10 => sought: Option<BTreeSet<CommitId>>,
        /// Whether the sender is a depot that lacks what another had some seconds ago.
        11 => is_behind: Option<bool>,
        /// Between depots: whether the sender has yet to take some commits of its mainline.
        360 => lacks_history: Option<bool>,
        /// From a depot to a van: the commits that it has written off because they wait for history.
        180 => left_out: Option<BTreeSet<CommitId>>,
        /// From one depot to another: steps that the sender has begun.
        12 => intents: Vec<Intent>,
        /// From one depot to another.
        112 => bearing: Option<Bearing>,
        /// To a van that is further from a depot: all the steps that the sender is downloading.
        13 => coming: Option<Vec<Step>>,
        /// In place of `head`: the [name](Step::name) of one that the receiver has lately sent on this link.
        14 => your_head: Option<Hash>,
        /// From a depot: where depots take connections, by their names.
        20 => addresses: Addresses,
        /// To a van, from any replica.
        40 => mirrored_word: Option<Mirrored>,
        /// From a depot that was lately restored.
        60 => keepsake: Option<Keepsake>,
        /// The sender is keeping the receiver waiting, and is at work.
        106 => is_busy: bool,
        /// The sender has just failed to store one of the receiver's offers.
        107 => cannot_store: bool,
        /// With `offers`: the sender has more, which the receiver must [ask for](Request::Offers).
        108 => has_more_offers: bool,
        /// To a van, from a depot or from a van that is nearer one: further parts of steps that are not published yet.
        110 => vouchers: Vec<Voucher>,
        /// To a depot: whether the sender lags on purpose, until small steps have been joined.
        111 => is_resting: Option<bool>,
        /// To a device: mainline has something new for it, which it must ask for.
        160 => has_slice_news: bool,
        /// To a van, from a depot or from a van that is nearer to one.
        121 => holds: Option<HeardHolds>,
        /// From one depot to another.
        122 => fresh_starts: FreshStarts,
        /// Between vans: those of `sought` that the receiver should pass on later, and how remote the word of each is.
        191 => sought_hops: Option<larch_core::replica::custody::Hops>,
        /// To a depot, in the first news: for how many seconds the sender has had the mainline of its head.
        261 => head_age: Option<u64>,
        /// From one depot to another.
        262 => heir_lapses: BTreeSet<larch_core::replica::heirs::HeirLapse>,
        /// The places in `offers` of those that are too large for a run.
        300 => large_offers: Vec<usize>,
        /// Whether the sender is fit to serve.
        380 => fitness: Option<Fitness>,
        /// From one depot to another: how many commits its latest tick has.
        381 => ticked_to: Option<u64>,
    }
}

tagged! {
    /// A merge that a depot has begun.
    #[derive(Clone, PartialEq)]
    pub struct Intent {
        1 => from: MainlineId,
        /// Ascending.
        2 => commits: Vec<CommitId>,
        /// The size that the ledger will have.
        3 => commits_after: u64,
        /// The roots of the ledger before and after.
        300 => ledgers: [Hash; 2],
        340 => stride: Stride,
    }
}

tagged! {
    /// Whose steps a depot makes, and where they end. It is told whenever it changes, and never after the intents that follow.
    #[derive(Clone, Default, PartialEq)]
    pub struct Bearing {
        1 => lead: Option<Lead>,
        /// The counts of commits at which the sender's unpublished steps end.
        2 => ends: Vec<u64>,
        /// To the depot that the sender follows: it is waiting for a step that ends at this count, or soon after.
        3 => wanted_end: u64,
        /// How many commits the sender's latest merge leaves, or 0 if that has failed.
        4 => intended: u64,
    }
}

tagged! {
    pub enum Request {
        /// Redeems an invitation, in place of a `Hello`. `old` is the certificate that the new one replaces.
        /// Answer: `Result<Welcome, Refusal>`.
        /// It has another number than protocol 2 gave it, so no invitation is used up on a link that will be refused.
        214 => Join { 1 => secret: [u8; 32], 2 => protocol: u32, 210 => old: Option<Box<Certificate>> },
        /// Answer: `Option<Package>`. Unless `whole`, the change may be patched. `again` says that the last
        /// answer's base was not here, `as_trees` that it could not be decoded, and `was_cut` that it never came.
        2 => Commit {
            1 => id: CommitId, 2 => whole: bool, 3 => again: bool, 50 => as_trees: bool, 51 => was_cut: bool
        },
        /// Answer: the same, [decoded](Base::Decoded) if that suits the commit.
        340 => DecodedCommit { 1 => id: CommitId },
        /// Answer: `Directions`. `arrived` is how much the asker has of each delta that it has not applied, and
        /// `failed` names the steps that it could not apply.
        3 => Route {
            1 => from: Vec<MainlineId>, 2 => arrived: Vec<(Hash, u64)>, 3 => own_work: Option<OwnWork>,
            50 => room: Option<Room>, 51 => failed: Vec<Hash>, 340 => neighbours: u8
        },
        /// Answer: `Option<Vec<PlanStep>>`, how a depot went on from that mainline.
        4 => Plan { 1 => from: MainlineId },
        /// Answer: `(Step, [Hash; 4])`, the answerer's head and the roots of its mainline, which it keeps for a while
        /// unless only the ledger is wanted.
        5 => Roots { 1 => is_for_ledger: bool },
        /// Answered once all offers so far are pulled and, by a depot, merged. Answer: `Result<Settled, Refusal>`.
        6 => Settle,
        /// Answer: `Bytes`, a page of the key's history on the answerer's `main`.
        7 => History { 1 => key: Bytes, 2 => after: Option<CommitId> },
        /// Answer: `Bytes`, a part of a write that is too large for such a page.
        8 => Write { 1 => id: CommitId, 2 => key: Bytes, 3 => part: usize },
        /// Answer: `Option<Package>`, if no other depot has this commit of the answerer's own. A patched change refers
        /// to those mainlines.
        9 => Safekeep { 1 => id: CommitId, 2 => around: Option<Around> },
        /// Answer: `Vec<MainlineId>`, the answerer's mainline and those of these that it keeps.
        20 => Holds { 1 => among: Vec<MainlineId> },
        /// Answer: `Option<Receipt>`. A van passes it on towards a depot, over at most `hops` more links.
        21 => Receipt { 1 => question: Question, 2 => hops: u8 },
        /// Answer: `()`. The next page of offers comes as news.
        108 => Offers,
        /// Answer: [`Finding`](larch_core::replica::coverage::Finding). From a depot that seeks a device's mainline.
        166 => Ledger { 1 => root: Hash },
        /// Answer: `bool`, whether to ask again. A depot names the ledgers that devices were given, for another to fetch.
        167 => KeepLedgers { 1 => roots: Vec<Hash> },
        /// Answer: `Option<Mark>`, the last that the other depot has now taken. The same for a depot's own mainlines, in order.
        168 => KeepPast { 1 => mainlines: Vec<larch_core::replica::coverage::Mark> },
        /// Answer: `Bytes`, a batch of [`OldCommits`](larch_history::packs::OldCommits). Only a depot may ask.
        180 => OldCommits { 1 => after: Option<CommitId>, 2 => through: CommitId },
        /// Answer: [`Indexes`](crate::exchange::indexes::Indexes). Only a depot may ask.
        360 => Indexes,
        /// Answer: `Option<Vec<CommitId>>`, those of the question that the answerer does not hold, or `None` if it never
        /// had the mainline. Only a depot may ask.
        190 => Lacking { 1 => question: Question },
        /// Answer: [`ArrivalsPage`](larch_core::replica::dates::inherited_dates::ArrivalsPage). Only a depot may ask.
        211 => Arrivals { 1 => first: u64 },
        /// Answer: `Vec<Placed>`, the next commits that those brought. Only a depot may ask.
        212 => Places { 1 => after: Option<Placed> },
        /// Answer: [`DoubtsPage`](larch_core::replica::members::doubted::DoubtsPage). Only a depot may ask.
        213 => Doubts { 1 => after: String },
        /// Answer: [`Lists`](larch_history::deletions::Lists), of the keys that some commits deleted.
        181 => Deleted { 1 => wanted: larch_history::deletions::ListsWanted },
        /// Answer: [`CallBatch`](crate::exchange::calls::CallBatch). Only a depot may ask.
        260 => Calls { 1 => known: crate::exchange::calls::KnownReports },
        /// Answer: [`Consignment`](crate::sync::commits::runs::Consignment), the small ones of those commits.
        300 => Run { 1 => order: crate::sync::commits::runs::Order },
        /// Answer: [`Delays`](crate::sync::waiting::fitness::Delays). Only a depot may ask.
        380 => Delays,
        /// Answer: [`Outline`], of all the answerer's facts. Only a depot may ask.
        150 => Outline,
        /// Answer: `BTreeSet<PublicKey>`, the depots that have no link to tell the answerer of newcomers. Only a depot may ask.
        151 => FarDepots,
    }
}

tagged! {
    pub struct Welcome {
        1 => certificate: Certificate,
        2 => facts: Vec<Fact>,
        3 => recovery: Recovery,
        /// The depot's last backup lacks its commits of this height or more.
        20 => backed_up_height: Option<u32>,
    }
}

tagged! {
    pub struct Package {
        1 => commit: Commit,
        2 => signature: Signature,
        3 => cargo: Cargo,
        4 => ledger_length: u64,
    }
}

/// How to get a commit's change. One with no base refers to the mainlines that the request named.
#[derive(Serialize, Deserialize)]
pub enum Cargo {
    Blocks { base: Option<Base>, blocks: Vec<Bytes> },
    Parcel { base: Option<Base>, parcel: Parcel },
    Trees { change: [[Hash; 3]; 2], saves: [Hash; 2] },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PlanStep {
    pub from: MainlineId,
    pub to: MainlineId,
    pub commits: Vec<CommitId>,
    pub stride: Stride,
}

tagged! {
    /// An answer can overtake notices, so this says how many `News` came before it.
    pub struct Settled {
        1 => news_sent: u64,
        /// How many of the asker's own commits a serving depot holds and could not merge.
        50 => commits_stuck: u64,
    }
}

pub fn tell(caller: &Caller, notice: &Notice) {
    caller.notify(CONTROL, encode(notice));
}

pub async fn ask<T: DeserializeOwned>(caller: &Caller, request: &Request) -> Result<T> {
    let channel = if matches!(
        request,
        Request::Commit { .. }
            | Request::Safekeep { .. }
            | Request::Run { .. }
            | Request::DecodedCommit { .. }
    ) {
        COMMITS
    } else {
        CONTROL
    };
    let answer = caller.call(channel, encode(request)).await?;
    if channel == COMMITS && answer.len() > LARGEST_PACKAGE {
        return Err(Error::Malformed("answer: it is too large for a commit".into()));
    }
    decode(&answer)
}
