//! While a depot builds a step for one van, it answers others, and builds theirs too.
#![allow(clippy::unwrap_used)]

mod support;

use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use larchdb::{Edit, Hash};
use support::*;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

static BUILT: AtomicUsize = AtomicUsize::new(0);
static RELEASE: Barrier = Barrier::new(2);

/// Holds the first direct step just before it is stored.
struct HoldTheFirst;

impl<S: tracing::Subscriber> Layer<S> for HoldTheFirst {
    fn on_event(&self, event: &tracing::Event, _: Context<S>) {
        if format!("{event:?}").contains("a direct step is built") && BUILT.fetch_add(1, SeqCst) == 0 {
            RELEASE.wait();
        }
    }
}

#[test]
fn others_finish_meanwhile_and_a_van_with_the_same_start_shares_the_step() {
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(HoldTheFirst)).unwrap();
    let fleet = Fleet::with_keys(5000);
    let [first, twin, second, crew] = ["van-1", "van-2", "van-3", "van-4"].map(|name| fleet.van(name));
    let rewrite = |round: u8| {
        let value = |n: usize| Hash::of(&[&[round], key(n).as_bytes()].concat()).0.to_vec();
        home(&crew).save((0..500).map(|n| Edit::put(key(n), value(n)))).unwrap();
        fleet.sync(&crew);
    };
    // The depot joins the first three steps unasked, which still leaves two rounds on every route.
    home(&crew).put(key(600), "new").unwrap();
    fleet.sync(&crew);
    fleet.sync(&second);
    (0..3).for_each(rewrite);

    let address = &fleet.served.address;
    std::thread::scope(|scope| {
        let held = scope.spawn(|| first.sync(address).unwrap());
        eventually("the first van's step is being built", || BUILT.load(SeqCst) == 1);
        let sharing = scope.spawn(|| twin.sync(address).unwrap());
        let other = scope.spawn(|| second.sync(address).unwrap());
        let finished = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            eventually("the other van has mainline", || other.is_finished());
        }));
        RELEASE.wait();
        finished.unwrap();
        for van in [held, sharing, other] {
            // One round is 16,000 random bytes.
            assert!(van.join().unwrap().traffic.received < 24_000);
        }
    });
    assert_eq!(BUILT.load(SeqCst), 2);
}
