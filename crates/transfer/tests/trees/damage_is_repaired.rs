use std::collections::HashSet;

use larch_store::Damage;
use larch_transfer::{Error, repair};
use larch_tree::Kind::Value;
use larch_workload::{Kind, Random};

use crate::rig::{Replica, Shape, mutate, noise, put, through, workload};

/// Long keys make a third of the nodes inner ones, and the large value has inner nodes of its own.
fn sound() -> Replica {
    let random = &mut Random::new(1);
    let entries: Vec<_> = (0..300).map(|index| put(format!("{index:03}"), noise(random, 20))).collect();
    let replica = Replica::with(
        entries
            .into_iter()
            .map(|entry| put([&entry.key[..], &noise(random, 1000)].concat(), entry.value.unwrap())),
    );
    replica.edit([put("150 scan", noise(random, 20_000)), put("151 scan", noise(random, 1_700_000))]);
    replica
}

/// A copy with one byte flipped, if that damages a node of the head.
fn flipped(sound: &Replica, random: &mut Random) -> Option<(Replica, Vec<Damage>)> {
    let disk = sound.disk.copy();
    let files = disk.files();
    let (file, reach) =
        (&files[random.below(files.len() as u64) as usize], random.pick(&[400_000, disk.used_bytes()]));
    disk.flip(file, random.below(reach)).ok()?;
    let store = larch_store::Store::open(std::sync::Arc::new(disk.clone()), "/store".as_ref()).ok()?;
    let damaged = store.verify().ok()?.damaged;
    (!damaged.is_empty()).then_some((Replica { disk, store }, damaged))
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_node_is_mended_from_another_version() {
    let (sound, random) = (sound(), &mut Random::new(2));
    let newer = sound.copy();
    // Keys at the front shift every rank and most indexes.
    newer.edit((0..200).map(|index| put(format!(" {index:03}{}", "x".repeat(900)), "")));
    let (same, newer) = (sound.connect(Shape::default()), newer.connect(Shape::default()));
    let (mut kinds, mut tries) = (HashSet::new(), 0..20_000);
    while kinds.len() < 4 {
        assert!(tries.next().is_some(), "mended only {kinds:?}");
        let Some((van, damaged)) = flipped(&sound, random) else { continue };
        if repair(&van.store, &newer, &damaged).await.unwrap() == damaged.len() {
            kinds.extend(damaged.iter().map(|damage| (damage.link.kind == Value, damage.link.level > 0)));
        } else {
            assert!(repair(&van.store, &same, &van.store.verify().unwrap().damaged).await.unwrap() > 0);
        }
        van.disk.crash(1);
        Replica::open(van.disk).assert_holds_the_same_as(&sound);
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_without_the_node_or_with_a_false_one_mends_nothing() {
    let (sound, mut random) = (sound(), Random::new(3));
    let (van, damaged) = std::iter::repeat_with(|| flipped(&sound, &mut random)).flatten().next().unwrap();
    let stranger = workload(Kind::Scattered, 1_000).1.connect(Shape::default());
    assert_eq!(repair(&van.store, &stranger, &damaged).await.unwrap(), 0);
    let liar = through(sound.connect(Shape::default()), move |_, reply| {
        [&reply[..20], &mutate(&mut random, &reply[20..])].concat().into()
    });
    assert!(matches!(repair(&van.store, &liar, &damaged).await, Err(Error::Protocol(_))));
    assert_eq!(van.store.verify().unwrap().damaged.len(), damaged.len());
}
