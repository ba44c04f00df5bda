//! A van in a large fleet keeps only a week or two of its order of commits, and its log stays whole.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_core::replica::dates::arrivals::Order;
use larch_core::replica::days;
use larch_records::work;
use larch_store::MemoryDisk;
use larch_trust::SecretKey;

use super::old_commits_are_packed::serving;
use super::{Ager, Shape};
use crate::sync::{CloneOptions, Node, clone_over};
use crate::tests::support::main_of;
use crate::{Environment, Limits, Replica, Role};

const PER_DAY: u64 = 10;

#[test]
fn old_commits_stay_in_the_log_and_recent_ones_keep_their_dates() {
    static CLOCK: AtomicU64 = AtomicU64::new(1_800_000_000);
    Limits { placed_commits: 25, ..Limits::REAL }.simulate();
    let environment = || Environment {
        disk: Arc::new(MemoryDisk::new()),
        clock: Arc::new(|| CLOCK.load(Relaxed)),
        uptime: Arc::new(|| CLOCK.load(Relaxed)),
        ..Environment::default()
    };
    let depot = Replica::init_in(environment(), "/depot".as_ref(), "depot-1").unwrap();
    let ager = Ager::new(&depot, Shape::new(20, 20, PER_DAY), 0);
    ager.age(&depot, 50, || ());
    let invitation = depot.invite("new-van", Role::Van).unwrap();
    let van = serving(&depot, async |dial| {
        let connect = async |secret: SecretKey| Ok(dial(secret.public()));
        clone_over(environment(), "/van".as_ref(), &invitation, CloneOptions::default(), connect).await
    });
    let van = van.unwrap();
    let placed = || Order::read(&van.session().unwrap()).unwrap().placed();
    assert_eq!(placed(), 0);

    for day in 1..=24 {
        let now = CLOCK.fetch_add(days(1), Relaxed) + days(1);
        ager.age(&depot, 50 + day * PER_DAY, || ());
        serving(&depot, async |dial| Node::brief(&van, Arc::new(drop))?.exchange(dial(van.key())).await)
            .unwrap();
        van.gc().unwrap();
        assert!((day.min(7) * PER_DAY..=17 * PER_DAY).contains(&placed()), "{} on day {day}", placed());

        let (main, original) = (main_of(&van), main_of(&depot));
        let log: Vec<_> = main.log().unwrap().map(|it| it.unwrap().id).collect();
        let all = BTreeSet::from_iter(original.log().unwrap().map(|it| it.unwrap().id));
        assert!(log.iter().sorted().eq(&all), "day {day}");
        let rest = main.log_after(Some(log[log.len() / 2])).unwrap().map(|it| it.unwrap().id);
        assert!(rest.eq(log[log.len() / 2 + 1..].iter().copied()));
        let today = || assert_eq!(main.log_within(now..u64::MAX, None).unwrap().count() as u64, PER_DAY);
        assert!(work::with_commits_listed(today) < 8 * PER_DAY, "only today's are read");
        assert_eq!(main.log_within(1..u64::MAX, None).unwrap().count(), log.len());
    }
}
