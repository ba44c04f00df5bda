//! Single keys and ranges through the program, with exit codes that tell the failures apart.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;

#[test]
fn values_come_back_exactly() {
    let larch = Scratch::with_depot();
    let bytes: Vec<u8> = (0..=255).cycle().take(100_000).collect();
    larch.write("value", &bytes);
    larch.ok("put blob --file value");
    assert_eq!(larch.command("get blob").output().unwrap().stdout, bytes);
    larch.ok("put -7 -71.1");
    assert_eq!(larch.ok("get -7"), "-71.1");
    larch.ok("put --base64 AP8= /w==");
    let row = &larch.json("get --base64 AP8=")[0];
    assert_eq!((&row["key_base64"], &row["value_base64"]), (&"AP8=".into(), &"/w==".into()));
    assert_eq!(row["root"], larch.ok("root"));
    larch.ok("delete blob");
    larch.fails(3, "get blob", "main has no key \"blob\"");
}

#[test]
fn a_save_can_name_the_root_that_it_expects() {
    let larch = Scratch::with_depot();
    let first = larch.ok("put a 1");
    let second = larch.ok(&format!("put a 2 --expect {first}"));
    larch.fails(5, &format!("put a 3 --expect {first}"), &second);
    larch.fails(5, &format!("delete a --expect {first}"), &second);
    assert_eq!(larch.ok("get a"), "2");
}

#[test]
fn ranges_combine() {
    let larch = Scratch::with_depot();
    for key in ["a", "b1", "b2", "b3", "c"] {
        larch.ok(&format!("put {key} v"));
    }
    for (range, keys) in [
        ("--prefix b", "b1 b2 b3"),
        ("--from b2", "b2 b3 c"),
        ("--to b2", "a b1"),
        ("--prefix b --from a --to z", "b1 b2 b3"),
        ("--prefix b --from b2 --to b3", "b2"),
        ("--prefix b --from d", ""),
    ] {
        assert_eq!(larch.ok(&format!("scan --keys {range}")).replace('\n', " "), keys);
        assert_eq!(larch.ok(&format!("count {range}")), keys.split_whitespace().count().to_string());
    }
    assert_eq!(larch.ok("scan --reverse -n 2"), "c\tv\nb3\tv");
}

#[test]
fn failures_have_their_own_codes() {
    let larch = Scratch::with_depot();
    larch.fails(1, "import absent.jsonl", "absent.jsonl");
    larch.fails(2, "put a", "<VALUE");
    larch.fails(3, "-C nowhere root", "larch init");
    larch.fails(2, "serve --peer depot-1", "host:port");
    larch.fails(4, "export -o parcels.xlsx", "--format");
    larch.fails(3, "root nothing", "nothing");
    larch.fails(4, &format!("put {} v", "k".repeat(1025)), "1024");
    larch.fails(4, "put a --file /dev/zero", "too long");
    larch.fails(4, "init depot --name again", "depot");
    larch.fails(6, "put a 1 -b crew/van-1", "crew/van-1");
    let (_, errors) = larch.exits(3, "get a --json");
    let lines: Vec<serde_json::Value> =
        errors.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let [source, error] = &lines[..] else { panic!("{errors}") };
    let head = &larch.json("root")[0];
    assert_eq!((&source["root"], &source["origin"]), (&head["root"], &head["origin"]));
    assert_eq!((&error["error"], &error["code"]), (&"not_found".into(), &3.into()));
    assert!(!larch.path("nowhere").exists());
}

#[test]
fn a_proof_is_checked_with_no_replica() {
    let larch = Scratch::with_depot();
    let old = larch.ok("put a 1");
    let root = larch.ok("put b 2");
    larch.write("proof", larch.ok("prove a"));
    assert_eq!(larch.json(&format!("-C nowhere check-proof a proof --root {root}"))[0]["value"], "1");
    larch.fails(4, &format!("check-proof a proof --root {old}"), "not valid");
    larch.write("proof", larch.ok("prove z"));
    assert!(larch.ok(&format!("check-proof z proof --root {root}")).contains("absent"));
}

#[test]
fn watch_reports_other_processes_saves() {
    use std::io::{BufRead, BufReader};
    use std::process::Stdio;
    let larch = Scratch::with_depot();
    let mut watch =
        larch.command("watch --prefix b").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(watch.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    larch.ok("put a 1");
    larch.ok("put b 2");
    let first = BufReader::new(watch.stdout.take().unwrap()).lines().next();
    watch.kill().unwrap();
    watch.wait().unwrap();
    assert_eq!(first.unwrap().unwrap(), "+ b\t2");
}
