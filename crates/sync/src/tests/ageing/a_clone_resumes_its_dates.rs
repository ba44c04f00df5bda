//! A depot's clone gets every date of its source, over links that are each too short for them all.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use jiff::Timestamp;
use larch_store::MemoryDisk;
use larch_trust::SecretKey;

use super::old_commits_are_packed::serving_at_most;
use crate::sync::{CloneOptions, clone_over};
use crate::tables::{COPIED_ARRIVALS, COPIED_PLACES};
use crate::tests::support::{commit_edit, home};
use crate::{Edit, Environment, Limits, Replica, Role};

const START: u64 = 1 << 30;
/// The places of a thousand commits take 42 kB.
const BYTES_PER_LINK: u64 = 32_000;

#[test]
fn while_its_source_takes_more_steps() {
    Limits { commits_packed_at_once: 24, ..Limits::REAL }.simulate();
    let time = Arc::new(AtomicU64::new(START));
    let on = |disk: &MemoryDisk| {
        let time = time.clone();
        Environment {
            disk: Arc::new(disk.clone()),
            clock: Arc::new(move || time.load(Relaxed)),
            ..Default::default()
        }
    };
    let source = Replica::init_in(on(&MemoryDisk::new()), "/depot".as_ref(), "depot-1").unwrap();
    let step = |commits| {
        let now = time.fetch_add(1, Relaxed);
        (0..commits).for_each(|n| _ = commit_edit(&home(&source), Edit::put("last", format!("{now} {n}"))));
        source.integrate().unwrap();
    };
    (0..100).for_each(|_| step(10));
    let (disk, invitation) = (MemoryDisk::new(), source.invite("depot-2", Role::Depot).unwrap());
    let attempt = |_| {
        step(1);
        let cloning = serving_at_most(BYTES_PER_LINK, &source, async |dial| {
            let connect = async |secret: SecretKey| Ok(dial(secret.public()));
            clone_over(on(&disk), "/second".as_ref(), &invitation, CloneOptions::default(), connect).await
        });
        cloning.inspect_err(|error| println!("{error}")).ok()
    };
    let clone = (0..60).find_map(attempt).expect("each attempt goes on from the last");
    for second in START + 1..=time.load(Relaxed) {
        let date = format!("main@{}", Timestamp::from_second(second as i64).unwrap());
        let [read, expected] = [&clone, &source].map(|depot| depot.snapshot(&date).unwrap().origin());
        assert_eq!(read, expected, "{date}");
    }
    let session = clone.session().unwrap();
    assert!(!COPIED_PLACES.has(&session, &()).unwrap() && COPIED_ARRIVALS.all(&session).next().is_none());
}
