//! Files that lose their end, go back in time or vanish never take acknowledged commits with them in silence.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Access, Batch, Disk, Error, MemoryDisk, Result, Salvaged, Store};

use crate::script::*;
use crate::support::*;

const HEAD: &str = "/store/head";
const ACKNOWLEDGED: &str = "/store/acknowledged";

fn salvage(disk: &MemoryDisk) -> Result<Salvaged> {
    Store::salvage(Arc::new(disk.clone()), Path::new(DIR), |_| Batch::default())
}

fn write_over(disk: &MemoryDisk, path: impl AsRef<Path>, bytes: &[u8], offset: usize) {
    let file = disk.open(path.as_ref(), Access::Write).unwrap();
    file.write_at(bytes, offset as u64).and_then(|()| file.sync()).unwrap();
}

/// Fifteen commits by a process that is then killed, with the log and the length that they take in it.
fn fifteen_commits() -> (MemoryDisk, std::path::PathBuf, usize) {
    let (disk, store) = new_store();
    (1..=15).for_each(|n| set(&store.session().unwrap(), "n", data(n)).unwrap());
    let log = segments(&disk).remove(0);
    let used = disk.read(&log, u64::MAX).unwrap().iter().rposition(|byte| *byte != 0).unwrap() + 1;
    (disk.copy(), log, used)
}

#[test]
fn a_log_that_is_zeroed_or_cut_anywhere_is_damage_and_its_start_can_be_salvaged() {
    let (disk, log, used) = fifteen_commits();
    // The last 24 bytes are only a mark, and the first frame holds all that came before the log.
    for (from, is_cut) in (40..used - 24).flat_map(|from| [(from, false), (from, true)]) {
        // The last commit's checksum gives back its last byte.
        let is_mended = from == used - 25 && !is_cut;
        let disk = disk.copy();
        match is_cut {
            true => disk.open(&log, Access::Write).unwrap().set_len(from as u64).unwrap(),
            false => write_over(&disk, &log, &vec![0; used - from], from),
        }
        let found = disk.read(&log, u64::MAX).unwrap();
        assert!(matches!(open(&disk), Err(Error::NeedsSalvage { .. })), "from {from}");
        let salvaged = salvage(&disk).unwrap();
        assert!(salvaged.lost_commits != is_mended && !salvaged.rebuilt_head, "from {from}");
        assert_eq!(disk.read(&salvaged.damaged_log.unwrap(), u64::MAX).unwrap(), found);
        let session = open(&disk).unwrap().session().unwrap();
        let kept = session.sequence();
        assert!(
            (kept == 15) == is_mended && (kept + 2) * used as u64 / 15 > from as u64,
            "{kept} kept before {from}"
        );
        assert_eq!(session.get(b"n").unwrap(), (kept > 0).then(|| data(kept)));
        set(&session, "n", data("later")).unwrap();
    }
}

#[test]
fn a_log_that_is_zeroed_under_a_process_takes_no_more_commits() {
    let (disk, log, used) = fifteen_commits();
    let store = open(&disk).unwrap();
    write_over(&disk, &log, &[0; 200], used - 200);
    assert!(matches!(set(&store.session().unwrap(), "n", data(16)), Err(Error::Corrupt { .. })));
    assert!(matches!(store.check_log(), Err(Error::Corrupt { .. })));
}

#[test]
fn any_older_head_leads_to_the_newest_log() {
    let (disk, store) = new_store();
    let mut heads = Vec::new();
    for step in 1..=STEPS {
        heads.push(disk.read(Path::new(HEAD), u64::MAX).unwrap());
        run_step(&store, step).unwrap();
        for (head, forgets) in heads.iter().flat_map(|head| [(head, false), (head, true)]) {
            let disk = disk.copy();
            write_over(&disk, HEAD, head, 0);
            if forgets {
                disk.remove(Path::new(ACKNOWLEDGED)).unwrap();
            }
            assert_eq!(steps_held(&open(&disk).unwrap()), step);
        }
    }
    heads.dedup();
    assert!(heads.len() > 2);
}

#[test]
fn an_old_head_does_not_hide_that_the_newest_log_is_gone() {
    let (disk, store) = new_store();
    set(&store.session().unwrap(), "n", data(1)).unwrap();
    let (old, _keeps_the_log) = (disk.read(Path::new(HEAD), u64::MAX).unwrap(), store.session().unwrap());
    store.collect().unwrap();
    set(&store.session().unwrap(), "n", data(2)).unwrap();
    let disk = disk.copy();
    write_over(&disk, HEAD, &old, 0);
    disk.remove(&segments(&disk).pop().unwrap()).unwrap();
    assert!(matches!(open(&disk), Err(Error::NeedsSalvage { .. })));
    assert!(salvage(&disk).unwrap().lost_commits);
    assert_eq!(open(&disk).unwrap().session().unwrap().get(b"n").unwrap(), Some(data(1)));
}

#[test]
fn a_store_without_its_head_is_left_alone_and_comes_back_whole() {
    for steps in 0..=STEPS {
        let (disk, store) = new_store();
        (1..=steps).for_each(|step| run_step(&store, step).unwrap());
        assert!(matches!(salvage(&disk), Err(Error::InUse(_))));
        drop(store);
        assert_eq!(salvage(&disk).unwrap(), Salvaged::default());
        disk.remove(Path::new(HEAD)).unwrap();
        if steps % 2 == 0 {
            disk.remove(Path::new(ACKNOWLEDGED)).unwrap();
        }
        let before = disk.operations();
        assert!(matches!(open(&disk), Err(Error::NeedsSalvage { .. })));
        let created = Store::create(Arc::new(disk.clone()), Path::new(DIR));
        assert!(matches!(created, Err(Error::NeedsSalvage { .. })));
        assert_eq!(disk.operations(), before);
        assert_eq!(salvage(&disk).unwrap(), Salvaged { rebuilt_head: true, ..Salvaged::default() });
        assert_eq!(steps_held(&open(&disk).unwrap()), steps);
    }
}

#[test]
fn power_fails_at_every_operation_of_getting_back() {
    let (disk, log, used) = fifteen_commits();
    write_over(&disk, &log, &[0; 200], used - 200);
    disk.open(Path::new(ACKNOWLEDGED), Access::Write).unwrap().sync().unwrap();
    disk.remove(Path::new(HEAD)).and_then(|()| disk.sync_dir(Path::new(DIR))).unwrap();
    let undisturbed = disk.copy();
    salvage(&undisturbed).unwrap();
    let operations = undisturbed.operations() - disk.operations();
    let expected = open(&undisturbed).unwrap().sequence().unwrap();
    for (operation, seed) in (0..operations).flat_map(|at| (0..4).map(move |seed| (at, seed))) {
        let disk = disk.copy();
        disk.power_off_after(operation);
        assert!(salvage(&disk).is_err());
        disk.crash(operation * 4 + seed);
        if open(&disk).is_err() {
            assert!(salvage(&disk).unwrap().lost_commits);
        }
        assert_eq!(open(&disk).unwrap().sequence().unwrap(), expected);
    }
}

#[test]
fn one_wrong_byte_anywhere_in_the_log_costs_no_commit() {
    let (disk, log, used) = fifteen_commits();
    for offset in 0..used {
        let disk = disk.copy();
        disk.remove(Path::new("/store/run/first-frame")).unwrap();
        disk.flip(&log, offset as u64).unwrap();
        assert!(open(&disk).is_ok() || !salvage(&disk).unwrap().lost_commits, "byte {offset}");
        assert_eq!(open(&disk).unwrap().session().unwrap().get(b"n").unwrap(), Some(data(15)));
    }
}

#[test]
fn whatever_stretch_of_the_log_is_lost_the_rest_is_kept_or_handed_over() {
    let (disk, store) = new_store();
    save(&store, "old", &entries(0..5, 0)).unwrap();
    store.collect().unwrap();
    (0..20).for_each(|n| _ = save(&store, &format!("tree/{n:02}"), &entries([n], 0)).unwrap());
    let (disk, log) = (disk.copy(), segments(&disk).pop().unwrap());
    let used = disk.read(&log, u64::MAX).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
    for from in (0..used).step_by(37) {
        let disk = disk.copy();
        write_over(&disk, &log, &[0xa5; 100], from);
        let keep = |later: larch_store::Later| {
            let mut batch = Batch::default();
            later
                .into_iter()
                .for_each(|(name, record)| batch.set([b"later/", &name[..]].concat(), record.unwrap()));
            batch
        };
        let salvaged = Store::salvage(Arc::new(disk.clone()), Path::new(DIR), keep).unwrap();
        let store = open(&disk).unwrap();
        save(&store, "new", &entries(0..50, 2)).unwrap();
        assert_eq!(load(&store, "old").unwrap(), entries(0..5, 0));
        let has = |name: String, n| load(&store, &name).is_ok_and(|found| found == entries([n], 0));
        let is_here = |n: &u32| has(format!("tree/{n:02}"), *n) || has(format!("later/tree/{n:02}"), *n);
        assert!((0..20).filter(is_here).count() >= 18, "from {from}");
        assert_eq!(
            store.session().unwrap().scan(b"tree/").count() < 20,
            salvaged.lost_commits,
            "from {from}"
        );
    }
}

#[test]
fn one_wrong_bit_in_the_last_commit_costs_nothing_although_no_sign_of_its_sync_is_left() {
    let (disk, store) = new_store();
    let log = segments(&disk).remove(0);
    let used = |disk: &MemoryDisk| {
        disk.read(&log, u64::MAX).unwrap().iter().rposition(|byte| *byte != 0).unwrap() + 1
    };
    save(&store, "head", &entries(0..1, 0)).unwrap();
    let start = used(&disk);
    save(&store, "head", &entries(0..2, 1)).unwrap();
    // As after a power cut that neither the mark nor `acknowledged` has outlived.
    let (disk, end) = (disk.copy(), used(&disk) - 24);
    write_over(&disk, &log, &[0; 24], end);
    disk.remove(Path::new(ACKNOWLEDGED)).unwrap();
    for offset in start..end {
        let disk = disk.copy();
        write_over(&disk, &log, &[disk.read(&log, u64::MAX).unwrap()[offset] ^ 1 << (offset % 8)], offset);
        for _ in 0..2 {
            let store = open(&disk).unwrap();
            assert_eq!(load(&store, "head").unwrap(), entries(0..2, 1), "byte {offset}");
            disk.crash(offset as u64);
        }
    }
}

#[test]
fn a_confirmed_commit_that_rots_after_a_power_cut_is_not_taken_for_a_torn_one() {
    for seed in 0..20 {
        let (disk, store) = new_store();
        let log = segments(&disk).remove(0);
        save(&store, "head", &entries(0..1, 0)).unwrap();
        let start = disk.read(&log, u64::MAX).unwrap().iter().rposition(|byte| *byte != 0).unwrap() + 1;
        save(&store, "head", &entries(0..2, 1)).unwrap();
        disk.crash(seed);
        write_over(&disk, &log, &[0; 512], start);
        assert!(matches!(open(&disk), Err(Error::NeedsSalvage { .. })), "seed {seed}");
        assert!(salvage(&disk).unwrap().lost_commits);
    }
}
