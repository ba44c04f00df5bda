//! `status` and the overview say what is delivered, what is left, and what exists nowhere else.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use larchdb::sync::{CloneOptions, Node, ServeOptions, Standing};
use larchdb::{Environment, LocalWork, Replica, Role};
use rand::{RngCore, SeedableRng};
use support::{Fleet, eventually, home, serve};

#[test]
fn a_draft_is_named_until_it_is_merged() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    let draft = van.create_branch("draft", "main").unwrap();
    assert_eq!(van.status().unwrap().local_work, []);
    draft.put("a", "1").unwrap();
    van.tag("before-b", "draft").unwrap();
    draft.put("b", "1").unwrap();
    fleet.sync(&van);
    assert_eq!(van.status().unwrap().local_work, [LocalWork { name: "draft".into(), edits: 2 }]);
    home(&van).merge("draft").unwrap();
    fleet.sync(&van);
    assert_eq!(van.status().unwrap().local_work, []);
}

#[test]
fn a_commit_that_another_van_took_is_not_called_unsent() {
    let fleet = Fleet::with_keys(3);
    let (van, neighbour) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&van).put("a", "1").unwrap();
    let commit = home(&van).commit("").unwrap().unwrap();
    assert!(van.status().unwrap().holders.is_empty());
    van.sync(&serve(&neighbour, &[]).address).unwrap();
    let holder = van.status().unwrap().holders.remove(&commit).unwrap();
    assert_eq!((holder.name.as_str(), holder.role), ("van-2", Role::Van));
    fleet.sync(&van);
    assert!(van.status().unwrap().holders.is_empty());
}

/// Serves `replica` until the runtime is dropped, and gives its node and address.
fn watch(replica: &Replica, peers: Vec<String>) -> (tokio::runtime::Runtime, Node, String) {
    let (send, addresses) = std::sync::mpsc::channel();
    let observe = move |event| {
        if let larchdb::sync::Event::Listening { address } = event {
            send.send(address.to_string()).unwrap();
        }
    };
    let (runtime, node) =
        (tokio::runtime::Runtime::new().unwrap(), Node::new(replica, Arc::new(observe)).unwrap());
    let (serving, options) =
        (node.clone(), ServeOptions { listen: Some("127.0.0.1:0".into()), peers, discover: None });
    runtime.spawn(async move { serving.serve(&options).await });
    (runtime, node, addresses.recv().unwrap())
}

fn standing(node: &Node, name: &str) -> Standing {
    node.overview().unwrap().members.iter().find(|it| it.name == name).unwrap().standing
}

#[test]
fn a_van_that_cannot_finish_its_download_says_that_its_work_arrived_and_what_it_lacks() {
    let fleet = Fleet::with_keys(3);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&other).put("b", "1").unwrap();
    fleet.sync(&other);
    home(&van).put("a", "1").unwrap();
    let commit = home(&van).commit("").unwrap().unwrap();

    // While this is held, the van can install no mainline.
    let store = larch_store::Store::open(Environment::default().disk, van.dir()).unwrap();
    let stalled = store.lock("mainline").unwrap();
    let (runtime, node, _) = watch(&van, vec![fleet.served.address.clone()]);
    eventually("the van knows both", || {
        let status = van.status().unwrap();
        status.holders.get(&commit).is_some_and(|holder| holder.role == Role::Depot)
            && status.ahead.is_some_and(|ahead| ahead.commits == status.mainline_commits + 2)
    });
    assert_eq!(standing(&node, "depot-1"), Standing::Ahead);
    drop(stalled);
    eventually("it has caught up", || {
        let status = van.status().unwrap();
        status.ahead.is_none() && status.holders.is_empty()
    });
    drop(runtime);
}

#[test]
fn a_seeded_van_is_up_to_date_and_a_day_later_it_has_not_been_heard_from() {
    let dir = tempfile::tempdir().unwrap();
    let hours_later = Arc::new(AtomicU64::new(0));
    let (real, later) = (Environment::default().clock, hours_later.clone());
    let clock = Arc::new(move || real() + 3600 * later.load(SeqCst));
    let environment = Environment { clock, ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap();
    home(&depot).put("a", "1").unwrap();
    depot.integrate().unwrap();
    let (_runtime, node, address) = watch(&depot, Vec::new());
    for (name, seed) in [("van-1", None), ("van-2", Some(dir.path().join("van-1")))] {
        let (invitation, options) =
            (depot.invite(name, Role::Van).unwrap(), CloneOptions { seed, ..Default::default() });
        Replica::clone_from(&address, dir.path().join(name), &invitation, options).unwrap();
    }
    eventually("both have hung up", || node.peer_statuses().is_empty());
    assert_eq!(["van-1", "van-2"].map(|name| standing(&node, name)), [Standing::Current; 2]);
    hours_later.store(20, SeqCst);
    assert_eq!(["van-1", "van-2"].map(|name| standing(&node, name)), [Standing::Absent; 2]);
}

#[test]
fn a_depot_knows_of_calls_to_the_others_and_calls_nobody_silent_while_it_is_cut_off() {
    let fleet = Fleet::with_keys(3);
    let (middle, far) = (fleet.join("depot-2", Role::Depot), fleet.join("depot-3", Role::Depot));
    fleet.sync(&fleet.van("van-1"));
    fleet.sync(&far);
    let (_runtime, node, address) = watch(&far, Vec::new());
    let gaps = || node.overview().unwrap().out_of_touch;
    assert_eq!(standing(&node, "van-1"), Standing::Unknown);
    assert_eq!(Vec::from_iter(gaps().iter().map(|it| it.known_until)), [None; 2]);

    let relay = serve(&middle, &[&fleet.served.address, &address]);
    eventually("word comes by way of depot-2", || {
        gaps().is_empty() && standing(&node, "van-1") == Standing::Current
    });
    let van = node.overview().unwrap().members.into_iter().find(|it| it.name == "van-1").unwrap();
    assert_eq!(van.seen_by.as_deref(), Some("depot-1"));
    assert!(far.last_seen().unwrap().contains_key("van-1") && far.depots_out_of_touch().unwrap().is_empty());

    drop(relay);
    eventually("it knows that it is cut off", || gaps().iter().flat_map(|it| it.known_until).count() == 2);
}

/// Relays one connection to `address`, and passes on only the first `most` bytes that are sent there.
fn choking_relay(address: &str, most: u64) -> String {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), address.to_owned());
    let own_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(address).unwrap());
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut (&near).take(most), &mut &far));
            scope.spawn(|| io::copy(&mut &far, &mut &near));
        });
    });
    own_address
}

#[test]
fn a_commit_that_is_still_arriving_is_not_offered_for_a_write_off() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    let mut noise = vec![0; 4 << 20];
    rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut noise);
    home(&van).put("large", noise).unwrap();
    let large = home(&van).commit("").unwrap().unwrap();
    home(&van).put("small", "1").unwrap();
    home(&van).commit("").unwrap();
    let _served = serve(&van, &[&choking_relay(&fleet.served.address, 3 << 20)]);
    eventually("the depot knows who has the first commit", || {
        let waiting = fleet.depot.status().unwrap().waiting;
        waiting
            .iter()
            .any(|it| it.coming.get(&large).is_some_and(|name| name == "van-1") && it.missing().count() == 0)
    });
}
