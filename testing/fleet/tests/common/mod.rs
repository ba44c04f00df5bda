//! Running `larch-fleet` on the `larch` that was built beside it.

use std::{
    path::{Path, PathBuf},
    process::{Command, Output},
    time::Duration,
};

pub fn larch() -> PathBuf {
    let larch = Path::new(env!("CARGO_BIN_EXE_larch-fleet")).with_file_name("larch");
    assert!(larch.exists(), "these tests need `larch`: run `cargo test --workspace`");
    larch
}

/// `larch-fleet` with these arguments, which are separated by spaces, and with `dir` for all its files.
pub fn fleet(dir: &Path, arguments: &str) -> Command {
    larch();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larch-fleet"));
    command.args(arguments.split_whitespace()).current_dir(dir).env("TMPDIR", dir);
    command
}

/// What a command that must succeed printed.
#[allow(dead_code, reason = "not every test file uses it")]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().expect("the program starts");
    let stdout = String::from_utf8(stdout).expect("text");
    assert!(status.success(), "{command:?}: {stdout}{}", String::from_utf8_lossy(&stderr));
    stdout
}

#[allow(dead_code, reason = "not every test file uses it")]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    for _ in 0..6_000 {
        if holds() {
            return;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    panic!("gave up waiting until {what}");
}
