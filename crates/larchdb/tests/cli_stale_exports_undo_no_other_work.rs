//! A file is exported, other work is saved, and the file comes back.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

mod cli_support;

use cli_support::Scratch;

fn lot(id: &str, owner: &str, usage: &str) -> String {
    format!(r#"{{"lot":"{id}","owner":"{owner}","use":"{usage}"}}"#)
}

fn parcels() -> Scratch {
    let larch = Scratch::with_depot();
    let rows =
        ["a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "b5"].map(|id| format!("{id},Ines,orchard\n"));
    larch.write("in.csv", format!("lot,owner,use\n{}", rows.concat()));
    larch.ok("import in.csv --key lot");
    larch
}

/// Saves the file `from` as `to`, with some text replaced.
fn edit(larch: &Scratch, from: &str, to: &str, changes: &[(&str, &str)]) {
    let text = std::fs::read_to_string(larch.path(from)).unwrap();
    let edited = changes.iter().fold(text, |text, (old, new)| {
        assert!(text.contains(old), "{old} is not in {text}");
        text.replacen(old, new, 1)
    });
    larch.write(to, edited);
}

/// Added, changed, deleted, unchanged, stale and joined.
fn import(larch: &Scratch, line: &str) -> [u64; 6] {
    let report = &larch.json(&format!("import {line}"))[0];
    ["added", "changed", "deleted", "unchanged", "stale", "joined"].map(|name| report[name].as_u64().unwrap())
}

#[test]
fn another_crews_edits_survive_a_renamed_file_after_a_collection() {
    for replace in ["", " --replace --prefix a"] {
        let larch = parcels();
        let (_server, address) = larch.serve("depot");
        for van in ["van-1", "van-2"] {
            larch.add_van(van, &address);
        }
        larch.ok("-C van-1 export --prefix a -o work.csv");
        larch.ok(&format!("-C van-2 put a1 {}", lot("a1", "Omar", "orchard")));
        larch.ok(&format!("-C van-2 put a2 {}", lot("a2", "Omar", "orchard")));
        larch.ok(&format!("-C van-2 put a5 {}", lot("a5", "Omar", "pond")));
        larch.ok("-C van-2 delete a3");
        for van in ["van-2", "van-1"] {
            larch.ok(&format!("-C {van} sync {address}"));
        }
        larch.ok("-C van-1 settings --version-days 0");
        larch.ok("-C van-1 gc");

        edit(&larch, "work.csv", "renamed.csv", &[("a2,Ines,orchard", "a2,Ines,barn")]);
        let (done, note) = larch.exits(0, &format!("-C van-1 import renamed.csv --key lot{replace}"));
        assert!(done.contains("0 added, 1 changed, 0 deleted") && note.contains("\"a1\""), "{done}{note}");
        larch.ok(&format!("-C van-1 sync {address}"));
        let expected = [
            ("a1", "Omar", "orchard"),
            ("a2", "Omar", "barn"),
            ("a4", "Ines", "orchard"),
            ("a5", "Omar", "pond"),
        ];
        let expected = expected.map(|(id, owner, usage)| format!("{id}\t{}", lot(id, owner, usage)));
        assert_eq!(larch.ok("scan --prefix a"), expected.join("\n"));
        assert!(larch.json("conflicts").is_empty());
    }
}

#[test]
fn an_edit_of_what_has_changed_since_is_a_conflict() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok(&format!("put a1 {}", lot("a1", "Omar", "orchard")));
    larch.ok(&format!("put a2 {}", lot("a2", "Omar", "orchard")));
    larch.ok("delete a3");
    edit(
        &larch,
        "work.csv",
        "work.csv",
        &[("a1,Ines", "a1,Wen"), ("a2,Ines,orchard\r\n", ""), ("a3,Ines", "a3,Wen")],
    );
    let report = &larch.json("import work.csv --key lot --replace")[0];
    assert_eq!(report["joined_keys"], serde_json::json!(["a1", "a2", "a3"]));
    let sides = larch.ok("conflicts --prefix a1");
    assert!(sides.contains("Omar") && sides.contains("Wen"), "{sides}");
    assert_eq!(larch.json("conflicts").len(), 3);
}

#[test]
fn rows_of_json_lines_are_merged_whole_and_old_values_come_back_only_when_asked() {
    let larch = Scratch::with_depot();
    for key in ["a", "b", "c"] {
        larch.ok(&format!("put {key} old"));
    }
    let root = larch.ok("root");
    larch.write("dump", larch.ok("export"));
    larch.ok("put a new");
    larch.ok("delete b");
    assert_eq!(import(&larch, "dump"), [0, 0, 0, 3, 2, 0]);
    assert_eq!(import(&larch, "dump --overwrite"), [1, 1, 0, 1, 0, 0]);
    assert_eq!(larch.ok("root"), root);

    larch.ok("put a newer");
    larch.write("feed", r#"{"key":"a","value":"from no export"}"#);
    assert_eq!(import(&larch, "feed"), [0, 1, 0, 0, 0, 0]);
}

#[test]
fn one_file_can_be_edited_and_imported_again_and_again() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok(&format!("put b1 {}", lot("b1", "Omar", "orchard")));
    for (old, new) in [("Ines", "Wen"), ("Wen", "Kofi"), ("Kofi", "Ines"), ("Ines", "Wen")] {
        edit(&larch, "work.csv", "work.csv", &[(&format!("a1,{old}"), &format!("a1,{new}"))]);
        assert_eq!(import(&larch, "work.csv --key lot"), [0, 1, 0, 8, 1, 0], "{old} to {new}");
        assert_eq!(larch.ok("get a1"), lot("a1", new, "orchard"));
        larch.ok("gc");
    }
    larch.ok("undo");
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 1, 0, 8, 1, 0]);
    larch.ok(&format!("put a1 {}", lot("a1", "Ines", "orchard")));
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 0, 0, 9, 2, 0]);
}

#[test]
fn two_copies_of_one_export_keep_each_others_edits() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    edit(&larch, "work.csv", "one.csv", &[("a1,Ines", "a1,Wen")]);
    edit(&larch, "work.csv", "two.csv", &[("a2,Ines", "a2,Kofi")]);
    larch.ok("import one.csv --key lot");
    assert_eq!(import(&larch, "two.csv --key lot"), [0, 1, 0, 8, 1, 0]);
    assert_eq!(larch.ok("get a1"), lot("a1", "Wen", "orchard"));
}

#[test]
fn a_file_that_could_come_from_two_exports_is_told_by_its_name_or_refused() {
    let larch = parcels();
    larch.ok("export -o old.csv");
    larch.ok(&format!("put a1 {}", lot("a1", "Omar", "orchard")));
    larch.ok("export -o new.csv");
    edit(&larch, "new.csv", "fresh.csv", &[("a2,Ines", "a2,Wen")]);
    assert_eq!(import(&larch, "fresh.csv --key lot --dry-run"), [0, 1, 0, 8, 0, 0]);
    edit(&larch, "new.csv", "new.csv", &[("a1,Omar", "a1,Ines")]);
    assert_eq!(import(&larch, "new.csv --key lot --dry-run"), [0, 1, 0, 8, 0, 0]);
    assert_eq!(import(&larch, "old.csv --key lot --dry-run"), [0, 0, 0, 9, 1, 0]);
    edit(&larch, "old.csv", "either.csv", &[]);
    larch.fails(4, "import either.csv --key lot", "either of two exports");
    assert_eq!(import(&larch, "either.csv --key lot --keep-newer"), [0, 0, 0, 9, 1, 0]);
    assert_eq!(import(&larch, "either.csv --key lot --overwrite"), [0, 1, 0, 8, 0, 0]);
}

#[test]
fn a_later_dump_or_export_of_everything_is_not_taken_for_the_districts_file() {
    let larch = parcels();
    larch.ok("export --prefix a -o work.csv");
    for id in ["a1", "a2"] {
        larch.ok(&format!("put {id} {}", lot(id, "Omar", "orchard")));
    }
    larch.ok("export --prefix a");
    larch.ok("export -o report.csv");
    edit(&larch, "work.csv", "saved.csv", &[("a2,Ines", "a2,Wen")]);
    assert_eq!(import(&larch, "saved.csv --key lot"), [0, 1, 0, 3, 1, 1]);
}

#[test]
fn an_export_whose_old_values_were_let_go_is_refused() {
    let larch = Scratch::with_depot();
    let rows = |value| String::from_iter((0..260_000).map(|key| format!("{key},{value}\n")));
    larch.write("old.csv", format!("key,value\n{}", rows("old")));
    larch.write("new.csv", format!("key,value\n{}", rows("new")));
    for line in ["import old.csv", "export -o work.csv", "import new.csv", "gc"] {
        larch.ok(line);
    }
    larch.fails(4, "import work.csv", "Export again");
    assert_eq!(import(&larch, "work.csv --overwrite"), [0, 260_000, 0, 0, 0, 0]);
}

#[test]
fn replacing_stays_in_its_range_and_deletes_most_of_it_only_when_forced() {
    let larch = parcels();
    let root = larch.ok("root");
    larch.ok("export --prefix a -o work.csv");
    edit(&larch, "work.csv", "work.csv", &[("a2,Ines,orchard\r\n", "")]);
    larch.fails(4, "import work.csv --key lot --replace", "would delete 6 of 9 keys");
    larch.fails(4, "import work.csv --key lot --prefix a", "--replace");
    assert_eq!(import(&larch, "work.csv --key lot --replace --dry-run"), [0, 0, 6, 3, 0, 0]);
    assert_eq!(larch.ok("root"), root);
    assert_eq!(import(&larch, "work.csv --key lot --replace --prefix a"), [0, 0, 1, 3, 0, 0]);
    assert_eq!(import(&larch, "work.csv --key lot --replace --force"), [0, 0, 5, 3, 0, 0]);
}

#[test]
fn an_export_keeps_the_values_that_changed_and_not_the_version() {
    let stored_bytes = |keeping: &str| {
        let larch = Scratch::with_depot();
        let rows = |step: usize, night: &str| {
            let value = |key: usize| {
                (0..3)
                    .map(|part| larchdb::Hash::of(format!("{key} {night} {part}").as_bytes()).to_string())
                    .collect::<String>()
            };
            (0..40_000)
                .step_by(step)
                .map(|key| format!("{{\"key\":\"{key:05}\",\"value\":\"{}\"}}\n", value(key)))
                .collect::<String>()
        };
        larch.ok("settings --version-days 0");
        for (step, night) in [(1, "base"), (20, "first"), (20, "second")] {
            if night == "second" {
                larch.ok(keeping);
            }
            larch.write("night", rows(step, night));
            larch.ok("import night");
            larch.ok("commit");
        }
        larch.ok("gc");
        let segments = std::fs::read_dir(larch.path("depot/segments")).unwrap();
        let bytes: u64 = segments.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        if keeping.starts_with("export") {
            assert_eq!(import(&larch, "all.jsonl"), [0, 0, 0, 40_000, 2000, 0]);
        }
        bytes
    };
    let [nothing, export, tag] = ["root", "export -o all.jsonl", "tag kept"].map(stored_bytes);
    assert!(tag > nothing && export < nothing + (tag - nothing) / 4, "{nothing}, {export} and {tag}");
}
