//! Peers that keep their links alive and get nothing done. Time is simulated, except where a disk hangs.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_records::encoding::encode;
use larch_store::MemoryDisk;
use tokio::time::{Instant, sleep, timeout};

use super::a_stream_is_only_a_head_start::is_level;
use super::messages::hello;
use super::support::*;
use crate::sync::link::message::{Hello, News, Notice, PROTOCOL, tell};
use crate::sync::waiting::fitness::Fitness;
use crate::sync::{CloneOptions, Event, Link, Node, ServeOptions, clone_over};
use crate::tables::HEAD;
use crate::{Edit, Environment, Replica, Role};

/// How far a peer gets before it answers nothing more.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Hangs {
    AtOnce,
    AfterHello,
    AfterNews,
    SayingItIsBusy,
}

const STAGES: [Hangs; 3] = [Hangs::AtOnce, Hangs::AfterHello, Hangs::AfterNews];

fn link_to_hung(from: &Replica, to: &Replica, hangs: Hangs) -> Link {
    link_to_hung_after(from, to, hangs, News::default())
}

fn link_to_hung_after(from: &Replica, to: &Replica, hangs: Hangs, news: News) -> Link {
    let (near, far) = tokio::io::duplex(1 << 16);
    let mut far = Link::over(far, from.key());
    let caller = far.caller.clone();
    if hangs >= Hangs::AfterHello {
        let greeting = Hello { facts: Default::default(), clock: 0, is_brief: false, ..hello(to) };
        tell(&caller, &Notice::Hello(PROTOCOL, encode(&greeting)));
        tell(&caller, &Notice::Facts { page: Vec::new(), has_more: false });
    }
    if hangs >= Hangs::AfterNews {
        let head = HEAD.get(&to.session().unwrap(), &()).unwrap();
        let distance = (to.role() == Role::Van).then_some(1);
        tell(&caller, &Notice::News(Box::new(News { head, distance, ..news })));
    }
    tokio::spawn(async move {
        while hangs == Hangs::SayingItIsBusy && !caller.is_closed() {
            tell(&caller, &Notice::News(Box::new(News { is_busy: true, ..News::default() })));
            sleep(Duration::from_secs(2)).await;
        }
    });
    tokio::spawn(async move {
        let mut unanswered = Vec::new();
        while let Some(incoming) = far.incoming.recv().await {
            unanswered.push(incoming);
        }
    });
    Link::over(near, to.key())
}

pub fn link_to(from: &Replica, to: &Node) -> Link {
    let (near, far) = tokio::io::duplex(1 << 16);
    let (node, far) = (to.clone(), Link::over(far, from.key()));
    tokio::spawn(async move { node.converse(far).await });
    Link::over(near, to.replica().key())
}

pub fn running(replica: &Replica) -> Node {
    let node = Node::new(replica, Arc::new(drop)).unwrap();
    let running = node.clone();
    tokio::spawn(async move { running.run().await });
    node
}

pub fn simulate<T>(test: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(test)
}

/// Runs `linked` until `holds`, which must be within so many seconds.
async fn within(seconds: u64, linked: impl Future<Output = Infallible>, holds: impl Fn() -> bool) {
    let waiting = timeout(Duration::from_secs(seconds), async {
        while !holds() {
            sleep(Duration::from_secs(1)).await;
        }
    });
    tokio::select! { biased; waited = waiting => waited.unwrap(), never = linked => match never {} }
}

fn has(replica: &Replica, key: &str) -> bool {
    text(&main_of(replica), key).is_some()
}

/// Two depots that have the key `theirs`, and a van that lacks it and has saved `mine`.
fn evening() -> (Replica, Replica, Replica, Replica, tempfile::TempDir) {
    let fleet = Fleet::with_keys(10);
    let [van, neighbour] = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&neighbour).put("theirs", "1").unwrap();
    fleet.sync(&neighbour);
    let second = fleet.join("depot-2", Role::Depot);
    home(&van).put("mine", "1").unwrap();
    (fleet.depot, second, van, neighbour, fleet.dir)
}

#[test]
fn a_van_leaves_a_hung_depot_for_its_second() {
    for hangs in STAGES {
        let (first, second, van, _, _dir) = evening();
        simulate(async {
            let (node, sound) = (running(&van), running(&second));
            let dial = async |number| {
                Ok(if number < 2 { link_to_hung(&van, &first, hangs) } else { link_to(&van, &sound) })
            };
            within(70, node.keep_linked(3, dial), || has(&second, "mine") && has(&van, "theirs")).await;
        });
    }
}

#[test]
fn a_van_goes_round_its_only_depot_through_a_neighbour_and_says_why() {
    let (first, second, van, neighbour, _dir) = evening();
    simulate(async {
        let (node, relay, sound) = (running(&van), running(&neighbour), running(&second));
        let linked = async {
            let (never, ..) = tokio::join!(
                node.keep_linked(1, async |_| Ok(link_to_hung(&van, &first, Hangs::AfterNews))),
                node.keep_linked(1, async |_| Ok(link_to(&van, &relay))),
                relay.keep_linked(1, async |_| Ok(link_to(&neighbour, &sound))),
            );
            never
        };
        within(60, linked, || has(&van, "mine") && has(&van, "theirs")).await;
        let failures = node.health().unwrap().failures;
        assert_eq!(failures[0].reason, "depot-1 has not taken the work that it was offered");
    });
}

#[test]
fn a_van_with_no_depot_takes_mainline_from_the_neighbour_that_answers() {
    let fleet = Fleet::with_keys(10);
    let [van, hung, sound] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    for (crew, key) in [(&sound, "earlier"), (&sound, "theirs"), (&hung, "latest")] {
        home(crew).put(key, "1").unwrap();
        fleet.sync(crew);
    }
    simulate(async {
        let (node, sound) = (running(&van), running(&sound));
        let linked = async {
            let (never, _) = tokio::join!(
                node.keep_linked(1, async |_| Ok(link_to_hung(&van, &hung, Hangs::AfterNews))),
                node.keep_linked(1, async |_| Ok(link_to(&van, &sound))),
            );
            never
        };
        within(20, linked, || has(&van, "theirs")).await;
    });
}

#[test]
fn a_van_leaves_a_depot_that_is_cut_off_and_a_commit_ahead() {
    let fleet = Fleet::with_keys(3000);
    let [van, near, far] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let second = fleet.join("depot-2", Role::Depot);
    let apart = serve(&second, &[]);
    for (day, crew, depot) in [(0, &near, &fleet.served), (1, &near, &fleet.served), (2, &far, &apart)] {
        home(crew).save((0..1000).map(|n| Edit::put(key(3 * n + day), noise(n, 20)))).unwrap();
        crew.sync(&depot.address).unwrap();
    }
    van.sync(&apart.address).unwrap();
    home(&van).put("mine", "1").unwrap();
    drop((apart, fleet.served));
    simulate(async {
        let (node, depots) = (running(&van), [running(&fleet.depot), running(&second)]);
        let has_moved = || node.peer_statuses().iter().map(|peer| &peer.name).eq(["depot-2"]);
        let linked = node.keep_linked(2, async |number| Ok(link_to(&van, &depots[number])));
        within(30, linked, || has(&second, "mine") && has(&van, "mine") && has_moved()).await;
    });
}

#[test]
fn a_van_stays_with_a_depot_that_is_busy_making_its_step() {
    let (first, second, van, _, _dir) = evening();
    simulate(async {
        let (node, sound, dials) = (running(&van), running(&second), AtomicUsize::new(0));
        let mut linked = std::pin::pin!(node.keep_linked(2, async |number| {
            dials.fetch_add(1, Relaxed);
            Ok(if number == 0 {
                link_to_hung(&van, &first, Hangs::SayingItIsBusy)
            } else {
                link_to(&van, &sound)
            })
        }));
        timeout(Duration::from_secs(90), &mut linked).await.unwrap_err();
        assert_eq!(dials.load(Relaxed), 1);
        within(40, linked, || has(&second, "mine") && has(&van, "theirs")).await;
    });
}

#[test]
fn a_van_finishes_its_download_at_an_overloaded_depot() {
    let fleet = Fleet::with_keys(10).without_review();
    let [van, crew] = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&crew).save((10..3000).map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
    fleet.sync(&crew);
    let (first, second) = (fleet.depot.clone(), fleet.join("depot-2", Role::Depot));
    drop(fleet.served);
    van.set_link_rate("80kbit".parse().unwrap()).unwrap();
    simulate(async {
        let (node, sound) = (running(&van), running(&second));
        let has_stayed = || node.peer_statuses().iter().any(|peer| peer.name == "depot-1");
        let linked = node.keep_linked(2, async |number| {
            Ok(if number == 0 { link_to_overloaded(&van, &first) } else { link_to(&van, &sound) })
        });
        let mut linked = std::pin::pin!(linked);
        timeout(Duration::from_secs(20), &mut linked).await.unwrap_err();
        assert!(has_stayed() && !is_level(&van, &first));
        within(60, linked, || is_level(&van, &first) && !has_stayed()).await;
    });
}

/// Some seconds into the link, the depot says so, and sends nothing for a moment.
fn link_to_overloaded(from: &Replica, to: &Replica) -> Link {
    let [(near, mut inward), (mut onward, far)] = [(); 2].map(|()| tokio::io::duplex(1 << 10));
    let (node, far) = (Node::new(to, Arc::new(drop)).unwrap(), Link::over(far, from.key()));
    let (caller, head) = (far.caller.clone(), HEAD.get(&to.session().unwrap(), &()).unwrap());
    tokio::spawn(async move { node.converse(far).await });
    tokio::spawn(async move {
        let mut relay = std::pin::pin!(tokio::io::copy_bidirectional(&mut inward, &mut onward));
        timeout(Duration::from_secs(5), &mut relay).await.unwrap_err();
        let news = News { head, fitness: Some(Fitness::Overloaded), ..News::default() };
        tell(&caller, &Notice::News(Box::new(news)));
        timeout(Duration::from_secs(5), &mut relay).await.unwrap_err();
        sleep(Duration::from_millis(2500)).await;
        relay.await
    });
    Link::over(near, to.key())
}

#[test]
fn a_depot_that_starts_in_a_crowd_waits_a_while_for_the_other_depots() {
    for (callers, merges_at_once) in [(1, true), (40, false)] {
        let fleet = Fleet::with_keys(10);
        let vans = Vec::from_iter((0..callers).map(|number| fleet.van(&format!("van-{number}"))));
        fleet.join("depot-2", Role::Depot);
        commit_edit(&home(&vans[0]), Edit::put("mine", "1"));
        drop(fleet.served);
        simulate(async {
            let depot = running(&fleet.depot);
            for van in &vans {
                let (node, link) = (Node::new(van, Arc::new(drop)).unwrap(), link_to(van, &depot));
                tokio::spawn(async move { node.converse(link).await });
            }
            sleep(Duration::from_secs(5)).await;
            assert_eq!(has(&fleet.depot, "mine"), merges_at_once);
            within(5, std::future::pending(), || has(&fleet.depot, "mine")).await;
        });
    }
}

#[test]
fn a_sync_or_a_clone_ends_with_a_reason() {
    let (depot, _, van, _, dir) = evening();
    let invitation = depot.invite("van-3", Role::Van).unwrap();
    let minutes = |count: u64| Duration::from_secs(60 * count);
    simulate(async {
        let sync = async |hangs| {
            let (node, started) = (Node::brief(&van, Arc::new(drop)).unwrap(), Instant::now());
            let ended = timeout(minutes(5), node.exchange(link_to_hung(&van, &depot, hangs))).await.ok()?;
            assert!(started.elapsed() < minutes(2));
            Some(ended.unwrap_err().to_string())
        };
        for hangs in STAGES {
            let reason = sync(hangs).await.unwrap();
            assert!(reason.contains("has not answered for 60 s") || reason.contains("who it is"), "{reason}");
        }
        assert_eq!(sync(Hangs::SayingItIsBusy).await, None, "a long merge is waited for");

        let connect = async |_| Ok(link_to_hung(&van, &depot, Hangs::AtOnce));
        let place = dir.path().join("van-3");
        let cloning =
            clone_over(Environment::default(), &place, &invitation, CloneOptions::default(), connect);
        let reason = timeout(minutes(2), cloning).await.unwrap().err().unwrap().to_string();
        assert!(reason.contains("has not answered for 60 s"), "{reason}");
    });
}

#[test]
fn a_depot_whose_is_disk_down_is_unhealthy_and_tells_its_vans() {
    let disk = MemoryDisk::new();
    let environment = Environment { disk: Arc::new(disk.clone()), ..Environment::default() };
    let depot = Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
    let ((send, events), runtime) = (std::sync::mpsc::channel(), tokio::runtime::Runtime::new().unwrap());
    let node = Node::new(&depot, Arc::new(move |event| _ = send.send(event))).unwrap();
    let (serving, listen) = (node.clone(), Some("127.0.0.1:0".into()));
    runtime.spawn(async move { serving.serve(&ServeOptions { listen, ..Default::default() }).await });
    let Event::Listening { address } = events.recv().unwrap() else { panic!("it did not listen") };
    let (dir, address) = (tempfile::tempdir().unwrap(), address.to_string());
    let invitation = depot.invite("van-1", Role::Van).unwrap();
    let van = Replica::clone_from(&address, dir.path().join("van"), &invitation, Default::default()).unwrap();
    let served = serve(&van, &[&address]);
    served.events.iter().find(|event| matches!(event, Event::Connected { .. })).unwrap();
    eventually("the depot admitted the van", || node.peer_statuses().len() == 1);

    let hanging = disk.hang_syncs();
    eventually("it was unhealthy", || node.health().unwrap().problems() == ["stalled"]);
    let says_why = |event| matches!(event, Event::Failed { reason, .. } if reason == "depot-1 says that its disk is not working");
    eventually("the van said why it waits", || served.events.try_iter().any(says_why));
    drop(hanging);
    eventually("it was healthy again", || node.health().unwrap().problems().is_empty());
}

#[test]
fn a_lost_depot_does_not_delay_the_next_dial_of_one_that_refused() {
    let (_, second, van, _, _dir) = evening();
    simulate(async {
        let (node, sound, radio_on) =
            (running(&van), running(&second), Instant::now() + Duration::from_secs(6));
        let linked = node.keep_linked(2, async |number| match number {
            0 => std::future::pending().await,
            _ if Instant::now() < radio_on => Err(crate::Error::Peer("refused".into())),
            _ => Ok(link_to(&van, &sound)),
        });
        within(6 + 7, linked, || !node.peer_statuses().is_empty()).await;
    });
}

#[test]
fn lost_depots_delay_a_first_dial_by_seconds_and_a_later_one_hardly_at_all() {
    let (_, second, van, _, _dir) = evening();
    simulate(async {
        let (node, sound) = (running(&van), running(&second));
        let (opened, dials) = (tracing_mutex::parkinglot::Mutex::new(Vec::new()), AtomicUsize::new(0));
        let mut linked = std::pin::pin!(node.keep_linked(4, async |number| {
            dials.fetch_add(1, Relaxed);
            if number < 3 {
                std::future::pending::<()>().await;
            }
            let link = link_to(&van, &sound);
            opened.lock().push(link.caller.clone());
            Ok(link)
        }));
        within(6, &mut linked, || !node.peer_statuses().is_empty()).await;
        opened.lock()[0].close();
        within(2, &mut linked, || opened.lock().len() == 2 && !node.peer_statuses().is_empty()).await;
        assert_eq!(dials.load(Relaxed), 8, "the preferred depots are still tried");
    });
}

#[test]
fn small_attachments_overtake_a_large_one() {
    let fleet = Fleet::with_keys(10);
    let (van, depot) = (fleet.van("van-1"), fleet.depot);
    drop(fleet.served);
    let attach = |key: &str, bytes| home(&van).attach(key, &noise(key.len(), bytes)[..]).unwrap().0;
    let is_home = |reference| depot.attachments().is_here(&reference).unwrap();
    // The link needs two minutes for the video.
    van.set_link_rate("256kbit".parse().unwrap()).unwrap();
    let (video, photo) = (attach("a video", 4 << 20), attach("photo", 40_000));
    simulate(async {
        let (node, served) = (running(&van), running(&depot));
        let mut linked = std::pin::pin!(node.keep_linked(1, async |_| Ok(link_to(&van, &served))));
        within(25, &mut linked, || is_home(photo)).await;
        let later = attach("a later photo", 40_000);
        within(35, &mut linked, || is_home(later)).await;
        assert!(!is_home(video));
        within(150, linked, || is_home(video)).await;
    });
}

#[test]
fn followers_that_lag_together_say_so() {
    for (leaders_ticks, is_unfit) in [(None, false), (Some(1000), true)] {
        let fleet = Fleet::with_keys(10);
        let others = ["depot-0", "depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
        let unsent = commit_edit(&home(&others[0]), Edit::put("theirs", "1"));
        drop(fleet.served);
        simulate(async {
            let node = running(&fleet.depot);
            for (other, ticked_to) in others.iter().zip([leaders_ticks, None, None]) {
                let news = News { ticked_to, offers: vec![unsent], ..News::default() };
                let (node, link) =
                    (node.clone(), link_to_hung_after(&fleet.depot, other, Hangs::AfterNews, news));
                tokio::spawn(async move { node.converse(link).await });
            }
            sleep(Duration::from_secs(20)).await;
            assert_eq!(node.health().unwrap().is_slow, is_unfit);
        });
    }
}
