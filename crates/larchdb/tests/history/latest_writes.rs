//! In any order of integration, mainline holds each key's latest writes: those that no other has replaced.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::collections::{BTreeMap, BTreeSet};

use larch_store::MemoryDisk;
use larchdb::{Bytes, CommitId, Edit, Replica, Snapshot};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use support::*;

const CREWS: usize = 4;

/// Commits are numbered as they are made. Each branch, and each commit, has seen a set of them.
#[derive(Default)]
struct Model {
    commits: Vec<(BTreeSet<usize>, Vec<Write>)>,
    ids: BTreeMap<CommitId, usize>,
    crews: [BTreeSet<usize>; CREWS],
    main: BTreeSet<usize>,
}

struct Write {
    edit: Edit,
    /// The values that its branch showed.
    shown: Vec<Option<Bytes>>,
}

impl Model {
    fn states(&self) -> BTreeMap<Bytes, Vec<Option<Bytes>>> {
        let writes = || self.main.iter().flat_map(|&n| self.commits[n].1.iter().map(move |write| (n, write)));
        let mut states: BTreeMap<Bytes, BTreeSet<_>> = BTreeMap::new();
        for (number, Write { edit, .. }) in writes() {
            if !writes().any(|(other, later)| {
                later.edit.key == edit.key
                    && self.commits[other].0.contains(&number)
                    && later.shown.contains(&edit.value)
            }) {
                states.entry(edit.key.clone()).or_default().insert(edit.value.clone());
            }
        }
        states
            .into_iter()
            .map(|(key, sides)| (key, Vec::from_iter(sides)))
            .filter(|(_, sides)| sides != &[None])
            .collect()
    }

    /// Whether the edit returns its key to what it was before a pending write. That may be a put-back.
    fn goes_back(&self, branch: &Snapshot, edit: &Edit) -> bool {
        let pending = branch.log().unwrap().map(Result::unwrap).filter(|entry| !entry.in_mainline);
        let mut writes =
            pending.filter_map(|entry| self.ids.get(&entry.id)).flat_map(|&n| &self.commits[n].1);
        writes.any(|write| write.edit.key == edit.key && write.shown == [edit.value.clone()])
    }
}

fn crew(number: usize) -> String {
    format!("crew-{number}")
}

/// Random edits and merges. Values come from a small set, so keys return to earlier values.
fn play(
    replica: &Replica,
    rng: &mut ChaCha8Rng,
    values: &[Option<Bytes>],
    puts_back: bool,
    check: impl Fn(&Model),
) {
    let mut model = Model::default();
    let crews: Vec<_> = (0..CREWS).map(|n| replica.create_branch(&crew(n), "main").unwrap()).collect();
    for _ in 0..40 {
        let (own, other) = (rng.random_range(0..CREWS), rng.random_range(0..CREWS));
        match rng.random_range(0..10) {
            0..5 => {
                let before = crews[own].snapshot().unwrap();
                let edits = (0..3).choose_multiple(rng, 2).into_iter();
                let mut edits: Vec<_> = edits
                    .map(|n| Edit { key: key(n).into(), value: values.choose(rng).unwrap().clone() })
                    .collect();
                let all = states(&before);
                let shown = |edit: &Edit| all.get(&edit.key).cloned().unwrap_or(vec![None]);
                edits.retain(|edit| {
                    shown(edit) != [edit.value.clone()] && (puts_back || !model.goes_back(&before, edit))
                });
                crews[own].resolving().save(edits.clone()).unwrap();
                let commit = crews[own].commit("").unwrap();
                assert_eq!(commit.is_some(), !edits.is_empty());
                model.ids.extend(commit.map(|id| (id, model.commits.len())));
                let writes = edits.into_iter().map(|edit| Write { shown: shown(&edit), edit });
                model.commits.push((model.crews[own].clone(), writes.collect()));
                model.crews[own].insert(model.commits.len() - 1);
            }
            5 | 6 => {
                crews[own].merge(&crew(other)).unwrap();
                model.crews[own].extend(model.crews[other].clone());
            }
            7 => {
                crews[own].merge("main").unwrap();
                model.crews[own].extend(model.main.clone());
            }
            _ => {
                home(replica).merge(&crew(own)).unwrap();
                model.main.extend(model.crews[own].clone());
                check(&model);
            }
        }
    }
}

fn assert_order_is_immaterial(disk: &MemoryDisk, rng: &mut ChaCha8Rng, seed: u64) {
    let finish = |rng: &mut ChaCha8Rng| {
        let copy = in_memory(&disk.copy());
        let mut order = Vec::from_iter(0..CREWS);
        order.shuffle(rng);
        for number in order {
            home(&copy).merge(&crew(number)).unwrap();
        }
        main_of(&copy).origin()
    };
    assert_eq!(finish(rng), finish(rng), "seed {seed}");
}

#[test]
fn mainline_holds_the_latest_writes_whatever_the_order() {
    let values = [None, Some("a".into()), Some("b".into()), Some(vec![b'c'; 9000].into())];
    for seed in 0..150 {
        let (disk, mut rng) = (MemoryDisk::new(), ChaCha8Rng::seed_from_u64(seed));
        let replica = in_memory(&disk);
        play(&replica, &mut rng, &values, false, |model| {
            assert_eq!(states(&main_of(&replica)), model.states(), "seed {seed}")
        });
        assert_order_is_immaterial(&disk, &mut rng, seed);
    }
}

#[test]
fn merging_by_field_does_not_depend_on_the_order() {
    let value =
        |n: u32| Some(format!(r#"{{"a":{},"in":{{"b":{},"c":{}}}}}"#, n & 1, n >> 1 & 1, n >> 2).into());
    let values: Vec<_> = (0..8).map(value).collect();
    for seed in 0..150 {
        let (disk, mut rng) = (MemoryDisk::new(), ChaCha8Rng::seed_from_u64(seed));
        let replica = in_memory(&disk);
        replica.set_merges_fields(true).unwrap();
        home(&replica).save((0..3).map(|n| Edit { key: key(n).into(), value: values[0].clone() })).unwrap();
        play(&replica, &mut rng, &values, true, |_| {});
        assert_order_is_immaterial(&disk, &mut rng, seed);
    }
}
