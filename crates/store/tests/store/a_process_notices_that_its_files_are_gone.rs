//! Files are moved, removed or replaced under a process, on the real file system. It must not acknowledge a commit
//! that the directory does not hold, or harm the store that is there now.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::{fs, io};

use larch_store::{Access, ByteLocks, Disk, DiskFile, Error, FileId, HeldDirectory, OsDisk, Result, Store};
use larch_tree::Tree;
use tempfile::TempDir;

use crate::hooked_disk::forward;
use crate::support::*;

fn open_in(dir: &Path) -> Result<Store> {
    Store::open_with(Arc::new(OsDisk), &dir.join("store"), TINY)
}

/// A folder with `store`, which is open, and an older `backup` of it.
fn store_and_backup() -> (TempDir, Store) {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::create_with(Arc::new(OsDisk), &dir.path().join("store"), TINY).unwrap();
    save(&store, "head", &entries(0..300, 0)).unwrap();
    store.back_up(&dir.path().join("backup")).unwrap();
    save(&store, "head", &entries(0..3, 1)).unwrap();
    (dir, store)
}

fn shell(dir: &TempDir, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap().success());
}

#[test]
fn every_kind_of_write_is_refused() {
    let writes: [fn(&Store) -> Result<()>; 4] = [
        |store| set(&store.session()?, "small", data(1)),
        |store| save(store, "large", &entries(0..2000, 2)).map(drop),
        |store| store.collect().map(drop),
        Store::check_in_place,
    ];
    let restores =
        ["mv store aside; cp -a backup store", "rm -r store/*; cp -a backup/. store", "cp -a backup/. store"];
    let removals =
        ["mv store aside", "rm -r store/run", "rm store/run/*", "rm store/segments/*", "rm store/head"];
    for (script, write) in
        restores.iter().chain(&removals).flat_map(|script| writes.map(|write| (script, write)))
    {
        let (dir, store) = store_and_backup();
        shell(&dir, script);
        assert!(matches!(write(&store), Err(Error::Displaced(_))), "{script}");
        assert!(matches!(store.session(), Err(Error::Displaced(_))), "{script}");
        drop(store);
        if restores.contains(script) {
            let restored = open_in(dir.path()).unwrap();
            assert_sound(&restored);
            assert_eq!(load(&restored, "head").unwrap(), entries(0..300, 0));
        }
    }
}

#[test]
fn deleting_the_lock_file_lets_nobody_past_a_lock() {
    let (dir, store) = store_and_backup();
    let guard = store.lock("branch").unwrap();
    assert!(open_in(dir.path()).unwrap().try_lock("branch").unwrap().is_none());
    fs::remove_dir_all(dir.path().join("store/run")).unwrap();
    assert!(matches!(open_in(dir.path()), Err(Error::HeldByDisplaced(_))));
    drop((guard, store));
    assert_sound(&open_in(dir.path()).unwrap());
}

#[test]
fn a_bulk_segment_that_is_removed_before_its_commit_is_missed() {
    let (dir, store) = store_and_backup();
    let session = store.session().unwrap();
    let tree = write(&session, Tree::EMPTY, &entries(0..200, 2)).unwrap();
    shell(&dir, "rm $(ls store/segments/*[13579] | tail -n 1)");
    assert!(matches!(set(&session, "large", holding(tree)), Err(Error::Displaced(_))));
}

#[test]
fn a_forked_child_holds_none_of_its_parents_locks() {
    let (dir, _survivor) = store_and_backup();
    let mut parent = these_tests()
        .args(["--ignored", "--exact", "a_process_notices_that_its_files_are_gone::lock_fork_and_die"])
        .env("STORE_TO_LOCK", dir.path())
        .stdin(std::process::Stdio::piped())
        .stdout(std::process::Stdio::null())
        .spawn()
        .unwrap();
    let _keeps_the_child_alive = parent.stdin.take();
    assert_eq!(parent.wait().unwrap().code(), Some(42));
    assert!(open_in(dir.path()).unwrap().try_lock("branch").unwrap().is_some());
}

#[test]
#[ignore = "run by the test above"]
fn lock_fork_and_die() {
    let Some(dir) = std::env::var_os("STORE_TO_LOCK") else { return };
    let store = open_in(dir.as_ref()).unwrap();
    let _guard = store.lock("branch").unwrap();
    let (child_has_started, in_child) = std::io::pipe().unwrap();
    // SAFETY: the child only closes a pipe, waits for the end of its input and exits.
    unsafe {
        let is_child = libc::fork() == 0;
        drop(in_child);
        let input = if is_child { 0 } else { std::os::fd::AsRawFd::as_raw_fd(&child_has_started) };
        libc::read(input, [0_u8].as_mut_ptr().cast(), 1);
        libc::_exit(42);
    }
}

#[test]
fn a_process_that_only_reads_notices_a_restore() {
    let (dir, store) = store_and_backup();
    shell(&dir, "mv store aside; cp -a backup store");
    // The limit only turns a hang into a failure.
    let refusal = (0..9000).find_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        store.session().err()
    });
    assert!(matches!(refusal, Some(Error::Displaced(_))));
}

#[test]
fn no_file_takes_the_place_of_a_closed_standard_stream() {
    let (dir, _server) = store_and_backup();
    let test = "a_process_notices_that_its_files_are_gone::warn_with_standard_error_closed";
    let mut child = these_tests();
    child.args(["--ignored", "--exact", test]).env("STORE_TO_OPEN", dir.path());
    assert!(child.output().unwrap().status.success());
}

#[test]
#[ignore = "run by the test above"]
fn warn_with_standard_error_closed() {
    let Some(dir) = std::env::var_os("STORE_TO_OPEN") else { return };
    // SAFETY: nothing in this process owns that descriptor, and `write` is given the length of its text.
    let store = unsafe {
        libc::close(2);
        let store = open_in(dir.as_ref()).unwrap();
        libc::write(2, [b'w'; 200].as_ptr().cast(), 200);
        store
    };
    set(&store.session().unwrap(), "small", data(1)).unwrap();
}

#[test]
#[should_panic(expected = "the copy has lost a file")]
fn a_copy_that_takes_the_stores_place_just_before_a_removal_stays_whole() {
    use larch_store::{Access, Disk, Store};
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..3000, 0)).unwrap();
    store.collect().unwrap();
    drop(store);
    let (copy, replaced, once) = (disk.copy(), disk.clone(), std::sync::Once::new());
    let files = copy.files();
    let put_the_copy_in_place = move || {
        replaced.files().iter().for_each(|path| replaced.remove(path).unwrap());
        for path in copy.files() {
            let bytes = copy.read(&path, u64::MAX).unwrap();
            replaced.open(&path, Access::CreateNew).unwrap().write_at(&bytes, 0).unwrap();
        }
    };
    let hook = move || once.call_once(&put_the_copy_in_place);
    let hooked = crate::hooked_disk::HookedDisk::before_removals(disk.clone(), hook);
    let store = Store::open_with(hooked, DIR.as_ref(), TINY).unwrap();
    save(&store, "head", &entries(0..3000, 1)).unwrap();
    assert!(store.collect().is_err());
    assert!(files.iter().all(|it| disk.files().contains(it)), "the copy has lost a file");
}

/// The real disk. Once so many more files have been looked for, a copy of the store takes its place.
struct Replacing(OsDisk, TempDir, AtomicIsize);

impl Disk for Replacing {
    fn identity(&self, path: &Path) -> io::Result<FileId> {
        let found = self.0.identity(path);
        if self.2.fetch_sub(1, Relaxed) == 0 {
            shell(&self.1, "mv store aside; cp -a aside store; cp -a aside copy");
        }
        found
    }

    fn hold<'a>(&'a self, dir: &'a Path) -> io::Result<Box<dyn HeldDirectory + 'a>> {
        self.0.hold(dir)
    }

    forward! {
        open(path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>>;
        create_dir_all(dir: &Path) -> io::Result<()>;
        locks(path: &Path, access: Access) -> io::Result<Box<dyn ByteLocks>>;
        list(dir: &Path) -> io::Result<Vec<String>>;
        file_len(path: &Path) -> io::Result<u64>;
        rename(from: &Path, to: &Path) -> io::Result<()>;
        hard_link(from: &Path, to: &Path) -> io::Result<()>;
        remove(path: &Path) -> io::Result<()>;
        sync_dir(dir: &Path) -> io::Result<()>;
        free_bytes(dir: &Path) -> io::Result<u64>;
    }
}

#[test]
fn a_directory_that_comes_just_after_a_check_loses_no_file() {
    for checks in 0.. {
        let disk = Arc::new(Replacing(OsDisk, tempfile::tempdir().unwrap(), (-1).into()));
        let store = Store::create_with(disk.clone(), &disk.1.path().join("store"), TINY).unwrap();
        (0..2).for_each(|version| _ = save(&store, "head", &entries(0..300, version)).unwrap());
        disk.2.store(checks, Relaxed);
        let collected = store.collect();
        if disk.2.swap(-1, Relaxed) >= 0 {
            assert!(collected.is_ok() && checks > 0);
            return;
        }
        shell(&disk.1, "cd copy; for file in head segments/*; do cmp $file ../store/$file; done");
    }
}
