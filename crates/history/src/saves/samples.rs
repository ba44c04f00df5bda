//! Random logs of saves, for tests here and in the crates above.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_store::{MemoryDisk, Session, Store};
use larch_tree::MAX_KEY;
use larch_workload::Random;

use super::{Heading, Note, Saves};
use crate::{Change, Side, Slice, State, Version};

pub fn session() -> Session {
    Store::create(std::sync::Arc::new(MemoryDisk::new()), "/store".as_ref()).unwrap().session().unwrap()
}

pub fn any_version(session: &Session, random: &mut Random, base: Version) -> Version {
    let state = |kind: u64| {
        let side = |value: Option<&[u8]>| Side::by(value.map(Bytes::copy_from_slice), "van", Slice::ENTRY);
        match kind {
            0 | 1 => State::Settled(None),
            2 => State::Settled(Some(Bytes::new())),
            3 | 4 => State::Settled(Some(vec![kind as u8; 300].into())),
            5 => {
                State::from_sides(vec![side(None), side(Some(b"short"))]).with_base(Some(Some("base".into())))
            }
            _ => State::from_sides(vec![side(Some(&[7; 20_000])), side(Some(b"short"))]),
        }
    };
    let key =
        |number: u64| Bytes::from(vec![number as u8 % 2; [1, 2, 9, 200, 201, MAX_KEY][number as usize / 2]]);
    let count = [1, 1, 2, 20][random.below(4) as usize];
    let states = BTreeMap::from_iter((0..count).map(|_| (key(random.below(12)), state(random.below(7)))));
    base.apply(session, states.into_iter().map(Ok)).unwrap()
}

pub fn heading(number: usize) -> Heading {
    let note = Note { salt: [1; 16], person: Some("Ada".into()), message: Some(format!("save {number}")) };
    Heading { time: 1000 - number as u64 % 3, note: (number % 4 == 3).then_some(note) }
}

/// The log after random saves and undos, with the versions that the remaining saves made.
pub fn any_saves(session: &Session, seed: u64) -> (Saves, Change, Vec<Version>) {
    let mut random = Random::new(seed);
    let (mut saves, mut versions) =
        (Saves::default(), vec![any_version(session, &mut random, Version::default())]);
    let net = |versions: &[Version]| Change { before: versions[0], after: versions[versions.len() - 1] };
    while versions.len() < 2 + seed as usize % 12 {
        let so_far = net(&versions);
        let after = any_version(session, &mut random, so_far.after);
        if versions.len() > 2 && random.below(3) == 0 {
            versions.pop();
            saves = saves.truncated(session, versions.len() as u32 - 1, net(&versions)).unwrap();
        } else if after != so_far.after {
            if versions.len() > 1 {
                saves = if saves.is_empty() { Saves::first(session, heading(0)).unwrap() } else { saves };
                saves = saves.with_save(session, so_far, after, heading(versions.len() - 1)).unwrap();
            }
            versions.push(after);
        }
    }
    (saves, net(&versions).sparse(session).unwrap(), versions)
}
