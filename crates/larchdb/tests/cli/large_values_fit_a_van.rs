//! More large values than fit in a van's memory pass through the real program within it.
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::ops::Range;

use cli_support::Scratch;
use larch_tree::MAX_VALUE;
use larchdb::{Branch, Replica};

/// Together they are more than the limit.
const VALUES: u8 = 17;
const LIMIT_MIB: u64 = 1024;

fn large(number: u8) -> Vec<u8> {
    vec![b'A' + number; MAX_VALUE]
}

fn key(number: u8) -> String {
    format!("scan/{number:02}")
}

fn commit_each(branch: &Branch, numbers: Range<u8>, key: impl Fn(u8) -> String) {
    for number in numbers {
        branch.put(key(number), large(number)).unwrap();
        branch.commit("").unwrap();
    }
}

#[track_caller]
fn assert_fits(scratch: &Scratch, line: &str) {
    let peak = scratch.peak_mib(line);
    assert!(peak <= LIMIT_MIB, "larch {line} took {peak} MiB");
}

/// A replica with the branches `ours` and `theirs`.
fn two_branches() -> (Scratch, [Branch; 2]) {
    let scratch = Scratch::with_depot();
    let replica = Replica::open(scratch.path("depot")).unwrap();
    (scratch, ["ours", "theirs"].map(|name| replica.create_branch(name, "main").unwrap()))
}

#[test]
fn merging_many_commits() {
    let (scratch, [ours, theirs]) = two_branches();
    commit_each(&theirs, 0..VALUES, key);
    assert_fits(&scratch, "-b ours merge theirs");
    assert_eq!(ours.snapshot().unwrap().root(), theirs.snapshot().unwrap().root());
}

#[test]
fn merging_many_writes_to_one_key() {
    let (scratch, [ours, theirs]) = two_branches();
    commit_each(&theirs, 0..VALUES, |_| key(0));
    ours.put(key(0), "small").unwrap();
    assert_fits(&scratch, "-b ours merge theirs");
    let larchdb::State::Conflict(sides) = ours.snapshot().unwrap().state(key(0)).unwrap() else { panic!() };
    assert!(sides.into_iter().map(|side| side.value.unwrap()).eq([large(VALUES - 1), b"small".to_vec()]));
}

#[test]
fn small_edits_that_conflict_with_large_values() {
    let (scratch, [ours, theirs]) = two_branches();
    for number in 0..VALUES {
        ours.put(key(number), large(number)).unwrap();
        theirs.put(key(number), "small").unwrap();
    }
    assert_fits(&scratch, &format!("-b ours cherry-pick {}", theirs.commit("").unwrap().unwrap()));
    assert_eq!(ours.snapshot().unwrap().conflict_count(), u64::from(VALUES));
}

#[test]
fn sending_many_commits() {
    let scratch = Scratch::with_depot();
    let (_server, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    commit_each(&Replica::open(scratch.path("van")).unwrap().branch("crew/van").unwrap(), 0..6, key);
    let root = scratch.ok("-C van root");
    assert_fits(&scratch, &format!("-C van sync {address}"));
    assert_eq!(scratch.ok("root main"), root);
}

#[test]
fn importing_and_exporting_a_file_that_is_larger() {
    const ROWS: u64 = 300_000;
    let scratch = Scratch::with_depot();
    let mut file = BufWriter::new(File::create(scratch.path("in.jsonl")).unwrap());
    for key in (0..ROWS).map(|row| format!("{:08}", row * 7919 % ROWS)) {
        writeln!(file, r#"{{"key":"{key}","value":"{}"}}"#, key.repeat(512)).unwrap();
    }
    let bytes = file.into_inner().unwrap().metadata().unwrap().len();
    assert!(bytes > LIMIT_MIB << 20);
    let files = || ["", "depot"].map(|folder| fs::read_dir(scratch.path(folder)).unwrap().count());
    scratch.write("out.jsonl", "");
    let before = files();

    assert_fits(&scratch, "import in.jsonl");
    assert_fits(&scratch, "export -o out.jsonl");
    assert_eq!(scratch.ok("count").trim(), ROWS.to_string());
    assert!(fs::metadata(scratch.path("out.jsonl")).unwrap().len() > bytes);
    assert_eq!(files(), before);
}
