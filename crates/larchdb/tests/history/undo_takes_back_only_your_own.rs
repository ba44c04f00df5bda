//! Neither `undo` nor its advice drops work that its user did not make.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use larchdb::{Edit, Replica};

use crate::cli_support::Scratch;
use crate::http_support::Served;
use crate::support::{Fleet, commit_edit, home, text};

/// Whether `larch` succeeds with that line, when the command `prefix` runs it.
fn after(prefix: &[&str], scratch: &Scratch, line: &str) -> bool {
    let larch = scratch.command(line);
    let mut command = std::process::Command::new(prefix[0]);
    command.args(&prefix[1..]).arg(larch.get_program()).args(larch.get_args());
    command.envs(larch.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(scratch.path("")).output().unwrap().status.success()
}

#[test]
fn a_clerks_undo_spares_a_programs_write() {
    let scratch = Scratch::with_depot();
    let served = Served::of(Replica::open(scratch.path("depot")).unwrap(), tempfile::tempdir().unwrap());
    scratch.ok("branch office");
    scratch.ok("put lot typo -b office");
    served.client.send("PUT /v1/value?key=job&branch=office", &[], "taken").is(200);
    let office = served.replica.branch("office").unwrap();
    let insisting = format!("--expect {}", office.snapshot().unwrap().stamp());
    scratch.fails(4, "undo -b office", &insisting);
    assert!(office.undo().unwrap_err().to_string().contains("\"job\""));

    scratch.ok(&format!("undo -b office {insisting}"));
    served.client.call("POST /v1/undo?branch=office").is(400);
    scratch.ok("undo -b office");
    assert_eq!(["job", "lot"].map(|key| text(&office.snapshot().unwrap(), key)), [None, None]);
}

#[test]
fn it_spares_the_save_of_another_account_or_terminal() {
    let scratch = Scratch::with_depot();
    let as_colleague = |prefix: &[&str], line: &str| assert!(after(prefix, &scratch, line));
    for prefix in [["env", "SUDO_UID=54321"], ["setsid", "--wait"]] {
        scratch.ok("put lot typo");
        as_colleague(&prefix, "put job taken");
        scratch.fails(4, "undo", "another account or terminal");
        let stamp = Replica::open(scratch.path("depot")).unwrap().snapshot("main").unwrap().stamp();
        as_colleague(&prefix, &format!("undo --expect {stamp}"));
        scratch.ok("undo");
    }
    assert!(Replica::open(scratch.path("depot")).unwrap().snapshot("main").unwrap().is_empty());
}

#[test]
fn it_spares_the_save_of_another_http_client() {
    let served = Served::new();
    served.replica.create_branch("office", "main").unwrap();
    let (mine, theirs) = (&served.client, served.client.apart());
    for headers in [&[("user-agent", "dispatcher")][..], &[]] {
        mine.send("PUT /v1/value?key=lot&branch=office", &[], "typo").is(200);
        theirs.send("PUT /v1/value?key=job&branch=office", headers, "taken").is(200);
        assert!(mine.call("POST /v1/undo?branch=office").is(400).text().contains("another client"));
        theirs.send("POST /v1/undo?branch=office", headers, "").is(200);
        mine.ok("POST /v1/undo?branch=office");
    }
}

#[test]
fn a_new_connection_must_say_which_save_it_means() {
    let served = Served::new();
    let office = served.replica.create_branch("office", "main").unwrap();
    let curl = |request, headers: &[_], body| served.client.apart().send(request, headers, body);
    curl("PUT /v1/value?key=job&branch=office", &[], "taken").is(200);
    assert!(curl("POST /v1/undo?branch=office", &[], "").is(400).text().contains("If-Match"));

    let tag = format!("\"{}\"", office.snapshot().unwrap().stamp());
    served.client.apart().send("POST /v1/undo?branch=office", &[("if-match", &tag)], "").is(200);
    assert!(office.snapshot().unwrap().is_empty());
}

#[test]
fn a_new_terminal_may_be_anybody_who_shares_the_account() {
    let (scratch, fleet) = (Scratch::with_depot(), Fleet::with_keys(1));
    for replica in [Replica::open(scratch.path("depot")).unwrap(), fleet.van("van")] {
        let in_a_new_terminal = |line: &str| {
            after(&["setsid", "--wait"], &scratch, &format!("-C {} {line}", replica.dir().display()))
        };
        assert!(in_a_new_terminal("put job taken"));
        assert!(!in_a_new_terminal("undo"));
        let saved = home(&replica).snapshot().unwrap();
        assert_eq!(text(&saved, "job").unwrap(), "taken");
        assert!(in_a_new_terminal(&format!("undo --expect {}", saved.stamp())));
    }
}

#[test]
fn a_command_under_sudo_belongs_to_the_terminal_that_ran_sudo() {
    let scratch = Scratch::with_depot();
    // Like the real one, this stays as the parent of a command that has a session of its own.
    let sudo = scratch.path("sudo");
    std::os::unix::fs::symlink("/bin/sh", &sudo).unwrap();
    let prefix = [sudo.to_str().unwrap(), "-c", r#"setsid "$@"; exit $?"#, "sudo"];
    for line in ["put lot good", "put job slip", "undo"] {
        assert!(after(&prefix, &scratch, line));
    }
    assert_eq!(Replica::open(scratch.path("depot")).unwrap().snapshot("main").unwrap().len(), 1);
}

#[test]
fn it_spares_the_save_of_another_process() {
    if let Some(dir) = std::env::var_os("LARCH_SAVE_AS_ANOTHER") {
        return drop(home(&Replica::open(dir).unwrap()).put("job", "taken").unwrap());
    }
    let scratch = Scratch::with_depot();
    let main = home(&Replica::open(scratch.path("depot")).unwrap());
    let mut other = std::process::Command::new(std::env::current_exe().unwrap());
    other.arg("it_spares_the_save_of_another_process").env("LARCH_SAVE_AS_ANOTHER", scratch.path("depot"));
    assert!(other.output().unwrap().status.success());
    assert!(main.undo().unwrap_err().to_string().contains("another program"));
}

#[test]
fn the_advice_names_no_other_crews_commit() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let trial = van.create_branch("trial", "main").unwrap();
    let theirs = commit_edit(&home(&fleet.depot), Edit::put("k", "theirs"));
    fleet.sync(&van);
    trial.merge("main").unwrap();
    commit_edit(&trial, Edit::put("j", "slip"));
    trial.undo().unwrap();
    assert!(!trial.undo().unwrap_err().to_string().contains(&theirs.short()));
}

#[test]
fn the_advice_names_every_commit_of_a_merge() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let trial = van.create_branch("trial", "main").unwrap();
    let commits = ["a", "b", "c"].map(|key| commit_edit(&trial, Edit::put(key, "guess")));
    home(&van).merge("trial").unwrap();
    fleet.sync(&van);
    let refusal = home(&van).undo().unwrap_err().to_string();
    assert!(commits.iter().all(|id| refusal.contains(&id.short())), "{refusal}");
}
