//! A file is exported on one replica, other work is saved, and the file is imported on another.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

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
    larch.edit("out.csv", "work.csv", &[("a2,Ines,orchard", "a2,Ines,barn")]);
    (larch, server)
}

#[test]
fn only_the_files_own_edit_is_saved_whatever_the_importer_has_exported() {
    for (exporter, importer) in [("depot", "van-1"), ("van-1", "depot"), ("van-2", "van-1")] {
        for replace in ["", " --replace"] {
            let (larch, _server) = overtaken_export(exporter);
            let on = |line: &str| larch.ok(&format!("-C {importer} {line}"));
            std::fs::create_dir(larch.path("office")).unwrap();
            on("export -o office/work.csv");
            on("export -o nightly.jsonl");
            let import = format!("import work.csv --key lot{replace}");
            for changed in [1, 0] {
                let done = on(&import);
                assert!(done.contains(&format!("0 added, {changed} changed, 0 deleted")), "{done}");
                on("commit");
                on("gc");
            }
            for (id, usage) in [("a1", "orchard"), ("a2", "barn"), ("a99", "orchard")] {
                assert_eq!(on(&format!("get {id}")), lot(id, "Omar", usage));
            }
            on(&format!("{import} --overwrite"));
            assert_eq!(on("get a1"), lot("a1", "Ines", "orchard"));
        }
    }
}

#[test]
fn an_edit_of_what_has_changed_since_is_a_conflict_there_too() {
    let (larch, _server) = overtaken_export("van-1");
    larch.edit("out.csv", "work.csv", &[("a1,Ines", "a1,Wen"), ("a3,Ines", "a3,Wen")]);
    larch.drop_row("work.csv", "a2,");
    let report = &larch.json("import work.csv --key lot --replace")[0];
    assert_eq!(report["joined_keys"], serde_json::json!(["a1", "a2", "a3"]));
}

#[test]
fn a_van_that_has_let_its_history_go_refuses_just_the_rows_that_it_cannot_judge() {
    let (larch, _server) = overtaken_export("depot");
    larch.ok("-C van-1 settings --version-days 0 --change-days 0");
    larch.ok("-C van-1 gc");
    larch.edit("work.csv", "work.csv", &[("a4,Ines", "a4,Wen")]);
    let import = "-C van-1 import work.csv --key lot --replace";
    larch.fails(4, import, "for \"a1\", \"a2\", \"a3\"\n");
    larch.fails(4, import, "for \"a99\"\n");
    assert!(larch.ok(&format!("{import} --keep-newer")).contains("0 added, 1 changed, 0 deleted"));
    assert_eq!(larch.ok("-C van-1 get a4"), lot("a4", "Wen", "orchard"));
    assert!(larch.ok(&format!("{import} --keep-mine")).contains("1 added, 2 changed, 1 deleted"));
}

#[test]
fn an_edit_that_was_imported_elsewhere_and_corrected_is_not_repeated() {
    for exporter in ["depot", "van-1"] {
        let (larch, _server, address) = fleet();
        larch.ok(&format!("-C {exporter} export -o work.csv"));
        larch.edit("work.csv", "work.csv", &[("a2,Ines", "a2,Wen")]);
        for line in ["import work.csv --key lot", &format!("put a2 {}", lot("a2", "Ines", "orchard"))] {
            larch.ok(&format!("-C van-1 {line}"));
            larch.ok(&format!("-C van-1 sync {address}"));
        }
        larch.fails(4, "import work.csv --key lot", "saved before");
    }
}

#[test]
fn nor_is_it_repeated_where_history_does_not_show_it() {
    for (exporter, is_folded) in [("depot", true), ("van-2", true), ("van-2", false)] {
        let (larch, _server, address) = fleet();
        larch.ok(&format!("-C {exporter} export -o out.csv"));
        larch.edit("out.csv", "work.csv", &[("a2,Ines", "a2,Wen")]);
        larch.ok("-C van-1 import work.csv --key lot");
        if !is_folded {
            larch.ok("-C van-1 commit -m Tuesday");
            assert_eq!(larch.json("-C van-1 log")[0]["message"], "Tuesday");
        }
        larch.ok(&format!("-C van-1 put a2 {}", lot("a2", "Ines", "orchard")));
        for van in ["van-1", "van-2"] {
            larch.ok(&format!("-C {van} sync {address}"));
        }
        larch.edit("work.csv", "work.csv", &[("a3,Ines", "a3,Kofi")]);
        for importer in ["depot", "van-2"] {
            larch.fails(4, &format!("-C {importer} import work.csv --key lot"), "another copy, for \"a2\"\n");
        }
        assert!(larch.ok("-C van-2 import work.csv --key lot --keep-newer").contains("1 changed"));
    }
}

#[test]
fn word_of_a_large_import_stands_for_all_its_keys_but_not_on_its_own_branch() {
    let (larch, _server, address) = fleet();
    larch.ok("-C van-1 export -o out.csv");
    larch.write(
        "work.csv",
        larch.text("out.csv") + &String::from_iter((0..100).map(|n| format!("b{n},Wen,pond\n"))),
    );
    larch.ok("-C van-1 import work.csv --key lot");
    larch.ok("-C van-1 delete b7");
    larch.ok(&format!("-C van-1 commit -m {}", "m".repeat(4000)));
    for van in ["van-1", "van-2"] {
        larch.ok(&format!("-C {van} sync {address}"));
    }
    larch.fails(4, "-C van-2 import work.csv --key lot", "another copy, for \"b7\"\n");
    larch.edit("out.csv", "work.csv", &[("a3,Ines", "a3,Kofi")]);
    assert!(larch.ok("-C van-1 import work.csv --key lot").contains("1 changed"));
}

#[test]
fn a_row_that_was_added_elsewhere_and_deleted_does_not_come_back() {
    let (larch, _server, address) = fleet();
    larch.ok("-C van-1 export -o out.csv");
    larch.write("work.csv", larch.text("out.csv") + "b1,Wen,pond\n");
    for line in ["import work.csv --key lot", "delete b1"] {
        larch.ok(&format!("-C van-1 {line}"));
        larch.ok(&format!("-C van-1 sync {address}"));
    }
    larch.edit("work.csv", "work.csv", &[("b1,Wen", "b1,Kofi")]);
    larch.fails(4, "import work.csv --key lot", "deletion of \"b1\"");
}

#[test]
fn a_new_edition_is_asked_for() {
    for replica in ["depot", "van-1"] {
        let (larch, _server, _) = fleet();
        larch.write("2.csv", table((2..45).map(|n| (n, if n < 20 { "Wen" } else { "Ines" }))));
        let import = format!("-C {replica} import 2.csv --key lot --replace");
        larch.fails(4, &import, "19 of the stored keys");
        assert!(larch.ok(&format!("{import} --overwrite")).contains("5 added, 18 changed, 1 deleted"));
    }
}

#[test]
fn a_list_of_edits_is_saved_as_it_is() {
    let (larch, _server, _) = fleet();
    larch.ok("export -o dump.jsonl");
    let row = |n: u32, owner| {
        serde_json::json!({"key": format!("a{n}"), "value": lot(&format!("a{n}"), owner, "orchard")})
            .to_string()
            + "\n"
    };
    for owner in ["Wen", "Kofi", "Ines"] {
        larch.write("day.jsonl", row(7, owner) + &String::from_iter((10..30).map(|n| row(n, "Ines"))));
        larch.ok("import day.jsonl");
        larch.ok("integrate");
        assert_eq!(larch.ok("get a7"), lot("a7", owner, "orchard"));
        assert!(larch.json("conflicts").is_empty());
    }
}

fn list(rows: impl IntoIterator<Item = (u32, &'static str)>) -> String {
    let row = |(n, value)| format!("{{\"key\":\"{n}\",\"value\":\"{value}\"}}\n");
    String::from_iter(rows.into_iter().map(row))
}

#[test]
fn a_dump_sets_no_list_against_the_one_before() {
    let larch = Scratch::with_depot();
    larch.write("all.jsonl", list((1..200).map(|n| (n, "orchard"))));
    larch.write("monday.jsonl", list([(7, "meadow"), (8, "meadow")]));
    larch.write("tuesday.jsonl", list([(7, "pond"), (9, "orchard")]));
    for line in ["import all.jsonl", "export", "import monday.jsonl", "import tuesday.jsonl"] {
        larch.ok(line);
    }
    assert_eq!(larch.ok("get 7"), "pond");
    assert!(larch.json("conflicts").is_empty());
}

#[test]
fn a_list_may_repeat_stored_values_and_set_an_earlier_one() {
    let (larch, _server, _) = fleet();
    larch.write("all.jsonl", list((1..200).map(|n| (n, "orchard"))));
    let day = (20..60).map(|n| (n, if n < 50 { "pond" } else { "orchard" }));
    larch.write("day.jsonl", list(day.chain([(7, "orchard")])));
    for line in ["import all.jsonl", "integrate", "put 7 meadow", "integrate", "import day.jsonl"] {
        larch.ok(line);
    }
    assert_eq!([larch.ok("get 7"), larch.ok("get 20")], ["orchard", "pond"]);
}
