//! The benchmark, on the `larch` that was built beside it.

use std::path::Path;
use std::process::{Command, Output};

#[test]
fn a_small_crowd_with_overlapping_areas_holds_what_it_saved() {
    let program = Path::new(env!("CARGO_BIN_EXE_larch-crowd"));
    let larch = program.with_file_name("larch");
    assert!(larch.exists(), "this test needs `larch`: run `cargo test --workspace`");
    let words = "--devices 8 --keys 1000 --area 400 --ranges 4 --rates 10 --seconds 2 --threads 2".split(' ');
    let Output { status, stdout, stderr } =
        Command::new(program).arg(larch).args(words).output().expect("it starts");
    let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
    assert!(status.success() && said.contains("holds what was saved"), "{said}");
}
