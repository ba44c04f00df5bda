//! A run decodes to just the commits that went in, against any base, and a damaged one never gives another commit.

use itertools::Itertools;
use larch_core::replica::{current, held};
use larch_history::{HeldCommit, Version};
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::mutated_input_gives_errors::mutate;
use super::rogue::forge;
use super::support::{Fleet, commit_edit, home, key, main_of};
use crate::exchange::runs::{Common, Effort, Gathering, Run, Small};
use crate::{Edit, Replica, Result};

const KEYS: usize = 40;

/// Commits of three crews, with hot keys, deletions, drafts, conflicts and a revert. Gives the versions around them too.
fn busy_day(seed: u64) -> (Fleet, Vec<HeldCommit>, [Version; 2]) {
    let (fleet, mut random) = (Fleet::with_keys(KEYS).without_review(), ChaCha8Rng::seed_from_u64(seed));
    let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let before = current(&fleet.depot.session().unwrap()).unwrap().mainline;
    for _ in 0..3 {
        for van in vans.iter().cycle().take(12) {
            for _ in 0..random.random_range(1..4) {
                let keys =
                    (0..3).map(|_| random.random_range(0..KEYS + 5).min(random.random_range(0..KEYS + 5)));
                let edits = keys.sorted().dedup().map(|at| match random.random_range(0..6) {
                    0 => Edit::delete(key(at)),
                    1 => Edit::put(key(at), format!("value {at}")),
                    2 => Edit::put(key(at), "long ".repeat(random.random_range(100..900))),
                    _ => Edit::put(key(at), format!("survey {}", random.random::<u32>())),
                });
                home(van).resolving().save(edits.collect_vec()).unwrap();
            }
            home(van).commit(["", "a message"][random.random_range(0..2)]).unwrap();
        }
        vans.iter().chain(&vans).for_each(|van| _ = fleet.sync(van));
    }
    let slip = commit_edit(&home(&vans[0]), Edit::put("slip", "by mistake"));
    fleet.sync(&vans[0]);
    home(&vans[0]).revert(&slip.to_string()).unwrap();
    fleet.sync(&vans[0]);
    assert!(main_of(&fleet.depot).conflicts(crate::KeyRange::ALL).next().is_some());

    let session = fleet.depot.session().unwrap();
    let after = current(&session).unwrap().mainline;
    let ids = after.ledger.gained_since(&session, before.ledger).map(|it| it.unwrap().0);
    let commits = ids.map(|id| held(&session, id).unwrap()).collect_vec();
    assert!(commits.iter().any(|it| !it.change.is_plain()) && commits.iter().any(|it| !it.marks.is_empty()));
    (fleet, commits, [before.version, after.version])
}

fn gather(session: &Session, commits: &[HeldCommit]) -> Gathering {
    let mut gathering = Gathering::default();
    commits.iter().for_each(|held| gathering.add(Small::read(session, held).unwrap().unwrap()));
    gathering
}

fn pack(session: &Session, common: &Common, commits: &[HeldCommit], effort: Effort) -> Run {
    gather(session, commits).pack(session, common, effort, usize::MAX).unwrap().unwrap()
}

fn unpack(
    replica: &Replica,
    session: &Session,
    common: &Common,
    run: Run,
) -> Result<Vec<Option<HeldCommit>>> {
    let unpacked = run.unpack(session, common, (replica.fleet(), 0))?;
    Ok(unpacked.into_iter().map(|it| Some(it.ok()?.held)).collect())
}

fn is_same(left: &HeldCommit, right: &HeldCommit) -> bool {
    let parts = |it: &HeldCommit| (it.id, it.commit.clone(), it.change, it.marks, it.saves);
    parts(left) == parts(right)
}

#[test]
fn whatever_both_ends_have() {
    for seed in 0..3 {
        let (fleet, commits, [before, after]) = busy_day(seed);
        let (session, none) = (fleet.depot.session().unwrap(), Version::default());
        let roster = fleet.depot.roster(&session).unwrap();
        let first = &commits[0].commit;
        let (made_on, sender) = (Some((first.mainline, first.ledger)), Some(&first.certificate));
        for (base, later) in [(none, none), (before, none), (after, none), (before, after), (after, after)] {
            let plain = Common { base, later, ..Common::default() };
            let informed = Common { made_on, sender, roster: Some(&roster), ..plain };
            for (common, effort) in [(plain, Effort::Strong), (informed, Effort::Fast)] {
                for some in [&commits[..], &commits[7..8], &commits[20..]] {
                    let read = unpack(&fleet.depot, &session, &common, pack(&session, &common, some, effort));
                    let mut pairs = read.unwrap().into_iter().zip_eq(some);
                    assert!(pairs.all(|(read, sent)| is_same(&read.unwrap(), sent)), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn a_run_that_is_too_long_keeps_its_first_commits() {
    let (fleet, commits, _) = busy_day(3);
    let (session, common) = (fleet.depot.session().unwrap(), Common::default());
    let gathering = gather(&session, &commits);
    let run = gathering.pack(&session, &common, Effort::Fast, 3000).unwrap().unwrap();
    assert!(run.bytes() <= 3000 && (2..commits.len()).contains(&run.len()));
    let read = unpack(&fleet.depot, &session, &common, run).unwrap();
    assert!(std::iter::zip(read, &commits).all(|(read, sent)| is_same(&read.unwrap(), sent)));
    assert!(gathering.pack(&session, &common, Effort::Fast, 64).unwrap().is_none());
}

#[test]
fn damage_gives_errors_and_no_other_commit() {
    let (fleet, commits, [base, _]) = busy_day(4);
    let (session, common) = (fleet.depot.session().unwrap(), Common { base, ..Common::default() });
    // The outline of a short run is not compressed, so damage reaches each of its fields.
    for (some, seeds) in [(&commits[..1], 1500), (&commits[14..18], 500)] {
        let sound = encode(&pack(&session, &common, some, Effort::Fast));
        for seed in 0..seeds {
            let damaged = mutate(&mut ChaCha8Rng::seed_from_u64(seed), &sound);
            let read = decode(&damaged).and_then(|run| unpack(&fleet.depot, &session, &common, run));
            for read in read.unwrap_or_default().into_iter().flatten() {
                assert!(
                    some.iter().any(|sent| is_same(&read, sent)),
                    "seed {seed}: {read:?} is not in {some:?}"
                );
            }
        }
    }
}

#[test]
fn a_false_commit_fails_only_itself() {
    let fleet = Fleet::with_keys(KEYS);
    let van = fleet.van("van-1");
    home(&van).put(key(0), "miscounted").unwrap();
    let false_one = forge(&van, |_, held| {
        held.commit.summary.edits = 2;
        Ok(())
    });
    let honest = (1..6).map(|at| commit_edit(&home(&van), Edit::put(key(at), "surveyed"))).collect_vec();
    assert!(van.sync(&fleet.served.address).is_err());
    let holds = |id| crate::tables::COMMITS.has(&fleet.depot.session().unwrap(), id).unwrap();
    super::support::eventually("the honest commits arrive", || honest.iter().all(holds));
    assert!(!holds(&false_one));
}

#[test]
fn the_sender_counts_all_that_the_receiver_does_when_a_record_has_shrunk() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let values = ["long ".repeat(22_000)].into_iter().chain((0..80).map(|it| it.to_string()));
    let ids = values.map(|value| commit_edit(&home(&van), Edit::put("k", value))).collect_vec();
    let (session, common) = (van.session().unwrap(), Common::default());
    let mut commits = ids.into_iter().map(|id| held(&session, id).unwrap()).collect_vec();
    while !commits.is_empty() {
        let run = pack(&session, &common, &commits, Effort::Fast);
        let sent = commits.drain(..run.len()).map(|it| Some(it.id)).collect_vec();
        let came = unpack(&van, &session, &common, run).unwrap();
        assert_eq!(came.iter().map(|it| it.as_ref().map(|it| it.id)).collect_vec(), sent);
    }
}
