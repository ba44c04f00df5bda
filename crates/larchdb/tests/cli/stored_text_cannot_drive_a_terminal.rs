//! Keys, values and messages come from any crew, and are shown as text.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use std::fs::File;
use std::io::Read;
use std::process::Command;

use cli_support::Scratch;
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};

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

/// The exit code of a command that is given a terminal by `connect`, and what the terminal got.
fn on_a_terminal(mut command: Command, connect: fn(&mut Command, File) -> &mut Command) -> (i32, Vec<u8>) {
    let screen = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    grantpt(&screen).and_then(|()| unlockpt(&screen)).unwrap();
    let path = ptsname(&screen, Vec::new()).unwrap().into_string().unwrap();
    let code =
        connect(&mut command, File::options().write(true).open(path).unwrap()).status().unwrap().code();
    drop(command);
    let mut shown = Vec::new();
    // A terminal reports its end as an error.
    _ = File::from(screen).read_to_end(&mut shown);
    (code.unwrap(), shown)
}

#[test]
fn raw_output_is_escaped_on_a_terminal() {
    let larch = nasty_depot();
    for command in ["get a", "export", "export --format csv", "scan --json"] {
        let (code, shown) = on_a_terminal(larch.command(command), Command::stdout);
        assert_eq!(code, 0);
        assert_harmless(command, &shown);
    }
}

#[test]
fn so_is_an_argument_that_a_usage_error_quotes() {
    let larch = Scratch::with_depot();
    for command in ["title", "get k --title", "scan --limit title"].map(|start| format!("{start}{NASTY}")) {
        let mut wrong = larch.command(&command);
        wrong.env("CLICOLOR_FORCE", "1");
        let (code, shown) = on_a_terminal(wrong, Command::stderr);
        assert_eq!(code, 2);
        assert_harmless(&command, &shown);
    }
    let help = larch
        .command("serve --help")
        .envs(["DIR", "BRANCH", "LOG"].map(|it| (format!("LARCH_{it}"), NASTY)))
        .output()
        .unwrap();
    assert!(help.status.success() && !str::from_utf8(&help.stdout).unwrap().contains('\u{202e}'));
}
