//! Makes a depot old quickly, with the real code for sealing, merging, publishing and indexing.

mod a_clone_resumes_its_dates;
mod a_depot_works_before_its_history_comes;
mod a_step_of_many_ledgers;
mod a_van_forgets_old_places;
mod daily_work_ignores_age;
mod dates_from_before_the_upgrade;
mod measure;
mod old_commits_are_packed;
mod old_steps_are_bound;
mod running_totals_equal_the_commits;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use larch_core::replica::commits::Commits;
use larch_core::replica::indexing::index_some;
use larch_core::replica::{current, next_step, retained};
use larch_history::{BranchHead, Change, Counts, HeldCommit, Mainline, Measured, Rules};
use larch_store::{Batch, Session};
use larch_tree::Tree;
use larch_trust::{Fact, Identity, Role, SecretKey};
use larch_workload::{Kind, Workload};
use rayon::prelude::*;

use super::support::{home, main_of, text};
use crate::exchange::Exchange;
use crate::{CommitId, Edit, Replica, Settings, State, Summary, Update};

/// A working van's commit rests on the mainline of so many steps before.
const STEPS_BEHIND: usize = 5;
const STEPS_AHEAD_OF_DUTIES: usize = 32;
/// No van writes these, so a step that does finds their writers at the very start.
const FLAG: &str = "quiet/flag";
const MISTAKE: &str = "quiet/mistake";
const DISPUTED: &str = "quiet/disputed";

#[derive(Clone, Copy)]
struct Shape {
    vans: u64,
    keys_per_van: u64,
    commits_per_step: u64,
    edits_per_commit: u64,
    records: Kind,
    /// Whether every commit also overwrites one key, and the conflict that it finds there.
    has_hot_key: bool,
    /// Whether it uses all cores, so that no two runs lay out the store alike.
    is_hurried: bool,
}

impl Shape {
    const fn new(vans: u64, keys_per_van: u64, commits_per_step: u64) -> Shape {
        Shape {
            vans,
            keys_per_van,
            commits_per_step,
            edits_per_commit: 4,
            records: Kind::Scattered,
            has_hot_key: false,
            is_hurried: false,
        }
    }

    fn workload(self) -> Workload {
        Workload::new(self.records, self.vans * self.keys_per_van, 1)
    }
}

struct Ager {
    shape: Shape,
    /// The last one stays away.
    vans: Vec<Identity>,
    /// Commits from the first day, each of which can be reverted once.
    mistakes: Vec<CommitId>,
    /// The revision that has them all.
    first_day: String,
}

type Job = fn(&Ager, &Replica, usize);

/// What a depot does every day, each with a check of its answer. The number says how often they have been done before.
const DAILY_WORK: &[(&str, Job)] = &[
    ("A plain step", |_, depot, turn| {
        home(depot).put("plain", turn.to_string()).unwrap();
        assert_eq!(depot.integrate().unwrap().commits, 1);
    }),
    ("A step with a put-back", |_, depot, _| {
        for value in ["busy", "idle"] {
            home(depot).put(FLAG, value).unwrap();
            home(depot).commit("").unwrap();
        }
        assert_eq!(text(&depot.integrate().unwrap().main, FLAG).unwrap(), "idle");
    }),
    ("`revert` of one of the first commits", |ager, depot, turn| {
        let main = home(depot).revert(&ager.mistakes[turn].to_string()).unwrap();
        assert_eq!(text(&main, &format!("{MISTAKE}/{turn}")), None);
    }),
    ("A commit that was made on the first mainline", |ager, depot, turn| ager.come_late(depot, 0, turn)),
    ("`history KEY`", |_, depot, turn| {
        assert_eq!(main_of(depot).history(format!("{MISTAKE}/{turn}")).unwrap().writes.len(), 2);
    }),
    ("A key as it stood on the first day", |ager, depot, turn| {
        let key = format!("{MISTAKE}/{turn}");
        let then = depot.snapshot_of(&ager.first_day, (&*key..=&*key).into()).unwrap();
        assert!(then.coverage().is_some(), "that mainline has been dropped");
        assert_eq!(text(&then, &key).unwrap(), "wrong");
    }),
    ("`status`", |_, depot, _| assert!(depot.status().unwrap().inbox.is_empty())),
];

impl Ager {
    /// Loads a new depot, for `turns` of the daily work.
    fn new(depot: &Replica, shape: Shape, turns: usize) -> Ager {
        let own = depot.identity(&depot.session().unwrap()).unwrap();
        let van = |number: u64| {
            let key = SecretKey::from_seed(*blake3::hash(&number.to_le_bytes()).as_bytes());
            let issued =
                own.issue(&format!("van-{number}"), Role::Van, key.public(), own.certificate.issued());
            Identity { key, certificate: issued.unwrap() }
        };
        let vans = Vec::from_iter((0..=shape.vans).map(van));
        depot.learn(vans.iter().map(|it| Fact::Admitted(it.certificate.clone())).collect()).unwrap();
        let parcels =
            shape.workload().records(0..shape.workload().keys).map(|(key, value)| Edit::put(key, value));
        home(depot).save(parcels.chain([Edit::put(FLAG, "idle")])).unwrap();
        depot.integrate().unwrap();
        depot.tag("first", "main").unwrap();
        let mistake = |turn| {
            home(depot).put(format!("{DISPUTED}/{turn}"), "early").unwrap();
            home(depot).commit("").unwrap();
            home(depot).put(format!("{MISTAKE}/{turn}"), "wrong").unwrap();
            home(depot).commit("").unwrap().unwrap()
        };
        let mistakes = (0..turns).map(mistake).collect();
        depot.integrate().unwrap();
        depot.set_settings(&Settings { version_days: 0, ..depot.settings().unwrap() }).unwrap();
        let first_day = format!("main@{}", jiff::Timestamp::from_second(depot.now() as i64).unwrap());
        Ager { shape, vans, mistakes, first_day }
    }

    /// Goes on until mainline has so many `commits`. It calls `before_step` before each step.
    fn age(&self, depot: &Replica, commits: u64, before_step: impl FnMut()) {
        let (exchange, limits) = (Exchange::open(depot).unwrap(), larch_records::limits::limits());
        let duties: [&(dyn Fn() + Sync); 2] =
            [&|| exchange.publish_all().unwrap(), &|| while index_some(depot).unwrap() {}];
        let do_duties = || duties.iter().for_each(|duty| duty());
        exchange.publish_all().unwrap();
        if self.shape.is_hurried {
            std::thread::scope(|scope| {
                let calls = duties.map(|duty| {
                    let (call, calls) = std::sync::mpsc::sync_channel(STEPS_AHEAD_OF_DUTIES);
                    scope.spawn(move || {
                        limits.simulate();
                        calls.iter().for_each(|()| duty());
                    });
                    call
                });
                self.merge_until(depot, commits, before_step, || {
                    calls.iter().for_each(|it| it.send(()).unwrap())
                });
            });
            do_duties();
        } else {
            self.merge_until(depot, commits, before_step, do_duties);
        }
        depot.integrate().unwrap();
    }

    fn merge_until(
        &self,
        depot: &Replica,
        commits: u64,
        mut before_step: impl FnMut(),
        after_step: impl Fn(),
    ) {
        let (Shape { vans, keys_per_van, commits_per_step, edits_per_commit, .. }, workload) =
            (self.shape, self.shape.workload());
        let mut recent = VecDeque::new();
        loop {
            before_step();
            let (session, mut batch) = (depot.session().unwrap(), Batch::default());
            let newest = current(&session).unwrap().mainline;
            if newest.ledger.len() >= commits {
                break;
            }
            recent.push_front(newest.id());
            recent.truncate(STEPS_BEHIND + 1);
            // A collection drops them.
            let base = recent.iter().rev().find_map(|&id| retained(&session, id).unwrap()).unwrap();
            let make = |number: u64| {
                let (van, edits_so_far) = (number % vans, number / vans * edits_per_commit);
                let places = (0..edits_per_commit)
                    .map(|it| van * keys_per_van + (edits_so_far + it) * 7 % keys_per_van);
                let edit = |place| {
                    let key = workload.key(place);
                    let old = base.version.contents.get(&session, &key).unwrap();
                    // It deletes nothing, and changes every key that it writes.
                    let edits = (number..).filter_map(|draw| workload.edit(van, draw, &key, old.as_deref()));
                    let new = edits.map(Bytes::from).find(|new| Some(new) != old.as_ref()).unwrap();
                    (key.into(), new)
                };
                let hot =
                    self.shape.has_hot_key.then(|| ("hot".into(), format!("van {van}: {number}").into()));
                let writes = places.map(edit).chain(hot).collect();
                self.commit((depot, &session), van as usize, base, writes)
            };
            let numbers = newest.ledger.len()..newest.ledger.len() + commits_per_step;
            let made: Vec<_> = match self.shape.is_hurried {
                true => numbers.into_par_iter().map(make).collect(),
                false => numbers.map(make).collect(),
            };
            made.iter().for_each(|held| deliver(&mut batch, held));
            session.commit(batch).unwrap();
            drop(session);
            depot.advance_mainline(|session, old| next_step(session, old, u64::MAX)).unwrap();
            after_step();
        }
    }

    fn come_late(&self, depot: &Replica, van: usize, turn: usize) {
        let (first, mut batch) = (depot.snapshot("first").unwrap(), Batch::default());
        let write = [(format!("{DISPUTED}/{turn}").into(), "late".into())];
        deliver(&mut batch, &self.commit((depot, first.nodes()), van, first.head().mainline, write.into()));
        first.nodes().commit(batch).unwrap();
        assert!(depot.integrate().unwrap().main.state(format!("{DISPUTED}/{turn}")).unwrap().is_conflict());
    }

    fn commit(
        &self,
        (depot, session): (&Replica, &Session),
        van: usize,
        base: Mainline,
        writes: BTreeMap<Bytes, Bytes>,
    ) -> HeldCommit {
        let update = |(key, value): (Bytes, _)| Update {
            old: base.version.state(session, &key).unwrap(),
            new: State::Settled(Some(value)),
            key,
        };
        let (updates, mut counts) = (Vec::from_iter(writes.into_iter().map(update)), Counts::default());
        updates.iter().for_each(|update| counts.add(update));
        let saves =
            Measured { change: Change::default().with(session, &updates).unwrap(), counts, bulk: false };
        let (author, branch) = (format!("van-{van}"), format!("crew/van-{van}"));
        // Two of a van's commits on one mainline would otherwise look like a disk image's and its original's.
        let life = u32::from_le_bytes(*Change::digest(&saves.change.roots()).0.first_chunk().unwrap());
        let summary = Summary { author, branch, life, time: depot.now(), ..Summary::default() };
        let (rules, change) = (Rules::default(), (saves, Tree::EMPTY));
        BranchHead::at(base).seal(session, &self.vans[van], summary, Vec::new(), rules, change).unwrap()
    }
}

fn deliver(batch: &mut Batch, held: &HeldCommit) {
    Commits::store(batch, held);
    Commits::share(batch, held.id);
}
