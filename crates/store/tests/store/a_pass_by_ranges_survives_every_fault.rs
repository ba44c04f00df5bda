//! A step is applied by ranges in two runs, as a van does it, while collection runs. Whatever fails meanwhile, each
//! record holds the whole of one tree or of the next, and the step can then be finished.

use std::sync::LazyLock;

use larch_store::{Batch, Error, MemoryDisk, Result, Store};
use larch_tree::{Edit, MemoryNodes, Nodes, RangeOfEdits, Tree};

use crate::support::*;

const KEYS: u32 = 2400;
const RANGES: u32 = 6;
const RUNS: [[u32; 2]; 2] = [[0, RANGES / 2], [RANGES / 2, RANGES]];

/// Some of the base's keys, whose new values are made from their old ones.
struct Part(Tree, u32);

impl RangeOfEdits for Part {
    type Notes = u32;
    type Error = Error;

    fn weight(&self) -> usize {
        1
    }

    fn edits(self, nodes: &dyn Nodes) -> Result<(Vec<Edit>, u32)> {
        let ranks =
            (0..u64::from(KEYS)).skip((self.1 * KEYS / RANGES) as usize).take((KEYS / RANGES) as usize);
        let found = self.0.select_many(nodes, &Vec::from_iter(ranks.step_by(13)))?;
        let edits = found.into_iter().enumerate().map(|(index, (key, old))| match index % 10 {
            3 => Edit { key, value: None },
            7 => Edit::put([&key[..], b"/new"].concat(), old.repeat(30)),
            _ => Edit::put(key, Vec::from_iter(old.iter().rev().copied())),
        });
        Ok((edits.collect(), self.1))
    }
}

/// The contents before the step and after each run, as the ordinary writer makes them in memory.
static EXPECTED: LazyLock<[(Tree, Contents); 3]> = LazyLock::new(|| {
    let (nodes, base) = (MemoryNodes::new(), entries(0..KEYS, 0));
    let base =
        Tree::EMPTY.apply(&nodes, base.into_iter().map(|(key, value)| Ok(Edit::put(key, value)))).unwrap();
    [0, RANGES / 2, RANGES].map(|count| {
        let edits = (0..count).flat_map(|number| Part(base, number).edits(&nodes).unwrap().0);
        let tree = base.apply(&nodes, edits.map(Ok)).unwrap();
        (tree, tree.range(&nodes, larch_tree::KeyRange::ALL).map(Result::unwrap).collect())
    })
});

/// A disk with the base, and some garbage in the same segments, so that collection has to rewrite them.
fn evening() -> MemoryDisk {
    let (disk, store) = new_store();
    save(
        &store,
        "head",
        &entries(0..KEYS, 0).into_iter().chain(entries(0..KEYS / 4, 1).into_iter().step_by(20)).collect(),
    )
    .unwrap();
    save(&store, "head", &entries(0..KEYS / 4, 0)).unwrap();
    disk
}

/// Commits the run after `done` others. The collection in its midst may fail, as a server's may.
fn run(store: &Store, collector: &Store, done: usize) -> Result<()> {
    let (session, mut batch) = (store.session()?, Batch::default());
    let base = tree_of(&session, "head")?;
    let so_far = if done == 0 { base } else { tree_of(&session, "applying")? };
    let [first, end] = RUNS[done];
    let parts = (first..end).map(|number| Ok(Part(base, number)));
    let made = so_far.apply_by_ranges(&session, parts, |_, number| {
        _ = (number == first).then(|| collector.collect());
        Ok(Vec::new())
    })?;
    batch.remove("applying");
    batch.set(if end == RANGES { "head" } else { "applying" }, holding(made));
    session.commit(batch)
}

/// Goes on from `done` runs until something fails, and says how many have been acknowledged.
fn run_from(store: &Store, collector: &Store, done: usize) -> (usize, Result<()>) {
    let failed = (done..RUNS.len()).find_map(|done| Some((done, Err(run(store, collector, done).err()?))));
    failed.unwrap_or_else(|| (RUNS.len(), collector.collect().map(drop)))
}

/// How many runs the store holds. Those are all that were acknowledged, and at most one more.
#[track_caller]
fn assert_whole(store: &Store, acknowledged: usize) -> usize {
    let session = store.session().unwrap();
    let [head, applying] = ["head", "applying"].map(|name| tree_of(&session, name).unwrap());
    let held = if applying.is_empty() { if head == EXPECTED[0].0 { 0 } else { 2 } } else { 1 };
    assert!((acknowledged..=acknowledged + 1).contains(&held), "{held} held, {acknowledged} acknowledged");
    for (tree, expected) in [(head, held / 2 * 2)].into_iter().chain((held == 1).then_some((applying, 1))) {
        assert!((tree, read(&session, tree).unwrap()) == EXPECTED[expected], "a wrong tree");
    }
    assert_sound(store);
    held
}

/// Finishes the step, which must then outlast a power cut.
#[track_caller]
fn finish(disk: &MemoryDisk, store: &Store, acknowledged: usize, seed: u64) {
    run_from(store, store, assert_whole(store, acknowledged)).1.unwrap();
    disk.crash(seed);
    assert_whole(&open(disk).unwrap(), RUNS.len());
}

/// Plans a fault at each operation in turn, until the step ends before it. Collection is by the same process or by
/// another, in turn.
fn at_every_operation(plan: fn(&MemoryDisk, u64), recover: impl Fn(&MemoryDisk, Store, usize, u64)) {
    let evening = evening();
    for operation in 0.. {
        let disk = evening.copy();
        let store = open(&disk).unwrap();
        let collector = if operation % 2 == 0 { store.clone() } else { open(&disk).unwrap() };
        let before = disk.operations();
        plan(&disk, operation);
        let (acknowledged, _) = run_from(&store, &collector, 0);
        if disk.operations() - before <= operation {
            return assert!(operation > 100 && acknowledged == RUNS.len(), "{operation} operations");
        }
        drop(collector);
        recover(&disk, store, acknowledged, operation);
    }
}

fn on_two_cores(test: impl FnOnce() + Send) {
    rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap().install(test);
}

#[test]
fn the_power_fails_at_every_operation() {
    on_two_cores(|| {
        at_every_operation(MemoryDisk::power_off_after, |disk, _, acknowledged, seed| {
            disk.crash(seed);
            finish(disk, &open(disk).unwrap(), acknowledged, seed);
        });
    });
}

#[test]
fn any_one_operation_fails_and_the_same_process_goes_on() {
    on_two_cores(|| {
        at_every_operation(MemoryDisk::fail_after, |disk, store, acknowledged, seed| {
            // A commit whose sync failed may still take effect, with the next one.
            store.session().unwrap().commit(Batch::default()).unwrap();
            finish(disk, &store, acknowledged, seed);
        });
    });
}

#[test]
fn the_disk_fills_at_any_point() {
    on_two_cores(|| {
        let (evening, mut refusals) = (evening(), [0; RUNS.len()]);
        for room in (0..1200).step_by(17) {
            let disk = evening.copy();
            let store = open(&disk).unwrap();
            disk.set_capacity(Some(disk.used_bytes() + room * 1024));
            let (acknowledged, outcome) = run_from(&store, &store, 0);
            assert!(matches!(outcome, Ok(()) | Err(Error::Full)), "{outcome:?}");
            refusals.get_mut(acknowledged).into_iter().for_each(|count| *count += 1);
            // What the failed run wrote can be freed on the full disk, and none of what it began from.
            store.collect().unwrap();
            assert_eq!(assert_whole(&store, acknowledged), acknowledged);
            disk.set_capacity(None);
            finish(&disk, &store, acknowledged, room);
        }
        assert!(refusals.iter().all(|&count| count > 3), "{refusals:?}");
    });
}
