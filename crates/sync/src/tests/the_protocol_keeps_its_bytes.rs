//! Releases with one protocol number link with each other, so the bytes of each message are pinned.
//!
//! `messages.txt` has a line for each: its name, and its bytes in hex. Once a protocol is released, add lines and change none.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_core::replica::attachments::PurgeSums;
use larch_history::deletions::Lists;
use larch_history::packs::OldCommits;
use larch_records::encoding::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::messages::{hello, samples};
use super::support::frozen::thaw;
use crate::Bytes;
use crate::exchange::calls::CallBatch;
use crate::exchange::slices::{Answer, Ask, Leaving, Offer};
use crate::sync::attachments::message as attachments;
use crate::sync::device::message as device;
use crate::sync::link::message::{Bearing, Hello, Intent, News, Notice, PROTOCOL, Profile, Request, Settled};
use crate::sync::waiting::fitness::Delays;

const PINNED: &str = include_str!("../../../larchdb/tests/fixtures/protocol/messages.txt");

/// These hold compressed bytes, which may differ with the version of zstd.
const COMPRESSED: [&str; 3] = ["answer history", "answer run", "notice push"];

/// A value with 1 in every number, length and flag. No field is empty, so the encoding leaves none out.
#[track_caller]
fn ones<T: DeserializeOwned>() -> T {
    decode(&[1; 4096]).unwrap()
}

/// Builds a message with [`ones`] in each field that is only named.
macro_rules! filled {
    ($($name:ident)::+ { $($field:ident),* $(; $($given:ident: $value:expr),*)? }) => {
        $($name)::+ { $($field: ones(),)* $($($given: $value),*)? }
    };
}

fn all(kind: &str, messages: impl IntoIterator<Item = impl Serialize>) -> Vec<(String, Bytes)> {
    let named = |bytes: Bytes| (format!("{kind} {}", decode::<u16>(&bytes).unwrap()), bytes);
    messages.into_iter().map(|message| named(encode(&message))).collect()
}

fn requests() -> Vec<Request> {
    use Request::*;
    vec![
        filled!(Join { secret, protocol, old }),
        filled!(Commit { id, whole, again, as_trees, was_cut }),
        filled!(DecodedCommit { id }),
        filled!(Route { from, arrived, own_work, room, failed, neighbours }),
        filled!(Plan { from }),
        filled!(Roots { is_for_ledger }),
        Settle,
        filled!(History { key, after }),
        filled!(Write { id, key, part }),
        filled!(Safekeep { id, around }),
        filled!(Holds { among }),
        filled!(Receipt { question, hops }),
        filled!(Ledger { root }),
        filled!(KeepLedgers { roots }),
        filled!(KeepPast { mainlines }),
        filled!(OldCommits { after, through }),
        Indexes,
        filled!(Lacking { question }),
        filled!(Arrivals { first }),
        filled!(Places { after }),
        filled!(Doubts { after }),
        filled!(Deleted { wanted }),
        filled!(Calls { known }),
        filled!(Run { order }),
        Delays,
        Outline,
        FarDepots,
        Offers,
    ]
}

fn device_calls() -> Vec<device::Call> {
    use device::Call::*;
    let leaving = Some(filled!(Leaving { trail, kept, dropped }));
    let ask = filled!(Ask {
        held, other_keys, commits, wants_newest, has_seed, lacks_a_trail, overdue, resent, untold, takes_comparisons;
        leaving: leaving
    });
    vec![
        filled!(Offer { held, commits, if_sought, has_more }),
        filled!(Deliver { base, commits }),
        filled!(Slice { held; ask: Box::new(ask) }),
        filled!(NextPart { held }),
        filled!(HasLedger { root }),
        filled!(Holds { held }),
        filled!(TakeBack { commits, after }),
        filled!(HasParcel { parcel }),
        filled!(Mend { held }),
        filled!(Covers { ledger }),
    ]
}

fn slice_answers() -> Vec<Answer> {
    let offer = filled!(Offer {
        of, roots, entries, delta, own_work, trail_ends, trail_begins, taken_back, imports, deletions, last_sealed,
        restored;
        evidence: None
    });
    vec![
        filled!(Answer::Same { lacks_saves }),
        filled!(Answer::Behind { mainline, commits, is_lost }),
        Answer::Busy,
        filled!(Answer::Newer { lacks_saves; offer: Box::new(offer) }),
        filled!(Answer::Later { has_all_it_holds }),
        filled!(Answer::Long { parcel }),
    ]
}

fn attachment_calls() -> Vec<attachments::Call> {
    use attachments::Call::*;
    vec![
        filled!(Standing { question, hops, asker_has_them }),
        filled!(Offer { label }),
        filled!(Put { id, piece, bytes }),
        filled!(Find { id, hops, asked }),
        filled!(Get { id, key, piece, via }),
        PurgeSums,
        filled!(Purged { group, ids, after }),
        filled!(Purge { purges }),
        filled!(Owed { after }),
        Give,
        filled!(Dismissed { ids }),
        filled!(Shared { first, last }),
    ]
}

fn news() -> News {
    let intent = filled!(Intent { from, commits, commits_after, ledgers, stride });
    filled!(News {
        facts, head, has_parcel, offers, taken, distance, sought, is_behind, lacks_history, coming, your_head, addresses,
        mirrored_word, keepsake, is_busy, cannot_store, vouchers, is_resting, has_slice_news, holds, fresh_starts,
        sought_hops, head_age, heir_lapses, large_offers, fitness, ticked_to, has_more_offers, left_out;
        intents: vec![intent], bearing: Some(filled!(Bearing { lead, ends, wanted_end, intended }))
    })
}

/// Real messages of the stored fleet, and then messages in which every field is filled.
fn messages() -> BTreeMap<String, Bytes> {
    let fleet = thaw();
    let profile = filled!(Profile { is_device, attachments, version, run });
    let hello = filled!(Hello {
        facts, ruling, clock, is_brief, ruling_keys, keepsake;
        certificate: hello(&fleet.van).certificate, profile: profile
    });
    let filled = [
        ("filled hello", encode(&hello)),
        ("filled news", encode(&news())),
        ("filled settled", encode(&filled!(Settled { news_sent, commits_stuck }))),
        ("filled lacking", encode(&filled!(device::Lacking { commits, has_base, sought }))),
        ("filled old commits", encode(&ones::<OldCommits>())),
        ("filled deleted keys", encode(&ones::<Lists>())),
        ("filled calls", encode(&ones::<CallBatch>())),
        ("filled delays", encode(&ones::<Delays>())),
        ("filled attachment word", encode(&ones::<attachments::Word>())),
        ("filled attachment verdict", encode(&ones::<attachments::Verdict>())),
        ("filled attachment found", encode(&ones::<attachments::Found>())),
        ("filled purge sums", encode(&ones::<PurgeSums>())),
    ];
    let named = samples(&fleet, vec![Bytes::from_static(b"a block")]).into_iter().chain(filled);
    let numbered = [
        all("filled request", requests()),
        all("filled device call", device_calls()),
        all("filled slice answer", slice_answers()),
        all("filled attachment call", attachment_calls()),
    ];
    named.map(|(name, bytes)| (name.to_owned(), bytes)).chain(numbered.concat()).collect()
}

fn pinned() -> BTreeMap<&'static str, Bytes> {
    let lines = PINNED.lines().map(|line| line.split_once(": ").unwrap());
    lines.map(|(name, bytes)| (name, hex::decode(bytes).unwrap().into())).collect()
}

#[test]
fn each_message_has_the_bytes_that_it_was_released_with() {
    assert_eq!(PROTOCOL, 4, "a new protocol replaces the pinned messages");
    let (found, pinned) = (messages(), pinned());
    let is_pinned = |name: &str, bytes: &Bytes| {
        pinned.get(name).is_some_and(|it| it == bytes || COMPRESSED.contains(&name))
    };
    let unpinned = found.iter().filter(|(name, bytes)| !is_pinned(name, bytes));
    let unpinned = unpinned.map(|(name, bytes)| format!("{name}: {}", hex::encode(bytes))).join("\n");
    assert!(unpinned.is_empty(), "these messages are new, or have changed:\n{unpinned}");
    assert_eq!(found.len(), pinned.len(), "a pinned message is no longer made");
}

#[test]
fn the_released_messages_with_compressed_bytes_read_back() {
    fn again<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Bytes {
        encode(&decode::<T>(bytes).unwrap())
    }
    let [history, run, push] = COMPRESSED.map(|name| pinned()[name].clone());
    assert_eq!(again::<crate::sync::commits::runs::Consignment>(&run), run);
    assert_eq!(again::<Notice>(&push), push);
    let page = |answer: &[u8]| zstd::decode_all(&decode::<Bytes>(answer).unwrap()[..]).unwrap();
    assert_eq!(page(&messages()["answer history"]), page(&history));
}

#[test]
fn no_numbered_message_is_left_out() {
    let pinned = pinned();
    let assert_covers = |kind: &str, unknown_in: fn(&[u8]) -> Option<u16>| {
        let known: BTreeSet<u16> = (0..=u16::MAX).filter(|it| unknown_in(&encode(it)).is_none()).collect();
        let numbers = pinned.keys().filter_map(|name| name.strip_prefix(kind)?.trim().parse().ok());
        assert_eq!(numbers.collect::<BTreeSet<u16>>(), known, "{kind}");
    };
    assert_covers("filled request", Request::unknown_in);
    assert_covers("filled device call", device::Call::unknown_in);
    assert_covers("filled slice answer", Answer::unknown_in);
    assert_covers("filled attachment call", attachments::Call::unknown_in);
}
