//! Patience, progress and the choice of a depot belong to a member's work, and outlast its links. Time is simulated.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};
use std::time::Duration;

use itertools::Itertools;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream, ReadBuf, ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep};

use super::a_stream_is_only_a_head_start::link;
use super::no_wait_lasts_for_ever::{link_to, running, simulate};
use super::support::*;
use super::work_finds_its_way_home::{holds_within, stay_linked};
use crate::sync::{CloneOptions, Link, Node};
use crate::{Edit, Error, Goal, KeyRange, Replica, Role};

const BYTES_A_SECOND: u32 = 250_000;
const HANDSHAKE: Duration = Duration::from_millis(100);

/// What becomes of each link.
#[derive(Clone, Copy)]
enum Fate {
    Lasts,
    CutAfter(u64),
    SilentAfter(u64),
    CutEvery(Duration),
}

/// A path of 2 Mbit/s to one peer.
struct Path {
    peer: Node,
    fate: Fate,
    /// Up, and down.
    bytes: [AtomicU64; 2],
    links: AtomicU64,
    /// Whether it lets nothing through, and leaves dials unanswered.
    is_dark: AtomicBool,
}

impl Path {
    fn to(peer: &Node, fate: Fate) -> Arc<Path> {
        let (bytes, links, is_dark) = Default::default();
        Arc::new(Path { peer: peer.clone(), fate, bytes, links, is_dark })
    }

    async fn dial(self: Arc<Path>, from: &Replica) -> crate::Result<Link> {
        sleep(HANDSHAKE).await;
        while self.is_dark.load(Relaxed) {
            sleep(Duration::from_secs(2)).await;
        }
        self.links.fetch_add(1, Relaxed);
        let [(near, near_relay), (far, far_relay)] = [(); 2].map(|()| tokio::io::duplex(1 << 14));
        let (peer, far) = (self.peer.clone(), Link::over(ending_in_a_reset(far), from.key()));
        let link = Link::over(ending_in_a_reset(near), peer.replica().key());
        tokio::spawn(async move { peer.converse(far).await });
        tokio::spawn(async move {
            let [(from_near, to_near), (from_far, to_far)] = [near_relay, far_relay].map(tokio::io::split);
            let (carried, lasts) =
                (AtomicU64::new(0), if let Fate::CutEvery(it) = self.fate { it } else { Duration::MAX });
            tokio::select! { biased;
                () = self.carry(0, from_near, to_far, &carried) => {}
                () = self.carry(1, from_far, to_near, &carried) => {}
                () = sleep(lasts) => {}
            }
        });
        Ok(link)
    }

    async fn carry(
        &self,
        way: usize,
        mut from: ReadHalf<DuplexStream>,
        mut to: WriteHalf<DuplexStream>,
        carried: &AtomicU64,
    ) {
        let mut packet = [0; 1000];
        while let Ok(length @ 1..) = from.read(&mut packet).await {
            let so_far = carried.fetch_add(length as u64, Relaxed);
            match self.fate {
                Fate::CutAfter(most) if so_far >= most => return,
                Fate::SilentAfter(most) if so_far >= most => return std::future::pending().await,
                _ if self.is_dark.load(Relaxed) => return std::future::pending().await,
                _ => {}
            }
            sleep(Duration::from_secs(length as u64) / BYTES_A_SECOND).await;
            self.bytes[way].fetch_add(length as u64, Relaxed);
            if to.write_all(&packet[..length]).await.is_err() {
                return;
            }
        }
    }
}

struct Reset;

impl AsyncRead for Reset {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()))
    }
}

fn ending_in_a_reset(
    stream: DuplexStream,
) -> impl AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static {
    let (reader, writer) = tokio::io::split(stream);
    tokio::io::join(reader.chain(Reset), writer)
}

/// As one `--peer` does.
fn link_to_any(member: &Node, paths: &[Arc<Path>]) {
    let (member, paths) = (member.clone(), paths.to_vec());
    tokio::spawn(async move {
        member.keep_linked(paths.len(), |at| paths[at].clone().dial(member.replica())).await
    });
}

fn depots_of(fleet: &Fleet, count: usize) -> Vec<Replica> {
    let others = (2..=count).map(|number| fleet.join(&format!("depot-{number}"), Role::Depot));
    [fleet.depot.clone()].into_iter().chain(others).collect()
}

fn linked_together(depots: &[Replica]) -> Vec<Node> {
    let nodes = depots.iter().map(running).collect_vec();
    nodes.iter().tuple_combinations().for_each(|(one, other)| stay_linked(other, one));
    nodes
}

fn paths_to(depots: &[Node], fate: Fate) -> Vec<Arc<Path>> {
    depots.iter().map(|depot| Path::to(depot, fate)).collect()
}

fn bytes_on(paths: &[Arc<Path>], way: usize) -> Vec<u64> {
    paths.iter().map(|path| path.bytes[way].load(Relaxed)).collect()
}

fn has(replica: &Replica, key: &str) -> bool {
    main_of(replica).get(key).unwrap().is_some()
}

fn peers_of(node: &Node) -> String {
    node.peer_statuses().into_iter().map(|peer| peer.name).join(" ")
}

/// A megabyte that does not compress.
fn save_a_day(van: &Replica, day: usize) {
    home(van).save((0..1000).map(|n| Edit::put(key(n), noise(1000 * day + n, 1000)))).unwrap();
    commit_edit(&home(van), Edit::put(format!("day {day}"), "done"));
}

#[test]
fn an_upload_goes_on_at_the_depot_that_has_its_pieces() {
    for fate in [Fate::CutAfter(200_000), Fate::SilentAfter(200_000)] {
        let fleet = Fleet::with_keys(0);
        let (depots, van) = (depots_of(&fleet, 4), fleet.van("van-1"));
        drop(fleet.served);
        save_a_day(&van, 1);
        simulate(async {
            let paths = paths_to(&linked_together(&depots), fate);
            link_to_any(&running(&van), &paths);
            assert!(holds_within(90, || has(&depots[0], "day 1")).await);
            let sent = bytes_on(&paths, 0);
            assert!(sent.iter().sum::<u64>() < 1_100_000, "{sent:?}");
        });
    }
}

#[test]
fn an_upload_goes_on_at_the_same_depot_after_the_vans_own_radio_was_out() {
    for tenths in [60, 66, 72, 78, 250] {
        let fleet = Fleet::with_keys(0);
        let (depots, van) = (depots_of(&fleet, 4), fleet.van("van-1"));
        drop(fleet.served);
        save_a_day(&van, 1);
        simulate(async {
            let paths = paths_to(&linked_together(&depots), Fate::Lasts);
            link_to_any(&running(&van), &paths);
            for (millis, is_dark) in [(2000, true), (100 * tenths, false)] {
                sleep(Duration::from_millis(millis)).await;
                paths.iter().for_each(|path| path.is_dark.store(is_dark, Relaxed));
            }
            assert!(holds_within(30, || has(&depots[0], "day 1")).await);
            let sent = bytes_on(&paths, 0);
            assert!(sent.iter().sum::<u64>() < 1_100_000, "{tenths}: {sent:?}");
        });
    }
}

#[test]
fn a_van_with_no_work_in_hand_goes_back_to_its_preferred_depot_after_a_cut() {
    let fleet = Fleet::with_keys(1);
    let (depots, van) = (depots_of(&fleet, 3), fleet.van("van-1"));
    drop(fleet.served);
    simulate(async {
        let (paths, node) =
            (paths_to(&linked_together(&depots), Fate::CutEvery(Duration::from_secs(20))), running(&van));
        paths[0].is_dark.store(true, Relaxed);
        link_to_any(&node, &paths);
        assert!(holds_within(10, || peers_of(&node) == "depot-2").await);
        paths[0].is_dark.store(false, Relaxed);
        assert!(holds_within(25, || peers_of(&node) == "depot-1").await);
    });
}

#[test]
fn a_download_takes_no_longer_among_four_depots_than_with_one() {
    let [with_one, with_four] = [1, 4].map(|count| {
        let fleet = Fleet::with_keys(0).without_review();
        let (depots, [van, crew]) =
            (depots_of(&fleet, count), ["van-1", "van-2"].map(|name| fleet.van(name)));
        for day in 1..=3 {
            save_a_day(&crew, day);
            fleet.sync(&crew);
        }
        depots[1..].iter().for_each(|depot| drop(fleet.sync(depot)));
        drop(fleet.served);
        simulate(async {
            let (paths, started) =
                (paths_to(&linked_together(&depots), Fate::CutAfter(200_000)), Instant::now());
            link_to_any(&running(&van), &paths);
            assert!(holds_within(300, || has(&van, "day 3")).await);
            assert!(bytes_on(&paths, 1)[1..].iter().all(|&bytes| bytes == 0));
            started.elapsed()
        })
    });
    assert!(with_four <= with_one.mul_f64(1.2), "{with_four:?} against {with_one:?}");
}

#[test]
fn a_depot_whose_links_get_nowhere_is_left_for_another() {
    for fate in [Fate::CutAfter(3000), Fate::SilentAfter(3000)] {
        let fleet = Fleet::with_keys(0);
        let (depots, van) = (depots_of(&fleet, 2), fleet.van("van-1"));
        drop(fleet.served);
        save_a_day(&van, 1);
        simulate(async {
            let depots = linked_together(&depots);
            link_to_any(&running(&van), &[Path::to(&depots[0], fate), Path::to(&depots[1], Fate::Lasts)]);
            assert!(holds_within(25, || has(&van, "day 1")).await);
        });
    }
}

/// Each of these lets some work through on every link.
const CRAWLING: [Fate; 5] = [
    Fate::CutAfter(4000),
    Fate::CutAfter(6000),
    Fate::CutAfter(12_000),
    Fate::SilentAfter(12_000),
    Fate::SilentAfter(60_000),
];

/// Three depots and a member, with a day to send one way or the other.
fn a_day_to_cross(is_device: bool, is_upload: bool) -> (Fleet, Vec<Replica>, Replica) {
    let fleet = Fleet::with_keys(0).without_review();
    let (depots, member) =
        (depots_of(&fleet, 3), if is_device { device_of(&fleet) } else { fleet.van("van-1") });
    let day = (0..600).map(|n| Edit::put(format!("106-{n:03}"), noise(n, 1000)));
    let author = if is_upload { &member } else { &fleet.depot };
    home(author).save(day).unwrap();
    home(author).commit("").unwrap();
    depots[1..].iter().for_each(|depot| drop(fleet.sync(depot)));
    (fleet, depots, member)
}

fn leaves_paths_that_crawl(is_device: bool, is_upload: bool) {
    for (number, fate) in CRAWLING.into_iter().enumerate() {
        let (fleet, depots, member) = a_day_to_cross(is_device, is_upload);
        drop(fleet.served);
        simulate(async {
            let nodes = linked_together(&depots);
            let paths = nodes
                .iter()
                .zip([fate, fate, Fate::Lasts])
                .map(|(to, fate)| Path::to(to, fate))
                .collect_vec();
            link_to_any(&running(&member), &paths);
            assert!(holds_within(90, || has(&member, "106-599")).await, "{number}");
            let links = paths.iter().map(|path| path.links.load(Relaxed)).collect_vec();
            assert!(links[0] + links[1] <= 14 && links[2] > 0, "{number}: {links:?}");
        });
    }
}

#[test]
fn a_vans_download_leaves_paths_that_crawl() {
    leaves_paths_that_crawl(false, false);
}

#[test]
fn a_vans_upload_leaves_paths_that_crawl() {
    leaves_paths_that_crawl(false, true);
}

#[test]
fn a_devices_download_leaves_paths_that_crawl() {
    leaves_paths_that_crawl(true, false);
}

#[test]
fn a_devices_upload_leaves_paths_that_crawl() {
    leaves_paths_that_crawl(true, true);
}

#[test]
fn an_upload_settles_at_one_depot_if_every_path_crawls() {
    for fate in [Fate::CutAfter(12_000), Fate::SilentAfter(60_000)] {
        let (fleet, depots, van) = a_day_to_cross(false, true);
        drop(fleet.served);
        simulate(async {
            let paths = paths_to(&linked_together(&depots), fate);
            link_to_any(&running(&van), &paths);
            assert!(holds_within(300, || has(&depots[0], "106-599")).await);
            let sent = bytes_on(&paths, 0);
            assert!(2 * sent.iter().max().unwrap() > sent.iter().sum(), "{sent:?}");
        });
    }
}

fn attach_a_photo(replica: &Replica) -> crate::Reference {
    let photo = home(replica).attach("photo", &noise(1, 600_000)[..]).unwrap().0;
    home(replica).commit("").unwrap();
    photo
}

#[test]
fn a_photo_leaves_a_path_that_breaks_before_a_piece_has_crossed() {
    for (fate, is_upload) in
        [Fate::CutAfter(20_000), Fate::SilentAfter(20_000)].into_iter().cartesian_product([true, false])
    {
        let fleet = Fleet::with_keys(0);
        let (depots, van) = (depots_of(&fleet, 2), fleet.van("van-1"));
        let photo = attach_a_photo(if is_upload { &van } else { &fleet.depot });
        fleet.sync(&depots[1]);
        drop(fleet.served);
        if !is_upload {
            // With no server yet, this leaves the request and returns.
            van.attachments().fetch_by_server(&[photo], &|_| ()).unwrap();
        }
        simulate(async {
            let nodes = linked_together(&depots);
            link_to_any(&running(&van), &[Path::to(&nodes[0], fate), Path::to(&nodes[1], Fate::Lasts)]);
            let end = if is_upload { &depots[1] } else { &van };
            assert!(holds_within(45, || photos::has(end, &photo)).await, "{is_upload}");
        });
    }
}

#[test]
fn a_photo_goes_on_at_the_depot_that_has_its_pieces() {
    let fleet = Fleet::with_keys(0);
    let (depots, van) = (depots_of(&fleet, 3), fleet.van("van-1"));
    let photo = attach_a_photo(&van);
    drop(fleet.served);
    simulate(async {
        let paths = paths_to(&linked_together(&depots), Fate::CutAfter(200_000));
        link_to_any(&running(&van), &paths);
        assert!(holds_within(45, || photos::has(&depots[0], &photo)).await);
        assert_eq!(bytes_on(&paths, 0)[1..], [0, 0]);
    });
}

#[test]
fn links_that_carry_next_to_nothing_are_not_redialled_without_a_pause() {
    for bytes in [3000, 4000, 5000] {
        let (fleet, depots, van) = a_day_to_cross(false, false);
        drop(fleet.served);
        simulate(async {
            let paths = [Path::to(&running(&depots[0]), Fate::CutAfter(bytes))];
            link_to_any(&running(&van), &paths);
            sleep(Duration::from_secs(20)).await;
            let links = paths[0].links.load(Relaxed);
            assert!(links < 90, "{bytes}: {links}");
        });
    }
}

#[test]
fn a_van_whose_links_to_depots_get_nowhere_turns_to_its_neighbour() {
    for (fate, count) in [Fate::CutAfter(3000), Fate::SilentAfter(3000)].into_iter().cartesian_product([1, 3])
    {
        let fleet = Fleet::with_keys(0);
        let (depots, [van, neighbour]) =
            (depots_of(&fleet, count), ["van-1", "van-2"].map(|name| fleet.van(name)));
        drop(fleet.served);
        fleet.depot.integrate().unwrap();
        save_a_day(&van, 1);
        simulate(async {
            let (depots, node, neighbour) = (linked_together(&depots), running(&van), running(&neighbour));
            stay_linked(&neighbour, &depots[0]);
            stay_linked(&node, &neighbour);
            link_to_any(&node, &paths_to(&depots, fate));
            assert!(holds_within(60, || has(&van, "day 1")).await);
        });
    }
}

#[test]
fn a_backlog_whose_ids_alone_outlast_a_link_crosses_it() {
    const COMMITS: usize = 2000;
    let fleet = Fleet::with_keys(0);
    let van = fleet.van_on("van-1", &larch_store::MemoryDisk::new());
    drop(fleet.served);
    (0..COMMITS).for_each(|at| _ = commit_edit(&home(&van), Edit::put(key(at), "surveyed")));
    simulate(async {
        let paths = [Path::to(&running(&fleet.depot), Fate::CutAfter(30 * COMMITS as u64))];
        link_to_any(&running(&van), &paths);
        assert!(holds_within(60, || has(&fleet.depot, &key(COMMITS - 1))).await);
        assert!(bytes_on(&paths, 0)[0] < 300 * COMMITS as u64, "{:?}", bytes_on(&paths, 0));
    });
}

#[test]
fn vans_that_fall_back_on_each_other_go_on_dialling_the_depot() {
    let fleet = Fleet::with_keys(0);
    let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
    drop(fleet.served);
    simulate(async {
        let (depot, nodes) = (running(&fleet.depot), vans.each_ref().map(running));
        let back_at = Instant::now() + Duration::from_secs(100);
        for (van, other) in [(0, 1), (1, 0)].map(|(van, other)| (nodes[van].clone(), nodes[other].clone())) {
            let depot = depot.clone();
            tokio::spawn(async move {
                let dial = |number| {
                    std::future::ready(match number {
                        0 if Instant::now() < back_at => Err(Error::Peer("refused".into())),
                        0 => Ok(link_to(van.replica(), &depot)),
                        _ => Ok(link_to(van.replica(), &other)),
                    })
                };
                van.keep_linked(2, dial).await
            });
        }
        tokio::time::sleep_until(back_at).await;
        commit_edit(&home(&fleet.depot), Edit::put("news", "1"));
        assert!(holds_within(30, || vans.iter().all(|van| has(van, "news"))).await);
    });
}

#[test]
fn trees_are_compared_over_links_that_are_shorter_than_the_wait_for_a_depot() {
    let fleet = Fleet::with_keys(100);
    let van = fleet.van("van-1");
    commit_edit(&home(&fleet.depot), Edit::put("news", "1"));
    let neighbour = fleet.van("van-2");
    drop(fleet.served);
    std::fs::remove_dir_all(neighbour.dir().join("parcels")).unwrap();
    simulate(async {
        link_to_any(
            &running(&van),
            &[Path::to(&running(&neighbour), Fate::CutEvery(Duration::from_secs(4)))],
        );
        assert!(holds_within(20, || has(&van, "news")).await);
    });
}

fn device_of(fleet: &Fleet) -> Replica {
    let (invitation, only) =
        (fleet.depot.invite("device-1", Role::Van).unwrap(), KeyRange::prefix(b"106-").into());
    let dir = fleet.dir.path().join("device-1");
    Replica::clone_only(&fleet.served.address, dir, &invitation, &only, CloneOptions::default()).unwrap()
}

#[test]
fn a_device_keeps_or_finds_the_only_depot_that_has_its_mainline() {
    for first in [0, 1] {
        let fleet = Fleet::with_keys(10);
        let depots = depots_of(&fleet, 3);
        commit_edit(&home(&fleet.depot), Edit::put("106-office", "apart"));
        let device = device_of(&fleet);
        drop(fleet.served);
        simulate(async {
            let nodes = depots.iter().map(running).collect_vec();
            // They have met, and the first is then cut off.
            larch_core::replica::KnownDepots::note_meeting(&depots[0].session().unwrap()).unwrap();
            stay_linked(&nodes[1], &nodes[2]);
            let mut paths = paths_to(&nodes, Fate::Lasts);
            paths.rotate_left(first);
            link_to_any(&running(&device), &paths);
            for number in 0..30 {
                (0..3).for_each(|part| {
                    _ = commit_edit(&home(&depots[1]), Edit::put(key(3 * number + part), "far"))
                });
                home(&device).put(format!("106-{number}"), "surveyed").unwrap();
                sleep(Duration::from_secs(5)).await;
            }
            assert!(holds_within(10, || has(&device, "106-29")).await);
        });
    }
}

#[test]
fn a_lost_region_costs_a_member_seconds_whatever_it_was_doing() {
    for (is_device, is_waiting, seconds) in
        [(false, true, 7), (false, false, 12), (true, true, 7), (true, false, 12)]
    {
        let fleet = Fleet::with_keys(10);
        let depots = depots_of(&fleet, 4);
        let member = if is_device { device_of(&fleet) } else { fleet.van("van-1") };
        drop(fleet.served);
        simulate(async {
            let (paths, node) = (paths_to(&linked_together(&depots), Fate::Lasts), running(&member));
            link_to_any(&node, &paths);
            sleep(Duration::from_secs(300)).await;
            commit_edit(&home(&depots[3]), Edit::put("106-news", "1"));
            assert!(holds_within(10, || has(&member, "106-news")).await);
            sleep(Duration::from_secs(40)).await;
            paths[..3].iter().for_each(|path| path.is_dark.store(true, Relaxed));
            if is_waiting {
                commit_edit(&home(&member), Edit::put("106-own", "1"));
            }
            assert!(holds_within(seconds, || peers_of(&node) == "depot-4").await, "{is_device} {is_waiting}");
        });
    }
}

#[test]
fn a_device_leaves_a_path_that_cuts_every_call() {
    let fleet = Fleet::with_keys(10);
    let (depots, device) = (depots_of(&fleet, 2), device_of(&fleet));
    drop(fleet.served);
    simulate(async {
        let nodes = linked_together(&depots);
        for number in 0..500u32 {
            let value = larch_records::encoding::digest("a value", &number).to_string();
            home(&depots[0]).put(format!("106-{number:03}"), value).unwrap();
        }
        assert!(holds_within(60, || has(&depots[1], "106-499")).await);
        let paths = [Path::to(&nodes[0], Fate::CutAfter(3000)), Path::to(&nodes[1], Fate::Lasts)];
        link_to_any(&running(&device), &paths);
        assert!(holds_within(20, || has(&device, "106-499")).await);
    });
}

#[test]
fn a_cache_whose_ids_outlast_a_link_holds_up_neither_a_new_photo_nor_a_wait() {
    let fleet = Fleet::with_keys(0);
    let van = fleet.van("van-1");
    (0..1100).for_each(|n| _ = home(&van).attach(key(n), &noise(n, 20)[..]).unwrap());
    fleet.sync(&van);
    let photo = home(&van).attach("photo", &noise(1, 1000)[..]).unwrap().0;
    drop(fleet.served);
    simulate(async {
        let (paths, node) = ([Path::to(&running(&fleet.depot), Fate::CutAfter(60_000))], running(&van));
        link_to_any(&node, &paths);
        assert!(holds_within(30, || photos::has(&fleet.depot, &photo)).await);
        // Once the check has ended, nothing is left to cut the link.
        sleep(Duration::from_secs(30)).await;
        assert!(paths[0].links.load(Relaxed) < 10, "{:?}", paths[0].links);
    });
}

#[test]
fn a_wait_keeps_its_answers_across_a_cut_and_not_across_a_restore() {
    for is_restored in [false, true] {
        let fleet = Fleet::with_keys(0);
        let (van, backup) = (fleet.van("van-1"), fleet.dir.path().join("backup"));
        fleet.depot.back_up(&backup).unwrap();
        commit_edit(&home(&van), Edit::put("lot", "orchard"));
        drop(fleet.served);
        simulate(async {
            let (node, depot) = (running(&van), running(&fleet.depot));
            let first = link(&node, &depot);
            sleep(Duration::from_secs(5)).await;
            let wait = van.start_wait(Goal::Delivered).unwrap();
            sleep(Duration::from_secs(5)).await;
            first.abort();
            let depot = if is_restored { running(&Replica::open(&backup).unwrap()) } else { depot };
            let second = link(&node, &depot);
            sleep(Duration::from_secs(1)).await;
            second.abort();
            assert_eq!(wait.at_most(Duration::ZERO).unwrap(), !is_restored);
            stay_linked(&node, &depot);
            assert!(holds_within(60, || wait.at_most(Duration::ZERO).unwrap()).await);
            assert!(holds_within(30, || has(depot.replica(), "lot")).await);
        });
    }
}

#[test]
fn a_wait_does_not_take_one_depots_answers_to_another() {
    let fleet = Fleet::with_keys(0);
    let (depots, van) = (depots_of(&fleet, 2), fleet.van("van-1"));
    drop(fleet.served);
    simulate(async {
        let (node, [lost, left]) = (running(&van), [0, 1].map(|at| running(&depots[at])));
        let visit = async |depot, seconds| {
            let linked = link(&node, depot);
            sleep(Duration::from_secs(seconds)).await;
            linked.abort();
        };
        visit(&left, 1).await;
        commit_edit(&home(&van), Edit::put("lot", "orchard"));
        visit(&lost, 5).await;
        let wait = van.start_wait(Goal::Delivered).unwrap();
        visit(&lost, 5).await;
        visit(&left, 1).await;
        assert!(!wait.at_most(Duration::ZERO).unwrap());
        stay_linked(&node, &left);
        assert!(holds_within(60, || wait.at_most(Duration::ZERO).unwrap()).await);
    });
}

/// C3421, which is open.
#[test]
#[should_panic(expected = "the wait has kept a receipt from before the restore")]
fn a_wait_through_a_neighbour_begins_again_after_a_restore() {
    let fleet = Fleet::with_keys(0);
    let [van, neighbour] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let restored = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    commit_edit(&home(&van), Edit::put("lot", "orchard"));
    drop(fleet.served);
    simulate(async {
        let beside = running(&neighbour);
        stay_linked(&running(&van), &beside);
        let first = link(&beside, &running(&fleet.depot));
        sleep(Duration::from_secs(30)).await;
        let wait = van.start_wait(Goal::Delivered).unwrap();
        sleep(Duration::from_secs(30)).await;
        first.abort();
        link(&beside, &running(&restored));
        sleep(Duration::from_secs(1)).await;
        let is_over = wait.at_most(Duration::ZERO).unwrap();
        assert!(!is_over, "the wait has kept a receipt from before the restore");
    });
}

#[test]
fn a_van_behind_a_neighbour_hears_what_two_depots_have_now() {
    let fleet = Fleet::with_keys(1);
    let (depots, [near, far]) = (depots_of(&fleet, 2), ["van-1", "van-2"].map(|name| fleet.van(name)));
    fleet.sync(&depots[1]);
    fleet.sync(&near);
    let commit = commit_edit(&home(&far), Edit::put("lot", "orchard"));
    fleet.sync(&far);
    drop(fleet.served);
    let is_on_two_depots = |van: &Replica| {
        let session = van.session().unwrap();
        let mirrored = larch_core::replica::on_two_depots(&session, &van.roster(&session).unwrap());
        mirrored.unwrap().has_merged(&session, commit).unwrap()
    };
    simulate(async {
        let (nodes, near) = (linked_together(&depots), running(&near));
        stay_linked(&running(&far), &near);
        sleep(Duration::from_secs(20)).await;
        stay_linked(&near, &nodes[0]);
        assert!(holds_within(30, || is_on_two_depots(&far)).await);
    });
}
