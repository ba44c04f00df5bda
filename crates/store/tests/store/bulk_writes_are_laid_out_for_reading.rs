//! Parents and leaves go to different segments, which are sealed in a safe order. A footer is read only once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use larch_store::{Disk, MemoryDisk, Options, Result, Session, Store};
use larch_tree::{Link, Nodes, Tree};

use crate::support::*;

/// A row is an offset, a length and a fingerprint. Two trailers follow the last.
const ROW: u64 = 14;
const TRAILERS: u64 = 32;

/// Some leaves have large values, so nodes of either kind are children of both.
fn mixed(part: u32, version: u64) -> Contents {
    let mut contents = entries(part * 250..(part + 1) * 250, version);
    let large = entries(0..60, version + u64::from(part)).into_values().flatten().collect();
    contents.insert(format!("key/{:08}/large", part * 250 + 9).into(), large);
    contents
}

/// The nodes in each bulk segment that a tree uses.
fn by_segment(session: &Session, tree: Tree) -> BTreeMap<PathBuf, Vec<(Link, bool)>> {
    let (mut found, mut links) = (BTreeMap::<_, Vec<_>>::new(), Vec::from_iter(tree.root()));
    while let Some(link) = links.pop() {
        let (node, segment) = (Nodes::read(session, &link).unwrap(), link.place.0 >> 20);
        links.extend(node.children());
        if segment % 2 == 1 {
            let path = format!("{DIR}/segments/{segment:010}").into();
            found.entry(path).or_default().push((link, !node.places().is_empty()));
        }
    }
    found
}

#[test]
fn no_bulk_segment_holds_both_parents_and_childless_nodes() {
    let (_, store) = new_store();
    let tree = save(&store, "head", &(0..20).flat_map(|part| mixed(part, 0)).collect()).unwrap();
    let segments = by_segment(&store.session().unwrap(), tree);
    let kinds =
        segments.values().map(|nodes| Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|it| it.1))));
    assert_eq!(BTreeSet::from_iter(kinds), [vec![false], vec![true]].into());
}

/// Two sessions write in turn, so one segment of parents outlasts several of leaves. Each commits while the other
/// is under way.
fn write_in_turn(store: &Store, acknowledged: &mut [u32; 2]) -> Result<()> {
    let (sessions, mut trees) = ([store.session()?, store.session()?], [Tree::EMPTY; 2]);
    for part in 0..5 {
        for (writer, session) in sessions.iter().enumerate() {
            trees[writer] = write(session, trees[writer], &mixed(part, writer as u64))?;
            if part == 4 || part == 2 + writer as u32 {
                set(session, &writer.to_string(), holding(trees[writer]))?;
                acknowledged[writer] = part + 1;
            }
        }
    }
    Ok(())
}

#[test]
fn power_fails_at_every_operation_of_two_bulk_writers() {
    for operation in 0.. {
        let ((disk, store), mut acknowledged) = (new_store(), [0; 2]);
        disk.power_off_after(operation);
        let outcome = write_in_turn(&store, &mut acknowledged);
        disk.crash(operation);
        let store = open(&disk).unwrap();
        assert_sound(&store);
        for (writer, least) in acknowledged.into_iter().enumerate() {
            let held = load(&store, &writer.to_string()).unwrap();
            let whole = |parts| (0..parts).flat_map(|part| mixed(part, writer as u64)).collect::<Contents>();
            assert!((least..=5).any(|parts| held == whole(parts)), "after operation {operation}");
        }
        if outcome.is_ok() {
            break;
        }
    }
}

/// A store with too small a cache for any node, and a segment with many blocks of rows.
fn with_a_long_footer() -> (MemoryDisk, Store, Contents, PathBuf, Vec<(Link, bool)>) {
    let (disk, options) =
        (MemoryDisk::new(), Options { cache_bytes: 16 << 10, segment_bytes: 16 << 20, ..TINY });
    let store = Store::create_with(Arc::new(disk.clone()), Path::new(DIR), options).unwrap();
    let contents = entries(0..30_000, 0);
    let tree = save(&store, "head", &contents).unwrap();
    let segments = by_segment(&store.session().unwrap(), tree);
    let (path, leaves) = segments.into_iter().max_by_key(|(_, nodes)| nodes.len()).unwrap();
    store.release_memory();
    (disk, store, contents, path, leaves)
}

#[test]
fn a_few_scattered_reads_bring_in_a_whole_footer_for_good() {
    let (disk, store, contents, path, leaves) = with_a_long_footer();
    let session = store.session().unwrap();
    let tree = tree_of(&session, "head").unwrap();
    let keys: Vec<Bytes> = contents.keys().step_by(4000).cloned().collect();
    assert!(tree.get_many(&session, &keys).unwrap().iter().all(Option::is_some));

    let end = disk.file_len(&path).unwrap() - TRAILERS;
    (1..=leaves.len() as u64).for_each(|row| disk.flip(&path, end - row * ROW).unwrap());
    assert!(read(&session, tree).unwrap() == contents);
    store.release_memory();
    assert!(read(&session, tree).is_err(), "the footer is what was damaged");
}

#[test]
fn a_bad_sector_in_a_footer_hides_only_the_nodes_near_it() {
    let (disk, store, _, path, leaves) = with_a_long_footer();
    let first_row = disk.file_len(&path).unwrap() - TRAILERS - leaves.len() as u64 * ROW;
    disk.spoil(&path, first_row + 10).unwrap();
    let distant = Vec::from_iter(leaves.iter().map(|it| it.0).filter(|link| link.place.0 % (1 << 20) >= 512));
    assert!(distant.len() > 700);

    let session = store.session().unwrap();
    distant.iter().for_each(|link| drop(Nodes::read(&session, link).unwrap()));
    store.release_memory();
    session.read_many(&distant).unwrap();
}
