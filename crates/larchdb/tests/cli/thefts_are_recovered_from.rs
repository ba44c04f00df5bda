//! The manual's steps for a stolen van and a stolen depot, and the secrets that they handle.

use crate::cli_support;

use std::os::unix::fs::PermissionsExt;

use cli_support::*;

fn mode(larch: &Scratch, name: &str) -> u32 {
    larch.path(name).metadata().map_or(0, |about| about.permissions().mode() & 0o777)
}

#[test]
fn init_leaves_a_private_recovery_key_outside_the_replica_and_status_asks_to_move_it() {
    let larch = Scratch::new();
    let file = larch.json("init depot")[0]["recovery_key_file"].as_str().unwrap().to_owned();
    assert_eq!(mode(&larch, &file), 0o600);
    assert_eq!(std::path::Path::new(&file).parent(), larch.path("").canonicalize().ok().as_deref());
    assert!(larch.ok("status").contains(&file));
    std::fs::rename(&file, larch.path("in-the-safe")).unwrap();
    assert!(!larch.ok("status").contains("Warning"));

    larch.fails(4, "recovery create other", "--replace");
    larch.fails(4, "recovery create depot/key --replace", "stolen with it");
    larch.fails(4, "init second --recovery-key in-the-safe", "cannot create");
    assert!(!larch.path("second").exists());
    larch.ok("init second --recovery-key seconds");
    larch.fails(6, "recover seconds", "does not trust");

    let (_, advice) = larch.exits(0, "recovery create other --replace");
    assert!(advice.contains("--replace` on every other replica"), "{advice}");
}

#[test]
fn bundles_are_private_and_no_error_repeats_a_secret() {
    let larch = Scratch::new();
    larch.ok("init depot --recovery-key key");
    larch.write("old.bundle", "");
    for bundle in ["new.bundle", "old.bundle"] {
        larch.ok(&format!("bundle create {bundle}"));
        assert_eq!(mode(&larch, bundle), 0o600);
    }
    let (_server, address) = larch.serve("depot");
    for secret in [larch.ok("invite van-1"), std::fs::read_to_string(larch.path("key")).unwrap()] {
        let (secret, tail) = (secret.trim(), &secret.trim()[40..70]);
        let uses = [
            "clone ADDRESS van --invite",
            "rekey ADDRESS --invite",
            "recover",
            "recovery trust",
            "clone",
            "status",
        ];
        for line in uses.map(|line| line.replace("ADDRESS", &address)) {
            for secret in [secret, &secret[..secret.len() - 3]] {
                let output = larch.command(&format!("{line} {secret}")).output().unwrap();
                let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
                assert!(!output.status.success() && !said.contains(tail), "{line}: {said}");
            }
        }
    }
}

#[test]
fn a_revoked_van_says_so_and_comes_back_with_its_work() {
    let larch = Scratch::with_depot();
    let (_server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.ok("-C van-1 put k unsent");
    larch.ok("-C van-1 commit");
    larch.ok("revoke van-1");
    larch.fails(6, &format!("-C van-1 sync {address}"), "larch rekey");
    assert_eq!(larch.json("-C van-1 status")[0]["shut_out"], true);
    larch.fails(4, "-C van-1 rekey", "larch invite van-1 --rekey");

    larch.write("invitation", larch.ok("invite van-1 --rekey"));
    larch.ok(&format!("-C van-1 rekey {address} --invite invitation"));
    assert_eq!(larch.ok("get k"), "unsent");
    assert_eq!(larch.json("-C van-1 status")[0]["shut_out"], false);
}

#[test]
fn so_does_one_that_only_a_lost_depot_knew() {
    let larch = Scratch::with_depot();
    let (lost, address) = larch.serve("depot");
    larch.write("invitation", larch.ok("invite other --role depot"));
    larch.ok(&format!("clone {address} other --invite invitation"));
    let name = larch.json("-C other members").into_iter().find(|it| it["name"] != "other").unwrap();
    larch.add_van("van-1", &address);
    larch.ok("-C van-1 put k unsent");
    drop(lost);
    larch.ok(&format!("-C other revoke {}", name["name"].as_str().unwrap()));
    let (_server, address) = larch.serve("other");
    larch.fails(6, &format!("-C van-1 sync {address}"), "van-1");

    larch.write("invitation", larch.ok("-C other invite van-1 --rekey"));
    larch.ok(&format!("-C van-1 rekey {address} --invite invitation"));
    assert_eq!(larch.ok("-C other -b main get k"), "unsent");
}

#[test]
fn the_only_depot_is_stolen_and_its_backup_takes_the_fleet_back() {
    let larch = Scratch::new();
    larch.ok("init depot --recovery-key key");
    let (server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.ok("backup restored");
    drop(server);
    // The thief changes keys first, and the van hears it.
    larch.ok("rekey");
    let (_thief, thiefs_address) = larch.serve("depot");
    larch.ok(&format!("-C van-1 sync {thiefs_address}"));

    larch.ok("-C restored rekey");
    larch.ok("-C restored recover key");
    let (_server, address) = larch.serve("restored");
    larch.ok("-C van-1 put k v");
    larch.ok(&format!("-C van-1 sync {address}"));
    assert_eq!(larch.ok("-C restored get k"), "v");
    larch.fails(6, &format!("-C van-1 sync {thiefs_address}"), "revoked");
}
