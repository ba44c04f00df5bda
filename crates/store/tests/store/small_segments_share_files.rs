//! Groups of small segments, through crashes, damage, backups and seeding.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use larch_store::{Access, Batch, Collected, Collection, Disk, MemoryDisk, Result, Scrub, Store};
use larch_tree::Nodes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const NOTES: u32 = 300;

/// Each note is all that stays of the segments that were written with it.
fn add_notes(store: &Store, notes: Range<u32>) {
    let garbage = entries(0..700, 0);
    for note in notes {
        save(store, &format!("note/{note}"), &entries([note], 0)).unwrap();
        for _ in 0..2 {
            write(&store.session().unwrap(), Default::default(), &garbage).unwrap();
            store.collect().unwrap();
        }
    }
}

/// A store of format 2 gets no groups.
fn new_store_of_format_2() -> (MemoryDisk, Store) {
    let (disk, _) = new_store();
    let path = Path::new(DIR).join("head");
    let mut head = disk.read(&path, u64::MAX).unwrap();
    let checksum = |bytes: &[u8]| xxhash_rust::xxh3::xxh3_64(bytes).to_le_bytes();
    head.truncate((0..).find(|&end| head[end..].starts_with(&checksum(&head[..end]))).unwrap());
    head[8] = 2;
    head.extend(checksum(&head));
    for offset in [0, 4096] {
        disk.open(&path, Access::Write).unwrap().write_at(&head, offset).unwrap();
    }
    let store = open(&disk).unwrap();
    (disk, store)
}

fn ungrouped() -> MemoryDisk {
    static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
        let (disk, store) = new_store_of_format_2();
        add_notes(&store, 0..NOTES);
        disk
    });
    DISK.copy()
}

fn group(store: &Store) -> Result<Collected> {
    store.raise_format()?;
    store.collect()
}

fn groups(disk: &MemoryDisk) -> Vec<PathBuf> {
    segments(disk).into_iter().filter(|path| path.to_string_lossy().ends_with("-group")).collect()
}

#[track_caller]
fn assert_has(store: &Store, notes: Range<u32>) {
    assert_sound(store);
    for note in notes {
        assert_eq!(load(store, &format!("note/{note}")).unwrap(), entries([note], 0));
    }
}

#[test]
fn files_are_few_and_their_room_comes_back() {
    let disk = ungrouped();
    let (store, reader) = (open(&disk).unwrap(), open(&disk).unwrap());
    assert_has(&reader, 0..NOTES);
    assert!(groups(&disk).is_empty() && segments(&disk).len() >= NOTES as usize);
    assert_eq!(group(&store).unwrap().damaged_segments, 0);
    assert!(!groups(&disk).is_empty() && segments(&disk).len() < NOTES as usize / 2);
    assert_has(&reader, 0..NOTES);
    assert_eq!(group(&store).unwrap().damaged_segments, 0);
    assert_eq!(store.scrub(&mut Scrub::default(), u64::MAX).unwrap(), []);

    let note = tree_of(&store.session().unwrap(), "note/1").unwrap();
    let seeded = Store::adopt(Arc::new(disk.clone()), DIR.as_ref(), "/seeded".as_ref(), &[note], b"note/1");
    assert_has(&seeded.unwrap(), 1..2);

    let (first, pinned) = (groups(&disk).remove(0), reader.session().unwrap());
    let before = disk.file_len(&first).unwrap();
    (3..NOTES).for_each(|note| remove(&store, &format!("note/{note}")).unwrap());
    store.collect().unwrap();
    assert_eq!(read(&pinned, tree_of(&pinned, "note/9").unwrap()).unwrap(), entries([9], 0));
    drop(pinned);
    store.collect().unwrap();
    assert!(disk.file_len(&first).unwrap() < before / 2);
    assert_has(&reader, 0..3);
}

#[test]
fn a_power_cut_or_a_failure_loses_nothing() {
    for (cut, is_power_lost) in (0..).step_by(11).zip([true, false].into_iter().cycle()) {
        let disk = ungrouped();
        let store = open(&disk).unwrap();
        if is_power_lost {
            disk.power_off_after(cut)
        } else {
            disk.fail_after(cut)
        }
        let outcome = group(&store);
        drop(store);
        disk.crash(cut);
        let disk = disk.copy();
        let store = open(&disk).unwrap();
        assert_sound(&store);
        group(&store).unwrap();
        assert_has(&store, 0..NOTES);
        assert!(segments(&disk).len() < NOTES as usize / 2);
        if is_power_lost && outcome.is_ok() {
            return assert!(cut > 200);
        }
    }
}

#[test]
fn any_damage_to_a_group_is_harmless_or_is_mended() {
    let start = ungrouped();
    let peer = open(&start).unwrap();
    group(&peer).unwrap();
    let path = groups(&start).remove(0);
    let size = start.file_len(&path).unwrap();
    let one_byte = (0..size).step_by(1499).map(|offset| vec![offset]);
    let mut mended = 0;
    // Both tables, and then the whole file.
    for offsets in one_byte.chain([vec![5, size - 5], Vec::new()]) {
        let disk = start.copy();
        offsets.iter().for_each(|offset| disk.flip(&path, *offset).unwrap());
        if offsets.is_empty() {
            disk.remove(&path).unwrap();
        }
        let store = open(&disk).unwrap();
        group(&store).unwrap();
        let damaged = store.verify().unwrap().damaged;
        assert!(offsets.len() != 1 || damaged.len() <= 1);
        assert_eq!(store.scrub(&mut Scrub::default(), u64::MAX).unwrap(), damaged);
        let bytes = |link| peer.session().unwrap().read(link).unwrap().canonical().clone();
        store.mend_many(damaged.iter().map(|damage| (damage, bytes(&damage.link)))).unwrap();
        mended += damaged.len();
        group(&store).unwrap();
        assert_has(&store, 0..NOTES);
    }
    assert!(mended > 100);
}

#[test]
fn a_backup_has_groups_too_and_a_cut_update_leaves_it_whole() {
    let start = ungrouped();
    let store = open(&start).unwrap();
    group(&store).unwrap();
    assert_has(&store.back_up("/backup".as_ref()).unwrap(), 0..NOTES);
    add_notes(&store, NOTES..2 * NOTES);
    drop(store);
    let backup_on = |disk: &MemoryDisk| Store::open_with(Arc::new(disk.clone()), Path::new("/backup"), TINY);
    let update = |store: Store, disk: &_| {
        store.update_backup(store.session()?, &backup_on(disk)?, Batch::default(), &|_| false)
    };
    for cut in (0..).step_by(41) {
        let disk = start.copy();
        let store = open(&disk).unwrap();
        disk.power_off_after(cut);
        let outcome = update(store, &disk);
        disk.crash(cut);
        let disk = disk.copy();
        assert_has(&backup_on(&disk).unwrap(), 0..NOTES);
        update(open(&disk).unwrap(), &disk).unwrap();
        assert_has(&backup_on(&disk).unwrap(), 0..2 * NOTES);
        assert!(disk.files().iter().filter(|path| path.starts_with("/backup")).count() < NOTES as usize / 2);
        if outcome.is_ok() {
            return assert!(cut > 100);
        }
    }
}

fn add_pack(store: &Store, keys: Range<u32>) {
    let (session, mut batch) = (store.session().unwrap(), Batch::default());
    let bytes = |key: u32| Vec::from_iter(entries(0..9, key.into()).into_values().flatten());
    let records = keys.map(|key| (format!("{key:07}").into(), bytes(key))).collect();
    session.add_to_packs(&mut batch, records, 100).unwrap();
    session.commit(batch).unwrap();
}

#[test]
fn an_old_store_marks_its_packs_once_and_again_after_a_mend() {
    let disk = ungrouped();
    let store = open(&disk).unwrap();
    group(&store).unwrap();
    // Older copies of the first pack's leaves, which a mend will prefer.
    add_pack(&store, 0..100);
    let session = store.session().unwrap();
    let (name, copy) = session.scan(b"pack/").next().unwrap().unwrap();
    let mut batch = Batch::default();
    batch.remove(name);
    batch.set("copy", copy);
    session.commit(batch).unwrap();
    drop(session);
    (0..40).for_each(|pack| add_pack(&store, pack * 100..pack * 100 + 100));
    let reads_of_a_collection = || {
        let (store, before) = (open(&disk).unwrap(), disk.reads());
        store.collect().unwrap();
        disk.reads() - before
    };
    (0..2).for_each(|_| _ = reads_of_a_collection());
    let remembering = reads_of_a_collection();
    remove(&store, "aside/collected").unwrap();
    assert!(2 * remembering < reads_of_a_collection(), "{remembering}");
    add_pack(&store, 4000..4100);
    store.collect().unwrap();
    assert_sound(&store);

    let root = store.session().unwrap().packs().unwrap()[0].tree.root().unwrap();
    let bytes = store.session().unwrap().read(&root).unwrap().canonical().clone();
    let file = PathBuf::from(format!("{DIR}/segments/{:010}", root.place.0 >> 20));
    let damages_root = |offset: u64| {
        disk.flip(&file, offset).unwrap();
        store.check_node(&root).is_err() || disk.flip(&file, offset).is_err()
    };
    assert!((0..disk.file_len(&file).unwrap()).step_by(40).any(damages_root));
    store.collect().unwrap();
    store.mend(&store.verify().unwrap().damaged[0], bytes).unwrap();
    remove(&store, "copy").unwrap();
    (0..2).for_each(|_| _ = store.collect().unwrap());
    assert_has(&store, 0..NOTES);
}

#[test]
fn lasting_records_keep_their_trees_however_they_change_between_collections() {
    let how = Collection { lasting: &["lasting/", "note/"], ..Collection::default() };
    for seed in 0..4 {
        let (disk, mut random) = (ungrouped(), ChaCha8Rng::seed_from_u64(seed));
        let (store, mut expected) = (open(&disk).unwrap(), BTreeMap::new());
        group(&store).unwrap();
        // So many marks that the changes below are seldom a reason to mark afresh.
        save(&store, "lasting/large", &entries(0..20_000, 0)).unwrap();
        for turn in 0..120 {
            let name =
                format!("{}{}", ["lasting/", "lasting0", "brief/"][turn % 3], random.random_range(0..6));
            match random.random_range(0..6) {
                0 => {
                    remove(&store, &name).unwrap();
                    expected.remove(&name);
                }
                // Enough changes to fold the catalog.
                1 => {
                    let mut batch = Batch::default();
                    (0..600).for_each(|n| batch.set(format!("filler/{n}"), data(turn)));
                    store.session().unwrap().commit(batch).unwrap();
                }
                2 => drop(store.collect_with(how, None).unwrap()),
                _ => {
                    let contents = entries(0..30, turn as u64);
                    save(&store, &name, &contents).unwrap();
                    expected.insert(name, contents);
                }
            }
            for (name, contents) in &expected {
                assert_eq!(&load(&store, name).unwrap(), contents, "seed {seed}, turn {turn}");
            }
        }
        assert!(store.session().unwrap().get(b"aside/collected").unwrap().is_some());
        assert_has(&store, 0..NOTES);
    }
}
