use larch_store::{Batch, Damage, Disk, Record};
use larch_transfer::{Error, repair};
use larch_tree::{Kind::Value, Link, Nodes};
use larch_workload::{Kind, Random};

use crate::rig::{Replica, Shape, mutate, noise, put, through, workload};

/// Long keys make a tall tree, and the larger value has two levels of inner nodes.
fn sound() -> Replica {
    let random = &mut Random::new(1);
    let entry = |index| put([format!("{index:03}").into(), noise(random, 1000)].concat(), noise(random, 40));
    let replica = Replica::with((0..300).map(entry));
    replica.edit([put("150 scan", noise(random, 5_000)), put("151 scan", noise(random, 1_700_000))]);
    replica
}

/// The nodes of the head, from left to right.
fn links(replica: &Replica) -> Vec<Link> {
    let (session, mut links) = (replica.store.session().unwrap(), Vec::from_iter(replica.head().root()));
    let mut next = 0;
    while let Some(link) = links.get(next) {
        links.extend(session.read(link).unwrap().children());
        next += 1;
    }
    links
}

/// A copy in which `link` is damaged. A leaf's bytes and a child's hash are random, so they are stored as they are.
fn damaged(sound: &Replica, link: &Link) -> (Replica, Vec<Damage>) {
    let (disk, node) = (sound.disk.copy(), sound.store.session().unwrap().read(link).unwrap());
    let after_hash = if node.level() > 0 { 8 } else { 0 };
    let tail = &node.canonical()[node.canonical().len() - after_hash - 24..][..24];
    for file in disk.files() {
        let bytes = disk.read(&file, u64::MAX).unwrap();
        for (at, _) in bytes.windows(tail.len()).enumerate().filter(|(_, window)| *window == tail) {
            disk.flip(&file, at as u64).unwrap();
        }
    }
    let van = Replica::open(disk);
    let damaged = van.store.verify().unwrap().damaged;
    assert!(damaged.iter().any(|damage| damage.link == *link), "{link:?}");
    (van, damaged)
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_node_is_mended_from_another_version_that_shares_it() {
    let sound = sound();
    let newer = sound.copy();
    // Keys at the front shift every rank and most indexes.
    newer.edit((0..200).map(|index| put(format!(" {index:03}{}", "x".repeat(900)), "")));
    let shared: Vec<_> = links(&newer).into_iter().map(|link| link.hash).collect();
    let links = links(&sound);
    for kind in [(false, 0), (false, 1), (true, 0), (true, 1), (true, 2)] {
        let mut of_kind =
            links.iter().filter(|it| (it.kind == Value, it.level) == kind && shared.contains(&it.hash));
        for link in [of_kind.next(), of_kind.next_back()].into_iter().flatten() {
            let (van, damaged) = damaged(&sound, link);
            assert_eq!(repair(&van.store, &newer.connect(Shape::default()), &damaged).await.unwrap(), 1);
            van.disk.crash(1);
            Replica::open(van.disk).assert_holds_the_same_as(&sound);
        }
        assert!(
            links.iter().any(|it| (it.kind == Value, it.level) == kind && shared.contains(&it.hash)),
            "{kind:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_root_is_mended_from_the_same_version() {
    let sound = sound();
    let (van, damaged) = damaged(&sound, &links(&sound)[0]);
    assert_eq!(repair(&van.store, &sound.connect(Shape::default()), &damaged).await.unwrap(), 1);
    van.assert_holds_the_same_as(&sound);
}

#[tokio::test(start_paused = true)]
async fn a_peer_without_the_node_or_with_a_false_one_mends_nothing() {
    let (sound, mut random) = (sound(), Random::new(3));
    let (van, damaged) = damaged(&sound, &links(&sound)[40]);
    let stranger = workload(Kind::Scattered, 1_000).1.connect(Shape::default());
    assert_eq!(repair(&van.store, &stranger, &damaged).await.unwrap(), 0);
    let liar = through(sound.connect(Shape::default()), move |_, reply| {
        [&reply[..20], &mutate(&mut random, &reply[20..]), &[0; 8]].concat().into()
    });
    assert!(matches!(repair(&van.store, &liar, &damaged).await, Err(Error::Protocol(_))));
    assert_eq!(van.store.verify().unwrap().damaged, damaged);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_found_in_any_of_thousands_of_records() {
    let sound = sound();
    // The van's record is `head`, so one name lies before where the search starts, and one after.
    for name in ["commit/2500", "tag/2500"] {
        let (van, damaged) = damaged(&sound, &links(&sound)[40]);
        let (peer, mut batch) = (sound.copy(), Batch::default());
        let session = peer.store.session().unwrap();
        session.scan(b"").for_each(|found| batch.remove(found.unwrap().0));
        for (kind, number) in ["commit", "tag"].into_iter().flat_map(|kind| (0..3000).map(move |n| (kind, n)))
        {
            batch.set(format!("{kind}/{number:04}"), Record::default());
        }
        batch.set(name, Record { trees: vec![sound.head()], ..Record::default() });
        session.commit(batch).unwrap();
        assert_eq!(repair(&van.store, &peer.connect(Shape::default()), &damaged).await.unwrap(), 1);
        van.assert_holds_the_same_as(&sound);
    }
}
