//! Seeded mutations of real messages, parcels and records, through the real decoders and the code behind them.
//! Each may be refused. None may panic, hang, or leave a replica unable to carry on.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::current;
use larch_net::Link;
use larch_records::encoding::{decode, encode};
use larch_store::{Batch, Record};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::timeout;

use super::messages::{hello, pending_blocks, pending_commit, samples};
use super::support::frozen::{Thawed, environment, thaw};
use super::support::{home, key, serve};
use crate::exchange::packing::unpack;
use crate::exchange::sections;
use crate::sync::Node;
use crate::sync::link::message::{COMMITS, CONTROL, Notice, PROTOCOL, Request, tell};
use crate::{Bytes, KeyRange, Replica};

pub fn mutate(random: &mut ChaCha8Rng, original: &[u8]) -> Bytes {
    const LARGEST_NUMBER: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..3) {
        // Tags and lengths come first, and most of the rest is hashes and signatures.
        let reach = if random.random() { bytes.len().min(8) } else { bytes.len() };
        let at = random.random_range(0..=reach);
        let replaced = at..bytes.len().min(at + 1);
        match random.random_range(0..7) {
            0 => bytes.truncate(at),
            1 => bytes = (0..random.random_range(0..200)).map(|_| random.random()).collect(),
            2 => drop(bytes.splice(replaced, LARGEST_NUMBER)),
            3 => drop(bytes.splice(replaced, [0xff, 0xff, 0xff, 0xff, 0x0f])),
            4 => drop(bytes.splice(replaced, [random.random_range(0..4)])),
            _ => bytes[replaced].iter_mut().for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        }
    }
    bytes.into()
}

#[test]
fn a_commits_parcel_gives_its_own_change_or_an_error() {
    let Thawed { van, dir: _dir, .. } = thaw();
    let (held, blocks, session) = (pending_commit(&van), pending_blocks(&van), van.session().unwrap());
    let base = current(&session).unwrap().mainline.version;
    let read = |blocks: Vec<Bytes>| {
        unpack(sections::Reader::new(blocks.into_iter().map(Ok)), &session, base, &held.commit)
            .map(|(change, ..)| change)
    };
    assert_eq!(read(blocks.clone()).unwrap(), held.change);
    for seed in 0..3000 {
        let (mut random, mut blocks) = (ChaCha8Rng::seed_from_u64(seed), blocks.clone());
        let [from, to] = [(); 2].map(|()| random.random_range(0..blocks.len()));
        let mutated = mutate(&mut random, &blocks[from]);
        if random.random_ratio(1, 4) {
            blocks.insert(to, mutated)
        } else {
            blocks[from] = mutated
        }
        assert!(read(blocks).ok().is_none_or(|change| change == held.change), "seed {seed}");
    }
}

/// Speaks as `member`, and answers each request with a sample of the right kind. Half of it all is mutated.
async fn babble(mut link: Link, member: &Replica, samples: &[(&str, Bytes)], seed: u64, answers: &mut u32) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut pick = |kind: &str| {
        let fitting = samples.iter().filter(|(name, _)| name.starts_with(kind)).collect_vec();
        let (_, sample) = fitting.choose(&mut random).unwrap();
        if random.random() { mutate(&mut random, sample) } else { sample.clone() }
    };
    tell(&link.caller, &Notice::Hello(PROTOCOL, encode(&hello(member))));
    tell(&link.caller, &Notice::Facts { page: Vec::new(), has_more: false });
    for round in 0..4 {
        link.caller.notify(CONTROL, pick(if round < 3 { "notice news" } else { "notice" }));
        let call = link.caller.call([CONTROL, COMMITS][round % 2], pick("request"));
        timeout(Duration::from_millis(50), call).await.ok();
        while let Ok(Some(incoming)) = timeout(Duration::from_millis(50), link.incoming.recv()).await {
            let kind = match decode(&incoming.body) {
                Ok(Request::Commit { .. }) => "answer commit",
                Ok(Request::Run { .. }) => "answer run",
                Ok(Request::Route { .. }) => "answer route",
                Ok(Request::Plan { .. }) => "answer plan",
                Ok(Request::Roots { .. }) => "answer roots",
                _ => "answer",
            };
            *answers += u32::from(incoming.reply.is_some());
            incoming.reply.into_iter().for_each(|reply| reply.send(Ok(pick(kind))));
        }
    }
}

/// On one thread, so that a panic in any of the node's tasks is the test's own.
#[tokio::test(start_paused = true)]
async fn a_member_that_babbles_leaves_a_replica_sound() {
    let mut answers = 0;
    // A replica stops asking once it has been given the truth, so each round starts from the stored fleet.
    for round in 0..40 {
        let fleet = thaw();
        let samples = samples(&fleet, pending_blocks(&fleet.van));
        for (victim, member) in [(&fleet.depot, &fleet.van), (&fleet.van, &fleet.depot)] {
            let node = Node::new(victim, Arc::new(drop)).unwrap();
            let talks = async {
                for seed in (0..20).map(|link| round * 20 + link) {
                    let (near, far) = tokio::io::duplex(1 << 16);
                    let babbling =
                        babble(Link::over(far, victim.key()), member, &samples, seed, &mut answers);
                    let hearing =
                        timeout(Duration::from_secs(60), node.converse(Link::over(near, member.key())));
                    let (_, heard) = tokio::join!(timeout(Duration::from_secs(5), babbling), hearing);
                    assert!(heard.is_ok(), "seed {seed}: it outlived its link");
                }
            };
            tokio::select! { biased; never = node.run() => match never {}, () = talks => {} }
        }
        let carrying_on = move || {
            let Thawed { depot, van, dir: _dir } = fleet;
            home(&van).put(key(7), "afterwards").unwrap();
            assert!(van.sync(&serve(&depot, &[]).address).unwrap().is_same_mainline);
            assert_eq!(depot.snapshot("main").unwrap().get(key(7)).unwrap().unwrap(), "afterwards");
        };
        std::thread::spawn(carrying_on).join().unwrap();
    }
    assert!(answers > 200, "only {answers} answers were asked for");
}

/// Calls that between them read every kind of record. Says whether any failed.
fn fails_to_read(dir: &std::path::Path) -> bool {
    let Ok(replica) = Replica::open_in(environment("any"), dir) else { return true };
    let read = |revision| -> crate::Result<()> {
        let version = replica.snapshot(revision)?;
        version.conflicts(KeyRange::ALL).try_for_each(|conflict| conflict.map(drop))?;
        version.history(key(1)).map(drop)
    };
    let outcomes = [
        replica.status().map(drop),
        replica.members().map(drop),
        replica.settings().map(drop),
        ["main", "survey", "night-1"].into_iter().try_for_each(read),
        Node::brief(&replica, Arc::new(drop)).map(drop),
    ];
    outcomes.iter().any(Result::is_err)
}

#[test]
fn a_record_that_does_not_decode_is_an_error() {
    let fleet = thaw();
    let mut failures = 0;
    for replica in [&fleet.depot, &fleet.van] {
        let session = replica.session().unwrap();
        let set = |name: &Bytes, record| {
            let mut batch = Batch::default();
            batch.set(name, record);
            session.commit(batch).unwrap();
        };
        for (seed, (name, record)) in (0..).zip(session.scan(&[]).map(Result::unwrap)) {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            for _ in 0..8 {
                let trees =
                    record.trees[usize::from(random.random_ratio(1, 8)).min(record.trees.len())..].into();
                set(&name, Record { trees, data: mutate(&mut random, &record.data) });
                failures += usize::from(fails_to_read(replica.dir()));
            }
            set(&name, record);
        }
        assert!(!fails_to_read(replica.dir()));
    }
    assert!(failures > 100, "only {failures} of the mutations were noticed");
}
