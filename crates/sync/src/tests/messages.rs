//! One of every message of the protocol, made from the stored fleet.

use std::sync::Arc;

use itertools::Itertools;
use larch_core::replica::succession::Stride;
use larch_core::replica::{current, held};
use larch_history::HeldCommit;
use larch_records::encoding::{decode, encode};
use larch_trust::{Fact, Refusal, Ruling};

use super::support::frozen::Thawed;
use super::support::{key, main_of};
use crate::exchange::Exchange;
use crate::exchange::packing::{Base, blocks_of};
use crate::exchange::receipt::Finding;
use crate::exchange::runs::{Common, Run};
use crate::exchange::safekeeping::Around;
use crate::exchange::slices::{Ask, Cut, Cutter, Push, Shortcuts};
use crate::exchange::stream::{Stream, Voucher};
use crate::sync::commits::runs::{Bases, Consignment, Order};
use crate::sync::link::directions::Directions;
use crate::sync::link::message::*;
use crate::sync::{NoDelta, Node};
use crate::tables::HEAD;
use crate::{Bytes, Replica, tables};

/// The commit that the stored van has made and no depot has.
pub fn pending_commit(van: &Replica) -> HeldCommit {
    let session = van.session().unwrap();
    held(&session, tables::INBOX.keys(&session).unwrap()[0]).unwrap()
}

/// Its change, patched against its mainline.
pub fn pending_blocks(van: &Replica) -> Vec<Bytes> {
    let session = van.session().unwrap();
    let base = current(&session).unwrap().mainline.version;
    blocks_of(&session, base, &pending_commit(van)).unwrap().try_collect().unwrap()
}

pub fn hello(replica: &Replica) -> Hello {
    let certificate = replica.identity(&replica.session().unwrap()).unwrap().certificate;
    Hello {
        certificate,
        facts: [vec![(1, [1; 16])], vec![(2, [2; 16])]],
        ruling: None,
        ruling_keys: None,
        keepsake: None,
        clock: 4,
        is_brief: true,
        profile: Default::default(),
    }
}

fn push(depot: &Replica) -> Push {
    let session = &depot.session().unwrap();
    let cutter = Cutter { server: depot, device: &depot.identity(session).unwrap().certificate };
    let ask = Ask { other_keys: Some(crate::Coverage::all()), ..Ask::default() };
    let (mainline, pins) = (current(session).unwrap().mainline, &mut Default::default());
    match cutter.cut((session, pins), mainline, &ask, None, Shortcuts::default()).unwrap() {
        Cut::Slice { offer, .. } => Push { after: [7; 16], offer: *offer },
        Cut::Nothing(_) => panic!("a depot gives any new device a slice"),
    }
}

/// Names start with `notice`, `request`, or `answer` and the request's own name. The commit carries `blocks`.
pub fn samples(Thawed { depot, van, .. }: &Thawed, blocks: Vec<Bytes>) -> Vec<(&'static str, Bytes)> {
    let session = depot.session().unwrap();
    let (head, mainline) = (HEAD.get(&session, &()).unwrap().unwrap(), current(&session).unwrap().mainline);
    // The last is the revocation that the upgrade signed again.
    let facts = depot
        .roster(&session)
        .unwrap()
        .facts()
        .dropping_back(1)
        .filter(|fact| fact.for_vans())
        .cloned()
        .collect_vec();
    let HeldCommit { id, commit, signature, change, saves, .. } = pending_commit(van);
    let (from, to, certificate) = (commit.mainline, mainline.id(), commit.certificate.clone());
    let news = News {
        taken: vec![id],
        addresses: [("depot-1".into(), "depot.example:7400".into())].into(),
        facts: facts.clone(),
        head: Some(head),
        has_parcel: true,
        offers: vec![id],
        distance: Some(2),
        mirrored_word: None,
        holds: None,
        fresh_starts: Default::default(),
        keepsake: None,
        sought: Some([id].into()),
        is_behind: Some(true),
        lacks_history: None,
        left_out: None,
        fitness: None,
        ticked_to: None,
        is_busy: false,
        cannot_store: false,
        sought_hops: None,
        has_slice_news: false,
        intents: vec![Intent {
            from,
            commits: vec![id],
            commits_after: 9,
            stride: Stride::Step,
            ledgers: [commit.ledger, mainline.ledger.hash()],
        }],
        bearing: None,
        coming: Some(vec![head]),
        vouchers: Vec::new(),
        is_resting: None,
        your_head: None,
        head_age: None,
        heir_lapses: Default::default(),
        large_offers: Vec::new(),
        has_more_offers: false,
    };
    let package =
        |cargo| encode(&Some(Package { commit: commit.clone(), signature, cargo, ledger_length: 3 }));
    let parcel = head.claim.parcel.unwrap();
    let (ruling, exchange) = (ruling(), Exchange::open(van).unwrap());
    let question = exchange.question(true, crate::exchange::receipt::Naming::ById).unwrap();
    let receipt = |finding| {
        encode(&Some(Exchange::open(depot).unwrap().sign_receipt(&question, finding, false).unwrap()))
    };
    let own_work = exchange.own_work(&van.session().unwrap(), 0).unwrap();
    let own = depot.identity(&session).unwrap();
    let rarer_facts = vec![
        Fact::Admitted(certificate.clone()),
        own.endorse(ruling.key()).unwrap(),
        Fact::Ruled(ruling.clone()),
        own.adopt(&[id.hash.0]).remove(0),
    ];
    let stream = Stream { from, ledger: mainline.ledger.hash(), commits: 9, edits: 10 };
    let vouchers = vec![Voucher::sign(stream, 0, parcel, &own)];
    let around = Some(Around(from, to));
    let order = Order { commits: vec![id], held: (to, 9), bases: Bases::Likely, was_cut: false };
    let run =
        Run::from_start_of(&van.session().unwrap(), &Common::default(), &[pending_commit(van)], usize::MAX);
    let run = run.unwrap().unwrap_or_default();
    vec![
        ("request run", encode(&Request::Run { order })),
        ("answer run", encode(&Consignment { bases: [None; 2], run, alone: Vec::new() })),
        (
            "answer run with none",
            encode(&Consignment { bases: [Some(from), None], run: Run::default(), alone: vec![0] }),
        ),
        ("notice of a part", encode(&Notice::News(Box::new(News { vouchers, ..News::default() })))),
        ("notice ruling", encode(&Notice::Ruling(ruling))),
        ("notice outline", encode(&Notice::Outline(vec![(1, [1; 16]), (300, [2; 16])]))),
        ("notice newcomers", encode(&Notice::Newcomers(Vec::new()))),
        ("notice facts", encode(&Notice::Facts { page: Vec::new(), has_more: true })),
        (
            "notice of members",
            encode(&Notice::News(Box::new(News { facts: rarer_facts, ..News::default() }))),
        ),
        (
            "notice of a head by name",
            encode(&Notice::News(Box::new(News {
                your_head: Some(larch_tree::Hash([7; 32])),
                ..News::default()
            }))),
        ),
        ("notice paused", encode(&Notice::Paused)),
        ("notice held off", encode(&Notice::HeldOff)),
        ("notice ready", encode(&Notice::Ready([7; 16]))),
        ("notice push", encode(&Notice::Push(Box::new(push(depot))))),
        ("notice key retired", encode(&Notice::KeyRetired)),
        (
            "request route with what has arrived",
            encode(&Request::Route {
                neighbours: 0,
                from: vec![from],
                arrived: vec![(parcel.id, 300)],
                own_work,
                room: None,
                failed: Vec::new(),
            }),
        ),
        ("request history after a commit", encode(&Request::History { key: key(1).into(), after: Some(id) })),
        (
            "request commit again",
            encode(&Request::Commit { id, whole: false, again: true, as_trees: false, was_cut: false }),
        ),
        ("request safekeep", encode(&Request::Safekeep { id, around })),
        ("request receipt", encode(&Request::Receipt { question: question.clone(), hops: 3 })),
        ("answer receipt", receipt(Finding::HasAll { mainline: to, commits: 300 })),
        ("answer receipt that lacks", receipt(Finding::Lacks)),
        ("answer receipt for an unknown mainline", receipt(Finding::UnknownMainline)),
        ("answer holds", encode(&vec![from, to])),
        ("answer safekeep", package(Cargo::Parcel { base: None, parcel })),
        (
            "answer commit against another mainline",
            package(Cargo::Parcel { base: Some(Base::Other(to)), parcel }),
        ),
        (
            "answer commit that restores",
            package(Cargo::Parcel { base: Some(Base::Restoring { old: Some(from), new: to }), parcel }),
        ),
        (
            "answer route with none",
            encode(&Directions { steps: Vec::new(), why_none: encode(&NoDelta::LacksCommits).into() }),
        ),
        ("notice hello", encode(&Notice::Hello(PROTOCOL, encode(&hello(van))))),
        ("notice refused", encode(&Notice::Refused(Refusal::OtherFleet))),
        ("notice news", encode(&Notice::News(Box::new(news)))),
        ("notice renewed", encode(&Notice::Renewed(certificate.clone()))),
        ("request join", encode(&Request::Join { secret: [4; 32], protocol: PROTOCOL, old: None })),
        (
            "request commit",
            encode(&Request::Commit { id, whole: true, again: false, as_trees: false, was_cut: false }),
        ),
        (
            "request route",
            encode(&Request::Route {
                neighbours: 0,
                from: vec![from, to],
                arrived: Vec::new(),
                own_work: None,
                room: None,
                failed: Vec::new(),
            }),
        ),
        ("request plan", encode(&Request::Plan { from })),
        ("request roots", encode(&Request::Roots { is_for_ledger: true })),
        ("request holds", encode(&Request::Holds { among: vec![from, to] })),
        ("request settle", encode(&Request::Settle)),
        ("request offers", encode(&Request::Offers)),
        ("request history", encode(&Request::History { key: key(1).into(), after: None })),
        ("request write", encode(&Request::Write { id, key: key(1).into(), part: 2 })),
        (
            "answer join",
            encode(&Ok::<_, Refusal>(Welcome {
                certificate,
                facts,
                recovery: depot.recovery().unwrap(),
                backed_up_height: None,
            })),
        ),
        ("answer commit in blocks", package(Cargo::Blocks { base: Some(Base::MadeOn), blocks })),
        ("answer commit in a parcel", package(Cargo::Parcel { base: Some(Base::Nothing), parcel })),
        (
            "answer commit in trees",
            package(Cargo::Trees { change: change.roots(), saves: saves.trees().map(|tree| tree.hash()) }),
        ),
        (
            "answer commit against what it replaced",
            package(Cargo::Parcel { base: Some(Base::Replaced(change.before.roots())), parcel }),
        ),
        ("answer route", encode(&Directions { steps: vec![head], why_none: Vec::new() })),
        ("answer plan", encode(&Some(vec![PlanStep { from, to, commits: vec![id], stride: Stride::Tick }]))),
        ("answer roots", encode(&(head, mainline.roots()))),
        ("answer settle", encode(&Ok::<_, Refusal>(Settled { news_sent: 300, commits_stuck: 0 }))),
        (
            "answer history",
            encode(
                &Node::brief(depot, Arc::new(drop))
                    .unwrap()
                    .history_page(&Default::default(), key(2).as_bytes(), None)
                    .unwrap(),
            ),
        ),
        ("refusals", encode(&refusals())),
        ("proof", main_of(depot).prove(key(399)).unwrap().to_bytes().into()),
    ]
}

/// A stored one, since the stored fleet has no recovery key to make one with.
fn ruling() -> Ruling {
    let line = include_str!("../../../larchdb/tests/fixtures/messages/ruling.hex").trim();
    let Notice::Ruling(ruling) = decode(&hex::decode(line).unwrap()).unwrap() else {
        panic!("it is no ruling")
    };
    ruling
}

fn refusals() -> [Refusal; 19] {
    use Refusal::*;
    let name = || "a".to_owned();
    [
        OtherFleet,
        Revoked { name: name() },
        Expired { name: name() },
        BadSignature,
        NotADepot { name: name() },
        BadName { name: name() },
        InvitationUsed,
        InvitationUnknown,
        NotOwner { name: name(), branch: "b".into() },
        InvitationDamaged,
        WrongKey { name: name() },
        IssuerRevoked { name: name(), issuer: "b".into() },
        ChainTooLong,
        NameTaken { name: name() },
        InvitationLapsed,
        Unenforced { name: name() },
        NotARecoveryKey,
        NotAPublicKey,
        OtherRecoveryKey,
    ]
}
