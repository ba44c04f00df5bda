//! A sweep finds just what each job would have read, and leaves the jobs and the writer nothing to read again.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Disk, LEGS, MemoryDisk, Options, OsDisk, Record, Session, Store, SweepRoom, Wanted};
use larch_tree::{Edit, Nodes, Tree};
use larch_workload::{Kind, Workload};

use crate::support::{DIR, segments, set};

const KEYS: u64 = 60_000;
const PLENTY: SweepRoom = SweepRoom { found: u64::MAX, kept: u64::MAX };

/// A tree, a close relative in which every rank has moved, a far lower one, and an empty one.
fn create(disk: Arc<dyn Disk>, dir: &Path, kind: Kind) -> Vec<Tree> {
    let keys = if kind == Kind::Large { 2000 } else { KEYS };
    let (session, all) = (Store::create(disk, dir).unwrap().session().unwrap(), Workload::new(kind, keys, 1));
    let first = |count| all.records(0..count).map(|(key, value)| Edit::put(key, value));
    let tree = Tree::EMPTY.apply(&session, first(keys).map(Ok)).unwrap();
    let relative = tree.apply(&session, first(7).map(|it| Ok(Edit::delete(it.key)))).unwrap();
    let trees = vec![tree, relative, Tree::EMPTY.apply(&session, first(90).map(Ok)).unwrap(), Tree::EMPTY];
    set(&session, "head", Record { trees: trees.clone(), ..Record::default() }).unwrap();
    trees
}

fn open(disk: Arc<dyn Disk>, dir: &Path) -> Session {
    Store::open_with(disk, dir, Options::default()).unwrap().session().unwrap()
}

/// Twelve jobs, some of which want the same ranks.
fn jobs(trees: &[Tree]) -> Vec<(Tree, Vec<u64>, Wanted)> {
    let job = |(tree, stride): (&Tree, usize)| {
        let ranks = Vec::from_iter((0..tree.len()).step_by(stride));
        let disorderly = ranks.iter().rev().chain(&ranks).copied().chain([tree.len(), u64::MAX]).collect();
        (*tree, ranks, Wanted::new(*tree, disorderly))
    };
    trees.iter().cycle().zip(60..72).map(job).collect()
}

fn wanted(jobs: &[(Tree, Vec<u64>, Wanted)]) -> Vec<&Wanted> {
    jobs.iter().map(|(.., wanted)| wanted).collect()
}

#[test]
fn cold_files_give_the_right_entries_with_any_room() {
    for kind in [Kind::Scattered, Kind::Text, Kind::Large] {
        let dir = tempfile::tempdir().unwrap();
        let trees = create(Arc::new(OsDisk), dir.path(), kind);
        for room in [PLENTY, SweepRoom { found: 1000, kept: 300_000 }, SweepRoom { found: 0, kept: 0 }] {
            for segment in std::fs::read_dir(dir.path().join("segments")).unwrap() {
                let file = std::fs::File::open(segment.unwrap().path()).unwrap();
                rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
            let (session, jobs) = (open(Arc::new(OsDisk), dir.path()), jobs(&trees));
            let _kept = [(5, 0..9), (12, 9..LEGS), (12, 0..9)]
                .map(|(count, legs)| session.sweep(&wanted(&jobs[..count]), legs, room));
            for (tree, ranks, wanted) in &jobs {
                assert_eq!(wanted.ranks_by_leg().iter().sum::<usize>(), ranks.len());
                let found = tree.select_many(&wanted.over(&session), ranks).unwrap();
                assert!(found == tree.select_many(&session, ranks).unwrap(), "{kind} {room:?}");
            }
            let (other, ranks) = (trees[1], &jobs[0].1[..9]);
            let found = other.select_many(&jobs[0].2.over(&session), ranks).unwrap();
            assert!(found == other.select_many(&session, ranks).unwrap());
        }
    }
}

#[test]
fn nothing_is_read_again_until_it_is_let_go() {
    let (disk, dir) = (MemoryDisk::new(), Path::new(DIR));
    let jobs = jobs(&create(Arc::new(disk.clone()), dir, Kind::Text));
    let reads_of = |work: &mut dyn FnMut()| {
        let before = disk.reads();
        work();
        disk.reads() - before
    };
    let (session, mut kept) = (open(Arc::new(disk.clone()), dir), Vec::new());
    let (tree, ranks, own) = &jobs[0];
    let reads = reads_of(&mut || {
        kept = Vec::from([7..LEGS, 0..7].map(|legs| session.sweep(&wanted(&jobs), legs, PLENTY)))
    });
    assert!(reads < ranks.len() as u64 / 2, "{reads} reads for six jobs of about {} ranks", ranks.len());

    let reads_in = |nodes: &dyn Nodes| reads_of(&mut || drop(tree.select_entries(nodes, ranks).unwrap()));
    assert_eq!(reads_in(&*session.for_one_pass().unwrap()), 0);
    drop(kept);
    assert_eq!(reads_in(&own.over(&session)), 0);
    assert_ne!(reads_in(&*session.for_one_pass().unwrap()), 0);
}

#[test]
fn damage_is_left_for_the_job_to_report() {
    let (disk, dir) = (MemoryDisk::new(), Path::new(DIR));
    let tree = create(Arc::new(disk.clone()), dir, Kind::Scattered)[0];
    let all = Vec::from_iter(0..tree.len());
    let expected = tree.select_many(&open(Arc::new(disk.clone()), dir), &all).unwrap();
    let leaves = segments(&disk).into_iter().max_by_key(|it| disk.file_len(it).unwrap()).unwrap();
    disk.flip(&leaves, disk.file_len(&leaves).unwrap() / 2).unwrap();

    let (session, wanted) = (open(Arc::new(disk), dir), Wanted::new(tree, all.clone()));
    let _kept = session.sweep(&[&wanted], 0..LEGS, PLENTY);
    let outcomes = all.chunks(100).zip(expected.chunks(100)).map(|(ranks, expected)| {
        tree.select_many(&wanted.over(&session), ranks).map(|found| assert!(found == expected))
    });
    assert!(matches!(outcomes.filter(Result::is_err).count(), 1 | 2));
}
