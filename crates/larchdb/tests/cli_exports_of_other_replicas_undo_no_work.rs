//! A file is exported on one replica, other work is saved, and the file is imported on another.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

mod cli_support;

use cli_support::{Running, Scratch};

fn lot(id: &str, owner: &str, usage: &str) -> String {
    format!(r#"{{"lot":"{id}","owner":"{owner}","use":"{usage}"}}"#)
}

fn table(rows: impl Iterator<Item = (u32, &'static str)>) -> String {
    String::from("lot,owner,use\n")
        + &String::from_iter(rows.map(|(n, owner)| format!("a{n},{owner},orchard\n")))
}

fn fleet() -> (Scratch, Running, String) {
    let larch = Scratch::with_depot();
    larch.write("in.csv", table((1..40).map(|n| (n, "Ines"))));
    larch.ok("import in.csv --key lot");
    larch.ok("commit");
    let (server, address) = larch.serve("depot");
    for van in ["van-1", "van-2"] {
        larch.add_van(van, &address);
    }
    (larch, server, address)
}

/// Leaves `work.csv` with one edit of its own, after another crew has edited, added and deleted.
fn overtaken_export(exporter: &str) -> (Scratch, Running) {
    let (larch, server, address) = fleet();
    larch.ok(&format!("-C {exporter} export -o out.csv"));
    for id in ["a1", "a2", "a99"] {
        larch.ok(&format!("-C van-2 put {id} {}", lot(id, "Omar", "orchard")));
    }
    larch.ok("-C van-2 delete a3");
    for van in ["van-2", "van-1"] {
        larch.ok(&format!("-C {van} sync {address}"));
    }
    let text = std::fs::read_to_string(larch.path("out.csv")).unwrap();
    larch.write("work.csv", text.replace("a2,Ines,orchard", "a2,Ines,barn"));
    (larch, server)
}

#[test]
fn old_values_are_refused_and_then_passed_over() {
    for (exporter, importer) in [("depot", "van-1"), ("van-1", "depot"), ("van-2", "van-1")] {
        for (replace, undone) in [("", 3), (" --replace", 4)] {
            let (larch, _server) = overtaken_export(exporter);
            let on = |line: &str| larch.ok(&format!("-C {importer} {line}"));
            if importer == "depot" {
                on("settings --version-days 0");
                on("export -o nightly.jsonl");
            }
            let (root, import) = (on("root"), format!("-C {importer} import work.csv --key lot{replace}"));
            for _ in ["before a collection", "after"] {
                larch.fails(4, &import, &format!("undo later work on {undone} of its keys"));
                on("gc");
            }
            assert_eq!(on("root"), root);
            for changed in [1, 0] {
                let done = larch.ok(&format!("{import} --keep-newer"));
                assert!(done.contains(&format!("0 added, {changed} changed, 0 deleted")), "{done}");
                on("commit");
            }
            for (id, usage) in [("a1", "orchard"), ("a2", "barn"), ("a99", "orchard")] {
                assert_eq!(on(&format!("get {id}")), lot(id, "Omar", usage));
            }
            larch.ok(&format!("{import} --overwrite"));
            assert_eq!(on("get a1"), lot("a1", "Ines", "orchard"));
        }
    }
}

#[test]
fn a_van_that_has_let_its_history_go_asks() {
    let (larch, _server) = overtaken_export("depot");
    larch.ok("-C van-1 settings --version-days 0");
    larch.ok("-C van-1 gc");
    for option in ["", " --replace", " --keep-newer"] {
        larch.fails(4, &format!("-C van-1 import work.csv --key lot{option}"), "too little history");
    }
    larch.write("edits.csv", "lot,owner\na1,Ines\na2,Ines\n");
    assert!(larch.ok("-C van-1 import edits.csv --key lot").contains("2 changed"));
    larch.ok("-C van-1 import work.csv --key lot --overwrite");
}

#[test]
fn new_editions_need_no_option() {
    for replica in ["depot", "van-1"] {
        let (larch, _server, _) = fleet();
        larch.write("2.csv", table((2..45).map(|n| (n, if n < 20 { "Wen" } else { "Ines" }))));
        larch.write("3.csv", table((3..44).map(|n| (n, if n < 19 { "Wen" } else { "Kofi" }))));
        for edition in ["2.csv", "3.csv"] {
            let done = larch.ok(&format!("-C {replica} import {edition} --key lot --replace"));
            assert!(!done.contains(" 0 deleted"), "{done}");
            larch.ok(&format!("-C {replica} commit"));
        }
    }
}
