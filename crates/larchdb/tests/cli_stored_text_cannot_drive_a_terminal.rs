//! Keys, values and messages come from any crew, and are shown as text.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

mod cli_support;

use cli_support::Scratch;

const NASTY: &str = "\x1b]0;title\x07\u{9b}2J\u{202e}\x7f";

fn assert_harmless(command: &str, shown: &[u8]) {
    let shown = str::from_utf8(shown).unwrap();
    assert!(shown.contains("title"), "{command}: {shown:?}");
    assert!(!shown.contains(['\x1b', '\x07', '\u{9b}', '\u{202e}', '\x7f']), "{command}: {shown:?}");
}

fn nasty_depot() -> Scratch {
    let larch = Scratch::with_depot();
    larch.ok(&format!("put k{NASTY}\n {NASTY}"));
    larch.ok(&format!("put a {NASTY}"));
    larch.ok(&format!("commit -m {NASTY}"));
    larch
}

#[test]
fn listings_and_messages_are_escaped_even_in_a_pipe() {
    let larch = nasty_depot();
    for command in ["scan", "log", "show", "diff", "history a", "status", &format!("get {NASTY}")] {
        let output = larch.command(command).output().unwrap();
        assert_harmless(command, &[output.stdout, output.stderr].concat());
    }
    assert_eq!(larch.ok("scan").lines().count(), 2);
    assert_eq!(larch.ok("get a"), NASTY);
}

#[test]
fn raw_output_is_escaped_on_a_terminal() {
    use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
    use std::io::Read;
    let larch = nasty_depot();
    for command in ["get a", "export", "export --format csv", "scan --json"] {
        let screen = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
        grantpt(&screen).and_then(|()| unlockpt(&screen)).unwrap();
        let path = ptsname(&screen, Vec::new()).unwrap().into_string().unwrap();
        let terminal = std::fs::File::options().write(true).open(path).unwrap();
        assert!(larch.command(command).stdout(terminal).status().unwrap().success());
        let mut shown = Vec::new();
        // A terminal reports its end as an error.
        _ = std::fs::File::from(screen).read_to_end(&mut shown);
        assert_harmless(command, &shown);
    }
}
